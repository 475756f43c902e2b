//! What this node tells the cluster log of its memory, by which departures are judged (P7).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cluster::{Load, NodeLoad, RouteBytes, ShardId, SlotId};
use rib::{Lanes, LocRib, Weight};

use super::Memory;
use crate::view::View;

const TOLD_EVERY: Duration = Duration::from_millis(250);

impl Memory {
    /// What the cluster is to be told, if it is time to.
    pub(crate) fn poll_load(
        &mut self,
        shards: &mut Lanes,
        table: &LocRib,
        view: &View,
        now: Instant,
    ) -> Option<Load> {
        if self.told_at.is_some_and(|at| now < at + TOLD_EVERY) {
            return None;
        }
        self.told_at = Some(now);
        let held: usize = self.usages.iter().map(|it| it.slots).sum();
        // Routes are judged as if there were no output. That of slow readers is judged by itself.
        let input_bytes = self.stats.session_buffers_bytes as usize - self.output_bytes;
        let buffers = Weight::ordinary(input_bytes / held.max(1));
        let numbered = (0..).map(SlotId).zip(&view.map.slots);
        let owned = numbered.filter(|(_, slot)| slot.owner == view.me && held > 0);
        let mut slots = BTreeMap::from_iter(owned.map(|(slot, _)| (slot, buffers)));
        for &(peer, weight) in self.usages.iter().flat_map(|it| &it.routes) {
            slots
                .entry(view.slot_of(peer))
                .and_modify(|it| *it += weight);
        }
        let node = NodeLoad {
            room_bytes: view.budget.routes_bytes as u64,
            loc_rib: route_bytes(table.weight()),
        };
        let unread = self.unread_by_slot(view);
        let slots = slots.into_iter().map(|(slot, it)| {
            let unread_bytes = unread.get(&slot).copied().unwrap_or(0);
            (
                slot,
                RouteBytes {
                    unread_bytes,
                    ..route_bytes(it)
                },
            )
        });
        Some(Load {
            node,
            slots: slots.collect(),
            sessions: Vec::new(),
            shards: weigh(shards, view),
        })
    }

    /// Shares out what slow readers hold, as they may hold the same chunks.
    fn unread_by_slot(&self, view: &View) -> BTreeMap<SlotId, u64> {
        let slow = || {
            (self.usages.iter()).flat_map(|usage| {
                usage
                    .unread
                    .iter()
                    .filter(|it| !usage.spared.contains(&it.1))
            })
        };
        let held: usize = self.usages.iter().map(|it| it.slow_output_bytes).sum();
        let held = route_bytes(Weight::ordinary(held.min(self.output_bytes)));
        let (all_bytes, mut slots) = (slow().map(|it| it.0).sum(), BTreeMap::new());
        for &(bytes, peer) in slow() {
            *slots.entry(view.slot_of(peer)).or_default() += held.scaled(bytes, all_bytes).bytes;
        }
        slots
    }
}

/// Shares out what its own shards take, as they keep no accounts of their own. Nothing is said while
/// some are read or freed.
fn weigh(shards: &mut Lanes, view: &View) -> Vec<(ShardId, RouteBytes)> {
    let (whole, others): (Vec<_>, Vec<_>) =
        ShardId::all().partition(|&it| view.shard(it).owner == view.me);
    if !whole.iter().all(|&it| shards.is_deciding(it)) || shards.is_freeing() {
        return Vec::new();
    }
    let sizes = Vec::from_iter(whole.iter().map(|&it| shards.rough_size(it)));
    let mut weight = shards.trim();
    weight -= Weight::ordinary(others.into_iter().map(|it| shards.unshared_bytes(it)).sum());
    let (all, size) = (route_bytes(weight), sizes.iter().sum());
    let shares = sizes.into_iter().map(|it| all.scaled(it, size));
    whole.into_iter().zip(shares).collect()
}

fn route_bytes(weight: Weight) -> RouteBytes {
    RouteBytes {
        bytes: weight.bytes as u64,
        oversized_bytes: weight.oversized_bytes as u64,
        unread_bytes: 0,
    }
}
