//! Peers that repeat their SYN. It may have been lost on the way from this ingress node to their owner, by a
//! fault of one flow that no probe meets. So the rest of their handshake is carried, not forwarded.

use std::hash::BuildHasher;
use std::time::Instant;

use foldhash::fast::FixedState;
use tcp::{Flags, Segment};

use crate::clock::RELAY_TIME;

/// Addresses share these by a hash, so that a flood from many makes no table grow.
const BUCKETS: usize = 1024;

/// For each bucket, the sequence number of the last SYN, and until when packets are carried.
pub(super) struct Redials(Vec<(Option<u32>, Option<Instant>)>);

impl Redials {
    pub(super) fn new() -> Redials {
        Redials(vec![(None, None); BUCKETS])
    }

    /// Takes a segment of no trusted connection. Returns whether it is to be carried.
    pub(super) fn note(&mut self, segment: &Segment<'_>, now: Instant) -> bool {
        let hash = FixedState::default().hash_one(segment.src.ip());
        let (last, until) = &mut self.0[hash as usize % BUCKETS];
        if segment.flags.contains(Flags::SYN) && last.replace(segment.seq) == Some(segment.seq) {
            *until = Some(now + RELAY_TIME);
        }
        Some(now) < *until
    }
}
