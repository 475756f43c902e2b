//! A member's end of the heartbeat.
//!
//! Its answer carries evidence for the failure detector, and asks for a lease. The next heartbeat
//! brings that lease, and says whether the leader suspects any node.

use std::time::{Duration, Instant};

use ids::{Incarnation, LogIndex, MapVersion, NodeId};

use super::{GATHERS_NOBODY, Membership};
use crate::api::{Event, Progress};
use crate::faults::{Fault, LinkFault, LinkQuality};
use crate::local::Local;
use crate::message::{Ack, Heartbeat, Message};
use crate::raft::lease::{Grant, LEASE_STEP};
use crate::raft::log::GENESIS;
use crate::timing::{ONE_ROOM, STUCK_AFTER, stretch};

impl Membership {
    pub(super) fn handle_heartbeat(
        &mut self,
        node: NodeId,
        from: Incarnation,
        heartbeat: &Heartbeat,
        local: &mut Local,
    ) {
        self.is_far = local.meters.distance() >= ONE_ROOM;
        if self.log.follow(from, heartbeat.term, heartbeat.commit) {
            self.election
                .hear_leader((node, from), heartbeat.term, local.now());
            self.election.expect(heartbeat);
            self.apply(local);
            self.is_let_go = heartbeat.may_exit;
            self.take_lease(heartbeat.grant, local);
            if heartbeat.is_out {
                self.give_up_lease(local);
            }
            self.take_trust(heartbeat.trusted_map, local);
            if heartbeat.wants_probes {
                self.probe_all_links(local);
            }
            for &suspect in &heartbeat.suspects {
                local.send(suspect, Message::Ping, &[]);
            }
        }
        // A deposed leader learns the new term from this.
        local.send(from, Message::Ack(self.ack(heartbeat.sent, local)), &[]);
    }

    /// How far the worker has dealt with the log.
    fn taken(&self) -> LogIndex {
        let applied = (self.progress.as_ref()).map_or(LogIndex(0), |(it, _)| it.applied);
        match self.state().is_some_and(|it| applied >= it.last_decision) {
            true => self.applied(),
            false => applied.max(self.level_until),
        }
    }

    fn ack(&self, echo: Duration, local: &Local) -> Ack {
        let now = local.now();
        let unreported = Progress::default();
        let progress = self
            .progress
            .as_ref()
            .map_or(&unreported, |(progress, _)| progress);
        let lasts = STUCK_AFTER + stretch(Duration::ZERO, local.clock.delay());
        let is_worker_running = self
            .progress
            .as_ref()
            .is_some_and(|&(_, at)| now.since(at) < lasts);
        Ack {
            term: self.log.term(),
            echo,
            sent: local.clock.uptime(),
            delay: local.clock.whole_delay(),
            taken: self.taken(),
            is_worker_running,
            has_worker_halted: self.halted_in.is_some()
                && self.halted_in == self.state().and_then(|state| state.map.tenure(local.node)),
            table_complete: self.state.is_some()
                && progress.table_complete
                && progress.snapshot == self.snapshot,
            peer_paths: progress.peer_paths,
            path_evidence: progress.path_evidence,
            peer_census: progress.peer_census,
            interval: progress.interval,
            faulty_links: self.faulty_links(&progress.waiting_for, local),
            silent_for: self.time_silent_links(local),
            links: self.measure_links(local),
            has_heard_all: self.has_heard_all(local),
            hears: self.hears(local),
        }
    }

    pub(crate) fn note_traffic(&mut self, from: NodeId, at: Instant) {
        let last = self.heard.entry(from).or_insert(at);
        *last = at.max(*last);
    }

    fn hears(&self, local: &Local) -> Vec<(NodeId, Duration)> {
        let ages = (self.heard.iter())
            .map(|(&node, &at)| (node, local.real_time().saturating_duration_since(at)));
        Vec::from_iter(ages.filter(|&(_, age)| age < local.clock.timing().hello()))
    }

    pub(super) fn measure_links(&self, local: &Local) -> Vec<(NodeId, LinkQuality)> {
        let nodes = self.state.iter().flat_map(|state| state.map.nodes.keys());
        let heard = nodes.filter(|&&it| local.neighbours.present(it, local.now()).is_some());
        (heard.filter_map(|&it| Some((it, local.meters.quality(it)?)))).collect()
    }

    fn faulty_links(&self, waiting_for: &[NodeId], local: &Local) -> Vec<(NodeId, LinkFault)> {
        let (timing, now) = (local.clock.timing(), local.now());
        let nodes = self.state.iter().flat_map(|state| state.map.nodes.keys());
        let others = nodes.filter(|&&node| node != local.node);
        let unheard = others.filter_map(|&it| {
            let deafness = local.deaf_for(it).map(|_| LinkFault::Unheard);
            Some((it, local.neighbours.fault(it, timing, now).or(deafness)?))
        });
        let stalled = local.pipes.faults(local.real_time());
        let unanswered = waiting_for.iter().map(|&it| (it, LinkFault::Unanswered));
        unheard.chain(stalled).chain(unanswered).collect()
    }

    fn time_silent_links(&self, local: &Local) -> Vec<(NodeId, Duration)> {
        let (timing, now) = (local.clock.timing(), local.now());
        let lasted = |node| {
            let silence = now.since(local.neighbours.get(node)?.heard);
            (silence.checked_sub(timing.missed_after()))
                .or(local.deaf_for(node).map(|it| it + silence))
        };
        let nodes = self.state.iter().flat_map(|state| state.map.nodes.keys());
        nodes.filter_map(|&it| Some((it, lasted(it)?))).collect()
    }

    /// A node that was taken out for its links has little to send, and small packets may well get
    /// through. So its links to the nodes in service are probed at full size, in both directions.
    /// So is a link on which a worker gets no answer: a new leader then need not wait as long again.
    pub(super) fn probe_links(&self, local: &mut Local) {
        let Some(map) = self.state().map(|state| &state.map) else {
            return;
        };
        let now = local.real_time();
        let am_suspect =
            (map.nodes.get(&local.node)).is_some_and(|it| it.fault == Some(Fault::BadLinks));
        for (&node, it) in map.nodes.iter().filter(|(node, _)| **node != local.node) {
            let is_mute =
                (self.progress.as_ref()).is_some_and(|(it, _)| it.waiting_for.contains(&node));
            if it.fault == Some(Fault::BadLinks) || am_suspect && it.tenure.is_some() || is_mute {
                local.pipes.probe(node, now);
            }
        }
    }

    /// The first link to stall leaves the others nothing large to carry, and only all of them
    /// together show which nodes are at fault.
    fn probe_all_links(&self, local: &mut Local) {
        let serving = self.state.iter().flat_map(|state| state.map.in_service());
        let (me, now) = (local.node, local.real_time());
        local.pipes.probe_some(serving.filter(|&it| it != me), now);
    }

    /// Each node must have been heard in this term too. A follower may have been missing the last
    /// leader's heartbeats, and the new leader knows nothing of that. And each lane must be connected,
    /// since one that never connects costs a tenure as soon as it has something to carry.
    pub(super) fn has_heard_all(&self, local: &Local) -> bool {
        let (neighbours, term_began) = (&local.neighbours, self.election.term_began());
        let is_heard = |node| {
            neighbours.has_log_lane(node)
                && (self.progress.as_ref()).is_some_and(|(it, _)| it.linked.contains(&node))
                && (neighbours.fault(node, local.clock.timing(), local.now())).is_none()
                && neighbours
                    .get(node)
                    .is_some_and(|it| it.heard >= term_began)
        };
        let mut serving = self.state.iter().flat_map(|state| state.map.in_service());
        serving.all(|node| node == local.node || is_heard(node))
    }

    /// A lease counts only once the worker has been given the map in which its tenure began.
    fn take_lease(&mut self, grant: Option<Grant>, local: &mut Local) {
        let tenure = self.state().and_then(|state| state.map.tenure(local.node));
        let Some(grant) = grant.filter(|grant| Some(grant.tenure) == tenure) else {
            return;
        };
        let until = local.clock.instant_at(grant.ends(local.clock.uptime()));
        if self.lease.is_none_or(|last| until >= last + LEASE_STEP) {
            self.lease = Some(until);
            local.emit(Event::Lease { until });
        }
    }

    /// A node whose map still has it in service would draw peers' packets until its lease ran out.
    fn give_up_lease(&mut self, local: &mut Local) {
        let tenure = self.state().and_then(|state| state.map.tenure(local.node));
        let until = local.real_time();
        if tenure.is_some() && self.lease.take().is_some_and(|it| it > until) {
            local.emit(Event::Lease { until });
        }
    }

    /// The leader's trust counts only until its next heartbeat is overdue.
    fn take_trust(&mut self, map: Option<MapVersion>, local: &Local) {
        let until = local.real_time() + local.clock.timing().suspect_after();
        self.trusted = map.map(|version| (version, until));
    }

    /// Sends a heartbeat as the leader, and takes from it what a follower would.
    pub(super) fn send_heartbeats(&mut self, local: &mut Local) {
        let own = self.ack(local.clock.uptime(), local);
        let Some((leader, state)) = self.leader.as_mut().zip(self.state.as_ref()) else {
            return;
        };
        let grant = leader.send_heartbeats(own, local, &mut self.log, state);
        let trusted_map = leader.trusted_map(&self.log, state);
        let me = (local.node, local.incarnation);
        self.election.hear_leader(me, leader.term, local.now());
        if leader.wants_probes() {
            self.probe_all_links(local);
        }
        self.take_lease(grant, local);
        self.take_trust(trusted_map, local);
    }

    pub(super) fn step_down(&mut self, fault: Fault, local: &Local) {
        match fault {
            Fault::Silent => tracing::warn!("no longer leading: a majority does not answer"),
            _ => tracing::warn!("this node no longer leads: {fault}"),
        }
        self.log.stand_down(self.log.term());
        self.election.step_down(fault, local);
        self.leader = None;
        // The others may lack even the first state, and could then elect nobody else.
        if fault == Fault::BadLinks && self.applied().0 == GENESIS.index {
            self.over = Some(GATHERS_NOBODY);
        }
    }
}
