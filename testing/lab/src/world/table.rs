//! A seeded routing table in the shape of the real one.
//!
//! It is made of blocks: the prefixes of one origin that share their attributes. Most blocks are
//! tiny and a few are huge, most of a block's prefixes are neighbours, and every feed groups them
//! much alike.

use std::ops::Range;

use foldhash::HashSet;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use serde::Deserialize;
use smallvec::{SmallVec, smallvec};

use super::{Feed, PRIMARY, PrefixId, World};
use crate::bgp::Prefix;
use crate::peers::PeerId;

/// Lengths and their shares in tenths of a percent, as public collectors see them.
const IPV4_LENGTHS: [(u8, u32); 9] = [
    (24, 600),
    (22, 120),
    (23, 110),
    (21, 60),
    (20, 50),
    (19, 30),
    (18, 15),
    (17, 7),
    (16, 8),
];
const IPV6_LENGTHS: [(u8, u32); 9] = [
    (48, 470),
    (32, 140),
    (44, 90),
    (40, 80),
    (36, 40),
    (29, 30),
    (46, 50),
    (47, 50),
    (34, 50),
];
/// More would not fit the address space, so the rest of a larger table is IPv6.
const MOST_IPV4: usize = 3_200_000;
const IPV6_SHARE: f64 = 0.2;
/// The share of prefixes that lie far from the rest of their block.
const STRAY_SHARE: f64 = 0.1;
/// The share of blocks that only one peer carries, so that a withdrawal leaves no path.
const LONE_SHARE: f64 = 0.02;
const CUSTOMER_SHARE: f64 = 0.05;

/// The `[table]` table of a scenario.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct TableShape {
    pub(crate) prefixes: usize,
    /// Partial feeds make up what the full feeds leave of this.
    pub(crate) paths: usize,
    /// The share of blocks whose paths tie, far into the decision process.
    pub(crate) contested: f64,
    /// The share of prefixes that hosts originate, if there are hosts.
    pub(crate) hosts_share: f64,
    /// How many sets of attributes each host's prefixes have.
    pub(crate) sets_per_host: usize,
}

impl Default for TableShape {
    fn default() -> Self {
        Self {
            prefixes: 0,
            paths: 0,
            contested: 0.1,
            hosts_share: 1.0,
            sets_per_host: 1,
        }
    }
}

impl TableShape {
    /// Paths keep their ratio to prefixes.
    pub(crate) fn resize(&mut self, prefixes: usize) {
        self.paths = self.paths * prefixes / self.prefixes.max(1);
        self.prefixes = prefixes;
    }
}

/// Who tends to win a block.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Contest {
    /// The primary upstream has the shortest path.
    Settled,
    Open,
    /// eBGP paths are longer, which leaves the last steps to decide among iBGP paths.
    Internal,
}

pub(super) struct Block {
    pub(super) prefixes: Range<PrefixId>,
    pub(super) ipv6: bool,
    pub(super) origin_as: u32,
    pub(super) shortest_path: usize,
    pub(super) customer: bool,
    pub(super) contest: Contest,
    pub(super) carriers: SmallVec<[PeerId; 8]>,
}

/// How many times in a row a coin with this chance comes up.
pub(super) fn streak(rng: &mut impl Rng, chance: f64) -> usize {
    (0..40).take_while(|_| rng.random_bool(chance)).count()
}

/// A Pareto tail with a mean of about 8, which the splitting of blocks in feeds brings to 7.
fn block_size(rng: &mut impl Rng, largest: usize) -> usize {
    let tail = (1.0 - rng.random::<f64>()).powf(-1.0 / 1.15);
    (1 + (1.42 * (tail - 1.0)).round() as usize).min(largest)
}

/// Distinct prefixes in rising order but for the strays. Short ones may cover others.
fn prefixes(rng: &mut impl Rng, count: usize, ipv6: bool) -> Vec<Prefix> {
    let (lengths, mut next) = if ipv6 {
        (IPV6_LENGTHS, 0x2400 << 112)
    } else {
        (IPV4_LENGTHS, 11_u128 << 120)
    };
    let (mut all, mut known) = (Vec::new(), HashSet::default());
    while all.len() < count {
        let length = lengths
            .choose_weighted(rng, |row| row.1)
            .map_or(24, |row| row.0);
        let size = 1 << (128 - length);
        if known.contains(&Prefix::new(next, length, ipv6)) {
            next = next.next_multiple_of(size);
        }
        if !ipv6 && next >> 120 == 127 {
            next = 128 << 120;
        }
        let prefix = Prefix::new(next, length, ipv6);
        if known.insert(prefix) {
            all.push(prefix);
        }
        next += 1 << (128 - if ipv6 { 48 } else { 24 });
    }
    for _ in 0..(count as f64 * STRAY_SHARE / 2.0) as usize {
        all.swap(rng.random_range(0..count), rng.random_range(0..count));
    }
    all
}

/// Picks the peers that carry a block. Among partial feeds, a few are far larger than the rest.
struct Carriers {
    full: SmallVec<[PeerId; 8]>,
    partial: Vec<PeerId>,
    sizes: Option<WeightedIndex<f64>>,
    partial_for_each: f64,
}

impl Carriers {
    fn new(world: &World, shape: &TableShape, rng: &mut impl Rng) -> Self {
        let feeding = |feed| {
            world
                .peers
                .iter()
                .filter(move |p| p.feed == feed && !p.is_host)
                .map(|p| p.id)
        };
        let full: SmallVec<_> = feeding(Feed::Full).collect();
        let mut partial: Vec<_> = feeding(Feed::Partial).collect();
        partial.shuffle(rng);
        let sizes = WeightedIndex::new((1..=partial.len()).map(|rank| 1.0 / rank as f64)).ok();
        let wanted = (shape.paths as f64 / shape.prefixes as f64 - LONE_SHARE) / (1.0 - LONE_SHARE);
        let partial_for_each = (wanted - full.len() as f64).clamp(0.0, partial.len() as f64);
        Self {
            full,
            partial,
            sizes,
            partial_for_each,
        }
    }

    fn pick(&self, rng: &mut impl Rng) -> SmallVec<[PeerId; 8]> {
        if rng.random_bool(LONE_SHARE) {
            return smallvec![*self.partial.choose(rng).unwrap_or(&PRIMARY)];
        }
        let count = self.full.len() + (self.partial_for_each + rng.random::<f64>()) as usize;
        let mut carriers = self.full.clone();
        while let Some(sizes) = self.sizes.as_ref().filter(|_| carriers.len() < count) {
            let peer = self.partial[sizes.sample(rng)];
            carriers.extend((!carriers.contains(&peer)).then_some(peer));
        }
        carriers
    }
}

/// Adds a table's prefixes to the world, and returns their blocks.
pub(super) fn blocks(world: &mut World, shape: &TableShape, rng: &mut impl Rng) -> Vec<Block> {
    let carriers = Carriers::new(world, shape, rng);
    let ipv6_count = (shape.prefixes as f64 * IPV6_SHARE) as usize;
    let ipv6_count = ipv6_count.max(shape.prefixes.saturating_sub(MOST_IPV4));
    let mut blocks = Vec::new();
    let hosts = world.peers.iter().filter(|it| it.is_host).map(|it| it.id);
    let mut hosts = Vec::from_iter(hosts).repeat(shape.sets_per_host);
    hosts.shuffle(rng);
    let of_hosts = (shape.prefixes as f64 * shape.hosts_share) as usize;
    for (ipv6, count) in [(false, shape.prefixes - ipv6_count), (true, ipv6_count)] {
        let mut first = world.prefixes.len();
        for prefix in prefixes(rng, count, ipv6) {
            world.add_prefix(prefix);
        }
        while first < world.prefixes.len() {
            let largest = (world.prefixes.len() - first)
                .min(shape.prefixes / 50 + 1)
                .min(3000);
            let host_share = of_hosts.saturating_sub(first).checked_div(hosts.len());
            let size = host_share.map_or_else(|| block_size(rng, largest), |it| it.max(1));
            let end = world.prefixes.len().min(first + size);
            blocks.push(Block {
                prefixes: first as PrefixId..end as PrefixId,
                ipv6,
                origin_as: rng.random_range(70_000..400_000),
                shortest_path: 3 + streak(rng, 0.64),
                customer: rng.random_bool(CUSTOMER_SHARE),
                contest: match (rng.random_bool(shape.contested), rng.random()) {
                    (false, _) => Contest::Settled,
                    (true, true) => Contest::Open,
                    (true, false) => Contest::Internal,
                },
                carriers: (hosts.pop()).map_or_else(|| carriers.pick(rng), |host| smallvec![host]),
            });
            first = end;
        }
    }
    blocks
}
