//! The check that peers are still heard without a departing node (P7).
//!
//! The forecast knows only of faults that probes meet, and a filter that picks out the peers' packets is none of those.
//! So a drain or a SIGTERM is complete only once the node holds nothing, all peers have been probed, and no more of them are
//! silent than before. If more are, the node works again for long enough that ingress failover can reach it.
//! Peers that stay silent are dead, and do not count against the second attempt. If that fails too, the node is needed.
//!
//! A drained node is recalled too while no node is known to reach the peers. An outage of the router looks the same as a fault
//! that spares only this node, so afterwards its drain is checked again. Fewer nodes are recalled than a session has copies.

use ids::NodeId;
use serde::{Deserialize, Serialize};

use super::{COPIES, NodeDetails, State};
use crate::change::Change;
use crate::map::Map;

/// How far the check of one node has come. The leader [advances](crate::leader) it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum PeerCheck {
    /// It has passed, or none is needed.
    #[default]
    Done,
    /// It begins when the node's work starts to move.
    Due,
    /// The work is moving. So many peers were silent before.
    Moving { silent_before: u32 },
    /// The node holds nothing, and all peers have been probed since.
    Probing { silent_before: u32 },
    /// Peers fell silent, so the node works again for now.
    Recalled,
    /// They did so again. A new drain is then undone, and an older one waits for the operator to repeat it. SIGTERM tries again later.
    Failed,
}

impl PeerCheck {
    pub(super) fn keeps_working(self) -> bool {
        matches!(self, PeerCheck::Recalled | PeerCheck::Failed)
    }
}

impl State {
    /// The nodes whose check is not done.
    pub(crate) fn peer_checks(&self) -> impl Iterator<Item = (NodeId, PeerCheck)> + '_ {
        let all = self.details.iter().map(|(&node, it)| (node, it.peer_check));
        all.filter(|&(_, check)| check != PeerCheck::Done)
    }

    pub(crate) fn has_asked_to_leave(&self, node: NodeId) -> bool {
        (self.details.get(&node)).is_some_and(|it| it.asked_to_leave.is_some())
    }

    /// Whether the check of `node` is past its first attempt.
    pub(crate) fn was_recalled(&self, node: NodeId) -> bool {
        self.details.get(&node).is_some_and(|it| it.was_recalled)
    }

    pub(super) fn advance_peer_check(&mut self, map: &mut Map, node: NodeId, next: PeerCheck) {
        let Some(details) = self.details.get(&node) else {
            return;
        };
        let is_needed =
            || details.drained_by_operator && self.why_needed(map, node, |_| true).is_some();
        let next = match next {
            PeerCheck::Recalled if details.was_recalled => PeerCheck::Failed,
            // A process that has only asked to leave waits by itself while it is needed.
            PeerCheck::Due if is_needed() && details.drain_is_new => PeerCheck::Failed,
            PeerCheck::Due if is_needed() => return,
            next => next,
        };
        if next == PeerCheck::Failed
            && details.drain_is_new
            && !self.waits_for_disks(&Change::Undrain(node), true)
        {
            _ = self.set_drained(node, false);
        }
        map.peer_probes += u32::from(matches!(next, PeerCheck::Probing { .. }));
        (self.details.entry(node)).and_modify(|it| it.peer_check = next);
    }

    /// Begins, rewinds and ends checks as the new `map` requires.
    pub(super) fn review_peer_checks(&mut self, map: &Map) {
        let has_peers = map.has_sessions() && map.cluster_mode.speaks();
        // The operator has been told that these can be stopped, and may cut the power of all at once.
        let is_back = |it: &&NodeDetails| it.has_passed_drain() && it.peer_check != PeerCheck::Done;
        let mut recalled = self.details.values().filter(is_back).count();
        for (&node, it) in &mut self.details {
            let is_departing = (it.drained_by_operator || it.asked_to_leave.is_some())
                && !(it.drained_by_operator && it.drain_is_forced || it.released);
            let can_work = map.tenure(node).is_some() && map.settings.has_node(node);
            let is_moot = !(is_departing && can_work && has_peers);
            it.drain_is_new &=
                !is_moot && it.drained_by_operator && it.peer_check != PeerCheck::Done;
            let is_doubted = it.has_passed_drain() && self.reports.has_doubts();
            it.peer_check = match it.peer_check {
                _ if is_moot => PeerCheck::Done,
                check if check.keeps_working() => check,
                PeerCheck::Done if is_doubted && recalled + 1 < COPIES => {
                    recalled += 1;
                    PeerCheck::Recalled
                }
                // A last resort for a proven fault goes back to rest when the probes pass again.
                PeerCheck::Done if it.drained_by_operator => PeerCheck::Done,
                _ if is_doubted => PeerCheck::Failed,
                _ if !self.map.is_draining(node) => PeerCheck::Due,
                check => check,
            };
            it.was_recalled = it.peer_check.keeps_working()
                || it.was_recalled && it.peer_check != PeerCheck::Done;
        }
    }
}

impl NodeDetails {
    pub(super) fn has_passed_drain(&self) -> bool {
        self.drained_by_operator && !self.drain_is_new
    }
}
