//! What a crowd of PEs costs once a burst has turned the order of withdrawals on (bug 1911). These tests count, and time nothing.

use bgp::Prefix;

use super::{
    bench::{Bench, Peer, prefix},
    targets::{crowd, loaded, routes, steps},
};
use crate::{LogIndex, Pace, Pulled, test_names as names};

const VPNS: u32 = 40;

/// The first route of each VPN moves into the next, under a route distinguisher of its own for each `turn`.
fn move_routes(bench: &mut Bench, vpns: std::ops::Range<u32>, turn: u16) {
    let name = |vpn, turn| -> Prefix { names::vpn(turn, prefix(4 * vpn)) };
    let path = |vpn: u32| routes(vpn..vpn + 1, 0).next().unwrap().1;
    let moved = |vpn| (name(vpn, turn + 1), path((vpn + u32::from(turn)) % VPNS));
    bench.decide(vpns.clone().map(moved));
    bench.withdraw(vpns.map(|vpn| name(vpn, turn)));
}

/// The steps that are encoded for so many PEs, each of which begins its round at an index of its own.
fn cost_of_backlogs(count: u8) -> u64 {
    let (mut bench, mut peers) = (loaded(VPNS), crowd(count, 30));
    let other_routes = |vpns, med| routes(vpns, med).skip(1).step_by(4);
    for (med, peer) in (1..).zip(&mut peers) {
        bench.drain(peer);
        bench.decide(other_routes(0..1, med));
    }
    move_routes(&mut bench, 0..VPNS, 1);
    bench.decide(other_routes(0..VPNS, 50));
    let pace = Pace {
        room_bytes: 1,
        oldest: bench.table.changed(),
        ..Pace::AT_ONCE
    };
    let before = steps(&bench);
    for (med, peer) in (60..).zip(&mut peers) {
        bench.pull(peer, pace);
        bench.decide(other_routes(0..1, med));
    }
    assert!(bench.settle(&mut Vec::from_iter(&mut peers)));
    steps(&bench) - before
}

#[test]
fn peers_at_different_views_share_the_steps_that_defer_withdrawals() {
    let [few, many] = [3, 9].map(cost_of_backlogs);
    assert!(many <= few * 3 / 2, "{few} and {many}");
}

/// The steps that a new owner encodes for so many PEs, which it takes over in mid-burst.
fn cost_of_a_takeover(count: u8) -> u64 {
    let (mut bench, mut peers) = (loaded(VPNS), crowd(count + 1, 30));
    let mut own = peers.pop().unwrap();
    let since = |oldest| Pace {
        oldest,
        ..Pace::AT_ONCE
    };
    bench.drain(&mut own);
    bench.decide(routes(30..31, 1));
    // The last owner's links end at other indexes.
    let new_owner = std::mem::take(&mut bench.exporter);
    assert!(bench.settle(&mut Vec::from_iter(&mut peers)));
    bench.exporter = new_owner;
    for first in (0..30).step_by(3) {
        move_routes(&mut bench, first..first + 3, 1);
        bench.pull(&mut own, since(LogIndex(0)));
    }
    let (before, pace) = (steps(&bench), since(bench.table.changed()));
    let has_caught_up = |peer: &mut Peer| {
        bench.pull(peer, pace);
        bench.pull(peer, pace) == Pulled::UpToDate
    };
    assert!(peers.iter_mut().all(has_caught_up));
    steps(&bench) - before
}

#[test]
fn a_takeover_costs_the_rest_of_one_link() {
    assert_eq!([1, 8].map(cost_of_a_takeover), [1, 1]);
}
