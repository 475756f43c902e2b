//! Which slot serves a peer, and which slots share a node.

use std::collections::BTreeSet;
use std::net::IpAddr;

use stratus_cluster::{Change, ClusterModeStep, Map, SLOTS, SlotRange, SlotTable};

use crate::world::{World, id, ms, settings};

/// The most places at which a node's slots begin.
fn most_runs(map: &Map) -> usize {
    let runs = Vec::from_iter(
        map.slots
            .chunk_by(|a, b| a.owner == b.owner)
            .map(|run| run[0].owner),
    );
    let count = |node| runs.iter().filter(|&&owner| owner == node).count();
    map.in_service().map(count).max().unwrap()
}

#[test]
fn a_dead_nodes_slots_stay_with_their_neighbours_and_still_spread_evenly() {
    let mut world = World::running(6, 1);
    let (leader, dead) = (world.leader(), world.followers()[0]);
    world.kill(dead);
    world.wait("the takeover", ms(1500), |world| {
        world.map(leader).tenure(id(dead)).is_none()
    });
    assert!(most_runs(&world.map(leader)) <= 2);
    world.settle();
    let map = world.map(leader);
    assert!(most_runs(&map) <= 6, "{}", most_runs(&map));
    for node in map.in_service() {
        let own = || map.slots.iter().filter(|slot| slot.owner == node);
        assert!(own().count() <= SLOTS.div_ceil(5));
        // So each pass of an update group crosses two links.
        let standbys = BTreeSet::from_iter(own().flat_map(|slot| &slot.standbys).map(|it| it.node));
        assert_eq!(standbys.len(), 2);
    }
}

#[test]
fn a_drained_nodes_slots_stay_with_their_neighbours() {
    let mut world = World::running(6, 2);
    let (leader, drained) = (world.leader(), world.followers()[0]);
    world.change(leader, Change::Drain(id(drained))).unwrap();
    world.wait("the drain", ms(5000), |world| {
        !world.map(leader).holds_anything(id(drained))
    });
    assert!(
        most_runs(&world.map(leader)) <= 4,
        "{}",
        most_runs(&world.map(leader))
    );
}

fn place(world: &mut World, peers: &[(IpAddr, u8)]) {
    let block = |&(peer, first): &(IpAddr, u8)| (peer..=peer, SlotRange { first, count: 1 });
    let leader = world.leader();
    let change = Change::Configure {
        settings: settings(0..3, &format!("{peers:?}")),
        slots: SlotTable::of(peers.iter().map(block)),
        replaces_version: world.map(leader).settings_version,
    };
    world.change(leader, change).unwrap();
    world.settle();
}

#[test]
fn an_address_keeps_its_slot_through_any_change_also_one_that_removes_it() {
    let mut world = World::running(3, 3);
    let [old, new] = [1, 2].map(|host| IpAddr::from([10, 0, 0, host]));
    for peers in [&[(old, 7)][..], &[(old, 8)], &[], &[(old, 9), (new, 9)]] {
        place(&mut world, peers);
        assert_eq!(world.map(0).slot_of(old).0, 7);
    }
    assert_eq!(world.map(0).slot_of(new).0, 9);
}

#[test]
fn a_shadow_without_sessions_takes_new_slots_and_begins_them_all_again() {
    let mut world = World::new(3, 4);
    (0..3).for_each(|node| world.start(node));
    world.settle();
    let (peer, leader) = (IpAddr::from([10, 0, 0, 1]), world.leader());
    place(&mut world, &[(peer, 7)]);
    // It hands over the sessions that it does not have, and is then to get some.
    let pause = ClusterModeStep::Pause {
        round: 0,
        longest_ms: 10_000,
        settings_version: 2,
    };
    let follow = ClusterModeStep::Follow {
        last: 1,
        nodes: Vec::new(),
        bfd_key: 1,
        settings_version: 1,
    };
    let offer = ClusterModeStep::Offer(world.map(leader).last_offer);
    for (attempt, step) in [
        (1, offer),
        (1, pause),
        (1, ClusterModeStep::Release(0)),
        (2, follow),
    ] {
        world
            .change(leader, Change::ClusterMode(attempt, step))
            .unwrap();
    }
    let before = world.map(leader);
    place(&mut world, &[(peer, 7)]);
    assert_eq!(world.map(leader).slots, before.slots);
    place(&mut world, &[(peer, 8)]);
    let after = world.map(leader);
    assert_eq!(after.slot_of(peer).0, 8);
    assert!(
        before
            .slots
            .iter()
            .zip(&after.slots)
            .all(|(old, new)| old.born < new.born)
    );
}
