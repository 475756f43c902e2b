//! A seeded search for a turn of export whose work has no bound (I10). It draws extreme but valid shapes, and runs them with the real
//! sizes and the thread's real processor time, which other processes do not add to.
//!
//! `RUNS` sets the number of shapes, and `SEED` the first.

use std::{fmt::Write, net::IpAddr, sync::Arc, time::Duration};

use bgp::{
    AsPath, Attributes, Dialect, Families, Family, Opaque, OpaqueKey, OpaquePayload, Route,
    WireRoute,
};
use config::{Config, Role};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use stratus_rib::{
    AdjRibOut, BatchWriter, ExportRules, Exporter, LocRib, LogIndex, Pace, PolicyVersion, Pulled,
    Recipient, RouteWriter, SessionId, ShardId, Shards, Source, UpdateGroups,
};

const LONGEST_TURN: Duration = Duration::from_millis(100);
/// A virtual processor may be charged with time in which its host ran something else, so one turn of a shape may take this.
const STOLEN_TURN: Duration = Duration::from_millis(200);
const TURNS_PER_TRIM: usize = 8;
/// That of a node with many update groups.
const WEIGHT: usize = 12;

/// What each of a policy's terms matches.
#[derive(Clone, Copy, Debug)]
enum Terms {
    /// A wide range of communities that all groups have, and the rest is rejected.
    CommonMarks,
    Community,
    PrefixSet,
    /// No index can list these.
    NotPrefix,
    PathExpression,
    /// The same as `Community`, and each group also adds one.
    Edit,
}

#[derive(Clone, Copy, Debug)]
struct Shape {
    family: Family,
    groups: usize,
    kind: Terms,
    terms: usize,
    set_size: usize,
    routes: usize,
    /// So many routes in a row have the same attributes.
    packed: usize,
    origins: usize,
    communities: usize,
    path_length: usize,
    /// To each prefix. Clients take up to 32.
    paths: usize,
    locations: usize,
}

const PLAIN: Shape = Shape {
    family: Family::Ipv4,
    groups: 1,
    kind: Terms::Community,
    terms: 1,
    set_size: 1,
    routes: 10_000,
    packed: 1,
    origins: 1000,
    communities: 2,
    path_length: 2,
    paths: 1,
    locations: 1,
};

impl Shape {
    /// Limits on the products keep the configuration and the table quick to make.
    fn draw(rng: &mut StdRng) -> Shape {
        use Terms::*;
        let kinds = [
            CommonMarks,
            Community,
            PrefixSet,
            NotPrefix,
            PathExpression,
            Edit,
        ];
        let (family, kind) = (
            *[Family::Ipv4, Family::Vpnv4].choose(rng).unwrap(),
            *kinds.choose(rng).unwrap(),
        );
        let mut any = |all: &[usize]| *all.choose(rng).unwrap();
        let (groups, paths) = (any(&[1, 3, 24, 200, 1000]), any(&[1, 1, 4, 40]));
        let most_terms = if matches!(kind, PathExpression) {
            200
        } else {
            20_000
        };
        let terms = any(&[1, 20, 500, 8000]).min(most_terms / groups).max(1);
        let communities = any(&[1, 16, 600]);
        Shape {
            family,
            groups,
            kind,
            terms,
            set_size: any(&[1, 500, 50_000]).min(200_000 / groups),
            routes: any(&[3000, 60_000])
                .min(120_000 / paths)
                .min(10_000_000 / paths / communities),
            packed: any(&[1, 1, 20, 5000]),
            origins: any(&[1, 30, 60_000]),
            communities,
            path_length: any(&[2, 200]),
            paths,
            locations: any(&[1, 20]),
        }
    }

    fn config(&self, rng: &mut StdRng) -> Config {
        let mut text = String::from(
            "router = { asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'] }\n",
        );
        for location in 0..self.locations {
            let cost = |hop| format!("'10.0.0.{hop}' = {}", 1 + (hop * 7 + location * 3) % 40);
            let costs = Vec::from_iter((0..self.paths).map(cost)).join(",");
            writeln!(text, "igp.location.l{location}.costs = {{ {costs} }}").unwrap();
        }
        let family = self.family;
        let add_path = ["", "add_path.send = 32,"][usize::from(self.paths > 1)];
        writeln!(
            text,
            "group.feed = {{ role = 'client', families = ['{family}'], add_path.receive = true }}"
        )
        .unwrap();
        let mut peers = String::from("{ address = '10.0.0.1', group = 'feed' },");
        for n in 0..self.groups {
            text += &self.policy(n, rng);
            let location = n % self.locations;
            let keys = format!("{add_path} export = 'p{n}', location = 'l{location}'");
            writeln!(
                text,
                "group.g{n} = {{ role = 'client', families = ['{family}'], {keys} }}"
            )
            .unwrap();
            write!(peers, "{{ address = '{}', group = 'g{n}' }},", client(n)).unwrap();
        }
        Config::parse(&format!("{text}peer = [{peers}]")).unwrap()
    }

    fn policy(&self, n: usize, rng: &mut StdRng) -> String {
        let mut prefix = || {
            let [_, a, b, c] = (0x100000 + rng.random_range(0..self.routes as u32)).to_be_bytes();
            format!("'{a}.{b}.{c}.0/24'")
        };
        let mut text = String::new();
        if let Terms::PrefixSet = self.kind {
            let set = Vec::from_iter((0..self.set_size.min(self.routes / 2)).map(|_| prefix()));
            writeln!(text, "prefix_set.s{n}.prefixes = [{}]", set.join(",")).unwrap();
        }
        let condition = |term: usize| match self.kind {
            Terms::PrefixSet if term == 0 => format!("prefix_set = 's{n}'"),
            Terms::PrefixSet => format!("prefix_set = 's{n}', med = {term}"),
            Terms::NotPrefix => format!("not = {{ prefix = [{}] }}, med = {}", prefix(), term + 1),
            Terms::PathExpression => {
                format!("not = {{ not = {{ as_path = '_{}_.*_{n}$' }} }}", term + 7)
            }
            _ => format!("community = ['{term}:{n}']"),
        };
        let rejections = (0..self.terms).map(condition);
        let terms = String::from_iter(
            rejections.map(|it| format!("{{ match = {{ {it} }}, then.action = 'reject' }},")),
        );
        let (default, last) = match self.kind {
            Terms::CommonMarks => (
                "reject",
                "{ match.community = ['65000:1-99'], then.action = 'accept' }".into(),
            ),
            Terms::Edit => (
                "accept",
                format!("{{ then.add_community = ['65001:{n}'] }}"),
            ),
            _ => ("accept", String::new()),
        };
        format!("{text}policy.p{n} = {{ default = '{default}', term = [{terms}{last}] }}\n")
    }

    fn attributes(&self, set: usize, path: usize, version: u32) -> Vec<u8> {
        let transit = (0..self.path_length - 1).map(|hop| 100_000 + hop as u32);
        let tags = (0..self.communities).map(|tag| 65000 << 16 | (1 + set % 80 + tag) as u32);
        let origin = (1000 + set % self.origins) as u32;
        let attrs = Attributes {
            as_path: AsPath::sequence(transit.chain([origin])),
            local_pref: Some(100),
            communities: tags
                .chain([65002 << 16 | set as u32, 65003 << 16 | version])
                .collect(),
            extended_communities: Vec::from_iter(
                (self.family == Family::Vpnv4).then_some(0x0002_fde8 << 32 | u64::from(origin)),
            ),
            ..Attributes::new([10, 0, 0, path as u8].into())
        };
        attrs.to_bytes()
    }

    fn announce(&self, (route, path_id): (usize, u32), attrs: &[u8], routes: &mut RouteWriter) {
        let ([_, a, b, c], family) = ((0x100000 + route as u32).to_be_bytes(), self.family);
        if family == Family::Ipv4 {
            let nlri = &[24, a, b, c];
            return routes.announce(
                attrs,
                WireRoute {
                    family,
                    path_id,
                    nlri,
                },
            );
        }
        let key = OpaqueKey::new(family, &[0, 0, 0, 0, 0, 0, 0, 1, 24, a, b, c]).unwrap();
        let payload = OpaquePayload::of_labels(&[16]);
        let route = Route::<Opaque> {
            key,
            payload,
            path_id,
        };
        routes.announce(attrs, route.to_wire(&mut Vec::new()));
    }
}

fn client(n: usize) -> IpAddr {
    [198, 19, (n / 250) as u8, (1 + n % 250) as u8].into()
}

struct Node {
    shape: Shape,
    config: Arc<Config>,
    shards: Shards,
    table: LocRib,
    exporter: Exporter,
    dialect: Dialect,
    groups: Vec<Arc<UpdateGroups>>,
    peers: Vec<AdjRibOut>,
    step_bytes: usize,
    /// What the peers were sent, and the work that the exporter has counted.
    sent_bytes: usize,
    spent_bytes: usize,
    /// Each with what was being sent.
    turns: Vec<(Duration, &'static str)>,
}

impl Node {
    fn new(shape: Shape, rng: &mut StdRng) -> Node {
        let (config, table) = (Arc::new(shape.config(rng)), LocRib::default());
        let mut shards = Shards::new(Arc::clone(&config), 1);
        for shard in ShardId::all() {
            shards.acquire(shard);
            shards.activate(shard, &table);
        }
        shards.add_source(Source {
            session: SessionId(1),
            address: [10, 0, 0, 1].into(),
            router_id: [10, 0, 0, 1].into(),
            asn: 65000,
            role: Role::Client,
        });
        let families = Families::only(shape.family);
        let dialect = Dialect {
            families,
            four_byte_as: true,
            add_path_out: [Families::NONE, families][usize::from(shape.paths > 1)],
            ..Dialect::default()
        };
        let groups =
            |n| UpdateGroups::new(&config, &config.peer(client(n)).unwrap().group, &dialect);
        let mut exporter = Exporter::default();
        exporter.set_weight(WEIGHT);
        Node {
            groups: (0..shape.groups).map(groups).collect(),
            peers: vec![AdjRibOut::default(); shape.groups],
            step_bytes: usize::MAX,
            sent_bytes: 0,
            spent_bytes: 0,
            turns: Vec::new(),
            shape,
            config,
            shards,
            table,
            exporter,
            dialect,
        }
    }

    fn announce(&mut self, version: u32) {
        let shape = self.shape;
        for first in (0..shape.routes).step_by(shape.packed) {
            let mut routes = RouteWriter::default();
            for path in 0..shape.paths {
                let attrs = shape.attributes(first / shape.packed, path, version);
                for route in first..shape.routes.min(first + shape.packed) {
                    shape.announce((route, path as u32 + 1), &attrs, &mut routes);
                }
            }
            self.shards
                .apply(SessionId(1), &routes.take(), |_| true)
                .unwrap();
        }
        while self.shards.has_work() {
            self.shards.decide(1000).inspect(|batch| self.commit(batch));
        }
        self.confirm();
    }

    fn confirm(&mut self) {
        let (mut batch, all) = (BatchWriter::default(), Vec::from_iter(ShardId::all()));
        batch.confirm(&all, self.table.applied(), (PolicyVersion(0), &self.config));
        self.commit(&batch.take());
    }

    fn commit(&mut self, batch: &[u8]) {
        let index = LogIndex(self.table.applied().0 + 1);
        self.table.apply(index, batch, |_| true).unwrap();
    }

    /// Gives turns to the peers that are behind for about so long. Returns how many pulls got on, and whether that was all.
    fn serve(&mut self, what: &'static str, time: Duration) -> (usize, bool) {
        let (rules, end) = (ExportRules::default(), guard::Deadline::after(time));
        let (mut due, mut pulls) = (Vec::from_iter(0..self.peers.len()), 0);
        let pace = Pace {
            room_bytes: 512 << 10,
            step_bytes: self.step_bytes,
            oldest: LogIndex(0),
            ..Pace::AT_ONCE
        };
        while !due.is_empty() && !end.has_passed() {
            guard::step();
            self.exporter.begin_step();
            (due.iter()).for_each(|&n| self.exporter.expect(&self.groups[n], &self.peers[n]));
            let mut served = Vec::new();
            due.retain(|&n| {
                let (mut out, groups) = (Vec::new(), &*self.groups[n]);
                let peer = Recipient {
                    address: client(n),
                    dialect: &self.dialect,
                    groups,
                };
                let held = &mut self.peers[n];
                let pulled = self
                    .exporter
                    .pull(&self.table, &rules, peer, held, pace, &mut out);
                self.sent_bytes += out.iter().map(|it| it.bytes().len()).sum::<usize>();
                served.extend(matches!(pulled, Pulled::Moved | Pulled::MovedInPart).then_some(n));
                assert!(!matches!(pulled, Pulled::Unknown | Pulled::Unencodable));
                matches!(pulled, Pulled::Spent | Pulled::Later)
            });
            pulls += served.len();
            self.spent_bytes += self.exporter.spent_bytes();
            due.append(&mut served);
            self.exporter.work(&self.table);
            if self.turns.len().is_multiple_of(TURNS_PER_TRIM) {
                self.exporter.trim();
            }
            self.turns.push((guard::time_of_turn(), what));
        }
        (pulls, due.is_empty())
    }
}

/// Each phase is sent for so long, and must get on. Returns whether all have ended.
fn run(shape: Shape, rng: &mut StdRng, time: Duration) -> bool {
    guard::measure_turns("test");
    let (mut node, mut has_ended) = (Node::new(shape, rng), true);
    let mut serve = |node: &mut Node, what| {
        let (pulls, is_all) = node.serve(what, time);
        assert!(pulls > 0 || is_all, "{what} of {shape:?} does not begin");
        has_ended &= is_all;
    };
    node.confirm();
    node.serve("nothing", time);
    node.announce(0);
    serve(&mut node, "a load");
    node.announce(1);
    serve(&mut node, "a change");
    node.groups.rotate_left(1);
    serve(&mut node, "other rules");
    node.peers.fill(AdjRibOut::default());
    serve(&mut node, "a first table");
    node.turns.sort_unstable_by(|a, b| b.cmp(a));
    let (longest, all) = (
        &node.turns[..3],
        node.turns.iter().map(|it| it.0).sum::<Duration>(),
    );
    println!(
        "{shape:?}: {all:.1?} in {} turns, up to {longest:.0?}",
        node.turns.len()
    );
    assert!(
        longest[0].0 < STOLEN_TURN && longest[1].0 < LONGEST_TURN,
        "{longest:?} for {shape:?}"
    );
    has_ended
}

fn run_to_its_end(shape: Shape) {
    assert!(
        run(
            shape,
            &mut StdRng::seed_from_u64(1),
            Duration::from_secs(30)
        ),
        "it takes too long"
    );
}

#[test]
fn no_shape_makes_a_long_turn() {
    let knob = |name, default| std::env::var(name).map_or(default, |it| it.parse::<u64>().unwrap());
    let first = knob("SEED", 0);
    for seed in first..first + knob("RUNS", 24) {
        print!("seed {seed}: ");
        let mut rng = StdRng::seed_from_u64(seed);
        run(Shape::draw(&mut rng), &mut rng, Duration::from_millis(400));
    }
}

#[test]
fn bug_3000_many_groups_have_the_same_marks() {
    run_to_its_end(Shape {
        groups: 400,
        kind: Terms::CommonMarks,
        routes: 5000,
        communities: 16,
        ..PLAIN
    });
}

#[test]
fn bug_3001_many_groups_have_a_prefix_set_each() {
    run_to_its_end(Shape {
        groups: 200,
        kind: Terms::PrefixSet,
        set_size: 500,
        routes: 30_000,
        packed: 20,
        ..PLAIN
    });
}

#[test]
fn bug_3002_many_groups_take_many_paths() {
    run_to_its_end(Shape {
        groups: 67,
        routes: 1000,
        paths: 40,
        locations: 20,
        ..PLAIN
    });
}

#[test]
fn bug_2742_thousands_of_terms_are_in_no_index() {
    run_to_its_end(Shape {
        kind: Terms::NotPrefix,
        terms: 8000,
        routes: 3000,
        ..PLAIN
    });
}

/// This goes by counted work, which has the rows that a step lists in vain. The clock stands still.
#[test]
fn bug_3006_a_step_in_a_crowded_bucket_costs_what_it_sends() {
    let shape = Shape {
        routes: 30_000,
        origins: 1,
        communities: 150,
        ..PLAIN
    };
    let mut node = Node::new(shape, &mut StdRng::seed_from_u64(1));
    node.step_bytes = 64 << 10;
    node.announce(0);
    assert!(node.serve("a first table", Duration::MAX).1);
    let (sent, spent) = (node.sent_bytes, node.spent_bytes);
    assert!(
        sent > 600 * shape.routes && spent < 2 * sent,
        "{spent} for {sent}"
    );
}
