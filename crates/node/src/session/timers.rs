//! A session's timers. They belong to its owner, and start afresh with each new one.

use std::time::{Duration, Instant};

use bgp::Notification;

use super::Session;
use crate::journal::{Phase, Record};

/// How long a peer may take over its OPEN.
const OPEN_TIME: Duration = Duration::from_secs(30);

/// How long a peer may take to close its end after we have closed ours.
const LINGER: Duration = Duration::from_secs(3);

/// A KEEPALIVE after a ninth of the hold time leaves eight ninths for a takeover.
const KEEPALIVES_PER_HOLD_TIME: u32 = 9;

/// Three KEEPALIVEs are not worth a trip to the standbys, who would free nothing.
const UNNOTED_BYTES: u64 = 3 * bgp::KEEPALIVE.len() as u64;

/// So many malformed UPDATEs of one session are logged in each period. The rest are only counted.
const FAULTS_LOGGED: u32 = 50;
const FAULT_PERIOD: Duration = Duration::from_secs(60);

pub(super) struct Timers {
    started: Instant,
    heard: Instant,
    /// None makes a KEEPALIVE due at once.
    spoke: Option<Instant>,
    /// When the peer last took some of our bytes or had them all, and how many it had then.
    drained: Instant,
    acked: u64,
    closing: Option<Instant>,
    faults: (Instant, u32),
}

impl Timers {
    pub(super) fn new(now: Instant) -> Timers {
        Timers {
            started: now,
            heard: now,
            spoke: Some(now),
            drained: now,
            acked: 0,
            closing: None,
            faults: (now, 0),
        }
    }

    pub(super) fn heard(&mut self, now: Instant) {
        self.heard = now;
    }

    pub(super) fn spoke(&mut self, now: Instant) {
        self.spoke = Some(now);
    }

    pub(super) fn keepalive_now(&mut self) {
        self.spoke = None;
    }

    pub(super) fn may_log_fault(&mut self, now: Instant) -> bool {
        if now >= self.faults.0 + FAULT_PERIOD {
            self.faults = (now, 0);
        }
        self.faults.1 = self.faults.1.saturating_add(1);
        self.faults.1 <= FAULTS_LOGGED
    }
}

impl Session {
    /// Since when this node has had the session.
    pub(crate) fn owned_since(&self) -> Instant {
        self.timers.started
    }

    /// Packets were lost for want of a door or a lease, so the peer's silence meant nothing.
    pub(crate) fn end_outage(&mut self, now: Instant) {
        self.tcp.nudge(now);
        self.timers.heard = now;
        self.timers.drained = now;
    }

    /// Sends a KEEPALIVE soon. A peer that has lost this connection answers it with a reset.
    pub(crate) fn probe(&mut self, now: Instant) {
        match self.phase.agreement() {
            // None may be sent, and an old byte does as well.
            Some(agreed) if agreed.hold_time == 0 => self.tcp.nudge(now),
            _ => self.timers.keepalive_now(),
        }
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.note_progress(now);
        self.tick_stale(now);
        let hold_time = match &self.phase {
            Phase::Restarting(_) => return,
            Phase::Closing(_) => return self.linger(now),
            Phase::OpenSent => OPEN_TIME,
            Phase::OpenConfirm(agreed) | Phase::Established(agreed) => {
                Duration::from_secs(agreed.hold_time.into())
            }
        };
        // While we hold back an ACK or the window, the peer is not the one that is late.
        if self.has_message() || self.received > self.replica.input.end() {
            self.timers.heard = now;
        }
        // RFC 9687: for so long a peer may acknowledge nothing of what we have for it.
        let stuck_s = now.saturating_duration_since(self.timers.drained).as_secs();
        if (self.peer.as_ref()).is_some_and(|peer| stuck_s >= peer.group.send_hold_time.into()) {
            self.fail(Notification::send_hold_timer_expired(), now);
        } else if !hold_time.is_zero() && now >= self.timers.heard + hold_time {
            self.fail(Notification::hold_timer_expired(), now);
        }
    }

    /// Whether we have been silent for at least one in `parts` of the time between KEEPALIVEs.
    fn is_silent_for(&self, parts: u32, now: Instant) -> bool {
        let (Phase::OpenConfirm(agreed) | Phase::Established(agreed)) = &self.phase else {
            return false;
        };
        let interval = Duration::from_secs(agreed.hold_time.into()) / KEEPALIVES_PER_HOLD_TIME;
        let is_over = |spoke| now >= spoke + interval / parts;
        // RFC 4271 section 4.4: none at all with a hold time of zero.
        !interval.is_zero() && self.backlog_bytes() == 0 && self.timers.spoke.is_none_or(is_over)
    }

    pub(crate) fn must_keep_alive(&self, now: Instant) -> bool {
        self.is_silent_for(1, now)
    }

    /// Sends a KEEPALIVE, also up to half an interval early. All sessions are asked whenever one
    /// must, so they fall into step, and their records share one frame to each standby.
    pub(crate) fn keep_alive(&mut self, now: Instant) {
        if self.is_silent_for(2, now) {
            self.say(bgp::KEEPALIVE, now);
        }
    }

    /// Records what nothing waits for, but what lets the copies free memory.
    fn note_progress(&mut self, now: Instant) {
        let acked = self.tcp.acked();
        let before = std::mem::replace(&mut self.timers.acked, acked);
        if acked > before || acked == self.replica.written {
            self.timers.drained = now;
        }
        self.note_acked(UNNOTED_BYTES);
        if self.cursor != self.noted.cursor && !self.phase.is_closing() {
            self.write(Vec::new(), now);
        }
    }

    /// Lets the copies free what the peer has acknowledged, if that is more than `least_bytes`.
    pub(super) fn note_acked(&mut self, least_bytes: u64) {
        let acked = self.tcp.acked();
        if acked > self.noted.acked + least_bytes {
            self.noted.acked = acked;
            // A successor needs one old byte: resending it always draws the peer's position.
            self.propose(Record::Acked(acked - 1));
        }
    }

    fn linger(&mut self, now: Instant) {
        let since = *self.timers.closing.get_or_insert(now);
        if (self.our_fin_acked && self.replica.peer_fin) || now >= since + LINGER {
            self.propose(Record::Closed);
        }
    }
}
