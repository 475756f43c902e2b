//! The round trip and the retransmission timeout (RFC 6298).
//!
//! The timeout stays between 200 ms and 1 s. Shorter ones fire while a busy peer is merely slow,
//! and longer ones would spend a hold time of 9 s on a handful of tries.

use std::time::{Duration, Instant};

const SHORTEST_TIMEOUT: Duration = Duration::from_millis(200);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Three doublings take the shortest timeout past the longest.
const MAX_BACKOFF: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct RoundTrip {
    smoothed: Option<Duration>,
    variation: Duration,
    backoff: u32,
    /// Without timestamps one segment at a time is measured: where it ends, and when it left.
    timed: Option<(u64, Instant)>,
}

impl RoundTrip {
    pub(super) fn smoothed(&self) -> Option<Duration> {
        self.smoothed
    }

    pub(super) fn timeout(&self) -> Duration {
        let margin = (self.variation * 4).max(SHORTEST_TIMEOUT);
        ((self.smoothed.unwrap_or_default() + margin) * (1 << self.backoff)).min(LONGEST_TIMEOUT)
    }

    pub(super) fn on_sent(&mut self, end: u64, now: Instant) {
        self.timed.get_or_insert((end, now));
    }

    /// Karn's rule: after a resend, an ACK no longer tells which copy it answers.
    pub(super) fn on_resent(&mut self) {
        self.timed = None;
    }

    pub(super) fn on_acked(&mut self, upto: u64, now: Instant) {
        if let Some((_, sent_at)) = self.timed.take_if(|(end, _)| *end <= upto) {
            // A longer sample measures an outage, not the path.
            let sample = now.saturating_duration_since(sent_at).min(LONGEST_TIMEOUT);
            let (smoothed, variation) = match self.smoothed {
                Some(old) => (
                    (old * 7 + sample) / 8,
                    (self.variation * 3 + old.abs_diff(sample)) / 4,
                ),
                None => (sample, sample / 2),
            };
            (self.smoothed, self.variation) = (Some(smoothed), variation);
        }
        // On a path slower than the first timeout, only a timer that stays backed off gets a sample.
        if self.smoothed.is_some() {
            self.backoff = 0;
        }
    }

    pub(super) fn back_off(&mut self) {
        self.backoff = (self.backoff + 1).min(MAX_BACKOFF);
    }

    pub(super) fn forget_backoff(&mut self) {
        self.backoff = 0;
    }
}
