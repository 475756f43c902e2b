//! Routes that have returned at another position. Their old rows are withdrawn ahead of all else.

use std::{collections::BTreeMap, slice};

use bgp::Family;
use foldhash::quality::FixedState;
use hashbrown::HashMap;
use ids::LogIndex;

use super::{
    cache::{Name, Verdict},
    pull::{Lane, Pull},
    source::Scope,
    steps::Work,
};
use crate::{
    Span,
    limits::{CHUNK_BYTES, ONE_STEP_BYTES},
};

/// A step has one move for so many bytes of the peer's share of memory, unless one batch of the log has more (I9).
const SHARE_BYTES_PER_MOVE: usize = 128;

/// The steps that have outlasted a turn, by family and first index.
#[derive(Default)]
pub(super) struct UnfinishedMoves(BTreeMap<(Family, LogIndex), Unfinished>);

struct Unfinished {
    /// Its parts would be of no use if the next try took further moves.
    until: LogIndex,
    /// For any peer. The cache might drop the first before the last is done.
    parts: HashMap<Name, Verdict, FixedState>,
    /// Since the last trim.
    is_used: bool,
}

impl UnfinishedMoves {
    pub(super) fn trim(&mut self) {
        self.0.retain(|_, it| std::mem::take(&mut it.is_used));
    }
}

impl Pull<'_> {
    /// Withdraws the routes that the peer holds by a position which they have left. Only then may it be
    /// sent anything newer, so it never holds one route by two positions. Returns whether that is done.
    pub(super) fn withdraw_moved(&mut self, lane: &mut Lane<'_>) -> bool {
        // They have room of their own, or other small changes could keep the whole family waiting.
        let most_bytes = self.tally.sent_bytes + CHUNK_BYTES.min(self.share_bytes / 2).max(1);
        // Each step reads all that the peer has missed, so short ones might never catch up with the moves.
        let most_moves = self.share_bytes.min(ONE_STEP_BYTES) / SHARE_BYTES_PER_MOVE;
        loop {
            let after = lane.adj_rib_out.newest();
            let moves = lane.source.next_moves(after, most_moves);
            let Some(until) = moves.filter(|_| after > LogIndex(0)) else {
                return true;
            };
            if !self.pace.may_begin && lane.adj_rib_out.ranges.len() == 1
                || self.tally.sent_bytes >= most_bytes
            {
                return false;
            }
            self.tally.is_cut_short |= !self.steps.may_spend(Work::Urgent);
            let key = (lane.adj_rib_out.family, after);
            if !self.steps.may_spend(Work::Urgent) {
                (self.steps.unfinished_moves.0.entry(key)).and_modify(|it| it.is_used = true);
                return false;
            }
            let earlier = self.steps.unfinished_moves.0.remove(&key);
            let was_begun = earlier.is_some();
            let mut step = earlier.unwrap_or_else(|| Unfinished {
                until,
                parts: HashMap::default(),
                is_used: true,
            });
            self.note_scan(lane, Span::ALL);
            // One index says how far this has come in all ranges, so they are all dealt with or none.
            let (parcels, until) = (self.encode_moves(lane, after, &mut step), step.until);
            if was_begun || parcels.is_none() {
                step.is_used = true;
                self.steps.unfinished_moves.0.insert(key, step);
            }
            let Some(parcels) = parcels else {
                self.tally.is_cut_short = true;
                return false;
            };
            parcels
                .iter()
                .for_each(|parcel| _ = self.send(parcel, None));
            lane.adj_rib_out.moved_up_to = until;
        }
    }

    fn encode_moves(
        &mut self,
        lane: &Lane<'_>,
        after: LogIndex,
        Unfinished { until, parts, .. }: &mut Unfinished,
    ) -> Option<Vec<Verdict>> {
        let (until, mut parcels) = (*until, Vec::new());
        let ranges = &lane.adj_rib_out.ranges;
        let ahead = (ranges.parts_ahead()).map(|part| (part, Some(ranges.positions_ahead())));
        let each = ranges.within(Span::ALL).map(|range| (range, None));
        for ((range, view), only) in each.chain(ahead) {
            if view.is_empty() || !lane.source.has_moves(range, after) {
                continue;
            }
            let (past, mut span) = (self.past(lane, view), range);
            while span.start < range.end {
                let kind = (Scope::Moved(after, until), past.takers(false));
                let mut step = lane.step(&past, kind, slice::from_ref(&span), until);
                if let Some(positions) = only {
                    step = step.of_only(positions);
                }
                let known = (parts.get(&step.name).cloned()).or_else(|| self.steps.cached(&step));
                let verdict = known.or_else(|| self.steps.encode(&step, Work::Urgent))?;
                parts.insert(step.name, verdict.clone());
                match verdict {
                    Verdict::Cut(at) => span.end = at,
                    parcel @ Verdict::Send(_) => {
                        parcels.push(parcel);
                        span = Span::new(span.end, range.end);
                    }
                    _ => unreachable!("withdrawals are not kept waiting"),
                }
            }
        }
        Some(parcels)
    }
}
