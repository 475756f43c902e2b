//! Virtual time and chance. Nothing else in a run depends on anything but its seed.

use std::{collections::BTreeMap, ops::Range, time::Duration};

/// Time since the run began.
pub(crate) type Time = Duration;

pub(crate) const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub(crate) const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// What is going to happen. Things due at the same time happen in the order they were added.
pub(crate) struct EventQueue<T> {
    /// Boxed, as the tree moves its entries at every change.
    items: BTreeMap<(u64, u64), Box<T>>,
    added: u64,
}

impl<T> EventQueue<T> {
    pub(crate) fn new() -> Self {
        Self {
            items: BTreeMap::new(),
            added: 0,
        }
    }

    pub(crate) fn add(&mut self, at: Time, item: T) {
        self.added += 1;
        let key = (at.as_nanos() as u64, self.added);
        self.items.insert(key, Box::new(item));
    }

    /// The next thing, if it is due by `limit`.
    pub(crate) fn take(&mut self, limit: Time) -> Option<(Time, T)> {
        let next = self.items.first_entry()?;
        let at = Duration::from_nanos(next.key().0);
        (at <= limit).then(|| (at, *next.remove()))
    }
}

/// The run's one source of randomness.
pub(crate) struct Dice(fastrand::Rng);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    pub(crate) fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub(crate) fn within(&mut self, range: Range<usize>) -> usize {
        self.0.usize(range)
    }

    pub(crate) fn percent(&mut self, chance: usize) -> bool {
        self.within(0..100) < chance
    }

    pub(crate) fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.within(0..items.len())]
    }

    pub(crate) fn shuffle<T>(&mut self, items: &mut [T]) {
        self.0.shuffle(items);
    }

    /// A duration in the range, with every order of magnitude about as likely as the next.
    pub(crate) fn duration(&mut self, range: Range<Duration>) -> Duration {
        let (low, high) = (range.start.as_micros() as u64, range.end.as_micros() as u64);
        let halvings = self.0.u32(0..=(high / low.max(1)).max(1).ilog2());
        micros(self.0.u64(low..=(high >> halvings).max(low)))
    }
}
