//! The proposals of the node that writes the [facts](rib::facts).
//!
//! One entry of a transaction is under way at a time, so decisions never wait behind more than that.

use std::collections::VecDeque;

use bytes::Bytes;
use cluster::{Epoch, LogIndex};
use rib::LocRib;
use rib::facts::WRITER_SHARD;

use crate::view::View;

/// One spell of being the writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriterTerm {
    generation: u64,
    epoch: Epoch,
}

impl WriterTerm {
    /// This node's, once its table has all that earlier writers got into the log.
    pub(crate) fn of(view: &View, table: &LocRib) -> Option<WriterTerm> {
        let (shard, generation) = (view.shard(WRITER_SHARD), view.map.generation);
        let is_writer = shard.owner == view.me && view.tenure().is_some();
        let epoch = shard.epoch;
        (is_writer && table.is_ready() && table.applied() >= epoch.index())
            .then_some(WriterTerm { generation, epoch })
    }
}

#[derive(Default)]
pub(crate) struct FactProposals {
    unsent: VecDeque<Bytes>,
    epoch: Option<Epoch>,
    /// How many of this node's proposals must return until the last entry has.
    awaited: usize,
}

impl FactProposals {
    pub(crate) fn is_busy(&self) -> bool {
        self.awaited > 0 || !self.unsent.is_empty()
    }

    /// Takes a transaction, if it was made for the facts that `table` has.
    pub(crate) fn begin(
        &mut self,
        (term, base): (WriterTerm, LogIndex),
        entries: Vec<Bytes>,
        view: &View,
        table: &LocRib,
    ) {
        if WriterTerm::of(view, table) == Some(term)
            && table.facts().version() == base
            && !self.is_busy()
        {
            (self.unsent, self.epoch) = (entries.into(), Some(term.epoch));
        }
    }

    /// The entry to propose now, behind so many that are `in_flight`.
    pub(super) fn next(&mut self, view: &View, in_flight: usize) -> Option<Bytes> {
        if self.epoch != Some(view.shard(WRITER_SHARD).epoch) {
            self.unsent.clear();
        }
        let entry = self.unsent.pop_front_if(|_| self.awaited == 0)?;
        self.awaited = in_flight + 1;
        Some(entry)
    }

    pub(super) fn handle_applied(&mut self, proposals: usize) {
        self.awaited = self.awaited.saturating_sub(proposals);
    }
}
