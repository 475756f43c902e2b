//! How much a session is offered at once (I9).
//!
//! Peers that are behind hold different views, so each may get chunks of its own, and every copy of its
//! session keeps those until it has read them. So a slow reader is offered what it reads in half a second,
//! or its even share of the budget if that is more.
//!
//! No change can overtake an offer. So the share sets only the length of a step once a peer's own pace is known.

use std::time::{Duration, Instant};

use crate::budget::Budget;

/// Smaller offers would spend most of their time in the journal.
const LEAST_BYTES: usize = 32 << 10;
const READ_WITHIN: Duration = Duration::from_millis(500);
/// A peer that reads nothing may take this much as quickly as any, into a receive buffer of the usual size.
const BUFFERED_BYTES: usize = 256 << 10;
/// Shares are reckoned for at least so many sessions, or the first to connect would take all.
const LEAST_SESSIONS: usize = 64;

/// A peer whose window has held its output up for so long reads no faster than it is offered.
const STEADY_AFTER: Duration = Duration::from_secs(2);
/// A receiver opens its window in large jumps, so its pace is taken over about so long.
const PACE_MEMORY: Duration = Duration::from_secs(4);
/// A page of a full table makes about so much.
const USUAL_STEP_BYTES: usize = 64 << 10;

/// In one room an offer ends once it has this much: enough to keep TCP busy for a trip through the journal.
const NEAR_BYTES: usize = 512 << 10;
/// A session has one offer in its journal at a time. So between sites an offer is what this rate sends
/// in a round trip, up to [`FAR_BYTES`].
const FAR_BYTES_PER_S: f64 = 100e6;
const FAR_BYTES: usize = 2 << 20;

/// About the length of one of export's steps. A shorter round trip is not worth waiting for the next.
const STEP: Duration = Duration::from_millis(5);

/// The bounds on each offer of one node.
#[derive(Clone, Copy)]
pub(super) struct OfferLimits {
    /// What a session may be offered, however slowly its peer reads. It asks before the end of one
    /// offer has been sent, which keeps that chunk too, so it must have room for two.
    pub(super) share_bytes: usize,
    /// An offer ends once it has this much, however fast the peer reads.
    pub(super) most_bytes: usize,
    /// One that a step's end has cut short goes on in the next steps for so long.
    pub(super) patience: Duration,
}

impl OfferLimits {
    /// The standbys are up to `round_trip` away.
    pub(super) fn new(budget: &Budget, sessions: usize, round_trip: Duration) -> OfferLimits {
        let share_bytes = budget.slow_output_bytes() / sessions.max(LEAST_SESSIONS) / 2;
        let far_bytes = (round_trip.as_secs_f64() * FAR_BYTES_PER_S) as usize;
        OfferLimits {
            share_bytes,
            most_bytes: far_bytes.min(share_bytes).clamp(NEAR_BYTES, FAR_BYTES),
            patience: round_trip.saturating_sub(STEP),
        }
    }
}

pub(super) struct OfferSize {
    /// What the peer is thought to read in time.
    bytes: usize,
    /// All its offers together.
    total_bytes: usize,
    /// The last offer, until the session asks again, which it does when TCP has sent nearly all of that.
    last: Option<(usize, Instant)>,
    /// The bytes of its latest offers and the seconds that they took, while its window holds them up.
    steady: Option<(f64, f64)>,
}

impl OfferSize {
    /// That of a session which is new on this node.
    pub(super) fn new(is_level: bool) -> OfferSize {
        let bytes = if is_level { usize::MAX } else { 0 };
        OfferSize {
            bytes,
            total_bytes: 0,
            last: None,
            steady: None,
        }
    }

    pub(super) fn note_offer(&mut self, bytes: usize, now: Instant) {
        self.total_bytes += bytes;
        self.last = Some((bytes, now));
    }

    /// A session asks for more, and its output has lately been `backed_up_for` so long.
    pub(super) fn note_want(&mut self, backed_up_for: Duration, now: Instant) {
        if backed_up_for < STEADY_AFTER {
            self.steady = None;
        } else if let Some((bytes, at)) = self.last {
            let (old_bytes, old_s) = self.steady.unwrap_or_default();
            let kept = (-(now - at).div_duration_f64(PACE_MEMORY)).exp();
            let took_s = (now - at).as_secs_f64();
            self.steady = Some((old_bytes * kept + bytes as f64, old_s * kept + took_s));
        }
    }

    /// What a peer that sets its own pace reads in time. An offer ends once it has this much.
    pub(super) fn steady_bytes(&self) -> Option<usize> {
        let (bytes, seconds) = self.steady?;
        let in_time = READ_WITHIN.as_secs_f64();
        (seconds >= in_time).then(|| ((bytes * in_time / seconds) as usize).max(LEAST_BYTES / 2))
    }

    pub(super) fn wants_short_steps(&self) -> bool {
        (self.steady_bytes()).is_some_and(|bytes| bytes < USUAL_STEP_BYTES)
    }

    /// The size for a session that asks now.
    pub(super) fn next(&mut self, is_level: bool, share_bytes: usize, now: Instant) -> usize {
        match self.last.take().map(|(bytes, at)| (bytes, now - at)) {
            Some((bytes, took)) if took > READ_WITHIN / 2 => {
                self.bytes = (bytes as f64 * READ_WITHIN.div_duration_f64(took)) as usize;
            }
            // Peers that keep up share their chunks, which a cut for one of them would end.
            Some((bytes, _)) if is_level && bytes < LEAST_BYTES / 2 => self.bytes = usize::MAX,
            // An offer of whole steps may fill only half of its size, so doubling that might not raise the size.
            Some((bytes, _)) => {
                let read_bytes = self.total_bytes.saturating_sub(BUFFERED_BYTES);
                self.bytes = self.bytes.max(read_bytes.min(3 * bytes));
            }
            None => {}
        }
        self.bytes.max(share_bytes).max(LEAST_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The KiB that a peer with a backlog is offered, if it reads so many a second.
    fn sizes(kib_per_s: f64, share_kib: usize) -> impl Iterator<Item = usize> {
        let (mut size, mut now) = (OfferSize::new(false), Instant::now());
        let offer = move || {
            let kib = size.next(false, share_kib << 10, now) >> 10;
            size.note_offer(kib << 10, now);
            now += Duration::from_secs_f64(kib as f64 / kib_per_s);
            kib
        };
        std::iter::repeat_with(offer)
    }

    #[test]
    fn distance_lengthens_an_offer_only_within_its_share_of_the_budget() {
        let config = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";
        let budget = Budget::new(&config::Config::parse(config).unwrap(), 16 << 30);
        let most_bytes = |sessions, ms| {
            OfferLimits::new(&budget, sessions, Duration::from_millis(ms)).most_bytes
        };
        assert_eq!(most_bytes(100, 1), NEAR_BYTES);
        assert_eq!(most_bytes(100, 10), 1_000_000);
        assert_eq!(most_bytes(100, 100), FAR_BYTES);
        assert_eq!(most_bytes(5000, 100), NEAR_BYTES);
    }

    #[test]
    fn a_fast_reader_soon_gets_long_offers_and_a_slow_one_only_if_there_is_room() {
        let fast = Vec::from_iter(
            sizes(50_000.0, 1)
                .skip(BUFFERED_BYTES / LEAST_BYTES)
                .take(6),
        );
        assert_eq!(fast, [32, 32, 64, 128, 256, 512]);
        assert!(sizes(100.0, 1).take(5).eq([32, 50, 50, 50, 50]));
        assert!(sizes(100.0, 1024).take(5).eq([1024; 5]));
    }

    #[test]
    fn a_steady_reader_has_its_pace_taken_across_the_jumps_of_its_window() {
        let (mut size, mut now) = (OfferSize::new(true), Instant::now());
        // Every second offer fits the window at once.
        for took_ms in [1280, 0].repeat(10) {
            size.note_offer(32_000, now);
            now += Duration::from_millis(took_ms);
            size.note_want(STEADY_AFTER, now);
        }
        assert!((24_000..26_000).contains(&size.steady_bytes().unwrap()));
        assert!(size.wants_short_steps());
        size.note_want(STEADY_AFTER / 2, now);
        assert_eq!(size.steady_bytes(), None);
    }

    /// Bug 742.
    #[test]
    fn peers_that_only_fill_their_receive_buffers_keep_no_more_than_the_budget_has_for_them() {
        const SESSIONS: usize = 64;
        let config = config::Config::parse(crate::sessions::session::tests::CONFIG).unwrap();
        let budget = Budget::new(&config, 0);
        for buffer_kib in 0..=256 {
            let limits = OfferLimits::new(&budget, SESSIONS, Duration::ZERO);
            let mut offers = sizes(50_000.0, limits.share_bytes >> 10);
            let (mut offered_kib, mut kept) = (0, [0; 2]);
            while offered_kib <= buffer_kib {
                kept = [kept[1], offers.next().unwrap()];
                offered_kib += kept[1];
            }
            assert!((SESSIONS * (kept[0] + kept[1])) << 10 <= budget.slow_output_bytes());
        }
    }
}
