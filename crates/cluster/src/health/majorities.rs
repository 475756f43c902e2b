//! The majorities of all nodes, in service or not, that are connected each to each.
//!
//! Whatever such a majority has a copy of must be served (P1, P8). So these bound every other
//! choice: one of them is never blamed for its links, and beside it no trouble is that of most nodes.

use std::collections::{BTreeMap, BTreeSet};

use ids::NodeId;

use super::evidence::{Evidence, LinkEvidence, NodeEvidence, Worker};
use crate::timing::Timing;

/// Contrived faults among dozens of nodes leave more majorities than a heartbeat has time for.
const MOST_STEPS: usize = 4096;

pub(super) type Majority = BTreeSet<NodeId>;

/// Those that have no `faulty` link inside, and that no further one of the `fit` nodes could join.
pub(super) fn connected<'a>(
    evidence: &Evidence,
    fit: BTreeSet<NodeId>,
    faulty: impl Iterator<Item = &'a LinkEvidence>,
) -> Vec<Majority> {
    let mut cut: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
    for link in faulty {
        cut.entry(link.by).or_default().insert(link.of);
        cut.entry(link.of).or_default().insert(link.by);
    }
    let cuts_into = |id, nodes: &Majority| cut.get(&id).map_or(0, |it| (it & nodes).len());
    let (mut found, mut open) = (Vec::new(), vec![fit.clone()]);
    for _ in 0..MOST_STEPS {
        let Some(mut nodes) = open.pop() else { break };
        if !is_majority(evidence, &nodes) {
            continue;
        }
        match nodes.iter().map(|&id| (cuts_into(id, &nodes), id)).max() {
            // Either this node is left out, or all that it is cut from are.
            Some((1.., id)) => {
                open.push(&nodes - &cut[&id]);
                nodes.remove(&id);
                open.push(nodes);
            }
            _ if fit.difference(&nodes).all(|&id| cuts_into(id, &nodes) > 0) => found.push(nodes),
            _ => {}
        }
    }
    found
}

/// Whether one may include `id`, for all that the leader knows.
pub(super) fn may_include(evidence: &Evidence, id: NodeId, timing: Timing) -> bool {
    let faulty = evidence.links.iter().filter(|it| it.lasted.is_some());
    // A node that is new to the cluster, or to this leader, may miss it too and not have said so.
    let has_spoken = |&(id, node): &(_, &NodeEvidence)| {
        let complains = || node.worker != Worker::Unknown && faulty.clone().any(|it| it.by == id);
        !node.is_responsive(timing) || node.is_following || complains()
    };
    let mut fit = BTreeSet::from_iter(evidence.all().filter(has_spoken).map(|it| it.0));
    for other in faulty.clone().filter_map(|it| it.other_end(id)) {
        fit.remove(&other);
    }
    fit.contains(&id) && !connected(evidence, fit, faulty).is_empty()
}

/// Keeps those that can go on with most sessions. Links between nodes that a leader does not hear may
/// be worse than it thinks, so one that has left the lead to others in vain keeps to its own.
pub(super) fn keep_best(evidence: &Evidence, all: &mut Vec<Majority>) {
    let best = all.iter().map(|it| rank(evidence, it)).max();
    all.retain(|it| Some(rank(evidence, it)) == best);
}

/// Those of the `best` that are as good without `id`.
pub(super) fn without<'a>(
    evidence: &'a Evidence,
    best: &'a [Majority],
    id: NodeId,
) -> impl Iterator<Item = Majority> + 'a {
    best.iter().filter_map(move |nodes| {
        let rest = nodes - &[id].into();
        let is_as_good = rest.len() == nodes.len()
            || is_majority(evidence, &rest) && rank(evidence, &rest) == rank(evidence, nodes);
        is_as_good.then_some(rest)
    })
}

fn is_majority(evidence: &Evidence, nodes: &BTreeSet<NodeId>) -> bool {
    nodes.len() * 2 > evidence.nodes.len()
}

fn rank(evidence: &Evidence, nodes: &Majority) -> (bool, usize) {
    let serves = |id: &NodeId| nodes.contains(id) && evidence.is_in_service(*id);
    let served = (evidence.copy_sets.iter()).filter(|copies| copies.iter().any(serves));
    let is_own = evidence.has_resigned_in_vain && nodes.contains(&evidence.leader);
    (is_own, served.count())
}
