//! A refused call is evidence of a cluster, and only a descendant replaces a saved record.
//!
//! The checker fails a run in which two generations hold leases at once.

use stratus_cluster::{Change, DiskFile, RETRY_AFTER, Refusal, Standing};

use crate::said;
use crate::world::{World, id, ms, settings};

/// A cluster of the first machines, where calls take as long to come as they may.
fn cluster_of(nodes: usize, machines: usize) -> World {
    let mut world = World::new(machines, 1);
    (world.call_delay, world.file) = (RETRY_AFTER, settings(0..nodes, "first"));
    (0..nodes).for_each(|node| world.start(node));
    world.settle();
    world.run(ms(300));
    world
}

/// Changes the list, starts the nodes that are new, and stops those that have left.
fn change_to(world: &mut World, list: &[usize]) {
    let running = Vec::from_iter(world.alive());
    let asked = *list.iter().find(|it| running.contains(it)).unwrap();
    world.file = settings(list.iter().copied(), "later");
    world.configure(asked, world.file.clone()).unwrap();
    let new = list.iter().filter(|it| !running.contains(it));
    new.for_each(|&node| world.start(node));
    world.wait("the change", ms(20_000), |it| {
        it.map(asked).nodes.len() == list.len()
    });
    for node in running.into_iter().filter(|it| !list.contains(it)) {
        world.kill(node);
        world.former.push(node);
    }
    world.settle();
    world.run(ms(500));
}

fn has_one_generation_after_a_while(world: &mut World) -> bool {
    world.run(ms(15_000));
    world.checker.generations.len() == 1
}

#[test]
fn nodes_that_are_started_before_they_are_added_wait_although_the_cluster_reboots() {
    let mut world = cluster_of(3, 8);
    world.file = settings(0..8, "eight");
    let said = said::during(|| {
        (3..8).for_each(|node| world.start(node));
        assert!(has_one_generation_after_a_while(&mut world));
    });
    assert!(said.contains("add this node to it"));
    (0..3).for_each(|node| world.kill(node));
    assert!(has_one_generation_after_a_while(&mut world));
    (0..3).for_each(|node| world.start(node));
    world.wait("the cluster", ms(5000), |it| it.status(0).ready);
    for size in [5, 8] {
        world.configure(0, settings(0..size, "more")).unwrap();
        world.wait("them to join", ms(20_000), |it| {
            (0..size).all(|node| it.status(node).ready)
        });
    }
}

#[test]
fn nodes_with_old_or_empty_disks_heed_the_members_that_call_them() {
    for (is_empty, has_majority) in [(false, true), (true, true), (false, false)] {
        let mut world = cluster_of(3, 7);
        let images = Vec::from_iter(world.machines.iter().map(|it| it.disk.clone()));
        change_to(&mut world, &[0, 1, 2, 3, 4]);
        change_to(&mut world, &[0, 1, 2, 3, 4, 5, 6]);
        world.file = settings(0..3, "first");
        for node in (0..3).chain((!has_majority).then_some(3)) {
            world.kill(node);
            world.run(ms(3000));
        }
        for (node, image) in images.into_iter().enumerate().take(3) {
            world.machines[node].disk = image.filter(|_| !is_empty);
            world.start(node);
        }
        assert!(has_one_generation_after_a_while(&mut world));
    }
}

#[test]
fn also_if_their_ports_come_up_late() {
    for late_ms in (5000..6000).step_by(250) {
        let mut world = cluster_of(2, 5);
        change_to(&mut world, &[0, 1, 2, 3]);
        change_to(&mut world, &[0, 1, 2, 3, 4]);
        world.file = settings(0..2, "first");
        for node in 0..2 {
            world.isolate(&[node]);
            world.machines[node].disk = None;
            world.start(node);
        }
        world.run(ms(late_ms));
        world.mend();
        assert!(has_one_generation_after_a_while(&mut world));
    }
}

#[test]
fn former_nodes_that_are_wiped_heed_them_too() {
    let mut world = cluster_of(2, 4);
    for list in [&[0, 1, 2, 3][..], &[1, 2, 3], &[2, 3]] {
        change_to(&mut world, list);
    }
    world.file = settings(0..2, "first");
    for node in 0..2 {
        world.machines[node].disk = None;
        world.start(node);
    }
    assert!(has_one_generation_after_a_while(&mut world));
}

#[test]
fn and_so_do_machines_whose_names_have_passed_to_members_that_wait() {
    let mut members = cluster_of(3, 3);
    members.start(1);
    let asked = Standing::unknown().challenge;
    let (notice, _) = (members.process(1).member.standing(id(0), asked)).for_former_address();
    let mut old = World::new(3, 2);
    old.call_delay = RETRY_AFTER;
    (0..3).for_each(|node| old.start(node));
    for _ in 0..15 {
        let now = old.now;
        old.process(0).member.handle_standing(id(1), notice, now);
        old.run(RETRY_AFTER);
    }
    assert!(old.checker.generations.is_empty());
    // A member at its old address is told the same, and forms the cluster with the one who tells it.
    members.machines[0].disk = None;
    [0, 2].into_iter().for_each(|node| members.start(node));
    let is_formed = (0..15).any(|_| {
        let now = members.now;
        (members.process(0).member).handle_standing(id(1), notice, now);
        members.run(RETRY_AFTER);
        members.status(0).ready
    });
    assert!(is_formed);
}

#[test]
fn so_does_one_that_was_once_alone_and_has_begun_to_serve() {
    let serving =
        (cluster_of(3, 3).process(1).member).standing(id(9), Standing::unknown().challenge);
    let mut world = cluster_of(1, 1);
    assert!(serves_despite(&mut world, Standing::unknown()));
    assert!(!serves_despite(&mut world, serving));
}

/// Whether the first node serves at any time while a stranger keeps saying that to all.
fn serves_despite(world: &mut World, word: Standing) -> bool {
    (0..10).any(|_| {
        let now = world.now;
        for node in Vec::from_iter(world.alive()) {
            (world.process(node).member).handle_standing(id(9), word, now);
        }
        world.run(RETRY_AFTER);
        world.status(0).ready
    })
}

#[test]
fn empty_disks_found_nothing_while_a_stranger_of_another_release_calls() {
    for nodes in [1, 2] {
        let mut world = World::new(nodes, 1);
        (0..nodes).for_each(|node| world.start(node));
        assert!(!serves_despite(&mut world, Standing::unknown()));
    }
}

#[test]
fn one_disk_from_before_a_fresh_start_outranks_none_from_after_it() {
    let mut world = cluster_of(5, 5);
    for text in ["a", "b", "c", "d", "e", "f"] {
        world.configure(0, settings(0..5, text)).unwrap();
    }
    for is_lost in [true, false] {
        (0..5).for_each(|node| world.kill(node));
        world.run(ms(3000));
        for node in 0..5 - usize::from(is_lost) {
            world.machines[node].disk.take_if(|_| is_lost);
            world.start(node);
        }
        world.wait("the cluster", ms(20_000), |it| it.status(0).ready);
        if is_lost {
            world.configure(0, settings(0..5, "confirmed")).unwrap();
        }
    }
    assert_eq!(world.map(0).settings.text, "confirmed");
}

#[test]
fn no_change_removes_as_many_nodes_as_could_found_a_cluster() {
    let mut world = cluster_of(7, 7);
    let refusal = world.configure(0, settings(0..2, "two"));
    assert!(matches!(refusal, Err(Refusal::Unsafe(it)) if it.contains("smaller steps")));
    change_to(&mut world, &[0, 1, 2]);
}

#[test]
fn the_disks_of_nodes_that_leave_confirm_no_change() {
    for (is_tried_first, refusal) in [(true, Refusal::CannotSave), (false, Refusal::NotSaved)] {
        let mut world = cluster_of(5, 5);
        (0..2).for_each(|node| world.machines[node].disk_full = true);
        if is_tried_first {
            world.change(0, Change::CheckDisks).unwrap();
        }
        assert_eq!(world.configure(0, settings(0..2, "two")), Err(refusal));
    }
}

#[test]
fn but_they_still_count_if_they_are_gone_before_the_others_have_saved() {
    for seed in 0..20 {
        let mut world = World::new(5, seed);
        (0..5).for_each(|node| world.start(node));
        world.settle();
        world.run(ms(300));
        world.machines[1].disk_full = true;
        let change = Change::Configure {
            settings: settings(0..2, "two"),
            replaces_version: world.map(0).settings_version,
        };
        let ticket = world.submit(0, change);
        world.run(ms(1500));
        world.machines[1].disk_full = false;
        world.run(ms(6000));
        assert_eq!(world.process(0).done[&ticket], Ok(()), "seed {seed}");
    }
}

#[test]
fn a_bad_disk_whose_file_names_only_former_nodes_keeps_no_cluster_down() {
    for all_restart in [true, false] {
        let mut world = cluster_of(3, 5);
        for list in [&[0, 1, 2, 3][..], &[0, 2, 3], &[0, 2, 3, 4], &[0, 3, 4]] {
            change_to(&mut world, list);
        }
        let old = world.map(3).generation;
        (3..4 + usize::from(all_restart)).for_each(|node| world.start(node));
        (world.file, world.machines[0].disk) = (settings(0..3, "first"), None);
        let said = said::during(|| {
            world.start(0);
            world.run(ms(8000));
        });
        assert!(world.has_lease(3) && world.has_lease(4) && world.map(3).generation != old);
        assert_eq!(world.map(3).settings.text, "later");
        assert!(said.contains("give it their file"));
    }
}

#[test]
fn a_removed_node_that_serves_keeps_no_cluster_from_forming() {
    let mut world = cluster_of(4, 4);
    let image = world.machines[3].disk.clone();
    change_to(&mut world, &[0, 1, 2]);
    (0..3).for_each(|node| world.kill(node));
    world.machines[3].disk = image;
    world.start(3);
    let (now, gone) = (world.now, [0, 1, 2].map(id).into());
    world.process(3).member.abandon(gone, now).unwrap();
    world.settle();
    world.machines[0].disk = None;
    (0..3).for_each(|node| world.start(node));
    world.checker.allows_rivals = true;
    world.wait("a cluster", ms(5000), |it| it.status(0).ready);
    assert_eq!(world.map(0).settings.text, "later");
}

#[test]
fn a_survivor_keeps_its_record_if_new_machines_have_founded_without_it() {
    for changes in [0, 5] {
        let mut world = cluster_of(5, 5);
        world.configure(0, settings(0..5, "confirmed")).unwrap();
        world.run(ms(300));
        (0..5).for_each(|node| world.kill(node));
        for node in 1..5 {
            world.machines[node].disk = None;
            world.start(node);
        }
        world.settle();
        (0..changes).for_each(|_| world.configure(1, settings(0..5, "other")).unwrap());
        world.start(0);
        world.settle();
        let kept = Vec::from_iter(world.machines.iter().flat_map(|it| &it.kept));
        assert_eq!(kept.len(), 1);
        assert_eq!(
            DiskFile::decode(kept[0]).unwrap().settings().text,
            "confirmed"
        );
    }
}

#[test]
fn what_a_node_keeps_is_known_while_it_is_down_and_until_it_is_gone() {
    let mut world = cluster_of(5, 5);
    for paths in [vec!["kept".to_owned()], Vec::new()] {
        world.start(4);
        world.process(4).member.handle_kept(paths.clone());
        world.settle();
        world.run(ms(1500));
        (0..5).for_each(|node| world.kill(node));
        (0..4).for_each(|node| world.start(node));
        world.settle();
        assert!(world.status(0).kept.into_values().flatten().eq(paths));
    }
}

#[test]
fn nor_is_such_a_node_removed_unawares() {
    let mut world = cluster_of(5, 5);
    world.process(4).member.handle_kept(vec!["its file".into()]);
    world.run(ms(1500));
    let refusal = world.configure(0, settings(0..4, "four"));
    assert!(matches!(refusal, Err(Refusal::Unsafe(it)) if it.contains("its file")));
}

#[test]
fn a_node_that_has_only_missed_changes_keeps_nothing() {
    let mut world = cluster_of(5, 5);
    world.configure(0, settings(0..5, "one")).unwrap();
    world.run(ms(300));
    world.kill(0);
    for text in ["two", "three"] {
        (1..5).for_each(|node| world.start(node));
        world.settle();
        world.configure(1, settings(0..5, text)).unwrap();
    }
    world.start(0);
    world.settle();
    assert!(world.machines.iter().all(|it| it.kept.is_empty()));
}

/// The learner has applied more of the log than the two voters that are left, so they wait for its verdict.
#[test]
fn a_learner_counts_its_own_predecessor_as_gone() {
    let mut world = World::running(5, 1);
    let (leader, followers) = (world.leader(), world.followers());
    let [learner, other, ..] = followers[..] else {
        unreachable!()
    };
    world.start(learner);
    world.process(learner).worker.health.copies_no_table = true;
    world.run(ms(2000));
    for &late in &followers[2..] {
        world.delays.insert((leader, late), ms(30));
    }
    world.run(ms(500));
    [leader, other]
        .into_iter()
        .for_each(|node| world.start(node));
    world.delays.clear();
    world.process(learner).worker.health.copies_no_table = false;
    let took = world.settle();
    assert!(took < ms(6000), "{took:?}");
}

#[test]
fn an_addition_that_leaves_only_half_running_can_be_undone() {
    for (listed, running) in [(4, 2), (6, 3)] {
        let mut world = cluster_of(3, 6);
        (running..3).for_each(|node| world.kill(node));
        world.settle();
        world.configure(0, settings(0..listed, "added")).unwrap();
        assert!(world.change(0, Change::CheckDisks).is_err());
        assert!(
            world
                .configure(0, settings(0..listed, "on half of the disks"))
                .is_err()
        );
        assert!(world.configure(0, settings(0..3, "unforced")).is_err());
        let undo = Change::Configure {
            settings: settings(0..3, "undone"),
            replaces_version: world.map(0).settings_version,
        };
        let now = world.now;
        let ticket = world.process(0).member.force(undo, now);
        world.run(ms(1000));
        assert_eq!(world.process(0).done[&ticket], Ok(()));
        assert_eq!(world.change(0, Change::CheckDisks), Ok(()));
        (0..3).for_each(|node| world.start(node));
        world.settle();
        assert_eq!(world.map(0).settings.text, "undone");
    }
}

#[test]
fn a_survivor_that_refuses_the_other_bars_no_recovery() {
    let mut world = cluster_of(3, 4);
    world.kill(0);
    world.settle();
    change_to(&mut world, &[1, 2, 3]);
    world.configure(1, settings(0..4, "later")).unwrap();
    world.run(ms(300));
    (1..3).for_each(|node| world.kill(node));
    world.file = settings(0..3, "first");
    [0, 3].into_iter().for_each(|node| world.start(node));
    world.run(ms(5000));
    let (now, gone) = (world.now, [0, 1, 2].map(id).into());
    world.process(3).member.abandon(gone, now).unwrap();
    world.wait("a cluster", ms(10_000), |it| it.has_lease(3));
}

#[test]
fn a_node_that_knows_of_its_removal_holds_no_first_start() {
    let mut world = cluster_of(4, 4);
    change_to(&mut world, &[0, 1, 2]);
    for node in 0..4 {
        world.machines[node].disk.take_if(|_| node < 3);
        world.start(node);
    }
    world.wait("a cluster", ms(10_000), |it| it.has_lease(0));
}

#[test]
fn a_node_of_another_release_that_refuses_is_not_given_up() {
    let mut world = World::new(3, 1);
    world.start(0);
    let (now, gone) = (world.now, [1, 2].map(id).into());
    let member = &mut world.process(0).member;
    assert!(member.check_abandon(&gone).is_ok());
    member.handle_standing(id(1), Standing::unknown(), now);
    assert!(member.check_abandon(&gone).is_err());
}
