//! While decisions flow, nobody waits long for a silent node, and a false alarm costs no copy.

use std::time::Duration;

use stratus_cluster::{NodeState, Role};

use crate::patterns::{Loss, lose};
use crate::world::{World, id, ms};
use crate::zones::in_zones_apart;

fn is_waited_for(world: &World, node: usize) -> bool {
    world.alive().filter(|&it| it != node).any(|other| {
        let map = world.map(other);
        (map.slots.iter()).any(|slot| slot.copies().any(|copy| copy == id(node)))
            || map.shards.iter().any(|shard| shard.owner == id(node))
            || map.vips.contains(&id(node))
    })
}

fn pause(world: &mut World, node: usize, span: Duration) {
    world.process(node).paused = true;
    world.run(span);
    world.process(node).paused = false;
}

#[test]
fn nobody_waits_for_a_dead_node_after_70_ms_even_if_it_has_just_paused() {
    for (is_leader, has_paused) in [(false, false), (true, false), (false, true)] {
        let run = |seed| {
            let mut world = World::running([3, 16][seed as usize % 2], seed);
            world.run(Duration::from_micros(2_500_000 + seed * 1_371));
            let node = if is_leader {
                world.leader()
            } else {
                world.followers()[1]
            };
            if has_paused {
                pause(&mut world, node, ms(140));
                world.run(ms(200));
                assert!(is_waited_for(&world, node));
            }
            world.kill(node);
            world.wait("a suspension", ms(70), |it| !is_waited_for(it, node))
        };
        let mut times: Vec<Duration> = (0..10).map(run).collect();
        times.sort();
        println!("median {:?}, most {:?}", times[5], times[9]);
    }
}

#[test]
fn a_node_that_only_paused_keeps_its_tenure_and_is_copied_nothing() {
    let mut world = World::running(5, 1);
    let (leader, node) = (world.leader(), world.followers()[0]);
    let before = world.map(leader);
    world.process(node).paused = true;
    world.wait("a suspension", ms(70), |world| {
        world.map(leader).role(id(node)) == Role::Suspended
    });
    let redundancy = world.status(leader).redundancy;
    assert!(redundancy.degraded && redundancy.failures_tolerated == 1);
    pause(&mut world, node, ms(50));
    world.settle();
    assert_eq!(world.checker.tenures_ended, 0);
    let history = world.checker.generations.values().next().unwrap();
    let since = history.maps.range(before.version..).map(|(_, it)| &it.0);
    for map in since {
        assert!(map.slots.iter().all(|it| it.new_copies().next().is_none()));
        assert!(map.shards.iter().all(|it| it.joiner.is_none()));
    }
}

#[test]
fn a_node_that_keeps_pausing_is_suspended_twice_in_half_a_minute() {
    let mut world = World::running(5, 2);
    let node = world.followers()[0];
    for _ in 0..28 {
        pause(&mut world, node, ms(100));
        world.run(ms(900));
    }
    let checker = &world.checker;
    assert_eq!((checker.suspensions, checker.tenures_ended), (2, 0));
}

#[test]
fn lost_datagrams_suspend_nobody() {
    let mut world = World::running(16, 3);
    world.loss = (0..16).map(|node| (node, 0.005)).collect();
    world.run(ms(60_000));
    assert_eq!(world.checker.suspensions, 0);
}

/// Bug 741. Were it suspended, further cuts could leave its sessions with no whole copy in the majority.
#[test]
fn a_node_that_only_loses_its_link_to_the_leader_is_not_suspended() {
    for seed in 0..8 {
        let mut world = World::running(5, seed);
        world.run(ms(2500 + 11 * seed));
        let link = (world.leader(), world.followers()[seed as usize % 4]);
        lose(&mut world, Loss::All, link);
        world.run(ms(2000));
        let checker = &world.checker;
        assert_eq!((checker.suspensions, checker.tenures_ended), (0, 1));
    }
}

/// Bug 741. The node itself misses no heartbeat, or was never told that decisions flow.
#[test]
fn nor_is_one_whose_answers_are_lost_or_that_was_cut_off_before_a_burst() {
    for seed in 0..8 {
        let mut world = in_zones_apart(5, seed, [0, 20][seed as usize / 4]);
        let (loss, load) = [(Loss::OneWay, Some(64)), (Loss::All, None)][seed as usize % 2];
        world.load = load;
        world.run(ms(2500));
        let link = (world.followers()[seed as usize % 4], world.leader());
        lose(&mut world, loss, link);
        world.run(ms(60));
        world.load = Some(64);
        world.run(ms(2000));
        assert_eq!(world.checker.suspensions, 0, "seed {seed}");
    }
}

/// Bug 741.
#[test]
fn nor_is_one_that_pauses_while_its_cut_link_awaits_a_remedy() {
    let mut world = World::running(5, 1);
    world.run(ms(2500));
    let link = (world.followers()[0], world.leader());
    lose(&mut world, Loss::All, link);
    world.run(ms(120));
    pause(&mut world, link.0, ms(60));
    world.run(ms(2000));
    assert_eq!(world.checker.suspensions, 0);
}

/// Bug 675. Credit is taken back between the spikes, so each of them overfills every link for a moment.
#[test]
fn spikes_on_a_fast_nic_do_not_make_anybody_wait_for_a_dead_node() {
    for seed in 0..8 {
        let (nodes, spike_bytes) = [(5, 70_000), (16, 12_000)][seed as usize % 2];
        let mut world = World::running(nodes, seed);
        world.mbit_s = Some(10_000);
        world.run(ms(2500));
        for _ in 0..4 {
            for (batch_bytes, span) in [(spike_bytes, ms(20)), (500, ms(300))] {
                world.load = Some(batch_bytes);
                world.run(span);
            }
        }
        let node = [world.leader(), world.followers()[1]][seed as usize / 4];
        world.kill(node);
        world.wait("a suspension", ms(70), |it| !is_waited_for(it, node));
    }
}

/// The wait is 48 ms, up to three round trips for the election, one for the first answers, and two until all have the entry.
#[test]
fn the_leaders_whole_site_is_suspended_as_soon_as_the_others_answer_the_next() {
    for seed in 0..6 {
        let nodes = [6, 16][seed as usize % 2];
        let mut world = in_zones_apart(nodes, seed, 20);
        world.load = Some(300);
        world.run(ms(2500));
        let site = Vec::from_iter((world.leader() % 3..nodes).step_by(3));
        site.iter().for_each(|&node| world.kill(node));
        // What gathers during the election overfills the next leader's links.
        world.load = Some(10_000);
        let is_spared = |world: &World| site.iter().all(|&it| !is_waited_for(world, it));
        let took = world.wait("a suspension", ms(190), is_spared);
        println!("{nodes} nodes: {took:?}");
    }
}

/// Bug 676.
#[test]
fn a_joining_node_is_shown_as_down_while_it_is_silent() {
    let mut world = World::running(5, 4);
    let (leader, node) = (world.leader(), world.followers()[0]);
    world.crash(node);
    world.start(node);
    world.process(node).worker.health.copies_no_table = true;
    for state in [NodeState::Joining, NodeState::Down, NodeState::Joining] {
        world.process(node).paused = state == NodeState::Down;
        world.run(ms(1500));
        assert_eq!(world.map(leader).state(id(node)), state);
    }
    world.process(node).worker.health.copies_no_table = false;
    world.settle();
}
