//! Lulls: how [pacing](crate::pacing) tells a queue from a trip that is long anyway.
//!
//! A marker waits for the slowest node, and a pass costs a packet for every session however few routes
//! it has. So a trip can outlast a tick with no queue at all, and less credit would then only starve
//! the flood. No producer can see that by itself, as the queue may be another's. A node with a starved
//! producer therefore has all floods in the cluster slow to a trickle, times its markers, and tells
//! every node how long a trip may take from then on.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use cluster::NodeId;
use serde::{Deserialize, Serialize};

use crate::clock::TICK;
use crate::pacing::{Marker, Passed, TRICKLE_SHARE, Trips};

/// Lulls are so many ticks apart, and what one has found holds for twice as long.
const APART_TICKS: u32 = 60;
/// Between far sites they are so many trips apart, as each costs five, and credit grows only in the rest.
const APART_TRIPS: u32 = 24;

/// A lull lasts for so many markers, one after the other. The first goes with the call, the second
/// follows all that was fed before the other nodes heard it, and the rest are timed.
const MARKERS: u8 = 4;
const UNTIMED_MARKERS: u8 = 2;

/// A flood may queue for so many ticks at most, unless the links alone take longer.
const MOST_QUEUE_TICKS: u32 = 4;

/// What the node that calls a lull says to all.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Lull {
    Begins,
    Ends { span: Duration },
}

#[derive(Default)]
pub(crate) struct Lulls {
    /// The nodes whose lulls go on.
    callers: BTreeSet<NodeId>,
    ours: Option<Called>,
    /// How long the last one said that a trip may take, and the first step after it.
    span: Option<Duration>,
    ended_at: Option<Instant>,
}

struct Called {
    passed: u8,
    awaited: Option<(Marker, Instant)>,
    longest_trip: Duration,
    /// The last marker that the node has sent, and when any was last on its way.
    last: Marker,
    busy_at: Instant,
}

impl Lulls {
    /// Forgets the lulls of nodes whose channels have ended. The end of our own tenure ends all.
    pub(crate) fn follow(&mut self, me: NodeId, goes_on: impl Fn(NodeId) -> bool) {
        self.callers.retain(|&node| goes_on(node) && goes_on(me));
        self.ours.take_if(|_| !goes_on(me));
    }

    pub(crate) fn handle(&mut self, from: NodeId, lull: Lull) {
        match lull {
            Lull::Begins => _ = self.callers.insert(from),
            Lull::Ends { span } => {
                self.callers.remove(&from);
                (self.span, self.ended_at) = (Some(span), None);
            }
        }
    }

    pub(crate) fn trips(&self) -> Trips {
        match self.span {
            _ if self.ours.is_some() || !self.callers.is_empty() => Trips::InLull,
            Some(span) => Trips::MayTake(span),
            None => Trips::Unmeasured,
        }
    }

    /// Calls a lull if one `is_wanted`, or ends ours. Returns what all must be told.
    pub(crate) fn step(&mut self, is_wanted: bool, passed: Passed, now: Instant) -> Option<Lull> {
        let age = (self.span).map(|_| now - *self.ended_at.get_or_insert(now));
        let apart = (TICK * APART_TICKS).max(passed.distance() * APART_TRIPS);
        self.span.take_if(|_| age >= Some(2 * apart));
        let Some(ours) = &mut self.ours else {
            let is_due = age.is_none_or(|age| age >= apart);
            self.ours = (is_wanted && is_due && self.callers.is_empty()).then_some(Called {
                passed: 0,
                awaited: None,
                last: passed.marker,
                busy_at: now,
                longest_trip: Duration::ZERO,
            });
            return self.ours.as_ref().map(|_| Lull::Begins);
        };
        if let Some((_, sent_at)) = ours.awaited.take_if(|it| it.0 <= passed.marker) {
            if ours.passed >= UNTIMED_MARKERS {
                ours.longest_trip = ours.longest_trip.max(now - sent_at);
            }
            (ours.passed, ours.busy_at) = (ours.passed + 1, now);
        }
        if passed.marker < ours.last {
            ours.busy_at = now;
        }
        if ours.passed < MARKERS && now < ours.busy_at + passed.distance() + 2 * TICK {
            return None;
        }
        let span = match ours.passed > UNTIMED_MARKERS {
            true => span_for(ours.longest_trip, passed.distance()),
            // This node's floods ended too soon, but others may go on.
            false => self.span.unwrap_or_default() / 2,
        };
        (self.ours, self.span, self.ended_at) = (None, Some(span), None);
        Some(Lull::Ends { span })
    }

    /// Only a producer's markers will do. One with no routes before it waits for no pass.
    pub(crate) fn note_marker(&mut self, marker: Marker, now: Instant) {
        if let Some(ours) = &mut self.ours {
            ours.last = marker;
            ours.awaited.get_or_insert((marker, now));
        }
    }
}

/// Most of a trip is then the flood's own work. Routes that are merely costly get no longer a queue
/// from this than the least credit gives them.
fn span_for(trip: Duration, distance: Duration) -> Duration {
    // Distance keeps no node busy. But what looks like a little of it is mostly busy threads.
    let busy = match distance > TICK {
        true => trip.saturating_sub(distance),
        false => trip,
    };
    let queue = (busy * (TRICKLE_SHARE / 2 - 1)).min(TICK * MOST_QUEUE_TICKS);
    // Credit grows by the share of a trip that is to spare, so a far flood needs more than a fixed time.
    trip + queue.max(trip.min(distance))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lull_ends_with_its_callers_tenure_or_with_the_flood() {
        let ([me, other], now) = (["a", "b"].map(NodeId::of), Instant::now());
        let mut lulls = Lulls::default();
        lulls.handle(other, Lull::Begins);
        lulls.follow(me, |_| true);
        assert_eq!(lulls.trips(), Trips::InLull);
        lulls.follow(me, |node| node != other);
        assert_eq!(lulls.trips(), Trips::Unmeasured);

        let passed = Passed::near(Marker::default());
        assert!(matches!(lulls.step(true, passed, now), Some(Lull::Begins)));
        let end = lulls.step(false, passed, now + 2 * TICK);
        assert!(matches!(end, Some(Lull::Ends { .. })));
        assert_ne!(lulls.trips(), Trips::InLull);
    }
}
