//! The IGP as BGP-LS describes it, and the shortest paths through it.
//!
//! All areas and levels of an instance are one graph. A link counts only if both ends report it, as the
//! link-state record of a router that has died stays for long.

mod root;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use bgp::Prefix;
use petgraph::graph::{DiGraph, EdgeReference, NodeIndex};
use petgraph::visit::{EdgeFiltered, EdgeRef};
use rib::roas_and_costs::{CostSummary, CostTable, NO_ROUTE, Roots, columns_of};

use super::link_state::{Link, Node, Origin, PathType, Record, Statement};

pub(super) const TOO_LARGE: &str = "the IGP is too large for `memory.budget_mib`";

#[derive(Default)]
pub(super) struct Topology {
    nodes: Vec<Node>,
    indexes: BTreeMap<Node, NodeIndex>,
    /// By the node that reports it, and its other end.
    links: BTreeMap<(NodeIndex, NodeIndex), Link>,
    /// The same for those that the default topology must not use, and no other topology's metric may revive.
    drained: BTreeSet<(NodeIndex, NodeIndex)>,
    /// Those that have a Node NLRI.
    described: BTreeSet<NodeIndex>,
    overloaded: BTreeSet<NodeIndex>,
    router_ids: BTreeSet<(NodeIndex, IpAddr)>,
    prefixes: BTreeMap<Prefix, Vec<Advertiser>>,
}

struct Advertiser {
    router: NodeIndex,
    origin: Origin,
    path_type: PathType,
    metric: u32,
}

impl Topology {
    fn index(&mut self, node: &Node) -> NodeIndex {
        *self.indexes.entry(node.clone()).or_insert_with(|| {
            self.nodes.push(node.clone());
            NodeIndex::new(self.nodes.len() - 1)
        })
    }

    pub(super) fn add(&mut self, record: &Record) {
        let router = self.index(&record.node);
        match &record.says {
            Statement::Node {
                is_overloaded,
                router_ids,
            } => {
                self.described.insert(router);
                self.overloaded.extend(is_overloaded.then_some(router));
                (self.router_ids).extend(router_ids.iter().map(|&it| (router, it)));
            }
            Statement::Link(remote, link) => {
                let ends = (router, self.index(remote));
                let known = self.links.entry(ends).or_insert(*link);
                *known = Link::min(*known, *link);
                (self.drained).extend((*link == Link::UnusableInDefaultTopology).then_some(ends));
            }
            &Statement::Prefix(prefix, origin, path_type, metric) => {
                let advertiser = Advertiser {
                    router,
                    origin,
                    path_type,
                    metric,
                };
                self.prefixes.entry(prefix).or_default().push(advertiser);
            }
        }
    }

    /// An error says why the last costs must stay.
    pub(super) fn costs(
        &self,
        roots: &Roots,
        most_bytes: usize,
    ) -> Result<(CostTable, CostSummary), String> {
        if self.prefixes.len() * (64 + 4 * roots.len()) > most_bytes {
            return Err(TOO_LARGE.to_owned());
        }
        let graph = self.graph();
        let own = (self.own_root(&graph, &roots[0].1))
            .ok_or("none of `igp.routers` is in the IGP with a working link")?;
        let from_own = self.distances(&graph, own.1);
        let is_reached = |node: NodeIndex| from_own[node.index()].is_some();
        let (mut table, mut summary) = (CostTable::default(), CostSummary::default());
        let mut rows = vec![Vec::new(); self.prefixes.len()];
        let mut others = BTreeSet::new();
        for (number, (location, routers)) in roots.iter().enumerate() {
            let root = (self.first_root(routers, is_reached))
                .or_else(|| self.root_in_other_instance(&graph, routers, own.1));
            let (address, root) = root.filter(|_| number > 0).unwrap_or(own);
            let distances = self.distances(&graph, root);
            if !is_reached(root) {
                others.extend(graph.node_indices().filter(|it| {
                    distances[it.index()].is_some() && self.nodes[it.index()].is_router()
                }));
            }
            for (row, advertisers) in rows.iter_mut().zip(self.prefixes.values()) {
                guard::progress();
                let by = |it: &Advertiser| {
                    let distance = distances[it.router.index()]?;
                    Some((it.path_type, distance + u64::from(it.metric)))
                };
                let cost = advertisers.iter().filter_map(by).min().map(|best| best.1);
                row.reserve_exact(roots.len() - number);
                row.push(cost.map_or(NO_ROUTE, |it| it.min((NO_ROUTE - 1).into()) as u32));
            }
            summary.roots.push((*location, address));
        }
        let all = self.prefixes.keys().copied().zip(rows);
        (table.rows).extend(
            all.inspect(|_| guard::progress())
                .filter(|it| it.1.iter().any(|&it| it != NO_ROUTE)),
        );
        table.columns = columns_of(roots);
        let counts = |&it: &NodeIndex| is_reached(it) && self.nodes[it.index()].is_router();
        summary.routers = graph.node_indices().filter(counts).count() as u32;
        summary.described_routers = self.described.iter().copied().filter(counts).count() as u32;
        summary.other_routers = others.len() as u32;
        summary.known_routers = self.nodes.iter().filter(|it| it.is_router()).count() as u32;
        Ok((table, summary))
    }

    /// The hashes of the nodes that the root among these `routers` reaches.
    pub(super) fn reached(&self, routers: &[IpAddr]) -> BTreeSet<u64> {
        let graph = self.graph();
        let distances = (self.own_root(&graph, routers)).map(|it| self.distances(&graph, it.1));
        let all = self.nodes.iter().zip(distances.unwrap_or_default());
        all.filter_map(|it| it.1.map(|_| it.0.hash())).collect()
    }

    fn graph(&self) -> DiGraph<(), u32> {
        let mut graph = DiGraph::new();
        self.nodes.iter().for_each(|_| _ = graph.add_node(()));
        graph.extend_with_edges(self.links.keys().filter_map(|&(from, to)| {
            guard::progress();
            self.metric((to, from))?;
            Some((from, to, self.metric((from, to))?))
        }));
        graph
    }

    fn metric(&self, ends: (NodeIndex, NodeIndex)) -> Option<u32> {
        match self.links.get(&ends)? {
            Link::InOtherTopology(_) if self.drained.contains(&ends) => None,
            link => link.metric(),
        }
    }

    fn distances(&self, graph: &DiGraph<(), u32>, root: NodeIndex) -> Vec<Option<u64>> {
        let carries = |link: EdgeReference<'_, u32>| {
            guard::progress();
            link.source() == root || !self.overloaded.contains(&link.source())
        };
        let usable = EdgeFiltered::from_fn(graph, carries);
        let found = petgraph::algo::dijkstra(&usable, root, None, |it| u64::from(*it.weight()));
        Vec::from_iter(graph.node_indices().map(|it| found.get(&it).copied()))
    }
}
