//! What an update group is sent in one step, and the slices of it that each peer takes.
//!
//! A parcel has one part, unless some of it is the same for other groups. Each part is a chunk:
//!
//! ```text
//! | announcements for a few | announcements | withdrawals | withdrawals for a few |
//! ```
//!
//! Most peers take the two in the middle as one slice. The source of a path skips some sections of
//! those, and takes some of the others. A peer is sent the announcements of all parts before any
//! withdrawal, so a route that changes its path id, or its RD within one bucket, leaves no gap (I8).

use std::{net::IpAddr, ops::Range, sync::Arc};

use bytes::Bytes;

use super::chunk::{Chunk, Slice};

/// A slice keeps its whole chunk alive, here and on the standbys. A peer that takes less than this
/// fraction of a parcel gets a copy, so that what it pins is bounded by what it has to be sent.
pub(super) const MOST_PINNED_PER_BYTE: usize = 4;

/// No route is in two of its parts.
#[derive(Clone)]
pub(super) struct Parcel(pub(super) Arc<[Arc<Part>]>);

/// A chunk, and how to cut it for each peer.
pub(super) struct Part {
    pub(super) chunk: Chunk,
    /// What a peer takes that has no exceptions.
    pub(super) usual: Range<u32>,
    pub(super) withdrawals_at: u32,
    /// The sections that one peer skips, or takes as well. In order of address, and then of offset.
    pub(super) exceptions: Box<[(IpAddr, Range<u32>)]>,
    /// The routes that are withheld because no UPDATE can carry them.
    pub(super) unsendable: usize,
    /// The routes that are sent without knowing whether the peer needs them.
    pub(super) needless: usize,
    /// The peers of one of those need its old label block withdrawn, and that is not known.
    pub(super) lacks_block: bool,
}

impl Parcel {
    /// Appends what `peer` is to be sent, and returns its length.
    #[inline]
    pub(super) fn cut_for(
        &self,
        peer: IpAddr,
        make_chunk: impl FnOnce(Bytes) -> Chunk,
        out: &mut Vec<Slice>,
    ) -> usize {
        let (had, mut taken) = (out.len(), 0);
        for withdraws in [false, true] {
            for part in self.0.iter() {
                part.for_each_range(peer, withdraws, |Range { start, end }| {
                    taken += (end - start) as usize;
                    match out[had..].last_mut() {
                        Some(last)
                            if last.end == start
                                && last.chunk.address() == part.chunk.address() =>
                        {
                            last.end = end;
                        }
                        _ => {
                            let chunk = part.chunk.clone();
                            out.push(Slice { chunk, start, end });
                        }
                    }
                });
            }
        }
        let pinned = self.0.iter().map(|part| part.chunk.bytes().len());
        if taken > 0 && taken * MOST_PINNED_PER_BYTE < pinned.sum() {
            let mut copy = Vec::with_capacity(taken);
            for Slice { chunk, start, end } in out.drain(had..) {
                copy.extend_from_slice(&chunk.bytes()[start as usize..end as usize]);
            }
            out.push(make_chunk(copy.into()).into());
        }
        taken
    }

    pub(super) fn has_announcements(&self) -> bool {
        self.0.iter().any(|part| part.withdrawals_at > 0)
    }

    pub(super) fn lacks_block(&self) -> bool {
        self.0.iter().any(|part| part.lacks_block)
    }

    pub(super) fn needless(&self) -> usize {
        self.0.iter().map(|part| part.needless).sum()
    }

    /// About how much memory it takes. A part counts equally for all parcels that have it.
    pub(super) fn bytes(&self) -> usize {
        let portion = |part: &Arc<Part>| part.bytes().div_ceil(Arc::strong_count(part));
        self.0.iter().map(portion).sum()
    }
}

impl Part {
    /// Calls `take` with each stretch of the announcements, or the withdrawals, that is for `peer`.
    #[inline]
    pub(super) fn for_each_range(
        &self,
        peer: IpAddr,
        withdraws: bool,
        mut take: impl FnMut(Range<u32>),
    ) {
        let mut take = |range: Range<u32>| {
            if !range.is_empty() {
                take(range);
            }
        };
        let mut usual = match withdraws {
            false => self.usual.start..self.withdrawals_at,
            true => self.withdrawals_at..self.usual.end,
        };
        let first = self.exceptions.partition_point(|it| it.0 < peer);
        let own = self.exceptions[first..]
            .iter()
            .take_while(|it| it.0 == peer);
        for (_, section) in own.filter(|it| withdraws == (it.1.start >= self.withdrawals_at)) {
            if section.end <= self.usual.start {
                take(section.clone());
            } else if section.start < usual.end {
                take(std::mem::replace(&mut usual.start, section.end)..section.start);
            } else {
                take(std::mem::replace(&mut usual.start, usual.end)..usual.end);
                take(section.clone());
            }
        }
        take(usual);
    }

    pub(super) fn bytes(&self) -> usize {
        self.chunk.bytes().len() + size_of_val(&*self.exceptions) + 2 * size_of::<Self>()
    }
}
