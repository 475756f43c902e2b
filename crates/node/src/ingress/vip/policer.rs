//! A limit on the packets that belong to no trusted connection (I11).
//!
//! One address may take half of the rate. Once all of it is taken, every address keeps a small
//! share, which is enough for a handshake. So at most twice the rate passes. A bucket holds what the
//! rate brings in one retransmission timeout, so it is full again when a peer resends what was dropped.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use foldhash::fast::FixedState;

/// Addresses share these by a secret hash, so that a flood from many makes no table grow.
const BUCKETS: u32 = 1024;

/// Token buckets, each kept as the time at which it will be full again.
pub(super) struct Policer {
    all: Instant,
    hasher: FixedState,
    buckets: Vec<Instant>,
}

impl Policer {
    pub(super) fn new(secret: u64, now: Instant) -> Policer {
        Policer {
            all: now,
            hasher: FixedState::with_seed(secret),
            buckets: vec![now; BUCKETS as usize],
        }
    }

    /// Whether a packet may pass that takes up the whole rate for the time `cost`.
    pub(super) fn admits(&mut self, from: IpAddr, cost: Duration, now: Instant) -> bool {
        let at = (self.hasher.hash_one(from) % u64::from(BUCKETS)) as usize;
        let mut bucket = self.buckets[at];
        let is_admitted = self.admits_one_of(BUCKETS, &mut bucket, cost, now);
        self.buckets[at] = bucket;
        is_admitted
    }

    /// The same, for one of so many senders whose buckets the caller keeps.
    pub(super) fn admits_one_of(
        &mut self,
        senders: u32,
        bucket: &mut Instant,
        cost: Duration,
        now: Instant,
    ) -> bool {
        if *bucket > now + tcp::MIN_RTO {
            return false;
        }
        let mut weight = senders.max(BUCKETS);
        if self.all <= now + tcp::MIN_RTO {
            (self.all, weight) = (self.all.max(now) + cost, 2);
        }
        *bucket = now.max(*bucket) + cost * weight;
        true
    }
}
