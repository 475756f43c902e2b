//! When the next proposal may be made.
//!
//! A proposal does not wait for the last to commit, or a change would cross the log twice. Those
//! that overlap are a moment apart, so that the leader is not woken for every UPDATE, and only so
//! much is under way. Beyond that, changes wait in the shards, where they merge.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// So many may be under way whatever their size, which keeps the log busy in a flood.
const LARGE_IN_FLIGHT: usize = 3;
/// More may follow while all of them together are smaller than this.
const OVERLAP_BYTES: usize = 256 << 10;

const LEAST_GAP: Duration = Duration::from_millis(1);
/// The gap is also this part of the age of the oldest under way. So their number grows only with the
/// logarithm of a commit's time, be that distance or an election.
const GAPS_PER_AGE: u32 = 16;
/// A log that takes longer than this has stalled, and more proposals would only merge less.
const MOST_AGE: Duration = Duration::from_millis(500);

/// However short memory is, a node proposes this often.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Proposals {
    /// When each was made that has not come back through the log, and its bytes.
    in_flight: VecDeque<(Instant, usize)>,
    next: Option<Instant>,
    /// Unlike `next`, this holds also when all have come back.
    paused_until: Option<Instant>,
}

impl Proposals {
    pub(crate) fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// One that `is_cut_short` has left work behind, and the next follows at once.
    pub(super) fn note(&mut self, bytes: usize, is_cut_short: bool, now: Instant) {
        self.in_flight.push_back((now, bytes));
        let gap = LEAST_GAP.max(self.age(now) / GAPS_PER_AGE);
        let may_follow = is_cut_short && self.in_flight() < LARGE_IN_FLIGHT;
        self.next = (!may_follow).then(|| now + gap);
    }

    /// Makes the next wait for as long as one of `bytes` takes at a rate.
    pub(super) fn keep_to(&mut self, bytes_per_s: usize, bytes: usize, now: Instant) {
        let pause = Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64);
        self.paused_until = Some(now + pause.min(LONGEST_PAUSE));
    }

    pub(super) fn handle_applied(&mut self, proposals: usize) {
        self.in_flight.drain(..proposals);
        self.next = self.next.filter(|_| !self.in_flight.is_empty());
    }

    /// When the next may be made. None until one has come back.
    pub(super) fn due(&self, now: Instant) -> Option<Instant> {
        let bytes = || self.in_flight.iter().map(|it| it.1).sum::<usize>();
        let has_room = self.in_flight() < LARGE_IN_FLIGHT
            || self.age(now) < MOST_AGE && bytes() < OVERLAP_BYTES;
        has_room.then(|| {
            self.next
                .max(self.paused_until)
                .map_or(now, |at| at.max(now))
        })
    }

    fn age(&self, now: Instant) -> Duration {
        (self.in_flight.front()).map_or(Duration::ZERO, |&(at, _)| now - at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Proposes whenever it may, for two seconds. Returns the longest wait in ms, and the most in flight.
    fn run(bytes: usize, commit_ms: u64) -> (u64, usize) {
        let (mut proposals, start) = (Proposals::default(), Instant::now());
        let (mut last, mut longest, mut most) = (0, 0, 0);
        for ms in 0..2000 {
            let now = start + Duration::from_millis(ms);
            while proposals.age(now) >= Duration::from_millis(commit_ms) {
                proposals.handle_applied(1);
            }
            if proposals.due(now) == Some(now) {
                proposals.note(bytes, false, now);
                (longest, last) = (longest.max(ms - last), ms);
            }
            most = most.max(proposals.in_flight());
        }
        (longest, most)
    }

    #[test]
    fn small_proposals_do_not_wait_for_a_far_commit() {
        let (wait_ms, in_flight) = run(1000, 50);
        assert!(wait_ms <= 4 && in_flight <= 40, "{wait_ms} ms, {in_flight}");
    }

    /// Bug 901.
    #[test]
    fn a_rate_delays_the_next_proposal_by_a_second_at_most() {
        for (bytes_per_s, wait_ms) in [(4000, 250), (0, 1000)] {
            let (mut proposals, now) = (Proposals::default(), Instant::now());
            proposals.note(1000, true, now);
            proposals.keep_to(bytes_per_s, 1000, now);
            proposals.handle_applied(1);
            assert_eq!(
                proposals.due(now),
                Some(now + Duration::from_millis(wait_ms))
            );
        }
    }

    #[test]
    fn large_proposals_and_those_to_a_stalled_log_are_few() {
        assert_eq!(run(200_000, 50).1, LARGE_IN_FLIGHT);
        assert!(run(10, 10_000).1 < 80);
    }
}
