//! A bound on the bytes that the kernel holds for the NIC.
//!
//! A peer can acknowledge bytes that it does not have, but cannot change this count. It shows no queue
//! beyond this machine.
//!
//! It does include a queue that this machine keeps for one slow peer, which must not hold up the others.
//! So the whole count stops only the connections whose last turn has raised it. The rest are stopped by
//! what they have added themselves.

use std::time::Duration;

use super::limit::{Limit, left_after};
use crate::Transmit;

/// The count is read once a step, in which a fast NIC sends many times the bound. So what has left in
/// about this time may follow. A NIC that has been idle for as long may have become slow.
const STEP: Duration = Duration::from_millis(4);
/// The fixed bytes, and how many may follow for each that has left.
const PASSING_BOUND: (f64, f64) = ((160 << 10) as f64, 4.0);
const STAYING_BOUND: (f64, f64) = ((80 << 10) as f64, 2.0);
/// No link is slower than 4 Mbit/s.
const LEAST_BYTES_PER_S: f64 = 0.5e6;
/// After the NIC's queue has overflowed, the bound is this share of what it held, and recovers in so long.
const AFTER_OVERFLOW: (f64, Duration) = (0.5, Duration::from_secs(1));
/// A frame that is refused while the kernel holds less has met no queue of ours.
const LEAST_FULL_BYTES: f64 = (16 << 10) as f64;

/// The bytes of the connections whose last turn has left at once, or of those whose last has stayed.
#[derive(Debug, Default)]
struct Class {
    /// Since the count was read.
    given_bytes: f64,
    left_bytes: f64,
}

#[derive(Debug, Default)]
pub(super) struct KernelQueue {
    held_bytes: f64,
    passing: Class,
    staying: Class,
    /// What the passing ones have added to the count, and the slowest link would not have sent yet.
    added_bytes: f64,
    /// How far the count has lately fallen ahead of that link. It falls by whole frames.
    fallen_bytes: f64,
    overflow_bytes: Option<f64>,
    idle: Duration,
    /// For how long the count has not been read.
    unread: Duration,
}

impl KernelQueue {
    /// A count for each class, which rises if the bytes of that class stay.
    pub(super) fn counts(&self) -> [u64; 2] {
        [self.added_bytes as u64, self.held_bytes as u64]
    }

    pub(super) fn limit(&self, is_staying: bool) -> Limit {
        let (class, held_bytes, (fixed_bytes, per_left)) = match is_staying {
            true => (&self.staying, self.held_bytes, STAYING_BOUND),
            false => (&self.passing, self.added_bytes, PASSING_BOUND),
        };
        let most_bytes = self.overflow_bytes.unwrap_or(f64::MAX);
        Limit {
            bytes: (fixed_bytes + per_left * class.left_bytes).min(most_bytes),
            used_bytes: held_bytes + self.passing.given_bytes + self.staying.given_bytes,
        }
    }

    pub(super) fn pass_time(&mut self, passed: Duration) {
        self.idle += passed;
        self.unread += passed;
        let left = left_after(passed, STEP);
        self.passing.left_bytes *= left;
        self.staying.left_bytes *= left;
        let ahead = self.fallen_bytes - LEAST_BYTES_PER_S * passed.as_secs_f64();
        self.fallen_bytes = ahead.max(0.0);
        self.added_bytes = (self.added_bytes + ahead.min(0.0)).max(0.0);
        let recovered = |bytes| bytes / left_after(passed, AFTER_OVERFLOW.1);
        self.overflow_bytes = self.overflow_bytes.map(recovered);
    }

    pub(super) fn on_sent(&mut self, bytes: u64, is_staying: bool) {
        match is_staying {
            true => self.staying.given_bytes += bytes as f64,
            false => self.passing.given_bytes += bytes as f64,
        }
    }

    pub(super) fn on_read(&mut self, held_bytes: u64, has_refused: bool) {
        let held_bytes = held_bytes as f64;
        let risen = held_bytes - std::mem::replace(&mut self.held_bytes, held_bytes);
        if risen != 0.0 || self.passing.given_bytes + self.staying.given_bytes > 0.0 {
            self.idle = Duration::ZERO;
        } else if self.idle >= STEP {
            (self.passing, self.staying) = Default::default();
        }
        let fallen = (-risen).max(0.0);
        // The staying ones are blamed first. The kernel counts up to twice their payload.
        let added = (risen - 2.0 * self.staying.given_bytes).clamp(0.0, self.passing.given_bytes);
        self.fallen_bytes = (self.fallen_bytes + fallen).min(Transmit::MAX_BYTES as f64);
        self.added_bytes = (self.added_bytes + added - fallen).max(0.0);
        let given =
            [&mut self.passing, &mut self.staying].map(|it| std::mem::take(&mut it.given_bytes));
        // If a queue has outlasted a long step, only a part of what has left did so lately.
        let step = std::mem::take(&mut self.unread).max(STEP);
        let is_queued = held_bytes.min(held_bytes - risen) >= LEAST_FULL_BYTES && step > STEP * 2;
        let lately = if is_queued {
            STEP.div_duration_f64(step)
        } else {
            1.0
        };
        let left = (given[0] + given[1] - risen).max(0.0) * lately;
        let passed = left.min(given[0] - added);
        self.staying.left_bytes += left - passed;
        self.passing.left_bytes += (left + passed) / 2.0;
        if has_refused && held_bytes >= LEAST_FULL_BYTES {
            self.overflow_bytes = Some(held_bytes * AFTER_OVERFLOW.0);
        }
    }
}
