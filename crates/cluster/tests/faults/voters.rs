//! Only a node whose disk counts has a vote in the log, or any work.

use crate::world::{World, ms, settings};

/// A cluster of n0, to whose configuration the other machines have been added.
fn growing(machines: usize) -> World {
    let mut world = World::new(machines, 1);
    world.file = settings(0..1, "one");
    world.start(0);
    world.settle();
    world.file = settings(0..machines, "grown");
    world.configure(0, world.file.clone()).unwrap();
    world
}

fn has_one_generation(world: &World) -> bool {
    let generation = |node| world.status(node).map.map(|it| it.generation);
    world.alive().all(|it| generation(it) == generation(0))
}

/// Bug 976.
#[test]
fn the_restart_of_a_node_that_never_saved_costs_the_first_node_nothing() {
    let mut world = growing(2);
    world.process(0).member.set_standalone(false);
    world.machines[1].disk_full = true;
    for _ in 0..2 {
        world.start(1);
        world.run(ms(5000));
        world.crash(1);
        world.run(ms(3000));
        assert!(world.has_lease(0));
    }
    world.machines[1].disk_full = false;
    world.start(1);
    world.settle();
    assert_eq!(world.checker.generations.len(), 1);
}

/// Bug 975.
#[test]
fn nodes_that_are_no_voters_keep_no_cluster_of_their_own() {
    let mut world = growing(3);
    (1..3).for_each(|node| world.start(node));
    world.run(ms(5000));
    world.isolate(&[0]);
    world.start(0);
    world.process(0).member.set_standalone(true);
    world.run(ms(6000));
    assert!(world.has_lease(0) && !world.status(1).has_majority);
    world.heal();
    world.process(0).member.set_standalone(false);
    world.settle();
    world.configure(0, settings(0..3, "confirmed")).unwrap();
    world.start(0);
    world.settle();
    assert_eq!(world.map(0).settings.text, "confirmed");
}

/// The new voters are still copying the table, so the first node's vote is the only one.
#[test]
fn a_leader_gives_way_to_the_generation_that_has_succeeded_its_own() {
    let mut world = growing(5);
    world.process(0).member.set_standalone(false);
    for node in 1..5 {
        world.start(node);
        world.process(node).worker.health.copies_no_table = true;
    }
    world.run(ms(3000));
    assert_eq!(world.status(0).voters.len(), 5);
    world.isolate(&[0]);
    (1..5).for_each(|node| world.start(node));
    world.wait("the successor", ms(15_000), |it| it.has_lease(1));
    world.configure(1, settings(0..5, "confirmed")).unwrap();
    world.heal();
    world.run(ms(5000));
    assert!(has_one_generation(&world));
    assert_eq!(world.map(0).settings.text, "confirmed");
}
