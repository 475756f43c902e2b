//! Ranges whose peers have filled the memory may not fill it again before it is really free (I9, I11).
//!
//! An evicted peer's routes stay as old values until every lagging client has been sent their withdrawals.
//! No peer is charged for old values, so its neighbours could add as much again, round after round.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use ipnet::IpNet;

use super::payers::{CHURN_BYTES, Charge};

/// Counted from when the range was last closed to new addresses.
const PROBATION: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Probation {
    ends: BTreeMap<IpNet, Instant>,
    /// The least that each of their peers has had in its Adj-RIB-In since old values passed their budget.
    least_bytes: BTreeMap<IpAddr, usize>,
}

impl Probation {
    pub(super) fn follow(&mut self, closed: impl Iterator<Item = IpNet>, now: Instant) {
        self.ends.extend(closed.map(|it| (it, now + PROBATION)));
        self.ends.retain(|_, end| now < *end);
    }

    /// The peers of those ranges that grow while old values `are_over_budget`.
    pub(super) fn growers(
        &mut self,
        charges: &BTreeMap<IpAddr, Charge>,
        are_over_budget: bool,
    ) -> Vec<IpAddr> {
        let before = std::mem::take(&mut self.least_bytes);
        let mut growers = Vec::new();
        for (&peer, charge) in charges.iter().filter(|_| are_over_budget) {
            let is_watched = (charge.entry).is_some_and(|it| self.ends.contains_key(&it.range));
            let bytes = charge.received.bytes;
            if is_watched && bytes > 0 && !charge.is_being_copied {
                let least_bytes = before.get(&peer).map_or(bytes, |&it| it.min(bytes));
                self.least_bytes.insert(peer, least_bytes);
                growers.extend((bytes > least_bytes + CHURN_BYTES).then_some(peer));
            }
        }
        growers
    }

    pub(super) fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use rib::Weight;

    use super::*;
    use crate::memory::payers::Entry;

    fn range(block: u8) -> IpNet {
        IpNet::new_assert([10, block, 0, 0].into(), 16)
    }

    /// Two ranges, each with one peer that has `mib`, and one that always has 9.
    fn charges(mib: usize) -> BTreeMap<IpAddr, Charge> {
        let peers = [(1, 1, mib), (1, 2, 9), (2, 1, mib), (2, 2, 9)];
        BTreeMap::from(peers.map(|(block, host, mib)| {
            let charge = Charge {
                received: Weight::ordinary(mib << 20),
                entry: Some(Entry {
                    range: range(block),
                    group: 0,
                }),
                ..Charge::default()
            };
            ([10, block, 0, host].into(), charge)
        }))
    }

    #[test]
    fn only_a_peer_of_a_lately_closed_range_pays_and_only_for_growth_past_the_budget() {
        let (mut probation, start) = (Probation::default(), Instant::now());
        probation.follow([range(1)].into_iter(), start);
        for (mib, are_over_budget) in [(1, false), (2, false), (3, true), (3, true)] {
            assert!(probation.growers(&charges(mib), are_over_budget).is_empty());
        }
        assert_eq!(
            probation.growers(&charges(4), true),
            [IpAddr::from([10, 1, 0, 1])]
        );
        probation.follow([].into_iter(), start + PROBATION);
        assert!(probation.growers(&charges(5), true).is_empty());
    }
}
