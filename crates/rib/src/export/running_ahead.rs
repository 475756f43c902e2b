//! Sending a calm table's changes ahead of a peer's backlog, at the cost of no range.
//!
//! The positions of those routes are listed once, in the peer's [`Ahead`], and all have one view. So thousands of them cost
//! its standbys one pin. Every step of a range leaves them out, and is shared by the peers that have the same ones there.
//! A position leaves the list when its range has come to the same view.
//!
//! New rules or a burst can change all of them at once. No pull gives a peer more than its share of memory (I9), so the list
//! is then a backlog of its own: each pull brings a part of it to the present, the oldest first.
//!
//! The list is journalled like the ranges, so nodes need not agree on which changes were few.
//! Families with route targets have filters and an order of withdrawals, which only ranges keep. Their changes go by `overtaking`.

use std::{slice, sync::Arc};

use ids::LogIndex;

use super::{
    adj_rib_out::View,
    cache::{Takers, Verdict},
    picked::inside,
    pull::{Lane, Pull},
    source::Scope,
    steps::Work,
};
use crate::{Position, Span, limits::SHORT_STEP_BYTES, position::Bucket};

/// A peer has one position ahead for so many bytes of its share of memory, so its list takes a quarter as much as an offer (I9).
const SHARE_BYTES_PER_POSITION: usize = 32;
/// A pull takes no further step of the list after one in so many bytes of that share, and cuts each step at as much.
const STEPS_IN_A_SHARE: usize = 4;
/// No route joins the list once a lane's small changes have taken so many times the room of an offer, so the list of a
/// peer that is slower than the changes stops growing.
const MOST_OFFERS: usize = 4;
/// That room is checked after so many routes at most, as one bucket may have thousands with long attributes.
const STEP_POSITIONS: usize = 64;

impl Pull<'_> {
    /// Brings the routes that are ahead to the present as far as there is room, if the table is calm or their turn has come.
    /// Returns false if the whole pull had better wait for the exporter's next step.
    pub(super) fn update_ahead(&mut self, lane: &mut Lane<'_>) -> bool {
        let ranges = &lane.adj_rib_out.ranges;
        let mut parts = Vec::from_iter(ranges.parts_ahead().filter(|part| part.1 != lane.now));
        parts.sort_unstable_by_key(|&(span, view)| (view.turn(), view, span.start));
        let Some((ahead, &(_, oldest))) = ranges.ahead().zip(parts.first()) else {
            return true;
        };
        let is_oldest = ranges.views().all(|view| view.turn() >= oldest.turn());
        let is_due = is_oldest || oldest.rules != lane.now.rules || self.is_calm(lane);
        let others_end = self
            .end_of_longer_lists(lane)
            .filter(|_| !self.is_calm(lane));
        if !is_due && others_end.is_none() {
            return true;
        }
        let listed = Arc::clone(&ahead.positions);
        let most_bytes = self.tally.sent_bytes + self.room_ahead();
        for (span, view) in parts {
            let positions = inside(&listed, span);
            let Sent { count, left } = self.send_positions(lane, view, positions, most_bytes);
            let end = positions.get(count).copied().unwrap_or(span.end);
            if count > 0 {
                (lane.adj_rib_out).advance_ahead(Span::new(span.start, end), lane.now, &left);
            }
            if end < span.end {
                return self.tally.has_stepped;
            }
        }
        if let Some(until) = others_end {
            let (due, _) = (self.changes_in_backlog(lane, until, until)).unwrap_or_default();
            let (sent, _) = self.send_changes(lane, due, self.tally.sent_bytes);
            lane.adj_rib_out.add_ahead(sent, lane.now, until);
        }
        true
    }

    fn room_to_join(&self) -> usize {
        (self.pace.room_bytes.max(SHORT_STEP_BYTES / 2)).saturating_mul(MOST_OFFERS)
    }

    fn room_ahead(&self) -> usize {
        (self.share_bytes / STEPS_IN_A_SHARE).clamp(1, self.room_to_join())
    }

    /// The index up to which other peers' changes have run ahead, if that is further than this one's. When a table
    /// gets busy each peer goes on to there, or each would have a list of its own, and share no step of its backlog.
    fn end_of_longer_lists(&self, lane: &Lane<'_>) -> Option<LogIndex> {
        let until = *self.steps.ran_ahead_until.get(&lane.adj_rib_out.family)?;
        (lane.adj_rib_out.ranges.ahead()?.examined < until).then_some(until)
    }

    /// Sends the remembered changes that lie in the backlog, the oldest first as far as the list has room.
    /// The lane had no view older than `oldest` before this pull.
    pub(super) fn run_ahead(&mut self, lane: &mut Lane<'_>, oldest: LogIndex, had_bytes: usize) {
        if let Some((due, examined)) = self.changes_in_backlog(lane, oldest, lane.now.index) {
            let (sent, before_unsent) = self.send_changes(lane, due, had_bytes);
            (self.steps.ran_ahead_until).insert(lane.adj_rib_out.family, lane.now.index);
            (lane.adj_rib_out).add_ahead(sent, lane.now, examined.min(before_unsent));
        }
    }

    /// Returns the positions that it had room for, and an index that is before all other changes.
    fn send_changes(
        &mut self,
        lane: &Lane<'_>,
        mut due: Vec<Change>,
        had_bytes: usize,
    ) -> (Vec<Position>, LogIndex) {
        due.sort_unstable();
        due.dedup_by_key(|change| change.position);
        let (mut sent, mut examined) = (Vec::new(), lane.now.index);
        let room_bytes = self.room_to_join();
        // The routes of a bucket share UPDATEs, and other peers that have the same view there share the step.
        let buckets = due.chunk_by(Change::shares_step_with);
        for changes in buckets.flat_map(|bucket| bucket.chunks(STEP_POSITIONS)) {
            if !self.steps.may_spend(Work::Urgent)
                || !self.has_room_for_small_changes(had_bytes)
                || self.tally.sent_bytes - had_bytes >= room_bytes
            {
                examined = changes.iter().map(Change::before).fold(examined, Ord::min);
                continue;
            }
            let positions = Vec::from_iter(changes.iter().map(|change| change.position));
            let most_bytes = self.tally.sent_bytes + self.room_ahead();
            let Sent { count, left } =
                self.send_positions(lane, changes[0].view, &positions, most_bytes);
            let done = positions[..count].iter();
            sent.extend(done.filter(|position| left.binary_search(position).is_err()));
            examined = (changes[count..].iter().map(Change::before)).fold(examined, Ord::min);
        }
        #[cfg(test)]
        if !sent.is_empty() {
            self.steps.ways_taken.push("routes that run ahead");
        }
        (sent, examined)
    }

    /// With the index up to which there are no others. None if none can run ahead now.
    fn changes_in_backlog(
        &self,
        lane: &Lane<'_>,
        oldest: LogIndex,
        until: LogIndex,
    ) -> Option<(Vec<Change>, LogIndex)> {
        let (source, ranges) = (lane.source, &lane.adj_rib_out.ranges);
        // A quick peer soon comes to the rest of its first table.
        let is_overtaken = |view: View| view != lane.now && (self.pace.is_slow || !view.is_empty());
        let (listed, after) = match ranges.ahead() {
            Some(ahead) if ahead.views.only() != Some(lane.now) => return None,
            Some(ahead) => (&ahead.positions[..], ahead.examined),
            None if self.pace.is_slow && ranges.views().any(View::is_empty) => {
                (&[][..], oldest.min(lane.served_since))
            }
            None => (&[][..], oldest),
        };
        let most = (self.limits.most_ahead).min(self.share_bytes / SHARE_BYTES_PER_POSITION);
        let room = most.saturating_sub(listed.len());
        (room > 0 && source.changed() > after && ranges.views().any(is_overtaken)).then_some(())?;
        let trickle = &source.recent().trickle;
        let earlier = trickle.range(trickle.partition_point(|change| change.0 <= after)..);
        let latest = source.positions_changed(after.max(source.whole_from()), until);
        let all = earlier
            .take_while(|change| change.0 <= until)
            .chain(&latest)
            .map(|&(index, position)| Change {
                position,
                index,
                view: ranges.at(position),
            });
        let mut lacking = all.filter(|change| {
            change.view.index < change.index
                && is_overtaken(change.view)
                && !Span::URGENT.contains(change.position)
                && listed.binary_search(&change.position).is_err()
        });
        let due = Vec::from_iter(lacking.by_ref().take(room));
        Some((due, lacking.next().map_or(until, |next| next.before())))
    }

    /// Sends the difference between a view and the present for the routes at the first of some positions, which are in order.
    /// It takes no step once the pull has `most_bytes`, or the exporter's work is used up.
    fn send_positions(
        &mut self,
        lane: &Lane<'_>,
        view: View,
        positions: &[Position],
        most_bytes: usize,
    ) -> Sent {
        let (past, mut sent) = (self.past(lane, view), Sent::default());
        // Under other rules it walks every page that has one of them, and no other peer's small change may wait for that.
        // What overtakes a first table is itself a small change.
        let work = match past.scope == Scope::Changed || view.is_empty() {
            true => Work::Urgent,
            false => Work::Bulk,
        };
        'positions: while let rest @ &[first, ..] = &positions[sent.count..] {
            let all = Span::new(first, rest[rest.len() - 1] + 1);
            let extent =
                (lane.source).extent(all, view.index, past.scope, self.limits.step_changes);
            let mut span = Span::new(first, extent.end);
            self.note_scan(lane, span);
            let mut is_sent = past.scope == Scope::Changed && extent.changed <= view.index;
            if !is_sent && self.tally.sent_bytes >= most_bytes {
                break;
            }
            if !is_sent && !self.steps.may_spend(work) {
                self.tally.is_cut_short = true;
                break;
            }
            while !is_sent {
                let kind = (past.scope, Takers::Unfiltered);
                let step = lane.step(&past, kind, slice::from_ref(&span), extent.changed);
                let mut step = step.of_only(rest);
                step.most_bytes = self.room_ahead();
                let cached = self.steps.cached(&step);
                match cached.or_else(|| self.steps.encode(&step, work)) {
                    Some(Verdict::Cut(at)) => span.end = at,
                    Some(verdict) if self.send(&verdict, None) => is_sent = true,
                    Some(_) => break,
                    None => {
                        self.tally.is_cut_short = true;
                        break 'positions;
                    }
                }
            }
            let done = inside(rest, span);
            sent.count += done.len();
            sent.left.extend(done.iter().filter(|_| !is_sent));
        }
        #[cfg(test)]
        if !sent.left.is_empty() {
            self.steps.ways_taken.push("routes that cannot run ahead");
        }
        #[cfg(test)]
        if (1..positions.len()).contains(&sent.count) {
            self.steps
                .ways_taken
                .push("routes ahead that take several pulls");
        }
        sent
    }
}

/// How far some positions have been brought to the present.
#[derive(Default)]
struct Sent {
    /// So many have been dealt with.
    count: usize,
    /// Those of them that keep their view, as their page has a quarantined path.
    left: Vec<Position>,
}

/// A change that a peer lacks, with the view of its range.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Change {
    position: Position,
    index: LogIndex,
    view: View,
}

impl Change {
    fn before(&self) -> LogIndex {
        LogIndex(self.index.0 - 1)
    }

    fn shares_step_with(&self, other: &Change) -> bool {
        Bucket::at(self.position) == Bucket::at(other.position) && self.view == other.view
    }
}
