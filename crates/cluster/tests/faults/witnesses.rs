//! How soon decisions commit between sites, where followers count for themselves.

use std::time::Duration;

use stratus_cluster::LogIndex;

use crate::world::{World, ms};

/// Puts the nodes in three sites in turn, a round trip of 20 ms apart.
pub(crate) fn spread(world: &mut World) {
    let nodes = world.machines.len();
    let pairs = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
    let far = pairs.filter(|(from, to)| from % 3 != to % 3);
    world.delays = far.map(|pair| (pair, ms(10))).collect();
}

/// For how much of a second each node has applied more than the leader, and less.
fn ahead_and_behind(world: &mut World, node: usize) -> (Duration, Duration) {
    let (leader, mut times) = (world.leader(), (ms(0), ms(0)));
    for _ in 0..1000 {
        world.run(ms(1));
        let last = |node| -> LogIndex { world.worker(node).last_decision };
        times.0 += ms((last(node) > last(leader)).into());
        times.1 += ms((last(node) < last(leader)).into());
    }
    times
}

#[test]
fn a_far_follower_learns_of_a_commit_before_the_leader_does() {
    for nodes in [3, 5, 16] {
        let mut world = World::running(nodes, 1);
        spread(&mut world);
        world.run(ms(4000));
        let far = (world.leader() + 1) % 3;
        let (ahead, behind) = ahead_and_behind(&mut world, far);
        assert!(
            ahead > 2 * behind,
            "{nodes} nodes: {ahead:?} ahead, {behind:?} behind"
        );
    }
}
