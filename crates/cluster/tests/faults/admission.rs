//! Only members are listened to, and a member that has missed a change still finds the others.

use crate::world::{World, id, ms, settings};

#[test]
fn a_removed_node_learns_nothing_that_came_after_it_left() {
    let mut world = World::running(4, 1);
    world.configure(0, settings(0..3, "without it")).unwrap();
    world.wait("it to leave", ms(20_000), |world| {
        (0..3).all(|node| !world.map(node).nodes.contains_key(&id(3)))
    });
    world.kill(3);
    world.settle();
    world
        .configure(0, settings(0..3, "a new password"))
        .unwrap();
    for disk in [world.machines[3].disk.clone(), None] {
        world.machines[3].disk = disk;
        world.start(3);
        world.run(ms(5000));
        assert_ne!(world.status(3).settings.text, "a new password");
    }
}

#[test]
fn a_node_that_was_cut_off_while_others_were_added_follows_one_of_them() {
    for seed in 0..8 {
        let mut world = World::new(5, seed);
        world.file = settings(0..3, "three");
        (0..3).for_each(|node| world.start(node));
        world.settle();
        let (away, stays) = (world.followers()[0], world.followers()[1]);
        let leader = world.leader();
        world.isolate(&[away]);
        for added in [3, 4] {
            world.file = settings(0..=added, "more");
            world.start(added);
            world.configure(leader, world.file.clone()).unwrap();
            world.wait("it to join", ms(20_000), |world| world.status(added).ready);
        }
        // The one that stays misses the last entries, so only a newcomer can lead.
        world.cut(leader, stays);
        world.run(ms(100));
        world.kill(leader);
        world.run(ms(3000));
        assert!(world.leader() >= 3);
        world.heal();
        world.settle();
    }
}

/// A record with this cluster's id and a higher rank, in which n3 is a member.
fn forged_record() -> Option<bytes::Bytes> {
    let mut world = World::running(7, 2);
    for nodes in [6, 5, 4] {
        world.configure(0, settings(0..nodes, "forged")).unwrap();
    }
    world.machines[3].disk.clone()
}

/// Bug 106. A node with an empty disk cannot tell the forgery, but must not pass it on.
#[test]
fn a_removed_node_gives_no_record_to_nodes_that_have_saved_its_removal() {
    for is_empty in [false, true] {
        let mut world = World::running(4, 1);
        world.configure(0, settings(0..3, "true")).unwrap();
        world.run(ms(10_000));
        (0..4).for_each(|node| world.kill(node));
        world.machines[3].disk = forged_record();
        world.machines[0].disk.take_if(|_| is_empty);
        for nodes in [[0, 3], [1, 2]] {
            nodes.into_iter().for_each(|node| world.start(node));
            world.run(ms(10_000));
        }
        assert!((1..3).all(|node| world.status(node).settings.text == "true"));
        if is_empty {
            assert!(world.status(1).waiting.unwrap().contains("forged"));
            world.kill(3);
            world.start(0);
            world.run(ms(10_000));
        }
        assert!((0..3).all(|it| world.has_lease(it) && world.map(it).settings.text == "true"));
    }
}

/// A known issue: see journal/secret-after-removal.md.
#[test]
#[should_panic = "bug 106"]
fn a_removed_node_gives_no_record_to_an_empty_disk() {
    let mut world = World::running(4, 1);
    world.configure(0, settings(0..3, "true")).unwrap();
    world.run(ms(10_000));
    (0..4).for_each(|node| world.kill(node));
    (world.machines[0].disk, world.machines[3].disk) = (None, forged_record());
    [0, 3].into_iter().for_each(|node| world.start(node));
    world.run(ms(10_000));
    assert_ne!(world.status(0).settings.text, "forged", "bug 106");
}
