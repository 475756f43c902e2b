//! Times the Loc-RIB and the exporter at the size of the Internet's table.
//!
//! `cargo run --release -p stratus-rib --example export_bench`
//!
//! With `-- 50`, the clients are in fifty update groups. Each refuses another hundredth of the routes.

mod timing;

use std::{
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
};

use bgp::{AsPath, Attributes, Dialect, Families, Family, Prefix};
use config::{Config, Role};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use stratus_rib::{
    AdjRibOut, BatchWriter, DecisionWriter, ExportRules, Exporter, LocRib, LogIndex, Pace, Path,
    Pins, PolicyVersion, Recipient, ShardId, UpdateGroups,
};
use timing::Calls;

const PREFIXES: usize = 1_100_000;
const PREFIXES_PER_SET: usize = 7;
const SESSIONS: usize = 75;
const BULK_BATCH: usize = 2000;
const LIVE_BATCH: usize = 300;
const PACE: Pace = Pace {
    room_bytes: 512 << 10,
    ..Pace::AT_ONCE
};

const CONFIG: &str = r#"
    router = { asn = 65000, router_id = "198.18.0.1", addresses = ["198.18.0.1", "2001:db8::1"] }
    group.clients = { role = "client", export = "all" }
    group.transit = { role = "ebgp", export = "all" }
    peer = [{ address = "198.19.0.0/16", group = "clients" },
            { address = "198.18.1.0/24", group = "transit" }]
"#;

struct Bench {
    /// Neighbours in this list share attributes, and are nowhere near each other as addresses.
    prefixes: Vec<Prefix>,
    config: Config,
    table: LocRib,
    exporter: Exporter,
}

struct Sessions {
    /// The sessions take them in turn.
    groups: Vec<Arc<UpdateGroups>>,
    dialect: Dialect,
    adj_rib_out: Vec<(IpAddr, AdjRibOut)>,
}

impl Sessions {
    fn new(first: Ipv4Addr, count: usize, groups: usize) -> Sessions {
        let dialect = Dialect {
            families: Families::UNICAST,
            four_byte_as: true,
            ..Dialect::default()
        };
        let address = |n| IpAddr::from(Ipv4Addr::from_bits(first.to_bits() + n as u32));
        let update_groups = |n| {
            let refusal = format!("{{ match.community = ['1:{n}'], then.action = 'reject' }}");
            let terms = if groups > 1 { &refusal } else { "" };
            let text = format!("{CONFIG}policy.all = {{ default = 'accept', term = [{terms}] }}");
            let config = Config::parse(&text).expect("the configuration is valid");
            let group = &config.peer(first.into()).expect("it is a peer").group;
            UpdateGroups::new(&config, group, &dialect)
        };
        Sessions {
            groups: (0..groups).map(update_groups).collect(),
            dialect,
            adj_rib_out: (0..count)
                .map(|n| (address(n), AdjRibOut::default()))
                .collect(),
        }
    }
}

fn prefixes(rng: &mut StdRng) -> Vec<Prefix> {
    let prefix = |n: usize| match n < PREFIXES / 5 {
        true => Prefix::from_bits(Family::Ipv6, (0x2001 << 32 | (n as u128 * 9973)) << 80, 48),
        false => Prefix::from_bits(Family::Ipv4, (n as u128 * 11) << 104, 24),
    };
    let mut all: Vec<Prefix> = (0..PREFIXES).filter_map(prefix).collect();
    all[..PREFIXES / 5].shuffle(rng);
    all[PREFIXES / 5..].shuffle(rng);
    all
}

impl Bench {
    /// Applies one batch, whose attribute sets come from 10 clients and 10 eBGP peers.
    fn apply(&mut self, offsets: impl Iterator<Item = usize>, version: u32, calls: &mut Calls) {
        let (mut batch, mut writer) = (BatchWriter::default(), DecisionWriter::default());
        for offset in offsets {
            let (prefix, set) = (self.prefixes[offset], (offset / PREFIXES_PER_SET) as u32);
            let next_hop = match prefix.family() {
                Family::Ipv6 => IpAddr::from([0x20; 16]),
                _ => IpAddr::from([9; 4]),
            };
            let attrs = Attributes {
                as_path: AsPath::sequence([64500, 3356, 1299, version, set]),
                local_pref: Some(100),
                communities: vec![1, 2, 3, 1 << 16 | (set % 100)],
                ..Attributes::new(next_hop)
            };
            let (source, role) = match ((set + version) % 20) as u8 {
                n @ ..10 => ([198, 19, 0, n], Role::Client),
                n => ([198, 18, 1, n], Role::Ebgp),
            };
            let path = Path {
                source: source.into(),
                role,
                attrs: &attrs.to_bytes(),
            };
            batch.announce(prefix, writer.single(path));
        }
        self.commit(batch, calls);
    }

    fn apply_bulk(&mut self, what: &str, count: usize, version: u32) {
        let mut calls = Calls::default();
        for start in (0..count).step_by(BULK_BATCH) {
            self.apply(start..count.min(start + BULK_BATCH), version, &mut calls);
            self.prove(&mut calls);
        }
        calls.report(what, count);
    }

    /// Has every decision so far pass the withdraw barrier.
    fn prove(&mut self, calls: &mut Calls) {
        let (mut batch, shards) = (BatchWriter::default(), Vec::from_iter(ShardId::all()));
        let rules = (PolicyVersion(0), &self.config);
        batch.confirm(&shards, self.table.applied(), rules);
        self.commit(batch, calls);
    }

    fn commit(&mut self, mut batch: BatchWriter, calls: &mut Calls) {
        let (index, batch) = (LogIndex(self.table.applied().0 + 1), batch.take());
        calls
            .time(|| self.table.apply(index, &batch, |_| true))
            .expect("the batch is sound");
    }

    /// Brings all sessions up to date, timing each round of pulls. Returns the last one's bytes.
    fn serve(&mut self, sessions: &mut Sessions, calls: &mut Calls) -> u32 {
        let Bench {
            table, exporter, ..
        } = self;
        let (mut bytes, mut out, rules) = (0, Vec::new(), ExportRules::default());
        let groups = sessions.groups.iter().cycle();
        while (sessions.adj_rib_out.iter())
            .any(|(_, adj_rib_out)| adj_rib_out.reached() < table.changed())
        {
            calls.time(|| {
                exporter.begin_step();
                for ((_, adj_rib_out), groups) in sessions.adj_rib_out.iter().zip(groups.clone()) {
                    exporter.expect(groups, adj_rib_out);
                }
                for ((address, adj_rib_out), groups) in
                    sessions.adj_rib_out.iter_mut().zip(groups.clone())
                {
                    let peer = Recipient {
                        address: *address,
                        dialect: &sessions.dialect,
                        groups,
                    };
                    out.clear();
                    exporter.pull(table, &rules, peer, adj_rib_out, PACE, &mut out);
                }
            });
            bytes += out.iter().map(|slice| slice.end - slice.start).sum::<u32>();
        }
        bytes
    }

    fn serve_bulk(&mut self, what: &str, sessions: &mut Sessions, count: usize) {
        let mut calls = Calls::default();
        let bytes = self.serve(sessions, &mut calls);
        calls.report(what, count);
        println!(
            "    {:.1} MB to a peer; {}",
            f64::from(bytes) / 1e6,
            resident()
        );
    }

    fn tidy(&mut self, sessions: &Sessions, calls: &mut Calls) {
        calls.time(|| self.exporter.trim());
        let mut pins = Pins::new(self.table.changed());
        for pin in sessions
            .adj_rib_out
            .iter()
            .flat_map(|(_, adj_rib_out)| adj_rib_out.pins())
        {
            pins.add(pin.family, pin.span, pin.index, false);
        }
        calls.time(|| self.table.keep(&pins));
        while calls.time(|| self.table.tidy()) {}
    }

    fn live(&mut self, clients: &mut Sessions, rng: &mut StdRng) {
        const BATCHES: usize = 2000;
        let [mut applying, mut serving, mut tidying] = Default::default();
        for round in 0..BATCHES {
            let offsets = (0..LIVE_BATCH).map(|_| rng.random_range(0..PREFIXES));
            self.prove(&mut applying);
            self.apply(offsets, 10 + round as u32, &mut applying);
            self.serve(clients, &mut serving);
            if round % 25 == 0 {
                self.tidy(clients, &mut tidying);
            }
        }
        applying.report("live: apply 300", BATCHES * LIVE_BATCH);
        serving.report("live: serve 300", BATCHES * LIVE_BATCH);
        tidying.report("live: trim and tidy", BATCHES * LIVE_BATCH);
    }

    fn copy(&self) {
        let (mut writing, mut merging) = (Calls::default(), Calls::default());
        let mut copy = LocRib::skipping_to(self.table.applied());
        for shard in ShardId::all() {
            let bytes = writing.time(|| self.table.write_shard(shard));
            merging
                .time(|| copy.merge_shard(shard, &bytes))
                .expect("the shard is sound");
        }
        writing.report("copy: write", PREFIXES);
        merging.report("copy: merge", PREFIXES);
    }
}

fn resident() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find(|line| line.starts_with("VmRSS"));
    line.unwrap_or_default().to_owned()
}

fn main() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut bench = Bench {
        prefixes: prefixes(&mut rng),
        config: Config::parse(&format!("{CONFIG}policy.all.default = 'accept'"))
            .expect("the configuration is valid"),
        table: LocRib::default(),
        exporter: Exporter::default(),
    };
    let groups = std::env::args()
        .nth(1)
        .map_or(1, |n| n.parse().expect("a number"));
    let mut clients = Sessions::new(Ipv4Addr::new(198, 19, 0, 0), SESSIONS, groups);
    let mut transit = Sessions::new(Ipv4Addr::new(198, 18, 1, 100), 1, 1);
    println!("    {}", resident());
    bench.apply_bulk("load: apply", PREFIXES, 1);
    bench.tidy(&clients, &mut Calls::default());
    println!("    {}", resident());
    bench.serve_bulk("join: 75 clients", &mut clients, PREFIXES);
    bench.serve_bulk("join: an eBGP peer", &mut transit, PREFIXES);
    bench.apply_bulk("flap: apply", 900_000, 2);
    bench.serve_bulk("flap: 75 clients", &mut clients, 900_000);
    bench.copy();
    bench.tidy(&clients, &mut Calls::default());
    bench.live(&mut clients, &mut rng);
}
