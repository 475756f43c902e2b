//! Handing frames on to their owners, under `link` steering.
//!
//! Most frames that come in at a door are for another node. Handing them on takes nothing but a
//! small table, so a runtime can run a second [`Porter`] on another thread, and spare the worker
//! those frames.

use std::net::IpAddr;

use cluster::{SlotId, slot_of};
use config::Mode;
use wire::{Bundler, Frame, Mac};

use crate::view::{self, View};

/// All that a [`Porter`] needs to know of one map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signposts {
    addresses: Vec<IpAddr>,
    nodes: Vec<Mac>,
    /// The owner of each slot that another node serves.
    owners: Vec<Option<Mac>>,
}

impl Signposts {
    pub(crate) fn new(view: &View) -> Signposts {
        let owner_of = |slot| {
            let owner = view.slot(slot).owner;
            let is_other = owner != view.me && view.config.steering.mode == Mode::Link;
            let node = view.map.nodes.get(&owner).filter(|_| is_other)?;
            node.tenure.map(|_| Mac(node.mac))
        };
        Signposts {
            addresses: view.config.router.addresses.clone(),
            nodes: view.map.nodes.values().map(|node| Mac(node.mac)).collect(),
            owners: view::all_slots().map(owner_of).collect(),
        }
    }

    /// Where the frames of `slot` are handed on to, if they are.
    pub fn owner(&self, slot: SlotId) -> Option<Mac> {
        *self.owners.get(usize::from(slot.0))?
    }

    /// The MACs of all nodes.
    pub fn nodes(&self) -> &[Mac] {
        &self.nodes
    }

    pub(crate) fn is_from_a_node(&self, frame: &[u8]) -> bool {
        wire::source_mac(frame).is_some_and(|mac| self.nodes.contains(&mac))
    }
}

/// Readdresses frames. The more it is given before it is polled, the fewer it sends.
pub struct Porter {
    mac: Mac,
    pub(crate) signposts: Signposts,
    bundler: Bundler,
}

impl Porter {
    /// A porter for an interface. It hands nothing on until it has signposts.
    pub fn new(mac: Mac, mtu: u16) -> Porter {
        Porter {
            mac,
            signposts: Signposts::default(),
            bundler: Bundler::new(mac, mtu),
        }
    }

    /// Follows a new map.
    pub fn follow(&mut self, signposts: Signposts) {
        self.signposts = signposts;
    }

    /// Takes a TCP segment. It is dropped unless it is for a service address and another node.
    pub fn handle_segment(&mut self, frame: &[u8]) {
        if let Some((peer, address)) = wire::addresses(frame, self.mac)
            && self.signposts.addresses.contains(&address)
        {
            self.hand_on(frame, peer);
        }
    }

    /// Two nodes whose maps differ must not play ping-pong, so a frame is handed on only once.
    pub(crate) fn hand_on(&mut self, frame: &[u8], peer: IpAddr) {
        if let Some(owner) = self.signposts.owner(slot_of(peer))
            && !self.signposts.is_from_a_node(frame)
        {
            self.bundler.push(frame, owner);
        }
    }

    /// The next frame for the link.
    pub fn poll_frame(&mut self) -> Option<Frame> {
        self.bundler.poll_frame()
    }
}
