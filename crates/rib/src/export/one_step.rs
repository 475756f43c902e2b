//! Keeping the `withdrawal_order` when new rules keep a peer from its next target.
//!
//! A round needs routes that are gone by now. The former rules have ended, and the new ones may neither reveal nor edit such a route.
//! So the peer's round is given up. All pages in which it has missed changes go to the present in one step, whose announcements come first.
//!
//! Encoding that step may take many turns (I10). It then stays as of the index at which it began, so churn undoes none of
//! the work, and the peer is sent nothing else meanwhile. Nothing is sent until it is whole, so a new owner just begins again.

use std::{collections::BTreeMap, net::IpAddr, slice, sync::Arc};

use bgp::Family;
use ids::LogIndex;

use super::{
    adj_rib_out::{Ranges, View},
    cache::Verdict,
    filters::Filters,
    parcel::{Parcel, Part},
    pull::{Allowed, Lane, Pull},
    source::Scope,
    steps::Work,
};
use crate::{
    Position, Span,
    limits::{LOW_WATERMARK_LAG, ONE_STEP_BYTES},
};

/// A peer whose step has been overtaken so often by new rules, filters or moves goes on without it, or it might get no route at all.
const MOST_INTERRUPTIONS: u32 = 3;
/// One turn begins no further page once it has had the rows of so many ordinary steps.
const STEPS_OF_A_TURN: usize = 32;
/// What has come of a peer's attempts is remembered until it has not asked while the low watermark was raised so often: a minute.
const REMEMBERED_RAISES: usize = 30 * LOW_WATERMARK_LAG;

/// The steps that have not fitted one turn.
#[derive(Default)]
pub(super) struct Attempts(BTreeMap<(IpAddr, Family), Attempt>);

struct Attempt {
    state: State,
    interruptions: u32,
    idle_raises: usize,
}

enum State {
    /// The peer's next pull begins it. That has no other output, which a slow peer would have to read between two turns.
    Due,
    Begun(Box<Unfinished>),
    /// It is not tried again under the rules and the filter of this view.
    GivenUp(View),
}

struct Unfinished {
    /// What the peer holds, and the newest index that it has heard of.
    from: (Ranges, Filters, LogIndex),
    to: View,
    /// With the peer's views of them.
    pages: Vec<(Span, View)>,
    /// So many of them are done, and the next is done up to here.
    done: (usize, Position),
    parts: Vec<Arc<Part>>,
    room_bytes: usize,
}

enum Outcome {
    Whole,
    OutOfTime,
    /// What was done is of no use any more.
    Interrupted,
    /// It is too long for the session's share of memory (I9), or some page cannot be encoded as of its index.
    Impossible,
}

impl Attempts {
    /// The low watermark may not pass this.
    pub(super) fn oldest(&self) -> Option<LogIndex> {
        let indexes = self.0.values().filter_map(|attempt| match &attempt.state {
            State::Begun(step) => Some(step.to.index),
            State::Due | State::GivenUp(_) => None,
        });
        indexes.min()
    }

    /// Whether a peer's step is due or begun in any family.
    #[cfg(test)]
    pub(super) fn are_awaited_by(&self, peer: IpAddr) -> bool {
        (self.0.iter()).any(|(key, it)| key.0 == peer && !matches!(it.state, State::GivenUp(_)))
    }

    /// Call it before the low watermark is raised. The sessions of some may have ended, or moved.
    pub(super) fn age(&mut self) {
        self.0.retain(|_, attempt| {
            attempt.idle_raises += 1;
            if attempt.idle_raises > LOW_WATERMARK_LAG && matches!(attempt.state, State::Begun(_)) {
                attempt.state = State::Due;
            }
            attempt.idle_raises <= REMEMBERED_RAISES
        });
    }
}

impl Pull<'_> {
    /// Sends that step, if it fits this turn. Returns whether it has, or None if it must wait for its work.
    pub(super) fn send_changed_pages(
        &mut self,
        lane: &mut Lane<'_>,
        allowed: Allowed,
    ) -> Option<bool> {
        if let Some(attempt) = self.attempt(lane)
            && let State::GivenUp(view) = attempt.state
            && lane.has_present_rules(view)
        {
            attempt.idle_raises = 0;
            return Some(false);
        }
        self.tally.is_cut_short |= !allowed.may_encode;
        allowed.may_encode.then_some(())?;
        let mut step = self.begin(lane);
        let (state, is_sent) = match self.encode_pages(lane, &mut step, allowed.work) {
            Outcome::Whole => {
                self.send_whole(lane, step);
                return Some(true);
            }
            Outcome::Impossible => (State::GivenUp(lane.now), Some(false)),
            Outcome::OutOfTime | Outcome::Interrupted => (State::Due, None),
        };
        self.tally.is_cut_short |= is_sent.is_none();
        self.remember(lane, state, 0);
        is_sent
    }

    /// Goes on with a step that has not fitted one turn. Returns false if the lane must go on waiting for it.
    #[inline]
    pub(super) fn resume_changed_pages(&mut self, lane: &mut Lane<'_>) -> bool {
        if !self.awaits_changed_pages(lane) {
            return true;
        }
        let key = (self.peer.address, lane.adj_rib_out.family);
        let attempt = self.steps.attempts.0.remove(&key).expect("it is awaited");
        if !lane.may_lack_replacement() {
            return true;
        }
        let (state, interruptions) = (attempt.state, attempt.interruptions);
        let newest = lane.adj_rib_out.newest();
        let is_due = matches!(state, State::Due);
        if !self.steps.may_spend(Work::Bulk) || is_due && !self.withdraw_moved(lane) {
            self.tally.is_cut_short = true;
            self.remember(lane, state, interruptions);
            return false;
        }
        // The next pull must find what the peer holds as it is now.
        self.tally.has_stepped |= lane.adj_rib_out.newest() > newest;
        let mut step = match state {
            State::Begun(step) => step,
            _ => Box::new(self.begin(lane)),
        };
        let outcome = match self.is_current(lane, &step) {
            true => self.encode_pages(lane, &mut step, Work::Bulk),
            false => Outcome::Interrupted,
        };
        let (state, interruptions) = match outcome {
            Outcome::Whole => {
                self.send_whole(lane, *step);
                return true;
            }
            Outcome::OutOfTime => (State::Begun(step), interruptions),
            Outcome::Interrupted if interruptions < MOST_INTERRUPTIONS => {
                (State::Due, interruptions + 1)
            }
            Outcome::Interrupted | Outcome::Impossible => (State::GivenUp(lane.now), 0),
        };
        self.remember(lane, state, interruptions);
        let waits = self.awaits_changed_pages(lane);
        self.tally.is_cut_short |= waits;
        !waits
    }

    /// Whether such a step is due or begun, so the lane may take no other.
    #[inline]
    pub(super) fn awaits_changed_pages(&mut self, lane: &Lane<'_>) -> bool {
        (self.attempt(lane)).is_some_and(|attempt| !matches!(attempt.state, State::GivenUp(_)))
    }

    /// A pull for a whole update group has none. It ends in one turn or not at all, and its peer stands for any.
    #[inline]
    fn attempt(&mut self, lane: &Lane<'_>) -> Option<&mut Attempt> {
        let key = (self.peer.address, lane.adj_rib_out.family);
        (self.steps.attempts.0.get_mut(&key)).filter(|_| self.uncut.is_none())
    }

    fn remember(&mut self, lane: &Lane<'_>, state: State, interruptions: u32) {
        let attempt = Attempt {
            state,
            interruptions,
            idle_raises: 0,
        };
        if self.uncut.is_none() {
            let key = (self.peer.address, lane.adj_rib_out.family);
            self.steps.attempts.0.insert(key, attempt);
        }
    }

    fn begin(&mut self, lane: &Lane<'_>) -> Unfinished {
        let held = &*lane.adj_rib_out;
        self.note_scan(lane, Span::ALL);
        Unfinished {
            from: (held.ranges.clone(), lane.filters.clone(), held.newest()),
            to: lane.now,
            pages: lane.changed_pages(),
            done: (0, Span::ALL.start),
            parts: Vec::new(),
            room_bytes: self.share_bytes.min(ONE_STEP_BYTES),
        }
    }

    /// Whether the peer may still be sent a step that was begun in an earlier pull.
    fn is_current(&self, lane: &Lane<'_>, step: &Unfinished) -> bool {
        let (held, (ranges, filters, newest)) = (&*lane.adj_rib_out, &step.from);
        let oldest = self.pace.oldest.max(lane.source.whole_from());
        (ranges, filters, *newest) == (&held.ranges, lane.filters, held.newest())
            && lane.has_present_rules(step.to)
            && step.to.index >= oldest.min(lane.now.index)
    }

    fn send_whole(&mut self, lane: &mut Lane<'_>, step: Unfinished) {
        self.send(&Verdict::Send(Parcel(step.parts.into())), None);
        (lane.adj_rib_out).advance(step.pages.into_iter().map(|(page, _)| page), step.to);
        self.tally.note_followed(step.to.index);
        #[cfg(test)]
        if step.to != lane.now {
            self.steps.ways_taken.push("changed pages in several turns");
        }
    }

    fn encode_pages(&mut self, lane: &Lane<'_>, all: &mut Unfinished, work: Work) -> Outcome {
        let (source, target, mut rows) = (lane.source, all.to.index, 0);
        while let Some(&(page, view)) = all.pages.get(all.done.0) {
            let mut span = Span::new(page.start.max(all.done.1), page.end);
            if rows >= STEPS_OF_A_TURN * self.limits.step_changes {
                return Outcome::OutOfTime;
            }
            // The table no longer shows a route at a position that it has left.
            if source.has_moves(span, target) {
                return Outcome::Interrupted;
            }
            let past = self.past(lane, view);
            let changed = (source.extent(span, target, Scope::Changed, usize::MAX)).changed;
            // Other peers may share the step of a page that has not changed since.
            let scope = match (changed > target, past.scope) {
                (false, scope) => scope,
                (true, Scope::Whole) => Scope::WholeUntil(target),
                (true, _) => Scope::ChangedUntil(target),
            };
            let parcel = loop {
                let kind = (scope, past.takers(false));
                let mut step = lane.step(&past, kind, slice::from_ref(&span), changed.min(target));
                step.is_near = false;
                let cached = self.steps.cached(&step);
                match cached.or_else(|| self.steps.encode(&step, work)) {
                    None => return Outcome::OutOfTime,
                    Some(Verdict::Cut(at)) => span.end = at,
                    Some(Verdict::Send(parcel)) if changed <= target || parcel.needless() == 0 => {
                        break parcel;
                    }
                    Some(_) => return Outcome::Impossible,
                }
            };
            let bytes = parcel.0.iter().map(|part| part.chunk.bytes().len()).sum();
            let Some(room_bytes) = all.room_bytes.checked_sub(bytes) else {
                return Outcome::Impossible;
            };
            all.room_bytes = room_bytes;
            all.parts.extend(parcel.0.iter().cloned());
            all.done = (all.done.0 + usize::from(span.end == page.end), span.end);
            if span.end == page.end {
                rows += source.rows_in(page);
            }
        }
        Outcome::Whole
    }
}

impl Lane<'_> {
    /// The pages that have changed since the peer's views of them.
    fn changed_pages(&self) -> Vec<(Span, View)> {
        let ranges = self.adj_rib_out.ranges.within(Span::ALL);
        let pages = ranges.flat_map(|(range, view)| {
            let pages = self.source.changed_pages(range, view.complete_at());
            pages.into_iter().map(move |page| (page, view))
        });
        pages.collect()
    }
}
