//! Where the changes lie that may overtake a backlog. No answer rests on this, and nodes need not agree on it.
//!
//! The undo logs have every change for only a second or two, and a slow peer asks less often than that.

use std::collections::VecDeque;

use arrayvec::ArrayVec;
use ids::LogIndex;

use super::table::Table;
use crate::{
    family::TableFormat,
    limits::{
        BURST_BUCKETS, CALM_CHANGES, LEAST_BURST_CHANGES, NEAR_CHANGES, RETURNED_SPANS,
        TRICKLE_CHANGES,
    },
    position::{Bucket, Span},
};

/// A burst's bucket is remembered if at least one in so many of its routes has changed.
const ROWS_PER_CHANGE: usize = 8;

/// By rising index.
pub(crate) type Places = VecDeque<(LogIndex, Span)>;

#[derive(Clone, Default)]
pub(crate) struct Recent {
    /// The latest changes before the table's `whole_from`, without those that came in bursts.
    pub(crate) trickle: Places,
    /// No change after this index is missing there.
    complete_from: LogIndex,
    /// The buckets in which the latest bursts lay, the oldest first.
    pub(crate) bursts: ArrayVec<Burst, BURST_BUCKETS>,
    /// The new positions of the latest routes that returned under another bucket.
    pub(crate) returned: Places,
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

    /// Notes the changes up to an index, before the undo logs may forget them.
    pub(super) fn note_trickle(&mut self, until: LogIndex) {
        let after = self.whole_from();
        let counts = self.changes_since(after).zip(self.changes_since(until));
        match counts.map_or(0, |(all, later)| all - later) {
            0 => return,
            count if count > TRICKLE_CHANGES => {
                if count <= NEAR_CHANGES {
                    self.note_burst((after, until), 1);
                }
                return self.recent.complete_from = until;
            }
            // Each place costs a peer a step, and so many take it several offers.
            count if count >= LEAST_BURST_CHANGES => self.note_burst((after, until), 2),
            _ => {}
        }
        let mut places = Vec::new();
        for page in self.pages(Span::ALL).filter(|it| it.changed > after) {
            let entries = page.since(after).iter().take_while(|it| it.index <= until);
            let place = |row| Span::of_place(page.rows[row as usize].position());
            places.extend(entries.map(|it| (it.index, place(it.row))));
        }
        places.sort_unstable();
        let Recent {
            trickle,
            complete_from,
            ..
        } = &mut self.recent;
        trickle.extend(places);
        let dropped = trickle.drain(..trickle.len().saturating_sub(CALM_CHANGES));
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
