//! Shared streams: one sequence of passes for all of a node's sessions that keep up and have the same
//! update groups. A pass costs such a *member* no want, no offer and no record.
//!
//! | where | what |
//! | --- | --- |
//! | `exporting/heads` | pulls once for each stream, and invites the sessions that are level with it |
//! | `replication/passes` | sends a pass once to each standby of any member |
//! | `sessions/passes` | keeps the passes that some copy of a session may yet need |
//! | `session/member` | gives a pass to TCP once the standbys of the session's own slot hold it (I2) |
//! | `partition/streams` | at a takeover, ends each membership with the passes that all its copies hold |
//!
//! Those include all that were ever sent. So a session's journal says only where it joined, now and then
//! how far it has come, and that it has left. Every copy cuts the session's slices from the passes itself.

use std::sync::Arc;

use cluster::{Epoch, NodeId, SlotId, Tenure};
use rib::{AdjRibOut, Delta, Layout, Uncut};
use serde::{Deserialize, Serialize};

use crate::messages::encoded_order::EncodedOrder;

/// All streams take their turns at a link as if they were this one slot.
pub(crate) const STREAMS: SlotId = SlotId(u16::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StreamId {
    pub(crate) owner: NodeId,
    pub(crate) tenure: Tenure,
    pub(crate) number: u64,
}

/// The point in a stream before the pass of this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    pub(crate) stream: StreamId,
    pub(crate) next: u64,
}

pub(crate) struct Pass {
    pub(crate) header: PassHeader,
    pub(crate) output: Uncut,
    /// What each member holds once it has read this.
    pub(crate) adj_rib_out: AdjRibOut,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PassHeader {
    pub(crate) number: u64,
    /// The memory that it takes.
    pub(crate) bytes: usize,
    /// Members record that they have taken it, so that the copies can free it and all before. They do so at the
    /// same pass, which makes one batch for each slot.
    pub(crate) is_recorded: bool,
    /// A member that has yet to take an earlier pass than this has fallen behind, and takes no more.
    pub(crate) oldest: u64,
    /// No session whose `Joined` reaches a copy after this pass takes an earlier one than this.
    pub(crate) joinable_from: u64,
}

impl Pass {
    pub(crate) fn bytes(&self) -> usize {
        self.header.bytes
    }
}

/// What a stream's head tells the groups of sessions, of its own node or of a standby.
#[derive(Clone)]
pub(crate) struct News {
    pub(crate) stream: StreamId,
    /// None says that no session which this node holds is a member any longer.
    pub(crate) pass: Option<Arc<Pass>>,
}

#[derive(Serialize, Deserialize)]
struct EncodedNews(StreamId, Option<(PassHeader, Layout, Delta)>);

impl News {
    pub(crate) fn bytes(&self) -> usize {
        self.pass.as_deref().map_or(0, Pass::bytes)
    }

    pub(crate) fn encode(&self) -> EncodedOrder {
        let pass = self.pass.as_ref().map(|it| {
            let adj_rib_out = it.adj_rib_out.since(&AdjRibOut::default());
            (it.header.clone(), it.output.layout(), adj_rib_out)
        });
        let body = postcard::to_extend(&EncodedNews(self.stream, pass), Vec::with_capacity(256));
        let chunks = self.pass.iter().flat_map(|it| it.output.chunks());
        EncodedOrder {
            slot: STREAMS,
            epoch: Epoch::default(),
            body: body.expect("a vector takes any message").into(),
            chunks: chunks.cloned().collect(),
        }
    }

    pub(crate) fn decode(order: EncodedOrder) -> News {
        let EncodedNews(stream, pass) =
            postcard::from_bytes(&order.body).expect("workers speak one version");
        let pass = pass.map(|(header, layout, delta)| {
            let mut adj_rib_out = AdjRibOut::default();
            adj_rib_out.apply(&delta);
            let output = Uncut::assemble(layout, order.chunks.into_iter());
            Arc::new(Pass {
                header,
                output,
                adj_rib_out,
            })
        });
        News { stream, pass }
    }
}
