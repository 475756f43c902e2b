//! The round trip and the retransmission timeout (RFC 6298).
//!
//! The timeout stays between 200 ms and 1 s. Shorter ones fire while a busy peer is merely slow,
//! and longer ones would spend a hold time of 9 s on a handful of tries.

use std::time::{Duration, Instant};

const SHORTEST_TIMEOUT: Duration = Duration::from_millis(200);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Three doublings take the shortest timeout past the longest.
const MAX_BACKOFF: u32 = 3;
/// Two round trips on a LAN are less than the time for which a peer's kernel may be held up.
const LEAST_PATIENCE: Duration = Duration::from_millis(20);
/// Linux holds back the ACK for a lone segment for 40 ms.
const DELAYED_ACK: Duration = Duration::from_millis(50);

/// What became of a frame that was timed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fate {
    pub(crate) sent_at: Instant,
    /// It was so short that the peer may have delayed its ACK.
    pub(crate) is_short: bool,
    /// Until its first byte was acknowledged. `None` if something of its flight was lost.
    pub(crate) took: Option<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct RoundTrip {
    smoothed: Option<Duration>,
    variation: Duration,
    backoff: u32,
    /// Without timestamps one frame at a time is measured. This is where it starts.
    timed: Option<(u64, Fate)>,
    fate: Option<Fate>,
}

impl RoundTrip {
    pub(super) fn smoothed(&self) -> Option<Duration> {
        self.smoothed
    }

    pub(super) fn timeout(&self) -> Duration {
        let margin = (self.variation * 4).max(SHORTEST_TIMEOUT);
        ((self.smoothed.unwrap_or_default() + margin) * (1 << self.backoff)).min(LONGEST_TIMEOUT)
    }

    /// How long to wait for an ACK before probing the tail.
    pub(super) fn patience(&self, ack_may_be_delayed: bool) -> Option<Duration> {
        let usual = (self.smoothed? * 2).max(LEAST_PATIENCE);
        Some(usual + DELAYED_ACK * u32::from(ack_may_be_delayed))
    }

    pub(super) fn take_fate(&mut self) -> Option<Fate> {
        self.fate.take()
    }

    pub(super) fn on_sent(&mut self, start: u64, is_short: bool, now: Instant) {
        let fate = Fate {
            sent_at: now,
            is_short,
            took: None,
        };
        self.timed.get_or_insert((start, fate));
    }

    /// Karn's rule: after a resend, an ACK no longer tells which copy it answers.
    pub(super) fn on_resent(&mut self) {
        if let Some((_, fate)) = self.timed.take() {
            self.fate = Some(fate);
        }
    }

    pub(super) fn on_acked(&mut self, upto: u64, now: Instant) {
        if let Some((_, mut fate)) = self.timed.take_if(|(start, _)| *start < upto) {
            let took = *fate
                .took
                .insert(now.saturating_duration_since(fate.sent_at));
            self.fate = Some(fate);
            // A longer sample measures an outage, not the path.
            let sample = took.min(LONGEST_TIMEOUT);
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
