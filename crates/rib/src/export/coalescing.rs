//! Keeping the ranges that a backlog itself makes within the peer's limit.
//!
//! Under churn each pull gives its part of the backlog a view of its own, so a slow peer would gain a range with every
//! offer. The youngest ranges have missed few changes. Sending those early gives a run of neighbours one view.

use std::ops::Range;

use super::{
    adj_rib_out::View,
    pull::{Lane, Pull},
    steps::Work,
};
use crate::Span;

/// Coalescing takes about half as much as a step of the backlog, at 64 bytes for each scattered change.
const STEP_BYTES_PER_CHANGE: usize = 128;
/// It has no more than one in so many of a step's changes, as no other peer shares that encoding.
const STEP_SHARE: usize = 8;

impl Pull<'_> {
    /// Joins the longest run of ranges that have missed few changes together, if the lane is near its limit.
    /// Only ranges at the present view or at one of the `backlog` are touched.
    pub(super) fn coalesce(&mut self, lane: &mut Lane<'_>, backlog: &[View]) {
        // The last quarter is left for changes that overtake.
        if lane.adj_rib_out.ranges.len() <= self.limits.most_ranges / 4 * 3
            || backlog.is_empty()
            || !self.steps.may_spend(Work::Bulk)
        {
            return;
        }
        let most = (self.pace.step_bytes / STEP_BYTES_PER_CHANGE)
            .min(self.limits.step_changes / STEP_SHARE);
        let mut backlog = backlog.to_vec();
        backlog.sort_unstable();
        let ranges = Vec::from_iter(lane.adj_rib_out.ranges.within(Span::ALL));
        let missed = Vec::from_iter(ranges.iter().map(|&(span, view)| match view {
            _ if view == lane.now => 0,
            // A step has a cost even if it finds no change.
            _ if lane.has_present_rules(view) && backlog.binary_search(&view).is_ok() => {
                1 + lane.source.changes_in(span, view.index)
            }
            _ => most + 1,
        }));
        let run = longest_run(&missed, most);
        if run.len() < 2 {
            return;
        }
        for &(span, view) in &ranges[run] {
            if view != lane.now && self.steps.may_spend(Work::Bulk) {
                let past = self.past(lane, view);
                self.advance_as(Work::Bulk, lane, &past, span);
            }
        }
    }
}

/// The most neighbours whose `costs` come to no more than `most`.
fn longest_run(costs: &[usize], most: usize) -> Range<usize> {
    let (mut longest, mut start, mut sum) = (0..0, 0, 0);
    for (last, cost) in costs.iter().enumerate() {
        sum += cost;
        while sum > most {
            (sum, start) = (sum - costs[start], start + 1);
        }
        if last + 1 - start > longest.len() {
            longest = start..last + 1;
        }
    }
    longest
}
