//! Which routes of its spans a step takes, where a peer holds some scattered ones by another view than their ranges have.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::{Position, Span, family::TableFormat, position::Bucket};

/// The positions are in order.
#[derive(Clone, Copy, Hash)]
pub(super) enum Picked<'a> {
    AllBut(&'a [Position]),
    Only(&'a [Position]),
}

/// Those of some ordered positions that lie in a span.
#[inline]
pub(super) fn inside(positions: &[Position], span: Span) -> &[Position] {
    let rest = &positions[positions.partition_point(|&position| position < span.start)..];
    &rest[..rest.partition_point(|&position| position < span.end)]
}

impl Picked<'_> {
    pub(super) const ALL: Picked<'static> = Picked::AllBut(&[]);

    /// The same for the routes of a span.
    #[inline]
    pub(super) fn within(self, span: Span) -> Self {
        match self {
            Picked::AllBut(positions) => Picked::AllBut(inside(positions, span)),
            Picked::Only(positions) => Picked::Only(inside(positions, span)),
        }
    }

    #[inline]
    pub(super) fn is_nothing(self) -> bool {
        matches!(self, Picked::Only([]))
    }

    /// Stands for the routes of a span in a step's name. Zero if it takes them all.
    #[inline]
    pub(super) fn digest(self, span: Span) -> u64 {
        match self.within(span) {
            Picked::AllBut([]) => 0,
            some => FixedState::default().hash_one(some),
        }
    }

    /// The key is hashed only if some position lies in its bucket.
    #[inline]
    pub(super) fn has<F: TableFormat>(self, bucket: Bucket, key: &F::Key) -> bool {
        let is_among = |positions: &[Position]| {
            let near = inside(positions, bucket.span());
            !near.is_empty() && near.binary_search(&bucket.position::<F>(key)).is_ok()
        };
        match self {
            Picked::AllBut(positions) => positions.is_empty() || !is_among(positions),
            Picked::Only(positions) => is_among(positions),
        }
    }
}
