//! What a hand-written file of FRR's may have, and `show running-config` never prints.

use super::*;

/// Whether a route map counts for IPv4 if it follows these two lines.
fn filters_ipv4(family: &str, between: &str) -> bool {
    let inside = format!("address-family {family}\n{between}\nneighbor {PEER} route-map M in");
    let (config, _) = imported(&frr(&inside, "route-map M deny 10"));
    let import = &config.peer(ip(PEER)).unwrap().group.import;
    passed(import, "16.0.0.0/24", plain()).is_none()
}

/// Bug 1610.
#[test]
fn a_statement_of_the_router_ends_a_family() {
    for family in ["ipv6 unicast", "ipv4 multicast"] {
        for between in [
            "neighbor 10.0.0.2 description b",
            "no neighbor 10.0.0.2 enforce-first-as",
            "neighbor G peer-group",
            "bgp log-neighbor-changes",
        ] {
            assert!(filters_ipv4(family, between), "{between}");
        }
        for between in [
            "!",
            "neighbor 10.0.0.2 peer-group G",
            "neighbor 10.0.0.2 as-override",
            "neighbor 10.0.0.2 capability orf prefix-list both",
            "bgp dampening",
        ] {
            assert!(!filters_ipv4(family, between), "{between}");
        }
    }
}

/// Bugs 1611, 1650 and 1651.
#[test]
fn what_is_half_understood_bars_the_file() {
    for (inside, rest) in [
        ("neighbor 10.0.0.1 maximum-prefix 1 warning force", ""),
        ("aggregate-address 16.0.0.0/8 summary", ""),
        ("address-family ipv4 uni", ""),
        ("", "ip prefix P permit 16.0.0.0/8"),
        ("", "router bg 65000"),
        ("", "router bgp"),
        ("", "router bgp 65001"),
        ("aggregate-address 16.0.0.0/8 as-set", ""),
        ("address-family ipv4 multicast", ""),
        ("", "router bgp 65000\nrouter bgp 65001 vrf red"),
        (
            "",
            "bgp as-path access-list A permit 1\nbgp as-path access-list A seq 7 deny 2",
        ),
    ] {
        assert!(is_refused(&frr(inside, rest)), "{inside}{rest}");
    }
    for (inside, rest) in [
        ("neighbor 10.0.0.1 maximum-prefix 1 80 restart 5 force", ""),
        ("", "ip protocol bgp route-map M\nrouter babel"),
        ("", "router bgp 65000"),
        (
            "",
            "bgp as-path access-list A seq 7 deny 2\nbgp as-path access-list A permit 1",
        ),
    ] {
        assert!(!is_refused(&frr(inside, rest)), "{inside}{rest}");
    }
}

/// Bug 1612.
#[test]
fn a_default_that_changes_after_a_neighbor_bars_the_file() {
    let (off, active) = ("no bgp default ipv4-unicast", "neighbor 10.0.0.1 activate");
    assert!(is_refused(&frr(&format!("{off}\n{active}"), "")));
    assert!(is_refused(&frr("", "frr defaults datacenter")));
    exact(&frr("bgp default ipv4-unicast", ""), PEER);
    let early = frr(active, "").replacen(" neighbor", &format!("{off}\n neighbor"), 1);
    assert!(!is_refused(&format!("frr defaults datacenter\n{early}")));
}

/// Bug 1675. Each row is what FRR 8.4 does.
#[test]
fn an_ipv4_prefix_ends_an_ipv6_family() {
    for (family, between, ends) in [
        ("ipv6 unicast", "network 16.0.0.0/8", true),
        ("ipv6 unicast", "network 16.0.0.0 mask 255.0.0.0", true),
        ("ipv6 unicast", "aggregate-address 16.0.0.0/8", true),
        ("ipv6 unicast", "redistribute ospf", false),
        ("ipv4 vpn", "network 16.0.0.0/8", false),
        ("ipv4 vpn", "network 16.0.0.0/8 rd 1:1 label 16", false),
        ("ipv4 labeled-unicast", "network 16.0.0.0/8", false),
        ("ipv6 unicast", "network 2a00::/32", false),
        ("ipv6 unicast", "redistribute connected", false),
    ] {
        assert_eq!(filters_ipv4(family, between), ends, "{family}: {between}");
    }
}

/// Bug 1701.
#[test]
fn a_statement_of_the_unicast_tables_ends_a_vpn_evpn_or_flowspec_family() {
    for between in [
        "maximum-paths ibgp 4",
        "redistribute connected",
        "aggregate-address 16.0.0.0/8",
        "table-map M",
        "distance bgp 20 200 200",
    ] {
        for family in ["ipv4 vpn", "l2vpn evpn", "ipv4 flowspec"] {
            assert!(filters_ipv4(family, between), "{family}: {between}");
        }
    }
    assert!(!filters_ipv4("ipv6 unicast", "maximum-paths ibgp 4"));
}
