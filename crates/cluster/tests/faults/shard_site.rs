//! Where shards are decided when the nodes are in distant sites. Node `n` is in zone `n % 3`.

use std::collections::BTreeSet;

use stratus_cluster::{RouteBytes, Settings};

use crate::worker::Table;
use crate::world::{World, id, ms};

const GIB: u64 = 1 << 30;

/// Has every node report so much route memory, and shards that take so much in all.
pub(crate) fn report(world: &mut World, room_gib: u64, shards_gib: u64) {
    for node in Vec::from_iter(world.alive()) {
        world.process(node).worker.health.table = Some(Table {
            room_bytes: room_gib * GIB,
            slot: RouteBytes::default(),
            shard_bytes: shards_gib * GIB / 256,
            skew_bytes: 0,
        });
    }
}

pub(crate) fn empty_sites(nodes: usize, seed: u64, round_trip_ms: u64) -> World {
    let mut world = World::new(nodes, seed);
    let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
    let far = pairs.filter(|(from, to)| from % 3 != to % 3);
    world.delays = far.map(|pair| (pair, ms(round_trip_ms / 2))).collect();
    for (node, it) in world.file.nodes.iter_mut().enumerate() {
        it.zone = Some(format!("z{}", node % 3));
    }
    (0..nodes).for_each(|node| world.start(node));
    world.settle();
    world
}

/// Six nodes whose shards were placed before they had routes.
fn gathered() -> World {
    let mut world = empty_sites(6, 1, 20);
    report(&mut world, 8, 0);
    world.run(ms(1000));
    assert_eq!(deciding_zones(&world), [world.leader() % 3].into());
    assert!(world.status(0).settled);
    world.has_routes = true;
    world.run(ms(2000));
    world
}

fn deciding_zones(world: &World) -> BTreeSet<usize> {
    let map = world.map(world.leader());
    let zone = |node| {
        (0..world.machines.len())
            .find(|&it| id(it) == node)
            .unwrap()
            % 3
    };
    for shard in &map.shards {
        assert_ne!(zone(shard.owner), zone(shard.standby.unwrap().node));
    }
    map.shards.iter().map(|it| zone(it.owner)).collect()
}

#[test]
fn shards_stay_spread_over_near_sites_and_small_nodes() {
    for (round_trip_ms, room_gib) in [(2, 8), (20, 3)] {
        let mut world = empty_sites(6, 1, round_trip_ms);
        report(&mut world, room_gib, 0);
        world.run(ms(3000));
        assert_eq!(deciding_zones(&world).len(), 3);
    }
}

#[test]
fn shards_are_spread_again_before_their_site_runs_short_of_memory() {
    let mut world = gathered();
    for (shards_gib, zones) in [(4, 1), (5, 3), (4, 3)] {
        report(&mut world, 8, shards_gib);
        world.run(ms(1000));
        world.settle();
        assert_eq!(deciding_zones(&world).len(), zones, "{shards_gib} GiB");
    }
    world.run(ms(65_000));
    assert_eq!(deciding_zones(&world).len(), 3);
}

#[test]
fn a_change_of_the_configuration_moves_no_shard() {
    let mut world = gathered();
    let before = world.map(0).shards.clone();
    let settings = Settings {
        text: "other".into(),
        ..world.file.clone()
    };
    world.configure(0, settings).unwrap();
    world.run(ms(6000));
    assert_eq!(world.map(0).shards, before);
}

#[test]
fn shards_outlast_their_site_and_follow_the_next_leader_after_a_minute() {
    let mut world = gathered();
    let lost = world.leader() % 3;
    [lost, lost + 3].into_iter().for_each(|it| world.kill(it));
    world.settle();
    assert_eq!(deciding_zones(&world).len(), 2);
    [lost, lost + 3].into_iter().for_each(|it| world.start(it));
    report(&mut world, 8, 0);
    world.settle();
    world.run(ms(30_000));
    assert_eq!(deciding_zones(&world), [lost].into());
    world.run(ms(35_000));
    world.settle();
    assert_ne!(world.leader() % 3, lost);
    assert_eq!(deciding_zones(&world), [world.leader() % 3].into());
}
