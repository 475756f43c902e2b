//! When ticks and steps may pass a session by, and how its slot tells that it has changed.

use std::mem::Discriminant;
use std::time::{Duration, Instant};

use bgp::Family::LinkState;
use cluster::Content;
use rib::{SessionId, Weight};

use super::timers::Timer;
use super::{Replica, Session};
use crate::clock::TICK;
use crate::messages::Reading;
use crate::messages::stream::Place;
use crate::sessions::journal::Phase;

/// With the wait for the next tick, this is still too short for timers to take it for a pause.
const LONGEST_DELAY: Duration = TICK.saturating_mul(3);

/// All that a slot's summary may depend on, besides what the peer holds.
#[derive(PartialEq)]
pub(crate) struct Digest {
    ids: [SessionId; 2],
    phase: Discriminant<Phase>,
    weight: Weight,
    /// Whether it has any routes, any of BGP-LS, and all of those.
    has_routes: [bool; 3],
    /// Its input and its output, rounded so that a KEEPALIVE is no change.
    buffered_kib: [u64; 2],
    /// The address of the oldest chunk that it keeps, unless that is a KEEPALIVE.
    first_chunk: Option<usize>,
    reading: Reading,
    place: Option<Place>,
    bfd_patience: Option<Duration>,
    owned: Option<Owned>,
}

/// What only the owner knows.
#[derive(PartialEq)]
struct Owned {
    /// Whether it is agreed, established, routing and connected, as proposed.
    state: [bool; 4],
    content: Content,
    is_answered: bool,
    has_delivered: bool,
}

impl Replica {
    pub(crate) fn digest(&self) -> Digest {
        Digest {
            ids: [self.id, self.source()],
            phase: std::mem::discriminant(&self.phase),
            weight: self.routes.weight(),
            has_routes: [
                self.routes.live_len() > 0,
                self.routes.live_len_of(LinkState) > 0,
                self.staleness.whole.contains(LinkState),
            ],
            buffered_kib: [self.input_bytes() as u64, self.written - self.acked].map(|it| it >> 10),
            first_chunk: (self.unacked().next())
                .filter(|it| it.end as usize > bgp::KEEPALIVE.len())
                .map(|it| it.chunk.address()),
            reading: self.reading,
            place: self.place,
            bfd_patience: self.bfd_patience(),
            owned: None,
        }
    }

    fn is_idle(&self) -> bool {
        self.reading == Reading::Prompt && !self.is_unparsed && !self.phase.is_closing()
    }

    /// Returns whether it has, which it does if ticks have nothing to do for a copy but to count its time.
    pub(crate) fn fall_asleep(&mut self, last_tick: Option<Instant>) -> bool {
        if self.is_idle() {
            self.asleep_since = self.asleep_since.or(last_tick);
        }
        self.is_idle() && last_tick.is_some()
    }

    /// Counts the ticks that have passed a copy by. None of them was a pause.
    pub(crate) fn count_sleep(&mut self, last_tick: Option<Instant>) {
        if let Some((since, last_tick)) = self.asleep_since.take().zip(last_tick) {
            (self.clocks).pass_unpaused(last_tick.saturating_duration_since(since));
        }
    }
}

impl Session {
    pub(crate) fn digest(&self) -> Digest {
        let Session { fsm, transport, .. } = self;
        Digest {
            owned: Some(Owned {
                state: [
                    fsm.agreement().is_some(),
                    fsm.established().is_some(),
                    fsm.is_routing(),
                    fsm.has_connection(),
                ],
                content: self.content(),
                is_answered: transport.is_answered(),
                has_delivered: transport.delivered_at().is_some(),
            }),
            ..self.replica.digest()
        }
    }

    /// Whether it needs neither a tick nor a step until something happens to it, or until [`Self::poll_timeout`].
    pub(crate) fn is_idle(&self, now: Instant) -> bool {
        self.poll_timeout().is_none_or(|at| at > now)
            && self.transport.tcp.deadline().is_none()
            && !self.transport.is_in_line()
            && self.is_at_rest()
            && self.is_untroubled(now)
    }

    /// Until when ticks may pass it by, now that a step has found it at rest. None if its next is needed.
    pub(crate) fn put_off_tick(&mut self, now: Instant) -> Option<Instant> {
        let Session { transport, fsm, .. } = &*self;
        let sample = transport.sample(&self.replica, fsm, now);
        let is_routine = sample.is_at_rest()
            && !sample.is_backed_up
            && transport.is_at_rest()
            && self.reading.is_at_rest()
            && self.is_untroubled(now);
        is_routine.then_some(())?;
        self.timers.note_output(&self.fsm, now);
        // A step sets the alarm for a deadline that is less than a tick away.
        let of_tcp = self
            .transport
            .tcp
            .deadline()
            .map(|at| at.checked_sub(TICK).unwrap_or(at));
        let timers = [Timer::Keepalive, Timer::Stale].map(|it| self.deadline(it));
        let all = timers.into_iter().chain([of_tcp]).flatten();
        Some(all.fold(now + LONGEST_DELAY, Ord::min))
    }

    /// Whatever polls a session for the passing of time must be named here.
    fn is_untroubled(&self, now: Instant) -> bool {
        self.fsm.established().is_some()
            && (self.open_want().is_some()
                || self.place().is_some()
                || self.transport.tcp.unsent() > 0)
            && self.transport.is_untroubled(now)
            && self.replica.is_idle()
            && self.unconfirmed_bytes() == 0
            && self.has_followed_memberships()
            && self.bfd.is_none()
            && self.peer.as_ref().is_some_and(|it| it.group.bfd.is_none())
            && !self.fsm.is_held
            && !self.transport.window.is_paused()
    }
}
