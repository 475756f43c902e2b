//! Nodes whose path to the peers is worse than another node's.
//!
//! Only the comparison counts. If no node reaches the peers, the fault is the router's, and there
//! is nowhere better for the sessions to go.

use std::time::Duration;

use ids::NodeId;

use super::evidence::{Evidence, NodeEvidence};
use crate::faults::{Answers, Fault, PeerPath, Role};
use crate::timing::{RECENT, Timing};

pub(super) struct Finding {
    pub(super) fault: Fault,
    /// For how long it has called for a remedy, if it does yet.
    pub(super) overdue: Option<Duration>,
}

/// The worst fault of a node's paths for which moving its VIPs or sessions would help.
pub(super) fn compare(evidence: &Evidence, id: NodeId, timing: Timing) -> Option<Finding> {
    let versions = 0..evidence.nodes[&id].paths.len();
    let findings = versions.filter_map(|ip| compare_in(ip, evidence, id, timing));
    findings.max_by_key(|it| (it.overdue.is_some(), it.fault))
}

fn compare_in(ip: usize, evidence: &Evidence, id: NodeId, timing: Timing) -> Option<Finding> {
    let node = &evidence.nodes[&id];
    let (path, lasted) = node.paths[ip];
    let mut fault = fault(path)?;
    let better = evidence.in_service().filter(|&(other_id, other)| {
        // Any peer can raise a suspicion, which must not keep packets where they are known to be lost.
        let is_no_worse = |ip: usize| proven_role(other, ip) <= proven_role(node, ip);
        // Suspected VIPs are tried in turn, or some peers could prevent another's trial by accusing
        // all other nodes. Racks give way by themselves.
        let is_less_suspect = suspected_for(other)
            .is_none_or(|it| evidence.has_vips && (Some(it), other_id) < (suspected_for(node), id));
        other.is_responsive(timing)
            && other.is_working()
            && is_better(other, ip, path)
            && !other.is_unproven[ip]
            && (0..node.paths.len()).all(is_no_worse)
            && (fault != Fault::Unheard || is_less_suspect)
    });
    let lasted = lasted.min(better.map(|(_, other)| other.paths[ip].1).max()?);

    let sharing = (evidence.in_service()).filter(|(_, it)| !is_better(it, ip, path));
    let is_useful = |&(path, _): &(PeerPath, _)| {
        matches!(path, PeerPath::Up | PeerPath::NoIngress | PeerPath::Unheard)
    };
    // A peer that is not heard has no time to lose, whatever other peers have accused.
    let wait = match evidence.is_most(sharing.count()) && fault != Fault::Unheard {
        // The sessions that still work would all crowd onto a few nodes. With only the VIPs there,
        // those can hear and send for the others.
        true if fault.role() == Role::NoSessions && node.paths.iter().any(is_useful) => {
            let has_sessions = evidence.answers(ip) != Answers::NotAsked;
            fault = (evidence.has_vips && has_sessions).then_some(Fault::NoIngress)?;
            RECENT
        }
        // The ports of a switch that has rebooted do not all come up at once.
        true => RECENT,
        false if path == PeerPath::NoCarrier => timing.hello(),
        // Nodes probe at different times, so they do not notice an outage together.
        false => timing.hello() + timing.dead_after(),
    };
    let overdue = lasted.checked_sub(wait);
    Some(Finding { fault, overdue })
}

/// Whether a node that is out of service has a path to the peers of some sessions, which those in service have not.
pub(super) fn is_only_hope(evidence: &Evidence, node: &NodeEvidence) -> bool {
    (0..node.paths.len()).any(|ip| {
        let mut serving = evidence.in_service().map(|(_, it)| it);
        node.paths[ip].0 == PeerPath::Up
            && match evidence.answers(ip) {
                Answers::NotAsked => false,
                Answers::None => true,
                Answers::Awaited | Answers::Some => {
                    serving.all(|it| proven_role(it, ip) != Role::Full)
                }
            }
    })
}

fn fault(path: PeerPath) -> Option<Fault> {
    match path {
        PeerPath::Unused | PeerPath::Up => None,
        PeerPath::Unheard => Some(Fault::Unheard),
        PeerPath::NoIngress => Some(Fault::NoIngress),
        PeerPath::Down | PeerPath::Isolated => Some(Fault::PeersUnreachable),
        PeerPath::NoCarrier => Some(Fault::NoCarrier),
    }
}

/// Whether a node does better than one with this `path`. One that only misses its gateway may still
/// reach peers on the link, and one that is isolated or has no carrier cannot.
fn is_better(node: &NodeEvidence, ip: usize, path: PeerPath) -> bool {
    let is_cut_off = |path| matches!(path, PeerPath::Isolated | PeerPath::NoCarrier);
    fault(path).is_some_and(|it| proven_role(node, ip) < it.role())
        || is_cut_off(path) && !is_cut_off(node.paths[ip].0)
}

/// What a node is fit for in an IP version, on the nodes' own evidence alone.
fn proven_role(node: &NodeEvidence, ip: usize) -> Role {
    let proven = fault(node.paths[ip].0).filter(|&it| it != Fault::Unheard);
    proven.map_or(Role::Full, Fault::role)
}

/// For how long a peer's silence has accused it, in either IP version.
fn suspected_for(node: &NodeEvidence) -> Option<Duration> {
    let unheard = node.paths.iter().filter(|it| it.0 == PeerPath::Unheard);
    unheard.map(|&(_, lasted)| lasted).max()
}
