//! The decisions that have yet to pass the withdraw barrier, and what waits for them.
//!
//! A confirmation is a change like any other: the route loses its fallbacks.
//!
//! A shard's statement of a policy version speaks only for the decisions that stood when it was made. An older
//! fallback may be one that the new import rules refuse, or that the new export rules hide without a confirmation. So the
//! statement comes into force only when no such fallback is left.

use std::collections::VecDeque;

use ids::{LogIndex, ShardId};

use super::{
    pages::RowId,
    store::{WARM_RUN, warm},
    table::Table,
    values::Value,
};
use crate::{PolicyVersion, family::TableFormat, key_map::KeyMap, limits::SPARE_KEYS};

#[derive(Clone)]
struct Announced<F: TableFormat> {
    index: LogIndex,
    key: F::Key,
    /// Where it lay then, or [`RowId::NONE`] if it got no fallback.
    row: RowId,
}

/// Of one shard.
#[derive(Clone, Default)]
pub(super) struct Unproven<F: TableFormat> {
    /// By rising index. Some have been replaced since.
    announced: VecDeque<Announced<F>>,
    /// The routes whose decisions are provisional, and so never pass.
    provisional: KeyMap<F, ()>,
    /// Routes that may hold up the shard's first waiting statement. None until they have been looked for.
    holding_up: Option<Vec<F::Key>>,
}

impl<F: TableFormat> Unproven<F> {
    /// Its row is given if it has a fallback.
    #[inline]
    pub(super) fn note(&mut self, key: &F::Key, index: LogIndex, row: Option<RowId>) {
        let new = Announced {
            index,
            key: key.clone(),
            row: row.unwrap_or(RowId::NONE),
        };
        if self.announced.back().is_none_or(|it| it.index <= index) {
            return self.announced.push_back(new);
        }
        let at = self.announced.partition_point(|it| it.index <= index);
        self.announced.insert(at, new);
    }

    #[inline]
    pub(super) fn prefetch_end(&self) {
        if let Some(last) = self.announced.back() {
            crate::warm::prefetch_end(std::slice::from_ref(last));
        }
    }

    #[inline]
    pub(super) fn set_provisional(&mut self, key: &F::Key, is_provisional: bool) {
        if is_provisional {
            self.provisional.insert(key, ());
        } else if self.provisional.len() > 0 {
            self.provisional.remove(key);
        }
    }

    #[inline]
    pub(super) fn is_provisional(&self, key: &F::Key) -> bool {
        self.provisional.len() > 0 && self.provisional.get(key).is_some()
    }

    /// Each announcement that no report has covered, the oldest first.
    pub(super) fn announced(&self) -> impl Iterator<Item = (&F::Key, LogIndex)> {
        self.announced.iter().map(|it| (&it.key, it.index))
    }

    /// Every route that may have a fallback, and more, some of them several times.
    fn keys(&self) -> impl Iterator<Item = F::Key> {
        let announced = self.announced.iter().map(|it| it.key.clone());
        announced.chain(self.provisional.iter().map(|it| it.0))
    }

    pub(super) fn trim(&mut self) {
        if self.announced.capacity() > 4 * self.announced.len() + SPARE_KEYS {
            self.announced.shrink_to(2 * self.announced.len());
        }
        self.provisional.trim();
    }

    pub(super) fn bytes(&self) -> usize {
        self.announced.capacity() * size_of::<Announced<F>>() + self.provisional.bytes()
    }
}

impl<F: TableFormat> Table<F> {
    /// Applies the statements of the batch at `index` that some shards, and some single routes, have passed.
    pub(super) fn pass(
        &mut self,
        index: LogIndex,
        reports: &[(ShardId, LogIndex)],
        routes: &[F::Key],
    ) {
        self.barrier.advance(reports);
        let single = |key: &F::Key| (key.clone(), RowId::NONE, index, F::shard(key));
        let mut covered = Vec::from_iter(routes.iter().map(single));
        for &(shard, passed) in reports {
            let announced = &mut self.unproven[shard.index()].announced;
            while let Some(it) = announced.pop_front_if(|it| it.index <= passed) {
                if it.row != RowId::NONE {
                    covered.push((it.key, it.row, passed, shard));
                }
            }
        }
        for run in covered.chunks(WARM_RUN) {
            warm(
                run.iter()
                    .filter_map(|it| self.pages.get(it.1))
                    .map(|it| it.bucket.0 as u8),
            );
            self.warm_values(run.iter().map(|it| it.1));
            for (key, hint, passed, shard) in run {
                self.drop_fallbacks((*shard, key), *hint, *passed, index);
            }
        }
    }

    /// A decision that has replaced the one which has `passed` keeps them.
    #[inline]
    fn drop_fallbacks(
        &mut self,
        (shard, key): (ShardId, &F::Key),
        hint: RowId,
        passed: LogIndex,
        index: LogIndex,
    ) {
        let Some(id) = self.pages.find_at((shard, key), hint) else {
            return;
        };
        let value = self.pages.row(id).value;
        if (self.values.link_of(&value)).is_some_and(|it| it.decided_at <= passed)
            && !self.unproven[shard.index()].is_provisional(key)
        {
            let proven = self.values.hold(self.values.proven(value));
            self.set(id, proven, index);
        }
    }

    /// The routes of a shard whose decisions no report has passed, in order, each with its number of fallbacks.
    pub(crate) fn not_passed(&self, shard: ShardId) -> impl Iterator<Item = (F::Key, usize)> {
        let mut keys = Vec::from_iter(self.unproven[shard.index()].keys());
        keys.sort_unstable();
        keys.dedup();
        keys.into_iter().filter_map(|key| {
            let value = &self.pages.row(self.live_row(&key)?).value;
            Some((key, self.values.links_of(value).count()))
        })
    }

    /// Puts into force the statements that no fallback holds up. Only a whole table can tell.
    pub(super) fn enforce_versions(&mut self) {
        if !self.versions.has_waiting() || !self.is_ready() {
            return;
        }
        let mut free = Vec::new();
        for shard in ShardId::all() {
            for statement in Vec::from_iter(self.versions.waiting(shard)) {
                let unproven = &mut self.unproven[shard.index()];
                let mut keys =
                    (unproven.holding_up.take()).unwrap_or_else(|| unproven.keys().collect());
                let is_free = |key: &mut F::Key| {
                    let value = self.live_row(key).map(|id| &self.pages.row(id).value);
                    value.is_none_or(|it| !self.holds_up(it, statement))
                };
                while keys.pop_if(is_free).is_some() {}
                if !keys.is_empty() {
                    self.unproven[shard.index()].holding_up = Some(keys);
                    break;
                }
                free.push((shard, (statement.0, statement.0)));
            }
        }
        if !free.is_empty() {
            self.versions.enforce(free);
        }
    }

    /// Whether a route has a fallback of an earlier version than a statement's, from before that was made.
    fn holds_up(
        &self,
        value: &Value<F::Payload>,
        (version, stated_at): (PolicyVersion, LogIndex),
    ) -> bool {
        let earlier = (self.values.links_of(value)).filter(|it| it.decided_at <= stated_at);
        let mut fallbacks = earlier.filter_map(|it| self.values.newest(&it.fallback));
        fallbacks.any(|id| self.decision(id).version() < version)
    }
}
