//! A thread that has other work, so that its steps take milliseconds.

use super::*;

/// Returns the share of the link that a second of tables uses, and the longest queue.
fn tables(link_bytes_per_s: f64, step_time: Duration) -> (f64, Duration) {
    let mut world = World::new(DEEP, |_| NEAR).in_card();
    (world.link_bytes_per_s, world.step_time) = (link_bytes_per_s, step_time);
    (0..CLIENTS).for_each(|client| world.write(client, link_bytes_per_s as usize / 50));
    world.run_for(ms(1000));
    let received = world.clients.iter().map(|it| it.received).sum::<u64>();
    let (used, queue) = (received as f64 / link_bytes_per_s, world.longest_queue);
    println!("steps of {step_time:?}: used {used:.2} of the link, longest queue {queue:?}");
    (used, queue)
}

#[test]
fn a_card_that_is_faster_than_our_steps_is_given_more_in_each() {
    for (step, least_use) in [(2, 0.9), (3, 0.8), (4, 0.5)] {
        let (used, queue) = tables(300e6, ms(step));
        assert!(used > least_use && queue < ms(25));
    }
}

/// A node is taken out of service if its heartbeats wait for 160 ms.
#[test]
fn a_card_that_becomes_slow_between_two_passes_queues_little() {
    for step in [0, 2] {
        let mut world = World::new(DEEP, |_| NEAR).in_card();
        world.step_time = ms(step);
        for (bytes_per_s, passes) in [(300e6, 50), (30e6 / 8.0, 20)] {
            world.link_bytes_per_s = bytes_per_s;
            for _ in 0..passes {
                (0..CLIENTS).for_each(|client| world.write(client, 19_000));
                world.run_for(ms(12));
            }
        }
        world.run_for(ms(1000));
        assert!(world.longest_queue < ms(120), "{:?}", world.longest_queue);
    }
}

/// A thread's lateness must not be taken for a slow link. The stalls alone make a pass 60 ms late.
#[test]
fn a_burst_catches_up_at_once_after_each_stall() {
    for round_trip in [NEAR, ms(20)] {
        let mut world = World::new(DEEP, |_| round_trip).in_card();
        world.link_bytes_per_s = 1250e6;
        let mut most_behind = 0;
        for pass in 0..300 {
            (0..CLIENTS).for_each(|client| world.write(client, 20_000));
            if pass % 25 == 24 {
                world.step_ends = world.now + ms(60);
            }
            world.run_for(ms(10));
            // The connections' own windows have grown by then.
            if pass > 50 && pass % 25 == 12 {
                let behind = world.clients.iter().map(|it| it.wanted - it.received);
                most_behind = most_behind.max(behind.max().unwrap());
            }
        }
        assert!(most_behind <= 20_000, "{most_behind} at {round_trip:?}");
    }
}

/// The links between nodes lose their credit behind a queue of 25 ms.
#[test]
fn a_busy_thread_keeps_no_queue_standing_on_a_slow_link() {
    for (step, is_in_card) in [(0, false), (10, false), (10, true)] {
        let mut world = World::new(DEEP, |_| NEAR);
        (world.step_time, world.is_in_card) = (ms(step), is_in_card);
        (0..CLIENTS).for_each(|client| world.write(client, 3_000_000));
        let mut queues = Vec::new();
        for _ in 0..4000 {
            world.run_for(ms(1));
            let last = world.queue.last_key_value();
            queues.push(last.map_or(Duration::ZERO, |it| *it.0 - world.now));
        }
        queues.sort();
        let received = world.clients.iter().map(|it| it.received).sum::<u64>();
        let used = received as f64 / 4.0 / LINK_BYTES_PER_S;
        println!(
            "steps of {step} ms: used {used:.2}, queues {:?}",
            [400, 2000, 3999].map(|it| queues[it])
        );
        assert!(queues[2000] < ms(25) && used > 0.5);
    }
}
