//! One step, encoded once for all the peers of an update group that have a filter (RFC 4684).
//!
//! A filter sees of a path only its *set* of targets. The rows whose paths have the same sets are a *class*, and nearly all
//! have one set. A class is encoded once for each choice of its sets that a filter can pass, by the ordinary encoder. An index
//! leads from each target to its classes, so a peer pays for what it takes, and not for the other VPNs.

use std::{net::IpAddr, ops::Range};

use foldhash::fast::FixedState;
use guard::Quarantine;
use hashbrown::HashMap;
use smallvec::SmallVec;

use super::{
    chunk::{ChunkMeter, Slice},
    encoder::{Encoder, Stop, Terms},
    parcel::{MOST_PINNED_PER_BYTE, Part},
    rows::{Cost, Row, Rows},
};
use crate::{TargetFilter, family::TableFormat, secret::SecretHash, target_filter::targets_of};

/// A class with more sets is encoded only for the filters that pass them all.
const MOST_SETS: usize = 3;
/// A shorter part is copied for each peer, which costs less than a chunk of its own on the links and in TCP.
const SHARED_BYTES: usize = if cfg!(test) { 150 } else { 1024 };

/// The numbers of some sets, rising.
type Sets = SmallVec<[u32; 4]>;

#[derive(Default)]
pub(super) struct ByTarget {
    /// By target: a class, and which of its sets has that target.
    index: Vec<(u64, (u32, u32))>,
    classes: Vec<Class>,
    /// Each with a bit for each set of its class that its readers do not pass.
    parts: Vec<(u8, Part)>,
    /// The targets of some old value are lost, so no peer can tell whether it needs a message.
    has_shed_row: bool,
}

struct Class {
    sets: usize,
    /// It is encoded for the peers that pass only some of its sets too.
    is_divisible: bool,
    /// Those that are empty are left out.
    parts: Range<usize>,
}

impl ByTarget {
    /// If the step `is_first`, a route that may have to wait for its proof (`retarget`) is left to each peer.
    pub(super) fn encode<'a, F: TableFormat>(
        (terms, is_first): (Terms<'a>, bool),
        quarantine: &'a Quarantine,
        rows: &Rows<'a, F>,
        numbers: Range<usize>,
    ) -> (Cost, Result<ByTarget, Stop>) {
        let (mut sorter, mut all) = (Sorter::default(), ByTarget::default());
        all.has_shed_row = rows.rows[numbers.clone()].iter().any(|it| it.old.is_none());
        for (done, number) in numbers.enumerate().take_while(|_| !all.has_shed_row) {
            if sorter.cost.exceeds(terms.most) {
                return (sorter.cost, Err(Stop::Full(done)));
            }
            sorter.add(rows, &rows.rows[number], number);
        }
        let (mut cost, mut done) = (sorter.cost, 0);
        for (sets, numbers) in &sorter.classes {
            let sets =
                SmallVec::<[_; 4]>::from_iter(sets.iter().map(|&it| &*sorter.sets[it as usize]));
            let has_fallback = |&number: &usize| rows.rows[number].new.len() > 1;
            let is_divisible = (2..=MOST_SETS).contains(&sets.len())
                && !(is_first && numbers.iter().any(has_fallback));
            let first = all.parts.len();
            for refused in 0..if is_divisible {
                (1 << sets.len()) - 1
            } else {
                1
            } {
                let filter = (refused != 0).then(|| all_but(&sets, refused));
                let after = filter.as_ref().map(|it| terms.after.filtered(it));
                let before = filter
                    .as_ref()
                    .and_then(|it| Some(terms.before?.filtered(it)));
                let terms = Terms {
                    before: before.as_ref().or(terms.before),
                    after: after.as_ref().unwrap_or(terms.after),
                    most: terms.most.less(cost),
                    ..terms
                };
                let (spent, part) =
                    Encoder::encode(terms, quarantine, rows, numbers.iter().copied());
                cost += spent;
                match part {
                    Ok(_) if spent.exceeds(terms.most) => return (cost, Err(Stop::Full(done))),
                    Ok(part) if part.chunk.bytes().is_empty() => {}
                    Ok(part) => all.parts.push((refused, part)),
                    Err(Stop::Full(more)) => return (cost, Err(Stop::Full(done + more))),
                    Err(stop) => return (cost, Err(stop)),
                }
            }
            done += numbers.len();
            all.add_class(&sets, is_divisible, first);
        }
        all.index.sort_unstable();
        (cost, Ok(all))
    }

    fn add_class(&mut self, sets: &[&[u64]], is_divisible: bool, first_part: usize) {
        let (class, parts) = (self.classes.len() as u32, first_part..self.parts.len());
        if parts.is_empty() && (is_divisible || sets.len() == 1) {
            return;
        }
        for (set, targets) in (0..).zip(sets) {
            (self.index).extend(targets.iter().map(|&it| (it, (class, set))));
        }
        self.classes.push(Class {
            sets: sets.len(),
            is_divisible,
            parts,
        });
    }

    /// Has the chunks counted that sessions may keep. Returns how many routes no UPDATE can carry.
    pub(super) fn meter(&mut self, meter: &ChunkMeter) -> usize {
        for (_, part) in &mut self.parts {
            if part.chunk.bytes().len() >= SHARED_BYTES {
                part.chunk = meter.chunk(part.chunk.bytes().clone());
            }
        }
        (self.parts.iter().filter(|it| it.0 == 0))
            .map(|it| it.1.unsendable)
            .sum()
    }

    /// The parts for a peer with this filter. None if the step has to be encoded for that peer alone.
    pub(super) fn parts_for(&self, filter: &TargetFilter) -> Option<SmallVec<[&Part; 32]>> {
        let mut passed = SmallVec::<[_; 64]>::from_iter(filter.select(&self.index).copied());
        passed.sort_unstable();
        passed.dedup();
        let mut parts = SmallVec::new();
        for sets in passed.chunk_by(|a, b| a.0 == b.0) {
            let class = &self.classes[sets[0].0 as usize];
            let refused = match sets.len() == class.sets {
                true => 0,
                false if !class.is_divisible => return None,
                false => (sets.iter()).fold((1 << class.sets) - 1, |all, it| all & !(1 << it.1)),
            };
            let mut choices = self.parts[class.parts.clone()].iter();
            parts.extend(choices.find(|it| it.0 == refused).map(|it| &it.1));
        }
        (!self.has_shed_row).then_some(parts)
    }

    /// About how much memory it takes.
    pub(super) fn bytes(&self) -> usize {
        let parts: usize = self.parts.iter().map(|it| it.1.bytes()).sum();
        parts + size_of_val(&*self.index) + size_of_val(&*self.classes)
    }
}

/// Appends what `peer` is to be sent of some parts, and returns its length. No withdrawal precedes an announcement (I8).
pub(super) fn cut_for(
    parts: &[&Part],
    peer: IpAddr,
    meter: &ChunkMeter,
    out: &mut Vec<Slice>,
) -> usize {
    let (mut taken, mut copied) = (0, 0);
    let are_shared = SmallVec::<[bool; 32]>::from_iter(parts.iter().map(|part| {
        let mut len = 0;
        for withdraws in [false, true] {
            part.for_each_range(peer, withdraws, |range| len += range.len());
        }
        let is_shared =
            len >= SHARED_BYTES && len * MOST_PINNED_PER_BYTE >= part.chunk.bytes().len();
        taken += len;
        copied += if is_shared { 0 } else { len };
        is_shared
    }));
    let (mut copy, mut middle) = (Vec::with_capacity(copied), 0);
    for withdraws in [false, true] {
        middle = out.len();
        for (part, &is_shared) in parts.iter().zip(&are_shared) {
            part.for_each_range(peer, withdraws, |Range { start, end }| match is_shared {
                true => {
                    let chunk = part.chunk.clone();
                    out.push(Slice { chunk, start, end });
                }
                false => copy.extend_from_slice(&part.chunk.bytes()[start as usize..end as usize]),
            });
        }
    }
    if !copy.is_empty() {
        out.insert(middle, meter.chunk(copy.into()).into());
    }
    taken
}

/// The widest filter that passes none of the sets whose bits are given.
fn all_but(sets: &[&[u64]], refused: u8) -> TargetFilter {
    let sets = (0..sets.len())
        .filter(|n| refused >> n & 1 == 1)
        .map(|n| sets[n]);
    let refused = TargetFilter::from_iter(sets.flatten().map(|&it| it..=it).chain([0..=0]));
    refused.toggled(&TargetFilter::everything())
}

/// Puts rows into classes, in the order in which those first occur.
#[derive(Default)]
struct Sorter {
    sets: Vec<SmallVec<[u64; 3]>>,
    set_numbers: HashMap<SmallVec<[u64; 3]>, u32, SecretHash>,
    of_decisions: HashMap<u32, Sets, FixedState>,
    /// Each with the numbers of its rows.
    classes: Vec<(Sets, SmallVec<[usize; 4]>)>,
    class_numbers: HashMap<Sets, usize, SecretHash>,
    last_class: usize,
    cost: Cost,
}

impl Sorter {
    fn add<F: TableFormat>(&mut self, rows: &Rows<'_, F>, row: &Row<F>, number: usize) {
        guard::progress();
        let mut sets = Sets::new();
        for level in rows.all_levels(row) {
            let number_of = |path: crate::Path<'_>| {
                self.cost.read += path.attrs.len();
                let targets = SmallVec::from_iter(targets_of(path.attrs));
                *self.set_numbers.entry(targets).or_insert_with_key(|it| {
                    self.sets.push(it.clone());
                    self.sets.len() as u32 - 1
                })
            };
            let list = || level.choice.decision.paths().map(number_of).collect();
            sets.extend_from_slice(self.of_decisions.entry(level.id).or_insert_with(list));
        }
        sets.sort_unstable();
        sets.dedup();
        if self
            .classes
            .get(self.last_class)
            .is_none_or(|it| it.0 != sets)
        {
            self.last_class = *self.class_numbers.entry(sets).or_insert_with_key(|it| {
                self.classes.push((it.clone(), SmallVec::new()));
                self.classes.len() - 1
            });
        }
        self.classes[self.last_class].1.push(number);
    }
}
