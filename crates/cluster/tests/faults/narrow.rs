//! Long configurations and busy logs on links of limited speed.

use stratus_cluster::{Change, Settings};

use crate::world::{World, ms, settings};

/// Five nodes whose workers propose `batch_bytes` fifty times a second.
fn busy(mbit_s: u64, batch_bytes: usize) -> World {
    let mut world = World::running(5, 1);
    (world.mbit_s, world.load) = (Some(mbit_s), Some(batch_bytes));
    world.run(ms(500));
    world
}

/// A text and a history of so many MiB each. No piece can end just anywhere in them.
fn long(mib: usize) -> Settings {
    Settings {
        history: "€".repeat((mib << 20) / 3),
        ..settings(0..5, &"é1".repeat((mib << 20) / 3))
    }
}

fn begin(world: &mut World, node: usize, settings: Settings) -> stratus_cluster::Ticket {
    let replaces_version = world.map(node).settings_version;
    let change = Change::Configure {
        settings,
        slots: Default::default(),
        replaces_version,
    };
    world.submit(node, change)
}

fn wait_for_all_to_have(world: &mut World, expected: &Settings) {
    world.wait("the configuration", ms(60_000), |world| {
        let has_it = |node| {
            let map = world.worker(node).map.as_ref();
            map.is_some_and(|map| map.settings.text.len() == expected.text.len())
        };
        world.alive().all(has_it)
    });
    assert!((world.alive()).all(|node| *world.map(node).settings == *expected));
}

#[test]
fn a_long_configuration_costs_no_node_its_service_and_holds_no_decision_up() {
    for (mbit_s, batch_bytes, mib) in [(1000, 20_000, 10), (100, 2_000, 8)] {
        let mut world = busy(mbit_s, batch_bytes);
        let node = world.followers()[0];
        let ticket = begin(&mut world, node, long(mib));
        while !world.process(node).done.contains_key(&ticket) {
            let before = world.worker(node).last_decision;
            world.run(ms(250));
            assert!(world.worker(node).last_decision > before);
        }
        assert_eq!(world.process(node).done[&ticket], Ok(()));
        wait_for_all_to_have(&mut world, &long(mib));
        world.run(ms(3000));
        assert_eq!(world.map(node).departures, 0);
    }
}

#[test]
fn a_long_configuration_survives_a_change_of_leader_half_way() {
    let mut world = busy(200, 2_000);
    let (leader, node) = (world.leader(), world.followers()[0]);
    let ticket = begin(&mut world, node, long(4));
    world.run(ms(500));
    assert_eq!(world.map(node).settings_version, 1);
    world.crash(leader);
    world.start(leader);
    wait_for_all_to_have(&mut world, &long(4));
    world.settle();
    assert_eq!(world.process(node).done[&ticket], Ok(()));
}

#[test]
fn a_node_joins_although_the_log_moves_on_while_the_configuration_crosses_to_it() {
    let mut world = World::running(5, 1);
    begin(&mut world, 0, long(24));
    wait_for_all_to_have(&mut world, &long(24));
    let node = world.followers()[0];
    world.crash(node);
    (world.mbit_s, world.load) = (Some(1000), Some(60_000));
    world.start(node);
    world.settle();
    assert_eq!(world.map(node).departures, 1);
}

#[test]
fn large_batches_on_a_narrow_link_make_no_heartbeat_late() {
    let mut world = busy(30, 300_000);
    world.run(ms(10_000));
    assert_eq!(world.map(0).departures, 0);
}

#[test]
fn a_burst_for_fifteen_followers_on_a_narrow_link_makes_no_heartbeat_late() {
    let mut world = World::running(16, 1);
    (world.mbit_s, world.load) = (Some(30), None);
    world.run(ms(1000));
    let leader = world.leader();
    world.load = Some(8_000);
    world.run(ms(20));
    world.load = None;
    world.run(ms(2000));
    assert_eq!((world.map(0).departures, world.leader()), (0, leader));
}

#[test]
fn links_that_each_had_a_slow_nic_to_themselves_do_not_overfill_it_together() {
    for seed in 0..15 {
        let mut world = World::running(5, seed);
        (world.mbit_s, world.load) = (Some(30), Some(300_000));
        world.run(ms(10_500));
        assert_eq!(world.map(0).departures, 0, "seed {seed}");
        assert_eq!(world.checker.suspensions, 0, "seed {seed}");
    }
}

/// It depends on where between two heartbeats the burst begins.
#[test]
fn the_first_burst_on_a_narrow_link_deposes_no_leader() {
    for seed in 0..12 {
        let mut world = World::running(16, seed);
        (world.mbit_s, world.load) = (Some(30), None);
        world.run(ms(1000));
        let leader = world.leader();
        world.load = Some(8_000);
        world.run(ms(20));
        world.load = None;
        world.run(ms(1000));
        assert_eq!(world.leader(), leader, "seed {seed}");
    }
}
