//! When the old values of peers that keep reading outgrow their room, floods wait (I9).
//!
//! Such a peer may be behind only because routes come and go faster than we can send them. Shedding its
//! old values would make it pay for that. So the node holds [pacing tokens](crate::flow::pacing) back until half of the
//! room is free again: floods run out of credit, small changes go on, and the peers catch up.
//! The least credit still adds thousands of routes a second for each peer, so those that announce a table are paused as well.
//! Peers that are behind because their own windows or links are full are not waited for. They count as stalled from then on.

use std::time::{Duration, Instant};

const RECENT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Overflow {
    is_full: bool,
    stops_floods: bool,
    is_near: bool,
    last_at: Option<Instant>,
}

impl Overflow {
    /// A joiner must fetch all those values before it counts as a standby, so floods wait sooner while the cluster has one:
    /// from a quarter of the room on, or from `joiner_bytes` if those are less.
    pub(super) fn review(
        &mut self,
        bytes: usize,
        room_bytes: usize,
        joiner_bytes: Option<usize>,
        now: Instant,
    ) {
        let exceeds = |room_bytes, did| bytes > room_bytes || did && bytes > room_bytes / 2;
        self.is_full = exceeds(room_bytes, self.is_full);
        let delays_joiners = |it: usize| exceeds(it.min(room_bytes / 4), self.stops_floods);
        self.stops_floods = self.is_full || joiner_bytes.is_some_and(delays_joiners);
        self.is_near = 2 * bytes > joiner_bytes.map_or(room_bytes, |it| it.min(room_bytes / 4));
        if self.is_full {
            if !self.is_recent(now) {
                tracing::warn!(
                    "large changes wait, as the routes that lagging peers still hold fill the \
                     memory budget; raise `memory.budget_mib`"
                );
            }
            self.last_at = Some(now);
        }
    }

    pub(super) fn stops_floods(&self) -> bool {
        self.stops_floods
    }

    /// Whether old values take half of what would stop floods.
    pub(super) fn is_near(&self) -> bool {
        self.is_near
    }

    pub(super) fn is_recent(&self, now: Instant) -> bool {
        self.last_at.is_some_and(|at| now < at + RECENT)
    }
}

#[test]
fn floods_wait_until_half_of_the_room_is_free_and_that_is_remembered_for_a_minute() {
    let (mut overflow, start) = (Overflow::default(), Instant::now());
    let states = [(0, 100), (1, 101), (20, 51), (21, 50), (79, 99), (80, 99)].map(|(s, bytes)| {
        let now = start + Duration::from_secs(s);
        overflow.review(bytes, 100, None, now);
        [overflow.stops_floods(), overflow.is_recent(now)].map(u8::from)
    });
    assert_eq!(states, [[0, 0], [1, 1], [1, 1], [0, 1], [0, 1], [0, 0]]);
}

#[test]
fn a_joiner_stops_floods_sooner_and_has_no_reader_shed() {
    let (mut overflow, now) = (Overflow::default(), Instant::now());
    for (bytes, has_joiners, stops) in [
        (25, true, false),
        (26, true, true),
        (99, true, true),
        (99, false, false),
    ] {
        overflow.review(bytes, 100, has_joiners.then_some(100), now);
        assert_eq!(
            (overflow.stops_floods(), overflow.is_recent(now)),
            (stops, false)
        );
    }
}

/// Bug 497. By then routes have grown so far that the copies take a minute.
#[test]
fn a_joiner_does_not_wait_until_a_quarter_of_a_large_room_is_full() {
    let mut overflow = Overflow::default();
    overflow.review(6, 100, Some(5), Instant::now());
    assert!(overflow.stops_floods());
}
