//! What the sender does when it hears nothing: its timers, and its probes.
//!
//! One tool serves both for a closed window and for a takeover: the *probe*, a single old byte.
//! Every stack answers that at once with its position and its window. A resumed sender starts with
//! a window of zero and probes until the peer answers, so it needs no state of its own for that.
//!
//! When the end of a flight is lost, nothing follows that would show it. So after a short silence the
//! flight's last byte is sent again, and the peer's SACK of it starts a fast repair (RFC 8985).

use std::ops::Range;
use std::time::{Duration, Instant};

use super::{Outgoing, Sender};
use crate::Transmit;
use crate::timing::{FIRST_PROBE_GAP, MAX_RTO};

/// Probing until the peer is heard from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Search {
    next_at: Instant,
    gap: Duration,
}

impl Sender {
    /// Probes at once, and again and again until the peer is heard.
    pub(crate) fn search(&mut self, now: Instant) {
        self.search = Some(Search {
            next_at: now,
            gap: FIRST_PROBE_GAP,
        });
        self.round_trip.forget_backoff();
        self.timer = self.timer.map(|at| at.min(now + self.round_trip.timeout()));
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        let search = self.search.map(|search| search.next_at);
        let loss = self.flight.loss_deadline(self.smoothed());
        let paced = (self.pacer.held_until()).filter(|_| {
            self.allowed_range()
                .or_else(|| self.range_ahead())
                .is_some()
        });
        let timers = [self.timer, self.tail_probe_at, search, loss, paced];
        timers.into_iter().flatten().min()
    }

    pub(super) fn run_timers(&mut self, now: Instant) {
        self.pacer.release(now);
        self.detect_losses(now);
        if let Some(search) = &mut self.search
            && now >= search.next_at
        {
            search.next_at = now + search.gap;
            search.gap = (search.gap * 3 / 2).min(MAX_RTO);
            // Before the peer is first heard the byte may be new to it, and it may delay the ACK
            // for a new byte. The second copy is old for certain.
            self.probes_owed = if self.window_set_by.is_none() { 2 } else { 1 };
        }
        if self.timer.take_if(|at| now >= *at).is_none() {
            return;
        }
        self.tail_probe_at = None;
        let window_is_open = self.flight.acked() < self.sendable_end();
        if window_is_open && self.flight.is_waiting_for_turn() {
            return;
        }
        self.round_trip.back_off();
        self.note_retry(now);
        if !window_is_open {
            self.owe_probe();
        }
        if self.flight.acked() < self.flight.sent() {
            if window_is_open {
                self.congestion.on_timeout(self.size.get(), now);
                self.stats.timeouts += 1;
            }
            self.flight.lose_everything();
        }
    }

    /// A successor that has not heard the peer does not know which bytes are new to it.
    pub(crate) fn send_ahead(&mut self, bytes: u64) {
        self.ahead_until = match self.window_set_by {
            Some(_) => self.flight.sent() + bytes,
            None => self.buffer.end(),
        };
    }

    /// What has timed out goes first, since one hole would make all behind it useless.
    pub(super) fn range_ahead(&self) -> Option<Range<u64>> {
        let wanted = (self.flight.next_lost()).unwrap_or(self.flight.sent()..self.buffer.end());
        let frame = Transmit::MAX_BYTES as u64 / self.size.get() * self.size.get();
        let end = wanted.end.min(self.ahead_until).min(wanted.start + frame);
        (wanted.start < end).then_some(wanted.start..end)
    }

    pub(crate) fn owe_probe(&mut self) {
        self.probes_owed = self.probes_owed.max(1);
    }

    /// The last acknowledged byte, or else the first unacknowledged one, or else an empty segment
    /// just below the window. Never a made-up byte: the peer might splice it into the stream.
    pub(super) fn probe(&self) -> Outgoing {
        let acked = self.acked_bytes();
        let known = [acked.saturating_sub(1), acked]
            .into_iter()
            .find_map(|offset| Some((offset, self.buffer.byte_at(offset)?)));
        Outgoing {
            offset: known
                .as_ref()
                .map_or(acked as i64 - 1, |(offset, _)| *offset as i64),
            payload: known.map(|(_, byte)| byte).into_iter().collect(),
            fin: false,
            fresh: false,
            mss: self.mss(),
        }
    }

    pub(super) fn plan_tail_probe(&mut self, now: Instant) {
        let in_flight = self.flight.sent() - self.flight.acked();
        let probe_timeout = self
            .round_trip
            .probe_timeout(in_flight < 2 * self.size.get());
        self.tail_probe_at = probe_timeout
            .filter(|_| in_flight > 0)
            .map(|time| now + time);
    }

    pub(super) fn tail_probe(&mut self) -> Option<Outgoing> {
        let offset = self.flight.sent().min(self.buffer.end()).checked_sub(1)?;
        self.flight.on_tail_probe(offset);
        Some(Outgoing {
            offset: offset as i64,
            payload: [self.buffer.byte_at(offset)?].into_iter().collect(),
            fin: false,
            fresh: false,
            mss: self.mss(),
        })
    }

    /// The oldest byte is about to be tried again. Timeouts are not counted, because a peer that SACKs
    /// the small segments between lost large ones keeps the timer from ever running out.
    pub(super) fn note_retry(&mut self, now: Instant) {
        if now >= *self.waiting_since.get_or_insert(now) + self.round_trip.first_timeout() * 2 {
            (self.stalls, self.waiting_since) = (self.stalls.saturating_add(1), Some(now));
            (self.size).on_stall(self.flight.sent() - self.flight.acked());
        }
    }
}
