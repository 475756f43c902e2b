//! A node that has proved itself current has all that any node had when it was asked to.

use rand::Rng;
use stratus_cluster::{Change, Lane};

use crate::world::{World, ms};

#[test]
fn no_read_index_is_given_for_a_state_that_was_old_when_it_was_asked_for() {
    let (mut given, mut refused) = (0, 0);
    for seed in 0..24 {
        let nodes = [3, 5, 4][seed as usize % 3];
        let mut world = World::running(nodes, seed);
        world.load = Some(100);
        // Between sites, followers know of commits before the leader does.
        if seed % 2 == 1 {
            crate::witnesses::spread(&mut world);
        }
        let mut asked = Vec::new();
        for _ in 0..25 {
            let node = world.rng.random_range(0..nodes);
            match world.rng.random_range(0..8) {
                0 | 1 => world.process(node).paused = true,
                2 => world.isolate(&[node]),
                3 => world.isolate(&[node, (node + 1) % nodes]),
                4 => world.heal(),
                5 => (0..nodes).for_each(|it| world.process(it).paused = false),
                _ => {
                    world.heal();
                    (0..nodes).for_each(|it| world.process(it).paused = false);
                }
            }
            for moment in 0..world.rng.random_range(1..400) {
                if moment % 40 == 0 {
                    let state = |it| {
                        let status = world.status(it);
                        Some((status.map?.generation, status.last_decision))
                    };
                    let states = Vec::from_iter((0..nodes).filter_map(state));
                    asked.extend(
                        (0..nodes).map(|it| (it, world.begin_read_index(it), states.clone())),
                    );
                }
                world.run(ms(1));
                asked.retain(|(node, ticket, states)| {
                    let Some(result) = world.process(*node).done.remove(ticket) else {
                        return true;
                    };
                    *[&mut refused, &mut given][usize::from(result.is_ok())] += 1;
                    let status = world.status(*node);
                    let generation = status.map.map(|it| it.generation);
                    let is_later =
                        |&(of, index)| Some(of) == generation && index > status.last_decision;
                    assert!(
                        result.is_err() || !states.iter().any(is_later),
                        "seed {seed}"
                    );
                    false
                });
            }
        }
    }
    assert!(given > 2000 && refused > 200, "{given} {refused}");
}

#[test]
fn a_read_index_waits_out_a_change_of_leader() {
    let mut world = World::running(3, 1);
    let node = world.followers()[1];
    world.kill(world.leader());
    assert!(world.proves(node));
}

#[test]
fn heartbeats_without_a_connection_for_the_log_are_no_election_and_let_a_node_leave() {
    let mut world = World::running(3, 3);
    let (leader, node) = (world.leader(), world.followers()[0]);
    (world.black_hole, world.deaf_to_log) = (Some(node), Some(node));
    // With only one of them closed, the leader may blame its own link and hand the lead to the other.
    for other in [leader, world.followers()[1]] {
        world.report_closed(node, other, Lane::Log);
    }
    world.run(ms(6000));
    let status = world.status(node);
    assert!(!status.has_majority && !status.is_electing && !world.proves(node));
    world.submit(node, Change::Leave);
    world.wait("its release", ms(3000), |world| world.status(node).drained);
}

#[test]
fn the_leader_vouches_for_a_node_that_reaches_no_quorum_itself() {
    let mut world = World::running(4, 4);
    let [one, other, dead] = world.followers()[..] else {
        unreachable!()
    };
    world.kill(dead);
    world.run(ms(3000));
    world.cut(one, other);
    world.cut(other, one);
    world.run(ms(8000));
    let serving = Vec::from_iter(world.alive().filter(|&it| world.has_lease(it)));
    assert!(serving.len() > 1 && serving.into_iter().all(|it| world.proves(it)));
}
