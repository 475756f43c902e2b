//! What must outlast a change of leader, or of generation.

use std::net::IpAddr;

use guard::{Bug, Cost, Incident, Quarantine, Stage};
use stratus_cluster::{Change, Refusal};

use crate::world::{World, id, ms};

const PEER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 7));

/// Has the leader cut off for a moment every four seconds, and returns the seconds until `is_done`.
fn change_leaders_until(world: &mut World, is_done: impl Fn(&World) -> bool) -> u64 {
    let began = world.now;
    for step in 1..300 {
        if is_done(world) {
            break;
        }
        if step % 40 == 0 {
            world.isolate(&[world.leader()]);
            world.run(ms(400));
            world.heal();
        }
        world.run(ms(100));
    }
    (world.now - began).as_secs()
}

#[test]
fn lost_sessions_are_given_up_although_leaders_keep_changing() {
    let mut world = World::running(9, 1);
    world.run(ms(1000));
    let map = world.map(0);
    (0..9)
        .filter(|&it| map.slots[0].involves(id(it)))
        .for_each(|it| world.kill(it));
    let seconds = change_leaders_until(&mut world, |it| it.checker.rebirths > 0);
    assert!((10..14).contains(&seconds), "{seconds} s");
}

#[test]
fn a_generation_without_a_whole_table_ends_although_leaders_keep_changing() {
    let mut world = World::running(5, 2);
    (0..5).for_each(|it| world.process(it).worker.health.disowns_table = true);
    let generation = |world: &World| world.status(0).map.map(|it| it.generation);
    let first = generation(&world);
    let seconds = change_leaders_until(&mut world, |it| generation(it) != first);
    assert!((10..14).contains(&seconds), "{seconds} s");
}

fn with_a_quarantine(seed: u64) -> World {
    let mut world = World::running(3, seed);
    add_to_quarantine(&mut world, PEER);
    world
}

fn add_to_quarantine(world: &mut World, peer: IpAddr) {
    let mut quarantine = Quarantine::default();
    quarantine.add(&Incident {
        peer,
        prefix: None,
        stage: Stage::Parse,
        bug: Bug::Panic(String::new()),
        cost: Cost::QuarantinedPeer,
    });
    world.change(0, Change::Quarantine(quarantine)).unwrap();
    world.run(ms(500));
}

#[test]
fn the_quarantine_outlasts_a_generation_if_one_node_does() {
    for survivor in 0..3 {
        let mut world = with_a_quarantine(3);
        for _ in 0..2 {
            (0..3)
                .filter(|&it| it != survivor)
                .for_each(|it| world.start(it));
            world.settle();
            assert!(world.map(survivor).quarantine.holds_peer(PEER));
        }
        world.change(0, Change::Release(PEER)).unwrap();
        world.run(ms(10_000));
        assert!(world.map(0).quarantine.is_empty());
    }
}

#[test]
fn a_node_that_has_missed_a_release_does_not_undo_it() {
    let mut world = with_a_quarantine(4);
    world.isolate(&[0]);
    world.run(ms(1000));
    world.change(1, Change::Release(PEER)).unwrap();
    world.run(ms(100));
    (1..3).for_each(|it| world.start(it));
    world.heal();
    world.settle();
    world.run(ms(10_000));
    assert_eq!(world.checker.generations.len(), 2);
    assert!(world.map(0).quarantine.is_empty());
}

#[test]
fn and_still_brings_the_cases_that_nobody_has_released() {
    let (mut world, other) = (with_a_quarantine(4), [192, 0, 2, 8].into());
    add_to_quarantine(&mut world, other);
    world.isolate(&[0]);
    world.run(ms(1000));
    world.change(1, Change::CheckDisks).unwrap();
    world.change(1, Change::Release(PEER)).unwrap();
    (1..3).for_each(|it| world.start(it));
    world.heal();
    world.settle();
    world.run(ms(10_000));
    assert_eq!(world.checker.generations.len(), 2);
    let quarantine = &world.map(0).quarantine;
    assert!(quarantine.holds_peer(other) && !quarantine.holds_peer(PEER));
}

#[test]
fn a_release_that_most_disks_lack_is_in_force_but_no_success() {
    let mut world = with_a_quarantine(4);
    (1..3).for_each(|it| world.machines[it].disk_full = true);
    let result = world.change(1, Change::Release(PEER));
    assert_eq!(result, Err(Refusal::ReleaseNotSaved));
    assert!(world.map(1).quarantine.is_empty());
}
