//! All three copies of a slot are paused, and return before it is given up.

use super::tell;
use crate::{
    check::{Verdict, require},
    machine::Thread,
    plan::Plan,
    script::Script,
    time::seconds,
};

const SOURCES: [usize; 2] = [0, 1];
const WITNESS: usize = 2;
const LISTENER: usize = 3;

fn cast(plan: &mut Plan) {
    for (number, peer) in plan.peers.iter_mut().enumerate() {
        peer.source = SOURCES.contains(&number);
    }
}

impl Script {
    /// Pauses the nodes that hold a peer's session for as long as `meanwhile` takes.
    fn without_copies_of(
        &mut self,
        peer: usize,
        meanwhile: impl Fn(&mut Script) -> Verdict,
    ) -> Verdict {
        let owners = Vec::from_iter((0..4).map(|peer| self.owner_of(peer)));
        let is_alone = owners.iter().filter(|&&it| it == owners[peer]).count() == 1;
        require!(is_alone, "the story", "peers share an owner: {owners:?}");
        let map = self.world.machines[0].map(self.world.now);
        let map = map.expect("a settled cluster");
        let slot = map.slot(map.slot_of(self.world.plan.peers[peer].end()));
        let number = |node| self.world.node_of(node).expect("a node");
        let copies: Vec<usize> = slot.expect("a slot").copies().map(number).collect();
        for &node in &copies {
            self.set_stopped(node, &Thread::BOTH, true);
        }
        meanwhile(self)?;
        for &node in &copies {
            self.set_stopped(node, &Thread::BOTH, false);
        }
        Ok(())
    }
}

#[test]
fn nodes_that_hold_no_route_delay_no_withdrawal_and_keep_their_sessions() {
    tell(16, cast, |script| {
        script.without_copies_of(LISTENER, |script| {
            require!(
                !script.world.peers[WITNESS].table.is_empty(),
                "the story",
                "no routes"
            );
            SOURCES
                .into_iter()
                .try_for_each(|it| script.world.withdraw_all(it))?;
            script.world.run_for(seconds(2))?;
            let left = script.world.peers[WITNESS].table.len();
            require!(left == 0, "P5", "{left} withdrawals wait for idle nodes");
            Ok(())
        })
    });
}

/// The checker of gaps objects if a prefix that the absent source has is withdrawn meanwhile.
#[test]
fn nodes_that_hold_routes_are_waited_for() {
    tell(16, cast, |script| {
        script.without_copies_of(SOURCES[1], |script| {
            script.world.withdraw_all(SOURCES[0])?;
            script.world.run_for(seconds(2))
        })
    });
}
