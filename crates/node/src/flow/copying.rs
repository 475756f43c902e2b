//! How much of a background copy may be on its way: of a slot to its joiner, or of a shard to its next standby.
//!
//! A copy shares its channels and its threads with live routes, and a link's credit is megabytes. So the
//! window is counted up to the stage that stores the routes, and a busy receiver slows the copy.
//!
//! A copy also takes processors from stages that it never passes. So it pauses while routes are late on the node
//! that drives it, by as much as they are late. It gives way less and less, as redundancy must return in bounded time.

use std::time::{Duration, Instant};

/// A few milliseconds of import.
const LEAST_WINDOW_BYTES: usize = 64 << 10;
/// Distance slows no copy below this.
const LEAST_BYTES_PER_S: f64 = 4e6;

pub(crate) fn window_bytes(round_trip: Duration) -> usize {
    LEAST_WINDOW_BYTES + (round_trip.as_secs_f64() * LEAST_BYTES_PER_S) as usize
}

/// Routes that take no longer through a node than this, and their round trips, are not late.
const TIMELY: Duration = Duration::from_millis(30);
/// They cross the network so often between a pacing token's arrival and its answer: the log, and the journal of output.
const ROUND_TRIPS: u32 = 3;
/// Without another pacing token for this long, routes are few.
const LATE_FOR: Duration = Duration::from_millis(500);
/// Copies pause once for so many bytes, and no longer than this.
const PAUSE_BYTES: f64 = (128 << 10) as f64;
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// Pauses halve whenever copies have gone on for this long.
const PATIENCE: Duration = Duration::from_secs(15);
/// A copy that follows the last within this time goes on where that one has left off.
const SPELL_GAP: Duration = Duration::from_secs(5);

/// How much longer routes have lately taken through this node than they need.
#[derive(Default)]
pub(crate) struct Lateness(Option<(Duration, Instant)>);

impl Lateness {
    /// Some routes have been decided and exported, which `took` so long.
    pub(crate) fn note_trip(&mut self, took: Duration, round_trip: Duration, now: Instant) {
        self.0 = Some((took.saturating_sub(TIMELY + round_trip * ROUND_TRIPS), now));
    }

    pub(crate) fn at(&self, now: Instant) -> Duration {
        let recent = self.0.filter(|&(_, at)| now < at + LATE_FOR);
        recent.map_or(Duration::ZERO, |(lateness, _)| lateness)
    }
}

/// The pauses of all the copies that one thread drives.
#[derive(Default)]
pub(crate) struct Pauses {
    pub(crate) lateness: Duration,
    /// When these copies began, and when their last pause ends.
    spell: Option<(Instant, Instant)>,
}

impl Pauses {
    /// When the present pause ends, if there is one.
    pub(crate) fn end(&self, now: Instant) -> Option<Instant> {
        Some(self.spell?.1).filter(|&end| now < end)
    }

    pub(crate) fn note_bytes(&mut self, bytes: usize, now: Instant) {
        let spell = self.spell.filter(|&(_, end)| now < end + SPELL_GAP);
        let (began, end) = spell.unwrap_or((now, now));
        let share = bytes as f64 / PAUSE_BYTES * (-(now - began).div_duration_f64(PATIENCE)).exp2();
        let pause = self.lateness.min(LONGEST_PAUSE).mul_f64(share);
        self.spell = Some((began, end.max(now) + pause));
    }
}

#[test]
fn a_copy_pauses_only_while_routes_are_late_and_ends_within_minutes_however_late_they_are() {
    let paused_s = |mib: usize, took_ms, round_trip_ms| {
        let (start, mut lateness) = (Instant::now(), Lateness::default());
        let [took, round_trip] = [took_ms, round_trip_ms].map(Duration::from_millis);
        let (mut pauses, mut now) = (Pauses::default(), start);
        for _ in 0..mib * 32 {
            lateness.note_trip(took, round_trip, now);
            pauses.lateness = lateness.at(now);
            pauses.note_bytes(32 << 10, now);
            now = pauses.end(now).unwrap_or(now);
        }
        assert!(lateness.at(now + LATE_FOR).is_zero());
        (now - start).as_secs()
    };
    assert_eq!([paused_s(1000, 25, 0), paused_s(1000, 90, 20)], [0, 0]);
    assert_eq!([paused_s(10, 50, 0), paused_s(10, 200, 0)], [1, 6]);
    assert!(paused_s(1000, 9000, 0) < 90);
}
