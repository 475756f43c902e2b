//! The steps of the decision process that only some families have.

use bgp::{Opaque, OpaqueKey, OpaquePayload, Route};

use super::*;
use crate::Step;

/// The step at which the first of two paths loses. Its peer has the lower router id.
fn second_wins(family: bgp::Family, paths: [Attributes; 2]) -> Option<Step> {
    second_wins_at(Owner::new(), family, paths)
}

fn second_wins_at(mut owner: Owner, family: bgp::Family, paths: [Attributes; 2]) -> Option<Step> {
    let key = OpaqueKey::example(family).unwrap();
    for (host, attrs) in (1..).zip(paths) {
        let (from, mut routes) = (source(Role::Client, host), RouteWriter::default());
        let route = Route::<Opaque> {
            payload: OpaquePayload::of_labels(&[host.into()]),
            ..Route::named(key.clone(), 0)
        };
        routes.announce(&attrs.to_bytes(), route.to_wire(&mut Vec::new()));
        owner.shards.add_source(from.clone());
        (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
        owner.settle();
    }
    let best = owner.table.get(key.clone()).unwrap().best().unwrap().source;
    let fates = owner.shards.explain(key, config::LocationId::OWN);
    assert_eq!(fates[0].source.address, best);
    fates[1]
        .lost_at
        .filter(|_| best == source(Role::Client, 2).address)
}

#[test]
fn a_gateway_beats_a_static_mac_and_that_beats_any_move() {
    let moved = |times: u64| 0x0600 << 48 | times;
    let rising = [
        0x0002 << 48,
        moved(1),
        moved(1 << 20),
        moved(1 << 40),
        0x030d << 48,
    ];
    let path = |community, local_pref| Attributes {
        extended_communities: vec![community],
        local_pref: Some(local_pref),
        ..through(&[1])
    };
    for pair in rising.windows(2) {
        let paths = || [path(pair[0], 200), path(pair[1], 100)];
        assert_eq!(
            second_wins(bgp::Family::Evpn, paths()),
            Some(Step::MacMobility)
        );
        assert_eq!(second_wins(bgp::Family::Vpnv4, paths()), None);
    }
    let paths = [path(moved(3), 100), path(moved(3), 200)];
    assert_eq!(second_wins(bgp::Family::Evpn, paths), Some(Step::LocalPref));
}

#[test]
fn aigp_comes_between_local_pref_and_the_as_path() {
    let path = |metric: Option<u64>, hops: &[u32]| Attributes {
        others: metric.map_or(vec![], |it| {
            [&[0x80, 26, 11, 1, 0, 11], &it.to_be_bytes()[..]].concat()
        }),
        ..through(hops)
    };
    let wins = |paths| second_wins(bgp::Family::Ipv4Labelled, paths);
    assert_eq!(
        wins([path(None, &[1]), path(Some(1 << 40), &[1, 2])]),
        Some(Step::Aigp)
    );
    assert_eq!(
        wins([path(Some(8), &[1]), path(Some(7), &[1, 2])]),
        Some(Step::Aigp)
    );
    let far = Attributes {
        next_hop: FAR_NEXT_HOP.into(),
        ..path(Some(7), &[1])
    };
    assert_eq!(wins([far, path(Some(8), &[1, 2])]), Some(Step::Aigp));
    let preferred = Attributes {
        local_pref: Some(200),
        ..path(None, &[1])
    };
    assert_eq!(
        wins([path(Some(7), &[1]), preferred]),
        Some(Step::LocalPref)
    );
}

#[test]
fn accept_own_follows_local_pref_in_ip_vpns_where_it_is_configured() {
    use bgp::Family::{Evpn, Vpnv4, Vpnv6};
    const PEER: &str = "[[peer]]\naddress = '10.0.0.2'\ngroup = 'clients'\nfamilies = ['vpnv4']\naccept_own = true";
    for (peer, family, local_pref, step) in [
        (PEER, Vpnv4, 100, Some(Step::AcceptOwn)),
        (PEER, Vpnv6, 100, Some(Step::AcceptOwn)),
        (PEER, Vpnv4, 99, None),
        (PEER, Evpn, 100, None),
        ("", Vpnv4, 100, None),
    ] {
        let marked = Attributes {
            communities: vec![bgp::ACCEPT_OWN],
            local_pref: Some(local_pref),
            ..through(&[1, 2])
        };
        let found = second_wins_at(Owner::with(peer), family, [through(&[1]), marked]);
        assert_eq!(found, step, "{family} {local_pref} {peer}");
    }
}

#[test]
fn bug_910_an_sr_policy_that_import_leaves_without_a_path_is_refused() {
    let key = OpaqueKey::example(bgp::Family::Ipv4SrPolicy).unwrap();
    let attrs = Attributes {
        communities: vec![bgp::NO_ADVERTISE],
        others: vec![0xc0, 23, 4, 0, 15, 0, 0],
        ..through(&[64500])
    };
    let mut owner = Owner::with(
        "[[peer]]\naddress = '10.0.2.1'\ngroup = 'upstreams'\nattributes.discard = [23]",
    );
    for role in [Role::Client, Role::Ebgp] {
        let (from, mut routes) = (source(role, 1), RouteWriter::default());
        let route = Route::<Opaque>::named(key.clone(), 0);
        routes.announce(&attrs.to_bytes(), route.to_wire(&mut Vec::new()));
        owner.shards.add_source(from.clone());
        (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
    }
    owner.settle();
    assert_eq!(
        owner.table.get(key).unwrap().best().unwrap().role,
        Role::Client
    );
}
