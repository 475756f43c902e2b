//! The route targets that a peer has asked for (RFC 4684).

use std::{hash::BuildHasher, hash::Hash, hash::Hasher, ops::RangeInclusive, sync::Arc};

use bgp::AttrView;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{family::spread, secret::SecretHash};

/// A set of targets. Memberships that overlap or repeat leave no trace in it, and it is cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct TargetFilter(Arc<Set>);

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Set {
    fingerprint: u64,
    /// Rising. Each begins or ends a range, so a target is in the set if an odd number are not above it.
    edges: Box<[u64]>,
    summary: Summary,
}

/// A filter with fewer edges is quickly compared with any list, and needs no [`Summary`].
const LEAST_SUMMARISED_EDGES: usize = 16;
/// So one in about so many other targets passes a summary.
const BITS_PER_TARGET: usize = 16;
/// Testing so many items against a summary takes as long as stepping past one edge.
const ITEMS_PER_EDGE: usize = 4;

/// A bit for the hash of each target, or none if there are too few or too many. Their number is a power of two.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Summary(Box<[u64]>);

impl Summary {
    fn of(edges: &[u64]) -> Summary {
        let ranges = || edges.as_chunks().0.iter().map(|&[start, end]| start..end);
        let count = ranges().fold(0, |sum: u64, it| {
            sum.saturating_add(it.end.wrapping_sub(it.start))
        });
        // It then takes at most half as much as the edges do.
        if edges.len() < LEAST_SUMMARISED_EDGES
            || edges.len() % 2 == 1
            || count > edges.len() as u64
        {
            return Summary::default();
        }
        let words = (count as usize * BITS_PER_TARGET / 64).next_power_of_two();
        let mut summary = Summary(vec![0; words].into());
        for target in ranges().flatten() {
            let (word, bit) = summary.place(target);
            summary.0[word] |= bit;
        }
        summary
    }

    #[inline]
    fn place(&self, target: u64) -> (usize, u64) {
        let hash = (spread(target ^ target >> 32) >> 32) as usize;
        ((hash / 64) & (self.0.len() - 1), 1 << (hash % 64))
    }

    #[inline]
    fn may_have(&self, target: u64) -> bool {
        let (word, bit) = self.place(target);
        self.0[word] & bit != 0
    }
}

impl TargetFilter {
    /// That of a peer without memberships.
    pub fn nothing() -> TargetFilter {
        Vec::new().into()
    }

    /// That of the default target, which also passes routes that have no target.
    pub fn everything() -> TargetFilter {
        vec![0].into()
    }

    /// Whether no route passes.
    #[inline]
    pub fn is_nothing(&self) -> bool {
        self.0.edges.is_empty()
    }

    /// Whether every route does.
    #[inline]
    pub fn is_everything(&self) -> bool {
        *self.0.edges == [0]
    }

    /// Whether a path with this canonical attribute set does.
    #[inline]
    pub fn passes(&self, attrs: &[u8]) -> bool {
        self.is_everything() || targets_of(attrs).any(|it| self.has(it))
    }

    #[inline]
    pub(crate) fn has(&self, target: u64) -> bool {
        self.0.edges.partition_point(|&it| it <= target) % 2 == 1
    }

    /// The items of a sorted list whose targets it has. The shorter of the two decides what that costs.
    #[inline]
    pub(crate) fn select<'a, T>(
        &'a self,
        mut items: &'a [(u64, T)],
    ) -> impl Iterator<Item = &'a T> {
        let (mut edges, summary) = (&*self.0.edges, &self.0.summary);
        // Merging two lists of like length mispredicts a branch for nearly every item.
        let skims = !summary.0.is_empty() && items.len() <= ITEMS_PER_EDGE * edges.len();
        std::iter::from_fn(move || {
            loop {
                if skims {
                    items = &items[items.iter().position(|it| summary.may_have(it.0))?..];
                }
                let ((target, item), &start) = (items.first()?, edges.first()?);
                if *target < start {
                    items = &items[gallop(items, |it| it.0 < start)..];
                } else if edges.get(1).is_none_or(|end| target < end) {
                    items = &items[1..];
                    return Some(item);
                } else {
                    edges = &edges[gallop(edges, |it| it <= target) & !1..];
                }
            }
        })
    }

    /// The targets that just one of the two has. Doing that again undoes it.
    pub(crate) fn toggled(&self, other: &TargetFilter) -> TargetFilter {
        if self.is_nothing() {
            return other.clone();
        } else if self == other {
            return TargetFilter::nothing();
        }
        let (mut ours, mut theirs, mut edges) = (&*self.0.edges, &*other.0.edges, Vec::new());
        while let (Some(&a), Some(&b)) = (ours.first(), theirs.first()) {
            let common = ours.iter().zip(theirs).take_while(|(a, b)| a == b).count();
            edges.extend((a != b).then_some(a.min(b)));
            ours = &ours[common + usize::from(a < b)..];
            theirs = &theirs[common + usize::from(b < a)..];
        }
        edges.extend(ours.iter().chain(theirs));
        edges.into()
    }

    pub(crate) fn union(&self, other: &TargetFilter) -> TargetFilter {
        self.ranges().chain(other.ranges()).collect()
    }

    pub(crate) fn ranges(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        (self.0.edges.chunks(2)).map(|it| it[0]..=it.get(1).map_or(u64::MAX, |end| end - 1))
    }

    /// Names it in this process. No peer can make its own filter have the name of another's.
    #[inline]
    pub(crate) fn fingerprint(&self) -> u64 {
        self.0.fingerprint
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of_val(&*self.0.edges) + size_of_val(&*self.0.summary.0)
    }
}

/// Whether a peer's filter, if it has one, keeps a path of this family from it.
pub(crate) fn hides(filter: Option<&TargetFilter>, family: bgp::Family, attrs: &[u8]) -> bool {
    family.is_constrained() && filter.is_some_and(|it| !it.passes(attrs))
}

/// What memberships are matched against in a canonical attribute set.
#[inline]
pub(crate) fn targets_of(attrs: &[u8]) -> impl Iterator<Item = u64> {
    (AttrView::new(attrs).into_iter()).flat_map(|it| it.import_targets())
}

/// Like `partition_point`, for a point that is most likely near the start.
#[inline]
fn gallop<T>(all: &[T], is_before: impl Fn(&T) -> bool) -> usize {
    let mut end = 4;
    while end < all.len() && is_before(&all[end]) {
        end *= 4;
    }
    all[..end.min(all.len())].partition_point(is_before)
}

impl FromIterator<RangeInclusive<u64>> for TargetFilter {
    fn from_iter<I: IntoIterator<Item = RangeInclusive<u64>>>(ranges: I) -> TargetFilter {
        let mut ranges = Vec::from_iter(ranges.into_iter().map(RangeInclusive::into_inner));
        ranges.sort_unstable();
        ranges.dedup_by(|next, last| {
            let touches = next.0 <= last.1.saturating_add(1);
            last.1 = if touches { last.1.max(next.1) } else { last.1 };
            touches
        });
        let edges =
            (ranges.into_iter()).flat_map(|(first, last)| [Some(first), last.checked_add(1)]);
        Vec::from_iter(edges.flatten()).into()
    }
}

impl From<Vec<u64>> for TargetFilter {
    fn from(edges: Vec<u64>) -> TargetFilter {
        let mut hasher = SipHasher13::new_with_keys(SecretHash.hash_one(0), 0);
        edges.hash(&mut hasher);
        TargetFilter(Arc::new(Set {
            fingerprint: hasher.finish(),
            summary: Summary::of(&edges),
            edges: edges.into(),
        }))
    }
}

impl From<TargetFilter> for Vec<u64> {
    fn from(filter: TargetFilter) -> Vec<u64> {
        filter.0.edges.to_vec()
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    /// The lowest twenty targets, and the highest.
    fn target(n: u64) -> u64 {
        if n < 20 { n } else { u64::MAX - (39 - n) }
    }

    fn ranges() -> impl Strategy<Value = Vec<RangeInclusive<u64>>> {
        let range = |(first, len): (u64, u64)| target(first)..=target((first + len).min(39));
        vec((0..40_u64, 0..3_u64).prop_map(range), 0..12)
    }

    proptest! {
        #[test]
        fn a_summary_hides_no_target(targets in vec(0..600_u64, 20..100), mut some in vec(0..600_u64, 0..120)) {
            let filter = TargetFilter::from_iter(targets.iter().map(|&it| 2 * it..=2 * it + it % 2));
            prop_assert!(!filter.0.summary.0.is_empty());
            some.sort_unstable();
            let items = Vec::from_iter(some.iter().map(|&it| (it, it)));
            prop_assert!(filter.select(&items).eq(some.iter().filter(|&&it| filter.has(it))));
        }

        #[test]
        fn it_acts_like_a_plain_list_of_ranges(a in ranges(), b in ranges(), mut some in vec(0..40_u64, 0..60)) {
            let [ours, theirs] = [&a, &b].map(|it| TargetFilter::from_iter(it.clone()));
            for target in (0..40).map(target) {
                let [in_a, in_b] = [&a, &b].map(|all| all.iter().any(|it| it.contains(&target)));
                prop_assert_eq!(ours.has(target), in_a);
                prop_assert_eq!(ours.toggled(&theirs).has(target), in_a != in_b);
                prop_assert_eq!(ours.union(&theirs).has(target), in_a || in_b);
            }
            prop_assert_eq!(&ours.toggled(&theirs).toggled(&theirs), &ours);
            some.sort_unstable();
            let items = Vec::from_iter(some.iter().map(|&n| (target(n), n)));
            prop_assert!(ours.select(&items).eq(some.iter().filter(|&&n| ours.has(target(n)))));
        }
    }
}
