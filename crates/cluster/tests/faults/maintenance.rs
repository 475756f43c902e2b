//! Planned departures, which must never cost the majority, and going on without nodes that are gone.

use std::collections::BTreeSet;

use rand::Rng;
use stratus_cluster::{Change, NodeState, Refusal};

use crate::world::{World, id, ms, settings};

fn assert_no_session_ended(world: &World) {
    let checker = &world.checker;
    assert_eq!((checker.generations.len(), checker.rebirths), (1, 0));
    assert!(world.alive().any(|node| world.has_lease(node)));
}

pub(crate) fn force(world: &mut World, node: usize, change: Change) -> Result<(), Refusal> {
    let now = world.now;
    let ticket = world.process(node).member.force(change, now);
    world.run(ms(4000));
    world.process(node).done[&ticket].clone()
}

fn is_refused(result: Result<(), Refusal>) -> bool {
    matches!(result, Err(Refusal::Unsafe(_)))
}

#[test]
fn a_cluster_says_how_many_failures_it_can_take() {
    for (nodes, tolerated) in [
        (1, &[0][..]),
        (2, &[0]),
        (3, &[1, 0]),
        (4, &[1, 0]),
        (7, &[2, 2, 1, 0]),
    ] {
        let mut world = World::running(nodes, 1);
        for (dead, &expected) in tolerated.iter().enumerate() {
            if dead > 0 {
                world.kill(dead);
                world.settle();
            }
            let said = world.status(0).redundancy;
            assert_eq!(
                (said.degraded, said.failures_tolerated),
                (dead > 0, expected)
            );
        }
    }
}

#[test]
fn a_cluster_that_lacks_copies_is_degraded_although_all_nodes_run() {
    let mut world = World::running(3, 1);
    world.change(0, Change::Drain(id(2))).unwrap();
    world.settle();
    assert!(world.status(0).redundancy.degraded);
}

/// The drain is asked for before anybody has noticed the death.
#[test]
fn a_node_that_the_majority_needs_is_not_removed_nor_drained_unless_forced() {
    let mut world = World::running(3, 2);
    let (leader, others) = (world.leader(), world.followers());
    world.kill(others[0]);
    assert!(is_refused(
        world.change(leader, Change::Drain(id(others[1])))
    ));
    let removal = Change::Configure {
        settings: settings([leader, others[0]], "fewer"),
        slots: Default::default(),
        replaces_version: 1,
    };
    assert!(is_refused(world.change(leader, removal.clone())));
    assert_eq!(world.map(leader).state(id(others[1])), NodeState::Up);
    force(&mut world, leader, Change::Drain(id(others[1]))).unwrap();
    // The one that is left could not save that it and the dead one are the voters.
    assert!(is_refused(force(&mut world, leader, removal)));
    assert_no_session_ended(&world);
}

#[test]
fn of_many_drains_at_once_only_those_pass_that_leave_a_majority() {
    for nodes in [1, 2, 3, 4, 5, 8] {
        let mut world = World::running(nodes, 3);
        let drain = |node| (node, world.submit(node, Change::Drain(id(node))));
        let tickets: Vec<_> = (0..nodes).map(drain).collect();
        world.run(ms(4000));
        let passed = |(node, ticket): &(usize, _)| world.process(*node).done[ticket].is_ok();
        assert_eq!(tickets.into_iter().filter(passed).count(), (nodes - 1) / 2);
    }
}

#[test]
fn a_node_that_is_told_to_stop_serves_on_until_a_dead_one_is_back() {
    for delay in [0, 10, 30, 60, 100, 1000] {
        let mut world = World::running(3, 4);
        let (dead, leaver) = (world.followers()[0], world.followers()[1]);
        world.kill(dead);
        world.run(ms(delay));
        world.submit(leaver, Change::Leave);
        for _ in 0..1000 {
            world.run(ms(5));
            assert!(!world.status(leaver).drained);
        }
        assert!(world.map(leaver).holds_anything(id(leaver)));
        world.start(dead);
        world.wait("its turn", ms(10_000), |world| world.status(leaver).drained);
        let map = world.map(leaver);
        assert!(map.slots.iter().all(|slot| slot.involves(id(dead))));
    }
}

/// It holds nothing, so only the roll call stands between its request and its exit.
#[test]
fn a_drained_node_does_not_leave_on_the_heels_of_a_death() {
    let mut world = World::running(3, 5);
    let (dead, leaver) = (world.followers()[0], world.followers()[1]);
    world.change(leaver, Change::Drain(id(leaver))).unwrap();
    world.settle();
    world.kill(dead);
    world.submit(leaver, Change::Leave);
    for _ in 0..2000 {
        world.run(ms(1));
        assert!(!world.status(leaver).drained);
    }
}

/// Each process exits the moment that it may, and its machine starts another some time later.
#[test]
fn nodes_are_drained_and_stopped_in_any_order_and_at_any_speed() {
    for seed in 0..24 {
        let nodes = [3, 3, 4, 5, 6, 7][seed as usize % 6];
        let mut world = World::running(nodes, seed);
        let dead = world.rng.random_range(0..=(nodes - 1) / 2);
        for node in 0..dead {
            world.kill(node);
            world.settle();
        }
        let (mut told, mut exits) = (BTreeSet::new(), 0);
        let eagerness = [0.002, 0.02, 0.5][world.rng.random_range(0..3)];
        for _ in 0..1500 {
            let node = world.rng.random_range(dead..nodes);
            let other = id(world.rng.random_range(0..nodes));
            if world.machines[node].process.is_none() {
                if world.rng.random_bool(0.05) {
                    world.start(node);
                }
            } else if world.rng.random_bool(eagerness) {
                match world.rng.random_range(0..8) {
                    0 => _ = world.submit(node, Change::Drain(other)),
                    1..4 => _ = world.submit(node, Change::Undrain(other)),
                    _ if told.insert(node) => _ = world.submit(node, Change::Leave),
                    _ => {}
                }
            }
            world.run(ms(5));
            told.retain(|&node| {
                let exits_now = world.status(node).drained;
                if exits_now {
                    exits += 1;
                    world.crash(node);
                }
                !exits_now
            });
            assert!(world.alive().count() * 2 > nodes, "seed {seed}");
            assert_no_session_ended(&world);
        }
        println!("seed {seed}: {nodes} nodes, {dead} dead, {exits} exits");
    }
}

#[test]
fn nodes_that_are_all_told_to_stop_at_once_restart_in_turn() {
    for nodes in [3, 5, 16] {
        let mut world = World::running(nodes, 6);
        let mut told = BTreeSet::from_iter(0..nodes);
        (0..nodes).for_each(|node| _ = world.submit(node, Change::Leave));
        while !told.is_empty() {
            let may_exit =
                |world: &World| told.iter().copied().find(|&it| world.status(it).drained);
            world.wait("the next exit", ms(20_000), |world| {
                may_exit(world).is_some()
            });
            let node = may_exit(&world).unwrap();
            told.remove(&node);
            world.crash(node);
            world.start(node);
        }
        world.settle();
        assert_no_session_ended(&world);
    }
}

#[test]
fn a_node_that_is_cut_off_knows_how_long_the_others_sessions_can_wait_for_it() {
    let mut world = World::running(5, 14);
    world.process(1).worker.health.longest_hold_time = 90;
    world.run(ms(1000));
    world.isolate(&[0]);
    world.submit(0, Change::Leave);
    world.run(ms(10_000));
    let status = world.status(0);
    assert!(!status.drained && status.leaderless_for > ms(9000));
    assert_eq!(status.longest_hold_time, ms(90_000));
}

/// When most nodes seem to have lost their peers, the leader waits long before it moves their sessions.
#[test]
fn the_only_node_that_reaches_the_peers_does_not_leave() {
    let mut world = World::running(3, 15);
    (0..2).for_each(|node| world.process(node).worker.health.peer_link_down = true);
    world.run(ms(200));
    assert!(is_refused(world.change(0, Change::Drain(id(2)))));
    while is_refused(world.change(2, Change::Leave)) {
        world.run(ms(100));
    }
    for _ in 0..3000 {
        world.run(ms(10));
        assert!(!world.status(2).drained);
    }
    assert!(world.map(2).slots.iter().all(|slot| slot.owner == id(2)));
    assert_no_session_ended(&world);
}

/// A wrong interface in their own files does this, and only a restart mends it.
#[test]
fn nodes_that_cannot_reach_the_peers_may_leave_although_most_cannot() {
    let mut world = World::running(3, 11);
    let (leader, followers) = (world.leader(), world.followers());
    for node in [leader, followers[0]] {
        world.process(node).worker.health.peer_link_down = true;
    }
    world.wait("two verdicts", ms(30_000), |world| {
        world.checker.limits == 2
    });
    world.submit(leader, Change::Leave);
    world.wait("its exit", ms(2000), |world| world.status(leader).drained);
    world.crash(leader);
    world.run(ms(1000));
    assert_no_session_ended(&world);
}

#[test]
fn any_node_may_leave_a_cluster_that_has_never_served() {
    let mut world = World::new(3, 12);
    for node in 0..3 {
        world.start(node);
        world.process(node).worker.health.peer_link_down = true;
    }
    world.run(ms(3000));
    for node in 0..3 {
        world.change(node, Change::Leave).unwrap();
        assert!(world.status(node).drained);
    }
}

#[test]
fn survivors_go_on_without_lost_nodes_and_take_in_their_replacements() {
    for (nodes, gone, restarted) in [
        (3, 1, true),
        (3, 2, false),
        (2, 1, false),
        (5, 3, false),
        (5, 2, true),
    ] {
        let mut world = World::running(nodes, 7);
        world.configure(0, settings(0..nodes, "confirmed")).unwrap();
        world.run(ms(100));
        let (lost, left) = (Vec::from_iter(0..gone), gone..nodes);
        lost.iter().for_each(|&node| world.kill(node));
        left.clone()
            .filter(|_| restarted)
            .for_each(|node| world.start(node));
        world.run(ms(10_000));
        assert!(left.clone().all(|node| !world.has_lease(node)));

        world.recover(&Vec::from_iter(left));
        world.settle();
        assert_eq!(world.map(gone).settings.text, "confirmed");
        world.process(gone).member.set_standalone(false);
        world.file = settings(0..nodes, "later");
        world.configure(gone, world.file.clone()).unwrap();
        for &node in &lost {
            world.machines[node].cluster = world.machines[gone].cluster;
            world.machines[node].disk = None;
            world.start(node);
            world.settle();
        }
        let checker = &world.checker;
        assert_eq!((checker.generations.len(), checker.rebirths), (2, 0));
        assert!(!world.status(0).redundancy.degraded);
    }
}

#[test]
fn a_change_that_could_not_be_saved_says_so_and_can_be_undone() {
    let mut world = World::running(3, 9);
    world.change(0, Change::CheckDisks).unwrap();
    (1..3).for_each(|node| world.machines[node].disk_full = true);
    assert_eq!(
        world.change(0, Change::CheckDisks),
        Err(Refusal::CannotSave)
    );
    for text in ["risky", "undone"] {
        let result = world.configure(0, settings(0..3, text));
        assert_eq!(result, Err(Refusal::NotSaved));
        assert_eq!(world.map(0).settings.text, text);
    }
}

#[test]
fn a_change_that_was_refused_for_the_disks_does_not_happen_when_they_are_freed() {
    let mut world = World::new(3, 10);
    (1..3).for_each(|node| world.machines[node].disk_full = true);
    (0..3).for_each(|node| world.start(node));
    world.settle();
    let result = world.configure(0, settings(0..3, "refused"));
    (1..3).for_each(|node| world.machines[node].disk_full = false);
    world.run(ms(5000));
    assert_eq!(world.map(0).settings.text, "file");
    assert_eq!(result, Err(Refusal::CannotSave));
}

#[test]
fn a_rollback_is_made_although_the_disks_have_been_full_since_a_loss_of_power() {
    let mut world = World::running(3, 13);
    world.configure(0, settings(0..3, "risky")).unwrap();
    (0..3).for_each(|node| world.machines[node].disk_full = true);
    (0..3).for_each(|node| world.start(node));
    world.settle();
    let rollback = Change::Configure {
        settings: settings(0..3, "undone"),
        slots: Default::default(),
        replaces_version: 2,
    };
    assert_eq!(force(&mut world, 0, rollback), Err(Refusal::NotSaved));
    assert_eq!(world.map(0).settings.text, "undone");

    (0..3).for_each(|node| world.machines[node].disk_full = false);
    world.run(ms(2000));
    (0..3).for_each(|node| world.start(node));
    world.settle();
    assert_eq!(world.map(0).settings.text, "undone");
}

#[test]
fn the_hold_time_of_a_session_that_has_ended_is_not_waited_for() {
    let mut world = World::running(3, 1);
    world.process(0).worker.health.longest_hold_time = 9;
    for (reported, longest) in [(u16::MAX, u16::MAX), (0, 9), (90, 90)] {
        world.process(1).worker.health.longest_hold_time = reported;
        world.run(ms(3000));
        assert_eq!(world.status(0).longest_hold_time.as_secs(), longest.into());
    }
    // Without a majority, nobody knows what has become of it.
    (1..3).for_each(|node| world.kill(node));
    world.run(ms(10_000));
    assert_eq!(world.status(0).longest_hold_time, ms(90_000));
}

/// Bug 1608.
#[test]
fn an_addition_that_a_drain_bars_names_its_remedy() {
    let mut world = World::new(3, 7);
    world.file = settings(0..1, "one");
    world.start(0);
    world.settle();
    force(&mut world, 0, Change::Drain(id(0))).unwrap();
    let refusal = world.configure(0, settings(0..3, "more")).unwrap_err();
    let told = refusal.to_string();
    assert!(
        told.contains("node undrain") && !told.contains("remove"),
        "{told}"
    );
    world.change(0, Change::Undrain(id(0))).unwrap();
    world.configure(0, settings(0..3, "more")).unwrap();
}
