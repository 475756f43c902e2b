//! What `[route]` refuses, and how its changes are shown.

use stratus_config::Config;

fn with_route(line: &str) -> Result<Config, String> {
    let text = format!(
        "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
        peer = [{{ address = '10.0.0.0/24', group = 'g' }}]
        group.g = {{ role = 'client', local_addresses = ['1.1.1.2'] }}
        [route]
        {line}"
    );
    Config::parse(&text).map_err(|it| it.to_string())
}

/// Bug 2422.
#[test]
fn a_route_that_would_not_be_sent_as_it_is_written_is_refused() {
    let ports = Vec::from_iter((1000..3000).map(|port| port.to_string())).join("|");
    for (name, keys, cause) in [
        ("ipv4-flowspec:dst=203.0.113.7/3", "", "beyond its length"),
        (
            "ipv6-flowspec:proto=6,src=2001:db8::1/12",
            "",
            "beyond its length",
        ),
        (&format!("ipv4-flowspec:port={ports}"), "", "bytes at most"),
        (
            "203.0.113.7",
            "next_hop = '1.1.1.2'",
            "other than our address",
        ),
    ] {
        let error = with_route(&format!("'{name}' = {{ {keys} }}")).err();
        assert!(error.is_some_and(|it| it.contains(cause)), "{name:.50}");
    }
    with_route("'ipv6-flowspec:dst=2001:db8::/32,src=::1/128@64,port=80/2' = {}").unwrap();
}

/// Bug 2423.
#[test]
fn a_rule_without_an_action_is_a_change() {
    let [old, new] = ["", "'ipv4-flowspec:proto=17' = {}"].map(|it| with_route(it).unwrap());
    let shown = Config::diff(&old, &new).to_string();
    assert!(
        shown.starts_with("+ route.ipv4-flowspec:proto=17 = {}"),
        "{shown}"
    );
}

/// Bugs 3144 and 3180.
#[test]
fn a_mistyped_rule_is_refused_unless_it_is_saved_already() {
    for (rule, cause) in [
        (
            "ipv4-flowspec:proto=6|17|,dport=>=49152",
            "`proto=6|17|` lacks a test",
        ),
        ("ipv4-flowspec:dport=70000", "`dport` is at most 65535"),
        ("ipv4-flowspec:proto=6|300", "`proto` is at most 255"),
        (
            "ipv4-flowspec:length=<5000000000",
            "`length` is at most 65535",
        ),
        ("ipv4-flowspec:dscp=64", "`dscp` is at most 63"),
        (
            "ipv4-flowspec:tcp-flags=0x1002",
            "`tcp-flags` has only the bits",
        ),
        (
            "ipv6-flowspec:fragment=0x01",
            "`fragment` has only the bits 0x0e",
        ),
        (
            "ipv6-flowspec:flow-label=1048576",
            "`flow-label` is at most",
        ),
        ("ipv4-flowspec:proto=17/2", "`proto` is wider"),
        ("ipv4-flowspec:0x03c111", "reserved bits"),
        ("ipv4-flowspec:0x0301", "no valid rule"),
        ("ipv6-flowspec:dst=2001:db8::/32@16", "before its offset"),
    ] {
        let saved = with_route(&format!("'{rule}' = {{}}")).unwrap();
        let in_a_file = Config::parse_new(saved.text()).unwrap_err();
        for error in [in_a_file, stratus_config::new_route_key(rule).unwrap_err()] {
            assert!(error.to_string().contains(cause), "{rule}: {error}");
        }
        assert!(
            saved
                .routes
                .contains_key(&stratus_config::route_key(rule).unwrap())
        );
    }
    for rule in [
        "ipv4-flowspec:dst=192.0.2.0/24,proto=255,port=80/2|65535,fragment=0x0f",
        "ipv6-flowspec:dst=0:db8::/32@16,src=::/0,tcp-flags=all:0xfff,flow-label=1048575",
    ] {
        stratus_config::new_route_key(rule).unwrap();
    }
}
