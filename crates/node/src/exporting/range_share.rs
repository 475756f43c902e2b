//! How many ranges a peer that is behind may have in one table (I9, I10).
//!
//! Every node that copies a session pins each of its ranges, and a joiner fetches each. So the bound is for a
//! node, and the peers that are behind share it. Only a session's owner makes its ranges, so each owner leaves
//! room for the other owners' sessions on the fullest node that copies its own.

use std::collections::BTreeMap;

use cluster::NodeId;

use crate::view::View;

/// For all sessions that a node owns or copies. Reviewing so many takes a few milliseconds.
pub(super) const NODE_RANGES: usize = 48 << 10;

/// The ranges for each of the `tables_behind` of the sessions that this node owns.
pub(super) fn ranges_per_table(view: &View, tables_behind: usize) -> usize {
    let mut slots_held = BTreeMap::<NodeId, usize>::new();
    for node in view.map.slots.iter().flat_map(|slot| slot.copies()) {
        *slots_held.entry(node).or_default() += 1;
    }
    let owned = || view.map.slots.iter().filter(|slot| slot.owner == view.me);
    let holders = owned().flat_map(|slot| slot.copies());
    let fullest = holders.map(|node| slots_held[&node]).max().unwrap_or(1);
    // Slots are chosen by a hash, so the other owners' have about as many sessions behind.
    NODE_RANGES * owned().count().max(1) / fullest / tables_behind.max(1)
}
