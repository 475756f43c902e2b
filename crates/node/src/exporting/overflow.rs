//! When the old values of peers that keep reading outgrow their room, floods wait (I9).
//!
//! Such a peer may be behind only because routes come and go faster than we can send them. Shedding its
//! old values would make it pay for that. So the node answers no [marker](crate::pacing) until half of the
//! room is free again: floods run out of credit, small changes go on, and the peers catch up.
//! Peers that are behind because their own windows or links are full are not waited for. They count as stalled from then on.

use std::time::{Duration, Instant};

const RECENT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Overflow {
    stops_floods: bool,
    last_at: Option<Instant>,
}

impl Overflow {
    pub(super) fn review(&mut self, bytes: usize, room_bytes: usize, now: Instant) {
        self.stops_floods = bytes > room_bytes || self.stops_floods && bytes > room_bytes / 2;
        if self.stops_floods {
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

    pub(super) fn is_recent(&self, now: Instant) -> bool {
        self.last_at.is_some_and(|at| now < at + RECENT)
    }
}

#[test]
fn floods_wait_until_half_of_the_room_is_free_and_that_is_remembered_for_a_minute() {
    let (mut overflow, start) = (Overflow::default(), Instant::now());
    let states = [(0, 100), (1, 101), (20, 51), (21, 50), (79, 99), (80, 99)].map(|(s, bytes)| {
        let now = start + Duration::from_secs(s);
        overflow.review(bytes, 100, now);
        [overflow.stops_floods(), overflow.is_recent(now)].map(u8::from)
    });
    assert_eq!(states, [[0, 0], [1, 1], [1, 1], [0, 1], [0, 1], [0, 0]]);
}
