//! Whether a peer is slow to read. Only its owner can tell, and the journal tells the copies (I16).
//!
//! A copy that is cut off sees no output acknowledged, and neither does an owner whose way to the
//! peer is down. No node can tell that from a peer that has fallen silent, whichever others it hears.
//! So a peer is slow only for time in which its TCP answers.

use std::time::{Duration, Instant};

use super::timers::Sample;
use super::{Fsm, Replica};
use crate::clock::{TICK, Tick};
use crate::messages::Reading;
use crate::sessions::journal::{Hearing, Record};

/// Output is charged to a peer that has left it unacknowledged for this long.
const SLOW_AFTER: Duration = Duration::from_secs(2);
/// It goes on reading if it takes so much in that time. How much waits for it is then our own choice.
const STEADY_BYTES: u64 = 4 << 10;
/// A few KEEPALIVEs are not worth it.
const FEW_BYTES: u64 = 256;

pub(super) struct ReadingMeter {
    /// What the journal has been told.
    verdict: Reading,
    mark: Option<Mark>,
    /// What it had acknowledged when that last rose by [`STEADY_BYTES`], and until when it so counts as reading.
    progress: (u64, Instant),
    /// Rises while its output is backed up, and falls four times as fast while it is not.
    full_for: Duration,
    /// The peer has been slow since it was last level. While export is slower still, such a peer looks prompt.
    pub(super) has_caused_backlog: bool,
}

/// Output that is being timed.
struct Mark {
    end: u64,
    /// When the peer is late with it, and when it is to blame for that.
    late_at: Instant,
    slow_at: Instant,
}

impl ReadingMeter {
    pub(super) fn after(replica: &Replica, now: Instant) -> ReadingMeter {
        ReadingMeter {
            verdict: replica.reading,
            full_for: 2 * SLOW_AFTER * u32::from(replica.reading == Reading::Steady),
            mark: Some(Mark::at(replica.written, now)),
            progress: (
                replica.unacked_range().start,
                now + SLOW_AFTER * u32::from(replica.reading == Reading::Late),
            ),
            has_caused_backlog: false,
        }
    }

    /// Whether it needs no review while all output is acknowledged.
    pub(super) fn is_at_rest(&self) -> bool {
        self.full_for.is_zero() && !self.has_caused_backlog
    }

    /// For how long output has lately waited for the peer. A single tick may have found that by chance.
    pub(super) fn backed_up_for(&self) -> Duration {
        self.full_for * u32::from(self.full_for > TICK + TICK / 2)
    }

    /// `stalls` is TCP's count of them.
    pub(super) fn review(
        &mut self,
        tick: Tick,
        (sample, stalls): (Sample, u32),
        (written, follows_milestones): (u64, bool),
        fsm: &mut Fsm,
    ) {
        let (now, before) = (tick.now, self.verdict);
        let is_unread = |end: u64| sample.acked + FEW_BYTES < end;
        if self.mark.as_ref().is_none_or(|it| !is_unread(it.end)) {
            self.mark = is_unread(written).then(|| Mark::at(written, now));
            self.verdict = Reading::Prompt;
        }
        if sample.acked >= self.progress.0 + STEADY_BYTES {
            self.progress = (sample.acked, now + SLOW_AFTER);
        }
        if let Some(mark) = &mut self.mark {
            let is_known_outage = tick.is_pause() || sample.hearing == Hearing::Deaf;
            if is_known_outage {
                *mark = Mark::at(mark.end, now);
            } else if stalls == 0 && sample.hearing == Hearing::Well {
                mark.slow_at = mark.slow_at.min(now + SLOW_AFTER);
            } else {
                // After an outage our TCP may back off for as long again (RFC 6298).
                mark.slow_at = (mark.slow_at + 2 * tick.length()).max(now + SLOW_AFTER);
            }
            let is_slow =
                matches!(self.verdict, Reading::Late | Reading::Slow) || now >= mark.slow_at;
            self.verdict = match is_slow {
                true if now < self.progress.1 => Reading::Late,
                true => Reading::Slow,
                _ if now >= mark.late_at => Reading::Unheard,
                _ => Reading::Prompt,
            };
        }
        self.full_for = match sample.is_backed_up && !tick.is_pause() {
            true => (self.full_for + tick.length()).min(2 * SLOW_AFTER),
            false => self.full_for.saturating_sub(4 * tick.length()),
        };
        if self.verdict == Reading::Prompt && (self.full_for >= SLOW_AFTER || follows_milestones) {
            self.verdict = Reading::Steady;
        }
        self.has_caused_backlog = matches!(
            self.verdict,
            Reading::Steady | Reading::Late | Reading::Slow
        ) || self.has_caused_backlog
            && !fsm.proposed().adj_rib_out().is_level();
        if self.verdict != before {
            fsm.propose(Record::Reading(self.verdict));
        }
    }
}

impl Mark {
    fn at(end: u64, now: Instant) -> Mark {
        Mark {
            end,
            late_at: now + SLOW_AFTER,
            slow_at: now + SLOW_AFTER,
        }
    }
}
