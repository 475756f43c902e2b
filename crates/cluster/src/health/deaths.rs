//! Nodes that are dead, paused or cut off from most others.
//!
//! Their sessions and shards stand still until they are taken out, so this is the one verdict that
//! is reached at once. But the leader's word alone is not enough, since the fault may be its own:
//! a node that most of the others still hear is alive, and its link is left to `links`. So is one
//! that may be in a connected majority, which may have no other copy of its sessions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ids::NodeId;

use super::evidence::{Contact, Evidence, NodeEvidence, Worker};
use super::majorities;
use crate::faults::{Fault, LinkFault};
use crate::timing::{DELAY_FACTOR, MAX_TOLERANCE, Timing, stretch};

/// The nodes that neither the leader nor most of its witnesses hear just now, or that have long
/// heard none of them.
pub(super) fn missing(evidence: &Evidence, timing: Timing) -> BTreeSet<NodeId> {
    let witnesses: BTreeSet<NodeId> = (evidence.all())
        .filter(|&(id, it)| {
            id != evidence.leader && it.is_responsive(timing) && it.worker != Worker::Unknown
        })
        .map(|(id, _)| id)
        .collect();
    let do_most_say = |is_cut: &dyn Fn(NodeId) -> bool| {
        witnesses.is_empty()
            || witnesses.iter().filter(|&&it| is_cut(it)).count() * 2 > witnesses.len()
    };
    let misses = |by, of| {
        evidence.links.iter().any(|link| {
            let hears_nothing = matches!(link.fault, LinkFault::Silent | LinkFault::Closed);
            hears_nothing && link.lasted.is_some() && (link.by, link.of) == (by, of)
        })
    };
    let is_outside = |id| !majorities::may_include(evidence, id, timing);
    let mut missing: BTreeSet<NodeId> = (evidence.all())
        .filter(|&(id, it)| {
            it.contact == Contact::Replaced
                || !it.is_responsive(timing)
                    && do_most_say(&|witness| misses(witness, id))
                    && is_outside(id)
        })
        .map(|(id, _)| id)
        .collect();
    // Among starved nodes `links` takes many times as long, and a deaf node's sessions stand still too.
    for (id, node) in evidence.in_service() {
        if node.silence >= MAX_TOLERANCE
            && do_most_say(&|witness| misses(id, witness))
            && !evidence.is_last_copy(id, |it| missing.contains(&it))
        {
            missing.insert(id);
        }
    }
    missing
}

/// Those of the `missing` that are to be taken out now.
pub(super) fn dead(
    evidence: &Evidence,
    missing: &BTreeSet<NodeId>,
    timing: Timing,
) -> BTreeMap<NodeId, Fault> {
    let extra = extra_tolerance(evidence, timing);
    let least = stretch(timing.dead_after(), common_delay(evidence, timing));
    let tolerance = |id| evidence.tolerance(id, timing).max(least) + extra;
    let overdue = |slack: Duration| -> BTreeMap<NodeId, Fault> {
        let candidates = evidence.in_service().filter(|(id, _)| missing.contains(id));
        let fault = candidates.filter_map(|(id, it)| match it.contact {
            Contact::Closed | Contact::Replaced => Some((id, Fault::Crashed)),
            Contact::Open => (it.silence + slack >= tolerance(id)).then_some((id, Fault::Silent)),
        });
        fault.collect()
    };
    // Nodes that die together are named together, so that none inherits from another.
    match overdue(Duration::ZERO).is_empty() {
        true => BTreeMap::new(),
        false => overdue(timing.heartbeat()),
    }
}

/// Whether a node that sends no heartbeats is still heard on other lanes. Heartbeats have one thread,
/// which may wait for a stolen processor while the others run. That is tolerated like any starvation.
pub(super) fn is_only_starved(evidence: &Evidence, id: NodeId, timing: Timing) -> bool {
    let hears_it = |(_, witness): (_, &NodeEvidence)| {
        (witness.last_heard(id)).is_some_and(|age| age + witness.silence < timing.hello())
    };
    evidence.nodes[&id].silence < MAX_TOLERANCE && evidence.all().any(hears_it)
}

/// A node cannot report its first wait for a processor until that is over. So where most nodes are
/// late or quiet, each is taken to have the worst delay, as far as a second node bears that out.
fn common_delay(evidence: &Evidence, timing: Timing) -> Duration {
    let troubled = (evidence.in_service())
        .filter(|(_, it)| it.delay >= timing.heartbeat() || it.silence >= timing.suspect_after());
    let mut delays = Vec::from_iter(troubled.map(|(_, it)| it.delay));
    delays.sort_unstable();
    match delays[..] {
        [.., second, worst] if evidence.is_most(delays.len()) => worst.min(second * DELAY_FACTOR),
        _ => Duration::ZERO,
    }
}

/// Several nodes are more often starved at once than dead at once, unless they are just those of
/// one zone. And a last copy is worth a wait.
fn extra_tolerance(evidence: &Evidence, timing: Timing) -> Duration {
    let quiet: BTreeMap<NodeId, Contact> = (evidence.in_service())
        .filter(|(_, it)| !it.is_responsive(timing))
        .map(|(id, it)| (id, it.contact))
        .collect();
    let zone = quiet.keys().find_map(|id| evidence.nodes[id].zone);
    let is_one_zone = zone.is_some()
        && (evidence.in_service()).all(|(id, it)| quiet.contains_key(&id) == (it.zone == zone));
    match quiet.values().filter(|&&it| it == Contact::Open).count() {
        _ if evidence.holds_last_copies(|id| quiet.contains_key(&id)) => MAX_TOLERANCE,
        0 | 1 => Duration::ZERO,
        2 => timing.hello(),
        _ if is_one_zone => timing.hello(),
        _ => MAX_TOLERANCE,
    }
}
