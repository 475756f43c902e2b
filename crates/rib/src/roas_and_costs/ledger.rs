//! The ROAs and costs in the cluster log, and their copy for a node that has skipped part of it.
//!
//! A *transaction* is the pages in which two versions differ, in as many entries as that takes. It counts
//! from its last entry on, or never, if its writer is replaced first. Half of a cache's update could make
//! routes invalid that are valid both before and after it. Transactions on different [topics](Topic) may overlap.

use std::sync::Arc;

use bytes::Bytes;
use ids::{Epoch, LogIndex, SHARDS, ShardId};
use serde::{Deserialize, Serialize};

use super::{PAGES, Page, ROA_SUMMARY, RoaState, RoaSummary, RoasAndCosts, Topic};
use crate::{Malformed, limits::ROA_AND_COST_ENTRY_BYTES};

/// Begins an entry. A batch of decisions begins with a family, or with 255.
const TAG: u8 = 254;
/// Older than anything that a writer can have written.
const BEFORE_ANY_WRITER: LogIndex = LogIndex(1);

type Numbered = (u16, Option<Arc<Page>>);

/// It follows the tag, and pages follow it.
#[derive(Serialize, Deserialize)]
struct Header {
    topic: Topic,
    is_first: bool,
    is_last: bool,
}

/// The pages that go with one shard of a Loc-RIB's copy.
#[derive(Serialize, Deserialize)]
struct Piece {
    /// Where the earliest transaction began that the donor is in the middle of.
    open_since: Option<LogIndex>,
    pages: Vec<(LogIndex, Numbered)>,
}

impl RoasAndCosts {
    /// The entries of the transaction that makes `wanted` of these. None if they are equal.
    pub fn transaction_to(&self, wanted: &RoasAndCosts) -> Vec<Bytes> {
        let differs =
            |&it: &usize| !self.shares_page(wanted, it) && self.page(it) != wanted.page(it);
        let mut bodies = Vec::<Vec<u8>>::new();
        let mut topic = Topic::Costs;
        for number in (0..PAGES).filter(differs) {
            if number <= ROA_SUMMARY {
                topic = Topic::Roas;
            }
            let body = bodies.pop_if(|it| it.len() < ROA_AND_COST_ENTRY_BYTES);
            let page = (number as u16, wanted.page(number));
            bodies.push(append(&page, body.unwrap_or_default()));
        }
        let entry = |(number, body): (usize, &Vec<u8>)| {
            let header = Header {
                topic,
                is_first: number == 0,
                is_last: number + 1 == bodies.len(),
            };
            [&append(&header, vec![TAG]), &body[..]].concat().into()
        };
        bodies.iter().enumerate().map(entry).collect()
    }
}

fn append(value: &impl Serialize, out: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, out).expect("plain values serialise")
}

#[derive(Default)]
pub(crate) struct Ledger {
    pub(crate) roas_and_costs: Arc<RoasAndCosts>,
    /// For each page, where the transaction ended that wrote it.
    written_at: Vec<LogIndex>,
    writer: Option<Epoch>,
    /// For each topic, the transaction under way, and where it began.
    open: [Option<(LogIndex, Vec<Numbered>)>; 2],
    /// The log up to here was not seen.
    skipped: LogIndex,
}

impl Ledger {
    pub(crate) fn skipping_to(skipped: LogIndex) -> Ledger {
        Ledger {
            skipped,
            ..Ledger::default()
        }
    }

    pub(crate) fn is_entry(batch: &[u8]) -> bool {
        batch.first() == Some(&TAG)
    }

    /// Follows the map at `index`.
    pub(crate) fn follow(&mut self, index: LogIndex, writer: Option<Epoch>, has_caches: bool) {
        if std::mem::replace(&mut self.writer, writer) != writer {
            self.open = [None, None];
        }
        // Only a cluster that starts with caches waits for them. One that gets them later keeps its routes.
        if !has_caches && self.roas_and_costs.roa_summary().is_none() {
            let summary = Page::RoaSummary(RoaSummary {
                state: RoaState::Absent,
                ..RoaSummary::default()
            });
            let page = (ROA_SUMMARY as u16, Some(Arc::new(summary)));
            self.write(BEFORE_ANY_WRITER, page);
            Arc::make_mut(&mut self.roas_and_costs).version =
                self.roas_and_costs.version.max(index);
        }
    }

    /// Applies an entry of the present writer.
    pub(crate) fn apply(&mut self, index: LogIndex, entry: &[u8]) -> Result<(), Malformed> {
        let ((_, header), mut rest) = take::<(u8, Header)>(entry)?;
        let open = &mut self.open[header.topic as usize];
        if header.is_first {
            *open = Some((index, Vec::new()));
        }
        // One that began in the skipped part of the log comes with the copy.
        while let Some((_, pages)) = open.as_mut().filter(|_| !rest.is_empty()) {
            let page;
            (page, rest) = take(rest)?;
            pages.push(page);
        }
        if let Some((_, pages)) = open.take_if(|_| header.is_last) {
            pages.into_iter().for_each(|page| self.write(index, page));
        }
        Ok(())
    }

    fn write(&mut self, index: LogIndex, (number, page): Numbered) {
        self.written_at.resize(PAGES, LogIndex(0));
        let written_at = self.written_at.get_mut(usize::from(number));
        if let Some(written_at) = written_at.filter(|it| **it < index) {
            let roas_and_costs = Arc::make_mut(&mut self.roas_and_costs);
            (*written_at, roas_and_costs.version) = (index, roas_and_costs.version.max(index));
            roas_and_costs.pages_mut()[usize::from(number)] = page;
        }
    }

    /// Appends the pages that go with a shard, or none.
    pub(crate) fn write_piece(&self, shard: Option<ShardId>, out: Vec<u8>) -> Vec<u8> {
        let all = (0..).zip(&self.roas_and_costs.pages).zip(&self.written_at);
        let own = (all.skip(shard.map_or(PAGES, ShardId::index))).step_by(SHARDS);
        let written = own.filter(|(_, at)| **at > LogIndex(0));
        let piece = Piece {
            open_since: self.open.iter().flatten().map(|it| it.0).min(),
            pages: Vec::from_iter(written.map(|((number, it), &at)| (at, (number, it.clone())))),
        };
        append(&piece, out)
    }

    /// Takes that in, and returns the bytes after it. None if it must be asked for again, as neither
    /// the donor has a transaction yet nor would this node get it from the log.
    pub(crate) fn merge_piece<'a>(
        &mut self,
        bytes: &'a [u8],
    ) -> Result<Option<&'a [u8]>, Malformed> {
        let (piece, rest) = take::<Piece>(bytes)?;
        if piece.open_since.is_some_and(|it| it <= self.skipped) {
            return Ok(None);
        }
        (piece.pages.into_iter()).for_each(|(at, page)| self.write(at, page));
        Ok(Some(rest))
    }
}

fn take<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        LocRib,
        roas_and_costs::{Roa, RoaTable},
    };

    /// An entry, or else a new writer.
    type Log = Vec<Option<Bytes>>;

    fn follow(table: &mut LocRib, log: &Log, until: usize) {
        for (at, entry) in (log.iter().enumerate().take(until)).skip(table.applied().0 as usize) {
            let index = LogIndex(at as u64 + 1);
            match entry {
                Some(entry) => table.apply(index, entry, |_| true).unwrap(),
                None => table.follow_map(index, Some(Epoch::at(index)), true),
            }
        }
    }

    /// With the ROAs and costs that hold after each entry.
    fn history(rng: &mut StdRng) -> (Log, Vec<RoasAndCosts>) {
        let (mut log, mut states) = (vec![None], vec![RoasAndCosts::default()]);
        let mut table = RoaTable::default();
        for _ in 0..12 {
            for _ in 0..rng.random_range(1..40) {
                let roa = Roa {
                    prefix: format!("10.{}.0.0/24", rng.random_range(0..50))
                        .parse()
                        .unwrap(),
                    max_length: 24,
                    asn: 1,
                };
                (table
                    .update(roa, true)
                    .or_else(|_| table.update(roa, false)))
                .unwrap();
            }
            let (before, mut after) = (states.last().unwrap().clone(), RoasAndCosts::default());
            after.set_roas(&table);
            log.extend(before.transaction_to(&after).into_iter().map(Some));
            let has_grown = log.len() > states.len();
            states.resize(log.len(), before);
            match rng.random_ratio(1, 4) {
                true if has_grown => *log.last_mut().unwrap() = None,
                _ => *states.last_mut().unwrap() = after,
            }
        }
        (log, states)
    }

    #[test]
    fn bug_1259_costs_count_in_the_middle_of_a_transaction_of_roas() {
        let (mut table, mut roas, mut costs) = Default::default();
        for third in 0..50 {
            let prefix = format!("10.{third}.0.0/24").parse().unwrap();
            let roa = Roa {
                prefix,
                max_length: 24,
                asn: 1,
            };
            RoaTable::update(&mut table, roa, true).unwrap();
        }
        RoasAndCosts::set_roas(&mut roas, &table);
        RoasAndCosts::set_costs(&mut costs, Default::default());
        let [of_roas, of_costs] =
            [&roas, &costs].map(|it| RoasAndCosts::default().transaction_to(it));
        let entries = [&of_roas[..1], &of_costs, &of_roas[1..]].concat();
        let log = Vec::from_iter([None].into_iter().chain(entries.into_iter().map(Some)));
        let mut follower = LocRib::default();
        for (until, count) in [(2 + of_costs.len(), 0), (log.len(), 50)] {
            follow(&mut follower, &log, until);
            let roas_and_costs = follower.roas_and_costs();
            assert_eq!(
                (
                    roas_and_costs.igp_prefixes(),
                    roas_and_costs.roa_counts()[0]
                ),
                (Some(0), count)
            );
        }
    }

    #[test]
    fn a_joiner_has_whole_transactions_wherever_it_and_its_donors_are_in_the_log() {
        let mut refusals = 0;
        for seed in 0..40 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let (log, states) = history(rng);
            let skipped = rng.random_range(1..log.len());
            let mut joiner = LocRib::skipping_to(LogIndex(skipped as u64));
            let mut donors = [LocRib::default(), LocRib::default()];
            let go_on = |table: &mut LocRib, entries: usize| {
                follow(
                    table,
                    &log,
                    skipped.max(table.applied().0 as usize + entries),
                );
                let expected = &states[table.applied().0 as usize - 1];
                assert!(
                    !table.is_ready() || table.roas_and_costs().transaction_to(expected).is_empty()
                );
            };
            let mut left = Vec::from_iter(ShardId::all());
            while let Some(&shard) = left.last() {
                let donor = &mut donors[rng.random_range(0..2)];
                go_on(donor, rng.random_ratio(1, 10).into());
                go_on(&mut joiner, rng.random_ratio(1, 20).into());
                let is_taken = joiner.merge_shard(shard, &donor.write_shard(shard));
                refusals += usize::from(left.pop_if(|_| is_taken.unwrap()).is_none());
            }
            joiner.mark_complete();
            (0..log.len()).for_each(|it| go_on(&mut joiner, it.min(1)));
            assert!(joiner.is_ready());
        }
        assert!(refusals > 0);
    }
}
