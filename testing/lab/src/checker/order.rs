//! Checks that some legal run of a reflector explains what a client was told (P2, P4 and I8).
//!
//! A *cut* says how far the reflector has come in each lane of a prefix. It can only move forward.
//! For each client and prefix we keep the earliest cut that explains all that the client was told:
//! to announce a route, the reflector must have reached it in its lane and be past everything that
//! beats it in the others; to withdraw, it must be at a withdrawal in every lane. If there is no
//! such cut, or it holds a change that was not yet due, the reflector is at fault. Taking the earliest
//! cut never blames a legal run, however it merged or interleaved.
//!
//! Cuts are numbered and remember their last move, so a client that is told what the one before it
//! was told costs one comparison for each advertisement.
//!
//! Under ADD-PATH a path may be sent although another beats it, so it moves only its own lane.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use rayon::prelude::*;
use smallvec::SmallVec;

use super::decoded::DecodedUpdate;
use super::ledger::{History, Ledger, State};
use crate::reflector::View;
use crate::world::{NOTHING, PrefixId, Version, World};

/// A cut's number. That of a prefix's first cut is the prefix's own.
pub(super) type CutId = u32;
/// For each lane, an offset in the history's states.
type Offsets = SmallVec<[u32; 24]>;

const FIRST_CUT: Cut = Cut {
    last_told: NOTHING - 1,
    last_move: 0,
    earliest_us: 0,
};

/// How an advertisement cannot be explained.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Wrong {
    /// Its source had replaced it before something that the client already knew.
    Backwards,
    /// It is not the best path at any point from here on.
    NeverBest,
    Gap,
    Early,
    Duplicate,
}

#[derive(Clone, Copy)]
struct Cut {
    last_told: Version,
    last_move: CutId,
    /// When the latest change that this move needs was due.
    earliest_us: u64,
}

/// Where a cut that is not a first cut lies, and which route it explains.
struct Position {
    prefix: PrefixId,
    told: Version,
    /// Where its offsets begin in [`Cuts::offsets`].
    first: u32,
}

/// The last move that was worked out. The other prefixes of its run mostly make the same next.
#[derive(Clone, Copy)]
struct Move {
    /// The run, the offsets that it began at, and what the client was told.
    cause: (usize, Option<u32>, Version),
    first: u32,
    hash: u64,
    earliest_us: u64,
}

/// The cuts that one thread has come across.
pub(super) struct Cuts<'a> {
    world: &'a World,
    ledger: &'a Ledger,
    cuts: Vec<Cut>,
    positions: Vec<Position>,
    known: HashTable<(u32, u64)>,
    offsets: Vec<u32>,
    last_move: Option<Move>,
    add_path: bool,
}

impl<'a> Cuts<'a> {
    pub(super) fn new(world: &'a World, ledger: &'a Ledger, add_path: bool) -> Self {
        let cuts = vec![FIRST_CUT; ledger.before.len()];
        Self {
            world,
            ledger,
            cuts,
            positions: Vec::new(),
            known: HashTable::new(),
            offsets: Vec::new(),
            last_move: None,
            add_path,
        }
    }

    /// Brings into the processor's cache the cuts that these UPDATEs will need. A replay would otherwise
    /// wait for memory at each in turn, and here the reads overlap.
    pub(super) fn fetch(
        &self,
        batch: &[(u64, &DecodedUpdate)],
        cut_of: impl Fn(PrefixId) -> CutId,
    ) {
        let mut all = Vec::with_capacity(4 * batch.len());
        for (_, update) in batch {
            // An UPDATE's prefixes are mostly neighbours, and four cuts share a cache line.
            all.extend(update.prefixes().chunks(4).map(|four| four[0]));
        }
        all.iter_mut().for_each(|it| *it = cut_of(*it));
        let told = all.iter().map(|&cut| self.cuts[cut as usize].last_told);
        std::hint::black_box(told.fold(0, u32::wrapping_add));
    }

    /// Moves on from a cut so as to explain that a client was `told` a route, or nothing.
    #[inline]
    pub(super) fn explain(
        &mut self,
        prefix: PrefixId,
        from: CutId,
        told: Version,
        at_us: u64,
    ) -> Result<CutId, Wrong> {
        if self.cuts[from as usize].last_told != told {
            self.cuts[from as usize] = self.search(prefix, from, told)?;
        }
        let Cut {
            last_move,
            earliest_us,
            ..
        } = self.cuts[from as usize];
        if earliest_us > at_us {
            Err(Wrong::Early)
        } else {
            Ok(last_move)
        }
    }

    fn first_offset(&self, cut: CutId) -> Option<u32> {
        let index = (cut as usize).checked_sub(self.ledger.before.len())?;
        Some(self.positions[index].first)
    }

    fn stored(&self, history: &History, first: u32) -> &[u32] {
        &self.offsets[first as usize..][..history.lanes.len()]
    }

    fn offsets(&self, history: &History, cut: CutId) -> Offsets {
        match self.first_offset(cut) {
            Some(first) => self.stored(history, first).into(),
            None => history.lanes.iter().map(|lane| lane.start).collect(),
        }
    }

    #[inline(never)]
    fn search(&mut self, prefix: PrefixId, from: CutId, told: Version) -> Result<Cut, Wrong> {
        let moved = |last_move, earliest_us| Cut {
            last_told: told,
            last_move,
            earliest_us,
        };
        let Some(history) = self.ledger.history(prefix) else {
            let [best, second] = self.ledger.two_before(prefix);
            return match told {
                _ if told == best.version => Ok(moved(from, 0)),
                NOTHING => Err(Wrong::Gap),
                _ if self.add_path && told == second.version => Ok(moved(from, 0)),
                _ => Err(Wrong::NeverBest),
            };
        };
        let cause = (self.ledger.run_of(prefix), self.first_offset(from), told);
        let stored_before = self.offsets.len();
        let mut step = match self.last_move.filter(|it| it.cause == cause) {
            Some(last) => last,
            None => {
                let mut offsets = self.offsets(history, from);
                match told {
                    NOTHING => reach_withdrawal(history, &mut offsets)?,
                    _ => self.reach_route(history, &mut offsets, told, !self.add_path)?,
                }
                self.offsets.extend(&offsets);
                Move {
                    cause,
                    first: stored_before as u32,
                    hash: FixedState::default().hash_one((told, &offsets)),
                    earliest_us: self.ledger.start_us + latest_due_us(history, &offsets),
                }
            }
        };
        let hash = FixedState::default().hash_one((prefix, step.hash));
        let same = |&(index, its_hash): &(u32, u64)| {
            let known = &self.positions[index as usize];
            (its_hash, known.prefix, known.told) == (hash, prefix, told)
                && self.stored(history, known.first) == self.stored(history, step.first)
        };
        let index = match self.known.find(hash, same) {
            Some(&(index, _)) => {
                self.offsets.truncate(stored_before);
                step.first = self.positions[index as usize].first;
                index
            }
            None => {
                let (index, first) = (self.positions.len() as u32, step.first);
                (self.known).insert_unique(hash, (index, hash), |&(_, hash)| hash);
                self.cuts.push(FIRST_CUT);
                self.positions.push(Position {
                    prefix,
                    told,
                    first,
                });
                index
            }
        };
        self.last_move = Some(step);
        Ok(moved(
            self.ledger.before.len() as CutId + index,
            step.earliest_us,
        ))
    }

    fn reach_route(
        &self,
        history: &History,
        offsets: &mut Offsets,
        told: Version,
        is_best: bool,
    ) -> Result<(), Wrong> {
        let path = self.world.path(told).ok_or(Wrong::NeverBest)?;
        let rank = self.ledger.rank(self.world, path).ok_or(Wrong::NeverBest)?;
        let own =
            |lane: &Range<u32>| history.states[lane.start as usize].path.source == path.source;
        let own = history.lanes.iter().position(own).ok_or(Wrong::NeverBest)?;
        for lane in (0..offsets.len()).filter(|&lane| is_best || lane == own) {
            let allows = |(_, state): &(u32, &State)| match lane == own {
                true => state.path.version == told,
                false => (self.ledger.rank(self.world, state.path))
                    .is_none_or(|other| !other.always_beats(&rank)),
            };
            let Some((offset, _)) = history.rest(lane, offsets[lane]).find(allows) else {
                let mut all = history.rest(lane, history.lanes[lane].start);
                return Err(match all.any(|state| allows(&state)) {
                    true => Wrong::Backwards,
                    false => Wrong::NeverBest,
                });
            };
            offsets[lane] = offset;
        }
        Ok(())
    }

    /// Whether a path that `view` hides may be best, which a peer sees as a withdrawal.
    pub(super) fn may_be_hidden(&self, prefix: PrefixId, cut: CutId, view: View) -> bool {
        let Some(history) = self.ledger.history(prefix) else {
            return false;
        };
        if view == View::LISTENER && !history.hides_from_listeners {
            return false;
        }
        let hidden = |state: &State| state.path.seen_by(view) != state.path.version;
        let offsets = self.offsets(history, cut);
        let mut ahead = (0..offsets.len()).flat_map(|lane| history.rest(lane, offsets[lane]));
        ahead.any(|(_, state)| {
            hidden(state)
                && (self.reach_route(history, &mut offsets.clone(), state.path.version, true))
                    .is_ok()
        })
    }

    /// Whether the decision may have left `held` and come back, with the step between merged away.
    pub(super) fn may_repeat(&self, prefix: PrefixId, cut: CutId, held: Version) -> bool {
        let (Some(history), Some(rank)) = (
            self.ledger.history(prefix),
            (self.world.path(held)).and_then(|it| self.ledger.rank(self.world, it)),
        ) else {
            return false;
        };
        let offsets = self.offsets(history, cut);
        let others = (0..offsets.len()).filter(|&lane| {
            history
                .rest(lane, offsets[lane])
                .all(|(_, s)| s.path.version != held)
        });
        let threatens = |(_, state): (u32, &State)| {
            (self.ledger.rank(self.world, state.path))
                .is_some_and(|other| !rank.always_beats(&other))
        };
        others
            .clone()
            .any(|lane| offsets[lane] + 1 < history.lanes[lane].end)
            && others
                .flat_map(|lane| history.rest(lane, offsets[lane]))
                .any(threatens)
    }
}

fn latest_due_us(history: &History, offsets: &Offsets) -> u64 {
    offsets
        .iter()
        .map(|&offset| history.states[offset as usize].due_us)
        .max()
        .unwrap_or(0)
}

fn reach_withdrawal(history: &History, offsets: &mut Offsets) -> Result<(), Wrong> {
    loop {
        // I8: what was acknowledged before one of the cut's changes was sent is in the cut too.
        let (sent_us, old) = (latest_due_us(history, offsets), offsets.clone());
        for (lane, offset) in offsets.iter_mut().enumerate() {
            let saved = history
                .rest(lane, *offset)
                .take_while(|(_, s)| s.due_us <= sent_us);
            let saved = saved.filter(|(_, state)| state.acked_us < sent_us).last();
            let mut rest = history.rest(lane, saved.map_or(*offset, |(offset, _)| offset));
            *offset = rest
                .find(|(_, state)| state.path.version == NOTHING)
                .ok_or(Wrong::Gap)?
                .0;
        }
        if *offsets == old {
            return Ok(());
        }
    }
}

/// Two routes of which each was advertised, to some client, by a reflector that had already passed
/// the other. No one order of decisions explains both clients.
pub(super) fn crossing(all: &[Cuts]) -> Option<(PrefixId, Version, Version)> {
    let ledger = all.first()?.ledger;
    let history = |prefix: PrefixId| ledger.history(prefix);
    let races = |history: &&History| history.lanes.iter().filter(|lane| lane.len() > 1).count() > 1;
    let mut positions = Vec::from_par_iter(all.par_iter().flat_map_iter(|cuts| {
        cuts.positions.iter().filter_map(|it| {
            let history = history(it.prefix).filter(races)?;
            (it.told != NOTHING).then(|| ((it.prefix, it.told), cuts.stored(history, it.first)))
        })
    }));
    positions.par_sort_unstable_by_key(|&(key, _)| key);

    positions
        .par_chunk_by(|(a, _), (b, _)| a.0 == b.0)
        .find_map_any(|of_prefix| {
            let prefix = of_prefix[0].0.0;
            let states = &history(prefix)?.states;
            // For each route: its lane, and the furthest that any client knew each lane to be.
            let mut routes = Vec::new();
            for of_route in of_prefix.chunk_by(|(a, _), (b, _)| a == b) {
                let ((_, told), first) = of_route[0];
                let lane = first
                    .iter()
                    .position(|&p| states[p as usize].path.version == told)?;
                let furthest = |lane| {
                    of_route
                        .iter()
                        .map(|(_, offsets)| offsets[lane])
                        .fold(0, u32::max)
                };
                routes.push((
                    told,
                    lane,
                    (0..first.len()).map(furthest).collect::<Offsets>(),
                ));
            }
            let mut pairs = (0..routes.len()).flat_map(|a| (0..a).map(move |b| (a, b)));
            pairs.find_map(|(a, b)| {
                let ((a, a_lane, a_far), (b, b_lane, b_far)) = (&routes[a], &routes[b]);
                let crossed = a_far[*b_lane] > b_far[*b_lane] && b_far[*a_lane] > a_far[*a_lane];
                crossed.then_some((prefix, *a, *b))
            })
        })
}
