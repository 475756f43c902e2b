//! A stretch of a policy's terms that an AS path is known not to match.
//!
//! Such a term does nothing to a route with that path, whatever its prefix, peer and other
//! attributes are. So to skip it changes no verdict (I6).

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A run that has tried fewer expressions in a row has found nothing that is worth keeping.
pub(super) const LEAST_MISSES: usize = 64;

/// Each of these terms has an expression, which does not match. It holds for one policy and one path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Misses {
    start: u32,
    end: u32,
}

impl Misses {
    fn terms(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// The first term after them, if `number` is one of them.
    #[inline]
    pub(super) fn skip(self, number: usize) -> Option<usize> {
        self.terms().contains(&number).then_some(self.terms().end)
    }
}

/// Follows a run, and finds its longest stretch. Terms that the run leaves out must be misses.
#[derive(Default)]
pub(super) struct Streak {
    start: usize,
    tried: usize,
}

impl Streak {
    #[inline]
    pub(super) fn restart_at(&mut self, number: usize) {
        (self.start, self.tried) = (number, 0);
    }

    /// Takes note of a term that the run has tried.
    #[inline]
    pub(super) fn note(&mut self, number: usize, is_miss: bool, longest: &mut Misses) {
        if !is_miss {
            return self.restart_at(number + 1);
        }
        self.tried += 1;
        if self.tried >= LEAST_MISSES && number + 1 - self.start > longest.terms().len() {
            (longest.start, longest.end) = (self.start as u32, number as u32 + 1);
        }
    }
}
