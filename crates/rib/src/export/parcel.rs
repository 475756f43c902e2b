//! What a group is sent in one step of a pass, and the slices of it that each peer takes.
//!
//! A parcel has one part, unless some of it is the same for other groups. Each part is a chunk.
//! A peer must not get its own path back, so the messages are laid out by source:
//!
//! ```text
//! | for all | all but A | all but B | ... | only A | only B | ... |
//! ```
//!
//! Most peers take everything before "only A" as one slice. A source skips its own section, and
//! takes its private one, which withdraws what its paths replaced.
//!
//! With ADD-PATH, a route may lose one path id and gain another. The peer must hear of the gain
//! first (I8), so those withdrawals follow in a second layer of the same shape. Last come those
//! that must also skip a source whose withdrawal has been deferred.

use std::{net::IpAddr, ops::Range, sync::Arc};

use bytes::Bytes;

use super::{
    chunk::{Chunk, ChunkMeter, Slice},
    deferred::List,
    isolate::Lacking,
    position::Position,
    update_group::UpdateGroup,
};
use crate::{LogIndex, family::TableFormat};

/// A slice keeps its whole chunk alive, here and on the standbys. A peer that takes less than this
/// fraction of a chunk gets a copy, so that what it pins is bounded by what it has to be sent.
const MOST_PINNED_PER_BYTE: usize = 4;

/// One step of a pass.
pub(super) struct Parcel<F: TableFormat> {
    /// No route is in two of them, so their order does not matter.
    pub(super) parts: Vec<Arc<Part<F>>>,
    /// Where in the pass the next one begins.
    pub(super) end: Position<F>,
    /// The newest index of an entry that was left to the next pass, or zero.
    pub(super) left_out: LogIndex,
    pub(super) withheld: Option<Lacking<F>>,
    /// It has dealt with every entry of its stretch that had changed up to here, and those need no marks.
    pub(super) current_to: Option<LogIndex>,
    /// It may announce a route that the table did not have at the end of its pass, but had at this index.
    pub(super) ahead_at: Option<LogIndex>,
}

/// A chunk, and how to cut it for each peer.
pub(super) struct Part<F: TableFormat> {
    pub(super) chunk: Chunk,
    pub(super) layers: [Layer; 2],
    pub(super) sparing: Sparing,
    pub(super) deferred: Option<Arc<List<F>>>,
    /// The marks of the entries that a closing pass has announced, though they are newer than its end.
    pub(super) sent_early: Bytes,
    pub(super) left_out: LogIndex,
    /// Routes that were withdrawn because no UPDATE can carry them.
    pub(super) unsendable: usize,
    /// In a transition, the update groups under which it announces routes.
    pub(super) rules: Box<[u64]>,
}

#[derive(Default)]
pub(super) struct Layer {
    /// All but the private sections.
    pub(super) shared: Range<u32>,
    /// In order of address.
    pub(super) sources: Box<[Source]>,
}

/// Withdrawals that leave out two peers each.
pub(super) struct Sparing {
    pub(super) all: Range<u32>,
    /// In order of address, and then of offset.
    pub(super) skipped: Box<[(IpAddr, Range<u32>)]>,
}

pub(super) struct Source {
    pub(super) address: IpAddr,
    pub(super) own: Range<u32>,
    pub(super) private: Range<u32>,
}

impl<F: TableFormat> Parcel<F> {
    /// Appends what `peer` is to be sent.
    pub(super) fn cut_for(&self, peer: IpAddr, meter: &ChunkMeter, out: &mut Vec<Slice>) {
        (self.parts.iter()).for_each(|part| part.cut_for(peer, meter, out));
    }

    /// Whether it announces a route under rules that have ended for the peers of `newest`.
    pub(super) fn has_outlived_its_rules(&self, newest: &UpdateGroup) -> bool {
        let mut rules = self.parts.iter().flat_map(|part| &part.rules);
        rules.any(|&it| !newest.has_rules(it))
    }

    /// The most that a peer is sent of it.
    pub(super) fn wire_bytes(&self) -> usize {
        self.parts.iter().map(|part| part.chunk.bytes().len()).sum()
    }

    /// About how much memory it takes in the cache. A part counts equally for all that have it.
    pub(super) fn bytes(&self) -> usize {
        let portions = self
            .parts
            .iter()
            .map(|part| part.bytes().div_ceil(Arc::strong_count(part)));
        let withheld = self.withheld.as_ref().map_or(0, |(_, list)| list.bytes());
        portions.sum::<usize>() + withheld + 4 * size_of::<Self>()
    }
}

impl<F: TableFormat> Part<F> {
    /// Calls `take` with each stretch of the chunk that is for `peer`, in order. Some may be empty.
    #[inline]
    fn for_each_range(&self, peer: IpAddr, mut take: impl FnMut(Range<u32>)) {
        for Layer { shared, sources } in &self.layers {
            let Ok(found) = sources.binary_search_by_key(&peer, |it| it.address) else {
                take(shared.clone());
                continue;
            };
            let Source { own, private, .. } = &sources[found];
            take(shared.start..own.start);
            take(own.end..shared.end);
            take(private.clone());
        }
        let Sparing { all, skipped } = &self.sparing;
        let (mut start, first) = (all.start, skipped.partition_point(|it| it.0 < peer));
        for (_, own) in skipped[first..].iter().take_while(|it| it.0 == peer) {
            take(std::mem::replace(&mut start, own.end)..own.start);
        }
        take(start..all.end);
    }

    fn cut_for(&self, peer: IpAddr, meter: &ChunkMeter, out: &mut Vec<Slice>) {
        let (had, bytes, mut taken) = (out.len(), self.chunk.bytes(), 0);
        self.for_each_range(peer, |Range { start, end }| {
            if start < end {
                let chunk = self.chunk.clone();
                out.push(Slice { chunk, start, end });
                taken += (end - start) as usize;
            }
        });
        if taken > 0 && taken * MOST_PINNED_PER_BYTE < bytes.len() {
            let mut copy = Vec::with_capacity(taken);
            for Slice { start, end, .. } in out.drain(had..) {
                copy.extend_from_slice(&bytes[start as usize..end as usize]);
            }
            out.push(meter.chunk(copy.into()).into());
        }
    }

    fn bytes(&self) -> usize {
        let sources = self.layers.iter().map(|layer| size_of_val(&*layer.sources));
        let deferred = self.deferred.as_ref().map_or(0, |list| list.bytes());
        let lists = deferred + size_of_val(&*self.sparing.skipped) + self.sent_early.len();
        self.chunk.bytes().len() + lists + sources.sum::<usize>() + 2 * size_of::<Self>()
    }
}
