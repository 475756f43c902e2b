//! BFD that was up when its peer reconnected in a graceful restart, until the peer's next BFD packet.
//!
//! If none comes, the router has died, or has restarted with a new BFD session or with none. So silence
//! alone ends nothing: the new connection is probed, and the peer is given up only without a sign of life there.
//! A connection that has ended too gives none.

use std::time::{Duration, Instant};

use tcp::Connection;

use crate::peer_bfd::Listening;
use crate::sessions::journal::AwaitedBfd;

/// TCP sends a dozen probes in this time.
const LEAST_PROBING: Duration = Duration::from_secs(1);

pub(super) struct FormerBfd {
    /// What the journal holds.
    pub(super) awaited: AwaitedBfd,
    expires_at: Instant,
    probed_at: Option<Instant>,
}

impl FormerBfd {
    pub(super) fn of(machine: &bfd::Session, established_at: u64) -> Option<FormerBfd> {
        let ((last, heard), expires_at) = machine.heard().zip(machine.expires_at())?;
        (machine.state() == bfd::State::Up).then_some(FormerBfd {
            awaited: AwaitedBfd {
                detection_time: expires_at - heard,
                is_independent: last.is_independent,
                established_at,
            },
            expires_at,
            probed_at: None,
        })
    }

    /// A successor waits anew, and from the end of the last owner's lease, as it ignores a new BFD session until then.
    pub(super) fn resume(awaited: AwaitedBfd, now: Instant) -> FormerBfd {
        FormerBfd {
            awaited,
            expires_at: now + cluster::SILENT_AFTER + awaited.detection_time,
            probed_at: None,
        }
    }

    /// The peer has reconnected once more.
    pub(super) fn passed_on(&self, established_at: u64) -> FormerBfd {
        FormerBfd {
            awaited: AwaitedBfd {
                established_at,
                ..self.awaited
            },
            expires_at: self.expires_at,
            probed_at: None,
        }
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.probed_at.is_some()
    }

    /// Call it at every tick. Returns whether the peer has outlived this BFD session.
    pub(super) fn review(
        &mut self,
        mut tcp: Option<&mut Connection>,
        received: u64,
        now: Instant,
    ) -> bool {
        if !self.is_overdue() && now >= self.expires_at {
            self.probed_at = Some(now);
            tcp.iter_mut().for_each(|it| it.nudge(now));
        }
        // A kernel also answers for daemons that hang.
        let is_explained = !self.awaited.is_independent || received > self.awaited.established_at;
        self.is_overdue() && tcp.is_some_and(|it| !it.is_probing()) && is_explained
    }

    /// A passive peer begins its new BFD session only when we call, which we have done after `time_to_call`.
    pub(super) fn has_failed(
        &self,
        listening: Listening,
        tcp: Option<&Connection>,
        time_to_call: Duration,
    ) -> bool {
        let wait = match tcp.is_some_and(Connection::is_probing) {
            true => LEAST_PROBING,
            false => time_to_call,
        };
        (self.probed_at).is_some_and(|at| {
            listening.until >= at.max(listening.since) + wait.max(self.awaited.detection_time)
        })
    }
}
