//! The default routes that we originate, and routes that return to their source. Peers fail on any repeat.

use std::net::IpAddr;

use bgp::{Family, Prefix};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{bench::*, wire::Event};
use crate::{Exporter, test_names as names};

#[test]
fn our_default_route_and_the_tables_take_turns_without_a_gap_or_a_repeat() {
    let default: Prefix = "0.0.0.0/0".parse().unwrap();
    let settings = [
        ("", None),
        ("export = 'nothing'", None),
        ("default_originate.next_hops = ['1.1.1.1']", Some(1)),
        (
            "default_originate.next_hops = ['2.2.2.2'], export = 'nothing'",
            Some(2),
        ),
    ];
    for seed in 0..60 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut setting, mut is_in_table) = (*settings.choose(rng).unwrap(), false);
        let mut bench = Bench::new(config("", &[setting.0]));
        let mut peer = if seed % 2 == 0 {
            Peer::new(1)
        } else {
            Peer::new(1).with_ids()
        };
        for step in 0..30 {
            match rng.random_range(0..6) {
                0 | 1 => {
                    setting = *settings.choose(rng).unwrap();
                    bench.configure(config("", &[setting.0]));
                }
                2 => bench.decide(table(0..40, step)),
                3 if is_in_table => (_, is_in_table) = (bench.withdraw([default]), false),
                3 => is_in_table = true,
                4 => peer.adj_rib_out.request_refresh(Family::Ipv4),
                _ => bench.exporter = Exporter::default(),
            }
            if is_in_table {
                bench.decide([(default, path(SOURCE, step, 0))]);
            }
            bench.pull(&mut peer, ONE_STEP);
            bench.confirm();
            let has_gone = withdrawn(&bench.drain(&mut peer)).contains(&default);
            bench.tidy(&[&peer]);
            let due = setting
                .1
                .or((is_in_table && setting.0.is_empty()).then_some(9));
            let held = peer.routes.iter().filter(|it| it.0.0 == default);
            let held = Vec::from_iter(held.map(|it| it.1.0.next_hop));
            assert_eq!(
                held,
                Vec::from_iter(due.map(|it| IpAddr::from([it; 4]))),
                "{seed} {step}"
            );
            assert!(!has_gone || due.is_none(), "a gap: {seed} {step}");
        }
        assert_eq!(bench.exporter.needless_routes(), 0);
    }
}

#[test]
fn a_vpn_route_returns_to_its_source_only_with_accept_own() {
    let marks = "{ match.med = 1, then.add_community = ['accept-own'] }";
    let mut bench = Bench::new(config(marks, &["accept_own = true"]));
    let mut peer = bench.joined(Peer::new(1).with_vpn());
    let (vpn, plain) = (names::vpn(1, prefix(0)), prefix(0));
    let mut announce = |bench: &mut Bench, med| {
        bench.decide([vpn, plain].map(|name| (name, path(1, 0, med))));
        bench.confirm();
        let events = bench.drain(&mut peer);
        (announced(&events), withdrawn(&events))
    };
    assert_eq!(announce(&mut bench, 0), (vec![], vec![]));
    assert_eq!(announce(&mut bench, 1), (vec![vpn], vec![]));
    assert_eq!(announce(&mut bench, 2), (vec![], vec![vpn]));
    announce(&mut bench, 1);
    bench.configure(config(marks, &[""]));
    assert_eq!(announce(&mut bench, 1), (vec![], vec![vpn]));
}

/// The next hop of each announcement, and None for each withdrawal.
fn next_hops(events: Vec<Event>) -> Vec<Option<IpAddr>> {
    let each = events.into_iter().filter_map(|event| match event {
        Event::Announce(_, held) => Some(Some(held.0.next_hop)),
        Event::Withdraw(_) => Some(None),
        _ => None,
    });
    each.collect()
}

/// Bug 904.
#[test]
fn our_default_route_replaces_one_that_the_same_change_takes_from_the_table() {
    let default: Prefix = "0.0.0.0/0".parse().unwrap();
    let mut bench = Bench::loaded(40);
    bench.decide([(default, path(SOURCE, 0, 0))]);
    let mut peer = bench.joined(Peer::new(1));
    bench.configure(config("", &["default_originate.next_hops = ['1.1.1.1']"]));
    bench.withdraw([default]);
    assert_eq!(next_hops(bench.drain(&mut peer)), [Some([1; 4].into())]);
    bench.confirm();
    assert_eq!(bench.drain(&mut peer), []);
}

/// Bug 905.
#[test]
fn our_default_route_takes_a_new_next_hop_once_while_the_tables_flaps() {
    let default: Prefix = "0.0.0.0/0".parse().unwrap();
    let mut bench = Bench::new(config("", &["default_originate.next_hops = ['1.1.1.1']"]));
    let (mut peer, mut events) = (bench.joined(Peer::new(1)), Vec::new());
    bench.configure(config("", &["default_originate.next_hops = ['2.2.2.2']"]));
    for _ in 0..2 {
        bench.decide([(default, path(SOURCE, 0, 0))]);
        events.extend(bench.drain(&mut peer));
        bench.withdraw([default]);
        events.extend(bench.drain(&mut peer));
    }
    bench.confirm();
    events.extend(bench.drain(&mut peer));
    assert_eq!(next_hops(events), [Some([2; 4].into())]);
}

/// Bug 919.
#[test]
fn our_default_route_is_not_sent_to_its_next_hop() {
    let via = |n| {
        config(
            "",
            &[&format!("default_originate.next_hops = ['{}']", address(n))],
        )
    };
    let (mut bench, mut peers) = (Bench::new(via(1)), [1, 2].map(Peer::new));
    let sent = peers.each_mut().map(|it| next_hops(bench.drain(it)));
    assert_eq!(sent, [vec![], vec![Some(address(1))]]);
    bench.configure(via(2));
    bench.confirm();
    let sent = peers.each_mut().map(|it| next_hops(bench.drain(it)));
    assert_eq!(sent, [[Some(address(2))], [None]]);
}
