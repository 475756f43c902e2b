//! What the leader has heard from each member, itself included, and the leases that follow from it.

use std::collections::BTreeMap;
use std::time::Duration;

use ids::{Incarnation, LogIndex, NodeId};

use crate::faults::Role;
use crate::local::Local;
use crate::message::Ack;
use crate::raft::lease::Grant;
use crate::raft::log::Log;
use crate::raft::state::State;
use crate::timing::clock::Moment;

/// What the other nodes make of a follower's silence. Its next answer ends that.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Suspicion {
    None,
    /// They have been told to ping it in every heartbeat since this uptime.
    Pinged(Duration),
    /// One of them has heard it long after it fell silent here, so a link is at fault.
    Refuted,
    /// It fell silent as the last leader, or with it, and a majority has voted since.
    Confirmed,
}

pub(super) struct Follower {
    pub(super) incarnation: Incarnation,
    pub(super) heard: Moment,
    /// The uptime before which its silence does not count, as only its hellos were heard then.
    pub(super) watched_since: Duration,
    /// Its recent scheduling delay, however long.
    pub(super) delay: Duration,
    pub(super) ack: Option<Ack>,
    pub(super) suspicion: Suspicion,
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
                suspicion: Suspicion::None,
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

    pub(super) fn suspect(&mut self, node: NodeId, suspicion: Suspicion) {
        self.all
            .entry(node)
            .and_modify(|it| it.suspicion = suspicion);
    }

    /// The followers that all nodes are to ping now.
    pub(super) fn name_suspects(&mut self, state: &State, local: &Local) -> Vec<Incarnation> {
        let mut suspects = Vec::new();
        let could_be_suspended = |node| state.map.role(node) == Role::Full && node != local.node;
        for (&node, follower) in &mut self.all {
            let is_overdue = local.now().since(follower.heard) >= local.clock.timing().ping_after();
            follower.suspicion = match follower.suspicion {
                _ if !could_be_suspended(node) => Suspicion::None,
                Suspicion::None if is_overdue => Suspicion::Pinged(local.clock.uptime()),
                unchanged => unchanged,
            };
            if let Suspicion::Pinged(_) = follower.suspicion {
                suspects.push(follower.incarnation);
            }
        }
        suspects
    }

    /// When the next answer becomes overdue, of those that were not at the moment `after`.
    pub(super) fn next_overdue(&self, after: Moment, local: &Local) -> Option<Moment> {
        let others = self.iter().filter(|it| it.0 != local.node);
        let overdue = others.map(|(_, it)| it.heard + local.clock.timing().ping_after());
        overdue.filter(|&at| at > after).min()
    }

    /// For how long a majority could have had a node's answers to its pings. A node that is in any
    /// connected majority is heard by one of these.
    pub(super) fn pinged_for(&self, node: NodeId, state: &State) -> Duration {
        let since = match self.get(node).map(|it| it.suspicion) {
            Some(Suspicion::Pinged(since)) => since,
            Some(Suspicion::Confirmed) => return Duration::MAX,
            _ => return Duration::ZERO,
        };
        let waited = |witness| {
            let ack = self.ack(witness)?;
            let link = ack.links.iter().find(|it| it.0 == node);
            (ack.echo).checked_sub(since + link.map_or(Duration::ZERO, |it| it.1.round_trip()))
        };
        let is_of_a_majority = |&span: &Duration| {
            (state.roster)
                .has_quorum(|it, voter| state.is_current(it, voter) && waited(it) >= Some(span))
        };
        let spans = self.all.keys().filter_map(|&it| waited(it));
        spans.filter(is_of_a_majority).max().unwrap_or_default()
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
        for (heard, age) in &ack.hears {
            // What a dead node has left in the queues may be read a little later.
            if let Some(suspect) = self.all.get_mut(heard)
                && let Suspicion::Pinged(since) = suspect.suspicion
                && ack.echo.saturating_sub(*age) >= since + local.clock.timing().suspect_after()
            {
                suspect.suspicion = Suspicion::Refuted;
            }
        }
        let Some(follower) = self.all.get_mut(&node).filter(|it| it.incarnation == from) else {
            return;
        };
        if (follower.ack.as_ref()).is_none_or(|last| last.taken < ack.taken) {
            follower.advanced = now;
        }
        (follower.heard, follower.delay, follower.ack) = (now, ack.delay, Some(ack));
        follower.suspicion = Suspicion::None;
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
