//! All that the leader knows, for its parts to read.

use ids::{LogIndex, NodeId};

use super::followers::Followers;
use crate::faults::LinkFault;
use crate::local::Local;
use crate::raft::log::Log;
use crate::raft::state::State;

/// Proposals wait while a worker in service has this much of the log still to take in.
const MOST_LAG_BYTES: u64 = 4 << 20;

pub(super) struct View<'a> {
    pub(super) local: &'a Local,
    pub(super) log: &'a Log,
    pub(super) state: &'a State,
    pub(super) followers: &'a Followers,
}

impl<'a> View<'a> {
    pub(super) fn new(
        local: &'a Local,
        log: &'a Log,
        state: &'a State,
        followers: &'a Followers,
    ) -> View<'a> {
        View {
            local,
            log,
            state,
            followers,
        }
    }

    pub(super) fn name(&self, node: NodeId) -> &str {
        self.state
            .map
            .nodes
            .get(&node)
            .map_or("", |node| &node.name)
    }

    /// Whether `node` has working links to a quorum, by its own last word. If not, it would only hand the lead back.
    pub(super) fn reaches_quorum(&self, node: NodeId) -> bool {
        let faulty = self
            .followers
            .ack(node)
            .map_or(&[][..], |it| &it.faulty_links);
        let cut = faulty
            .iter()
            .filter(|it| !matches!(it.1, LinkFault::Unanswered | LinkFault::Late));
        (self.state.roster).has_quorum(|other, _| cut.clone().all(|it| it.0 != other))
    }

    pub(super) fn is_far_behind(&self, taken: LogIndex) -> bool {
        self.log.bytes_after(taken) > MOST_LAG_BYTES
    }
}
