//! Changes that overtake a backlog at the cost of no range.

use bgp::Family;

use super::{bench::*, wire::Event};
use crate::{
    Pace,
    export::steps::Work,
    limits::{MOST_AHEAD, SHORT_STEP_BYTES},
};

const ROUTES: u32 = 4000;

/// Peers that have missed a change of every route, and have the fewest ranges that a crowd leaves them.
fn a_table_behind<const N: usize>() -> (Bench, [Peer; N]) {
    let mut bench = Bench::loaded(ROUTES);
    let peers = std::array::from_fn(|n| bench.joined(Peer::new(n as u8)));
    bench.exporter.limit_ranges(0);
    bench.decide(table(0..ROUTES, 1));
    bench.confirm();
    bench.tidy(&Vec::from_iter(&peers));
    (bench, peers)
}

#[test]
fn scattered_changes_and_withdrawals_overtake_in_a_crowd_for_one_pin() {
    let (mut bench, [mut peer]) = a_table_behind();
    for n in (0..20).map(|turn| turn * 200) {
        bench.decide(table(n..n + 1, 2));
        bench.withdraw([prefix(n + 100)]);
        bench.pull(&mut peer, ONE_STEP);
        assert_eq!([n, n + 100].map(|n| peer.med(prefix(n))), [Some(2), None]);
        assert!(peer.adj_rib_out.pins().count() <= 3);
        bench.tidy(&[&peer]);
    }
    assert!(peer.take().len() < ROUTES as usize / 4);
    bench.drain(&mut peer);
    assert!(peer.adj_rib_out.is_level());
    assert_eq!(peer.routes.len(), ROUTES as usize - 20);
}

#[test]
fn a_route_that_is_ahead_and_changes_back_is_sent_again() {
    let (mut bench, [mut peer]) = a_table_behind();
    for med in [2, 0, 1] {
        bench.decide(table(0..ROUTES, med).step_by(1000));
        bench.pull(&mut peer, ONE_STEP);
        assert!((0..4).all(|n| peer.med(prefix(n * 1000)) == Some(med)));
        bench.tidy(&[&peer]);
    }
    bench.drain(&mut peer);
    assert!((0..ROUTES).all(|n| peer.med(prefix(n)) == Some(1)));
}

#[test]
fn peers_with_the_same_routes_ahead_share_every_step() {
    let (mut bench, [mut first, mut second]) = a_table_behind();
    bench.exporter.limit(usize::MAX);
    bench.decide(table(0..ROUTES, 2).step_by(400));
    bench.drain(&mut first);
    let encoded = bench.exporter.stats().chunks_encoded;
    bench.drain(&mut second);
    assert_eq!(bench.exporter.stats().chunks_encoded, encoded);
    assert_eq!(first.routes, second.routes);
}

#[test]
fn peers_come_to_the_same_list_when_the_table_gets_busy() {
    let (mut bench, mut peers) = a_table_behind::<2>();
    for (first, asking) in [(0, 2), (100, 1)] {
        bench.decide(table(first..ROUTES, 2).step_by(1000));
        (peers.iter_mut().take(asking)).for_each(|peer| _ = bench.pull(peer, ONE_STEP));
    }
    bench.decide(table(1..ROUTES, 3).step_by(2));
    let [first, second] = peers.each_mut().map(|peer| {
        bench.pull(peer, ONE_STEP);
        let ranges = &peer.adj_rib_out.of(Family::Ipv4).unwrap().ranges;
        ranges.positions_ahead().to_vec()
    });
    assert!(first.len() == 8 && first == second);
}

#[test]
fn no_more_routes_run_ahead_than_the_limit() {
    let (mut bench, [mut peer]) = a_table_behind();
    for turn in 0..20 {
        bench.decide(table(turn * 4..ROUTES, 2).step_by(500));
        bench.pull(&mut peer, ONE_STEP);
        bench.tidy(&[&peer]);
    }
    let ranges = &peer.adj_rib_out.of(Family::Ipv4).unwrap().ranges;
    assert!((MOST_AHEAD / 2..=MOST_AHEAD).contains(&ranges.positions_ahead().len()));
    bench.drain(&mut peer);
}

/// Bug 1220.
#[test]
fn the_list_of_a_peer_that_is_slower_than_the_changes_stops_growing() {
    let (mut bench, [mut peer]) = a_table_behind();
    for turn in 2..10 {
        let mut long = path(SOURCE, 0, turn);
        long.attrs.communities = (0..200).collect();
        bench.decide((0..6).map(|n| (prefix(n * 500), long.clone())));
        bench.pull(&mut peer, ONE_STEP);
        bench.tidy(&[&peer]);
    }
    let ranges = &peer.adj_rib_out.of(Family::Ipv4).unwrap().ranges;
    assert_eq!(ranges.positions_ahead().len(), 1);
    bench.drain(&mut peer);
}

#[test]
fn the_beginning_of_a_flood_overtakes_nothing() {
    let (mut bench, [mut peer]) = a_table_behind();
    bench.decide(table(0..ROUTES, 2).step_by(200));
    let early = crate::Pins::new(bench.table.changed());
    bench.decide(table(1..ROUTES, 2).step_by(2));
    for mut pins in [early, crate::Pins::new(bench.table.changed())] {
        (peer.adj_rib_out.pins()).for_each(|pin| pins.add(pin.family, pin.span, pin.index, true));
        bench.table.keep(&pins);
    }
    bench.pull(&mut peer, ONE_STEP);
    assert_eq!(peer.adj_rib_out.range_count(), 2);
}

#[test]
fn a_refresh_sends_the_routes_that_are_ahead_once() {
    let (mut bench, [mut peer]) = a_table_behind();
    bench.decide(table(0..ROUTES, 2).step_by(400));
    bench.pull(&mut peer, ONE_STEP);
    peer.take();
    peer.adj_rib_out.request_refresh(Family::Ipv4);
    let events = bench.drain(&mut peer);
    assert_eq!(announced(&events).len(), ROUTES as usize);
    assert_eq!(events.last(), Some(&Event::EndRefresh(Family::Ipv4)));
}

#[test]
fn a_very_slow_reader_takes_no_long_step_that_another_has_left_in_the_cache() {
    let (mut bench, [mut quick, mut slow]) = a_table_behind();
    bench.decide((0..ROUTES).map(|n| (prefix(n), path(SOURCE, n / 4, n))));
    bench.tidy(&[&quick, &slow]);
    let short = Pace {
        wants_short_steps: true,
        ..ONE_STEP
    };
    bench.pull(&mut quick, ONE_STEP);
    bench.pull(&mut slow, short);
    assert!((1..=SHORT_STEP_BYTES).contains(&slow.bytes()) && quick.bytes() > SHORT_STEP_BYTES);
}

/// Bug 3005.
#[test]
fn no_pull_gives_a_peer_more_than_its_share_when_all_routes_that_are_ahead_change() {
    const SHARE_BYTES: usize = 32 * MOST_AHEAD;
    let pace = Pace {
        step_bytes: SHARE_BYTES,
        ..ONE_STEP
    };
    let listed = |peer: &Peer| {
        let table = peer.adj_rib_out.of(Family::Ipv4).unwrap();
        table.ranges.positions_ahead().len()
    };
    let scattered = |turn: u32, med| {
        (turn * 4..ROUTES).step_by(1000).map(move |n| {
            let mut path = path(SOURCE, n / 4, med);
            path.attrs.communities = (n..n + 20).collect();
            (prefix(n), path)
        })
    };
    for is_burst in [false, true] {
        let (mut bench, [mut peer]) = a_table_behind();
        for turn in 0..12 {
            bench.decide(scattered(turn, 2));
            bench.pull(&mut peer, pace);
            bench.tidy(&[&peer]);
        }
        assert!(listed(&peer) > MOST_AHEAD / 2);
        match is_burst {
            true => bench.decide((0..12).flat_map(|turn| scattered(turn, 3))),
            false => bench.configure(config("{ match.med = 2, then.med = 3 }", &[""])),
        }
        bench.confirm();
        bench.tidy(&[&peer]);
        let is_right = |peer: &Peer| {
            let mut all = (0..12).flat_map(|turn| scattered(turn, 3));
            all.all(|(name, _)| peer.med(name) == Some(3))
        };
        let most_bytes = (0..2000).map_while(|_| {
            peer.take();
            let is_done = is_right(&peer);
            bench.pull(&mut peer, pace);
            (!is_done).then(|| peer.bytes())
        });
        let most_bytes = most_bytes.max().unwrap();
        assert!(most_bytes <= SHARE_BYTES, "{most_bytes} bytes");
        assert!(is_right(&peer));
    }
}

/// Bug 2840.
#[test]
fn routes_that_are_ahead_take_new_rules_without_the_work_for_small_changes() {
    let (mut bench, [mut peer]) = a_table_behind();
    let scattered = |turn: u32| table(0..ROUTES, 2).skip(turn as usize * 4).step_by(1000);
    for turn in 0..8 {
        bench.decide(scattered(turn));
        bench.pull(&mut peer, ONE_STEP);
        bench.tidy(&[&peer]);
    }
    let held = peer.adj_rib_out.of(Family::Ipv4).unwrap();
    assert!(held.ranges.positions_ahead().len() > 16);
    bench.configure(config("{ match.med = 2, then.med = 3 }", &[""]));
    bench.confirm();
    let is_right = |_| {
        bench.pull(&mut peer, ONE_STEP);
        assert_eq!(bench.exporter.steps.spent_bytes[Work::Urgent as usize], 0);
        (0..8)
            .flat_map(scattered)
            .all(|(name, _)| peer.med(name) == Some(3))
    };
    assert!((0..40).any(is_right));
}
