//! What real networks ask of policy: the shipped examples, chains, variables and overrides.

use std::net::IpAddr;
use std::path::Path;

use bgp::{AsPath, Attributes, Prefix};
use stratus_config::{Config, Destination, Misses, Verdict};

const ROUTER: &str = "router = { asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n";

fn ip(text: &str) -> IpAddr {
    text.parse().unwrap()
}

fn parse(text: &str) -> Config {
    Config::parse_new(&format!("{ROUTER}{text}")).unwrap_or_else(|error| panic!("{error}"))
}

fn refusal(text: &str) -> String {
    Config::parse_new(&format!("{ROUTER}{text}"))
        .unwrap_err()
        .to_string()
}

fn route(path: &[u32]) -> Attributes {
    Attributes {
        as_path: AsPath::sequence(path.iter().copied()),
        ..Attributes::new(ip("9.9.9.9"))
    }
}

/// The route as it is accepted, or else the name of the term that rejects it.
fn import(
    config: &Config,
    peer: &str,
    prefix: &str,
    mut attrs: Attributes,
) -> Result<Attributes, String> {
    let (peer, prefix) = (ip(peer), prefix.parse::<Prefix>().unwrap());
    let entry = config.peer(peer).unwrap();
    let policy = &entry.group.import;
    assert_eq!(
        policy.filter(bgp::Family::Ipv4, entry.asn.unwrap_or(0), &mut attrs),
        Ok(())
    );
    let (mut last, known) = (0, (&[][..], &mut Misses::default()));
    match policy
        .trace(known, prefix.into(), peer, &mut attrs, 65000, |it| {
            last = it
        })
        .0
    {
        Verdict::Accept => Ok(attrs),
        Verdict::Reject => {
            let term = policy.term_name(last).unwrap_or_default();
            Err(format!("{}/{term}", policy.policy_name(last).unwrap()))
        }
    }
}

fn example() -> Config {
    Config::load(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/ebgp.toml")).unwrap()
}

const TRANSIT: &str = "198.18.1.1";
const PEER: &str = "198.18.1.2";
const CUSTOMER: &str = "198.18.1.10";

#[test]
fn each_filter_of_nlnogs_guide_refuses_what_it_should_and_nothing_beside_it() {
    let config = example();
    assert_eq!(config.warnings(), [""; 0]);
    let fate = |peer, prefix, path: &[u32]| import(&config, peer, prefix, route(path)).err();
    let refused = |term: &str| Some(term.to_owned());
    for asn in [
        0,
        23456,
        64496,
        64512,
        65535,
        65536,
        131071,
        4_200_000_000,
        u32::MAX,
    ] {
        assert_eq!(
            fate(TRANSIT, "8.8.8.0/24", &[2914, asn, 15169]),
            refused("nlnog/bogon-asns")
        );
    }
    for asn in [1, 23455, 23457, 64495, 131072, 4_199_999_999] {
        assert_eq!(fate(TRANSIT, "8.8.8.0/24", &[2914, asn]), None);
    }
    for (prefix, term) in [
        ("10.1.0.0/16", refused("nlnog/bogon-prefixes")),
        ("100.127.255.0/24", refused("nlnog/bogon-prefixes")),
        ("100.128.0.0/24", None),
        ("2001:db8:1::/48", refused("nlnog/bogon-prefixes")),
        ("8.8.8.0/25", refused("nlnog/small-prefixes")),
        ("2a00:1::/49", refused("nlnog/small-prefixes")),
        ("2a00:1::/48", None),
        ("80.249.208.0/22", refused("nlnog/exchange-lans")),
    ] {
        assert_eq!(fate(TRANSIT, prefix, &[2914]), term, "{prefix}");
    }
    assert_eq!(fate(TRANSIT, "8.8.8.0/24", &[2914; 100]), None);
    assert_eq!(
        fate(TRANSIT, "8.8.8.0/24", &[2914; 101]),
        refused("nlnog/long-paths")
    );
    assert_eq!(
        fate(PEER, "8.8.8.0/24", &[3333, 3356, 1]),
        refused("no-transit-leaks/#1")
    );
    assert_eq!(fate(TRANSIT, "8.8.8.0/24", &[2914, 3356, 1]), None);

    let with = |communities: Vec<u32>| {
        let attrs = Attributes {
            communities,
            ..route(&[3333])
        };
        import(&config, PEER, "8.8.8.0/24", attrs).unwrap()
    };
    assert_eq!(with((0..100).collect()).communities.len(), 101);
    assert_eq!(with((0..101).collect()).communities, [65000 << 16 | 2]);
    assert_eq!(with(vec![7]).local_pref, Some(120));
    assert_eq!(with(vec![0xffff_0000]).local_pref, Some(0));
}

#[test]
fn customers_share_one_policy_and_each_has_its_own_prefixes() {
    let config = example();
    let forged = Attributes {
        communities: vec![65000 << 16 | 3, 65000 << 16 | 100],
        large_communities: vec![[65000, 2, 1], [65000, 1000, 3333]],
        ..route(&[112])
    };
    let mut accepted = import(&config, CUSTOMER, "192.175.48.0/24", forged).unwrap();
    assert_eq!(accepted.communities, [65000 << 16 | 100, 65000 << 16 | 1]);
    assert_eq!(
        accepted.large_communities,
        [[65000, 1000, 3333], [65000, 1, 112]]
    );
    let others = import(&config, CUSTOMER, "84.205.64.0/24", route(&[112]));
    assert_eq!(others.unwrap_err(), "registered/not-theirs");
    let own = import(&config, "198.18.1.11", "84.205.64.0/24", route(&[12654]));
    assert_eq!(own.unwrap().as_path, AsPath::sequence([12654]));

    let prefix = "192.175.48.0/24".parse::<Prefix>().unwrap().into();
    let verdicts = [TRANSIT, PEER].map(|to| {
        (config.peer(ip(to)).unwrap().group.export).run(prefix, ip(CUSTOMER), &mut accepted, 65000)
    });
    assert_eq!(verdicts, [Verdict::Accept, Verdict::Reject]);
    let limits =
        [CUSTOMER, "198.18.1.11"].map(|it| config.peer(ip(it)).unwrap().group.max_prefixes);
    assert_eq!(limits, [100, 5000]);
}

fn with_term(term: &str) -> String {
    format!(
        "group.g = {{ role = 'client', import = 'p' }}
        peer = [{{ address = '10.0.0.1', group = 'g' }}]
        policy.p.term = [{{ {term} }}]"
    )
}

#[test]
fn metrics_are_set_raised_and_lowered_within_their_range() {
    for (change, before, after) in [
        ("7", Some(50), 7),
        ("'+10'", Some(50), 60),
        ("'+10'", None, 10),
        ("'-60'", Some(50), 0),
        ("'+4294967295'", Some(50), u32::MAX),
    ] {
        let config = parse(&with_term(&format!(
            "then = {{ med = {change}, action = 'accept' }}"
        )));
        let attrs = Attributes {
            med: before,
            ..route(&[])
        };
        assert_eq!(
            import(&config, "10.0.0.1", "8.0.0.0/8", attrs).unwrap().med,
            Some(after)
        );
    }
    let config = parse(&with_term(
        "then = { local_pref = '-10', action = 'accept' }",
    ));
    assert_eq!(
        import(&config, "10.0.0.1", "8.0.0.0/8", route(&[]))
            .unwrap()
            .local_pref,
        Some(90)
    );
    assert!(refusal(&with_term("then.med = +10")).contains("a sign needs quotes"));
}

#[test]
fn what_could_never_work_is_refused() {
    let policies = "policy = { a.default = 'accept', b = {}, v.term = [{ then.med = '${m}' }] }";
    for (keys, says) in [
        ("import = ['a', 'b']", "no route reaches `b`"),
        ("import = ['b', 'b']", "twice"),
        ("import = []", "1 to 64 policies"),
        ("import = 7", "neither a name"),
        ("import = 'v'", "give the peer `vars.m`"),
        (
            "import = 'v', vars.m = 'x'",
            "for the peer 10.0.0.1, `x` is not a number",
        ),
        ("import = 'v', vars.m = +10", "a sign needs quotes"),
        ("holdtime = 3", "unknown key"),
        ("hold_time = 2", "RFC 4271"),
        ("role = 'client', remove_private_as = 'all'", "iBGP"),
        ("cluster_id = '1.2.3.4'", "no cluster id"),
        ("accept_own = true", "only to iBGP"),
        (
            "local_role = 'peer', attributes.discard = [35]",
            "ONLY_TO_CUSTOMER",
        ),
        ("password = 7", "must be a string"),
        (
            "default_originate.next_hops = ['127.0.0.1']",
            "no router can forward",
        ),
        (
            "families = ['evpn'], default_originate.next_hops = ['9.9.9.9']",
            "family ipv4",
        ),
        ("allowas_in = 11", "0 to 10"),
        ("remove_private_as = 'all'", "give it `asn`"),
        (
            "default_originate = { next_hops = ['9.9.9.9'], policy = 'b' }",
            "rejects this default",
        ),
    ] {
        let peer = format!("peer = [{{ address = '10.0.0.1', group = 'g', {keys} }}]");
        let error = refusal(&format!("{policies}\ngroup.g.role = 'ebgp'\n{peer}"));
        assert!(error.contains(says), "{keys}: {error}");
    }
}

#[test]
fn variables_cannot_multiply_a_file_beyond_a_budget() {
    let peer = |n: u32| {
        format!(
            "{{ address = '10.0.{}.{}', group = 'g', asn = {} }},",
            n / 256,
            n % 256,
            n + 1
        )
    };
    let text = |peers, list: &str| {
        format!(
            "group.g = {{ role = 'ebgp', import = 'p' }}
            policy.p.term = [{{ match.as_path_contains = [{list} '${{peer_as}}'], then.action = 'accept' }}]
            peer = [{}]",
            String::from_iter((0..peers).map(peer))
        )
    };
    parse(&text(5000, ""));
    assert!(refusal(&text(5000, &"7,".repeat(2000))).contains("over 64 MiB"));
}

fn external(keys: &str) -> Config {
    parse(&format!(
        "policy.all.default = 'accept'
        group.g = {{ role = 'ebgp', import = 'all', add_path.receive = true }}
        peer = [
            {{ address = '10.0.0.1', group = 'g', asn = 64600, {keys} }},
            {{ address = '10.0.0.2', group = 'g' }},
        ]"
    ))
}

#[test]
fn private_numbers_go_but_for_the_peers_own_and_those_that_policy_has_prepended() {
    for (how, path, sent) in [
        ("all", "64512 7 4200000000", "7"),
        ("all", "+65000 64512 64600", "65000 64600"),
        ("replace", "64512 7", "65000 7"),
        ("if-all-private", "64512 7", "64512 7"),
        ("if-all-private", "+65000 64512 65534", "65000"),
    ] {
        let config = external(&format!("remove_private_as = '{how}'"));
        let rule = config
            .peer(ip("10.0.0.1"))
            .unwrap()
            .group
            .private_as
            .unwrap();
        let mut edited = AsPath::sequence(path.split(' ').map(|it| it.parse().unwrap()));
        rule.apply(&mut edited, path.matches('+').count(), 65000);
        assert_eq!(edited.to_string(), sent, "{how}");
    }
}

#[test]
fn an_override_touches_only_its_peer_and_resets_it_only_if_the_open_changes() {
    let old = external("hold_time = 9");
    for (keys, is_reset, decides_again) in [
        ("add_path.send = 2", true, true),
        ("password = 'hunter2'", true, false),
        ("families = ['ipv4']", true, false),
        ("allowas_in = 1", false, true),
        ("remove_private_as = 'all'", false, false),
        ("default_originate.next_hops = ['9.9.9.9']", false, false),
    ] {
        let new = external(keys);
        let diff = Config::diff(&old, &new);
        let ends = ["10.0.0.1", "10.0.0.2"]
            .map(|it| old.session_fingerprint(ip(it)) != new.session_fingerprint(ip(it)));
        assert_eq!(
            (ends, diff.resets.len()),
            ([is_reset, false], is_reset.into()),
            "{keys}"
        );
        assert_eq!(
            old.import_fingerprint() != new.import_fingerprint(),
            decides_again,
            "{keys}"
        );
        assert!(new.peer(ip("10.0.0.1")).unwrap().group.add_path.receive);
        assert!(!format!("{diff} {}", new.public_text()).contains("hunter2"));
    }
}

#[test]
fn a_peers_password_and_a_list_of_numbers_travel_with_the_text() {
    use std::os::unix::fs::PermissionsExt;
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| {
        let path = folder.path().join(name);
        std::fs::write(&path, text).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        path
    };
    write("as.json", r#"{ "NN": [112, 3333] }"#);
    write("key", "hunter2\n");
    let rest = "as_set.theirs.file = 'as.json'\ngroup.g = { role = 'client', password = 'other' }
        [[peer]]\naddress = '10.0.0.1'\ngroup = 'g'\npassword_file = 'key'";
    let loaded = Config::load(write("main.toml", &format!("{ROUTER}{rest}"))).unwrap();
    let travelled = Config::parse(loaded.text()).unwrap();
    let group = &travelled.peer(ip("10.0.0.1")).unwrap().group;
    assert_eq!(group.keys().next().unwrap().as_ref(), b"hunter2");
    assert!(travelled.text().contains("[112, 3333]"));
}

#[test]
fn services_are_told_apart_by_distinguisher_and_route_type() {
    let keys = [
        "65000:1:10.0.0.0/8",
        "evpn:mac-ip,rd=192.0.2.1:7,tag=0,mac=02:00:5e:00:53:01",
        "evpn:prefix,rd=65000L:1,tag=0,prefix=10.0.0.0/8",
        "ipv4-mvpn:inter-as,rd=65000:150,as=1",
        "ipv4-labelled:10.0.0.0/8",
        "ipv4-flowspec:dst=192.0.2.0/24,dport=1|2|3|4|5",
        "ipv4-flowspec:dst=192.0.2.0/24,dport=1|2|3|4|5|6",
        "ipv6-flowspec:src=::1/128@64",
    ];
    let keys = keys.map(|it| {
        Destination::of::<bgp::Opaque>(
            &it.parse::<bgp::Key>().unwrap().of::<bgp::Opaque>().unwrap(),
        )
    });
    for (condition, matching) in [
        ("rd = ['65000:1']", &[0][..]),
        ("rd = ['65000L:1', '192.0.2.1:*']", &[1, 2]),
        ("rd = ['65000:100-199']", &[3]),
        ("not.rd = ['*:*']", &[4, 5, 6, 7]),
        ("route_type = ['simple-rule']", &[5]),
        ("route_type = ['complex-rule']", &[6, 7]),
        ("route_type = ['mac-ip', 'prefix']", &[1, 2]),
        ("route_type = [2]", &[1, 3]),
    ] {
        let config = parse(&with_term(&format!(
            "match.{condition}, then.action = 'accept'"
        )));
        let policy = &config.peer(ip("10.0.0.1")).unwrap().group.import;
        for (at, to) in keys.into_iter().enumerate() {
            let verdict = policy.run(to, ip("10.0.0.1"), &mut route(&[]), 65000);
            let seen = [
                verdict == Verdict::Accept,
                policy.may_accept(to),
                policy.class(to) != 0,
            ];
            assert_eq!(seen, [matching.contains(&at); 3], "{condition}: {at}");
        }
    }
}

#[test]
fn a_saved_text_keeps_its_meaning() {
    let text = with_term("match.prefix_set = '${odd}', then = { med = +10, action = 'accept' }");
    let text = format!("{ROUTER}{text}\nprefix_set.'${{odd}}'.prefixes = ['8.0.0.0/8']");
    let before = Attributes {
        med: Some(5),
        ..route(&[])
    };
    let imported = import(
        &Config::parse(&text).unwrap(),
        "10.0.0.1",
        "8.0.0.0/8",
        before,
    );
    assert_eq!(imported.unwrap().med, Some(10));
}

#[test]
fn the_example_refuses_invalid_routes_from_every_kind_of_peer() {
    use stratus_config::{Destination, Validity};
    let (config, prefix) = (example(), "192.175.48.0/24".parse::<Prefix>().unwrap());
    for peer in [TRANSIT, PEER, CUSTOMER].map(ip) {
        let accepts = |state| {
            let to = Destination::from(prefix).with_validity(Some(state));
            let policy = &config.peer(peer).unwrap().group.import;
            policy.run(to, peer, &mut route(&[112]), 65000) == Verdict::Accept
        };
        let states = [Validity::Valid, Validity::Invalid, Validity::NotFound];
        assert_eq!(states.map(accepts), [true, false, true]);
    }
}

#[test]
fn what_needs_caches_or_a_learned_igp_is_refused_without_them() {
    let term = "policy.p.term = [{ match.not.rpki = ['valid'], then.action = 'reject' }]\n";
    let on_export =
        format!("{term}rpki.caches = ['a:1']\ngroup.g = {{ role = 'client', export = 'p' }}");
    for (keys, error) in [
        (term, "add `caches` under [rpki]"),
        (&on_export, "only an import policy"),
        ("rpki.caches = ['192.0.2.53']", "not a host and a port"),
        (
            "rpki.caches = ['2001:db8::53:323']",
            "not a host and a port",
        ),
        ("rpki = { caches = ['a:1'], expire = 10 }", "use 60 to"),
        ("igp.track = ['10.0.0.0/8']", "add `routers` under [igp]"),
        (
            "igp.location.a.routers = ['10.0.0.1']",
            "add `routers` under [igp]",
        ),
    ] {
        let router = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";
        let said = Config::parse(&format!("{router}\n{keys}"))
            .unwrap_err()
            .to_string();
        assert!(said.contains(error), "{said}");
    }
}

#[test]
fn a_next_hop_that_a_learned_igp_lacks_costs_the_most() {
    let router = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }";
    let config = Config::parse(&format!("{router}\nigp.routers = ['10.0.0.1']")).unwrap();
    assert_eq!(config.igp().cost(ip("192.0.2.1")), u32::MAX);
}

/// Bug 918.
#[test]
fn an_originated_default_route_is_marked_as_our_role_requires() {
    let mark = |role: &str| {
        let config = parse(&format!(
            "group.g = {{ role = 'ebgp', local_role = '{role}', default_originate.next_hops = ['9.9.9.9'] }}
            peer = [{{ address = '10.0.0.1', group = 'g' }}]"
        ));
        let group = &config.peer(ip("10.0.0.1")).unwrap().group;
        let attrs = Attributes::parse(group.default_route(bgp::Family::Ipv4).unwrap());
        attrs.unwrap().others == [0xC0, 35, 4, 0, 0, 0xFD, 0xE8]
    };
    assert_eq!(["provider", "peer", "route-server"].map(mark), [true; 3]);
    assert_eq!(["customer", "route-server-client"].map(mark), [false; 2]);
}
