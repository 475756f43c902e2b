//! A search for gaps, steps back and routes that stay alive (P2, P4, I8), on real shards, a real Loc-RIB
//! and a real exporter. Only the nodes, their channels and the log are modelled.
//!
//! Four sources, each on a node of its own, change two prefixes of one shard. Feeds, questions, answers,
//! reports, decisions, commits and pulls come in any order. The `judge` looks at every message that the
//! `clients` read. A failure is shrunk before it is printed. The node's `change_tests` do the same for
//! changes of the configuration.
//!
//! `GAPS_RUNS` sets the number of runs of each kind, and `GAPS_SEED` the first.

mod author;
mod clients;
mod floods;
mod judge;
mod standby;
mod stories;

use std::collections::{BTreeMap, VecDeque};

use bgp::{Family, NO_EXPORT};
use bytes::Bytes;

use self::clients::Client;
use super::*;
use crate::{
    BatchWriter, DecisionWriter, Exporter, RefreshEpoch, RunLabel, limits::MOST_FALLBACKS,
};

const SOURCES: usize = 4;
/// It is the second client too.
const LISTENING_SOURCE: usize = 1;
const NEVER: usize = usize::MAX;
/// A path's AS numbers say whose it is, and from which message.
const FIRST_TAG: usize = 100_000;
/// So many other routes make a pass of several chunks.
const BALLAST: usize = 70;

const OUTSIDE: &str = r#"
[group.outside]
role = "ebgp"
export = "any"
# paths
[[peer]]
address = "10.0.3.1"
group = "outside"
[policy.any]
default = "accept"
"#;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    /// A prefix, a path id and a rank, of which the lowest wins.
    Plain(usize, usize, usize),
    /// The same with NO_EXPORT.
    Hidden(usize, usize, usize),
    Withdraw(usize, usize),
    End,
    /// Its paths go stale, as in a graceful restart or a refresh, and a marker ends those that still are.
    Restart,
    Marker,
}

/// One that is not possible at the moment does nothing.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// It is acknowledged at once, unless its node holds input.
    Send(usize, Change),
    /// The shard takes one item from that source's channel, or all.
    Deliver(usize),
    Flush(usize),
    Ask,
    /// The question reaches a node, which answers behind all that it has acknowledged.
    Hear(usize),
    Report,
    Decide(usize),
    Commit,
    /// A client takes all that there is, or one chunk if it is slow.
    Pull(usize),
    Refresh(usize),
    Reconnect(usize),
    /// The clients' sessions move to another node.
    Move,
    /// All the ballast changes.
    Churn,
    /// The shard is read again.
    Read,
    /// The standby takes one item from that source's channel, or changes places with the owner.
    DeliverToStandby(usize),
    HandOver,
    /// The sources with these bits flood from now on, and the floods go on or pause.
    Flood(u8, bool),
    /// Sweeps and rounds may change so many more routes.
    Allow(u64),
    /// A client reconnects or asks for a refresh, and all goes on but the sources and the rounds.
    Join(usize, bool),
    /// A hold runs out, or the clock ticks.
    Expire,
    Cool,
    Settle,
}

use {Change::*, Step::*};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Failure {
    Gap,
    EarlyMarker,
    StepBack,
    KeptAlive,
    WrongTable,
    Needless,
}

/// A path is named by its source and the number of messages that the source had sent with it.
type Name = (usize, usize);

#[derive(Clone, Copy, Debug, PartialEq)]
struct Path {
    name: Name,
    epoch: RefreshEpoch,
    hops: usize,
    is_hidden: bool,
}

/// A source's paths, by prefix and path id.
type Paths = [[Option<Path>; 2]; 2];
/// How many messages of each source have taken effect.
type Cut = [usize; SOURCES];

struct Sent {
    change: Change,
    sent_at: usize,
    acked_at: usize,
    after: Paths,
    epoch: RefreshEpoch,
}

#[derive(Clone)]
enum Item {
    Route(u64, usize, usize, Option<Path>),
    End(u64),
    Marker(u64, RefreshEpoch),
    Answer,
    ReadDone,
}

#[derive(Default)]
struct Node {
    sent: Vec<Sent>,
    acked: usize,
    session: u64,
    epoch: RefreshEpoch,
    channel: VecDeque<Item>,
    to_standby: VecDeque<Item>,
    is_asked: bool,
    is_holding: bool,
}

struct World {
    kind: Kind,
    prefixes: [Prefix; 2],
    shards: Shards,
    standby: Option<Shards>,
    table: LocRib,
    exporter: Exporter,
    log: VecDeque<Bytes>,
    nodes: [Node; SOURCES],
    clients: [Client; 2],
    now: usize,
    unanswered: usize,
    unread: usize,
    is_holding: bool,
    holds: usize,
    floods: (u8, bool),
    /// How often a marker has had to wait for postponed routes.
    late_markers: usize,
}

fn source_of(at: usize, session: u64) -> Source {
    Source {
        session: SessionId(session << 8 | at as u64),
        ..source(Role::Client, at as u8 + 1)
    }
}

fn all_prefixes() -> impl Iterator<Item = Prefix> {
    let all = (0..=255).flat_map(|a| (0..=255).map(move |b| [20, a, b, 0]));
    all.map(|it| Prefix::new(it.into(), 24).unwrap())
}

impl World {
    fn new(kind: Kind) -> World {
        thread_local!(static SETTINGS: [Arc<Config>; 2] =
            ["", "add_path.send = 2"].map(|it| config(&OUTSIDE.replace("# paths", it))));
        let config = SETTINGS.with(|it| it[usize::from(kind.sends_path_ids)].clone());
        let first = all_prefixes().next().unwrap();
        let second = all_prefixes()
            .skip(1)
            .find(|&it| shard_of(it) == shard_of(first));
        let client = |address| Client::new(address, &config);
        let mut world = World {
            kind,
            prefixes: [first, second.unwrap()],
            clients: [[10, 0, 3, 1].into(), source_of(LISTENING_SOURCE, 0).address].map(client),
            shards: Shards::new(config.clone(), 1),
            standby: kind.has_standby.then(|| Shards::new(config.clone(), 1)),
            table: LocRib::default(),
            exporter: Exporter::default(),
            log: VecDeque::new(),
            nodes: Default::default(),
            now: 0,
            unanswered: 0,
            unread: 0,
            is_holding: false,
            holds: 0,
            floods: (0, false),
            late_markers: 0,
        };
        // Export waits until every shard is ranked as deep as it needs.
        let mut batch = BatchWriter::default();
        for shard in ShardId::all().filter(|_| kind.sends_path_ids) {
            batch.state_depths(shard, &crate::depths::Depths::of(&config));
        }
        world.apply(&batch.take());
        let queue = &mut world.shards.tables.ipv4.dirty_queue;
        queue.fewer_fallbacks = u8::from(kind.has_few_fallbacks) * (MOST_FALLBACKS - 1);
        (world.standby.iter_mut()).for_each(|it| it.acquire(shard_of(first)));
        world.shards.acquire(shard_of(first));
        world.shards.activate(shard_of(first), &world.table);
        world
    }

    fn step(&mut self, step: Step) -> Result<(), Failure> {
        self.now += 1;
        match step {
            Send(at, change) => self.send(at, change),
            Deliver(at) => self.deliver(at),
            Flush(at) => (0..self.nodes[at].channel.len()).for_each(|_| self.deliver(at)),
            Ask if self.unanswered == 0 => {
                self.holds += usize::from(!self.is_holding && self.shards.wants_hold());
                self.is_holding |= self.shards.wants_hold();
                if self.shards.wants_barrier() {
                    self.shards.begin_barrier();
                    self.unanswered = SOURCES;
                    self.nodes.iter_mut().for_each(|it| it.is_asked = true);
                }
            }
            Hear(at) if self.nodes[at].is_asked => {
                let node = &mut self.nodes[at];
                (node.is_asked, node.is_holding) = (false, self.is_holding);
                node.channel.push_back(Item::Answer);
            }
            Report => _ = self.shards.begin_barrier_report(&self.table),
            Decide(routes) if self.log.len() < 3 => {
                self.shards.pace_floods(self.floods.1, &self.table);
                self.shards.advance_rounds();
                self.shards.load(&self.table);
                self.log.extend(self.shards.decide(routes));
                if !self.shards.wants_hold() {
                    self.resume();
                }
            }
            Commit => self.commit(),
            Pull(client) => self.pull(client, if self.kind.is_slow { 1 } else { usize::MAX })?,
            Refresh(client) => self.clients[client].ask_for_refresh(),
            Reconnect(client) => self.clients[client].restart(),
            Move => self.exporter = Exporter::default(),
            Churn => self.churn(),
            Read if self.unread == 0 => self.read(),
            DeliverToStandby(at) => self.deliver_to_standby(at),
            HandOver => self.hand_over(),
            Flood(sources, go_on) => self.floods = (sources, go_on),
            Allow(routes) => self.shards.limit_sweeps(Some(self.shards.swept() + routes)),
            Join(client, is_new) => self.join(client, is_new)?,
            Expire => self.resume(),
            Cool => self.shards.cool(),
            Settle => self.settle()?,
            Ask | Hear(_) | Decide(_) | Read => {}
        }
        Ok(())
    }

    fn paths(&self, at: usize, messages: usize) -> Paths {
        let last = messages.checked_sub(1);
        last.map_or_else(Paths::default, |it| self.nodes[at].sent[it].after)
    }

    fn send(&mut self, at: usize, change: Change) {
        let count = self.nodes[at].sent.len();
        let (before, mut after) = (self.paths(at, count), self.paths(at, count));
        let epoch = self.nodes[at].epoch;
        match change {
            Plain(prefix, id, rank) | Hidden(prefix, id, rank) => {
                after[prefix][id] = Some(Path {
                    name: (at, count + 1),
                    epoch,
                    hops: 1 + 2 * rank + id,
                    is_hidden: matches!(change, Hidden(..)),
                });
            }
            Withdraw(prefix, id) => after[prefix][id] = None,
            End => after = Paths::default(),
            Restart => self.nodes[at].epoch += 1,
            Marker => {
                (after.iter_mut().flatten()).for_each(|it| _ = it.take_if(|it| it.epoch < epoch))
            }
        }
        if after != before {
            self.nodes[at].sent.push(Sent {
                change,
                sent_at: self.now,
                acked_at: NEVER,
                after,
                epoch,
            });
            self.acknowledge(at);
        }
    }

    fn acknowledge(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        while !node.is_holding && node.acked < node.sent.len() {
            let sent = &mut node.sent[node.acked];
            (sent.acked_at, node.acked) = (self.now, node.acked + 1);
            node.channel.push_back(match sent.change {
                Plain(prefix, id, _) | Hidden(prefix, id, _) | Withdraw(prefix, id) => {
                    Item::Route(node.session, prefix, id, sent.after[prefix][id])
                }
                End => Item::End(node.session),
                Marker => Item::Marker(node.session, sent.epoch),
                Restart => unreachable!("it changes no path"),
            });
            node.to_standby.extend(node.channel.back().cloned());
            node.session += u64::from(sent.change == End);
        }
    }

    fn resume(&mut self) {
        if std::mem::take(&mut self.is_holding) {
            for at in 0..SOURCES {
                self.nodes[at].is_holding = false;
                self.acknowledge(at);
            }
        }
    }

    fn deliver(&mut self, at: usize) {
        match self.nodes[at].channel.pop_front() {
            Some(Item::Route(session, prefix, id, path)) => {
                let attrs = path.map(|path| Attributes {
                    communities: Vec::from_iter(path.is_hidden.then_some(NO_EXPORT)),
                    ..through(&vec![
                        (FIRST_TAG + path.name.1 * SOURCES + at) as u32;
                        path.hops
                    ])
                });
                let (prefix, path_id) = (self.prefixes[prefix], id as u32);
                let (mut routes, attrs) = (RouteWriter::default(), attrs.map(|it| it.to_bytes()));
                let (epoch, is_unfinished) = (path.map_or(0, |it| it.epoch), false);
                routes.set_label(RunLabel {
                    epoch,
                    is_unfinished,
                    is_flood: self.floods.0 >> at & 1 == 1,
                });
                names::write(&mut routes, attrs.as_deref(), Nlri { prefix, path_id }, 0);
                self.feed(source_of(at, session), routes);
            }
            Some(Item::Marker(session, epoch)) => {
                let mut routes = RouteWriter::default();
                routes.end_stale(Family::Ipv4, epoch);
                self.feed(source_of(at, session), routes);
            }
            Some(Item::End(session)) => self.shards.remove_source(source_of(at, session).session),
            Some(Item::Answer) => {
                self.unanswered -= 1;
                if self.unanswered == 0 {
                    self.shards.finish_barrier();
                }
            }
            Some(Item::ReadDone) => {
                self.unread -= 1;
                if self.unread == 0 {
                    (0..self.log.len()).for_each(|_| self.commit());
                    (self.shards).activate(shard_of(self.prefixes[0]), &self.table);
                }
            }
            None => return,
        }
        for _ in 0..3 * usize::from(self.kind.is_eager) {
            self.shards.load(&self.table);
            self.log.extend(self.shards.decide(100));
            self.commit();
        }
    }

    fn feed(&mut self, from: Source, mut routes: RouteWriter) {
        self.shards.add_source(from.clone());
        (self.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
    }

    fn read(&mut self) {
        self.shards.acquire(shard_of(self.prefixes[0]));
        self.unread = SOURCES;
        for at in 0..SOURCES {
            let paths = self.paths(at, self.nodes[at].acked);
            let node = &mut self.nodes[at];
            node.channel.retain(|it| !matches!(it, Item::Route(..)));
            for (prefix, id) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                let route = |path| Item::Route(node.session, prefix, id, Some(path));
                node.channel.extend(paths[prefix][id].map(route));
            }
            node.channel.push_back(Item::ReadDone);
        }
    }

    fn commit(&mut self) {
        if let Some(batch) = self.log.pop_front() {
            self.apply(&batch);
        }
    }

    fn apply(&mut self, batch: &[u8]) {
        let index = LogIndex(self.table.applied().0 + 1);
        self.table.apply(index, batch, |_| true).unwrap();
    }

    /// The other shards' owners propose that, and have it pass at once.
    fn churn(&mut self) {
        let (ours, mut batch) = (shard_of(self.prefixes[0]), BatchWriter::default());
        let (source, role) = ([10, 0, 0, 99].into(), Role::Client);
        let others = all_prefixes().filter(|&it| shard_of(it) != ours);
        for (number, prefix) in others.take(BALLAST).enumerate() {
            let attrs = &through(&[self.now as u32, number as u32 + 1]).to_bytes();
            let path = crate::Path {
                source,
                role,
                attrs,
            };
            batch.announce(prefix, DecisionWriter::new(1).single(path));
        }
        let index = LogIndex(self.table.applied().0 + 1);
        batch.state_barrier(
            index,
            &Vec::from_iter(ShardId::all().filter(|&it| it != ours)),
        );
        self.apply(&batch.take());
    }

    fn settle(&mut self) -> Result<(), Failure> {
        self.floods.1 = false;
        self.shards.limit_sweeps(None);
        let is_settled = |world: &World| {
            let shards = &world.shards;
            !(shards.has_work() || shards.wants_barrier())
                && world.nodes.iter().all(|it| it.channel.is_empty())
                && world.log.is_empty()
                && world.table.postponed_since().is_none()
                && world.table.barrier() >= world.table.changed()
        };
        for _ in 0..30 {
            round().into_iter().try_for_each(|it| self.step(it))?;
            if is_settled(self) {
                break;
            }
        }
        let all = self.nodes.each_ref().map(|it| it.sent.len());
        for client in 0..2 {
            let turns = if self.kind.is_slow { 100 } else { 1 };
            (0..turns).try_for_each(|_| self.pull(client, usize::MAX))?;
            let is_right = |it| self.clients[client].names(it) == self.view(client, it, all);
            if !(is_settled(self) && (0..2).all(is_right)) || self.clients[client].awaits_marker {
                return Err(Failure::WrongTable);
            }
        }
        Ok(())
    }
}

/// Everybody gets a turn.
fn round() -> Vec<Step> {
    let mut steps = vec![Report, Ask];
    steps.extend((0..SOURCES).map(Hear).chain((0..SOURCES).map(Flush)));
    (0..3).for_each(|_| steps.extend([Decide(100), Commit]));
    steps.extend([Pull(0), Pull(1)]);
    steps
}

#[derive(Clone, Copy, Default)]
struct Kind {
    /// Each change is decided, and committed, before the next arrives. No queue can do better.
    is_eager: bool,
    /// A source has two paths to a prefix, or the eBGP peer is sent two.
    has_path_ids: bool,
    sends_path_ids: bool,
    /// Clients ask for refreshes, restart and move.
    has_markers: bool,
    /// Clients are slower than the churn.
    is_slow: bool,
    /// Sessions end or restart, the shard is read again, and holds run out.
    has_faults: bool,
    /// The last source has a bad plain path, and never changes it.
    has_floor: bool,
    /// The steps after the first `Settle` are repeated, while the first source's route must go.
    is_endless: bool,
    /// A route may have only one fallback.
    has_few_fallbacks: bool,
    has_standby: bool,
    has_floods: bool,
    /// A bug that the search must find: a new owner gets the reports ahead of the routes.
    reports_overtake: bool,
}

fn draw(kind: Kind, seed: u64) -> Vec<Step> {
    let steps = match kind.has_standby {
        true => standby::mix_in(author::draw(kind, seed), seed),
        false => author::draw(kind, seed),
    };
    match kind.has_floods {
        true => floods::mix_in(steps, seed),
        false => steps,
    }
}

fn run(kind: Kind, steps: &[Step]) -> Result<usize, Failure> {
    let mut world = World::new(kind);
    if kind.has_floor {
        world.step(Send(SOURCES - 1, Plain(0, 0, 9)))?;
    }
    if kind.is_endless {
        let start = steps.iter().position(|&it| it == Settle).unwrap_or(0);
        world.step(Send(0, Plain(0, 0, 0)))?;
        steps[..=start].iter().try_for_each(|&it| world.step(it))?;
        world.step(Send(0, Withdraw(0, 0)))?;
        for turn in 0..if kind.is_slow { 60 } else { 12 } {
            steps[start + 1..]
                .iter()
                .try_for_each(|&it| world.step(it))?;
            (turn % 5 == 4).then(|| world.shards.cool());
        }
        if world.clients.iter().any(|it| it.names(0).contains(&(0, 1))) {
            return Err(Failure::KeptAlive);
        }
    } else {
        steps.iter().try_for_each(|&it| world.step(it))?;
    }
    world.settle().map(|()| world.holds)
}

fn shrink(kind: Kind, mut steps: Vec<Step>, failure: Failure) -> Vec<Step> {
    loop {
        let had = steps.len();
        for at in (0..had).rev() {
            // Without its fair round, nothing has to go.
            if !kind.is_endless || matches!(steps[at], Send(..)) {
                let step = steps.remove(at);
                if run(kind, &steps) != Err(failure) {
                    steps.insert(at, step);
                }
            }
        }
        if steps.len() == had {
            return steps;
        }
    }
}

fn search(runs: u64, kind: Kind) {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, runs) = (number("GAPS_SEED", 0), number("GAPS_RUNS", runs));
    let (mut failures, mut with_holds) = (BTreeMap::<_, Vec<u64>>::new(), 0);
    for seed in first..first + runs {
        match run(kind, &draw(kind, seed)) {
            Ok(holds) => with_holds += usize::from(holds > 0),
            Err(failure) => failures.entry(failure).or_default().push(seed),
        }
    }
    println!("{runs} runs, {with_holds} with a hold");
    for (&failure, seeds) in &failures {
        println!("{failure:?} in {} runs", seeds.len());
        for &seed in seeds.iter().take(number("GAPS_SHOWN", 2) as usize) {
            println!("  {seed}: {:?}", shrink(kind, draw(kind, seed), failure));
        }
    }
    assert!(failures.is_empty());
}

#[test]
fn plain_changes_leave_no_gap() {
    search(8000, Kind::default());
}

#[test]
fn path_ids_take_no_step_back() {
    search(
        8000,
        Kind {
            has_path_ids: true,
            ..Kind::default()
        },
    );
}

#[test]
fn ended_sessions_reads_and_short_holds_leave_no_gap() {
    search(
        8000,
        Kind {
            has_faults: true,
            has_path_ids: true,
            ..Kind::default()
        },
    );
}

/// Nothing is ever merged or held back here, and no route is left without a path.
#[test]
fn deciding_every_change_in_the_order_of_arrival_leaves_no_gap() {
    search(
        8000,
        Kind {
            is_eager: true,
            has_floor: true,
            ..Kind::default()
        },
    );
}

#[test]
fn no_flapping_keeps_a_withdrawn_route_alive() {
    search(
        8000,
        Kind {
            is_endless: true,
            ..Kind::default()
        },
    );
}

#[test]
fn nor_does_it_at_a_client_that_is_slower_than_the_churn() {
    search(
        200,
        Kind {
            is_endless: true,
            is_slow: true,
            ..Kind::default()
        },
    );
}

#[test]
fn markers_take_no_route_away_that_a_withdrawal_may_not() {
    search(
        8000,
        Kind {
            has_markers: true,
            ..Kind::default()
        },
    );
}

#[test]
fn a_client_of_two_paths_never_loses_its_last_without_cause() {
    search(
        8000,
        Kind {
            sends_path_ids: true,
            has_path_ids: true,
            ..Kind::default()
        },
    );
}

#[test]
fn nothing_comes_of_all_that_together() {
    for (sends_path_ids, is_slow) in [(false, false), (false, true), (true, false), (true, true)] {
        let (has_path_ids, has_markers, has_faults) = (true, true, true);
        search(
            1000,
            Kind {
                sends_path_ids,
                is_slow,
                has_path_ids,
                has_markers,
                has_faults,
                ..Kind::default()
            },
        );
    }
}

#[test]
fn nor_of_decisions_that_wait_because_their_routes_have_all_the_fallbacks_that_they_may() {
    for is_endless in [false, true] {
        search(
            2000,
            Kind {
                has_few_fallbacks: true,
                is_endless,
                has_faults: !is_endless,
                has_markers: !is_endless,
                ..Kind::default()
            },
        );
    }
}
