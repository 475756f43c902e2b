//! The peers that had routes before a restart, by this node's memory or disk, and by the other nodes'.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use cluster::NodeId;

use crate::clock::TICK;
use crate::restart::senders::KNOWN_FOR;
use crate::view::View;

const FORGET_AFTER_TICKS: u32 = (KNOWN_FOR.as_millis() / TICK.as_millis()) as u32;

#[derive(Default)]
pub(crate) struct KnownPeers {
    pub(super) all: BTreeSet<IpAddr>,
    has_changed: bool,
    /// The list on this node's disk, in rising order. None if it keeps no list.
    saved: Option<Vec<IpAddr>>,
    /// The new sources that are not in that yet, and those that are, each with the node that has asked.
    unsaved: BTreeMap<IpAddr, NodeId>,
    answers: Vec<(IpAddr, NodeId)>,
    /// False in the first start of a cluster, before which no peer can have kept any route.
    pub(super) has_served: bool,
    /// Those that have no routes now, and for how many ticks that has been so outside a restart.
    absent: BTreeMap<IpAddr, u32>,
    /// The list with which this node entered the generation, and the others', until no restart is running.
    pub(super) own_list: Option<BTreeSet<IpAddr>>,
    other_lists: BTreeMap<NodeId, BTreeSet<IpAddr>>,
    /// The sources that have come since those lists were made, which say nothing of them.
    newer: BTreeSet<IpAddr>,
}

impl KnownPeers {
    /// Takes the list that an earlier process has saved.
    pub(crate) fn load(&mut self, peers: Vec<IpAddr>) {
        self.add(peers);
        self.own_list = Some(self.all.clone());
    }

    /// All of them, if they have changed since the last call.
    pub(crate) fn poll_changed(&mut self) -> Option<Vec<IpAddr>> {
        std::mem::take(&mut self.has_changed).then(|| self.all.iter().copied().collect())
    }

    /// These are on this node's disk, in rising order.
    pub(crate) fn handle_saved(&mut self, peers: Vec<IpAddr>) {
        let is_saved = |it: &IpAddr, _: &mut _| peers.binary_search(it).is_ok();
        self.answers.extend(self.unsaved.extract_if(.., is_saved));
        self.saved = Some(peers);
    }

    /// The `asker` holds a peer's first route back until its address has been saved.
    pub(crate) fn handle_new_source(&mut self, peer: IpAddr, asker: NodeId) {
        let is_new = self.all.insert(peer);
        self.has_changed |= is_new;
        self.newer.insert(peer);
        if is_new || self.absent.contains_key(&peer) {
            self.absent.insert(peer, 0);
        }
        match &self.saved {
            Some(saved) if is_new || saved.binary_search(&peer).is_err() => {
                self.unsaved.insert(peer, asker);
            }
            _ => self.answers.push((peer, asker)),
        }
    }

    /// The new sources that have been saved, each with the node that is to be told.
    pub(crate) fn take_answers(&mut self) -> Vec<(IpAddr, NodeId)> {
        std::mem::take(&mut self.answers)
    }

    pub(super) fn add(&mut self, peers: Vec<IpAddr>) {
        self.has_served |= !peers.is_empty();
        let had = self.all.len();
        let new = peers.into_iter().filter(|&it| self.all.insert(it));
        self.absent.extend(new.map(|it| (it, 0)));
        self.has_changed |= self.all.len() > had;
    }

    /// Adds another node's. Every majority has a node that was in service when the outage began.
    /// So a peer that the lists of a majority lack had no routes then, and only an old disk names it.
    pub(super) fn merge(
        &mut self,
        peers: Vec<IpAddr>,
        list: Option<(NodeId, BTreeSet<IpAddr>)>,
        view: &View,
    ) {
        self.add(peers);
        self.other_lists.extend(list);
        let is_outvoted = |peer: &IpAddr, _: &mut u32| {
            let lists = self.other_lists.values().chain(&self.own_list);
            2 * lists.filter(|it| !it.contains(peer)).count() > view.map.nodes.len()
                && !self.newer.contains(peer)
        };
        for (peer, _) in self.absent.extract_if(.., is_outvoted) {
            self.has_changed |= self.all.remove(&peer);
        }
    }

    pub(super) fn leave_generation(&mut self) {
        self.absent = self.all.iter().map(|&it| (it, 0)).collect();
        // A node that knows nobody may have come with an empty disk.
        self.own_list = Some(self.all.clone()).filter(|it| !it.is_empty());
        self.other_lists.clear();
        (self.unsaved, self.answers, self.newer) = Default::default();
        self.has_served |= !self.all.is_empty();
    }

    /// The peers of one slot that have routes have changed.
    pub(super) fn follow(&mut self, before: &BTreeSet<IpAddr>, after: &BTreeSet<IpAddr>) {
        (self.absent).extend(before.difference(after).map(|&it| (it, 0)));
        for peer in after.difference(before) {
            self.absent.remove(peer);
            self.has_changed |= self.all.insert(*peer);
        }
    }

    /// Call it at each tick at which a peer's absence says something about that peer.
    pub(super) fn forget_absent(&mut self, is_cut_off: impl Fn(IpAddr) -> bool) {
        (self.own_list, self.other_lists, self.newer) = Default::default();
        self.has_served = true;
        let is_due = |&peer: &IpAddr, ticks: &mut u32| {
            *ticks += 1;
            *ticks >= FORGET_AFTER_TICKS && !is_cut_off(peer)
        };
        for (peer, _) in self.absent.extract_if(.., is_due) {
            self.has_changed |= self.all.remove(&peer);
            self.unsaved.remove(&peer);
        }
    }
}
