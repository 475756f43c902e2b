//! Telling a session's new standby what the peer holds, as far as the table has changed since.
//!
//! Many slow peers hold much the same, each by views of its own. So one piece tells many views, and lists a route
//! only where its value differs from that of the next later view at its position. That view is told in the same piece,
//! or both nodes know it already. After the last comes the owner's last change, the *base*. The standby may be further on,
//! so it looks values up as of that base.

use bgp::Payload;
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashSet};
use ids::LogIndex;
use serde::{Deserialize, Serialize};

use super::{
    history::{Covering, Histories, History},
    page::Undo,
    pins::Pin,
    portable::{Route, Routes, Writer},
    skips::{Skip, Skips},
    table::Table,
    told::ToldDecisions,
    values::Value,
};
use crate::{
    Malformed,
    family::TableFormat,
    limits::SLICE,
    position::{Bucket, Position, Span},
    secret::SecretHash,
};

/// What one slice takes from a former table.
const RECALLED_BYTES: usize = 128 << 10;

/// A piece ends with the page in which its writer has read so many undo entries.
const PIECE_ENTRIES: usize = 4 * SLICE;

/// What became of some old values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Merged {
    /// They are known now.
    Done,
    /// The table has yet to get as far as their writer's. The same bytes will do then.
    Early,
    /// What the table knows has changed since they were asked for. They must be asked for again.
    Late,
}

/// What comes before the routes, whose dates say when their rows were retired.
#[derive(Serialize, Deserialize)]
struct Head {
    span: Span,
    /// The views that are told, and those that the reader must know. All lie in the span.
    wanted: Vec<Pin>,
    known: Vec<Pin>,
    /// For each route, the index of the view that has this value.
    indexes: Vec<LogIndex>,
    /// Zero stands for the empty table.
    base: LogIndex,
    highest_id: u8,
    skips: Skips,
}

/// A row's number, the index of a view, and its value in that.
type Told<P> = (u32, LogIndex, Value<P>);

fn hull(pins: &[Pin]) -> Option<Span> {
    let spans = pins.iter().map(|it| it.span);
    spans.reduce(|all, it| Span::new(all.start.min(it.start), all.end.max(it.end)))
}

fn oldest(pins: &[Pin]) -> LogIndex {
    pins.iter().map(|it| it.index).min().unwrap_or_default()
}

/// Names a row on every node.
type RowName<K> = (K, Bucket, LogIndex);

fn name_of<F: TableFormat>(route: &Route<F>) -> RowName<F::Key> {
    (route.key.clone(), route.bucket, route.date)
}

impl<F: TableFormat> Table<F> {
    /// At most so many of its own views, from which the `wanted` ones may differ less than from the present.
    pub(super) fn views_near(&self, wanted: &[Pin], most: usize) -> Vec<Pin> {
        let Some(span) = hull(wanted).filter(|&it| !self.has_shed(it)) else {
            return Vec::new();
        };
        let later = self.known.after(oldest(wanted));
        let near = later.filter_map(|(index, its)| {
            Pin {
                index,
                span: its,
                ..wanted[0]
            }
            .within(span)
        });
        // Most views are of one route that has overtaken a backlog.
        let is_wide = |it: &Pin| Span::of_place(it.span.start).end < it.span.end;
        let near = Vec::from_iter(near.filter(|it| is_wide(it) && !self.has_skipped(it)));
        near.iter()
            .copied()
            .step_by(near.len().div_ceil(most).max(1))
            .collect()
    }

    /// Such a value must not pass from one peer's view to another's.
    fn has_shed(&self, span: Span) -> bool {
        (self.pages(span)).any(|page| page.undo.iter().any(|it| it.old.is_shed()))
    }

    /// Nodes may then differ in the rows by which the view holds its routes.
    fn has_skipped(&self, pin: &Pin) -> bool {
        self.known.skips.of(pin.span, pin.index).next().is_some()
    }

    fn can_refer_to(&self, pin: &Pin) -> bool {
        self.knows(pin.span, pin.index) && pin.index <= self.applied && !self.has_skipped(pin)
    }

    /// Appends about `most_bytes` of what it knows of some views, from their lowest position on.
    pub(super) fn write_old_values(
        &self,
        [wanted, known]: [&[Pin]; 2],
        most_bytes: usize,
        told: &mut ToldDecisions,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        self.write_views(
            [wanted, known],
            self.changed,
            most_bytes,
            Writer::after(told),
            out,
        )
        .map(drop)
    }

    /// Takes the start of a view from the table that it has replaced. Returns how far that has been dealt with.
    pub(super) fn recall(
        &mut self,
        former: &Table<F>,
        pin @ Pin { span, index, .. }: Pin,
    ) -> Position {
        let gap = self.known.missing(span, index);
        let Some(gap) = gap.filter(|_| former.is_ready() && former.applied >= index) else {
            return span.end;
        };
        let (wanted, mut bytes) = ([Pin { span: gap, ..pin }], Vec::new());
        let Some(end) = former.write_views(
            [&wanted, &[]],
            LogIndex(0),
            RECALLED_BYTES,
            Writer::default(),
            &mut bytes,
        ) else {
            return (former.known.missing(gap, index)).map_or(gap.end, |it| it.end);
        };
        let has_skipped = self.changed > former.applied;
        let merged = self.merge_views(&bytes, has_skipped);
        assert_eq!(merged, Ok(Merged::Done), "it is ready, and needs no base");
        self.known.skips.0.extend(has_skipped.then_some(Skip {
            span: Span::new(gap.start, end),
            view: index,
            after: former.applied,
            until: self.changed,
        }));
        end
    }

    /// The `base` is its last change, or zero if the reader shares no index with it. Returns where it has ended.
    fn write_views(
        &self,
        [wanted, known]: [&[Pin]; 2],
        base: LogIndex,
        most_bytes: usize,
        mut routes: Writer<'_>,
        out: &mut Vec<u8>,
    ) -> Option<Position> {
        let wanted = Vec::from_iter(wanted.iter().filter_map(|pin| {
            let gap = self.known.missing(pin.span, pin.index);
            pin.within(Span::new(0, gap.map_or(pin.span.end, |it| it.start)))
        }));
        let known = Vec::from_iter(known.iter().copied().filter(|it| self.can_refer_to(it)));
        let (mut span, from) = (hull(&wanted)?, oldest(&wanted));
        (self.is_ready() && from > LogIndex(0)).then_some(())?;
        let mut covering = [&wanted, &known].map(|it| Covering::new(it));
        let (mut indexes, mut effort) = (Vec::new(), 0);
        'pages: for page in self.pages(span) {
            if effort > PIECE_ENTRIES {
                span.end = page.span.start;
                break;
            }
            effort += page.changes_since(from);
            let histories = Histories::new(page);
            for run in histories
                .rows(span, from, |_| base == LogIndex(0))
                .chunk_by(|a, b| a.0 == b.0)
            {
                let views = covering.each_mut().map(|it| it.at(run[0].0));
                for &(_, number) in run {
                    differences(histories.of(number), base, views, |index, value| {
                        routes.push(
                            self,
                            &page.rows[number as usize],
                            value,
                            page.retired_at(number),
                        );
                        indexes.push(index);
                    });
                }
                if routes.len() >= most_bytes {
                    span.end = run[0].0 + 1;
                    break 'pages;
                }
            }
        }
        let [wanted, known] =
            [wanted, known].map(|all| Vec::from_iter(all.iter().filter_map(|it| it.within(span))));
        let skips = wanted
            .iter()
            .flat_map(|it| self.known.skips.of(it.span, it.index));
        let head = Head {
            span,
            skips: Skips(skips.collect()),
            wanted,
            known,
            indexes,
            base,
            highest_id: self.highest_id,
        };
        *out = postcard::to_extend(&head, std::mem::take(out)).expect("plain values serialise");
        routes.finish(out);
        Some(span.end)
    }

    /// Makes the table right as of some views, and leaves it as it is for all that it knows already.
    pub(super) fn merge_old_values(&mut self, bytes: &[u8]) -> Result<Merged, Malformed> {
        self.merge_views(bytes, false)
    }

    /// `has_skipped` says that routes may have changed between the writer's last index and this table's first.
    fn merge_views(&mut self, bytes: &[u8], has_skipped: bool) -> Result<Merged, Malformed> {
        let (head, rest): (Head, _) = postcard::take_from_bytes(bytes).map_err(|_| Malformed)?;
        if !self.is_ready() || self.applied < head.base {
            return Ok(Merged::Early);
        }
        let mut has_freed_one = false;
        let routes = Routes::<F>::read(rest, |name| {
            let found = self.values.decisions.find(name);
            has_freed_one = found.is_none();
            found
        });
        if has_freed_one {
            return Ok(Merged::Late);
        }
        let routes = routes.filter(|it| it.all.len() == head.indexes.len());
        let mut routes = routes.ok_or(Malformed)?;
        if has_skipped {
            self.retire_moved(&mut routes.all);
        }
        let is_missing = |it: &Pin| self.known.missing(it.span, it.index) == Some(it.span);
        let has_lost_base = head.base > LogIndex(0)
            && (head.base < self.known.whole_from || self.has_moved(&routes.all, head.base));
        if has_lost_base
            || !head.wanted.iter().all(is_missing)
            || !head.known.iter().all(|it| self.can_refer_to(it))
            || !head.known.is_empty() && self.has_shed(head.span)
        {
            return Ok(Merged::Late);
        }
        self.highest_id = self.highest_id.max(head.highest_id);
        self.fill(&head, &routes);
        self.known.add(&head.wanted);
        self.known.skips.0.extend(head.skips.0);
        Ok(Merged::Done)
    }

    /// Dates the moves that happened in a part of the log that this node has skipped. Any index will do that is
    /// after the views of the former table, and not after the first that this one serves.
    fn retire_moved(&self, routes: &mut [Route<F>]) {
        for route in routes.iter_mut().filter(|it| it.date == LogIndex(0)) {
            let row = self.pages.find(&route.key).map(|id| self.pages.row(id));
            if row.is_some_and(|row| row.bucket != route.bucket) {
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
            row.is_some_and(|row| row.bucket != it.bucket) || moved.contains(&it.key)
        })
    }

    /// The retired rows in some span's pages, by name, each with its number in its page.
    fn retired_rows(&self, span: Span) -> HashMap<RowName<F::Key>, u32, SecretHash> {
        let each = self.pages(span).flat_map(|page| {
            page.retired.iter().map(|(&number, &index)| {
                let row = &page.rows[number as usize];
                ((row.key.clone(), row.bucket, index), number)
            })
        });
        each.collect()
    }

    fn fill(&mut self, head: &Head, routes: &Routes<'_, F>) {
        // Adding a row can move others, so all are added before any is looked for.
        let retired = self.retired_rows(head.span);
        let rows = routes.all.chunk_by(|a, b| name_of(a) == name_of(b));
        for route in rows.filter_map(|values| values.iter().find(|it| !it.is_absent())) {
            if route.date == LogIndex(0) && self.pages.find(&route.key).is_none() {
                self.pages.add(&route.key, route.bucket);
            } else if route.date > LogIndex(0) && !retired.contains_key(&name_of(route)) {
                self.pages.add_retired(&route.key, route.bucket, route.date);
            }
        }
        let (retired, values) = (self.retired_rows(head.span), self.store_all(routes));
        let mut told = HashMap::<u32, Vec<_>, FixedState>::default();
        for ((route, &index), &value) in routes.all.iter().zip(&head.indexes).zip(&values) {
            let found = match route.date {
                LogIndex(0) => self.pages.find(&route.key).map(|id| (id.page, id.row)),
                _ => (retired.get(&name_of(route)))
                    .map(|&row| (self.pages.at(route.bucket.position::<F>(&route.key)), row)),
            };
            found.inspect(|&(page, row)| told.entry(page).or_default().push((row, index, value)));
        }
        let mut covering = [&head.wanted, &head.known].map(|it| Covering::new(it));
        let own = self.known.after(LogIndex(0));
        let own = Vec::from_iter(own.filter(|it| it.1.within(head.span).is_some()));
        for page in Vec::from_iter(self.pages.numbers(head.span)) {
            let span = self.pages.page(page).span;
            let kept = Vec::from_iter(
                own.iter()
                    .filter_map(|it| it.1.within(span).and(Some(it.0))),
            );
            self.rewrite(
                page,
                head,
                (&mut covering, &kept),
                told.remove(&page).unwrap_or_default(),
            );
        }
        values.into_iter().for_each(|it| self.values.release(it));
        self.values.free_released();
    }

    /// Gives the rows of one page their values in the wanted views. The views at the indexes `kept` stay as they are.
    fn rewrite(
        &mut self,
        number: u32,
        head: &Head,
        (covering, kept): (&mut [Covering<'_>; 2], &[LogIndex]),
        mut told: Vec<Told<F::Payload>>,
    ) {
        told.sort_unstable_by_key(|it| (it.0, it.1));
        let page = self.pages.page(number);
        let mut told_of = vec![&told[..0]; page.rows.len()];
        (told.chunk_by(|a, b| a.0 == b.0)).for_each(|it| told_of[it[0].0 as usize] = it);
        let (histories, is_whole) = (Histories::new(page), head.base == LogIndex(0));
        let rows = histories.rows(head.span, oldest(&head.wanted), |row| {
            is_whole || !told_of[row as usize].is_empty()
        });
        if rows.is_empty() {
            return;
        }
        // A run of views finds its value in an entry after the last. One at the first keeps earlier views as they were.
        let (mut starts, mut ends) = (Vec::new(), Vec::new());
        for (position, row) in rows {
            let [wanted, known] = covering.each_mut().map(|it| it.at(position));
            let told = (told_of[row as usize], head.base);
            corrections(
                histories.of(row),
                told,
                [wanted, known, kept],
                |first, (last, due)| {
                    let mut entry = |(index, old)| Undo {
                        index,
                        row,
                        old: self.values.hold(old),
                    };
                    starts.extend(first.map(&mut entry));
                    ends.push(entry((LogIndex(last.0 + 1), due)));
                },
            );
        }
        self.pages.undo_entries += starts.len() + ends.len();
        let page = self.pages.page_mut(number);
        if !ends.is_empty() {
            // Of a row's entries at one index, the first counts.
            page.undo = [&ends[..], &page.undo, &starts].concat();
            page.undo.sort_by_key(|it| it.index);
        }
        let told_up_to = if is_whole { self.changed } else { head.base };
        page.changed = page.changed.max(told_up_to);
        page.last_withdrawal = page.last_withdrawal.max(told_up_to);
        page.targets.covers_from = page.targets.covers_from.max(told_up_to);
    }
}

/// The last of some rising indexes that is before `end`.
fn last_before(all: &[LogIndex], end: LogIndex) -> Option<LogIndex> {
    all[..all.partition_point(|&it| it < end)].last().copied()
}

/// The first that is not before `start`.
fn first_from(all: &[LogIndex], start: LogIndex) -> Option<LogIndex> {
    all.get(all.partition_point(|&it| it < start)).copied()
}

/// Lists the `wanted` views in which a row differs from the next later view, each with its value.
fn differences<P: Payload>(
    mut history: History<'_, P>,
    base: LogIndex,
    [wanted, known]: [&[LogIndex]; 2],
    mut each: impl FnMut(LogIndex, &Value<P>),
) {
    let (mut later, mut end) = (history.at_base(base), LogIndex(u64::MAX));
    while let Some(view) = last_before(wanted, end) {
        if let Some(next) = first_from(known, view).filter(|&it| it < end) {
            later = history.at(next).0;
        }
        let (value, since) = history.at(view);
        // A shed value may stand for several, which the reader can tell apart.
        if value != later || value.is_shed() {
            each(view, &value);
        }
        (later, end) = (value, since);
        if value.is_shed() {
            end = end.max(last_before(known, view).unwrap_or_default());
        }
    }
}

/// The reverse of [`differences`]. Lists the runs of indexes in which a row is wrong for some `wanted` views: the first with
/// the value before it, unless an undo entry has that, and the last with the value that is due. No index of `kept`,
/// which has all of `known`, lies inside a run.
fn corrections<P: Payload>(
    mut history: History<'_, P>,
    (told, base): (&[Told<P>], LogIndex),
    [wanted, known, kept]: [&[LogIndex]; 3],
    mut each: impl FnMut(Option<(LogIndex, Value<P>)>, (LogIndex, Value<P>)),
) {
    let after = |it: Option<LogIndex>| it.map_or(LogIndex(0), |it| LogIndex(it.0 + 1));
    let (at_base, mut end, mut of_known) = (history.at_base(base), LogIndex(u64::MAX), history);
    while let Some(view) = last_before(wanted, end) {
        let (earlier, later) = told.split_at(told.partition_point(|it| it.1 < view));
        let due = match (later.first(), first_from(known, view)) {
            (Some(&(_, index, value)), next) if next.is_none_or(|it| index < it) => value,
            (_, Some(next)) => of_known.at(next).0,
            _ => at_base,
        };
        let (had, since) = history.at(view);
        end = since.max(after(earlier.last().map(|it| it.1)));
        if had != due {
            end = end.max(after(last_before(kept, view)));
            // It takes in the indexes below that nobody knows, as the next view to be told there is most likely the same.
            each((end > since).then_some((end, had)), (view, due));
        }
    }
}
