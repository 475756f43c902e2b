//! Where the changes lie that may overtake a backlog. No answer rests on this, and nodes need not agree on it.
//!
//! The undo logs have every change for only a second or two, and a slow peer asks less often than that.

use std::collections::VecDeque;

use ids::LogIndex;

use super::table::Table;
use crate::{
    family::TableFormat,
    limits::{CALM_CHANGES, RETURNED_SPANS, TRICKLE_CHANGES},
    position::{Home, Span},
};

/// By rising index.
pub(crate) type Places = VecDeque<(LogIndex, Span)>;

#[derive(Clone, Default)]
pub(crate) struct Recent {
    /// The latest changes before the table's `whole_from`, without those that came in bursts.
    pub(crate) trickle: Places,
    /// No change after this index is missing there.
    complete_from: LogIndex,
    /// The new positions of the latest routes that returned under another home.
    pub(crate) returned: Places,
    /// Those of this index were too many to overtake anything.
    crowded_at: LogIndex,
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

    /// Routes that return to one home together take one entry.
    pub(super) fn note_return(&mut self, key: &F::Key, home: Home, index: LogIndex) {
        let (whole_from, place) = (self.whole_from(), Span::of_place(home.position::<F>(key)));
        let Recent {
            returned,
            crowded_at,
            ..
        } = &mut self.recent;
        match returned.back_mut() {
            _ if *crowded_at == index => return,
            Some((at, span)) if *at == index && home.span().contains(span.start) => {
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
            count if count > TRICKLE_CHANGES => return self.recent.complete_from = until,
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
}
