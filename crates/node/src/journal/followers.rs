//! The owner's side of a journal: who must hold a batch before it commits, and who does.
//!
//! A joiner is waited for from the moment that it is sent its base. That is long before the log
//! makes it a standby, so there is no instant at which a promotable copy lacks a committed batch.

use std::collections::VecDeque;

use cluster::{Holder, Index, NodeId, SlotId};

use super::{Batch, Journal, Links, Order};

pub(crate) struct Followers {
    pub(crate) slot: SlotId,
    pub(crate) epoch: Index,
    list: Vec<Follower>,
    /// The last commit point that they were told.
    told: u64,
}

struct Follower {
    holder: Holder,
    /// The last batch that it is known to hold.
    holds: u64,
    /// Frames on their way to it, each with the last batch that it carries.
    under_way: VecDeque<(u64, u64)>,
}

impl Followers {
    /// Begins an epoch, by giving each standby our tail in place of its own.
    pub(crate) fn begin(
        slot: SlotId,
        placement: &cluster::Slot,
        journal: &Journal,
        links: &mut Links,
    ) -> Followers {
        let mut followers = Followers {
            slot,
            epoch: placement.epoch,
            list: Vec::new(),
            told: journal.applied,
        };
        for &standby in &placement.standbys {
            let order = Order::Resume {
                committed: journal.applied,
                tail: journal.tail.iter().collect(),
            };
            followers.add(standby, order, journal, links);
        }
        followers
    }

    /// Starts a joiner off with `sessions`, which must be as of the last applied batch.
    /// Returns the frame that carries them.
    pub(crate) fn admit(
        &mut self,
        joiner: Holder,
        sessions: &Batch,
        journal: &Journal,
        links: &mut Links,
    ) -> u64 {
        let order = Order::Base {
            joiner,
            committed: journal.applied,
            sessions,
            tail: journal.tail.iter().collect(),
        };
        self.add(joiner, order, journal, links)
    }

    fn add(
        &mut self,
        holder: Holder,
        first: Order<&Batch>,
        journal: &Journal,
        links: &mut Links,
    ) -> u64 {
        let frame = self.send(holder.node, first, links);
        self.list.push(Follower {
            holder,
            holds: journal.applied,
            under_way: [(frame, journal.last())].into(),
        });
        frame
    }

    pub(crate) fn send(&self, to: NodeId, order: Order<&Batch>, links: &mut Links) -> u64 {
        links.send(to, self.slot, self.epoch, order)
    }

    pub(crate) fn contains(&self, holder: Holder) -> bool {
        self.list.iter().any(|follower| follower.holder == holder)
    }

    /// Stops waiting for those that the log has dropped. Nothing else ends the wait (I3).
    pub(crate) fn follow(&mut self, placement: &cluster::Slot) {
        self.list.retain(|Follower { holder, .. }| {
            placement.standbys.contains(holder) || placement.joiners.contains(holder)
        });
    }

    pub(crate) fn append(&mut self, journal: &mut Journal, batch: Batch, links: &mut Links) {
        self.tell_commit(journal, links);
        let number = journal.last() + 1;
        for follower in &mut self.list {
            let order = Order::Append {
                number,
                batch: &batch,
            };
            let frame = links.send(follower.holder.node, self.slot, self.epoch, order);
            follower.under_way.push_back((frame, number));
        }
        journal.append(batch);
    }

    /// Lets the followers apply what has committed. Nothing waits for this, so it can be lazy.
    pub(crate) fn tell_commit(&mut self, journal: &Journal, links: &mut Links) {
        if self.told < journal.applied {
            self.told = journal.applied;
            for follower in &self.list {
                self.send(follower.holder.node, Order::Commit(self.told), links);
            }
        }
    }

    /// The last batch that every follower holds.
    pub(crate) fn committed(&mut self, journal: &Journal, links: &Links) -> u64 {
        let mut committed = journal.last();
        for follower in &mut self.list {
            while let Some(&(frame, batch)) = follower.under_way.front()
                && frame <= links.mesh.acked(follower.holder.node)
            {
                follower.holds = batch;
                follower.under_way.pop_front();
            }
            committed = committed.min(follower.holds);
        }
        committed
    }
}
