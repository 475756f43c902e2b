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
