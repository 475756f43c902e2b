//! When the leader appends the proposals that have gathered.
//!
//! A *round* is one append of decisions. It does not wait for the last one to commit, or a change
//! would cross the log twice. But it costs three messages for each follower, and between sites those
//! of the witnesses too, so small rounds keep their distance. A full round goes at once, and so does
//! the first after a quiet moment.

use std::time::Duration;

use crate::timing::clock::Moment;

/// So many bytes of proposals are worth a round however soon it comes.
const FULL_ROUND_BYTES: usize = 64 << 10;

const LEAST_PERIOD: Duration = Duration::from_millis(1);
/// Between sites, so many small rounds may await their commits.
const ROUNDS_PER_ROUND_TRIP: u32 = 6;

#[derive(Default)]
pub(super) struct Rounds {
    next: Moment,
}

impl Rounds {
    pub(super) fn due(&self, waiting_bytes: usize, now: Moment) -> Moment {
        match waiting_bytes < FULL_ROUND_BYTES {
            true => self.next.max(now),
            false => now,
        }
    }

    /// `round_trip` is that to most other nodes.
    pub(super) fn note_round(&mut self, round_trip: Duration, now: Moment) {
        self.next = now + LEAST_PERIOD.max(round_trip / ROUNDS_PER_ROUND_TRIP);
    }
}
