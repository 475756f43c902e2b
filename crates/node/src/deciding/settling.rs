//! Whether the node's shards are at rest, for which an upgrade waits on both clusters.

use handover::Reply;
use rib::{Lanes, SHARDS};

use super::{Deciding, Running};
use crate::{upgrade, view};

impl Deciding {
    /// The unread output that the node can take on and close no peer, with an eighth to spare for further changes.
    pub(crate) fn room_for_backlogs(&self) -> Option<usize> {
        let Running { view, memory, .. } = self.running.as_ref()?;
        let room_bytes = view.budget.routes_bytes;
        let free_bytes = room_bytes.saturating_sub(memory.held_bytes());
        Some(crate::budget::output_bytes(room_bytes, free_bytes, 0) / 8 * 7)
    }

    pub(crate) fn shards_mut(&mut self) -> Option<&mut Lanes> {
        Some(&mut self.running.as_mut()?.decider.shards)
    }

    /// None until all that its shards were fed is decided and in its Loc-RIB, and that has no fallback and one policy version.
    pub(crate) fn settled(&self) -> Option<Reply> {
        let (Running { view, decider, .. }, table) = (self.running.as_ref()?, self.loc_rib.read());
        let mine = || view::all_shards().filter(|&it| view.shard(it).owner == view.me);
        let shards = &decider.shards;
        let is_settled = decider.proposals.in_flight() == 0
            && !(shards.has_work() || shards.is_sweeping() || shards.wants_barrier())
            && mine().all(|it| shards.is_deciding(it))
            && shards.goes_by(table.roas_and_costs())
            && table.is_ready()
            && table.postponed_since().is_none()
            && table.barrier() == table.changed()
            && table.oldest_version() >= view.policy_version();
        is_settled.then(|| Reply {
            shares: vec![upgrade::share(view, mine().count(), SHARDS)],
            index: table.changed().0,
            ..Reply::default()
        })
    }
}
