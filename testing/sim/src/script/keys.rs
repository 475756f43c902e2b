//! Peers change their TCP-MD5 keys on live connections, and none may lose its session for that.

use std::time::Duration;

use super::Script;
use crate::{
    check::{Verdict, require},
    machine::Thread,
    network::frame::KEYS,
    time::{micros, millis, seconds},
};

/// Each end of an idle session has sent a KEEPALIVE by then, and has had it acknowledged.
pub(super) const HEARD_WITHIN: Duration = seconds(4);

impl Script {
    pub(super) fn set_chain(&mut self, chain: &[usize]) -> Verdict {
        let node = self.victim(None);
        let change = self.revise(node, |it| it.chain = chain.to_vec());
        self.confirm(node, change)
    }

    /// The `password` becomes a chain. Peers change keys in a round of faults, some of them back and
    /// forth, and then the chain loses the keys that they have left.
    pub(super) fn change_keys(&mut self) -> Verdict {
        let chain = Vec::from_iter(0..self.dice.within(2..KEYS.len() + 1));
        self.set_chain(&chain)?;
        let (last, mut end) = (self.dice.pick(&chain), self.world.now);
        for peer in 0..self.world.peers.len() {
            let mut at = self.world.now;
            for left in (0..self.dice.within(1..4)).rev() {
                let longest = millis(self.dice.pick(&[30, 700, 2500]));
                at += self.dice.duration(micros(1)..longest);
                let key = if left == 0 {
                    last
                } else {
                    self.dice.pick(&chain)
                };
                self.world.schedule_key(at, peer, key);
            }
            end = end.max(at);
        }
        self.round()?;
        self.world
            .run_for(end.saturating_sub(self.world.now) + HEARD_WITHIN)?;
        self.converge()?;
        let guesses = self.world.wrongly_signed;
        if self.world.plan.nodes >= 3 && self.dice.percent(30) {
            self.die_while_chain_becomes(&[last])?;
        }
        self.set_chain(&[last])?;
        let is_calm = self.world.checks.health.settled.is_some();
        let more = self.world.wrongly_signed - guesses;
        require!(
            !is_calm || more == 0,
            "signatures",
            "{more} segments were signed in vain"
        );
        self.converge()
    }

    pub(super) fn die_while_chain_becomes(&mut self, chain: &[usize]) -> Verdict {
        self.world.checks.health.settled = None;
        let node = self.victim(None);
        let change = self.revise(node, |it| it.chain = chain.to_vec());
        self.world.machines[node].submit(change, self.world.now);
        self.world.wake(node, Thread::Control, micros(0));
        self.wait(micros(1)..millis(30))?;
        let victim = self.victim(None);
        self.kill(victim);
        self.wait(millis(5)..seconds(1))?;
        self.start_all()?;
        self.wait_until(super::is_settled)
    }
}
