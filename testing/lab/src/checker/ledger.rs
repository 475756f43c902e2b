//! The input of one phase, arranged by prefix.
//!
//! Each source's changes to a prefix form a *lane*. A reflector takes in each lane in order, but
//! may interleave the lanes as it likes, and may skip.

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use reference::Rank;
use smallvec::SmallVec;

use crate::reflector::View;
use crate::world::{Change, PRIMARY, Path, PrefixId, Table, World};

/// The input, and what the reference makes of it in one location.
pub(crate) struct Ledger {
    /// When the phase began, on the peers' clock.
    pub(crate) start_us: u64,
    /// The best path of each prefix, before and after the phase.
    pub(crate) before: Vec<Path>,
    pub(crate) after: Vec<Path>,
    /// By run.
    results: Vec<Results>,
    /// The cost of each source's next hops.
    costs: Vec<u32>,
    input: Arc<Runs>,
}

/// Neighbouring prefixes with the same input form a *run*, which is worked out once.
struct Runs {
    /// The first prefix of each, and its history if some source changed it.
    all: Vec<(PrefixId, Option<Box<History>>)>,
    of_prefix: Vec<u32>,
}

/// What a run begins with, and the changes of that if every change took effect at its due time.
struct Results {
    first: [Path; 2],
    decisions: SmallVec<[Decision; 1]>,
}

#[derive(Default)]
pub(super) struct History {
    /// Ranges of `states`. Each starts with the state before the phase.
    pub(super) lanes: SmallVec<[Range<u32>; 4]>,
    pub(super) states: Vec<State>,
    /// The changes in their order.
    steps: Vec<Step>,
    /// Whether one of the paths may not be advertised at all, which is rare.
    pub(super) hides_from_listeners: bool,
}

/// What one source says about one prefix, from some time on. Times count from the phase's start.
#[derive(Clone, Copy)]
pub(super) struct State {
    pub(super) path: Path,
    pub(super) due_us: u64,
    pub(super) acked_us: u64,
}

struct Step {
    path: Path,
    due_us: u64,
    timed: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Decision {
    pub(crate) due_us: u64,
    pub(crate) best: Path,
    /// The best of the rest, if any client takes two paths.
    pub(super) second: Path,
    pub(crate) timed: bool,
}

impl Ledger {
    /// That of the reflector's own location. `before` is the table that `changes` started from.
    pub(crate) fn new(world: &World, before: &Table, changes: &[Change], start_us: u64) -> Self {
        let input = Arc::new(Runs::new(world, before, changes));
        Self::of(world, before, input, (start_us, 0))
    }

    /// The same input, with routes ranked as they are from a location (RFC 9107 section 3.1).
    pub(crate) fn seen_from(&self, world: &World, before: &Table, location: usize) -> Self {
        Self::of(world, before, self.input.clone(), (self.start_us, location))
    }

    fn of(world: &World, before: &Table, input: Arc<Runs>, (start_us, at): (u64, usize)) -> Self {
        let mut ledger = Self {
            start_us,
            before: Vec::new(),
            after: Vec::new(),
            results: Vec::new(),
            costs: world.peers.iter().map(|it| it.cost_from(at)).collect(),
            input,
        };
        let takes_two = (world.peers.iter()).any(|it| it.add_path && it.location == at);
        let decide = |(prefix, history): &(PrefixId, Option<Box<History>>)| {
            let steps = history.as_ref().map_or(&[][..], |it| &it.steps);
            ledger.decide(world, paths_in(before, *prefix), steps, takes_two)
        };
        ledger.results = ledger.input.all.par_iter().map(decide).collect();
        let prefixes = (0..world.prefixes.len() as PrefixId).into_par_iter();
        let ends = |it| (ledger.two_before(it)[0], ledger.two_after(it)[0]);
        (ledger.before, ledger.after) = prefixes.map(ends).unzip();
        ledger
    }

    fn decide(&self, world: &World, paths: &[Path], steps: &[Step], takes_two: bool) -> Results {
        let ranked = |&path: &Path| Some((path, self.rank(world, path)?));
        let mut paths = SmallVec::<[_; 16]>::from_iter(paths.iter().filter_map(ranked));
        let choose = |paths: &[(Path, Rank)]| {
            let all = paths.iter().map(|(path, rank)| (*path, rank));
            let best = reference::best(all.clone());
            // No two sources share a next hop, so the best of the rest is second.
            let second = reference::best(all.filter(|it| takes_two && Some(it.0) != best));
            [best, second].map(|it| it.unwrap_or(Path::nothing(PRIMARY)))
        };
        let first = choose(&paths);
        let (mut decisions, mut last) = (SmallVec::new(), first);
        for together in steps.chunk_by(|a, b| a.due_us == b.due_us) {
            for step in together {
                paths.retain(|it| it.0.source != step.path.source);
                paths.extend(ranked(&step.path));
            }
            let now @ [best, second] = choose(&paths);
            if now != std::mem::replace(&mut last, now) {
                decisions.push(Decision {
                    due_us: together[0].due_us,
                    best,
                    second,
                    timed: together.iter().all(|step| step.timed),
                });
            }
        }
        Results { first, decisions }
    }

    /// A path's standing in this location.
    #[inline]
    pub(super) fn rank(&self, world: &World, path: Path) -> Option<Rank> {
        let mut rank = *world.rank(path.version)?;
        rank.after_med.igp_cost = self.costs[usize::from(path.source)];
        Some(rank)
    }

    #[inline]
    pub(super) fn run_of(&self, prefix: PrefixId) -> usize {
        self.input.of_prefix[prefix as usize] as usize
    }

    /// None if no source changed the prefix.
    #[inline]
    pub(super) fn history(&self, prefix: PrefixId) -> Option<&History> {
        self.input.all[self.run_of(prefix)].1.as_deref()
    }

    /// The best path and the second, before the phase.
    #[inline]
    pub(super) fn two_before(&self, prefix: PrefixId) -> [Path; 2] {
        self.results[self.run_of(prefix)].first
    }

    #[inline]
    pub(super) fn two_after(&self, prefix: PrefixId) -> [Path; 2] {
        let Results { first, decisions } = &self.results[self.run_of(prefix)];
        decisions.last().map_or(*first, |it| [it.best, it.second])
    }

    /// Every change of the chosen paths, by prefix and then in order.
    pub(crate) fn decisions(&self) -> impl Iterator<Item = (PrefixId, &[Decision])> {
        let of_run = |&run: &u32| &self.results[run as usize].decisions[..];
        let all = (0..).zip(self.input.of_prefix.iter().map(of_run));
        all.filter(|(_, decisions)| !decisions.is_empty())
    }
}

fn paths_in(table: &Table, prefix: PrefixId) -> &[Path] {
    table.get(prefix as usize).map_or(&[], |paths| paths)
}

impl Runs {
    fn new(world: &World, before: &Table, changes: &[Change]) -> Self {
        let mut touches = vec![SmallVec::<[u32; 4]>::new(); world.prefixes.len()];
        for (index, change) in (0..).zip(changes) {
            (change.prefixes.iter()).for_each(|&prefix| touches[prefix as usize].push(index));
        }
        let input = |prefix: PrefixId| (paths_in(before, prefix), &touches[prefix as usize]);
        let (mut firsts, mut of_prefix) = (Vec::new(), Vec::new());
        for prefix in 0..touches.len() as PrefixId {
            firsts.extend((prefix == 0 || input(prefix - 1) != input(prefix)).then_some(prefix));
            of_prefix.push(firsts.len() as u32 - 1);
        }
        let run = |prefix| {
            let (paths, touches) = input(prefix);
            let changes = touches.iter().map(|&index| &changes[index as usize]);
            (
                prefix,
                (!touches.is_empty()).then(|| History::new(paths, changes)),
            )
        };
        let all = firsts.into_par_iter().map(run).collect();
        Self { all, of_prefix }
    }
}

impl History {
    fn new<'a>(before: &[Path], changes: impl Iterator<Item = &'a Change>) -> Box<Self> {
        let settled = |path| State {
            path,
            due_us: 0,
            acked_us: 0,
        };
        let mut lanes: SmallVec<[SmallVec<[State; 2]>; 4]> = before
            .iter()
            .map(|&path| SmallVec::from_elem(settled(path), 1))
            .collect();
        let mut history = Box::new(Self::default());
        for change in changes {
            let Change {
                path,
                due_us,
                timed,
                ..
            } = *change;
            let known = lanes
                .iter()
                .position(|lane| lane[0].path.source == path.source);
            let lane = known.unwrap_or_else(|| {
                lanes.push(SmallVec::from_elem(settled(Path::nothing(path.source)), 1));
                lanes.len() - 1
            });
            if lanes[lane].last().is_some_and(|last| last.path != path) {
                lanes[lane].push(State {
                    path,
                    due_us,
                    acked_us: change.acked_us.unwrap_or(u64::MAX),
                });
            }
            history.steps.push(Step {
                path,
                due_us,
                timed,
            });
        }
        for lane in lanes {
            let start = history.states.len() as u32;
            history.states.extend(lane);
            history.lanes.push(start..history.states.len() as u32);
        }
        let hidden = |state: &State| state.path.seen_by(View::LISTENER) != state.path.version;
        history.hides_from_listeners = history.states.iter().any(hidden);
        history
    }

    /// The states of a lane from `from` on, with their offsets.
    pub(super) fn rest(&self, lane: usize, from: u32) -> impl Iterator<Item = (u32, &State)> {
        (from..).zip(&self.states[from as usize..self.lanes[lane].end as usize])
    }
}
