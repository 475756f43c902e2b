//! How long a closing session waits for its peer to read up to the Cease.

use std::time::Duration;

use bgp::{Cease, Notification};

use super::tests::{CONFIG, taken_over};
use super::*;

/// The peer is 5 MB behind, and takes all that was sent, 128 KB at most, at each tick for which it `reads`.
/// Returns after how many seconds the connection is given up, and whether the peer had the Cease by then.
fn close(cease: Cease, reads: impl Fn(u64) -> bool) -> (u64, bool) {
    close_behind(5_000_000, cease, false, reads)
}

fn close_behind(
    bytes: usize,
    cease: Cease,
    moves: bool,
    reads: impl Fn(u64) -> bool,
) -> (u64, bool) {
    let began = Instant::now();
    let (mut session, mut acked) = (taken_over(Vec::new(), began), 0);
    session.fsm.send(vec![0; bytes]);
    session.fsm.notify(&Notification::cease(cease), None);
    let mut batch = Vec::new();
    session
        .fsm
        .drain(session.replica.id, &mut batch, usize::MAX);
    for (_, record) in batch {
        session.handle_commit(record, began, Default::default(), began);
    }
    if moves {
        let config = Config::parse(CONFIG).unwrap();
        session = Session::resume(session.step_down(began), &config, 1500, began);
    }
    for tick in 1.. {
        let now = began + Duration::from_millis(50 * tick);
        while session.transport.tcp.poll_transmit(now).is_some() {}
        if reads(tick) {
            acked = session.replica.written - session.transport.tcp.unsent();
            session.acknowledge(acked, now);
        }
        let previous = now - Duration::from_millis(50);
        session.handle_tick(Tick { previous, now });
        if !session.fsm.is_closing() {
            return (tick / 20, acked == session.replica.written);
        }
    }
    unreachable!()
}

#[test]
fn a_peer_that_keeps_reading_gets_its_cease_and_no_peer_is_waited_for_without_end() {
    assert!(close(Cease::Rejected, |tick| tick % 20 == 0).1);
    assert_eq!(close(Cease::Rejected, |tick| tick % 400 == 1), (600, false));
    assert_eq!(close(Cease::Rejected, |tick| tick == 1), (30, false));
    assert_eq!(
        close(Cease::OutOfResources, |tick| tick % 20 == 0),
        (3, false)
    );
}

#[test]
fn a_peer_that_has_taken_its_cease_is_given_time_to_read_up_to_it() {
    assert_eq!(
        close_behind(100, Cease::Rejected, false, |_| true),
        (30, true)
    );
}

#[test]
fn the_next_owner_is_as_patient_and_as_hurried_as_the_last() {
    assert_eq!(
        close_behind(100, Cease::Rejected, true, |_| true),
        (30, true)
    );
    let evicted = close_behind(5_000_000, Cease::OutOfResources, true, |tick| {
        tick % 20 == 0
    });
    assert_eq!(evicted, (3, false));
}
