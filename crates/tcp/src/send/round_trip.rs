//! The round trip and the retransmission timeout (RFC 6298).

use std::time::{Duration, Instant};

use crate::timing::{MAX_RTO, MIN_RTO};

/// Three doublings take the shortest timeout past the longest.
const MAX_BACKOFF: u32 = 3;
/// Two round trips on a LAN are less than the time for which a peer's kernel may be held up.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(20);
/// Linux holds back the ACK for a lone segment for 40 ms.
const DELAYED_ACK: Duration = Duration::from_millis(50);

/// How long a frame took to be acknowledged.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RttSample {
    pub(crate) sent_at: Instant,
    /// It was so short that the peer may have delayed its ACK.
    pub(crate) is_short: bool,
    /// How many bytes the whole node had sent with the last one that arrived.
    pub(crate) stamp: u64,
    pub(crate) took: Duration,
}

#[derive(Debug, Default)]
pub(super) struct RoundTrip {
    smoothed: Option<Duration>,
    variation: Duration,
    backoff: u32,
    shortest: Option<Duration>,
}

impl RoundTrip {
    pub(super) fn smoothed(&self) -> Option<Duration> {
        self.smoothed
    }

    pub(super) fn timeout(&self) -> Duration {
        (self.first_timeout() * (1 << self.backoff)).min(MAX_RTO)
    }

    /// Before any back-off.
    pub(super) fn first_timeout(&self) -> Duration {
        let margin = (self.variation * 4).max(MIN_RTO);
        (self.smoothed.unwrap_or_default() + margin).min(MAX_RTO)
    }

    /// How long to wait for an ACK before a tail loss probe (RFC 8985).
    pub(super) fn probe_timeout(&self, ack_may_be_delayed: bool) -> Option<Duration> {
        let usual = (self.smoothed? * 2).max(MIN_PROBE_TIMEOUT);
        Some(usual + DELAYED_ACK * u32::from(ack_may_be_delayed))
    }

    pub(super) fn shortest(&self) -> Option<Duration> {
        self.shortest
    }

    pub(super) fn on_sample(&mut self, took: Duration) {
        // A longer sample measures an outage, not the path.
        let rtt = took.min(MAX_RTO);
        let (smoothed, variation) = match self.smoothed {
            Some(old) => (
                (old * 7 + rtt) / 8,
                (self.variation * 3 + old.abs_diff(rtt)) / 4,
            ),
            None => (rtt, rtt / 2),
        };
        (self.smoothed, self.variation) = (Some(smoothed), variation);
        self.shortest = Some(self.shortest.unwrap_or(rtt).min(rtt));
    }

    pub(super) fn on_acked(&mut self) {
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
