//! What the feed's channels have to tell this node's groups of sessions, and to hear from all of them.
//!
//! A shard's owner **asks** whether it has had all the input that we had acknowledged (I8). Every
//! group then drains, and says so behind its routes. The answer follows the last of them into the
//! channel. It names our map, which is no older than any group's, so the asker learns of every slot
//! that one of them has seen move.
//!
//! A **checkpoint** is reached once the shards' owners have acknowledged all that was before it.

use std::collections::BTreeMap;

use cluster::NodeId;

use crate::bus::Bus;
use crate::mesh::{Mark, Mesh};
use crate::messages::ToSessions;
use crate::messages::feed::Feed;

/// What one channel may have under way. It carries a burst across a failover without closing windows.
const BACKLOG_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Relay {
    /// Each node's latest question, if the groups have not begun on it.
    asked: BTreeMap<NodeId, u64>,
    /// The questions that they are draining for, and how many of them still are.
    answering: BTreeMap<NodeId, u64>,
    draining: usize,
    /// By group.
    checkpoints: BTreeMap<usize, Mark>,
    /// As the groups were last told.
    full: Vec<NodeId>,
}

impl Relay {
    pub(super) fn handle_ask(&mut self, from: NodeId, question: u64) {
        self.asked.insert(from, question);
    }

    pub(super) fn handle_drained(&mut self, mesh: &mut Mesh) {
        self.draining -= 1;
        if self.draining == 0 {
            for (node, question) in std::mem::take(&mut self.answering) {
                mesh.send(node, &Feed::Answer(question));
            }
        }
    }

    pub(super) fn begin_checkpoint(&mut self, group: usize, mesh: &Mesh) {
        self.checkpoints.insert(group, mesh.mark());
    }

    pub(super) fn step(&mut self, mesh: &Mesh, bus: &mut Bus) {
        if self.draining == 0 && !self.asked.is_empty() {
            (self.answering, self.draining) =
                (std::mem::take(&mut self.asked), bus.threads.groups());
            bus.tell_all_groups(|| ToSessions::Drain);
        }
        for (group, _) in self
            .checkpoints
            .extract_if(.., |_, mark| mesh.reached(mark))
        {
            bus.tell_group(group, ToSessions::CheckpointReached);
        }
        let full = Vec::from_iter(mesh.nodes_with_backlog(BACKLOG_BYTES));
        if full != self.full {
            bus.tell_all_groups(|| ToSessions::FullFeeds(full.clone()));
            self.full = full;
        }
    }
}
