//! What the copies of a slot tell each other, and how that is encoded.

use std::net::IpAddr;

use bytes::Bytes;
use cluster::{Epoch, Holder, SlotId};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use rib::{Chunk, SessionId, ShardId, Slice};
use serde::{Deserialize, Serialize};

use super::Holdings;
use super::record::{Batch, Record, translate};
use crate::messages::{EncodedOrder, INLINE_BYTES};

/// What an owner tells a copy of one slot, or a copy its owner. `B` is a batch, in whichever form.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order<B = Batch> {
    /// A new owner's first word to a standby: `tail` replaces all after batch `kept`.
    Resume {
        committed: u64,
        kept: u64,
        tail: Vec<(Epoch, B)>,
    },
    /// Its first word to a joiner: records that rebuild the sessions as of batch `committed`.
    Base {
        joiner: Holder,
        committed: u64,
        sessions: B,
        tail: Vec<(Epoch, B)>,
    },
    /// Some of a session's routes in one shard, for a joiner. The first replace all that it has there.
    Routes {
        peer: IpAddr,
        session: SessionId,
        shard: ShardId,
        is_first: bool,
        routes: Bytes,
    },
    /// The next batch. All up to `committed` have.
    Append {
        number: u64,
        committed: u64,
        batch: B,
    },
    /// All batches up to this one have committed.
    Commit(u64),
    /// From a standby: its first word to a new owner.
    Holds(Holdings),
    /// From a copy: all the sessions whose input comes faster than it can parse.
    Behind(Vec<SessionId>),
    /// From a copy: its parser has failed on this session, whose routes it has lost.
    Unparsed(SessionId),
    /// From a joiner: it has the old values and export rules that the sessions name.
    HasPast(Holder),
    /// From the last owner to the next: it has applied the batches up to this one, and told their events.
    Applied(u64),
    /// To a joiner, behind some routes. It sends this back once it has stored them.
    Stored(Holder),
}

impl<B> Order<B> {
    fn map<C>(self, mut f: impl FnMut(B) -> C) -> Order<C> {
        match self {
            Order::Resume {
                committed,
                kept,
                tail,
            } => Order::Resume {
                committed,
                kept,
                tail: tail.into_iter().map(|(epoch, it)| (epoch, f(it))).collect(),
            },
            Order::Base {
                joiner,
                committed,
                sessions,
                tail,
            } => Order::Base {
                joiner,
                committed,
                sessions: f(sessions),
                tail: tail.into_iter().map(|(epoch, it)| (epoch, f(it))).collect(),
            },
            Order::Routes {
                peer,
                session,
                shard,
                is_first,
                routes,
            } => Order::Routes {
                peer,
                session,
                shard,
                is_first,
                routes,
            },
            Order::Append {
                number,
                committed,
                batch,
            } => Order::Append {
                number,
                committed,
                batch: f(batch),
            },
            Order::Commit(committed) => Order::Commit(committed),
            Order::Holds(holdings) => Order::Holds(holdings),
            Order::Applied(batch) => Order::Applied(batch),
            Order::HasPast(joiner) => Order::HasPast(joiner),
            Order::Stored(joiner) => Order::Stored(joiner),
            Order::Behind(sessions) => Order::Behind(sessions),
            Order::Unparsed(session) => Order::Unparsed(session),
        }
    }
}

/// A piece of output between nodes. A chunk is named by its position in the order's list.
#[derive(Clone, Serialize, Deserialize)]
enum Piece {
    Inline(Bytes),
    Named { chunk: usize, start: u32, end: u32 },
}

impl Order<&Batch> {
    /// The same bytes serve for every copy.
    pub(super) fn encode(self, slot: SlotId, epoch: Epoch) -> EncodedOrder {
        let mut chunks = Vec::<Chunk>::new();
        let mut by_address = HashMap::<usize, usize, FixedState>::default();
        let mut piece = |slice @ &Slice { start, end, .. }: &Slice| {
            if end - start <= INLINE_BYTES {
                return Piece::Inline(slice.bytes());
            }
            let chunk = *by_address.entry(slice.chunk.address()).or_insert_with(|| {
                chunks.push(slice.chunk.clone());
                chunks.len() - 1
            });
            Piece::Named { chunk, start, end }
        };
        let room = Vec::with_capacity(self.input_bytes() + 256);
        let body = postcard::to_extend(&self.map(|batch| translate(batch, &mut piece)), room);
        let body = body.expect("a vector takes any message").into();
        EncodedOrder {
            slot,
            epoch,
            body,
            chunks,
        }
    }

    /// How much of it is peers' new input.
    pub(super) fn input_bytes(&self) -> usize {
        let Order::Append { batch, .. } = self else {
            return 0;
        };
        let bytes = |(_, record): &(_, Record)| match record {
            Record::Input(bytes) => bytes.len(),
            _ => 0,
        };
        batch.iter().map(bytes).sum()
    }
}

impl Order {
    pub(crate) fn decode(encoded: &EncodedOrder) -> Order {
        let order: Order<Batch<Piece>> =
            postcard::from_bytes(&encoded.body).expect("workers speak one version");
        let resolve = |piece: &Piece| match *piece {
            Piece::Inline(ref bytes) => Chunk::new(Bytes::clone(bytes)).into(),
            Piece::Named { chunk, start, end } => {
                let chunk = encoded.chunks[chunk].clone();
                Slice { chunk, start, end }
            }
        };
        order.map(|batch| translate(&batch, resolve))
    }
}
