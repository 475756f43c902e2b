//! One prefix's cost, from the nodes' present metrics and those in the log.
//!
//! It is the lowest metric, but one node is outvoted:
//!
//! - its rise may be a broken adjacency, and counts only beside another node's;
//! - its fall may be a wrong configuration, and counts only once it has lasted.

use ids::NodeId;
use rib::roas_and_costs::{NO_ROUTE, NodeMetric, PrefixMetrics};

/// One change of the IGP reaches all nodes within this time.
pub(super) const CONVERGENCE_S: u64 = 30;
/// A fall on one node counts after this time.
pub(super) const LONE_FALL_S: u64 = 10;

/// One round of reads, for one prefix.
pub(super) struct Round<'a> {
    /// Of each node that has a say.
    pub(super) metrics: &'a [(NodeId, u32)],
    /// How many nodes must show a change.
    pub(super) quorum: usize,
    pub(super) now_s: u64,
}

impl Round<'_> {
    /// For a prefix that has no metrics in the log. It may have a `saved` cost, which one of the `nodes`
    /// that have yet to show it may have given.
    pub(super) fn begin(&self, saved: u32, nodes: &[NodeId]) -> PrefixMetrics {
        let shown = self.metrics.iter().filter(|entry| entry.1 != NO_ROUTE);
        let mut all = Vec::from_iter(shown.map(|&(node, metric)| self.first(node, metric)));
        let nearest = lowest(all.iter().map(|metric| metric.shown));
        for &node in nodes.iter().filter(|_| saved < nearest) {
            if all.iter().all(|metric| metric.node != node) {
                all.push(NodeMetric {
                    is_assumed: true,
                    ..self.first(node, saved)
                });
            }
        }
        PrefixMetrics { nodes: all }
    }

    fn first(&self, node: NodeId, metric: u32) -> NodeMetric {
        NodeMetric {
            node,
            accepted: metric,
            shown: metric,
            shown_since: self.now_s,
            former: metric,
            is_assumed: false,
        }
    }

    /// Brings the metrics up to date, and returns the cost.
    pub(super) fn cost(&self, metrics: &mut PrefixMetrics) -> u32 {
        let nodes = &mut metrics.nodes;
        self.note_changes(nodes);
        self.accept_rises(nodes);
        self.accept_falls(nodes);
        // A change that every node has shown is over, and no witness for the next one.
        let present = self.metrics.len();
        if self
            .count(nodes, Self::has_risen)
            .max(self.count(nodes, Self::has_fallen))
            == present
        {
            nodes.iter_mut().for_each(|node| node.former = node.shown);
        }
        lowest(nodes.iter().map(|node| node.accepted)).min(NO_ROUTE - 1)
    }

    fn note_changes(&self, nodes: &mut Vec<NodeMetric>) {
        for &(id, metric) in self.metrics {
            let Some(node) = nodes.iter_mut().find(|node| node.node == id) else {
                nodes.push(self.first(id, metric));
                continue;
            };
            if node.shown == metric && !node.is_assumed {
                continue;
            }
            if node.accepted == NO_ROUTE || node.is_assumed {
                *node = self.first(id, metric);
                continue;
            }
            if !self.is_recent(node) {
                node.former = node.shown;
            }
            (node.shown, node.shown_since) = (metric, self.now_s);
        }
    }

    fn accept_rises(&self, nodes: &mut Vec<NodeMetric>) {
        let risen = self.count(nodes, Self::has_risen);
        // The nearest node's rise waits for a witness for any time. An old rise far away is none.
        let least = lowest(nodes.iter().map(|node| node.accepted));
        let is_waiting = |node: &NodeMetric| {
            node.accepted == least && node.shown > least && !self.has_risen(node)
        };
        let has_waiting = (nodes.iter()).any(|node| self.is_present(node) && is_waiting(node));
        if risen == 0 || risen + usize::from(has_waiting) < self.quorum {
            return;
        }
        nodes.retain(|node| self.is_present(node));
        for node in nodes.iter_mut() {
            node.accepted = node.accepted.max(node.shown);
        }
    }

    fn accept_falls(&self, nodes: &mut [NodeMetric]) {
        let is_agreed = self.count(nodes, Self::has_fallen) >= self.quorum;
        for node in nodes.iter_mut().filter(|node| self.is_present(node)) {
            if is_agreed && self.has_fallen(node) || self.now_s >= node.shown_since + LONE_FALL_S {
                node.accepted = node.accepted.min(node.shown);
            }
        }
    }

    fn count(&self, nodes: &[NodeMetric], holds: fn(&Self, &NodeMetric) -> bool) -> usize {
        nodes.iter().filter(|node| holds(self, node)).count()
    }

    fn is_present(&self, node: &NodeMetric) -> bool {
        self.metrics.iter().any(|entry| entry.0 == node.node)
    }

    fn is_recent(&self, node: &NodeMetric) -> bool {
        self.now_s < node.shown_since + CONVERGENCE_S
    }

    fn has_risen(&self, node: &NodeMetric) -> bool {
        node.shown > node.former && self.is_recent(node) && self.is_present(node)
    }

    fn has_fallen(&self, node: &NodeMetric) -> bool {
        node.shown < node.former && self.is_recent(node) && self.is_present(node)
    }
}

fn lowest(metrics: impl Iterator<Item = u32>) -> u32 {
    metrics.min().unwrap_or(NO_ROUTE)
}
