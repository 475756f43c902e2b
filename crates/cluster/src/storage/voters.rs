//! The nodes whose disks count: for saving a record, for a lease, and for a bootstrap.
//!
//! They follow the configuration, a little later. An added node becomes a voter once it has saved a
//! record, so that its empty disk is never the one bad disk that is allowed. Every change of the voters
//! passes through a joint record, as in Raft. Unlike the [roster](crate::raft::state::Roster), which names
//! processes, this list names machines and outlives a generation.

use std::collections::BTreeMap;

use ids::NodeId;
use serde::{Deserialize, Serialize};

use crate::settings::{Settings, Stamp};

/// With their names, which the configuration no longer has for a node that is being removed.
pub(crate) type List = BTreeMap<NodeId, String>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Voters {
    pub(crate) current: List,
    /// The voters before, in a joint record.
    pub(crate) outgoing: List,
}

impl Voters {
    pub(crate) fn of(settings: &Settings) -> Voters {
        let names = settings.nodes.iter().map(|it| it.name.clone());
        Voters {
            current: names.map(|name| (NodeId::of(&name), name)).collect(),
            outgoing: List::new(),
        }
    }

    pub(crate) fn lists(&self) -> impl Iterator<Item = &List> {
        let both = [&self.current, &self.outgoing].into_iter();
        both.filter(|it| !it.is_empty())
    }

    /// Each voter of either list, once.
    pub(crate) fn all(&self) -> impl Iterator<Item = (NodeId, &str)> {
        let leaving = (self.outgoing.iter()).filter(|it| !self.current.contains_key(it.0));
        (self.current.iter().chain(leaving)).map(|(&node, name)| (node, name.as_str()))
    }

    pub(crate) fn contains(&self, node: NodeId) -> bool {
        self.lists().any(|it| it.contains_key(&node))
    }

    /// The same, but an added node counts only once the voters before it have saved that it does.
    pub(crate) fn has_admitted(&self, node: NodeId) -> bool {
        self.lists().last().is_some_and(|it| it.contains_key(&node))
    }

    pub(crate) fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub(crate) fn is_lone(&self) -> bool {
        self.current.len() == 1 && !self.is_joint()
    }

    pub(crate) fn has_majority(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        self.lists().all(|it| is_majority(it, &counts))
    }

    /// By how many those that count exceed half of each list, which keeps the rest from a bootstrap.
    pub(crate) fn beyond_half(&self, counts: impl Fn(NodeId) -> bool) -> isize {
        let beyond = |it: &List| count(it, &counts) as isize - it.len().div_ceil(2) as isize;
        self.lists().map(beyond).min().unwrap_or(0)
    }

    /// Whether a record is on enough disks to be built upon. A new cluster's must be on all, or one
    /// that has never had it would be a second bad disk.
    pub(crate) fn have_saved(&self, stamp: Stamp, has_saved: impl Fn(NodeId) -> bool) -> bool {
        match stamp.is_first() {
            true => self.all().all(|(node, _)| has_saved(node)),
            false => self.has_majority(has_saved),
        }
    }

    /// Whether the disks that a change to these settings will need have just shown that they can save.
    pub(crate) fn are_ready_for(&self, new: &Settings, has_saved: impl Fn(NodeId) -> bool) -> bool {
        let mut staying = self.current.clone();
        staying.retain(|&node, _| new.has_node(node));
        self.has_majority(&has_saved) && is_majority(&staying, has_saved)
    }

    /// The list that should follow this one, when these nodes have saved the record in force.
    ///
    /// It is never a list of one, as an old copy of that node's disk would be a whole cluster.
    pub(crate) fn next(
        &self,
        settings: &Settings,
        has_saved: impl Fn(NodeId) -> bool,
    ) -> Option<List> {
        let mut next = Voters::of(settings).current;
        next.retain(|&node, _| self.contains(node) || has_saved(node));
        let is_due = !self.is_joint() && next != self.current && next.len() > 1;
        (is_due && self.has_majority(&has_saved) && is_majority(&next, &has_saved)).then_some(next)
    }
}

pub(crate) fn count(list: &List, counts: impl Fn(NodeId) -> bool) -> usize {
    list.keys().filter(|&&node| counts(node)).count()
}

fn is_majority(list: &List, counts: impl Fn(NodeId) -> bool) -> bool {
    count(list, counts) * 2 > list.len()
}
