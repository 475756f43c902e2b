//! Placing a route that appears where the route that it replaces lies.
//!
//! A slow peer is brought up to date position by position. It sees a replacement without a gap only if both routes have
//! one home. So a route gets that of a sibling under another route distinguisher, or else its own former home.
//! A sibling comes first, because its prefix has never been without a route.

use crate::{
    LocRib,
    batch::PartWriter,
    family::TableFormat,
    loc_rib::{Home, Searched, Table},
};

/// Chooses the homes of a batch's new routes.
pub(super) fn place<F: TableFormat>(batch: &mut PartWriter<F>, table: &Table<F>, loc_rib: &LocRib) {
    let mut searched = Searched::default();
    batch.set_homes(|change, decision| {
        let key = &change.key;
        let former = (table.home(key)).or_else(|| loc_rib.former_home::<F>(change.shard, key));
        if !F::family(key).is_constrained() {
            return former;
        }
        if F::is_unique_without_rd(key) {
            return table.home_of_macs(key, decision).or(former);
        }
        // VPNs may use the same addresses, so only a route with the same lowest target counts as a sibling.
        let usual = Home::of(F::family(key), decision);
        let [with_all_targets, with_lowest] = table.displaced_siblings(key, decision, former);
        with_all_targets.or_else(|| {
            let other = with_lowest.or(former).filter(|&it| it != usual)?;
            (!table.has_sibling_in(usual, key, &mut searched)).then_some(other)
        })
    });
}
