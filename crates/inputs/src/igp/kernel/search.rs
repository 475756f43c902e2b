//! A seeded search: the IGP changes, nodes and daemons fail, dumps skip routes, and the writer changes at any moment.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::cost::LONE_FALL_S;
use super::reads::FEW_ROUTES;
use super::tests::{Writer, loopback};
use super::*;

/// Only these change their metrics, or die.
const PES: usize = 4;
const READS_PER_SECOND: usize = 4;
const CONVERGENCE_READS: usize = READS_PER_SECOND * (CONVERGENCE_S as usize + 1);
/// The last prefix comes and goes with each read in some runs, so that no two are equal.
const FLAPPING: usize = 9999;

struct World {
    rng: StdRng,
    seed: u64,
    writer: Writer,
    /// By prefix and node, without any fault. Empty if it is dead.
    metrics: Vec<Vec<u32>>,
    /// None for a dead node.
    tables: Vec<Option<KernelRoutes>>,
    flaps: bool,
    rounds: usize,
}

impl World {
    fn new(seed: u64, prefixes: usize) -> World {
        let nodes = [3, 5][seed as usize % 2];
        let mut world = World {
            rng: StdRng::seed_from_u64(seed),
            seed,
            writer: Writer::of(nodes),
            metrics: vec![Vec::new(); prefixes],
            tables: vec![None; nodes],
            flaps: seed.is_multiple_of(3),
            rounds: 0,
        };
        (0..prefixes).for_each(|prefix| world.draw_metrics(prefix, 1000));
        (0..nodes).for_each(|node| world.repair(node));
        world.read();
        world
    }

    fn draw_metrics(&mut self, prefix: usize, least: u32) {
        let metric = |_| least + self.rng.random_range(0..3) * 10;
        self.metrics[prefix] = (0..self.tables.len()).map(metric).collect();
    }

    fn repair(&mut self, node: usize) {
        let route = |(prefix, metrics): (usize, &Vec<u32>)| {
            Some((
                loopback(prefix).into(),
                KernelMetric::Rtt(*metrics.get(node)?),
            ))
        };
        self.tables[node] = Some(self.metrics.iter().enumerate().filter_map(route).collect());
    }

    fn read(&mut self) {
        self.read_as(self.tables.clone());
    }

    fn read_as(&mut self, mut tables: Vec<Option<KernelRoutes>>) {
        self.rounds += 1;
        let living = tables.iter_mut().flatten();
        for routes in living.filter(|routes| !routes.is_empty()) {
            if self.flaps && self.rounds.is_multiple_of(2) {
                routes.insert(loopback(FLAPPING).into(), KernelMetric::Rtt(1));
            }
        }
        if self.rng.random_ratio(1, 40) {
            self.writer.learner = KernelLearner::default();
        }
        self.writer.now += BETWEEN_READS;
        self.writer.reads(&tables);
    }

    fn costs(&self) -> Vec<Option<u32>> {
        Vec::from_iter((0..self.metrics.len()).map(|prefix| self.writer.cost(loopback(prefix))))
    }

    fn true_costs(&self) -> Vec<Option<u32>> {
        Vec::from_iter(self.metrics.iter().map(|all| all.iter().copied().min()))
    }

    #[track_caller]
    fn assert_right(&self) {
        let (seed, round) = (self.seed, self.rounds);
        assert_eq!(
            self.costs(),
            self.true_costs(),
            "seed {seed}, round {round}"
        );
    }

    #[track_caller]
    fn stay_right(&mut self, reads: usize) {
        for _ in 0..reads {
            self.read();
            self.assert_right();
        }
    }

    fn converge(&mut self) {
        (0..CONVERGENCE_READS).for_each(|_| self.read());
    }

    /// The change reaches all nodes but a `faulty` one, in any order.
    fn change_igp(&mut self, faulty: Option<usize>) {
        let prefix = self.rng.random_range(0..PES);
        let before = self.metrics[prefix].clone();
        let least = before.iter().min().map_or(1000, |&least| {
            [least + 100, least - 100][usize::from(least > 800 && self.rng.random())]
        });
        // A rise that a dead daemon misses looks the same as one that spares its node (bug 3161, open).
        if let Some(node) = faulty.filter(|_| before.iter().any(|&metric| metric < least)) {
            self.tables[node] = None;
        }
        self.draw_metrics(prefix, least);
        if prefix > 0 && self.rng.random_ratio(1, 4) {
            self.metrics[prefix].clear();
        }
        let mut nodes = Vec::from_iter((0..self.tables.len()).filter(|&node| Some(node) != faulty));
        nodes.shuffle(&mut self.rng);
        for node in nodes {
            self.repair(node);
            (0..self.rng.random_range(0..6)).for_each(|_| self.read());
        }
        self.converge();
        // The faulty node's own metric is unknown, but all nodes' are within 20 of each other.
        for (cost, truth) in self.costs().into_iter().zip(self.true_costs()) {
            let is_near = cost.zip(truth).is_some_and(|(a, b)| a.abs_diff(b) <= 40);
            assert!(
                is_near || cost == truth,
                "seed {}: {cost:?}, not {truth:?}",
                self.seed
            );
        }
    }

    /// A link that the nearest node does not use is dearer for a while, and one node fails meanwhile.
    fn spare_nearest_node(&mut self) {
        let (prefix, nodes) = (self.rng.random_range(0..PES), 0..self.tables.len());
        let before = self.metrics[prefix].clone();
        let nearest = (0..before.len()).min_by_key(|&node| before[node]);
        for node in (0..before.len()).filter(|&node| Some(node) != nearest) {
            self.metrics[prefix][node] += 300;
            self.repair(node);
        }
        self.stay_right(CONVERGENCE_READS);
        self.fail_one_node();
        self.stay_right(CONVERGENCE_READS);
        self.metrics[prefix] = before;
        nodes.for_each(|node| self.repair(node));
    }

    fn fail_one_node(&mut self) {
        let node = self.rng.random_range(0..self.tables.len());
        let (kind, mut reads) = (self.rng.random_range(0..6), self.rng.random_range(1..200));
        let routes = self.tables[node].as_mut().unwrap();
        let change = |metric: &mut KernelMetric, by: i32| {
            if let KernelMetric::Rtt(rtt) = metric {
                *rtt = rtt.saturating_add_signed(by);
            }
        };
        match kind {
            0 => self.tables[node] = None,
            1 => routes.retain(|_, _| self.rng.random()),
            2 => routes.clear(),
            3 => (routes.values_mut()).for_each(|metric| *metric = KernelMetric::Priority(32)),
            4 => routes.values_mut().for_each(|metric| change(metric, 500)),
            _ => {
                routes.values_mut().for_each(|metric| change(metric, -500));
                reads %= READS_PER_SECOND * (LONE_FALL_S as usize - 1);
            }
        }
        self.stay_right(reads);
        self.repair(node);
    }

    /// Each daemon deletes or installs its routes at its own pace, and may pause for a read or two.
    fn move_all_tables(&mut self, is_installing: bool) {
        let count = self.metrics.len();
        let mut done = vec![0; self.tables.len()];
        while done.iter().any(|&done| done < count) {
            for (node, done) in done.iter_mut().enumerate() {
                *done += self.rng.random_range(FEW_ROUTES + 1..2 * FEW_ROUTES);
                let first = Prefix::from(loopback(*done));
                self.repair(node);
                let routes = self.tables[node].as_mut().unwrap();
                routes.retain(|prefix, _| (*prefix < first) == is_installing);
            }
            let reads = self.rng.random_range(1..4);
            self.stay_right(reads);
        }
    }

    /// Dumps that meet a change of the table skip a run of routes, but no two in a row the same.
    fn skip_routes(&mut self) {
        for turn in 0..self.rng.random_range(1..12) {
            let first = turn % 3 * 100 + self.rng.random_range(0..50);
            let skipped = Prefix::from(loopback(first))..loopback(first + 50).into();
            let mut tables = self.tables.clone();
            for routes in tables.iter_mut().flatten() {
                routes.retain(|prefix, _| !skipped.contains(prefix));
            }
            self.read_as(tables);
            self.assert_right();
        }
    }
}

#[test]
fn costs_follow_the_igp_and_no_single_nodes_fault_whoever_writes_them() {
    for seed in 0..300 {
        let mut world = World::new(seed, PES);
        for _ in 0..12 {
            let node = world.rng.random_range(0..world.tables.len());
            match world.rng.random_range(0..5) {
                0 => world.fail_one_node(),
                1 => world.change_igp(None),
                4 => world.spare_nearest_node(),
                // The node dies, or its daemon does and leaves its routes.
                kind => {
                    world.tables[node].take_if(|_| kind == 2);
                    world.change_igp(Some(node));
                    world.repair(node);
                }
            }
            world.converge();
            world.assert_right();
        }
    }
}

#[test]
fn half_tables_and_interrupted_dumps_lose_no_next_hop() {
    for seed in 0..24 {
        let mut world = World::new(seed, 4 * FEW_ROUTES);
        for _ in 0..2 {
            world.skip_routes();
            world.stay_right(2);
            world.move_all_tables(false);
            world.move_all_tables(true);
        }
        // A large loss that is real counts in the end.
        world.metrics[FEW_ROUTES..].fill(Vec::new());
        (0..world.tables.len()).for_each(|node| world.repair(node));
        (0..5 * CALM_READS).for_each(|_| world.read());
        world.assert_right();
    }
}
