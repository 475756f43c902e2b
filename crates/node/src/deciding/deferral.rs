//! A node's answer to whether a [restart](cluster::Restart) of the router may end.
//!
//! The node knows which peers had routes, from its memory or its disk. A slot's owner says that a peer
//! is done behind that peer's routes in the feed. So once all are done, this node's shards have all
//! their paths, and it is ready when the decisions that follow have come back from the log.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{Request, RestartFinding, RestartReport, SlotId, slot_of};
use rib::{LocRib, LogIndex};

use super::decider::Decider;
use crate::clock::{REPEAT_INTERVAL, TICK};
use crate::feed::Feed;
use crate::senders::{Producer, QUIET_TIME, Senders};
use crate::view::View;

/// A peer stays known for ten seconds after its routes have gone, as an outage ends sessions before the log says so.
const FORGET_AFTER_TICKS: u32 = (10_000 / TICK.as_millis()) as u32;
const NAMED_IN_LOG: usize = 10;

/// It outlives generations.
#[derive(Default)]
pub(crate) struct Deferral {
    known: BTreeSet<IpAddr>,
    has_changed: bool,
    /// The known peers that have no routes now, and for how many ticks that has been so outside a restart.
    absent: BTreeMap<IpAddr, u32>,
    slots: BTreeMap<SlotId, Senders>,
    wait: Option<Wait>,
}

struct Wait {
    number: u32,
    /// The timer runs from when the first peer is reached, as the network may return long after the nodes.
    began: Option<Instant>,
    stage: Stage,
    next_report: Instant,
    /// Once all peers are done: how many routes have come in answer to memberships, and since when.
    on_demand: Option<(usize, Instant)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Receiving,
    /// Until the routes that were postponed at this index have been decided.
    Postponed(LogIndex),
    /// Until so many routes have had their turn.
    Deciding(u64),
    /// Until so many more proposals have returned.
    Committing(usize),
}

impl Deferral {
    /// Adds the peers that an earlier process, or another node, knew.
    pub(crate) fn remember(&mut self, peers: Vec<IpAddr>) {
        let had = self.known.len();
        let new = peers.into_iter().filter(|&it| self.known.insert(it));
        self.absent.extend(new.map(|it| (it, 0)));
        self.has_changed |= self.known.len() > had;
    }

    /// What a node that enters service during a restart is told, as its disk may be empty.
    pub(super) fn for_newcomer(&self, view: &View) -> Option<Feed> {
        (view.is_restarting()).then(|| Feed::KnownPeers(self.known.iter().copied().collect()))
    }

    /// The known peers, if they have changed since the last call.
    pub(crate) fn poll_known(&mut self) -> Option<Vec<IpAddr>> {
        std::mem::take(&mut self.has_changed).then(|| self.known.iter().copied().collect())
    }

    pub(super) fn leave(&mut self) {
        self.absent = self.known.iter().map(|&it| (it, 0)).collect();
        (self.slots, self.wait) = Default::default();
    }

    /// A report answers for the shards that the node has under its map.
    pub(super) fn follow(&mut self, old: &View, view: &View) {
        if let Some(wait) = self
            .wait
            .as_mut()
            .filter(|_| old.map.shards != view.map.shards)
        {
            wait.stage = Stage::Receiving;
        }
    }

    pub(super) fn handle_senders(&mut self, slot: SlotId, senders: Senders) {
        let before = self.slots.remove(&slot).unwrap_or_default().with_routes;
        (self.absent).extend(before.difference(&senders.with_routes).map(|&it| (it, 0)));
        for peer in senders.with_routes.difference(&before) {
            self.absent.remove(peer);
            self.has_changed |= self.known.insert(*peer);
        }
        self.slots.insert(slot, senders);
    }

    pub(super) fn handle_applied(&mut self, proposals: usize) {
        if let Some(Stage::Committing(left)) = self.wait.as_mut().map(|it| &mut it.stage) {
            *left = left.saturating_sub(proposals);
        }
    }

    pub(super) fn producers(&self) -> impl Iterator<Item = Producer> {
        self.slots.values().flat_map(|it| &it.producers).copied()
    }

    /// The peers whose tables the restart still waits for.
    pub(crate) fn awaited(&self, view: &View) -> impl Iterator<Item = IpAddr> {
        let is_done = |peer: IpAddr| {
            (self.slots.get(&slot_of(peer)))
                .is_some_and(|it| it.restart == view.map.restart.number && it.done.contains(&peer))
        };
        let known = view.is_restarting().then_some(&self.known);
        (known.into_iter().flatten().copied())
            .filter(move |&it| !is_done(it) && view.config.peer(it).is_some())
    }

    pub(super) fn tick(
        &mut self,
        view: &View,
        (decider, table): (&Decider, &LocRib),
        now: Instant,
    ) -> Option<Request> {
        let restart = &view.map.restart;
        let ended = (self.wait).take_if(|it| !restart.is_running() || it.number != restart.number);
        if !restart.is_running() {
            if ended.is_some() && !self.known.is_empty() {
                tracing::info!("the restart is over");
            }
            self.forget_absent();
            return None;
        }
        if self.wait.is_none() && self.awaited(view).next().is_some() {
            let (count, most_s) = (
                self.awaited(view).count(),
                view.config.restart.deferral_time,
            );
            tracing::warn!(
                "the router has restarted; peers with graceful restart are sent nothing until {count} \
                 known peers have sent their tables, or for {most_s} s"
            );
        }
        let awaits_costs = decider.shards.lacks_costs() && self.producers().next().is_some();
        let has_all =
            self.awaited(view).next().is_none() && decider.has_reviewed_all() && !awaits_costs;
        let wait = self.wait.get_or_insert(Wait {
            number: restart.number,
            began: None,
            stage: Stage::Receiving,
            next_report: now,
            on_demand: None,
        });
        let on_demand = (self.slots.values().filter_map(|it| it.on_demand)).reduce(|a, b| a + b);
        let on_demand = on_demand.filter(|_| has_all && !self.known.is_empty());
        let is_quiet = wait.is_quiet(on_demand, now);
        wait.advance(has_all && is_quiet, decider, table);
        if self
            .slots
            .values()
            .any(|it| it.is_reached && it.restart == restart.number)
        {
            wait.began.get_or_insert(now);
        }
        let longest = Duration::from_secs(view.config.restart.deferral_time.into());
        let finding = match wait.stage {
            _ if now < wait.next_report || view.tenure().is_none() => return None,
            _ if now >= wait.began.unwrap_or(now) + longest => RestartFinding::Timeout,
            Stage::Committing(0) => RestartFinding::Ready(view.me),
            _ => return None,
        };
        wait.next_report = now + REPEAT_INTERVAL;
        let late = Vec::from_iter(self.awaited(view).take(NAMED_IN_LOG));
        if !late.is_empty() {
            let count = self.awaited(view).count();
            tracing::warn!(
                "`deferral_time` is over without the tables of {count} peers, such as {late:?}"
            );
        }
        Some(Request::Restart(RestartReport::new(&view.map, finding)))
    }

    fn forget_absent(&mut self) {
        let is_due = |_: &IpAddr, ticks: &mut u32| {
            *ticks += 1;
            *ticks >= FORGET_AFTER_TICKS
        };
        for (peer, _) in self.absent.extract_if(.., is_due) {
            self.has_changed |= self.known.remove(&peer);
        }
    }
}

impl Wait {
    /// The last peer's memberships can draw routes from peers that are done, and no marker follows those.
    fn is_quiet(&mut self, routes: Option<usize>, now: Instant) -> bool {
        self.on_demand.take_if(|it| Some(it.0) != routes);
        routes.is_none_or(|it| now >= self.on_demand.get_or_insert((it, now)).1 + QUIET_TIME)
    }

    fn advance(&mut self, has_all: bool, decider: &Decider, table: &LocRib) {
        let (turns, backlog) = (decider.shards.turns(), decider.shards.backlog() as u64);
        let postponed = table.postponed_since();
        self.stage = match self.stage {
            _ if !has_all => Stage::Receiving,
            Stage::Receiving if postponed.is_some() => Stage::Postponed(table.changed()),
            Stage::Postponed(at) if postponed.is_some_and(|it| it <= at) => self.stage,
            Stage::Receiving | Stage::Postponed(_) => Stage::Deciding(turns + backlog),
            Stage::Deciding(last) if turns >= last || backlog == 0 => {
                Stage::Committing(decider.proposals.in_flight())
            }
            stage => stage,
        };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const PEER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 7));

    struct Node {
        deferral: Deferral,
        view: View,
        decider: Decider,
        table: LocRib,
        now: Instant,
    }

    impl Node {
        /// It has no shard, and remembers one peer of a range.
        fn new() -> Node {
            let text = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
                group.all = { role = 'client', graceful_restart = true }
                peer = [{ address = '10.0.0.0/24', group = 'all' }]";
            let (view, now) = (
                View::lone(config::Config::parse(text).unwrap()),
                Instant::now(),
            );
            let (mut deferral, mut decider) = (Deferral::default(), Decider::new(&view));
            let mesh = &mut crate::mesh::Mesh::new(view.me, TICK);
            decider.step(
                &crate::Threads::new(1).loc_rib(),
                mesh,
                &view,
                &mut Default::default(),
                now,
            );
            deferral.remember(vec![PEER, [192, 0, 2, 1].into()]);
            assert_eq!(deferral.poll_known().map(|it| it.len()), Some(2));
            Node {
                deferral,
                view,
                decider,
                table: LocRib::default(),
                now,
            }
        }

        fn restart(&mut self) {
            let map = Arc::make_mut(&mut self.view.map);
            RestartReport::new(map, RestartFinding::Outage).apply(map);
        }

        fn is_restarting_after(&mut self, seconds: u64) -> bool {
            let end = self.now + Duration::from_secs(seconds);
            while self.now < end {
                self.now += TICK;
                if let Some(Request::Restart(it)) =
                    self.deferral
                        .tick(&self.view, (&self.decider, &self.table), self.now)
                {
                    it.apply(Arc::make_mut(&mut self.view.map));
                }
            }
            self.view.is_restarting()
        }
    }

    #[test]
    fn only_a_table_of_this_restart_ends_it_and_no_unconfigured_peer_is_awaited() {
        let mut node = Node::new();
        node.restart();
        for (restart, goes_on) in [(0, true), (1, false)] {
            let (with_routes, done) = ([PEER].into(), [PEER].into());
            (node.deferral).handle_senders(
                slot_of(PEER),
                Senders {
                    producers: Vec::new(),
                    with_routes,
                    restart,
                    done,
                    is_reached: true,
                    on_demand: None,
                },
            );
            assert_eq!(node.is_restarting_after(1), goes_on);
        }
    }

    /// Bug 610.
    #[test]
    fn routes_that_the_last_peers_memberships_draw_are_awaited() {
        let mut node = Node::new();
        node.restart();
        for (is_done, routes, seconds) in [(false, 0, 20), (true, 0, 4), (true, 9, 4)] {
            let senders = Senders {
                restart: 1,
                done: is_done.then_some(PEER).into_iter().collect(),
                on_demand: Some(routes),
                ..Senders::default()
            };
            node.deferral.handle_senders(slot_of(PEER), senders);
            assert!(node.is_restarting_after(seconds));
        }
        assert!(!node.is_restarting_after(2));
    }

    #[test]
    fn a_peer_that_never_returns_is_awaited_for_the_deferral_time_and_then_forgotten() {
        let mut node = Node::new();
        node.restart();
        assert!(node.is_restarting_after(600));
        let first = Senders {
            restart: 1,
            is_reached: true,
            ..Senders::default()
        };
        node.deferral.handle_senders(SlotId(0), first);
        assert!(node.is_restarting_after(179) && !node.is_restarting_after(2));
        assert_eq!(node.deferral.poll_known(), None);
        assert!(!node.is_restarting_after(10));
        assert_eq!(node.deferral.poll_known(), Some(Vec::new()));
    }
}
