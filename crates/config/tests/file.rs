//! The file: what it means, what is refused, and what a change costs.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use proptest::prelude::*;
use stratus_config::{Config, NewNode, NextHop, Role, Verdict};

const BASE: &str = r#"[router]
asn = 65000
router_id = "198.18.0.1"
addresses = ["198.18.0.1"]
[steering]
interface = "eth1"
[[node]]
name = "n0" # the first
address = "192.0.2.10:7179"
[igp]
costs = { "198.19.0.1" = 10, "198.19.0.0/16" = 20 }
[group.inside]
role = "client"
hold_time = 9
[group.outside]
role = "ebgp"
password = "hunter2"
import = "in"
[[peer]]
address = "198.19.0.0/16"
group = "inside"
[[peer]]
address = "198.19.7.7"
group = "outside"
asn = 64500
[prefix_set.ours]
prefixes = ["16.0.0.0/8 le 24"]
[[policy.in.term]]
match = { prefix_set = "ours", community = ["1:2"], as_path = "_1_" }
then = { local_pref = 80, action = "accept" }
"#;

fn base() -> Config {
    Config::parse(BASE).unwrap()
}

fn changed(from: &str, to: &str) -> Result<Config, stratus_config::Error> {
    assert!(BASE.contains(from), "{from} is not in the text");
    Config::parse(&BASE.replacen(from, to, 1))
}

fn ip(text: &str) -> IpAddr {
    text.parse().unwrap()
}

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

#[test]
fn defaults_and_longest_matches() {
    let config = base();
    let inside = &config.peer(ip("198.19.7.8")).unwrap().group;
    let outside = &config.peer(ip("198.19.7.7")).unwrap().group;
    assert!(config.peer(ip("198.20.0.1")).is_none());
    assert_eq!(
        (inside.role, inside.next_hop),
        (Role::Client, NextHop::Keep)
    );
    assert_eq!((outside.hold_time, outside.next_hop), (90, NextHop::Keep));
    assert_eq!(inside.export.constant(), Some(Verdict::Accept));
    assert_eq!(outside.export.constant(), Some(Verdict::Reject));
    let active: Vec<_> = config.active_peers().map(|peer| peer.0).collect();
    assert_eq!(active, [ip("198.19.7.7")]);
    let costs = ["198.19.0.1", "198.19.0.2", "::1"].map(|hop| config.igp().cost(ip(hop)));
    assert_eq!(costs, [10, 20, u32::MAX]);
}

#[test]
fn an_ingress_address_is_no_nodes_own() {
    for key in [
        "",
        "second_address = '198.18.0.9:7179'",
        "api = '198.18.0.9:7180'",
        "gateways = ['198.18.0.9']",
    ] {
        let vip = if key.is_empty() {
            "192.0.2.10"
        } else {
            "198.18.0.9"
        };
        let text = BASE.replace("[[node]]", &format!("doors = ['{vip}']\n[[node]]\n{key}"));
        let refusal = Config::parse_new(&text).unwrap_err().to_string();
        assert!(refusal.contains("of node n0") && Config::parse(&text).is_ok());
    }
}

#[test]
fn routed_steering_needs_a_router_for_every_address_and_no_vips() {
    let with = |keys: &str| changed("[steering]", &format!("[steering]\n{keys}"));
    let config = with("mode = 'routed'\ngateways = ['192.0.2.1']").unwrap();
    assert_eq!(config.nodes[0].gateways, [ip("192.0.2.1")]);
    assert_eq!((config.steering.asn, config.vips()), (65000, Vec::new()));
    let signed =
        with("mode = 'routed'\ngateways = ['192.0.2.1', '192.0.2.2']\npassword = 'hunter2'")
            .unwrap();
    assert_eq!(signed.nodes[0].gateways.len(), 2);
    let shown = format!("{}{}", signed.public_text(), Config::diff(&config, &signed));
    assert!(
        shown.contains("new password") && !shown.contains("hunter2"),
        "{shown}"
    );
    for (keys, says) in [
        ("mode = 'routed'\ngateways = ['2001:db8::9']", "no router"),
        (
            "mode = 'routed'\ndoors = ['198.18.0.101']",
            "has no ingress addresses",
        ),
        ("mode = 'routed'\non_link = ['10.0.0.0/8']", "no shared"),
        ("asn = 65100", "announces nothing"),
        ("password = 'key'", "no session with the router"),
        ("mode = 'routed'\npassword = ''", "1 to 80 bytes"),
        ("gateways = ['1.1.1.1', '1.1.1.2']", "of one family"),
        (
            "mode = 'routed'\ngateways = ['1.1.1.1', '1.1.1.1']",
            "two routers",
        ),
        (
            "mode = 'routed'\ngateways = ['1.1.1.1', '1.1.1.2', '1.1.1.3']",
            "two routers",
        ),
    ] {
        assert!(with(keys).unwrap_err().to_string().contains(says), "{keys}");
    }
}

#[test]
fn a_refusal_gives_the_line_and_the_remedy() {
    for (from, to, line, says) in [
        (
            "hold_time",
            "holdtime",
            14,
            "write one of `role`, `hold_time`",
        ),
        ("hold_time = 9", "hold_time = 2", 14, "use 3 or more"),
        ("hold_time = 9", "send_hold_time = 90", 14, "more than 90"),
        ("hold_time = 9", "local_role = 'peer'", 14, "only eBGP"),
        (
            "hold_time = 9",
            "max_prefixes_in.evpn = 5",
            14,
            "the group's `families`",
        ),
        (
            "hold_time = 9",
            "add_path.families = ['evpn']",
            14,
            "the group's `families`",
        ),
        ("hold_time = 9", "require_role = true", 14, "`local_role`"),
        (
            "password = \"hunter2\"",
            "local_role = 'invalid'",
            17,
            "`peer`",
        ),
        (
            "hold_time = 9",
            "add_path.send = 65",
            14,
            "1 to 64, or \"all\"",
        ),
        (
            "hold_time = 9",
            "add_path.send = 'a'",
            14,
            "1 to 64, or \"all\"",
        ),
        (
            "hold_time = 9",
            "location = 'x'",
            14,
            "add a [igp.location.x]",
        ),
        ("role = \"client\"\n", "", 12, "missing key `role`"),
        ("\"client\"", "\"rr\"", 13, "`non-client`"),
        (
            "import = \"in\"",
            "import = \"inn\"",
            18,
            "or use one of: in",
        ),
        ("group = \"inside\"", "group = \"x\"", 21, "add a [group.x]"),
        ("set = \"ours\"", "set = \"x\"", 29, "no prefix_set named"),
        ("198.19.7.7", "198.19.0.0/16", 23, "listed twice"),
        ("198.19.7.7", "198.19.7.7/24", 23, "write 198.19.7.0/24"),
        ("198.19.7.7", "2001:db8::7", 23, "no service address"),
        ("64500", "65000", 25, "cannot be in our own AS"),
        ("\"ebgp\"", "\"client\"", 25, "must be in our own AS"),
        ("le 24", "le 7", 27, "8 <= A <= B <= 32"),
        ("1:2", "1:2:3", 29, "65000:80"),
        ("1:2", "1:65536", 29, "65000:80"),
        ("_1_", "(1", 29, "unclosed group"),
        (
            "\"accept\"",
            "\"reject\"",
            30,
            "changes a route that it rejects",
        ),
        ("192.0.2.10", "198.18.0.1", 9, "may own a service address"),
        ("\"n0\"", "\"../n0\"", 8, "cannot be a node's name"),
        ("interface = \"eth1\"", "", 8, "no interface"),
    ] {
        let error = changed(from, to).unwrap_err();
        assert_eq!(error.line(), Some(line), "{error}");
        assert!(error.to_string().contains(says), "{error}");
    }
}

#[test]
fn a_password_is_never_shown() {
    let long = format!("password = \"{}\"", "hunter2".repeat(20));
    for wrong in [
        "pasword = \"hunter2\"",
        "password = hunter2",
        "password =\n\"hunter2\"",
        "password =\n  hunter2",
        "password = \"hunter2",
        "password = [\"hunter2\"]",
        "password = \"hunter2\" x",
        &long,
    ] {
        let error = changed("password = \"hunter2\"", wrong).unwrap_err();
        assert!(!format!("{error} {error:?}").contains("hunter"), "{error}");
    }
    let new = changed("\"hunter2\"", "'hunter3'\n# password = \"hunter1\"").unwrap();
    let diff = Config::diff(&base(), &new);
    let shown = format!("{new:?} {} {diff} {diff:?}", new.public_text());
    assert!(!shown.contains("hunter"), "{shown}");
    assert!(Config::parse(&new.public_text()).is_err());
}

#[test]
fn nor_is_one_that_stands_in_the_wrong_section() {
    let sections = "router router.shutdown_messages cluster memory steering steering.gateway_macs igp \
        igp.costs igp.location igp.location.x igp.location.x.costs group group.x group.x.attributes \
        group.x.add_path prefix_set prefix_set.x policy policy.x [node] [peer] [policy.x.term]";
    let keys = |section| ["password", "passwd", "'md5 key'"].map(|key| (section, key));
    for (section, key) in sections.split(' ').flat_map(keys) {
        for value in [
            "'hunter2'",
            "'a, expected hunter2'",
            "7654321",
            "['hunter2']",
        ] {
            let own = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n";
            let head = if section.starts_with("router") {
                ""
            } else {
                own
            };
            let shown = match Config::parse(&format!("{head}[{section}]\n{key} = {value}\n")) {
                Ok(config) => config.public_text(),
                Err(error) => format!("{error} {error:?}"),
            };
            assert!(
                !shown.contains("hunter") && !shown.contains("7654"),
                "{shown}"
            );
        }
    }
}

#[test]
fn only_what_the_ends_agreed_on_resets_a_session() {
    for (from, to, client, external) in [
        ("hold_time = 9", "hold_time = 30", false, false),
        ("local_pref = 80", "local_pref = 90", false, false),
        (
            "[steering]",
            "cluster_id = \"1.1.1.1\"\n[steering]",
            false,
            false,
        ),
        ("1\"]", "1\", \"2001:db8::1\"]", false, false),
        ("1\"]", "2\"]", true, true),
        ("65000", "65001", true, true),
        ("id = \"198.18.0.1", "id = \"198.18.0.2", true, true),
        ("\"client\"", "\"non-client\"", true, false),
        ("hold_time = 9", "families = [\"ipv4\"]", true, false),
        ("= \"198.19.0.0/16", "= \"198.19.1.0/24", true, false),
        ("hold_time = 9", "add_path.receive = true", true, false),
        ("hold_time = 9", "add_path.send = 2", true, false),
        ("hunter2", "hunter3", false, true),
        ("64500", "64501", false, true),
    ] {
        let (old, new) = (base(), changed(from, to).unwrap());
        let resets = ["198.19.0.9", "198.19.7.7"].map(|p| Config::changes_terms(&old, &new, ip(p)));
        assert_eq!(resets, [client, external], "{to}");
        let listed = Config::diff(&old, &new).resets.len();
        assert_eq!(listed, usize::from(client) + usize::from(external), "{to}");
    }
}

#[test]
fn limits_and_add_path_can_be_set_for_single_families() {
    let (peer, with) = (ip("198.19.0.9"), |keys: &str| {
        changed("hold_time = 9", keys).unwrap()
    });
    let conduct = stratus_config::Conduct {
        prefixes: bgp::ByFamily::from_fn(|it| if it == bgp::Family::Ipv6 { 6 } else { 100 }),
        ..Default::default()
    };
    let [low, high] = ["5", "6"].map(|most| with(&format!("max_prefixes_in.ipv6 = {most}")));
    assert!(low.why_unfit(peer, &conduct).is_some() && high.why_unfit(peer, &conduct).is_none());
    let group = |config: &Config| config.peer(peer).unwrap().group.clone();
    assert!(group(&low).has_a_tighter_limit_than(&group(&high)));
    assert!(group(&high).has_a_tighter_limit_than(&group(&base())));
    assert!(!group(&base()).has_a_tighter_limit_than(&group(&low)));

    let (both, one) = (
        with("add_path.send = 2"),
        with("add_path = { send = 2, families = ['ipv6'] }"),
    );
    assert_eq!(
        group(&one).add_path.families,
        bgp::Families::only(bgp::Family::Ipv6)
    );
    assert_ne!(
        both.session_fingerprint(peer),
        one.session_fingerprint(peer)
    );
}

#[test]
fn locations_and_numbers_of_paths_change_under_a_session() {
    let with = |send, location, cost| {
        let locations = format!("[igp.location]\na.costs = {{ '::/0' = {cost} }}\nb = {{}}");
        let keys = format!("add_path.send = {send}\nlocation = '{location}'\n{locations}");
        changed("hold_time = 9", &keys).unwrap()
    };
    let old = with("1", "a", 7);
    let a = &old.locations[1];
    assert_eq!(old.peer(ip("198.19.0.9")).unwrap().group.location, a.id);
    assert_eq!(
        [ip("::1"), ip("198.19.0.1")].map(|hop| a.igp.cost(hop)),
        [7, u32::MAX]
    );
    for (new, decides_again, depths) in [
        (with("1", "b", 7), false, [1, 1, 1]),
        (with("1", "a", 8), true, [1, 1, 1]),
        (with("'all'", "a", 7), true, [1, 64, 1]),
    ] {
        assert_eq!(Config::diff(&old, &new).resets, []);
        assert_eq!(
            old.import_fingerprint() != new.import_fingerprint(),
            decides_again
        );
        assert!(
            new.locations
                .iter()
                .map(|location| location.depth)
                .eq(depths)
        );
    }
}

#[test]
fn a_diff_names_settings_and_sessions() {
    let text = BASE
        .replace("64500", "64501")
        .replace("le 24\"", "le 24\", \"17.0.0.0/8\"");
    assert_eq!(
        Config::diff(&base(), &Config::parse(&text).unwrap()).to_string(),
        "- peer[198.19.7.7].asn = 64500\n\
         + peer[198.19.7.7].asn = 64501\n\
         + prefix_set.ours.prefixes = \"17.0.0.0/8\"\n\
         Resets the session with 198.19.7.7: its expected AS changes.\n"
    );
    let term = "[[policy.in.term]]\nthen = { med = 1 }\n";
    let first = changed("[[policy", &format!("{term}[[policy")).unwrap();
    let last = Config::parse(&format!("{BASE}{term}")).unwrap();
    assert!(!Config::diff(&first, &last).changes.is_empty());
}

#[test]
fn the_import_fingerprint_follows_what_decisions_depend_on() {
    let another_client = "[[peer]]\naddress = \"10.0.0.1\"\ngroup = \"inside\"\n[[peer]]";
    for (from, to, differs) in [
        ("hold_time = 9", "export = \"in\"", false),
        ("[[peer]]", another_client, false),
        ("hold_time = 9", "import = \"in\"", true),
        ("import = \"in\"", "", true),
        ("le 24", "le 23", true),
        ("_1_", "_2_", true),
        ("= 20", "= 21", true),
        (
            "1\"]\n[steering]",
            "1\", \"2001:db8::1\"]\n[steering]",
            true,
        ),
        ("[steering]", "cluster_id = \"1.1.1.1\"\n[steering]", true),
    ] {
        let new = changed(from, to).unwrap().import_fingerprint();
        assert_eq!(new != base().import_fingerprint(), differs, "{to}");
    }
}

#[test]
fn every_change_begins_a_policy_version_and_some_may_end_a_session() {
    let may_end_any = |old: &Config, new: &Config| {
        let disabled = new.router.disabled_peers.keys().map(|&it| it.into());
        let mut all = old.peers().map(|it| it.0).chain(disabled);
        all.any(|peers| Config::may_end(old, new, peers))
    };
    let another_client = "[[peer]]\naddress = \"10.0.0.1\"\ngroup = \"inside\"\n[[peer]]";
    for (from, to, ends, ends_if_undone) in [
        ("hold_time = 9", "export = \"in\"", false, false),
        ("le 24", "le 23", false, false),
        ("[[peer]]", another_client, false, true),
        (
            "[steering]",
            "disabled_peers = ['198.19.0.9']\n[steering]",
            true,
            false,
        ),
        ("64500", "64501", true, true),
        ("hunter2", "hunter3", true, true),
        ("hold_time = 9", "max_prefixes = 1", true, false),
        ("hold_time = 9", "ttl_security = 1", true, false),
        ("hold_time = 9", "send_hold_time = 100", true, false),
        ("# the first", "\ngateways = ['198.18.0.254']", false, true),
        (
            "[steering]",
            "[steering]\non_link = ['198.19.0.0/24']",
            false,
            true,
        ),
    ] {
        let (old, new) = (base(), changed(from, to).unwrap());
        assert!(Config::begins_policy_version(&old, &new), "{to}");
        assert!(Config::begins_policy_version(&new, &old), "{to}");
        assert_eq!(may_end_any(&old, &new), ends, "{to}");
        assert_eq!(may_end_any(&new, &old), ends_if_undone, "{to}");
    }
}

#[test]
fn a_filter_for_an_attribute_that_no_route_has_is_refused() {
    for code in [3, 14, 15] {
        for (from, to) in [
            ("hold_time = 9", format!("attributes.withdraw = [{code}]")),
            ("as_path = \"_1_\"", format!("attribute = [8, {code}]")),
        ] {
            let saved = changed(from, &to).expect("one that is in force stays readable");
            assert!(Config::parse_new(saved.text()).is_err());
        }
    }
}

#[test]
fn only_to_customer_cannot_be_taken_off_where_roles_are_in_use() {
    for (from, to) in [
        ("hold_time = 9", "attributes.discard = [35]"),
        ("import = \"in\"", "attributes.discard = [99, 35]"),
        ("local_pref = 80", "remove_attribute = [35]"),
    ] {
        let text = BASE.replacen(from, to, 1);
        assert!(Config::parse_new(&text).is_ok());
        let text = text.replace("password = \"hunter2\"", "local_role = \"customer\"");
        let saved = Config::parse(&text).expect("one that is in force stays readable");
        let harmless = Config::parse(&text.replace("35]", "]")).unwrap();
        let import = |it: &Config, peer| it.peer(ip(peer)).unwrap().group.import.fingerprint();
        for peer in ["198.19.7.7", "198.19.7.8"] {
            assert_eq!(import(&saved, peer), import(&harmless, peer), "{to}");
        }
        assert!(Config::parse_new(&text).is_err(), "{to}");
        assert!(Config::parse_new(&text.replace("35]", "34]")).is_ok());
    }
}

#[test]
fn edits_keep_the_rest_of_the_text() {
    let node = NewNode {
        second_address: None,
        name: "n1".into(),
        address: "192.0.2.11:7179".parse().unwrap(),
        api: None,
        zone: Some("b".into()),
        interface: None,
        gateways: vec!["192.0.2.1".parse().unwrap()],
    };
    let grown = base().with_node(&node).unwrap();
    assert_eq!(grown.node("n1").unwrap().gateways, node.gateways);
    assert_eq!(grown.node("n1").unwrap().zone.as_deref(), Some("b"));
    assert!(grown.with_node(&node).is_err());
    assert_eq!(grown.without_node("n1").unwrap().text(), BASE);

    let peer = ip("198.19.7.7");
    let disabled = base().with_peer_disabled(peer, "back at \"6\"").unwrap();
    assert_eq!(disabled.router.disabled_peers[&peer], "back at \"6\"");
    assert!(base().with_peer_disabled(peer, &"x".repeat(256)).is_err());
    assert!(disabled.peer(peer).is_none() && disabled.active_peers().next().is_none());
    assert_eq!(disabled.session_fingerprint(peer), None);
    assert_eq!(disabled.with_peer_enabled(peer).unwrap().text(), BASE);
}

#[test]
fn a_hook_takes_the_place_of_uplinks() {
    let parse = |keys: &str| {
        Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            steering = {{ interface = 'eth0', gateways = ['10.0.0.1'], hook = true{keys} }}"
        ))
    };
    assert!(!parse(", mode = 'routed'").unwrap().steering.has_uplinks());
    for (keys, remedy) in [
        ("", "set mode"),
        (", mode = 'routed', asn = 2", "remove `asn`"),
    ] {
        let error = parse(keys).err().unwrap().to_string();
        assert!(error.contains(remedy), "{error}");
    }
}

#[test]
fn costs_are_learned_from_the_kernel_or_from_bgp_ls() {
    let parse = |keys: &str| {
        Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            igp = {{ {keys} }}"
        ))
    };
    let table = |keys| parse(keys).unwrap().kernel_table();
    assert_eq!(table("kernel_table = 7, track = ['10.0.0.0/8']"), Some(7));
    assert_eq!(table("routers = ['::7']"), None);
    for both in [
        "routers = ['10.0.0.1']",
        "location.a.routers = ['10.0.0.1']",
    ] {
        let error = parse(&format!("kernel_table = 7, {both}")).err().unwrap();
        assert!(error.to_string().contains("not from both"), "{error}");
    }
}

#[test]
fn the_examples_load_and_need_no_other_file_afterwards() {
    for entry in std::fs::read_dir(in_repository("examples")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|ending| ending == "toml") {
            let config = Config::load(&path).unwrap_or_else(|error| panic!("{error}"));
            let again = Config::parse(config.text()).unwrap();
            assert_eq!(config.import_fingerprint(), again.import_fingerprint());
        }
    }
}

#[test]
fn bgpq4_lists_keep_their_lengths() {
    let config = Config::load(in_repository("examples/three-nodes.toml")).unwrap();
    let import = &config.peer(ip("198.18.1.7")).unwrap().group.import;
    for (prefix, listed) in [
        ("192.0.2.0/24", true),
        ("192.0.2.0/25", false),
        ("198.51.100.64/26", true),
        ("198.51.100.64/27", false),
        ("203.0.113.0/24", false),
        ("203.0.113.128/25", true),
    ] {
        assert_eq!(
            import.may_accept(prefix.parse::<bgp::Prefix>().unwrap().into()),
            listed,
            "{prefix}"
        );
    }
}

#[test]
fn the_published_schema_is_current() {
    let path = in_repository("docs/configuration.schema.json");
    if std::env::var_os("UPDATE_SCHEMA").is_some() {
        std::fs::write(&path, stratus_config::schema()).unwrap();
    }
    let current = std::fs::read_to_string(path).unwrap() == stratus_config::schema();
    assert!(current, "run this test with UPDATE_SCHEMA=1");
}

proptest! {
    #[test]
    fn no_damage_causes_a_panic(at in 0..BASE.len(), cut in 0..8usize, junk in "[\\PC\n\"=#]{0,4}") {
        let text = [&BASE[..at], &junk, &BASE[BASE.len().min(at + cut)..]].concat();
        match Config::parse(&text) {
            Ok(config) => drop((config.public_text(), Config::diff(&base(), &config))),
            Err(error) => prop_assert!(error.line().is_some()),
        }
    }
}

#[test]
fn a_password_can_live_in_a_file_that_others_cannot_read() {
    use std::fs::{Permissions, set_permissions, write};
    use std::os::unix::fs::PermissionsExt;
    let folder = tempfile::tempdir().unwrap();
    let (file, key) = (folder.path().join("a.toml"), folder.path().join("key"));
    let text = "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n\
                group.g = { role = 'client', password_file = 'key', add_path.receive = true }\n\
                peer = [{ address = '10.0.0.1', group = 'g' }]";
    write(&file, text).unwrap();
    write(&key, "se\"same\n").unwrap();
    set_permissions(&key, Permissions::from_mode(0o644)).unwrap();
    assert!(
        Config::load(&file)
            .unwrap_err()
            .to_string()
            .contains("0600")
    );
    set_permissions(&key, Permissions::from_mode(0o600)).unwrap();
    let config = Config::parse(Config::load(&file).unwrap().text()).unwrap();
    let group = &config.peers().next().unwrap().1.group;
    assert_eq!(group.keys().next().unwrap().as_ref(), b"se\"same");
    assert!(!config.public_text().contains("same"));

    // As Windows saves it.
    write(&key, "\u{feff}se\"same\r\n").unwrap();
    assert_eq!(Config::load(&file).unwrap().text(), config.text());
    write(&key, b"\xff\xfes\0").unwrap();
    let refusal = Config::load(&file).unwrap_err().to_string();
    assert!(refusal.contains("save it as UTF-8"), "{refusal}");
}

#[test]
fn a_change_of_the_way_to_a_peer_is_named() {
    let config = |steering: &str| {
        Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
             steering = {{ interface = 'eth0', {steering} }}\n\
             node = [{{ name = 'a', address = '2.2.2.2:1' }}]\n\
             group.g.role = 'client'\npeer = [{{ address = '10.0.0.1', group = 'g' }}]"
        ))
        .unwrap()
    };
    let old = config("gateways = ['1.1.1.2'], doors = ['1.1.1.9']");
    for (steering, resets, at_risk) in [
        (
            "gateways = ['1.1.1.2'], doors = ['1.1.1.8', '1.1.1.9']",
            0,
            0,
        ),
        ("doors = ['1.1.1.9']", 1, 0),
        ("doors = ['1.1.1.9'], on_link = ['10.0.0.0/8']", 0, 1),
        ("gateways = ['1.1.1.3'], doors = ['1.1.1.9']", 0, 1),
        ("gateways = ['1.1.1.2']", 0, 1),
        ("gateways = ['1.1.1.2'], mode = 'routed'", 0, 1),
    ] {
        let diff = Config::diff(&old, &config(steering));
        let found = (diff.resets.len(), diff.at_risk.len());
        assert_eq!(found, (resets, at_risk), "{steering}");
        let reassures = diff.to_string().contains("No session is reset");
        assert_eq!(reassures, resets + at_risk == 0);
    }
}

#[test]
fn a_memory_budget_that_may_fall_is_named() {
    let config = |memory: &str| {
        let text = format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
             memory = {{ {memory} }}\n\
             group.g.role = 'client'\npeer = [{{ address = '10.0.0.1', group = 'g' }}]"
        );
        Config::parse(&text).unwrap()
    };
    let (unset, small, large) = ("", "budget_mib = 256", "budget_mib = 99999");
    for (old, new, at_risk) in [
        (small, large, 0),
        (large, small, 1),
        (large, unset, 1),
        (unset, small, 1),
    ] {
        let diff = Config::diff(&config(old), &config(new));
        assert_eq!(diff.at_risk.len(), at_risk, "{old} to {new}");
    }
}

#[test]
fn a_next_hop_that_resets_routers_is_refused_and_never_set_by_a_saved_text() {
    let with = |hop: &str| BASE.replace("local_pref = 80", &format!("next_hop = '{hop}'"));
    let sets_one = |config: Config| config.peer(ip("198.19.7.7")).unwrap().group.import.edits();
    for bad in
        "0.0.0.0 0.1.2.3 240.0.0.1 255.255.255.255 127.0.0.1 224.0.0.5 :: ::1 fe80::1 ff02::1"
            .split(' ')
    {
        let refusal = Config::parse_new(&with(bad)).unwrap_err().to_string();
        assert!(refusal.contains("next_hop"), "{refusal}");
        assert!(!sets_one(Config::parse(&with(bad)).unwrap()), "{bad}");
        let service = BASE.replace(r#"["198.18.0.1"]"#, &format!("['{bad}']"));
        assert!(Config::parse_new(&service).is_err(), "{bad}");
    }
    for good in ["192.0.2.1", "100::1"] {
        assert!(sets_one(Config::parse_new(&with(good)).unwrap()));
    }
}

#[test]
fn an_expression_without_a_bound_is_refused_and_a_saved_one_has_its_cost() {
    let with = |expression: &str| BASE.replace("_1_", expression);
    let cost = |config: Config| {
        config
            .peer(ip("198.19.7.7"))
            .unwrap()
            .group
            .import
            .cost_of_byte()
    };
    let pairs = Vec::from_iter((100..400).map(|n| format!("_{n}_.*_7{n}_"))).join("|");
    for costly in ["1(.{30}){100}$", &pairs] {
        let refusal = Config::parse_new(&with(costly)).unwrap_err().to_string();
        assert!(refusal.contains("bounded time"), "{refusal}");
        assert!(cost(Config::parse(&with(costly)).unwrap()) > 5 * cost(base()));
    }
    // These have no table, and a character can take a step for each of their states.
    for (counting, most) in [("1.{30}$", 40), ("_3356(_[0-9]+){0,10}$", 100)] {
        let own = cost(Config::parse_new(&with(counting)).unwrap());
        assert!((4 * 30..=most * cost(base())).contains(&own), "{counting}");
    }
    let many = |terms| {
        let term = |n| format!("{{ match.as_path = '{n}(.{{30}}){{9}}$', then.med = 1 }}");
        let terms = Vec::from_iter((0..terms).map(term)).join(",");
        Config::parse_new(&format!("{BASE}\n[policy.many]\nterm = [{terms}]"))
    };
    assert!(many(50).is_ok() && many(70).unwrap_err().to_string().contains("bounded time"));
    for usual in [
        "^.{255,}$",
        ".{200,}",
        "^[0-9]+(_[0-9]+){63,}$",
        "(_[0-9]+){40,}",
        "_(174|701|1299|3356|6453)_.*_(174|701|1299|3356|6453)_",
        "_174(_[0-9]+){0,4}$",
        "_(6451[2-9]|645[2-9][0-9]|64[6-9][0-9]{2}|65[0-9]{3}|42[0-9]{8})_",
    ] {
        assert!(cost(Config::parse_new(&with(usual)).unwrap()) <= 4 * cost(base()));
    }
}
