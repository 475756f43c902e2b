//! Whether a node that has lost one IP version is to announce the other, under `routed` steering (I15).
//!
//! The map has such a node as withdrawn, so it takes no part in [failovers](super::rack_failover). It withdraws
//! for one silent peer. But it may have been the only way in, so it comes back if two are silent without it.
//! A silence brings it back only once, and has it withdraw ever more rarely. So neither peers that are dead
//! nor one that pretends can keep its route flapping. Nor can a minority: returns that follow each other
//! take ever more peers, up to most of them. A limit in time would let a few use up the return that all need.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::anycast::CONVERGENCE;
use super::failover::REST;
use super::rack_failover::{BACKOFF_DECAY, REPORT_LASTS};

/// By then a peer that the withdrawal has helped has been heard.
const SHORTEST_WITHDRAWAL: Duration = CONVERGENCE.saturating_add(REST);
/// After so many returns the next takes twice as many peers. One is forgotten in each [`BACKOFF_DECAY`].
const RETURNS_PER_DOUBLING: u32 = 3;

struct Silence {
    since: Instant,
    reported_at: Instant,
    /// It has outlasted a withdrawal, and must be twice as old before it has another.
    waits_until: Instant,
    has_outlasted_return: bool,
}

/// For one IP version.
#[derive(Default)]
pub(super) struct HalfRack {
    silences: BTreeMap<IpAddr, Silence>,
    /// Until when no report counts, as the route has just changed.
    rests_until: Option<Instant>,
    /// When all returns will have been forgotten.
    forgets_at: Option<Instant>,
}

impl HalfRack {
    /// How many silent peers bring the route back, although they are a minority.
    fn quorum(&self, now: Instant) -> usize {
        let debt = (self.forgets_at).map_or(Duration::ZERO, |at| at.saturating_duration_since(now));
        let returns = debt.div_duration_f64(BACKOFF_DECAY).ceil() as u32;
        2usize.saturating_pow(1 + returns / RETURNS_PER_DOUBLING)
    }

    /// Takes in how many `peers` there are and whether the route `is_withdrawn`. Returns whether it is to be.
    pub(super) fn handle_silent(
        &mut self,
        peer: IpAddr,
        peers: usize,
        is_withdrawn: bool,
        now: Instant,
    ) -> bool {
        let silence = self.silences.entry(peer).or_insert(Silence {
            since: now,
            reported_at: now,
            waits_until: now,
            has_outlasted_return: false,
        });
        silence.reported_at = now;
        if self.rests_until > Some(now) {
            return is_withdrawn;
        }
        if is_withdrawn {
            let misses_it = |it: &&Silence| {
                !it.has_outlasted_return && Some(it.reported_at) >= self.rests_until
            };
            let missing = self.silences.values().filter(misses_it).count();
            if missing >= self.quorum(now) {
                self.forgets_at =
                    Some(self.forgets_at.map_or(now, |at| at.max(now)) + BACKOFF_DECAY);
            } else if missing <= (peers / 2).max(1) {
                return true;
            }
            (self.silences.values_mut()).for_each(|it| it.has_outlasted_return = true);
            self.rests_until = Some(now + REST);
        } else {
            if now < silence.waits_until {
                return false;
            }
            (self.silences.values_mut()).for_each(|it| it.waits_until = now + (now - it.since));
            self.rests_until = Some(now + SHORTEST_WITHDRAWAL);
        }
        !is_withdrawn
    }

    pub(super) fn handle_answered(&mut self, peer: IpAddr) {
        self.silences.remove(&peer);
    }

    pub(super) fn tick(&mut self, now: Instant) {
        (self.silences).retain(|_, it| now < it.reported_at + REPORT_LASTS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::TICK;
    use crate::ingress::failover::FAILOVER;

    /// How often the route is withdrawn in 90 s, and whether it is in the end. `is_silent` takes a peer's
    /// number, and whether the route is withdrawn.
    fn flaps(is_silent: impl Fn(u8, bool) -> bool) -> (usize, bool) {
        let (mut rack, start) = (HalfRack::default(), Instant::now());
        let (mut flaps, mut is_withdrawn) = (0, false);
        for tick in 0..Duration::from_secs(90).div_duration_f64(TICK) as u32 {
            let (now, was_withdrawn) = (start + TICK * tick, is_withdrawn);
            for number in 0..5 {
                let peer = [10, 0, 0, number].into();
                match is_silent(number, was_withdrawn) {
                    true => is_withdrawn = rack.handle_silent(peer, 5, is_withdrawn, now),
                    false => rack.handle_answered(peer),
                }
            }
            rack.tick(now);
            flaps += usize::from(is_withdrawn && !was_withdrawn);
        }
        (flaps, is_withdrawn)
    }

    #[test]
    fn one_peer_cannot_bring_it_back_and_dead_ones_only_once() {
        assert_eq!(flaps(|peer, _| peer == 0), (1, true));
        assert_eq!(flaps(|_, is_withdrawn| !is_withdrawn), (1, true));
        assert_eq!(flaps(|_, _| true), (2, true));
    }

    #[test]
    fn a_dead_peer_takes_it_ever_more_rarely_from_those_that_need_it() {
        let result = flaps(|peer, is_withdrawn| peer == 0 || is_withdrawn);
        assert_eq!(result, (6, false));
    }

    /// How often so many `peers` of 300 that fall silent at each withdrawal have the route back.
    fn returns(rack: &mut HalfRack, peers: u8, start: Instant, time: Duration) -> usize {
        let peers = (0..peers).map(|number| IpAddr::from([10, 0, 0, number]));
        let mut returns = 0;
        for second in (0..time.as_secs()).step_by(5) {
            let now = start + Duration::from_secs(second);
            rack.handle_silent([10, 0, 0, 0].into(), 300, false, now);
            let now = now + SHORTEST_WITHDRAWAL;
            returns +=
                usize::from((peers.clone()).any(|it| !rack.handle_silent(it, 300, true, now)));
            peers.clone().for_each(|it| rack.handle_answered(it));
        }
        returns
    }

    #[test]
    fn pretenders_bring_it_back_rarely_and_leave_a_return_to_more_peers() {
        let (start, hour) = (Instant::now(), Duration::from_secs(3600));
        for (peers, expected) in [(2, 14), (100, 29)] {
            let mut rack = HalfRack::default();
            assert_eq!(returns(&mut rack, peers, start, hour), expected);
            assert_eq!(returns(&mut rack, 2 * peers, start + hour, FAILOVER), 1);
        }
    }

    #[test]
    fn most_peers_always_bring_it_back() {
        let (start, time) = (Instant::now(), Duration::from_secs(600));
        assert_eq!(returns(&mut HalfRack::default(), 151, start, time), 120);
    }
}
