//! The items of a plan whose tombstones a sweep has forgotten since.
//!
//! Their offsets are vacant or name other routes, whose keys are out of the plan's order. So they are
//! dropped from a bucket before its keys are looked at. To begin the plan again instead would keep a
//! peer that is far behind waiting for as long as sweeps go on.

use ids::LogIndex;

use super::{position::BUCKETS, rows::Item};
use crate::{family::TableFormat, loc_rib::Table};

pub(super) struct Forgotten {
    /// Where the pass ends. A route that was born later can be left to the next.
    to: LogIndex,
    sweepings: u64,
    /// The buckets that may have such items. Empty until a sweep has concerned the plan.
    in_doubt: Vec<bool>,
}

impl Forgotten {
    pub(super) fn new(to: LogIndex, sweepings: u64) -> Forgotten {
        Forgotten {
            to,
            sweepings,
            in_doubt: Vec::new(),
        }
    }

    pub(super) fn follow(&mut self, sweepings: u64) {
        if std::mem::replace(&mut self.sweepings, sweepings) != sweepings {
            self.in_doubt = vec![true; BUCKETS];
        }
    }

    pub(super) fn drop_from<F: TableFormat>(&self, items: &mut Vec<Item<F>>, table: &Table<F>) {
        if !self.in_doubt.is_empty() {
            items.retain(|item| table.has_since(item.entry, self.to));
        }
    }

    /// The same for a bucket that gets no more items, and so is not gone through again until the next sweep.
    pub(super) fn drop_once<F: TableFormat>(
        &mut self,
        bucket: usize,
        items: &mut Vec<Item<F>>,
        table: &Table<F>,
    ) {
        if self.in_doubt.get_mut(bucket).is_some_and(std::mem::take) {
            self.drop_from(items, table);
        }
    }
}
