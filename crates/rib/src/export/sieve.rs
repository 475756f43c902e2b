//! Encoding one step for many update groups whose policies each pass few routes.
//!
//! Such a policy names the [marks](config::Mark) of which a route needs one. An index leads from each
//! mark to its groups. So a row is read once for all of them, and each encodes only those that it may pass.

use std::{ops::Range, sync::Arc};

use bgp::{Attributes, Family};
use config::{Destination, Mark};
use foldhash::fast::FixedState;
use guard::Quarantine;
use hashbrown::HashMap;
use smallvec::SmallVec;

use super::{
    encoder::{Encoder, Stop, Terms},
    rows::{Cost, ROW_BYTES, Row, Rows, Timer},
    shared_encoder::{self, MOST_SHARING_GROUPS, Parts},
    update_group::UpdateGroup,
};
use crate::{
    family::TableFormat,
    limits::{LEAST_SHARING_GROUPS, READ_BYTES, SHARED_CHUNK_BYTES},
};

/// The groups of a mark that has no more are looked up for each route.
const FEW_TAKERS: usize = 2;

#[derive(Default)]
pub(super) struct Sieve {
    /// Their fingerprints.
    groups: HashMap<Mark, SmallVec<[u64; 2]>, FixedState>,
    reads_keys: bool,
    /// How many groups it has in each family.
    counts: HashMap<Family, usize, FixedState>,
}

impl Sieve {
    /// Whether a group is one of several that it has.
    pub(super) fn has_many_like(&self, group: &UpdateGroup) -> bool {
        group.is_sifted() && self.counts.get(&group.family()) >= Some(&LEAST_SHARING_GROUPS)
    }

    pub(super) fn add(&mut self, group: &UpdateGroup) {
        *self.counts.entry(group.family()).or_default() += usize::from(group.is_sifted());
        for &mark in group.marks() {
            self.groups
                .entry(mark)
                .or_default()
                .push(group.fingerprint());
            self.reads_keys |= mark.is_of_destination();
        }
    }

    pub(super) fn remove(&mut self, group: &UpdateGroup) {
        *self.counts.entry(group.family()).or_default() -= usize::from(group.is_sifted());
        for &mark in group.marks() {
            self.groups
                .entry(mark)
                .and_replace_entry_with(|_, mut all| {
                    all.retain(|it| *it != group.fingerprint());
                    Some(all).filter(|it| !it.is_empty())
                });
        }
    }

    /// Encodes rows for some of its groups, each of which has also sent the old values.
    pub(super) fn encode<'a, F: TableFormat>(
        &self,
        (terms, groups): (Terms<'a>, &'a [Arc<UpdateGroup>]),
        quarantine: &'a Quarantine,
        rows: &Rows<'a, F>,
        numbers: Range<usize>,
    ) -> (Cost, Result<Parts, Stop>) {
        let (mut cost, mut parts, mut end) = (Cost::default(), Parts::new(), 0);
        let mut timer = Timer::new(terms.deadline);
        let passed = match self.sift(groups, quarantine, (rows, numbers), (&mut cost, &mut timer)) {
            Ok(passed) => passed,
            Err(stop) => return (cost, Err(stop)),
        };
        let classes = groups.chunk_by(|a, b| a.sharing_class() == b.sharing_class());
        for alike in classes.flat_map(|it| it.chunks(MOST_SHARING_GROUPS)) {
            let some = end..end + alike.len();
            end = some.end;
            let common = common_rows(&passed[some.clone()], rows.rows.len());
            for first in some.step_by(if common.is_some() { alike.len() } else { 1 }) {
                let (its_cost, encoded) = match &common {
                    Some(all) => shared_encoder::encode(
                        (terms, alike),
                        quarantine,
                        rows,
                        all.iter().copied(),
                    ),
                    None if passed[first].is_empty() => continue,
                    None => {
                        let (after, own) = (&*groups[first], passed[first].iter().copied());
                        let terms = Terms {
                            before: terms.before.and(Some(after)),
                            after,
                            ..terms
                        };
                        let (cost, part) = Encoder::encode(terms, quarantine, rows, own);
                        (cost, part.map(|it| vec![(0..1, it)]))
                    }
                };
                cost += its_cost;
                let shifted =
                    |(some, part): (Range<usize>, _)| (first + some.start..first + some.end, part);
                match encoded {
                    Err(stop) => return (cost, Err(stop)),
                    Ok(_) if cost.bytes() > SHARED_CHUNK_BYTES => {
                        return (cost, Err(Stop::Full(0)));
                    }
                    Ok(_) if timer.is_late(cost.read) => return (cost, Err(Stop::Late(0))),
                    Ok(more) => parts.extend(more.into_iter().map(shifted)),
                }
            }
        }
        (cost, Ok(parts))
    }

    /// The rows that each group may pass or have passed.
    fn sift<F: TableFormat>(
        &self,
        groups: &[Arc<UpdateGroup>],
        quarantine: &Quarantine,
        (rows, numbers): (&Rows<'_, F>, Range<usize>),
        (cost, timer): (&mut Cost, &mut Timer),
    ) -> Result<Vec<Vec<usize>>, Stop> {
        let places = (groups.iter().enumerate()).map(|(at, it)| (it.fingerprint(), at));
        let places = HashMap::<_, _, FixedState>::from_iter(places);
        let takers_of = |mark| {
            self.groups
                .get(&mark)
                .into_iter()
                .flatten()
                .filter_map(|it| places.get(it).copied())
        };
        let (mut passed, mut attrs) = (vec![Vec::new(); groups.len()], Attributes::default());
        let (mut takers, mut last) = (Vec::new(), None::<&Row<F>>);
        // One bit for each group. Many groups may have the same marks, and a route many of those.
        let words = groups.len().div_ceil(64);
        let mut popular = HashMap::<Mark, Vec<u64>, FixedState>::default();
        let mut is_taker = vec![0u64; words];
        for number in numbers {
            guard::progress();
            let row = &rows.rows[number];
            if last
                .replace(row)
                .is_none_or(|it| (&it.old, &it.new) != (&row.old, &row.new))
            {
                takers.clear();
                // The encoder must see what it cannot tell, and what has to wait.
                let mut is_for_all = row.old.is_none();
                for path in rows
                    .all_levels(row)
                    .flat_map(|it| it.choice.decision.paths())
                {
                    guard::progress();
                    cost.read += path.attrs.len();
                    is_for_all = is_for_all
                        || quarantine.holds_route(path.source, path.attrs)
                        || attrs.read(path.attrs).is_err();
                    Mark::each_of(&attrs, |mark| {
                        let known = self.groups.get(&mark).map_or(0, SmallVec::len);
                        cost.read += known.min(words);
                        let add = |set: &mut [u64]| {
                            takers_of(mark).for_each(|at| set[at / 64] |= 1 << (at % 64))
                        };
                        if known == 0 {
                            return;
                        } else if known <= FEW_TAKERS.max(words / 2) {
                            return add(&mut is_taker);
                        }
                        let set = popular.entry(mark).or_insert_with(|| {
                            cost.read += known * ROW_BYTES / 8;
                            let mut set = vec![0; words];
                            add(&mut set);
                            set
                        });
                        (is_taker.iter_mut().zip(set)).for_each(|(all, more)| *all |= *more);
                    });
                }
                for (word, bits) in is_taker.iter_mut().enumerate() {
                    while *bits != 0 {
                        takers.push(64 * word + bits.trailing_zeros() as usize);
                        *bits &= *bits - 1;
                    }
                }
                if is_for_all {
                    takers = Vec::from_iter(0..groups.len());
                }
            }
            let mark = self
                .reads_keys
                .then(|| Mark::of_destination(Destination::of::<F>(&row.key)));
            let by_key = mark.flatten().into_iter().flat_map(takers_of);
            let originators = 0..groups.len() * usize::from(F::is_default_route(&row.key));
            for at in takers.iter().copied().chain(by_key).chain(originators) {
                let own: &mut Vec<usize> = &mut passed[at];
                own.extend((own.last() != Some(&number)).then_some(number));
                cost.read += ROW_BYTES / 8;
            }
            if cost.read > READ_BYTES {
                return Err(Stop::Full(0));
            }
            if timer.is_late(cost.read) {
                return Err(Stop::Late(0));
            }
        }
        Ok(passed)
    }
}

/// All rows of some groups, if they have enough in common to share an encoder.
fn common_rows(passed: &[Vec<usize>], rows: usize) -> Option<Vec<usize>> {
    (passed.len() >= LEAST_SHARING_GROUPS).then_some(())?;
    let mut is_passed = vec![false; rows];
    passed.iter().flatten().for_each(|&it| is_passed[it] = true);
    let all = Vec::from_iter((0..rows).filter(|&it| is_passed[it]));
    let total: usize = passed.iter().map(Vec::len).sum();
    (total >= all.len() * LEAST_SHARING_GROUPS.max(passed.len() / 2)).then_some(all)
}
