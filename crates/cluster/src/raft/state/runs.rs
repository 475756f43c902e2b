//! Keeping neighbouring slots on one node.
//!
//! A small update group lies in a few consecutive slots, and every node that owns one of them must encode it.
//! Giving each slot to the least loaded node would alternate between nodes, and so give them all every group.

use std::collections::BTreeSet;

use ids::NodeId;

/// The nodes that were chosen for some slots, in the order of the slots' numbers.
#[derive(Default)]
pub(super) struct Choices(Vec<Choice>);

struct Choice {
    slot: usize,
    candidates: BTreeSet<NodeId>,
    node: NodeId,
}

impl Choices {
    pub(super) fn add(
        &mut self,
        slot: usize,
        candidates: impl IntoIterator<Item = NodeId>,
        node: NodeId,
    ) {
        let candidates = candidates.into_iter().collect();
        self.0.push(Choice {
            slot,
            candidates,
            node,
        });
    }

    /// Exchanges nodes between neighbours that had the same candidates. Each node gets as many slots as it was given.
    pub(super) fn in_runs(&self) -> impl Iterator<Item = (usize, NodeId)> {
        let alike = self.0.chunk_by(|a, b| a.candidates == b.candidates);
        alike.flat_map(|choices| {
            let mut nodes = Vec::from_iter(choices.iter().map(|choice| choice.node));
            nodes.sort_unstable();
            choices.iter().map(|choice| choice.slot).zip(nodes)
        })
    }
}
