//! Reviews of whole shards, and the pace at which their results go on the dirty queue.
//!
//! One word from a peer or the operator can change every route: a session ends, or import policy
//! changes. If those routes were all queued at once, every other change would wait behind them, here
//! and at export. So the caller says how many may go, and the next shard is reviewed when they have.

use super::{Shards, dirty_queue::DirtyQueue};
use crate::{family::TableFormat, limits::RANKED_PER_SLICE, tables::each_table};

/// A walk over a shard's routes, which is done in slices.
#[derive(Clone)]
pub(super) struct Review<F: TableFormat> {
    pub(super) left: Vec<F::Key>,
    /// Each with the hash of its new decision, and in the end in falling order. They count as queued.
    pub(super) differing: Vec<(u64, F::Key)>,
    /// All are compared with what was last proposed, not only those that lose a path.
    pub(super) thorough: bool,
    /// Decisions are rankings, which take too long to make twice. Whatever may differ goes on the
    /// dirty queue, and is compared in its turn.
    pub(super) ranked: bool,
}

impl<F: TableFormat> Review<F> {
    pub(super) fn is_walked(&self) -> bool {
        self.left.is_empty()
    }

    /// Whether its routes are queued a few at a time, as the walk finds them. A hurried review has no other pace,
    /// and changes would wait until every route of the shards that were taken over had been ranked.
    fn is_piecemeal(&self, sweeps: &Sweeps) -> bool {
        self.ranked && self.thorough && sweeps.is_hurried
    }

    /// Whether this slice has found all the routes that it may.
    pub(super) fn has_found_enough(&self, sweeps: &Sweeps) -> bool {
        self.is_piecemeal(sweeps) && self.differing.len() >= RANKED_PER_SLICE
    }

    /// Queues as many of the routes that differ as `sweeps` allow, with those of one decision side by
    /// side, so that they share a batch. Returns whether the review is over.
    pub(super) fn release(&mut self, sweeps: &mut Sweeps, dirty_queue: &mut DirtyQueue<F>) -> bool {
        if !self.is_walked() && !self.is_piecemeal(sweeps) {
            return false;
        }
        let rest = self.differing.len().saturating_sub(sweeps.room());
        sweeps.changed += (self.differing.len() - rest) as u64;
        (dirty_queue.changed).extend(self.differing.drain(rest..).rev().map(|(_, key)| key));
        self.is_walked() && rest == 0 && sweeps.room() > 0
    }
}

/// How many routes reviews and rounds have changed, and may change.
#[derive(Default)]
pub(super) struct Sweeps {
    pub(super) changed: u64,
    limit: Option<u64>,
    /// No limit holds until all reviews are over. A shard has been taken over, or memory is short.
    pub(super) is_hurried: bool,
}

impl Sweeps {
    pub(super) fn room(&self) -> usize {
        match self.is_hurried {
            true => usize::MAX,
            false => self.paced_room(),
        }
    }

    pub(super) fn paced_room(&self) -> usize {
        (self.limit).map_or(usize::MAX, |it| it.saturating_sub(self.changed) as usize)
    }
}

impl Shards {
    /// Whether some shard has yet to be reviewed, or what came of that to be queued.
    pub fn is_sweeping(&self) -> bool {
        each_table!(&self.tables, table => table.is_sweeping()).contains(&true)
            || self.is_reconsidering()
    }

    /// How many routes sweeps have ever changed.
    pub fn swept(&self) -> u64 {
        self.store.sweeps.changed
    }

    /// Has sweeps pause when [`Shards::swept`] reaches `limit`.
    pub fn limit_sweeps(&mut self, limit: Option<u64>) {
        self.store.sweeps.limit = limit;
        self.store.sweeps.is_hurried &=
            each_table!(&self.tables, table => table.is_sweeping()).contains(&true);
    }
}
