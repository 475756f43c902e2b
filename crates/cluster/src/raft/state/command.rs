//! What an entry of the log can say.
//!
//! A command may be committed late, twice, or by another leader than the one that wrote it. So each
//! names the tenure, epoch or incarnation that it was meant for, and does nothing if that has passed.

use std::collections::BTreeMap;

use ids::{Epoch, Incarnation, LogIndex, MapVersion, NodeId, ShardId, SlotId, Tenure};
use serde::{Deserialize, Serialize};

use super::PeerCheck;
use super::reports::Report;
use crate::change::{Change, Ticket};
use crate::faults::Fault;
use crate::map::{Content, Holder, Map};
use crate::settings::Stamp;
use crate::storage::secrets::Secret;
use crate::storage::voters::List;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// The entry's batch holds the decisions.
    Decide(Proposal),
    /// Takes from each node what its fault calls for, and moves that to other nodes.
    Demote(Vec<Demotion>),
    /// Gives these tenures their full role back.
    Restore(Vec<(NodeId, Tenure)>),
    /// Begins a tenure for each of these voters.
    Up(Vec<(NodeId, Incarnation)>),
    /// Gives up the sessions whose owner has been out of service since `down_at`.
    GiveUp {
        node: NodeId,
        down_at: LogIndex,
    },
    /// Makes a new process a learner. Its predecessor is dead.
    Admit(Newcomer),
    /// Gives a running process the MAC that its peer-facing interface has taken.
    Readdress(Newcomer),
    /// Begins a joint change: learners take their predecessors' votes, and removed nodes lose theirs.
    EnterJoint {
        enter: Vec<(NodeId, Incarnation)>,
        retire: Vec<NodeId>,
    },
    /// Ends a joint change, and forgets removed nodes that no longer vote.
    LeaveJoint,
    Synced(Vec<CaughtUp>),
    Declare(Vec<Declaration>),
    Move(Vec<Move>),
    /// Some of a long configuration, for a submission that is to come.
    Piece(Piece),
    Submission(Submission, Findings),
    /// Takes the check of a departing node to this stage.
    PeerCheck(NodeId, PeerCheck),
    /// Lets a process exit, if the nodes that have just answered the leader can do without it.
    LetGo {
        node: NodeId,
        leaver: Incarnation,
        present: Vec<NodeId>,
    },
    /// Ends the generation.
    Dissolve,
    /// A majority has saved the generation's number, which may now rank its records.
    Establish,
    /// Begins a joint record, in which these nodes follow the voters of the record with this stamp.
    Relist(Stamp, List),
    /// Both lists have saved the joint record with this stamp, which ends.
    Relisted(Stamp),
    Report(Report),
    /// For how many seconds each of these waits has lasted. All others are over.
    Waited(BTreeMap<Wait, u64>),
    /// This node has served for long enough to be forgiven one failure.
    Forgive(NodeId),
    /// A process that has yet to serve has fallen silent, or is heard again.
    Presence {
        node: NodeId,
        incarnation: Incarnation,
        is_heard: bool,
    },
    /// Adds a secret to the record, now that all removed nodes have left.
    AddSecret(Secret),
    /// A majority has saved that secret.
    SecretSaved,
}

/// What the leader gives a long time to return.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Wait {
    /// Any copy of the slots that lost their owner in this entry. A reserve that replaces the owner
    /// left in the same entry, so the wait does not begin again.
    Copy(LogIndex),
    /// Any node with a whole Loc-RIB.
    Table,
}

impl Command {
    pub(crate) fn changes_roster(&self) -> bool {
        matches!(
            self,
            Command::Admit(_) | Command::EnterJoint { .. } | Command::LeaveJoint
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) node: NodeId,
    pub(crate) tenure: Tenure,
    /// Counts from 0 in each tenure.
    pub(crate) number: u64,
    pub(crate) seen: MapVersion,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Demotion {
    pub(crate) node: NodeId,
    pub(crate) tenure: Tenure,
    pub(crate) fault: Fault,
    /// How often the node has failed lately, with this time. The log has no clock to work it out.
    pub(crate) failures: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Newcomer {
    pub(crate) node: NodeId,
    pub(crate) incarnation: Incarnation,
    pub(crate) mac: [u8; 6],
}

/// A joiner that is to become a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum CaughtUp {
    Slot(Synced),
    /// The joiner says so itself.
    Shard(ShardId, Holder),
    /// The reverse: a copy of a slot says that it is damaged, and is dropped.
    NoLonger(SlotId, Holder),
}

impl CaughtUp {
    pub(crate) fn applies_to(&self, map: &Map) -> bool {
        match *self {
            CaughtUp::Slot(synced) => synced.applies_to(map),
            CaughtUp::NoLonger(slot, holder) => (map.slot(slot))
                .is_some_and(|it| it.standbys.contains(&holder) || it.joiners.contains(&holder)),
            CaughtUp::Shard(shard, joiner) => {
                (map.shards.get(shard.index())).is_some_and(|it| it.joiner == Some(joiner))
            }
        }
    }
}

/// An owner's report that a joiner has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Synced {
    pub(crate) slot: SlotId,
    pub(crate) epoch: Epoch,
    pub(crate) joiner: Holder,
}

impl Synced {
    pub(crate) fn applies_to(&self, map: &Map) -> bool {
        let slot = map.slot(self.slot);
        slot.is_some_and(|slot| slot.epoch == self.epoch && slot.joiners.contains(&self.joiner))
    }
}

/// An owner's statement of what its slot holds, or is about to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Declaration {
    /// The slot.
    pub slot: SlotId,
    /// The epoch in which its owner says so.
    pub epoch: Epoch,
    /// The slot's `content_since` then. Of two that name the same, only the first counts.
    pub replaces: LogIndex,
    /// The new content.
    pub content: Content,
}

impl Declaration {
    pub(crate) fn applies_to(&self, map: &Map) -> bool {
        let slot = map.slot(self.slot);
        slot.is_some_and(|slot| (slot.epoch, slot.content_since) == (self.epoch, self.replaces))
    }
}

/// One planned change of placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Move {
    Slot {
        slot: SlotId,
        epoch: Epoch,
        step: Step,
        node: NodeId,
    },
    Shard {
        shard: usize,
        step: Step,
        node: NodeId,
    },
    Vip {
        vip: usize,
        to: NodeId,
    },
    /// Prefers the zone of this node for all shards, or spreads them over all nodes.
    ShardsNear(Option<NodeId>),
    /// The other moves then take the slot there.
    PreferredNode {
        slot: SlotId,
        to: NodeId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Step {
    /// The node becomes a joiner.
    Join,
    /// The node, a standby, changes places with the owner.
    HandOver,
    /// The node stops being a standby or a joiner.
    Drop,
}

/// An operator's change, as submitted on one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub(crate) node: NodeId,
    pub(crate) incarnation: Incarnation,
    pub(crate) ticket: Ticket,
    pub(crate) change: Change,
    /// The operator accepts that a drain or a removal may leave too few nodes, or that a change
    /// cannot be saved.
    pub(crate) forced: bool,
    /// So much of its configuration has gone ahead in pieces, and it is void without them.
    pub(crate) drafted_bytes: usize,
}

/// What the leader knew as it appended a submission, and the log cannot know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Findings {
    /// The nodes that answered it after the submission had come, if the submission can make a node go.
    pub(crate) present: Vec<NodeId>,
    /// The voters have the configuration in force on disk, and so have most of those that the submission keeps.
    pub(crate) is_saved: bool,
}

/// Some of the text of the configuration that a submission will bring, or of its history after that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(super) node: NodeId,
    pub(super) incarnation: Incarnation,
    pub(super) ticket: Ticket,
    /// The lengths of the whole text and history, and where in the two this piece begins.
    pub(super) lengths: [usize; 2],
    pub(crate) offset: usize,
    pub(crate) text: String,
}
