//! Routes that have returned at another position. Their old rows are withdrawn ahead of all else.

use std::{collections::BTreeMap, slice};

use bgp::Family;
use ids::LogIndex;

use super::{
    cache::Verdict,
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

/// By family and first index, the last index of the steps that have outlasted a turn, and whether any peer has asked since the last trim.
/// Their parts are in the cache, and would be of no use if the next try took further moves.
#[derive(Default)]
pub(super) struct UnfinishedMoves(BTreeMap<(Family, LogIndex), (LogIndex, bool)>);

impl UnfinishedMoves {
    pub(super) fn trim(&mut self) {
        self.0.retain(|_, (_, is_used)| std::mem::take(is_used));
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
            let key = (lane.adj_rib_out.family, after);
            let unfinished = self.steps.unfinished_moves.0.get_mut(&key);
            let until = unfinished.map_or(until, |(until, is_used)| {
                *is_used = true;
                *until
            });
            self.tally.is_cut_short |= !self.steps.may_spend(Work::Urgent);
            if !self.steps.may_spend(Work::Urgent) {
                return false;
            }
            self.note_scan(lane, Span::ALL);
            // One index says how far this has come in all ranges, so they are all dealt with or none.
            let Some(parcels) = self.encode_moves(lane, after, until) else {
                self.steps.unfinished_moves.0.insert(key, (until, true));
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
        until: LogIndex,
    ) -> Option<Vec<Verdict>> {
        let mut parcels = Vec::new();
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
                let cached = self.steps.cached(&step);
                match cached.or_else(|| self.steps.encode(&step, Work::Urgent))? {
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
