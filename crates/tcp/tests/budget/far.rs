//! Clients whose own paths are long, lossy or narrow.

use std::time::Duration;

use crate::{Bottleneck, DEEP, World, ms};

const TABLE_BYTES: usize = 20_000_000;

/// Behind 10 Gbit/s. The first client is near, and the others are so far away.
fn world(round_trip: Duration, loss: f64) -> World {
    let mut world = World::new(DEEP, |client| if client == 0 { ms(1) } else { round_trip });
    world.link_bytes_per_s = 1250e6;
    for client in &mut world.clients[1..] {
        (client.loss, client.window_bytes) = (loss, 4 << 20);
    }
    world
}

/// Returns the seconds that it took, and the share that was sent again.
fn send_table(world: &mut World, client: usize, bytes: usize) -> (f64, f64) {
    let start = world.now;
    world.write(client, bytes);
    while world.clients[client].is_waiting() {
        assert!(world.now < start + ms(300_000), "it never ends");
        world.step();
    }
    let stats = world.clients[client].ours.stats();
    let resent = stats.resent_bytes as f64 / stats.sent_bytes as f64;
    ((world.now - start).as_secs_f64(), resent)
}

#[test]
fn a_long_path_is_filled_although_it_loses_packets() {
    let mut is_good = true;
    for (loss, most_s) in [(0.0, 2.0), (0.001, 2.5), (0.01, 3.0), (0.03, 8.0)] {
        let (seconds, resent) = send_table(&mut world(ms(100), loss), 1, TABLE_BYTES);
        println!("loss {loss}: {seconds:.2} s, resent {resent:.4}");
        is_good &= seconds < most_s && resent <= loss * 1.5;
    }
    assert!(is_good);
}

#[test]
fn a_narrow_path_is_filled_and_not_flooded() {
    let mut is_good = true;
    for (round_trip, mbit_s) in [
        (ms(100), 10.0),
        (ms(100), 50.0),
        (ms(10), 10.0),
        (ms(1), 100.0),
    ] {
        for (queue_limit, loss) in [(ms(10), 0.0), (ms(50), 0.01), (DEEP, 0.0)] {
            let (mut world, bytes_per_s) = (world(round_trip, loss), mbit_s * 125e3);
            world.clients[1].bottleneck = Some(Bottleneck {
                bytes_per_s,
                queue_limit,
                free_at: world.now,
                longest_queue: Duration::ZERO,
            });
            let best_s = round_trip.as_secs_f64() * 100.0 + 2.0;
            let (seconds, resent) = send_table(&mut world, 1, (best_s * bytes_per_s) as usize);
            let queue = world.clients[1].bottleneck.take().unwrap().longest_queue;
            let used = best_s / seconds;
            println!(
                "{mbit_s} Mbit/s at {round_trip:?}, room for {queue_limit:?}, loss {loss}: \
                 used {used:.2}, resent {resent:.3}, longest queue {queue:.0?}"
            );
            // A long, fast path with almost no queue is known to fall short: it gets 0.60.
            let is_hardest = (round_trip, mbit_s, queue_limit) == (ms(100), 50.0, ms(10));
            let least_used = if is_hardest { 0.55 } else { 0.7 };
            is_good &= used > least_used && resent < 0.08 && queue < ms(250);
        }
    }
    assert!(is_good);
}

#[test]
fn a_crowd_of_far_and_lossy_clients_costs_a_near_one_little() {
    let table_s = |crowd: usize| {
        let mut world = world(ms(100), 0.01);
        (1..=crowd).for_each(|client| world.write(client, TABLE_BYTES * 2));
        world.run_for(ms(2000));
        // The near client's own speed, which is that of a router that parses a table.
        world.clients[0].window_bytes = 64 << 10;
        send_table(&mut world, 0, TABLE_BYTES).0
    };
    let (alone, beside) = (table_s(0), table_s(12));
    println!("{alone:.3} s alone, {beside:.3} s in the crowd");
    assert!(beside < 1.2 * alone);
}

#[test]
fn a_client_behind_a_narrow_link_of_its_own_costs_a_near_one_little() {
    let near_s = |narrow: Option<(Duration, f64, Duration)>, bytes| {
        let mut world = world(narrow.map_or(ms(1), |it| it.0), 0.0);
        if let Some((_, mbit_s, queue_limit)) = narrow {
            world.clients[1].bottleneck = Some(Bottleneck {
                bytes_per_s: mbit_s * 125e3,
                queue_limit,
                free_at: world.now,
                longest_queue: Duration::ZERO,
            });
            world.write(1, TABLE_BYTES * 5);
        }
        world.run_for(ms(3000));
        world.clients[0].window_bytes = 256 << 10;
        send_table(&mut world, 0, bytes).0
    };
    let mut is_good = true;
    for bytes in [2000, TABLE_BYTES] {
        let alone = near_s(None, bytes);
        for narrow in [
            (ms(100), 50.0, ms(10)),
            (ms(100), 10.0, ms(10)),
            (ms(10), 10.0, ms(10)),
            (ms(1), 100.0, ms(10)),
            (ms(1), 100.0, ms(2)),
        ] {
            let beside = near_s(Some(narrow), bytes);
            println!("{bytes} bytes: {alone:.4} s alone, {beside:.4} s beside {narrow:?}");
            is_good &= beside < 1.2 * alone + 0.005;
        }
    }
    assert!(is_good);
}

#[test]
fn nor_do_several_such_clients_whenever_the_near_one_begins() {
    let near_s = |narrow: usize, mbit_s: f64, queue_limit, after| {
        let mut world = world(ms(1), 0.0);
        for client in 1..=narrow {
            world.clients[client].bottleneck = Some(Bottleneck {
                bytes_per_s: mbit_s * 125e3,
                queue_limit,
                free_at: world.now,
                longest_queue: Duration::ZERO,
            });
            world.write(client, TABLE_BYTES * 5);
        }
        world.run_for(after);
        world.clients[0].window_bytes = 256 << 10;
        send_table(&mut world, 0, TABLE_BYTES).0
    };
    let (alone, mut is_good) = (near_s(0, 0.0, DEEP, ms(1)), true);
    for (narrow, mbit_s) in [(1, 50.0), (1, 100.0), (1, 300.0), (3, 30.0), (3, 100.0)] {
        for queue_limit in [ms(4), ms(10), DEEP] {
            let times = [0, 30, 1000].map(|after| near_s(narrow, mbit_s, queue_limit, ms(after)));
            println!(
                "{alone:.3} s alone, {times:.3?} beside {narrow} of {mbit_s}, {queue_limit:?}"
            );
            is_good &= times.iter().all(|&it| it < 1.2 * alone + 0.005);
        }
    }
    assert!(is_good);
}

#[test]
fn nor_do_clients_whose_own_queues_are_in_our_machine() {
    let near_s = |narrow: usize, mbit_s: f64, queue_limit, is_in_card| {
        let mut world = world(ms(1), 0.0);
        world.is_in_card = is_in_card;
        for client in 1..=narrow {
            world.clients[client].bottleneck = Some(Bottleneck {
                bytes_per_s: mbit_s * 125e3,
                queue_limit,
                free_at: world.now,
                longest_queue: Duration::ZERO,
            });
            world.write(client, TABLE_BYTES * 2);
        }
        world.run_for(ms(1000));
        world.clients[0].window_bytes = 256 << 10;
        [2000, TABLE_BYTES].map(|bytes| send_table(&mut world, 0, bytes).0)
    };
    let mut is_good = true;
    for (narrow, mbit_s, queue_limit) in [
        (1, 1.0, DEEP),
        (1, 100.0, ms(10)),
        (3, 10.0, DEEP),
        (19, 1.0, DEEP),
        (2, 0.008, DEEP * 100),
    ] {
        let [_, unseen] = near_s(narrow, mbit_s, queue_limit, false);
        let [small, table] = near_s(narrow, mbit_s, queue_limit, true);
        println!(
            "beside {narrow} of {mbit_s}: {small:.3} s, and {table:.3} s in place of {unseen:.3}"
        );
        // Until something overtakes it, a queue that hardly moves looks like a card that is very narrow.
        let most_s = if mbit_s < 1.0 { 1.0 } else { 1.2 * unseen };
        is_good &= small < 0.05 && table < most_s;
    }
    assert!(is_good);
}

#[test]
fn nor_does_a_slow_one_of_those_stop_the_others_by_lying() {
    for (lies_for, mbit_s) in [(20, 0.008), (60_000, 0.008), (60_000, 1.0), (60_000, 2.0)] {
        let mut world = world(ms(1), 0.0).in_card();
        world.clients[1].bottleneck = Some(Bottleneck {
            bytes_per_s: mbit_s * 125e3,
            queue_limit: Duration::from_secs_f64(8.0 / mbit_s),
            free_at: world.now,
            longest_queue: Duration::ZERO,
        });
        world.write(1, TABLE_BYTES * 10);
        world.clients[1].lies_until = Some(world.now + ms(lies_for));
        world.clients[0].window_bytes = 256 << 10;
        for _ in 0..25 {
            world.run_for(ms(100));
            let (keepalive_s, _) = send_table(&mut world, 0, 19);
            assert!(keepalive_s < 0.15, "{keepalive_s} s beside {mbit_s} Mbit/s");
        }
        let (table_s, _) = send_table(&mut world, 0, TABLE_BYTES);
        assert!(table_s < 1.0, "{table_s} s beside {mbit_s} Mbit/s");
    }
}

#[test]
fn nor_do_faster_ones_hold_the_others_to_their_speed() {
    for (liars, lies_for, mbit_s) in [(1, 20, 5.0), (1, 60_000, 3.0), (3, 60_000, 10.0)] {
        let mut world = world(ms(1), 0.0).in_card();
        world.budgets = (0..2).map(|it| world.budgets[0].part(it)).collect();
        for client in 1..=liars {
            world.clients[client].bottleneck = Some(Bottleneck {
                bytes_per_s: mbit_s * 125e3,
                queue_limit: DEEP,
                free_at: world.now,
                longest_queue: Duration::ZERO,
            });
            world.write(client, TABLE_BYTES * 5);
            world.clients[client].lies_until = Some(world.now + ms(lies_for));
        }
        world.run_for(ms(500));
        world.clients[0].window_bytes = 256 << 10;
        let (table_s, _) = send_table(&mut world, 0, TABLE_BYTES);
        println!("{table_s:.2} s beside {liars} of {mbit_s} Mbit/s");
        // A tenth of what P3 allows.
        assert!(table_s < 3.0);
    }
}

#[test]
fn nor_does_one_slow_a_crowd_down() {
    let crowd_s = |narrow_bytes| {
        let mut world = world(ms(1), 0.0);
        world.clients[0].bottleneck = Some(Bottleneck {
            bytes_per_s: 100.0 * 125e3,
            queue_limit: ms(4),
            free_at: world.now,
            longest_queue: Duration::ZERO,
        });
        world.write(0, narrow_bytes);
        world.run_for(ms(1000));
        (2..=20).for_each(|client| world.write(client, TABLE_BYTES));
        send_table(&mut world, 1, TABLE_BYTES).0
    };
    let (alone, beside) = (crowd_s(1), crowd_s(TABLE_BYTES * 5));
    println!("{alone:.3} s alone, {beside:.3} s beside it");
    assert!(beside < 1.2 * alone);
}

/// The other side of those: what a few clients lose may be lost in our own queue.
#[test]
fn a_few_clients_seldom_overflow_a_short_queue_of_ours() {
    for clients in [1, 2, 4, 7] {
        for (round_trip, queue_limit) in [(1, 4), (20, 10)] {
            let mut world = World::new(ms(queue_limit), |_| ms(round_trip));
            (0..clients).for_each(|client| world.write(client, TABLE_BYTES * 5 / clients));
            world.finish();
            let lost = world.dropped_bytes as f64 / world.sent_bytes as f64;
            println!("{clients} at {round_trip} ms, room for {queue_limit} ms: lost {lost:.4}");
            assert!(lost < 0.08);
        }
    }
}
