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
