//! Placement, drains, changes of the nodes, and the flow of proposals.

use std::collections::BTreeSet;

use rand::Rng;
use stratus_cluster::{Change, LogIndex, Map, NodeId, NodeState, Refusal, SHARDS, SLOTS};

use crate::world::{World, id, ms, settings};

fn assert_even(map: &Map) {
    let active: Vec<NodeId> = map
        .in_service()
        .filter(|node| !map.nodes[node].draining)
        .collect();
    for &node in &active {
        let owned: Vec<_> = map.slots.iter().filter(|slot| slot.owner == node).collect();
        assert!(owned.len() <= SLOTS.div_ceil(active.len()));
        assert!(
            map.shards
                .iter()
                .filter(|shard| shard.owner == node)
                .count()
                <= SHARDS.div_ceil(active.len())
        );
        let standbys: BTreeSet<NodeId> = owned
            .iter()
            .flat_map(|slot| &slot.standbys)
            .map(|it| it.node)
            .collect();
        assert_eq!(standbys.len(), active.len().min(3) - 1);
        assert!(
            owned
                .iter()
                .all(|slot| slot.standbys.len() == standbys.len())
        );
    }
}

fn decisions(world: &World) -> usize {
    world
        .checker
        .generations
        .values()
        .map(|history| history.decisions.len())
        .sum()
}

#[test]
fn a_loss_and_return_moves_only_that_nodes_share() {
    let mut world = World::running(16, 1);
    let (victim, witness) = (world.followers()[0], world.leader());
    let before = world.map(witness);
    world.kill(victim);
    world.run(ms(1900));
    let after = world.map(witness);
    let lost = before
        .slots
        .iter()
        .zip(&after.slots)
        .filter(|(old, _)| old.owner == id(victim));
    assert_eq!(
        lost.map(|(_, new)| new.owner)
            .collect::<BTreeSet<_>>()
            .len(),
        2
    );
    let lost = before
        .shards
        .iter()
        .zip(&after.shards)
        .filter(|(old, _)| old.owner == id(victim));
    assert_eq!(
        lost.map(|(_, new)| new.owner)
            .collect::<BTreeSet<_>>()
            .len(),
        15
    );
    assert!(
        after.slots.iter().all(|slot| slot.joiners.is_empty()),
        "copying competes with the takeover"
    );
    world.run(ms(1500));
    assert!(
        world
            .map(witness)
            .slots
            .iter()
            .all(|slot| slot.standbys.len() >= 2)
    );
    world.settle();
    assert_even(&world.map(witness));
    world.start(victim);
    println!("back after {:?}", world.settle());
    assert_even(&world.map(witness));
    for (old, new) in before.slots.iter().zip(&world.map(witness).slots) {
        assert_eq!(
            (old.owner, old.epoch == new.epoch),
            (new.owner, old.owner != id(victim))
        );
    }
}

#[test]
fn copies_are_in_different_zones() {
    let mut world = World::new(8, 2);
    let zone = |name: &str| Some((name[1..].parse::<usize>().unwrap() / 3).to_string());
    world
        .file
        .nodes
        .iter_mut()
        .for_each(|seat| seat.zone = zone(&seat.name));
    (0..8).for_each(|node| world.start(node));
    world.settle();
    world.kill(4);
    world.settle();
    let map = world.map(0);
    for slot in &map.slots {
        assert_eq!(
            slot.copies()
                .map(|node| zone(&map.nodes[&node].name))
                .collect::<BTreeSet<_>>()
                .len(),
            3
        );
    }
}

#[test]
fn a_rolling_restart_never_needs_a_takeover() {
    for nodes in [3, 16] {
        let mut world = World::running(nodes, 3);
        for node in 0..nodes {
            world.change(node, Change::Leave).unwrap();
            let took = world.wait("the drain", ms(1500), |world| world.status(node).drained);
            assert!(
                !world.map(node).holds_anything(id(node))
                    && world.status(node).leader != Some(id(node))
            );
            world.crash(node);
            world.run(ms(20));
            world.start(node);
            let back = world.wait("its copies", ms(8000), |world| world.status(node).ready);
            println!("{nodes} nodes: drained in {took:?}, back in {back:?}");
        }
        world.settle();
        assert_even(&world.map(0));
        assert_eq!(
            (world.checker.tenures_ended, world.checker.rebirths),
            (nodes, 0)
        );
    }
}

#[test]
fn an_operators_drain_outlasts_a_restart() {
    let mut world = World::running(5, 4);
    world.change(0, Change::Drain(id(2))).unwrap();
    world.settle();
    world.start(2);
    world.run(ms(100));
    world.settle();
    assert_eq!(world.map(0).state(id(2)), NodeState::Drained);
    world.change(1, Change::Undrain(id(2))).unwrap();
    world.run(ms(10));
    world.settle();
    assert!(world.map(0).holds_anything(id(2)));
    assert_even(&world.map(0));
}

#[test]
fn a_cluster_grows_and_shrinks_without_losing_a_session() {
    let mut world = World::new(6, 5);
    world.file = settings(0..2, "two");
    (0..2).for_each(|node| world.start(node));
    world.settle();
    for size in [5, 6] {
        world.file = settings(0..size, "more");
        world.configure(0, world.file.clone()).unwrap();
        (world.alive().count()..size).for_each(|node| world.start(node));
        world.settle();
        assert_even(&world.map(0));
    }
    for first in [3, 4] {
        world.configure(5, settings(first..6, "fewer")).unwrap();
        world.wait("the removal", ms(10_000), |world| {
            world.map(5).nodes.len() == 6 - first
        });
        (0..first).for_each(|node| world.kill(node));
        world.run(ms(2000));
        world.settle();
    }
    assert!(matches!(
        world.configure(5, settings(5..6, "one")),
        Err(Refusal::Unsafe(_))
    ));
    assert_eq!(
        (world.checker.generations.len(), world.checker.rebirths),
        (1, 0)
    );
}

/// A wrong gateway in the configuration does this, and only another change can mend it.
#[test]
fn the_configuration_can_be_changed_while_most_nodes_cannot_reach_the_peers() {
    let mut world = World::running(3, 7);
    let leader = world.leader();
    for node in world.followers() {
        world.process(node).worker.health.deaf = true;
    }
    world.wait("two verdicts", ms(30_000), |world| {
        world.checker.limits == 2
    });
    assert!(matches!(
        world.configure(leader, settings(0..4, "one more")),
        Err(Refusal::Unsafe(_))
    ));
    world.configure(leader, settings(0..3, "mended")).unwrap();
}

#[test]
fn a_new_import_policy_fences_no_shard() {
    let mut world = World::running(3, 6);
    let changed = stratus_cluster::Settings {
        import_fingerprint: 1,
        vips: 5,
        ..world.file.clone()
    };
    world.configure(0, changed).unwrap();
    let map = world.map(0);
    assert!(
        map.shards
            .iter()
            .all(|shard| shard.epoch.index() < map.version.index())
    );
    assert_eq!(map.settings.import_fingerprint, 1);
}

#[test]
fn a_lone_proposal_waits_for_no_timer() {
    let mut world = World::running(16, 7);
    world.load = None;
    world.run(ms(100));
    let proposer = world.followers()[0];
    let (now, map) = (world.now, world.map(proposer));
    let before = world.worker(proposer).last_decision;
    for request in world.process(proposer).worker.tick(Some(64), false, now) {
        world.process(proposer).member.handle_request(request, now);
    }
    world.process(proposer).wake = now;
    // Four hops of at most 2 ms each.
    world.wait("the decision", ms(9), |world| {
        world
            .alive()
            .all(|node| world.worker(node).last_decision > before)
    });
    assert_eq!(world.map(proposer).version, map.version);
}

#[test]
fn a_busy_cluster_shares_messages_between_proposals() {
    let mut world = World::running(16, 8);
    let (messages, decided) = (world.messages, decisions(&world));
    world.run(ms(2000));
    let each = (world.messages - messages) / (decisions(&world) - decided);
    println!("{each} messages for each proposal");
    assert!(each < 23, "a proposal on its own takes 46");
}

#[test]
fn proposals_wait_for_a_worker_that_lags() {
    let mut world = World::running(3, 9);
    world.load = Some(200_000);
    world.process(1).worker.health.lagging = true;
    let before = decisions(&world);
    world.run(ms(1500));
    assert!((15..30).contains(&(decisions(&world) - before)));
    world.process(1).worker.health.lagging = false;
    world.run(ms(500));
    assert!(decisions(&world) - before > 70);
    assert_eq!(world.checker.tenures_ended, 0);
}

#[test]
fn a_node_that_missed_more_than_the_log_holds_copies_the_table() {
    for (absence, needs_copy) in [(500, false), (3000, true)] {
        let mut world = World::running(3, 10);
        world.load = Some(200_000);
        let node = world.followers()[0];
        world.isolate(&[node]);
        world.run(ms(absence));
        world.heal();
        world.settle();
        assert_eq!(world.worker(node).snapshot > LogIndex(0), needs_copy);
    }
}

#[test]
fn nodes_change_although_the_leader_crashes_meanwhile() {
    for seed in 0..60 {
        let mut world = World::running(6, seed);
        for listed in [2..6, 0..6] {
            world.file = settings(listed.clone(), "changed");
            world.configure(5, world.file.clone()).unwrap();
            let dead: Vec<usize> = listed
                .clone()
                .filter(|&node| world.machines[node].process.is_none())
                .collect();
            dead.into_iter().for_each(|node| world.start(node));
            let pause = ms(world.rng.random_range(0..600));
            world.run(pause);
            let victim = world
                .alive()
                .find(|&node| world.status(node).leader == Some(id(node)));
            world.start(victim.unwrap_or(4));
            world.run(ms(10));
            world.wait("the new nodes", ms(20_000), |world| {
                let map = world.worker(5).map.as_ref();
                map.is_some_and(|map| map.nodes.len() == listed.len())
            });
            (0..listed.start).for_each(|node| world.kill(node));
            world.settle();
        }
        assert_eq!(
            (world.checker.generations.len(), world.checker.rebirths),
            (1, 0)
        );
    }
}
