//! Zones that fail in part, and the ways between them (P8). Node `n` is in zone `n % 3`.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::detection::throttle;
use crate::world::{World, id, ms};

const SIZES: [usize; 5] = [6, 7, 9, 12, 16];

#[derive(Clone, Copy, Debug)]
enum Loss {
    Large,
    All,
}

fn in_zones(nodes: usize, seed: u64) -> World {
    in_zones_apart(nodes, seed, 0)
}

pub(crate) fn in_zones_apart(nodes: usize, seed: u64, round_trip_ms: u64) -> World {
    let mut world = World::new(nodes, seed);
    let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
    let far = pairs.filter(|(from, to)| from % 3 != to % 3);
    world.delays = far.map(|pair| (pair, ms(round_trip_ms / 2))).collect();
    for (node, it) in world.file.nodes.iter_mut().enumerate() {
        it.zone = Some(format!("z{}", node % 3));
    }
    (world.has_routes, world.load) = (true, Some(1500));
    (0..nodes).for_each(|node| world.start(node));
    world.settle();
    world.run(ms(1000 + 170 * seed));
    world
}

fn zone(world: &World, number: usize) -> BTreeSet<usize> {
    (number % 3..world.machines.len()).step_by(3).collect()
}

fn lose(world: &mut World, loss: Loss, from: &BTreeSet<usize>, to: &BTreeSet<usize>) {
    for (&from, &to) in from.iter().flat_map(|a| to.iter().map(move |b| (a, b))) {
        match loss {
            Loss::Large => _ = world.small_mtu.insert((from, to)),
            Loss::All => world.cut(from, to),
        }
    }
}

/// One of `sides` must be out `within` so long, in one entry. Nothing else may happen until the repair.
fn expect_one_side_out(world: &mut World, sides: &[BTreeSet<usize>], within: Duration) {
    let all = 0..world.machines.len();
    let is_bystander = |node: &usize| sides.iter().all(|side| !side.contains(node));
    let witness = all.clone().find(is_bystander).unwrap();
    let out = |world: &World| -> BTreeSet<usize> {
        let map = world.map(witness);
        (all.clone().filter(|&it| map.tenure(id(it)).is_none())).collect()
    };
    world.wait("a removal", within, |world| !out(world).is_empty());
    let gone = out(world);
    assert!(sides.contains(&gone), "{gone:?} were taken out");
    let (leader, decided) = (
        world.status(witness).leader,
        world.worker(witness).last_decision,
    );
    assert!(gone.iter().all(|&node| leader != Some(id(node))));
    for _ in 0..80 {
        world.run(ms(100));
        assert_eq!(world.status(witness).leader, leader);
        assert!((all.clone()).all(|it| gone.contains(&it) || world.has_lease(it)));
    }
    assert!(world.worker(witness).last_decision > decided);
    world.heal();
    world.settle();
    let checker = &world.checker;
    assert_eq!((checker.tenures_ended, checker.rebirths), (gone.len(), 0));
}

/// For each size of cluster and each zone, one of which has the leader.
fn sicken_each_zone(loss: Loss, [outward, inward]: [bool; 2], within_ms: u64) {
    for (nodes, number) in SIZES.into_iter().flat_map(|n| (0..3).map(move |z| (n, z))) {
        println!("zone {number} of {nodes} nodes");
        let mut world = in_zones(nodes, (nodes + number) as u64);
        let sick = zone(&world, number);
        let rest = &zone(&world, number + 1) | &zone(&world, number + 2);
        if outward {
            lose(&mut world, loss, &sick, &rest);
        }
        if inward {
            lose(&mut world, loss, &rest, &sick);
        }
        expect_one_side_out(&mut world, &[sick], ms(within_ms));
    }
}

#[test]
fn a_zone_that_loses_large_packets_leaves_together_within_3_s() {
    for ways in [[true, true], [true, false], [false, true]] {
        sicken_each_zone(Loss::Large, ways, 3000);
    }
}

#[test]
fn a_zone_that_cannot_receive_leaves_together_within_half_a_second() {
    sicken_each_zone(Loss::All, [false, true], 500);
}

/// A leader among them may go first, as its silence is the first to be noticed.
#[test]
fn a_zone_that_nobody_hears_leaves_within_half_a_second() {
    for (nodes, number) in SIZES.into_iter().flat_map(|n| (0..6).map(move |z| (n, z))) {
        println!("zone {number} of {nodes} nodes");
        let mut world = in_zones(nodes, (nodes + number) as u64);
        let sick = zone(&world, number);
        let rest = &zone(&world, number + 1) | &zone(&world, number + 2);
        lose(&mut world, Loss::All, &sick, &rest);
        if number < 3 {
            lose(&mut world, Loss::All, &rest, &sick);
        }
        world.run(ms(500));
        let map = world.map((number + 1) % 3);
        let serving = (0..nodes).filter(|&it| map.tenure(id(it)).is_some());
        assert_eq!(BTreeSet::from_iter(serving), rest);
    }
}

#[test]
fn zones_that_are_far_apart_from_the_start_have_no_slow_node() {
    for (nodes, seed) in SIZES.into_iter().flat_map(|n| (0..6).map(move |s| (n, s))) {
        let mut world = World::new(nodes, seed);
        let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
        let far = pairs.filter(|(from, to)| from % 3 != to % 3);
        world.delays = far.map(|pair| (pair, ms(50))).collect();
        (0..nodes).for_each(|node| world.start(node));
        let mut leaders = BTreeSet::new();
        for _ in 0..400 {
            world.run(ms(10));
            leaders.extend((0..nodes).filter_map(|node| world.status(node).leader));
        }
        let outcome = (world.checker.tenures_ended, leaders.len());
        assert_eq!(outcome, (0, 1), "{nodes} nodes, seed {seed}");
    }
}

/// One worker's journal stalls first, and leaves the other links nothing large to carry.
#[test]
fn a_leader_that_receives_no_large_packet_is_the_only_one_to_go() {
    for seed in 0..6 {
        let mut world = in_zones(7, seed);
        world.load = None;
        world.run(ms(1500));
        let (leader, rest) = (world.leader(), world.followers());
        let owner = rest[seed as usize];
        lose(
            &mut world,
            Loss::Large,
            &rest.into_iter().collect(),
            &[leader].into(),
        );
        // Each waits for the other, whose answers stand behind the large message.
        world.process(owner).worker.health.waiting_for = vec![id(leader)];
        world.process(leader).worker.health.waiting_for = vec![id(owner)];
        world.wait("a removal", ms(2000), |it| it.checker.tenures_ended > 0);
        world.run(ms(100));
        assert_eq!(world.map(owner).tenure(id(leader)), None);
        assert_eq!(world.checker.tenures_ended, 1);
    }
}

#[test]
fn a_faulty_way_between_two_zones_costs_one_of_them() {
    for (loss, within) in [(Loss::Large, ms(3000)), (Loss::All, ms(1000))] {
        for (nodes, number) in SIZES.into_iter().flat_map(|n| (0..3).map(move |z| (n, z))) {
            println!("{loss:?} from zone {number} of {nodes} nodes");
            let mut world = in_zones(nodes, (nodes + number) as u64);
            let sides = [zone(&world, number), zone(&world, number + 1)];
            // A worker notices what the idle connections between followers cannot.
            let (owner, standby) = (number, (number + 1) % 3);
            lose(&mut world, loss, &sides[0], &sides[1]);
            lose(&mut world, loss, &sides[1], &sides[0]);
            world.process(owner).worker.health.waiting_for = vec![id(standby)];
            world.run(ms(100));
            world.process(owner).worker.health.waiting_for.clear();
            expect_one_side_out(&mut world, &sides, within - ms(100));
        }
    }
}

/// The next leader is elected before all links have shown that they work again.
#[test]
fn an_outage_of_all_ways_between_zones_takes_no_node_out() {
    for seed in 0..12 {
        let nodes = SIZES[seed as usize % 3];
        let mut world = in_zones_apart(nodes, seed, seed / 6 * 16);
        for number in 0..3 {
            let (own, next) = (zone(&world, number), zone(&world, number + 1));
            lose(&mut world, Loss::All, &own, &next);
            lose(&mut world, Loss::All, &next, &own);
        }
        world.run(ms(400 + 90 * seed));
        world.mend();
        world.settle();
        assert_eq!(world.checker.tenures_ended, 0, "seed {seed}");
    }
}

/// It ends before the leader has stepped down, or just as it does, and near nodes are heard first.
#[test]
fn a_short_outage_of_most_nodes_takes_none_out() {
    for seed in 0..120 {
        let mut world = in_zones_apart(7, seed % 5, 16);
        world.run(ms(1000 + seed));
        let all = BTreeSet::from_iter(0..7);
        let most = BTreeSet::from_iter((0..5).map(|it| (it + seed as usize / 2) % 7));
        match seed % 2 {
            0 => lose(&mut world, Loss::All, &most, &all),
            _ => lose(&mut world, Loss::All, &all, &most),
        }
        world.run(ms(180 + seed));
        world.mend();
        world.run(ms(500));
        assert_eq!(world.checker.tenures_ended, 0, "seed {seed}");
    }
}

/// The next leader has yet to learn that it waits for a processor.
#[test]
fn a_throttled_node_is_not_taken_out_with_a_dead_leader_of_its_zone() {
    for seed in 0..60 {
        let mut world = in_zones(7, seed % 4);
        let leader = world.leader();
        world.load = None;
        throttle(&mut world, 4, 1000 + 10 * seed);
        world.kill(leader);
        throttle(&mut world, 4, 6500);
        assert!(world.checker.tenures_ended <= 1, "seed {seed}");
    }
}

/// Cuts each of `ways`, between zones that are counted on from the leader's. One end must be out
/// within half a second, and nobody else.
fn cut_at_the_leaders_zone(round_trip_ms: u64, ways: &[(usize, usize)]) {
    for (nodes, is_second) in [3, 7, 9, 16]
        .into_iter()
        .flat_map(|n| [(n, false), (n, true)])
    {
        let mut world = in_zones_apart(nodes, nodes as u64, round_trip_ms);
        // The first leader's zone is the largest.
        if is_second {
            world.start(world.leader());
            world.run(ms(1000));
            world.settle();
        }
        world.run(ms(2000));
        cut_and_expect_one_end_out(&mut world, ways);
    }
}

fn cut_and_expect_one_end_out(world: &mut World, ways: &[(usize, usize)]) {
    let nodes = world.machines.len();
    let zones = [0, 1, 2].map(|it| zone(world, world.leader() + it));
    for &(from, to) in ways {
        lose(world, Loss::All, &zones[from], &zones[to]);
    }
    world.run(ms(500));
    let map = world.map(*zones[2].first().unwrap());
    let out = BTreeSet::from_iter((0..nodes).filter(|&it| map.tenure(id(it)).is_none()));
    let is_end = |zone| ways.iter().all(|&(from, to)| zone == from || zone == to);
    assert!(
        (0..2).any(|it| is_end(it) && zones[it] == out),
        "after half a second, {out:?} of {nodes} nodes are out for {ways:?}"
    );
}

/// Those that no longer hear the leader have long been asking for votes when it steps down.
#[test]
fn a_zone_that_is_deaf_to_the_leaders_does_not_split_the_vote() {
    for seed in 0..40 {
        let (nodes, round_trip_ms) = [(5, 16), (7, 16), (5, 30), (7, 30)][seed as usize % 4];
        println!("seed {seed}");
        let mut world = in_zones_apart(nodes, seed % 7, round_trip_ms);
        world.load = None;
        world.run(ms(2000 + 2 * seed));
        cut_and_expect_one_end_out(&mut world, &[(0, 1)]);
    }
}

#[test]
fn a_new_leader_does_not_time_a_cut_between_zones_afresh() {
    cut_at_the_leaders_zone(0, &[(0, 1)]);
    cut_at_the_leaders_zone(0, &[(0, 1), (1, 0)]);
}

#[test]
fn zones_30_ms_apart_lose_the_leaders_within_half_a_second() {
    cut_at_the_leaders_zone(30, &[(1, 0), (2, 0)]);
    cut_at_the_leaders_zone(30, &[(0, 1), (0, 2)]);
    cut_at_the_leaders_zone(30, &[(0, 1)]);
}

/// A known issue: see journal/bugs/health/bug-104-far-zones.md.
#[test]
#[should_panic = "after half a second"]
fn zones_100_ms_apart_lose_the_leaders_within_half_a_second() {
    cut_at_the_leaders_zone(100, &[(0, 1)]);
}
