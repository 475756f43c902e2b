//! Which entries a pass deals with, and in what order.
//!
//! A big pass goes through its entries by bucket, the top bits of their decisions' hashes, and
//! within a bucket by shard. Prefixes that share attributes therefore land in one chunk, and a
//! position in that order means the same on every node. Putting entries in this order needs no
//! sorting: shards are visited one after another, and each entry is appended to its bucket.
//!
//! A plan does not depend on the treatment, so all update groups share it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::cursor::Pass;
use crate::{
    Index, SHARDS, ShardId, Table,
    limits::{CHUNK_ENTRIES, SLICE},
    table::{DecisionId, Entry, EntryId, Since},
};

const BUCKETS: usize = 2048;

/// A place in the order of a pass: a bucket, and a shard within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position(u32);

impl Position {
    pub(super) const START: Position = Position(0);
    pub(super) const END: Position = Position((BUCKETS * SHARDS) as u32);

    fn new(bucket: usize, shard: ShardId) -> Position {
        Position((bucket * SHARDS + shard.place()) as u32)
    }

    fn bucket(self) -> usize {
        self.0 as usize / SHARDS
    }
}

/// The part of a pass that decides its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Span {
    from: Index,
    to: Index,
    full: bool,
}

impl Span {
    pub(super) fn of(pass: &Pass) -> Span {
        Span {
            from: pass.from,
            to: pass.to,
            full: pass.is_full(),
        }
    }

    /// The changes in the history that name its entries. Without them, the table is scanned.
    fn changes(self, table: &Table) -> Option<Range<usize>> {
        (table.history().between(self.from, self.to)).filter(|_| !self.full)
    }

    /// The first change to each entry, which says what it held at `from`.
    fn recall(self, table: &Table, changes: Range<usize>) -> impl Iterator<Item = Item> {
        let undos = table.history().read(changes);
        let firsts = undos.filter(move |undo| undo.old_index <= self.from);
        firsts.map(|undo| Item {
            entry: undo.entry,
            old: undo.old,
        })
    }

    /// Its entries in one shard, and those that have changed again since.
    fn scan(self, table: &Table, shard: ShardId) -> impl Iterator<Item = (Item, &Entry)> {
        let slab = table.slab(shard);
        let entries = match self.full || slab.changed > self.from {
            true => &slab.entries[..],
            false => &[],
        };
        let concerns = move |entry: &Entry| match entry.decision {
            Some(_) => self.full || entry.index > self.from,
            None if self.from == Index(0) => entry.index > self.to,
            None => entry.index > self.from,
        };
        let concerned = (entries.iter().enumerate()).filter(move |(_, entry)| concerns(entry));
        concerned.map(move |(place, found)| {
            let entry = EntryId::new(shard, place);
            (Item { entry, old: None }, found)
        })
    }

    /// The whole pass as one share, if it is small enough for that.
    pub(super) fn at_once(self, table: &Table) -> Option<Share> {
        let changes = self.changes(table);
        let size = changes.as_ref().map_or_else(|| table.entries(), Range::len);
        if size > 2 * CHUNK_ENTRIES {
            return None;
        }
        let recalled = changes.is_some();
        let mut items = Vec::with_capacity(size);
        match changes {
            Some(changes) => items.extend(self.recall(table, changes)),
            None => items.extend(ShardId::all().flat_map(|s| self.scan(table, s).map(|(i, _)| i))),
        }
        Some(Share {
            items,
            recalled,
            left_out: Index(0),
            end: Position::END,
        })
    }
}

/// An entry in a pass.
#[derive(Clone, Copy)]
pub(super) struct Item {
    pub(super) entry: EntryId,
    /// Its decision at `from`, if the history was asked.
    pub(super) old: Option<DecisionId>,
}

/// The entries for one chunk.
pub(super) struct Share {
    pub(super) items: Vec<Item>,
    /// The items' old decisions came from the history, which still holds them.
    pub(super) recalled: bool,
    /// The newest index of an entry that the plan left out, or zero.
    pub(super) left_out: Index,
    pub(super) end: Position,
}

impl Share {
    /// Reads its entries, and brings their decisions into the processor's cache.
    pub(super) fn rows<'a>(&self, table: &'a Table) -> Vec<Row<'a>> {
        // A loop that does nothing else waits for many cache misses at once.
        let entries: Vec<Entry> = (self.items.iter())
            .map(|item| *table.entry(item.entry))
            .collect();
        let olds = self.items.iter().filter(|_| self.recalled);
        let news = entries.iter().map(|entry| entry.decision);
        table.warm(news.chain(olds.map(|item| item.old)).flatten());
        let row = |(entry, item): (Entry, &Item)| Row {
            entry,
            since: table.since(item.entry),
            recalled: self.recalled.then_some(item.old),
        };
        entries.into_iter().zip(&self.items).map(row).collect()
    }
}

/// All that the table knows of an entry in a pass.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    pub(super) entry: Entry,
    pub(super) since: Option<&'a Since>,
    /// Its decision at `from`, if the history knows it.
    pub(super) recalled: Option<Option<DecisionId>>,
}

/// The entries of a big pass, put in order a slice at a time.
pub(super) struct Plan {
    span: Span,
    /// The changes that are still to be dealt into `by_shard`. None if the table is scanned.
    unread: Option<Range<usize>>,
    by_shard: Vec<Vec<Item>>,
    shards_done: usize,
    buckets: Vec<Vec<Item>>,
    left_out: Index,
    /// How many items it will hold: at most, until it is ready.
    size: usize,
}

impl Plan {
    pub(super) fn new(span: Span, table: &Table) -> Plan {
        let unread = span.changes(table);
        Plan {
            span,
            size: unread.as_ref().map_or_else(|| table.entries(), Range::len),
            unread,
            by_shard: Vec::new(),
            shards_done: 0,
            buckets: Vec::new(),
            left_out: Index(0),
        }
    }

    pub(super) fn is_ready(&self) -> bool {
        self.shards_done == SHARDS
    }

    /// About how much memory it takes when ready, with the room that buckets have to spare.
    pub(super) fn bytes(&self) -> usize {
        self.size * size_of::<Item>() * 3 / 2 + BUCKETS * size_of::<Vec<Item>>()
    }

    /// Does one slice of the work.
    pub(super) fn work(&mut self, table: &Table) {
        self.buckets.resize(BUCKETS, Vec::new());
        self.by_shard.resize(SHARDS, Vec::new());
        let mut effort = 0;
        if let Some(unread) = self
            .unread
            .as_mut()
            .filter(|unread| !Range::is_empty(unread))
        {
            if !table.history().reaches(self.span.from) {
                *self = Plan::new(self.span, table);
                return;
            }
            effort = unread.len().min(SLICE);
            for item in (self.span).recall(table, unread.start..unread.start + effort) {
                self.by_shard[item.entry.shard().place()].push(item);
            }
            unread.start += effort;
        }
        while effort < SLICE && !self.is_ready() {
            effort += self.deal_shard(table, ShardId(self.shards_done as u16));
            self.shards_done += 1;
        }
        if self.is_ready() {
            self.size = self.buckets.iter().map(Vec::len).sum();
        }
    }

    /// Deals a shard's entries into the buckets, and returns the effort.
    fn deal_shard(&mut self, table: &Table, shard: ShardId) -> usize {
        let mut deal = |item: Item, entry: &Entry| {
            // If it is new only to some, it has not moved, and the encoder knows to whom.
            let is_old_to_some =
                || (table.since(item.entry)).is_some_and(|s| s.earliest() <= self.span.to);
            if entry.index > self.span.to && !is_old_to_some() {
                self.left_out = self.left_out.max(entry.index);
            } else {
                let bucket =
                    &mut self.buckets[usize::from(entry.rank >> (u16::BITS - BUCKETS.ilog2()))];
                if bucket.len() == bucket.capacity() {
                    // Doubling would leave up to half of a big plan unused.
                    bucket.reserve_exact((bucket.len() / 4).max(1 + self.size / BUCKETS / 4));
                }
                bucket.push(item);
            }
        };
        if self.unread.is_none() {
            (self.span.scan(table, shard)).for_each(|(item, entry)| deal(item, entry));
            return table.slab(shard).entries.len();
        }
        let items = std::mem::take(&mut self.by_shard[shard.place()]);
        (items.iter()).for_each(|&item| deal(item, table.entry(item.entry)));
        items.len()
    }

    /// The entries for the chunk at `start`: whole buckets, unless one is far too big for a chunk.
    /// That happens when very many prefixes share one decision, and it is then cut between shards.
    pub(super) fn share(&self, table: &Table, start: Position) -> Share {
        let mut share = Share {
            items: Vec::with_capacity(2 * CHUNK_ENTRIES),
            recalled: self.unread.is_some() && table.history().reaches(self.span.from),
            left_out: self.left_out,
            end: Position::END,
        };
        for (bucket, items) in self.buckets.iter().enumerate().skip(start.bucket()) {
            let position = |item: &Item| Position::new(bucket, item.entry.shard());
            let items = &items[items.partition_point(|item| position(item) < start)..];
            let Some(first) = items.first() else { continue };
            let taken = share.items.len();
            if taken >= CHUNK_ENTRIES || taken > 0 && taken + items.len() > 2 * CHUNK_ENTRIES {
                share.end = position(first);
                break;
            }
            let last = position(&items[items.len().min(2 * CHUNK_ENTRIES) - 1]);
            let (fitting, rest) = items.split_at(items.partition_point(|i| position(i) <= last));
            share.items.extend_from_slice(fitting);
            if let Some(next) = rest.first() {
                share.end = position(next);
                break;
            }
        }
        share
    }
}
