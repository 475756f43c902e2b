//! When a peer's table counts as whole, and what its session knows after a move.

use std::time::Duration;

use super::stale_tests::{Pair, announcement};
use super::*;
use crate::clock::TICK;
use crate::restart::senders::{QUIET_TIME, Table};

/// After how long the table counts as whole, if at each of 200 ticks the path of this number is being parsed.
fn whole_after(mut pair: Pair, number_at: fn(u32) -> u32) -> Option<Duration> {
    for replica in [&mut pair.owner.replica, &mut pair.standby] {
        if let crate::sessions::journal::Phase::Established(agreed) = &mut replica.phase {
            agreed.graceful_restart = None;
        }
    }
    let mut pair = pair.swap();
    let start = Instant::now();
    pair.owner.acknowledge(bgp::KEEPALIVE.len() as u64, start);
    let is_whole = |&ticks: &u32| {
        let now = start + TICK * ticks;
        let input = Record::Input(announcement(number_at(ticks)).into());
        pair.owner.replica.apply(input.clone());
        pair.standby.apply(input);
        let previous = now - TICK;
        pair.owner.handle_tick(Tick { previous, now });
        pair.receive(Vec::new());
        pair.owner.sent_table(&Default::default(), now) == Some(Table::Whole)
    };
    (1..200).find(is_whole).map(|ticks| TICK * ticks)
}

/// Bug 939.
#[test]
fn a_table_that_churns_without_growing_is_whole() {
    assert_eq!(whole_after(Pair::new(), |_| 1), Some(QUIET_TIME + TICK));
}

/// Bug 927.
#[test]
fn routes_that_replace_those_of_the_last_connection_are_growth() {
    let mut pair = Pair::new();
    pair.receive((1..200).flat_map(announcement).collect());

    assert_eq!(whole_after(pair.restart(true), |ticks| ticks), None);
}

/// Bug 947.
#[test]
fn a_connections_age_moves_with_it() {
    let mut pair = Pair::new();
    pair.standby.clocks.age = OPEN_TIME;
    assert!(pair.swap().owner.age(Instant::now()) >= OPEN_TIME);
}
