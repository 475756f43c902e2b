//! What changes the meaning of a configuration is translated, or bars the file.

use super::*;

/// Bugs 1821 and 1822.
#[test]
fn whatever_changes_the_routes_the_peers_or_their_authentication_bars_the_file() {
    let texts = [
        junos("GROUP family inet any\nGROUP family l2vpn signaling"),
        junos("GROUP family inet unicast\nGROUP family inet-mdt signaling"),
        junos("GROUP authentication-key \"$9$abc\""),
        junos("GROUP authentication-key"),
        junos("GROUP authentication-key-chain c\nGROUP authentication-algorithm ao"),
        junos("GROUP ipsec-sa s"),
        junos("GROUP local-as 7 loops 2"),
        junos("GROUP path-selection always-compare-med"),
        junos("GROUP family inet unicast graceful-restart long-lived restarter stale-time 9"),
        junos("set routing-options autonomous-system 65000 loops 2"),
        junos("set routing-instances a protocols bgp group h neighbor 10.0.0.9"),
        frr(" neighbor 10.9.0.1 weight 7", ""),
        frr(" neighbor 10.9.0.1 next-hop-self", ""),
        frr(" neighbor 10.9.0.1 default-originate", ""),
        frr(" neighbor 10.9.0.1 maximum-prefix 5", ""),
        frr(" neighbor swp1 interface remote-as 7", ""),
        frr(" network 8.0.0.0/8", ""),
        frr(
            " address-family ipv4 multicast\n neighbor 10.0.0.1 activate",
            "",
        ),
        frr("", "router bgp 65000 vrf a\n neighbor 10.0.0.9 remote-as 7"),
        bird("", "ipv4; password UNDEFINED;"),
        bird(
            "",
            "ipv4; authentication ao; keys { key { id 1; secret \"s\"; }; };",
        ),
        bird("", "ipv4; ttl security;"),
        bird("", "ipv4; ipv4 multicast { import all; };"),
        bird("", "ipv4 { import limit 5 action block; };"),
        bird("protocol static { ipv4; }", "ipv4;"),
        // Bug 1943.
        bird_with("if bgp_path ~ [= * 7 =] then reject; accept;"),
        bird_with("bgp_local_pref = bgp_local_pref - 150; accept;"),
        frr(" neighbor 10.9.0.1 remove-private-AS", ""),
    ];
    let passed = Vec::from_iter(texts.iter().filter(|it| !is_refused(it)));
    assert!(passed.is_empty(), "{passed:#?}");
    for text in [
        junos("set routing-instances mgmt_junos routing-options static route 0/0 next-hop 1.1.1.9"),
        junos("GROUP bfd-liveness-detection minimum-interval 300"),
        junos("GROUP family inet unicast prefix-limit maximum 5"),
        bird("", "ipv4 { import limit 5 action warn; };"),
        frr("", "route-map UNUSED permit 10"),
    ] {
        assert!(!is_refused(&text), "{text}");
    }
}

/// Bug 1821.
#[test]
fn junoss_any_has_unicast() {
    let (config, _) = imported(&junos("GROUP family inet any\nGROUP family inet-vpn any"));
    let families = config.peer(ip(PEER)).unwrap().group.families;
    assert!(
        families
            .iter()
            .map(|it| it.to_string())
            .eq(["ipv4", "vpnv4"])
    );
}

/// Bug 1826.
#[test]
fn a_file_with_peers_only_in_other_instances_says_so() {
    for text in [
        "router bgp 65000 vrf public\n neighbor 10.0.0.1 remote-as 65000",
        "router bgp 65000\nexit\nrouter bgp 65000 view a\n neighbor 10.0.0.1 remote-as 65000",
        "set logical-systems a protocols bgp group g neighbor 10.0.0.1",
    ] {
        let error = import(text, Vendor::of(text).unwrap(), &Identity::default()).unwrap_err();
        assert!(error.to_string().contains("outside VRFs"), "{error}");
    }
}
