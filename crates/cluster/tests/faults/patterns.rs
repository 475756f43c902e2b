//! Any faulty links, in any order, that leave a majority connected each to each (P1, P8).

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::world::{World, id, ms};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Loss {
    All,
    OneWay,
    Large,
}

pub(crate) fn lose(world: &mut World, loss: Loss, (a, b): (usize, usize)) {
    match loss {
        Loss::All => [(a, b), (b, a)]
            .into_iter()
            .for_each(|(a, b)| world.cut(a, b)),
        Loss::OneWay => world.cut(a, b),
        Loss::Large => world.small_mtu.extend([(a, b), (b, a)]),
    }
}

/// Runs for so long. A worker notices the large packets that its own connections lose.
fn run(world: &mut World, millis: u64) {
    for _ in 0..millis / 100 {
        for node in Vec::from_iter(world.alive()) {
            let map = world.map(node);
            let far = (world.small_mtu.iter()).filter(|it| it.0 == node);
            let needed = far
                .map(|it| id(it.1))
                .filter(|&it| map.tenure(it).is_some());
            let waiting_for = needed.filter(|_| map.tenure(id(node)).is_some()).collect();
            world.process(node).worker.health.waiting_for = waiting_for;
        }
        world.run(ms(100));
    }
}

/// Whether the nodes in service have leases and working links, and each slot that is `owed` has an owner among them.
fn serves(world: &World, faulty: &[(usize, usize)], owed: &[usize]) -> bool {
    let newest = world
        .alive()
        .map(|it| world.map(it))
        .max_by_key(|it| it.version);
    let map = newest.unwrap();
    let is_in = |node| map.tenure(id(node)).is_some();
    world.alive().all(|it| !is_in(it) || world.has_lease(it))
        && faulty.iter().all(|&(a, b)| !is_in(a) || !is_in(b))
        && (owed.iter()).all(|&slot| map.tenure(map.slots[slot].owner).is_some())
}

/// The slots that have a copy on one of these nodes.
fn slots_on(world: &World, nodes: &[usize]) -> Vec<usize> {
    let map = world.map(nodes[0]);
    let has_copy = |&slot: &usize| nodes.iter().any(|&it| map.slots[slot].involves(id(it)));
    (0..map.slots.len()).filter(has_copy).collect()
}

/// From `millis` after the last fault on, the slots of the `majority` must be served, and no node may go.
fn expect_service(
    world: &mut World,
    steps: &[(Loss, (usize, usize), u64)],
    majority: &[usize],
    millis: u64,
) -> Result<(), String> {
    let (before, owed) = (world.map(majority[0]), slots_on(world, majority));
    for &(loss, link, pause) in steps {
        run(world, pause);
        lose(world, loss, link);
    }
    let faulty = Vec::from_iter(steps.iter().map(|it| it.1));
    run(world, millis);
    if !serves(world, &faulty, &owed) {
        return Err(format!("{majority:?} do not serve after {steps:?}"));
    }
    run(world, 5000);
    let ended = world.checker.tenures_ended;
    run(world, 5000);
    let after = world.map(world.leader());
    let is_kept = |&slot: &usize| before.slots[slot].born == after.slots[slot].born;
    let is_calm = world.checker.tenures_ended == ended && serves(world, &faulty, &owed);
    match is_calm && owed.iter().all(is_kept) {
        true => Ok(()),
        false => Err(format!("{majority:?} find no rest after {steps:?}")),
    }
}

fn between(a: &[usize], b: &[usize], loss: Loss) -> Vec<(Loss, (usize, usize), u64)> {
    Vec::from_iter((a.iter()).flat_map(|&a| b.iter().map(move |&b| (loss, (a, b), 0))))
}

/// Bug 278. The healthy zone that went first left the sick one most of those in service.
#[test]
fn a_fault_that_reaches_a_zones_ways_in_turn_costs_only_that_zone() {
    for nodes in [5, 7, 16] {
        let mut world = World::running(nodes, 1);
        let [sick, second, third] = [0, 1, 2].map(|it| Vec::from_iter((it..nodes).step_by(3)));
        let mut later = between(&sick, &third, Loss::Large);
        later[0].2 = 5000;
        let steps = [between(&sick, &second, Loss::Large), later].concat();
        expect_service(&mut world, &steps, &[second, third].concat(), 5000).unwrap();
    }
}

/// Bug 279. The slots that have all their copies behind the fault are kept for 20 s.
#[test]
fn a_last_copy_holds_up_no_other_session() {
    for (lasts, is_reborn) in [(8000, false), (10_000, true)] {
        let mut world = World::running(7, 1);
        let steps = between(&[0, 1, 2], &[3, 4, 5, 6], Loss::Large);
        expect_service(&mut world, &steps, &[3, 4, 5, 6], 3000).unwrap();
        run(&mut world, lasts);
        assert_eq!(world.checker.rebirths > 0, is_reborn);
    }
}

/// Bug 280.
#[test]
fn a_chain_of_cuts_leaves_the_connected_majority_in_service() {
    let mut world = World::running(5, 1);
    let (leader, [a, other, b, c]) = (world.leader(), world.followers().try_into().unwrap());
    let steps = [(other, b), (leader, b), (other, c), (a, leader)].map(|it| (Loss::All, it, 0));
    expect_service(&mut world, &steps, &[a, b, c], 1500).unwrap();
}

/// Bug 741. The same cuts come in any order within 0.2 s, and each in one direction first.
#[test]
fn a_chain_of_cuts_suspends_no_node_of_that_majority() {
    let try_chain = |seed| {
        let (mut world, mut rng) = (World::running(5, seed), StdRng::seed_from_u64(seed));
        world.run(ms(rng.random_range(2500..2600)));
        let (leader, [a, other, b, c]) = (world.leader(), world.followers().try_into().unwrap());
        let mut links = [(other, b), (leader, b), (other, c), (a, leader)];
        links.shuffle(&mut rng);
        for link in links {
            let mut ways = [link, (link.1, link.0)];
            ways.shuffle(&mut rng);
            for (from, to) in ways {
                world.cut(from, to);
                world.run(ms(rng.random_range(15..=28)));
            }
        }
        let served = expect_service(
            &mut world,
            &links.map(|it| (Loss::All, it, 0)),
            &[a, b, c],
            1500,
        );
        (served.is_err() || world.checker.suspensions > 0).then(|| {
            format!(
                "seed {seed}: {} suspended, {served:?}",
                world.checker.suspensions
            )
        })
    };
    let seeds = std::env::var("PATTERNS").map_or(16, |it| it.parse().unwrap());
    let failed = Vec::from_iter((0..seeds).filter_map(try_chain));
    assert!(failed.is_empty(), "{}", failed.join("\n"));
}

/// Each side has all copies of some slots, and is a majority with the node between them.
#[test]
fn last_copies_on_both_sides_of_a_cut_are_served_in_turn() {
    for (first, loss) in (0..7).flat_map(|it| [(it, Loss::All), (it, Loss::Large)]) {
        let mut world = World::running(7, 1);
        let ring = Vec::from_iter((first..first + 7).map(|it| it % 7));
        let steps = between(&ring[..3], &ring[3..6], loss);
        expect_service(&mut world, &steps, &ring, 6000).unwrap();
    }
}

/// Bug 327. No copy can be made, so one of the two has to wait.
#[test]
fn two_last_copies_that_are_cut_apart_do_not_go_in_and_out() {
    let mut world = World::running(5, 1);
    world.run(ms(3000));
    let ring = [1, 2, 3, 4].map(|it| (world.leader() + it) % 5);
    let hang = |world: &mut World, hangs| {
        for node in Vec::from_iter(world.alive()) {
            world.process(node).worker.health.copies_hang = hangs;
        }
    };
    hang(&mut world, true);
    lose(&mut world, Loss::All, (ring[0], ring[3]));
    ring[1..3].iter().for_each(|&it| world.crash(it));
    world.run(ms(1000));
    assert_eq!(world.checker.tenures_ended, 3);
    world.run(ms(30_000));
    assert_eq!(
        (world.checker.tenures_ended, world.checker.rebirths),
        (3, 0)
    );
}

fn try_random_pattern(seed: u64) -> Result<(), String> {
    let mut rng = StdRng::seed_from_u64(seed);
    let nodes = [5, 7, 6, 7, 4, 7][seed as usize % 6];
    let mut world = World::running(nodes, seed);
    let mut all = Vec::from_iter(0..nodes);
    all.shuffle(&mut rng);
    let majority = BTreeSet::from_iter(all[..nodes / 2 + 1].iter().copied());
    all.shuffle(&mut rng);
    let (share, pauses) = (
        rng.random_range(0.2..0.9),
        [0.0, 0.3][rng.random_range(0..2)],
    );
    let kinds = [Loss::All, Loss::OneWay, Loss::Large];
    let kind = kinds.get(rng.random_range(0..4));
    let mut steps = Vec::new();
    for (a, b) in (0..nodes).flat_map(|a| (0..a).map(move |b| (a, b))) {
        let link = (all[a], all[b]);
        if !(majority.contains(&link.0) && majority.contains(&link.1)) && rng.random_bool(share) {
            let loss = kind.unwrap_or(&kinds[rng.random_range(0..3)]);
            let pause = rng.random_range(0..3000) * u64::from(rng.random_bool(pauses));
            steps.push((*loss, link, pause));
        }
    }
    steps.shuffle(&mut rng);
    // Earlier remedies may move a copy out of the majority, so only what it has at the last fault is owed.
    let last = steps.iter().rposition(|it| it.2 > 0).unwrap_or(0);
    for step in steps.iter_mut().take(last + 1) {
        run(&mut world, std::mem::take(&mut step.2));
        lose(&mut world, step.0, step.1);
    }
    expect_service(&mut world, &steps, &Vec::from_iter(majority), 8000)
        .map_err(|it| format!("seed {seed}: {it}"))
}

/// The same leader is elected again and again, though it is in no connected majority.
#[test]
fn a_leader_that_steps_down_in_vain_takes_itself_out() {
    try_random_pattern(387).unwrap();
}

/// With cuts in one direction, the first successor has the votes of its sponsor's quorum, and does not reach them all.
#[test]
fn a_nominee_that_never_wins_keeps_no_other_from_standing() {
    try_random_pattern(585).unwrap();
}

/// What is left of bug 280.
#[test]
#[should_panic = "do not serve"]
fn what_is_left_of_the_patterns() {
    let results = [233, 317, 729].map(try_random_pattern);
    results.into_iter().for_each(Result::unwrap);
}

#[test]
fn random_faulty_links_leave_the_sessions_of_a_connected_majority_served() {
    let seeds = std::env::var("PATTERNS").map_or(60, |it| it.parse().unwrap());
    let failed = Vec::from_iter((0..seeds).filter_map(|it| try_random_pattern(it).err()));
    assert!(failed.is_empty(), "{}", failed.join("\n"));
}
