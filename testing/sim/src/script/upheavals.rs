//! Faults that strike many nodes at once. Where sessions may be lost, routes must still be right.

use tracing::info;

use super::Script;
use crate::{
    check::Verdict,
    machine::Thread,
    time::{micros, millis, seconds},
};

impl Script {
    pub(super) fn allow_losses(&mut self) {
        self.world.checks.sessions.may_be_lost = true;
        self.world.checks.quiet.expected = false;
    }

    /// Into two or three sides. Peers still reach them all.
    pub(super) fn partition(&mut self) -> Verdict {
        let (first, mut nodes) = (self.aim()?, self.shuffled_nodes());
        nodes.sort_by_key(|&node| node != first);
        let world = &mut self.world;
        let (count, dice) = (nodes.len(), &mut self.dice);
        let (one, rest) = nodes.split_at(dice.within(1..count / 2 + 1));
        let (two, three) = rest.split_at(if dice.percent(25) {
            dice.within(1..rest.len())
        } else {
            0
        });
        info!("* partition: {one:?} | {two:?} | {three:?}");
        for side in [one, two, three] {
            for &from in side {
                let others = nodes.iter().filter(|to| !side.contains(to));
                others.for_each(|&to| world.links.cut(from, to));
                if side.len() <= count / 2 {
                    world.checks.minority.cut_off.insert(from, world.now);
                }
            }
        }
        // With a majority left, and a copy of every session in it, nothing may be lost.
        if world.checks.minority.cut_off.len() > 2 {
            self.allow_losses();
        }
        self.wait(millis(500)..seconds(16))?;
        self.heal();
        Ok(())
    }

    /// To half of the nodes or more, perhaps just after a change of configuration.
    pub(super) fn power_loss(&mut self) -> Verdict {
        if self.dice.percent(60) {
            self.reconfigure()?;
        } else {
            self.aim()?;
        }
        self.allow_losses();
        let mut nodes = self.shuffled_nodes();
        let count = nodes.len();
        nodes.truncate(self.dice.pick(&[count.div_ceil(2), count]));
        nodes.iter().for_each(|&node| self.kill(node));
        if count >= 3 {
            self.damage_disk(nodes[0]);
        }
        self.wait(millis(10)..seconds(12))?;
        self.start_all()
    }

    /// Any nodes stop, go on and lose connections, but all is over well within the hold time.
    pub(super) fn hiccups(&mut self) -> Verdict {
        self.aim()?;
        let end = self.world.now + millis(1500);
        while self.world.now < end {
            let node = self.victim(None);
            match self.dice.within(0..4) {
                0 => self.reset_some_links(node),
                1 => self.set_stopped(node, &Thread::BOTH, false),
                _ => self.set_stopped(node, &Thread::BOTH, true),
            }
            self.wait(millis(20)..millis(500))?;
        }
        self.resume_all();
        Ok(())
    }

    pub(super) fn resume_all(&mut self) {
        for node in self.shuffled_nodes() {
            self.set_stopped(node, &Thread::BOTH, false);
        }
    }

    /// Anything happens to any node, again and again, without waiting for the cluster to recover.
    pub(super) fn storm(&mut self) -> Verdict {
        self.aim()?;
        self.allow_losses();
        for _ in 0..self.dice.within(4..30) {
            let nodes = self.shuffled_nodes();
            let (node, other) = (nodes[0], nodes[1]);
            match self.dice.within(0..12) {
                _ if self.world.machines[node].process.is_none() => self.start(node),
                0 | 1 => self.kill(node),
                2 => self.set_stopped(node, &Thread::BOTH, true),
                3 => self.set_stopped(node, &[Thread::Worker], true),
                4 | 5 => self.resume_all(),
                6 | 7 => {
                    info!("* n{node} cannot reach n{other}");
                    self.world.links.cut(node, other);
                }
                8 | 9 => self.heal(),
                _ => self.reset_some_links(node),
            }
            self.wait(micros(500)..seconds(3))?;
        }
        self.heal();
        self.resume_all();
        self.start_all()
    }
}
