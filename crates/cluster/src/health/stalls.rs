//! Nodes that have just fallen silent, and that a busy cluster cannot afford to wait for.
//!
//! It is too early to call such a node dead, so it is only *suspended*. That takes no copy from it,
//! and no tenure, and is undone as soon as it answers.

use std::time::Duration;

use ids::NodeId;

use super::evidence::{Evidence, NodeEvidence, Worker};
use super::{Remedy, Verdict};
use crate::faults::{Fault, Role};
use crate::raft::state::COPIES;
use crate::timing::{Timing, stretch};

/// After so many false alarms, the machines are taken to be too uneven for haste.
const MOST_FALSE_ALARMS: usize = 2;

pub(super) fn judge(evidence: &Evidence, timing: Timing, verdict: &mut Verdict) {
    if !(evidence.is_busy || evidence.follows_busy_leader)
        || evidence.false_alarms >= MOST_FALSE_ALARMS
        || evidence.quorum_silence >= timing.suspect_after()
        || are_most_links_lossy(evidence)
    {
        return;
    }
    let suspects = evidence.in_service().filter(|(_, node)| {
        node.role == Role::Full
            && (evidence.is_busy || node.worker == Worker::Unknown)
            && node.silence >= timing.suspect_after()
    });
    let (spare, needed): (Vec<_>, Vec<_>) =
        suspects.partition(|it| can_be_spared(evidence, it.0, timing));
    // Those of one zone go in one entry, or they would inherit from each other, and the second entry wait for the first.
    let must_wait = |node: &NodeEvidence| {
        needed
            .iter()
            .any(|it| it.1.zone.is_some() && it.1.zone == node.zone)
    };
    for (id, node) in spare.into_iter().filter(|it| !must_wait(it.1)) {
        // Its heartbeats may be waiting behind its data, or only its link to the leader may have failed.
        let last_heard =
            |by: &NodeEvidence| by.last_heard(id).filter(|&it| it < timing.suspect_after());
        let is_heard =
            (evidence.all()).any(|(_, it)| is_prompt(it, timing) && last_heard(it).is_some());
        // One lost datagram is no cause for haste while the leader gets its other messages.
        let is_quiet = (evidence.nodes.get(&evidence.leader).and_then(last_heard))
            .is_none_or(|it| it >= timing.heartbeat() * 3 / 4);
        // A suspended node is no whole copy, so further cuts could leave its sessions without one.
        let is_missed =
            !is_heard && node.pinged_for >= (timing.heartbeat_retry() * 2).max(evidence.excuse(id));
        match is_missed && node.silence >= patience(evidence, id, timing) {
            true => verdict
                .remedies
                .push(Remedy::Limit(id, Fault::Unresponsive)),
            false => verdict.is_hurried |= is_quiet && node.silence < timing.hello(),
        }
    }
}

pub(super) fn judge_return(id: NodeId, node: &NodeEvidence, timing: Timing, verdict: &mut Verdict) {
    verdict.trusts_all = false;
    (verdict.remedies).extend(is_prompt(node, timing).then_some(Remedy::Restore(id)));
}

/// Whether a node answers its heartbeats, and has a worker to go on with its sessions.
fn is_prompt(node: &NodeEvidence, timing: Timing) -> bool {
    node.is_responsive(timing) && node.silence < timing.suspect_after() && node.is_working()
}

/// The heartbeats that are repeated to a suspect must have had the time to come back. One that has
/// never answered this leader has had that time before its silence began to count.
fn patience(evidence: &Evidence, id: NodeId, timing: Timing) -> Duration {
    let link = (evidence.measurements.iter()).find(|it| (it.by, it.of) == (evidence.leader, id));
    let link = link.filter(|_| evidence.nodes[&id].worker != Worker::Unknown);
    stretch(timing.stall_after(), evidence.excuse(id))
        + link.map_or(Duration::ZERO, |it| it.quality.round_trip())
}

/// A guess must never leave a session with one copy that is known to be well.
fn can_be_spared(evidence: &Evidence, id: NodeId, timing: Timing) -> bool {
    let is_well = |other: &&NodeId| {
        let node = evidence.nodes.get(other);
        node.is_some_and(|it| it.role < Role::Suspended && is_prompt(it, timing))
    };
    let mut own = evidence.copy_sets.iter().filter(|it| it.contains(&id));
    own.all(|copies| copies.iter().filter(is_well).count() >= COPIES - 1)
}

/// Silence then says little, and a few lost segments stall a node's connections for longer.
fn are_most_links_lossy(evidence: &Evidence) -> bool {
    let lossy = evidence
        .measurements
        .iter()
        .filter(|it| it.quality.lost > 0);
    lossy.count() * 2 > evidence.measurements.len()
}
