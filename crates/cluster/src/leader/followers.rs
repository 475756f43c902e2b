//! What the leader has heard from each member, itself included, and the leases that follow from it.

use std::collections::BTreeMap;
use std::time::Duration;

use ids::{Incarnation, LogIndex, NodeId};

use crate::local::Local;
use crate::message::Ack;
use crate::safety::lease::Grant;
use crate::safety::log::Log;
use crate::safety::state::State;
use crate::timing::clock::Moment;

pub(super) struct Follower {
    pub(super) incarnation: Incarnation,
    pub(super) heard: Moment,
    /// The uptime before which its silence does not count, as only its hellos were heard then.
    pub(super) watched_since: Duration,
    /// Its recent scheduling delay, however long.
    pub(super) delay: Duration,
    pub(super) ack: Option<Ack>,
    /// When its worker was last seen to get further in the log.
    pub(super) advanced: Moment,
    matched: LogIndex,
    matched_at: Moment,
}

impl Follower {
    /// The uptime at which its silence began.
    pub(super) fn last_contact(&self, node: NodeId, local: &Local) -> Option<Duration> {
        Some(local.meters.last_contact(node)?.max(self.watched_since))
    }
}

#[derive(Default)]
pub(super) struct Followers {
    all: BTreeMap<NodeId, Follower>,
}

impl Followers {
    /// Keeps one record for the current incarnation of each node. A new one's silence counts from
    /// when its first answer can be here.
    pub(super) fn follow_roster(&mut self, state: &State, local: &Local) {
        let now = local.now();
        self.all
            .retain(|&node, follower| state.is_current(node, follower.incarnation));
        for (node, incarnation) in state.incarnations() {
            self.all.entry(node).or_insert_with(|| Follower {
                incarnation,
                heard: now + local.meters.round_trip(node),
                watched_since: local.clock.uptime() + local.meters.round_trip(node),
                delay: Duration::ZERO,
                ack: None,
                advanced: now,
                matched: LogIndex(0),
                matched_at: now,
            });
        }
    }

    /// Counts a node's silence from before this leader was elected.
    pub(super) fn backdate(&mut self, node: NodeId, heard: Moment, delay: Duration) {
        if let Some(follower) = self.all.get_mut(&node) {
            (follower.heard, follower.delay) = (heard, delay);
            follower.watched_since = Duration::ZERO;
        }
    }

    pub(super) fn handle_ack(
        &mut self,
        node: NodeId,
        from: Incarnation,
        ack: Ack,
        log: &mut Log,
        local: &Local,
    ) {
        let now = local.now();
        let Some(follower) = self.all.get_mut(&node).filter(|it| it.incarnation == from) else {
            return;
        };
        if (follower.ack.as_ref()).is_none_or(|last| last.taken < ack.taken) {
            follower.advanced = now;
        }
        (follower.heard, follower.delay, follower.ack) = (now, ack.delay, Some(ack));
        let matched = log.matched(from);
        let is_on_its_way = local.pipes.is_backlogged(node);
        if matched != follower.matched || matched.0 == log.last().index || is_on_its_way {
            (follower.matched, follower.matched_at) = (matched, now);
        } else if now.since(follower.matched_at) >= local.clock.timing().hello() {
            // It is behind and does not move, so it has probably lost an append.
            follower.matched_at = now;
            log.nudge(from);
        }
    }

    pub(super) fn get(&self, node: NodeId) -> Option<&Follower> {
        self.all.get(&node)
    }

    pub(super) fn ack(&self, node: NodeId) -> Option<&Ack> {
        self.get(node)?.ack.as_ref()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (NodeId, &Follower)> {
        self.all.iter().map(|(&node, follower)| (node, follower))
    }

    pub(super) fn grant(&self, node: NodeId, state: &State) -> Option<Grant> {
        Some(Grant {
            tenure: state.map.tenure(node)?,
            asked: self.ack(node)?.sent,
        })
    }
}
