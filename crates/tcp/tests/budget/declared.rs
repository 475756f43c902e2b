//! A link whose speed has been declared, rightly or not.

use super::*;

fn declared(mbit_s: f64, queue_limit: Duration, round_trips: [Duration; 2]) -> World {
    let mut world = World::new(queue_limit, |client| round_trips[client % 2]);
    world.link_bytes_per_s = mbit_s * 125e3;
    world.declared()
}

#[test]
fn tables_fill_the_link_and_no_queue_at_any_distance() {
    for round_trips in [[NEAR; 2], [NEAR, FAR], [FAR; 2]] {
        let mut world = declared(200.0, ms(10), round_trips);
        world.check_join(0.85);
        assert_eq!(world.dropped_bytes, 0);
    }
    declared(200.0, ms(4), [NEAR; 2]).check_join(0.9);
}

#[test]
fn a_few_clients_lose_little_in_a_short_queue() {
    for clients in [1, 2, 4, 7] {
        for (round_trip, queue_limit, most) in [(1, 4, 0.05), (20, 4, 0.05), (20, 10, 0.01)] {
            let mut world = declared(200.0, ms(queue_limit), [ms(round_trip); 2]);
            (0..clients).for_each(|client| world.write(client, 40_000_000 / clients));
            world.finish();
            let lost = world.dropped_bytes as f64 / world.sent_bytes as f64;
            assert!(lost < most, "{clients} at {round_trip} ms lost {lost}");
        }
    }
}

#[test]
fn small_writes_do_not_wait_for_tables_on_one_thread_or_eight() {
    check_small_writes(declared(200.0, DEEP, [NEAR; 2]), ms(15));
    check_threads(declared(200.0, DEEP, [NEAR; 2]), ms(20), ms(10));
}

/// Bug 86. The queue is in a switch.
#[test]
fn a_blind_client_fills_no_queue_and_takes_no_more_of_the_link() {
    check_blind_client(declared(200.0, DEEP, [NEAR; 2]), 0);
    for (mbit_s, honest) in [(10.0, 0), (20.0, 59), (100.0, 20)] {
        let mut world = declared(mbit_s, DEEP, [NEAR; 2]);
        (1..=honest).for_each(|client| world.write(client, 3_000_000));
        acknowledge_blindly(&mut world, 0);
        assert!(world.longest_queue < ms(50), "{:?}", world.longest_queue);
    }
}

/// Bug 121. The queue is in a switch.
#[test]
fn no_burst_keeps_heartbeats_waiting_on_a_slow_link() {
    for (mbit_s, round_trip) in [(10.0, NEAR), (30.0, FAR)] {
        let mut world = declared(mbit_s, DEEP, [round_trip, FAR]);
        (0..CLIENTS).for_each(|client| world.write(client, 200_000));
        world.finish();
        assert!(world.longest_queue < ms(50), "{:?}", world.longest_queue);
    }
}

#[test]
fn sessions_get_what_other_nodes_leave_and_at_least_a_quarter() {
    for (for_nodes, expected) in [(0.5, 0.45), (3.0, 0.23)] {
        let mut world = declared(200.0, DEEP, [NEAR; 2]);
        (0..CLIENTS).for_each(|client| world.write(client, 3_000_000));
        for _ in 0..1000 {
            world.budgets[0].charge((for_nodes * LINK_BYTES_PER_S / 1000.0) as u64);
            world.run_for(ms(1));
        }
        let received = world.clients.iter().map(|it| it.received).sum::<u64>();
        let used = received as f64 / LINK_BYTES_PER_S;
        assert!((used - expected).abs() < 0.03, "{used}");
    }
}

#[test]
fn a_speed_that_is_far_too_high_keeps_no_heartbeat_waiting() {
    for times in [2.0, 50.0, 5000.0] {
        let mut world = World::new(DEEP, |client| [NEAR, FAR][client % 2]);
        world.budgets[0].set_link_rate(Some((LINK_BYTES_PER_S * times) as u64));
        world.check_join(0.9);
    }
}

#[test]
fn a_speed_that_is_far_too_low_leaves_no_client_in_silence() {
    let mut world = World::new(DEEP, |_| NEAR);
    world.budgets[0].set_link_rate(Some(125_000));
    (0..CLIENTS).for_each(|client| world.write(client, 3_000_000));
    for _ in 0..50 {
        world.run_for(ms(100));
        assert!((world.clients.iter()).all(|it| world.now - it.heard_at < ms(1000)));
    }
}

#[test]
fn a_thread_takes_no_turns_while_its_senders_are_behind() {
    let mut world = declared(200.0, DEEP, [NEAR; 2]);
    world.budgets = (0..2).map(|it| world.budgets[0].part(it)).collect();
    let queues = SendQueues {
        unsigned_bytes: 4 << 20,
        ..SendQueues::default()
    };
    world.write(0, 100_000);
    world.write(3, 100_000);
    for _ in 0..400 {
        world.budgets[0].handle_queues(1, queues, world.now);
        world.step();
    }
    assert!(!world.clients[0].is_waiting() && world.clients[3].received == 100);
}
