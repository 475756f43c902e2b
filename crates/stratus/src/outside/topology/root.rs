//! Which router a location's `routers` name, and whether that one is alive.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;

use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::unionfind::UnionFind;
use petgraph::visit::EdgeRef;

use super::{Advertiser, Topology};
use crate::outside::link_state::{Node, Origin};

/// The connected components of the graph.
struct Components {
    of_node: Vec<usize>,
    routers: Vec<usize>,
}

impl Components {
    fn new(graph: &DiGraph<(), u32>, nodes: &[Node]) -> Components {
        let mut sets = UnionFind::new(nodes.len());
        for link in graph.edge_references() {
            sets.union(link.source().index(), link.target().index());
        }
        let (of_node, mut routers) = (sets.into_labeling(), vec![0; nodes.len()]);
        for (&component, node) in of_node.iter().zip(nodes) {
            routers[component] += usize::from(node.is_router());
        }
        Components { of_node, routers }
    }

    fn of(&self, node: NodeIndex) -> usize {
        self.of_node[node.index()]
    }

    /// How many routers a node's component has.
    fn size(&self, node: NodeIndex) -> usize {
        self.routers[self.of(node)]
    }
}

impl Topology {
    /// The first of `routers` that is alive. No other router can vouch for it, as reach is counted from there.
    ///
    /// Routers that die together go on reporting their links to each other, and also those to the living,
    /// which no longer report theirs. A producer may leave such links out, and then only size tells.
    pub(super) fn own_root(
        &self,
        graph: &DiGraph<(), u32>,
        routers: &[IpAddr],
    ) -> Option<(IpAddr, NodeIndex)> {
        let parts = Components::new(graph, &self.nodes);
        let mut candidates = self.candidates(routers, |it| parts.size(it));
        candidates.retain(|it| parts.size(it.1) > 1);
        let named = BTreeSet::from_iter(candidates.iter().map(|it| parts.of(it.1)));
        let one_way = self.links.keys().filter(|&&(from, to)| {
            guard::progress();
            parts.of(from) != parts.of(to) && !self.links.contains_key(&(to, from))
        });
        let one_way = BTreeSet::from_iter(one_way.map(|it| (parts.of(it.0), parts.of(it.1))));
        let dead = one_way.iter().filter(|&&(from, to)| {
            parts.routers[to] > parts.routers[from]
                || named.contains(&to) && !one_way.contains(&(to, from))
        });
        let dead = BTreeSet::from_iter(dead.map(|it| it.0));
        candidates.retain(|it| !dead.contains(&parts.of(it.1)));
        let dwarfs = |a: NodeIndex, b: NodeIndex| {
            self.nodes[a.index()].instance == self.nodes[b.index()].instance
                && parts.size(a) > 2 * parts.size(b)
        };
        let mut left = candidates.iter().copied();
        left.find(|it| !candidates.iter().any(|other| dwarfs(other.1, it.1)))
    }

    /// The first of `routers` that the reflector's own root reaches.
    pub(super) fn first_root(
        &self,
        routers: &[IpAddr],
        is_reached: impl Fn(NodeIndex) -> bool,
    ) -> Option<(IpAddr, NodeIndex)> {
        let mut candidates = self.candidates(routers, |_| 0).into_iter();
        candidates.find(|it| is_reached(it.1))
    }

    /// The owners of these loopbacks in turn, the one with the greatest `reach` first where several tie.
    /// Other routers of their instances that claim them come last, as one may have replaced an owner.
    fn candidates(
        &self,
        routers: &[IpAddr],
        reach: impl Fn(NodeIndex) -> usize,
    ) -> Vec<(IpAddr, NodeIndex)> {
        let (mut owners, mut others) = (Vec::new(), Vec::new());
        let node = |it: &Advertiser| &self.nodes[it.router.index()];
        for &address in routers {
            guard::progress();
            // Area borders advertise it too, at a higher metric, and need not say so.
            let rank = |it: &Advertiser| match self.router_ids.contains(&(it.router, address)) {
                true => None,
                false => Some((it.origin, it.metric)),
            };
            let all = self
                .prefixes
                .get(&address.into())
                .map_or(&[][..], Vec::as_slice);
            let is_native = |it: &&Advertiser| rank(it).is_none() || !self.redistributes(it, all);
            let mut all = Vec::from_iter(all.iter().filter(is_native));
            all.sort_by_key(|it| (rank(it), Reverse(reach(it.router)), node(it)));
            for it in &all {
                if rank(it) == rank(all[0]) {
                    owners.push((address, it.router));
                } else if it.origin == Origin::Own && node(it).instance == node(all[0]).instance {
                    others.push((address, it.router));
                }
            }
        }
        [owners, others].concat()
    }

    /// Whether one of `all` advertisers of a prefix has it from another instance. Without a flag
    /// that says so, that router is also in the instance of another advertiser.
    fn redistributes(&self, advertiser: &Advertiser, all: &[Advertiser]) -> bool {
        guard::progress();
        let ours = &self.nodes[advertiser.router.index()];
        let mut instances = self.indexes.keys().map(|it| it.instance);
        let ends = [instances.next(), instances.next_back()];
        let has_several = ends.iter().flatten().any(|&it| it != ours.instance);
        let borders_on = |other: &Advertiser| {
            let theirs = &self.nodes[other.router.index()];
            let there = || Node {
                instance: theirs.instance,
                ..ours.clone()
            };
            other.origin != Origin::External
                && theirs.instance != ours.instance
                && theirs.igp_id != ours.igp_id
                && self.indexes.contains_key(&there())
        };
        has_several && (advertiser.origin == Origin::External || all.iter().any(borders_on))
    }
}
