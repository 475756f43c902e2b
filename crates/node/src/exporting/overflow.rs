//! When the old values of peers that keep reading outgrow their room, floods wait (I9).
//!
//! Such a peer may be behind only because routes come and go faster than we can send them. Shedding its
//! old values would make it pay for that. So the node answers no [marker](crate::pacing) until half of the
//! room is free again: floods run out of credit, small changes go on, and the peers catch up.

use std::time::{Duration, Instant};

/// Peers that have not caught up after so long without floods are slow by themselves.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Overflow {
    since: Option<Instant>,
}

impl Overflow {
    pub(super) fn review(&mut self, bytes: usize, room_bytes: usize, now: Instant) {
        if bytes <= room_bytes / 2 {
            self.since = None;
        } else if bytes > room_bytes && self.since.is_none() {
            self.since = Some(now);
            tracing::warn!(
                "large changes wait, as the routes that lagging peers still hold fill the memory \
                 budget; raise `memory.budget_mib`"
            );
        }
    }

    pub(super) fn stops_floods(&self) -> bool {
        self.since.is_some()
    }

    /// Whether the peers that are furthest behind now count as stalled.
    pub(super) fn is_overdue(&self, now: Instant) -> bool {
        self.since.is_some_and(|since| since + LONGEST_WAIT <= now)
    }
}

#[test]
fn floods_wait_until_half_of_the_room_is_free_and_readers_pay_only_after_a_while() {
    let (mut overflow, start) = (Overflow::default(), Instant::now());
    let states = [(0, 100), (1, 101), (20, 51), (21, 51), (22, 50), (23, 101)].map(|(s, bytes)| {
        let now = start + Duration::from_secs(s);
        overflow.review(bytes, 100, now);
        [overflow.stops_floods(), overflow.is_overdue(now)].map(u8::from)
    });
    assert_eq!(states, [[0, 0], [1, 0], [1, 0], [1, 1], [0, 0], [1, 0]]);
}
