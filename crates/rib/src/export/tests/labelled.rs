//! Labelled unicast, whose routes are urgent.

use bgp::{Families, Family, Key, Opaque, OpaquePayload, Route};

use super::{bench::*, wire::TestPath};
use crate::{BatchWriter, DecisionWriter, Pace, Path, Recipient};

fn host(n: u32) -> Key {
    let name = format!("ipv4-labelled:{}/32", prefix(n).address());
    name.parse().unwrap()
}

fn decide(bench: &mut Bench, routes: impl Iterator<Item = (Key, TestPath)>) {
    let mut batch = BatchWriter::default();
    for (
        key,
        TestPath {
            source,
            role,
            attrs,
            ..
        },
    ) in routes
    {
        let route = Route::<Opaque> {
            key: key.of::<Opaque>().unwrap(),
            payload: OpaquePayload::of_labels(&[16]),
            path_id: 0,
        };
        let (attrs, mut writer) = (&attrs.to_bytes(), DecisionWriter::default());
        let decision = writer.single(Path {
            source,
            role,
            attrs,
        });
        batch
            .announce_route(route.to_wire(&mut Vec::new()), decision)
            .unwrap();
    }
    bench.apply(batch);
    bench.confirm();
}

fn pulled_bytes(bench: &mut Bench, peer: &mut Peer, pace: Pace) -> usize {
    peer.dialect.families = Families::only(Family::Ipv4Labelled);
    let (address, dialect, mut out) = (peer.address, &peer.dialect, Vec::new());
    let groups = &bench.rules.groups(address, dialect).unwrap();
    let to = Recipient {
        address,
        dialect,
        groups,
    };
    bench.exporter.begin_step();
    (bench.exporter).pull(
        &bench.table,
        &bench.rules,
        to,
        &mut peer.adj_rib_out,
        pace,
        &mut out,
    );
    out.iter().map(|it| it.bytes().len()).sum()
}

/// Bug 915.
#[test]
fn urgent_routes_under_churn_fill_no_more_than_a_peers_room_and_its_table_ends() {
    let (mut bench, mut peer) = (Bench::loaded(0), Peer::new(1));
    let pace = Pace {
        room_bytes: 2000,
        step_bytes: 2000,
        ..Pace::AT_ONCE
    };
    for turn in 0..30 {
        decide(
            &mut bench,
            (0..300).map(|n| (host(n), path(SOURCE, n, turn))),
        );
        let bytes = pulled_bytes(&mut bench, &mut peer, pace);
        assert!(bytes <= 3 * pace.step_bytes, "{bytes} bytes in turn {turn}");
    }
    assert!(peer.adj_rib_out.has_first_table());
}

/// Bug 1101.
#[test]
fn a_change_of_aigp_alone_is_not_sent_over_ebgp() {
    let config = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
        policy.all.default = 'accept'
        group.g = { role = 'ebgp', export = 'all', families = ['ipv4-labelled'] }
        peer = [{ address = '192.0.2.1', group = 'g' }]";
    let (mut bench, mut peer) = (
        Bench::new(config::Config::parse(config).unwrap()),
        Peer::new(1),
    );
    peer.dialect.external = true;
    let is_sent = [10, 20].map(|metric| {
        let mut path = path(SOURCE, 0, 0);
        path.attrs.others = vec![0x80, 26, 11, 1, 0, 11, 0, 0, 0, 0, 0, 0, 0, metric];
        decide(&mut bench, [(host(0), path)].into_iter());
        pulled_bytes(&mut bench, &mut peer, Pace::AT_ONCE) > 50
    });
    assert_eq!(is_sent, [true, false]);
}

/// Bug 1184.
#[test]
fn a_labelled_route_that_returns_from_another_origin_is_only_replaced() {
    let [replaced, returned] = [false, true].map(|leaves| {
        let (mut bench, mut peer) = (Bench::loaded(0), Peer::new(1));
        let key = || "ipv4-labelled:10.0.0.0/24".parse::<Key>().unwrap();
        decide(&mut bench, [(key(), path(SOURCE, 1, 0))].into_iter());
        pulled_bytes(&mut bench, &mut peer, Pace::AT_ONCE);
        if leaves {
            let mut batch = BatchWriter::default();
            batch.withdraw(key());
            bench.apply(batch);
        }
        decide(&mut bench, [(key(), path(SOURCE, 2, 0))].into_iter());
        pulled_bytes(&mut bench, &mut peer, Pace::AT_ONCE)
    });
    assert!(replaced > 0);
    assert_eq!(returned, replaced);
}

/// Bug 915.
#[test]
fn churn_does_not_lengthen_a_first_table_of_urgent_routes() {
    let [quiet, churning] = [0, 1].map(|churn| {
        let (mut bench, mut peer) = (Bench::loaded(0), Peer::new(1));
        let (mut bytes, mut turn) = (0, 0);
        while !peer.adj_rib_out.has_first_table() {
            if turn * (1 - churn) == 0 {
                let routes = (0..300).map(|n| (host(n), path(SOURCE, n, turn)));
                decide(&mut bench, routes);
            }
            bytes += pulled_bytes(&mut bench, &mut peer, ONE_STEP);
            turn += 1;
        }
        bytes
    });
    assert!(churning < quiet * 5 / 4, "{churning} bytes for {quiet}");
}
