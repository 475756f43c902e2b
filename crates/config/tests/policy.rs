//! Policies, driven through the file as an operator writes them.

use std::net::IpAddr;
use std::sync::Arc;

use bgp::{AsPath, Attributes, Family, Key, Opaque, Prefix, Segment, SegmentKind};
use proptest::prelude::*;
use stratus_config::Verdict::{Accept, Reject};
use stratus_config::{Config, Destination, Misses, Policy, Verdict};

fn ip(text: &str) -> IpAddr {
    text.parse().unwrap()
}

/// Each term is its `match` and its `then`.
fn policy(terms: &[(impl AsRef<str>, &str)]) -> Arc<Policy> {
    let mut text = String::from(
        "router = { asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n\
         group.g = { role = 'ebgp', import = 'p' }\n\
         peer = [{ address = '10.0.0.1', group = 'g' }]\n",
    );
    for (conditions, then) in terms {
        let conditions = conditions.as_ref();
        text += &format!("[[policy.p.term]]\nmatch = {{ {conditions} }}\nthen = {{ {then} }}\n");
    }
    let config = Config::parse(&text).unwrap_or_else(|error| panic!("{error}"));
    config.peer(ip("10.0.0.1")).unwrap().group.import.clone()
}

fn route() -> Attributes {
    let mut attrs = Attributes::new(ip("10.1.2.3"));
    attrs.as_path = AsPath::sequence([64500, 174, 4_200_000_000]);
    attrs.as_path.segments.push(Segment {
        kind: SegmentKind::Set,
        asns: vec![7, 8],
    });
    attrs.communities = vec![65000 << 16 | 80, bgp::NO_EXPORT];
    attrs.large_communities = vec![[65000, 1, 2]];
    attrs.extended_communities = vec![
        0x0002_fde8_0000_0007,
        0x0103_c000_0201_0009,
        0x0202_0001_0000_0005,
    ];
    attrs
}

fn run(policy: &Policy, prefix: Prefix) -> (Verdict, Attributes) {
    let mut attrs = route();
    (
        policy.run(prefix.into(), ip("10.0.0.1"), &mut attrs, 65000),
        attrs,
    )
}

const ACCEPT: &str = "action = 'accept'";

#[test]
fn each_condition() {
    for (key, holds, fails) in [
        (
            "prefix",
            "['16.0.0.0/8 le 24']",
            "['16.0.0.0/8', '::/0 le 128']",
        ),
        ("prefix", "['16.0.0.0/8 ge 24']", "['16.0.0.0/8 ge 25']"),
        ("community", "['1:1', '65000:80']", "['65000:81']"),
        (
            "community",
            "['9:9', '8:8', '7:7', '65000:80', '5:5', '4:4', '3:3', '2:2', '1:1']",
            "['9:9', '8:8', '7:7', '65000:79', '5:5', '4:4', '3:3', '2:2', '1:1']",
        ),
        ("community", "['64512-65534:80-90']", "['65000:81-90']"),
        ("extended_community", "['rt:*:5']", "['ro:*:5']"),
        ("first_as", "['64496-64511']", "[174]"),
        ("not", "{ origin_as = [8] }", "{ as_path_contains = [8] }"),
        ("as_path_length", "4", "'ge 5'"),
        (
            "not",
            "{ prefix_length = 24, origin = 'egp' }",
            "{ prefix_length = 24, origin = 'igp' }",
        ),
        (
            "all",
            "[{ community = ['65000:80'] }, { community = ['no-export'] }]",
            "[{ community = ['65000:80'] }, { community = ['1:1'] }]",
        ),
        (
            "route_target",
            "['target:65000:7']",
            "['65000L:7', '192.0.2.1:9']",
        ),
        (
            "all",
            "[{ as_path = '^64500_' }, { as_path = '_174_' }]",
            "[{ as_path = '^64500_' }, { as_path = '_17_' }]",
        ),
        ("community", "['no-export']", "['no-advertise']"),
        ("community", "['*:80']", "['65001:*']"),
        ("large_community", "['65000:*:2']", "['65000:2:1']"),
        ("extended_community", "['rt:65000:7']", "['ro:65000:7']"),
        (
            "extended_community",
            "['ro:192.0.2.1:*']",
            "['ro:192.0.2.2:9']",
        ),
        ("extended_community", "['rt:65536:5']", "['rt:1:5']"),
        ("as_path", "'^64500_'", "'^174_'"),
        ("as_path", "'_174_4200000000_'", "'_74_'"),
        ("as_path", "'_7_8_$'", "'^$'"),
        ("next_hop", "['10.1.0.0/16']", "['10.1.2.4']"),
        ("peer", "['10.0.0.1']", "['10.1.0.0/16']"),
        ("origin", "'igp'", "'egp'"),
        (
            "origin",
            "'igp', peer = ['10.0.0.1']",
            "'igp', peer = ['::1']",
        ),
    ] {
        for (value, verdict) in [(holds, Accept), (fails, Reject)] {
            let policy = policy(&[(format!("{key} = {value}"), ACCEPT)]);
            let (got, _) = run(&policy, "16.1.2.0/24".parse().unwrap());
            assert_eq!(got, verdict, "{key} = {value}");
        }
    }
}

#[test]
fn prefixes_that_a_nested_condition_tells_apart_are_of_different_classes() {
    let policy = policy(&[("any = [{ prefix_length = 24 }, { origin = 'egp' }]", ACCEPT)]);
    let [long, short] = ["16.0.0.0/24", "16.0.0.0/8"].map(|it| it.parse::<Prefix>().unwrap());
    assert_eq!([long, short].map(|it| run(&policy, it).0), [Accept, Reject]);
    assert!(policy.is_selective() && policy.class(long.into()) != policy.class(short.into()));
    assert!(policy.may_accept(short.into()));
}

#[test]
fn edits_add_up_and_later_terms_see_them() {
    let policy = policy(&[
        (
            "",
            "remove_community = ['65000:*', '*:*:*', 'rt:65000:7', 'rt:65536:*']",
        ),
        (
            "",
            "add_community = ['1:2', 'no-export', '1:2:3', 'rt:1:2'], prepend = 2",
        ),
        ("community = ['65000:80']", "action = 'reject'"),
        ("as_path = '^65000_'", "med = 5, next_hop = '10.9.9.9'"),
        ("community = ['1:2']", "local_pref = 7, action = 'accept'"),
        ("", "local_pref = 8"),
    ]);
    let mut expected = route();
    expected.communities = vec![bgp::NO_EXPORT, 0x0001_0002];
    expected.large_communities = vec![[1, 2, 3]];
    expected.extended_communities = vec![0x0103_c000_0201_0009, 0x0002_0001_0000_0002];
    expected.as_path.segments[0].asns.splice(..0, [65000; 2]);
    (expected.med, expected.local_pref) = (Some(5), Some(7));
    let [ipv4, ipv6] = ["16.0.0.0/8", "2001:db8::/32"].map(|text| text.parse().unwrap());
    assert_eq!(run(&policy, ipv6), (Accept, expected.clone()));
    expected.next_hop = ip("10.9.9.9");
    assert_eq!(run(&policy, ipv4), (Accept, expected));
    assert_eq!(policy.constant(), None);
}

#[test]
fn a_vpn_route_is_matched_by_its_family_and_prefix_and_keeps_its_next_hop() {
    let policy = policy(&[
        (
            "family = ['ipv4', 'ipv6'], prefix = ['10.0.0.0/8 le 32']",
            "action = 'reject'",
        ),
        (
            "prefix = ['10.1.0.0/16']",
            "med = 5, next_hop = '10.9.9.9', action = 'accept'",
        ),
    ]);
    let vpn = |text: &str| {
        Destination::of::<Opaque>(&text.parse::<Key>().unwrap().of::<Opaque>().unwrap())
    };
    let (listed, other, mut attrs) = (vpn("1:1:10.1.0.0/16"), vpn("1:1:10.2.0.0/16"), route());
    assert_eq!(run(&policy, "10.1.0.0/16".parse().unwrap()).0, Reject);
    assert_eq!(
        policy.run(listed, ip("10.0.0.1"), &mut attrs, 65000),
        Accept
    );
    assert_eq!((attrs.med, attrs.next_hop), (Some(5), route().next_hop));
    assert!(policy.class(listed) != policy.class(other) && !policy.may_accept(other));
}

/// Bug 138: in the hash, terms 25 and 33 made up for the difference between terms 64 and 66.
#[test]
fn destinations_that_meet_different_terms_of_a_long_policy_differ_in_class() {
    let term = |number| match number {
        25 => ("prefix = ['1.0.0.0/8']", "med = 1"),
        33 => ("prefix = ['2.0.0.0/8']", "med = 2"),
        64 => ("prefix = ['1.0.0.0/8']", ACCEPT),
        66 => ("prefix = ['2.0.0.0/8']", "action = 'reject'"),
        _ => ("prefix = ['3.0.0.0/8']", "med = 3"),
    };
    let policy = policy(&Vec::from_iter((1..=66).map(term)));
    let class = |text: &str| policy.class(text.parse::<Prefix>().unwrap().into());
    assert_ne!(class("1.0.0.0/8"), class("2.0.0.0/8"));
}

/// Few distinct bits, at both ends of the address, so that prefixes nest and touch.
fn prefix() -> impl Strategy<Value = Prefix> {
    let length = prop_oneof![0..6u8, 30..=32u8, 127..=128u8];
    (any::<bool>(), 0..16u128, any::<bool>(), length).prop_map(|(ipv4, high, ones, length)| {
        let family = if ipv4 { Family::Ipv4 } else { Family::Ipv6 };
        let bits = high << 124 | if ones { u128::MAX >> 4 } else { 0 };
        Prefix::from_bits(family, bits, length.min(if ipv4 { 32 } else { 128 })).unwrap()
    })
}

fn entry() -> impl Strategy<Value = (Prefix, u8, u8)> {
    let step = || prop_oneof![0..3u8, Just(60)];
    (prefix(), step(), step()).prop_map(|(prefix, up, width)| {
        let bound = |by: u8| (prefix.len() + by).min(prefix.max_len());
        (prefix, bound(up), bound(up + width))
    })
}

fn condition(entries: &[(Prefix, u8, u8)]) -> String {
    let entries = entries
        .iter()
        .map(|(p, ge, le)| format!("'{p} ge {ge} le {le}',"));
    format!("prefix = [{}]", entries.collect::<String>())
}

proptest! {
    #[test]
    fn a_prefix_set_agrees_with_a_plain_search(
        entries in prop::collection::vec(entry(), 1..40),
        probes in prop::collection::vec(prefix(), 100),
    ) {
        let policy = policy(&[(condition(&entries), ACCEPT)]);
        for probe in probes {
            let listed = entries.iter().any(|(prefix, ge, le)| {
                prefix.contains(probe) && (ge..=le).contains(&&probe.len())
            });
            prop_assert_eq!(run(&policy, probe).0 == Accept, listed, "{}", probe);
        }
    }

    #[test]
    fn the_shortcuts_agree_with_running_the_policy(
        terms in prop::collection::vec((entry(), 0..3usize, 0..8usize), 1..100),
        probes in prop::collection::vec(prefix(), 50),
    ) {
        let extra = ["", ", origin = 'igp'", ", origin = 'egp'"];
        let then = |choice| *[ACCEPT, "action = 'reject'"].get(choice).unwrap_or(&"prepend = 1");
        let terms = terms.iter().map(|t| (condition(&[t.0]) + extra[t.1], then(t.2)));
        let policy = policy(&terms.collect::<Vec<_>>());
        let mut classes = std::collections::BTreeMap::new();
        for probe in probes {
            let result = run(&policy, probe);
            prop_assert!(policy.may_accept(probe.into()) || result.0 == Reject);
            prop_assert!(policy.constant().is_none_or(|verdict| verdict == result.0));
            let first = classes.entry((probe.family(), policy.class(probe.into()))).or_insert(result.clone());
            prop_assert_eq!(&*first, &result);
        }
    }
}

/// What a group with these keys makes of a route from AS 64500 with these further attributes.
fn filtered(keys: &str, mut attrs: Attributes, others: &[(u8, u8)]) -> Option<Vec<u8>> {
    let text = format!(
        "router = {{ asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
         group.g = {{ {keys} }}\npeer = [{{ address = '10.0.0.1', group = 'g' }}]"
    );
    let config = Config::parse(&text).unwrap_or_else(|error| panic!("{error}"));
    for &(code, len) in others {
        attrs.others.extend([0xc0, code, len]);
        attrs.others.extend(vec![0; len.into()]);
    }
    let import = &config.peer(ip("10.0.0.1")).unwrap().group.import;
    let accepted = import.filter(bgp::Family::Ipv4, 64500, &mut attrs).is_ok();
    accepted.then(|| attrs.other_attributes().map(|it| it.code).collect())
}

#[test]
fn bug_1850_an_ebgp_route_keeps_the_internal_attributes_that_its_family_needs() {
    use bgp::Family::*;
    const VXLAN: u64 = 0x030c_0000_0000_0008;
    let text = "router = { asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
        group.g = { role = 'ebgp', attributes.discard = [36] }
        peer = [{ address = '10.0.0.1', group = 'g' }]";
    let config = Config::parse(text).unwrap();
    let import = &config.peer(ip("10.0.0.1")).unwrap().group.import;
    for (family, codes, communities) in [
        (Evpn, &[22, 23, 40][..], &[VXLAN][..]),
        (Vpnv6, &[23, 40, 128], &[VXLAN]),
        (Vpls, &[22], &[]),
        (Ipv4Labelled, &[], &[]),
        (Ipv6, &[], &[]),
    ] {
        let mut attrs = route();
        attrs.extended_communities = vec![VXLAN, 0x4300 << 48];
        attrs.others = [22, 23, 36, 40, 128]
            .map(|code| [0xc0, code, 1, 0])
            .concat();
        assert_eq!(import.filter(family, 64500, &mut attrs), Ok(()));
        let kept = Vec::from_iter(attrs.other_attributes().map(|it| it.code));
        assert_eq!(
            (&*kept, &*attrs.extended_communities),
            (codes, communities),
            "{family}"
        );
    }
}

#[test]
fn a_group_discards_withdraws_and_caps_attributes_and_keeps_internal_ones_out_of_ebgp() {
    let sent = [(22, 5), (23, 4), (40, 10), (99, 100)];
    for (keys, expected) in [
        ("role = 'client'", Some(vec![22, 23, 40, 99])),
        ("role = 'ebgp'", Some(vec![99])),
        ("role = 'ebgp', attributes.allow = [40]", Some(vec![40, 99])),
        (
            "role = 'client', attributes.discard = [23, 99]",
            Some(vec![22, 40]),
        ),
        ("role = 'client', attributes.withdraw = [99]", None),
        ("role = 'ebgp', attributes.max_bytes = 100", Some(vec![99])),
        ("role = 'ebgp', attributes.max_bytes = 99", None),
    ] {
        assert_eq!(filtered(keys, route(), &sent), expected, "{keys}");
    }
}

#[test]
fn an_ebgp_path_must_begin_with_the_peers_as() {
    let mut set = route().as_path;
    set.segments[0].kind = SegmentKind::Set;
    for as_path in [AsPath::default(), AsPath::sequence([174, 64500]), set] {
        let passes = |keys| {
            let as_path = as_path.clone();
            filtered(keys, Attributes { as_path, ..route() }, &[]).is_some()
        };
        assert!(!passes("role = 'ebgp'"));
        assert!(passes("role = 'ebgp', enforce_first_as = false"));
        assert!(passes("role = 'ebgp', local_role = 'route-server-client'"));
        assert!(passes("role = 'client'"));
    }
}

#[test]
fn a_policy_matches_and_removes_attributes_by_type() {
    let prefix = "16.0.0.0/8".parse().unwrap();
    for (conditions, verdict) in [
        ("attribute = [99, 8]", Accept),
        ("attribute = [99]", Reject),
        ("attribute = [8], attribute_longer_than = 7", Accept),
        ("attribute = [8], attribute_longer_than = 8", Reject),
        ("attribute_longer_than = 23", Accept),
        ("attribute_longer_than = 24", Reject),
    ] {
        let got = run(&policy(&[(conditions, ACCEPT)]), prefix).0;
        assert_eq!(got, verdict, "{conditions}");
    }
    let strip = policy(&[("", "remove_attribute = [8, 32], action = 'accept'")]);
    let left: Vec<u8> = run(&strip, prefix).1.lengths().map(|it| it.0).collect();
    assert_eq!(left, [1, 2, 16]);
}

#[test]
fn a_long_list_of_communities_is_added_like_several_short_ones() {
    let mut all = vec!["65000:80".to_owned(), "rt:65000:7".to_owned()];
    all.extend((0..120).map(|n| format!("{}1:{}", ["", "rt:", "1:"][n % 3], n % 50)));
    all.push("1:0".to_owned());
    let added_in = |part_len| {
        let parts = all.chunks(part_len);
        let terms = Vec::from_iter(parts.map(|part| format!("add_community = {part:?}")));
        let policy = policy(&Vec::from_iter(terms.iter().map(|then| ("", &then[..]))));
        let (prefix, mut attrs) = ("192.0.2.0/24".parse::<Prefix>().unwrap(), route());
        policy.run(prefix.into(), ip("10.0.0.1"), &mut attrs, 65000);
        attrs
    };
    assert_eq!(added_in(all.len()), added_in(1));
    assert_ne!(added_in(1), route());
}

/// So many expressions are indexed by the path, which a term may change for those after it.
#[test]
fn a_long_policy_keeps_its_order_and_sees_what_is_prepended() {
    let prefix: Prefix = "16.0.0.0/8".parse().unwrap();
    let mut terms = Vec::new();
    for (conditions, then) in [
        ("as_path = '^65000_'", "action = 'reject'"),
        ("as_path = '_174_'", "med = 1, prepend = 1"),
        ("as_path = '^64500_'", "action = 'reject'"),
        ("community = ['65000:80']", "local_pref = 2"),
        ("as_path = '^65000_64500_'", "med = 3, action = 'accept'"),
        ("as_path = '_8_'", "action = 'reject'"),
    ] {
        terms.extend((100..150).map(|n| (format!("as_path = '_{n}_'"), "action = 'reject'")));
        terms.push((conditions.into(), then));
    }
    let (policy, mut found) = (policy(&terms), Vec::new());
    while !policy.match_ahead(&route().as_path, Misses::default(), &mut found, 1) {}
    for found in [&[][..], &found] {
        let mut attrs = route();
        let verdict = policy.run_knowing(
            found,
            &mut Misses::default(),
            prefix.into(),
            ip("10.0.0.1"),
            &mut attrs,
            65000,
        );
        let expected = (Accept, Some(3), Some(2));
        assert_eq!((verdict.0, attrs.med, attrs.local_pref), expected);
    }
}

/// Long runs of terms that miss, between terms that tell prefixes and attributes apart or change the path.
#[test]
fn to_skip_what_a_path_has_missed_changes_no_result() {
    const BETWEEN: [(&str, &str); 8] = [
        ("as_path = '^65000_'", "action = 'accept'"),
        ("as_path = '_174_'", "add_community = ['1:1']"),
        ("as_path = '_174_', prefix = ['16.0.0.0/8']", "med = 1"),
        ("as_path = '_174_', community = ['1:0']", "local_pref = 2"),
        ("as_path = '_1_'", "action = 'reject'"),
        ("prefix = ['16.0.0.0/8']", "prepend = 1"),
        ("prefix = ['17.0.0.0/8']", "action = 'accept'"),
        ("community = ['1:0']", "prepend = 2"),
    ];
    let mut has_skipped = false;
    for (first, second) in (0..8).map(|n| (BETWEEN[n], BETWEEN[(n + 3) % 8])) {
        let mut terms = Vec::new();
        for (length, (conditions, then)) in [
            (65, first),
            (70, second),
            (40, BETWEEN[0]),
            (40, BETWEEN[4]),
        ] {
            // The index leaves every other one out.
            let miss = |n: usize| {
                format!(
                    "as_path = '_9{n}_{}'",
                    ["|^x$", ""][n % 2].replace('x', &"x".repeat(n))
                )
            };
            terms.extend((0..2 * length).map(|n| (miss(n), "action = 'reject'")));
            terms.push((conditions.into(), then));
        }
        let policy = policy(&terms);
        let routes = [16, 17, 18]
            .map(|block| [(block, 0), (block, 1 << 16)])
            .concat();
        for earliest in 0..routes.len() {
            let mut misses = Misses::default();
            for (block, community) in routes.iter().cycle().skip(earliest).take(routes.len()) {
                let to = format!("{block}.0.0.0/8").parse::<Prefix>().unwrap().into();
                let (mut plain, mut found) = (route(), Vec::new());
                plain.communities.push(*community);
                while earliest % 2 == 0
                    && !policy.match_ahead(&plain.as_path, misses, &mut found, 999)
                {
                }
                let (mut attrs, peer) = (plain.clone(), ip("10.0.0.1"));
                let (verdict, _) =
                    policy.run_knowing(&found, &mut misses, to, peer, &mut attrs, 65000);
                let expected = policy.run(to, peer, &mut plain, 65000);
                assert_eq!(
                    (verdict, attrs),
                    (expected, plain),
                    "{first:?} and {second:?}"
                );
                has_skipped |= misses != Misses::default();
            }
        }
    }
    assert!(has_skipped);
}

#[test]
fn communities_that_crash_gobgp_do_not_come_in_from_ebgp() {
    let mut attrs = route();
    let harmless = [attrs.extended_communities.clone(), vec![0x800a << 48]].concat();
    let harmful = [0x800b, 0x810b, 0x820b].map(|kind: u64| kind << 48);
    attrs.extended_communities = [&harmless[..], &harmful].concat();
    assert_eq!(
        policy(&[("", ACCEPT)]).filter(bgp::Family::Ipv4, 64500, &mut attrs),
        Ok(())
    );
    assert_eq!(attrs.extended_communities, harmless);
}
