//! `routed` steering without BGP: the operator's hook points the network's route for the service addresses at one node.
//!
//! The map names that node, the *target*. It runs the hook only under its lease, and stops it when either
//! ends. A cloud may still obey a former target late, so the hook is idempotent, and the target repeats it.
//! The former target forwards whatever still reaches it, so a move between live nodes loses no packet.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{Map, NodeId};
use config::Config;
use tracing::{info, warn};

/// How long a run may take, and so how long a former target's request may be under way.
pub(in crate::ingress) const LONGEST_RUN: Duration = Duration::from_secs(30);
/// A cloud that takes 3 s has by then obeyed a former target's last request, and the new target's next.
pub(super) const MOVE_TIME: Duration = Duration::from_secs(10);
/// Between runs while such a request may still land, or while no peer's packet has come.
const SHORT_PAUSE: Duration = Duration::from_secs(1);
/// Afterwards, against edits by hand.
const LONG_PAUSE: Duration = Duration::from_secs(60);
/// After so many failures in a row, another node is to try.
const MOST_FAILURES: u32 = 2;
/// For so long this node then counts as one that peers' packets do not reach.
const REST: Duration = Duration::from_secs(30);
const BETWEEN_LOOKUPS: Duration = Duration::from_secs(5);

/// What a worker wants done with the hook.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HookOrder {
    /// Report this node's own addresses towards these gateways.
    FindAddresses(Vec<IpAddr>),
    /// Stop any run, and begin the one with this number, for these service addresses.
    Run(u64, Vec<IpAddr>),
    /// Stop any run.
    Stop,
}

/// What has come of a [`HookOrder`].
#[derive(Clone, Debug)]
pub enum HookNews {
    /// Those that the kernel has.
    Addresses(Vec<IpAddr>),
    /// The run with this number has succeeded, or has failed for this reason.
    Ended(u64, Result<(), String>),
}

/// A silent cluster has none.
pub(in crate::ingress) fn target(map: &Map) -> Option<NodeId> {
    map.hook_target.filter(|_| map.cluster_mode.speaks())
}

/// One period as the target, under a lease.
struct Turn {
    began: Instant,
    /// When to begin the next run, or to give the present one up.
    timer: Instant,
    is_running: bool,
    /// Those of the last run.
    services: Vec<IpAddr>,
    failures: u32,
    /// By IP version: a peer's packet has followed the route.
    has_arrivals: [bool; 2],
}

#[derive(Default)]
pub(super) struct Hook {
    pub(super) target: Option<NodeId>,
    is_target: bool,
    services: Vec<IpAddr>,
    gateways: Vec<IpAddr>,
    pub(super) own_addresses: Vec<IpAddr>,
    next_lookup: Option<Instant>,
    turn: Option<Turn>,
    runs: u64,
    rests_until: Option<Instant>,
    /// So that the same failure is not logged at every retry.
    last_failure: Option<String>,
}

type Orders = VecDeque<HookOrder>;

impl Hook {
    pub(super) fn follow(&mut self, name: &str, map: &Map, config: &Config) {
        self.target = target(map);
        self.is_target = self.target == Some(NodeId::of(name));
        self.services.clone_from(&config.service_addresses);
        if let Some(node) = config.node(name) {
            self.gateways.clone_from(&node.gateways);
        }
    }

    /// This node `may_serve` while it is in a cluster, and has a lease.
    pub(super) fn step(&mut self, may_serve: bool, out: &mut Orders, now: Instant) {
        if self.next_lookup <= Some(now) {
            self.next_lookup = Some(now + BETWEEN_LOOKUPS);
            out.push_back(HookOrder::FindAddresses(self.gateways.clone()));
        }
        if !(self.is_target && may_serve) {
            out.extend(self.turn.take().map(|_| HookOrder::Stop));
            return;
        }
        let turn = self.turn.get_or_insert_with(|| {
            info!("the steering hook is to point the service addresses at this node");
            Turn {
                began: now,
                timer: now,
                is_running: false,
                services: Vec::new(),
                failures: 0,
                has_arrivals: [false; 2],
            }
        });
        if now < turn.timer && (turn.is_running || turn.services == self.services) {
            return;
        }
        if turn.is_running {
            out.push_back(HookOrder::Stop);
            let reason = format!("it has not ended within {} s", LONGEST_RUN.as_secs());
            return self.end_run(Err(reason), now);
        }
        (turn.is_running, turn.timer) = (true, now + LONGEST_RUN);
        turn.services.clone_from(&self.services);
        self.runs += 1;
        out.push_back(HookOrder::Run(self.runs, self.services.clone()));
    }

    pub(super) fn handle(&mut self, news: HookNews, now: Instant) {
        match news {
            HookNews::Addresses(addresses) => self.own_addresses = addresses,
            HookNews::Ended(run, outcome) if run == self.runs => self.end_run(outcome, now),
            HookNews::Ended(..) => {}
        }
    }

    fn end_run(&mut self, outcome: Result<(), String>, now: Instant) {
        let Some(turn) = self.turn.as_mut().filter(|turn| turn.is_running) else {
            return;
        };
        let failure = outcome.err();
        turn.failures = failure.as_ref().map_or(0, |_| turn.failures + 1);
        // A cloud whose API is down keeps its routes, so a node that has the packets stays.
        let has_route = turn.has_arrivals.contains(&true);
        if turn.failures >= MOST_FAILURES && !has_route {
            self.rests_until = Some(now + REST);
        }
        let is_settled = now >= turn.began + LONGEST_RUN && (has_route || failure.is_none());
        let pause = if is_settled { LONG_PAUSE } else { SHORT_PAUSE };
        (turn.is_running, turn.timer) = (false, now + pause);
        match &failure {
            _ if failure == self.last_failure => {}
            Some(reason) => warn!("the steering hook has failed: {}", reason.escape_debug()),
            None => info!("the steering hook works again"),
        }
        self.last_failure = failure;
    }

    /// Takes in the IP versions in which peers' packets have just come to this node.
    pub(super) fn confirm(&mut self, has_arrivals: [bool; 2]) {
        if let Some(turn) = &mut self.turn {
            turn.has_arrivals = [0, 1].map(|ip| turn.has_arrivals[ip] || has_arrivals[ip]);
        }
    }

    /// Whether peers' packets are known to come to this node. The hook's success does not show that.
    pub(super) fn has_route(&self, ip: usize) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.has_arrivals[ip])
    }

    /// Whether the route may be on its way here, or be taken away again, so that a peer's silence means nothing.
    pub(super) fn is_moving(&self, ip: usize, now: Instant) -> bool {
        let limit = if self.has_route(ip) {
            MOVE_TIME
        } else {
            // Ingress failover waits for the longest run, and must then have time to pass this node over.
            LONGEST_RUN + MOVE_TIME
        };
        self.is_target && (self.turn.as_ref()).is_none_or(|turn| now < turn.began + limit)
    }

    pub(super) fn is_broken(&self, now: Instant) -> bool {
        Some(now) < self.rests_until
    }

    pub(super) fn is_target(&self) -> bool {
        self.is_target
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::TICK;

    struct Node {
        hook: Hook,
        start: Instant,
        now: Instant,
    }

    impl Node {
        fn new() -> Node {
            let (start, is_target) = (Instant::now(), true);
            let hook = Hook {
                is_target,
                ..Hook::default()
            };
            let now = start;
            Node { hook, start, now }
        }

        fn step(&mut self, is_leased: bool) -> Vec<HookOrder> {
            let mut orders = Orders::new();
            self.hook.step(is_leased, &mut orders, self.now);
            orders.retain(|order| !matches!(order, HookOrder::FindAddresses(_)));
            orders.into()
        }

        /// Returns the seconds at which runs began, if each ends at once.
        fn run_until(&mut self, end_s: u64, outcome: Result<(), &str>) -> Vec<u64> {
            let mut began = Vec::new();
            while self.now < self.start + Duration::from_secs(end_s) {
                if let [HookOrder::Run(run, _)] = self.step(true)[..] {
                    began.push((self.now - self.start).as_secs());
                    let outcome = outcome.map_err(str::to_owned);
                    self.hook.handle(HookNews::Ended(run, outcome), self.now);
                }
                self.now += TICK;
            }
            began
        }
    }

    #[test]
    fn the_hook_is_repeated_while_a_late_request_may_land_and_then_each_minute() {
        let mut node = Node::new();
        let expected = Vec::from_iter((0..=30).chain([90, 150]));
        assert_eq!(node.run_until(160, Ok(())), expected);
        assert!(!node.hook.has_route(0), "only a packet shows the route");
    }

    /// Bug 3405.
    #[test]
    fn bfd_waits_for_a_target_without_packets_until_ingress_failover_has_had_its_turn() {
        let mut node = Node::new();
        node.run_until(36, Ok(()));
        assert!(node.hook.is_moving(0, node.now));
        node.hook.confirm([true, false]);
        assert!(!node.hook.is_moving(0, node.now));
    }

    /// Bug 3167.
    #[test]
    fn an_address_that_is_added_during_a_run_gets_the_next_at_once() {
        let mut node = Node::new();
        node.run_until(90, Ok(()));
        node.now += LONG_PAUSE;
        let [HookOrder::Run(run, _)] = node.step(true)[..] else {
            panic!("no run is due");
        };
        let added = vec![IpAddr::from([192, 0, 2, 9])];
        node.hook.services.clone_from(&added);
        assert_eq!(node.step(true), []);
        node.hook.handle(HookNews::Ended(run, Ok(())), node.now);
        assert_eq!(node.step(true), [HookOrder::Run(run + 1, added)]);
    }

    #[test]
    fn a_run_ends_with_the_lease_and_its_late_failure_counts_for_nothing() {
        let mut node = Node::new();
        assert_eq!(node.step(false), []);
        for run in 1..4 {
            assert_eq!(node.step(true), [HookOrder::Run(run, Vec::new())]);
            let late = HookNews::Ended(run - 1, Err("killed".into()));
            node.hook.handle(late, node.now);
            assert_eq!(node.step(false), [HookOrder::Stop]);
        }
        assert_eq!(node.hook.last_failure, None);
    }

    #[test]
    fn a_failing_hook_makes_way_unless_the_packets_come_anyway() {
        for has_arrivals in [false, true] {
            let mut node = Node::new();
            node.run_until(1, Err("no credentials"));
            assert!(!node.hook.is_broken(node.now));
            node.hook.confirm([has_arrivals, false]);
            node.run_until(2, Err("no credentials"));
            assert_eq!(node.hook.is_broken(node.now), !has_arrivals);
            assert!(!node.hook.is_broken(node.now + REST));
        }
    }

    #[test]
    fn a_run_that_hangs_is_stopped_and_counts_as_a_failure() {
        let mut node = Node::new();
        node.step(true);
        node.now += LONGEST_RUN;
        assert_eq!(node.step(true), [HookOrder::Stop]);
        assert!(node.hook.last_failure.unwrap().contains("within 30 s"));
    }
}
