//! A bound on the bytes that are not known to have left the node's link, in case that link is slower than declared.
//!
//! A link sends in order. So an ACK for one frame shows that all earlier frames have left it, whichever
//! peers they were for. Only what was sent since can be in its queue, be that in a NIC, a hypervisor or
//! a switch. This *backlog* may be what peers have acknowledged in the last [`QUEUE`] and round trip, and a little more.
//!
//! No passing delay cuts that, so a late thread costs little more than its own lateness. And a slow or dead peer
//! holds none of the backlog once any other peer has answered.

use std::time::Duration;

use super::limit::{Limit, left_after};
use crate::send::RttSample;

/// How late ACKs may be before the backlog holds anything up.
const QUEUE: Duration = Duration::from_millis(24);
/// A delay that lasts is a queue, and one of 25 ms would starve the links between nodes of credit. So such
/// a delay is taken off [`QUEUE`] twice, and is believed by a millisecond in so many.
const TIME_PER_STANDING_DELAY: u32 = 8;
/// What may be sent beyond what has been delivered. At 30 Mbit/s that takes 70 ms, and a node is dead after 160.
const FIRST_BYTES: f64 = (256 << 10) as f64;
const LEAST_BYTES: u64 = 32 << 10;
/// The same as a pace, while no ACK can tell: peers may be far, or delay their ACKs.
const BLIND_BYTES_PER_S: f64 = 8e6;
/// A near peer has answered by then, even behind a slow link.
const NEAR: Duration = Duration::from_millis(12);

/// The link may become slow while it is idle for this long.
const PAUSE: Duration = Duration::from_millis(64);

/// A path that has become longer looks like a queue. To tell them apart, a backlog that stays late is let
/// drain this often (compare BBR's ProbeRTT).
const DRAINS_EVERY: Duration = Duration::from_secs(2);

/// The newest frame of a connection that has been acknowledged.
#[derive(Clone, Copy, Debug)]
pub(super) struct Confirmation {
    pub(super) sample: RttSample,
    /// That connection's round trip without our queue.
    pub(super) base_rtt: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// All that the node has sent, and how much of that has left the link.
    sent: u64,
    confirmed: u64,
    /// Their difference, less the blind pace.
    bytes: f64,
    delivered_bytes: f64,
    /// Delivered by connections that have lately overflowed a queue, which may be ours.
    doubtful_bytes: f64,
    /// Of the last confirmation: its round trip without our queue, how much longer it took, and its age.
    round_trip: Duration,
    delay: Duration,
    silence: Duration,
    standing_delay: Duration,
    /// The least that frames have taken beyond their base round trips, since the link was last empty.
    added_rtt: Option<Duration>,
    /// How much had been sent then, and how long ago that was.
    emptied: (u64, Duration),
}

impl Backlog {
    /// The stamp for the next frame.
    pub(super) fn sent(&self) -> u64 {
        self.sent
    }

    /// How long the link's queue was at most, when last seen.
    pub(super) fn delay(&self) -> Duration {
        self.delay
    }

    /// The share that is left of what is sent unproven, where a queue has been seen.
    fn trust(&self) -> f64 {
        QUEUE.div_duration_f64(QUEUE + self.delay)
    }

    fn must_drain(&self) -> bool {
        self.emptied.1 >= DRAINS_EVERY && self.delay > QUEUE + self.round_trip / 2
    }

    pub(super) fn limit(&self) -> Limit {
        let unproven = (FIRST_BYTES * self.trust() - self.doubtful_bytes).max(LEAST_BYTES as f64);
        let bytes = unproven + self.delivered_bytes;
        Limit {
            bytes,
            used_bytes: if self.must_drain() { bytes } else { self.bytes },
        }
    }

    pub(super) fn pass_time(&mut self, passed: Duration) {
        self.silence += passed;
        let blind = self.silence.saturating_sub(NEAR).min(passed);
        self.bytes = (self.bytes - self.blind_bytes(blind)).max(0.0);
        self.standing_delay =
            (self.standing_delay + passed / TIME_PER_STANDING_DELAY).min(self.delay);
        let queue = QUEUE.saturating_sub(self.standing_delay * 2).max(QUEUE / 6);
        let left = left_after(passed, queue + self.round_trip);
        self.delivered_bytes *= left;
        self.doubtful_bytes *= left;
        self.emptied.1 += passed;
        if self.silence > self.delay * 2 + NEAR {
            self.delay = Duration::ZERO;
        }
        if self.sent - self.confirmed < LEAST_BYTES {
            self.emptied = (self.sent, Duration::ZERO);
            if self.silence > PAUSE {
                self.delivered_bytes = 0.0;
            }
        }
    }

    fn blind_bytes(&self, time: Duration) -> f64 {
        BLIND_BYTES_PER_S * self.trust() * time.as_secs_f64()
    }

    pub(super) fn on_sent(&mut self, bytes: u64) {
        self.sent += bytes;
        self.bytes += bytes as f64;
    }

    pub(super) fn on_delivered(&mut self, clean_bytes: u64, doubtful_bytes: u64) {
        self.delivered_bytes += clean_bytes as f64;
        self.doubtful_bytes += doubtful_bytes as f64;
    }

    pub(super) fn confirm(&mut self, Confirmation { sample, base_rtt }: Confirmation) {
        let stamp = sample.stamp.min(self.sent);
        if stamp <= self.confirmed {
            return;
        }
        if (self.confirmed..stamp).contains(&self.emptied.0) {
            self.added_rtt = None;
        }
        (self.confirmed, self.silence) = (stamp, Duration::ZERO);
        let added_rtt = sample.took - base_rtt;
        self.delay = match sample.is_short {
            // Its ACK may have been delayed.
            true => self.delay.min(added_rtt),
            false => {
                let least = self.added_rtt.get_or_insert(added_rtt);
                *least = added_rtt.min(*least);
                added_rtt - *least
            }
        };
        self.round_trip = base_rtt + self.added_rtt.unwrap_or_default().min(added_rtt);
        let on_the_way = self.blind_bytes(self.round_trip.saturating_sub(NEAR));
        self.bytes = ((self.sent - stamp) as f64 - on_the_way).max(0.0);
    }
}
