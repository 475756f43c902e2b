//! What a change of export rules leaves of a closing pass that an end marker is waiting for.
//!
//! A marker must follow every route as the present rules send it. Ordinary passes may keep leaving a route out,
//! so the peer holds it as a closing pass sent it, perhaps under former rules. To begin again at each change would put
//! the marker off for as long as changes come. So both rules are run over each decision that the peer may have been sent,
//! which the history is kept for. The marker then *awaits* only the routes that they treat differently, and `settle` sends those.

use std::{collections::BTreeSet, net::IpAddr, ops::Range};

use bgp::Route;
use guard::Suspects;
use ids::{LogIndex, SHARDS, ShardId};

use super::{
    position::Position,
    rows::{Cost, ROW_BYTES},
    table_cursor::TableCursor,
    table_exporter::{Pulled, TableNotes, Turn},
    update_group::UpdateGroup,
};
use crate::{
    family::TableFormat,
    limits::{CHUNK_BYTES, DEFERRED_BYTES, PLANNED_BYTES},
    loc_rib::{ChoiceId, Table},
};

/// Routes, each with a path id.
pub(super) type Awaited<F> = BTreeSet<(<F as bgp::Format>::Key, u32)>;

/// How far the comparison has come.
pub(super) struct Review<F: TableFormat> {
    /// The fingerprint of the newer update group.
    newer: u64,
    shard: usize,
    offset: usize,
    /// The table's count when that offset was noted.
    packings: u64,
    /// The changes in the history that are left to read. They come after the entries, which may change meanwhile.
    unread: Option<Range<usize>>,
    found: Awaited<F>,
}

impl<F: TableFormat> Turn<'_, F> {
    /// Does one slice of the review of a cursor that needs one. Only its end moves the cursor.
    pub(super) fn review(
        &mut self,
        (newer, peer): (&UpdateGroup, IpAddr),
        cursor: &mut TableCursor<F>,
        notes: &mut TableNotes<F>,
    ) -> Pulled {
        let spent = &mut self.resources.spent;
        if !spent.has_room() || spent.planned_bytes >= PLANNED_BYTES {
            spent.is_awaited = true;
            return Pulled::Later;
        }
        cursor.reopen();
        let mut review = notes.review.take().unwrap_or_else(|| Review {
            newer: newer.fingerprint(),
            shard: 0,
            offset: 0,
            packings: self.table.packings(),
            unread: None,
            found: Awaited::<F>::new(),
        });
        let former = cursor.closing.rules.and_then(|it| self.groups.get(&it));
        // Rules that change faster than they are compared must not keep all routes waiting.
        let former = former.filter(|_| review.newer == newer.fingerprint());
        let compare = |(former, (since, end)): (&UpdateGroup, &(_, _))| {
            let mut comparison = Comparison {
                table: self.table,
                suspects: &self.resources.suspects,
                groups: [former, newer],
                peer,
                since: *since,
                end,
                is_lenient: cursor.closing.is_lenient(),
                cost: Cost::default(),
            };
            let is_over = guard::run(|| comparison.go_on(&mut review)).ok()??;
            Some((is_over, comparison.cost))
        };
        let both = former
            .map(|it| &*it.group)
            .zip(cursor.closing.done.as_ref());
        let Some((is_over, cost)) = both.and_then(compare) else {
            cursor.closing.lose_review();
            return Pulled::Slices;
        };
        spent.add(cost);
        spent.planned_bytes += cost.bytes();
        let count = notes.awaited.len() + review.found.len();
        if count * size_of::<Route<F>>() > DEFERRED_BYTES {
            cursor.closing.lose_review();
        } else if is_over {
            (cursor.closing).pass_review(review.newer, !review.found.is_empty());
            notes.awaited.append(&mut review.found);
        } else {
            (notes.review, spent.is_awaited) = (Some(review), true);
            return Pulled::Later;
        }
        Pulled::Slices
    }
}

struct Comparison<'a, F: TableFormat> {
    table: &'a Table<F>,
    suspects: &'a Suspects,
    /// The former and the newer.
    groups: [&'a UpdateGroup; 2],
    peer: IpAddr,
    /// The peer holds each route before `end` as it was at `since`, or later.
    since: LogIndex,
    end: &'a Position<F>,
    /// Only a path that the former rules hid is awaited, and decisions that the history has lost are left out.
    is_lenient: bool,
    cost: Cost,
}

impl<F: TableFormat> Comparison<'_, F> {
    /// Returns whether the review is over. None if there is no telling what the peer holds.
    fn go_on(&mut self, review: &mut Review<F>) -> Option<bool> {
        let (table, history) = (self.table, self.table.history());
        let changes = history.between(self.since, table.changed());
        (changes.is_some() || self.is_lenient).then_some(())?;
        if std::mem::replace(&mut review.packings, table.packings()) != table.packings() {
            review.offset = 0;
        }
        while review.shard < SHARDS.min(self.end.bucket() + 1) {
            let entries = &table.slab(ShardId(review.shard as u16)).entries;
            for entry in entries.iter().skip(review.offset) {
                if self.cost.bytes() >= CHUNK_BYTES {
                    return Some(false);
                }
                self.compare(&entry.key, entry.decision, &mut review.found)?;
                review.offset += 1;
            }
            (review.shard, review.offset) = (review.shard + 1, 0);
        }
        let Some(changes) = changes else {
            return Some(true);
        };
        let unread = review.unread.get_or_insert(changes);
        for undo in history.read(unread.clone()) {
            if self.cost.bytes() >= CHUNK_BYTES {
                return Some(false);
            }
            self.compare(&table.entry(undo.entry).key, undo.old, &mut review.found)?;
            unread.start += 1;
        }
        Some(true)
    }

    /// Notes each path of a decision that the newer rules send, and the former did not, or not so.
    fn compare(
        &mut self,
        key: &F::Key,
        held: Option<ChoiceId<F::Payload>>,
        found: &mut Awaited<F>,
    ) -> Option<()> {
        guard::progress();
        self.cost.read += ROW_BYTES;
        let (table, shard) = (self.table, F::shard(key));
        let Some(held) = held.filter(|_| Position::new(shard.index(), shard, key) < *self.end)
        else {
            return Some(());
        };
        if !table.remembers(held.id) {
            return self.is_lenient.then_some(());
        }
        let [former, newer] = self.groups.map(|group| {
            let (group, mut sent) = (group.for_decision(key, held.id, table), Vec::new());
            for (path_id, path, payload) in group.select(table.choice(held)) {
                guard::progress();
                if self.suspects.holds_route(path.source, path.attrs) {
                    return None;
                }
                self.cost.read += group.cost_of_key() + group.cost_of_attributes(path.attrs.len());
                let route = Route::<F> {
                    key: key.clone(),
                    payload,
                    path_id,
                };
                let attrs = group.sent_attributes(&route, &path);
                let attrs = attrs.filter(|_| path.source != self.peer);
                sent.extend(attrs.map(|attrs| (path_id, payload, attrs)));
            }
            Some(sent)
        });
        let former = former?;
        for path in newer? {
            let is_same = |old: &(_, _, _)| old.0 == path.0 && (self.is_lenient || *old == path);
            if !former.iter().any(is_same) {
                found.insert((key.clone(), path.0));
            }
        }
        Some(())
    }
}
