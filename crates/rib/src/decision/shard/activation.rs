//! How a shard's new owner learns what was last decided.
//!
//! That is in the Loc-RIB, and takes as long to *load* as the shard is large. A survivor gets many shards at once, so
//! it loads a route just before that route's first turn, and the rest of a shard just before its review.

use super::{Phase, Shard};
use crate::{
    Decision, ShardId,
    decision::{
        dirty_queue::DirtyQueue,
        entry::{Entry, weight_of},
        import_rules::ImportRules,
        ranker::Ranker,
    },
    family::TableFormat,
    key_map::KeyMap,
    loc_rib::Table,
    selection::Choice,
};

impl<F: TableFormat> Shard<F> {
    /// Starts deciding, from what the cluster has decided so far. Returns false if it was not filling.
    pub(in crate::decision) fn activate(
        &mut self,
        table: &Table<F>,
        shard: ShardId,
        rules: &ImportRules,
        dirty_queue: &mut DirtyQueue<F>,
    ) -> bool {
        if self.phase != Phase::Filling {
            return false;
        }
        let ranker = rules.ranker.as_ref();
        let stated = table.depths_of(shard);
        self.is_unconfirmed = table.versions().latest(shard) < rules.id;
        self.began_with_a_change = self.is_unconfirmed;
        let are_shallow = self.is_unconfirmed || rules.depths.common(stated) != rules.depths;
        self.stated = stated.clone();
        self.loaded = Some(KeyMap::default());
        if are_shallow || table.shard(shard).next().is_none() {
            self.load_all(table, shard, (rules, are_shallow), dirty_queue);
        }
        for (ref key, fallbacks) in table.not_passed(shard) {
            self.load(key, table, rules, dirty_queue);
            let entry = self.entries.get_or_insert_with(key, Entry::default);
            let levels = usize::from(entry.levels) * (1 + fallbacks);
            entry.levels = levels.try_into().unwrap_or(u8::MAX);
            self.confirmations
                .note_decision(key, &mut entry.stamp, dirty_queue);
            (self.confirmations).doubt(key, dirty_queue.next_barrier(), dirty_queue);
            let is_older =
                |it: Decision<'_>| it.version() < rules.export_since || it.is_provisional();
            if entry.is_lacking || (table.get(key)).is_some_and(|it| is_older(it.decision)) {
                self.confirmations.demand_repeat(key);
            }
            entry.queue(key, dirty_queue);
        }
        // What new rules make of them is paced like the rest.
        for ref key in std::mem::take(&mut self.recent)
            .into_iter()
            .filter(|_| !are_shallow)
        {
            self.load(key, table, rules, dirty_queue);
            (self.entries.get_mut(key).into_iter()).for_each(|it| it.queue(key, dirty_queue));
        }
        self.depth = ranker.map_or(1, Ranker::depth);
        self.phase = Phase::Unreviewed;
        true
    }

    pub(in crate::decision) fn has_loaded_all(&self) -> bool {
        self.loaded.is_none()
    }

    #[inline]
    pub(in crate::decision) fn has_loaded(&self, key: &F::Key) -> bool {
        (self.loaded.as_ref()).is_none_or(|it| it.get(key).is_some())
    }

    /// Each route is loaded only once, as a later proposal may not be in the table yet.
    pub(in crate::decision) fn load(
        &mut self,
        key: &F::Key,
        table: &Table<F>,
        rules: &ImportRules,
        dirty_queue: &DirtyQueue<F>,
    ) {
        if (self.loaded.as_mut()).is_some_and(|it| it.insert(key, ()).is_none())
            && let Some(choice) = table.get(key)
        {
            self.take_as_proposed(key, choice, (rules, false), dirty_queue);
        }
    }

    pub(in crate::decision) fn load_all(
        &mut self,
        table: &Table<F>,
        shard: ShardId,
        how: (&ImportRules, bool),
        dirty_queue: &DirtyQueue<F>,
    ) {
        if let Some(loaded) = self.loaded.take() {
            for (key, choice) in table.shard(shard).filter(|it| loaded.get(it.0).is_none()) {
                self.take_as_proposed(key, choice, how, dirty_queue);
            }
        }
    }

    #[inline]
    fn take_as_proposed(
        &mut self,
        key: &F::Key,
        choice: Choice<'_, F::Payload>,
        (rules, is_shallow): (&ImportRules, bool),
        dirty_queue: &DirtyQueue<F>,
    ) {
        let entry = self.entries.get_or_insert_with(key, Entry::default);
        entry.propose(choice);
        entry.levels = weight_of(choice.decision);
        // A read shows nothing of the paths that came and went while it ran.
        entry.stamp.renew(false, dirty_queue);
        entry.marks.set_shallow(is_shallow);
        self.shallow += usize::from(is_shallow);
        if let Some(ids) = rules.ranker.as_ref().and_then(|it| it.path_ids(choice)) {
            self.path_ids.insert(key, ids);
        }
    }
}
