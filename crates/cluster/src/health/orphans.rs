//! Sessions whose copies are all out of service, and the nodes that keep such a copy out.
//!
//! A last copy returns like any node, once it can work with all that are in service. But the others
//! make way for it: those at the far ends of its faulty links go as soon as they can be spared, and
//! their own sessions are copied elsewhere meanwhile. So no two nodes in service wait for each other.

use std::collections::BTreeSet;

use ids::NodeId;

use super::evidence::Evidence;
use super::{Remedy, Verdict, links, majorities};
use crate::faults::Fault;
use crate::timing::Timing;

/// Whether a node is out of service, and sessions that have no copy in service wait for it.
pub(super) fn is_awaited(evidence: &Evidence, id: NodeId) -> bool {
    !evidence.is_in_service(id) && evidence.copy_sets.iter().any(|it| it.contains(&id))
}

/// Whether a node that is out of service has working links to most of those in it, or is one of a
/// connected majority. The leader need not be among them.
pub(super) fn is_within_reach(evidence: &Evidence, id: NodeId, timing: Timing) -> bool {
    let rivals = rivals(evidence, id, timing);
    !rivals.contains(&evidence.leader) && !evidence.is_most(rivals.len())
        || is_awaited(evidence, id) && majorities::may_include(evidence, id, timing)
}

/// The nodes that are needed, and with which `id` could not work.
fn rivals(evidence: &Evidence, id: NodeId, timing: Timing) -> BTreeSet<NodeId> {
    let mut all = links::unreachable_from(evidence, id, timing);
    all.retain(|&other| links::is_needed(evidence, other));
    all
}

/// The last copy to make way for: the one with the fewest rivals, best one that this leader hears.
pub(super) fn next_to_return(evidence: &Evidence, timing: Timing) -> Option<NodeId> {
    let awaited = evidence.all().filter(|&(id, _)| is_awaited(evidence, id));
    let hopeful = awaited.filter_map(|(id, node)| {
        let rivals = rivals(evidence, id, timing);
        let needs_new_leader = rivals.contains(&evidence.leader);
        let is_ready = match needs_new_leader {
            true => !evidence.has_resigned_in_vain,
            false => node.is_following && node.is_working(),
        };
        (is_ready && is_within_reach(evidence, id, timing)).then_some((
            needs_new_leader,
            rivals.len(),
            id,
        ))
    });
    hopeful.min().map(|(.., id)| id)
}

/// Takes out the rivals of the `awaited` node, but for those that hold a last copy themselves.
pub(super) fn make_way(
    evidence: &Evidence,
    awaited: NodeId,
    timing: Timing,
    verdict: &mut Verdict,
) {
    let rivals = rivals(evidence, awaited, timing);
    verdict.trusts_all &= rivals.is_empty();
    (verdict.unfit).extend(links::unreachable_from(evidence, awaited, timing));
    if !verdict.remedies.is_empty() {
        return;
    }
    let is_due = |&id: &NodeId| links::is_long_cut(evidence, id, awaited, timing);
    if rivals.contains(&evidence.leader) {
        let remedy = is_due(&evidence.leader).then_some(Remedy::StepDown(Fault::BadLinks));
        return verdict.remedies.extend(remedy);
    }
    let mut gone = BTreeSet::new();
    for id in rivals.into_iter().filter(is_due) {
        if !evidence.is_last_copy(id, |copy| gone.contains(&copy)) {
            gone.insert(id);
            verdict.remedies.push(Remedy::TakeOut(id, Fault::BadLinks));
        }
    }
}
