//! The routes that wait to be decided, each listed once, the oldest change first.
//!
//! Those that wait for a *withdraw barrier* have a list of their own. A barrier asks every node for
//! all the input that it has acknowledged, and `confirmation` says what follows from that (I8).
//!
//! Where routes [can move](TableFormat::can_move), a barrier finishes only when the routes that it
//! brought have had their turn. Otherwise a withdrawal would overtake the route that replaces it.
//!
//! The lists hold only keys, and the shards hold the state. So a key that is left over from a shard
//! that has since been released or reset does no harm.

use std::{
    collections::{BTreeSet, VecDeque},
    net::IpAddr,
};

use crate::{
    family::TableFormat,
    limits::{MOST_FALLBACKS, SLICE, SMALL_DECISION_BYTES},
};

/// Barriers are numbered from one, in the order in which they begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BarrierId(pub(super) u64);

#[derive(Clone, Default)]
pub(super) struct DirtyQueue<F: TableFormat> {
    pub(super) changed: VecDeque<F::Key>,
    /// How many have ever been taken from that list.
    pub(super) turns: u64,
    /// Whether the input that is being taken in is part of a flood.
    pub(super) is_fed_a_flood: bool,
    /// The last barrier that is to prove the routes which wait for a round or a sweep.
    demanded: BarrierId,
    /// Each with the barrier that it waits for, in order.
    waiting: VecDeque<(BarrierId, F::Key)>,
    begun: BarrierId,
    /// Barriers that all nodes have answered, each with the count of turns at which it finishes.
    answered: VecDeque<(u64, BarrierId)>,
    finished: BarrierId,
    /// The barriers that had finished at the last but one call of `cool`, and at the last.
    cooled: [BarrierId; 2],
    /// The last barrier that a route waits for which has missed too many.
    starved: BarrierId,
    /// So many more than the least are not too many.
    patience: u8,
    /// What distance adds to that, and to [`MOST_FALLBACKS`].
    more_patience: u8,
    more_fallbacks: u8,
    /// Changes of routes that had not changed for a moment.
    pub(super) rested_changes: u64,
    /// The peers that have lately changed a route which had missed a barrier.
    pub(super) flappers: BTreeSet<IpAddr>,
    /// Lets a short history reach [`MOST_FALLBACKS`].
    #[cfg(test)]
    pub(super) fewer_fallbacks: u8,
}

impl<F: TableFormat> DirtyQueue<F> {
    /// Gives back the memory that a flood has left, and returns what it then takes.
    pub(super) fn trim(&mut self) -> usize {
        fn trim<T>(queue: &mut VecDeque<T>) -> usize {
            if queue.is_empty() {
                queue.shrink_to(SLICE);
            }
            queue.capacity() * size_of::<T>()
        }
        trim(&mut self.changed) + trim(&mut self.waiting)
    }

    /// How many routes wait, for their turn or for a barrier.
    pub(super) fn len(&self) -> usize {
        self.changed.len() + self.waiting.len()
    }

    pub(super) fn set_patience(&mut self, barriers: u8, stretch: u8) {
        self.patience = barriers;
        self.more_patience = barriers.saturating_mul(stretch) - barriers;
        self.more_fallbacks = MOST_FALLBACKS * (stretch - 1);
    }

    /// All peers wait for a route that `is_parked`, so distance gives it no more time.
    #[inline]
    pub(super) fn patience(&self, is_parked: bool) -> u8 {
        self.patience + self.more_patience * u8::from(!is_parked)
    }

    /// A route with so many fallbacks waits for a barrier before its next decision, if that has so many bytes.
    #[inline]
    pub(super) fn most_fallbacks(&self, decision_bytes: usize) -> u8 {
        let most =
            MOST_FALLBACKS + self.more_fallbacks * u8::from(decision_bytes <= SMALL_DECISION_BYTES);
        #[cfg(test)]
        let most = most - self.fewer_fallbacks;
        most
    }

    /// The first barrier that covers a change made now.
    #[inline]
    pub(super) fn next_barrier(&self) -> BarrierId {
        BarrierId(self.begun.0 + 1)
    }

    pub(super) fn begin_barrier(&mut self) {
        self.begun = self.next_barrier();
    }

    pub(super) fn finish_barrier(&mut self) {
        let keeps_order = (self.waiting.front()).is_some_and(|(_, key)| F::can_move(key));
        let ahead = if keeps_order { self.changed.len() } else { 0 };
        (self.answered).push_back((self.turns + ahead as u64, self.begun));
        self.count_turns(0);
    }

    /// So many more routes have been taken from `changed`, and decided.
    pub(super) fn count_turns(&mut self, turns: u64) {
        self.turns += turns;
        while let Some((_, barrier)) = self.answered.pop_front_if(|it| it.0 <= self.turns) {
            self.finished = barrier;
        }
    }

    /// Whether that barrier needs nothing more from other nodes.
    pub(super) fn is_answered(&self, barrier: BarrierId) -> bool {
        barrier <= self.answered.back().map_or(self.finished, |it| it.1)
    }

    #[inline]
    pub(super) fn is_finished(&self, barrier: BarrierId) -> bool {
        barrier <= self.finished
    }

    /// Whether it had not finished at the last but one call of `cool`.
    #[inline]
    pub(super) fn is_recent(&self, barrier: BarrierId) -> bool {
        barrier > self.cooled[0]
    }

    pub(super) fn cool(&mut self) {
        self.cooled = [self.cooled[1], self.finished];
        self.flappers.clear();
    }

    /// Lists a route for the next barrier, and returns that.
    pub(super) fn wait_for_barrier(&mut self, key: &F::Key, is_starved: bool) -> BarrierId {
        let barrier = self.next_barrier();
        self.waiting.push_back((barrier, key.clone()));
        if is_starved {
            self.starved = barrier;
        }
        barrier
    }

    /// Has the next barrier begin although no route is listed for it, and returns that.
    pub(super) fn demand_barrier(&mut self) -> BarrierId {
        self.demanded = self.next_barrier();
        self.demanded
    }

    pub(super) fn wants_barrier(&self) -> bool {
        !self.is_answered(self.demanded)
            || (self.waiting.back()).is_some_and(|&(barrier, _)| !self.is_answered(barrier))
    }

    /// Whether a route that has missed too many barriers may still be on the list.
    pub(super) fn has_starved(&self) -> bool {
        (self.waiting.front()).is_some_and(|&(barrier, _)| barrier <= self.starved)
    }

    /// Whether some route's barrier has finished.
    pub(super) fn has_waited(&self) -> bool {
        (self.waiting.front()).is_some_and(|&(barrier, _)| self.is_finished(barrier))
    }

    pub(super) fn pop_waited(&mut self) -> Option<(BarrierId, F::Key)> {
        self.has_waited().then(|| self.waiting.pop_front())?
    }

    /// The routes that [`DirtyQueue::pop_waited`] would give now.
    pub(super) fn waited(&self) -> impl Iterator<Item = &F::Key> {
        (self.waiting.iter()).map_while(|(barrier, key)| self.is_finished(*barrier).then_some(key))
    }
}
