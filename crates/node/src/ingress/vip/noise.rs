//! The few addresses that most of a flood comes from, or is forged in the name of.
//!
//! The kernel gives their packets queues of their own, so that other peers can still connect.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use crate::clock::TICK;

/// Any address with more than a fifth of the packets is found (Misra and Gries, 1982).
pub const MOST_NOISY: usize = 4;
/// An address is noisy if it sends so many frames in a period.
const NOISY_FRAMES: u32 = 1000;
pub(super) const PERIOD: Duration = TICK.saturating_mul(2);
pub(super) const HOLD_DOWN: Duration = Duration::from_secs(2);

pub(super) struct Noise {
    /// The leading addresses of this period, each with a lower bound of its frames.
    counts: Vec<(IpAddr, u32)>,
    period_ends: Instant,
    /// Each with the time until which it counts as noisy.
    noisy: Vec<(IpAddr, Instant)>,
}

impl Noise {
    pub(super) fn new(now: Instant) -> Noise {
        Noise {
            counts: Vec::new(),
            period_ends: now,
            noisy: Vec::new(),
        }
    }

    /// Counts a frame that belongs to no trusted connection.
    pub(super) fn count(&mut self, from: IpAddr) {
        if let Some((_, count)) = self.counts.iter_mut().find(|(it, _)| *it == from) {
            *count = count.saturating_add(1);
        } else if self.counts.len() < MOST_NOISY {
            self.counts.push((from, 1));
        } else {
            self.counts.iter_mut().for_each(|(_, count)| *count -= 1);
            self.counts.retain(|(_, count)| *count > 0);
        }
    }

    /// Returns whether other addresses are noisy now.
    pub(super) fn tick(&mut self, now: Instant) -> bool {
        if now < self.period_ends {
            return false;
        }
        self.period_ends = now + PERIOD;
        let before = self.addresses();
        self.noisy.retain(|(_, until)| now < *until);
        for (address, _) in self.counts.drain(..).filter(|it| it.1 >= NOISY_FRAMES) {
            match self.noisy.iter_mut().find(|(it, _)| *it == address) {
                Some((_, until)) => *until = now + HOLD_DOWN,
                None => self.noisy.push((address, now + HOLD_DOWN)),
            }
        }
        self.noisy.truncate(MOST_NOISY);
        before != self.addresses()
    }

    pub(super) fn addresses(&self) -> Vec<IpAddr> {
        self.noisy.iter().map(|(address, _)| *address).collect()
    }
}
