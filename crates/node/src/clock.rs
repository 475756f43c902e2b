//! Time, as the stages are told it.
//!
//! Coarse timers run together at each *tick*, so that the records they cause share one frame to each
//! standby. Without a lease, sessions' timers do not run.

use std::time::{Duration, Instant};

pub(crate) use cluster::IN_FLIGHT;

/// How often a node's coarse timers run.
pub const TICK: Duration = Duration::from_millis(50);

/// How often a node says again what a death may have lost, until it sees the result.
pub(crate) const REPEAT_INTERVAL: Duration = Duration::from_secs(1);

/// The least time between two reports of the same trouble with a configured peer.
pub(crate) const LOG_SPACING: Duration = Duration::from_secs(1);

/// What strangers or a broken peer can make us log is limited in each such period.
pub(crate) const LOG_PERIOD: Duration = Duration::from_secs(60);

/// How long a stalled session keeps the way that has worked. Going back costs two timeouts if it fails.
pub(crate) const RELAY_TIME: Duration = Duration::from_secs(10);

/// By then every living node has replayed to a slot's new owner what it had kept of the peers' segments.
pub(crate) const REPLAY_TIME: Duration = Duration::from_secs(1);

/// The time between two ticks.
#[derive(Clone, Copy)]
pub(crate) struct Tick {
    pub(crate) previous: Instant,
    pub(crate) now: Instant,
}

impl Tick {
    /// A busy node may miss a few ticks. One that misses more was paused or had no lease, and may not
    /// have heard its peers.
    pub(crate) const LONGEST: Duration = TICK.saturating_mul(5);

    pub(crate) fn length(&self) -> Duration {
        self.now.saturating_duration_since(self.previous)
    }

    pub(crate) fn is_pause(&self) -> bool {
        self.length() > Tick::LONGEST
    }
}

/// The time of day. It only dates sessions, their input and decisions for operators; no protocol depends on it.
#[derive(Clone, Copy, Default)]
pub(crate) struct WallClock(Option<(Duration, Instant)>);

impl WallClock {
    pub(crate) fn new(unix_time: Duration, now: Instant) -> WallClock {
        WallClock(Some((unix_time, now)))
    }

    /// Seconds since 1970, if the clock has been set.
    pub(crate) fn unix_time_s(&self, now: Instant) -> Option<u64> {
        Some(self.unix_time_ms(now)? / 1000)
    }

    pub(crate) fn unix_time_ms(&self, now: Instant) -> Option<u64> {
        let (time, at) = self.0?;
        Some((time + now.saturating_duration_since(at)).as_millis() as u64)
    }

    /// The same as journals keep it, or zero.
    pub(crate) fn journal_time_s(&self, now: Instant) -> u32 {
        (self.unix_time_s(now)).map_or(0, |time_s| time_s.try_into().unwrap_or(u32::MAX))
    }
}

/// Until when the node may speak to peers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lease(pub(crate) Option<Instant>);

impl Lease {
    pub(crate) fn holds(self, now: Instant) -> bool {
        self.0.is_some_and(|until| now < until)
    }
}
