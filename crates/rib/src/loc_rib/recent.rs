//! Where the changes lie that may overtake a backlog. No answer rests on this, and nodes need not agree on it.
//!
//! The undo logs have every change for only a second or two, and a slow peer asks less often than that.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use bgp::Family;
use ids::LogIndex;

use super::table::Table;
use crate::{
    family::TableFormat,
    limits::{
        BURST_BUCKETS, CALM_CHANGES, LEAST_BURST_CHANGES, NEAR_CHANGES, RETURNED_SPANS,
        TRICKLE_CHANGES,
    },
    position::{Bucket, Position, Span},
};

/// A burst's bucket is remembered if at least one in so many of its routes has changed.
const ROWS_PER_CHANGE: usize = 8;

#[derive(Clone, Default)]
pub(crate) struct Recent {
    /// The latest changes before the table's `whole_from`, by rising index. Those of floods are left out,
    /// and in families with route targets those of bursts too.
    pub(crate) trickle: VecDeque<(LogIndex, Position)>,
    /// Where the next of those are sorted, as that happens after nearly every pass.
    room: Vec<(LogIndex, Position)>,
    /// The index after which changes have last begun to come faster than a trickle, and how many have come since.
    burst: Option<(LogIndex, usize)>,
    /// No change after this index is missing there, or came in a burst.
    complete_from: LogIndex,
    /// The buckets in which the latest bursts lay, the oldest first. Only families with route targets have any.
    pub(crate) bursts: ArrayVec<Burst, BURST_BUCKETS>,
    /// The new positions of the latest routes that returned under another bucket, by rising index.
    pub(crate) returned: VecDeque<(LogIndex, Span)>,
    /// Those of this index were too many to overtake anything.
    crowded_at: LogIndex,
}

#[derive(Clone, Copy)]
pub(crate) struct Burst {
    pub(crate) bucket: Bucket,
    /// That of its last change there.
    pub(crate) index: LogIndex,
    /// Equal for the buckets of one burst.
    pub(crate) until: LogIndex,
}

impl Recent {
    /// That of a table whose past begins at this index.
    pub(super) fn from(complete_from: LogIndex) -> Recent {
        Recent {
            complete_from,
            ..Recent::default()
        }
    }

    /// Whether so many changes after an index are a trickle, or belong to a burst that is still short.
    /// One that goes on is a flood, whose beginning is then no more urgent than its end.
    fn is_short_burst(&mut self, after: LogIndex, count: usize) -> bool {
        if count <= TRICKLE_CHANGES {
            self.burst = None;
            return true;
        }
        let (since, all) = self.burst.get_or_insert((after, 0));
        *all += count;
        if *all > NEAR_CHANGES {
            (self.trickle).truncate(self.trickle.partition_point(|change| change.0 <= *since));
        }
        *all <= NEAR_CHANGES
    }
}

impl<F: TableFormat> Table<F> {
    pub(crate) fn recent(&self) -> &Recent {
        &self.recent
    }

    /// Routes that return to one bucket together take one entry.
    pub(super) fn note_return(&mut self, key: &F::Key, bucket: Bucket, index: LogIndex) {
        let (whole_from, place) = (self.whole_from(), Span::of_place(bucket.position::<F>(key)));
        let Recent {
            returned,
            crowded_at,
            ..
        } = &mut self.recent;
        match returned.back_mut() {
            _ if *crowded_at == index => return,
            Some((at, span)) if *at == index && bucket.span().contains(span.start) => {
                *span = Span::new(span.start.min(place.start), span.end.max(place.end));
            }
            _ => returned.push_back((index, place)),
        }
        if returned.len() > RETURNED_SPANS
            && returned.pop_front().is_some_and(|it| it.0 > whole_from)
        {
            returned.clear();
            *crowded_at = index;
        }
    }

    /// Like [`Table::changes_since`], but it also reaches back as far as changes have only trickled.
    pub(crate) fn changes_missed(&self, after: LogIndex) -> Option<usize> {
        let Recent {
            trickle,
            complete_from,
            ..
        } = &self.recent;
        (after >= *complete_from).then_some(())?;
        let earlier = trickle.len() - trickle.partition_point(|it| it.0 <= after);
        Some(earlier + self.changes_since(after.max(self.whole_from()))?)
    }

    /// The indexes and positions of the changes after one index and up to another, in order.
    pub(crate) fn positions_changed(
        &self,
        after: LogIndex,
        until: LogIndex,
    ) -> Vec<(LogIndex, Position)> {
        self.list_positions((after, until), Vec::new())
    }

    /// The same, in a list that is empty and may have room.
    fn list_positions(
        &self,
        (after, until): (LogIndex, LogIndex),
        mut all: Vec<(LogIndex, Position)>,
    ) -> Vec<(LogIndex, Position)> {
        for page in self.pages(Span::ALL).filter(|page| page.changed > after) {
            let entries = (page.since(after).iter()).take_while(|entry| entry.index <= until);
            all.extend(
                entries.map(|entry| (entry.index, page.rows[entry.row as usize].position())),
            );
        }
        all.sort_unstable();
        all
    }

    /// Notes the changes up to an index, before the undo logs may forget them.
    pub(super) fn note_trickle(&mut self, until: LogIndex, family: Family) {
        let after = self.whole_from();
        let counts = self.changes_since(after).zip(self.changes_since(until));
        let count = counts.map_or(0, |(all, later)| all - later);
        if count == 0 {
            return;
        }
        let (is_listed, most) = match family.is_constrained() {
            true => {
                // Each place costs a peer a step, and so many take it several offers.
                if (LEAST_BURST_CHANGES..=NEAR_CHANGES).contains(&count) {
                    self.note_burst((after, until), 1 + usize::from(count <= TRICKLE_CHANGES));
                }
                (count <= TRICKLE_CHANGES, CALM_CHANGES)
            }
            false => (self.recent.is_short_burst(after, count), NEAR_CHANGES),
        };
        self.recent.burst.take_if(|_| until >= self.changed);
        if count > TRICKLE_CHANGES {
            self.recent.complete_from = until;
        }
        if !is_listed {
            return;
        }
        let room = std::mem::take(&mut self.recent.room);
        self.recent.room = self.list_positions((after, until), room);
        let Recent {
            trickle,
            room,
            complete_from,
            ..
        } = &mut self.recent;
        trickle.extend(room.drain(..));
        let dropped = trickle.drain(..trickle.len().saturating_sub(most));
        *complete_from = dropped.fold(*complete_from, |last, it| last.max(it.0));
    }

    /// Notes the buckets of a burst, unless it is scattered over so many that each would split a peer's range in vain.
    fn note_burst(&mut self, (after, until): (LogIndex, LogIndex), least_changes: usize) {
        let changed = || self.pages(Span::ALL).filter(|it| it.changed > after);
        // In order, each with its last change, and how many more rows it may have.
        let mut buckets = ArrayVec::<(Bucket, LogIndex, isize), BURST_BUCKETS>::new();
        for page in changed() {
            for entry in page.since(after).iter().take_while(|it| it.index <= until) {
                let bucket = page.rows[entry.row as usize].bucket;
                let at = buckets.partition_point(|it| it.0 < bucket);
                let is_new = buckets.get(at).is_none_or(|it| it.0 != bucket);
                if is_new && buckets.try_insert(at, (bucket, entry.index, 0)).is_err() {
                    return;
                }
                let (_, index, rows) = &mut buckets[at];
                (*index, *rows) = (entry.index.max(*index), *rows + ROWS_PER_CHANGE as isize);
            }
        }
        buckets.retain(|it| it.2 >= (least_changes * ROWS_PER_CHANGE) as isize);
        let spans = ArrayVec::<_, BURST_BUCKETS>::from_iter(buckets.iter().map(|it| it.0.span()));
        let pages = changed().filter(|page| spans.iter().any(|it| it.within(page.span).is_some()));
        for run in pages.flat_map(|it| it.rows.chunk_by(|a, b| a.bucket == b.bucket)) {
            if let Ok(at) = buckets.binary_search_by_key(&run[0].bucket, |it| it.0) {
                buckets[at].2 -= run.len() as isize;
            }
        }
        buckets.retain(|it| it.2 >= 0);
        let bursts = &mut self.recent.bursts;
        bursts.drain(..buckets.len().saturating_sub(bursts.remaining_capacity()));
        bursts.extend(buckets.into_iter().map(|(bucket, index, _)| Burst {
            bucket,
            index,
            until,
        }));
    }
}
