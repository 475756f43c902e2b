//! Journal traffic between two nodes.
//!
//! Seventy-five sessions that send the same table name the same chunks. So a chunk's bytes cross a
//! link the first time that it is named, and the other end keeps it until we say that we no longer
//! have it ourselves.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use cluster::{Holder, Index, Map, NodeId, SlotId};
use foldhash::fast::FixedState;
use hashbrown::HashMap;
use rib::{Chunk, SessionId, ShardId, Slice, WeakChunk};
use serde::{Deserialize, Serialize};

use super::record::{Batch, translate};
use crate::mesh::{self, Mesh};

/// Up to this size, a piece costs less to send than to name and later forget.
const INLINE_BYTES: u32 = 64;

/// Unused chunks are looked for at every tick, and whenever so much more has crossed a link.
const SWEEP_BYTES: usize = 128 << 10;

/// What an owner tells a copy of one slot. `B` is a batch, in whichever form.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order<B = Batch> {
    /// A new owner's first word to a standby: its tail, which follows batch `committed`.
    Resume { committed: u64, tail: Vec<B> },
    /// Its first word to a joiner: records that rebuild the sessions as of batch `committed`.
    Base {
        joiner: Holder,
        committed: u64,
        sessions: B,
        tail: Vec<B>,
    },
    /// One shard's worth of a session's routes, for a joiner.
    Routes {
        session: SessionId,
        shard: ShardId,
        routes: Bytes,
    },
    /// The next batch.
    Append { number: u64, batch: B },
    /// All batches up to this one have committed.
    Commit(u64),
}

impl<B> Order<B> {
    fn map<C>(self, mut f: impl FnMut(B) -> C) -> Order<C> {
        match self {
            Order::Resume { committed, tail } => Order::Resume {
                committed,
                tail: tail.into_iter().map(f).collect(),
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
                tail: tail.into_iter().map(f).collect(),
            },
            Order::Routes {
                session,
                shard,
                routes,
            } => Order::Routes {
                session,
                shard,
                routes,
            },
            Order::Append { number, batch } => Order::Append {
                number,
                batch: f(batch),
            },
            Order::Commit(committed) => Order::Commit(committed),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Message {
    Chunk(u64, Bytes),
    Forget(Vec<u64>),
    Order(SlotId, Index, Order<Batch<Piece>>),
}

#[derive(Clone, Serialize, Deserialize)]
enum Piece {
    Inline(Bytes),
    Named { chunk: u64, start: u32, end: u32 },
}

/// The chunks that have crossed one link.
#[derive(Default)]
struct Chunks {
    /// By address. The weak pointer keeps the address from being used again.
    sent: HashMap<usize, (u64, WeakChunk), FixedState>,
    names_used: u64,
    unswept_bytes: usize,
    received: HashMap<u64, Chunk, FixedState>,
}

impl Chunks {
    fn forget_unused(&mut self, to: NodeId, mesh: &mut Mesh) {
        self.unswept_bytes = 0;
        let unused = self.sent.extract_if(|_, (_, chunk)| !chunk.is_alive());
        let mut names: Vec<u64> = unused.map(|(_, (name, _))| name).collect();
        if !names.is_empty() {
            // Addresses differ from run to run, and a simulated run must repeat exactly.
            names.sort_unstable();
            mesh.send(to, &Message::Forget(names));
        }
    }
}

pub(crate) struct Links {
    pub(crate) mesh: Mesh,
    chunks: BTreeMap<NodeId, Chunks>,
}

impl Links {
    pub(crate) fn new(me: NodeId) -> Links {
        Links {
            mesh: Mesh::new(me, std::time::Duration::ZERO),
            chunks: BTreeMap::new(),
        }
    }

    pub(crate) fn reset(&mut self) {
        self.mesh.reset();
        self.chunks.clear();
    }

    pub(crate) fn set_map(&mut self, map: &Map) {
        for node in self.mesh.set_map(map) {
            self.chunks.remove(&node);
        }
    }

    /// Sends an order, and returns the number of the frame that carries it.
    pub(crate) fn send(
        &mut self,
        to: NodeId,
        slot: SlotId,
        epoch: Index,
        order: Order<&Batch>,
    ) -> u64 {
        let order = order.map(|batch| translate(batch, |slice| self.name(to, slice)));
        self.mesh.send(to, &Message::Order(slot, epoch, order))
    }

    fn name(&mut self, to: NodeId, slice: &Slice) -> Piece {
        let Slice { chunk, start, end } = slice;
        if end - start <= INLINE_BYTES {
            return Piece::Inline(slice.bytes());
        }
        let chunks = self.chunks.entry(to).or_default();
        if chunks.unswept_bytes >= SWEEP_BYTES {
            chunks.forget_unused(to, &mut self.mesh);
        }
        let (name, _) = chunks.sent.entry(chunk.address()).or_insert_with(|| {
            chunks.names_used += 1;
            chunks.unswept_bytes += chunk.bytes().len();
            let message = Message::Chunk(chunks.names_used, chunk.bytes().clone());
            self.mesh.send(to, &message);
            (chunks.names_used, chunk.downgrade())
        });
        Piece::Named {
            chunk: *name,
            start: *start,
            end: *end,
        }
    }

    /// Tells the other ends which chunks will not be named again.
    pub(crate) fn forget_unused_chunks(&mut self) {
        for (&node, chunks) in &mut self.chunks {
            chunks.forget_unused(node, &mut self.mesh);
        }
    }

    /// Passes the orders of the next frame to `obey`. Returns false if no frame was waiting.
    pub(crate) fn receive(
        &mut self,
        now: Instant,
        mut obey: impl FnMut(SlotId, Index, Order),
    ) -> bool {
        let Some(delivery) = self.mesh.receive(now) else {
            return false;
        };
        let chunks = &mut self.chunks.entry(delivery.from).or_default().received;
        for message in mesh::messages(&delivery.body) {
            match message {
                Message::Chunk(name, bytes) => drop(chunks.insert(name, Chunk::new(bytes))),
                Message::Forget(names) => names.iter().for_each(|name| drop(chunks.remove(name))),
                Message::Order(slot, epoch, order) => {
                    let resolve = |piece: &Piece| match *piece {
                        Piece::Inline(ref bytes) => Chunk::new(bytes.clone()).into(),
                        Piece::Named { chunk, start, end } => {
                            let chunk = chunks[&chunk].clone();
                            Slice { chunk, start, end }
                        }
                    };
                    obey(slot, epoch, order.map(|batch| translate(&batch, resolve)));
                }
            }
        }
        true
    }
}
