//! The entries that may go into one chunk, and where that chunk ends.
//!
//! A plan offers entries by number. How many bytes they make depends on their attributes, on the
//! policy and on the dialect, so only an encoder can tell. It is given entries until it is full,
//! and the rest are offered again for the next chunk.

use std::ops::AddAssign;

use bgp::Payload;
use ids::{LogIndex, ShardId};

use super::{
    overtaken::Overtaken,
    position::{Position, Step},
    update_group::UpdateGroup,
};
use crate::{
    family::TableFormat,
    limits::READ_PER_WRITTEN,
    loc_rib::{ChoiceId, DecisionId, Entry, EntryId, Since, Table},
};

/// What looking at one row costs, as so many bytes read.
pub(super) const ROW_BYTES: usize = 64;

/// An entry in a pass.
#[derive(Clone, Copy)]
pub(super) struct Item<F: TableFormat> {
    pub(super) entry: EntryId,
    /// Its decision at `from`, if the history was asked.
    pub(super) old: Option<ChoiceId<F::Payload>>,
}

impl<F: TableFormat> Item<F> {
    /// One that had the decision `old` from `index` on. Only up to `certain_to` is the peer known to hold that.
    #[inline]
    pub(super) fn recalled(
        entry: EntryId,
        (old, index): (Option<ChoiceId<F::Payload>>, LogIndex),
        certain_to: Option<LogIndex>,
    ) -> Item<F> {
        // An entry that is new may follow a withdrawal that was left out, and has been forgotten.
        let is_held = certain_to.is_none_or(|it| LogIndex(0) < index && index <= it);
        let (id, payload) = (DecisionId::UNKNOWN, F::Payload::WITHDRAWN);
        let old = if is_held {
            old
        } else {
            Some(ChoiceId { id, payload })
        };
        Item { entry, old }
    }
}

/// All that the table knows of an entry in a pass.
#[derive(Clone)]
pub(super) struct Row<'a, F: TableFormat> {
    pub(super) id: EntryId,
    pub(super) entry: Entry<F>,
    pub(super) since: Option<&'a Since>,
    /// Its decision at `from`, if the history knows it.
    pub(super) recalled: Option<Option<ChoiceId<F::Payload>>>,
    /// The table has a newer decision by now, so nothing can prove this one.
    pub(super) is_replaced: bool,
    pub(super) shard: ShardId,
    /// None unless the pass has been put in order.
    pub(super) bucket: Option<u16>,
}

impl<F: TableFormat> Row<'_, F> {
    /// Whether one of its decisions makes too many bytes for a group to be encoded in one go.
    #[inline]
    pub(super) fn is_large(&self, group: &UpdateGroup, table: &Table<F>) -> bool {
        self.decisions()
            .any(|it| group.finds_large(table.decision(it.id)))
    }

    /// The new decision, and then the old one.
    #[inline]
    pub(super) fn decisions(&self) -> impl Iterator<Item = ChoiceId<F::Payload>> + use<F> {
        [self.entry.decision, self.recalled.flatten()]
            .into_iter()
            .flatten()
    }

    pub(super) fn position(&self) -> Option<Position<F>> {
        let bucket = self.bucket?.into();
        Some(Position::new(bucket, self.shard, &self.entry.key))
    }
}

/// The work that has gone into some chunks, in bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    pub(super) written: usize,
    pub(super) read: usize,
}

impl Cost {
    #[inline]
    pub(super) fn bytes(self) -> usize {
        self.written.max(self.read / READ_PER_WRITTEN)
    }

    #[inline]
    pub(super) fn since(self, earlier: Cost) -> Cost {
        Cost {
            written: self.written - earlier.written,
            read: self.read - earlier.read,
        }
    }
}

impl AddAssign for Cost {
    #[inline]
    fn add_assign(&mut self, other: Cost) {
        self.written += other.written;
        self.read += other.read;
    }
}

/// Makes chunks of the rows that it is given.
pub(super) trait Fill<F: TableFormat> {
    /// Takes a row from `step` on. If it becomes full in the middle, returns the step to go on with.
    fn add(&mut self, row: &Row<'_, F>, step: Step) -> Option<Step>;

    /// Whether it has used up this fraction of its room.
    fn has_used(&self, one_in: usize) -> bool;
}

/// The entries that are offered for one chunk.
pub(super) struct Share<F: TableFormat> {
    pub(super) items: Vec<Item<F>>,
    /// The bucket of each item. Empty if they are a whole pass in no order, which cannot be cut.
    pub(super) buckets: Vec<u16>,
    /// Those of one bucket and shard are in the order of their keys, and so can be cut apart.
    pub(super) is_sorted: bool,
    /// What some items were at the end of the pass, by their numbers.
    pub(super) overtaken: Vec<(usize, Entry<F>)>,
    /// The items' old decisions came from the history, which still holds them.
    pub(super) recalled: bool,
    /// It has every entry of its stretch that has changed, up to this moment.
    pub(super) is_current: bool,
    /// The newest index of an entry that the plan or the quarantine left to the next pass, or zero.
    pub(super) left_out: LogIndex,
    /// It may have a route that was not there at the end of its pass.
    pub(super) may_revive: bool,
    /// No route that was left out as newborn has last changed before this index.
    pub(super) newborn: Option<LogIndex>,
    pub(super) start: Position<F>,
    pub(super) end: Position<F>,
}

impl<F: TableFormat> Share<F> {
    /// Reads its entries, and brings their decisions into the processor's cache.
    pub(super) fn rows<'a>(&self, table: &'a Table<F>) -> Vec<Row<'a, F>> {
        // A loop that does nothing else waits for many cache misses at once.
        let entries: Vec<Entry<F>> = (self.items.iter())
            .map(|item| table.entry(item.entry).clone())
            .collect();
        let news = entries.iter().filter_map(|entry| entry.decision);
        table.warm(news.map(|it| it.id));
        if self.recalled {
            table.warm(self.items.iter().filter_map(|item| Some(item.old?.id)));
        }
        let row = |(n, (entry, item)): (usize, (Entry<F>, &Item<F>))| Row {
            id: item.entry,
            entry,
            since: table.since(item.entry),
            recalled: (self.recalled && item.old.is_none_or(|old| table.remembers(old.id)))
                .then_some(item.old),
            is_replaced: false,
            shard: item.entry.shard(),
            bucket: self.buckets.get(n).copied(),
        };
        let rows = entries.into_iter().zip(&self.items).enumerate();
        rows.map(row).collect()
    }

    /// For a closing pass that ends at `to`. Takes out the routes that were born later, which nobody is owed
    /// yet, and which would have the peer keep the tombstones of all that lived meanwhile.
    pub(super) fn leave_out_newborn(
        &mut self,
        rows: &mut Vec<Row<'_, F>>,
        to: LogIndex,
        table: &Table<F>,
    ) {
        rows.retain(|row| {
            let is_older = table.has_since(row.id, to);
            if !is_older && row.entry.index > to {
                self.left_out = self.left_out.max(row.entry.index);
                let born = row.since.map_or(row.entry.index, Since::earliest);
                self.newborn = Some(self.newborn.map_or(born, |it| it.min(born)));
                return false;
            }
            if row.entry.index > to && table.has_revived(row.shard, to) {
                self.may_revive = true;
            }
            true
        });
    }

    /// Notes which items have changed again, and are known as they were.
    pub(super) fn recall(&mut self, overtaken: &Overtaken<F>, table: &Table<F>) {
        let items = self.items.iter().enumerate();
        let known = items.filter_map(|(n, item)| Some((n, overtaken.entry(item.entry, table)?)));
        self.overtaken = known.collect();
    }

    /// Takes those of its `rows` back to the end of the pass.
    pub(super) fn rewind(&mut self, rows: &mut [Row<'_, F>]) {
        for (n, entry) in self.overtaken.drain(..) {
            (rows[n].entry, rows[n].since, rows[n].is_replaced) = (entry, None, true);
        }
    }

    /// Ends it after some of its `rows`, if there are more. False if it cannot be cut there.
    pub(super) fn truncate(&mut self, rows: &mut Vec<Row<'_, F>>, count: usize) -> bool {
        let Some(next) = rows.get(count) else {
            return true;
        };
        let Some(end) = self.cut_between(&rows[count - 1], next) else {
            return false;
        };
        self.end = end;
        rows.truncate(count);
        true
    }

    fn cut_between(&self, last: &Row<'_, F>, next: &Row<'_, F>) -> Option<Position<F>> {
        let cut = next.position()?.after(&last.position()?);
        (self.is_sorted || cut.is_between_cells()).then_some(cut)
    }

    /// Gives `chunk` as many of its rows as fit, and returns where the next chunk begins. None if
    /// it would have to be cut, and cannot be.
    #[inline]
    pub(super) fn fill(
        &self,
        rows: &[Row<'_, F>],
        chunk: &mut impl Fill<F>,
    ) -> Option<Position<F>> {
        let mut last: Option<&Row<'_, F>> = None;
        for row in rows {
            let step = match last {
                None => (row.position()).map_or(Step::First, |first| {
                    self.start.step_of(&first, row.entry.index)
                }),
                // Routes that share attributes are in one bucket, so a cut between two costs no packing.
                Some(last) if chunk.has_used(1 + usize::from(last.bucket != row.bucket)) => {
                    return self.cut_between(last, row);
                }
                Some(_) => Step::First,
            };
            if let Some(step) = chunk.add(row, step) {
                let inside = row.position().filter(|_| self.is_sorted)?;
                return Some(inside.at(step, row.entry.index));
            }
            last = Some(row);
        }
        Some(self.end.clone())
    }
}
