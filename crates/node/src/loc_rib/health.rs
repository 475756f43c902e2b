//! What the other stages and threads last reported, summed up for the cluster's failure detector.
//!
//! A node *vouches* for itself by reporting its progress, and the cluster takes out one that stops. It
//! vouches only while every thread ticks, so one that is stuck is noticed whichever stage it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use cluster::{Answers, Lane, NodeId, PathEvidence, PeerCensus, PeerPath, PeerPaths, Progress};

use crate::bus::Threads;
use crate::clock::TICK;
use crate::messages::ToApplying;

/// The lanes between workers.
const LANES: [Lane; 3] = [Lane::Journal, Lane::Feed, Lane::Packets];

type Deliveries = [Option<Option<Instant>>; 2];

pub(super) struct Health {
    /// By thread, but for this one.
    heard: BTreeMap<usize, Instant>,
    vouched_at: Instant,
    interval: Duration,
    overdue: BTreeMap<Lane, Vec<NodeId>>,
    connected: BTreeSet<(NodeId, Lane)>,
    peer_paths: PeerPaths,
    probes_pass: [Option<bool>; 2],
    failover_helped: [bool; 2],
    new_routes: [bool; 2],
    has_hook: bool,
    /// When each path last stopped working.
    failed_at: [Instant; 2],
    /// By group: its sessions' longest hold time, whether their peers answer, and what they have delivered.
    sessions: BTreeMap<usize, (u16, [Answers; 2], Deliveries)>,
    /// By group.
    censuses: BTreeMap<usize, PeerCensus>,
}

impl Health {
    pub(super) fn new(threads: &Threads, now: Instant) -> Health {
        let others = (0..threads.count()).filter(|&thread| thread != Threads::LOG);
        Health {
            heard: others.map(|thread| (thread, now)).collect(),
            vouched_at: now,
            interval: Duration::ZERO,
            overdue: BTreeMap::new(),
            connected: BTreeSet::new(),
            peer_paths: [PeerPath::NoCarrier; 2],
            probes_pass: [None; 2],
            failover_helped: [false; 2],
            new_routes: [true; 2],
            has_hook: false,
            failed_at: [now; 2],
            sessions: BTreeMap::new(),
            censuses: BTreeMap::new(),
        }
    }

    pub(super) fn note(&mut self, report: ToApplying, now: Instant) {
        match report {
            ToApplying::Alive { thread } => _ = self.heard.insert(thread, now),
            ToApplying::Interval(interval) => self.interval = interval,
            ToApplying::Overdue(lane, nodes) => _ = self.overdue.insert(lane, nodes),
            ToApplying::Link(node, lane, true) => _ = self.connected.insert((node, lane)),
            ToApplying::Link(node, lane, false) => _ = self.connected.remove(&(node, lane)),
            ToApplying::NewRoutes(new, has_hook) => {
                (self.new_routes, self.has_hook) = (new, has_hook)
            }
            ToApplying::PeerPaths(paths, probes_pass, failover_helped) => {
                self.failover_helped = failover_helped;
                for (ip, was) in self.peer_paths.into_iter().enumerate() {
                    if was == PeerPath::Up && paths[ip] != was {
                        self.failed_at[ip] = now;
                    }
                }
                (self.peer_paths, self.probes_pass) = (paths, probes_pass);
            }
            ToApplying::Sessions {
                group,
                longest_hold_time,
                delivered_at,
                answers,
                census,
            } => {
                self.censuses.insert(group, census);
                self.sessions
                    .insert(group, (longest_hold_time, answers, delivered_at));
            }
            ToApplying::Spare(_) | ToApplying::LocRibCopy(..) => {}
        }
    }

    pub(super) fn forget_sessions(&mut self) {
        self.sessions.clear();
        self.censuses.clear();
    }

    /// Vouches for the node, if every thread has ticked either lately or since the last time.
    ///
    /// Threads do not tick in step, so two of our ticks may pass between two of another's. And busy
    /// ones may never all have ticked lately, though none of them is stuck.
    pub(super) fn vouch(&mut self, now: Instant) -> bool {
        let is_running = |&at: &Instant| now < at + 2 * TICK || at > self.vouched_at;
        let all_run = self.heard.values().all(is_running);
        if all_run {
            self.vouched_at = now;
        }
        all_run
    }

    /// All but what the Loc-RIB has to say.
    pub(super) fn progress(&self) -> Progress {
        let groups = || self.sessions.values();
        let overdue = BTreeSet::from_iter(self.overdue.values().flatten().copied());
        let has_all_lanes =
            |&node: &NodeId| LANES.iter().all(|&it| self.connected.contains(&(node, it)));
        let nodes = BTreeSet::from_iter(self.connected.iter().map(|&(node, _)| node));
        Progress {
            linked: nodes.into_iter().filter(has_all_lanes).collect(),
            longest_hold_time: groups().map(|&(time, ..)| time).max().unwrap_or(0),
            path_evidence: [0, 1].map(|ip| {
                let delivered_at = groups().filter_map(|(.., it)| it[ip]).max();
                PathEvidence {
                    probes_pass: self.probes_pass[ip],
                    failover_helped: self.failover_helped[ip],
                    route_is_new: self.new_routes[ip],
                    has_hook: self.has_hook,
                    has_peers: delivered_at.is_some(),
                    delivers: delivered_at.flatten() > Some(self.failed_at[ip]),
                    answers: groups().map(|(_, it, _)| it[ip]).max().unwrap_or_default(),
                }
            }),
            peer_census: (self.censuses.values().copied().reduce(PeerCensus::and))
                .unwrap_or_default(),
            waiting_for: overdue.into_iter().collect(),
            peer_paths: self.peer_paths,
            interval: self.interval,
            ..Progress::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of 100 ticks, whether a node of four threads vouches. `ticks` says if a thread does.
    fn vouches(ticks: impl Fn(usize, usize) -> bool) -> Vec<bool> {
        let mut now = Instant::now();
        let mut health = Health::new(&Threads::new(4), now);
        let tick = |number| {
            now += TICK;
            for thread in (1..4).filter(|&thread| ticks(thread, number)) {
                health.note(ToApplying::Alive { thread }, now);
            }
            health.vouch(now)
        };
        (0..100).map(tick).collect()
    }

    #[test]
    fn threads_that_are_slow_and_out_of_step_are_not_taken_for_stuck() {
        let vouched = vouches(|thread, number| number % 6 == 2 * thread - 1);
        assert!(vouched.windows(7).all(|ticks| ticks.contains(&true)));
    }

    #[test]
    fn one_stuck_thread_stops_the_node_from_vouching() {
        let vouched = vouches(|thread, number| thread != 2 || number < 10);
        assert_eq!(vouched.iter().rposition(|&it| it), Some(10));
    }
}
