//! How much a session is offered at once (I9).
//!
//! Peers that are behind hold different views, so each may get chunks of its own, and every copy of its
//! session keeps those until it has read them. So a slow reader is offered what it reads in half a second,
//! or its even share of the budget if that is more.

use std::time::{Duration, Instant};

use crate::budget::Budget;

/// Smaller offers would spend most of their time in the journal.
const LEAST_BYTES: usize = 32 << 10;
const READ_WITHIN: Duration = Duration::from_millis(500);
/// Shares are reckoned for at least so many sessions, or the first to connect would take all.
const LEAST_SESSIONS: usize = 64;

/// What each of a node's sessions may be offered, however slowly its peer reads.
pub(super) fn share_bytes(budget: &Budget, sessions: usize) -> usize {
    budget.slow_output_bytes() / sessions.max(LEAST_SESSIONS)
}

pub(super) struct OfferSize {
    /// What the peer is thought to read in time.
    bytes: usize,
    /// The last offer, until the session asks again, which it does when TCP has sent nearly all of that.
    last: Option<(usize, Instant)>,
}

impl OfferSize {
    /// That of a session which is new on this node.
    pub(super) fn new(is_level: bool) -> OfferSize {
        let bytes = if is_level { usize::MAX } else { 0 };
        OfferSize { bytes, last: None }
    }

    pub(super) fn note_offer(&mut self, bytes: usize, now: Instant) {
        self.last = Some((bytes, now));
    }

    /// The size for a session that asks now.
    pub(super) fn next(&mut self, is_level: bool, share_bytes: usize, now: Instant) -> usize {
        match self.last.take().map(|(bytes, at)| (bytes, now - at)) {
            Some((bytes, took)) if took > READ_WITHIN / 2 => {
                self.bytes = (bytes as f64 * READ_WITHIN.div_duration_f64(took)) as usize;
            }
            // Peers that keep up share their chunks, which a cut for one of them would end.
            Some((bytes, _)) if is_level && bytes < LEAST_BYTES / 2 => self.bytes = usize::MAX,
            // The first bytes only fill the peer's buffer, so it grows by steps.
            Some((bytes, _)) => self.bytes = self.bytes.max(2 * bytes),
            None => {}
        }
        self.bytes.max(share_bytes).max(LEAST_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The KiB that a peer with a backlog is offered, if it reads so many a second.
    fn sizes(kib_per_s: f64, share_kib: usize) -> Vec<usize> {
        let (mut size, mut now) = (OfferSize::new(false), Instant::now());
        let offer = |_| {
            let kib = size.next(false, share_kib << 10, now) >> 10;
            size.note_offer(kib << 10, now);
            now += Duration::from_secs_f64(kib as f64 / kib_per_s);
            kib
        };
        (0..5).map(offer).collect()
    }

    #[test]
    fn a_fast_reader_soon_gets_long_offers_and_a_slow_one_only_if_there_is_room() {
        assert_eq!(sizes(50_000.0, 1), [32, 64, 128, 256, 512]);
        assert_eq!(sizes(100.0, 1), [32, 50, 50, 50, 50]);
        assert_eq!(sizes(100.0, 1024), [1024; 5]);
    }
}
