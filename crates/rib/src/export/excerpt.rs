//! The part of a big pass that a plan holds when there is no room for all of it.
//!
//! Nobody knows beforehand how entries are spread over the order of a pass. So an excerpt first
//! reaches to the end, and is cut back whenever it has been dealt too many.

use std::ops::Range;

use ids::ShardId;

use super::{forgotten::Forgotten, position::Position, rows::Item};
use crate::{family::TableFormat, limits::SLICE, loc_rib::Table};

#[derive(Clone)]
pub(super) struct Excerpt<F: TableFormat> {
    pub(super) range: Range<Position<F>>,
    pub(super) most_items: usize,
}

impl<F: TableFormat> Excerpt<F> {
    pub(super) fn new(start: &Position<F>, most_items: usize) -> Excerpt<F> {
        Excerpt {
            range: start.start_of_route()..Position::END,
            most_items,
        }
    }

    #[inline]
    pub(super) fn takes(&self, bucket: u16, shard: ShardId, key: &F::Key) -> bool {
        (self.range).contains(&Position::new(bucket.into(), shard, key))
    }

    /// Drops the last items that are too many. It ends between two cells, unless one is all it has.
    pub(super) fn cut_back(
        &mut self,
        buckets: &mut [Vec<Item<F>>],
        forgotten: &Forgotten,
        table: &Table<F>,
    ) {
        let mut before = 0;
        let Some(bucket) = buckets.iter_mut().position(|items| {
            if before + items.len() > self.most_items {
                forgotten.drop_from(items, table);
            }
            before += items.len();
            before > self.most_items
        }) else {
            return;
        };
        buckets[bucket + 1..].fill(Vec::new());
        let items = &mut buckets[bucket];
        before -= items.len();
        let mut kept = self.most_items - before;
        let shard = items[kept].entry.shard();
        let key = |item: &Item<F>| &table.entry(item.entry).key;
        let cell = items.partition_point(|item| item.entry.shard() < shard);
        if before + cell > 0 {
            kept = cell;
            self.range.end = Position::new(bucket, shard, key(&items[cell])).start_of_cell();
        } else {
            // A longer run comes from a crowded shard, and is sorted already.
            let count = items.partition_point(|item| item.entry.shard() == shard);
            if count <= SLICE {
                items[..count].sort_unstable_by_key(key);
            }
            self.range.end = Position::new(bucket, shard, key(&items[kept]));
        }
        items.truncate(kept);
        items.shrink_to_fit();
    }
}
