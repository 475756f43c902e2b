//! Where to hand a frame on to, under `link` steering.
//!
//! Most frames that come in at a door are for another node. Handing them on takes nothing but this
//! table, so a runtime can give a copy to another thread, and spare the worker those frames.

use std::net::IpAddr;

use cluster::{SlotId, slot_of};
use config::Mode;
use wire::{Frame, Mac};

use crate::view::{self, View};

/// The MACs of the other slots' owners, as of one map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signposts {
    mac: Mac,
    addresses: Vec<IpAddr>,
    nodes: Vec<Mac>,
    /// For each slot that another node serves.
    owners: Vec<Option<Mac>>,
}

impl Signposts {
    pub(crate) fn new(mac: Mac, view: &View) -> Signposts {
        let owner_of = |slot| {
            let owner = view.slot(slot).owner;
            let is_other = owner != view.me && view.config.steering.mode == Mode::Link;
            let node = view.map.nodes.get(&owner).filter(|_| is_other)?;
            node.tenure.map(|_| Mac(node.mac))
        };
        Signposts {
            mac,
            addresses: view.config.router.addresses.clone(),
            nodes: view.map.nodes.values().map(|node| Mac(node.mac)).collect(),
            owners: view::all_slots().map(owner_of).collect(),
        }
    }

    /// Whether the frames of `slot` are handed on.
    pub fn points_away(&self, slot: SlotId) -> bool {
        self.owner(slot).is_some()
    }

    /// Readdresses a TCP segment to its peer's owner, if that is another node.
    pub fn hand_on(&self, frame: &[u8]) -> Option<Frame> {
        let (peer, address) = wire::addresses(frame, self.mac)?;
        self.addresses.contains(&address).then_some(())?;
        self.hand_on_for(peer, frame)
    }

    /// Two nodes whose maps differ must not play ping-pong, so a frame is handed on only once.
    pub(crate) fn hand_on_for(&self, peer: IpAddr, frame: &[u8]) -> Option<Frame> {
        let owner = self.owner(slot_of(peer))?;
        let is_fresh = !self.nodes.contains(&wire::source_mac(frame)?);
        is_fresh.then(|| wire::hand_on(frame, self.mac, owner))
    }

    fn owner(&self, slot: SlotId) -> Option<Mac> {
        *self.owners.get(usize::from(slot.0))?
    }
}
