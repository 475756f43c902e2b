//! More waiting tables than the link has turns for within a hold time.

use super::*;

/// Sends each client a long table of messages of one length. Returns the bytes a second that
/// were sent, and the longest time for which a client got no whole message.
fn send_tables(world: &mut World, message_bytes: u16, hold_time: Duration) -> (f64, Duration) {
    let mut message = [&[0xff; 16][..], &message_bytes.to_be_bytes()].concat();
    message.resize(message_bytes.into(), 0);
    let piece = Bytes::from(message.repeat(usize::from(u16::MAX / message_bytes)));
    let start = world.now;
    let mut last_whole = Vec::new();
    for client in &mut world.clients {
        client.ours.set_hold_time(hold_time);
        (0..100).for_each(|_| client.ours.send(piece.clone()));
        last_whole.push((client.received, start));
    }
    // A full bucket goes at once.
    world.run_for(ms(10));
    let (mut silence, sent_before) = (Duration::ZERO, world.sent_bytes);
    while world.now < start + hold_time {
        world.run_for(ms(10));
        for (client, (offset, at)) in world.clients.iter().zip(&mut last_whole) {
            silence = silence.max(world.now - *at);
            let rest = (client.received - *offset) % u64::from(message_bytes);
            if client.received - rest > *offset {
                (*offset, *at) = (client.received - rest, world.now);
            }
        }
    }
    let sent = (world.sent_bytes - sent_before) as f64;
    (sent / hold_time.as_secs_f64(), silence)
}

/// Bug 3025. Sixty clients at 1 Mbit/s are 6,000 at 100.
#[test]
fn waiting_tables_keep_to_any_rate_that_has_room_for_their_hold_timers() {
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let hold_time = Duration::from_secs([3, 9][rng.random_range(..2usize)]);
        let message_bytes = 64 << rng.random_range(0..7);
        // Each needs a message and its headers in a ninth of the hold time.
        let needed = CLIENTS as f64 * f64::from(message_bytes + 300) * 9.0;
        let rate = needed / hold_time.as_secs_f64() * rng.random_range(0.8..2.0);
        // The least that can be declared.
        let rate = rate.max(125e3);
        let mut world = World::new(DEEP, |_| NEAR);
        let threads = rng.random_range(1..4);
        world.budgets = (0..threads).map(|it| world.budgets[0].part(it)).collect();
        world.budgets[0].set_link_rate(Some(rate as u64));
        let (sent, silence) = send_tables(&mut world, message_bytes, hold_time);
        assert!(sent < rate * 1.05, "seed {seed}: {sent} of {rate}");
        assert!(silence < hold_time / 3, "seed {seed}: {silence:?}");
    }
}

/// Bug 2140.
#[test]
fn the_longest_messages_arrive_in_time_at_a_speed_that_is_far_too_low() {
    let mut world = World::new(DEEP, |_| NEAR);
    world.budgets[0].set_link_rate(Some(125_000));
    let (_, silence) = send_tables(&mut world, 60_000, ms(3000));
    assert!(silence < ms(1500), "{silence:?}");
    assert!(world.longest_queue < ms(50), "{:?}", world.longest_queue);
}

#[test]
fn hold_timers_that_need_more_than_the_link_has_keep_no_heartbeat_waiting() {
    let mut world = World::new(DEEP, |_| NEAR);
    world.link_bytes_per_s = 20.0 * 125e3;
    let mut world = world.declared();
    let (_, silence) = send_tables(&mut world, 60_000, ms(3000));
    assert!(silence < ms(3000), "{silence:?}");
    assert!(world.longest_queue < ms(160), "{:?}", world.longest_queue);
}
