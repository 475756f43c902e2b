//! The order in which a round decides the [`postponed`](super::postponed) routes.
//!
//! Routes that can share an UPDATE lie in the shards of many nodes, and must reach the log together. So all nodes
//! go through their routes by [`Bucket`], and tell each other how far they have come. A pass then also
//! touches only a few pages of the Loc-RIB.
//!
//! Buckets may be spread unevenly, or all be the same. Whatever they are, a step of progress releases
//! about its share of the routes, so credit can be counted in progress.

use crate::{family::TableFormat, loc_rib::Bucket};

/// The progress that covers all buckets.
const WHOLE: usize = 1 << u16::BITS;
/// A route waits for its bucket only while its node is no further behind than this. A node that is
/// further ahead is in another round.
pub(super) const SLACK: usize = WHOLE / 24;
/// So many routes of one large bucket may go ahead of their share.
const SPARE_ROUTES: usize = 1024;

/// A route with the top bits of its bucket.
pub(super) type Listed<F> = (u16, <F as bgp::Format>::Key);

#[inline]
pub(super) fn listed<F: TableFormat>(bucket: Bucket, key: &F::Key) -> Listed<F> {
    ((bucket.0 >> u16::BITS) as u16, key.clone())
}

#[derive(Clone, Default)]
pub(super) struct Round<F: TableFormat> {
    /// By the top byte of their buckets. Each part is sorted only when it is reached, which keeps steps short.
    parts: Vec<Vec<Listed<F>>>,
    /// So many parts have been sorted, and all but the last of those are empty.
    reached: usize,
    total: usize,
    left: usize,
    progress: usize,
    /// How many routes may go as soon as their buckets are reached.
    allowance: usize,
}

impl<F: TableFormat> Round<F> {
    /// Begins with these routes, and any that the last round has left.
    pub(super) fn begin(&mut self, routes: impl Iterator<Item = Listed<F>>) {
        self.parts.resize_with(1 << u8::BITS, Vec::new);
        routes.for_each(|it| self.parts[usize::from(it.0 >> u8::BITS)].push(it));
        self.total = self.parts.iter().map(Vec::len).sum();
        (self.left, self.reached, self.progress, self.allowance) = (self.total, 0, 0, 0);
    }

    pub(super) fn total(&self) -> usize {
        self.total
    }

    pub(super) fn left(&self) -> usize {
        self.left
    }

    pub(super) fn is_over(&self) -> bool {
        self.left == 0
    }

    pub(super) fn progress(&self) -> usize {
        self.progress
    }

    /// Comes to a further `progress`, and gives `release` the routes that are due by then. Returns that step's share of all routes.
    pub(super) fn advance(&mut self, progress: usize, mut release: impl FnMut(F::Key)) -> usize {
        let (total, progress) = (self.total, progress.min(WHOLE + SLACK));
        let routes_by = |progress: usize| (total * progress).div_ceil(WHOLE);
        let share =
            routes_by(progress) - routes_by(std::mem::replace(&mut self.progress, progress));
        self.allowance = self.allowance.min(SPARE_ROUTES) + 2 * share;
        let most_left = total - routes_by(progress.saturating_sub(SLACK));
        while self.left > most_left || self.left > 0 && self.allowance > 0 {
            let is_late = self.left > most_left;
            let is_due = |it: &mut Listed<F>| is_late || usize::from(it.0) < progress;
            let Some((_, key)) = self.next_part().pop_if(is_due) else {
                break;
            };
            (self.left, self.allowance) = (self.left - 1, self.allowance.saturating_sub(1));
            release(key);
        }
        if self.is_over() {
            self.parts = Vec::new();
        }
        share
    }

    /// The first that is not empty, with its lowest bucket last.
    #[inline]
    fn next_part(&mut self) -> &mut Vec<Listed<F>> {
        while self.reached == 0 || self.parts[self.reached - 1].is_empty() {
            self.parts[self.reached].sort_unstable_by(|a, b| b.cmp(a));
            self.reached += 1;
        }
        &mut self.parts[self.reached - 1]
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        self.parts.iter().map(Vec::capacity).sum::<usize>() * size_of::<Listed<F>>()
    }
}

/// The progress that so many routes of a `total` stand for.
pub(super) fn progress_of(routes: usize, total: usize) -> usize {
    (routes.saturating_mul(WHOLE) / total.max(1)).min(WHOLE + SLACK)
}

#[cfg(test)]
mod tests {
    use bgp::Ipv4;

    use super::*;
    use crate::family::spread;

    const ROUTES: usize = 50_000;

    /// How many routes each step of 100 releases.
    fn steps(bucket_of: impl Fn(usize) -> u16) -> Vec<usize> {
        let mut round = Round::<Ipv4>::default();
        round.begin((0..ROUTES).map(|it| (bucket_of(it), Default::default())));
        Vec::from_iter(std::iter::from_fn(|| {
            let (mut count, to) = (0, round.progress() + progress_of(100, ROUTES));
            (!round.is_over()).then(|| round.advance(to, |_| count += 1))?;
            Some(count)
        }))
    }

    #[test]
    fn routes_go_when_their_bucket_is_reached() {
        let bucket_of = |route: usize| (spread(route as u64 / 8) >> 48) as u16;
        let mut due = vec![0; steps(bucket_of).len()];
        (0..ROUTES).for_each(|it| due[usize::from(bucket_of(it)) / progress_of(100, ROUTES)] += 1);
        assert_eq!(steps(bucket_of), due);
    }

    #[test]
    fn routes_of_one_bucket_keep_the_pace_too() {
        for bucket in [0, u16::MAX / 2, u16::MAX] {
            let steps = steps(|_| bucket);
            assert!(steps.iter().all(|&it| it <= SPARE_ROUTES + 200));
            assert!(steps.iter().filter(|&&it| it == 0).count() <= 21);
            assert_eq!(steps.iter().sum::<usize>(), ROUTES);
        }
    }
}
