//! A seeded search: routers and links fail, producers come and go, and the writer changes at any moment.
//!
//! The IGP is a ring with chords, so it stays connected without any one router. Each of two producers exports
//! all of it, a few routes at a time. The Loc-RIB has the path of the first producer that has one.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rib::{RoasAndCosts, SessionId};

use super::link_state::{Link, Node, Origin, PathType, Record, Statement};
use super::snapshot::Route;
use super::*;

const ROUTERS: u8 = 12;
const CONFIG: &str = r#"
router = { asn = 65000, router_id = "192.0.2.1", addresses = ["192.0.2.1"] }
igp = { routers = ["10.0.0.0"], track = ["10.0.0.0/24"] }
peer = [{ address = "10.1.0.0/24", group = "producers" }]
group.producers = { role = "client", families = ["bgp-ls"] }
"#;
/// P3.
const CONVERGENCE_TIME: Duration = Duration::from_secs(30);

fn loopback(router: u8) -> IpAddr {
    [10, 0, 0, router].into()
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Nlri {
    Node(u8),
    Loopback(u8),
    Link(u8, u8),
}

impl Nlri {
    fn key(self) -> [u8; 3] {
        match self {
            Nlri::Node(router) => [1, router, 0],
            Nlri::Link(from, to) => [2, from, to],
            Nlri::Loopback(router) => [3, router, 0],
        }
    }

    fn record(self, metric: u32) -> Record {
        let node = |router| Node {
            instance: [0; 8],
            igp_id: [router; 6].into(),
        };
        let says = match self {
            Nlri::Node(_) => Statement::Node {
                is_overloaded: false,
                router_ids: [].into(),
            },
            Nlri::Loopback(router) => {
                Statement::Prefix(loopback(router).into(), Origin::Own, PathType::IntraArea, 0)
            }
            Nlri::Link(_, to) => Statement::Link(node(to), Link::InDefaultTopology(metric)),
        };
        let router = self.key()[1];
        Record {
            node: node(router),
            scope: router.into(),
            says,
        }
    }
}

struct Igp {
    metrics: BTreeMap<(u8, u8), u32>,
    dead: Option<u8>,
}

impl Igp {
    /// A dead router's own routes stay, as its link-state record does.
    fn routes(&self) -> BTreeMap<Nlri, u32> {
        let own = (0..ROUTERS).flat_map(|router| [Nlri::Node(router), Nlri::Loopback(router)]);
        let links = (self.metrics.iter()).filter(|((_, to), _)| Some(*to) != self.dead);
        let links = links.map(|(&(from, to), &metric)| (Nlri::Link(from, to), metric));
        own.map(|nlri| (nlri, 0)).chain(links).collect()
    }

    /// From router 0, by Bellman and Ford.
    fn costs(&self) -> BTreeMap<u8, u32> {
        let mut costs = BTreeMap::from([(0, 0)]);
        for _ in 0..ROUTERS {
            for (&(from, to), metric) in &self.metrics {
                if let Some(through) = costs.get(&from).map(|cost| cost + metric)
                    && Some(to) != self.dead
                {
                    let cost = costs.entry(to).or_insert(through);
                    *cost = through.min(*cost);
                }
            }
        }
        costs
    }
}

/// What the cluster has of one producer. The routes of an ended session take time to leave.
#[derive(Default)]
struct Feed {
    session: Option<Producer>,
    routes: BTreeMap<Nlri, u32>,
    /// Announcements and withdrawals on their way.
    queue: VecDeque<(Nlri, Option<u32>)>,
}

impl Feed {
    /// Returns how many routes have changed.
    fn advance(&mut self, igp: &Igp, rng: &mut StdRng) -> usize {
        if self.queue.is_empty() {
            let wanted = self.session.map(|_| igp.routes()).unwrap_or_default();
            let all = wanted.keys().chain(self.routes.keys());
            let differing = all.filter(|nlri| wanted.get(nlri) != self.routes.get(nlri));
            self.queue = (differing.map(|&nlri| (nlri, wanted.get(&nlri).copied()))).collect();
            self.queue.make_contiguous().shuffle(rng);
            // A router comes back before another one dies (I8).
            (self.queue.make_contiguous()).sort_by_key(|change| change.1.is_none());
            if let Some(session) = &mut self.session {
                session.is_whole |= self.queue.is_empty();
            }
        }
        let count = rng.random_range(0..3).min(self.queue.len());
        for (nlri, metric) in self.queue.drain(..count) {
            match metric {
                Some(metric) => self.routes.insert(nlri, metric),
                None => self.routes.remove(&nlri),
            };
        }
        count
    }
}

struct World {
    rng: StdRng,
    now: Now,
    igp: Igp,
    feeds: [Feed; 2],
    cluster: Cluster,
    learner: Option<Learner>,
    log: RoasAndCosts,
}

fn producer_address(number: usize) -> IpAddr {
    [10, 1, 0, number as u8].into()
}

impl World {
    fn new(seed: u64) -> World {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut metrics = BTreeMap::new();
        for from in 0..ROUTERS {
            for to in [1, rng.random_range(1..ROUTERS)].map(|step| (from + step) % ROUTERS) {
                metrics.extend([(from, to), (to, from)].map(|ends| (ends, 10)));
            }
        }
        World {
            rng,
            now: Now {
                steady: Instant::now(),
                unix: Duration::from_secs(1_800_000_000),
            },
            igp: Igp {
                metrics,
                dead: None,
            },
            feeds: Default::default(),
            cluster: Cluster {
                config: Config::parse(CONFIG).unwrap().into(),
                version: PolicyVersion(1),
                has_reached_config: true,
                link_state_changes: 0,
                producers: Vec::new(),
            },
            learner: None,
            log: RoasAndCosts::default(),
        }
    }

    fn connect(&mut self, number: usize) {
        let feed = &mut self.feeds[number];
        if feed.session.is_none() && feed.routes.is_empty() && feed.queue.is_empty() {
            feed.session = Some(Producer {
                address: producer_address(number),
                session: SessionId(self.rng.random()),
                is_whole: false,
            });
        }
    }

    fn disturb(&mut self) {
        let (router, number) = (
            self.rng.random_range(1..ROUTERS),
            self.rng.random_range(0..2),
        );
        match self.rng.random_range(0..7) {
            0 => {
                let ends = (router, (router + 1) % ROUTERS);
                (self.igp.metrics).insert(ends, self.rng.random_range(1..50));
            }
            // Only one router ever dies, so that every other one is reachable at every moment.
            1 => self.igp.dead = self.igp.dead.xor(Some(ROUTERS / 2)),
            2 => {
                self.feeds[number].session = None;
                self.feeds[number].queue.clear();
            }
            3 => self.learner = None,
            _ => self.connect(number),
        }
    }

    fn snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot::default();
        for (number, feed) in self.feeds.iter().enumerate().rev() {
            for (nlri, &metric) in &feed.routes {
                let route = Route {
                    source: producer_address(number),
                    originator: producer_address(number),
                    is_stale: false,
                    record: Some(nlri.record(metric)),
                };
                snapshot.set(&nlri.key(), Some(route));
            }
        }
        // Bug 3324: a peer that has died in graceful restart had exported only its eBGP peerings.
        let peering = Route {
            source: producer_address(9),
            originator: producer_address(9),
            is_stale: false,
            record: None,
        };
        snapshot.set(&[], Some(peering));
        snapshot.finish()
    }

    fn step(&mut self) {
        self.now.steady += POLL;
        self.now.unix += POLL;
        for feed in &mut self.feeds {
            self.cluster.link_state_changes += feed.advance(&self.igp, &mut self.rng);
        }
        let sending = self.feeds.iter().filter(|feed| !feed.routes.is_empty());
        self.cluster.producers = sending.filter_map(|feed| feed.session).collect();
        let mut learner = self.learner.take().unwrap_or_else(|| {
            let summary = self.log.cost_summary().cloned().unwrap_or_default();
            Learner::new(summary, None, usize::MAX, &self.cluster, self.now)
        });
        let mut next = learner.poll(&self.cluster, self.now);
        while let Some(action) = next.take() {
            match action {
                Action::Read => {
                    next = Some(learner.on_read(Ok(self.snapshot()), &self.cluster, self.now));
                }
                Action::Commit(update) => {
                    let before = self.log.cost_table();
                    update.apply(&mut self.log);
                    learner.on_commit(self.log.cost_table() != before, self.now);
                }
            }
        }
        self.learner = Some(learner);
    }

    /// The learned cost of each router that counts as reachable.
    fn costs(&self) -> BTreeMap<u8, u32> {
        let config = &self.cluster.config;
        let reachable = (0..ROUTERS).filter(|&router| self.log.resolve(config, loopback(router)).1);
        let cost = |router| self.log.cost(&config.locations[0], loopback(router));
        reachable.map(|router| (router, cost(router))).collect()
    }
}

#[test]
fn no_living_router_counts_as_unreachable_and_the_costs_converge() {
    let mut deaths_seen = 0;
    for seed in 0..150 {
        let mut world = World::new(seed);
        let rate = [0.002, 0.01, 0.05][seed as usize % 3];
        for step in 0..3000 {
            if world.rng.random_bool(rate) {
                world.disturb();
            }
            world.step();
            let costs = world.costs();
            let lost = (0..ROUTERS).filter(|router| !costs.contains_key(router));
            for router in lost {
                assert_eq!(router, ROUTERS / 2, "seed {seed}, step {step}");
                deaths_seen += 1;
            }
        }
        for _ in 0..CONVERGENCE_TIME.div_duration_f32(POLL) as u32 {
            world.connect(seed as usize % 2);
            world.step();
        }
        assert_eq!(world.costs(), world.igp.costs(), "seed {seed}");
    }
    assert!(deaths_seen > 0);
}
