//! Faults that leave a node running, and for which a harsh remedy would be worse than the fault (I15).

use std::time::Duration;

use stratus_cluster::{Fault, Map, PeerPath, Request, Role, Settings, Timing};

use crate::worker::Health;
use crate::world::{World, id, ms};

fn owns_sessions(map: &Map, node: usize) -> bool {
    map.slots.iter().any(|slot| slot.owner == id(node))
}

fn assert_nothing_lost(world: &World) {
    assert_eq!(
        (world.checker.tenures_ended, world.checker.rebirths),
        (0, 0)
    );
}

fn decisions_of(world: &World, node: usize) -> usize {
    let all = (world.checker.generations.values()).flat_map(|it| it.decisions.values());
    all.filter(|(proposer, ..)| *proposer == id(node)).count()
}

/// Runs for `span`, in which only `sick` may leave service, and no other node's lease may lapse.
fn run_sparing_all_but(world: &mut World, sick: usize, span: Duration) {
    let healthy: Vec<usize> = world.alive().filter(|&node| node != sick).collect();
    let tenures = |world: &World| {
        let own = |&node: &usize| world.map(node).tenure(id(node));
        healthy.iter().map(own).collect::<Vec<_>>()
    };
    let (before, end) = (tenures(world), world.now + span);
    while world.now < end {
        world.run(ms(10));
        assert_eq!(tenures(world), before);
        assert!(healthy.iter().all(|&node| world.has_lease(node)));
    }
}

#[test]
fn a_node_that_cannot_reach_the_peers_goes_on_voting_copying_and_deciding() {
    type Sickness = fn(&mut Health);
    let cases: [(Sickness, u64); 3] = [
        (|health| health.peer_link_down = true, 150),
        (|health| health.deaf = true, 400),
        (|health| health.ipv6 = PeerPath::Down, 400),
    ];
    for (sicken, limit) in cases {
        for (nodes, is_leader) in [(3, false), (3, true), (5, false), (5, true)] {
            let mut world = World::running(nodes, 2);
            (0..nodes).for_each(|node| world.process(node).worker.health.ipv6 = PeerPath::Up);
            world.run(ms(500));
            let sick = [world.followers()[0], world.leader()][usize::from(is_leader)];
            let (before, healthy) = (world.map(sick), world.worker(sick).health.clone());
            sicken(&mut world.process(sick).worker.health);
            world.wait("its sessions to move", ms(limit), |world| {
                let has_moved =
                    |map: &Map| !owns_sessions(map, sick) && !map.vips.contains(&id(sick));
                world.alive().all(|node| has_moved(&world.map(node)))
            });
            let decided = decisions_of(&world, sick);
            run_sparing_all_but(&mut world, nodes, ms(8000));
            let (map, status) = (world.map(sick), world.status(sick));
            assert!(map.role(id(sick)) == Role::NoSessions && !owns_sessions(&map, sick));
            assert!(map.slots.iter().all(|slot| slot.copies().count() == 3));
            assert!(map.slots.iter().any(|slot| slot.involves(id(sick))));
            assert!(map.shards == before.shards && decisions_of(&world, sick) > decided + 300);
            assert!(status.settled && status.redundancy.degraded && !status.ready);

            world.process(sick).worker.health = healthy;
            world.settle();
            assert!(owns_sessions(&world.map(sick), sick));
            assert_eq!(world.checker.limits, 1);
            assert_nothing_lost(&world);
        }
    }
}

#[test]
fn a_node_whose_vips_get_no_packets_loses_only_its_vips() {
    let mut world = World::running(3, 3);
    world.run(ms(100));
    let before = world.map(1);
    assert!(before.vips.contains(&id(1)));
    world.process(1).worker.health.no_ingress = true;
    world.wait("its doors to move", ms(400), |world| {
        !world.map(0).vips.contains(&id(1))
    });
    world.run(ms(8000));
    let map = world.map(0);
    assert!(!map.vips.contains(&id(1)) && !map.attracts_traffic(id(1)));
    assert!(map.slots == before.slots && map.shards == before.shards);
    world.process(1).worker.health.no_ingress = false;
    world.settle();
    assert_eq!(world.map(0).vips, before.vips);
}

/// Three neighbours in the ring hold all copies of some slots, so those must first be copied.
#[test]
fn sessions_leave_nodes_that_all_lose_the_peers_together() {
    let mut world = World::running(7, 4);
    (1..4).for_each(|node| world.process(node).worker.health.deaf = true);
    world.wait("their sessions to move", ms(1000), |world| {
        (1..4).all(|node| !owns_sessions(&world.map(0), node))
    });
    assert_nothing_lost(&world);
}

#[test]
fn the_standby_of_a_dead_owner_that_cannot_reach_the_peers_passes_its_sessions_on() {
    let mut world = World::running(7, 5);
    let dead = (world.leader() + 1) % 7;
    let standbys = [(dead + 1) % 7, (dead + 2) % 7];
    standbys
        .iter()
        .for_each(|&node| world.process(node).worker.health.deaf = true);
    world.run(ms(8000));
    world.kill(dead);
    world.wait("owners that reach the peers", ms(800), |world| {
        let map = world.map(standbys[0]);
        map.slots
            .iter()
            .all(|slot| map.role(slot.owner) == Role::Full)
    });
    assert_eq!(world.checker.rebirths, 0);
}

#[test]
fn a_reboot_of_the_peers_switch_takes_no_node_out() {
    for (nodes, apart_ms) in [(3, 0), (7, 0), (7, 10), (7, 150), (7, 1000), (16, 200)] {
        for has_carrier in [false, true] {
            let mut world = World::running(nodes, 6);
            for is_down in [true, false] {
                for node in 0..nodes {
                    let health = &mut world.process(node).worker.health;
                    (health.peer_link_down, health.deaf) = (is_down && !has_carrier, is_down);
                    world.run(ms(apart_ms));
                }
                run_sparing_all_but(&mut world, nodes, ms(if is_down { 30_000 } else { 0 }));
            }
            world.settle();
            assert_nothing_lost(&world);
            assert!(apart_ms > 10 || world.checker.limits == 0);
        }
    }
}

#[test]
fn a_leader_that_loses_its_large_packets_takes_no_healthy_node_out() {
    for (nodes, seed) in [3, 5].into_iter().flat_map(|n| (0..8).map(move |s| (n, s))) {
        let mut world = World::running(nodes, seed);
        world.run(ms(130 * seed));
        let (leader, witness) = (world.leader(), world.followers()[0]);
        world.black_hole = Some(leader);
        run_sparing_all_but(&mut world, leader, ms(2500));
        assert_ne!(world.status(witness).leader, Some(id(leader)));
        let decided = decisions_of(&world, witness);
        run_sparing_all_but(&mut world, leader, ms(30_000));
        assert!(decisions_of(&world, witness) > decided + 1200);
        assert_eq!(
            (world.checker.tenures_ended, world.checker.rebirths),
            (1, 0)
        );
        world.black_hole = None;
        world.settle();
    }
}

#[test]
fn a_node_that_loses_40_percent_takes_no_healthy_node_out_even_if_it_leads() {
    for (nodes, seed) in [3, 5, 7]
        .into_iter()
        .flat_map(|n| (0..20).map(move |s| (n, s)))
    {
        let mut world = World::running(nodes, seed);
        world.run(ms(500));
        let lossy = [world.leader(), world.followers()[0]][usize::from(seed % 4 == 0)];
        world.loss = vec![(lossy, 0.4)];
        println!("{nodes} nodes, seed {seed}");
        run_sparing_all_but(&mut world, lossy, ms(30_000));
        assert!(world.checker.tenures_ended == 1 && world.leader() != lossy);
        world.loss.clear();
        world.settle();
        assert_eq!(world.checker.rebirths, 0);
    }
}

#[test]
fn half_a_percent_of_loss_on_all_links_takes_no_node_out() {
    for (nodes, seed) in [(3, 0), (5, 1), (5, 2), (16, 3)] {
        let mut world = World::running(nodes, seed);
        world.loss = (0..nodes).map(|node| (node, 0.005)).collect();
        world.run(ms(60_000));
        assert_nothing_lost(&world);
    }
}

/// Bug 157. The leader's links carry the most datagrams, so they show the loss first.
#[test]
fn loss_that_begins_on_all_links_at_once_takes_no_node_out() {
    for seed in 0..10 {
        let mut world = World::running(5, seed);
        world.run(ms(11_000));
        world.loss = (0..5).map(|node| (node, 0.03)).collect();
        world.run(ms(15_000));
        assert_eq!(world.checker.tenures_ended, 0, "a node was taken out");
    }
}

/// Whether one of five nodes is taken out once all lose such a share.
fn shared_loss_takes_one_out(&(share, seed): &(f64, u64)) -> bool {
    let mut world = World::running(5, seed);
    world.run(ms(11_000));
    world.loss = (0..5).map(|node| (node, share)).collect();
    world.run(ms(15_000));
    world.checker.tenures_ended > 0
}

/// Bug 157. Losses in a row stall a connection that carries the log, and one of its ends was taken out.
#[test]
fn a_stall_where_all_links_lose_a_tenth_takes_no_node_out() {
    let runs = (0..30).map(|seed| (0.1, seed));
    let failed = Vec::from_iter(runs.filter(shared_loss_takes_one_out));
    assert!(failed.is_empty(), "a node was taken out: {failed:?}");
}

/// What is left of bug 157.
#[test]
#[should_panic = "a node was taken out"]
fn heavy_loss_on_all_links_takes_no_node_out_by_chance() {
    // Which seeds show it changes with any message between nodes.
    let failed = (0..1000)
        .map(|seed| (0.2, seed))
        .find(shared_loss_takes_one_out);
    assert!(failed.is_none(), "a node was taken out: {failed:?}");
}

/// Five nodes that have all lost 5% for a while.
fn with_shared_loss(seed: u64) -> World {
    let mut world = World::running(5, seed);
    world.run(ms(3000 + 43 * seed));
    world.loss = (0..5).map(|node| (node, 0.05)).collect();
    world.run(ms(6000));
    world
}

/// Bug 194. Chance seldom stalls two links of one node at once.
#[test]
fn shared_loss_does_not_keep_a_node_that_loses_its_large_packets_for_over_3_s() {
    for (seed, is_leader) in (0..10).flat_map(|it| [(it, false), (it, true)]) {
        println!("seed {seed}");
        let mut world = with_shared_loss(seed);
        let (leader, witness) = (world.leader(), (world.leader() + 2) % 5);
        let sick = [(leader + 1) % 5, leader][usize::from(is_leader)];
        world.black_hole = Some(sick);
        world.wait("its removal", ms(3000), |world| {
            world.map(witness).tenure(id(sick)).is_none()
        });
        assert_eq!(world.checker.tenures_ended, 1);
    }
}

/// Bug 194. One stalled link may be chance, and each of two leaders waited to see.
#[test]
fn shared_loss_does_not_keep_one_link_that_loses_large_packets_for_over_3_s() {
    for seed in 0..5 {
        let mut world = with_shared_loss(seed);
        let (leader, other) = (world.leader(), world.followers()[0]);
        world.load = Some(1200);
        world.small_mtu.extend([(leader, other), (other, leader)]);
        world.wait("a removal", ms(3000), |it| it.checker.tenures_ended > 0);
    }
}

/// How long a link of the leader that loses its large packets stays, where all lose such a share.
fn remedy_of_one_link(nodes: usize, share: f64, seed: u64) -> Duration {
    let mut world = World::running(nodes, seed);
    world.run(ms(3000 + 43 * seed));
    world.loss = (0..nodes).map(|node| (node, share)).collect();
    world.run(ms(6000));
    let (leader, other) = (world.leader(), world.followers()[0]);
    world.load = Some(1200);
    world.small_mtu.extend([(leader, other), (other, leader)]);
    world.wait("a removal", ms(10_000), |it| it.checker.tenures_ended > 0)
}

/// Bug 194. Among three nodes, one lost datagram between the followers makes most links flaky.
/// What is left of the bug makes one run in 25 late, and which ones changes with any message between nodes.
#[test]
fn nor_does_it_among_three_nodes() {
    let times = (0..100).map(|seed| remedy_of_one_link(3, 0.03, seed));
    let late = Vec::from_iter(times.filter(|&it| it > ms(3000)));
    assert!(
        late.len() <= 6 && late.iter().all(|&it| it < ms(5000)),
        "{late:?}"
    );
}

/// What is left of bug 194. Chance itself now stalls links for nearly as long.
#[test]
#[should_panic = "it took too long"]
fn nor_does_it_where_all_links_lose_a_tenth() {
    let slowest = (0..5).map(|seed| remedy_of_one_link(5, 0.1, seed)).max();
    assert!(slowest <= Some(ms(3000)), "it took too long");
}

/// Bug 171. Each is an end of many of the links that the others are compared with.
#[test]
fn nodes_that_lose_5_percent_both_ways_do_not_hide_each_other() {
    for (nodes, seed) in [7, 5, 9]
        .into_iter()
        .flat_map(|n| (0..4).map(move |s| (n, s)))
    {
        println!("{nodes} nodes, seed {seed}");
        let mut world = World::running(nodes, seed);
        world.load = None;
        world.run(ms(11_000));
        let all = Vec::from_iter([world.leader()].into_iter().chain(world.followers()));
        let (lossy, healthy) = all.split_at(nodes / 2);
        world.loss = lossy.iter().map(|&node| (node, 0.05)).collect();
        world.loss_towards = world.loss.clone();
        world.wait("their removal", ms(7000), |world| {
            let map = world.map(healthy[0]);
            (lossy.iter()).all(|&node| map.role(id(node)) == Role::OutOfService)
        });
        world.run(ms(10_000));
        assert_eq!(world.checker.tenures_ended, lossy.len());
    }
}

/// Bug 191. The third is doubtful beside the other two, but its trouble is not theirs.
#[test]
fn a_node_that_loses_a_little_does_not_hide_two_that_lose_much() {
    for seed in 0..10 {
        let mut world = World::running(5, seed);
        world.load = None;
        world.run(ms(11_000));
        let all = world.followers();
        world.loss = vec![(all[0], 0.15), (all[1], 0.15), (all[2], 0.02)];
        world.loss_towards = world.loss.clone();
        world.wait("their removal", ms(7000), |world| {
            let map = world.map(all[3]);
            (all[..2].iter()).all(|&node| map.role(id(node)) == Role::OutOfService)
        });
        world.run(ms(10_000));
        assert_eq!(world.checker.tenures_ended, 2, "seed {seed}");
    }
}

/// Bug 191. Here the trouble is that of most nodes. What chance still does is left of bug 172.
#[test]
fn a_node_that_loses_half_as_much_as_two_others_shares_their_trouble() {
    let takes_one_out = |&seed: &u64| {
        let mut world = World::running(5, seed);
        world.load = None;
        world.run(ms(11_000));
        let mut all = world.followers();
        all.insert(seed as usize % 5, world.leader());
        world.loss = all.into_iter().zip([0.1, 0.1, 0.05]).collect();
        world.loss_towards = world.loss.clone();
        world.run(ms(20_000));
        world.checker.tenures_ended > 0
    };
    let failed = Vec::from_iter((0..40).filter(takes_one_out));
    assert!(failed.len() <= 6, "a node was taken out: {failed:?}");
}

/// How many of seven nodes are taken out once four of them lose 5% both ways.
fn removals_if_most_are_lossy(seed: u64) -> usize {
    let mut world = World::running(7, seed);
    if seed.is_multiple_of(2) {
        world.load = None;
    }
    world.run(ms(11_000));
    let mut all = Vec::from_iter([world.leader()].into_iter().chain(world.followers()));
    if seed % 4 > 1 {
        all.reverse();
    }
    world.loss = all[..4].iter().map(|&node| (node, 0.05)).collect();
    world.loss_towards = world.loss.clone();
    world.run(ms(20_000));
    world.checker.tenures_ended
}

/// Bug 172. Three stood out beside the rest, and then the fourth did.
#[test]
fn most_nodes_are_not_taken_out_a_few_at_a_time() {
    for seed in 91_000..91_020 {
        assert!(removals_if_most_are_lossy(seed) <= 1, "seed {seed}");
    }
}

/// Bug 172. A node that was judged alone stood out by chance, and the rest were then few.
#[test]
fn loss_both_ways_at_four_of_seven_takes_no_node_out() {
    let removals = [91_002, 91_011].map(removals_if_most_are_lossy);
    assert_eq!(removals, [0, 0], "a node was taken out");
}

/// What is left of bug 172. As the loss begins, the links that first asked for more datagrams show it most.
#[test]
#[should_panic = "a node was taken out"]
fn loss_at_four_of_seven_takes_none_out_by_chance() {
    let mut seeds = 92_000..93_000;
    assert!(
        seeds.all(|seed| removals_if_most_are_lossy(seed) == 0),
        "a node was taken out"
    );
}

/// It must be out `within` so long, for one of these reasons, and stay out until it is healed.
fn expect_one_removal(world: &mut World, sick: usize, faults: &[Fault], within: Duration) {
    let witness = (sick + 1) % world.machines.len();
    run_sparing_all_but(world, sick, within);
    let end = world.now + ms(30_000);
    while world.now < end {
        let map = world.map(witness);
        assert_eq!(map.role(id(sick)), Role::OutOfService);
        assert!(faults.contains(&map.nodes[&id(sick)].fault.unwrap()));
        assert!(!map.vips.contains(&id(sick)) && world.status(witness).leader != Some(id(sick)));
        run_sparing_all_but(world, sick, ms(100));
    }
    world.loss.clear();
    world.delays.clear();
    world.settle();
    assert_eq!(
        (world.checker.tenures_ended, world.checker.rebirths),
        (1, 0)
    );
}

#[test]
fn a_node_that_loses_5_percent_is_taken_out_once_and_stays_out() {
    for (nodes, seed) in [3, 5, 7]
        .into_iter()
        .flat_map(|n| (0..4).map(move |s| (n, s)))
    {
        println!("{nodes} nodes, seed {seed}");
        let mut world = World::running(nodes, seed);
        world.run(ms(11_000));
        let lossy = [world.leader(), world.followers()[0]][usize::from(seed % 2 == 0)];
        world.loss = vec![(lossy, 0.05)];
        // Three losses in a row stall a connection, perhaps before enough have been counted.
        expect_one_removal(
            &mut world,
            lossy,
            &[Fault::Lossy, Fault::BadLinks],
            ms(20_000),
        );
    }
}

/// Its only link to another follower carries few datagrams unless more are asked for.
#[test]
fn a_follower_of_three_that_loses_5_percent_is_out_within_13_s() {
    let run = |seed| {
        let mut world = World::running(3, seed);
        world.load = None;
        world.run(ms(11_000));
        world.loss = vec![(world.followers()[0], 0.05)];
        world.wait("its removal", ms(60_000), |it| it.checker.tenures_ended > 0)
    };
    let mut times: Vec<Duration> = (0..40).map(run).collect();
    times.sort();
    println!("{times:?}");
    assert!(times[20] < ms(7000) && times[39] < ms(13_000));
}

#[test]
fn a_node_that_is_60_ms_late_is_taken_out_once_and_zones_20_ms_apart_are_not() {
    for (nodes, zones, is_leader) in [(3, 1, true), (3, 3, false), (5, 3, true), (7, 1, false)] {
        println!("{nodes} nodes in {zones} zones");
        let mut world = World::running(nodes, 1);
        let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
        let distance = |from: usize, to: usize| ms(if from % zones == to % zones { 0 } else { 10 });
        world.delays = pairs.map(|it| (it, distance(it.0, it.1))).collect();
        run_sparing_all_but(&mut world, nodes, ms(10_000));
        let slow = [world.followers()[0], world.leader()][usize::from(is_leader)];
        (0..nodes).for_each(|to| *world.delays.get_mut(&(slow, to)).unwrap() += ms(60));
        expect_one_removal(&mut world, slow, &[Fault::Slow], ms(3000));
    }
}

#[test]
fn a_node_that_was_late_returns_although_all_nics_are_narrow() {
    for (nodes, mbit_s) in [(5, 30), (7, 100)] {
        let mut world = World::running(nodes, 1);
        world.mbit_s = Some(mbit_s);
        let slow = world.followers()[0];
        world.delays = (0..nodes).map(|to| ((slow, to), ms(60))).collect();
        world.run(ms(8000));
        assert_eq!(world.checker.tenures_ended, 1);
        world.delays.clear();
        assert!(world.settle() < ms(8000));
    }
}

/// Its round trips vary as behind a full NIC.
#[test]
fn a_node_whose_links_have_jitter_does_not_pass_for_narrow() {
    for (nodes, most_ms) in [(3, 6), (5, 10), (7, 20)] {
        let mut world = World::running(nodes, 1);
        world.jitter = Some((world.followers()[0], ms(most_ms)));
        world.run(ms(30_000));
        assert_eq!(world.checker.tenures_ended, 0, "{nodes} nodes");
    }
}

#[test]
fn a_leader_of_three_that_loses_some_packets_takes_no_healthy_node_out() {
    for (share, seed) in [0.02, 0.05, 0.1]
        .into_iter()
        .flat_map(|it| (0..100).map(move |s| (it, s)))
    {
        println!("{share} of loss, seed {seed}");
        let mut world = World::running(3, seed);
        let leader = world.leader();
        world.loss = vec![(leader, share)];
        run_sparing_all_but(&mut world, leader, ms(10_000));
    }
}

#[test]
fn sessions_are_not_given_up_while_their_last_copy_is_heard() {
    let mut world = World::running(7, 6);
    let copies = [1, 2, 3].map(|step| (world.leader() + step) % 7);
    copies
        .iter()
        .for_each(|&node| world.process(node).paused = true);
    world.wait("the verdict", ms(1500), |world| {
        world.checker.tenures_ended == 3
    });
    let survivor = world.process(copies[1]);
    (survivor.paused, survivor.worker.health.disowns_table) = (false, true);
    world.run(ms(25_000));
    assert_eq!(world.map(copies[1]).tenure(id(copies[1])), None);
    world.process(copies[1]).worker.health.disowns_table = false;
    copies
        .iter()
        .for_each(|&node| world.process(node).paused = false);
    world.settle();
    assert_eq!(world.checker.rebirths, 0);
}

#[test]
fn a_change_of_leader_does_not_shorten_the_damping() {
    let mut world = World::running(5, 7);
    let flapper = *world.followers().iter().max_by_key(|&&it| id(it)).unwrap();
    let mut waits = Vec::new();
    for _ in 0..5 {
        world.process(flapper).paused = true;
        world.run(ms(400));
        world.process(flapper).paused = false;
        world.run(ms(50));
        let is_back = |world: &World| world.map(flapper).tenure(id(flapper)).is_some();
        waits.push(world.wait("its return", ms(20_000), is_back));
        world.settle();
        let leader = world.leader();
        world.crash(leader);
        world.start(leader);
        world.settle();
    }
    assert!(
        waits.windows(2).all(|it| it[1] > it[0] * 3 / 2),
        "{waits:?}"
    );
}

#[test]
fn a_leaders_crashes_are_forgiven_like_any_others() {
    let mut world = World::running(3, 7);
    world.load = None;
    for _ in 0..8 {
        world.run(ms(35_000));
        let leader = world.leader();
        world.crash(leader);
        world.run(ms(100));
        world.start(leader);
        world.wait("its return", ms(1000), |world| world.has_lease(leader));
    }
}

/// Bug 326.
#[test]
fn a_node_that_keeps_crashing_is_damped() {
    let mut world = World::running(3, 7);
    let (node, leader) = (world.followers()[0], world.leader());
    for failures in 1..=6 {
        world.crash(node);
        world.run(ms(100));
        world.start(node);
        let is_back = |world: &World| world.map(leader).tenure(id(node)).is_some();
        let wait = world.wait("its return", ms(20_000), is_back);
        assert!(wait >= ms(160 << failures), "{wait:?} after {failures}");
    }
}

#[test]
fn a_node_that_has_just_paused_is_found_dead_as_soon_as_any_other() {
    for (pause, is_leader) in [100, 400, 3000]
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::running(5, pause);
        // An idle leader is not replaced for a short pause.
        world.load = None;
        world.run(ms(500));
        let node = [world.followers()[0], world.leader()][usize::from(is_leader)];
        world.process(node).paused = true;
        world.run(ms(pause));
        world.process(node).paused = false;
        world.run(ms(50));
        world.settle();
        world.kill(node);
        world.wait("the verdict", ms(200), |world| {
            world
                .alive()
                .all(|other| world.map(other).tenure(id(node)).is_none())
        });
    }
}

#[test]
fn the_timing_can_be_changed_on_a_running_cluster() {
    let mut world = World::running(5, 8);
    let leader = world.leader();
    let retime = |world: &mut World, (heartbeat_ms, dead_after_ms)| {
        let timing = Timing::new(heartbeat_ms, dead_after_ms);
        let settings = Settings {
            timing,
            ..world.file.clone()
        };
        world.configure(leader, settings).unwrap();
    };
    for pause in [10, 700, 2500] {
        for timing in [
            (100, 800),
            (5, 40),
            (100, 400),
            (20, 160),
            (5, 800),
            (10, 40),
        ] {
            retime(&mut world, timing);
            run_sparing_all_but(&mut world, 5, ms(pause));
        }
    }
    assert_eq!((world.leader(), world.checker.tenures_ended), (leader, 0));
    for (timing, expected) in [((10, 60), 50..90), ((50, 600), 550..700)] {
        retime(&mut world, timing);
        world.run(ms(2500));
        let victim = world.followers()[0];
        world.kill(victim);
        let took = world.wait("the verdict", ms(1000), |world| {
            world.map(leader).tenure(id(victim)).is_none()
        });
        assert!(expected.contains(&took.as_millis()), "{took:?}");
        world.start(victim);
        world.settle();
    }
}

/// Nodes whose release cannot read a new configuration halt, and go on only in a new tenure.
#[test]
fn workers_that_are_stuck_together_stay_in_service_unless_they_have_halted() {
    for has_halted in [false, true] {
        let mut world = World::running(3, 9);
        let (now, followers) = (world.now, world.followers());
        for &node in &followers {
            world.process(node).worker.health.stuck = true;
            if has_halted {
                world
                    .process(node)
                    .member
                    .handle_request(Request::Halt, now);
            }
        }
        world.run(ms(30_000));
        assert_eq!(world.checker.tenures_ended, if has_halted { 2 } else { 0 });
        (followers.iter()).for_each(|&node| world.process(node).worker.health.stuck = false);
        world.settle();
        assert_eq!(world.checker.rebirths, 0);
    }
}
