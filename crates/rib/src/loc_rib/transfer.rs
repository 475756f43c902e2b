//! Telling a session's new standby what the peer holds, as far as the table has changed since.
//!
//! The owner lists the routes of a range that differ between the view's index and its own last change, the *base*.
//! The standby may be further on, so it looks up the others as of that base.

use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use ids::LogIndex;
use serde::{Deserialize, Serialize};

use super::{
    page::{Seen, Undo},
    portable::{Route, Routes, Writer},
    skips::{Skip, Skips},
    table::Table,
    values::Value,
};
use crate::{
    Malformed,
    family::TableFormat,
    limits::SLICE,
    position::{Home, Position, Span},
    secret::SecretHash,
};

/// What one slice takes from a former table.
const RECALLED_BYTES: usize = 128 << 10;

/// What became of some old values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Merged {
    /// They are known now.
    Done,
    /// The table has yet to get as far as their writer's. The same bytes will do then.
    Early,
    /// The table cannot tell any more how it stood when they were written. They must be written again.
    Late,
}

/// What comes before the routes, whose dates say when their rows were retired.
#[derive(Serialize, Deserialize)]
struct Head {
    span: Span,
    index: LogIndex,
    base: LogIndex,
    highest_id: u8,
    skips: Skips,
}

/// Names a row on every node.
type RowName<K> = (K, Home, LogIndex);

fn name_of<F: TableFormat>(route: &Route<F>) -> RowName<F::Key> {
    (route.key.clone(), route.home, route.date)
}

impl<F: TableFormat> Table<F> {
    /// Appends about `most_bytes` of what it knows of a span as of an index, from its start on.
    pub(super) fn write_old_values(
        &self,
        span: Span,
        index: LogIndex,
        most_bytes: usize,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        self.write_view((span, index), false, most_bytes, out)
            .map(drop)
    }

    /// Takes the start of a view from the table that it has replaced. Returns how far that has been dealt with.
    pub(super) fn recall(&mut self, former: &Table<F>, span: Span, index: LogIndex) -> Position {
        let gap = self.known.missing(span, index);
        let Some(gap) = gap.filter(|_| former.is_ready() && former.applied >= index) else {
            return span.end;
        };
        let mut bytes = Vec::new();
        let Some(end) = former.write_view((gap, index), true, RECALLED_BYTES, &mut bytes) else {
            return (former.known.missing(gap, index)).map_or(gap.end, |it| it.end);
        };
        let has_skipped = self.changed > former.applied;
        let merged = self.merge_view(&bytes, has_skipped);
        assert_eq!(merged, Ok(Merged::Done), "it is ready, and needs no base");
        self.known.skips.0.extend(has_skipped.then_some(Skip {
            span: Span::new(gap.start, end),
            view: index,
            after: former.applied,
            until: self.changed,
        }));
        end
    }

    /// If it `is_whole`, the base is the empty table, so the reader need share no index with the writer.
    /// Returns where it has ended.
    fn write_view(
        &self,
        (span, index): (Span, LogIndex),
        is_whole: bool,
        most_bytes: usize,
        out: &mut Vec<u8>,
    ) -> Option<Position> {
        let known_end = (self.known.missing(span, index)).map_or(span.end, |it| it.start);
        let mut span = Span::new(span.start, known_end).within(span)?;
        (self.is_ready() && index > LogIndex(0)).then_some(())?;
        let (mut routes, mut seen, mut effort) = (Writer::default(), Seen::default(), 0);
        'pages: for page in self.pages(span) {
            if effort > SLICE {
                span.end = page.span.start;
                break;
            }
            effort += page.changes_since(index);
            let mut differing = Vec::new();
            page.rows_at(span, (index, is_whole), &mut seen, |number, row, old| {
                let at_base = if is_whole {
                    Value::default()
                } else {
                    row.value
                };
                differing.extend((*old != at_base).then(|| (row.position(), number, old)));
            });
            differing.sort_unstable_by_key(|it| it.0);
            self.warm(differing.iter().filter_map(|it| self.values.newest(it.2)));
            for run in differing.chunk_by(|a, b| a.0 == b.0) {
                for &(_, number, old) in run {
                    let row = &page.rows[number as usize];
                    routes.push(self, row, old, page.retired_at(number));
                }
                if routes.len() >= most_bytes {
                    span.end = run[0].0 + 1;
                    break 'pages;
                }
            }
        }
        let head = Head {
            span,
            index,
            base: if is_whole { LogIndex(0) } else { self.changed },
            highest_id: self.highest_id,
            skips: Skips(self.known.skips.of(span, index).collect()),
        };
        *out = postcard::to_extend(&head, std::mem::take(out)).expect("plain values serialise");
        routes.finish(out);
        Some(span.end)
    }

    /// Makes the table right as of a view, and leaves it as it is for all others. What it knows already stays.
    pub(super) fn merge_old_values(&mut self, bytes: &[u8]) -> Result<Merged, Malformed> {
        self.merge_view(bytes, false)
    }

    /// `has_skipped` says that routes may have changed between the writer's last index and this table's first.
    fn merge_view(&mut self, bytes: &[u8], has_skipped: bool) -> Result<Merged, Malformed> {
        let (head, rest): (Head, _) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
        let mut routes = Routes::<F>::read(rest).ok_or(Malformed)?;
        if !self.is_ready() || self.applied < head.base {
            return Ok(Merged::Early);
        }
        while let Some(gap) = self.known.missing(head.span, head.index) {
            let rest = routes
                .all
                .extract_if(.., |it| !gap.has::<F>(it.home, &it.key));
            let rest = Vec::from_iter(rest);
            if has_skipped {
                self.retire_moved(&mut routes.all);
            } else if head.base > LogIndex(0)
                && (head.base < self.known.whole_from || self.has_moved(&routes.all, head.base))
            {
                return Ok(Merged::Late);
            }
            self.highest_id = self.highest_id.max(head.highest_id);
            self.fill(gap, &head, &routes);
            self.known.add(gap, head.index);
            self.known.skips.0.extend(head.skips.of(gap, head.index));
            routes.all = rest;
        }
        Ok(Merged::Done)
    }

    /// Dates the moves that happened in a part of the log that this node has skipped. Any index will do that is
    /// after the views of the former table, and not after the first that this one serves.
    fn retire_moved(&self, routes: &mut [Route<F>]) {
        for route in routes.iter_mut().filter(|it| it.date == LogIndex(0)) {
            let row = self.pages.find(&route.key).map(|id| self.pages.row(id));
            if row.is_some_and(|row| row.home != route.home) {
                route.date = self.changed;
            }
        }
    }

    /// Whether one of these routes, which the writer had not retired, may have to be. That takes the index of
    /// the move, which the writer will have when it is asked again. Each row is retired only once.
    fn has_moved(&self, routes: &[Route<F>], base: LogIndex) -> bool {
        let mut moved = HashSet::with_hasher(SecretHash);
        // A key that has been here, gone elsewhere and come back has a retired row in either place.
        for page in self.pages(Span::ALL).filter(|it| it.last_move > base) {
            let later = page.retired.iter().filter(|it| *it.1 > base);
            moved.extend(later.map(|it| &page.rows[*it.0 as usize].key));
        }
        routes.iter().filter(|it| it.date == LogIndex(0)).any(|it| {
            let row = self.pages.find(&it.key).map(|id| self.pages.row(id));
            row.is_some_and(|row| row.home != it.home) || moved.contains(&it.key)
        })
    }

    /// The retired rows in some span's pages, by name, each with its number in its page.
    fn retired_rows(&self, span: Span) -> HashMap<RowName<F::Key>, u32, SecretHash> {
        let each = self.pages(span).flat_map(|page| {
            page.retired.iter().map(|(&number, &index)| {
                let row = &page.rows[number as usize];
                ((row.key.clone(), row.home, index), number)
            })
        });
        each.collect()
    }

    fn fill(&mut self, span: Span, head: &Head, routes: &Routes<'_, F>) {
        // Adding a row can move others, so all are added before any is looked for.
        let retired = self.retired_rows(span);
        for route in routes.all.iter().filter(|it| !it.is_absent()) {
            if route.date == LogIndex(0) && self.pages.find(&route.key).is_none() {
                self.pages.add(&route.key, route.home);
            } else if route.date > LogIndex(0) && !retired.contains_key(&name_of(route)) {
                self.pages.add_retired(&route.key, route.home, route.date);
            }
        }
        let (retired, values) = (self.retired_rows(span), self.store_all(routes));
        let mut told = HashMap::<u32, Vec<_>, FixedState>::default();
        for (route, &value) in routes.all.iter().zip(&values) {
            let found = match route.date {
                LogIndex(0) => self.pages.find(&route.key).map(|id| (id.page, id.row)),
                _ => (retired.get(&name_of(route)))
                    .map(|&row| (self.pages.at(route.home.position::<F>(&route.key)), row)),
            };
            found.inspect(|&(page, row)| told.entry(page).or_default().push((row, value)));
        }
        for page in Vec::from_iter(self.pages.numbers(span)) {
            self.rewrite(page, span, head, told.remove(&page).unwrap_or_default());
        }
        values.into_iter().for_each(|it| self.values.release(it));
        self.values.free_released();
    }

    /// Gives the rows of one page in a span their values as of the view: those `told`, or else those at the base.
    fn rewrite(
        &mut self,
        number: u32,
        span: Span,
        head: &Head,
        told: Vec<(u32, Value<F::Payload>)>,
    ) {
        let (page, index) = (self.pages.page(number), head.index);
        let is_whole = head.base == LogIndex(0);
        if told.is_empty() && page.changes_since(index) == 0 && !is_whole {
            return;
        }
        let [had, mut wanted] = [index, head.base].map(|at| {
            let mut all = HashMap::<_, _, FixedState>::default();
            let is_empty = at == LogIndex(0);
            let each = |row, _, old: &Value<_>| {
                all.insert(row, if is_empty { Value::default() } else { *old });
            };
            page.rows_at(span, (at, is_empty), &mut Seen::default(), each);
            all
        });
        let present = |row: u32| page.rows[row as usize].value;
        for &row in had.keys() {
            wanted.entry(row).or_insert(present(row));
        }
        wanted.extend(told);
        // The first entry keeps earlier views as they were, and the second is found by this one alone.
        let mut entries = [Vec::new(), Vec::new()];
        for (row, old) in wanted {
            let before = had.get(&row).copied().unwrap_or(present(row));
            if old != before {
                entries[0].push((index, row, before));
                entries[1].push((LogIndex(index.0 + 1), row, old));
            }
        }
        let at = page.undo.len() - page.changes_since(index);
        let entries = entries.concat().into_iter().map(|(index, row, old)| Undo {
            index,
            row,
            old: self.values.hold(old),
        });
        self.pages.undo_entries += entries.len();
        let page = self.pages.page_mut(number);
        page.undo.splice(at..at, entries);
        page.changed = page
            .changed
            .max(if is_whole { self.changed } else { head.base });
    }
}
