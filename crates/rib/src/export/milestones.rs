//! The stream that slow readers share: under heavy churn they go from one *milestone* to the next, and not to the present.
//!
//! Peers that read at different speeds never ask at the same moment, so a step to the present is encoded for one of them alone.
//! A milestone is an index that the exporter fixes twice a second. The steps between two of them stay the same however late a
//! peer comes, so they are encoded once, for all light update groups together, and they cross a standby's link once. A peer that falls further behind
//! takes longer strides, in which more changes merge. One that falls behind the oldest milestone merges all that it has missed.
//!
//! These are ordinary steps and ordinary views, which the `low_watermark` waits for. So no other node need know a milestone,
//! and a takeover or a new standby ends nothing. No answer rests on which indexes are chosen.

use std::{collections::VecDeque, hash::BuildHasher, slice};

use bgp::{Families, Family};
use foldhash::quality::FixedState;
use ids::LogIndex;

use super::{
    adj_rib_out::{Owed, View},
    cache::{Takers, Verdict},
    pull::{Lane, Past, Pull},
    source::{self, Scope},
    steps::Work,
};
use crate::{LocRib, Position, Span, limits::LOW_WATERMARK_LAG};

/// The low watermark waits for no more of them: 6 s. Every node with a copy of a follower keeps all changes since the oldest (I9).
const MOST_MILESTONES: usize = 12;
/// A long stride passes so many, and ends at one whose number is a multiple of this.
const LONG_STRIDE: u64 = 4;

/// What a peer makes of milestones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Following {
    /// No other peer would share its steps, so it always goes to the present.
    Never,
    /// It follows them while it has a backlog, and goes on from the last one to the present.
    WhileBehind,
    /// It reads too slowly to keep up with the present, so it waits at the last one for the next.
    Always,
}

/// How a step to a milestone begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stride {
    /// At the milestone before it.
    Short,
    /// At the end of the last long stride.
    Long,
    /// At a view that few peers have.
    Joining,
}

#[derive(Clone, Copy)]
struct Milestone {
    number: u64,
    index: LogIndex,
    /// The number of the newest milestone when a peer last went to this one.
    used_at: u64,
}

#[derive(Default)]
pub(super) struct Milestones {
    /// Their numbers have no gaps.
    all: VecDeque<Milestone>,
    /// The tables that had too many changes between the last two to send them one by one.
    busy: Families,
    /// [`Milestone::used_at`] of any.
    used_at: Option<u64>,
    /// Memory is short, so the low watermark waits no longer than for any backlog.
    pub(super) are_few: bool,
}

impl Milestones {
    /// Fixes the present as the next one. Returns the index that the low watermark may not pass, if peers follow them.
    pub(super) fn add(&mut self, loc_rib: &LocRib, calm_changes: usize) -> Option<LogIndex> {
        let last = self.all.back().copied();
        let is_busy = |&family: &Family| {
            let table = source::of(loc_rib, family);
            last.is_some_and(|last| !table.has_few_changes(last.index, calm_changes))
        };
        self.busy = Family::ALL.into_iter().filter(is_busy).collect();
        let number = last.map_or(0, |last| last.number + 1);
        self.all.push_back(Milestone {
            number,
            index: loc_rib.changed(),
            used_at: number,
        });
        let is_idle = |used_at: u64| used_at + LOW_WATERMARK_LAG as u64 <= number;
        let most = [MOST_MILESTONES, LOW_WATERMARK_LAG][usize::from(self.are_few)];
        while self.all.len() > most || is_idle(self.all[0].used_at) {
            self.all.pop_front();
        }
        (self.used_at).take_if(|used_at| is_idle(*used_at) || self.busy.is_empty());
        self.used_at.map(|_| self.all[0].index)
    }

    /// Where a range goes from an index, if some later milestone is not before `oldest`.
    fn next_after(&mut self, from: LogIndex, oldest: LogIndex) -> Option<(LogIndex, Stride)> {
        let all = &mut self.all;
        let next = all.partition_point(|milestone| milestone.index <= from);
        let first = next.max(all.partition_point(|milestone| milestone.index < oldest));
        let ends_stride = |at: &usize| all[*at].number.is_multiple_of(LONG_STRIDE);
        let last_passed = next.checked_sub(1).filter(|_| first == next);
        let far = match last_passed {
            Some(at) if all[at].index == from && ends_stride(&at) => {
                (first..all.len()).find(ends_stride)
            }
            Some(_) => None,
            None => (first..all.len()).rfind(ends_stride),
        };
        let stride = match last_passed {
            Some(at) if all[at].index == from && far.is_some_and(|far| far > first) => Stride::Long,
            Some(at) if all[at].index == from => Stride::Short,
            _ => Stride::Joining,
        };
        let newest = all.back()?.number;
        let milestone = all.get_mut(far.unwrap_or(first))?;
        (milestone.used_at, self.used_at) = (newest, Some(newest));
        Some((milestone.index, stride))
    }
}

/// What has come of a try at the next milestone.
pub(super) enum Progress {
    Stepped,
    /// It must wait for its work, or for the next milestone.
    Waiting,
    /// The rest of this pull goes to the present.
    Left,
}

impl Pull<'_> {
    /// Whether a lane's backlog goes by milestones. Its views must differ from the present in nothing but their indexes.
    pub(super) fn follows_milestones(&self, lane: &Lane<'_>) -> bool {
        let adj_rib_out = &*lane.adj_rib_out;
        self.pace.following != Following::Never
            && self.steps.milestones.busy.contains(adj_rib_out.family)
            && (
                adj_rib_out.owed,
                adj_rib_out.wants_refresh,
                adj_rib_out.skips,
            ) == (Owed::Nothing, false, 0)
            && lane.filters.get(lane.now.filter).is_none()
            && !lane.may_lack_replacement()
            && adj_rib_out.ranges.views().all(|view| {
                lane.has_present_rules(view)
                    && lane.source.skips(Span::ALL, view.index, lane.now.index) == 0
            })
    }

    /// Whether even a few changes wait for the next milestone.
    pub(super) fn awaits_milestones(&self, lane: &Lane<'_>) -> bool {
        self.pace.following == Following::Always && self.follows_milestones(lane)
    }

    /// Takes one step of the lane's oldest range.
    pub(super) fn step_to_milestone(&mut self, lane: &mut Lane<'_>) -> Progress {
        let ranges = lane.adj_rib_out.ranges.within(Span::ALL);
        let (range, view) = (ranges.min_by_key(|(_, view)| view.index)).expect("there is a range");
        // A configuration may not be applied to routes that were gone before it.
        let oldest =
            (self.pace.oldest.max(lane.source.whole_from())).max(lane.last_change.in_force_by);
        let Some((index, stride)) = self.steps.milestones.next_after(view.index, oldest) else {
            return match self.pace.following {
                Following::Always => Progress::Waiting,
                _ => Progress::Left,
            };
        };
        let past = self.past(lane, view);
        self.steps.groups.note_stride(&lane.rules.group, stride);
        let Some((verdict, span)) = self.find_step(lane, &past, range, (index, stride)) else {
            self.tally.is_cut_short = true;
            return Progress::Waiting;
        };
        // A path that is quarantined may have been replaced by now, and a value that was shed is sent as it is now.
        if !verdict.is_exact() {
            #[cfg(test)]
            self.steps.ways_taken.push("milestones that are given up");
            return Progress::Left;
        }
        self.send(&verdict, None);
        self.tally.note_followed(index);
        lane.adj_rib_out.advance([span], View { index, ..view });
        #[cfg(test)]
        self.steps.ways_taken.push("steps to a milestone");
        Progress::Stepped
    }

    /// The step to an index from the start of a range, with its positions. None if it must wait for its work.
    fn find_step(
        &mut self,
        lane: &Lane<'_>,
        past: &Past,
        range: Span,
        (until, stride): (LogIndex, Stride),
    ) -> Option<(Verdict, Span)> {
        let (source, kind) = (lane.source, (Scope::Until(until), Takers::Unfiltered));
        let whole = lane.step(past, kind, slice::from_ref(&range), source.changed());
        if let Some((verdict, made, end)) = self.steps.cache.last_from(&whole.name, whole.picked)
            && let Some(span) = (end <= range.end).then(|| Span::new(range.start, end))
            && !source.has_moves(span, made.index)
        {
            return Some((verdict.clone(), span));
        }
        let work = self.steps.may_take_a_stride().then_some(Work::Bulk)?;
        let ends = source.page_ends(range, [past.view.index, until], self.limits.step_changes);
        let mut span = Span::new(range.start, common_end(&ends));
        self.note_scan(lane, span);
        loop {
            let mut step = lane.step(past, kind, slice::from_ref(&span), source.changed());
            (step.most_bytes, step.is_near) = (self.pace.step_bytes, false);
            step.stride = Some(stride);
            match self.between_views(&step, Some(work))? {
                Verdict::Cut(at) => span.end = at,
                verdict => return Some((verdict, span)),
            }
        }
    }
}

/// One of the later `ends`, chosen by its hash. Peers that set out from different positions so come to the same steps.
fn common_end(ends: &[Position]) -> Position {
    let rank = |end: &&Position| (**end == Span::ALL.end, FixedState::default().hash_one(end));
    let later = ends[ends.len() / 2..].iter();
    *later.max_by_key(rank).expect("a step has a page")
}
