//! One path from another node to this one, and what has become of the last probes along it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use serde::{Deserialize, Serialize};

/// A path is broken once it has lost so many probes among twice as many. Probes are counted, not time,
/// so that a pause of either node proves nothing.
const BROKEN_AFTER: usize = 4;
/// It works again after so many in a row, which a path that loses 40% manages once in 3,500 tries.
const MENDED_AFTER: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    /// It is not probed, or has never been seen to work.
    #[default]
    Unknown,
    Working,
    Doubtful,
    Broken,
    /// It was broken, and its last few probes have arrived.
    Mending,
}

impl State {
    pub(super) fn is_broken(self) -> bool {
        matches!(self, State::Broken | State::Mending)
    }

    /// Whether it is about to change. The paths beside it are then probed too, to compare them.
    pub(super) fn is_unsettled(self) -> bool {
        matches!(self, State::Doubtful | State::Mending)
    }
}

#[derive(Default)]
pub(super) struct DataPath {
    pub(super) state: State,
    pub(super) broken_since: Option<Instant>,
    /// The numbers of the last probes that should have arrived, and of those that have.
    due: VecDeque<u64>,
    arrived: BTreeSet<u64>,
}

impl DataPath {
    /// A late probe still counts. An old one that is replayed pushes nothing out.
    /// Returns whether it is news.
    pub(super) fn handle_probe(&mut self, number: u64) -> bool {
        self.arrived.insert(number)
            && (self.arrived.len() <= 4 * MENDED_AFTER || self.arrived.pop_first() != Some(number))
    }

    /// Probe `number` has had time to arrive. Unless the path `is_expected` to work, its loss counts
    /// only after another has arrived.
    pub(super) fn judge(&mut self, number: u64, is_expected: bool, now: Instant) {
        if self.state == State::Unknown && !is_expected && !self.arrived.contains(&number) {
            return;
        }
        self.due.truncate(MENDED_AFTER - 1);
        self.due.push_front(number);
        let stays_broken = self.state.is_broken() && self.lost(MENDED_AFTER) > 0;
        let is_broken = stays_broken || self.lost(2 * BROKEN_AFTER) >= BROKEN_AFTER;
        self.state = match (is_broken, self.lost(BROKEN_AFTER)) {
            (true, 0) => State::Mending,
            (true, _) => State::Broken,
            (false, 0) => State::Working,
            (false, _) => State::Doubtful,
        };
        self.broken_since = is_broken.then(|| self.broken_since.unwrap_or(now));
    }

    /// It is no longer probed. Probes that have yet to be judged are kept.
    pub(super) fn forget(&mut self) {
        (self.state, self.broken_since) = (State::Unknown, None);
        self.due.clear();
    }

    /// Whether its next probe should not wait for its turn.
    pub(super) fn wants_more(&self) -> bool {
        self.state.is_unsettled() || self.state == State::Broken && self.lost(1) == 0
    }

    fn lost(&self, among: usize) -> usize {
        let last = self.due.iter().take(among);
        last.filter(|it| !self.arrived.contains(it)).count()
    }
}
