//! When to wake a peer whose data was lost while nobody was listening.
//!
//! Such a peer has backed off its retransmission timer, for seconds after a long outage. An ICMP
//! unreachable that quotes its oldest unacknowledged byte undoes that (RFC 6069). We cannot know
//! which ACK of our predecessor it last heard, so each try first sends an ACK of our own, and
//! then quotes that. Tries start only once the peer has answered a probe: its answer shows that
//! something is missing, and that a resend would now get through.
//!
//! That leaves the timer's first period, of 200 ms on Linux, which ignores duplicate ACKs without a
//! SACK. So where the operator allows it, the first try has a SACK of all but the first missing byte.
//! The peer resends the first segment, sees from our next ACK that we have reneged on the rest, and
//! resends that. A sender must keep what has only been SACKed (RFC 2018, section 8).

use std::time::Instant;

use crate::timing::{FIRST_PROBE_GAP, MAX_RTO};

/// Linux ignores the ICMP while the application is inside a call on that socket.
const TRIES: u32 = 4;

#[derive(Debug)]
pub(crate) struct Wake {
    /// The offset that we expected when the outage ended. Once that moves, the peer is awake.
    expected: u64,
    since: Instant,
    tries: u32,
    next_at: Instant,
}

impl Wake {
    pub(crate) fn new(expected: u64, now: Instant) -> Self {
        Self {
            expected,
            since: now,
            tries: 0,
            next_at: now,
        }
    }

    /// Whether nothing has come since the outage, given the offset that we expect now.
    pub(crate) fn is_due_for(&self, expected: u64) -> bool {
        expected == self.expected
    }

    /// Whether a live peer's answer to our probes may still be on its way.
    pub(crate) fn is_recent(&self, now: Instant) -> bool {
        now < self.since + MAX_RTO
    }

    /// When the next try is due, given the offset that we expect now.
    pub(crate) fn deadline(&self, expected: u64) -> Option<Instant> {
        (self.is_due_for(expected) && self.tries < TRIES).then_some(self.next_at)
    }

    /// Returns whether this try is the first.
    pub(crate) fn on_try(&mut self, now: Instant) -> bool {
        self.next_at = now + FIRST_PROBE_GAP * 3u32.pow(self.tries);
        self.tries += 1;
        self.tries == 1
    }
}
