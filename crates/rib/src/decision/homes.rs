//! A route that returns gets its former home, so a slow peer sees it replaced, and not withdrawn.

use crate::{LocRib, batch::PartWriter, family::TableFormat, loc_rib::Table};

/// Chooses the homes of a batch's new routes.
pub(super) fn place<F: TableFormat>(batch: &mut PartWriter<F>, table: &Table<F>, loc_rib: &LocRib) {
    batch.set_homes(|change| {
        (table.home(&change.key)).or_else(|| loc_rib.former_home::<F>(change.shard, &change.key))
    });
}
