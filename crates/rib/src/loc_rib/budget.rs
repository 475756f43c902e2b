//! Keeping the tables' past within its budget (I9).
//!
//! Each remedy is taken only when a thorough round has shown that the last was not enough.
//!
//! 1. The oldest views of slow peers are *shed*. Those peers are sent such routes, or their withdrawals, whether
//!    they need that or not.
//! 2. What is left of them is a row for each withdrawn route. If those are too many, the oldest views are given up,
//!    and their sessions end when they read on.
//! 3. While all room is full, slow peers lose the replaced decisions of the source that has most.
//!
//! Peers that read promptly pay for none of this. They need the changes of the last seconds, and so shards
//! are held to a [rate](LocRib::replacement_rate) at which those fit. Only past an overdraft does the third remedy take their values too.

use ids::LogIndex;

use super::{LocRib, Pins, page::Pinned, pins::Need, upkeep::Orders};
use crate::{
    limits::{HISTORY_BYTES, THOROUGH_ROUNDS},
    tables::each_table,
};

pub(super) struct Budget {
    slow_bytes: usize,
    most_bytes: usize,
    overdraft_bytes: usize,
    /// The pins have changed since the last round began.
    is_due: bool,
    /// The round that is under way, unless its outcome has been judged.
    round: Option<Orders>,
    rounds: usize,
    shed_up_to: LogIndex,
    /// What was left when a source's decisions had last been shed, if that was still too much.
    futile_bytes: usize,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget {
            slow_bytes: HISTORY_BYTES,
            most_bytes: 4 * HISTORY_BYTES,
            overdraft_bytes: 0,
            is_due: false,
            round: None,
            rounds: 0,
            shed_up_to: LogIndex(0),
            futile_bytes: 0,
        }
    }
}

impl LocRib {
    /// Allows [`LocRib::tidy`] to forget all of the past that `pins` does not name. Call it a few times a second.
    pub fn keep(&mut self, pins: &Pins) {
        let own_tables = self.tables.opened().union(bgp::Families::UNICAST);
        each_table!(&mut self.tables, (F, family, table) => {
            let is_its = |other| family.map_or(!own_tables.contains(other), |it| it == other);
            table.keep(pins.whole_from(), pins.of(is_its), crate::tables::format_of(family));
        });
        self.budget.is_due = true;
    }

    /// What only slow peers need may take `slow_bytes` before it is shed. What is left of that may take half of
    /// `most_bytes` before they are given up. All of [`LocRib::history_bytes`] may take `most_bytes`.
    pub fn limit_history(&mut self, slow_bytes: usize, most_bytes: usize) {
        (self.budget.slow_bytes, self.budget.most_bytes) = (slow_bytes, most_bytes);
    }

    /// Allows so much more for the peers that are not slow.
    pub fn allow_overdraft(&mut self, bytes: usize) {
        self.budget.overdraft_bytes = bytes;
    }

    /// The bytes of decisions that all shards together may propose in a second, if those that they have lately
    /// replaced are about to fill their room. With ADD-PATH, each change of one path replaces a decision that has all.
    pub fn replacement_rate(&self) -> Option<usize> {
        let each = each_table!(&self.tables, table => table.lately_replaced_bytes());
        let (bytes, room_bytes) = (each.iter().sum::<usize>(), self.budget.most_bytes / 2);
        (bytes > room_bytes / 4).then(|| room_bytes.saturating_sub(bytes))
    }

    /// Does one slice of forgetting. Returns whether more is left.
    pub fn tidy(&mut self) -> bool {
        if self.budget.round.is_some() {
            if each_table!(&mut self.tables, table => table.tidy()).contains(&true) {
                return true;
            }
            if self.judge_round() {
                self.begin_round(true, false);
                return true;
            }
        }
        let (bytes, budget) = (self.history_bytes(), &mut self.budget);
        budget.futile_bytes = budget.futile_bytes.min(bytes);
        let is_full = bytes > (budget.most_bytes).max(budget.futile_bytes + budget.most_bytes / 16);
        if std::mem::take(&mut budget.is_due) || is_full {
            budget.rounds += 1;
            let is_thorough = is_full || budget.rounds.is_multiple_of(THOROUGH_ROUNDS);
            self.begin_round(is_thorough, is_full);
        }
        self.budget.round.is_some()
    }

    fn begin_round(&mut self, is_thorough: bool, is_full: bool) {
        let orders = Orders {
            is_thorough,
            shed_up_to: self.budget.shed_up_to,
            hog: None,
        };
        let least_bytes = self.budget.most_bytes / 8;
        let excess_bytes = self.history_bytes().saturating_sub(self.budget.most_bytes);
        let need = if excess_bytes > self.budget.overdraft_bytes {
            Need::Exact
        } else {
            Need::Slow
        };
        self.budget.round = Some(orders);
        each_table!(&mut self.tables, table => {
            let (account, bytes) = table.values.decisions.accounts.most_replaced();
            let hog = (is_full && bytes > least_bytes).then_some((account, need));
            table.begin_round(Orders { hog, ..orders });
        });
        if is_full {
            // It falls to what the round leaves.
            self.budget.futile_bytes = usize::MAX / 2;
        }
    }

    /// Takes the next remedy if slow peers pin too much. Returns whether a thorough round must follow.
    fn judge_round(&mut self) -> bool {
        let (pinned, budget) = (self.pinned(), &mut self.budget);
        let was_thorough = budget.round.take().is_some_and(|it| it.is_thorough);
        // What is left of peers that have been shed costs the others their values only if all room is short.
        let room_bytes = (budget.most_bytes / 8 * 7).saturating_sub(pinned.shed_bytes);
        let must_give_up = pinned.shed_bytes > budget.most_bytes / 2;
        if !must_give_up && pinned.exact_bytes <= budget.slow_bytes.min(room_bytes) {
            return false;
        }
        let each = each_table!(&self.tables, table => Vec::from_iter(table.known.slow_indexes()));
        let mut slow = each.concat();
        slow.sort_unstable();
        let (shed, exact) = slow.split_at(slow.partition_point(|&it| it <= budget.shed_up_to));
        // Each round takes a while, so a remedy is for an eighth of the views.
        let views = if must_give_up { shed } else { exact };
        match views.get(views.len() / 8) {
            None => return false,
            Some(_) if !was_thorough => {}
            Some(&up_to) if must_give_up => {
                each_table!(&mut self.tables, table => table.known.give_up(up_to));
            }
            Some(&up_to) => budget.shed_up_to = up_to,
        }
        true
    }

    fn pinned(&self) -> Pinned {
        let each = each_table!(&self.tables, table => table.round.pinned);
        each.into_iter().fold(Pinned::default(), |a, b| a + b)
    }

    /// What the fallbacks and the past take, with the decisions that only they hold. No peer is charged for it.
    pub fn history_bytes(&self) -> usize {
        let each = each_table!(&self.tables, table => table.history_bytes());
        each.iter().sum()
    }

    /// The part of that which only slow peers need, as of the last round of [`LocRib::tidy`].
    pub fn pinned_bytes(&self) -> usize {
        let pinned = self.pinned();
        pinned.exact_bytes + pinned.shed_bytes
    }

    /// How many old values have ever been shed.
    pub fn shed_values(&self) -> u64 {
        let each = each_table!(&self.tables, table => table.round.shed_values);
        each.iter().sum()
    }
}
