//! Which shards postpone the routes of floods. `decision/postponed.rs` has their side.

use crate::{LogIndex, SHARDS, ShardId};

/// A shard postpones only what was acknowledged after this index had committed. None if it postpones nothing.
pub(crate) type Since = Option<LogIndex>;

#[derive(Clone)]
pub(crate) struct Postponed {
    /// Each with the index at which its owner said so.
    shards: Vec<(Since, LogIndex)>,
    oldest: Since,
    stated_at: LogIndex,
}

impl Default for Postponed {
    fn default() -> Postponed {
        Postponed {
            shards: vec![Default::default(); SHARDS],
            oldest: None,
            stated_at: LogIndex(0),
        }
    }
}

impl Postponed {
    /// A table that is being copied can meet statements out of order.
    pub(super) fn state(&mut self, stated: &[(ShardId, Since)], index: LogIndex) {
        for &(shard, since) in stated {
            let known = &mut self.shards[shard.index()];
            if known.1 <= index {
                *known = (since, index);
            }
        }
        self.oldest = self.shards.iter().filter_map(|it| it.0).min();
        self.stated_at = self.stated_at.max(index);
    }

    pub(super) fn statement(&self, shard: ShardId) -> (Since, LogIndex) {
        self.shards[shard.index()]
    }

    pub(crate) fn of(&self, shard: ShardId) -> Since {
        self.statement(shard).0
    }

    /// That of the shard which is furthest behind.
    pub(crate) fn oldest(&self) -> Since {
        self.oldest
    }

    /// The index of the last statement. What that says is decided lies before it in the log.
    pub(crate) fn stated_at(&self) -> LogIndex {
        self.stated_at
    }
}
