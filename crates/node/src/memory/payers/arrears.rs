//! Growth beyond seven eighths that was too little to close anybody for.
//!
//! The count since three quarters starts again when the Loc-RIB is copied, and when work leaves and
//! comes back. What it had let pass is carried into the next, or that would be allowed time after time.
//! A feed that flaps seems to have grown a little in many a count, so what a peer withdraws is taken off.
//! But while a count runs, that pays no debt of an earlier one, as the peer's return would not be counted.
//! It does if the count ends first.
//!
//! A node that rests below three quarters forgets all, as peers could there have added as much uncounted.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::growth::{CHURN_PARTS, part};
use super::{Census, Charge};

/// Work that stays away for so long was not just passing.
const REST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Arrears {
    debts: BTreeMap<IpAddr, Debt>,
    /// Since when the node has been below three quarters, with a whole Loc-RIB.
    resting_since: Option<Instant>,
}

#[derive(Default)]
struct Debt {
    /// From the counts that have ended.
    earlier_bytes: usize,
    /// What the present count has let pass. It stays when work leaves.
    present_bytes: usize,
    /// What the peer has withdrawn besides in the present count, and has not brought back.
    dip_bytes: usize,
    /// The peer's charge at the last census.
    held_bytes: usize,
}

impl Debt {
    fn carried_bytes(&self) -> usize {
        self.earlier_bytes.min(self.held_bytes)
    }
}

impl Arrears {
    pub(super) fn bytes(&self) -> usize {
        self.debts.values().map(Debt::carried_bytes).sum()
    }

    pub(super) fn follow(&mut self, census: &Census, is_counting: bool, now: Instant) {
        let is_resting = !is_counting && !census.is_copying;
        self.resting_since = is_resting.then(|| self.resting_since.unwrap_or(now));
        if self.resting_since.is_some_and(|since| now >= since + REST) {
            self.debts.clear();
        }
        let is_own = !census.is_copying && !census.has_given_up_work;
        self.debts.retain(|peer, debt| {
            let held_bytes = census.charges.get(peer).map_or(0, Charge::ordinary_bytes);
            let withdrawn = usize::from(is_own) * debt.held_bytes.saturating_sub(held_bytes);
            let added = held_bytes.saturating_sub(debt.held_bytes);
            debt.held_bytes = held_bytes;
            let repaid = withdrawn.min(debt.present_bytes);
            debt.present_bytes -= repaid;
            debt.dip_bytes = debt.dip_bytes.saturating_sub(added) + (withdrawn - repaid);
            if !is_counting {
                let all = debt.earlier_bytes + std::mem::take(&mut debt.present_bytes);
                debt.earlier_bytes = all.saturating_sub(std::mem::take(&mut debt.dip_bytes));
            }
            held_bytes > 0 || census.is_copying
        });
    }

    /// The present count's growths, with what is carried.
    pub(super) fn added_to(&self, growths: &[(usize, IpAddr)]) -> Vec<(usize, IpAddr)> {
        let carried = |peer| (self.debts.get(&peer)).map_or(0, Debt::carried_bytes);
        Vec::from_iter((growths.iter()).map(|&(bytes, peer)| (bytes + carried(peer), peer)))
    }

    /// Notes the part of the present count's growths that lies beyond seven eighths.
    pub(super) fn let_pass(
        &mut self,
        census: &Census,
        growths: &[(usize, IpAddr)],
        missing_bytes: usize,
    ) {
        let all = growths.iter().map(|&(bytes, _)| bytes).sum();
        for &(bytes, peer) in growths {
            let held_bytes = census.charges[&peer].ordinary_bytes();
            // Less may be a flap, and in two counts it could have been added as churn.
            let is_much = bytes > held_bytes / CHURN_PARTS;
            let bytes = part(missing_bytes.min(all), bytes, all);
            if is_much && bytes > 0 {
                let debt = self.debts.entry(peer).or_default();
                debt.present_bytes = debt.present_bytes.max(bytes);
                debt.held_bytes = held_bytes;
            }
        }
    }
}
