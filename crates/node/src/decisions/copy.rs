//! Copying the decision table to a node that has missed part of the log.
//!
//! The newcomer applies the log from its snapshot on, and meanwhile asks the other nodes for the
//! table, shard by shard. Each entry carries its index and the higher one wins, so neither side has
//! to hold still. The newcomer is not in service, so it has no channels: it simply asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{Index, NodeId};
use rib::ShardId;
use serde::{Deserialize, Serialize};

use super::Decisions;
use crate::mesh::FRAME_TAG;
use crate::view::{self, View};

const COPY_TAG: u8 = FRAME_TAG + 1;
const QUESTIONS_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_millis(300);

pub(super) struct Copying {
    /// The log up to here has been skipped.
    snapshot: Index,
    unasked: BTreeSet<ShardId>,
    asked: BTreeMap<ShardId, (NodeId, Instant)>,
    /// Nodes that have left a question unanswered.
    silent: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Question {
    generation: u64,
    snapshot: Index,
    shard: ShardId,
}

impl Copying {
    pub(super) fn new(snapshot: Index) -> Copying {
        Copying {
            snapshot,
            unasked: view::all_shards().collect(),
            asked: BTreeMap::new(),
            silent: BTreeSet::new(),
        }
    }

    /// Spreads the work over the nodes in service, and turns to the others if none of those answers.
    fn donor(&mut self, shard: ShardId, view: &View) -> Option<NodeId> {
        let usable = |node: &NodeId| *node != view.me && !self.silent.contains(node);
        let mut donors: Vec<NodeId> = view.map.in_service().filter(usable).collect();
        if donors.is_empty() {
            donors = view.map.nodes.keys().copied().filter(usable).collect();
        }
        if donors.is_empty() {
            self.silent.clear();
            return None;
        }
        Some(donors[usize::from(shard.0) % donors.len()])
    }
}

impl Decisions {
    pub(super) fn copy(&mut self, view: &View, now: Instant) {
        let Some(copying) = &mut self.copying else {
            return;
        };
        for (shard, (donor, _)) in copying
            .asked
            .extract_if(.., |_, (_, at)| *at + PATIENCE <= now)
        {
            copying.silent.insert(donor);
            copying.unasked.insert(shard);
        }
        while copying.asked.len() < QUESTIONS_AT_ONCE
            && let Some(&shard) = copying.unasked.first()
            && let Some(donor) = copying.donor(shard, view)
        {
            copying.unasked.remove(&shard);
            copying.asked.insert(shard, (donor, now));
            let question = Question {
                generation: view.map.generation,
                snapshot: copying.snapshot,
                shard,
            };
            self.outbox.push_back((donor, encode(question, None)));
        }
        if copying.asked.is_empty() && copying.unasked.is_empty() {
            self.copying = None;
            self.table.mark_complete();
        }
    }

    /// A question from a newcomer, or an answer for us.
    pub(crate) fn handle_copy(&mut self, from: NodeId, message: &[u8], view: &View) {
        let Ok((COPY_TAG, question, answer)) =
            postcard::from_bytes::<(u8, Question, Option<Bytes>)>(message)
        else {
            return;
        };
        if question.generation != view.map.generation
            || usize::from(question.shard.0) >= rib::SHARDS
        {
            return;
        }
        match (answer, &mut self.copying) {
            (None, _) if self.table.is_ready() && self.applied >= question.snapshot => {
                let entries = self.table.write_shard(question.shard);
                self.outbox
                    .push_back((from, encode(question, Some(entries))));
            }
            (Some(entries), Some(copying)) if question.snapshot == copying.snapshot => {
                let shard = question.shard;
                if copying.asked.remove(&shard).is_some() || copying.unasked.remove(&shard) {
                    let merged = self.table.merge_shard(shard, &entries);
                    merged.expect("workers speak one version");
                }
            }
            _ => {}
        }
    }
}

fn encode(question: Question, answer: Option<Bytes>) -> Bytes {
    let encoded = postcard::to_stdvec(&(COPY_TAG, question, answer));
    encoded.expect("a vector takes any message").into()
}
