//! The routes and peers that no node may touch, as the cluster log has them.
//!
//! Many nodes report one route, in any order and more than once, so a report is merged in as a union.
//! A route is known by its peer and a digest of its attributes, which covers every prefix that comes
//! with them. A peer that goes on finding new ones is quarantined as a whole: that bounds both this
//! list and the time that its routes can take from a node (I11).

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use serde::{Deserialize, Serialize};

use crate::incident::{Cost, Incident, digest};

/// How many attribute sets of one peer may be quarantined, and how many of them for interruptions.
const MOST_SETS: usize = 128;
const MOST_INTERRUPTIONS: usize = 3;
/// With more peers than this, the oldest case is released.
const MOST_CASES: usize = 4096;

/// Everything that is quarantined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Quarantine {
    cases: BTreeMap<IpAddr, Case>,
    releases: u64,
}

/// What is quarantined of one peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Case {
    /// What began it.
    pub first: Incident,
    /// The peer's session is ended, and it gets no other.
    pub is_whole_peer: bool,
    sets: BTreeSet<u64>,
    interruptions: BTreeSet<u64>,
    /// Later cases have higher ones.
    number: u64,
}

impl Case {
    /// How many attribute sets are quarantined one by one.
    pub fn set_count(&self) -> usize {
        self.sets.len()
    }

    /// The XXH3 of each.
    pub fn digests(&self) -> impl Iterator<Item = u64> {
        self.sets.iter().copied()
    }

    fn covers(&self, other: &Case) -> bool {
        self.is_whole_peer || !other.is_whole_peer && self.sets.is_superset(&other.sets)
    }

    fn merge(&mut self, other: &Case) {
        self.sets.extend(&other.sets);
        self.interruptions.extend(&other.interruptions);
        self.is_whole_peer |= other.is_whole_peer
            || self.sets.len() > MOST_SETS
            || self.interruptions.len() > MOST_INTERRUPTIONS;
        if self.is_whole_peer {
            self.sets.clear();
            self.interruptions.clear();
        }
    }
}

impl Quarantine {
    /// Whether nothing is quarantined.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.cases.is_empty()
    }

    /// Whether another peer would push one out.
    pub fn is_full(&self) -> bool {
        self.cases.len() >= MOST_CASES
    }

    /// Each peer's case, in order of address.
    pub fn cases(&self) -> impl Iterator<Item = &Case> {
        self.cases.values()
    }

    /// The case of one peer.
    pub fn case(&self, peer: IpAddr) -> Option<&Case> {
        self.cases.get(&peer)
    }

    /// Whether routes from `peer` with these attributes are treated as withdrawn.
    #[inline]
    pub fn holds_route(&self, peer: IpAddr, attrs: &[u8]) -> bool {
        let holds = |case: &Case| case.is_whole_peer || case.sets.contains(&digest(attrs));
        self.cases.get(&peer).is_some_and(holds)
    }

    /// Whether `peer` may have no session.
    #[inline]
    pub fn holds_peer(&self, peer: IpAddr) -> bool {
        self.cases.get(&peer).is_some_and(|case| case.is_whole_peer)
    }

    /// Whether it holds all that `other` does.
    pub fn covers(&self, other: &Quarantine) -> bool {
        other.cases().all(|case| self.covers_case(case))
    }

    fn covers_case(&self, case: &Case) -> bool {
        (self.cases.get(&case.first.peer)).is_some_and(|ours| ours.covers(case))
    }

    /// Quarantines what an incident has cost, if that lasts.
    pub fn add(&mut self, incident: &Incident) {
        let sets = match incident.cost {
            Cost::Routes | Cost::Session => return,
            Cost::QuarantinedRoutes(digest) => BTreeSet::from([digest]),
            Cost::QuarantinedPeer => BTreeSet::new(),
        };
        self.add_case(&Case {
            first: incident.clone(),
            is_whole_peer: incident.cost == Cost::QuarantinedPeer,
            interruptions: match incident.bug.is_interruption() {
                true => sets.clone(),
                false => BTreeSet::new(),
            },
            sets,
            number: 0,
        });
    }

    /// Quarantines all that `other` does.
    pub fn merge(&mut self, other: &Quarantine) {
        other.cases().for_each(|case| self.add_case(case));
    }

    fn add_case(&mut self, case: &Case) {
        if let Some(known) = self.cases.get_mut(&case.first.peer) {
            return known.merge(case);
        }
        let oldest = self.cases().min_by_key(|case| case.number);
        if let Some(oldest) = oldest.filter(|_| self.is_full()) {
            self.release(oldest.first.peer);
        }
        let number = self.cases().map(|case| case.number + 1).max();
        let mut case = case.clone();
        case.number = number.unwrap_or(0);
        self.cases.insert(case.first.peer, case);
    }

    /// Forgets the cases that `other` covers.
    pub fn subtract(&mut self, other: &Quarantine) {
        self.cases.retain(|_, case| !other.covers_case(case));
    }

    /// Lets a peer and all its routes be tried again.
    pub fn release(&mut self, peer: IpAddr) {
        self.releases += u64::from(self.cases.remove(&peer).is_some());
    }

    /// How many cases it has ever released, be it only to make room.
    pub fn releases(&self) -> u64 {
        self.releases
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::{Bug, Cause, Stage};

    const HANG: Bug = Bug::Interrupted(Cause::Hang);

    fn peer(number: usize) -> IpAddr {
        Ipv4Addr::from(number as u32).into()
    }

    fn report(peer: IpAddr, attrs: usize, bug: Bug) -> Quarantine {
        let mut report = Quarantine::default();
        report.add(&Incident {
            peer,
            prefix: None,
            stage: Stage::Encode,
            bug,
            cost: Cost::quarantine_of(&attrs.to_be_bytes()),
        });
        report
    }

    #[test]
    fn a_route_that_every_node_reports_counts_once() {
        let mut all = Quarantine::default();
        (0..16).for_each(|_| all.merge(&report(peer(1), 7, HANG)));
        assert!(all.holds_route(peer(1), &7usize.to_be_bytes()));
        assert!(!all.holds_route(peer(1), &8usize.to_be_bytes()));
        assert!(!all.holds_route(peer(2), &7usize.to_be_bytes()));
        assert!(!all.holds_peer(peer(1)));
    }

    #[test]
    fn a_peer_that_keeps_finding_new_routes_is_quarantined_whole() {
        let panic = Bug::Panic(String::new());
        for (bug, most) in [(HANG, MOST_INTERRUPTIONS), (panic, MOST_SETS)] {
            let mut all = Quarantine::default();
            (0..most).for_each(|attrs| all.merge(&report(peer(1), attrs, bug.clone())));
            assert!(!all.holds_peer(peer(1)));
            all.merge(&report(peer(1), most, bug.clone()));
            assert!(all.holds_peer(peer(1)) && all.covers(&report(peer(1), 999, bug)));
        }
    }

    #[test]
    fn the_oldest_case_makes_room_for_a_new_one() {
        let mut all = Quarantine::default();
        for number in (0..=MOST_CASES).rev() {
            all.merge(&report(peer(number), 7, HANG));
        }
        assert_eq!(all.cases().count(), MOST_CASES);
        assert!(all.case(peer(0)).is_some() && all.case(peer(MOST_CASES)).is_none());
    }
}
