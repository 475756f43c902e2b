//! The entries, in memory, forgotten from the front once they exceed a budget.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::Position;

/// Three times what the leader lets a node in service fall behind, so none needs a snapshot. That
/// holds because no entry is long: batches and configurations come in pieces.
const BUDGET_BYTES: u64 = 12 << 20;
/// What an entry costs apart from its contents.
const ENTRY_BYTES: u64 = 256;

#[derive(Default)]
pub(super) struct Store {
    /// The last entry that was forgotten, and the running total of bytes at it.
    base: Position,
    base_total: u64,
    /// Each entry, and the running total of bytes up to and including it.
    entries: VecDeque<(Entry, u64)>,
    pub(super) first_members: ConfState,
}

impl Store {
    pub(super) fn reset(&mut self, base: Position) {
        self.base = base;
        self.entries.clear();
    }

    /// Adds an entry, in place of any from its index on.
    pub(super) fn put(&mut self, entry: Entry) {
        self.entries
            .truncate(entry.index.saturating_sub(self.base.index + 1) as usize);
        let total = self.total_at(u64::MAX) + cost(&entry);
        self.entries.push_back((entry, total));
    }

    pub(super) fn get(&self, index: u64) -> Option<&Entry> {
        let offset = index.checked_sub(self.base.index + 1)?;
        self.entries.get(offset as usize).map(|(entry, _)| entry)
    }

    pub(super) fn bytes_after(&self, index: u64) -> u64 {
        self.total_at(u64::MAX) - self.total_at(index)
    }

    pub(super) fn compact(&mut self, applied: u64) {
        while self.base.index < applied && self.bytes_after(0) > BUDGET_BYTES {
            let Some((entry, total)) = self.entries.pop_front() else {
                break;
            };
            self.base = Position {
                term: entry.term,
                index: entry.index,
            };
            self.base_total = total;
        }
        // A burst replaces very many small entries with a few big ones.
        if self.entries.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }

    fn total_at(&self, index: u64) -> u64 {
        let count = index
            .saturating_sub(self.base.index)
            .min(self.entries.len() as u64);
        let last = count
            .checked_sub(1)
            .map(|last| &self.entries[last as usize]);
        last.map_or(self.base_total, |&(_, total)| total)
    }
}

fn cost(entry: &Entry) -> u64 {
    ENTRY_BYTES + (entry.context.len() + entry.data.len()) as u64
}

impl Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let hard = HardState {
            term: self.base.term,
            commit: self.base.index,
            ..HardState::default()
        };
        Ok(RaftState::new(hard, self.first_members.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let most = self
            .total_at(low - 1)
            .saturating_add(max_size.into().unwrap_or(u64::MAX));
        let fitting = (low..high).take_while(|&index| index == low || self.total_at(index) <= most);
        Ok(fitting
            .filter_map(|index| self.get(index).cloned())
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some(entry) => Ok(entry.term),
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    /// Only a token. What is really sent is the state at the time of sending, which is no older.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.base.index;
        snapshot.mut_metadata().term = self.base.term;
        Ok(snapshot)
    }
}
