//! The proposals of the node that writes the [ROAs and costs](rib::roas_and_costs).
//!
//! One entry of each transaction is under way at a time, so decisions never wait behind more than that.

use std::collections::VecDeque;

use bytes::Bytes;
use cluster::{Epoch, LogIndex};
use rib::LocRib;
use rib::roas_and_costs::{Topic, WRITER_SHARD};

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
pub(crate) struct RoaAndCostProposals {
    by_topic: [Transaction; 2],
}

#[derive(Default)]
struct Transaction {
    unsent: VecDeque<Bytes>,
    epoch: Option<Epoch>,
    /// How many of this node's proposals must return until the last entry has.
    awaited: usize,
}

impl RoaAndCostProposals {
    /// For each topic.
    pub(crate) fn are_busy(&self) -> [bool; 2] {
        (self.by_topic.each_ref()).map(|it| it.awaited > 0 || !it.unsent.is_empty())
    }

    /// Takes a transaction, if it was made for the ROAs and costs that `table` has.
    pub(crate) fn begin(
        &mut self,
        (term, base): (WriterTerm, LogIndex),
        (topic, entries): (Topic, Vec<Bytes>),
        view: &View,
        table: &LocRib,
    ) {
        if WriterTerm::of(view, table) == Some(term)
            && table.roas_and_costs().version() == base
            && !self.are_busy()[topic as usize]
        {
            let it = &mut self.by_topic[topic as usize];
            (it.unsent, it.epoch) = (entries.into(), Some(term.epoch));
        }
    }

    /// The entries to propose now, behind so many that are `in_flight`.
    pub(super) fn next(&mut self, view: &View, in_flight: usize) -> Vec<Bytes> {
        let mut entries = Vec::new();
        for it in &mut self.by_topic {
            if it.epoch != Some(view.shard(WRITER_SHARD).epoch) {
                it.unsent.clear();
            }
            if let Some(entry) = it.unsent.pop_front_if(|_| it.awaited == 0) {
                entries.push(entry);
                it.awaited = in_flight + entries.len();
            }
        }
        entries
    }

    pub(super) fn handle_applied(&mut self, proposals: usize) {
        for it in &mut self.by_topic {
            it.awaited = it.awaited.saturating_sub(proposals);
        }
    }
}
