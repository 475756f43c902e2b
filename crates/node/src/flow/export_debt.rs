//! Export debt: the routes that have been acknowledged and not yet sent, in seconds of export.
//!
//! Clients must have them within 30 s (P3), so floods may run ahead of export by [`MOST_DEBT`] and no more. That
//! covers both the routes that the shards postpone and those that clients lack of the Loc-RIB, first tables included.
//!
//! What a route costs depends on the clients, their policies and the links, so it is measured. While bulk work is
//! about, each group of sessions reports a few of its prompt peers at every tick, and this node counts the routes
//! that those lack. Only time in which they lacked many counts, so an idle exporter does not look slow.
//! The rate is forgotten with each flood. Until the next has shown it, the shards gather only [`LEAST_ROOM`].

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cluster::NodeId;
use rib::{AdjRibOut, LocRib, SessionId};
use serde::{Deserialize, Serialize};

/// Export may then fall to half of its speed, and still keep P3.
const MOST_DEBT: Duration = Duration::from_secs(15);
/// A [first load](super::first_load) that has overrun that goes on only if the nodes' mean best rate would send it in
/// this time. Export keeps up about three quarters of that rate, and the rest of P3's time is for deciding.
const MOST_OVERRUN: Duration = Duration::from_secs(16);
/// The first seconds of a load give like nodes rates that differ fourfold. So a node is taken to be up to so many
/// times as fast as it has shown, if the others are.
const NOISE: usize = 2;
/// So many routes are allowed whatever has been measured. They take 16 s at 4,000 a second.
const LEAST_ROOM: usize = 1 << 16;
/// A tick in which peers lacked fewer routes shows the demand, and not the capacity.
const BUSY_ROUTES: f64 = 1024.0;
/// The rate is that of about so much busy time.
const WINDOW: Duration = Duration::from_secs(2);
/// A small backlog is sent less efficiently than a large one, and waits for other things. So the rate
/// falls only while the backlog would last this long, and is otherwise the highest since then.
const SATURATED: Duration = Duration::from_secs(4);
/// A shorter measurement may have met only a stall, and holds up no flood.
const SETTLED: Duration = Duration::from_millis(250);

/// How many peers of a group are sampled.
pub(crate) const SAMPLED_PEERS: usize = 8;

/// A group's report at one tick.
pub(crate) struct Samples {
    /// Its sessions that are sent unicast routes, prompt or not.
    pub(crate) sessions: usize,
    /// Some prompt peer is in its first table.
    pub(crate) has_first_table: bool,
    pub(crate) peers: Vec<Sample>,
}

/// A peer that is not known to read slowly.
pub(crate) struct Sample {
    pub(crate) session: SessionId,
    /// What it will hold once TCP has sent all its output.
    pub(crate) adj_rib_out: AdjRibOut,
    pub(crate) sent_bytes: u64,
    pub(crate) unsent_bytes: u64,
    /// At this tick its own window or link holds it up.
    pub(crate) waits_for_peer: bool,
}

/// The debt against [`MOST_DEBT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    /// Under three quarters of it.
    Low,
    High,
    /// Export has not shown its rate yet.
    Unknown,
    Over,
}

pub(crate) struct ExportDebt {
    groups: Vec<Meter>,
    /// As each node last said.
    accounts: BTreeMap<NodeId, Account>,
}

/// What one node tells all others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    /// How many routes all shards together may postpone, for its clients to have them in time.
    pub(crate) room: usize,
    /// How many its own shards postpone.
    pub(crate) postponed: usize,
    /// How many take [`MOST_OVERRUN`] at the best rate that it has shown in a first load, or zero.
    pub(crate) most_overrun: usize,
}

impl Default for Account {
    fn default() -> Account {
        Account {
            room: LEAST_ROOM,
            postponed: 0,
            most_overrun: 0,
        }
    }
}

impl Account {
    /// Whether it differs enough from what the others were `told`.
    pub(crate) fn is_news(self, told: Account) -> bool {
        let differs = |a: usize, b: usize| a.abs_diff(b) > a.min(b) / 16;
        differs(self.room, told.room)
            || differs(self.postponed, told.postponed)
            || differs(self.most_overrun, told.most_overrun)
    }
}

/// One group of sessions.
#[derive(Default)]
struct Meter {
    sampled_at: Option<Instant>,
    sessions: usize,
    has_first_table: bool,
    peers: BTreeMap<SessionId, Peer>,
    /// That of the peer with the least room but for a quarter, so that one slow standby sets no pace.
    /// None while no peer has a rate.
    worst: Option<Debt>,
    /// The highest settled rate of that peer. Slow readers often pass for prompt ones, and then lower its rate.
    best: Rate,
}

struct Peer {
    sample: Sample,
    /// The routes that it lacks, and those of them that are in its unsent bytes.
    lacking: f64,
    unsent: f64,
    rate: Rate,
}

#[derive(Clone, Copy, Debug)]
struct Debt {
    lacking: f64,
    /// The routes that take [`MOST_DEBT`].
    most: f64,
    is_settled: bool,
}

#[derive(Clone, Copy, Default)]
struct Rate {
    routes_per_s: f64,
    /// Both sums fade with busy time.
    routes: f64,
    busy_s: f64,
    /// How many sessions shared export when it was last measured.
    sessions: usize,
}

impl ExportDebt {
    pub(crate) fn new(groups: usize) -> ExportDebt {
        ExportDebt {
            groups: (0..groups).map(|_| Meter::default()).collect(),
            accounts: BTreeMap::new(),
        }
    }

    /// The next flood may meet other clients and policies.
    pub(crate) fn forget(&mut self) {
        self.groups.fill_with(Meter::default);
    }

    /// Time in which export `is_held` back says nothing of its rate.
    pub(crate) fn handle_samples(
        &mut self,
        (group, samples): (usize, Samples),
        table: &LocRib,
        is_held: bool,
        now: Instant,
    ) {
        let lacking = |sample: &Sample| sample.adj_rib_out.lacking(table) as f64;
        self.groups[group].take(samples, lacking, is_held, now);
    }

    pub(crate) fn handle_account(&mut self, node: NodeId, account: Account) {
        self.accounts.insert(node, account);
    }

    /// A node that has not been in service all along begins with the default account.
    pub(crate) fn keep_accounts(&mut self, goes_on: impl Fn(NodeId) -> bool) {
        self.accounts.retain(|&node, _| goes_on(node));
    }

    /// How many routes all shards together may postpone, as far as this node's clients are concerned.
    pub(crate) fn room(&self) -> usize {
        let rooms = self.groups.iter().map(Meter::room);
        rooms.min().unwrap_or(usize::MAX)
    }

    /// The least room of these nodes, and what they postpone together.
    pub(crate) fn total(&self, nodes: impl Iterator<Item = NodeId>) -> Account {
        let accounts = nodes.map(|node| self.accounts.get(&node).copied().unwrap_or_default());
        let total = accounts.reduce(|a, b| Account {
            room: a.room.min(b.room),
            postponed: a.postponed + b.postponed,
            ..a
        });
        total.unwrap_or_default()
    }

    /// All shards together have about so many routes `postponed`.
    pub(crate) fn level(&self, postponed: usize) -> Level {
        let levels = self.groups.iter().map(|meter| meter.level(postponed));
        levels.max().unwrap_or(Level::Low)
    }

    /// How many routes take [`MOST_OVERRUN`] at the best rate that this flood has shown.
    pub(crate) fn own_overrun(&self) -> usize {
        let rates = (self.groups.iter()).filter_map(|it| it.best.routes_per_s(it.sessions));
        (rates.fold(0.0, f64::max) * MOST_OVERRUN.as_secs_f64()) as usize
    }

    /// How many routes a first load may have that overruns its room, as far as this node's clients are concerned.
    pub(crate) fn most_overrun(&self) -> usize {
        let told = self.accounts.values().map(|account| account.most_overrun);
        weigh_overrun(self.own_overrun(), told)
    }

    pub(crate) fn sessions(&self) -> usize {
        self.groups.iter().map(|meter| meter.sessions).sum()
    }

    pub(crate) fn has_first_tables(&self) -> bool {
        self.groups.iter().any(|meter| meter.has_first_table)
    }
}

fn weigh_overrun(own: usize, all: impl Iterator<Item = usize>) -> usize {
    let known = Vec::from_iter(all.filter(|&routes| routes > 0));
    let mean = known.iter().sum::<usize>() / known.len().max(1);
    mean.min(NOISE * own)
}

impl Meter {
    fn take(
        &mut self,
        samples: Samples,
        lacking: impl Fn(&Sample) -> f64,
        is_held: bool,
        now: Instant,
    ) {
        let length = now - self.sampled_at.replace(now).unwrap_or(now);
        (self.sessions, self.has_first_table) = (samples.sessions, samples.has_first_table);
        let mut before = std::mem::take(&mut self.peers);
        for sample in samples.peers {
            let mut peer = Peer {
                lacking: lacking(&sample),
                unsent: 0.0,
                rate: Rate::default(),
                sample,
            };
            if let Some(old) = before.remove(&peer.sample.session) {
                // Both are held against the present table, so changes that merge do not count as sent.
                let in_tcp = old.unsent + (lacking(&old.sample) - peer.lacking).max(0.0);
                let (was, is) = (&old.sample, &peer.sample);
                let bytes = is.sent_bytes.saturating_sub(was.sent_bytes) + is.unsent_bytes;
                peer.unsent = in_tcp * is.unsent_bytes as f64 / bytes.max(1) as f64;
                let is_busy = peer.lacking + in_tcp >= BUSY_ROUTES && !is.waits_for_peer;
                (peer.rate, peer.lacking) = (old.rate, peer.lacking + peer.unsent);
                if is_busy && !is_held {
                    peer.rate
                        .add((in_tcp - peer.unsent, peer.lacking), length, self.sessions);
                }
            }
            self.peers.insert(peer.sample.session, peer);
        }
        let prompt = || (self.peers.values()).filter(|peer| !peer.sample.waits_for_peer);
        let debts = prompt().filter_map(|peer| Some((peer.debt(self.sessions)?, peer.rate)));
        let mut debts = Vec::from_iter(debts);
        debts.sort_by(|a, b| a.0.room().total_cmp(&b.0.room()));
        let worst = debts.get(debts.len() / 4);
        self.worst = match prompt().next() {
            None => Some(Debt::NONE),
            Some(_) => worst.map(|&(debt, _)| debt),
        };
        if let Some(&(debt, rate)) = worst
            && debt.is_settled
            && rate.routes_per_s(self.sessions) > self.best.routes_per_s(self.sessions)
        {
            self.best = rate;
        }
    }

    fn room(&self) -> usize {
        let least = |debt: Debt| if debt.is_settled { 0 } else { LEAST_ROOM };
        (self.worst).map_or(LEAST_ROOM, |debt| (debt.room() as usize).max(least(debt)))
    }

    fn level(&self, postponed: usize) -> Level {
        let Some(debt) = self.worst else {
            return Level::Unknown;
        };
        match (debt.lacking + postponed as f64) / debt.most {
            ..0.75 => Level::Low,
            ..1.0 => Level::High,
            _ if debt.is_settled => Level::Over,
            _ => Level::Unknown,
        }
    }
}

impl Peer {
    fn debt(&self, sessions: usize) -> Option<Debt> {
        let routes = self.rate.routes_per_s(sessions)? * MOST_DEBT.as_secs_f64();
        Some(Debt {
            lacking: self.lacking,
            most: routes.max(LEAST_ROOM as f64),
            is_settled: self.rate.busy_s >= SETTLED.as_secs_f64(),
        })
    }
}

impl Debt {
    /// No peer waits for us.
    const NONE: Debt = Debt {
        lacking: 0.0,
        most: f64::INFINITY,
        is_settled: true,
    };

    fn room(&self) -> f64 {
        self.most - self.lacking
    }
}

impl Rate {
    fn add(&mut self, (sent, lacking): (f64, f64), length: Duration, sessions: usize) {
        let (kept, share) = (
            (-length.div_duration_f64(WINDOW)).exp(),
            self.share(sessions),
        );
        let (routes, busy_s) = (
            kept * self.routes * share + sent,
            kept * self.busy_s + length.as_secs_f64(),
        );
        let (before, lately) = (
            self.routes_per_s * share,
            routes / busy_s.max(f64::MIN_POSITIVE),
        );
        // One tick can catch a step that took several.
        let may_fall =
            self.busy_s < SETTLED.as_secs_f64() || lacking >= lately * SATURATED.as_secs_f64();
        *self = Rate {
            routes_per_s: if may_fall { lately } else { lately.max(before) },
            routes,
            busy_s,
            sessions,
        };
    }

    fn routes_per_s(&self, sessions: usize) -> Option<f64> {
        (self.busy_s > 0.0).then(|| self.routes_per_s * self.share(sessions))
    }

    /// Sessions that have come since the measurement are taken to cost as much as the others.
    fn share(&self, sessions: usize) -> f64 {
        (self.sessions as f64 / sessions.max(1) as f64).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::TICK;

    const ROUTE_BYTES: u64 = 20;

    /// One peer, whose backlog is counted from the bytes that it has been offered.
    struct Bench {
        meter: Meter,
        now: Instant,
        sessions: usize,
        table: u64,
        offered: u64,
        sent: u64,
    }

    impl Bench {
        fn new() -> Bench {
            let mut bench = Bench {
                meter: Meter::default(),
                now: Instant::now(),
                sessions: 10,
                table: 0,
                offered: 0,
                sent: 0,
            };
            bench.run(1, [0; 3], false);
            bench
        }

        /// In each tick the table gains so many routes, and at most so many are offered and sent.
        fn run(&mut self, ticks: u32, [gained, offered, sent]: [u64; 3], is_held: bool) {
            for _ in 0..ticks {
                self.table += gained;
                self.offered = self.table.min(self.offered + offered);
                self.sent = self.offered.min(self.sent + sent);
                self.now += TICK;
                let sample = Sample {
                    session: SessionId(1),
                    adj_rib_out: AdjRibOut::default(),
                    sent_bytes: self.sent * ROUTE_BYTES,
                    unsent_bytes: (self.offered - self.sent) * ROUTE_BYTES,
                    waits_for_peer: false,
                };
                let samples = Samples {
                    sessions: self.sessions,
                    has_first_table: false,
                    peers: vec![sample],
                };
                let table = self.table;
                let lacking =
                    |it: &Sample| (table - (it.sent_bytes + it.unsent_bytes) / ROUTE_BYTES) as f64;
                self.meter.take(samples, lacking, is_held, self.now);
            }
        }

        /// How many thousands of routes take the most debt.
        fn most(&self) -> Option<u64> {
            Some((self.meter.worst?.most / 1000.0).round() as u64)
        }
    }

    #[test]
    fn one_tick_of_a_flood_makes_room_for_a_full_table_and_a_trickle_shows_nothing() {
        let mut bench = Bench::new();
        bench.run(100, [10; 3], false);
        assert_eq!((bench.most(), bench.meter.room()), (None, LEAST_ROOM));
        bench.run(1, [4000; 3], false);
        bench.run(100, [10; 3], false);
        assert_eq!(bench.most(), Some(1200));
    }

    /// Bug 149.
    #[test]
    fn the_rate_is_that_of_the_encoder_or_of_tcp_whichever_is_slower() {
        for [offered, sent] in [[500, 50_000], [50_000, 500]] {
            let mut bench = Bench::new();
            bench.run(10, [10_000, offered, sent], false);
            assert_eq!(bench.most(), Some(150));
            assert_eq!((bench.meter.room() + 500) / 1000, 55);
            assert_eq!(bench.meter.level(0), Level::Low);
            assert_eq!(bench.meter.level(50_000), Level::High);
            assert_eq!(bench.meter.level(60_000), Level::Over);
        }
    }

    #[test]
    fn held_time_does_not_count_and_new_sessions_and_costlier_routes_do() {
        let mut bench = Bench::new();
        bench.run(4, [5000; 3], false);
        bench.run(100, [1000, 0, 0], true);
        assert_eq!(bench.most(), Some(1500));
        bench.sessions *= 4;
        bench.run(1, [0; 3], true);
        assert_eq!(bench.most(), Some(375));
        bench.run(120, [250; 3], false);
        assert!(bench.most() < Some(85));
    }

    #[test]
    fn the_best_rate_is_a_settled_one_and_is_shared_with_new_sessions() {
        let mut bench = Bench::new();
        let best = |bench: &Bench| {
            let rate = bench.meter.best.routes_per_s(bench.sessions);
            rate.map(|it| (it / 1000.0).round() as u64)
        };
        bench.run(2, [100_000, 5000, 5000], false);
        assert_eq!(best(&bench), None);
        bench.run(8, [100_000, 5000, 5000], false);
        bench.run(100, [0, 500, 500], false);
        assert!(bench.most() < Some(300));
        assert_eq!(best(&bench), Some(100));
        bench.sessions *= 4;
        assert_eq!(best(&bench), Some(25));
    }

    /// Bug 2200. These are the thousands of routes a second that six like nodes showed.
    #[test]
    fn one_unlucky_sample_stops_no_overrun_and_a_node_that_is_far_slower_does() {
        let all = [57, 168, 207, 96, 100, 97, 0];
        let allowed = [57, 207, 20, 0].map(|own| weigh_overrun(own, all.into_iter()));
        assert_eq!(allowed, [114, 120, 40, 0]);
    }

    #[test]
    fn a_peer_that_keeps_up_with_less_keeps_its_rate() {
        let mut bench = Bench::new();
        bench.run(10, [10_000; 3], false);
        bench.run(200, [2000; 3], false);
        assert_eq!(bench.most(), Some(3000));
    }
}
