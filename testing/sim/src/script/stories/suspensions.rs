//! A node stands still under churn, for long enough to be suspended.

use cluster::{Map, Role};

use super::tell;
use crate::{
    check::{Verdict, require},
    machine::Thread,
    script::Script,
    time::{millis, seconds},
    world::World,
};

const SOURCE: usize = 0;

impl Script {
    /// The nodes with a whole copy of the source's session, its owner first.
    pub(super) fn copies(&self, witness: usize) -> Vec<usize> {
        let world = &self.world;
        let map = world.machines[witness].map(world.now).expect("it runs");
        let slot = map.slot(map.slot_of(world.plan.peers[SOURCE].end()));
        let copies = slot.into_iter().flat_map(|slot| slot.copies());
        copies.filter_map(|id| world.node_of(id)).collect()
    }

    /// Stops one of the source's copies until it is suspended. Returns it, and a node that has no copy.
    fn suspend(&mut self, copy: usize) -> Result<(usize, usize), crate::check::Violation> {
        let copies = self.copies(0);
        let (node, witness) = (copies[copy], (0..5).find(|it| !copies.contains(it)));
        let (id, witness) = (self.world.machines[node].id, witness.expect("five nodes"));
        self.world.workload.pace = Some(millis(2));
        self.world.run_for(millis(100))?;
        self.set_stopped(node, &Thread::BOTH, true);
        self.run_until("a suspension", |world| {
            sees(world, witness, |map| map.role(id) == Role::Suspended)
        })?;
        Ok((node, witness))
    }

    /// Ends the churn, and has every path that was losing show itself.
    fn peel(&mut self) -> Verdict {
        self.world.run_for(seconds(1))?;
        self.world.workload.stop();
        self.start_all()?;
        self.converge()?;
        for source in self.world.sources().into_iter().rev() {
            self.world.withdraw_all(source)?;
            self.converge()?;
        }
        Ok(())
    }
}

fn sees(world: &World, node: usize, holds: impl Fn(&Map) -> bool) -> bool {
    (world.machines[node].map(world.now)).is_some_and(|map| holds(&map))
}

/// The moment that the log calls its copy whole again, it is the only one.
#[test]
fn a_copy_that_was_suspended_carries_the_session_on_alone() {
    for copy in 0..3 {
        tell(
            5,
            |_| {},
            |script| {
                let (node, witness) = script.suspend(copy)?;
                script.world.run_for(millis(50))?;
                script.set_stopped(node, &Thread::BOTH, false);
                script.run_until("three copies", |world| {
                    sees(world, witness, |map| {
                        map.slots.iter().all(|slot| slot.standbys.len() == 2)
                    })
                })?;
                let copies = script.copies(witness);
                require!(copies.contains(&node), "the story", "it has lost its copy");
                let others = copies.into_iter().filter(|&other| other != node);
                others.for_each(|other| script.kill(other));
                script.peel()
            },
        );
    }
}

#[test]
fn an_owner_may_die_while_another_copy_is_suspended() {
    for copy in 0..3 {
        tell(
            5,
            |_| {},
            |script| {
                let (node, witness) = script.suspend(copy)?;
                script.world.run_for(millis(30))?;
                script.kill(script.copies(witness)[0]);
                script.set_stopped(node, &Thread::BOTH, false);
                script.peel()
            },
        );
    }
}

/// Bug 741. Of a session's three copies, only `kept` is in the majority that the cuts leave connected.
#[test]
fn a_chain_of_cuts_that_begins_towards_the_leader_leaves_a_whole_copy() {
    tell(
        5,
        |_| {},
        |script| {
            let (leader, world) = (script.leader(), &script.world);
            let map = world.machines[leader].map(world.now).expect("it runs");
            let with_leader = world.plan.peers.iter().find_map(|peer| {
                let slot = cluster::hashed_slot(peer.end());
                let copies = map.slot(slot)?.copies().filter_map(|id| world.node_of(id));
                let others = Vec::from_iter(copies.filter(|&it| it != leader));
                Some((slot, <[usize; 2]>::try_from(others).ok()?))
            });
            let (slot, [kept, other]) = with_leader.expect("the leader has some copy");
            let rest = Vec::from_iter((0..5).filter(|it| ![leader, kept, other].contains(it)));
            script.world.workload.pace = Some(millis(30));
            script.world.run_for(seconds(3))?;
            for (from, to) in [
                (kept, other),
                (kept, leader),
                (other, rest[0]),
                (leader, rest[1]),
            ] {
                script.world.links.cut(from, to);
                script.world.run_for(millis(50))?;
                script.world.links.cut(to, from);
            }
            script.world.run_for(seconds(2))?;
            let is_served = |map: &Map| {
                map.slot(slot)
                    .is_some_and(|it| map.tenure(it.owner).is_some())
            };
            require!(
                sees(&script.world, kept, is_served),
                "the story",
                "the session has no owner"
            );
            script.heal();
            script.world.workload.stop();
            Ok(())
        },
    );
}
