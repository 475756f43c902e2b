//! How far each shard's decisions have passed the withdraw barrier (I8).
//!
//! A decision that still stands has passed once it is known to be that of a state which the peers really
//! had (`decision/confirmation.rs`). A mark says nothing of the decisions below it that have been replaced.
//! Shards' owners say so in the log, a few dozen bytes for all their shards.

use crate::{LogIndex, SHARDS, ShardId};

#[derive(Clone, Copy, Default)]
struct Marks {
    /// The last index that gave a route paths. Withdrawals have waited before they were proposed.
    announced: LogIndex,
    passed: LogIndex,
}

#[derive(Clone)]
pub(crate) struct Barrier {
    shards: [Marks; SHARDS],
    /// The lowest `passed` of the shards that have later decisions.
    lowest: Option<LogIndex>,
}

impl Default for Barrier {
    fn default() -> Barrier {
        Barrier {
            shards: [Marks::default(); SHARDS],
            lowest: None,
        }
    }
}

impl Barrier {
    /// `is_whole` is false while the table is being copied, when it may not have seen every decision.
    #[inline]
    pub(super) fn note_announcement(&mut self, shard: ShardId, index: LogIndex, is_whole: bool) {
        let marks = &mut self.shards[shard.index()];
        if is_whole && marks.announced <= marks.passed {
            marks.passed = marks.passed.max(LogIndex(index.0 - 1));
        }
        marks.announced = marks.announced.max(index);
    }

    /// Ends a batch, which has said that these shards have passed so far.
    pub(super) fn advance(&mut self, passed: &[(ShardId, LogIndex)]) {
        for &(shard, index) in passed {
            let marks = &mut self.shards[shard.index()];
            marks.passed = marks.passed.max(index);
        }
        let waiting = (self.shards.iter()).filter(|marks| marks.announced > marks.passed);
        self.lowest = waiting.map(|marks| marks.passed).min();
    }

    /// How far all shards have passed. None if no decision is waiting.
    pub(crate) fn lowest(&self) -> Option<LogIndex> {
        self.lowest
    }

    /// How far one shard has passed. It may stand still while the shard announces nothing.
    #[inline]
    pub(crate) fn passed(&self, shard: ShardId) -> LogIndex {
        self.shards[shard.index()].passed
    }

    /// The last index that gave paths to a route of the shard, unless that has passed.
    pub(crate) fn awaiting(&self, shard: ShardId) -> Option<LogIndex> {
        let Marks { announced, passed } = self.shards[shard.index()];
        (announced > passed).then_some(announced)
    }
}
