//! A statement keeps the meaning that it has on the old router, or else it is listed.

mod frr_order;
mod keys;
mod meaning;

use bgp::{Families, Family};

use super::*;

const PEER: &str = "10.0.0.1";

/// 10.0.0.1 and 10.0.0.2 are iBGP peers, and 10.9.0.1 is an eBGP peer.
fn frr(inside: &str, rest: &str) -> String {
    format!(
        "router bgp 65000\n bgp router-id 1.1.1.1\n no bgp ebgp-requires-policy
 neighbor 10.0.0.1 remote-as internal\n neighbor 10.0.0.2 remote-as internal
 neighbor 10.9.0.1 remote-as 7\n{inside}\nexit\n{rest}"
    )
}

fn frr_map(used: &str, lists: &str, statements: &str) -> String {
    frr(
        used,
        &format!("{lists}\nroute-map M permit 10\n{statements}"),
    )
}

fn bird(definitions: &str, options: &str) -> String {
    format!(
        "router id 1.1.1.1;\n{definitions}
protocol bgp p {{ local as 65000; neighbor 10.0.0.1 as 65000; {options} }}"
    )
}

fn junos(rest: &str) -> String {
    "set routing-options autonomous-system 65000\nset routing-options router-id 1.1.1.1
set protocols bgp group g neighbor 10.0.0.1\n"
        .to_owned()
        + &rest.replace("GROUP", "set protocols bgp group g")
}

fn result(text: &str) -> Imported {
    import(text, Vendor::of(text).unwrap(), &Identity::default()).unwrap()
}

#[track_caller]
fn assert_listed(text: &str, words: &str) {
    let notes = result(text).notes;
    assert!(
        notes.iter().any(|it| it.to_string().contains(words)),
        "{text}\n{notes:?}"
    );
}

/// The settings of a peer, from a text of which nothing is listed.
#[track_caller]
fn exact(text: &str, peer: &str) -> std::sync::Arc<config::Group> {
    let (config, result) = imported(text);
    assert_eq!(result.notes, []);
    config.peer(ip(peer)).unwrap().group.clone()
}

fn plain() -> Attributes {
    Attributes::new(ip("9.9.9.9"))
}

fn passed(policy: &Policy, key: &str, mut attrs: Attributes) -> Option<Attributes> {
    let key: bgp::Key = key.parse().unwrap();
    let to =
        bgp::with_format!(key.family(), F => config::Destination::of::<F>(&key.of::<F>().unwrap()));
    (policy.run(to, ip(PEER), &mut attrs, 65000) == Verdict::Accept).then_some(attrs)
}

#[test]
fn no_kind_of_secret_is_listed() {
    for text in [
        frr(
            "",
            "key chain IGP\n key 1\n  key-string hunter2\n exit\nexit",
        ),
        frr(" neighbor 10.0.0.1 authentication md5 hunter2", ""),
        junos("set groups a snmp community hunter2"),
        junos("set groups a system archival archive-sites \"ftp://noc:hunter2@host\""),
        junos("set routing-instances a access chap \"$9$hunter2\""),
    ] {
        let result = result(&text);
        assert!(
            !result.notes.is_empty() && !format!("{result:?}").contains("hunter2"),
            "{text}"
        );
    }
}

#[test]
fn a_password_is_imported_only_if_it_is_known() {
    assert_listed(&bird("", "password MD5; ipv4;"), "password");
    assert_listed(&junos(r#"GROUP authentication-key "a\"b""#), "key");
    assert!(
        exact(&bird("define MD5 = \"a\";", "password MD5; ipv4;"), PEER)
            .keys
            .is_some()
    );
}

#[test]
fn a_file_whose_filter_lacks_a_part_is_refused_until_that_is_dealt_with() {
    for text in [
        FRR,
        BIRD,
        JUNOS,
        &bird_with("if ospf_tag = 1 then reject; accept;"),
        &bird("", "ipv4 { import where ospf_tag = 1; }; ipv6;"),
        &frr_map(" neighbor 10.0.0.1 route-map M in", "", " call OTHER"),
        &frr(
            " neighbor 10.0.0.1 filter-list P in",
            "bgp as-path access-list P seq 5 deny _1-9_",
        ),
    ] {
        let refusal = result(text).refusal.expect(text).to_string();
        assert!(refusal.contains("was not imported"), "{refusal}");
        imported(text);
    }
}

#[test]
fn bird_reads_and_and_or_from_the_left() {
    let filter = "if net ~ [ 16.0.0.0/8+ ] || net ~ [ 17.0.0.0/8+ ] && net.len <= 24 then accept;";
    let group = exact(&bird_with(filter), PEER);
    let passes = |key| passed(&group.import, key, plain()).is_some();
    assert_eq!(["16.0.0.0/24", "16.0.0.1/32"].map(passes), [true, false]);
}

#[test]
fn bug_1952_labelled_peers_may_go_on_sending_stacks() {
    use bgp::AmbiguousLabels::{Refuse, Stack};
    let labelled = " address-family ipv6 labeled-unicast\n neighbor 10.0.0.1 activate";
    for (text, due) in [
        (bird("", "ipv4 mpls;"), Stack),
        (frr(labelled, ""), Stack),
        (bird("", "ipv4; vpn4 mpls;"), Refuse),
    ] {
        let (config, _) = imported(&text);
        let group = &config.peer(ip(PEER)).unwrap().group;
        assert_eq!(group.ambiguous_labels, due, "{text}");
    }
}

#[test]
fn birds_tests_of_a_prefix_hold_in_birds_families() {
    let keys = [
        "10.0.0.0/8",
        "ipv4-labelled:10.0.0.0/8",
        "65000:1:10.0.0.0/8",
    ];
    for (test, holds_for_vpn) in [
        ("net.type = NET_IP4", false),
        ("net = 10.0.0.0/8", false),
        ("net ~ 10.0.0.0/7", false),
        ("net ~ [ 10.0.0.0/8 ]", true),
    ] {
        let channel = |name| format!("{name} {{ import where {test}; }};");
        let group = exact(
            &bird(
                "",
                &(["ipv4", "ipv4 mpls", "vpn4 mpls"].map(channel).concat())
                    .replace("ipv4 mpls {", "ipv4 mpls { table labelled;"),
            ),
            PEER,
        );
        let passes = |key| passed(&group.import, key, plain()).is_some();
        assert_eq!(keys.map(passes), [true, true, holds_for_vpn], "{test}");
    }
}

#[test]
fn a_variable_of_birds_that_is_no_constant_is_listed() {
    for functions in [
        "function other() int pref; { pref = 50; }
         function f(int pref) { if net.len = 8 then pref = 80; bgp_local_pref = pref; }",
        "function g() int pref; { if net.len = 8 then pref = 80; bgp_local_pref = pref; }
         function f(int pref) { g(); }",
        "function f(int pref) { bgp_med = pref; pref = 80; bgp_local_pref = pref; }",
    ] {
        assert_listed(
            &bird(functions, "ipv4 { import filter { f(200); accept; }; };"),
            "pref = 80",
        );
    }
}

#[test]
fn to_bird_a_missing_med_is_not_0() {
    for filter in [
        "if bgp_med != 0 then reject; accept;",
        "if bgp_med = 0 then accept;",
        "if bgp_med >= 0 then accept;",
        "bgp_med = bgp_med + 10; accept;",
    ] {
        let group = exact(&bird_with(filter), PEER);
        let passes =
            |med| passed(&group.import, "8.0.0.0/8", Attributes { med, ..plain() }).is_some();
        assert_eq!([Some(0), None].map(passes), [true, false], "{filter}");
    }
}

#[test]
fn an_as_set_is_one_item_of_birds_path_mask() {
    let segment =
        |kind: u8, asns: [u32; 2]| [&[kind, 2][..], &asns.map(u32::to_be_bytes).concat()].concat();
    let sequence = Attributes {
        as_path: AsPath::sequence([1, 2]),
        ..plain()
    }
    .to_bytes();
    let at = sequence
        .windows(3)
        .position(|it| it == [0x40, 2, 10])
        .unwrap();
    let with_set = [
        &sequence[..at + 2],
        &[20],
        &segment(2, [1, 2]),
        &segment(1, [7, 8]),
        &sequence[at + 13..],
    ];
    let attrs = Attributes::parse(&with_set.concat()).unwrap();
    for (mask, matches) in [
        ("* 7", true),
        ("1 2 8", true),
        ("? ? ?", true),
        ("1+ * ?", true),
        ("? ? ? ? *", false),
        ("* 7 8 *", false),
        ("* 2", false),
    ] {
        let (config, result) = imported(&bird_with(&format!(
            "if bgp_path ~ [= {mask} =] then accept;"
        )));
        assert!(result.notes.iter().all(|it| it.reason.contains("AS_SET")));
        let group = &config.peer(ip(PEER)).unwrap().group;
        assert_eq!(
            passed(&group.import, "8.0.0.0/8", attrs.clone()).is_some(),
            matches,
            "{mask}"
        );
    }
}

#[test]
fn one_sessions_cluster_id_is_not_anothers() {
    let other = "protocol bgp q { local as 65000; neighbor 10.0.0.2 as 65000; rr client; rr cluster id 9.9.9.9; ipv4; }";
    let (config, _) = imported(&bird(other, "rr client; ipv4;"));
    let ids = Vec::from_iter(config.reflector_ids.iter().map(|it| it.to_string()));
    assert_eq!(ids, ["1.1.1.1", "9.9.9.9"]);
}

#[test]
fn add_path_follows_each_familys_last_setting() {
    assert_listed(
        &bird("", "ipv4 { add paths on; }; ipv6 { add paths tx; };"),
        "ADD-PATH",
    );
    let off = exact(
        &bird("", "ipv4 { add paths on; }; ipv4 { add paths off; };"),
        PEER,
    );
    assert_eq!((off.add_path.receive, off.add_path.send), (false, None));
    let one = exact(
        &bird("", "ipv4 { add paths rx; }; ipv6 { add paths off; };"),
        PEER,
    );
    assert_eq!(
        (one.add_path.receive, one.add_path.families),
        (true, Families::only(Family::Ipv4))
    );
    let replaced = "GROUP family inet unicast add-path receive\nGROUP family inet unicast loops 3
        GROUP neighbor 10.0.0.1 family inet unicast";
    let replaced = exact(&junos(replaced), PEER);
    assert_eq!(
        (replaced.add_path.receive, replaced.import.allowas_in()),
        (false, 0)
    );
}

#[test]
fn flowspec_from_ebgp_is_accepted_unless_the_old_router_validates_it() {
    let text = |options| {
        bird(
            "",
            &format!("neighbor as 7; flow4 {{ import all; {options} }};"),
        )
    };
    assert!(exact(&text(""), PEER).accept_flowspec);
    assert_listed(&text("validate on;"), "accept_flowspec");
    assert_listed(&bird("", "flow4 { validate on; };"), "does not validate");
    assert_listed(
        &junos("GROUP peer-as 7\nGROUP family inet flow"),
        "accept_flowspec",
    );
}

#[test]
fn an_expanded_list_of_frrs_keeps_its_kind() {
    let map = |list: &str, statement| frr_map(" neighbor 10.0.0.1 route-map M in", list, statement);
    let large = "bgp large-community-list expanded L seq 5 permit _65000:.*";
    let group = exact(&map(large, " set large-comm-list L delete"), PEER);
    let (communities, large_communities) = (vec![65000 << 16], vec![[65000, 1, 1]]);
    let attrs = passed(
        &group.import,
        "8.0.0.0/8",
        Attributes {
            communities,
            large_communities,
            ..plain()
        },
    )
    .unwrap();
    assert_eq!(
        (attrs.communities.len(), attrs.large_communities.len()),
        (1, 0)
    );
    let extended = "bgp extcommunity-list expanded L seq 5 permit .*:100_";
    assert_listed(
        &map(extended, " match extcommunity L"),
        "match extcommunity",
    );
    // FRR spells well-known communities as words, and the last is "100" with any number of colons.
    for expression in ["[0-9]+:[0-9]+", "_65535:.*_", ".*:666_", "_100:*"] {
        let list = format!("bgp community-list expanded L seq 5 permit {expression}");
        assert_listed(&map(&list, " set comm-list L delete"), "set comm-list");
        assert_listed(&map(&list, " match community L"), "match community");
    }
}

#[test]
fn frr_heeds_blackhole_and_graceful_shutdown_from_ebgp() {
    let group = exact(&frr("", ""), "10.9.0.1");
    let with = |it| {
        passed(
            &group.import,
            "8.0.0.0/8",
            Attributes {
                communities: vec![it],
                ..plain()
            },
        )
        .unwrap()
    };
    assert!(with(0xffff_029a).communities.contains(&bgp::NO_EXPORT));
    assert_eq!(with(0xffff_0000).local_pref, Some(0));
    let overriding = frr_map(
        " neighbor 10.9.0.1 route-map M in",
        "",
        " set local-preference 200",
    );
    assert_listed(&overriding, "GRACEFUL_SHUTDOWN");
    exact(
        &overriding.replace("local-preference 200", "large-community 1:1:1"),
        "10.9.0.1",
    );
}

#[test]
fn what_frr_does_around_an_outbound_map_is_listed_if_the_map_can_tell() {
    let lists =
        "bgp as-path access-list P seq 5 permit ^$\nbgp community-list standard C seq 5 permit 1:1";
    let tag_then_deny =
        " set community 1:1 additive\n on-match next\nroute-map M deny 20\n match community C";
    for (peer, statements, words) in [
        ("10.9.0.1", " match as-path P", "private"),
        ("10.9.0.1", " set metric +10", "MED"),
        (PEER, tag_then_deny, "reflect"),
        (PEER, " match peer 10.0.0.2", "match peer"),
    ] {
        let used = format!(" neighbor {peer} remove-private-AS\n neighbor {peer} route-map M out");
        assert_listed(&frr_map(&used, lists, statements), words);
    }
}

#[test]
fn frr_knows_no_interval_in_an_expression() {
    let text = |it| {
        frr(
            " neighbor 10.0.0.1 filter-list P in",
            &format!("bgp as-path access-list P seq 5 permit {it}"),
        )
    };
    assert_listed(&text("_64512-65534_"), "cannot be read");
    exact(&text("_6451[2-9]_"), PEER);
}

#[test]
fn a_later_statement_of_frrs_replaces_one_of_its_kind() {
    let text = frr_map(
        " neighbor 10.0.0.1 route-map M in",
        "",
        " match metric 1\n match metric 5",
    );
    assert!(run(&exact(&text, PEER).import, PEER, "8.0.0.0/8", &[], &[]).is_some());
}

#[test]
fn a_statement_is_listed_for_a_family_in_which_it_means_something_else() {
    for (family, statement, words) in [
        ("ipv4 vpn", " set ip next-hop 192.0.2.77", "next hop"),
        ("l2vpn evpn", " match ip address prefix-list P", "prefix"),
    ] {
        let used = format!(
            " address-family {family}\n neighbor {PEER} activate\n neighbor {PEER} route-map M in"
        );
        assert_listed(
            &frr_map(&used, "ip prefix-list P seq 5 permit any", statement),
            words,
        );
    }
}

#[test]
fn a_peer_inherits_no_limit_from_another() {
    let both = |words: &str| format!(" neighbor 10.0.0.1 {words}\n neighbor 10.0.0.2 {words}\n");
    let inside =
        both("maximum-prefix 100 force") + " address-family ipv6 unicast\n" + &both("activate");
    let text = frr(&(inside + " neighbor 10.0.0.1 maximum-prefix 5 force"), "");
    let is_limited = |peer| exact(&text, peer).max_prefixes_of(Family::Ipv6) == 5;
    assert_eq!([PEER, "10.0.0.2"].map(is_limited), [true, false]);
}

#[test]
fn a_limit_of_junoss_ends_the_session_only_with_teardown() {
    let limit = "GROUP family inet unicast prefix-limit";
    let warning = junos(&format!("{limit} maximum 5"));
    assert_listed(&warning, "prefix-limit");
    assert!(!result(&warning).text.contains("max_prefixes"));
    assert_eq!(
        exact(
            &junos(&format!("{limit} maximum 5\n{limit} teardown")),
            PEER
        )
        .max_prefixes,
        5
    );
}

#[test]
fn junos_tries_the_route_filters_of_one_prefix_in_order() {
    let filter = "set policy-options policy-statement p term t from route-filter 0.0.0.0/0";
    let text = junos(&format!(
        "GROUP import p\n{filter} upto /24 accept\n{filter} orlonger reject"
    ));
    let group = exact(&text, PEER);
    let passes = |key| passed(&group.import, key, plain()).is_some();
    assert_eq!(["8.0.0.0/24", "8.0.0.0/25"].map(passes), [true, false]);
}

fn is_refused(text: &str) -> bool {
    let refusal = result(text).refusal;
    imported(text);
    refusal.is_some_and(|it| it.to_string().contains("was not imported"))
}

/// Bug 1274.
#[test]
fn an_unknown_statement_bars_the_file_unless_it_is_known_to_spare_routes() {
    for text in [
        frr(" neighbor 10.9.0.1 distribute-list L out", ""),
        frr(" neighbor 10.9.0.1 advertise-map A exist-map B", ""),
        frr(" no neighbor 10.9.0.1 send-community", ""),
        frr(" no bgp client-to-client reflection", ""),
        frr("", "no ip prefix-list P seq 5 permit any"),
        bird("", "ipv4 { include \"filters.conf\"; };"),
        bird("", "ipv4; include \"filters.conf\";"),
        bird("include \"pipes.conf\";", "ipv4;"),
        bird("", "ipv4 { table few; export all; };"),
        bird("", "ipv4; default bgp_local_pref 50;"),
        junos("GROUP no-client-reflect"),
        junos("set apply-groups elsewhere"),
        junos("GROUP family inet unicast add-path send prefix-policy p"),
        junos("set groups a protocols bgp group <*> export p\nset apply-groups a"),
    ] {
        assert!(is_refused(&text), "{text}");
    }
    for text in [
        frr(" neighbor 10.9.0.1 capability dynamic", ""),
        frr(" no bgp fast-external-failover", ""),
        frr("", "rpki\n rpki cache 192.0.2.50 3323 preference 1\nexit"),
        bird("protocol rpki { }", "ipv4;"),
        bird("", "ipv4; interface \"eth0\";"),
        junos("GROUP authentication-algorithm md5"),
        junos("set groups re0 system host-name a\nset apply-groups re0"),
    ] {
        let result = result(&text);
        assert!(
            result.refusal.is_none() && !result.notes.is_empty(),
            "{text}"
        );
    }
}

/// Bug 1273.
#[test]
fn an_entry_of_frrs_sets_a_next_hop_for_each_ip_version() {
    let sets = [
        " set ip next-hop 192.0.2.66\n",
        " set ipv6 next-hop global 2a00::66\n",
    ];
    for first in [0, 1] {
        let rest = " set metric +1\n on-match next\nroute-map M permit 20";
        let statements = [sets[first], sets[1 - first], rest].concat();
        let group = exact(
            &frr_map(" neighbor 10.0.0.1 route-map M in", "", &statements),
            PEER,
        );
        for (key, own, new) in [
            ("8.0.0.0/8", "9.9.9.9", "192.0.2.66"),
            ("2a01::/32", "2a00::9", "2a00::66"),
        ] {
            let expected = Attributes {
                med: Some(1),
                ..Attributes::new(ip(new))
            };
            assert_eq!(
                passed(&group.import, key, Attributes::new(ip(own))),
                Some(expected)
            );
        }
    }
}

/// Bug 1279.
#[test]
fn frr_has_no_default_preference_in_an_ebgp_peers_map() {
    let after_a_set = " set local-preference 90\n on-match next\nroute-map M permit 20\n set local-preference +10";
    for (peer, direction, statements, differs) in [
        ("10.9.0.1", "in", " set local-preference +10", true),
        ("10.9.0.1", "in", " set local-preference -10", true),
        ("10.9.0.1", "in", " match local-preference 100", true),
        ("10.9.0.1", "out", " match local-preference 0", true),
        ("10.9.0.1", "out", " match local-preference 200", false),
        ("10.9.0.1", "in", after_a_set, false),
        (PEER, "in", " set local-preference +10", false),
    ] {
        let text = frr_map(
            &format!(" neighbor {peer} route-map M {direction}"),
            "",
            statements,
        );
        let written = result(&text).text;
        assert_eq!(
            written.contains("[policy.M]\nnot_imported"),
            differs,
            "{text}"
        );
    }
}

/// Bug 1280.
#[test]
fn frrs_internet_community_is_no_ordinary_one() {
    for statement in [" match community L", " set comm-list L delete"] {
        let refuses = |entry| {
            let list = format!("bgp community-list standard L permit {entry}");
            is_refused(&frr_map(
                " neighbor 10.0.0.1 route-map M in",
                &list,
                statement,
            ))
        };
        assert_eq!(
            ["0:0", "1:1 0:0", "internet", "0:1"].map(refuses),
            [true, true, true, false]
        );
    }
}

/// Bug 1325.
#[test]
fn birds_subtraction_wraps_around() {
    for name in ["bgp_local_pref", "bgp_med"] {
        assert_listed(
            &bird_with(&format!("{name} = {name} - 150; accept;")),
            "wraps",
        );
    }
}

/// Bugs 1435, 1437, 1438, 1439, 1447 and 1448.
#[test]
fn what_frr_reads_in_another_way_is_listed() {
    let used = " neighbor 10.0.0.1 route-map M in";
    for list in [
        "bgp as-path access-list P seq 5 deny _[64512-65534]_",
        "bgp as-path access-list P seq 5 deny ^[^_]+$",
        "bgp as-path access-list P seq 5 deny ^([0-9]+_){2,}",
        "ip prefix-list P description to be filled",
        "ip prefix-list P seq 5 permit 16.0.0.0/16 ge 8",
        "ip prefix-list P seq 5 permit 0.0.0.0/0 ge 0",
    ] {
        let kind = if list.starts_with("ip") {
            "prefix"
        } else {
            "filter"
        };
        assert_listed(
            &frr(&format!(" neighbor 10.0.0.1 {kind}-list P in"), list),
            "P",
        );
    }
    for line in [
        "match ip address prefix-len 32",
        "match metric 0",
        "continue",
        "on-match goto 5",
    ] {
        assert_listed(&frr_map(used, "", line), line);
    }
    assert_listed(&frr(" neighbor 10.9.0.1 remove-private-AS", ""), "65535");
    exact(
        &frr_map(
            used,
            "bgp as-path access-list P seq 5 deny _[0-46-9]_",
            "match as-path P",
        ),
        PEER,
    );
}

/// Bug 1436.
#[test]
fn frr_needs_a_policy_for_ebgp_since_7_4() {
    let passes = |version| {
        let text = frr("", "").replace(" no bgp ebgp-requires-policy\n", "");
        let group = exact(&format!("frr version {version}\n{text}"), "10.9.0.1");
        passed(&group.import, "16.0.0.0/24", plain()).is_some()
    };
    assert_eq!(
        ["7.2.1", "7.4_git", "10.1-dev"].map(passes),
        [true, false, false]
    );
}

/// Bugs 1441 to 1444, 1448, 1449, 1494 and 1495.
#[test]
fn what_bird_or_junos_reads_in_another_way_is_listed() {
    for (definitions, filter, words) in [
        ("", "if bgp_path ~ [= * 666 =] then reject;", "AS_SET"),
        (
            "function f() { if net.len = 8 then return true; }",
            "if f() then reject;",
            "if f",
        ),
        (
            "define n = 5; function g() { bgp_med = n; } function f(int n) { g(); }",
            "f(7);",
            "g",
        ),
        (
            "function f(int n) { bgp_med = 1; if n = 2 then reject; }",
            "f(bgp_med);",
            "passed",
        ),
        (
            "define n = 5;",
            "if net.len = 8 then { int n = 7; bgp_med = n; }",
            "int n",
        ),
        ("", "bgp_community.add((1, 2, 3));", "add"),
        ("", "bgp_community.add([(1, 2)]);", "add"),
        ("", "if (1, 2) ~ bgp_large_community then reject;", "large"),
        ("", "bgp_next_hop = 192.0.2.1;", "other IP version"),
        (
            "",
            "bgp_large_community.delete([(1, *, *), (1, 1, 1)]);",
            "fault",
        ),
    ] {
        let channels =
            ["ipv4", "ipv6"].map(|it| format!("{it} {{ import filter {{ {filter} accept; }}; }};"));
        assert_listed(&bird(definitions, &channels.concat()), words);
    }
    assert_listed(
        &junos("set policy-options defaults route-filter walkup"),
        "walkup",
    );
    let other = "vpn4 table a; vpn4 table b; protocol bgp q { local as 65000; neighbor 10.0.0.2 as 65000; vpn4 mpls { table b; }; }";
    assert_listed(&bird(other, "vpn4 mpls;"), "one table");
    exact(
        &bird(&other.replace("{ table b", "{ table a"), "vpn4 mpls;"),
        PEER,
    );
}

/// Bugs 1440, 1445 and 1490.
#[test]
fn bird_keeps_its_zeros_and_drops_its_martians() {
    let group = exact(
        &bird_with("if bgp_path.last ~ [0, 23456] then reject; accept;"),
        PEER,
    );
    assert!(passed(&group.import, "16.0.0.0/24", plain()).is_none());
    let text = bird("define OFF = 0;", "disabled OFF; ipv4 { import all; };");
    let (group, keys) = (
        exact(&text, PEER),
        ["0.0.0.0/0", "0.0.0.0/8", "0.1.0.0/16", "127.0.0.0/8"],
    );
    assert_eq!(
        keys.map(|it| passed(&group.import, it, plain()).is_some()),
        [true, true, false, false]
    );
    assert!(imported(&text).0.router.disabled_peers.is_empty());
}

/// Bug 1605.
#[test]
fn an_address_is_one_neighbor_however_it_is_spelled() {
    let in_frr = frr(
        "neighbor 2001:db8::1 remote-as internal\nneighbor 2001:db8::1 update-source 2001:db8::9
neighbor OTHER route-map M in\nneighbor OTHER timers 3 9\nno neighbor OTHER enforce-first-as",
        "route-map M deny 10",
    );
    let in_junos = junos(
        "GROUP neighbor 2001:db8::1 local-address 2001:db8::9\nGROUP neighbor 2001:db8::1 passive
GROUP neighbor OTHER import M\nGROUP neighbor OTHER hold-time 9
deactivate protocols bgp group g neighbor OTHER passive
set policy-options policy-statement M then reject",
    );
    for text in [in_frr, in_junos] {
        let spelled = |other| result(&text.replace("OTHER", other)).text;
        let group = exact(&text.replace("OTHER", "2001:db8::1"), "2001:db8::1");
        assert!(passed(&group.import, "16.0.0.0/24", plain()).is_none());
        for other in ["2001:DB8::1", "2001:0db8:0:0:0:0:0:1"] {
            assert_eq!(spelled(other), spelled("2001:db8::1"));
        }
    }
}

/// Bug 1606.
#[test]
fn a_value_that_cannot_be_read_is_not_taken_for_another() {
    let defined = "define SUM = 64000 + 1; define NONE = 1 - 1; define OFF = 0;";
    for options in [
        "neighbor as SUM; ipv4;",
        "neighbor as (64000 + 1); ipv4;",
        "neighbor as 0xfa01; ipv4;",
        "local as SUM; ipv4;",
        "disabled NONE; ipv4;",
        "rr client (1 - 1); ipv4;",
        "passive 0x0; ipv4;",
        "bfd NONE; ipv4;",
        "ipv4 { add paths NONE; };",
    ] {
        assert!(is_refused(&bird(defined, options)), "{options}");
    }
    let plainly = |options| result(&bird(defined, options)).text;
    assert_eq!(
        plainly("disabled 00; connect retry time SUM; ipv4 { add paths OFF; };"),
        plainly("ipv4;")
    );
    assert!(is_refused(&junos("GROUP type ext")));
    let used = "neighbor 10.0.0.1 route-map M i";
    assert!(is_refused(&frr_map(used, "", "")));
}
