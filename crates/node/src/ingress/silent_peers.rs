//! Among thousands of peers some are always dead, so there the silence of a few is no evidence against
//! an ingress address or a rack. Failovers for them would never cease, and each one prompts every session.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Instant;

use super::failover::REST;

/// Those of this node's sessions, each with when it last reported its peer's silence.
#[derive(Default)]
pub(super) struct SilentPeers(BTreeMap<IpAddr, Instant>);

impl SilentPeers {
    /// Returns whether so many are silent that an ingress failover is due. The cluster has `peers` in this IP version.
    pub(super) fn add(
        &mut self,
        peer: IpAddr,
        (peers, nodes): (usize, usize),
        now: Instant,
    ) -> bool {
        self.0.insert(peer, now);
        // A quarter of those that come in by one node are always enough.
        self.0.len() >= cluster::silent_by_chance(peers).min(peers / (4 * nodes * nodes).max(1))
    }

    pub(super) fn hear(&mut self, peer: IpAddr) {
        self.0.remove(&peer);
    }

    /// A session that no longer reports has ended.
    pub(super) fn tick(&mut self, now: Instant) {
        self.0.retain(|_, at| now < *at + REST);
    }
}

#[test]
fn steady_deaths_in_a_crowd_cause_no_failover_and_a_fault_that_silences_many_does() {
    let (mut silent, mut now) = (SilentPeers::default(), Instant::now());
    let peer = |number: u32| IpAddr::from(number.to_be_bytes());
    for number in 0..1000 {
        now += REST / 10;
        silent.tick(now);
        assert!(!silent.add(peer(number), (20_000, 5), now));
    }
    assert!(silent.add(peer(999), (5_000, 5), now));
    assert_eq!(
        (0..20).find(|&it| silent.add(peer(it), (20_000, 5), now)),
        Some(9)
    );
    (0..2).for_each(|number| silent.hear(peer(number)));
    assert!(!silent.add(peer(0), (20_000, 5), now));
}

/// A known issue: see journal/many-sessions.md.
#[test]
#[should_panic = "bug 690"]
fn one_flow_that_a_nodes_port_drops_gets_a_failover_in_a_crowd_too() {
    let is_due = SilentPeers::default().add([10, 0, 0, 1].into(), (20_000, 5), Instant::now());
    assert!(is_due, "bug 690");
}
