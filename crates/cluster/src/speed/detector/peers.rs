//! Nodes whose path to the peers is worse than another node's.
//!
//! Only the comparison counts. If no node reaches the peers, the fault is the router's, and there
//! is nowhere better for the sessions to go.

use std::time::Duration;

use super::evidence::{Evidence, NodeEvidence};
use crate::health::{Fault, PeerPath, Role};
use crate::timing::{RECENT, Timing};

pub(super) struct Finding {
    pub(super) fault: Fault,
    /// For how long it has called for a remedy, if it does yet.
    pub(super) overdue: Option<Duration>,
}

/// The worst fault of a node's paths for which moving its doors or sessions would help.
pub(super) fn compare(evidence: &Evidence, node: &NodeEvidence, timing: Timing) -> Option<Finding> {
    let findings = (0..node.paths.len()).filter_map(|ip| compare_in(ip, evidence, node, timing));
    findings.max_by_key(|it| (it.overdue.is_some(), it.fault))
}

fn compare_in(
    ip: usize,
    evidence: &Evidence,
    node: &NodeEvidence,
    timing: Timing,
) -> Option<Finding> {
    let (path, lasted) = node.paths[ip];
    let fault = fault(path)?;
    // Any peer can raise a suspicion, which must not keep packets where they are known to be lost.
    let role = |node: &NodeEvidence, ip: usize| match fault {
        Fault::Unheard => role_for(node.paths[ip].0),
        _ => proven_role(node, ip),
    };
    let better = evidence.in_service().filter(|(_, other)| {
        let is_no_worse = |ip: usize| {
            role(other, ip) <= role(node, ip) && proven_role(other, ip) <= proven_role(node, ip)
        };
        other.is_responsive(timing)
            && other.is_working()
            && role(other, ip) < fault.role()
            && (0..node.paths.len()).all(is_no_worse)
    });
    let lasted = lasted.min(better.map(|(_, other)| other.paths[ip].1).max()?);

    let sharing = (evidence.in_service()).filter(|(_, other)| role(other, ip) >= fault.role());
    let is_useful = |&(path, _): &(PeerPath, _)| {
        matches!(path, PeerPath::Up | PeerPath::NoIngress | PeerPath::Unheard)
    };
    // A peer that is not heard has no time to lose, whatever other peers have accused.
    let wait = match evidence.is_most(sharing.count()) && fault != Fault::Unheard {
        // The sessions that still work would all crowd onto a few nodes.
        true if fault.role() == Role::NoSessions && node.paths.iter().any(is_useful) => {
            return None;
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

fn fault(path: PeerPath) -> Option<Fault> {
    match path {
        PeerPath::Unused | PeerPath::Up => None,
        PeerPath::Unheard => Some(Fault::Unheard),
        PeerPath::NoIngress => Some(Fault::NoIngress),
        PeerPath::Down => Some(Fault::PeersUnreachable),
        PeerPath::NoCarrier => Some(Fault::NoCarrier),
    }
}

/// What a node is fit for in the IP version of this path.
fn role_for(path: PeerPath) -> Role {
    fault(path).map_or(Role::Full, Fault::role)
}

/// The same, on the nodes' own evidence alone.
fn proven_role(node: &NodeEvidence, ip: usize) -> Role {
    match node.paths[ip].0 {
        PeerPath::Unheard => Role::Full,
        path => role_for(path),
    }
}
