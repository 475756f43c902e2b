//! Requests that wait for their turn in the log.
//!
//! Decisions are appended in rounds, one at a time: whatever arrived while the last round was being
//! committed is the next. An idle cluster thus appends a proposal at once, a busy one sends fewer
//! and larger appends, each of which doubles as the commit notice of the last, and no timer is
//! involved. Between rounds the state is exact, so nothing stale or repeated enters the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;

use crate::api::Change;
use crate::ids::NodeId;
use crate::log::APPEND_BYTES;
use crate::state::{Command, Order, Proposal, State, Synced};

/// What is dropped beyond these is sent again by its proposer.
const MOST_BYTES: usize = 64 << 20;
const MOST_REQUESTS: usize = 4096;

#[derive(Default)]
pub(super) struct Inbox {
    proposals: VecDeque<(Proposal, Bytes)>,
    proposal_bytes: usize,
    synced: BTreeSet<Synced>,
    orders: BTreeMap<NodeId, Order>,
}

impl Inbox {
    pub(super) fn add_proposal(&mut self, proposal: Proposal, batch: Bytes) {
        let has_room = self.proposal_bytes < MOST_BYTES && self.proposals.len() < MOST_REQUESTS;
        if has_room
            && !self
                .proposals
                .iter()
                .any(|(waiting, _)| *waiting == proposal)
        {
            self.proposal_bytes += batch.len();
            self.proposals.push_back((proposal, batch));
        }
    }

    /// They are not judged yet: a new leader may know less of the map than their sender.
    pub(super) fn add_synced(&mut self, all: Vec<Synced>) {
        let room = MOST_REQUESTS.saturating_sub(self.synced.len());
        self.synced.extend(all.into_iter().take(room));
    }

    pub(super) fn add_order(&mut self, from: NodeId, order: Order) {
        self.orders.insert(from, order);
    }

    pub(super) fn has_proposals(&self) -> bool {
        !self.proposals.is_empty()
    }

    /// The next round. `state` must reflect the whole log.
    pub(super) fn take_round(&mut self, state: &State) -> Vec<(Command, Bytes)> {
        let mut taken: BTreeMap<NodeId, u64> = BTreeMap::new();
        let (mut round, mut bytes) = (Vec::new(), 0);
        while let Some((proposal, batch)) = self
            .proposals
            .pop_front_if(|(_, batch)| bytes == 0 || bytes + batch.len() < APPEND_BYTES)
        {
            self.proposal_bytes -= batch.len();
            let taken = taken.entry(proposal.node).or_default();
            if state
                .next_proposal(proposal.node, proposal.tenure)
                .map(|next| next + *taken)
                == Some(proposal.number)
            {
                *taken += 1;
                bytes += batch.len();
                round.push((Command::Decide(proposal), batch));
            }
        }
        round
    }

    pub(super) fn take_synced(&mut self) -> Option<Command> {
        let all: Vec<Synced> = std::mem::take(&mut self.synced).into_iter().collect();
        (!all.is_empty()).then_some(Command::Synced(all))
    }

    /// A configuration is replaced only once a majority has the present one on disk. Otherwise two
    /// generations could give different configurations the same stamp.
    pub(super) fn take_order(
        &mut self,
        state: &State,
        is_saved: impl Fn() -> bool,
    ) -> Option<Command> {
        self.orders.retain(|_, order| state.is_due(order));
        let may_go =
            |order: &Order| !matches!(order.change, Change::Configure { .. }) || is_saved();
        let (&from, _) = self.orders.iter().find(|(_, order)| may_go(order))?;
        self.orders.remove(&from).map(Command::Order)
    }
}
