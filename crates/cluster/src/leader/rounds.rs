//! When the leader appends the proposals that have gathered.
//!
//! A *round* is one append of decisions. It costs three messages for each follower, and between
//! sites those of the witnesses too, so small rounds keep their distance. A full round goes at once,
//! and so does the first after a quiet moment.
//!
//! A round does not wait for a commit that is only far away, or a change would cross the log twice.
//! It does wait for one that is overdue. More appends would only lengthen a stall, and make the logs
//! differ further, which slows the election that may follow.

use std::collections::VecDeque;
use std::time::Duration;

use ids::LogIndex;

use crate::timing::clock::Moment;

/// So many bytes of proposals are worth a round however soon it comes.
const FULL_ROUND_BYTES: usize = 64 << 10;

const LEAST_PERIOD: Duration = Duration::from_millis(1);
/// Between sites, so many small rounds may await their commits.
const ROUNDS_PER_ROUND_TRIP: u32 = 6;
/// A commit is overdue after so many round trips.
const OVERDUE_ROUND_TRIPS: u32 = 2;

#[derive(Default)]
pub(super) struct Rounds {
    next: Moment,
    /// The last index of each round that may not have committed, and when it is overdue.
    open: VecDeque<(LogIndex, Moment)>,
}

impl Rounds {
    pub(super) fn due(&self, waiting_bytes: usize, now: Moment) -> Moment {
        match waiting_bytes < FULL_ROUND_BYTES {
            true => self.next.max(now),
            false => now,
        }
    }

    pub(super) fn is_overdue(&mut self, committed: LogIndex, now: Moment) -> bool {
        while self.open.pop_front_if(|it| it.0 <= committed).is_some() {}
        self.open.front().is_some_and(|&(_, at)| at <= now)
    }

    /// `round_trip` is that to most other nodes.
    pub(super) fn note_round(&mut self, last: LogIndex, round_trip: Duration, now: Moment) {
        self.open
            .push_back((last, now + round_trip * OVERDUE_ROUND_TRIPS));
        self.next = now + LEAST_PERIOD.max(round_trip / ROUNDS_PER_ROUND_TRIP);
    }
}
