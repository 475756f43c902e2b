//! For how long a session counts as a slow reader, and so waits for milestones instead of going to the present.
//!
//! A receive buffer hides a peer that reads the slow readers' stream only just in time, and so does an export that is late. If
//! that peer went on to the present it would fall behind again, and both ways cost steps that no other peer shares. But a prompt
//! peer that has stalled once must soon be prompt again. So the time grows only when a peer falls behind anew.

use std::time::{Duration, Instant};

/// A peer has fallen behind by its own fault if changes have waited so long for it.
const FALLEN_BEHIND: Duration = Duration::from_millis(400);
/// It is then slow for so long: the first time, and each further time.
const SLOW_FOR: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(20)];
/// A member of a stream for so long begins anew.
const FORGIVEN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Slowness {
    until: Option<Instant>,
    /// How often it has fallen behind while it did not count as slow.
    falls: usize,
    member_since: Option<Instant>,
    /// Until when its backlog counts as its own fault, unless it catches up.
    at_fault_until: Option<Instant>,
    /// When it last asked for a first table or a refresh, which any peer may be slow to read.
    table_wanted_at: Option<Instant>,
}

impl Slowness {
    /// A session asks for more, and its output has lately been `backed_up_for` so long.
    pub(super) fn note_want(&mut self, backed_up_for: Duration, wants_table: bool, now: Instant) {
        if (self.member_since.take()).is_some_and(|since| since + FORGIVEN_AFTER <= now) {
            self.falls = 0;
        }
        if self.has_caused_backlog(now) {
            self.note_dropping_out(backed_up_for, now);
        }
        if wants_table {
            self.table_wanted_at = Some(now);
        }
        // The table's last part may have waited as long as any.
        let is_by_changes = (self.table_wanted_at).is_none_or(|at| at + 2 * backed_up_for < now);
        let mut slow_for = backed_up_for.min(SLOW_FOR[0]);
        if is_by_changes && backed_up_for >= FALLEN_BEHIND {
            self.falls += usize::from(!self.is_slow(now));
            slow_for = SLOW_FOR[usize::from(self.falls > 1 || backed_up_for > SLOW_FOR[0])];
        }
        self.until = self.until.max(Some(now + slow_for));
    }

    /// It has left a stream that goes on, while its output was `backed_up_for` so long.
    pub(super) fn note_dropping_out(&mut self, backed_up_for: Duration, now: Instant) {
        if !backed_up_for.is_zero() {
            self.at_fault_until = Some(now + SLOW_FOR[1]);
        }
    }

    pub(super) fn end_fault(&mut self) {
        self.at_fault_until = None;
    }

    /// Once such a peer has less to read than it could, it looks prompt. Neither passes nor pacing should wait for it even so.
    pub(super) fn has_caused_backlog(&self, now: Instant) -> bool {
        self.at_fault_until.is_some_and(|until| now < until)
    }

    pub(super) fn note_invitation(&mut self, now: Instant) {
        (self.until, self.member_since) = (None, Some(now));
    }

    pub(super) fn is_slow(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}

#[test]
fn one_stall_costs_a_second_and_a_peer_that_falls_behind_again_stays_slow() {
    let (mut slowness, start) = (Slowness::default(), Instant::now());
    let at = |ms| start + Duration::from_millis(ms);
    let mut slow_until = |backed_up_ms, wants_table, ms| {
        slowness.note_want(Duration::from_millis(backed_up_ms), wants_table, at(ms));
        let until = (ms..).find(|&ms| !slowness.is_slow(at(ms)));
        slowness.note_invitation(at(ms));
        until.unwrap() - ms
    };
    assert_eq!(slow_until(4000, true, 0), 1000);
    assert_eq!(slow_until(4000, false, 500), 1000);
    assert_eq!(slow_until(100, false, 10_000), 100);
    assert_eq!(slow_until(500, false, 11_000), 1000);
    assert_eq!(slow_until(500, false, 13_000), 20_000);
    assert_eq!(slow_until(500, false, 19_000), 1000);
}

#[test]
fn a_peer_that_drops_out_of_a_stream_is_at_fault_until_it_catches_up_or_has_long_read_promptly() {
    let (mut slowness, start) = (Slowness::default(), Instant::now());
    let (at, waited) = (
        |s| start + Duration::from_secs(s),
        Duration::from_millis(100),
    );
    slowness.note_dropping_out(Duration::ZERO, at(0));
    slowness.note_want(waited, false, at(0));
    assert!(!slowness.has_caused_backlog(at(0)));
    slowness.note_dropping_out(waited, at(1));
    slowness.note_want(waited, false, at(10));
    slowness.note_want(Duration::ZERO, false, at(20));
    assert!(slowness.has_caused_backlog(at(29)) && !slowness.has_caused_backlog(at(30)));
    slowness.end_fault();
    assert!(!slowness.has_caused_backlog(at(21)));
}
