//! When the leader appends the proposals that have gathered.
//!
//! A *round* is one append of decisions. It costs three messages for each follower, and between
//! sites those of the witnesses too, so small rounds keep their distance. A full round goes at once,
//! and so do the first few after a quiet moment.
//!
//! A round does not wait for a commit that is only far away, or a change would cross the log twice.
//! It does wait for one that is overdue. More appends would only lengthen a stall, and make the logs
//! differ further, which slows the election that may follow.

use std::collections::VecDeque;
use std::time::Duration;

use ids::LogIndex;

use crate::timing::ONE_ROOM;
use crate::timing::clock::Moment;

/// So many bytes of proposals are worth a round however soon it comes.
const FULL_ROUND_BYTES: usize = 64 << 10;

/// No node can use rounds faster than it begins passes. It gets so many for each, as a change waits for both.
const ROUNDS_PER_PASS: u32 = 3;
/// Beyond this, rounds cost too little for a longer wait to pay.
const LONGEST_TICK: Duration = Duration::from_millis(4);
/// Between sites, so many small rounds may await their commits.
const ROUNDS_PER_ROUND_TRIP: u32 = 6;
/// Rounds may be this far ahead of their pace, so that sparse changes which happen to meet wait for nothing.
const SAVED: Duration = Duration::from_millis(10);
/// A commit is overdue after so many round trips.
const OVERDUE_ROUND_TRIPS: u32 = 2;

#[derive(Default)]
pub(super) struct Rounds {
    tick: Duration,
    first: Moment,
    next: Moment,
    /// The last index of each round that may not have committed, and when it is overdue.
    open: VecDeque<(LogIndex, Moment)>,
}

impl Rounds {
    pub(super) fn beginning_at(first: Moment) -> Rounds {
        Rounds {
            first,
            next: first,
            ..Rounds::default()
        }
    }

    /// Takes the nodes' advertisement intervals. One that is far slower than most does not set the pace.
    pub(super) fn follow(&mut self, intervals: impl Iterator<Item = Duration>) {
        let mut intervals = Vec::from_iter(intervals);
        intervals.sort_unstable();
        // A lone node's rounds cost no message.
        let median = intervals
            .get(intervals.len() / 2)
            .filter(|_| intervals.len() > 1);
        self.tick = median.map_or(Duration::ZERO, |&it| LONGEST_TICK.min(it / ROUNDS_PER_PASS));
    }

    pub(super) fn due(&self, waiting_bytes: usize, now: Moment) -> Moment {
        match waiting_bytes < FULL_ROUND_BYTES {
            true => self.next.max(now),
            false => self.first.max(now),
        }
    }

    pub(super) fn is_overdue(&mut self, committed: LogIndex, last: LogIndex, now: Moment) -> bool {
        while self.open.pop_front_if(|it| it.0 <= committed).is_some() {}
        committed < last && self.open.front().is_none_or(|&(_, at)| at <= now)
    }

    /// `round_trip` is that to most other nodes.
    pub(super) fn note_round(&mut self, last: LogIndex, round_trip: Duration, now: Moment) {
        let round_trip = if round_trip < ONE_ROOM {
            Duration::ZERO
        } else {
            round_trip
        };
        self.open
            .push_back((last, now + round_trip * OVERDUE_ROUND_TRIPS));
        let paced = self.next.clamp(now.earlier_by(SAVED), now);
        self.next = paced + self.tick.max(round_trip / ROUNDS_PER_ROUND_TRIP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn after_one(intervals_ms: &[u32], round_trip_ms: u32) -> Rounds {
        let mut rounds = Rounds::default();
        rounds.follow(intervals_ms.iter().map(|&it| MS * it));
        assert_eq!(rounds.due(1, Moment::default()), Moment::default());
        rounds.note_round(LogIndex(2), MS * round_trip_ms, Moment::default());
        rounds
    }

    #[test]
    fn small_rounds_follow_the_ordinary_nodes_passes_and_the_distance() {
        let now = Moment::default();
        let wait_ms = |rounds: Rounds, bytes| rounds.due(bytes, now).since(now).as_millis();
        assert_eq!(wait_ms(after_one(&[3, 90, 6], 0), 1), 2);
        assert_eq!(wait_ms(after_one(&[90, 90, 6], 0), 1), 4);
        assert_eq!(wait_ms(after_one(&[6], 0), 1), 0);
        assert_eq!(wait_ms(after_one(&[6, 6, 6], 30), 1), 5);
        assert_eq!(wait_ms(after_one(&[6, 6, 6], 30), FULL_ROUND_BYTES), 0);
    }

    #[test]
    fn a_quiet_moment_earns_a_few_rounds_at_once_and_no_higher_rate() {
        let (mut rounds, start) = (Rounds::default(), Moment::default() + MS * 1000);
        let mut now = start;
        let times_ms = [0; 6].map(|_| {
            now = rounds.due(1, now);
            rounds.note_round(LogIndex(1), MS * 24, now);
            now.since(start).as_millis()
        });
        assert_eq!(times_ms, [0, 0, 0, 2, 6, 10]);
    }

    #[test]
    fn rounds_overlap_only_by_what_distance_explains() {
        let waits = |round_trip_ms, after_ms| {
            let now = Moment::default() + MS * after_ms;
            after_one(&[], round_trip_ms).is_overdue(LogIndex(1), LogIndex(2), now)
        };
        assert_eq!(
            [waits(1, 0), waits(20, 39), waits(20, 40)],
            [true, false, true]
        );
    }
}
