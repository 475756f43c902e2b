//! A peer loses no VPN or EVPN route before it has all the routes that the table had when that one was withdrawn (I8).
//!
//! A prefix or MAC that moves between PEs changes its route distinguisher, so its two routes may lie anywhere in the table.
//! One step over the whole table keeps the order by itself, as its announcements come first. Any shorter step over a page
//! with withdrawals *defers* those. It goes to the peer's *target*, which is about the present when the first such
//! step is taken. The withdrawals follow once every range has reached the target, so a peer keeps a route for two rounds at most.
//!
//! The target stands still meanwhile. Otherwise a route that moves twice in one round could be missed in all its places.
//!
//! Such steps cost more, even where a crowd shares them (`demand`), so the rule applies only while the peer may lack a
//! replacement (`loc_rib::replacements`).
//!
//! A view has one set of rules and one filter, also for the routes whose withdrawals it defers. So a refresh, new export rules
//! and a new filter apply to those routes as to any other. But a configuration follows all input from before it. So it may not
//! reveal or edit a route that was gone when it came into force. If it might do so, all changed pages go to the present in `one_step`.
//!
//! A range that has been sent nothing goes to the present. So no round begins until a first table is complete.
//! End-of-RIB withdraws all that a restarting peer was not sent again, so it waits for that round as other withdrawals do.

use std::{collections::BTreeMap, ops::RangeInclusive};

use ids::LogIndex;
use smallvec::SmallVec;

use super::{
    adj_rib_out::{FirstTable, Owed, RulesId, View},
    cache::Verdict,
    pull::{Allowed, Lane, Past, Pull},
    source::{Extent, Scope},
    steps::Work,
};
use crate::{Position, Span};

/// How the first ranges of one view may move on.
enum Next {
    /// By an ordinary step, as none of their routes before this position has been withdrawn.
    Ordinary(Position),
    /// To a target, or to the present, or only to the present rules and filter. The scope says which. All but the last
    /// send the withdrawals that the view has deferred.
    Own(Extent, Scope),
    /// Only to the present rules and filter, which change no route before this position.
    Untouched(Position),
    /// To no target, as the present rules may not be applied to their past.
    PresentOnly(Extent),
    /// Not until all other ranges have reached the target.
    Waiting,
}

impl Next {
    fn end(&self) -> Option<Position> {
        match self {
            Next::Ordinary(end) | Next::Untouched(end) => Some(*end),
            Next::Own(extent, _) | Next::PresentOnly(extent) => Some(extent.end),
            Next::Waiting => None,
        }
    }
}

impl Scope {
    pub(super) fn target(self) -> Option<LogIndex> {
        match self {
            Scope::Deferring(target) | Scope::DeferringWhole(target) => Some(target),
            _ => None,
        }
    }

    fn with_target(self, target: LogIndex) -> Scope {
        match self {
            Scope::Deferring(_) => Scope::Deferring(target),
            Scope::DeferringWhole(_) => Scope::DeferringWhole(target),
            other => other,
        }
    }
}

/// For each set of rules, the last target for which a peer has set out. Peers share steps only if they have the same.
#[derive(Default)]
pub(super) struct CommonTargets(BTreeMap<RulesId, LogIndex>);

impl CommonTargets {
    fn choose(&mut self, rules: RulesId, usable: RangeInclusive<LogIndex>) -> LogIndex {
        let target = self.0.entry(rules).or_insert(*usable.end());
        if !usable.contains(target) {
            *target = *usable.end();
        }
        *target
    }

    /// Call it before each pull. A first table, a refresh, new rules and a new filter leave out routes that earlier indexes
    /// had, so that peer's next target may not be earlier.
    #[inline]
    pub(super) fn review(&mut self, lane: &Lane<'_>) {
        let is_renewed = |view: View| view.is_stale || view != lane.under_present_rules(view);
        if self.0.contains_key(&lane.rules.id) && lane.adj_rib_out.ranges.views().any(is_renewed) {
            self.0.remove(&lane.rules.id);
        }
    }

    pub(super) fn forget_before(&mut self, low_watermark: LogIndex) {
        self.0.retain(|_, target| *target >= low_watermark);
    }
}

impl Lane<'_> {
    /// Whether the peer may lack a route that replaces a withdrawn one. In a first table only those count that arrived
    /// during the session, or no withdrawal could ever overtake it.
    #[inline]
    pub(super) fn may_lack_replacement(&self) -> bool {
        let replaced = self.source.last_replacement();
        replaced > LogIndex(0)
            && self.adj_rib_out.skips == 0
            && (replaced > self.adj_rib_out.ranges.oldest()
                || matches!(self.adj_rib_out.first_table, FirstTable::Begun(at) if replaced > at))
    }

    /// Call it before a lane's steps, and after them.
    #[inline]
    pub(super) fn review_first_table(&mut self) {
        if !self.adj_rib_out.family.is_constrained() {
            return;
        }
        let is_owed = self.adj_rib_out.owed == Owed::EndOfRib;
        self.adj_rib_out.first_table = match self.adj_rib_out.first_table {
            _ if self.has_nothing_by(self.now) => FirstTable::None,
            begun @ FirstTable::Begun(_) if self.is_in_first_table() => begun,
            _ if self.is_in_first_table() => {
                FirstTable::Begun(self.served_since.min(self.now.index))
            }
            FirstTable::Begun(_) if is_owed => FirstTable::Sent(self.now.index),
            FirstTable::Begun(_) => FirstTable::None,
            other => other,
        };
        if let FirstTable::Sent(at) = self.adj_rib_out.first_table
            && (!self.may_lack_replacement() || self.has_all_routes_since(at))
        {
            self.adj_rib_out.first_table = FirstTable::None;
        }
    }

    /// Whether the peer has all routes of some index from this one on. A range that defers withdrawals from an earlier
    /// index has only those of its target.
    fn has_all_routes_since(&self, index: LogIndex) -> bool {
        let ranges = &self.adj_rib_out.ranges;
        let oldest = ranges.oldest();
        let lacks_some = |view: View| view.complete_at() < index && view.waits_for(oldest);
        oldest >= index && !ranges.views().any(lacks_some)
    }

    fn under_present_rules(&self, view: View) -> View {
        View {
            rules: self.now.rules,
            filter: self.now.filter,
            ..view
        }
    }

    fn is_in_first_table(&self) -> bool {
        self.adj_rib_out
            .ranges
            .views()
            .any(|it| self.has_nothing_by(it))
    }

    /// Whether some pages have changed between a view and the moment when the present rules came into force.
    fn predates_rules(&self, view: View, pages: Span) -> bool {
        let [since_view, since_rules] = [view.complete_at(), self.last_change.in_force_by];
        since_view < since_rules
            && self.source.changes_in(pages, since_view)
                > self.source.changes_in(pages, since_rules)
    }

    /// Whether some pages would take the present rules at an index, and then go to a further target from before those.
    /// That step would have no former rules to compare them with.
    fn escapes_comparison(&self, past: &Past, pages: Span, index: LogIndex) -> bool {
        let changes_after = |index| self.source.changes_in(pages, index);
        let is_between =
            |&target: &LogIndex| index < target && target < self.last_change.in_force_by;
        past.scope == Scope::Whole
            && past.view.rules.fingerprint != self.now.rules.fingerprint
            && (self.targets().filter(is_between).max())
                .is_some_and(|target| changes_after(index) > changes_after(target))
    }

    /// Whether the encoder can tell that the present rules and filter add nothing to routes which predate the rules.
    fn can_compare(&self, view: View) -> bool {
        let has_same_import = view.rules == self.now.rules
            || view.rules.oldest >= self.last_change.same_decisions_since.0;
        has_same_import && view.filter == self.now.filter
    }

    /// Whether all ranges of a view may be sent their withdrawals up to an index, in one step with their announcements.
    pub(super) fn may_advance_together(&self, view: View, index: LogIndex) -> bool {
        // A range that was first sent at a later index has missed the routes that have moved on by then.
        let has_routes_of_index = |it: View| {
            (it.index == index || it.index > index && self.source.last_replacement() <= index)
                && !it.defers_withdrawals()
                && !self.has_nothing_by(it)
        };
        let mut others = self.adj_rib_out.ranges.views().filter(|&it| it != view);
        !self.may_lack_replacement() || others.all(has_routes_of_index)
    }

    /// Whether some ranges have yet to reach the target. A refresh needs a target after its request, so it begins once they have.
    pub(super) fn is_in_mid_round(&self) -> bool {
        let oldest = self.adj_rib_out.ranges.oldest();
        self.targets().any(|it| it > oldest)
    }

    /// The indexes at which ranges defer withdrawals, and to which others may follow them.
    fn targets(&self) -> impl Iterator<Item = LogIndex> {
        let views = self.adj_rib_out.ranges.views();
        let usable = views.filter(|it| it.defers_withdrawals() && !it.is_stale);
        usable.map(|it| it.index)
    }

    fn target_after(&self, view: View) -> Option<LogIndex> {
        self.targets().filter(|&it| it > view.index).min()
    }

    #[inline]
    fn must_keep_order(&self, view: View) -> bool {
        self.may_lack_replacement() && !self.has_nothing_by(view) && !self.has_nothing_by(self.now)
    }

    /// For a view that must keep the order, or defers withdrawals already. `span` begins with one of its ranges.
    fn next_step(
        &self,
        past: &Past,
        span: Span,
        most_changes: usize,
        new_target: impl FnOnce() -> LogIndex,
    ) -> Next {
        let (source, view) = (self.source, past.view);
        let extent_of = |span, scope| source.extent(span, view.complete_at(), scope, most_changes);
        let unordered = |extent: Extent| match view.defers_withdrawals() {
            true => Next::Own(extent, past.scope),
            false => Next::Ordinary(extent.end),
        };
        if view.is_stale && past.scope != Scope::Whole {
            // Its withdrawals would overtake a refresh, and their replacements with it.
            return Next::Waiting;
        }
        if !self.must_keep_order(view) || past.group.is_none() {
            return unordered(extent_of(span, past.scope));
        }
        // Urgent routes lie in one bucket, and their withdrawals are meant to overtake (RFC 7432 section 8.2).
        if let Some(urgent) = span.within(Span::URGENT) {
            return unordered(extent_of(urgent, past.scope));
        }
        let (extent, scope) = self.first_pages(past, span, most_changes);
        let pages = Span::new(span.start, extent.end);
        let present_only = || Next::PresentOnly(extent_of(pages, past.scope));
        let is_compared = scope == Scope::Whole || view.rules != self.now.rules;
        if is_compared && !self.can_compare(view) && self.predates_rules(view, pages) {
            return present_only();
        }
        // New rules and filters wait for no round, as end markers and further filters wait for them.
        let waiting = |extent: Extent| match (past.scope, scope) {
            _ if view.is_stale => Next::Waiting,
            _ if self.escapes_comparison(past, pages, view.index) => present_only(),
            (Scope::Whole, Scope::Whole) => Next::Own(extent, Scope::Held),
            (Scope::Whole, _) => Next::Untouched(extent.end),
            _ => Next::Waiting,
        };
        let deferring = |extent, target| match scope {
            _ if self.escapes_comparison(past, pages, target) => present_only(),
            Scope::Whole => Next::Own(extent, Scope::DeferringWhole(target)),
            _ => Next::Own(extent, Scope::Deferring(target)),
        };
        if view.waits_for(self.adj_rib_out.ranges.oldest())
            || view.defers_withdrawals() && self.is_in_first_table()
        {
            return waiting(extent);
        }
        // A range that goes to the present between two that wait can be joined with neither.
        if self.adj_rib_out.ranges.len() >= self.most_ranges
            && let Some(target) = self.target_after(view)
        {
            return deferring(extent, target);
        }
        match source.first_withdrawal(pages, view.index) {
            None if view.defers_withdrawals() => Next::Own(extent, scope),
            None => Next::Ordinary(extent.end),
            Some(page) if page > span.start && !view.defers_withdrawals() => Next::Ordinary(page),
            Some(_) => match self.target_after(view) {
                Some(target) => deferring(extent, target),
                None if self.is_in_mid_round() || self.is_in_first_table() => waiting(extent),
                None if self.adj_rib_out.wants_refresh
                    && self.adj_rib_out.owed == Owed::Nothing =>
                {
                    waiting(extent)
                }
                None => deferring(extent, new_target()),
            },
        }
    }

    /// As much of a span as suits one step, and whether its unchanged routes may need messages too.
    fn first_pages(&self, past: &Past, span: Span, most_changes: usize) -> (Extent, Scope) {
        let from = past.view.complete_at();
        let extent_of = |span, scope| (self.source.extent(span, from, scope, most_changes), scope);
        let is_selective = past.scope == Scope::Whole && !past.view.is_stale;
        let Some(filtering) = past.filtering.as_ref().filter(|_| is_selective) else {
            return extent_of(span, past.scope);
        };
        let pages = Span::new(span.start, extent_of(span, Scope::Changed).0.end);
        match (self.source.pages_with(pages, from, &filtering.touched)).first() {
            Some(page) if page.start == span.start => extent_of(*page, Scope::Whole),
            Some(page) => extent_of(Span::new(span.start, page.start), Scope::Changed),
            None => extent_of(pages, Scope::Changed),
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
        if self.awaits_changed_pages(lane) {
            return None;
        }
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
        if !defers && past.is_near && within == Span::ALL && lane.adj_rib_out.ranges.len() == 1 {
            let uncut = Allowed {
                may_cut: false,
                ..allowed
            };
            let end = self.step_to_present(lane, past, within, uncut)?;
            if end > within.start {
                return Some(end);
            }
        }
        let Some(first) = lane.adj_rib_out.ranges.having(past.view, within).next() else {
            return Some(within.end);
        };
        let span = Span::new(first.start, within.end);
        let most_changes = self.limits.step_changes;
        let next = lane.next_step(past, span, most_changes, || self.new_target(lane, past));
        self.note_scan(
            lane,
            Span::new(span.start, next.end().unwrap_or(span.start + 1)),
        );
        match next {
            Next::PresentOnly(_) if self.send_changed_pages(lane, allowed)? => Some(within.end),
            Next::PresentOnly(extent) if defers => {
                self.step_with_deferral(lane, past, (span.start, extent), past.scope, allowed)
            }
            Next::Ordinary(end) | Next::PresentOnly(Extent { end, .. }) => {
                self.step_to_present(lane, past, Span::new(span.start, end), allowed)
            }
            Next::Own(extent, scope) => {
                self.step_with_deferral(lane, past, (span.start, extent), scope, allowed)
            }
            Next::Untouched(end) => {
                let spans = lane
                    .adj_rib_out
                    .ranges
                    .having(past.view, Span::new(span.start, end));
                let spans = SmallVec::<[Span; 2]>::from_iter(spans);
                lane.adj_rib_out
                    .advance(spans, lane.under_present_rules(past.view));
                Some(end)
            }
            Next::Waiting => Some(within.end),
        }
    }

    /// The present, or a recent index for which other peers have set out.
    fn new_target(&mut self, lane: &Lane<'_>, past: &Past) -> LogIndex {
        if past.is_near {
            return lane.now.index;
        }
        let low_watermark = self.pace.oldest.max(lane.source.whole_from());
        let usable = low_watermark.max(LogIndex(past.view.index.0 + 1))..=lane.now.index;
        let target = self.steps.common_targets.choose(lane.rules.id, usable);
        self.tally.note_followed(target);
        target
    }

    /// A step that defers its withdrawals and goes to a target, or that goes from such a view to the present, or keeps its index.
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
            SmallVec::<[Span; 2]>::from_iter(
                lane.adj_rib_out.ranges.having(view, Span::new(start, end)),
            )
        };
        if past.scope == Scope::Changed && !past.is_near && !view.is_stale {
            let step = (&spans_until(lane, end)[..], scope);
            if let Some(page_end) = self.take_common_page(lane, past, step, allowed.work) {
                return Some(page_end.min(end));
            }
        }
        let spans = loop {
            let spans = spans_until(lane, end);
            // Targets after the last change share one name.
            let named = match scope.target() {
                Some(target) => scope.with_target(target.min(changed).max(view.index)),
                None => scope,
            };
            let mut step = lane.step(past, (named, past.takers(false)), &spans, changed);
            (step.most_bytes, step.is_near) = (self.pace.step_bytes, false);
            step.name.predates_rules = matches!(scope, Scope::DeferringWhole(_) | Scope::Held)
                && step.name.before != Some(step.name.after)
                && lane.predates_rules(view, step.name.span);
            let mut verdict = self.steps.cached(&step);
            if verdict.is_none() && allowed.may_encode {
                verdict = self.steps.encode(&step, allowed.work);
            }
            self.tally.is_cut_short |= verdict.is_none();
            let verdict = verdict?;
            if step.name.predates_rules
                && matches!(verdict, Verdict::Wait(_))
                && self.send_changed_pages(lane, allowed)?
            {
                return Some(end);
            }
            match verdict {
                Verdict::Cut(at) => end = at,
                // A path that the target has may be replaced or proven by now, but it never will be as of the target.
                Verdict::Wait(_) if scope.target().is_some_and(|it| it < lane.now.index) => {
                    scope = scope.with_target(lane.now.index)
                }
                // So may a deferred one. Or this node has shed old values, which a standby may still have. Both know the present.
                inexact
                    if !inexact.is_exact() && !matches!(scope, Scope::Changed | Scope::Whole) =>
                {
                    scope = past.scope
                }
                Verdict::Wait(_) => return Some(end),
                encoded => {
                    let is_sent = self.send(&encoded, past.filtering.as_ref());
                    assert!(is_sent, "it was encoded for this peer's own filter");
                    break spans;
                }
            }
        };
        self.arrive(lane, spans, view, scope);
        Some(end)
    }

    /// Gives some spans that had `view` the one that a step has brought them to.
    pub(super) fn arrive(
        &mut self,
        lane: &mut Lane<'_>,
        spans: impl IntoIterator<Item = Span>,
        view: View,
        scope: Scope,
    ) {
        let to = match scope.target() {
            Some(index) => View {
                index,
                deferred_from: view.index,
                ..lane.now
            },
            None if scope == Scope::Held => lane.under_present_rules(view),
            None => lane.now,
        };
        #[cfg(test)]
        if to != lane.now {
            let is_whole = !matches!(scope, Scope::Deferring(_));
            let deferred = Some(to.deferred_from).filter(|_| is_whole && to.defers_withdrawals());
            (self.steps.targets_sent).extend([to.index].into_iter().chain(deferred));
        }
        lane.adj_rib_out.advance(spans, to);
    }
}
