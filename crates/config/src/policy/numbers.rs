//! Ranges of numbers, sets of AS numbers, and arithmetic on metrics.

use serde::Serialize;

/// It includes both ends, and is never empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) struct Range {
    low: u32,
    high: u32,
}

impl Range {
    pub(crate) fn new(low: u32, high: u32) -> Option<Range> {
        (low <= high).then_some(Range { low, high })
    }

    pub(crate) fn only(number: u32) -> Range {
        Range {
            low: number,
            high: number,
        }
    }

    /// `7` or `100-199`.
    pub(crate) fn dashed(text: &str) -> Option<Range> {
        let (low, high) = text.split_once('-').unwrap_or((text, text));
        Range::new(low.parse().ok()?, high.parse().ok()?)
    }

    /// `7`, or `ge` and `le` as in a prefix list.
    pub(crate) fn bounded(text: &str) -> Option<Range> {
        match text.split_whitespace().collect::<Vec<_>>()[..] {
            [only] => Range::dashed(only),
            ["ge", low] => Range::new(low.parse().ok()?, u32::MAX),
            ["le", high] => Range::new(0, high.parse().ok()?),
            ["ge", low, "le", high] => Range::new(low.parse().ok()?, high.parse().ok()?),
            _ => None,
        }
    }

    pub(crate) fn within(self, low: u32, high: u32) -> Option<Range> {
        Range::new(self.low.max(low), self.high.min(high))
    }

    pub(crate) fn single(self) -> Option<u32> {
        (self.low == self.high).then_some(self.low)
    }

    pub(super) fn members(self) -> impl Iterator<Item = u32> {
        self.low..=self.high
    }

    pub(crate) fn contains(self, number: u32) -> bool {
        self.low <= number && number <= self.high
    }
}

/// Ranges in order, which do not overlap.
#[derive(Debug, Serialize)]
pub(crate) struct AsSet(Vec<Range>);

impl AsSet {
    pub(crate) fn new(mut ranges: Vec<Range>) -> AsSet {
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let overlaps = next.low <= kept.high;
            if overlaps {
                kept.high = kept.high.max(next.high);
            }
            overlaps
        });
        AsSet(ranges)
    }

    pub(crate) fn bytes(&self) -> usize {
        size_of::<AsSet>() + self.0.capacity() * size_of::<Range>()
    }

    pub(super) fn members(&self) -> impl Iterator<Item = u32> {
        self.0.iter().flat_map(|it| it.members())
    }

    pub(crate) fn contains(&self, asn: u32) -> bool {
        let at = self.0.partition_point(|range| range.high < asn);
        self.0.get(at).is_some_and(|range| range.contains(asn))
    }
}

/// A change of MED or LOCAL_PREF. It stops at the ends of their range.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) enum Adjustment {
    Set(u32),
    Add(u32),
    Subtract(u32),
}

impl Adjustment {
    pub(crate) fn parse(text: &str) -> Option<Adjustment> {
        Some(match text.split_at_checked(1)? {
            ("+", amount) => Adjustment::Add(amount.parse().ok()?),
            ("-", amount) => Adjustment::Subtract(amount.parse().ok()?),
            _ => Adjustment::Set(text.parse().ok()?),
        })
    }

    pub(crate) fn of(self, before: u32) -> u32 {
        match self {
            Adjustment::Set(value) => value,
            Adjustment::Add(amount) => before.saturating_add(amount),
            Adjustment::Subtract(amount) => before.saturating_sub(amount),
        }
    }
}
