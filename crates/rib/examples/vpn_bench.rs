//! Times one node's Loc-RIB and exporter with a carrier's VPNv4 routes, under RT-constrain.
//!
//! `cargo run --release -p stratus-rib --example vpn_bench`

mod timing;

use std::{
    collections::VecDeque,
    net::{IpAddr, Ipv4Addr},
    ops::Range,
    sync::Arc,
};

use bgp::{Attributes, Dialect, Families, Family, Opaque, OpaqueKey, OpaquePayload, Route};
use config::{Config, Role};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom, index},
};
use stratus_rib::{
    AdjRibOut, BatchWriter, DecisionWriter, ExportRules, Exporter, LocRib, LogIndex, Pace, Path,
    Pins, PolicyVersion, Recipient, ShardId, UpdateGroups,
};
use timing::Calls;

const PES: usize = 1200;
/// The node has the first so many. One in twelve lacks RT-constrain.
const SESSIONS: usize = 240;
/// How many VPNs, the PEs of each, and the routes of a VRF.
const VPNS: [(usize, usize, u8); 4] = [(18_000, 4, 8), (1900, 40, 24), (96, 200, 80), (4, PES, 20)];
const BATCH_VRFS: usize = 100;
/// Every change is kept for so many rounds of tidying, of which a second has five.
const KEPT_ROUNDS: usize = 5;
const PACE: Pace = Pace {
    room_bytes: 512 << 10,
    oldest: LogIndex(0),
    ..Pace::AT_ONCE
};

const CONFIG: &str = r#"
    router = { asn = 65000, router_id = "198.18.0.1", addresses = ["198.18.0.1"] }
    group.edges = { role = "client", families = ["vpnv4"] }
    peer = [{ address = "198.19.0.0/16", group = "edges" }]
"#;

struct Vrf {
    pe: usize,
    vpn: u16,
    routes: u8,
}

fn address(pe: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(0xc613_0000 + pe as u32)
}

impl Vrf {
    fn target(&self) -> u64 {
        0x0002_fde8 << 32 | u64::from(self.vpn)
    }

    fn key(&self, route: u8) -> OpaqueKey {
        let ([a, b, c, d], [high, low]) = (address(self.pe).octets(), self.vpn.to_be_bytes());
        let bytes = [0, 1, a, b, c, d, high, low, 24, 10 + c, d, route];
        OpaqueKey::new(Family::Vpnv4, &bytes).expect("it is short")
    }

    fn announce(&self, routes: Range<u8>, med: u32, batch: &mut BatchWriter) {
        let source = IpAddr::from(address(self.pe));
        let attrs = Attributes {
            med: Some(med),
            local_pref: Some(100),
            originator_id: Some(address(self.pe)),
            cluster_list: vec![Ipv4Addr::new(198, 18, 0, 1)],
            extended_communities: vec![self.target()],
            ..Attributes::new(source)
        };
        let (role, attrs, mut writer) =
            (Role::Client, &attrs.to_bytes(), DecisionWriter::default());
        let decision = writer.single(Path {
            source,
            role,
            attrs,
        });
        for route in routes {
            let route = Route::<Opaque> {
                payload: OpaquePayload::of_labels(&[16 + u32::from(route) * (self.pe as u32 % 2)]),
                ..Route::named(self.key(route), 0)
            };
            (batch.announce_route(route.to_wire(&mut Vec::new()), decision)).expect("it is sound");
        }
    }
}

struct Bench {
    config: Config,
    dialect: Dialect,
    groups: Arc<UpdateGroups>,
    table: LocRib,
    exporter: Exporter,
    peers: Vec<AdjRibOut>,
    low_watermarks: VecDeque<LogIndex>,
    /// Of applying, serving and tidying.
    calls: [Calls; 3],
    sent_bytes: usize,
}

impl Bench {
    fn connect(&mut self, vrfs: &[Vrf]) {
        self.peers = vec![AdjRibOut::default(); SESSIONS];
        for (pe, adj_rib_out) in self
            .peers
            .iter_mut()
            .enumerate()
            .filter(|it| it.0 % 12 != 11)
        {
            let own = vrfs.iter().filter(|it| it.pe == pe);
            adj_rib_out.set_filter(own.map(|it| it.target()..=it.target()).collect(), true);
        }
    }

    /// The batch also has all earlier decisions pass the withdraw barrier.
    fn commit(&mut self, mut batch: BatchWriter) {
        let (shards, rules) = (
            Vec::from_iter(ShardId::all()),
            (PolicyVersion(0), &self.config),
        );
        batch.confirm(&shards, self.table.applied(), rules);
        let (index, batch) = (LogIndex(self.table.applied().0 + 1), batch.take());
        (self.calls[0].time(|| self.table.apply(index, &batch, |_| true))).expect("it is sound");
    }

    fn serve(&mut self) {
        let (mut out, rules) = (Vec::new(), ExportRules::default());
        while (self.peers.iter()).any(|it| it.reached() < self.table.changed()) {
            self.calls[1].time(|| {
                self.exporter.begin_step();
                for (pe, adj_rib_out) in self.peers.iter_mut().enumerate() {
                    let peer = Recipient {
                        address: address(pe).into(),
                        dialect: &self.dialect,
                        groups: &self.groups,
                    };
                    (self.exporter).pull(&self.table, &rules, peer, adj_rib_out, PACE, &mut out);
                    (out.drain(..)).for_each(|it| self.sent_bytes += (it.end - it.start) as usize);
                }
            });
        }
    }

    fn tidy(&mut self) {
        self.low_watermarks.push_back(self.table.changed());
        let pins = Pins::new(self.low_watermarks.pop_front().expect("there are several"));
        self.calls[2].time(|| {
            (
                self.exporter.trim(),
                self.table.keep(&pins),
                self.table.weight(),
            )
        });
        while self.calls[2].time(|| self.table.tidy()) {}
    }

    fn report(&mut self, phase: &str, routes: usize) {
        for (calls, stage) in self.calls.iter_mut().zip(["apply", "serve", "tidy"]) {
            calls.report(&format!("{phase}: {stage}"), routes);
        }
        let [sent, table] = [
            std::mem::take(&mut self.sent_bytes),
            self.table.weight().bytes,
        ];
        println!(
            "    {} MiB sent; the table takes {} MiB",
            sent >> 20,
            table >> 20
        );
    }
}

fn main() {
    let (rng, mut vrfs) = (&mut StdRng::seed_from_u64(1), Vec::new());
    let vpns = VPNS
        .into_iter()
        .flat_map(|it| std::iter::repeat_n(it, it.0));
    for (vpn, (_, pes, routes)) in (0..).zip(vpns) {
        vrfs.extend(
            index::sample(rng, PES, pes)
                .iter()
                .map(|pe| Vrf { pe, vpn, routes }),
        );
    }
    vrfs.shuffle(rng);
    let config = Config::parse(CONFIG).expect("the configuration is valid");
    let dialect = Dialect {
        families: Families::only(Family::Vpnv4),
        four_byte_as: true,
        ..Dialect::default()
    };
    let group = &config.peer(address(0).into()).expect("it is a peer").group;
    let mut bench = Bench {
        groups: UpdateGroups::new(&config, group, &dialect),
        config,
        dialect,
        table: LocRib::default(),
        exporter: Exporter::default(),
        peers: Vec::new(),
        low_watermarks: [LogIndex(0); KEPT_ROUNDS].into(),
        calls: Default::default(),
        sent_bytes: 0,
    };
    let routes = vrfs.iter().map(|it| usize::from(it.routes)).sum();

    bench.connect(&vrfs);
    for (number, some) in (1..).zip(vrfs.chunks(BATCH_VRFS)) {
        let mut batch = BatchWriter::default();
        (some.iter()).for_each(|it| it.announce(0..it.routes, 0, &mut batch));
        bench.commit(batch);
        if number % 4 == 0 {
            bench.serve();
        }
        if number % 40 == 0 {
            bench.tidy();
        }
    }
    (0..=KEPT_ROUNDS).for_each(|_| bench.tidy());
    bench.report("load", routes);

    bench.connect(&vrfs);
    bench.serve();
    bench.report("join", routes);

    // 80,000 changes a second for five seconds, four to an UPDATE, and a pass every 4 ms.
    let fours = vrfs
        .iter()
        .flat_map(|it| (0..it.routes).step_by(4).map(move |at| (it, at..at + 4)));
    let fours = Vec::from_iter(fours);
    for pass in 1..=1250 {
        let mut batch = BatchWriter::default();
        for (vrf, routes) in fours.choose_multiple(rng, 80).cloned() {
            match rng.random_ratio(1, 5) {
                true => routes.for_each(|it| batch.withdraw(vrf.key(it))),
                false => vrf.announce(routes, pass, &mut batch),
            }
        }
        bench.commit(batch);
        bench.serve();
        if pass % 50 == 0 {
            bench.tidy();
        }
    }
    bench.report("burst", 400_000);
}
