//! A peer's first route is not acknowledged until most nodes have saved its address.
//!
//! After a loss of power, End-of-RIB waits only for the sources that most disks name. A client that had
//! kept the route of any other source would drop it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use cluster::NodeId;

use super::Session;
use crate::restart::senders::KNOWN_FOR;

/// Slow disks must not cost a session its hold time, which may be 3 s.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct FirstRoute {
    /// How many UPDATEs have been let through.
    passed_updates: u64,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Unsaved,
    Saving {
        until: Instant,
        saved_by: BTreeSet<NodeId>,
    },
    /// The disks will name the peer until then, even if it has no routes.
    Saved { until: Instant },
}

/// What becomes of a session's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Passes,
    /// It begins to wait, and all nodes must be asked to save the peer's address.
    NeedsSaving,
    Waits,
}

impl FirstRoute {
    fn admit(&mut self, updates: u64, has_routes: bool, nodes: usize, now: Instant) -> Admission {
        let is_saved = match &self.state {
            _ if has_routes => true,
            _ if updates == self.passed_updates => return Admission::Passes,
            State::Saving { until, saved_by } if now < *until && 2 * saved_by.len() <= nodes => {
                return Admission::Waits;
            }
            State::Saving { .. } => true,
            State::Saved { until } => now < *until,
            State::Unsaved => false,
        };
        if !is_saved {
            let (until, saved_by) = (now + LONGEST_WAIT, BTreeSet::new());
            self.state = State::Saving { until, saved_by };
            return Admission::NeedsSaving;
        }
        // Only routes keep the peer on the disks. UPDATEs that leave none do not.
        if has_routes || matches!(self.state, State::Saving { .. }) {
            let until = now + KNOWN_FOR / 2;
            self.state = State::Saved { until };
        }
        self.passed_updates = updates;
        Admission::Passes
    }

    fn handle_saved(&mut self, node: NodeId) {
        if let State::Saving { saved_by, .. } = &mut self.state {
            saved_by.insert(node);
        }
    }
}

impl Session {
    /// Call it before any input is recorded, in a cluster of so many `nodes`.
    pub(crate) fn admit_input(&mut self, nodes: usize, now: Instant) -> Admission {
        if self.fsm.peering().is_none() {
            return Admission::Passes;
        }
        let updates = self.transport.route_detector.updates();
        let has_routes = self.replica.routes.live_len() > 0;
        self.first_route.admit(updates, has_routes, nodes, now)
    }

    pub(crate) fn handle_address_saved(&mut self, node: NodeId) {
        self.first_route.handle_saved(node);
    }
}

#[cfg(test)]
mod tests {
    use super::Admission::*;
    use super::*;

    #[test]
    fn bug_1120_a_first_route_waits_for_most_disks_or_for_a_second() {
        let now = Instant::now();
        for (savers, waits) in [(["a", "a"], true), (["a", "b"], false)] {
            let mut it = FirstRoute::default();
            assert_eq!(it.admit(0, false, 3, now), Passes);
            assert_eq!(it.admit(1, false, 3, now), NeedsSaving);
            (savers.into_iter()).for_each(|name| it.handle_saved(NodeId::of(name)));
            assert_eq!(it.admit(2, false, 3, now) == Waits, waits);
            assert_eq!(it.admit(2, false, 3, now + LONGEST_WAIT), Passes);
        }
    }

    #[test]
    fn a_peer_that_has_long_had_no_route_is_saved_again_but_not_for_a_keepalive() {
        let (mut it, now) = (FirstRoute::default(), Instant::now());
        assert_eq!(it.admit(1, true, 3, now), Passes);
        assert_eq!(it.admit(2, false, 3, now + LONGEST_WAIT), Passes);
        assert_eq!(it.admit(2, false, 3, now + KNOWN_FOR), Passes);
        assert_eq!(it.admit(3, false, 3, now + KNOWN_FOR), NeedsSaving);
    }
}
