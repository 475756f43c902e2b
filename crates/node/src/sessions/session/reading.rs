//! Whether a peer is slow to read. Only its owner can tell, and the journal tells the copies (I16).
//!
//! A copy that is cut off sees no output acknowledged, and neither does an owner whose way to the
//! peers is down. So a peer is slow only for time in which it has answered us.

use std::time::{Duration, Instant};

use super::timers::Sample;
use super::{Fsm, Replica};
use crate::clock::Tick;
use crate::sessions::journal::{Hearing, Reading, Record};

/// Output is charged to a peer that has left it unacknowledged for this long.
const SLOW_AFTER: Duration = Duration::from_secs(2);
/// A few KEEPALIVEs are not worth it.
const FEW_BYTES: u64 = 256;

pub(super) struct ReadingMeter {
    /// What the journal has been told.
    verdict: Reading,
    mark: Option<Mark>,
}

/// Output that is being timed.
struct Mark {
    end: u64,
    since: Instant,
    /// Since when we have had the peer's answers without a break.
    heard_since: Instant,
}

impl ReadingMeter {
    pub(super) fn after(replica: &Replica, now: Instant) -> ReadingMeter {
        ReadingMeter {
            verdict: replica.reading,
            mark: Some(Mark::at(replica.written, now)),
        }
    }

    /// `stalls` is TCP's count of them.
    pub(super) fn review(
        &mut self,
        tick: Tick,
        (sample, stalls): (Sample, u32),
        written: u64,
        fsm: &mut Fsm,
    ) {
        let (now, before) = (tick.now, self.verdict);
        let is_unread = |end: u64| sample.acked + FEW_BYTES < end;
        if self.mark.as_ref().is_none_or(|it| !is_unread(it.end)) {
            self.mark = is_unread(written).then(|| Mark::at(written, now));
            self.verdict = Reading::Prompt;
        }
        if let Some(mark) = &mut self.mark {
            if tick.is_pause() || sample.hearing != Hearing::Well || stalls > 0 {
                mark.heard_since = now;
            }
            if now >= mark.heard_since + SLOW_AFTER {
                self.verdict = Reading::Slow;
            } else if now >= mark.since + SLOW_AFTER {
                self.verdict = self.verdict.max(Reading::Unheard);
            }
        }
        if self.verdict != before {
            fsm.propose(Record::Reading(self.verdict));
        }
    }
}

impl Mark {
    fn at(end: u64, now: Instant) -> Mark {
        Mark {
            end,
            since: now,
            heard_since: now,
        }
    }
}
