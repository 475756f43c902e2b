//! What the Loc-RIB takes for an Internet table, and for peers that stall.
//!
//! `cargo run --release -p stratus-rib --example loc_rib_bench -- CASE [history]`
//!
//! - `churn`, `flaps`: 100 peers stall one after another, through a minute at 80,000 changes a second, or three flaps.
//! - `prompt`: the same churn with no stalled peer.
//! - `moves`: 100,000 prefixes return under another origin while 75 peers are halfway through a backlog.
//! - `one-origin`: all prefixes have one origin AS.
//!
//! With `history`, it keeps the route history too.

mod timing;

use std::{net::IpAddr, ops::Range};

use bgp::{AsPath, Attributes, Dialect, Families, Family, Prefix};
use config::{Config, Role};
use rand::{Rng, SeedableRng, rngs::StdRng};
use stratus_rib::{
    AdjRibOut, BatchWriter, DecisionWriter, ExportRules, Exporter, LocRib, LogIndex, Pace, Path,
    Pins, PolicyVersion, Pulled, Recipient, ShardId, Span, UpdateGroups,
};
use timing::Calls;

const PREFIXES: usize = 1_100_000;
const PREFIXES_PER_SET: usize = 7;
const BATCH: usize = 2000;
/// A quarter of a second of churn.
const BATCHES_PER_KEEP: u64 = 10;

const CONFIG: &str = r#"
    router = { asn = 65000, router_id = "198.18.0.1", addresses = ["198.18.0.1"] }
    group.clients = { role = "client" }
    peer = [{ address = "198.19.0.0/16", group = "clients" }]
"#;

struct Bench {
    config: Config,
    table: LocRib,
    origins: u32,
    stalled: Vec<LogIndex>,
    /// Where the table stood at the last four calls of `keep`.
    low_watermarks: [LogIndex; 4],
    applying: Calls,
    tidying: Calls,
}

impl Bench {
    /// Each batch passes the withdraw barrier with the next. `origin` is added to each route's own.
    fn apply(&mut self, numbers: impl Iterator<Item = usize>, path: Option<(u32, u32)>) {
        let (mut batch, mut writer) = (BatchWriter::default(), DecisionWriter::default());
        for number in numbers {
            let bits = (number as u128 * 1_000_003 % (13 << 20)) << 104;
            let prefix = Prefix::from_bits(Family::Ipv4, bits, 24).expect("it is a /24");
            let Some((version, origin)) = path else {
                batch.withdraw(prefix);
                continue;
            };
            let set = (number / PREFIXES_PER_SET) as u32;
            let attrs = Attributes {
                as_path: AsPath::sequence([64500, set, version, origin + set / 2 % self.origins]),
                local_pref: Some(100),
                communities: vec![1, 2, 3, 4],
                ..Attributes::new([9; 4].into())
            };
            let path = Path {
                source: [198, 18, 1, (set + version) as u8 % 20].into(),
                role: Role::Ebgp,
                attrs: &attrs.to_bytes(),
            };
            batch.announce(prefix, writer.single(path));
        }
        let (last, all) = (self.table.applied(), Vec::from_iter(ShardId::all()));
        batch.confirm(&all, last, (PolicyVersion(0), &self.config));
        let (index, batch) = (LogIndex(last.0 + 1), batch.take());
        let applied = (self.applying).time(|| self.table.apply(index, &batch, |_| true));
        applied.expect("the batch is sound");
        if index.0.is_multiple_of(BATCHES_PER_KEEP) {
            self.keep();
        }
    }

    fn apply_all(&mut self, numbers: Range<usize>, path: Option<(u32, u32)>) {
        for start in numbers.clone().step_by(BATCH) {
            self.apply(start..numbers.end.min(start + BATCH), path);
        }
    }

    fn keep(&mut self) {
        self.low_watermarks.rotate_left(1);
        self.low_watermarks[3] = self.table.changed();
        let mut pins = Pins::new(self.low_watermarks[0]);
        (self.stalled.iter()).for_each(|&it| pins.add(Family::Ipv4, Span::ALL, it, true));
        self.tidying.time(|| self.table.keep(&pins));
        while self.tidying.time(|| self.table.tidy()) {}
    }

    fn report(&mut self, what: &str, routes: usize) {
        (0..200).for_each(|_| self.apply(0..0, None));
        self.applying.report(&format!("{what}: apply"), routes);
        self.tidying.report(&format!("{what}: tidy"), routes);
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let peak = status.lines().find(|line| line.starts_with("VmHWM"));
        println!(
            "    {} bytes a route; history {} MB; {} values shed; {}",
            self.table.weight().bytes / self.table.len(),
            self.table.history_bytes() / 1_000_000,
            self.table.shed_values(),
            peak.unwrap_or_default()
        );
    }

    fn churn(&mut self, stalls: bool) {
        let mut random = StdRng::seed_from_u64(1);
        for batch in 0..2400 {
            let numbers = (0..BATCH).map(|_| random.random_range(0..PREFIXES));
            self.apply(numbers, Some((10 + batch, 0)));
            (self.stalled).extend((stalls && batch % 24 == 0).then(|| self.table.changed()));
        }
        self.report("churn", 2400 * BATCH);
    }

    fn flaps(&mut self) {
        for (flap, part) in (0..6).flat_map(|flap| (0..17).map(move |part| (flap, part))) {
            self.stalled.push(self.table.changed());
            let path = (flap % 2 == 1).then_some((10 + flap, 0));
            self.apply_all(part * 53_000..(part + 1) * 53_000, path);
        }
        self.report("flaps", 6 * 17 * 53_000);
    }

    /// Gives each peer about so many bytes, and returns how many the last one got.
    fn serve(&self, peers: &mut [AdjRibOut], most_bytes: usize, calls: &mut Calls) -> usize {
        let dialect = Dialect {
            families: Families::only(Family::Ipv4),
            four_byte_as: true,
            ..Dialect::default()
        };
        let address = IpAddr::from([198, 19, 0, 1]);
        let group = &self.config.peer(address).expect("it is a peer").group;
        let peer = Recipient {
            address,
            dialect: &dialect,
            groups: &UpdateGroups::new(&self.config, group, &dialect),
        };
        let pace = Pace {
            room_bytes: 256 << 10,
            ..Pace::AT_ONCE
        };
        let (mut exporter, rules, mut bytes) = (Exporter::default(), ExportRules::default(), 0);
        for adj_rib_out in peers {
            let mut out = Vec::new();
            bytes = 0;
            while bytes < most_bytes {
                exporter.begin_step();
                let pull = || exporter.pull(&self.table, &rules, peer, adj_rib_out, pace, &mut out);
                if calls.time(pull) == Pulled::UpToDate {
                    break;
                }
                bytes += out.drain(..).map(|it| it.bytes().len()).sum::<usize>();
            }
        }
        bytes
    }

    fn join(&mut self) -> Vec<AdjRibOut> {
        let (mut peers, mut calls) = (vec![AdjRibOut::default(); 75], Calls::default());
        let bytes = self.serve(&mut peers, usize::MAX, &mut calls);
        calls.report(&format!("75 join, {} kB each", bytes / 1000), PREFIXES);
        peers
    }

    fn moves(&mut self) {
        let (mut peers, mut calls) = (self.join(), Calls::default());
        self.stalled.push(self.table.changed());
        self.apply_all(100_000..200_000, Some((2, 0)));
        self.serve(&mut peers, 800_000, &mut Calls::default());
        self.stalled.push(self.table.changed());
        self.apply_all(0..100_000, None);
        self.apply_all(0..100_000, Some((3, 100_000)));
        let bytes = self.serve(&mut peers, usize::MAX, &mut calls);
        calls.report(&format!("75 read on, {} kB each", bytes / 1000), 100_000);
    }
}

fn main() {
    let case = std::env::args().nth(1).unwrap_or_default();
    let mut bench = Bench {
        config: Config::parse(CONFIG).expect("the configuration is valid"),
        table: LocRib::default(),
        origins: if case == "one-origin" { 1 } else { 80_000 },
        stalled: Vec::new(),
        low_watermarks: Default::default(),
        applying: Calls::default(),
        tidying: Calls::default(),
    };
    if std::env::args().nth(2).is_some_and(|it| it == "history") {
        bench.table.limit_route_history(128 << 20);
    }
    bench.apply_all(0..PREFIXES, Some((1, 0)));
    bench.report("load", PREFIXES);
    match &*case {
        "churn" | "prompt" => bench.churn(case == "churn"),
        "flaps" => bench.flaps(),
        "moves" => bench.moves(),
        _ => _ = bench.join(),
    }
}
