//! A set of a policy's terms, by their numbers.

use smallvec::{SmallVec, smallvec};

/// A bit for each term.
#[derive(Debug)]
pub(super) struct TermSet(SmallVec<[u64; 4]>);

impl Clone for TermSet {
    #[inline]
    fn clone(&self) -> Self {
        TermSet(SmallVec::from_slice(&self.0))
    }
}

impl TermSet {
    /// An empty one, with room for so many terms.
    pub(super) fn new(term_count: usize) -> TermSet {
        TermSet(smallvec![0; term_count.div_ceil(64)])
    }

    #[inline]
    pub(super) fn insert(&mut self, number: usize) {
        self.0[number / 64] |= 1 << (number % 64);
    }

    #[inline]
    pub(super) fn intersect(&mut self, other: &TermSet) {
        (self.0.iter_mut().zip(&other.0)).for_each(|(word, kept)| *word &= kept);
    }

    /// The first from `number` on.
    #[inline]
    pub(super) fn next(&self, number: usize) -> Option<usize> {
        let (first, later) = self.0.get(number / 64..)?.split_first()?;
        if let bits @ 1.. = first >> (number % 64) {
            return Some(number + bits.trailing_zeros() as usize);
        }
        let skipped = later.iter().position(|&word| word != 0)?;
        Some((number / 64 + 1 + skipped) * 64 + later[skipped].trailing_zeros() as usize)
    }

    pub(super) fn into_numbers(self) -> impl Iterator<Item = usize> {
        std::iter::successors(self.next(0), move |number| self.next(number + 1))
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}
