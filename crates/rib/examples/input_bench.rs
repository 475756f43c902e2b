//! Times the way in on one core: the codec, an Adj-RIB-In, and the shards of one node in three.
//!
//! `cargo run --release -p stratus-rib --example input_bench -- [FEEDS] [near|scattered] [LOCATIONS] [PATHS]`
//!
//! Each feed has 1.1M prefixes, seven to an attribute set on average. Those of one set are either
//! neighbours, or scattered over the whole table, which leaves a node almost nothing to share.
//! The shards choose so many paths for each of so many locations: by default one, and none.

mod timing;

use std::{error::Error, sync::Arc, time::Instant};

use bgp::{
    AsPath, Attributes, Decoder, Dialect, Families, Family, Message, Nlri, Prefix, RouteBuffer,
    WireRoute,
};
use bytes::Bytes;
use config::{Config, Role};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use stratus_rib::{AdjIn, LocRib, RouteWriter, SessionId, ShardId, Shards, Source};
use timing::Calls;

const PREFIXES: u32 = 1_100_000;
const OWNED_SHARDS: usize = stratus_rib::SHARDS / 3;
const BATCH: usize = 2048;

const CONFIG: &str = r#"
router = { asn = 65000, router_id = "192.0.2.1", addresses = ["192.0.2.1"] }
group.upstreams = { role = "ebgp", import = "in", enforce_first_as = false }
peer = [{ address = "10.0.0.0/8", group = "upstreams" }]
[policy.in]
default = "accept"
term = [{ name = "backup", match = { community = ["65000:80"] }, then = { local_pref = 80 } }]
"#;

type Outcome<T> = Result<T, Box<dyn Error>>;
type Feed = Vec<(Vec<u8>, Vec<Nlri>)>;

fn main() -> Outcome<()> {
    let feeds: u8 = std::env::args()
        .nth(1)
        .map_or(Ok(4), |count| count.parse())?;
    let scattered = std::env::args()
        .nth(2)
        .is_some_and(|layout| layout == "scattered");
    let first = feed(0, scattered);
    time_codec(&first)?;
    let adj_in = time_adj_in(&first);
    let mut inputs = Vec::new();
    for number in 0..feeds {
        inputs.push(as_fed(&feed(number, scattered)));
    }
    time_shards(&inputs, config(feeds)?)?;
    drop(adj_in);
    Ok(())
}

fn config(feeds: u8) -> Outcome<Config> {
    let number = |n, default| {
        std::env::args()
            .nth(n)
            .map_or(Ok(default), |text| text.parse())
    };
    let (locations, paths): (u8, u8) = (number(3, 0)?, number(4, 1)?);
    let group = format!("role = 'client'\nadd_path.send = {paths}");
    let mut text = format!("{CONFIG}[group.own]\n{group}\n");
    for location in 0..locations {
        let near = location % feeds;
        text += &format!(
            "[group.{location}]\n{group}\nlocation = '{location}'\n[igp.location.{location}]\ndefault_cost = 9\n\
             costs = {{ '10.0.0.{near}' = 1, '2001:db8::{near:x}' = 1 }}\n"
        );
    }
    Ok(Config::parse(&text)?)
}

fn owned() -> impl Iterator<Item = ShardId> {
    ShardId::all().take(OWNED_SHARDS)
}

fn feed(number: u8, scattered: bool) -> Feed {
    let mut rng = StdRng::seed_from_u64(number.into());
    let mut feed = Vec::new();
    for (family, count) in [
        (Family::Ipv4, PREFIXES / 5 * 4),
        (Family::Ipv6, PREFIXES / 5),
    ] {
        let nth = |n: u32| match family {
            Family::Ipv4 => Prefix::from_bits(family, u128::from(0x10_0000 + n * 8) << 104, 24),
            _ => Prefix::from_bits(family, (0x2a00 << 112) + (u128::from(n) << 92), 48),
        };
        let mut routes: Vec<Nlri> = (0..count).filter_map(nth).map(Nlri::from).collect();
        if scattered {
            routes.shuffle(&mut rng);
        }
        while !routes.is_empty() {
            let size = if rng.random_ratio(1, 5) {
                rng.random_range(2..56)
            } else {
                rng.random_range(1..3)
            };
            feed.push((
                attributes(family, number, &mut rng),
                routes.split_off(routes.len().saturating_sub(size)),
            ));
        }
    }
    feed.shuffle(&mut rng);
    feed
}

fn attributes(family: Family, number: u8, rng: &mut StdRng) -> Vec<u8> {
    let mut attrs = Attributes::new(match family {
        Family::Ipv4 => [10, 0, 0, number].into(),
        _ => [0x2001, 0xdb8, 0, 0, 0, 0, 0, u16::from(number)].into(),
    });
    attrs.as_path =
        AsPath::sequence((0..rng.random_range(3..9)).map(|_| rng.random_range(1..60_000)));
    attrs.communities = (0..rng.random_range(0..9))
        .map(|_| rng.random_range(1..1 << 30))
        .collect();
    attrs.med = rng.random_ratio(1, 3).then(|| rng.random());
    attrs.to_bytes()
}

fn time_codec(feed: &Feed) -> Outcome<()> {
    let dialect = Dialect {
        families: Families::UNICAST,
        four_byte_as: true,
        external: true,
        ..Dialect::default()
    };
    let mut stream = Vec::new();
    let start = Instant::now();
    for (attrs, nlri) in feed {
        bgp::write_announcements(&mut stream, attrs, nlri, &dialect)?;
    }
    println!(
        "encode: {:.1?} for {} sets, {} bytes",
        start.elapsed(),
        feed.len(),
        stream.len()
    );
    let (mut decoder, mut rest, mut routes) = (Decoder::default(), &stream[..], 0);
    let start = Instant::now();
    while let Some(len) = bgp::message_len(rest, dialect.max_message)? {
        if let Message::Update(update) = decoder.decode(&rest[..len], &dialect)? {
            routes += update
                .announced()
                .map(|(_, nlri)| nlri.len())
                .sum::<usize>();
        }
        rest = &rest[len..];
    }
    println!("decode: {:.1?} for {routes} routes", start.elapsed());
    Ok(())
}

fn in_wire_form(feed: &Feed) -> Vec<(&[u8], RouteBuffer)> {
    feed.iter()
        .map(|(attrs, nlri)| (&attrs[..], RouteBuffer::from(&nlri[..])))
        .collect()
}

fn announce(adj_in: &mut AdjIn, sets: &[(&[u8], RouteBuffer)]) {
    for (attrs, routes) in sets {
        routes
            .routes()
            .into_iter()
            .for_each(|routes| adj_in.announce(attrs, routes, |_, _| {}));
    }
}

/// What the owned shards are sent of a feed as it arrives, and as it is withdrawn, in the same order.
fn as_fed(feed: &Feed) -> [Vec<Bytes>; 2] {
    let (mut adj_in, mut writer) = (AdjIn::default(), RouteWriter::default());
    let feed = in_wire_form(feed);
    [true, false].map(|announces| {
        Vec::from_iter(feed.chunks(1000).map(|sets| {
            for (attrs, routes) in sets {
                let write = |shard: ShardId, route: WireRoute<'_>| match announces {
                    _ if shard.index() >= OWNED_SHARDS => {}
                    true => writer.announce(attrs, route),
                    false => writer.withdraw(route),
                };
                match routes.routes() {
                    Some(routes) if announces => adj_in.announce(attrs, routes, write),
                    Some(routes) => adj_in.withdraw(routes, write),
                    None => {}
                }
            }
            writer.take()
        }))
    })
}

fn time_adj_in(feed: &Feed) -> AdjIn {
    let feed = in_wire_form(feed);
    let (mut adj_in, mut calls, memory) = (AdjIn::default(), Calls::default(), heap_bytes());
    for sets in feed.chunks(100) {
        calls.time(|| announce(&mut adj_in, sets));
    }
    calls.report("Adj-RIB-In, 100 sets a call", adj_in.len());
    println!(
        "  {} bytes a path",
        heap_bytes().saturating_sub(memory) / adj_in.len()
    );
    for shard in ShardId::all() {
        calls.time(|| adj_in.write_shard(shard, &mut RouteWriter::default()));
    }
    calls.report("write_shard", adj_in.len());
    let count = adj_in.len();
    for sets in feed.chunks(100) {
        let routes = sets.iter().filter_map(|it| it.1.routes());
        calls.time(|| routes.for_each(|routes| adj_in.withdraw(routes, |_, _| {})));
    }
    calls.report("Adj-RIB-In, withdraw", count);
    adj_in
}

fn time_shards(inputs: &[[Vec<Bytes>; 2]], config: Config) -> Outcome<()> {
    let mut shards = Shards::new(Arc::new(config), 0);
    let (mut calls, memory) = (Calls::default(), heap_bytes());
    for shard in owned() {
        shards.acquire(shard);
        shards.activate(shard, &LocRib::default());
    }
    let mut deciding = Calls::default();
    for (number, [announced, _]) in (0..).zip(inputs) {
        let (session, address) = (SessionId(number.into()), [10, 0, 0, number]);
        shards.add_source(Source {
            session,
            address: address.into(),
            router_id: address.into(),
            asn: 64500,
            role: Role::Ebgp,
        });
        for routes in announced {
            calls.time(|| shards.apply(session, routes, |_| true))?;
        }
        settle(&mut shards, &mut deciding);
    }
    let (paths, sets) = (shards.path_count(), shards.set_count());
    assert!(paths > 0, "import has refused every route");
    calls.report("apply, 1000 sets a call", paths);
    deciding.report("decide, after each feed", paths);
    println!(
        "  {paths} paths, {sets} sets, {} bytes a path",
        heap_bytes().saturating_sub(memory) / paths.max(1)
    );
    let of_one_feed = paths / inputs.len();
    for (what, lists) in ["announce again", "withdraw"].iter().zip(&inputs[0]).rev() {
        for routes in lists {
            calls.time(|| shards.apply(SessionId(0), routes, |_| true))?;
        }
        calls.report(what, of_one_feed);
        settle(&mut shards, &mut calls);
        calls.report("  and decide", of_one_feed);
    }
    shards.remove_source(SessionId(0));
    settle(&mut shards, &mut calls);
    calls.report("decide, after a session ends", paths);
    owned().for_each(|shard| calls.time(|| shards.release(shard)));
    settle(&mut shards, &mut calls);
    calls.report("release", paths);
    Ok(())
}

fn settle(shards: &mut Shards, calls: &mut Calls) {
    while shards.has_work() {
        calls.time(|| shards.decide(BATCH));
    }
}

fn heap_bytes() -> usize {
    HEAP.stats().bytes_allocated - HEAP.stats().bytes_deallocated
}

/// Counts what is asked of the allocator, without the allocator's own overhead.
#[global_allocator]
static HEAP: &stats_alloc::StatsAlloc<std::alloc::System> = &stats_alloc::INSTRUMENTED_SYSTEM;
