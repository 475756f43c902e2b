//! What new export rules change in a page, worked out once for all peers, whatever views they hold.
//!
//! A step from former rules renders every route twice, and is named by the peer's view. Peers that are
//! behind each have their own. But the step from the *present* table under the former rules is the same
//! for all. Where that has nothing to send, a peer needs only the routes that have changed since its view.
//! And where no route has changed since then, it is that peer's own step.

use std::slice;

use ids::LogIndex;

use super::{
    cache::{Takers, Verdict},
    pull::{Lane, Past, Pull},
    source::Scope,
    steps::Work,
};
use crate::{Position, Span};

/// Names the present in a step's `from`, so that the name does not change with the table.
pub(super) const PRESENT: LogIndex = LogIndex(u64::MAX);

impl Pull<'_> {
    /// Whether the rules of `past` and the present ones treat all routes alike from `start` on, and
    /// up to where that holds. None if it must wait.
    pub(super) fn compare_rules(
        &mut self,
        lane: &Lane<'_>,
        past: &Past,
        start: Position,
        work: Work,
    ) -> Option<(bool, Position)> {
        let (page, changed) = lane.source.page_at(start);
        let mut span = page;
        loop {
            let mut step = lane.step(
                past,
                (Scope::Whole, Takers::Unfiltered),
                slice::from_ref(&span),
                changed,
            );
            (step.name.from, step.name.skips) = (PRESENT, 0);
            // That the rules differ need not be found out again after each change: no answer rests on it.
            let known = self.steps.cache.get(&step.name, LogIndex(0));
            let known = known.filter(|it| !it.sends_nothing()).cloned();
            let verdict = match known.or_else(|| self.steps.cached(&step)) {
                None if self.steps.may_spend(work) => self.steps.encode(&step, work)?,
                cached => cached?,
            };
            match verdict {
                Verdict::Cut(at) if at <= start => span = Span::new(at, page.end),
                Verdict::Cut(at) => span.end = at,
                verdict => return Some((verdict.sends_nothing(), span.end)),
            }
        }
    }
}
