//! Probes under `routed` steering, which cross the spine as peers' packets do.
//!
//! A node's VIP is its own address in its rack. Its four paths to a node in another rack lead, in each
//! IP version, through its first and its second router. The nodes of a rack fail together, so a rack is
//! one witness however many it has, and it takes two witnesses to tell whose end is broken.

use std::collections::BTreeMap;
use std::net::IpAddr;

use cluster::{NodeId, PeerPath};
use wire::Mac;

use super::data_path::State;
use super::{DATA_PATHS, Other, tally};
use crate::view::View;

/// A router through which this node can send.
#[derive(Clone, Copy)]
pub(crate) struct Router {
    pub(crate) address: IpAddr,
    pub(crate) mac: Option<Mac>,
}

#[derive(Default)]
pub(super) struct Fabric {
    /// By way.
    routers: [Option<Router>; DATA_PATHS],
    /// The nodes in other racks, each with the first node of its rack.
    racks: BTreeMap<NodeId, NodeId>,
    /// By way: what goes through that router does not arrive.
    is_mute: [bool; DATA_PATHS],
    /// By IP version.
    is_deaf: [bool; 2],
}

/// The two paths of an IP version.
fn data_paths_of(ip: usize) -> [usize; 2] {
    [ip, 2 + ip]
}

/// Each node, with the first node of its rack. Nodes share a rack if they have the same zone, and one
/// has all the other's routers. If all do, there is no spine between them, and each counts as a rack of its own.
pub(crate) fn racks(view: &View) -> BTreeMap<NodeId, NodeId> {
    let nodes = &view.config.nodes;
    let covers =
        |a: &config::Node, b: &config::Node| b.gateways.iter().all(|it| a.gateways.contains(it));
    let is_alike =
        |a: &config::Node, b: &config::Node| a.zone == b.zone && (covers(a, b) || covers(b, a));
    // A node that names two routers joins those that name one each.
    let mut firsts = Vec::from_iter(0..nodes.len());
    for (a, b) in (0..nodes.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
        if is_alike(&nodes[a], &nodes[b]) {
            let (first, later) = (firsts[a].min(firsts[b]), firsts[a].max(firsts[b]));
            (firsts.iter_mut().filter(|it| **it == later)).for_each(|it| *it = first);
        }
    }
    let has_spine = firsts.iter().any(|&it| it != 0);
    let id = |index: usize| NodeId::of(&nodes[index].name);
    let with_rack = |node| (id(node), id(if has_spine { firsts[node] } else { node }));
    (0..nodes.len()).map(with_rack).collect()
}

impl Fabric {
    pub(super) fn follow(&mut self, view: &View) {
        self.racks = racks(view);
        let own = self.racks.get(&view.me).copied();
        self.racks.retain(|_, rack| Some(*rack) != own);
    }

    pub(super) fn set_routers(&mut self, routers: &[Router]) {
        for ip in 0..2 {
            let mut own = routers
                .iter()
                .filter(|it| it.address.is_ipv4() == (ip == 0));
            for data_path in data_paths_of(ip) {
                self.routers[data_path] = own.next().copied();
            }
        }
    }

    /// The first hop of a way to `node`, if it is probed.
    pub(super) fn first_hop(&self, node: NodeId, data_path: usize) -> Option<Mac> {
        self.routers[data_path]
            .filter(|_| self.racks.contains_key(&node))?
            .mac
    }

    /// Weighs what the probes have shown, in both directions.
    pub(super) fn weigh(&mut self, others: &BTreeMap<NodeId, Other>) {
        for data_path in 0..DATA_PATHS {
            let outward = |other: &Other| other.findings.states[data_path];
            self.is_mute[data_path] = self.is_ours(others, outward, self.is_mute[data_path]);
        }
        for ip in 0..2 {
            // A sender with one working router is heard.
            let inward = |other: &Other| {
                let states = data_paths_of(ip).map(|data_path| other.data_paths[data_path].state);
                let known = states.into_iter().filter(|&it| it != State::Unknown);
                known.min_by_key(|it| it.is_broken()).unwrap_or_default()
            };
            self.is_deaf[ip] = self.is_ours(others, inward, self.is_deaf[ip]);
        }
    }

    /// Whether paths are broken to most racks, so that the fault is at this end. One that `was` found
    /// here stays so when witnesses leave.
    fn is_ours(
        &self,
        others: &BTreeMap<NodeId, Other>,
        state: impl Fn(&Other) -> State,
        was: bool,
    ) -> bool {
        let mut racks = BTreeMap::<NodeId, Vec<State>>::new();
        for (id, other) in others {
            if let Some(&rack) = self.racks.get(id) {
                racks.entry(rack).or_default().push(state(other));
            }
        }
        let tallies = racks.into_values().map(|states| tally(states.into_iter()));
        let known = Vec::from_iter(tallies.filter(|&(_, all)| all > 0));
        let broken = known
            .iter()
            .filter(|(broken, all)| broken * 2 > *all)
            .count();
        broken * 2 > known.len() && (broken >= 2 || was)
    }

    pub(super) fn path(&self, ip: usize) -> PeerPath {
        let is_open =
            |data_path: usize| self.routers[data_path].is_some() && !self.is_mute[data_path];
        let data_paths = data_paths_of(ip);
        if data_paths.iter().any(|&data_path| self.is_mute[data_path])
            && !data_paths.into_iter().any(is_open)
        {
            PeerPath::Down
        } else if self.is_deaf[ip] {
            PeerPath::NoIngress
        } else {
            PeerPath::Up
        }
    }

    /// The routers that lose our probes, while the other of their IP version does not.
    pub(super) fn worse_routers(&self) -> Vec<IpAddr> {
        let worse = (0..DATA_PATHS).filter(|&data_path| {
            self.is_mute[data_path] && self.path(data_path % 2) != PeerPath::Down
        });
        worse
            .filter_map(|data_path| Some(self.routers[data_path]?.address))
            .collect()
    }
}
