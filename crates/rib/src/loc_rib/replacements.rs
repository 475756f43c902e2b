//! Whether a withdrawn VPN or EVPN route may have been replaced by one that lies in another home.
//!
//! A route *arrives* when it appears or changes its route targets, as a PE may then begin to import it. It can replace only
//! routes that differ from it in the route distinguisher. Without such a pair, export needs no `withdrawal_order`.
//!
//! This may err towards yes. So it is a small table of hashes, and nodes need not agree on it.

use std::hash::BuildHasher;

use ids::LogIndex;

use crate::{
    Decision, family::TableFormat, position::Home, secret::SecretHash, target_filter::targets_of,
};

const ROUTES_PER_BUCKET: usize = 4;
const LEAST_BUCKETS: usize = 16;
/// They take 6 MiB.
const MOST_BUCKETS: usize = 1 << 18;

/// A hash of a route's key without the route distinguisher, and the route's home.
type Placed = (u64, Home);

#[derive(Clone, Copy, Default)]
struct Bucket {
    /// The high half of the hash, and the home, of the last route that arrived.
    last_route: (u32, u32),
    last_arrival: LogIndex,
    /// That of the last route with another hash or home.
    earlier_arrival: LogIndex,
}

#[derive(Clone, Default)]
pub(super) struct Replacements {
    /// None, or a power of two.
    buckets: Vec<Bucket>,
    /// A batch may list a withdrawal before its replacement, so these are looked up at its end.
    withdrawn: Vec<Placed>,
    last: LogIndex,
}

impl Replacements {
    /// No route that has replaced a withdrawn one arrived after this index.
    #[inline]
    pub(super) fn last(&self) -> LogIndex {
        self.last
    }

    /// Follows a route from one decision to the next, in a table of so many `routes`.
    pub(super) fn note_change<F: TableFormat>(
        &mut self,
        (key, home): (&F::Key, Home),
        [old, new]: [Option<Decision<'_>>; 2],
        index: LogIndex,
        routes: usize,
    ) {
        let placed = || (SecretHash.hash_one(F::without_rd(key)), home);
        match (old, new) {
            (_, None) => self.withdrawn.push(placed()),
            (Some(old), Some(new)) if all_targets(old).eq(all_targets(new)) => {}
            _ => {
                self.grow_for(routes);
                self.note_arrival(placed(), index);
            }
        }
    }

    pub(super) fn end_batch(&mut self) {
        for (hash, Home(home)) in std::mem::take(&mut self.withdrawn) {
            let bucket = self.bucket(hash);
            let (last_hash, last_home) = bucket.last_route;
            // Export keeps the routes of one prefix together within a home.
            let arrival = match last_hash == high_half(hash) && last_home != home {
                true => bucket.last_arrival,
                false => bucket.earlier_arrival,
            };
            self.last = self.last.max(arrival);
        }
    }

    /// A copied table does not know what was withdrawn up to the index at which its past begins.
    pub(super) fn end_copy(&mut self, index: LogIndex) {
        if !self.buckets.is_empty() {
            self.last = index;
        }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    fn note_arrival(&mut self, (hash, Home(home)): Placed, index: LogIndex) {
        let (bucket, route) = (self.bucket(hash), (high_half(hash), home));
        if bucket.last_route != route {
            bucket.earlier_arrival = bucket.last_arrival;
        }
        (bucket.last_route, bucket.last_arrival) = (route, index);
    }

    fn bucket(&mut self, hash: u64) -> &mut Bucket {
        let number = hash as usize & (self.buckets.len() - 1);
        &mut self.buckets[number]
    }

    /// Both halves of a bucket inherit its arrivals.
    fn grow_for(&mut self, routes: usize) {
        if self.buckets.is_empty() {
            self.buckets = vec![Bucket::default(); LEAST_BUCKETS];
        } else if self.buckets.len() < MOST_BUCKETS.min(routes / ROUTES_PER_BUCKET) {
            self.buckets.extend_from_within(..);
        }
    }
}

fn high_half(hash: u64) -> u32 {
    (hash >> 32) as u32
}

fn all_targets(decision: Decision<'_>) -> impl Iterator<Item = u64> {
    decision.paths().flat_map(|path| targets_of(path.attrs))
}
