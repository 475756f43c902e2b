//! How long the peer may take to send a lost segment again.
//!
//! Its retransmission timeout follows the round trips that it measures (RFC 6298), and those include the
//! time for which we held its bytes unacknowledged. Until that timeout, a gap says nothing of the peer or its path.

use std::time::{Duration, Instant};

/// The timeout that follows from a round trip is three times as long at most. One more is the margin.
const TIMEOUTS_PER_DELAY: u32 = 4;

#[derive(Debug, Default)]
pub(crate) struct PeerTimer {
    /// The input that is being timed: when it came, and where it ends.
    timed: Option<(Instant, u64)>,
    /// The longest delay of late. Like the peer's estimate, it falls only with further samples.
    delay: Duration,
}

impl PeerTimer {
    /// The input up to `offset` has come, and some of it waits for its commit.
    pub(crate) fn on_input(&mut self, offset: u64, now: Instant) {
        self.timed.get_or_insert((now, offset));
    }

    /// The peer is about to hear that the input up to `offset` has committed.
    pub(crate) fn on_ack(&mut self, offset: u64, now: Instant) {
        if let Some((since, _)) = self.timed.take_if(|it| it.1 <= offset) {
            self.delay = (self.delay * 7 / 8).max(now.saturating_duration_since(since));
        }
    }

    /// What our late ACKs may have added to its timeout.
    pub(crate) fn lateness(&self) -> Duration {
        self.delay * TIMEOUTS_PER_DELAY
    }
}
