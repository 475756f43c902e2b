//! Peers that are placed by update group are added, regrouped and removed, and a node fails meanwhile.
//! No address may get a second slot, and only a peer that is removed may lose its session.

use cluster::Refusal;

use super::{Script, is_settled, revision_in_force};
use crate::{
    check::Verdict,
    machine::Thread,
    plan::Revision,
    time::{micros, millis},
};

impl Script {
    /// Adds the peers that the configuration lacks. They have been calling in vain.
    pub(super) fn list_all_peers(&mut self) -> Verdict {
        if (self.world.plan.revisions.iter()).all(|revision| revision.unlisted.is_empty()) {
            return Ok(());
        }
        self.change_for_certain(|revision| revision.unlisted.clear())
    }

    pub(super) fn change_for_certain(&mut self, edit: impl FnOnce(&mut Revision)) -> Verdict {
        self.wait_until(is_settled)?;
        // A change that a fault has delayed may come first. Afterwards none can.
        let node = self.victim(None);
        let change = self.revise(node, |_| {});
        self.submit(node, change, |outcome| {
            matches!(outcome, Ok(()) | Err(Refusal::Conflict { .. }))
        })?;
        self.wait_until(is_settled)?;
        let change = self.revise(node, edit);
        self.confirm(node, change)
    }

    pub(super) fn regroup(&mut self) -> Verdict {
        self.world.workload.pace = Some(millis(50));
        for _ in 0..self.dice.within(1..3) {
            self.change_beside_a_fault(|_| {})?;
        }
        self.world.workload.stop();
        self.converge()?;
        // It may be back before its last connection has closed.
        let peer = self.dice.within(0..self.world.peers.len());
        self.world.checks.sessions.at_risk.insert(peer);
        self.world.checks.routes_lost(peer, self.world.now);
        self.change_beside_a_fault(|revision| revision.unlisted = vec![peer])?;
        self.list_all_peers()?;
        self.converge()
    }

    /// Every class changes, so that a fresh plan has them in another order.
    fn change_beside_a_fault(&mut self, edit: impl FnOnce(&mut Revision)) -> Verdict {
        self.world.checks.health.settled = None;
        let (node, community) = (self.victim(None), 1 + revision_in_force(&self.world) as u32);
        let change = self.revise(node, |revision| {
            revision.unused_community = Some(community);
            edit(revision);
        });
        self.world.machines[node].submit(change, self.world.now);
        self.world.wake(node, Thread::Control, micros(0));
        let longest = millis(self.dice.pick(&[3, 30, 300]));
        self.wait(micros(1)..longest)?;
        self.fault_beside_a_change()?;
        self.wait_until(is_settled)
    }
}
