//! One prefix's cost, from the nodes' present metrics and those in the log.
//!
//! It is the lowest metric, but one node is outvoted:
//!
//! - its rise may be a broken adjacency, and counts only beside another node's;
//! - its fall may be a wrong configuration, and counts only once it has lasted, and while it does;
//! - its metric may be that of a dead daemon, so it rises with the others' if they all do.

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
                    missed_from: Some(nearest),
                    ..self.first(node, saved)
                });
            }
        }
        PrefixMetrics {
            reached_since: self.now_s,
            nodes: all,
        }
    }

    fn first(&self, node: NodeId, metric: u32) -> NodeMetric {
        NodeMetric {
            node,
            accepted: metric,
            shown: metric,
            shown_since: self.now_s,
            former: metric,
            missed_from: None,
            has_missed_fall: false,
        }
    }

    /// Brings the metrics up to date, and returns the cost.
    pub(super) fn cost(&self, metrics: &mut PrefixMetrics) -> u32 {
        let nodes = &mut metrics.nodes;
        self.note_changes(nodes);
        self.accept_rises(nodes);
        self.accept_falls(nodes, metrics.reached_since + CONVERGENCE_S);
        // A change that every node has shown is over, and no witness for the next one.
        let present = self.metrics.len();
        if self
            .count(nodes, Self::has_risen)
            .max(self.count(nodes, Self::has_fallen))
            == present
        {
            nodes.iter_mut().for_each(|node| node.former = node.shown);
        }
        let following = nodes.iter().filter(|node| node.missed_from.is_none());
        let others = lowest(following.map(|node| self.counted(node)));
        for node in nodes.iter_mut() {
            if self.is_present(node) {
                node.missed_from.take_if(|from| others <= *from);
            }
        }
        lowest(nodes.iter().map(|node| {
            let missed = node.missed_from.map(|from| others.saturating_sub(from));
            self.counted(node).saturating_add(missed.unwrap_or(0))
        }))
        .min(NO_ROUTE - 1)
    }

    fn note_changes(&self, nodes: &mut Vec<NodeMetric>) {
        for &(id, metric) in self.metrics {
            let Some(node) = nodes.iter_mut().find(|node| node.node == id) else {
                nodes.push(self.first(id, metric));
                continue;
            };
            if node.shown == metric {
                continue;
            }
            if node.accepted == NO_ROUTE {
                *node = self.first(id, metric);
                continue;
            }
            if node.missed_from.is_some() {
                // It has caught up with the others, so their change is over.
                *node = self.first(id, metric);
                nodes.iter_mut().for_each(|node| node.former = node.shown);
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
        let rising = nodes.iter().filter(|node| self.has_risen(node));
        let from = lowest(rising.map(|node| node.former));
        if risen >= 2
            && risen + 1 == self.metrics.len()
            && let Some(last) = nodes.iter_mut().find(|node| !self.has_risen(node))
            && last.shown != NO_ROUTE
            && (last.shown == last.former || !self.is_recent(last))
        {
            last.missed_from.get_or_insert(from);
        }
    }

    /// Until `converged_s`, the prefix's links are coming up one after another.
    fn accept_falls(&self, nodes: &mut [NodeMetric], converged_s: u64) {
        let is_agreed = self.count(nodes, Self::has_fallen) >= self.quorum;
        let fallen = nodes.iter().filter(|node| self.has_fallen(node));
        let to = lowest(fallen.map(|node| node.shown));
        for node in nodes {
            let is_expected = node.has_missed_fall || node.shown_since < converged_s;
            if is_agreed && self.has_fallen(node)
                || is_expected && self.is_present(node) && self.counted(node) < node.accepted
            {
                (node.accepted, node.has_missed_fall) = (node.accepted.min(node.shown), false);
            } else if is_agreed {
                node.has_missed_fall |= to < node.accepted;
            }
        }
    }

    fn counted(&self, node: &NodeMetric) -> u32 {
        match self.now_s >= node.shown_since + LONE_FALL_S {
            true => node.accepted.min(node.shown),
            false => node.accepted,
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
