//! Leases: a node speaks to peers only while it holds one.
//!
//! Each answer to a heartbeat asks for a lease, which counts from when it was asked for, on the
//! holder's own clock. The leader grants it only while a quorum has answered a recent heartbeat.
//! So a node that is cut off falls silent within [`SILENT_AFTER`], whoever leads its side (P5).
//!
//! A standby does not wait for that. What the old owner can still send was committed before, so it
//! is the same as what the new owner sends (I2). Only what starts a session's stream anew must
//! wait: giving up its slot, and founding another generation.

use std::time::Duration;

use ids::{NodeId, Tenure};
use serde::{Deserialize, Serialize};

use crate::safety::state::State;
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

/// Whether leases may be granted, given the age of the last heartbeat that each node has answered.
///
/// Besides a quorum this takes half of the record's voters, which differ from the roster while
/// nodes are added or removed. The rest are then too few to found another generation.
pub(crate) fn may_grant(state: &State, age: impl Fn(NodeId) -> Option<Duration>) -> bool {
    let is_recent = |node| age(node).is_some_and(|age| age < QUORUM_LASTS);
    has_prompt_quorum(state, &age) && state.voters.beyond_half(is_recent) >= 0
}

/// The part of that in which another leader might do better.
pub(crate) fn has_prompt_quorum(state: &State, age: impl Fn(NodeId) -> Option<Duration>) -> bool {
    let is_recent = |node| age(node).is_some_and(|age| age < QUORUM_LASTS);
    (state.roster).has_quorum(|node, voter| state.is_current(node, voter) && is_recent(node))
}
