//! One network, written for each of three routers, must come to the same peers and the same verdicts.

mod exact;

use std::net::IpAddr;

use bgp::{AsPath, Attributes, Prefix};
use config::{Config, Policy, Role, Verdict};
use proptest::prelude::*;
use stratus_migrate::import::{Identity, Imported, Vendor, import};

const FRR: &str = include_str!("configurations/frr.conf");
const BIRD: &str = include_str!("configurations/bird.conf");
const JUNOS: &str = include_str!("configurations/junos.conf");

fn ip(text: &str) -> IpAddr {
    text.parse().unwrap()
}

/// The operator accepts whatever the filters lack.
fn imported(text: &str) -> (Config, Imported) {
    let imported = import(text, Vendor::of(text).unwrap(), &Identity::default()).unwrap();
    let lines = imported.text.split_inclusive('\n');
    let edited = String::from_iter(lines.filter(|it| !it.starts_with("not_imported")));
    let config = Config::parse_new(&edited);
    (
        config.unwrap_or_else(|error| panic!("{error}\n{}", imported.text)),
        imported,
    )
}

fn run(
    policy: &Policy,
    from: &str,
    prefix: &str,
    path: &[u32],
    communities: &[u32],
) -> Option<Attributes> {
    let mut attrs = Attributes {
        as_path: AsPath::sequence(path.iter().copied()),
        communities: communities.iter().map(|it| 65000 << 16 | it).collect(),
        med: Some(5),
        ..Attributes::new(ip("9.9.9.9"))
    };
    let verdict = policy.run(
        prefix.parse::<Prefix>().unwrap().into(),
        ip(from),
        &mut attrs,
        65000,
    );
    (verdict == Verdict::Accept).then_some(attrs)
}

#[test]
fn peers_have_what_they_inherited_and_what_they_overrode() {
    for text in [FRR, BIRD, JUNOS] {
        let (config, imported) = imported(text);
        println!("{}", imported.text);
        let (router, peer) = (&config.router, |address| config.peer(ip(address)).unwrap());
        assert_eq!(
            (router.asn, &router.addresses[..]),
            (65000, &[ip("192.0.2.1")][..])
        );
        assert_eq!(router.cluster_id.to_bits(), 7);
        assert_eq!(imported.peers, 5);
        assert_eq!(peer("10.0.0.1").description.as_deref(), Some("paris 1"));
        assert_eq!(
            ["10.0.0.1", "10.0.0.2", "10.1.2.3"].map(|it| peer(it).group.hold_time),
            [9, 30, 9]
        );
        assert_eq!(peer("10.1.2.3").group.role, Role::Client);
        let families = Vec::from_iter(
            peer("10.0.0.2")
                .group
                .families
                .iter()
                .map(|it| it.to_string()),
        );
        assert_eq!(
            families,
            ["ipv4", "ipv6", "evpn"][..if text == BIRD { 2 } else { 3 }]
        );
        assert_eq!(peer("10.0.0.1").group.keys.is_some(), text != JUNOS);
        assert!(config.peer(ip("10.0.0.3")).is_none() && config.peer(ip("10.0.0.4")).is_none());
        assert_eq!(
            peer("10.0.0.1").group.graceful_restart,
            Some(Default::default())
        );
        assert_eq!(
            ["10.0.0.1", "10.0.0.2"].map(|it| peer(it).group.bfd.is_some()),
            [false, true]
        );
        let outside = peer("10.9.0.1");
        assert_eq!((outside.asn, outside.group.role), (Some(64500), Role::Ebgp));
        assert_eq!(
            outside
                .group
                .max_prefixes
                .min(outside.group.max_prefixes_of(bgp::Family::Ipv4)),
            500
        );
        assert_eq!(outside.group.export.constant(), Some(Verdict::Reject));
    }
}

#[test]
fn policies_decide_as_they_did() {
    for text in [FRR, BIRD, JUNOS] {
        let (config, _) = imported(text);
        let policy = |peer| &*config.peer(ip(peer)).unwrap().group.import;
        for peer in ["10.0.0.1", "10.9.0.1"] {
            for (prefix, is_sane) in [
                ("8.8.8.0/24", true),
                ("8.8.8.0/25", false),
                ("10.1.0.0/16", false),
                ("10.7.1.0/24", true),
                ("10.7.1.0/25", false),
            ] {
                assert_eq!(
                    run(policy(peer), peer, prefix, &[1], &[]).is_some(),
                    is_sane,
                    "{peer}: {prefix}"
                );
            }
        }
        let client = |prefix, path: &[u32], communities: &[u32]| {
            let attrs = run(policy("10.0.0.1"), "10.0.0.1", prefix, path, communities)?;
            let communities = Vec::from_iter(attrs.communities.iter().map(|it| it & 0xffff));
            Some((attrs.local_pref, attrs.med?, communities))
        };
        assert_eq!(client("8.0.0.0/8", &[1, 174, 2], &[]), None);
        assert_eq!(client("8.0.0.0/8", &[3356], &[]), None);
        assert_eq!(
            client("8.0.0.0/8", &[1740], &[1, 9]),
            Some((None, 15, vec![1, 100]))
        );
        assert_eq!(
            client("8.0.0.0/8", &[], &[2, 1]),
            Some((Some(200), 15, vec![2, 1, 100]))
        );
        assert_eq!(client("2a00::/64", &[174], &[9]), Some((None, 5, vec![9])));
    }
}

#[test]
fn what_is_left_out_is_listed_with_its_line_and_without_a_password() {
    let frr = [
        "always-compare-med",
        "10.9.0.1",
        "swp1",
        "network",
        "maximum-prefix",
        "vrf blue",
        "set weight",
        "match tag",
    ];
    let bird = ["protocol static", "ospf_tag", "preference", "import limit"];
    let junos = [
        "path-selection",
        "authentication-key",
        "10.1.0.0/16",
        "bfd-liveness",
        "from tag",
        "preference 7",
    ];
    for (text, expected) in [(FRR, &frr[..]), (BIRD, &bird), (JUNOS, &junos)] {
        let notes = imported(text).1.notes;
        assert_eq!(notes.len(), expected.len(), "{notes:#?}");
        for (note, word) in notes.iter().zip(expected) {
            let line = text.lines().nth(note.line - 1).unwrap();
            assert!(
                note.statement.contains(word) && line.contains(word),
                "{note}"
            );
            assert!(!note.to_string().contains("hunter2"));
        }
    }
}

/// Bug 613. FRR prints that block before the address families.
#[test]
fn a_block_inside_router_bgp_hides_nothing_after_it() {
    let block = " segment-routing srv6\n  locator MAIN\n exit\n bgp cluster-id";
    let text = FRR.replace(" bgp cluster-id", block) + "no ip prefix-list X seq 5 permit any\n";
    let [(_, plain), (config, result)] = [FRR, &text].map(imported);
    assert_eq!(
        config.peer(ip("10.1.2.3")).unwrap().group.role,
        Role::Client
    );
    assert_eq!(result.notes.len(), plain.notes.len() + 2);
}

#[test]
fn frr_changes_reflected_routes_only_if_it_is_told_to() {
    let told = FRR.replace(
        " bgp cluster-id",
        " bgp route-reflector allow-outbound-policy\n bgp cluster-id",
    );
    for (text, meds) in [(FRR, [5, 77]), (&told, [77, 77])] {
        let (config, _) = imported(text);
        let export = &config.peer(ip("10.0.0.1")).unwrap().group.export;
        let med = |from| {
            run(export, from, "8.0.0.0/8", &[], &[])
                .unwrap()
                .med
                .unwrap()
        };
        assert_eq!(["10.0.0.2", "10.9.0.1"].map(med), meds);
    }
}

fn bird_with(filter: &str) -> String {
    format!(
        "router id 1.1.1.1;\nprotocol bgp p {{ local as 65000; neighbor 10.0.0.1 internal; ipv4 {{ import filter {{ {filter} }}; }}; }}"
    )
}

#[test]
fn a_branch_of_birds_that_changes_what_it_has_tested_is_exact_or_listed() {
    let (config, result) = imported(&bird_with(
        "if (65000, 1) ~ bgp_community then bgp_community.delete((65000, 1)); else bgp_med = 9; accept;",
    ));
    let policy = &config.peer(ip("10.0.0.1")).unwrap().group.import;
    let med = |communities| {
        run(policy, "10.0.0.1", "8.0.0.0/8", &[], communities)
            .unwrap()
            .med
    };
    assert_eq!(
        (med(&[1]), med(&[]), result.notes.len()),
        (Some(5), Some(9), 0)
    );
    let (_, result) = imported(&bird_with(
        "if bgp_med = 5 then bgp_med = 6; else bgp_med = 5; accept;",
    ));
    assert!(result.notes[0].reason.contains("change what it tests"));
}

fn junos_accepts(expression: &str) -> impl Fn(&[u32]) -> bool + use<> {
    let (config, result) = imported(&format!(
        "set routing-options autonomous-system 65000
        set routing-options router-id 1.1.1.1
        set protocols bgp group g neighbor 10.0.0.1 import p
        set protocols bgp group g neighbor 10.0.0.2
        deactivate protocols bgp group g neighbor 10.0.0.2
        set policy-options policy-statement p term t from as-path a
        set policy-options policy-statement p term t then accept
        set policy-options policy-statement p then reject
        set policy-options as-path a \"{expression}\""
    ));
    assert_eq!(
        (result.peers, result.notes, config.warnings()),
        (1, vec![], vec![])
    );
    move |path| {
        run(
            &config.peer(ip("10.0.0.1")).unwrap().group.import,
            "10.0.0.1",
            "8.0.0.0/8",
            path,
            &[],
        )
        .is_some()
    }
}

#[test]
fn junoss_expressions_match_whole_numbers_and_whole_paths() {
    for (expression, matching, other) in [
        ("174", &[174][..], &[174, 1][..]),
        ("174 .*", &[174, 1], &[1740]),
        (".* 174", &[1, 174], &[174, 1]),
        ("()", &[], &[1]),
        (".{3,}", &[1, 2, 3], &[100, 200]),
        ("174+ .", &[174, 174, 3356], &[174, 1, 2]),
        (".* 1 2 .*", &[7, 1, 2], &[1, 23]),
        ("(1 2)|3", &[3], &[1, 2, 3]),
        ("^[10-19 7]{2}$", &[12, 7], &[1, 2]),
    ] {
        let accepts = junos_accepts(expression);
        assert!(accepts(matching) && !accepts(other), "{expression}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_range_in_an_expression_has_just_its_numbers(ends in [any::<u32>(); 2], shift in 0..32_u32, probe: u32) {
        let [low, high] = [ends[0].min(ends[1]) >> shift, ends[0].max(ends[1]) >> shift];
        let accepts = junos_accepts(&format!("1 {low}-{high}"));
        for asn in [low.wrapping_sub(1), low, probe >> shift, high, high.wrapping_add(1)] {
            prop_assert_eq!(accepts(&[1, asn]), (low..=high).contains(&asn), "{}", asn);
        }
    }
}

#[test]
fn a_carriers_families_are_taken_and_its_rpki_and_bmp_are_listed() {
    let (config, result) = imported(include_str!("configurations/junos-services.conf"));
    let families = config.peer(ip("198.19.0.1")).unwrap().group.families;
    for name in ["ipv6-labelled", "vpnv4", "vpnv6", "evpn", "ipv4-flowspec"] {
        assert!(families.contains(bgp::Family::from_name(name).unwrap()));
    }
    for word in ["validation group", "bmp station", "validation-database"] {
        assert!(
            result.notes.iter().any(|it| it.statement.contains(word)),
            "{word}"
        );
    }
}

#[test]
fn no_statement_outside_bgp_vanishes() {
    for (text, added, unrelated) in [
        (
            FRR,
            "rpki\n rpki cache 192.0.2.50 3323 preference 1\nexit\nfrobnicate\n",
            "3, 5-7",
        ),
        (
            BIRD,
            "protocol bmp { station address ip 192.0.2.51; }\nfrobnicate;\n",
            "6-7",
        ),
        (
            JUNOS,
            "routing-options { bmp { station a; } }\nfrobnicate;\n",
            "2",
        ),
    ] {
        let result = imported(&format!("\u{feff}{text}{added}").replace('\n', "\r\n")).1;
        let listed = result
            .notes
            .iter()
            .filter(|it| it.line > text.lines().count());
        assert_eq!(
            listed.count(),
            added.lines().filter(|&it| it != "exit").count()
        );
        assert_eq!(result.unrelated, unrelated);
    }
}

#[test]
fn a_file_that_is_not_understood_is_refused() {
    let start = "router bgp 65000\n bgp router-id 1.1.1.1\n";
    for (text, says) in [
        (
            format!("{start} neighbor 10.0.0.1\n  remote-as 65000\n"),
            "line 3 is that of IOS",
        ),
        (
            format!("version 15.2\n{start} neighbor 10.0.0.1 remote-as 65000\n"),
            "line 1 is",
        ),
        (
            format!("{start} neighbor 10.0.0.1 peer-as 65000\n"),
            "no BGP peer",
        ),
        (
            JUNOS[..JUNOS.find("term tagged").unwrap()].to_owned(),
            "cut short",
        ),
        (
            BIRD[..BIRD.find("    flow4 {").unwrap()].to_owned(),
            "cut short",
        ),
        (
            BIRD.replace("protocol bgp nice", "/* protocol bgp nice"),
            "line 49: this comment is never closed",
        ),
        (
            JUNOS.replace("import sane;", "---(more 40%)---\r import sane;"),
            "line 33 has the pager's prompt",
        ),
    ] {
        let error = import(&text, Vendor::of(&text).unwrap(), &Identity::default()).unwrap_err();
        assert!(error.to_string().contains(says), "{error}");
    }
}

#[test]
fn prompts_and_quotes_within_strings_change_nothing() {
    let inches = |name| format!(r#"group {name} {{ traceoptions {{ file "19\" rack"; }}"#);
    let quoted = JUNOS.replace("group clients {", &inches("clients"));
    let quoted = quoted.replace("group upstream {", &inches("upstream"));
    let logged = &JUNOS[JUNOS.find("routing-options").unwrap()..];
    let logged = format!("\nnoc@rr1> show configuration | no-more\n{logged}\nnoc@rr1> ");
    // BIRD has no escapes.
    let bird = BIRD.replace(r#""leak""#, r#""leak\""#);
    for (text, plain) in [(quoted, JUNOS), (logged, JUNOS), (bird, BIRD)] {
        assert_eq!(imported(&text).1.text, imported(plain).1.text);
    }
}

/// Each has a word less, or ends early.
#[test]
fn a_damaged_configuration_never_makes_it_panic() {
    for (text, vendor) in [
        (FRR, Vendor::Frr),
        (BIRD, Vendor::Bird),
        (JUNOS, Vendor::Junos),
    ] {
        let pieces = Vec::from_iter(text.split_inclusive([' ', '\n', '(', ')', ',', ';']));
        for at in (0..pieces.len()).filter(|&at| pieces[at] != " ") {
            for rest in [&pieces[at + 1..], &[]] {
                let _ = import(
                    &[&pieces[..at], rest].concat().concat(),
                    vendor,
                    &Identity::default(),
                );
            }
        }
    }
}

/// A known issue: see journal/bugs/import/bug-3193-partners-routes-are-dropped.md.
#[test]
#[should_panic = "bug 3193"]
fn a_cluster_id_that_bird_checks_only_on_clients_sessions_is_listed() {
    let session = |name: &str, host: u8, asn: u32, more: &str| {
        format!(
            "protocol bgp {name} {{ local 192.0.2.1 as 65000; neighbor 192.0.2.{host} as {asn}; {more}
              ipv4 {{ import all; export all; }}; }}\n"
        )
    };
    let text = "router id 192.0.2.1;\n".to_owned()
        + &session("client", 2, 65000, "rr client; rr cluster id 192.0.2.9;")
        + &session("partner", 3, 65000, "")
        + &session("outside", 4, 64500, "");
    assert!(!imported(&text).1.notes.is_empty(), "bug 3193");
}
