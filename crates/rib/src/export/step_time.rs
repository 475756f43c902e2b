//! The processor time of one step of the exporter (I10).
//!
//! Counted work ends most steps long before this does, and all of the simulator's. This is what holds when the count is wrong.

use std::time::Duration;

use guard::Deadline;

use super::steps::Work;
use crate::limits::{EXPORT_TIME, LAST_ATTEMPT_TIME, LEAST_EXPORT_TIME, RETRY_TIME};

#[derive(Clone, Copy, Default)]
pub(super) struct StepTime {
    /// Its end, and what either kind of [`Work`] may take. They are set by its first pull, so that always has time.
    allowed: Option<(Deadline, Duration)>,
    /// By [`Work`].
    spent: [Duration; 2],
}

impl StepTime {
    #[inline]
    pub(super) fn begin_pull(&mut self) {
        self.allowed.get_or_insert_with(|| {
            let end = Deadline::within_turn(EXPORT_TIME).max(Deadline::after(LEAST_EXPORT_TIME));
            (end, end.left() * 2 / 3)
        });
    }

    /// Allows so much more. Returns what [`StepTime::end_overdraft`] needs.
    pub(super) fn overdraw(&mut self, time: Duration) -> StepTime {
        self.begin_pull();
        let before = *self;
        self.allowed = (self.allowed).map(|(end, share)| (end.extended(time), share + time));
        before
    }

    pub(super) fn end_overdraft(&mut self, before: StepTime) {
        self.allowed = before.allowed;
    }

    #[inline]
    pub(super) fn charge(&mut self, work: Work, time: Duration) {
        self.spent[work as usize] += time;
    }

    #[inline]
    pub(super) fn is_over(&self) -> bool {
        self.allowed.is_some_and(|(end, _)| end.has_passed())
    }

    /// Whether a further step may be begun. Each kind of work gets one, so neither starves the other.
    #[inline]
    pub(super) fn may_begin(&self, work: Work) -> bool {
        let spent = self.spent[work as usize];
        spent.is_zero() || self.allowed.is_none_or(|(_, share)| spent < share) && !self.is_over()
    }

    /// Whether a step that has been begun may make a further attempt. Finding a cut, or comparing rules, is in vain if
    /// the page changes before the next turn.
    pub(super) fn may_go_on(&self, work: Work) -> bool {
        self.spent == [Duration::ZERO; 2]
            || (self.spent[work as usize] < RETRY_TIME || self.may_begin(work))
                && guard::time_of_turn() < LAST_ATTEMPT_TIME
    }
}
