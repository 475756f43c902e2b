//! A decision of megabytes is not taken for a loop that allocates. The allocator and its limit are the
//! process's, so this test has one of its own.

use std::{alloc::System, hint::black_box, sync::Arc, time::Duration};

use bgp::{Attributes, Family, WireRoute};
use config::{Config, Role};
use guard::watchdog;
use stratus_rib::{LocRib, RouteWriter, SessionId, ShardId, Shards, Source};

#[global_allocator]
static ALLOCATOR: watchdog::Allocator<System> = watchdog::Allocator(System);

#[test]
fn no_path_of_a_long_decision_is_blamed_under_the_lower_limit() {
    let config = Config::parse(
        "router = { asn = 65000, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }\n\
         group.g = { role = 'client', add_path.send = 64 }\n\
         peer = [{ address = '10.0.0.1', group = 'g' }]",
    );
    let (mut shards, table) = (Shards::new(Arc::new(config.unwrap()), 1), LocRib::default());
    for shard in ShardId::all() {
        shards.acquire(shard);
        shards.activate(shard, &table);
    }
    watchdog::watch_this_thread("test", Duration::from_secs(3600)).unwrap();
    let hoard = || loop {
        std::mem::forget(black_box(vec![1u8; 4096]));
    };
    assert!(guard::run(hoard).is_err());

    let session = SessionId(1);
    shards.add_source(Source {
        session,
        address: [10, 0, 0, 1].into(),
        router_id: [10, 0, 0, 1].into(),
        asn: 65000,
        role: Role::Client,
    });
    let mut attrs = Attributes::new([10, 0, 0, 1].into());
    attrs.communities = (0..16_350).collect();
    let (attrs, mut routes) = (attrs.to_bytes(), RouteWriter::default());
    for path_id in 1..=64 {
        let route = WireRoute {
            family: Family::Ipv4,
            path_id,
            nlri: &[8, 20],
        };
        routes.announce(&attrs, route);
    }
    shards.apply(session, &routes.take(), |_| true).unwrap();
    let mut bytes = 0;
    while shards.has_work() && !shards.suspects().has_findings() {
        guard::step();
        bytes += shards.decide(100).map_or(0, |batch| batch.len());
    }
    assert!(!shards.suspects().has_findings() && bytes > 64 * attrs.len());
}
