//! The clock on which silence is measured.
//!
//! A thread that was not scheduled has heard nothing, and that says nothing about the other nodes.
//! So silence is measured in [`Moment`]s, which stand still while this member runs later than it
//! asked to. The worst such *scheduling delay* of the last few seconds goes into its heartbeats.
//! Leases are promises about real time, and never use this clock. Nor does a long silence that a
//! majority has witnessed (`Local::silence`), or that costs only an election.

use std::ops::Add;
use std::time::{Duration, Instant};

use super::{MAX_DELAY, RECENT, Timing};

/// A timer may fire this late without anything being wrong.
const TIMER_SLACK: Duration = Duration::from_millis(5);

/// How long this member has been awake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment(Duration);

impl Moment {
    pub(crate) fn since(self, earlier: Moment) -> Duration {
        self.0.saturating_sub(earlier.0)
    }

    pub(crate) fn earlier_by(self, span: Duration) -> Moment {
        Moment(self.0.saturating_sub(span))
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, span: Duration) -> Moment {
        Moment(self.0 + span)
    }
}

/// The longest of some spans, halved for each [`RECENT`] that has passed since.
#[derive(Default)]
struct Peak(Duration, Moment);

impl Peak {
    fn at(&self, now: Moment) -> Duration {
        let halvings = now.since(self.1).as_secs() / RECENT.as_secs();
        self.0 / (1 << halvings.min(16))
    }
}

pub(crate) struct Clock {
    started: Instant,
    real: Instant,
    due: Instant,
    awake: Moment,
    worst_delay: Peak,
    longest_pause: Peak,
    configured: Timing,
    configured_at: Moment,
    sending: Timing,
    expecting: Timing,
}

impl Clock {
    pub(crate) fn new(timing: Timing, now: Instant) -> Clock {
        Clock {
            started: now,
            real: now,
            due: now,
            awake: Moment::default(),
            worst_delay: Peak::default(),
            longest_pause: Peak::default(),
            configured: timing,
            configured_at: Moment::default(),
            sending: timing,
            expecting: timing,
        }
    }

    pub(crate) fn advance(&mut self, now: Instant) {
        let passed = now.saturating_duration_since(self.real);
        let delay = now.saturating_duration_since(self.due.max(self.real) + TIMER_SLACK);
        self.awake = self.awake + passed.saturating_sub(delay);
        self.real = self.real.max(now);
        if delay > self.delay() {
            self.worst_delay = Peak(delay.min(MAX_DELAY), self.awake);
        }
        if delay > self.longest_pause.at(self.awake) {
            self.longest_pause = Peak(delay, self.awake);
        }
    }

    /// Follows the configuration. Nodes do not apply a change at the same instant, so for a while
    /// each sends at the faster of the old and new rates, and expects the slower.
    pub(crate) fn configure(&mut self, timing: Timing) {
        if timing != self.configured {
            (self.configured, self.configured_at) = (timing, self.awake);
            self.sending = self.sending.extremes(timing).0;
            self.expecting = self.expecting.extremes(timing).1;
        } else if self.awake.since(self.configured_at) >= RECENT {
            (self.sending, self.expecting) = (timing, timing);
        }
    }

    /// The timing at which this member sends.
    pub(crate) fn sending(&self) -> Timing {
        self.sending
    }

    /// The timing by which it judges the others.
    pub(crate) fn timing(&self) -> Timing {
        self.expecting
    }

    /// Notes when the member expects to run next, and returns that time.
    pub(crate) fn sleep_until(&mut self, moment: Moment) -> Instant {
        self.due = self.real + moment.since(self.awake);
        self.due
    }

    pub(crate) fn now(&self) -> Moment {
        self.awake
    }

    /// Real time since the process started. Other nodes only echo it.
    pub(crate) fn uptime(&self) -> Duration {
        self.real - self.started
    }

    pub(crate) fn instant_at(&self, uptime: Duration) -> Instant {
        self.started + uptime
    }

    /// The worst scheduling delay, halved for each [`RECENT`] that has passed since.
    pub(crate) fn delay(&self) -> Duration {
        self.worst_delay.at(self.awake)
    }

    /// The same, but at its whole length while it is [`MAX_DELAY`].
    pub(crate) fn whole_delay(&self) -> Duration {
        match self.delay() {
            MAX_DELAY => self.longest_pause.at(self.awake).max(MAX_DELAY),
            delay => delay,
        }
    }
}
