//! How many rows a step of an update group may have, where their number has been found to matter (I10).
//!
//! A step is cut by counted work, and for some policies and routes that count is far too low. So each attempt also has a
//! deadline. One that misses it yields no bytes and no cut. It lowers the group's limit, by which later steps are cut
//! before anything is encoded. So the same work is not thrown away again and again.

use std::time::Duration;

use super::rows::Cost;
use crate::limits::{ATTEMPT_TIME, CHUNK_BYTES, IDLE_TRIMS, READ_BYTES};

/// A limit for the steps that a group takes alone, or for those that it shares.
#[derive(Clone, Copy, Default)]
pub(super) struct RowLimit {
    rows: Option<usize>,
    /// It has cut the last step, so the next shows what so many rows take.
    is_reached: bool,
    unreached_trims: u64,
}

impl RowLimit {
    #[inline]
    pub(super) fn rows(self) -> usize {
        self.rows.unwrap_or(usize::MAX)
    }

    /// Powers of two let groups, and nodes, come to the same cuts although their clocks differ.
    pub(super) fn lower_to(&mut self, rows: usize) {
        let rows = rows.checked_ilog2().map_or(0, |bits| 1 << bits);
        *self = RowLimit {
            rows: Some(rows.min(self.rows())),
            ..RowLimit::default()
        };
    }

    pub(super) fn note_cut(&mut self) {
        (self.is_reached, self.unreached_trims) = (true, 0);
    }

    /// Raises it if a step that it has cut could have been twice as long, with room to spare.
    #[inline]
    pub(super) fn note_success(&mut self, cost: Cost, time: Duration) {
        let is_short =
            time < ATTEMPT_TIME / 4 && cost.written < CHUNK_BYTES / 2 && cost.read < READ_BYTES / 2;
        if std::mem::take(&mut self.is_reached) && is_short {
            self.rows = self.rows.map(|rows| rows.saturating_mul(2).max(1));
        }
    }

    /// Groups that a limit keeps from sharing never raise it, so it is forgotten once it has not cut a step for a while.
    pub(super) fn trim(&mut self) {
        self.unreached_trims += 1;
        self.rows.take_if(|_| self.unreached_trims > IDLE_TRIMS);
    }
}
