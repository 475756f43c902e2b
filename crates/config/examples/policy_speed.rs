//! Times the policy engine: `cargo run --release -p stratus-config --example policy_speed`.

use std::hint::black_box;
use std::net::Ipv4Addr;
use std::time::Instant;

use bgp::{AsPath, Attributes, Prefix};
use stratus_config::Config;

const RUNS: u32 = 2_000_000;

/// The `n`th of a sequence of /24s that jumps about the address space.
fn scattered(n: u32) -> Prefix {
    let address = Ipv4Addr::from(n.wrapping_mul(0x9e37_79b1));
    Prefix::new(address.into(), 24).unwrap()
}

fn time(name: &str, condition: &str) {
    time_terms(name, 1, |_| condition.to_owned());
}

fn time_terms(name: &str, count: u32, condition: impl Fn(u32) -> String) {
    let term = |n| {
        format!(
            "{{ match = {{ {} }}, then.action = 'accept' }},",
            condition(n)
        )
    };
    let terms = String::from_iter((0..count).map(term));
    let runs = RUNS / count.isqrt();
    let started = Instant::now();
    let config = Config::parse(&format!(
        "router = {{ asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}\n\
         group.g = {{ role = 'ebgp', import = 'p' }}\n\
         peer = [{{ address = '10.0.0.1', group = 'g' }}]\n\
         policy.p.term = [{terms}]"
    ))
    .unwrap();
    let parsed = started.elapsed();
    let peer = Ipv4Addr::new(10, 0, 0, 1).into();
    let policy = &config.peer(peer).unwrap().group.import;
    let mut attrs = Attributes::new(peer);
    attrs.as_path = AsPath::sequence([64500, 3356, 1299, 20473, 13335, 209242]);
    attrs.communities = vec![1, 2, 3, 4];
    let started = Instant::now();
    for n in 0..runs {
        black_box(policy.run(scattered(n).into(), peer, &mut attrs, 65000));
    }
    let each = started.elapsed() / runs;
    println!("{name:>22}: {each:?} a route, {parsed:.1?} to parse");
}

fn main() {
    for size in [10, 1_000, 100_000] {
        let entries: String = (0..size)
            .map(|n| format!("'{}',", scattered(n * 7)))
            .collect();
        time(
            &format!("{size} prefixes"),
            &format!("prefix = [{entries}]"),
        );
    }
    time("community", "community = ['65000:80', '65001:*']");
    time("AS path", "as_path = '_(174|6939)_'");
    for count in [16, 1_000, 10_000] {
        let community = |n| format!("community = ['1:{n}']");
        time_terms(&format!("{count} community terms"), count, community);
        let prefix = |n| format!("prefix = ['{}']", scattered(n * 7));
        time_terms(&format!("{count} prefix terms"), count, prefix);
    }
}
