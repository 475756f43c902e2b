//! What each stage allocates for an UPDATE. Unlike time, that is the same on every run and machine.
//!
//! A short-lived block costs a cache miss in the allocator, and every node applies and exports every route.
//! The allocator is the process's, so there is one test.

use std::{alloc::System, net::IpAddr, sync::Arc};

use bgp::{AsPath, Attributes, Decoder, Dialect, Families, Family, Message, Nlri, Prefix};
use config::{Config, Role};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use stratus_rib::{
    AdjIn, AdjRibOut, ExportRules, Exporter, LocRib, LogIndex, Pace, Pins, Pulled, Recipient,
    RouteWriter, SessionId, ShardId, Shards, Source, UpdateGroups,
};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const UPDATES: u32 = 20_000;
const PREFIXES_PER_UPDATE: u32 = 5;
const UPDATES_PER_PASS: u32 = 200;

const CONFIG: &str = r#"
router = { asn = 65000, router_id = "192.0.2.1", addresses = ["192.0.2.1"] }
group.clients = { role = "client" }
group.transit = { role = "ebgp", import = "most", export = "most" }
peer = [{ address = "10.0.0.0/24", group = "transit" }, { address = "10.0.1.1", group = "clients" }]
[policy.most]
default = "accept"
term = [{ match.community = ["1:1"], then.action = "reject" }]
"#;

#[derive(Clone, Copy, Debug)]
enum Stage {
    Parsing,
    Importing,
    Deciding,
    Applying,
    Exporting,
    Tidying,
}

use Stage::*;

/// By stage: the calls of the allocator, and the bytes that they asked for.
#[derive(Default)]
struct Counts([(usize, usize); 6]);

impl Counts {
    fn of<T>(&mut self, stage: Stage, work: impl FnOnce() -> T) -> T {
        let region = Region::new(HEAP);
        let (result, change) = (work(), region.change());
        self.0[stage as usize].0 += change.allocations + change.reallocations;
        self.0[stage as usize].1 += change.bytes_allocated;
        result
    }

    /// Each limit is for a hundred UPDATEs: calls, and KiB.
    fn check(self, what: &str, limits: [(Stage, usize, usize); 6]) -> bool {
        let are_within = limits.map(|(stage, most_calls, most_kib)| {
            let (calls, bytes) = self.0[stage as usize];
            let [calls, kib] = [calls, bytes >> 10].map(|it| it * 100 / UPDATES as usize);
            println!("{what}, {stage:?}: {calls} calls of {most_calls}, {kib} KiB of {most_kib}");
            calls <= most_calls && kib <= most_kib
        });
        !are_within.contains(&false)
    }
}

/// A node that owns every shard, with an upstream, a client and an eBGP peer that is sent all routes.
struct Node {
    dialect: Dialect,
    decoder: Decoder,
    adj_in: AdjIn,
    shards: Shards,
    table: LocRib,
    exporter: Exporter,
    peers: [(IpAddr, Arc<UpdateGroups>, AdjRibOut); 2],
    counts: Counts,
    sent_bytes: usize,
}

impl Node {
    fn new() -> Node {
        let config = Arc::new(Config::parse(CONFIG).unwrap());
        let (mut shards, table) = (Shards::new(config.clone(), 1), LocRib::default());
        for shard in ShardId::all() {
            shards.acquire(shard);
            shards.activate(shard, &table);
        }
        shards.add_source(Source {
            session: SessionId(1),
            address: [10, 0, 0, 1].into(),
            router_id: [10, 0, 0, 1].into(),
            asn: 64500,
            role: Role::Ebgp,
        });
        let dialect = Dialect {
            families: Families::only(Family::Ipv4),
            four_byte_as: true,
            external: true,
            ..Dialect::default()
        };
        let peers = [[10, 0, 0, 2], [10, 0, 1, 1]]
            .map(IpAddr::from)
            .map(|address| {
                let group = &config.peer(address).unwrap().group;
                (
                    address,
                    UpdateGroups::new(&config, group, &dialect),
                    AdjRibOut::default(),
                )
            });
        Node {
            dialect,
            decoder: Decoder::default(),
            adj_in: AdjIn::default(),
            shards,
            table,
            exporter: Exporter::default(),
            peers,
            counts: Counts::default(),
            sent_bytes: 0,
        }
    }

    /// The upstream announces every route, with attributes of this `version`.
    fn announce_all(&mut self, version: u32) -> Counts {
        for first in (0..UPDATES).step_by(UPDATES_PER_PASS as usize) {
            let mut routes = RouteWriter::default();
            for number in first..first + UPDATES_PER_PASS {
                self.parse(&self.update(number, version), &mut routes);
            }
            let import = || self.shards.apply(SessionId(1), &routes.take(), |_| true);
            self.counts.of(Importing, import).unwrap();
            self.decide_and_export();
            self.shards.begin_barrier_report(&self.table);
            self.shards.begin_barrier();
            self.shards.finish_barrier();
            self.decide_and_export();
            self.counts.of(Tidying, || {
                self.table.keep(&Pins::new(self.table.changed()));
                while self.table.tidy() {}
            });
        }
        assert_eq!(self.table.len(), (UPDATES * PREFIXES_PER_UPDATE) as usize);
        assert!(std::mem::take(&mut self.sent_bytes) > 2 * 60 * UPDATES as usize);
        std::mem::take(&mut self.counts)
    }

    fn update(&self, number: u32, version: u32) -> Vec<u8> {
        let attrs = Attributes {
            as_path: AsPath::sequence([64500, version, 100_000 + number]),
            communities: vec![2, 3],
            ..Attributes::new([10, 0, 0, 1].into())
        };
        let first = (20 << 16) + number * 7919 % UPDATES * PREFIXES_PER_UPDATE;
        let prefix = |n: u32| Prefix::from_bits(Family::Ipv4, u128::from(n) << 104, 24).unwrap();
        let routes = Vec::from_iter(
            (first..first + PREFIXES_PER_UPDATE)
                .map(prefix)
                .map(Nlri::from),
        );
        let mut message = Vec::new();
        bgp::write_announcements(&mut message, &attrs.to_bytes(), &routes, &self.dialect).unwrap();
        message
    }

    fn parse(&mut self, message: &[u8], out: &mut RouteWriter) {
        self.counts.of(Parsing, || {
            let Ok(Message::Update(update)) = self.decoder.decode(message, &self.dialect) else {
                panic!("it is an UPDATE");
            };
            for (attrs, routes) in update.received() {
                self.adj_in
                    .announce(attrs, routes, |_, route| out.announce(attrs, route));
            }
        });
    }

    fn decide_and_export(&mut self) {
        while self.shards.has_work() {
            if let Some(batch) = self.counts.of(Deciding, || self.shards.decide(4096)) {
                let index = LogIndex(self.table.applied().0 + 1);
                self.counts
                    .of(Applying, || self.table.apply(index, &batch, |_| true))
                    .unwrap();
            }
        }
        let (rules, mut out) = (ExportRules::default(), Vec::with_capacity(100));
        for (address, groups, adj_rib_out) in &mut self.peers {
            let peer = Recipient {
                address: *address,
                dialect: &self.dialect,
                groups,
            };
            let mut pull = || {
                self.exporter.begin_step();
                self.exporter.pull(
                    &self.table,
                    &rules,
                    peer,
                    adj_rib_out,
                    Pace::AT_ONCE,
                    &mut out,
                )
            };
            while self.counts.of(Exporting, &mut pull) != Pulled::UpToDate {}
        }
        self.sent_bytes += out.iter().map(|it| it.bytes().len()).sum::<usize>();
    }
}

/// The limits are about a quarter above what is measured.
#[test]
fn no_stage_allocates_more_for_an_update_than_it_must() {
    let mut node = Node::new();
    let load = node.announce_all(1).check("load", LOAD);
    let change = node.announce_all(2).check("change", CHANGE);
    assert!(load && change);
}

const LOAD: [(Stage, usize, usize); 6] = [
    (Parsing, 145, 50),
    (Importing, 760, 170),
    (Deciding, 10, 25),
    (Applying, 225, 125),
    (Exporting, 55, 180),
    (Tidying, 5, 1),
];
const CHANGE: [(Stage, usize, usize); 6] = [
    (Parsing, 130, 18),
    (Importing, 125, 8),
    (Deciding, 10, 25),
    (Applying, 250, 72),
    (Exporting, 90, 470),
    (Tidying, 100, 6),
];
