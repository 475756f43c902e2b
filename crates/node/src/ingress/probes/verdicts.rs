//! What the probes' results say about this node's data paths, for the failure detector and the operator.

use std::time::Instant;

use cluster::{Fault, NodeId, PeerPath};

use super::data_path::State;
use super::{Other, Prober, Reach, direct, routed, tally};
use crate::observe::BrokenDataPath;
use crate::view::View;

impl Prober {
    /// What the probes say of this node. One broken path is always blamed on its receiver: that costs it
    /// only its VIPs, and sessions get by on either node. A version `follows_gateway` if it has neither
    /// a gateway nor a session, and the other version's gateway is lost.
    pub(crate) fn path(&self, ip: usize, follows_gateway: bool) -> PeerPath {
        if let Some(fabric) = &self.fabric {
            return fabric.path(ip);
        }
        let others = || self.others.values();
        let is_most = |(broken, all): (usize, usize)| broken * 2 > all;
        let outward = tally(others().map(|it| it.findings.states[direct(ip)]));
        let (_, vips) = tally(others().map(|it| it.findings.states[routed(ip)]));
        let is_alone =
            |it: &&Other| it.findings.is_alone[ip] && it.findings.states[routed(ip)].is_broken();
        let inward = |data_path: usize| tally(others().map(|it| it.data_paths[data_path].state));
        // Nodes that hear nobody prove nothing against one that hears them.
        let is_refused =
            |it: &Other| it.findings.states[direct(ip)].is_broken() && !it.findings.is_deaf[ip];
        let is_mute = outward.0 >= 2
            && is_most(outward)
            && (others().any(is_refused) || is_most(inward(direct(ip))));
        // Without a gateway, probes cannot tell which side of a cut has the peers. The other version's can.
        let is_beyond_cut =
            |it: &Other| it.is_probing[1 - ip] && it.data_paths[direct(ip)].state.is_broken();
        let is_on_far_side = follows_gateway && others().any(is_beyond_cut);
        if is_mute || is_on_far_side || is_most((others().filter(is_alone).count(), vips)) {
            PeerPath::Down
        } else if is_most(inward(direct(ip))) || is_most(inward(routed(ip))) {
            PeerPath::NoIngress
        } else {
            PeerPath::Up
        }
    }

    /// Whether some other node does not reach this one across the segment, or has stopped trying.
    pub(crate) fn misses_any(&self, reach: [Reach; 2]) -> bool {
        let misses = |it: &Other, ip: usize| {
            reach[ip] != Reach::Nothing
                && (!it.is_probing[ip] || it.data_paths[direct(ip)].state.is_broken())
        };
        (self.others.values()).any(|it| misses(it, 0) || misses(it, 1))
    }

    /// Whether this node's probes pass the router, if any are judged.
    pub(crate) fn passes_router(&self, ip: usize) -> Option<bool> {
        let Some(fabric) = &self.fabric else {
            let states = || {
                self.others
                    .values()
                    .map(|it| it.data_paths[routed(ip)].state)
            };
            let (broken, all) = tally(states());
            let working = states().filter(|&it| it == State::Working).count();
            return (broken.max(working) * 2 > all).then_some(working > broken);
        };
        let works = |state: fn(&Other, usize) -> State| {
            (self.others.values()).any(|it| {
                [ip, routed(ip)]
                    .iter()
                    .any(|&data_path| state(it, data_path) == State::Working)
            })
        };
        match fabric.path(ip) {
            PeerPath::Up => (works(|it, data_path| it.data_paths[data_path].state)
                && works(|it, data_path| it.findings.states[data_path]))
            .then_some(true),
            _ => Some(false),
        }
    }

    /// Whether this node has a VIP on the segment, and the router is not known to bring probes to any.
    pub(crate) fn is_unproven(&self, ip: usize) -> bool {
        self.fabric.is_none()
            && self.vips[ip].is_some()
            && !self.router_works[ip]
            && !self.others.is_empty()
    }

    /// The nodes that do not get what this one forwards to them across the segment.
    /// One that has lost a gateway is not probed in that version, but may have kept its sessions.
    pub(crate) fn unreachable(&self, view: &View, reach: [Reach; 2]) -> Vec<NodeId> {
        let is_unprobed = |id, it: &Other| {
            view.map.nodes[id].fault == Some(Fault::NoIngress)
                && (0..2).any(|ip| reach[ip] != Reach::Nothing && !it.is_probing[ip])
        };
        let is_broken = |it: &Other| (0..2).any(|ip| it.findings.states[direct(ip)].is_broken());
        let others = self
            .others
            .iter()
            .filter(|(id, it)| is_broken(it) || is_unprobed(*id, it));
        others.map(|(&id, _)| id).collect()
    }

    /// The broken paths to this node.
    pub(crate) fn broken_data_paths(&self, view: &View, now: Instant) -> Vec<BrokenDataPath> {
        let mut all = Vec::new();
        for (id, other) in &self.others {
            let data_paths = other.data_paths.iter().enumerate();
            all.extend(data_paths.filter_map(|(number, data_path)| {
                Some(BrokenDataPath {
                    for_s: now
                        .saturating_duration_since(data_path.broken_since?)
                        .as_secs(),
                    from: view.map.nodes.get(id)?.name.clone(),
                    to: view.map.nodes.get(&view.me)?.name.clone(),
                    ip_version: if number % 2 == 0 { 4 } else { 6 },
                    through_router: self.fabric.is_some() || number == routed(number % 2),
                })
            }));
        }
        // The paths through a node's two routers are reported as one.
        all.sort_by_key(|it| (it.from.clone(), it.ip_version, it.through_router));
        all.dedup_by_key(|it| (it.from.clone(), it.ip_version, it.through_router));
        all
    }
}
