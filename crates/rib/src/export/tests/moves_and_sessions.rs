//! Prefixes move in two families at once, while clients restart, change owners and get new policies.
//!
//! The judge sees only what a router would: the messages, and what the PEs have announced. It asks export for no index.
//! `SEED` and `RUNS` choose the runs.

use std::collections::{BTreeMap, BTreeSet};

use bgp::{Families, Family, Prefix};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{
    bench::{Bench, Peer, SOURCE, config, path, prefix},
    wire::{Event, TestPath},
};
use crate::{
    AdjRibOut, Delta, Exporter, Following, LogIndex, Pace, Pins, Pulled, test_names as names,
};

/// The even ones are of VPNv4, and the odd ones of VPNv6.
const HOSTS: u32 = 80;
const PES: u16 = 4;
const TURNS: u32 = 150;
const FIRST_TARGET: u64 = 0x0002_fde8 << 32;

/// Beside moves. Each happens to a client in one of so many turns, and with zero never.
#[derive(Clone, Copy, Default)]
struct Disturbances {
    restarts: u32,
    takeovers: u32,
    refreshes: u32,
    /// To all clients. They edit every route.
    policies: u32,
    /// An exporter's turn has room for only a few pages, and the hosts go on moving between two.
    has_short_turns: bool,
}

fn host(number: u32) -> Prefix {
    let ipv4 = prefix(number / 2);
    match number % 2 {
        0 => ipv4,
        _ => Prefix::from_bits(Family::Ipv6, ipv4.bits(), ipv4.len()).unwrap(),
    }
}

/// No two PEs have a target in common. The label tells the turn.
fn route(pe: u16, number: u32, turn: u32) -> (Prefix, TestPath) {
    let mut path = path(SOURCE, 0, 0);
    path.attrs.extended_communities =
        vec![FIRST_TARGET | u64::from(pe) << 8 | u64::from(number % 3)];
    path.label += turn;
    if number % 2 == 1 {
        path.attrs.next_hop = "2001:db8::9".parse().unwrap();
    }
    (names::vpn(pe, host(number)), path)
}

/// What the PEs have announced. Every host has a route at all times.
struct Network {
    holders: Vec<u16>,
    /// The routes that have been replaced, and are yet to be withdrawn.
    replaced: BTreeSet<Prefix>,
    /// Every label that each route has had. They rise.
    labels: BTreeMap<Prefix, Vec<u32>>,
}

impl Network {
    fn load(bench: &mut Bench) -> Network {
        let mut network = Network {
            holders: vec![1; HOSTS as usize],
            replaced: BTreeSet::new(),
            labels: BTreeMap::new(),
        };
        network.announce(bench, (0..HOSTS).map(|n| route(1, n, 0)).collect());
        network
    }

    fn announce(&mut self, bench: &mut Bench, routes: Vec<(Prefix, TestPath)>) {
        for (name, path) in &routes {
            self.replaced.remove(name);
            self.labels.entry(*name).or_default().push(path.label);
        }
        bench.decide(routes);
    }

    fn move_some(&mut self, bench: &mut Bench, count: usize, turn: u32, rng: &mut StdRng) {
        let mut routes = Vec::new();
        for number in (0..HOSTS).choose_multiple(rng, count) {
            let new = rng.random_range(1..=PES);
            let old = std::mem::replace(&mut self.holders[number as usize], new);
            self.replaced.insert(names::vpn(old, host(number)));
            routes.push(route(new, number, turn));
        }
        self.announce(bench, routes);
    }

    fn withdraw_replaced(&mut self, bench: &mut Bench) {
        bench.withdraw(std::mem::take(&mut self.replaced));
    }

    /// By name, with their labels.
    fn routes(&self) -> BTreeMap<Prefix, u32> {
        let names = (0..)
            .zip(&self.holders)
            .map(|(n, &pe)| names::vpn(pe, host(n)));
        (names.map(|name| (name, *self.labels[&name].last().unwrap()))).collect()
    }
}

/// A router with graceful restart.
struct Client {
    number: u8,
    peer: Peer,
    /// What a standby has made of the journal.
    standby: AdjRibOut,
    served_since: LogIndex,
    /// With their labels.
    routes: BTreeMap<Prefix, u32>,
    /// Those of its last session.
    stale: BTreeSet<Prefix>,
}

impl Client {
    fn new(number: u8, bench: &mut Bench, network: &Network) -> Client {
        let mut client = Client {
            number,
            peer: Peer::new(number),
            standby: AdjRibOut::default(),
            served_since: LogIndex(0),
            routes: BTreeMap::new(),
            stale: BTreeSet::new(),
        };
        client.connect(bench, network);
        client
    }

    fn connect(&mut self, bench: &mut Bench, network: &Network) {
        self.peer = Peer::new(self.number);
        self.peer.dialect.families = Families::from_iter([Family::Vpnv4, Family::Vpnv6]);
        if self.number % 2 == 1 {
            let all = [FIRST_TARGET..=FIRST_TARGET + 0xffff].into_iter().collect();
            self.peer.adj_rib_out.set_filter(all, true);
        }
        self.stale = self.routes.keys().copied().collect();
        (self.standby, self.served_since) = (AdjRibOut::default(), bench.table.changed());
        let pace = Pace {
            room_bytes: 1,
            ..Pace::AT_ONCE
        };
        while self.pull(bench, network, pace) == Pulled::Spent {}
    }

    /// A new owner knows only what the journal has.
    fn take_over(&mut self, bench: &Bench) {
        self.journal();
        self.peer.adj_rib_out = self.standby.clone();
        self.served_since = bench.table.changed();
    }

    fn journal(&mut self) {
        let record = postcard::to_stdvec(&self.peer.adj_rib_out.since(&self.standby)).unwrap();
        (self.standby).apply(&postcard::from_bytes::<Delta>(&record).unwrap());
    }

    fn has_route_to(&self, host: Prefix) -> bool {
        (1..=PES).any(|pe| self.routes.contains_key(&names::vpn(pe, host)))
    }

    fn pull(&mut self, bench: &mut Bench, network: &Network, pace: Pace) -> Pulled {
        let oldest = self.served_since;
        let pulled = bench.pull(&mut self.peer, Pace { oldest, ..pace });
        self.journal();
        for event in self.peer.take() {
            self.read(event, network);
        }
        pulled
    }

    fn read(&mut self, event: Event, network: &Network) {
        match event {
            Event::Announce(nlri, held) => {
                let (name, label) = (nlri.prefix, held.1.unwrap());
                assert!(network.labels[&name].contains(&label), "it never was");
                assert!(
                    self.routes.insert(name, label) <= Some(label),
                    "a step back"
                );
                self.stale.remove(&name);
            }
            Event::Withdraw(nlri) => {
                self.routes.remove(&nlri.prefix);
                let host = names::prefix_in(nlri.prefix);
                assert!(
                    self.has_route_to(host),
                    "a withdrawal leaves no route to {host}"
                );
            }
            Event::EndOfRib(family) => {
                for name in self.stale.extract_if(.., |&it| names::family(it) == family) {
                    self.routes.remove(&name);
                }
                let is_meant = |&host: &Prefix| names::family(names::vpn(1, host)) == family;
                for host in (0..HOSTS).map(host).filter(is_meant) {
                    assert!(
                        self.has_route_to(host),
                        "End-of-RIB leaves no route to {host}"
                    );
                }
            }
            // The peer itself checks that a refresh takes nothing away.
            Event::BeginRefresh(_) | Event::EndRefresh(_) => {}
        }
    }
}

fn forget_unpinned(bench: &mut Bench, clients: &[Client]) {
    let mut pins = Pins::new(bench.exporter.raise_low_watermark(&bench.table));
    for pin in clients.iter().flat_map(|it| it.standby.pins()) {
        pins.add(pin.family, pin.span, pin.index, false);
    }
    bench.table.keep(&pins);
    while bench.table.tidy() {}
    bench.exporter.trim();
}

/// Returns how many steps over all changed pages have taken several turns.
fn run(seed: u64, disturbances: Disturbances) -> usize {
    let (rng, mut bench) = (
        &mut StdRng::seed_from_u64(seed),
        Bench::new(config("", &[""])),
    );
    let happens = |one_in: u32, rng: &mut StdRng| one_in > 0 && rng.random_ratio(1, one_in);
    bench.exporter.limits.crowd_views = *[2, 16].choose(rng).unwrap();
    (bench.exporter).limit_ranges(*[0, usize::MAX].choose(rng).unwrap());
    if disturbances.has_short_turns {
        // By counted work, or by a clock that gains with every row.
        let (step_changes, tick_us) = [(1, 0), (16, 400)][seed as usize % 2];
        bench.exporter.limits.step_changes = step_changes;
        guard::count_readings_as(std::time::Duration::from_micros(tick_us));
    }
    let mut network = Network::load(&mut bench);
    let mut clients = Vec::from_iter((0..4).map(|n| Client::new(n, &mut bench, &network)));
    let speeds = [0; 4].map(|_| *[0.2, 0.5, 1.0].choose(rng).unwrap());
    let most_moves = *[1, 4, 30].choose(rng).unwrap();
    // A hash table tells which routes have been replaced, so rare moves test more than frequent ones do.
    let [moves, withdrawals] = [[1, 1, 10], [1, 3, 10]].map(|it| *it.choose(rng).unwrap());
    for turn in 1.. {
        let is_busy = turn < TURNS;
        if is_busy && happens(moves, rng) {
            network.move_some(&mut bench, rng.random_range(1..=most_moves), turn, rng);
        }
        if turn == TURNS || is_busy && happens(withdrawals, rng) {
            network.withdraw_replaced(&mut bench);
        }
        if is_busy && happens(disturbances.policies, rng) {
            let term = format!("{{ then.med = {} }}", bench.version.0 + 1);
            bench.configure(config(&term, &[""]));
        }
        if turn == TURNS || is_busy && happens(3, rng) {
            bench.confirm();
        }
        if is_busy && happens(disturbances.takeovers, rng) {
            let limits = bench.exporter.limits;
            bench.exporter = Exporter {
                limits,
                ..Exporter::default()
            };
            clients.iter_mut().for_each(|it| it.take_over(&bench));
        }
        let mut is_done = !is_busy;
        for (client, speed) in clients.iter_mut().zip(speeds) {
            if is_busy && happens(disturbances.restarts, rng) {
                // No order is promised for a route that was announced before the session.
                network.withdraw_replaced(&mut bench);
                client.connect(&mut bench, &network);
            }
            if is_busy && happens(disturbances.refreshes, rng) {
                let family = *[Family::Vpnv4, Family::Vpnv6].choose(rng).unwrap();
                client.peer.adj_rib_out.request_refresh(family);
            }
            // Under a new policy, the order needs room for all changed pages.
            let short_bytes = [400, usize::MAX][usize::from(disturbances.policies > 0)];
            let pace = Pace {
                room_bytes: *[1, 1, 1, 300, usize::MAX].choose(rng).unwrap(),
                step_bytes: *[short_bytes, usize::MAX].choose(rng).unwrap(),
                is_slow: rng.random(),
                following: Following::WhileBehind,
                ..Pace::AT_ONCE
            };
            if !is_busy || rng.random_bool(speed) {
                is_done &= client.pull(&mut bench, &network, pace) == Pulled::UpToDate;
            }
            // The exporter's next turn comes at once, however slowly the client reads.
            for _ in 0..1000 {
                let attempts = &bench.exporter.steps.attempts;
                if !disturbances.has_short_turns || !attempts.are_awaited_by(client.peer.address) {
                    break;
                }
                if is_busy {
                    network.move_some(&mut bench, 2, turn, rng);
                    network.withdraw_replaced(&mut bench);
                }
                client.pull(&mut bench, &network, pace);
            }
        }
        if rng.random_bool(0.2) {
            forget_unpinned(&mut bench, &clients);
        }
        if is_done {
            break;
        }
        assert!(turn < 2000, "a client never catches up");
    }
    let due = network.routes();
    assert!(clients.iter().all(|client| client.routes == due));
    let ways = bench.exporter.steps.ways_taken.iter();
    ways.filter(|&&way| way == "changed pages in several turns")
        .count()
}

fn search(disturb: impl Fn(&mut Disturbances)) -> usize {
    let knob = |name, default| std::env::var(name).map_or(default, |it| it.parse::<u64>().unwrap());
    let (first, mut disturbances) = (knob("SEED", 0), Disturbances::default());
    disturb(&mut disturbances);
    let each = (first..first + knob("RUNS", 100)).map(|seed| {
        let ran = std::panic::catch_unwind(|| run(seed, disturbances));
        ran.unwrap_or_else(|_| panic!("seed {seed}"))
    });
    each.sum()
}

/// Bug 3040.
#[test]
fn each_family_keeps_its_order_under_new_policies() {
    search(|it| it.policies = 15);
}

/// Bug 3041.
#[test]
fn end_of_rib_leaves_a_restarting_client_a_route_to_every_host() {
    search(|it| it.restarts = 40);
}

/// Bug 3042.
#[test]
fn a_takeover_in_a_first_table_keeps_the_order() {
    search(|it| (it.restarts, it.takeovers) = (30, 4));
}

#[test]
fn all_of_that_holds_together_and_with_refreshes() {
    search(|it| (it.restarts, it.takeovers, it.refreshes, it.policies) = (50, 15, 40, 20));
}

/// Bugs 3004 and 1910.
#[test]
fn and_if_the_changed_pages_take_many_turns_to_encode() {
    let long_steps = search(|it| {
        (it.restarts, it.refreshes, it.policies) = (50, 40, 15);
        it.has_short_turns = true;
    });
    assert!(long_steps > 0);
}
