//! The policy versions under which each shard's decisions hold.
//!
//! A decision names the version under which it was proposed. One that new rules leave as it was is
//! not proposed again. Instead the shard's owner states in the log when it has been through all its
//! prefixes, and from then on the older decisions hold under that version too. The statement waits
//! while an older fallback is left (`confirmations`).

use std::{collections::BTreeMap, sync::Arc};

use crate::{LogIndex, PolicyVersion, SHARDS, ShardId};

/// For each shard, a version under which all its older decisions hold.
pub(crate) type ShardVersions = Arc<[PolicyVersion]>;

/// The first and the last of some versions in a row that a shard has stated.
pub(super) type Run = (PolicyVersion, PolicyVersion);

/// A peer's view may name any earlier version. A shard's next run begins only where it has skipped one, as
/// changes overlapped, and so many are kept.
const MOST_RUNS: usize = 256;

#[derive(Clone)]
pub(crate) struct Versions {
    /// The statements that are not in force yet, and where the log has them.
    waiting: BTreeMap<(ShardId, PolicyVersion), LogIndex>,
    /// No decision or statement so far has had a later version.
    newest: PolicyVersion,
    /// What has come into force for each shard, in order. None is empty.
    stated: Vec<Vec<Run>>,
    /// The version of the shard that is furthest behind.
    oldest: PolicyVersion,
    in_force: ShardVersions,
}

impl Default for Versions {
    fn default() -> Versions {
        let oldest = PolicyVersion::default();
        Versions {
            waiting: BTreeMap::new(),
            newest: oldest,
            stated: vec![vec![(oldest, oldest)]; SHARDS],
            oldest,
            in_force: [oldest; SHARDS].into(),
        }
    }
}

impl Versions {
    /// Notes a statement. They may come in any order and twice, as they do to a table that is being copied.
    pub(super) fn state(&mut self, shard: ShardId, version: PolicyVersion, index: LogIndex) {
        self.newest = self.newest.max(version);
        if !(self.of(shard).iter()).any(|it| (it.0..=it.1).contains(&version)) {
            let first = self.waiting.entry((shard, version)).or_insert(index);
            *first = index.min(*first);
        }
    }

    #[inline]
    pub(super) fn note_decision(&mut self, version: PolicyVersion) {
        self.newest = self.newest.max(version);
    }

    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// A shard's statements that are not in force yet, in order.
    pub(super) fn waiting(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (PolicyVersion, LogIndex)> {
        let all = (shard, PolicyVersion(0))..=(shard, PolicyVersion(u32::MAX));
        (self.waiting.range(all)).map(|(&(_, version), &index)| (version, index))
    }

    /// Puts statements into force.
    pub(super) fn enforce(&mut self, statements: Vec<(ShardId, Run)>) {
        for (shard, run) in statements {
            let covered = (shard, run.0)..=(shard, run.1);
            self.waiting.extract_if(covered, |_, _| true).for_each(drop);
            self.newest = self.newest.max(run.1);
            let runs = &mut self.stated[shard.index()];
            runs.insert(runs.partition_point(|&it| it < run), run);
            runs.dedup_by(|next, kept| {
                let touches = next.0.0 <= kept.1.0 + 1;
                if touches {
                    kept.1 = kept.1.max(next.1);
                }
                touches
            });
            runs.drain(..runs.len().saturating_sub(MOST_RUNS));
        }
        let latest = self.stated.iter().filter_map(|runs| runs.last());
        self.oldest = latest.map(|it| it.1).min().unwrap_or_default();
        let in_force = self.in_force_with(self.oldest);
        if in_force != self.in_force {
            self.in_force = in_force;
        }
    }

    /// What was in force while `oldest` was the oldest version. Where changes overlapped, some shards skipped it.
    pub(crate) fn in_force_with(&self, oldest: PolicyVersion) -> ShardVersions {
        let first = |runs: &Vec<Run>| Some(runs.iter().find(|it| it.1 >= oldest)?.0.max(oldest));
        (self.stated.iter().map(|it| first(it).unwrap_or(oldest))).collect()
    }

    pub(super) fn of(&self, shard: ShardId) -> &[Run] {
        &self.stated[shard.index()]
    }

    /// The last version that a shard has stated, be that in force or not.
    pub(crate) fn latest(&self, shard: ShardId) -> PolicyVersion {
        let waiting = self.waiting(shard).map(|it| it.0);
        let all = waiting.chain(self.of(shard).last().map(|it| it.1));
        all.max().unwrap_or_default()
    }

    /// The version of the shard that is furthest behind.
    pub(crate) fn oldest(&self) -> PolicyVersion {
        self.oldest
    }

    /// No decision or statement so far has had a later version.
    pub(crate) fn newest(&self) -> PolicyVersion {
        self.newest
    }

    /// What export goes by. Each change of it costs a pass over the whole table, so it changes only
    /// when the last shard leaves a version, and not with every statement.
    pub(crate) fn in_force(&self) -> &ShardVersions {
        &self.in_force
    }
}
