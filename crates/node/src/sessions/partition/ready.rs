//! Ready lists: a step visits only the slots and sessions that something has happened to.
//!
//! Nobody has to remember to say so. Whatever is lent out for changing is ready from then on, until a
//! step finds it at rest.

use cluster::{SLOTS, SlotId};

/// Positions in a list, in rising order.
#[derive(Clone, Default)]
pub(super) struct Ready(Vec<u64>);

impl Ready {
    pub(super) fn insert(&mut self, at: usize) {
        if self.0.len() <= at / 64 {
            self.0.resize(at / 64 + 1, 0);
        }
        self.0[at / 64] |= 1 << (at % 64);
    }

    pub(super) fn remove(&mut self, at: usize) {
        if let Some(word) = self.0.get_mut(at / 64) {
            *word &= !(1 << (at % 64));
        }
    }

    /// Makes it all positions below `len`.
    pub(super) fn fill(&mut self, len: usize) {
        self.0.clear();
        self.0.resize(len / 64, u64::MAX);
        self.0.push((1 << (len % 64)) - 1);
    }

    pub(super) fn contains(&self, at: usize) -> bool {
        (self.0.get(at / 64)).is_some_and(|word| word >> (at % 64) & 1 == 1)
    }

    /// The first from `at` on.
    pub(super) fn next(&self, at: usize) -> Option<usize> {
        let first = self.0.get(at / 64)? & (u64::MAX << (at % 64));
        let words = std::iter::once(first).chain(self.0[at / 64 + 1..].iter().copied());
        let (word, number) = words.zip(at / 64..).find(|&(word, _)| word != 0)?;
        Some(number * 64 + word.trailing_zeros() as usize)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = usize> + Clone {
        std::iter::successors(self.next(0), |&at| self.next(at + 1))
    }

    /// The items at these positions.
    pub(super) fn pick<'a, T>(&'a self, list: &'a mut [T]) -> impl Iterator<Item = &'a mut T> {
        let (mut items, mut next) = (list.iter_mut(), 0);
        (self.iter()).map_while(move |at| items.nth(at - std::mem::replace(&mut next, at + 1)))
    }

    pub(super) fn retain(&mut self, mut stays: impl FnMut(usize) -> bool) {
        let mut from = 0;
        while let Some(at) = self.next(from) {
            if !stays(at) {
                self.remove(at);
            }
            from = at + 1;
        }
    }
}

/// Something for each of some slots.
pub(super) struct BySlot<T> {
    all: Vec<Option<Box<T>>>,
    ready: Ready,
}

impl<T> Default for BySlot<T> {
    fn default() -> Self {
        BySlot {
            all: (0..SLOTS).map(|_| None).collect(),
            ready: Ready::default(),
        }
    }
}

impl<T> BySlot<T> {
    pub(super) fn get(&self, slot: SlotId) -> Option<&T> {
        self.all.get(usize::from(slot.0))?.as_deref()
    }

    pub(super) fn get_mut(&mut self, slot: SlotId) -> Option<&mut T> {
        let item = self.all.get_mut(usize::from(slot.0))?.as_deref_mut()?;
        self.ready.insert(slot.0.into());
        Some(item)
    }

    pub(super) fn insert(&mut self, slot: SlotId, item: T) {
        self.all[usize::from(slot.0)] = Some(Box::new(item));
        self.ready.insert(slot.0.into());
    }

    pub(super) fn remove(&mut self, slot: SlotId) -> Option<T> {
        self.ready.remove(slot.0.into());
        self.all[usize::from(slot.0)].take().map(|item| *item)
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = SlotId> {
        (0..SLOTS as u16)
            .map(SlotId)
            .filter(|&slot| self.get(slot).is_some())
    }

    pub(super) fn values(&self) -> impl Iterator<Item = &T> {
        self.all.iter().flat_map(Option::as_deref)
    }

    pub(super) fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        (0..SLOTS)
            .filter(|&at| self.all[at].is_some())
            .for_each(|at| self.ready.insert(at));
        self.ready_mut()
    }

    /// The first ready slot from `slot` on.
    pub(super) fn next_ready(&self, slot: SlotId) -> Option<SlotId> {
        self.ready.next(slot.0.into()).map(|at| SlotId(at as u16))
    }

    pub(super) fn ready(&self) -> impl Iterator<Item = &T> {
        self.ready.iter().flat_map(|at| self.all[at].as_deref())
    }

    pub(super) fn ready_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.ready
            .pick(&mut self.all)
            .flat_map(Option::as_deref_mut)
    }

    /// Visits those that are ready. They stay so unless they are found at rest.
    pub(super) fn visit(&mut self, mut is_at_rest: impl FnMut(SlotId, &mut T) -> bool) {
        let all = &mut self.all;
        (self.ready).retain(|at| {
            all[at]
                .as_deref_mut()
                .is_some_and(|it| !is_at_rest(SlotId(at as u16), it))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_lent_out_is_visited_until_it_is_at_rest() {
        let mut slots = BySlot::default();
        [0, 63, 64, 130, 250]
            .into_iter()
            .for_each(|it| slots.insert(SlotId(it), it));
        slots.visit(|_, it| *it != 64);
        slots.get(SlotId(0));
        slots.get_mut(SlotId(250));
        slots.get_mut(SlotId(7));
        assert_eq!(Vec::from_iter(slots.ready_mut().map(|it| *it)), [64, 250]);
        assert_eq!(slots.next_ready(SlotId(65)), Some(SlotId(250)));
        assert_eq!(slots.values_mut().count(), 5);
    }
}
