//! Dead and half-dead nodes are taken out of service quickly, and busy ones are not.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use stratus_cluster::Timing;

use crate::worker::Health;
use crate::world::{World, id, ms};

fn is_out(world: &World, node: usize) -> bool {
    world
        .alive()
        .filter(|&other| other != node)
        .all(|other| world.map(other).tenure(id(node)).is_none())
}

/// How long until all have applied the entries that take these nodes out. No lease may lapse.
fn time_to_take_out(world: &mut World, nodes: &[usize], limit: Duration) -> Duration {
    let healthy: Vec<usize> = world.alive().filter(|node| !nodes.contains(node)).collect();
    let leases_hold = |world: &World| assert!(healthy.iter().all(|&node| world.has_lease(node)));
    let took = world.wait("the down entry", limit, |world| {
        leases_hold(world);
        healthy.iter().all(|&node| {
            nodes
                .iter()
                .all(|&out| world.map(node).tenure(id(out)).is_none())
        })
    });
    for _ in 0..150 {
        world.run(ms(10));
        leases_hold(world);
    }
    assert_eq!(world.checker.tenures_ended, nodes.len());
    took
}

fn sweep(name: &str, limit: Duration, fault: impl Fn(&mut World) -> Vec<usize>) {
    let run = |seed| {
        let mut world = World::running(16, seed);
        world.run(Duration::from_micros(500_000 + seed * 1_371));
        let nodes = fault(&mut world);
        let took = time_to_take_out(&mut world, &nodes, limit);
        assert_eq!(world.checker.rebirths, 0);
        took
    };
    let mut times: Vec<Duration> = (0..20).map(run).collect();
    times.sort();
    println!("{name}: median {:?}, most {:?}", times[10], times[19]);
}

fn kill(world: &mut World, nodes: &[usize]) -> Vec<usize> {
    nodes.iter().for_each(|&node| world.kill(node));
    nodes.to_vec()
}

#[test]
fn a_silent_follower_is_out_within_280_ms() {
    sweep("silent follower", ms(280), |world| {
        kill(world, &[world.followers()[3]])
    });
}

#[test]
fn a_silent_leader_is_out_within_280_ms() {
    sweep("silent leader", ms(280), |world| {
        kill(world, &[world.leader()])
    });
}

#[test]
fn the_only_heir_that_reaches_a_majority_does_not_defer_for_ever() {
    for (one, other) in [(0, 1), (0, 2), (1, 2)] {
        let mut world = World::running(4, 1);
        // With a shorter log than one of its voters, Raft would not let it win at all.
        world.load = None;
        world.run(ms(300));
        let (leader, followers) = (world.leader(), world.followers());
        world.kill(leader);
        world.cut(followers[one], followers[other]);
        world.cut(followers[other], followers[one]);
        let hub = followers[3 - one - other];
        world.wait("a new leader", ms(1000), |world| {
            world.status(hub).leader == Some(id(hub))
        });
    }
}

#[test]
fn a_successor_with_a_short_log_costs_no_second_election() {
    sweep("short log", ms(280), |world| {
        let (leader, successor) = (
            world.leader(),
            world
                .followers()
                .into_iter()
                .min_by_key(|&node| id(node))
                .unwrap(),
        );
        world.cut(leader, successor);
        world.run(ms(30));
        kill(world, &[leader])
    });
}

#[test]
fn a_crashed_leader_is_out_within_30_ms() {
    sweep("crashed leader", ms(30), |world| {
        let leader = world.leader();
        world.crash(leader);
        vec![leader]
    });
}

#[test]
fn the_leader_and_its_successor_may_die_together() {
    sweep("leader and successor", ms(700), |world| {
        let successor = world
            .followers()
            .into_iter()
            .min_by_key(|&node| id(node))
            .unwrap();
        kill(world, &[world.leader(), successor])
    });
}

#[test]
fn an_owner_and_its_standby_may_die_together() {
    sweep("owner and standby", ms(450), |world| {
        let first = (world.leader() + 1) % 16;
        kill(world, &[first, (first + 1) % 16])
    });
}

#[test]
fn an_election_is_not_taken_for_the_loss_of_the_majority() {
    let mut world = World::running(5, 1);
    let survivors = world.followers();
    world.kill(world.leader());
    let mut has_seen_it = false;
    for _ in 0..500 {
        world.run(ms(1));
        for status in survivors.iter().map(|&node| world.status(node)) {
            assert_ne!(status.has_majority, status.is_electing);
            has_seen_it |= status.is_electing;
        }
    }
    assert!(has_seen_it);

    survivors[1..].iter().for_each(|&node| world.kill(node));
    world.run(ms(2000));
    let status = world.status(survivors[0]);
    assert!(!status.has_majority && !status.is_electing);
}

#[test]
fn a_leader_that_cannot_hear_is_replaced() {
    let mut world = World::running(5, 1);
    let leader = world.leader();
    world
        .followers()
        .into_iter()
        .for_each(|node| world.cut(node, leader));
    world.wait("a new leader", ms(1200), |world| is_out(world, leader));
    assert_eq!(world.checker.tenures_ended, 1);
}

#[test]
fn a_leader_whose_heartbeats_arrive_but_not_its_log_is_replaced() {
    for (nodes, seed) in [3, 5, 16]
        .into_iter()
        .flat_map(|n| (0..4).map(move |s| (n, s)))
    {
        let mut world = World::running(nodes, seed);
        let (leader, followers) = (world.leader(), world.followers());
        world.black_hole = Some(leader);
        world.run(ms(100));
        let stuck_at = world.worker(followers[0]).last_decision;
        world.wait("new decisions", ms(5500), |world| {
            world.worker(followers[0]).last_decision > stuck_at
        });
        assert!(followers.iter().all(|&node| world.has_lease(node)));
    }
}

#[test]
fn a_gateway_that_nobody_hears_is_no_evidence() {
    let mut world = World::running(5, 2);
    let mut nodes = world.followers();
    nodes.push(world.leader());
    for deaf in [true, false] {
        for &node in &nodes {
            world.process(node).worker.health.deaf = deaf;
            world.run(ms(35));
        }
        world.run(ms(15_000));
    }
    assert_eq!((world.checker.tenures_ended, world.checker.limits), (0, 0));
}

#[test]
fn half_dead_nodes_leave_service_and_return() {
    type Sickness = fn(&mut Health);
    let cases: [(Sickness, u64); 2] = [
        (|health| health.stuck = true, 1200),
        (|health| health.lagging = true, 2200),
    ];
    for (sicken, limit) in cases {
        for is_leader in [false, true] {
            let mut world = World::running(5, 2);
            let node = if is_leader {
                world.leader()
            } else {
                world.followers()[0]
            };
            sicken(&mut world.process(node).worker.health);
            time_to_take_out(&mut world, &[node], ms(limit));
            world.run(ms(3000));
            assert!(is_out(&world, node) && !world.has_lease(node));
            world.process(node).worker.health = Default::default();
            world.settle();
            assert_eq!(
                (world.checker.tenures_ended, world.checker.rebirths),
                (1, 0)
            );
        }
    }
}

#[test]
fn one_end_of_a_cut_link_stays_out_until_the_heal() {
    for one_way in [false, true] {
        let mut world = World::running(5, 3);
        let (a, b) = (world.followers()[0], world.followers()[2]);
        world.cut(a, b);
        if !one_way {
            world.cut(b, a);
        }
        world.wait("one end", ms(700), |world| {
            is_out(world, a) || is_out(world, b)
        });
        world.run(ms(20_000));
        assert!(is_out(&world, a) != is_out(&world, b));
        assert_eq!(world.checker.tenures_ended, 1);
        world.heal();
        world.settle();
    }
}

#[test]
fn an_owner_that_blames_both_standbys_is_moved_ever_less_often() {
    let mut world = World::running(5, 4);
    world.process(1).worker.health.waiting_for = vec![id(2), id(3)];
    world.wait("the owner", ms(1200), |world| is_out(world, 1));
    world.run(ms(60_000));
    assert!(
        world.checker.tenures_ended <= 8,
        "{} verdicts",
        world.checker.tenures_ended
    );
    let first = world
        .checker
        .generations
        .values()
        .flat_map(|history| history.maps.values())
        .nth(1)
        .unwrap();
    assert!(
        [0, 2, 3, 4]
            .iter()
            .all(|&node| world.map(0).tenure(id(node)) == first.0.tenure(id(node)))
    );
}

#[test]
fn a_starved_cluster_keeps_its_nodes() {
    for seed in 0..5 {
        let mut world = World::running(16, seed);
        for starvation in [20, 60, 120, 200] {
            world.starvation = ms(starvation);
            world.run(ms(10_000));
        }
        assert_eq!(world.checker.tenures_ended, 0);
    }
}

/// As in the lab's `starved`: without warning, each of the first `nodes` runs for a tenth of the time.
pub(crate) fn throttle(world: &mut World, nodes: usize, millis: u64) {
    throttle_to(10, world, &mut vec![(0, 0); nodes], 0..millis);
}

/// Each runs for one part in so many `parts`. Its next turn is kept, so a later call can go on.
fn throttle_to(parts: u64, world: &mut World, turns: &mut [(u64, u64)], millis: Range<u64>) {
    for now in millis {
        for (node, (wakes, stops)) in turns.iter_mut().enumerate() {
            if now == *stops {
                let turn = world.rng.random_range(2..30);
                (*wakes, *stops) = (now + (parts - 1) * turn, now + parts * turn);
            }
            if let Some(process) = &mut world.machines[node].process {
                process.paused = now < *wakes;
            }
        }
        world.run(ms(1));
    }
}

#[test]
fn a_cluster_that_is_suddenly_throttled_keeps_its_nodes() {
    let deposes = |&seed: &u64| {
        let nodes = [3, 5, 5, 16][seed as usize % 4];
        let mut world = World::running(nodes, seed);
        world.run(ms(200 + seed));
        throttle(&mut world, nodes, 5000);
        world.checker.tenures_ended > 0
    };
    assert_eq!((0..200).filter(deposes).collect::<Vec<_>>(), [0; 0]);
}

/// The others run well enough to complain of them.
#[test]
fn a_cluster_in_which_most_nodes_are_throttled_keeps_its_nodes() {
    let deposes = |&seed: &u64| {
        let (most, nodes) = [(5, 7), (4, 7), (3, 5), (4, 5), (6, 9), (9, 16)][seed as usize % 6];
        let mut world = World::running(nodes, seed);
        world.run(ms(200 + seed));
        throttle(&mut world, most, 20_000);
        world.checker.tenures_ended > 0
    };
    assert_eq!((0..62).filter(deposes).collect::<Vec<_>>(), [0; 0]);
}

/// Its lease has long ended, and no other node has its sessions.
#[test]
fn a_deaf_node_among_throttled_ones_is_out_as_soon_as_a_dead_one() {
    for seed in 0..6 {
        let mut world = World::running(5, seed);
        throttle(&mut world, 4, 3000);
        (0..4).for_each(|from| world.cut(from, 4));
        throttle(&mut world, 4, 7000);
        assert_eq!(world.map(0).tenure(id(4)), None, "seed {seed}");
        assert_eq!(world.checker.tenures_ended, 1);
    }
}

/// Beside the 0.8 s of silence, this leaves 1.2 s to commit the removal.
#[test]
fn a_dead_node_among_throttled_ones_is_taken_for_dead_after_800_ms() {
    let mut world = World::running(5, 0);
    throttle(&mut world, 4, 3000);
    world.kill(4);
    throttle(&mut world, 4, 2000);
    assert!(world.checker.tenures_ended > 0, "it is still in service");
}

/// Strikes one of five nodes that all run for one part in `parts`. It must be out within `millis`.
fn strike_among_throttled(parts: u64, seed: u64, millis: u64, strike: fn(&mut World) -> usize) {
    let mut world = World::running(5, seed);
    world.load = None;
    let mut turns = [(0, 0); 5];
    throttle_to(parts, &mut world, &mut turns, 0..3000);
    let node = strike(&mut world);
    throttle_to(parts, &mut world, &mut turns, 3000..3000 + millis);
    let is_out = (world.alive()).any(|other| world.map(other).tenure(id(node)).is_none());
    assert!(is_out, "it is still in service, with seed {seed}");
    assert_eq!(world.checker.tenures_ended, 1, "seed {seed}");
}

fn deafen(world: &mut World, node: usize) -> usize {
    (0..5).for_each(|from| world.cut(from, node));
    node
}

#[test]
fn a_deaf_node_among_throttled_ones_is_out_within_2500_ms() {
    for seed in 0..20 {
        strike_among_throttled(10, seed, 2500, |world| deafen(world, world.followers()[0]));
    }
}

/// This leaves time for a split vote, after which the next term must not be seconds away either.
#[test]
fn a_dead_leader_among_throttled_nodes_is_out_within_4_s() {
    for seed in 0..300 {
        strike_among_throttled(10, seed, 4000, |world| kill(world, &[world.leader()])[0]);
    }
}

/// A follower hears another only in hellos, so the last of those may be older than the silence.
#[test]
fn a_new_leader_gives_a_follower_all_of_a_long_dead_after() {
    let is_taken_out = |&seed: &u64| {
        let mut world = World::new(5, seed);
        world.file.timing = Timing::new(20, 800);
        (0..5).for_each(|node| world.start(node));
        world.settle();
        world.run(ms(11_000 + 20 * seed));
        let (leader, node) = (world.leader(), world.followers()[seed as usize % 4]);
        let tenure = world.map(node).tenure(id(node));
        world.isolate(&[node]);
        world.crash(leader);
        world.run(ms(700));
        world.mend();
        world.run(ms(3000));
        world.map(node).tenure(id(node)) != tenure
    };
    assert_eq!((0..20).filter(is_taken_out).collect::<Vec<_>>(), [0; 0]);
}

/// Bug 170. With so long a `dead_after`, the links between followers have carried about ten datagrams.
#[test]
fn one_short_outage_of_new_links_does_not_pass_for_loss() {
    for seed in 20..30 {
        let mut world = World::new(7, seed);
        world.file.timing = Timing::new(20, 800);
        (0..7).for_each(|node| world.start(node));
        world.settle();
        world.load = None;
        world.run(ms(3000 + 37 * seed));
        let (leader, node) = (world.leader(), world.followers()[seed as usize % 4]);
        let tenure = world.map(node).tenure(id(node));
        world.isolate(&[node]);
        world.crash(leader);
        world.run(ms(650));
        world.mend();
        world.run(ms(3000));
        assert_eq!(world.map(node).tenure(id(node)), tenure, "seed {seed}");
    }
}

/// Bug 136. Beside the 1.6 s after which a leader steps down, this leaves 3.4 s to replace it.
#[test]
fn a_deaf_leader_among_throttled_nodes_is_out_within_5_s() {
    for seed in 0..20 {
        strike_among_throttled(10, seed, 5000, |world| deafen(world, world.leader()));
    }
}

/// Bug 136. Beside the 0.8 s of silence, this leaves 4.2 s to commit the removal.
#[test]
fn a_dead_node_among_ones_that_pause_for_half_a_second_is_out_within_5_s() {
    for seed in 0..20 {
        strike_among_throttled(20, seed, 5000, |world| {
            kill(world, &[world.followers()[0]])[0]
        });
    }
}

/// What is left of bug 136: a silence must be three times the longest pause.
#[test]
#[should_panic = "it is still in service"]
fn a_dead_node_among_ones_that_pause_for_a_second_is_taken_for_dead_after_800_ms() {
    strike_among_throttled(35, 0, 3000, |world| kill(world, &[world.followers()[0]])[0]);
}

#[test]
fn the_slowest_node_is_taken_out_only_if_the_others_keep_up() {
    for (others_delay, is_out) in [(0, true), (500, false)] {
        let mut world = World::running(5, 3);
        let slow = world.followers()[0];
        for step in 1..=30 {
            (0..5).for_each(|node| world.process(node).worker.health.delay = ms(others_delay));
            world.process(slow).worker.health.delay = ms(100 * step);
            world.run(ms(200));
        }
        world.run(ms(20_000));
        assert_eq!(world.checker.tenures_ended, usize::from(is_out));
        world.process(slow).worker.health.lagging = true;
        world.run(ms(2300));
        assert_eq!(world.checker.tenures_ended, 1);
    }
}

#[test]
fn a_pause_of_everybody_deposes_nobody() {
    let mut world = World::running(16, 5);
    let leader = world.leader();
    (0..16).for_each(|node| world.process(node).paused = true);
    world.run(ms(20_000));
    for node in (leader..16).chain(0..leader) {
        world.process(node).paused = false;
        world.run(ms(10));
    }
    world.settle();
    assert_eq!((world.checker.tenures_ended, world.leader()), (0, leader));
}

#[test]
fn a_pause_costs_no_session() {
    for pause in [100, 300, 3000, 30_000] {
        for is_leader in [false, true] {
            let mut world = World::running(3, pause);
            let node = if is_leader {
                world.leader()
            } else {
                world.followers()[0]
            };
            world.process(node).paused = true;
            world.run(ms(pause));
            world.process(node).paused = false;
            world.run(ms(50));
            assert!(
                pause < 3000 || !world.has_lease(node),
                "a lease from before the pause"
            );
            world.settle();
            assert_eq!(
                (world.checker.tenures_ended, world.checker.rebirths),
                (usize::from(pause > 100), 0)
            );
        }
    }
}

#[test]
fn a_minority_is_silent_within_two_seconds() {
    for size in [1, 7, 8] {
        for with_leader in [false, true] {
            let mut world = World::running(16, size as u64);
            let mut side = world.followers()[..size].to_vec();
            if with_leader {
                side[0] = world.leader();
            }
            world.isolate(&side);
            world.run(ms(1700));
            for _ in 0..120 {
                for node in 0..16 {
                    assert_eq!(world.has_lease(node), size < 8 && !side.contains(&node));
                }
                world.run(ms(100));
            }
            world.heal();
            world.settle();
            assert_eq!(world.checker.generations.len(), 1);
        }
    }
}

#[test]
fn a_death_in_an_idle_cluster_is_found_within_200_ms() {
    for (seed, is_leader) in (0..10).zip([false, true].into_iter().cycle()) {
        let mut world = World::running(5, seed);
        world.load = None;
        world.run(ms(15_000 + 11 * seed));
        assert_eq!(world.checker.tenures_ended, 0);
        let node = if is_leader {
            world.leader()
        } else {
            world.followers()[0]
        };
        let victims = kill(&mut world, &[node]);
        time_to_take_out(&mut world, &victims, ms(200));
    }
}

#[test]
fn decisions_flow_again_within_80_ms_of_a_busy_leaders_death() {
    let run = |seed| {
        let mut world = World::running(16, seed);
        world.run(Duration::from_micros(500_000 + seed * 1_371));
        world.kill(world.leader());
        world.run(ms(10));
        let witness = world.alive().next().unwrap();
        // The new leader may first commit what the old one left behind.
        let newest = world.alive().map(|node| world.worker(node).last_decision);
        let beyond = newest.max().unwrap().0 + 16;
        ms(10)
            + world.wait("new decisions", ms(70), |world| {
                world.worker(witness).last_decision.0 > beyond
            })
    };
    let mut times: Vec<Duration> = (0..20).map(run).collect();
    times.sort();
    println!("median {:?}, most {:?}", times[10], times[19]);
}

#[test]
fn a_leader_that_stalls_stays_in_service_and_the_third_is_given_more_time() {
    let mut world = World::running(5, 8);
    for is_replaced in [true, true, false] {
        world.run(ms(15_000));
        let leader = world.leader();
        world.process(leader).paused = true;
        world.run(ms(100));
        world.process(leader).paused = false;
        world.run(ms(100));
        assert_eq!(world.leader() != leader, is_replaced);
    }
    assert_eq!(world.checker.tenures_ended, 0);
}

#[test]
fn an_idle_cluster_says_only_heartbeats_and_hellos_and_finds_a_cut_link() {
    let mut world = World::running(16, 9);
    world.load = None;
    world.run(ms(12_000));
    let before = world.messages;
    for _ in 0..6000 {
        world.run(ms(1));
        assert!(world.alive().all(|node| world.status(node).settled));
    }
    let each_second = (world.messages - before) / 6;
    // 50 heartbeats and answers for each follower, and 12.5 hellos for each pair of nodes.
    assert!(
        each_second <= 2 * 15 * 50 + 16 * 15 * 25 / 2,
        "{each_second} messages a second"
    );
    let (a, b) = (world.followers()[0], world.followers()[2]);
    world.cut(a, b);
    world.wait("one end", ms(700), |world| {
        is_out(world, a) || is_out(world, b)
    });
}
