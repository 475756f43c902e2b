//! Shards in several lanes, which run out of budget at different routes.

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{Lanes, MOST_LANES, RouteBatch, RunLabel, run_in_turn};

const ROUTES: usize = 120;

fn route(number: usize) -> Prefix {
    prefix(&format!("{}.{number}.0.0/16", 20 + number % 7))
}

struct Node {
    lanes: Lanes,
    table: LocRib,
}

impl Node {
    fn new(count: usize, sources: &[Source]) -> Node {
        let mut node = Node {
            lanes: Lanes::new(config(""), 1, count, run_in_turn()),
            table: LocRib::default(),
        };
        for shard in ShardId::all() {
            node.lanes.acquire(shard);
            node.lanes.activate(shard, &node.table);
        }
        sources
            .iter()
            .for_each(|source| node.lanes.add_source(source.clone()));
        node.settle();
        node
    }

    fn settle(&mut self) {
        while self.lanes.has_work() || self.lanes.wants_barrier() {
            self.lanes.begin_barrier();
            self.lanes.finish_barrier();
            self.lanes.load(&self.table);
            if let Some(batch) = self.lanes.decide_for(16, || &self.table) {
                let index = LogIndex(self.table.applied().0 + 1);
                self.table.apply(index, &batch, |_| true).unwrap();
            }
        }
    }

    /// Takes the lists in with a small budget for each call, and calls `check` whenever it may decide.
    fn feed(
        &mut self,
        mut lists: Vec<(SessionId, Vec<u8>)>,
        rng: &mut StdRng,
        check: impl Fn(&Node),
    ) {
        while !lists.is_empty() {
            let some = rng.random_range(1..=lists.len());
            let batches = lists[..some].iter().map(|(session, routes)| RouteBatch {
                session: *session,
                routes,
            });
            let budget_bytes = &mut rng.random_range(1..400);
            let left = self
                .lanes
                .apply_some(&Vec::from_iter(batches), |_, _| true, budget_bytes);
            lists
                .iter_mut()
                .zip(left.unwrap())
                .for_each(|(list, left)| list.1 = left);
            lists.retain(|list| !list.1.is_empty());
            if !self.lanes.is_in_mid_prefix() {
                self.settle();
                check(self);
            }
        }
        assert!(!self.lanes.is_in_mid_prefix());
    }

    fn best(&self, number: usize) -> Option<(IpAddr, Vec<u8>)> {
        let path = self.table.get(names::key(route(number)))?.best()?;
        Some((path.source, path.attrs.to_vec()))
    }

    fn path_count(&self, number: usize) -> usize {
        let lane = self.lanes.of(shard_of(route(number)));
        lane.explain(names::key(route(number)), config::LocationId::OWN)
            .len()
    }
}

/// Gives some neighbouring routes one attribute set, or withdraws them.
fn write(list: &mut RouteWriter, routes: std::ops::Range<usize>, hops: usize, path_id: u32) {
    let attrs = (hops > 0).then(|| through(&vec![7; hops]).to_bytes());
    routes.for_each(|number| names::write(list, attrs.as_deref(), route(number), path_id));
}

#[test]
fn any_number_of_lanes_comes_to_the_same_table() {
    let sources = [1, 2, 3].map(|host| source(Role::Client, host));
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let lists = Vec::from_iter((0..12).map(|_| {
            let mut list = RouteWriter::default();
            for _ in 0..20 {
                let first = rng.random_range(0..ROUTES - 9);
                let routes = first..first + rng.random_range(1..9);
                write(&mut list, routes, rng.random_range(0..5), 0);
            }
            (
                sources[rng.random_range(0..3)].session,
                list.take().to_vec(),
            )
        }));
        let tables = Vec::from_iter((1..=MOST_LANES).map(|count| {
            let mut node = Node::new(count, &sources);
            node.feed(lists.clone(), &mut rng, |_| {});
            Vec::from_iter((0..ROUTES).map(|number| (node.best(number), node.path_count(number))))
        }));
        assert!(tables[0].iter().filter(|route| route.0.is_some()).count() > ROUTES / 2);
        assert!(
            tables.iter().all(|table| *table == tables[0]),
            "seed {seed}"
        );
    }
}

#[test]
fn the_end_of_a_refresh_overtakes_no_route_of_a_lane_that_is_behind() {
    let from = source(Role::Client, 1);
    let table = |epoch, routes: usize| {
        let mut list = RouteWriter::default();
        list.set_label(RunLabel {
            epoch,
            ..RunLabel::default()
        });
        (0..routes).for_each(|number| write(&mut list, number..number + 1, 1 + number % 5, 0));
        list.end_stale(bgp::Family::Ipv4, epoch);
        vec![(from.session, list.take().to_vec())]
    };
    for seed in 0..20 {
        let (mut node, mut rng) = (
            Node::new(3, std::slice::from_ref(&from)),
            StdRng::seed_from_u64(seed),
        );
        node.feed(table(1, ROUTES), &mut rng, |_| {});
        let has_the_rest =
            |node: &Node| assert!((0..ROUTES - 1).all(|number| node.best(number).is_some()));
        node.feed(table(2, ROUTES - 1), &mut rng, has_the_rest);
        assert_eq!(node.best(ROUTES - 1), None);
    }
}

#[test]
fn nothing_is_decided_between_the_changes_that_are_one_step_of_a_prefix() {
    let from = source(Role::Client, 1);
    for seed in 0..20 {
        let (mut node, mut rng) = (
            Node::new(3, std::slice::from_ref(&from)),
            StdRng::seed_from_u64(seed),
        );
        let (mut list, mut lists) = (RouteWriter::default(), Vec::new());
        write(&mut list, 0..ROUTES, 1, 1);
        node.feed(vec![(from.session, list.take().to_vec())], &mut rng, |_| {});
        for number in 0..ROUTES {
            for (is_unfinished, hops, path_id) in [(true, 0, 1), (false, 1 + number % 5, 2)] {
                list.set_label(RunLabel {
                    is_unfinished,
                    ..RunLabel::default()
                });
                write(&mut list, number..number + 1, hops, path_id);
                if rng.random_ratio(1, 20) {
                    lists.push((from.session, list.take().to_vec()));
                }
            }
        }
        lists.push((from.session, list.take().to_vec()));
        let has_one_path_each =
            |node: &Node| assert!((0..ROUTES).all(|number| node.path_count(number) == 1));
        node.feed(lists, &mut rng, has_one_path_each);
    }
}
