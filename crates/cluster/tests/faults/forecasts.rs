//! Departures and failures after which the others would keep the majority, but could not do the work.

use std::collections::BTreeSet;

use rand::Rng;
use stratus_cluster::{
    Answers, Change, Map, NodeId, NodeState, PeerPath, Refusal, RouteBytes, Settings,
};

use crate::maintenance::force;
use crate::worker::Table;
use crate::world::{World, id, ms, settings};

const ROOM_BYTES: u64 = 100 << 20;

#[track_caller]
fn assert_refused(result: Result<(), Refusal>, why: &str) {
    assert!(
        matches!(&result, Err(Refusal::Unsafe(it)) if it.contains(why)),
        "{result:?}"
    );
}

/// No way of making n0 go is accepted, and it keeps its work.
#[track_caller]
fn assert_first_is_needed(world: &mut World, why: &str) {
    let nodes = world.machines.len();
    assert_eq!(world.status(1).redundancy.failures_tolerated, 0);
    assert_refused(world.change(1, Change::Drain(id(0))), why);
    assert_refused(world.configure(1, settings(1..nodes, "fewer")), why);
    world.change(0, Change::Leave).unwrap();
    world.run(ms(3000));
    assert!(world.status(1).redundancy.needed[&id(0)].contains(why));
    assert!(!world.status(0).drained);
    assert_eq!(world.map(1).state(id(0)), NodeState::Up);
}

/// Slots that take so many percent of a node's room, all together.
fn table(percent: u64, is_oversized: bool) -> Table {
    let bytes = ROOM_BYTES * percent / 100 / 251;
    Table {
        room_bytes: ROOM_BYTES,
        slot: RouteBytes {
            bytes,
            oversized_bytes: u64::from(is_oversized) * bytes,
            unread_bytes: 0,
        },
        shard_bytes: 1000,
        skew_bytes: 0,
    }
}

fn loaded(nodes: usize, seed: u64, table: Table) -> World {
    let mut world = World::running(nodes, seed);
    (0..nodes).for_each(|node| world.process(node).worker.health.table = Some(table));
    world.run(ms(1000));
    world
}

/// With one more machine, which is neither configured nor running.
fn loaded_beside_a_spare(nodes: usize, table: Table) -> World {
    let mut world = World::new(nodes + 1, 5);
    (world.file, world.has_routes) = (settings(0..nodes, "file"), true);
    (0..nodes).for_each(|node| world.start(node));
    world.settle();
    (0..nodes).for_each(|node| world.process(node).worker.health.table = Some(table));
    world.run(ms(1000));
    world
}

#[test]
fn a_drained_node_is_not_counted_on_to_take_a_dead_ones_sessions() {
    let mut world = World::running(3, 1);
    world.change(0, Change::Drain(id(2))).unwrap();
    world.run(ms(3000));
    assert_eq!(world.status(0).redundancy.failures_tolerated, 1);
    world.process(1).worker.health.peer_link_down = true;
    world.run(ms(3000));
    assert_eq!(world.status(0).redundancy.failures_tolerated, 0);
}

#[test]
fn the_only_node_that_gets_the_routers_packets_stays() {
    let mut world = World::running(3, 2);
    (1..3).for_each(|node| world.process(node).worker.health.no_ingress = true);
    world.run(ms(5000));
    assert_first_is_needed(&mut world, "get the packets of the IPv4 peers");
    world.process(1).worker.health.no_ingress = false;
    world.wait("its exit", ms(30_000), |it| it.status(0).drained);
}

/// The others keep their roles, as most nodes share their fault.
#[test]
fn the_only_node_that_reaches_one_ip_version_stays_and_the_others_are_shown() {
    let mut world = World::running(3, 3);
    for (node, path) in [PeerPath::Up, PeerPath::Down, PeerPath::Down]
        .into_iter()
        .enumerate()
    {
        world.process(node).worker.health.ipv6 = path;
    }
    world.run(ms(5000));
    let said = world.status(0).redundancy;
    assert!(said.degraded && said.cut_off.len() == 2);
    assert_first_is_needed(&mut world, "reach the IPv6 peers");
}

/// Bug 439.
#[test]
fn a_drained_node_that_alone_reaches_the_peers_is_needed_and_no_failure_is_tolerated() {
    let mut world = World::running(4, 1);
    world.change(0, Change::Drain(id(0))).unwrap();
    world.run(ms(3000));
    world.process(0).worker.health.ipv6 = PeerPath::Up;
    (1..4).for_each(|node| world.process(node).worker.health.ipv6 = PeerPath::Down);
    world.run(ms(5000));
    assert_eq!(world.status(1).redundancy.failures_tolerated, 0);
    let why = "unless it is undrained";
    assert_refused(world.change(1, Change::Drain(id(0))), why);
    assert_refused(world.configure(1, settings(1..4, "fewer")), why);
    world.change(1, Change::Undrain(id(0))).unwrap();
}

/// Bug 439.
#[test]
fn a_drained_node_works_while_no_other_reaches_the_peers_unless_the_drain_was_forced() {
    for vips in [0, 2] {
        let mut world = World::new(3, 439);
        (world.file.vips, world.has_routes) = (vips, true);
        (0..3).for_each(|node| world.start(node));
        world.settle();
        world.change(0, Change::Drain(id(0))).unwrap();
        let state_while = |world: &mut World, is_unheard, is_cut_off| {
            for node in 1..3 {
                let health = &mut world.process(node).worker.health;
                (health.unheard, health.deaf) = (is_unheard, is_cut_off);
            }
            world.run(ms(15_000));
            world.map(1).state(id(0))
        };
        assert_eq!(state_while(&mut world, true, false), NodeState::Drained);
        assert_eq!(state_while(&mut world, false, true), NodeState::Up);
        let (map, said) = (world.map(1), world.status(1).redundancy);
        assert!(map.attracts_traffic(id(0)) && map.vips.iter().all(|&it| it == id(0)));
        assert!(map.slots.iter().all(|it| it.owner == id(0)));
        assert!(said.last_resorts.contains(&id(0)) && said.failures_tolerated == 0);
        assert_refused(world.change(1, Change::Drain(id(0))), "sessions would end");
        assert_refused(world.change(1, Change::Drain(id(1))), "no majority");
        assert_eq!(state_while(&mut world, false, false), NodeState::Drained);
        assert_eq!(state_while(&mut world, false, true), NodeState::Up);
        force(&mut world, 1, Change::Drain(id(0))).unwrap();
        assert_eq!(state_while(&mut world, false, true), NodeState::Drained);
    }
}

/// Bug 1613.
#[test]
fn a_loss_of_power_keeps_whether_a_drain_was_forced() {
    for (is_forced, state) in [(true, NodeState::Drained), (false, NodeState::Up)] {
        let mut world = World::new(3, 439);
        world.has_routes = true;
        (0..3).for_each(|node| world.start(node));
        world.settle();
        world.change(0, Change::Drain(id(0))).unwrap();
        if is_forced {
            force(&mut world, 1, Change::Drain(id(0))).unwrap();
        }
        (0..3).for_each(|node| world.kill(node));
        (0..3).for_each(|node| world.start(node));
        world.settle();
        (1..3).for_each(|node| world.process(node).worker.health.deaf = true);
        world.run(ms(15_000));
        assert_eq!(world.map(1).state(id(0)), state);
    }
}

/// Bug 286: the two that hear each other may be the ones beyond the cut.
#[test]
fn a_node_that_probes_blame_is_only_suspected_while_no_peer_answers_the_others() {
    let mut world = World::running(3, 1);
    world.process(0).worker.health.no_ingress = true;
    let answer = |world: &mut World, answers| {
        (0..3).for_each(|node| world.process(node).worker.health.evidence.answers = answers);
        world.run(ms(2000));
        let said = world.status(1).redundancy;
        assert!(said.degraded);
        (
            said.unconfirmed.contains_key(&id(0)),
            said.doubts.len(),
            said.failures_tolerated,
        )
    };
    assert_eq!(answer(&mut world, Answers::Some), (false, 0, 1));
    assert_eq!(answer(&mut world, Answers::None), (true, 1, 0));
    assert_eq!(answer(&mut world, Answers::NotAsked), (true, 1, 0));
    assert_refused(
        world.change(1, Change::Drain(id(0))),
        "none of them answers",
    );
    assert_eq!(answer(&mut world, Answers::Some), (false, 0, 1));
    world.change(1, Change::Drain(id(0))).unwrap();
}

/// Bug 469.
#[test]
fn a_silent_peer_is_no_fault_of_a_node_until_it_is_heard_without_that_node() {
    let mut world = World::running(3, 1);
    (0..2).for_each(|node| world.process(node).worker.health.unheard = true);
    world.run(ms(2000));
    let said = world.status(2).redundancy;
    assert!(world.map(2).vips.iter().all(|&it| it == id(2)));
    assert!(!said.degraded && said.failures_tolerated == 1 && said.unconfirmed.len() == 2);
    world.process(0).worker.health.evidence.failover_helped = true;
    world.run(ms(1000));
    let said = world.status(2).redundancy;
    assert!(said.degraded && said.unconfirmed.keys().eq([&id(1)]));
}

/// Bug 434. The others are between their trials, and no probe sees their fault.
#[test]
fn the_last_rack_stays_if_peers_were_heard_only_without_the_others() {
    let mut world = World::new(3, 1);
    world.file.vips = 0;
    (0..3).for_each(|node| world.start(node));
    world.settle();
    (1..3).for_each(|node| world.process(node).worker.health.evidence.failover_helped = true);
    world.run(ms(1000));
    assert_first_is_needed(&mut world, "get the packets of the IPv4 peers");
    world.process(1).worker.health.evidence.failover_helped = false;
    world.wait("its exit", ms(10_000), |it| it.status(0).drained);
}

#[test]
fn the_last_rack_stays_until_the_route_of_another_has_crossed_the_fabric() {
    let mut world = World::new(3, 1075);
    world.file.vips = 0;
    (0..3).for_each(|node| world.start(node));
    world.settle();
    (1..3).for_each(|node| world.process(node).worker.health.evidence.route_is_new = true);
    world.run(ms(1000));
    assert!(!world.status(1).redundancy.degraded);
    assert_first_is_needed(&mut world, "might have no route to the cluster");
    world.process(1).worker.health.evidence.route_is_new = false;
    world.wait("its exit", ms(10_000), |it| it.status(0).drained);
}

/// Bug 1385. The log still has what the node said of its route before it crashed.
#[test]
fn a_stop_that_waits_does_not_count_on_the_route_of_a_node_that_has_just_returned() {
    let mut world = World::new(3, 1385);
    (world.file.vips, world.has_routes) = (0, true);
    (0..3).for_each(|node| world.start(node));
    world.settle();
    world.process(2).worker.health.evidence.route_is_new = true;
    world.crash(1);
    world.run(ms(2000));
    world.change(0, Change::Leave).unwrap();
    world.start(1);
    world.process(1).worker.health.evidence.route_is_new = true;
    for _ in 0..5000 {
        world.run(ms(1));
        assert_eq!(world.map(2).state(id(0)), NodeState::Up);
    }
    world.process(1).worker.health.evidence.route_is_new = false;
    world.wait("its exit", ms(10_000), |it| it.status(0).drained);
}

fn racks(seed: u64) -> World {
    let mut world = World::new(3, seed);
    world.file.vips = 0;
    (0..3).for_each(|node| world.start(node));
    world.settle();
    for node in 0..3 {
        let health = &mut world.process(node).worker.health;
        (health.deaf, health.evidence.has_peers) = (true, true);
        health.evidence.probes_pass = Some(false);
    }
    world.run(ms(3000));
    world
}

/// Racks that cannot reach each other all blame themselves, though one may still reach the peers.
#[test]
fn no_node_goes_while_sessions_live_by_a_way_that_no_probe_finds() {
    let mut world = racks(9);
    assert_eq!(world.status(0).redundancy.cut_off.len(), 3);
    assert_first_is_needed(&mut world, "no node is known to reach the IPv4 peers");
    (0..3).for_each(|node| world.process(node).worker.health.evidence.has_peers = false);
    world.wait("its exit", ms(10_000), |it| it.status(0).drained);
}

#[test]
fn nor_does_a_restart_behind_the_broken_link_make_a_node_sound() {
    let mut world = racks(10);
    world.start(1);
    world.process(1).worker.health.evidence.has_peers = true;
    world.run(ms(10_000));
    assert_eq!(world.checker.limits, 0);
    assert_refused(
        world.change(1, Change::Drain(id(0))),
        "no node is known to reach",
    );
}

#[test]
fn where_no_probe_passes_the_nodes_are_judged_by_their_sessions() {
    let mut world = racks(11);
    world.process(0).worker.health.evidence.delivers = true;
    world.run(ms(1000));
    assert_first_is_needed(&mut world, "reach the IPv4 peers");
    world.process(1).worker.health.evidence.delivers = true;
    world.wait("its exit", ms(10_000), |it| it.status(0).drained);
}

/// Without a VIP it is not probed, finds nothing wrong, and soon has its role back.
#[test]
fn a_node_whose_vip_was_deaf_is_not_counted_on_until_a_probe_reaches_it() {
    let mut world = World::running(3, 12);
    for probes_pass in [Some(false), None] {
        (1..3)
            .for_each(|node| world.process(node).worker.health.evidence.probes_pass = probes_pass);
        world.run(ms(1000));
    }
    assert_first_is_needed(&mut world, "get the packets of the IPv4 peers");
    world.process(1).worker.health.evidence.probes_pass = Some(true);
    world.wait("its exit", ms(10_000), |it| it.status(0).drained);
}

#[test]
fn a_fault_that_all_nodes_share_keeps_none_from_going_where_no_session_is_left() {
    let mut world = World::running(3, 4);
    (0..3).for_each(|node| world.process(node).worker.health.ipv6 = PeerPath::Down);
    world.run(ms(3000));
    assert_eq!(world.status(0).redundancy.failures_tolerated, 1);
    world.change(1, Change::Drain(id(0))).unwrap();
}

#[test]
fn a_node_stays_if_the_others_have_no_room_for_its_routes() {
    assert_first_is_needed(&mut loaded(4, 5, table(95, false)), "memory");
    assert_first_is_needed(&mut loaded(4, 5, table(55, true)), "oversized");
    for table in [table(80, false), table(45, true)] {
        let mut world = loaded(4, 5, table);
        assert_eq!(world.status(0).redundancy.failures_tolerated, 1);
        world.change(1, Change::Drain(id(0))).unwrap();
    }
}

fn zoned(zones: &str) -> Settings {
    let mut settings = settings(0..zones.len(), zones);
    (settings.nodes.iter_mut().zip(zones.chars()))
        .for_each(|(it, zone)| it.zone = Some(zone.into()));
    settings
}

/// Each node has room for its share of the sessions, but not for a copy of all.
fn full_in_zones(zones: &str) -> World {
    let mut world = loaded_beside_a_spare(zones.len(), table(20, false));
    world.configure(0, zoned(zones)).unwrap();
    world.settle();
    for node in 0..zones.len() {
        world.process(node).worker.health.table = Some(table(100, false));
    }
    world.run(ms(10_000));
    world
}

/// A node that is alone in its zone gets a copy of every session.
#[test]
fn zones_that_would_overfill_a_node_are_refused() {
    let mut world = full_in_zones("aaabbb");
    assert_refused(world.configure(0, zoned("aaabbc")), "memory of n5");
    assert_refused(world.configure(0, zoned("aaabbbc")), "memory of n6");
    world.configure(0, zoned("aaabbbb")).unwrap();
}

fn check_zones(world: &mut World, zones: &str, start_together: bool) -> Result<(), Refusal> {
    let change = Change::Configure {
        settings: zoned(zones),
        slots: Default::default(),
        replaces_version: world.map(0).settings_version,
    };
    (world.process(0).member).check_arrivals(&change, start_together)
}

fn check_undrain(world: &mut World, node: usize) -> Result<(), Refusal> {
    (world.process(0).member).check_arrivals(&Change::Undrain(id(node)), false)
}

#[test]
fn any_node_of_a_new_zone_may_be_the_first_to_start() {
    let world = &mut full_in_zones("aaaaaa");
    assert_refused(check_zones(world, "aaaaaabbbbbb", false), "is the first");
    assert_eq!(check_zones(world, "aaaaaabbbbbb", true), Ok(()));

    let world = &mut full_in_zones("aaabbb");
    assert_eq!(check_zones(world, "aaabbbccc", false), Ok(()));
    assert_eq!(check_zones(world, "aaabbbaba", false), Ok(()));

    let mut settings = zoned("aaabbbc");
    settings.nodes.remove(5);
    let swap = Change::Configure {
        settings,
        slots: Default::default(),
        replaces_version: world.map(0).settings_version,
    };
    let result = world.process(0).member.check_arrivals(&swap, false);
    assert_refused(result, "memory of n6");
}

#[test]
fn a_node_that_is_down_is_not_given_a_zone_that_it_has_no_room_for() {
    let world = &mut full_in_zones("aaaabbbba");
    world.kill(8);
    world.run(ms(20_000));
    for start_together in [false, true] {
        let result = check_zones(world, "aaaabbbbc", start_together);
        assert_refused(result, "memory of n8");
    }
    assert_eq!(check_zones(world, "aaaabbbbb", false), Ok(()));
}

#[test]
fn nor_is_one_undrained_in_such_a_zone() {
    for is_down in [false, true] {
        let world = &mut full_in_zones("aaaabbbba");
        world.change(0, Change::Drain(id(8))).unwrap();
        world.run(ms(20_000));
        if is_down {
            world.kill(8);
            world.run(ms(3000));
        }
        assert_eq!(check_undrain(world, 8), Ok(()));
        assert_eq!(check_zones(world, "aaaabbbbc", false), Ok(()));
        world.configure(0, zoned("aaaabbbbc")).unwrap();
        assert_refused(check_undrain(world, 8), "memory of n8");
    }
}

#[test]
fn nodes_that_are_short_of_memory_can_have_a_drained_one_back() {
    for nodes in 3..8 {
        let mut world = World::running(nodes, 5);
        world.change(0, Change::Drain(id(1))).unwrap();
        for percent in [26, 30, 34].map(|it| it * nodes as u64) {
            let table = Some(table(percent, false));
            (0..nodes).for_each(|node| world.process(node).worker.health.table = table);
            world.run(ms(5000));
            let result = check_undrain(&mut world, 1);
            assert_eq!(result, Ok(()), "{nodes} nodes, {percent}%");
        }
    }
}

#[test]
fn a_zone_in_which_no_node_works_is_judged_like_a_new_one() {
    let world = &mut full_in_zones("aaaaabbbb");
    assert_eq!(check_zones(world, "aaaaabbbbb", false), Ok(()));
    (5..9).for_each(|node| world.kill(node));
    world.run(ms(20_000));
    assert_refused(check_zones(world, "aaaaabbbbb", false), "the first");
    assert_eq!(check_zones(world, "aaaaabbbba", false), Ok(()));
    assert_eq!(check_zones(world, "aaaaabbbb", false), Ok(()));
}

/// Bug 419.
#[test]
fn the_last_node_of_a_third_zone_holds_only_its_share_and_each_slot_is_in_two_zones() {
    for dead in [[6, 7], [7, 8], [0, 2], [3, 5]] {
        let world = &mut full_in_zones("aaabbbccc");
        for node in dead {
            world.kill(node);
            world.settle();
        }
        let map = world.map(1);
        for node in map.in_service() {
            let held = (map.slots.iter()).filter(|it| it.copies().any(|it| it == node));
            let percent = 100 * held.count() / map.slots.len();
            assert!(percent < 70, "{percent}% without {dead:?}");
        }
        for slot in &map.slots {
            let zone = |node| (0..9).position(|it| id(it) == node).map(|it| it / 3);
            assert!(BTreeSet::from_iter(slot.copies().map(zone)).len() >= 2);
        }
    }
}

#[test]
fn and_yet_a_zone_of_one_of_three_nodes_gets_its_replacement() {
    let world = &mut full_in_zones("abc");
    world.kill(2);
    world.run(ms(20_000));
    assert_eq!(check_zones(world, "abcc", false), Ok(()));
}

/// Of more than three nodes, some take copies of other sessions before they drop their old ones (bug 454).
#[test]
fn nodes_that_are_short_of_memory_can_be_given_another_by_force_and_those_with_room_without() {
    for nodes in 3..9 {
        let more = || Change::Configure {
            settings: settings(0..=nodes, "more"),
            slots: Default::default(),
            replaces_version: 1,
        };
        let mut world = loaded_beside_a_spare(nodes, table(14 * nodes as u64, false));
        assert_eq!(world.change(0, more()), Ok(()), "{nodes} nodes");
        let mut world = loaded_beside_a_spare(nodes, table(32 * nodes as u64, false));
        if nodes > 3 {
            assert_refused(world.change(0, more()), "while the work moves");
            assert_eq!(force(&mut world, 0, more()), Ok(()), "{nodes} nodes");
        } else {
            assert_eq!(world.change(0, more()), Ok(()));
        }
    }
}

/// Three nodes have all slots each, and a third of the shards. Four in zones of their own have less of both.
#[test]
fn an_addition_in_a_new_zone_is_judged_with_its_shards_at_rest() {
    let zoned = |nodes| {
        let mut settings = settings(0..nodes, "zoned");
        (settings.nodes.iter_mut()).for_each(|it| it.zone = Some(it.name.clone()));
        settings
    };
    for percent in [70, 80, 85] {
        let mut world = loaded_beside_a_spare(3, table(1, false));
        world.configure(0, zoned(3)).unwrap();
        world.settle();
        let mut table = table(1, false);
        table.shard_bytes = ROOM_BYTES * percent / 100 / 86;
        (0..3).for_each(|node| world.process(node).worker.health.table = Some(table));
        world.run(ms(10_000));
        assert_eq!(world.configure(0, zoned(4)), Ok(()), "{percent}%");
    }
}

#[test]
fn however_full_they_are_and_also_in_place_of_a_dead_one() {
    for (percent, dies) in (70..130).step_by(6).zip([false, true].into_iter().cycle()) {
        let mut world = loaded_beside_a_spare(3, table(percent, false));
        if dies {
            world.kill(2);
            world.run(ms(3000));
        }
        let result = world.configure(0, settings(0..4, "more"));
        assert_eq!(result, Ok(()), "{percent}%");
    }
}

#[test]
fn or_for_what_its_slow_readers_have_not_read() {
    let with_unread = |percent| {
        let mut all = table(30, false);
        all.slot.unread_bytes = table(percent, false).slot.bytes;
        loaded(4, 5, all)
    };
    assert_first_is_needed(&mut with_unread(45), "slow readers");
    with_unread(35).change(1, Change::Drain(id(0))).unwrap();
}

#[test]
fn one_heavy_shard_counts_whole_on_the_node_that_has_it() {
    let skew_bytes = ROOM_BYTES * 45 / 100;
    assert_first_is_needed(
        &mut loaded(
            4,
            13,
            Table {
                skew_bytes,
                ..table(45, false)
            },
        ),
        "memory",
    );
}

#[test]
fn a_node_that_was_drained_by_force_may_stop_however_full_the_others_are() {
    let mut world = loaded(4, 6, table(95, false));
    let now = world.now;
    world.process(1).member.force(Change::Drain(id(0)), now);
    world.submit(0, Change::Leave);
    world.wait("its exit", ms(10_000), |it| it.status(0).drained);
}

#[test]
fn of_two_departures_at_once_only_one_passes_if_there_is_room_for_only_one() {
    for changes in [
        [Change::Drain(id(3)), Change::Drain(id(4))],
        [Change::Drain(id(3)), Change::Leave],
        [Change::Leave, Change::Leave],
    ] {
        let mut world = loaded(5, 7, table(92, false));
        assert_eq!(world.status(0).redundancy.failures_tolerated, 1);
        (3..)
            .zip(changes)
            .for_each(|(node, it)| _ = world.submit(node, it));
        world.run(ms(10_000));
        let map = world.map(0);
        assert_eq!((3..5).filter(|&it| !map.holds_anything(id(it))).count(), 1);
    }
}

#[test]
fn a_drain_that_is_refused_for_a_last_copy_is_not_made() {
    let mut world = World::running(7, 8);
    world.run(ms(1000));
    let map = world.map(0);
    let copies = Vec::from_iter((0..7).filter(|&it| map.slots[0].involves(id(it))));
    let other = (0..7).find(|it| !copies.contains(it)).unwrap();
    world.isolate(&copies);
    world.run(ms(3000));
    let last = world.map(other).slots[0].owner;
    assert_refused(world.change(other, Change::Drain(last)), "last copies");
    world.heal();
    world.settle();
    assert_eq!(world.map(other).state(last), NodeState::Up);
}

/// Whatever is accepted, the placement that really follows must fit, and keep a way to the peers.
#[test]
fn no_departures_that_are_accepted_overfill_a_node_or_lose_the_peers() {
    let mut departures = 0;
    for seed in 0..24 {
        let nodes = 4 + seed as usize % 5;
        let mut world = World::running(nodes, seed);
        let percent = (15 + seed % 13) * nodes as u64;
        let table = table(percent, false);
        let mut sound = BTreeSet::from([id(0)]);
        for node in 0..nodes {
            let is_deaf = node > 0 && seed % 2 == 0 && world.rng.random_bool(0.7);
            sound.extend((!is_deaf).then_some(id(node)));
            let health = &mut world.process(node).worker.health;
            (health.table, health.no_ingress) = (Some(table), is_deaf);
        }
        world.run(ms(4000));
        let held = |map: &Map, node: NodeId| {
            let slots = map
                .slots
                .iter()
                .filter(|it| it.copies().any(|it| it == node));
            slots.count() as u64 * table.slot.bytes
        };
        let first = world.map(0);
        for _ in 0..1000 {
            let (node, other) = (
                world.rng.random_range(0..nodes),
                world.rng.random_range(0..nodes),
            );
            match world.rng.random_range(0..200) {
                0 => _ = world.submit(node, Change::Leave),
                1 | 2 => _ = world.submit(node, Change::Drain(id(other))),
                _ => {}
            }
            world.run(ms(10));
            let map = world.map(0);
            assert!(map.vips.iter().all(|it| sound.contains(it)), "seed {seed}");
            let fits = |it| held(&map, it) <= held(&first, it).max(ROOM_BYTES / 8 * 7);
            assert!(map.in_service().all(fits), "seed {seed}");
        }
        let map = world.map(0);
        departures += map
            .in_service()
            .filter(|&it| !map.holds_anything(it))
            .count();
    }
    assert!(departures >= 12, "{departures}");
}
