//! What a change of export rules leaves of a closing pass that an end marker is waiting for.
//!
//! A marker must follow every route as the present rules send it. Ordinary passes may keep leaving a route out,
//! so the peer holds it as a closing pass sent it, perhaps under former rules. To begin again at each change would put
//! the marker off for as long as changes come. So both rules are run over each decision that the peer may have been sent,
//! which the history is kept for. The marker then *awaits* only the routes that they treat differently, and `settle` sends those.
//!
//! All sessions that go from one update group to another share one review.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bgp::Route;
use foldhash::fast::FixedState;
use guard::Suspects;
use hashbrown::HashMap;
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
    loc_rib::{ChoiceId, DecisionId, Table},
};

/// Routes, each with a path id.
pub(super) type Awaited<F> = BTreeSet<(<F as bgp::Format>::Key, u32)>;

/// The same, each with the last index at which such a decision was replaced. None if they are too many.
type Found<F> = Option<BTreeMap<(<F as bgp::Format>::Key, u32), LogIndex>>;

/// By the fingerprints of the former update group and the newer.
pub(super) type Reviews<F> = BTreeMap<[u64; 2], Review<F>>;

const NOT_REPLACED: LogIndex = LogIndex(u64::MAX);

/// A session waits for a review through so many further changes. One command can make two.
const MOST_OVERTAKEN: u8 = 2;

/// The comparison of two update groups over the table and its history.
pub(super) struct Review<F: TableFormat> {
    /// It covers the decisions that were made up to here.
    began: LogIndex,
    /// But not all that were replaced up to here.
    unknown_to: LogIndex,
    shard: usize,
    offset: usize,
    /// The table's count when that offset was noted.
    packings: u64,
    /// The changes in the history that are left to read. They come after the entries, which may change meanwhile.
    unread: Option<Range<usize>>,
    is_over: bool,
    /// The paths that the two groups are not sent alike. Then only those that the newer is sent, and the former was not.
    found: [Found<F>; 2],
}

fn fits<F: TableFormat>(count: usize) -> bool {
    count * size_of::<Route<F>>() <= DEFERRED_BYTES
}

impl<F: TableFormat> Review<F> {
    fn new(table: &Table<F>) -> Review<F> {
        Review {
            began: table.changed(),
            unknown_to: LogIndex(0),
            shard: 0,
            offset: 0,
            packings: table.packings(),
            unread: None,
            is_over: false,
            found: [Some(BTreeMap::new()), Some(BTreeMap::new())],
        }
    }

    /// What a cursor must await. None if there is no telling, or if that is too much.
    fn awaited_by(&self, cursor: &TableCursor<F>) -> Option<Awaited<F>> {
        let (since, end) = cursor.closing.done.as_ref()?;
        let is_lenient = cursor.closing.is_lenient();
        (is_lenient || self.unknown_to <= *since).then_some(())?;
        let may_be_held = |key: &F::Key, replaced: &LogIndex| {
            let shard = F::shard(key);
            since < replaced && Position::new(shard.index(), shard, key) < *end
        };
        let found = self.found[usize::from(is_lenient)].as_ref()?.iter();
        let awaited = found.filter(|((key, _), replaced)| may_be_held(key, replaced));
        Some(awaited.map(|(path, _)| path.clone()).collect())
    }
}

impl<F: TableFormat> Turn<'_, F> {
    /// Does one slice of the review that a cursor needs. Only its end moves the cursor.
    pub(super) fn review(
        &mut self,
        newer: &UpdateGroup,
        cursor: &mut TableCursor<F>,
        notes: &mut TableNotes<F>,
    ) -> Pulled {
        let (table, spent) = (self.table, &mut self.resources.spent);
        cursor.reopen();
        let has_history = (cursor.reviewed_from()).is_some_and(|it| table.history().reaches(it));
        let (wanted, overtaken) = notes.reviewed_for.get_or_insert((newer.fingerprint(), 0));
        *overtaken += u8::from(std::mem::replace(wanted, newer.fingerprint()) != *wanted);
        // Rules that change faster than they are compared must keep neither routes nor the marker away for good.
        let is_wanted = *overtaken <= MOST_OVERTAKEN;
        let former = (cursor.closing.rules).and_then(|it| Some(&*self.groups.get(&it)?.group));
        let former = former.filter(|_| is_wanted && (has_history || cursor.closing.is_lenient()));
        let mut found = (!is_wanted && cursor.closing.is_lenient()).then(Awaited::<F>::new);
        if let Some(former) = former {
            let name = [former, newer].map(UpdateGroup::fingerprint);
            let review = (self.reviews.entry(name)).or_insert_with(|| Review::new(table));
            if review.began < cursor.seen() {
                *review = Review::new(table);
            }
            if !review.is_over && spent.has_room() && spent.planned_bytes < PLANNED_BYTES {
                let cost = review.go_on([former, newer], table, &self.resources.suspects);
                spent.add(cost);
                spent.planned_bytes += cost.bytes();
            }
            if !review.is_over || !spent.has_room() {
                spent.is_awaited = true;
                return Pulled::Later;
            }
            found = review.awaited_by(cursor);
            let read = ROW_BYTES
                * review
                    .found
                    .iter()
                    .flatten()
                    .map(BTreeMap::len)
                    .sum::<usize>();
            spent.add(Cost { written: 0, read });
        }
        notes.reviewed_for = None;
        match found.filter(|it| fits::<F>(it.len() + notes.awaited.len())) {
            Some(mut found) => {
                (cursor.closing).pass_review(newer.fingerprint(), !found.is_empty());
                notes.awaited.append(&mut found);
            }
            None => cursor.closing.lose_review(),
        }
        Pulled::Slices
    }
}

impl<F: TableFormat> Review<F> {
    fn go_on(&mut self, groups: [&UpdateGroup; 2], table: &Table<F>, suspects: &Suspects) -> Cost {
        let compared = guard::run(|| {
            let mut comparison = Comparison {
                table,
                suspects,
                groups,
                known: HashMap::default(),
                differing: Vec::new(),
                unknown_to: LogIndex(0),
                cost: Cost::default(),
            };
            self.is_over = self.walk(&mut comparison);
            comparison
        });
        // If a path triggers a bug, a pass knows how to find it.
        let Ok(comparison) = compared else {
            (self.is_over, self.found) = (true, [None, None]);
            return Cost::default();
        };
        for (key, replaced, ids) in comparison.differing {
            for (found, ids) in self.found.iter_mut().zip(ids) {
                let highest = u128::BITS - ids.leading_zeros();
                for id in (0..highest).filter(|id| ids >> id & 1 == 1) {
                    if let Some(found) = found {
                        let last = found.entry((key.clone(), id)).or_default();
                        *last = replaced.max(*last);
                    }
                }
                found.take_if(|it| !fits::<F>(it.len()));
            }
        }
        self.is_over |= self.found.iter().all(Option::is_none);
        self.unknown_to = (self.unknown_to.max(comparison.unknown_to)).max(table.history().floor());
        comparison.cost
    }

    /// Returns whether it has come to the end.
    fn walk(&mut self, comparison: &mut Comparison<'_, F>) -> bool {
        let (table, history) = (comparison.table, comparison.table.history());
        if std::mem::replace(&mut self.packings, table.packings()) != table.packings() {
            self.offset = 0;
        }
        while self.shard < SHARDS {
            let entries = &table.slab(ShardId(self.shard as u16)).entries;
            for entry in entries.iter().skip(self.offset) {
                if comparison.cost.bytes() >= CHUNK_BYTES {
                    return false;
                }
                comparison.compare(&entry.key, entry.decision, NOT_REPLACED);
                self.offset += 1;
            }
            (self.shard, self.offset) = (self.shard + 1, 0);
        }
        let all = || {
            history
                .between(history.floor(), table.changed())
                .unwrap_or(0..0)
        };
        let unread = self.unread.get_or_insert_with(all);
        for undo in history.read(unread.clone()) {
            if comparison.cost.bytes() >= CHUNK_BYTES {
                return false;
            }
            comparison.compare(&table.entry(undo.entry).key, undo.old, undo.index);
            unread.start += 1;
        }
        true
    }
}

/// A bit for each path id, in the order of [`Review::found`].
type Ids = [u128; 2];

/// One slice of a review.
struct Comparison<'a, F: TableFormat> {
    table: &'a Table<F>,
    suspects: &'a Suspects,
    /// The former and the newer.
    groups: [&'a UpdateGroup; 2],
    /// What a decision has come to, for a class of key in each group and a length of NLRI.
    known: HashMap<(DecisionId, [u64; 2], usize), Option<Ids>, FixedState>,
    differing: Vec<(F::Key, LogIndex, Ids)>,
    unknown_to: LogIndex,
    cost: Cost,
}

impl<F: TableFormat> Comparison<'_, F> {
    fn compare(&mut self, key: &F::Key, held: Option<ChoiceId<F::Payload>>, replaced: LogIndex) {
        guard::progress();
        // Entries lie side by side, and most decisions have been met before.
        self.cost.read += ROW_BYTES / 8;
        let Some(held) = held else {
            return;
        };
        match self.ids(key, held) {
            None => self.unknown_to = self.unknown_to.max(replaced),
            Some([0, _]) => {}
            Some(ids) => self.differing.push((key.clone(), replaced, ids)),
        }
    }

    /// None if the decision has been let go, or has a quarantined path.
    fn ids(&mut self, key: &F::Key, held: ChoiceId<F::Payload>) -> Option<Ids> {
        self.table.remembers(held.id).then_some(())?;
        let groups = (self.groups).map(|it| it.for_decision(key, held.id, self.table));
        self.cost.read += groups.iter().map(|it| it.cost_of_key()).sum::<usize>();
        let class = |it: &UpdateGroup| {
            u64::from(it.may_send::<F>(key)) * (it.class::<F>(key) ^ it.fingerprint())
        };
        let name = (held.id, groups.map(class), F::wire_len(key, held.payload));
        if let Some(&known) = self.known.get(&name) {
            return known;
        }
        self.cost.read += ROW_BYTES;
        let ids = self.render(groups, key, held);
        self.known.insert(name, ids);
        ids
    }

    /// No peer is sent its own path, so one that looks the same and has another source is a new one.
    fn render(
        &mut self,
        groups: [&UpdateGroup; 2],
        key: &F::Key,
        held: ChoiceId<F::Payload>,
    ) -> Option<Ids> {
        let [former, newer] = groups.map(|group| {
            let mut sent = Vec::new();
            for (path_id, path, payload) in group.select(self.table.choice(held)) {
                guard::progress();
                if self.suspects.holds_route(path.source, path.attrs) {
                    return None;
                }
                self.cost.read += group.cost_of_attributes(path.attrs.len());
                let route = Route::<F> {
                    key: key.clone(),
                    payload,
                    path_id,
                };
                let attrs = group.sent_attributes(&route, &path);
                sent.extend(attrs.map(|attrs| ((path_id, path.source), payload, attrs)));
            }
            Some(sent)
        });
        let (former, newer, mut ids) = (former?, newer?, Ids::default());
        for old in former.iter().filter(|old| !newer.contains(old)) {
            ids[0] |= 1 << old.0.0;
        }
        for path in newer {
            let old = former.iter().find(|old| old.0 == path.0);
            ids[0] |= u128::from(old != Some(&path)) << path.0.0;
            ids[1] |= u128::from(old.is_none()) << path.0.0;
        }
        Some(ids)
    }
}
