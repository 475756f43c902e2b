//! Reading a page as of many views at once: row by row, in the order of their positions.

use bgp::Payload;
use ids::LogIndex;

use super::{
    page::{Page, Undo},
    pins::Pin,
    values::Value,
};
use crate::{
    family::TableFormat,
    position::{Position, Span},
};

/// The offset of no entry.
const NONE: u32 = u32::MAX;

/// A page's undo entries, by row.
pub(super) struct Histories<'a, F: TableFormat> {
    page: &'a Page<F>,
    entries: &'a [Undo<F::Payload>],
    /// Each row's last entry, and for each entry the one before it.
    last: Vec<u32>,
    earlier: Vec<u32>,
}

impl<'a, F: TableFormat> Histories<'a, F> {
    pub(super) fn new(page: &'a Page<F>) -> Self {
        let (entries, mut last) = (&page.undo[..], vec![NONE; page.rows.len()]);
        let link =
            |(at, entry): (u32, &Undo<_>)| std::mem::replace(&mut last[entry.row as usize], at);
        let earlier = (0..).zip(entries).map(link).collect();
        Histories {
            page,
            entries,
            last,
            earlier,
        }
    }

    /// The rows in a span that have changed after an index or are meant anyway, in order of position.
    pub(super) fn rows(
        &self,
        span: Span,
        from: LogIndex,
        is_meant: impl Fn(u32) -> bool,
    ) -> Vec<(Position, u32)> {
        let rows = (0..).zip(&self.page.rows).filter(|&(number, row)| {
            let last = self.entries.get(self.last[number as usize] as usize);
            (last.is_some_and(|it| it.index > from) || is_meant(number))
                && !row.is_vacant()
                && span.within(row.bucket.span()).is_some()
        });
        let placed = rows.map(|(number, row)| (row.position(), number));
        let mut rows = Vec::from_iter(placed.filter(|it| span.contains(it.0)));
        rows.sort_unstable();
        rows
    }

    pub(super) fn of(&self, row: u32) -> History<'_, F::Payload> {
        History {
            entries: self.entries,
            earlier: &self.earlier,
            next: self.last[row as usize],
            value: self.page.rows[row as usize].value,
        }
    }
}

/// One row's values, to be read from the present backwards.
#[derive(Clone, Copy)]
pub(super) struct History<'a, P> {
    entries: &'a [Undo<P>],
    earlier: &'a [u32],
    next: u32,
    value: Value<P>,
}

impl<P: Payload> History<'_, P> {
    /// Its value at an index that is no later than the last, and since when it had that.
    pub(super) fn at(&mut self, index: LogIndex) -> (Value<P>, LogIndex) {
        while let Some(entry) = self.entries.get(self.next as usize) {
            if entry.index <= index {
                return (self.value, entry.index);
            }
            (self.value, self.next) = (entry.old, self.earlier[self.next as usize]);
        }
        (self.value, LogIndex(0))
    }

    /// Its value at an index, where zero stands for the empty table.
    pub(super) fn at_base(mut self, base: LogIndex) -> Value<P> {
        match base {
            LogIndex(0) => Value::default(),
            _ => self.at(base).0,
        }
    }
}

/// Which of some views have a position, for positions that rise.
pub(super) struct Covering<'a> {
    pins: &'a [Pin],
    indexes: Vec<LogIndex>,
    /// Where the next view begins or ends.
    until: Position,
}

impl<'a> Covering<'a> {
    pub(super) fn new(pins: &'a [Pin]) -> Self {
        Covering {
            pins,
            indexes: Vec::new(),
            until: 0,
        }
    }

    /// Their indexes, in order.
    pub(super) fn at(&mut self, position: Position) -> &[LogIndex] {
        if position >= self.until {
            let edges = self.pins.iter().flat_map(|it| [it.span.start, it.span.end]);
            self.until = edges
                .filter(|&it| it > position)
                .min()
                .unwrap_or(Span::ALL.end);
            let covering = self.pins.iter().filter(|it| it.span.contains(position));
            self.indexes = covering.map(|it| it.index).collect();
            self.indexes.sort_unstable();
        }
        &self.indexes
    }
}
