//! The time on a session's hold, send hold and stale timers, as every copy keeps it (I16).
//!
//! Nodes share no clock, and a record for each tick would cost too much. So every copy counts for
//! itself, and starts the hold timer again at each input. That is right nearly always. The owner
//! runs the same count beside the true one, and journals the truth when the two drift apart.
//!
//! A timer stands still while we cannot hear the peer, and afterwards while the peer's TCP may be
//! backing off. It is never restarted by anything that happens to us.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::clock::{TICK, Tick};

/// Whether a word from the peer would have reached us.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hearing {
    Well,
    /// TCP is still finding the peer after an outage, or waiting for it to resend. Or the connection
    /// is flooded, and its packets are policed. Or its way in may have moved, and is still to be found.
    Poorly,
    Deaf,
}

/// The time on one timer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Elapsed {
    pub(crate) counted: Duration,
    /// With the time in which it stood still.
    pub(crate) total: Duration,
}

impl Elapsed {
    pub(crate) fn add(&mut self, more: Elapsed) {
        self.counted += more.counted;
        self.total += more.total;
    }

    /// The least that is left of a timer of `limit`, now that `last` has been added. Zero means that
    /// it has expired, which takes a tick in which it did not stand still.
    ///
    /// However often we fail, it expires after two and a half times its limit. A live peer is heard
    /// by then: its KEEPALIVE is due after a third of the hold time, an outage that it survives is
    /// shorter than the hold time, and its back-off is no longer than the outage.
    pub(crate) fn left(&self, limit: Duration, last: Elapsed) -> Duration {
        let least = TICK * u32::from(last.counted.is_zero());
        let left = limit.saturating_sub(self.counted).max(least);
        left.min((limit * 5 / 2).saturating_sub(self.total))
    }

    /// Takes `limit` off, for a timer that runs again at once.
    pub(crate) fn carry_over(&mut self, limit: Duration) {
        self.counted = self.counted.saturating_sub(limit);
        self.total = self.counted;
    }

    fn is_near(&self, other: &Elapsed) -> bool {
        // The owner and a copy may each be a long tick behind.
        let is_near = |ours: Duration, theirs| ours.abs_diff(theirs) <= Tick::LONGEST * 2;
        is_near(self.counted, other.counted) && is_near(self.total, other.total)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clocks {
    /// Since the peer's last message.
    pub(crate) hold: Elapsed,
    /// While the peer has bytes to acknowledge: how many it has acknowledged, and for how long that
    /// has been so. A new owner learns the peer's position again, which must not count as progress.
    pub(crate) send_hold: Option<(u64, Elapsed)>,
    /// Since the present second of the wait for stale routes began. The journal counts the whole ones.
    pub(crate) stale: Elapsed,
    /// Since the connection was opened. It bounds the wait for the peer's memberships.
    pub(crate) age: Duration,
    /// How much longer the peer may be backing off: as long again as we were deaf (RFC 6298).
    back_off: Duration,
}

impl Clocks {
    pub(crate) fn restart_hold_timer(&mut self) {
        (self.hold, self.back_off) = Default::default();
    }

    /// Lets the time between two ticks pass. Returns what that added to each timer.
    pub(crate) fn pass(
        &mut self,
        time: Duration,
        hearing: Hearing,
        hold_time: Duration,
    ) -> Elapsed {
        // One outage, however long, leaves the peer time to be heard afterwards.
        let total = time.min(hold_time.max(Tick::LONGEST));
        match time > Tick::LONGEST {
            true => self.count(total, Hearing::Deaf),
            false => self.count(total, hearing),
        }
    }

    /// Lets the time of many ticks pass, none of which was a pause, and in which we heard well.
    pub(crate) fn pass_unpaused(&mut self, time: Duration) -> Elapsed {
        self.count(time, Hearing::Well)
    }

    fn count(&mut self, total: Duration, hearing: Hearing) -> Elapsed {
        let backing_off = self.back_off.min(total);
        let (back_off, counted) = match hearing {
            Hearing::Well => (self.back_off - backing_off, total - backing_off),
            Hearing::Poorly => (self.back_off - backing_off, Duration::ZERO),
            Hearing::Deaf => (self.back_off + total, Duration::ZERO),
        };
        self.back_off = back_off;
        let passed = Elapsed { counted, total };
        self.age += total;
        self.hold.add(passed);
        self.stale.add(passed);
        if let Some((_, stuck)) = &mut self.send_hold {
            stuck.add(passed);
        }
        passed
    }

    /// Leaves out a send hold timer that has only just begun, as it does at each ACK of a busy peer.
    pub(crate) fn for_copies(mut self) -> Clocks {
        (self.send_hold).take_if(|(_, stuck)| stuck.is_near(&Elapsed::default()));
        self
    }

    /// Whether a copy that shows `other` need not be corrected.
    pub(crate) fn is_near(&self, other: &Clocks) -> bool {
        let send_hold = match (self.send_hold, other.send_hold) {
            (Some((at, ours)), Some((other_at, theirs))) => at == other_at && ours.is_near(&theirs),
            (Some((_, ours)), None) => ours.is_near(&Elapsed::default()),
            (None, theirs) => theirs.is_none(),
        };
        send_hold && self.hold.is_near(&other.hold)
    }
}
