//! A route that returns gets its former bucket, so a slow peer sees it replaced, and not withdrawn.

use crate::{LocRib, batch::PartWriter, family::TableFormat, loc_rib::Table};

/// Chooses the buckets of a batch's new routes.
pub(super) fn place<F: TableFormat>(batch: &mut PartWriter<F>, table: &Table<F>, loc_rib: &LocRib) {
    batch.set_buckets(|change| {
        (table.bucket(&change.key))
            .or_else(|| loc_rib.former_bucket::<F>(change.shard, &change.key))
    });
}
