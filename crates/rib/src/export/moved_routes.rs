//! Routes that have returned at another position. Their old rows are withdrawn ahead of all else.

use ids::LogIndex;

use super::{
    cache::Verdict,
    pull::{Lane, Pull},
    source::Scope,
    steps::Work,
};
use crate::{Span, limits::CHUNK_BYTES};

impl Pull<'_> {
    /// Withdraws the routes that the peer holds by a position which they have left. Only then may it be
    /// sent anything newer, so it never holds one route by two positions. Returns whether that is done.
    pub(super) fn withdraw_moved(&mut self, lane: &mut Lane<'_>) -> bool {
        // They have room of their own, or other small changes could keep the whole family waiting.
        let most_bytes = self.tally.sent_bytes + CHUNK_BYTES;
        loop {
            let after = lane.adj_rib_out.newest();
            let moves = (lane.source).next_moves(after, self.limits.step_changes);
            let Some(until) = moves.filter(|_| after > LogIndex(0)) else {
                return true;
            };
            if !self.pace.may_begin && lane.adj_rib_out.ranges.len() == 1
                || self.tally.sent_bytes >= most_bytes
            {
                return false;
            }
            self.tally.is_cut_short |= !self.steps.may_spend(Work::Urgent);
            if !self.steps.may_spend(Work::Urgent) {
                return false;
            }
            self.note_scan(lane, Span::ALL);
            // One index says how far this has come in all ranges, so they are all dealt with or none.
            let Some(parcels) = self.encode_moves(lane, after, until) else {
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
        for ((span, view), only) in each.chain(ahead) {
            if view.is_empty() || !lane.source.has_moves(span, after) {
                continue;
            }
            let (past, spans) = (self.past(lane, view), [span]);
            let mut step = lane.step(
                &past,
                (Scope::Moved(after, until), past.takers(false)),
                &spans,
                until,
            );
            if let Some(positions) = only {
                step = step.of_only(positions);
            }
            let cached = self.steps.cached(&step);
            let parcel @ Verdict::Send(_) =
                cached.or_else(|| self.steps.encode(&step, Work::Urgent))?
            else {
                unreachable!("withdrawals are neither cut nor kept waiting");
            };
            parcels.push(parcel);
        }
        Some(parcels)
    }
}
