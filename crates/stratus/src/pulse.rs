//! Whether the threads beside the workers still run.
//!
//! Workers vouch for each other. Each other thread that the node's work depends on has a [`Pulse`]. While one
//! has stopped, the node reports no progress, so the cluster takes it out as it would for a stuck worker.
//!
//! The control thread's silence speaks for itself, and would pass for the node's death. So while that
//! thread is late, the workers show the other nodes that they still run.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// For a thread that is mostly idle, and whose turns are short.
const BRISK: Duration = Duration::from_millis(100);
/// For a thread whose work may take the kernel a while, on all nodes at once.
const LEISURELY: Duration = Duration::from_secs(2);

/// By default it is late after a suspension is due, and a worker's tick before its node is called dead.
pub(crate) static CONTROL: Pulse = Pulse::new("control", Duration::from_millis(40));
pub(crate) static FORWARDER: Pulse = Pulse::new("forwarder", node::TICK);
pub(crate) static SENDERS: [Pulse; node::Threads::MOST] =
    [const { Pulse::new("sender", node::TICK) }; _];
pub(crate) static FILTER: Pulse = Pulse::new("filter", LEISURELY);
pub(crate) static BFD: Pulse = Pulse::new("bfd", BRISK);
pub(crate) static ADMIN: Pulse = Pulse::new("admin", BRISK);
/// It also parses each new configuration, which may be long.
pub(crate) static DIALER: Pulse = Pulse::new("dialer", LEISURELY.saturating_mul(8));

/// It takes no lock, as a thread may stop anywhere.
pub(crate) struct Pulse {
    thread: &'static str,
    interval: Duration,
    first: OnceLock<Instant>,
    /// The last beat, from the first.
    last_ms: AtomicU64,
}

impl Pulse {
    const fn new(thread: &'static str, interval: Duration) -> Pulse {
        Pulse {
            thread,
            interval,
            first: OnceLock::new(),
            last_ms: AtomicU64::new(0),
        }
    }

    /// Returns until when the thread may sleep, given its own `deadline`.
    pub(crate) fn beat(&self, deadline: impl Into<Option<Instant>>) -> Instant {
        let now = Instant::now();
        let passed = now - *self.first.get_or_init(|| now);
        self.last_ms.store(passed.as_millis() as u64, Relaxed);
        deadline
            .into()
            .into_iter()
            .fold(now + self.interval, Instant::min)
    }

    pub(crate) fn has_missed_a_beat(&self, now: Instant) -> bool {
        let last = Duration::from_millis(self.last_ms.load(Relaxed));
        (self.first.get()).is_some_and(|&first| now > first + last + self.interval * 2)
    }
}

/// A thread that had missed a beat by then, and has not run since.
pub(crate) fn stuck(by: Instant) -> Option<&'static str> {
    let mut all = [&FORWARDER, &FILTER, &BFD, &ADMIN, &DIALER]
        .into_iter()
        .chain(&SENDERS);
    Some(all.find(|it| it.has_missed_a_beat(by))?.thread)
}

/// Lets the node's progress be reported while every thread gets a turn.
#[derive(Default)]
pub(crate) struct Voucher {
    vouched_at: Option<Instant>,
}

impl Voucher {
    /// Of many threads that wait for processors, one may always be late though none is stuck. So a thread
    /// counts as stuck only if it was late at the last report already, and has not run since.
    pub(crate) fn vouch(&mut self, now: Instant) -> bool {
        let all_run = stuck(self.vouched_at.unwrap_or(now)).is_none();
        if all_run {
            self.vouched_at = Some(now);
        }
        all_run
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_sleeps_as_told_is_not_stuck_and_one_that_does_not_wake_is() {
        let pulse = Pulse::new("test", LEISURELY);
        assert!(!pulse.has_missed_a_beat(Instant::now() + LEISURELY * 9));
        let due = pulse.beat(None);
        assert!(!pulse.has_missed_a_beat(due));
        assert!(pulse.has_missed_a_beat(due + LEISURELY * 2));
    }
}
