//! The common window after a pause, in which the link may have become narrow (compare RFC 7661).
//!
//! It begins as small as a new node's, and returns to its old size as fast as ACKs show that the link
//! carries it. Near peers do so within milliseconds, and far ones in a few round trips.

use std::time::{Duration, Instant};

use super::left;
use crate::timing::TARGET_QUEUE as TARGET;

/// The window may be what the link has been seen to carry in this time.
const CARRIED_IN: Duration = TARGET.saturating_mul(8);
const PROOF_FADES: Duration = TARGET.saturating_mul(4);

#[derive(Debug)]
pub(super) struct Restart {
    pub(super) old_bytes: u64,
    began: Instant,
    /// What has lately arrived, and when the last of it did.
    arrived: (f64, Instant),
}

impl Restart {
    pub(super) fn new(old_bytes: u64, now: Instant) -> Restart {
        Restart {
            old_bytes,
            began: now,
            arrived: (0.0, now),
        }
    }

    /// Returns the window that has been proven. What was sent before the pause proves nothing.
    pub(super) fn on_arrived(&mut self, bytes: u64, sent_at: Instant, now: Instant) -> u64 {
        let (had, at) = self.arrived;
        let bytes = bytes * u64::from(sent_at >= self.began);
        self.arrived = (had * left(at, PROOF_FADES, now) + bytes as f64, at.max(now));
        let proven = self.arrived.0 * CARRIED_IN.div_duration_f64(PROOF_FADES);
        self.old_bytes.min(proven as u64)
    }
}
