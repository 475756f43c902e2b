//! Withdrawing routes from the positions that they have left, within a turn and a peer's share of memory.

use std::{ops::Range, time::Duration};

use super::bench::*;
use crate::Pace;

const ROUTES: u32 = 1000;

/// They are withdrawn, and return with another origin.
fn move_away(bench: &mut Bench, numbers: Range<u32>) {
    bench.withdraw(numbers.clone().map(prefix));
    bench.decide(numbers.map(|n| (prefix(n), path(SOURCE, ROUTES + n / 4, 1))));
}

/// Bug 3004. One batch has a quarter of them, and further routes move between any two turns.
#[test]
fn many_moves_take_many_short_turns_and_none_of_the_work_is_lost() {
    let mut bench = Bench::loaded(ROUTES);
    let mut peer = bench.joined(Peer::new(1));
    move_away(&mut bench, 0..ROUTES / 4);
    guard::count_readings_as(Duration::from_micros(500));
    let turns = (ROUTES / 2..ROUTES / 2 + 100).position(|n| {
        let began = guard::processor_time();
        bench.pull(&mut peer, ONE_STEP);
        let took = guard::processor_time() - began;
        assert!(took < Duration::from_millis(100), "a turn of {took:?}");
        move_away(&mut bench, n..n + 1);
        !peer.take().is_empty()
    });
    assert!(turns.is_some_and(|it| it > 1), "{turns:?} turns");
}

/// Bug 3005.
#[test]
fn their_withdrawals_keep_to_the_share() {
    let mut bench = Bench::loaded(ROUTES);
    let mut peer = bench.joined(Peer::new(1));
    (0..ROUTES / 4).for_each(|n| move_away(&mut bench, 4 * n..4 * n + 4));
    let pace = Pace {
        step_bytes: 512,
        ..ONE_STEP
    };
    bench.exporter.set_weight(100);
    bench.pull(&mut peer, pace);
    assert!((1..=pace.step_bytes).contains(&peer.bytes()));
}
