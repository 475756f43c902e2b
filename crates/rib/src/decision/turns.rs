//! The decision process for many locations at once.
//!
//! Only one step depends on the location. So the others are worked out once for all locations that have
//! picked the same paths so far, and each then only looks for the nearest of the paths that are still running.

use std::ops::Range;

use crate::{
    Step,
    best::{self, Contender},
};

/// Beyond so many, locations have little in common, and all is forgotten.
const MOST_TURNS: usize = 1 << 14;

/// The picking of one path, after certain others.
#[derive(Clone)]
struct Turn {
    /// Its place in the field, and the turn before.
    path: usize,
    before: usize,
    /// Once some location has come here: the distinct next hops so far.
    exits: Option<usize>,
    /// Once one has gone on: the turns that can follow, in the order of the steps after the IGP cost.
    next: Option<Range<usize>>,
}

/// The first turn picks nothing.
#[derive(Default)]
pub(super) struct Turns {
    all: Vec<Turn>,
    is_taken: Vec<bool>,
    running: Vec<Contender>,
    farther: Vec<Contender>,
    pub(super) effort: usize,
}

impl Turn {
    fn new(path: usize, before: usize) -> Turn {
        Turn {
            path,
            before,
            exits: None,
            next: None,
        }
    }
}

impl Turns {
    pub(super) fn clear(&mut self) {
        self.all.clear();
        self.all.push(Turn::new(0, 0));
    }

    pub(super) fn is_full(&self) -> bool {
        self.all.len() > MOST_TURNS
    }

    /// Picks paths until they have `depth` next hops, and returns the last turn. The `field` is in the order of
    /// merit, and `exits` are equal where its next hops are.
    #[inline]
    pub(super) fn take(
        &mut self,
        (field, exits): (&[Contender], &[usize]),
        depth: usize,
        cost: impl Fn(usize) -> u32,
    ) -> usize {
        let (mut last, mut count) = (0, 0);
        while count < depth {
            let next = self.all[last].next.clone();
            let next = next.unwrap_or_else(|| self.find_next(field, last));
            self.effort += 1 + next.len() / 16;
            let Some(nearest) = next.min_by_key(|&it| cost(self.all[it].path)) else {
                break;
            };
            count = self.all[nearest].exits.unwrap_or_else(|| {
                let exit = exits[self.all[nearest].path];
                count + usize::from(self.picked(last).all(|it| exits[it] != exit))
            });
            (self.all[nearest].exits, last) = (Some(count), nearest);
        }
        last
    }

    /// The places of the paths up to a turn, the last first.
    pub(super) fn picked(&self, turn: usize) -> impl Iterator<Item = usize> {
        let turns = std::iter::successors(Some(turn), |&it| Some(self.all[it].before));
        turns.take_while(|&it| it > 0).map(|it| self.all[it].path)
    }

    fn find_next(&mut self, field: &[Contender], turn: usize) -> Range<usize> {
        guard::progress();
        let mut is_taken = std::mem::take(&mut self.is_taken);
        is_taken.clear();
        is_taken.resize(field.len(), false);
        self.picked(turn).for_each(|it| is_taken[it] = true);
        let mut left = (field.iter().enumerate())
            .filter(|it| !is_taken[it.0])
            .peekable();
        let merit = left.peek().map(|it| it.1.merit);
        let leaders = left.take_while(|it| Some(it.1.merit) == merit);
        (self.running).extend(leaders.map(|(offset, &path)| Contender { offset, ..path }));
        self.is_taken = is_taken;
        self.effort += 2 + 2 * self.running.len();
        best::eliminate(&mut self.running, |path, step| {
            self.farther
                .extend((step >= Step::IgpCost).then_some(*path));
        });
        self.running.append(&mut self.farther);
        self.running.iter_mut().for_each(|it| it.ties.igp_cost = 0);
        self.running.sort_unstable_by_key(best::after_med);
        let next = self.all.len()..self.all.len() + self.running.len();
        (self.all).extend(self.running.drain(..).map(|it| Turn::new(it.offset, turn)));
        self.all[turn].next.insert(next).clone()
    }
}
