//! Keeping the `withdrawal_order` when new rules keep a peer from its next target.
//!
//! A round needs routes that are gone by now. The former rules have ended, and the new ones may neither reveal nor edit such a route.
//! So the peer's round is given up. All pages in which it has missed changes go to the present in one step, whose announcements come first.

use std::slice;

use super::{
    adj_rib_out::View,
    cache::Verdict,
    parcel::Parcel,
    pull::{Allowed, Lane, Pull},
    steps::Work,
};
use crate::{
    Span,
    limits::{ONE_STEP_BYTES, ONE_STEP_ROWS},
};

/// After so many turns it counts as too long: its pages change, or leave the cache, as fast as they are encoded.
const MOST_TURNS: u8 = if cfg!(test) { 4 } else { 100 };

impl Pull<'_> {
    /// Sends that step, unless it is too long (I10) or for the session's share of memory (I9).
    /// Returns whether it has, or None if it must wait for its work.
    pub(super) fn send_changed_pages(
        &mut self,
        lane: &mut Lane<'_>,
        allowed: Allowed,
    ) -> Option<bool> {
        self.tally.is_cut_short |= !allowed.may_encode;
        allowed.may_encode.then_some(())?;
        let family = lane.adj_rib_out.family;
        let turns = self.steps.groups.meet(&lane.rules.group).one_step_turns;
        if self.tally.tried_one_step.contains(family) || turns >= MOST_TURNS {
            return Some(false);
        }
        self.tally.tried_one_step.insert(family);
        self.note_scan(lane, Span::ALL);
        let Some(pages) = lane.changed_pages() else {
            return Some(false);
        };
        let Some(parcel) = self.encode_pages(lane, &pages, allowed.work) else {
            return self.give_up_or_wait(lane, allowed.work);
        };
        self.steps.groups.meet(&lane.rules.group).one_step_turns = 0;
        self.send(&Verdict::Send(parcel), None);
        (lane.adj_rib_out).advance(pages.into_iter().map(|(page, _)| page), lane.now);
        Some(true)
    }

    /// Lack of time alone does not cost the order, as the pages that are done are cached for the next turn.
    fn give_up_or_wait(&mut self, lane: &Lane<'_>, work: Work) -> Option<bool> {
        if self.steps.time.may_go_on(work) {
            return Some(false);
        }
        self.steps.groups.meet(&lane.rules.group).one_step_turns += 1;
        self.tally.is_cut_short = true;
        self.tally.tried_one_step.remove(lane.adj_rib_out.family);
        None
    }

    /// None if some page cannot go to the present yet, or all are too long.
    fn encode_pages(
        &mut self,
        lane: &Lane<'_>,
        pages: &[(Span, View)],
        work: Work,
    ) -> Option<Parcel> {
        let (mut parts, mut room_bytes) = (Vec::new(), self.share_bytes.min(ONE_STEP_BYTES));
        for &(page, view) in pages {
            let (past, (_, changed)) = (self.past(lane, view), lane.source.page_at(page.start));
            let mut span = page;
            while span.start < page.end {
                let kind = (past.scope, past.takers(false));
                let mut step = lane.step(&past, kind, slice::from_ref(&span), changed);
                step.is_near = false;
                let cached = self.steps.cached(&step);
                match cached.or_else(|| self.steps.encode(&step, work))? {
                    Verdict::Cut(at) => span.end = at,
                    Verdict::Send(Parcel(some)) => {
                        let bytes = some.iter().map(|part| part.chunk.bytes().len()).sum();
                        room_bytes = room_bytes.checked_sub(bytes)?;
                        parts.extend(some.iter().cloned());
                        span = Span::new(span.end, page.end);
                    }
                    Verdict::Wait(_) | Verdict::Choose(_) => return None,
                }
            }
        }
        Some(Parcel(parts.into()))
    }
}

impl Lane<'_> {
    /// The pages that have changed since the peer's views of them, unless they have too many rows.
    fn changed_pages(&self) -> Option<Vec<(Span, View)>> {
        let (mut pages, mut rows_left) = (Vec::new(), ONE_STEP_ROWS);
        for (range, view) in self.adj_rib_out.ranges.within(Span::ALL) {
            let from = view.complete_at();
            pages.extend(
                (self
                    .source
                    .changed_pages(range, from, &mut rows_left)?
                    .into_iter())
                .map(|page| (page, view)),
            );
        }
        Some(pages)
    }
}
