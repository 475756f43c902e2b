//! What peers send: whole tables, churn, flaps and hand-overs, all from one seed.

mod disturbance;
mod reconnections;

use std::mem;
use std::ops::Range;

use rand::prelude::*;
use serde::Deserialize;
use smallvec::smallvec;

use super::table::{self, Block, Contest};
use super::{
    Feed, Intent, NOTHING, Operation, PRIMARY, PrefixId, Prefixes, TableShape, World, pace, paths,
};
use crate::bgp::Prefix;
use crate::peers::PeerId;

/// In real churn, this many prefixes made `HOT_SHARE` of all updates.
const HOT_PREFIXES: usize = 1000;
const HOT_SHARE: f64 = 0.77;

/// Where churn falls.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Spread {
    /// Mostly on a few prefixes, as on an ordinary day.
    Skewed,
    /// On each prefix about once, as in a reset or a leak.
    Even,
}

/// Prefixes of one block that change together.
#[derive(Clone)]
struct Unit {
    block: usize,
    prefixes: Range<PrefixId>,
}

pub(crate) struct Workload {
    rng: StdRng,
    blocks: Vec<Block>,
    /// In random order; the first `hot` of them are the hot ones.
    units: Vec<Unit>,
    hot: usize,
    next_cold: usize,
    /// What the primary upstream has withdrawn in a flap, or lost with its session, by block.
    flapping: Vec<(usize, Prefixes)>,
}

impl Workload {
    pub(crate) fn new(world: &mut World, shape: &TableShape, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let blocks = table::blocks(world, shape, &mut rng);
        let mut units = Vec::new();
        for (block, Block { prefixes, .. }) in blocks.iter().enumerate() {
            // These odds give real churn's 2.4 prefixes an UPDATE, with most holding just one.
            let step = if rng.random_bool(0.29) { 1 } else { 40 };
            let unit = |first: PrefixId| first..prefixes.end.min(first + step);
            let firsts = prefixes.clone().step_by(step as usize);
            units.extend(firsts.map(|first| Unit {
                block,
                prefixes: unit(first),
            }));
        }
        units.shuffle(&mut rng);
        let mut covered = 0;
        let wanted = HOT_PREFIXES.min(shape.prefixes / 10 + 1);
        let still_hot = |unit: &&Unit| {
            covered += unit.prefixes.len();
            covered - unit.prefixes.len() < wanted
        };
        let hot = units.iter().take_while(still_hot).count();
        Self {
            rng,
            blocks,
            units,
            hot,
            next_cold: 0,
            flapping: Vec::new(),
        }
    }

    fn announce(
        &mut self,
        world: &World,
        source: PeerId,
        block: usize,
        contest: Contest,
    ) -> Operation {
        Operation::Announce(paths::draw(
            &mut self.rng,
            world.peer(source),
            &self.blocks[block],
            contest,
        ))
    }

    /// The chosen sources announce all that they carry, each in an order of its own.
    pub(crate) fn load(
        &mut self,
        world: &World,
        span_us: Range<u64>,
        chosen: impl Fn(PeerId) -> bool,
    ) -> Vec<Intent> {
        let mut intents = Vec::new();
        for block in 0..self.blocks.len() {
            let Block {
                prefixes, contest, ..
            } = &self.blocks[block];
            let (Range { start, end }, contest) = (prefixes.clone(), *contest);
            for source in self.blocks[block]
                .carriers
                .clone()
                .into_iter()
                .filter(|&s| chosen(s))
            {
                let split = self
                    .rng
                    .random_bool(0.2)
                    .then(|| self.rng.random_range(start..end));
                let split = split.unwrap_or(start);
                for part in [start..split, split..end]
                    .into_iter()
                    .filter(|part| !part.is_empty())
                {
                    let operation = self.announce(world, source, block, contest);
                    intents.push(Intent::new(0, source, part.collect(), operation));
                }
            }
        }
        intents.shuffle(&mut self.rng);
        pace(&mut intents, &span_us);
        intents
    }

    /// Timed churn of `rate` prefix updates a second.
    pub(crate) fn churn(
        &mut self,
        world: &World,
        span_us: Range<u64>,
        rate: u64,
        spread: Spread,
    ) -> Vec<Intent> {
        let (mut intents, mut updates) = (Vec::new(), 0);
        loop {
            let due_us = span_us.start + updates * 1_000_000 / rate.max(1);
            if due_us >= span_us.end || self.units.is_empty() {
                return intents;
            }
            let Unit {
                block,
                mut prefixes,
            } = self.next_unit(spread);
            let source = self.churning_source(world, block, prefixes.start);
            let operation = match self.rng.random_range(0..100) {
                0..6 => Operation::Withdraw,
                6..12 => {
                    prefixes.end = prefixes.start + 1;
                    Operation::Repeat
                }
                _ => self.announce(world, source, block, self.blocks[block].contest),
            };
            updates += prefixes.len() as u64;
            intents.push(Intent {
                timed: true,
                ..Intent::new(due_us, source, prefixes.collect(), operation)
            });
        }
    }

    fn next_unit(&mut self, spread: Spread) -> Unit {
        if spread == Spread::Skewed && self.rng.random_bool(HOT_SHARE) {
            return self.units[self.rng.random_range(0..self.hot)].clone();
        }
        self.next_cold = (self.next_cold + 1) % self.units.len();
        self.units[self.next_cold].clone()
    }

    /// Picks the winner so often that about 35% of churn changes a best path.
    fn churning_source(&mut self, world: &World, block: usize, prefix: PrefixId) -> PeerId {
        let Block {
            carriers, contest, ..
        } = &self.blocks[block];
        let winner = match contest {
            Contest::Settled => carriers[0],
            Contest::Open | Contest::Internal => world.best_now(prefix).source,
        };
        let loser = carriers
            .iter()
            .filter(|&&peer| peer != winner)
            .choose(&mut self.rng);
        *loser
            .filter(|_| self.rng.random_bool(0.68))
            .unwrap_or(&winner)
    }

    /// The primary upstream withdraws up to `count` of the prefixes for which it is best.
    pub(crate) fn flap_down(&mut self, world: &World, due_us: u64, count: usize) -> Vec<Intent> {
        let mut order: Vec<_> = (0..self.blocks.len()).collect();
        order.shuffle(&mut self.rng);
        let mut all = Prefixes::new();
        for block in order
            .into_iter()
            .filter(|&b| self.blocks[b].contest == Contest::Settled)
        {
            let leads = |&prefix: &PrefixId| {
                let best = world.best_now(prefix);
                best.source == PRIMARY && best.version != NOTHING
            };
            let prefixes = self.blocks[block].prefixes.clone().filter(leads);
            let prefixes: Prefixes = prefixes.take(count - all.len()).collect();
            all.extend_from_slice(&prefixes);
            self.flapping
                .extend((!prefixes.is_empty()).then_some((block, prefixes)));
        }
        vec![Intent::new(due_us, PRIMARY, all, Operation::Withdraw)]
    }

    /// The primary upstream announces again what it withdrew.
    pub(crate) fn flap_up(&mut self, world: &World, due_us: u64) -> Vec<Intent> {
        let flapping = mem::take(&mut self.flapping);
        let again = |(block, prefixes)| {
            let operation = self.announce(world, PRIMARY, block, self.blocks[block].contest);
            Intent::new(due_us, PRIMARY, prefixes, operation)
        };
        flapping.into_iter().map(again).collect()
    }

    /// Every best path is withdrawn, so that the runner-up must show that it was saved.
    pub(crate) fn peel(world: &World, due_us: u64) -> Vec<Intent> {
        let mut winnings = vec![Prefixes::new(); world.peers.len()];
        for prefix in 0..world.prefixes.len() as PrefixId {
            let best = world.best_now(prefix);
            winnings[usize::from(best.source)].extend((best.version != NOTHING).then_some(prefix));
        }
        let winners = (0..)
            .zip(winnings)
            .filter(|(_, prefixes)| !prefixes.is_empty());
        winners
            .map(|(source, prefixes)| Intent::new(due_us, source, prefixes, Operation::Withdraw))
            .collect()
    }

    /// Each block with one carrier gets another, and the first withdraws it a moment later.
    /// Where the announcement turns out to have been acknowledged by then, no gap is allowed.
    pub(crate) fn hand_over(&mut self, world: &World, span_us: Range<u64>) -> Vec<Intent> {
        let mut intents = Vec::new();
        for block in 0..self.blocks.len() {
            let [old] = self.blocks[block].carriers[..] else {
                continue;
            };
            let sources = world
                .peers
                .iter()
                .filter(|p| p.feed != Feed::Silent && p.id != old);
            let Some(new) = sources.choose(&mut self.rng).map(|peer| peer.id) else {
                continue;
            };
            self.blocks[block].carriers[0] = new;
            let prefixes: Prefixes = self.blocks[block].prefixes.clone().collect();
            let due_us = self.rng.random_range(span_us.start..=span_us.end);
            let lag_us = 1000 << self.rng.random_range(0..8);
            let operation = self.announce(world, new, block, Contest::Settled);
            intents.push(Intent::new(due_us, new, prefixes.clone(), operation));
            intents.push(Intent::new(
                due_us + lag_us,
                old,
                prefixes,
                Operation::Withdraw,
            ));
        }
        intents
    }

    /// Ends each source's intents with a route that only it has. Losing paths change nothing for
    /// clients, so without it they could hold the right table before the input has been taken in.
    pub(crate) fn add_end_markers(
        &mut self,
        world: &mut World,
        intents: &mut Vec<Intent>,
    ) -> Vec<PrefixId> {
        let mut markers = Vec::new();
        let mut last_due_us = vec![None; world.peers.len()];
        for intent in intents
            .iter()
            .filter(|it| it.operation != Operation::EndSession)
        {
            let last = &mut last_due_us[usize::from(intent.source)];
            *last = Some(intent.due_us).max(*last);
        }
        for (source, due_us) in (0..).zip(last_due_us) {
            // No host has a losing path.
            let Some(due_us) = due_us.filter(|_| !world.peer(source).is_host) else {
                continue;
            };
            let bits = (223 << 24 | u128::from(source) << 8) << 96;
            let prefix = world.add_prefix(Prefix::new(bits, 24, false));
            let block = Block {
                prefixes: prefix..prefix + 1,
                ipv6: false,
                origin_as: 70_000,
                shortest_path: 2,
                customer: true,
                contest: Contest::Settled,
                carriers: smallvec![source],
            };
            let route = paths::draw(&mut self.rng, world.peer(source), &block, block.contest);
            intents.push(Intent::new(
                due_us,
                source,
                smallvec![prefix],
                Operation::Announce(route),
            ));
            markers.push(prefix);
        }
        markers
    }
}

#[cfg(test)]
mod tests;
