//! Getting all acknowledged BGP-LS announcements of this node's shards into the log, for the writer of the ROAs and costs.

use std::collections::BTreeSet;

use bgp::Family::LinkState;
use rib::{Lanes, ShardId, Turn};

use crate::view::{self, View};

#[derive(Default)]
enum Stage {
    #[default]
    Done,
    /// A withdraw barrier brings the input, and the end of every session whose routes had begun to leave.
    WantsBarrier,
    AwaitsBarrier,
    HasInput,
    /// These shards have just been taken over or read again, and have yet to queue what differs from the log.
    Reviewing(BTreeSet<ShardId>),
    /// Until the routes before this have been decided.
    Deciding(Turn),
    /// Until so many more of this node's proposals have returned.
    Committing(usize),
}

#[derive(Default)]
pub(crate) struct Flush {
    stage: Stage,
    /// Those that this node has owned since the barrier.
    shards: BTreeSet<ShardId>,
}

impl Flush {
    pub(crate) fn begin(&mut self) {
        self.stage = Stage::WantsBarrier;
    }

    /// The shards for which it is done.
    pub(crate) fn flushed(&self) -> Option<&BTreeSet<ShardId>> {
        matches!(self.stage, Stage::Done).then_some(&self.shards)
    }

    pub(super) fn wants_barrier(&self) -> bool {
        matches!(self.stage, Stage::WantsBarrier | Stage::AwaitsBarrier)
    }

    pub(super) fn begin_barrier(&mut self) {
        if let Stage::WantsBarrier = self.stage {
            self.stage = Stage::AwaitsBarrier;
        }
    }

    pub(super) fn finish_barrier(&mut self) {
        if let Stage::AwaitsBarrier = self.stage {
            self.stage = Stage::HasInput;
        }
    }

    pub(super) fn handle_applied(&mut self, proposals: usize) {
        if let Stage::Committing(left) = &mut self.stage {
            *left = left.saturating_sub(proposals);
        }
    }

    pub(super) fn advance(&mut self, shards: &Lanes, view: &View, in_flight: usize) {
        let is_mine = |shard: &ShardId| view.shard(*shard).owner == view.me;
        while !matches!(self.stage, Stage::Done) && !self.wants_barrier() {
            self.shards.retain(is_mine);
            self.stage = match &mut self.stage {
                Stage::HasInput => {
                    self.shards = view::all_shards().filter(is_mine).collect();
                    Stage::Reviewing(self.shards.clone())
                }
                Stage::Reviewing(left) => {
                    left.retain(|it| is_mine(it) && !shards.is_compared(LinkState, *it));
                    if !left.is_empty() {
                        return;
                    }
                    Stage::Deciding(shards.last_turn(Some(LinkState)))
                }
                Stage::Deciding(turn) if shards.has_had(*turn, Some(LinkState)) => {
                    Stage::Committing(in_flight)
                }
                Stage::Committing(0) => Stage::Done,
                _ => return,
            };
        }
    }
}
