//! Slots whose copies are all out of service, and copies that do not finish.

use crate::world::{World, id, ms};

#[test]
fn last_copies_are_waited_for_ten_seconds() {
    for (absence, is_reborn) in [(8000, false), (12_000, true)] {
        let mut world = World::running(7, 6);
        let side: Vec<usize> = (1..4).map(|step| (world.leader() + step) % 7).collect();
        world.isolate(&side);
        world.run(ms(absence));
        assert_eq!(world.checker.tenures_ended, 3);
        world.heal();
        world.settle();
        assert_eq!(world.checker.rebirths > 0, is_reborn);
    }
}

#[test]
fn slots_without_sessions_are_not_waited_for() {
    let mut world = World::new(7, 6);
    (0..7).for_each(|node| world.start(node));
    world.settle();
    pause_all_copies(&mut world);
    assert!(world.checker.rebirths > 0);
}

/// Three neighbours in the ring, so that they are all the copies of the first one's slots.
fn pause_all_copies(world: &mut World) -> [usize; 3] {
    let copies = [1, 2, 3].map(|step| (world.leader() + step) % 7);
    for node in copies {
        world.process(node).paused = true;
    }
    world.wait("the verdict", ms(1500), |world| {
        world.checker.tenures_ended == 3
    });
    copies
}

#[test]
fn whichever_of_the_last_copies_returns_carries_on() {
    for (survivor, others_restart) in (0..3).flat_map(|nth| [(nth, false), (nth, true)]) {
        let mut world = World::running(7, 6);
        let copies = pause_all_copies(&mut world);
        for node in copies.into_iter().filter(|&node| node != copies[survivor]) {
            match others_restart {
                true => world.start(node),
                false => world.kill(node),
            }
        }
        world.run(ms(3000));
        world.process(copies[survivor]).paused = false;
        world.settle();
        assert_eq!(world.checker.rebirths, 0);
    }
}

#[test]
fn a_restart_of_one_of_the_last_copies_does_not_prolong_the_wait() {
    let mut world = World::running(7, 6);
    let [owner, ..] = pause_all_copies(&mut world);
    world.run(ms(8000));
    world.start(owner);
    world.run(ms(1500));
    assert_eq!(world.checker.rebirths, 0);
    world.run(ms(1000));
    assert!(world.checker.rebirths > 0);
}

#[test]
fn a_copy_that_hangs_is_begun_again() {
    let mut world = World::running(4, 7);
    let victim = world.followers()[0];
    let hang = |world: &mut World, hangs| {
        for node in (0..4).filter(|&node| node != victim) {
            world.process(node).worker.health.copies_hang = hangs;
        }
    };
    hang(&mut world, true);
    world.crash(victim);
    world.run(ms(5000));
    hang(&mut world, false);
    world.run(ms(100_000));
    assert!(!world.status(world.leader()).settled);
    world.settle();
}

#[test]
fn damaged_standbys_are_replaced_and_stay_in_service() {
    let mut world = World::running(3, 6);
    let map = world.map(0);
    for &holder in &map.slots[0].standbys {
        world.checker.damaged.push(holder);
        let request = stratus_cluster::Request::Damaged {
            generation: map.generation,
            slot: stratus_cluster::SlotId(0),
            holder,
        };
        let (node, now) = ((0..3).find(|&it| id(it) == holder.node).unwrap(), world.now);
        world.process(node).member.handle_request(request, now);
    }
    world.run(ms(100));
    world.settle();
    let (old, new) = (&map.slots[0], &world.map(0).slots[0]);
    assert_eq!((new.epoch, new.standbys.len()), (old.epoch, 2));
    assert!(new.standbys.iter().all(|it| !old.standbys.contains(it)));
    assert_eq!(world.checker.tenures_ended, 0);
}

#[test]
fn copies_are_renewed_in_few_maps_while_decisions_flow_and_export_is_slow() {
    for (load, is_spaced) in [(Some(100), true), (None, false)] {
        let mut world = World::running(6, 7);
        world.load = load;
        (0..6).for_each(|node| world.process(node).worker.health.interval = ms(30));
        let leader = world.leader();
        world.crash(world.followers()[0]);
        world.run(ms(1500));
        let mut maps = std::collections::BTreeMap::new();
        world.wait("the copies", ms(20_000), |world| {
            maps.entry(world.map(leader).version).or_insert(world.now);
            world.status(leader).settled
        });
        // Each gap may have a move and a promotion.
        let times = Vec::from_iter(maps.into_values().skip(1));
        let shortest = times.windows(3).map(|it| it[2] - it[0]).min().unwrap();
        assert_eq!(shortest >= ms(400), is_spaced, "{shortest:?}");
    }
}
