//! Changes of the rules by which routes are decided, with a fault while shards are being read again.
//!
//! Locations come and go, peers move between them and are sent more or fewer paths, and the import
//! policy changes which routes win. A community is renamed in import and export policy at once.

use super::{Script, faults::Fault};
use crate::{
    check::Verdict,
    machine::Thread,
    plan::LOCATIONS,
    time::{micros, millis},
};

const FAULTS: [Fault; 6] = [
    Script::sudden_death,
    Script::sudden_death,
    Script::pause,
    Script::reset_links,
    Script::storm,
    Script::partition,
];

impl Script {
    /// One change follows the other so closely that some shards are several editions behind.
    pub(super) fn fault_under_new_rules(&mut self) -> Verdict {
        self.world.checks.health.settled = None;
        for _ in 0..self.dice.within(1..4) {
            self.submit_new_rules();
            let longest = millis(self.dice.pick(&[3, 30, 300]));
            self.wait(micros(1)..longest)?;
        }
        self.fault_beside_a_change()
    }

    pub(super) fn fault_beside_a_change(&mut self) -> Verdict {
        match self.world.plan.nodes >= 3 {
            true => self.dice.pick(&FAULTS)(self),
            false => Ok(()),
        }
    }

    fn submit_new_rules(&mut self) {
        let number = self.dice.within(0..self.world.peers.len());
        let mut moved = self.world.plan.peers[number];
        moved.location = self.dice.within(0..LOCATIONS);
        moved.add_path = moved.add_path.map(|_| self.dice.pick(&[1, 2, 3, 64]));
        self.world.checks.order.allow(number, moved);
        let (node, preference) = (self.victim(None), self.dice.pick(&[90, 100, 110]));
        let (is_preference_new, flip) = (self.dice.percent(50), self.dice.percent(25));
        let label = self.world.plan.revisions.len() as u32;
        let change = self.revise(node, |revision| {
            if is_preference_new || flip {
                revision.label = Some(label);
            }
            revision
                .moved
                .insert(number, (moved.location, moved.add_path));
            revision.costs_reversed ^= flip;
            if is_preference_new {
                revision.external_preference = Some(preference);
            }
        });
        self.world.machines[node].submit(change, self.world.now);
        self.world.wake(node, Thread::Control, micros(0));
    }

    /// Unlike [`Script::death`], it waits for no particular moment.
    fn sudden_death(&mut self) -> Verdict {
        let node = self.victim(None);
        self.kill(node);
        self.wait(millis(5)..millis(2000))?;
        self.start_all()
    }
}
