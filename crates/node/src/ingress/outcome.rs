//! Whether failing this node's ingress over has helped a silent peer.
//!
//! A dead peer and a port that drops its packets look alike, so silence alone is no fault of the node. A peer that
//! answers once the ingress has moved is evidence of one, and the only evidence there is if probes pass.
//! Just after the cluster's own outage it is none: the peer's TCP has backed off, and answers late wherever the ingress is.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{Fault, NodeId, Tenure};

use super::failover::{FAILOVER, version};
use super::probes::racks;
use crate::view::View;

/// How long the evidence outlasts the failover. A rack that is still faulty fails over again well within this.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Outcome {
    /// By IP version.
    helped_until: [Option<Instant>; 2],
    /// The last renewal of the lease, and the tenure in which it came.
    renewed: Option<(Instant, Option<Tenure>)>,
    /// A failover that begins before then may be for a peer that has backed off.
    backoff_until: Option<Instant>,
    /// When the present one began.
    failed_over_at: Option<Instant>,
}

/// The nodes whose ingress has failed over for silent peers. A rack's nodes withdraw one by one, so it counts whole.
pub(super) fn failed_over(view: &View) -> Vec<NodeId> {
    let is_unheard = |id: &NodeId| view.map.nodes[id].fault == Some(Fault::Unheard);
    let unheard = Vec::from_iter(view.map.in_service().filter(is_unheard));
    if unheard.is_empty() || !super::is_routed(view) {
        return unheard;
    }
    let racks = racks(view);
    let shares_rack = |id: &NodeId| unheard.iter().any(|it| racks.get(it) == racks.get(id));
    view.map.in_service().filter(shares_rack).collect()
}

impl Outcome {
    pub(super) fn handle_heard_elsewhere(&mut self, peer: IpAddr, now: Instant) {
        if Some(self.failed_over_at.unwrap_or(now)) >= self.backoff_until {
            self.helped_until[version(peer)] = Some(now + MEMORY);
        }
    }

    /// A lease that `has_lapsed` within one tenure shows that no other node has served the peers meanwhile.
    pub(super) fn handle_lease(&mut self, has_lapsed: bool, tenure: Option<Tenure>, now: Instant) {
        if let Some((at, before)) = self.renewed.replace((now, tenure))
            && has_lapsed
            && before == tenure
        {
            // A peer waits for as long again (RFC 6298 section 5.5), and its first failover may bring a second.
            self.backoff_until = self
                .backoff_until
                .max(Some(now + (now - at).min(MEMORY) + FAILOVER));
        }
    }

    /// Returns, by IP version, whether a failover has lately helped.
    pub(super) fn tick(&mut self, is_failed_over: bool, now: Instant) -> [bool; 2] {
        self.failed_over_at = is_failed_over.then(|| self.failed_over_at.unwrap_or(now));
        self.helped_until = self.helped_until.map(|until| match is_failed_over {
            true => until.map(|_| now + MEMORY),
            false => until.filter(|&it| now < it),
        });
        self.helped_until.map(|it| it.is_some())
    }
}

#[test]
fn the_evidence_lasts_through_the_failover_and_a_minute_more() {
    let (mut outcome, start) = (Outcome::default(), Instant::now());
    assert_eq!(outcome.tick(true, start), [false; 2]);
    outcome.handle_heard_elsewhere([10, 0, 0, 1].into(), start);
    assert_eq!(outcome.tick(true, start + MEMORY * 4), [true, false]);
    assert_eq!(outcome.tick(false, start + MEMORY * 9 / 2), [true, false]);
    assert_eq!(outcome.tick(false, start + MEMORY * 5), [false; 2]);
}

#[test]
fn a_failover_that_follows_the_clusters_own_outage_is_no_evidence_but_the_next_is() {
    for (next_tenure, counts_at_once) in [(1, false), (2, true)] {
        let (mut outcome, start) = (Outcome::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        outcome.handle_lease(true, Some(Tenure(1)), at(0));
        outcome.handle_lease(true, Some(Tenure(next_tenure)), at(4));
        let mut helps = |begins, answers| {
            outcome.tick(false, at(begins));
            outcome.tick(true, at(begins));
            outcome.handle_heard_elsewhere([10, 0, 0, 1].into(), at(answers));
            outcome.tick(true, at(answers))[0]
        };
        assert_eq!(helps(6, 15), counts_at_once);
        assert!(helps(16, 17));
    }
}
