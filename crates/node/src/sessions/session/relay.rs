//! A session whose bytes go unacknowledged is tried from its standbys, in turn (I14).
//!
//! The fault may be one that no probe meets, such as a fabric that drops this one flow from this one
//! node. Committed bytes are the same whoever sends them (I2), so nothing changes owner, and a peer
//! that falls silent on purpose moves nothing but its own packets. Ingress nodes carry those over the nodes' own
//! links meanwhile, since it may be the peer's ACKs that are lost. If nothing at all comes even so, or only
//! ACKs and never the data that they show to be missing, it may be lost before the ingress node, and steering is told.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::Answers;
use wire::Mac;

use crate::clock::{IN_FLIGHT, RELAY_TIME};
use crate::segments::{Outbound, Silence};

/// After so many stalls without a packet, a standby and the nodes' own links have both been tried.
const SILENT_AFTER: u32 = 2;
/// Two standbys and our own port.
const USUAL_DATA_PATHS: u32 = 3;
/// By then the peer has resent its data twice, and has been told of both smaller MTUs.
const MISSING_AFTER: Duration = tcp::MIN_RTO.saturating_mul(5);
/// Our bytes and the peer's answer may wait for so many turns of a late thread, but explain no longer a silence than this.
const LATE_TURNS: u32 = 4;
const MOST_LATENESS: Duration = Duration::from_secs(3);
/// Reports that an outage has ended are of the same one if they are closer than this.
const SAME_OUTAGE: Duration = Duration::from_secs(1);
/// After a move the first node that is accused may be the wrong one. This hold time outlasts the second trial.
const TWO_TRIALS: Duration = Duration::from_secs(9);

#[derive(Default)]
pub(super) struct Relay {
    pub(super) hold_time: Duration,
    /// How much of it has passed.
    pub(super) held_for: Duration,
    stalls: u32,
    /// How often the path has been changed, and until when that holds.
    turn: Option<(usize, Instant)>,
    ended_at: Option<Instant>,
    /// Those of the peer's last frame with its time, and the stalls since.
    macs: Option<([Mac; 2], Instant)>,
    silent_stalls: u32,
    /// When the first of those was.
    silent_since: Option<Instant>,
    /// Until then, the peer's answers may be waiting for a thread of ours.
    late_until: Option<Instant>,
    /// When TCP first called for the peer since that frame.
    called_at: Option<Instant>,
    /// The last that the journal has been told.
    recorded_macs: Option<[Mac; 2]>,
    /// When the session began or moved, or an ingress node did, until a frame has shown the peer's way in since.
    moved_at: Option<Instant>,
    /// The offset at which the peer's stream stands still, and from when a packet has that reported.
    gap: Option<(u64, Instant)>,
    /// The earliest that the data of that gap can have been lost.
    whole_at: Option<Instant>,
    /// How much later than that the peer may resend, by its own timeout or for our late ACKs.
    pub(super) resend_grace: Duration,
    is_gap_reported: bool,
    is_reported: bool,
    /// When the peer last acknowledged bytes that went through our own port, unless we have stalled since.
    pub(super) delivered_at: Option<Instant>,
    acknowledged: Option<u64>,
    /// When another node last sent for it.
    helped_at: Option<Instant>,
}

impl Relay {
    /// A new owner may never hear the peer, and must still know whom to accuse (I16).
    pub(super) fn resume(macs: Option<([Mac; 2], Instant)>, now: Instant) -> Relay {
        Relay {
            macs,
            recorded_macs: macs.map(|it| it.0),
            moved_at: Some(now),
            called_at: Some(now),
            helped_at: Some(now),
            ..Relay::default()
        }
    }

    /// Whether the journal is to be told that the peer's data comes with these MACs.
    pub(super) fn is_new_data_path(&mut self, macs: [Mac; 2]) -> bool {
        self.recorded_macs.replace(macs) != Some(macs)
    }

    /// Takes TCP's count of stalls. Returns whether to try the next path.
    pub(super) fn review(&mut self, stalls: u32, now: Instant) -> bool {
        let has_stalled = stalls > std::mem::replace(&mut self.stalls, stalls);
        if has_stalled {
            self.silent_stalls = self.silent_stalls.saturating_add(1);
            if self.silent_stalls == 1 {
                self.silent_since = Some(now);
            }
            let turn = self.turn(now).map_or(0, |turn| turn + 1);
            // Ingress nodes that are tried one after another must not keep it to the first few paths.
            let least = if stalls > USUAL_DATA_PATHS {
                stalls - 1
            } else {
                0
            };
            self.turn = Some((turn.max(least as usize), now + RELAY_TIME));
        }
        has_stalled
    }

    /// Takes the offset that the peer has acknowledged, before anything is sent.
    pub(super) fn note_acknowledged(&mut self, offset: u64, now: Instant) {
        let has_advanced = (self.acknowledged.replace(offset)).is_some_and(|it| it < offset);
        if self.turn(now).is_some() {
            (self.helped_at, self.delivered_at) = (Some(now), None);
        } else if has_advanced && self.helped_at.is_none_or(|at| now >= at + SAME_OUTAGE) {
            self.delivered_at = Some(now);
        }
    }

    /// Takes a frame's MACs, and what TCP finds `missing` after it.
    pub(super) fn hear(&mut self, macs: [Mac; 2], missing: Option<u64>, now: Instant) {
        let is_new_gap = self.gap.map(|(offset, _)| offset) != missing;
        let was_silent = self.is_silent();
        if is_new_gap {
            let unheard = self.macs.filter(|_| self.silent_stalls > 0);
            self.whole_at = Some(unheard.map_or(now, |(_, at)| at));
        }
        // A peer that was not heard may be backing off for as long as its data has been missing.
        let patience = MISSING_AFTER + self.whole_at.map_or(Duration::ZERO, |at| now - at);
        (self.macs, self.silent_stalls, self.called_at) = (Some((macs, now)), 0, None);
        if self.recorded_macs.is_none() {
            self.moved_at.get_or_insert(now);
        }
        self.moved_at.take_if(|at| now >= *at + IN_FLIGHT);
        if is_new_gap || was_silent {
            self.gap = missing.map(|offset| (offset, now + patience));
            self.is_gap_reported = false;
        }
    }

    /// Whether the peer answers. An idle session has no bytes to stall, but TCP calls for
    /// its peer after every outage and every move.
    pub(super) fn answers(&self, now: Instant) -> Answers {
        match self.called_at {
            // Its frames may come though it hears nothing of us.
            _ if self.stalls >= SILENT_AFTER => Answers::None,
            Some(at) if now >= at + MISSING_AFTER => Answers::None,
            Some(_) => Answers::Awaited,
            None if self.stalls > 0 => Answers::Awaited,
            None => Answers::Some,
        }
    }

    /// Whether [`Self::answers`] says `Some`, which time alone does not change.
    pub(super) fn is_answered(&self) -> bool {
        self.called_at.is_none() && self.stalls == 0
    }

    fn is_silent(&self) -> bool {
        self.silent_stalls >= SILENT_AFTER
    }

    /// The thread has been kept from its ticks for so long.
    pub(super) fn note_lateness(&mut self, time: Duration, now: Instant) {
        self.late_until = (self.late_until).max(Some(now + (time * LATE_TURNS).min(MOST_LATENESS)));
    }

    /// An overloaded node can have a fault as well, so this leaves most of the hold time for finding that.
    fn may_be_our_lateness(&self, now: Instant) -> bool {
        let patience = match self.hold_time {
            Duration::ZERO => MOST_LATENESS,
            hold_time => MOST_LATENESS.min(hold_time / 3),
        };
        Some(now) < self.late_until && Some(now) < self.silent_since.map(|at| at + patience)
    }

    /// Says again and again that the peer is silent or its data missing, and once that this is over.
    pub(super) fn news(
        &mut self,
        peer: IpAddr,
        has_stalled: bool,
        now: Instant,
    ) -> Option<Outbound> {
        let mut is_due = has_stalled && self.is_silent() && !self.may_be_our_lateness(now);
        if let Some(((_, due_at), (_, heard_at))) = self.gap.as_mut().zip(self.macs)
            && heard_at >= *due_at + self.resend_grace * u32::from(!self.is_gap_reported)
        {
            (*due_at, self.is_gap_reported, is_due) = (heard_at + tcp::MIN_RTO, true, true);
        }
        if is_due {
            self.is_reported = true;
            return Some(Outbound::Silent(Silence {
                peer,
                last: self.macs,
                hold_time: self.hold_time,
                is_expiring: self.is_expiring(now),
            }));
        }
        (self.silent_stalls == 0 && !self.is_gap_reported && std::mem::take(&mut self.is_reported))
            .then_some(Outbound::Answered(peer))
    }

    /// Whether either end's hold timer leaves time for no more than two trials. The peer's runs on while
    /// we keep it waiting, and some routers shorten theirs by up to a quarter.
    fn is_expiring(&self, now: Instant) -> bool {
        let unheard = self.macs.map_or(Duration::ZERO, |(_, at)| now - at);
        self.held_for.max(unheard) + TWO_TRIALS >= self.hold_time * 3 / 4
    }

    /// One that follows this peer's own accusation does not count, or a dead peer would always be sought.
    pub(super) fn note_vip_move(&mut self, now: Instant) {
        if !self.is_reported {
            self.moved_at = Some(now);
        }
    }

    /// Whether the peer has fallen silent at a move, and its hold time is too short for the trials that
    /// it may then take to hear it. Neither end's hold timer must run out meanwhile.
    pub(super) fn is_sought(&self) -> bool {
        let is_hasty = !self.hold_time.is_zero() && self.hold_time < TWO_TRIALS;
        is_hasty && self.moved_at.is_some() && self.stalls > 0 && self.silent_stalls > 0
    }

    /// Which way to take. None is our own port.
    pub(super) fn turn(&self, now: Instant) -> Option<usize> {
        (self.turn.filter(|&(_, until)| now < until)).map(|(turn, _)| turn)
    }

    /// An outage explains the silence, but only once. Under `routed` its end is reported again and
    /// again for seconds, and each standby must still get its turn.
    pub(super) fn end(&mut self, now: Instant) {
        self.called_at.get_or_insert(now);
        if (self.ended_at.replace(now)).is_none_or(|at| now >= at + SAME_OUTAGE) {
            self.turn = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_a_standby_sent_do_not_count_as_delivered() {
        let (mut relay, start) = (Relay::default(), Instant::now());
        let mut is_delivered = |stalls, offset, second| {
            let now = start + Duration::from_secs(second);
            relay.review(stalls, now);
            relay.note_acknowledged(offset, now);
            relay.delivered_at.is_some()
        };
        assert!(!is_delivered(0, 10, 0) && is_delivered(0, 20, 1));
        assert!(!is_delivered(1, 20, 2) && !is_delivered(0, 30, 3));
        assert!(!is_delivered(0, 30, 20) && is_delivered(0, 40, 21));
    }

    #[test]
    fn vips_that_keep_moving_do_not_keep_a_session_to_its_first_data_paths() {
        let (mut relay, start) = (Relay::default(), Instant::now());
        let turns = [1, 2, 3, 4, 5].map(|stalls| {
            let now = start + SAME_OUTAGE * stalls;
            relay.end(now);
            relay.review(stalls, now);
            relay.turn(now).unwrap()
        });
        assert_eq!(turns, [0, 0, 0, 3, 4]);
    }

    #[test]
    fn an_idle_peer_is_unanswered_a_second_after_it_was_called_for() {
        let (mut relay, start) = (Relay::default(), Instant::now());
        let at = |millis| start + Duration::from_millis(millis);
        assert_eq!(relay.answers(at(5000)), Answers::Some);
        [5000, 5900].into_iter().for_each(|it| relay.end(at(it)));
        assert_eq!(relay.answers(at(5999)), Answers::Awaited);
        assert_eq!(relay.answers(at(6000)), Answers::None);
        relay.hear([Mac([2; 6]); 2], None, at(6000));
        assert_eq!(relay.answers(at(60_000)), Answers::Some);
        relay.review(SILENT_AFTER, at(61_000));
        relay.hear([Mac([2; 6]); 2], None, at(61_000));
        assert_eq!(relay.answers(at(61_000)), Answers::None);
    }

    /// Bugs 3022 and 3023.
    #[test]
    fn a_gap_accuses_nobody_before_the_peers_timeout() {
        for grace_s in [0, 3, 20] {
            let (mut relay, start) = (Relay::default(), Instant::now());
            relay.resend_grace = Duration::from_secs(grace_s);
            let first = (0..30).find(|&second| {
                let now = start + Duration::from_secs(second);
                relay.hear([Mac([2; 6]); 2], Some(7), now);
                relay.news([10, 0, 0, 1].into(), false, now).is_some()
            });
            assert_eq!(first, Some(grace_s + 1));
        }
    }

    /// Bug 3022.
    #[test]
    fn a_late_thread_accuses_nobody_for_a_third_of_the_hold_time() {
        for (late_ms, hold_s, first_ms) in [(0, 9, 500), (500, 9, 3000), (500, 3, 1000)] {
            let (mut relay, start) = (Relay::default(), Instant::now());
            relay.hold_time = Duration::from_secs(hold_s);
            let first = (0..10_000).step_by(500).find(|&millis| {
                let now = start + Duration::from_millis(millis);
                relay.note_lateness(Duration::from_millis(late_ms), now);
                let has_stalled = relay.review(relay.stalls + 1, now);
                relay.news([10, 0, 0, 1].into(), has_stalled, now).is_some()
            });
            assert_eq!(first, Some(first_ms));
        }
    }

    /// Its data was lost from the start, so it is resent after 4, 8 and 16 s.
    #[test]
    fn a_peer_that_was_unheard_twice_gets_time_to_resend() {
        let (mut relay, start) = (Relay::default(), Instant::now());
        let mut is_accusing = |stalls, missing, second| {
            let now = start + Duration::from_secs(second);
            (0..stalls).for_each(|_| _ = relay.review(relay.stalls + 1, now));
            relay.hear([Mac([2; 6]); 2], missing, now);
            let news = relay.news([10, 0, 0, 1].into(), false, now);
            matches!(news, Some(Outbound::Silent(..)))
        };
        assert!(!is_accusing(0, None, 0));
        assert!(!is_accusing(2, Some(7), 5));
        assert!(!is_accusing(2, Some(7), 9));
        assert!(!is_accusing(0, Some(7), 16));
        assert!(is_accusing(1, Some(7), 19));
    }
}
