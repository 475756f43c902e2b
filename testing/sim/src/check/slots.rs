//! I3: from when an address is first configured, it has one slot until the generation ends.

use std::{collections::BTreeMap, net::IpAddr};

use cluster::{Map, MapVersion, SlotId};

use super::{Verdict, require};

pub(super) struct Slots {
    peers: Vec<IpAddr>,
    /// By generation: the first map that was seen to configure each peer, and the slot that it named.
    first: BTreeMap<(u64, IpAddr), (MapVersion, SlotId)>,
}

impl Slots {
    pub(super) fn new(peers: Vec<IpAddr>) -> Self {
        let first = BTreeMap::new();
        Self { peers, first }
    }

    pub(super) fn map(&mut self, map: &Map) -> Verdict {
        for &peer in &self.peers {
            let (key, slot) = ((map.generation, peer), map.slot_of(peer));
            if let Some(&(since, first)) = self.first.get(&key) {
                let is_kept = slot == first || map.version < since;
                require!(is_kept, "I3", "{peer} has moved from {first:?} to {slot:?}");
            } else if map.settings.text.contains(&format!("address = '{peer}'")) {
                self.first.insert(key, (map.version, slot));
            }
        }
        Ok(())
    }
}
