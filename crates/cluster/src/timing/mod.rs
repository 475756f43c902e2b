//! The cluster's timers, side by side.
//!
//! Those that decide how soon a failure is noticed derive from the two settings in [`Timing`]. The
//! others are fixed, because they follow from how long work takes and not from the network. No
//! promise depends on a setting: `raft::lease` asserts its relations for the whole range of both.

pub(crate) mod clock;

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The longest silence that is tolerated, however starved the machines are.
pub(crate) const MAX_TOLERANCE: Duration = Duration::from_millis(800);
/// A longer scheduling delay stretches no timeout any further, and counts as this.
pub(crate) const MAX_DELAY: Duration = MAX_TOLERANCE.checked_div(2).unwrap();
/// From a leader's last heartbeat until its successor's first, with time for a split vote.
pub const LONGEST_ELECTION: Duration = Duration::from_secs(1);
/// Whatever was lost or has failed is tried again after this long.
pub const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A worker or a link that has work, and shows no progress for this long, is stuck.
pub const STUCK_AFTER: Duration = Duration::from_secs(1);
/// A node is caught up while it is at most this far behind the log.
pub(crate) const CAUGHT_UP: Duration = Duration::from_millis(300);
/// A node that is this far behind the log is lagging.
pub(crate) const MAX_LAG: Duration = Duration::from_secs(2);
/// A symptom that is over still counts as recent for this long.
pub(crate) const RECENT: Duration = Duration::from_secs(2);
/// After an overload or the loss of a node, the cluster is not taken to be calm for this long.
pub(crate) const CALM_AFTER: Duration = Duration::from_secs(5);
/// The wait before a remedy that can end sessions.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// Damping forgets one failure for each such period without another.
pub(crate) const DAMPING_DECAY: Duration = Duration::from_secs(30);
/// For so long after an ingress address has moved, frames may still come through its last holder.
pub const IN_FLIGHT: Duration = Duration::from_millis(250);
/// How long a withdrawal of the service address is given to cross the fabric.
pub const CONVERGENCE: Duration = Duration::from_secs(1);
/// An ingress failover lasts long enough for the next holder to be blamed, so that the address goes on to a third.
pub const INGRESS_FAILOVER: Duration = Duration::from_secs(5);
/// A shorter round trip is no distance, and saving one is not worth any effort.
pub(crate) const ONE_ROOM: Duration = Duration::from_millis(2);

/// A node is given this many times the scheduling delay that it has lately had.
pub(crate) const DELAY_FACTOR: u32 = 4;

/// How quickly failures are detected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "(u16, u16)")]
pub struct Timing {
    heartbeat_ms: u16,
    dead_after_ms: u16,
}

impl Default for Timing {
    /// A Linux peer first retransmits after about 205 ms, and its session should have a new owner by then.
    fn default() -> Timing {
        Timing::new(20, 160)
    }
}

impl From<(u16, u16)> for Timing {
    fn from((heartbeat_ms, dead_after_ms): (u16, u16)) -> Timing {
        Timing::new(heartbeat_ms, dead_after_ms)
    }
}

impl Timing {
    const HEARTBEAT_MS: RangeInclusive<u16> = 5..=100;
    const FEWEST_HEARTBEATS: u16 = 4;
    pub(crate) const SLOWEST: Timing = Timing {
        heartbeat_ms: *Timing::HEARTBEAT_MS.end(),
        dead_after_ms: MAX_TOLERANCE.as_millis() as u16,
    };

    /// A value outside its range is replaced by the nearest one inside.
    pub fn new(heartbeat_ms: u16, dead_after_ms: u16) -> Timing {
        let (fastest, slowest) = Timing::HEARTBEAT_MS.into_inner();
        let heartbeat_ms = heartbeat_ms.clamp(fastest, slowest);
        let shortest = heartbeat_ms * Timing::FEWEST_HEARTBEATS;
        Timing {
            heartbeat_ms,
            dead_after_ms: dead_after_ms.clamp(shortest, Timing::SLOWEST.dead_after_ms),
        }
    }

    /// How often the leader and each follower exchange a heartbeat.
    pub const fn heartbeat(self) -> Duration {
        Duration::from_millis(self.heartbeat_ms as u64)
    }

    /// The silence after which a node is dead, on machines that keep up with their work.
    pub const fn dead_after(self) -> Duration {
        Duration::from_millis(self.dead_after_ms as u64)
    }

    /// How often every node greets every other. Two hellos fit into [`Timing::dead_after`], so the
    /// other nodes can confirm a death by the time that the leader declares it.
    pub(crate) fn hello(self) -> Duration {
        self.dead_after() / 2
    }

    /// The silence that makes a node suspect: one missed heartbeat. Scheduling delay does not extend
    /// it, because suspicion costs nothing.
    pub(crate) fn suspect_after(self) -> Duration {
        self.heartbeat() * 7 / 4
    }

    /// The silence that makes any other link suspect: one missed hello.
    pub(crate) fn missed_after(self) -> Duration {
        self.hello() + self.suspect_after()
    }

    /// The silence after which, while decisions flow, the others go on without a node: it is
    /// suspended, and if it leads it is replaced. A mistake costs little, as it stays in service.
    pub(crate) fn stall_after(self) -> Duration {
        (self.heartbeat() * 12 / 5).max(self.dead_after() * 3 / 10)
    }

    /// The silence after which the leader has all nodes ping a follower. It is short, so that between
    /// sites the two round trips to their reports end about when a suspension is due.
    pub(crate) fn ping_after(self) -> Duration {
        self.heartbeat() * 5 / 4
    }

    /// How often a suspect is asked before its suspension, so that a few lost datagrams suspend nobody.
    pub(crate) fn heartbeat_retry(self) -> Duration {
        self.heartbeat() * 3 / 20
    }

    /// A node is slow if its round trips are this much longer than the others'. By default a standby
    /// that is 40 or 50 ms away is still worth having, and one that is 60 ms late is not.
    pub(crate) fn slow_after(self) -> Duration {
        self.dead_after() / 3
    }

    /// How soon an unanswered pre-vote is first repeated.
    pub(crate) fn pre_vote_retry(self) -> Duration {
        self.heartbeat() * 2 / 5
    }

    /// The faster and the slower of each setting.
    fn extremes(self, other: Timing) -> (Timing, Timing) {
        let pick = |of: fn(u16, u16) -> u16| Timing {
            heartbeat_ms: of(self.heartbeat_ms, other.heartbeat_ms),
            dead_after_ms: of(self.dead_after_ms, other.dead_after_ms),
        };
        (pick(u16::min), pick(u16::max))
    }
}

/// Extends a timeout for a machine that has lately run `delay` late.
pub(crate) fn stretch(timeout: Duration, delay: Duration) -> Duration {
    timeout.max(delay.saturating_mul(DELAY_FACTOR).min(MAX_TOLERANCE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timers_keep_their_order_whatever_is_configured() {
        for heartbeat_ms in (0..=120).chain([u16::MAX]) {
            for dead_after_ms in (0..=900).chain([u16::MAX]) {
                let timing = Timing::new(heartbeat_ms, dead_after_ms);
                let rising = [
                    timing.pre_vote_retry(),
                    timing.heartbeat(),
                    timing.ping_after(),
                    timing.suspect_after(),
                    timing.stall_after().min(timing.hello()),
                    timing.stall_after().max(timing.hello()),
                    timing.dead_after(),
                    MAX_TOLERANCE,
                ];
                assert!(rising.is_sorted() && !rising[0].is_zero(), "{timing:?}");
            }
        }
    }
}
