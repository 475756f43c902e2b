//! Whether the leader's links carry its largest rounds before a heartbeat is late.
//!
//! A link's credit is taken back whenever it is not used, so on the widest link a round now and then
//! exceeds it. What tells a slow NIC from that is the best rate at which rounds have lately committed,
//! as in BBR: a busy processor makes some commits late, and a slow NIC all large ones.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ids::LogIndex;

use crate::timing::{RECENT, Timing};

/// A shaper lets a short burst pass at any rate, so a commit vouches for at most so many times its bytes.
const MOST_EXTRAPOLATION: f64 = 8.0;

#[derive(Default)]
pub(super) struct Headroom {
    /// The last index of each uncommitted round, when it left, and all that was uncommitted with it.
    open: VecDeque<(LogIndex, Instant, usize)>,
    fastest_commit: Option<Duration>,
    /// The last period of [`RECENT`], and this one.
    periods: [Period; 2],
    period_ends: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Period {
    largest_bytes: usize,
    /// What the links would have carried in time, at the best rate seen.
    carried_bytes: usize,
}

impl Headroom {
    pub(super) fn note_round(&mut self, last: LogIndex, uncommitted_bytes: usize, now: Instant) {
        if self.period_ends.is_none_or(|ends| ends <= now) {
            let follows = self.period_ends.is_some_and(|ends| now < ends + RECENT);
            self.periods =
                [follows.then_some(self.periods[1]), None].map(Option::unwrap_or_default);
            self.period_ends = Some(now + RECENT);
        }
        let largest = &mut self.periods[1].largest_bytes;
        *largest = uncommitted_bytes.max(*largest);
        self.open.push_back((last, now, uncommitted_bytes));
    }

    /// `distance` is the round trip to most other nodes.
    pub(super) fn note_commit(
        &mut self,
        committed: LogIndex,
        distance: impl Fn() -> Duration,
        timing: Timing,
        now: Instant,
    ) {
        // A commit shows only that half of the followers have the round.
        let allowed = (timing.stall_after() - timing.heartbeat()) / 3;
        while let Some((_, at, bytes)) = self.open.pop_front_if(|it| it.0 <= committed) {
            let fastest = self.fastest_commit.get_or_insert(Duration::MAX);
            *fastest = (now - at).min(*fastest);
            let queued = now - at - distance().min(*fastest);
            let times = allowed.div_duration_f64(queued).min(MOST_EXTRAPOLATION);
            let carried = &mut self.periods[1].carried_bytes;
            *carried = ((bytes as f64 * times) as usize).max(*carried);
        }
    }

    pub(super) fn is_proven(&self) -> bool {
        let [last, this] = self.periods;
        last.carried_bytes.max(this.carried_bytes) > last.largest_bytes.max(this.largest_bytes)
    }
}
