//! One test for each rule of RFC 7606, named after its section, and for the rules of its neighbours.

use super::*;

const EXTERNAL: Dialect = Dialect {
    external: true,
    ..INTERNAL
};

/// Announces one prefix with `extra`, in place of any usual attribute of the same type.
fn with(extra: &str, dialect: &Dialect) -> Result<Heard, (u8, u8)> {
    let usual = [ORIGIN, AS_PATH, NEXT_HOP]
        .into_iter()
        .filter(|usual| extra.get(2..4) != usual.get(2..4));
    hear(
        &update("", &usual.chain([extra]).collect::<Vec<_>>(), NLRI),
        dialect,
    )
}

fn reach(flags: &str, value: &str) -> String {
    format!("{flags}0e{:02x} {value}", hex(value).len())
}

fn ipv6(next_hop: &str, nlri: &str) -> String {
    reach(
        "80",
        &format!("000201 {:02x} {next_hop} 00 {nlri}", hex(next_hop).len()),
    )
}

#[track_caller]
fn assert_withdrawn(heard: Result<Heard, (u8, u8)>, routes: &[&str]) {
    let heard = heard.unwrap();
    assert_eq!(
        heard.withdrawn,
        routes.iter().copied().map(route).collect::<Vec<_>>()
    );
    assert_eq!(heard.announced, []);
    assert!(
        heard
            .faults
            .iter()
            .any(|fault| fault.verdict == Verdict::Withdraw)
    );
}

#[track_caller]
fn withdraws(attributes: &[&str]) {
    for attribute in attributes {
        assert_withdrawn(with(attribute, &INTERNAL), &["10.1.2.0/24"]);
    }
}

#[track_caller]
fn discards(dialect: &Dialect, attributes: &[&str]) {
    for attribute in attributes {
        let heard = with(attribute, dialect).unwrap();
        assert_eq!(heard.announced, with("", dialect).unwrap().announced);
        assert_eq!(
            heard
                .faults
                .iter()
                .map(|fault| fault.verdict)
                .collect::<Vec<_>>(),
            [Verdict::Discard]
        );
    }
}

/// Checks that `sent` is held as `kept`, after ORIGIN and AS_PATH.
#[track_caller]
fn keeps(sent: &str, kept: &str) {
    let announced = vec![(
        route("10.1.2.0/24"),
        hex(&format!("04c0000201 {ORIGIN} {AS_PATH} {kept}")),
    )];
    assert_eq!(
        with(sent, &INTERNAL),
        Ok(Heard {
            announced,
            ..Heard::default()
        })
    );
}

#[test]
fn s3b_lengths_that_exceed_the_message_reset() {
    for body in ["0005 00 0000", "0000 0005 40010100", "0001 00 00"] {
        assert_eq!(hear(&message(2, &hex(body)), &INTERNAL), Err((3, 1)));
    }
}

#[test]
fn s3c_wrong_flags_withdraw() {
    withdraws(&[
        "c00101 00",
        "000101 00",
        "400404 00000001",
        "800804 00010001",
        "800600",
    ]);
}

#[test]
fn s3d_a_missing_mandatory_attribute_withdraws() {
    for rest in [[AS_PATH, NEXT_HOP], [ORIGIN, NEXT_HOP], [ORIGIN, AS_PATH]] {
        assert_withdrawn(hear(&update("", &rest, NLRI), &INTERNAL), &["10.1.2.0/24"]);
    }
    let reach = ipv6(IPV6_NEXT_HOP, "20 20010db8");
    assert_withdrawn(
        hear(&update("", &[&reach, ORIGIN], ""), &INTERNAL),
        &["2001:db8::/32"],
    );
}

#[test]
fn s3g_only_the_first_of_a_repeated_attribute_counts() {
    let heard = with("800404 00000001 800404 00000002 800401 ff", &INTERNAL).unwrap();
    assert_eq!((heard.attributes().med, heard.faults.len()), (Some(1), 2));
}

#[test]
fn s3g_repeated_multiprotocol_attributes_reset() {
    let reach = ipv6(IPV6_NEXT_HOP, "00");
    assert_eq!(with(&format!("{reach} {reach}"), &INTERNAL), Err((3, 1)));
    assert_eq!(with("800f03 000201 800f03 000201", &INTERNAL), Err((3, 1)));
}

#[test]
fn s3h_the_strongest_verdict_wins() {
    withdraws(&["400601 00 800401 00"]);
    assert_eq!(with("800401 00 800f02 0002", &INTERNAL), Err((3, 9)));
}

#[test]
fn s3j_every_route_of_the_message_is_withdrawn() {
    let attributes = [
        "400101 09",
        AS_PATH,
        NEXT_HOP,
        &ipv6(IPV6_NEXT_HOP, "10 2001"),
        "800f06 000201 10 2002",
    ];
    let heard = hear(&update("08 0b", &attributes, NLRI), &INTERNAL);
    assert_withdrawn(
        heard,
        &["11.0.0.0/8", "2002::/16", "10.1.2.0/24", "2001::/16"],
    );
}

#[test]
fn s4_attributes_that_overrun_or_underrun_withdraw() {
    withdraws(&["c00808 00010001", "c0", "c008", "d00800"]);
    assert_eq!(with("800f09 000201", &INTERNAL), Err((3, 1)));
}

#[test]
fn s4_only_two_attributes_may_be_empty() {
    keeps("400600", "400600");
    assert_eq!(
        with("400200", &INTERNAL).unwrap().attributes().as_path,
        AsPath::default()
    );
    withdraws(&[
        "400100", "400300", "800400", "400500", "c00800", "800900", "800a00", "c01000", "c02000",
    ]);
}

#[test]
fn s5_2_an_error_with_no_route_in_sight_resets() {
    let without_routes = |attribute| hear(&update(NLRI, &[attribute], ""), &INTERNAL);
    assert_eq!(without_routes("400101 09"), Err((3, 6)));
    assert_eq!(without_routes("400202 0900"), Err((3, 11)));
    assert_eq!(without_routes("800401 00"), Err((3, 5)));
    assert_eq!(without_routes("c00808 00"), Err((3, 1)));
    assert_eq!(
        without_routes("400601 00").unwrap().withdrawn,
        [route("10.1.2.0/24")]
    );
}

#[test]
fn s5_3_unreadable_prefixes_reset() {
    for bad in ["21 0a01020304", "18 0a01"] {
        assert_eq!(hear(&update(bad, &[], ""), &INTERNAL), Err((3, 10)));
        assert_eq!(
            hear(&update("", &[ORIGIN, AS_PATH, NEXT_HOP], bad), &INTERNAL),
            Err((3, 10))
        );
    }
    for bad in [
        &ipv6(IPV6_NEXT_HOP, &format!("81 {IPV6_NEXT_HOP} 00")),
        &ipv6(IPV6_NEXT_HOP, "20 2001"),
        "800f05 000201 20 20",
    ] {
        assert_eq!(with(bad, &INTERNAL), Err((3, 9)));
    }
}

#[test]
fn s5_3_short_or_misflagged_multiprotocol_attributes_reset() {
    assert_eq!(with("800e04 00020100", &INTERNAL), Err((3, 9)));
    assert_eq!(with("800f02 0002", &INTERNAL), Err((3, 9)));
    assert_eq!(with("c00f03 000201", &INTERNAL), Err((3, 4)));
}

#[test]
fn s7_1_origin() {
    withdraws(&["400101 03", "400102 0000"]);
}

#[test]
fn s7_2_as_path() {
    let confederation = "400206 0301 00000001";
    withdraws(&[
        "400206 0501 00000001",
        "400206 0202 00000001",
        "400207 0201 00000001 02",
        "400202 0200",
        confederation,
    ]);
}

#[test]
fn s7_3_next_hop() {
    withdraws(&["400303 c00002", "400305 c000020100"]);
    withdraws(&[
        "400304 00000000",
        "400304 7f000001",
        "400304 e0000001",
        "400304 ffffffff",
    ]);
}

#[test]
fn s7_4_med() {
    withdraws(&["800403 000001"]);
}

#[test]
fn s7_5_local_pref() {
    withdraws(&["400503 000001"]);
    discards(&EXTERNAL, &["400504 00000001", "400501 00"]);
}

#[test]
fn s7_6_atomic_aggregate() {
    discards(&INTERNAL, &["400601 00"]);
}

#[test]
fn s7_7_aggregator() {
    discards(&INTERNAL, &["c00706 0001 0a000001"]);
    keeps("c00708 00000001 0a000001", "c00708 00000001 0a000001");
    let heard = with("400200 c00708 00000001 0a000001", &TWO_BYTE).unwrap();
    assert_eq!((heard.attributes().others, heard.faults.len()), (vec![], 1));
}

#[test]
fn s7_8_communities() {
    withdraws(&["c00806 00010001 0001"]);
}

#[test]
fn s7_9_originator_id() {
    withdraws(&["800908 0a000001 0a000001"]);
    discards(&EXTERNAL, &["800904 0a000001", "800901 00"]);
}

#[test]
fn s7_10_cluster_list() {
    withdraws(&["800a05 0a000001 00"]);
    discards(&EXTERNAL, &["800a04 0a000001", "800a01 00"]);
}

#[test]
fn s7_11_a_next_hop_of_the_wrong_length_resets() {
    assert_eq!(with(&ipv6("c0000201", "00"), &INTERNAL), Err((3, 9)));
    assert_eq!(
        with(&reach("80", "000201 10 2001 00"), &INTERNAL),
        Err((3, 9))
    );
}

#[test]
fn s7_14_extended_communities() {
    withdraws(&["c01004 00020001"]);
    keeps("c01008 7f7f000000000000", "c01008 7f7f000000000000");
}

#[test]
fn s7_15_ipv6_extended_communities() {
    withdraws(&["c01908 0002000000000000"]);
}

#[test]
fn rfc7607_as_zero() {
    withdraws(&["40020a 0202 00000001 00000000"]);
    discards(&INTERNAL, &["c00708 00000000 0a000001"]);
}

#[test]
fn rfc8092_large_communities() {
    withdraws(&["c02008 00000001 00000002"]);
    let (a, b) = ("000000090000000900000009", "000000010000000100000001");
    keeps(&format!("c02024 {a} {b} {a}"), &format!("c02018 {a} {b}"));
}

#[test]
fn rfc9234_only_to_customer() {
    withdraws(&["c02302 0001", "c02304 00000000"]);
}

#[test]
fn a_next_hop_that_no_host_may_have_withdraws() {
    for address in ["00010203", "f0000001", "fffffffe"] {
        let attributes = [ORIGIN, AS_PATH, &format!("400304 {address}")];
        let heard = hear(&update("", &attributes, NLRI), &EXTERNAL);
        assert_withdrawn(heard, &["10.1.2.0/24"]);
    }
}

#[test]
fn rfc4271_unknown_attributes() {
    keeps("c0c802 abcd", "e0c802 abcd");
    keeps("80c802 abcd", "");
    assert_eq!(with("40c802 abcd", &INTERNAL), Err((3, 2)));
}

#[test]
fn rfc4271_order_and_spare_flags_make_no_difference() {
    keeps(
        "df080004 00010001 a00404 00000007",
        "800404 00000007 c00804 00010001",
    );
    keeps("e00804 00010001", "e00804 00010001");
}

#[test]
fn rfc4271_trailing_bits_are_ignored() {
    let heard = hear(&update("09 0aff 00 14 0a01ff", &[], ""), &INTERNAL).unwrap();
    assert_eq!(
        heard.withdrawn,
        ["10.128.0.0/9", "0.0.0.0/0", "10.1.240.0/20"].map(route)
    );
}

#[test]
fn rfc4760_a_family_that_was_not_agreed_is_ignored() {
    let only = |family| Dialect {
        families: Families::only(family),
        ..INTERNAL
    };
    let both = update(
        "",
        &[&ipv6(IPV6_NEXT_HOP, "10 2001"), ORIGIN, AS_PATH, NEXT_HOP],
        NLRI,
    );
    for (family, kept) in [(Family::Ipv4, "10.1.2.0/24"), (Family::Ipv6, "2001::/16")] {
        let heard = hear(&both, &only(family)).unwrap();
        assert_eq!(
            heard
                .announced
                .iter()
                .map(|(route, _)| *route)
                .collect::<Vec<_>>(),
            [route(kept)]
        );
    }
    keeps(&reach("80", "000180 01 ff 00 ffff"), "");
}

#[test]
fn rfc4760_next_hop_is_ignored_without_classic_routes() {
    let attributes = [
        &ipv6(IPV6_NEXT_HOP, "10 2001"),
        ORIGIN,
        AS_PATH,
        "400304 00000000",
    ];
    assert_eq!(
        hear(&update("", &attributes, ""), &INTERNAL)
            .unwrap()
            .announced
            .len(),
        1
    );
}

#[test]
fn rfc2545_only_the_global_next_hop_is_kept() {
    let link_local = "fe800000 00000000 00000000 00000001";
    let heard = |next_hop: &str| {
        hear(
            &update("", &[&ipv6(next_hop, "10 2001"), ORIGIN, AS_PATH], ""),
            &INTERNAL,
        )
    };
    assert_eq!(
        heard(&format!("{IPV6_NEXT_HOP} {link_local}")),
        heard(IPV6_NEXT_HOP)
    );
    assert_eq!(
        heard(IPV6_NEXT_HOP)
            .unwrap()
            .attributes()
            .next_hop
            .to_string(),
        "2001:db8::1"
    );
    assert_withdrawn(heard(link_local), &["2001::/16"]);
}

#[test]
fn rfc8950_an_ipv6_next_hop_needs_the_capability() {
    let sent = update(
        "",
        &[
            &reach("80", &format!("000101 10 {IPV6_NEXT_HOP} 00 {NLRI}")),
            ORIGIN,
            AS_PATH,
        ],
        "",
    );
    assert_withdrawn(hear(&sent, &INTERNAL), &["10.1.2.0/24"]);
    let heard = hear(
        &sent,
        &Dialect {
            extended_next_hop: Families::only(Family::Ipv4),
            ..INTERNAL
        },
    )
    .unwrap();
    assert!(heard.attributes().next_hop.is_ipv6());
}

#[test]
fn a_fault_says_what_was_done() {
    let fault = with("800403 000001", &INTERNAL).unwrap().faults[0];
    assert_eq!(
        fault.to_string(),
        "MULTI_EXIT_DISC has the wrong length, so the routes are treated as withdrawn"
    );
}

/// An optional transitive attribute.
fn passed_on(code: u8, value: &str) -> String {
    format!("c0{code:02x}{:02x} {value}", hex(value).len())
}

#[track_caller]
fn becomes(code: u8, value: &str, kept: &str) {
    let heard = with(&passed_on(code, value), &INTERNAL).unwrap();
    assert_eq!(heard.attributes().others, hex(&passed_on(code, kept)));
}

#[test]
fn rfc_8669_and_9252_prefix_sid() {
    let index = "010007 00 0000 00000064";
    let srv6 = format!("050022 00 01001e 00 {IPV6_NEXT_HOP} 00 0013 00 010006 281810001040");
    for good in [index, "030008 0000 003e80 001f40", "630001 ff", &srv6] {
        becomes(40, good, good);
    }
    becomes(40, &format!("{index} 010007 00 0000 00000065"), index);
    for bad in [
        "",
        "0100",
        "010007 00",
        "010001 00",
        "030002 0000",
        "040000",
    ] {
        discards(&INTERNAL, &[&passed_on(40, bad)]);
    }
    for bad in [
        "050000",
        "050001 00",
        "050003 00 0100",
        "060005 00 010001 00",
    ] {
        withdraws(&[&passed_on(40, bad)]);
    }
}

#[test]
fn rfc_6514_pmsi_tunnel() {
    for good in [
        "00 00 000000",
        "00 06 000064 c0000201",
        "00 02 000000 06 0001 04 c0000201 0001 ff",
    ] {
        becomes(22, good, good);
    }
    for bad in [
        "",
        "00",
        "00 06 000064 c00002",
        &format!("00 06 000064 {IPV6_NEXT_HOP}"),
        "00 70 000000",
        "00 02 000000 06",
    ] {
        withdraws(&[&passed_on(22, bad)]);
        discards(&EXTERNAL, &[&passed_on(22, bad)]);
    }
}

#[test]
fn rfc_9012_tunnel_encapsulation() {
    let vxlan = "0008 0010 060a 00000000 0001 c0000201 800001 ff";
    let short_endpoint = "0008 0008 0606 00000000 0001";
    becomes(23, vxlan, vxlan);
    becomes(23, &format!("{short_endpoint} {vxlan}"), vxlan);
    for bad in ["", "0008", "0008 0005 06", "0008 0002 0609", short_endpoint] {
        withdraws(&[&passed_on(23, bad)]);
        discards(&EXTERNAL, &[&passed_on(23, bad)]);
    }
}

#[test]
fn rfc_6368_attribute_set() {
    let good = format!("0000fbf4 {ORIGIN} {AS_PATH}");
    becomes(128, &good, &good);
    for bad in [
        "0000",
        "0000fbf4 4001",
        "0000fbf4 400101 07",
        "0000fbf4 800f03 000101",
    ] {
        withdraws(&[&passed_on(128, bad)]);
    }
}

#[test]
fn a_non_transitive_or_withdrawn_attribute_is_not_passed_on_whatever_its_flags_say() {
    for code in [26, 28, 29] {
        becomes_nothing(&passed_on(code, "00"));
    }
}

#[track_caller]
fn becomes_nothing(attribute: &str) {
    assert_eq!(with(attribute, &INTERNAL), with("", &INTERNAL));
}

#[test]
fn rfc_9252_a_bad_srv6_service_withdraws_whatever_else_is_wrong() {
    let (index, bad_index) = ("010007 00 0000 00000064", "010001 00");
    let srv6 = format!("050022 00 01001e 00 {IPV6_NEXT_HOP} 00 0013 00 010006 281810001040");
    for bad in [
        srv6.replacen("050022", "050023", 1),
        format!("{index} 060005 00"),
        format!("{index} 05"),
        format!("{bad_index} 050000"),
        "050000 0100".to_owned(),
    ] {
        withdraws(&[&passed_on(40, &bad)]);
        discards(&EXTERNAL, &[&passed_on(40, &bad)]);
    }
    for bad in [format!("{bad_index} {srv6}"), format!("{srv6} 0100")] {
        discards(&INTERNAL, &[&passed_on(40, &bad)]);
    }
}
