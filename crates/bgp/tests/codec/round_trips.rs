//! Whatever is written reads back the same, and no damage to it causes a panic.

use std::net::{IpAddr, Ipv4Addr};

use proptest::{
    collection::vec,
    option,
    prelude::*,
    sample::{select, subsequence},
};

use super::*;

fn families() -> impl Strategy<Value = Families> {
    subsequence(&Family::UNICAST[..], 0..=2).prop_map(Families::from)
}

prop_compose! {
    fn dialect()(four_byte_as: bool, extended: bool, add_path in families()) -> Dialect {
        let max_message = if extended { MAX_EXTENDED_MESSAGE } else { MAX_MESSAGE };
        Dialect { four_byte_as, max_message, add_path_in: add_path, add_path_out: add_path, extended_next_hop: Families::only(Family::Ipv4), ..INTERNAL }
    }
}

prop_compose! {
    fn segment()(set in prop::bool::weighted(0.2), asns in vec(prop_oneof![4 => 1..65536_u32, 1 => 1..=u32::MAX], 1..40)) -> Segment {
        Segment { kind: if set { SegmentKind::Set } else { SegmentKind::Sequence }, asns }
    }
}

prop_compose! {
    fn attributes(next_hop: IpAddr)(
        origin in select(&[Origin::Igp, Origin::Egp, Origin::Incomplete][..]),
        segments in vec(segment(), 0..4),
        (med, local_pref, originator_id) in any::<(Option<u32>, Option<u32>, Option<Ipv4Addr>)>(),
        communities in vec(any::<u32>(), 0..80),
        large_communities in vec(any::<[u32; 3]>(), 0..3),
        extended_communities in vec(any::<u64>(), 0..3),
        cluster_list in vec(any::<Ipv4Addr>(), 0..3),
        others in subsequence(vec!["400600", "c00708 00010000 0a000001", "e00b01 ff", "e01500", "e0ff02 abcd"], 0..=5),
        partial: bool,
    ) -> Attributes {
        let partial = u64::from(partial && !communities.is_empty()) << 8;
        Attributes {
            next_hop, origin, as_path: AsPath { segments }, med, local_pref, communities, large_communities,
            extended_communities, originator_id, cluster_list, others: hex(&others.concat()), partial,
        }
    }
}

/// A dialect, and routes of one family with attributes that it can carry.
fn announcement(most: usize) -> impl Strategy<Value = (Dialect, Attributes, Vec<Nlri>)> {
    let kinds = [
        (Family::Ipv4, "192.0.2.1"),
        (Family::Ipv4, "2001:db8::1"),
        (Family::Ipv6, "2001:db8::1"),
    ];
    (dialect(), select(kinds.to_vec())).prop_flat_map(move |(dialect, (family, next_hop))| {
        let route = (
            any::<u128>(),
            0..=if family == Family::Ipv4 { 32 } else { 128_u8 },
            any::<u32>(),
        )
            .prop_map(move |(bits, len, id)| Nlri {
                prefix: Prefix::from_bits(family, bits, len).unwrap(),
                path_id: if dialect.add_path_out.contains(family) {
                    id
                } else {
                    0
                },
            })
            .prop_map(|Nlri { prefix, path_id }| {
                // What is not unicast is ignored on receipt. Without its first bit it is.
                let bits = prefix.bits() & u128::MAX >> u32::from(!prefix.is_unicast());
                let prefix = Prefix::from_bits(prefix.family(), bits, prefix.len()).unwrap();
                Nlri { prefix, path_id }
            });
        (
            Just(dialect),
            attributes(next_hop.parse().unwrap()),
            vec(route, 1..most),
        )
    })
}

prop_compose! {
    fn open()(
        (short_asn, long_asn, hold_time, router_id) in any::<(u16, Option<u32>, u16, Ipv4Addr)>(),
        [route_refresh, enhanced_refresh, extended_message, restarting, notification] in any::<[bool; 5]>(),
        extended in subsequence(&[Family::Ipv4, Family::Vpnv4][..], 0..=2),
        [add_path_receive, add_path_send, kept, forwarding] in [families(), families(), families(), families()],
        carried in subsequence(&Family::ALL[..], 1..=Family::COUNT),
        restart_time in option::of(0..4096_u16),
        stale_time in option::of(1..1_u32 << 24),
        stacks in select(&[0_u8, 2, 255][..]),
        role in option::of(select(&[Relation::Provider, Relation::Peer][..])),
    ) -> Open {
        let forwarding = forwarding.intersection(kept);
        let long_lived = stale_time.map(|time| LongLived { stale_time: ByFamily::from_fn(|it| time * u32::from(kept.contains(it))), forwarding });
        let graceful_restart = restart_time.map(|restart_time| GracefulRestart { restarting, notification, restart_time, families: kept, forwarding, long_lived });
        let capabilities = Capabilities {
            families: carried.into(), four_byte_as: long_asn.is_some(), route_refresh, enhanced_refresh,
            extended_message, extended_next_hop: extended.into(), add_path_receive, add_path_send, graceful_restart, role,
            most_labels: ByFamily::from_fn(|it| stacks * u8::from(kept.contains(it))),
        };
        Open { asn: long_asn.unwrap_or(short_asn.into()), hold_time, router_id, capabilities }
    }
}

fn damaged(mut bytes: Vec<u8>, from: usize, damage: Vec<(usize, u8)>) -> Vec<u8> {
    for (at, value) in damage {
        let at = from + at % (bytes.len() - from);
        bytes[at] = value;
    }
    bytes
}

proptest! {
    #[test]
    fn routes_survive_the_wire((dialect, attrs, routes) in announcement(1500)) {
        let bytes = attrs.to_bytes();
        let heard = hear(&announce(&bytes, &routes, &dialect).unwrap(), &dialect).unwrap();
        let announced = routes.iter().map(|&route| (route, bytes.clone())).collect();
        prop_assert_eq!(heard, Heard { announced, ..Heard::default() });
        let mut out = Vec::new();
        write_withdrawals(&mut out, &routes, &dialect);
        prop_assert_eq!(hear(&out, &dialect), Ok(Heard { withdrawn: routes, ..Heard::default() }));
    }

    #[test]
    fn the_parsed_form_and_the_view_agree((_, attrs, routes) in announcement(2)) {
        let bytes = attrs.to_bytes();
        prop_assert_eq!(&Attributes::parse(&bytes).unwrap(), &attrs);
        let view = AttrView::new(&bytes).unwrap();
        prop_assert_eq!(view.next_hop(), attrs.next_hop);
        prop_assert!(view.communities().eq(attrs.communities));
        prop_assert_eq!(routes[0].prefix.to_string().parse(), Ok(routes[0].prefix));
    }

    #[test]
    fn reading_over_another_set_leaves_nothing_of_that((_, mut first, _) in announcement(2), (_, second, _) in announcement(2)) {
        first.read(&second.to_bytes()).unwrap();
        prop_assert_eq!(first, second);
    }

    #[test]
    fn an_open_survives_the_wire(open in open()) {
        let mut decoder = Decoder::default();
        let heard = decoder.decode(&open.encode(), &Dialect::default());
        prop_assert!(matches!(&heard, Ok(Message::Open(heard)) if *heard == open), "{heard:?}");
    }

    #[test]
    fn what_is_accepted_of_a_damaged_update_is_canonical((dialect, attrs, routes) in announcement(4), damage in vec(any::<(usize, u8)>(), 1..6)) {
        let sent = damaged(announce(&attrs.to_bytes(), &routes, &dialect).unwrap(), HEADER_LEN, damage);
        for (route, attrs) in hear(&sent, &dialect).unwrap_or_default().announced {
            prop_assert_eq!(&Attributes::parse(&attrs).unwrap().to_bytes(), &attrs);
            prop_assert_eq!(hear(&announce(&attrs, &[route], &dialect).unwrap(), &dialect).unwrap().announced, [(route, attrs)]);
        }
    }

    #[test]
    fn damage_cannot_panic((dialect, attrs, routes) in announcement(4), open in open(), damage in vec(any::<(usize, u8)>(), 1..6)) {
        let _ = Decoder::default().decode(&damaged(open.encode(), 16, damage.clone()), &dialect);
        let attrs = damaged(attrs.to_bytes(), 0, damage);
        let _ = Attributes::parse(&attrs).map(|parsed| parsed.to_bytes());
        let _ = AttrView::new(&attrs).map(|view| (view.as_path_len(), view.neighbour_as(), view.communities().count()));
        let _ = announce(&attrs, &routes, &dialect);
    }
}
