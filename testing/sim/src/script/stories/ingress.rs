//! Ingress failover beside drains, outages and overload.

use std::time::Duration;

use cluster::{Change, Fault};

use super::{partial::many_vips, tell};
use crate::{
    check::{Verdict, Violation, require},
    network::defect::{Defect, Scope},
    plan::Plan,
    script::Script,
    time::{millis, seconds},
};

fn deaf(nodes: Vec<usize>, scope: Scope) -> Defect {
    Defect {
        nodes,
        outward: false,
        inward: true,
        scope,
        over: 0,
        percent: 100,
    }
}

impl Script {
    /// Lets time pass, and returns how often a node's ingress has failed over.
    fn count_failovers(&mut self, time: Duration) -> Result<usize, Violation> {
        let failed_over = |Script { world, .. }: &Script| {
            let map = world.machines[0].map(world.now).expect("a running node");
            Vec::from_iter(
                map.nodes
                    .values()
                    .map(|it| it.fault == Some(Fault::Unheard)),
            )
        };
        let (until, mut count) = (self.world.now + time, 0);
        while self.world.now < until {
            let before = failed_over(self);
            self.world.run_for(millis(20))?;
            let both = before.into_iter().zip(failed_over(self));
            count += both.filter(|&(was, is)| is && !was).count();
        }
        Ok(count)
    }

    /// Cuts every node off from all others, while the peers go on sending.
    fn partition_fully(&mut self, time: Duration) -> Verdict {
        let world = &mut self.world;
        world.workload.pace = Some(millis(50));
        for from in 0..world.plan.nodes {
            let others = (0..world.plan.nodes).filter(|&to| to != from);
            others.for_each(|to| world.links.cut(from, to));
            world.checks.minority.cut_off.insert(from, world.now);
        }
        world.run_for(time)?;
        self.heal();
        Ok(())
    }

    fn wait_until_any_node_may_go(&mut self) -> Verdict {
        self.wait_until(|world| {
            let status = world.machines[0].status(world.now).expect("a running node");
            let needed = &status.redundancy.needed;
            require!(needed.is_empty(), "recovery", "{needed:?}");
            Ok(())
        })
    }

    fn holder_for(&self, peer: usize) -> Option<usize> {
        let mac = self.world.router.vip_holder(peer);
        (self.world.machines.iter()).position(|it| Some(it.mac) == mac)
    }
}

/// Bug 446. The last ingress address is among those that sharing out would give back.
#[test]
fn ingress_does_not_keep_returning_to_a_deaf_port_while_the_third_node_is_drained() {
    let adjust = |plan: &mut Plan| {
        many_vips(plan);
        plan.wake_peers = false;
    };
    tell(3, adjust, |script| {
        let drained = script.world.machines[2].id;
        script.order(0, Change::Drain(drained))?;
        script.world.run_for(seconds(2))?;
        script.world.defect = Some(deaf(Vec::from_iter(script.holder_for(4)), Scope::Peers));
        script.world.run_for(seconds(24))?;
        script.world.defect = None;
        script.order(0, Change::Undrain(drained))
    });
}

/// Bug 881. These peers ignore ICMP, so they resend only when their TCP's backoff ends, and racks withdraw meanwhile.
#[test]
fn peers_that_have_backed_off_in_a_partition_keep_no_node_from_leaving() {
    let routed = |plan: &mut Plan| {
        (plan.routed, plan.near_rack, plan.zones) = (true, None, Some(3));
        plan.wake_peers = false;
        plan.peers.iter_mut().for_each(|peer| peer.hold_time = 9);
    };
    tell(3, routed, |script| {
        script.world.checks.sessions.may_be_lost = true;
        script.world.checks.quiet.expected = false;
        script.world.run_for(seconds(2))?;
        script.partition_fully(seconds(5))?;
        script.world.run_for(seconds(12))?;
        script.world.workload.stop();
        script.converge()?;
        script.world.checks.health.settled = None;
        script.wait_until_any_node_may_go()
    });
}

/// As when their machine is busy with a mass join.
/// A known issue: see journal/bugs/ingress/bug-770-ingress-leaves-a-healthy-node.md.
#[test]
#[should_panic(expected = "bug 770")]
fn clients_that_are_slow_to_acknowledge_move_no_ingress_address() {
    tell(
        3,
        |_| {},
        |script| {
            script.world.workload.pace = Some(millis(50));
            script.world.run_for(seconds(2))?;
            script.world.muted = vec![2, 3];
            let count = script.count_failovers(seconds(2))?;
            require!(count == 0, "I15", "bug 770: {count} failovers");
            script.world.muted.clear();
            script.world.workload.stop();
            Ok(())
        },
    );
}
