//! Who votes.
//!
//! A vote belongs to an incarnation, never to a node: a restarted process has forgotten what its
//! predecessor promised. The dead predecessor goes on counting towards the size of the quorum until
//! a joint change hands its vote on.

use std::collections::BTreeMap;

use ids::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Roster {
    pub(crate) voters: BTreeMap<NodeId, Incarnation>,
    /// The voters before the joint change that is under way, if there is one.
    pub(crate) outgoing: BTreeMap<NodeId, Incarnation>,
}

impl Roster {
    pub(crate) fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub(crate) fn votes(&self, incarnation: Incarnation) -> bool {
        self.all().any(|(_, voter)| voter == incarnation)
    }

    /// Every voter, some of them twice during a joint change.
    pub(crate) fn all(&self) -> impl Iterator<Item = (NodeId, Incarnation)> + '_ {
        self.voters
            .iter()
            .chain(&self.outgoing)
            .map(|(&node, &voter)| (node, voter))
    }

    /// Whether the voters that `count` are enough to commit.
    pub(crate) fn has_quorum(&self, count: impl Fn(NodeId, Incarnation) -> bool) -> bool {
        self.spare(count) >= 0
    }

    /// By how many the voters that `count` exceed a quorum.
    pub(crate) fn spare(&self, count: impl Fn(NodeId, Incarnation) -> bool) -> isize {
        let spare_in = |half: &BTreeMap<NodeId, Incarnation>| {
            let counted = half.iter().filter(|&(&node, &voter)| count(node, voter));
            counted.count() as isize - (half.len() / 2 + 1) as isize
        };
        let halves = [&self.voters, &self.outgoing].into_iter();
        let spares = halves.filter(|half| !half.is_empty()).map(spare_in);
        spares.min().unwrap_or(0)
    }
}

/// Holds the vote of a node that was absent when the generation began. No process has this name.
pub(crate) fn vacancy(node: NodeId) -> Incarnation {
    Incarnation(node.0.max(1))
}
