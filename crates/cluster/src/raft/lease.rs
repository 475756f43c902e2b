//! Leases: a node speaks to peers only while it holds one.
//!
//! Each answer to a heartbeat asks for a lease, which counts from when it was asked for, on the
//! holder's own clock. The leader grants it only while a quorum has answered a recent heartbeat.
//! So a node that is cut off falls silent within [`SILENT_AFTER`], whoever leads its side (P5).
//!
//! A standby does not wait for that. What the old owner can still send was committed before, so it
//! is the same as what the new owner sends (I2). Only what starts a session's stream anew must
//! wait: giving up its slot, and bootstrapping another generation.
//!
//! A suspended node keeps its tenure, and may hear heartbeats while the log does not reach it. So a lease also takes
//! every change of placement but the [latest](Placements), and a former owner falls silent as soon as a minority does (I1).

use std::collections::VecDeque;
use std::time::Duration;

use ids::{LogIndex, NodeId, Tenure};
use serde::{Deserialize, Serialize};

use crate::raft::state::State;
use crate::timing::{GIVE_UP_AFTER, LONGEST_ELECTION, MAX_TOLERANCE, Timing};

/// A lease lasts this long from when its holder asked for it.
pub(crate) const LEASE: Duration = Duration::from_millis(1200);
/// A worker is told of a renewal only if it adds this much.
pub(crate) const LEASE_STEP: Duration = Duration::from_millis(90);
/// An answer counts towards a quorum for this long after the heartbeat that it answers was sent.
pub(crate) const QUORUM_LASTS: Duration = Duration::from_millis(400);
/// Every lease of a minority has ended this long after the cut. P5 names this figure.
pub const SILENT_AFTER: Duration = Duration::from_secs(2);

const _: () = {
    let (lease, heartbeat) = (LEASE.as_millis(), Timing::SLOWEST.heartbeat().as_millis());
    assert!(
        (QUORUM_LASTS.as_millis() + lease) * 11 / 10 <= SILENT_AFTER.as_millis(),
        "a minority's last lease ends before a new generation begins, though its clock is 10% slow"
    );
    assert!(
        SILENT_AFTER.as_millis() < GIVE_UP_AFTER.as_millis(),
        "an owner's lease ends before its sessions are given up"
    );
    assert!(
        MAX_TOLERANCE.as_millis() + 2 * heartbeat <= LONGEST_ELECTION.as_millis()
            && LONGEST_ELECTION.as_millis() + heartbeat + LEASE_STEP.as_millis() <= lease,
        "a new leader renews the leases before they lapse"
    );
    assert!(
        2 * heartbeat < QUORUM_LASTS.as_millis(),
        "one lost heartbeat does not stop the leases"
    );
};

/// A lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub(crate) tenure: Tenure,
    /// The holder's uptime when it asked.
    pub(crate) asked: Duration,
}

impl Grant {
    /// The holder's uptime at which it ends.
    pub(crate) fn ends(self, uptime: Duration) -> Duration {
        self.asked.min(uptime) + LEASE
    }
}

/// The changes of placement that a leader has applied, which its followers have [`QUORUM_LASTS`] to get.
pub(crate) struct Placements {
    /// The log's end at the election. Nobody knows how old the entries up to there are.
    inherited: LogIndex,
    /// The last change that is older than that.
    overdue: LogIndex,
    /// The later ones, each with the leader's uptime.
    recent: VecDeque<(Duration, LogIndex)>,
}

impl Placements {
    pub(crate) fn new(inherited: LogIndex) -> Placements {
        Placements {
            inherited,
            overdue: LogIndex(0),
            recent: VecDeque::new(),
        }
    }

    /// Takes in the entry of the `latest` change, and returns how much of the log a lease takes.
    pub(crate) fn required(&mut self, latest: LogIndex, uptime: Duration) -> LogIndex {
        if latest > self.recent.back().map_or(self.overdue, |it| it.1) {
            self.recent.push_back((uptime, latest));
        }
        while let Some(&(applied_at, index)) = self.recent.front()
            && uptime >= applied_at + QUORUM_LASTS
        {
            self.overdue = index;
            self.recent.pop_front();
        }
        self.overdue.max(latest.min(self.inherited))
    }
}

/// Whether leases may be granted, given the age of the last heartbeat that each node has answered.
///
/// Besides a quorum this takes half of the record's voters, which differ from the roster while
/// nodes are added or removed. The rest are then too few to bootstrap another generation.
pub(crate) fn may_grant(state: &State, age: impl Fn(NodeId) -> Option<Duration>) -> bool {
    let is_recent = |node| age(node).is_some_and(|age| age < QUORUM_LASTS);
    has_prompt_quorum(state, &age) && state.voters.beyond_half(is_recent) >= 0
}

/// The part of that in which another leader might do better.
pub(crate) fn has_prompt_quorum(state: &State, age: impl Fn(NodeId) -> Option<Duration>) -> bool {
    let is_recent = |node| age(node).is_some_and(|age| age < QUORUM_LASTS);
    (state.roster).has_quorum(|node, voter| state.is_current(node, voter) && is_recent(node))
}

#[test]
fn a_lease_takes_the_placements_of_earlier_terms_at_once_and_later_ones_after_a_while() {
    let mut placements = Placements::new(LogIndex(10));
    let mut required =
        |latest, ms| (placements.required(LogIndex(latest), Duration::from_millis(ms))).0;
    assert_eq!([required(5, 0), required(8, 1)], [5, 8]);
    assert_eq!([required(20, 100), required(30, 499)], [10, 10]);
    assert_eq!([required(30, 500), required(40, 898)], [20, 20]);
    assert_eq!([required(40, 899), required(40, 9000)], [30, 40]);
}
