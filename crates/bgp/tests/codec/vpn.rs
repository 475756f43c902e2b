//! VPN-IPv4 (RFC 4364, RFC 8277).

use super::*;

const PE: Dialect = Dialect {
    families: Families::ALL,
    ..INTERNAL
};
const ZERO_RD: &str = "00000000 00000000";
/// Label 100, then 65000:1:10.1.2.0/24.
const ROUTE: &str = "70 000641 0000fde8 00000001 0a0102";

fn attribute(code: u8, value: &str) -> String {
    format!("80{code:02x}{:02x} {value}", hex(value).len())
}

fn reach(next_hop: &str, routes: &str) -> Vec<u8> {
    let value = format!("000180 {:02x} {next_hop} 00 {routes}", hex(next_hop).len());
    update("", &[&attribute(14, &value), ORIGIN, AS_PATH], "")
}

fn reach_over_ipv4(routes: &str) -> Vec<u8> {
    reach(&format!("{ZERO_RD} c0000201"), routes)
}

fn unreach(routes: &str) -> Vec<u8> {
    update("", &[&attribute(15, &format!("000180 {routes}"))], "")
}

type Said = (Vec<Route<Opaque>>, Vec<(Route<Opaque>, Vec<u8>)>);

/// The withdrawals and the announcements. No route may be read as unicast.
fn said(message: &[u8], dialect: &Dialect) -> Result<Said, (u8, u8)> {
    let heard = hear(message, dialect)?;
    assert!(heard.announced.is_empty() && heard.withdrawn.is_empty());
    let mut decoder = Decoder::default();
    let Ok(Message::Update(update)) = decoder.decode(message, dialect) else {
        panic!("not an UPDATE");
    };
    let read = |routes: WireRoutes<'_>| {
        assert_eq!(routes.read::<Ipv4>().count(), 0);
        Vec::from_iter(routes.read::<Opaque>().map(|(route, _)| route))
    };
    let announced = update
        .announced()
        .flat_map(|(attrs, routes)| read(routes).into_iter().map(|it| (it, attrs.to_vec())));
    Ok((
        update.withdrawn().flat_map(read).collect(),
        announced.collect(),
    ))
}

fn vpn_route(key: &str, label: u32) -> Route<Opaque> {
    let key = key.parse::<Key>().unwrap().of::<Opaque>().unwrap();
    Route {
        key,
        payload: OpaquePayload::of_labels(&[label]),
        path_id: 0,
    }
}

#[test]
fn a_route_goes_out_as_it_came_but_always_with_the_bottom_of_stack_bit() {
    // The second has no bottom-of-stack bit, and is the default route of a type 1 distinguisher.
    let message = reach_over_ipv4(&format!("{ROUTE} 58 fffffe 0001c000 02010007"));
    let (_, announced) = said(&message, &PE).unwrap();
    let (routes, attrs): (Vec<_>, Vec<_>) = announced.into_iter().unzip();
    assert_eq!(routes[0], vpn_route("65000:1:10.1.2.0/24", 100));
    assert_eq!(routes[1].key.to_string(), "192.0.2.1:7:0.0.0.0/0");
    assert_eq!(
        Attributes::parse(&attrs[0]).unwrap().next_hop.to_string(),
        "192.0.2.1"
    );
    let mut out = Vec::new();
    Route::announce(&mut out, &attrs[0], &routes, &PE).unwrap();
    assert_eq!(
        out,
        reach_over_ipv4(&format!("{ROUTE} 58 ffffff 0001c000 02010007"))
    );
}

#[test]
fn a_withdrawal_is_read_with_any_label_and_written_with_the_one_of_rfc_8277() {
    let route = vpn_route("65000:1:10.1.2.0/24", 100);
    for label in ["800000", "000000", "000641", "123450"] {
        let (withdrawn, _) = said(&unreach(&ROUTE.replace("000641", label)), &PE).unwrap();
        assert_eq!(
            Vec::from_iter(withdrawn.iter().map(|it| &it.key)),
            [&route.key]
        );
    }
    let mut out = Vec::new();
    Route::withdraw(&mut out, &[route], &PE);
    assert_eq!(out, unreach(&ROUTE.replace("000641", "800000")));
}

/// Labels 100 and 200, then 65000:7, as ExaBGP sends them without the capability.
const STACK: &str = "000640 000c81 0000fde8 00000007";

#[test]
fn a_stack_of_labels_names_the_same_route_with_or_without_the_capability() {
    let with_stacks = |most| Dialect {
        most_labels: ByFamily::all(most),
        ..PE
    };
    for (nlri, prefix) in [
        (format!("70 {STACK}"), "0.0.0.0/0"),
        (format!("78 {STACK} 0a"), "10.0.0.0/8"),
        (format!("88 {STACK} cb0071"), "203.0.113.0/24"),
    ] {
        let expected = Route::<Opaque> {
            payload: OpaquePayload::of_labels(&[100, 200]),
            ..vpn_route(&format!("65000:7:{prefix}"), 0)
        };
        for dialect in [PE, with_stacks(2)] {
            let (route, attrs) = said(&reach_over_ipv4(&nlri), &dialect).unwrap().1.remove(0);
            assert_eq!(route, expected);
            // GoBGP repeats the stack in a withdrawal.
            assert_eq!(said(&unreach(&nlri), &dialect).unwrap().0[0].key, route.key);
            let (mut out, routes) = (Vec::new(), [route]);
            let sent = Route::announce(&mut out, &attrs, &routes, &PE);
            assert_eq!(sent, Err(Unsendable::Labels));
            Route::announce(&mut out, &attrs, &routes, &with_stacks(2)).unwrap();
            assert_eq!(out, reach_over_ipv4(&nlri));
        }
    }
    let three = Route::<Opaque> {
        payload: OpaquePayload::of_labels(&[16, 17, 18]),
        ..vpn_route("1:1:0.0.0.0/0", 0)
    };
    assert!(three.suits(&with_stacks(3)) && !three.suits(&with_stacks(2)));
}

#[test]
fn one_label_without_the_bottom_of_stack_bit_is_not_taken_for_a_stack() {
    // The third byte of this route distinguisher would pass for the end of a second label.
    let message = reach_over_ipv4("70 000640 0000fde8 00000001 0a0102");
    let (_, announced) = said(&message, &PE).unwrap();
    assert_eq!(announced[0].0, vpn_route("65000:1:10.1.2.0/24", 100));
}

#[test]
fn a_route_that_can_be_read_both_ways_or_has_too_many_labels_is_treated_as_withdrawn() {
    let seven = format!("e8 {} 000641 0000fde8 00000007", "000640 ".repeat(6));
    for (nlri, readings) in [("70 000640 000101 0000fde8 00000007", 2), (&seven, 1)] {
        let (withdrawn, announced) =
            said(&reach_over_ipv4(&format!("{nlri} {ROUTE}")), &PE).unwrap();
        assert_eq!((withdrawn.len(), announced.len()), (readings, 1), "{nlri}");
        assert_eq!(announced[0].0, vpn_route("65000:1:10.1.2.0/24", 100));
    }
}

#[test]
fn stacks_are_agreed_only_where_both_sides_offer_them() {
    let open = |router_id: u8, capabilities| Open {
        asn: 1,
        hold_time: 9,
        router_id: [router_id; 4].into(),
        capabilities,
    };
    let theirs = Capabilities {
        most_labels: ByFamily::from_fn(|it| 2 * u8::from(it == Family::Ipv4Labelled)),
        ..Capabilities::usual(Families::ALL)
    };
    let (ours, expected) = (Capabilities::usual(Families::ALL), theirs.most_labels);
    let agreed = negotiate(&open(1, ours), &open(2, theirs), ExpectedAs::Internal).unwrap();
    assert_eq!(agreed.dialect.most_labels, expected);
}

#[test]
fn an_ipv6_next_hop_needs_the_capability_for_this_family() {
    let (global, local) = (
        format!("{ZERO_RD} {IPV6_NEXT_HOP}"),
        "fe800000 00000000 00000000 00000001",
    );
    let with = |family| Dialect {
        extended_next_hop: Families::only(family),
        ..PE
    };
    for next_hop in [global.clone(), format!("{global} {ZERO_RD} {local}")] {
        let message = reach(&next_hop, ROUTE);
        assert_eq!(said(&message, &with(Family::Ipv4)).unwrap().0.len(), 1);
        let (route, attrs) = said(&message, &with(Family::Vpnv4)).unwrap().1.remove(0);
        let (mut out, routes) = (Vec::new(), [route]);
        assert_eq!(
            Route::announce(&mut out, &attrs, &routes, &with(Family::Ipv4)),
            Err(Unsendable::NextHop)
        );
        Route::announce(&mut out, &attrs, &routes, &with(Family::Vpnv4)).unwrap();
        assert_eq!(out, reach(&global, ROUTE));
    }
}

#[test]
fn what_hides_the_routes_resets_the_session() {
    let too_short = "57 000641 0000fde8 00000001";
    let too_long = "79 000641 0000fde8 00000001 0a010203 00";
    let cut = "70 000641 0000fde8 00000001 0a01";
    for routes in [too_short, too_long, cut] {
        assert_eq!(said(&reach_over_ipv4(routes), &PE), Err((3, 9)), "{routes}");
        assert_eq!(said(&unreach(routes), &PE), Err((3, 9)), "{routes}");
    }
    for next_hop in ["c0000201", IPV6_NEXT_HOP, ZERO_RD, ""] {
        assert_eq!(
            said(&reach(next_hop, ROUTE), &PE),
            Err((3, 9)),
            "{next_hop}"
        );
    }
}

#[test]
fn a_session_without_the_family_ignores_its_routes() {
    assert_eq!(
        said(&reach_over_ipv4(ROUTE), &INTERNAL),
        Ok(Said::default())
    );
    assert_eq!(hear(&unreach(""), &INTERNAL).unwrap().end_of_rib, None);
    assert_eq!(
        hear(&unreach(""), &PE).unwrap().end_of_rib,
        Some(Family::Vpnv4)
    );
    assert_eq!(end_of_rib(Family::Vpnv4), unreach(""));
}

#[test]
fn a_path_id_comes_before_the_length() {
    let only = Families::only(Family::Vpnv4);
    let dialect = Dialect {
        add_path_in: only,
        add_path_out: only,
        ..PE
    };
    let message = reach_over_ipv4(&format!("00000007 {ROUTE}"));
    let (route, attrs) = said(&message, &dialect).unwrap().1.remove(0);
    assert_eq!(route.path_id, 7);
    let mut out = Vec::new();
    Route::announce(&mut out, &attrs, &[route], &dialect).unwrap();
    assert_eq!(out, message);
}

#[test]
fn the_room_that_is_promised_is_exactly_what_one_message_holds() {
    let routes =
        |count| Vec::from_iter((0..count).map(|n| vpn_route(&format!("1:{n}:0.0.0.0/0"), 16)));
    for padding in 3700..4060 {
        let mut attrs = Attributes::new([192, 0, 2, 1].into());
        attrs.others = [
            &[0xd0, 99][..],
            &u16::to_be_bytes(padding),
            &vec![0; padding.into()],
        ]
        .concat();
        let attrs = attrs.to_bytes();
        let is_one_message = |count| {
            let mut out = Vec::new();
            let written = Route::announce(&mut out, &attrs, &routes(count), &PE);
            written.is_ok() && message_len(&out, MAX_MESSAGE) == Ok(Some(out.len()))
        };
        let count = Route::<Opaque>::room(Family::Vpnv4, &attrs, &PE) / 12;
        assert!(
            (count == 0 || is_one_message(count)) && !is_one_message(count + 1),
            "{padding}"
        );
    }
}

#[test]
fn every_kind_of_route_distinguisher_reads_back_from_its_text() {
    for (text, bits) in [
        ("65000:4294967295", 0x0000_fde8_ffff_ffff),
        ("192.0.2.1:7", 0x0001_c000_0201_0007),
        ("4200000000:7", 0x0002_fa56_ea00_0007),
        ("65000L:7", 0x0002_0000_fde8_0007),
        ("0x0009000000000001", 0x0009_0000_0000_0001),
    ] {
        let key = vpn_route(&format!("{text}:10.0.0.0/8"), 16).key;
        assert_eq!(key.bytes()[..8], u64::to_be_bytes(bits));
        assert_eq!(key.to_string(), format!("{text}:10.0.0.0/8"));
    }
    for text in [
        "65000:10.0.0.0/8",
        "70000:70000:10.0.0.0/8",
        "1:1:10.0.0.0/33",
        "1:1:10.0.0.0",
    ] {
        assert!(text.parse::<Key>().is_err(), "{text}");
    }
}

#[test]
fn a_longest_match_stays_inside_its_vpn() {
    let key = |text: &str| text.parse::<Key>().unwrap();
    let (outer, inner) = (key("1:1:10.0.0.0/8"), key("1:1:10.1.2.0/24"));
    assert!(outer.contains(&inner) && inner.covering()[16] == outer);
    assert!(!key("1:2:10.0.0.0/8").contains(&inner) && !key("10.0.0.0/8").contains(&inner));
}
