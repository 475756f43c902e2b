//! Which router a location's `routers` name, and whether that one is alive.

use std::cmp::Reverse;
use std::net::IpAddr;

use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::unionfind::UnionFind;
use petgraph::visit::EdgeRef;

use super::{Advertiser, Topology};
use crate::igp::link_state::{Node, Origin};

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
    /// The first of `routers` that reaches another router. A dead one still reaches its own pseudonodes.
    pub(super) fn own_root(
        &self,
        graph: &DiGraph<(), u32>,
        routers: &[IpAddr],
    ) -> Option<(IpAddr, NodeIndex)> {
        let parts = Components::new(graph, &self.nodes);
        let candidates = self.candidates(routers, |it| parts.size(it));
        candidates.into_iter().find(|it| parts.size(it.1) > 1)
    }

    /// Whether the root's component reports a link that a larger one does not report back. Routers that
    /// have died together leave that behind. So does a link that is coming up, so it proves no death.
    pub(in crate::igp) fn is_root_disowned(&self, routers: &[IpAddr]) -> bool {
        let graph = self.graph();
        let parts = Components::new(&graph, &self.nodes);
        (self.own_root(&graph, routers)).is_some_and(|(_, root)| self.is_disowned(&parts, root))
    }

    fn is_disowned(&self, parts: &Components, root: NodeIndex) -> bool {
        self.links.keys().any(|&(from, to)| {
            guard::progress();
            parts.of(from) == parts.of(root)
                && parts.size(to) > parts.size(root)
                && !self.links.contains_key(&(to, from))
        })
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

    /// The first of `routers` that reaches another router, in another instance than the reflector's `own` root.
    /// One whose part a larger one has disowned comes last.
    pub(super) fn root_in_other_instance(
        &self,
        graph: &DiGraph<(), u32>,
        routers: &[IpAddr],
        own: NodeIndex,
    ) -> Option<(IpAddr, NodeIndex)> {
        let instance = |it: NodeIndex| self.nodes[it.index()].instance;
        let parts = Components::new(graph, &self.nodes);
        let candidates = self.candidates(routers, |it| parts.size(it)).into_iter();
        (candidates.filter(|it| instance(it.1) != instance(own) && parts.size(it.1) > 1))
            .min_by_key(|it| self.is_disowned(&parts, it.1))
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
