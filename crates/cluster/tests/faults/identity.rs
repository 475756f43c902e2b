//! A cluster is created once, and forms again only from its own disks.
//!
//! The checker fails a run in which two generations hold leases at once.

use stratus_cluster::{Change, ClusterId, DiskFile, RETRY_AFTER, Refusal};

use crate::said;
use crate::world::{World, ms, settings};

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
    assert!(said.contains("stratus node add"));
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
            slots: Default::default(),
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
        world.start(0);
        world.run(ms(8000));
        assert!(world.has_lease(3) && world.has_lease(4) && world.map(3).generation != old);
        assert_eq!(world.map(3).settings.text, "later");
        assert!(world.has_lease(0), "bug 222");
    }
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

fn waits_with(world: &World, node: usize, words: &str) {
    let why = world.status(node).waiting.unwrap_or_default();
    assert!(
        why.contains(words) && !world.has_lease(node),
        "n{node} {why}"
    );
}

fn text_of(disk: &[u8]) -> String {
    DiskFile::decode(disk).unwrap().settings().text.clone()
}

/// The disk of a node that was tried in a cluster of these nodes, with more changes than any test makes.
fn bench_disk(nodes: &[usize]) -> Option<bytes::Bytes> {
    let mut bench = cluster_of(2, 8);
    let (first, other) = (settings(nodes.iter().copied(), "bench"), Some(ClusterId(9)));
    bench.machines[nodes[0]].disk = Some(DiskFile::create(ClusterId(9), first.clone()).to_bytes());
    (0..2).for_each(|node| bench.kill(node));
    bench.file = first.clone();
    for &node in nodes {
        bench.machines[node].disk.take_if(|_| node != nodes[0]);
        bench.machines[node].cluster = other;
        bench.start(node);
    }
    bench.settle();
    (0..20).for_each(|_| bench.configure(nodes[0], first.clone()).unwrap());
    bench.run(ms(300));
    bench.machines[nodes[0]].disk.clone()
}

#[test]
fn a_new_cluster_waits_for_every_node_and_outlasts_a_loss_of_power_before_all_have_saved() {
    let mut world = World::new(5, 1);
    (0..4).for_each(|node| world.start(node));
    world.run(ms(15_000));
    (0..4).for_each(|node| waits_with(&world, node, "waits for n4"));
    (1..5).for_each(|node| world.machines[node].disk_full = true);
    world.start(4);
    world.settle();
    assert_eq!(
        world.change(0, Change::CheckDisks),
        Err(Refusal::CannotSave)
    );
    (1..5).for_each(|node| world.machines[node].disk_full = false);
    (0..5).for_each(|node| world.start(node));
    world.settle();
    world.change(0, Change::CheckDisks).unwrap();
}

#[test]
fn empty_disks_form_no_cluster_and_outvote_no_record() {
    for wiped in [2, 3] {
        let mut world = cluster_of(3, 3);
        (0..3).for_each(|node| world.kill(node));
        (0..wiped).for_each(|node| world.machines[node].disk = None);
        (0..3).for_each(|node| world.start(node));
        assert!(has_one_generation_after_a_while(&mut world));
        (0..3).for_each(|node| waits_with(&world, node, "cluster create --from"));
    }
}

/// Bugs 348 and 455.
#[test]
fn former_nodes_wait_with_empty_disks_and_with_images_if_they_are_called() {
    for is_empty in [true, false] {
        let mut world = cluster_of(2, 4);
        let images = Vec::from_iter(world.machines.iter().map(|it| it.disk.clone()));
        for list in [&[0, 1, 2, 3][..], &[1, 2, 3], &[2, 3]] {
            change_to(&mut world, list);
        }
        world.former.retain(|_| !is_empty);
        world.file = settings(0..2, "first");
        for (node, image) in images.into_iter().enumerate().take(2) {
            world.machines[node].disk = image.filter(|_| !is_empty);
            world.start(node);
        }
        assert!(has_one_generation_after_a_while(&mut world));
        waits_with(&world, 0, "stratus node add");
        // The pair loses its power, and one disk.
        (2..4).for_each(|node| world.kill(node));
        world.run(ms(15_000));
        (world.file, world.machines[2].disk) = (settings(0..4, "later"), None);
        (2..4).for_each(|node| world.start(node));
        world.wait("the pair", ms(10_000), |it| {
            it.has_lease(2) && it.has_lease(3)
        });
        assert_eq!(
            (
                world.checker.generations.len(),
                &*world.map(2).settings.text
            ),
            (2, "later")
        );
    }
}

/// Bugs 413 and 424.
#[test]
fn a_disk_of_another_cluster_is_one_empty_disk_and_is_kept() {
    for (nodes, running) in [(2, 2), (3, 3), (4, 3)] {
        let mut world = cluster_of(nodes, nodes);
        world.configure(0, settings(0..nodes, "confirmed")).unwrap();
        world.run(ms(300));
        (0..nodes).for_each(|node| world.kill(node));
        world.machines[0].disk = bench_disk(&[0, 1]);
        (0..running).for_each(|node| world.start(node));
        world.settle();
        world.run(ms(300));
        assert_eq!(world.map(0).settings.text, "confirmed");
        assert_eq!(text_of(&world.machines[0].kept[0]), "bench");
    }
}

/// Bug 443.
#[test]
fn machines_that_keep_their_bench_disks_wait_and_join_when_they_are_added() {
    let mut world = cluster_of(3, 5);
    world.file = settings(0..5, "five");
    world.isolate(&[3, 4]);
    for node in 3..5 {
        world.machines[node].disk = bench_disk(&[3, 4]);
        world.start(node);
    }
    assert!(has_one_generation_after_a_while(&mut world));
    waits_with(&world, 3, "Its disk is that of cluster");
    world.heal();
    world.configure(0, world.file.clone()).unwrap();
    world.settle();
    assert_eq!(
        (
            world.status(3).voters.len(),
            world.checker.generations.len()
        ),
        (5, 1)
    );
}

/// Bug 412.
#[test]
fn a_disk_from_before_a_recovery_outranks_none_from_after_it() {
    let mut world = cluster_of(5, 5);
    (0..9).for_each(|_| world.configure(0, settings(0..5, "before")).unwrap());
    world.run(ms(300));
    let image = world.machines[0].disk.clone();
    world.recover(&[0, 1, 2, 3, 4]);
    world.settle();
    world.change(0, Change::CheckDisks).unwrap();
    (3..5).for_each(|node| world.machines[node].disk_full = true);
    world.configure(0, settings(0..5, "confirmed")).unwrap();
    (0..5).for_each(|node| world.kill(node));
    world.machines[0].disk = image;
    [0, 1, 3, 4].into_iter().for_each(|node| world.start(node));
    world.settle();
    assert_eq!(world.map(0).settings.text, "confirmed");
}

#[test]
fn a_recovery_from_a_disk_that_lags_is_refused_by_the_better_one_and_can_be_repeated_there() {
    let mut world = cluster_of(5, 5);
    world.kill(0);
    world.settle();
    world.configure(1, settings(0..5, "confirmed")).unwrap();
    world.run(ms(300));
    (1..5).for_each(|node| world.kill(node));
    world.recover(&[0, 1]);
    assert!(has_one_generation_after_a_while(&mut world));
    waits_with(&world, 0, "waits for n1, which has saved a newer");
    waits_with(&world, 1, "--discard-newer");
    world.recover(&[1, 0]);
    world.settle();
    assert_eq!(world.map(0).settings.text, "confirmed");
}

#[test]
fn added_nodes_that_have_not_saved_count_for_nothing() {
    for (listed, running) in [(4, 2), (8, 3)] {
        let mut world = cluster_of(3, 8);
        (running..3).for_each(|node| world.kill(node));
        world.settle();
        for text in ["added", "changed"] {
            world.configure(0, settings(0..listed, text)).unwrap();
        }
        world.machines[0].disk = None;
        (0..3).for_each(|node| world.start(node));
        world.settle();
        assert_eq!(world.map(0).settings.text, "changed");
        world.configure(0, settings(0..3, "undone")).unwrap();
    }
}

/// Bug 221.
#[test]
fn a_lone_node_starts_only_with_its_line_and_takes_no_second_voter_while_it_has_that() {
    let mut world = cluster_of(1, 3);
    world.file = settings(0..3, "three");
    world.configure(0, world.file.clone()).unwrap();
    (0..3).for_each(|node| world.start(node));
    assert!(has_one_generation_after_a_while(&mut world));
    (0..3).for_each(|node| waits_with(&world, node, "standalone = true"));
    for (is_standalone, voters) in [(true, 1), (false, 3)] {
        world.process(0).member.set_standalone(is_standalone);
        match is_standalone {
            true => world.run(ms(9000)),
            false => _ = world.settle(),
        }
        world.run(ms(1000));
        assert_eq!(world.status(0).voters.len(), voters);
        assert!((0..3).all(|node| world.status(node).ready == (node < voters)));
        assert!(world.status(0).settled);
        assert_eq!(world.status(0).redundancy.degraded, is_standalone);
    }
}

/// Five of seven leave at once, and may be wiped as soon as that is confirmed.
#[test]
fn a_loss_of_power_at_any_moment_of_a_removal_leaves_one_cluster_with_what_was_confirmed() {
    let mut outcomes = std::collections::BTreeSet::new();
    for after_ms in (0..160).step_by(8) {
        let mut world = cluster_of(7, 7);
        let (settings, replaces_version) = (settings(0..2, "two"), 1);
        let ticket = world.submit(
            0,
            Change::Configure {
                settings,
                slots: Default::default(),
                replaces_version,
            },
        );
        world.run(ms(after_ms));
        let is_confirmed = world.process(0).done.get(&ticket) == Some(&Ok(()));
        (0..7).for_each(|node| world.kill(node));
        world.machines[0].disk = None;
        world.isolate(&[0, 1]);
        (0..7).for_each(|node| world.start(node));
        world.run(ms(8000));
        assert!(!is_confirmed || world.has_lease(0), "after {after_ms} ms");
        world.heal();
        world.wait("a cluster", ms(20_000), |it| {
            it.has_lease(0) && it.status(0).settled
        });
        assert!(!is_confirmed || world.map(0).settings.text == "two");
        outcomes.insert(is_confirmed);
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn a_removed_first_node_with_its_first_file_and_disk_stops_when_it_is_called() {
    let mut world = cluster_of(1, 3);
    let (file, image) = (world.file.clone(), world.machines[0].disk.clone());
    world.process(0).member.set_standalone(false);
    change_to(&mut world, &[0, 1, 2]);
    change_to(&mut world, &[1, 2]);
    (
        world.file,
        world.machines[0].disk,
        world.checker.allows_split_brain,
    ) = (file, image, true);
    world.isolate(&[0]);
    world.start(0);
    world.wait("a second cluster", ms(5000), |it| it.has_lease(0));
    world.heal();
    world.run(ms(10_000));
    waits_with(&world, 0, "has been removed");
}

#[test]
fn a_survivor_with_a_bench_disk_is_not_called_the_newer_one() {
    let mut world = cluster_of(3, 3);
    (0..3).for_each(|node| world.kill(node));
    world.machines[1].disk = bench_disk(&[0, 1]);
    world.recover(&[0, 1]);
    assert!(has_one_generation_after_a_while(&mut world));
    waits_with(&world, 1, "move its `state` aside");
}

/// Bug 979.
#[test]
fn a_recovery_from_before_a_growth_is_refused_by_a_survivor_that_it_does_not_list() {
    for is_late in [false, true] {
        let mut world = cluster_of(3, 4);
        world.kill(0);
        world.file = settings(0..4, "grown");
        world.settle();
        world.configure(1, world.file.clone()).unwrap();
        world.start(3);
        world.settle();
        (1..4).for_each(|node| world.kill(node));
        world.recover(&[0]);
        world.run(ms(if is_late { 5000 } else { 500 }));
        world.machines[3].cluster = world.machines[0].cluster;
        world.file = settings([0, 3], "survivors");
        world.start(3);
        world.run(ms(15_000));
        waits_with(&world, 3, "has saved a newer configuration");
        match is_late {
            true => world.machines[0].disk = None,
            false => waits_with(&world, 0, "has saved a newer configuration"),
        }
        world.recover(&[3, 0]);
        world.settle();
        assert_eq!(world.map(0).settings.text, "grown");
    }
}

/// Bug 1142.
#[test]
fn disks_form_a_cluster_only_if_some_file_has_its_id() {
    let mut world = cluster_of(3, 3);
    for node in 0..3 {
        world.machines[node].lacks_file = true;
        world.start(node);
    }
    assert!(has_one_generation_after_a_while(&mut world));
    waits_with(&world, 0, "install the file");
    world.machines[2].lacks_file = false;
    world.start(2);
    world.settle();
}

/// Bug 1002.
#[test]
fn a_new_cluster_names_the_one_disk_that_holds_its_changes_up() {
    let mut world = World::new(5, 1);
    world.machines[4].disk_full = true;
    (0..5).for_each(|node| world.start(node));
    world.settle();
    let refusal = Refusal::FirstNotSaved("n4".into());
    assert_eq!(world.change(0, Change::CheckDisks), Err(refusal));
    world.machines[4].disk_full = false;
    world.change(0, Change::CheckDisks).unwrap();
}

/// As under `routed` steering, where they share no segment with the cluster. See journal/secret-after-removal.md.
#[test]
#[should_panic = "two generations hold leases"]
fn bug_348_images_of_former_nodes_that_nobody_calls_form_no_cluster() {
    let mut world = cluster_of(2, 4);
    let images = Vec::from_iter(world.machines.iter().map(|it| it.disk.clone()));
    for list in [&[0, 1, 2, 3][..], &[1, 2, 3], &[2, 3]] {
        change_to(&mut world, list);
    }
    world.former.clear();
    world.file = settings(0..2, "first");
    for (node, image) in images.into_iter().enumerate().take(2) {
        world.machines[node].disk = image;
        world.start(node);
    }
    assert!(has_one_generation_after_a_while(&mut world));
}
