//! What goes first, and what must wait.

use bgp::{Family, NO_ADVERTISE};

use super::{bench::*, wire::Event};
use crate::{Pace, limits::IDLE_TRIMS, test_names as names};

#[test]
fn small_changes_overtake_a_first_table_wherever_they_lie() {
    let (mut bench, mut peer) = (Bench::loaded(1000), Peer::new(1));
    bench.pull(&mut peer, ONE_STEP);
    bench.tidy(&[&peer]);
    let sent = announced(&peer.take())[0];
    let unsent = (0..1000).map(prefix).filter(|&it| peer.med(it).is_none());
    let changed = Vec::from_iter(unsent.step_by(300).chain([sent]));
    bench.decide(changed.iter().map(|&it| (it, path(SOURCE, 0, 1))));
    bench.pull(&mut peer, ONE_STEP);
    assert!(changed.iter().all(|&it| peer.med(it) == Some(1)));
    assert!(peer.routes.len() < 50);
    bench.drain(&mut peer);
    assert_eq!(peer.routes.len(), 1000);
}

#[test]
fn a_quick_first_table_is_overtaken_only_where_it_has_been() {
    let (mut bench, mut peer) = (Bench::loaded(1000), Peer::new(1));
    let quick = Pace {
        is_slow: false,
        ..ONE_STEP
    };
    bench.pull(&mut peer, quick);
    bench.tidy(&[&peer]);
    let sent = announced(&peer.take())[0];
    let unsent = (0..1000).map(prefix).filter(|&it| peer.med(it).is_none());
    let changed = Vec::from_iter(unsent.step_by(300).chain([sent]));
    bench.decide(changed.iter().map(|&it| (it, path(SOURCE, 0, 1))));
    bench.pull(&mut peer, quick);
    assert_eq!(peer.med(sent), Some(1));
    assert_eq!(peer.adj_rib_out.pins().count(), 1);
    bench.drain(&mut peer);
    assert!(changed.iter().all(|&it| peer.med(it) == Some(1)));
}

#[test]
fn routes_that_have_overtaken_a_backlog_leave_the_rest_packed() {
    let mut bench = Bench::loaded(1000);
    let mut peer = bench.joined(Peer::new(1));
    bench.decide(table(0..1000, 1));
    for n in 0..8 {
        bench.pull(&mut peer, ONE_STEP);
        bench.tidy(&[&peer]);
        bench.decide(table(n * 100 + 1..n * 100 + 2, 2));
    }
    bench.settle(&mut [&mut peer]);
    assert_eq!(peer.messages.len(), 250 + 8);
}

#[test]
fn a_change_overtakes_the_backlog_of_another_family() {
    let mut bench = Bench::loaded(1000);
    let mut peer = bench.joined(Peer::new(1).with_vpn());
    bench.decide(table(0..1000, 1));
    let vpn = names::vpn(1, prefix(0));
    bench.decide([(vpn, path(SOURCE, 0, 0))]);
    bench.pull(&mut peer, ONE_STEP);
    let sent = announced(&peer.take());
    assert!(sent[0] == vpn && sent.len() < 50);
}

#[test]
fn a_peer_that_is_slower_than_the_churn_gets_every_route_in_one_round_and_its_markers() {
    let (mut bench, mut peer) = (Bench::loaded(200), Peer::new(1));
    peer.adj_rib_out.request_refresh(Family::Ipv4);
    let mut steps = 0;
    while !peer.adj_rib_out.is_sent_only_changes() {
        steps += 1;
        bench.decide(table(0..200, steps));
        bench.confirm();
        bench.pull(&mut peer, ONE_STEP);
    }
    let events = peer.take();
    let is_marker = |it: &Event| matches!(it, Event::EndOfRib(_) | Event::EndRefresh(_));
    let rounds = events.split(is_marker).map(|it| announced(it).len());
    assert_eq!(Vec::from_iter(rounds), [200, 200, 0]);
}

#[test]
fn a_stalled_peer_is_sent_nothing_of_what_came_and_went() {
    let mut bench = Bench::loaded(100);
    let mut peer = bench.joined(Peer::new(1));
    bench.decide(table(0..300, 1));
    bench.withdraw((50..300).map(prefix));
    bench.decide(table(0..99, 0));
    assert_eq!(bench.drain(&mut peer), [Event::Withdraw(prefix(99).into())]);
}

#[test]
fn a_peer_keeps_its_route_and_gets_its_marker_while_a_hidden_decision_is_unproven() {
    let mut bench = Bench::loaded(2);
    let mut early = bench.joined(Peer::new(1));
    let mut hidden = path(SOURCE, 0, 1);
    hidden.attrs.communities.push(NO_ADVERTISE);
    bench.decide([(prefix(0), hidden), (prefix(1), path(SOURCE, 0, 1))]);
    assert_eq!(announced(&bench.drain(&mut early)), [prefix(1)]);
    let mut late = bench.joined(Peer::new(2));
    assert!(late.adj_rib_out.has_first_table() && late.routes == early.routes);
    bench.confirm();
    for peer in [&mut early, &mut late] {
        assert_eq!(bench.drain(peer), [Event::Withdraw(prefix(0).into())]);
    }
}

#[test]
fn a_prefix_that_moves_to_another_rd_is_announced_before_it_is_withdrawn() {
    let mut bench = Bench::loaded(0);
    let under = |rd| (0..300).map(move |n| (names::vpn(rd, prefix(n)), path(SOURCE, 0, 0)));
    bench.decide(under(1));
    let mut peer = bench.joined(Peer::new(1).with_vpn());
    bench.decide(under(2));
    bench.withdraw(under(1).map(|it| it.0));
    let events = bench.drain(&mut peer);
    for n in 0..300 {
        let gone = Event::Withdraw(names::vpn(1, prefix(n)).into());
        let before = &events[..events.iter().position(|it| *it == gone).unwrap()];
        assert!(announced(before).contains(&names::vpn(2, prefix(n))));
    }
}

#[test]
fn only_the_path_ids_that_differ_are_sent_and_the_new_ones_first() {
    let mut bench = Bench::new(config("", &["add_path.send = 3"]));
    let paths = |ids: [u8; 2]| {
        let path = |id| super::wire::TestPath {
            id,
            ..path(SOURCE + id, 0, id.into())
        };
        [(prefix(0), ids.map(path).to_vec())]
    };
    bench.decide_ranked(paths([1, 2]));
    let mut peer = bench.joined(Peer::new(1).with_ids());
    bench.decide_ranked(paths([3, 2]));
    let [Event::Announce(new, _), Event::Withdraw(old)] = &bench.drain(&mut peer)[..] else {
        panic!("one path replaces one other");
    };
    assert_eq!((new.path_id, old.path_id), (3, 1));
}

#[test]
fn routes_that_return_under_another_origin_are_withdrawn_once_for_all_laggards() {
    let mut bench = Bench::loaded(400);
    let mut peers = [1, 2, 3].map(|it| bench.joined(Peer::new(it)));
    bench.withdraw((0..400).map(prefix));
    bench.decide((0..400).map(|n| (prefix(n), path(SOURCE, 1000 + n / 4, 0))));
    let [first, others @ ..] = &mut peers;
    bench.drain(first);
    let encoded = bench.exporter.stats().chunks_encoded;
    for peer in others {
        assert_eq!(bench.drain(peer).len(), 2 * 400);
        assert_eq!(peer.routes, first.routes);
    }
    assert_eq!(bench.exporter.stats().chunks_encoded, encoded);
}

#[test]
fn a_refresh_sends_one_family_between_markers_and_its_request_outlives_a_record() {
    let mut bench = Bench::loaded(100);
    bench.decide([(names::vpn(1, prefix(0)), path(SOURCE, 0, 0))]);
    let mut peer = bench.joined(Peer::new(1).with_vpn());
    let mut session = peer.adj_rib_out.clone();
    bench.decide(table(0..1, 1));
    bench.drain(&mut peer);
    let on_its_way = peer.adj_rib_out.since(&session);
    session.request_refresh(Family::Ipv4);
    session.apply(&on_its_way);
    peer.adj_rib_out = session;
    let events = bench.drain(&mut peer);
    assert_eq!(events[0], Event::BeginRefresh(Family::Ipv4));
    assert_eq!(events[101..], [Event::EndRefresh(Family::Ipv4)]);
}

#[test]
fn a_node_that_is_behind_waits_and_one_that_has_forgotten_refuses() {
    let (mut bench, mut behind) = (Bench::loaded(10), Bench::loaded(10));
    bench.decide(table(0..1, 1));
    let mut peer = bench.joined(Peer::new(1));
    assert_eq!(behind.pull(&mut peer, Pace::AT_ONCE), crate::Pulled::Later);
    bench.decide(table(0..1, 2));
    bench.tidy(&[]);
    assert_eq!(bench.pull(&mut peer, Pace::AT_ONCE), crate::Pulled::Unknown);
    assert_eq!(peer.take(), []);
}

#[test]
fn missed_changes_stay_cached_for_long_only_if_a_slow_peer_has_taken_them() {
    for are_slow in [[false, false], [true, false], [false, true]] {
        let mut bench = Bench::loaded(1000);
        let peers = [1, 2].map(|it| bench.joined(Peer::new(it)));
        (0..=IDLE_TRIMS).for_each(|_| bench.exporter.trim());
        bench.decide(table(0..1000, 1));
        for (mut peer, is_slow) in peers.into_iter().zip(are_slow) {
            bench.pull(
                &mut peer,
                Pace {
                    is_slow,
                    ..ONE_STEP
                },
            );
        }
        (0..IDLE_TRIMS).for_each(|_| bench.exporter.trim());
        assert_eq!(bench.exporter.cached_bytes() > 0, are_slow.contains(&true));
    }
}

/// Bug 902.
#[test]
fn small_changes_overtake_a_first_table_however_late_its_peer_reads() {
    let (mut bench, mut peer) = (Bench::loaded(1000), Peer::new(1));
    (0..20).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    bench.tidy(&[&peer]);
    let sent = announced(&peer.take())[0];
    let unsent = (0..1000).map(prefix).filter(|&it| peer.med(it).is_none());
    let changed = Vec::from_iter(unsent.step_by(300));
    bench.decide(changed.iter().map(|&it| (it, path(SOURCE, 0, 1))));
    bench.withdraw([sent]);
    bench.tidy(&[&peer]);
    bench.pull(&mut peer, ONE_STEP);
    assert_eq!(peer.med(sent), None);
    assert!(changed.iter().all(|&it| peer.med(it) == Some(1)));
}

/// Bug 902. They are more than the peer may have ranges.
#[test]
fn a_long_trickle_of_withdrawals_keeps_overtaking_a_first_table() {
    let (mut bench, mut peer) = (Bench::loaded(4000), Peer::new(1));
    (0..20).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    bench.tidy(&[&peer]);
    for name in announced(&peer.take()).into_iter().step_by(2).take(60) {
        bench.withdraw([name]);
        bench.tidy(&[&peer]);
        bench.pull(&mut peer, ONE_STEP);
        assert_eq!(withdrawn(&peer.take()), [name]);
    }
    assert!(!peer.adj_rib_out.has_first_table());
}

/// Bug 914.
#[test]
fn a_change_overtakes_the_first_table_of_another_family_however_late_its_peer_reads() {
    let (mut bench, mut peer) = (Bench::loaded(4), Peer::new(1).with_vpn());
    bench.decide(table(0..1000, 0).map(|(name, path)| (names::vpn(1, name), path)));
    (0..5).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    bench.tidy(&[&peer]);
    bench.decide(table(0..1, 1));
    bench.tidy(&[&peer]);
    bench.pull(&mut peer, ONE_STEP);
    assert_eq!(peer.med(prefix(0)), Some(1));
}

/// Bug 903. The table is not calm.
#[test]
fn routes_that_return_under_another_origin_go_ahead_of_the_backlog() {
    let mut bench = Bench::loaded(1000);
    let mut peer = bench.joined(Peer::new(1));
    let moved = Vec::from_iter((0..1000).step_by(200));
    bench.withdraw(moved.iter().map(|&n| prefix(n)));
    bench.decide(
        moved
            .iter()
            .map(|&n| (prefix(n), path(SOURCE, 5000 + n, 2))),
    );
    bench.decide(table(0..1000, 1).filter(|it| moved.iter().all(|&n| prefix(n) != it.0)));
    bench.pull(&mut peer, ONE_STEP);
    assert!(moved.iter().all(|&n| peer.med(prefix(n)) == Some(2)));
}

/// Bug 1180.
#[test]
fn a_burst_does_not_wait_for_the_end_of_a_slow_first_table() {
    let (mut bench, mut peer) = (Bench::loaded(40), Peer::new(1).with_vpn());
    bench.decide(table(0..4000, 0).map(|(name, path)| (names::vpn(1, name), path)));
    (0..20).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    let sent = announced(&peer.take());
    bench.withdraw(sent.clone());
    bench.tidy(&[&peer]);
    (0..40).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    assert_eq!(withdrawn(&peer.take()).len(), sent.len());
    assert!(!peer.adj_rib_out.has_first_table());
}

/// Bug 1222.
#[test]
fn a_burst_does_not_wait_for_its_turn_in_a_slow_refresh() {
    let mut bench = Bench::loaded(4000);
    let mut peer = bench.joined(Peer::new(1));
    peer.adj_rib_out.request_refresh(Family::Ipv4);
    bench.pull(&mut peer, ONE_STEP);
    bench.withdraw((0..4000).step_by(100).map(prefix));
    bench.tidy(&[&peer]);
    (0..10).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    let mut events = peer.take();
    assert_eq!(withdrawn(&events).len(), 40);
    events.extend(bench.drain(&mut peer));
    let again = announced(&events);
    assert!((0..4000).all(|n| n % 100 == 0 || again.contains(&prefix(n))));
    assert_eq!(events.last(), Some(&Event::EndRefresh(Family::Ipv4)));
}

#[test]
fn bursts_that_overtake_a_refresh_do_not_keep_its_end_away() {
    let mut bench = Bench::loaded(400);
    let mut peer = bench.joined(Peer::new(1));
    peer.adj_rib_out.request_refresh(Family::Ipv4);
    let ends = (1..100).any(|turn| {
        bench.decide(table(0..400, turn).step_by(10));
        bench.confirm();
        bench.tidy(&[&peer]);
        bench.pull(&mut peer, ONE_STEP);
        peer.adj_rib_out.is_sent_only_changes()
    });
    assert!(ends);
}

/// Bug 1220.
#[test]
fn small_changes_of_one_family_keep_no_burst_of_another_behind_a_first_table() {
    let (mut bench, mut peer) = (Bench::loaded(4), Peer::new(1).with_vpn());
    bench.decide(table(0..4000, 0).map(|(name, path)| (names::vpn(1, name), path)));
    (0..6).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    let mut sent = announced(&peer.take());
    sent.retain(|&it| (0..4).all(|n| it != prefix(n)));
    bench.withdraw(sent.clone());
    for turn in 1..20 {
        bench.tidy(&[&peer]);
        bench.decide(table(0..4, turn));
        bench.confirm();
        bench.pull(&mut peer, ONE_STEP);
    }
    assert_eq!(withdrawn(&peer.take()).len(), sent.len());
    assert!(!peer.adj_rib_out.has_first_table());
}

/// Whether 20 routes from so many origins overtake a slow first table or refresh.
fn burst_overtakes(origins: u32, is_refresh: bool) -> bool {
    let (mut bench, mut peer) = (Bench::loaded(4000), Peer::new(1));
    if is_refresh {
        bench.drain(&mut peer);
        peer.adj_rib_out.request_refresh(Family::Ipv4);
    }
    (0..5).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    bench.tidy(&[&peer]);
    let pace = Pace {
        oldest: bench.table.changed(),
        ..ONE_STEP
    };
    bench.decide((4000..4020).map(|n| (prefix(n), path(SOURCE, 5000 + n % origins, 1))));
    bench.tidy(&[&peer]);
    (0..5).for_each(|_| _ = bench.pull(&mut peer, pace));
    let has_all = (4000..4020).all(|n| peer.med(prefix(n)) == Some(1));
    bench.drain(&mut peer);
    has_all
}

/// Bugs 1222 and 1300.
#[test]
fn a_burst_of_announcements_from_a_few_origins_overtakes_a_slow_table() {
    assert_eq!([false, true].map(|it| burst_overtakes(5, it)), [true; 2]);
}

#[test]
fn a_burst_of_vpn_routes_from_a_few_origins_overtakes_a_slow_first_table() {
    let (mut bench, mut peer) = (Bench::loaded(0), Peer::new(1).with_vpn());
    bench.decide(table(0..4000, 0).map(|(name, path)| (names::vpn(1, name), path)));
    (0..5).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    bench.tidy(&[&peer]);
    let pace = Pace {
        oldest: bench.table.changed(),
        ..ONE_STEP
    };
    let name = |n| names::vpn(1, prefix(n));
    bench.decide((4000..4020).map(|n| (name(n), path(SOURCE, 5000 + n % 5, 1))));
    bench.tidy(&[&peer]);
    (0..5).for_each(|_| _ = bench.pull(&mut peer, pace));
    assert!((4000..4020).all(|n| peer.med(name(n)) == Some(1)));
}

/// Bug 1300.
#[test]
fn a_scattered_burst_overtakes_a_slow_first_table() {
    assert!(burst_overtakes(20, false));
}

/// Bug 1222.
#[test]
fn a_scattered_burst_overtakes_a_slow_refresh() {
    assert!(burst_overtakes(20, true));
}

/// Bug 1412. The small changes take most of the work that a step of the exporter has for such.
#[test]
fn costly_small_changes_of_one_family_keep_no_burst_of_another_behind_a_first_table() {
    let (mut bench, mut peer) = (Bench::loaded(4), Peer::new(1).with_vpn());
    bench.decide(table(0..4000, 0).map(|(name, path)| (names::vpn(1, name), path)));
    (0..6).for_each(|_| _ = bench.pull(&mut peer, ONE_STEP));
    let mut sent = announced(&peer.take());
    sent.retain(|&it| (0..4).all(|n| it != prefix(n)));
    bench.withdraw(sent.clone());
    for turn in 1..20 {
        bench.tidy(&[&peer]);
        let mut long = path(SOURCE, 0, turn);
        long.attrs.communities = (0..500).collect();
        bench.decide([(prefix(0), long)]);
        bench.confirm();
        bench.pull(&mut peer, ONE_STEP);
    }
    assert_eq!(withdrawn(&peer.take()).len(), sent.len());
    assert!(!peer.adj_rib_out.has_first_table());
}

/// Bug 1514.
#[test]
fn a_burst_from_before_a_session_takes_none_of_its_ranges() {
    let (mut bench, mut peer) = (Bench::loaded(4000), Peer::new(1));
    bench.tidy(&[]);
    bench.decide((4000..4020).map(|n| (prefix(n), path(SOURCE, 5000 + n % 5, 1))));
    bench.tidy(&[]);
    let pace = Pace {
        oldest: bench.table.changed(),
        ..ONE_STEP
    };
    (0..5).for_each(|_| _ = bench.pull(&mut peer, pace));
    assert_eq!(peer.adj_rib_out.pins().count(), 1);
}
