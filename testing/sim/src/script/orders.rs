//! Peers are drained and own routes come and go, among changes of policy, while a client is stalled and a node fails.

use super::{Script, is_settled};
use crate::{
    check::{Verdict, own_routes},
    machine::Thread,
    plan::Revision,
    time::{micros, millis, seconds},
};

impl Script {
    pub(super) fn give_orders(&mut self) -> Verdict {
        for _ in 0..self.dice.within(2..4) {
            self.world.workload.pace = Some(millis(self.dice.pick(&[15, 50, 200])));
            self.world.checks.health.settled = None;
            let slow = self.world.peers.len() - 1;
            if self.dice.percent(50) {
                self.world.peers[slow].stalled_until = self.world.now + seconds(100);
            }
            for _ in 0..self.dice.within(1..6) {
                self.submit_an_order();
                let longest = millis(self.dice.pick(&[3, 30, 300]));
                self.wait(micros(1)..longest)?;
            }
            self.fault_beside_a_change()?;
            self.wait_until(is_settled)?;
            (self.world).act(slow, |peer, at| peer.stalled_until = at.now)?;
            self.wait_until(|world| world.checks.receipts.all_have_come())?;
            self.world.workload.stop();
            self.converge()?;
        }
        self.change_for_certain(|it| (it.drained, it.own_routes) = Default::default())?;
        self.converge()
    }

    fn submit_an_order(&mut self) {
        let (node, edition) = (self.victim(None), self.world.plan.revisions.len() as u32);
        let peer = self.dice.within(0..self.world.peers.len());
        let route = self.dice.within(0..usize::from(own_routes::COUNT)) as u8;
        let (kind, preference) = (self.dice.within(0..8), self.dice.pick(&[90, 100, 110]));
        if kind < 2 {
            self.world.checks.hidden.drained.insert(peer);
        }
        if kind < 2 || kind == 7 {
            // New import rules may renumber paths.
            (self.world.checks.order).allow(peer, self.world.plan.peers[peer]);
        }
        let change = self.revise(node, |revision: &mut Revision| match kind {
            0 | 1 => revision.drained = &revision.drained ^ &[peer].into(),
            2..5 => _ = revision.own_routes.insert(route, edition),
            5 => _ = revision.own_routes.pop_first(),
            6 => revision.mark = Some(100 + edition),
            _ => {
                (revision.external_preference, revision.label) = (Some(preference), Some(edition));
                revision.own_routes.insert(route, edition);
            }
        });
        self.world.machines[node].submit(change, self.world.now);
        self.world.wake(node, Thread::Control, micros(0));
    }
}
