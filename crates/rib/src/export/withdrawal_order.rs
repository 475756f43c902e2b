//! A peer loses no VPN or EVPN route before it has all the routes that the table had when that one was withdrawn (I8).
//!
//! A prefix or MAC that moves between PEs changes its route distinguisher, so its two routes may lie anywhere in the table.
//! One step over the whole table keeps the order by itself, as its announcements come first. Any shorter step over a page
//! with withdrawals *defers* those. It goes to the peer's *target*, which is the present when the first such step is
//! taken. The withdrawals follow once every range has reached the target, so a peer keeps a route for two rounds at most.
//!
//! The target stands still meanwhile. Otherwise a route that moves twice in one round could be missed in all its places.
//!
//! Such steps are seldom shared, so the rule applies only while the peer may lack a replacement (`loc_rib::replacements`).
//!
//! A view has one set of rules and one filter, also for the routes whose withdrawals it defers. So a refresh sends those routes
//! again, and a new filter keeps the order only in the pages that it does not touch. A first table and new rules keep none.

use ids::LogIndex;
use smallvec::SmallVec;

use super::{
    cache::Verdict,
    holds::{Owed, View},
    pull::{Allowed, Lane, Past, Pull},
    source::{Extent, Scope},
    steps::Work,
};
use crate::{Position, Span};

/// How the first ranges of one view may move on.
enum Next {
    /// By an ordinary step, as none of their routes before this position has been withdrawn.
    Ordinary(Position),
    /// To the peer's target, or with None to a new one, deferring the withdrawals since the view.
    /// Those that the view itself has deferred are sent.
    Deferring(Extent, Option<LogIndex>),
    /// To the present, with the withdrawals that the view has deferred.
    Completing(Extent, Scope),
    /// Not until all other ranges have reached the target.
    Waiting,
}

impl Next {
    fn end(&self) -> Option<Position> {
        match self {
            Next::Ordinary(end) => Some(*end),
            Next::Deferring(extent, _) | Next::Completing(extent, _) => Some(extent.end),
            Next::Waiting => None,
        }
    }
}

impl Lane<'_> {
    /// Whether the peer may lack a route that replaces a withdrawn one.
    #[inline]
    fn may_lack_replacement(&self) -> bool {
        let replaced = self.source.last_replacement();
        replaced > LogIndex(0)
            && self.holds.skips == 0
            && replaced > self.holds.ranges.oldest()
            && !self.holds.ranges.views().any(|it| self.has_nothing_by(it))
    }

    /// Whether all ranges of a view may be sent their withdrawals up to an index, in one step with their announcements.
    pub(super) fn may_advance_together(&self, view: View, index: LogIndex) -> bool {
        let mut others = self.holds.ranges.views().filter(|&it| it != view);
        !self.may_lack_replacement()
            || others.all(|it| it.index >= index && !it.defers_withdrawals())
    }

    /// Whether some ranges have yet to reach the target. A refresh needs a target after its request, so it begins once they have.
    pub(super) fn is_in_mid_round(&self) -> bool {
        let oldest = self.holds.ranges.oldest();
        self.targets().any(|it| it > oldest)
    }

    /// The indexes at which ranges defer withdrawals, and to which others may follow them.
    fn targets(&self) -> impl Iterator<Item = LogIndex> {
        let views = self.holds.ranges.views();
        let usable = views
            .filter(|it| it.defers_withdrawals() && it.rules == self.now.rules && !it.is_stale);
        usable.map(|it| it.index)
    }

    #[inline]
    fn must_keep_order(&self, view: View) -> bool {
        // A further filter must not wait a whole round for the place of a former one.
        let may_change_filter = || !view.is_stale && !self.filters.are_all_taken();
        self.may_lack_replacement()
            && view.rules == self.now.rules
            && (view.filter == self.now.filter || may_change_filter())
    }

    /// For a view that must keep the order, or defers withdrawals already. `span` begins with one of its ranges.
    fn next_step(&self, past: &Past, span: Span, most_changes: usize) -> Next {
        let (source, view) = (self.source, past.view);
        let extent_of = |span, scope| source.extent(span, view.complete_at(), scope, most_changes);
        let unordered = |extent: Extent| match view.defers_withdrawals() {
            true => Next::Completing(extent, past.scope),
            false => Next::Ordinary(extent.end),
        };
        if view.is_stale && past.scope != Scope::Whole {
            // Its withdrawals would overtake a refresh, and their replacements with it.
            return Next::Waiting;
        }
        if !self.must_keep_order(view) {
            return unordered(extent_of(span, past.scope));
        }
        // Urgent routes lie in one home, and their withdrawals are meant to overtake (RFC 7432 section 8.2).
        if let Some(urgent) = span.within(Span::URGENT) {
            return unordered(extent_of(urgent, past.scope));
        }
        let scope = match view.is_stale {
            true => Scope::Whole,
            false => Scope::Changed,
        };
        let mut extent = extent_of(span, scope);
        if let Some(filtering) = past.filtering.as_ref().filter(|it| it.before.is_some()) {
            let pages = Span::new(span.start, extent.end);
            match (source.pages_with(pages, view.complete_at(), &filtering.touched)).first() {
                Some(page) if page.start == span.start => {
                    return unordered(extent_of(*page, past.scope));
                }
                Some(page) => extent.end = page.start,
                None => {}
            }
        }
        if view.waits_for(self.holds.ranges.oldest()) {
            return Next::Waiting;
        }
        match source.first_withdrawal(Span::new(span.start, extent.end), view.index) {
            None if view.defers_withdrawals() => Next::Completing(extent, scope),
            None => Next::Ordinary(extent.end),
            Some(page) if page > span.start && !view.defers_withdrawals() => Next::Ordinary(page),
            Some(_) => match self.targets().filter(|&it| it > view.index).min() {
                Some(target) => Next::Deferring(extent, Some(target)),
                None if self.is_in_mid_round() => Next::Waiting,
                None if self.holds.wants_refresh && self.holds.owed == Owed::Nothing => {
                    Next::Waiting
                }
                None => Next::Deferring(extent, None),
            },
        }
    }
}

impl Pull<'_> {
    /// Sends the difference between a view and a later one for the first routes that have that view in `within`.
    /// Returns where the next step may begin, or None if this one must wait for its work.
    pub(super) fn step(
        &mut self,
        lane: &mut Lane<'_>,
        past: &Past,
        within: Span,
        work: Work,
    ) -> Option<Position> {
        // Finding a cut may use the budget up, and is in vain if the page changes before its first part is sent.
        let allowed = Allowed {
            work,
            may_encode: self.steps.may_spend(work),
            may_cut: true,
        };
        let defers = past.view.defers_withdrawals();
        if !defers && !lane.must_keep_order(past.view) {
            return self.step_to_present(lane, past, within, allowed);
        }
        if !defers && past.is_near && within == Span::ALL && lane.holds.ranges.len() == 1 {
            let uncut = Allowed {
                may_cut: false,
                ..allowed
            };
            let end = self.step_to_present(lane, past, within, uncut)?;
            if end > within.start {
                return Some(end);
            }
        }
        let Some(first) = lane.holds.ranges.having(past.view, within).next() else {
            return Some(within.end);
        };
        let span = Span::new(first.start, within.end);
        let next = lane.next_step(past, span, self.limits.step_changes);
        self.note_scan(
            lane,
            Span::new(span.start, next.end().unwrap_or(span.start + 1)),
        );
        match next {
            Next::Ordinary(end) => {
                self.step_to_present(lane, past, Span::new(span.start, end), allowed)
            }
            Next::Deferring(extent, target) => {
                let target = target.unwrap_or_else(|| self.new_target(lane, past));
                let scope = Scope::Deferring(target);
                self.step_with_deferral(lane, past, (span.start, extent), scope, allowed)
            }
            Next::Completing(extent, scope) => {
                self.step_with_deferral(lane, past, (span.start, extent), scope, allowed)
            }
            Next::Waiting => Some(within.end),
        }
    }

    /// The present, or a recent index for which other peers have set out.
    fn new_target(&mut self, lane: &Lane<'_>, past: &Past) -> LogIndex {
        // A refresh is of the table after its request.
        if past.is_near || lane.holds.owed != Owed::Nothing {
            return lane.now.index;
        }
        let oldest =
            (self.pace.oldest.max(lane.source.whole_from())).max(LogIndex(past.view.index.0 + 1));
        let target = (self.steps.demand).target(lane.rules.id, oldest..=lane.now.index);
        self.tally.note_followed(target);
        target
    }

    /// A step that defers its withdrawals and goes to a target, or that goes from such a view to the present.
    fn step_with_deferral(
        &mut self,
        lane: &mut Lane<'_>,
        past: &Past,
        (
            start,
            Extent {
                mut end, changed, ..
            },
        ): (Position, Extent),
        mut scope: Scope,
        allowed: Allowed,
    ) -> Option<Position> {
        let view = past.view;
        let spans_until = |lane: &Lane<'_>, end| {
            SmallVec::<[Span; 2]>::from_iter(lane.holds.ranges.having(view, Span::new(start, end)))
        };
        if past.scope == Scope::Changed && !past.is_near && !view.is_stale {
            let step = (&spans_until(lane, end)[..], scope.target());
            if let Some(page_end) = self.take_common_page(lane, past, step, allowed.work) {
                return Some(page_end.min(end));
            }
        }
        let spans = loop {
            let spans = spans_until(lane, end);
            // Targets after the last change share one name.
            let named = match scope {
                Scope::Deferring(target) => Scope::Deferring(target.min(changed).max(view.index)),
                other => other,
            };
            let mut step = lane.step(past, (named, past.takers(false)), &spans, changed);
            (step.most_bytes, step.is_near) = (self.pace.step_bytes, false);
            let mut verdict = self.steps.cached(&step);
            if verdict.is_none() && allowed.may_encode {
                verdict = self.steps.encode(&step, allowed.work);
            }
            self.tally.is_cut_short |= verdict.is_none();
            match verdict? {
                Verdict::Cut(at) => end = at,
                Verdict::Wait(_) => return Some(end),
                // This node has shed old values, which a standby may still have. Both know the present.
                shed if !shed.is_exact() && matches!(scope, Scope::Deferring(_)) => {
                    scope = past.scope
                }
                encoded => {
                    let is_sent = self.send(&encoded, step.filtering);
                    assert!(is_sent, "it was encoded for this peer's own filter");
                    break spans;
                }
            }
        };
        self.arrive(lane, spans, view, scope.target());
        Some(end)
    }

    /// Gives some spans that had `view` the present one, or that of a target.
    pub(super) fn arrive(
        &mut self,
        lane: &mut Lane<'_>,
        spans: impl IntoIterator<Item = Span>,
        view: View,
        target: Option<LogIndex>,
    ) {
        let mut to = lane.now;
        if let Some(target) = target {
            (to.index, to.deferred_from) = (target, view.index);
            #[cfg(test)]
            (self.steps.targets_sent).extend(
                [target]
                    .into_iter()
                    .chain(view.is_stale.then_some(view.index)),
            );
        }
        lane.holds.advance(spans, to);
    }
}
