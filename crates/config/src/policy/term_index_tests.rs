//! A policy with an index of its terms, against the same policy without one.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use bgp::{AsPath, Attributes, Key, Opaque, Prefix};
use proptest::prelude::*;
use proptest::sample::select;

use super::{Destination, Misses, Policy};
use crate::Config;

const PREFIXES: [&str; 9] = [
    "0.0.0.0/0",
    "10.0.0.0/8",
    "10.0.0.0/24",
    "10.0.1.0/24",
    "10.0.1.7/32",
    "255.255.255.255/32",
    "::/0",
    "2001:db8::/32",
    "2001:db8::1/128",
];

fn compiled(terms: impl Iterator<Item = (String, String)>) -> Arc<Policy> {
    let term = |(asked, then)| format!("[[policy.p.term]]\nmatch = {{ {asked} }}\n{then}\n");
    let text = format!(
        "router = {{ asn = 7, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
         group.g = {{ role = 'ebgp', import = 'p' }}\n\
         peer = [{{ address = '10.0.0.1', group = 'g' }}]\n{}",
        String::from_iter(terms.map(term))
    );
    let config = Config::parse(&text).unwrap_or_else(|error| panic!("{error}"));
    Arc::clone(&config.peer([10, 0, 0, 1].into()).unwrap().group.import)
}

fn plain_condition() -> impl Strategy<Value = String> {
    (0..14, 0..9usize).prop_map(|(kind, n)| match kind {
        0 => format!("community = ['1:{n}']"),
        1 => format!("community = ['1:{n}-{}', '2:{n}']", n + 1),
        2 => format!("community = ['{n}:*']"),
        3 => format!("large_community = ['0:1:{n}']"),
        4 => format!("route_target = ['1:{n}']"),
        5 => format!("as_path_contains = [{}]", n + 1),
        6 => format!("origin_as = [{}]", n + 1),
        7 => format!("prefix = ['{}']", PREFIXES[n]),
        8 => format!(
            "prefix = ['{} le 32', '{}']",
            PREFIXES[n % 6],
            PREFIXES[8 - n]
        ),
        9 => format!("rd = ['1:{n}']"),
        10 => format!("peer = ['10.0.0.{n}', '2001:db8::/{}']", 120 + n),
        11 => format!("med = {n}"),
        _ => format!("as_path = '_{}_'", n + 1),
    })
}

fn condition() -> impl Strategy<Value = String> {
    (0..9, plain_condition(), plain_condition()).prop_map(|(kind, one, other)| match kind {
        0 => format!("any = [{{ {one} }}, {{ {other} }}]"),
        1 => format!("all = [{{ {one} }}, {{ {other} }}]"),
        2 => format!("{one}, not = {{ {other} }}"),
        _ => one,
    })
}

fn then() -> impl Strategy<Value = String> {
    (0..16, 0..9).prop_map(|(kind, n)| match kind {
        0 => "then.action = 'accept'".into(),
        1 => "then.action = 'reject'".into(),
        2 => "then.prepend = 1".into(),
        3..6 => format!("then.add_community = ['1:{n}', 'rt:1:{n}']"),
        6..8 => format!("then.remove_community = ['1:{n}']"),
        _ => format!("then.med = {n}"),
    })
}

fn route() -> impl Strategy<Value = (Destination, IpAddr, Attributes)> {
    let numbers = || prop::collection::vec(0..9u32, 0..3);
    let peers = select(&["10.0.0.1", "10.0.0.2", "2001:db8::1"][..]);
    let key = (select(&PREFIXES[..]), 0..18u32);
    (key, peers, numbers(), numbers()).prop_map(|((prefix, rd), peer, asns, tags)| {
        let to = match format!("1:{rd}:{prefix}").parse::<Key>() {
            Ok(key) if rd < 9 && prefix.contains('.') => {
                Destination::of::<Opaque>(&key.of::<Opaque>().unwrap())
            }
            _ => prefix.parse::<Prefix>().unwrap().into(),
        };
        let mut attrs = Attributes::new([10, 0, 0, 9].into());
        attrs.as_path = AsPath::sequence(asns.iter().map(|asn| asn + 1));
        attrs
            .communities
            .extend(tags.iter().map(|tag| 1 << 16 | tag));
        attrs
            .large_communities
            .extend(asns.first().map(|&n| [0, 1, n]));
        (to, peer.parse().unwrap(), attrs)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn the_index_changes_no_result_and_the_estimate_covers_the_terms_that_match(
        terms in prop::collection::vec((condition(), then()), 50..90),
        routes in prop::collection::vec(route(), 40),
    ) {
        let indexed = compiled(terms.into_iter());
        prop_assert!(indexed.term_index.is_some());
        let plain = Policy::new(indexed.chain.clone(), indexed.terms.to_vec(), indexed.default);
        let mut covered_by_class = BTreeMap::new();
        for (to, peer, attrs) in &routes {
            let trace = |policy: &Policy, to| {
                let (mut attrs, mut matched) = (attrs.clone(), Vec::new());
                let known = (&[][..], &mut Misses::default());
                let (verdict, _) = policy.trace(known, to, *peer, &mut attrs, 7, |it| matched.push(it));
                (verdict, attrs, matched)
            };
            let result = trace(&indexed, *to);
            prop_assert_eq!(&result, &trace(&plain, *to));
            prop_assert_eq!(indexed.may_accept(*to), plain.may_accept(*to));
            prop_assert_eq!(indexed.class(*to), plain.class(*to));
            prop_assert!(result.2.len() <= indexed.terms_for_attributes(attrs.to_bytes().len()).0 + 1);
            let alike = *covered_by_class.entry((to.family(), indexed.class(*to))).or_insert(*to);
            prop_assert_eq!(&result, &trace(&indexed, alike));
        }
    }
}

/// Bug 1803.
#[test]
fn a_route_is_held_only_against_the_terms_that_name_what_it_has() {
    let conditions: [fn(usize) -> String; 5] = [
        |n| format!("community = ['1:{n}'], as_path_contains = [1]"),
        |n| format!("origin_as = [{}]", n + 1),
        |n| format!("prefix = ['10.{}.{}.0/24']", n >> 8, n & 255),
        |n| format!("rd = ['1:{n}']"),
        |n| format!("peer = ['10.0.{}.{}']", n >> 8, n & 255),
    ];
    let key = "1:5:10.0.5.0/24".parse::<Key>().unwrap();
    let to = Destination::of::<Opaque>(&key.of::<Opaque>().unwrap());
    let mut attrs = Attributes::new([10, 0, 0, 9].into());
    attrs.as_path = AsPath::sequence([6]);
    attrs.communities.push(1 << 16 | 5);
    for condition in conditions {
        let policy = compiled((0..2000).map(|n| (condition(n), "then.action = 'accept'".into())));
        let index = policy.term_index.as_ref().unwrap();
        let tried = index.candidates(to, [10, 0, 0, 5].into(), &attrs);
        assert_eq!(
            Vec::from_iter(tried.into_numbers()),
            [5],
            "{}",
            condition(5)
        );
        assert!(policy.terms_for_attributes(100).0 + policy.terms_for_destination() < 50);
    }
}

#[test]
fn a_term_that_the_index_has_ruled_out_is_not_remembered_as_a_miss_of_the_path() {
    let term = |n| match n % 100 {
        50 => (
            format!("community = ['1:{n}']"),
            "then.action = 'accept'".into(),
        ),
        0..20 => (format!("community = ['2:{n}']"), "then.med = 1".into()),
        _ => (
            format!("as_path = '^.{{{}}}$'", 9 + n % 2),
            "then.action = 'reject'".into(),
        ),
    };
    let policy = compiled((0..100).map(term));
    let (to, peer) = (
        "10.0.0.0/8".parse::<Prefix>().unwrap(),
        [10, 0, 0, 1].into(),
    );
    let (mut attrs, mut misses) = (Attributes::new(peer), Misses::default());
    attrs.as_path = AsPath::sequence([6]);
    for verdict in [crate::Verdict::Reject, crate::Verdict::Accept] {
        let (got, _) = policy.run_knowing(&[], &mut misses, to.into(), peer, &mut attrs, 7);
        assert_eq!(got, verdict);
        attrs.communities.push(1 << 16 | 50);
    }
}
