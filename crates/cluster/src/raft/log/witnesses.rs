//! How a follower learns that an entry has committed before the leader can tell it.
//!
//! Raft commits an entry of the leader's own term once a quorum holds it, and it does not matter who
//! counts. A follower knows that of itself and of the leader. *Witnesses* are other followers that
//! repeat to it what they have answered the leader. Across sites that saves a whole round trip.
//! `model::commit` checks the rule.

use std::collections::BTreeMap;

use ids::{Incarnation, NodeId};

use super::Position;

/// For each node, the term of the leader that it last answered, and how much of that leader's log it held.
#[derive(Default)]
pub(crate) struct Witnesses(BTreeMap<NodeId, (Incarnation, Position)>);

impl Witnesses {
    pub(crate) fn note(&mut self, node: NodeId, from: Incarnation, holds: Position) {
        self.0.insert(node, (from, holds));
    }

    /// Those whose word counts towards committing `entry` in `term`. None if it is of an earlier
    /// term: such an entry can be replaced however many hold it (section 5.4.2 of the Raft paper).
    pub(crate) fn of(
        &self,
        entry: Position,
        term: u64,
    ) -> Option<impl Iterator<Item = Incarnation>> {
        let counts = move |holds: &Position| holds.term == term && holds.index >= entry.index;
        let holders = self.0.values().filter(move |(_, holds)| counts(holds));
        (entry.term == term).then(|| holders.map(|&(from, _)| from))
    }
}
