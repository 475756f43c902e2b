//! Whether a withdrawn VPN or EVPN route may have been replaced by one that lies in another bucket.
//!
//! A route *arrives* when it appears or changes its route targets, as a PE may then begin to import it. It can replace only
//! routes that differ from it in the route distinguisher. Without such a pair, export needs no `withdrawal_order`.
//!
//! This may err towards yes. So it is a small table of hashes, and nodes need not agree on it.

use std::hash::BuildHasher;

use ids::LogIndex;

use crate::{
    family::TableFormat,
    position::Bucket,
    secret::SecretHash,
    warm::{WARM_RUN, prefetch},
};

const ROUTES_PER_CELL: usize = 4;
const LEAST_CELLS: usize = 16;
/// They take 6 MiB.
const MOST_CELLS: usize = 1 << 18;

/// A hash of a route's key without the route distinguisher, and the route's bucket.
type Placed = (u64, Bucket);

#[derive(Clone, Copy, Default)]
struct Cell {
    /// The high half of the hash, and the bucket, of the last route that arrived.
    last_route: (u32, u32),
    last_arrival: LogIndex,
    /// That of the last route with another hash or bucket.
    earlier_arrival: LogIndex,
}

#[derive(Clone, Default)]
pub(super) struct Replacements {
    /// None, or a power of two.
    cells: Vec<Cell>,
    /// The latest arrivals, whose cells are on their way into the cache.
    arrived: Vec<(Placed, LogIndex)>,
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

    /// Notes that a route has arrived in a table of so many `routes`.
    pub(super) fn note_arrival<F: TableFormat>(
        &mut self,
        route: (&F::Key, Bucket),
        index: LogIndex,
        routes: usize,
    ) {
        self.grow_for(routes);
        let placed = self.prefetch::<F>(route);
        self.arrived.push((placed, index));
        if self.arrived.len() == WARM_RUN {
            self.note_arrivals();
        }
    }

    pub(super) fn note_withdrawal<F: TableFormat>(&mut self, route: (&F::Key, Bucket)) {
        let placed = self.prefetch::<F>(route);
        self.withdrawn.push(placed);
    }

    #[inline]
    fn prefetch<F: TableFormat>(&mut self, (key, bucket): (&F::Key, Bucket)) -> Placed {
        let hash = SecretHash.hash_one(F::without_rd(key));
        prefetch(self.cell(hash));
        (hash, bucket)
    }

    pub(super) fn end_batch(&mut self) {
        self.note_arrivals();
        for (hash, Bucket(bucket)) in std::mem::take(&mut self.withdrawn) {
            let cell = self.cell(hash);
            let (last_hash, last_bucket) = cell.last_route;
            // Export keeps the routes of one prefix together within a bucket.
            let arrival = match last_hash == high_half(hash) && last_bucket != bucket {
                true => cell.last_arrival,
                false => cell.earlier_arrival,
            };
            self.last = self.last.max(arrival);
        }
    }

    /// A copied table does not know what was withdrawn up to the index at which its past begins.
    pub(super) fn end_copy(&mut self, index: LogIndex) {
        if !self.cells.is_empty() {
            self.last = index;
        }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&*self.cells)
    }

    fn note_arrivals(&mut self) {
        let mut arrived = std::mem::take(&mut self.arrived);
        for ((hash, Bucket(bucket)), index) in arrived.drain(..) {
            let (cell, route) = (self.cell(hash), (high_half(hash), bucket));
            if cell.last_route != route {
                cell.earlier_arrival = cell.last_arrival;
            }
            (cell.last_route, cell.last_arrival) = (route, index);
        }
        self.arrived = arrived;
    }

    fn cell(&mut self, hash: u64) -> &mut Cell {
        let number = hash as usize & (self.cells.len() - 1);
        &mut self.cells[number]
    }

    /// Both halves of a cell inherit its arrivals.
    fn grow_for(&mut self, routes: usize) {
        if self.cells.is_empty() {
            self.cells = vec![Cell::default(); LEAST_CELLS];
        } else if self.cells.len() < MOST_CELLS.min(routes / ROUTES_PER_CELL) {
            self.cells.extend_from_within(..);
        }
    }
}

fn high_half(hash: u64) -> u32 {
    (hash >> 32) as u32
}
