//! Drains and SIGTERM beside faults that no probe meets (P7, P8).

use std::time::Duration;

use cluster::{Change, NodeState};

use super::racks::{deaf, routed};
use crate::{
    check::{Verdict, require},
    network::defect::{Defect, Scope},
    plan::Plan,
    script::Script,
    time::{millis, seconds},
    world::World,
};

/// Longer than the evidence of an ingress failover lasts.
const FORGOTTEN: Duration = Duration::from_secs(90);

/// These stories are long, so each has one timing, on three nodes.
#[track_caller]
fn tell(adjust: impl Fn(&mut Plan), story: impl Fn(&mut Script) -> Verdict) {
    assert_eq!(super::failures(0, 3, adjust, story).next(), None);
}

fn hold_time(seconds: u16, is_routed: bool) -> impl Fn(&mut Plan) {
    move |plan| {
        if is_routed {
            routed(plan);
        }
        plan.peers.iter_mut().for_each(|it| it.hold_time = seconds);
    }
}

/// Whether the operator would be told that the node can be stopped.
fn may_stop(world: &World, node: usize) -> bool {
    let (machine, id) = (&world.machines[node], world.machines[node].id);
    let status = machine.status(world.now).expect("a running node");
    let is_drained = status
        .map
        .is_some_and(|it| it.state(id) == NodeState::Drained);
    match status.redundancy.leaving.contains(&id) {
        true => status.drained,
        false => is_drained && !status.redundancy.unchecked.contains(&id),
    }
}

impl Script {
    fn depart(&mut self, node: usize, is_sigterm: bool) -> Verdict {
        let drain = Change::Drain(self.world.machines[node].id);
        self.order(node, if is_sigterm { Change::Leave } else { drain })
    }

    /// Lets time pass until the node can be stopped, and requires that this `is_expected` within the `limit`.
    fn await_stop(&mut self, node: usize, limit: Duration, is_expected: bool) -> Verdict {
        let until = self.world.now + limit;
        while self.world.now < until && !may_stop(&self.world, node) {
            self.world.run_for(millis(20))?;
        }
        let may = may_stop(&self.world, node);
        require!(may == is_expected, "P7", "n{node} may stop: {may}");
        Ok(())
    }

    fn finish_departure(&mut self, node: usize, is_sigterm: bool) -> Verdict {
        if !is_sigterm {
            return self.order(node, Change::Undrain(self.world.machines[node].id));
        }
        self.await_stop(node, FORGOTTEN, true)?;
        self.kill(node);
        self.start_all()
    }

    fn ingress_of(&self, peer: usize) -> usize {
        let mac = self.world.router.vip_holder(peer);
        let holder = self
            .world
            .machines
            .iter()
            .position(|it| Some(it.mac) == mac);
        holder.expect("an ingress node")
    }
}

/// Bug 434. The other ports drop the packets of all peers, or of only one.
#[test]
fn the_only_node_that_hears_some_peers_may_not_stop() {
    for (is_sigterm, is_one_peer) in [(false, false), (false, true), (true, false), (true, true)] {
        tell(hold_time(9, false), |script| {
            let node = script.ingress_of(3);
            let scope = match is_one_peer {
                true => Scope::FlowToVip(script.world.peers[3].profile.end()),
                false => Scope::Peers,
            };
            let others = Vec::from_iter((0..3).filter(|&it| it != node));
            script.world.defect = Some(deaf(others, scope, 0));
            script.world.run_for(seconds(4))?;
            script.depart(node, is_sigterm)?;
            script.await_stop(
                node,
                if is_sigterm { FORGOTTEN } else { seconds(20) },
                false,
            )?;
            let machine = &script.world.machines[node];
            let status = machine.status(script.world.now).expect("a running node");
            let is_undrained = status.redundancy.last_resorts.is_empty();
            require!(is_undrained, "P7", "the drain has not been undone");
            script.world.defect = None;
            script.finish_departure(node, is_sigterm)
        });
    }
}

#[test]
fn a_departure_is_quick_while_all_peers_answer() {
    for (is_sigterm, is_routed) in [(false, false), (true, false), (true, true)] {
        tell(hold_time(9, is_routed), |script| {
            script.world.run_for(seconds(4))?;
            script.depart(1, is_sigterm)?;
            script.await_stop(1, millis(1500), true)?;
            script.finish_departure(1, is_sigterm)
        });
    }
}

#[test]
fn a_peer_that_dies_meanwhile_only_delays_a_departure() {
    for (is_sigterm, is_routed) in [(false, false), (true, false), (false, true)] {
        tell(hold_time(30, is_routed), |script| {
            script.world.run_for(seconds(4))?;
            script.world.muted.push(3);
            script.depart(1, is_sigterm)?;
            script.await_stop(1, seconds(17), true)?;
            script.world.muted.clear();
            script.finish_departure(1, is_sigterm)
        });
    }
}

/// Bug 1541. The fault outlasts the attempt to resume the drain.
#[test]
fn a_drained_node_works_while_only_its_port_passes_tcp() {
    tell(hold_time(9, false), |script| {
        script.world.run_for(seconds(2))?;
        script.depart(2, false)?;
        script.await_stop(2, seconds(5), true)?;
        script.world.checks.quiet.expected = false;
        script.world.defect = Some(Defect {
            outward: true,
            ..deaf(vec![0, 1], Scope::Peers, 0)
        });
        script.world.run_for(seconds(40))?;
        script.world.defect = None;
        script.finish_departure(2, false)
    });
}

#[test]
fn an_outage_of_the_router_recalls_a_drained_node_only_for_a_while() {
    for is_routed in [false, true] {
        tell(hold_time(30, is_routed), |script| {
            script.world.run_for(seconds(2))?;
            script.depart(2, false)?;
            script.await_stop(2, seconds(5), true)?;
            script.world.checks.quiet.expected = false;
            script.world.defect = Some(deaf(vec![0, 1, 2], Scope::Peers, 0));
            script.world.workload.pace = Some(millis(100));
            script.world.run_for(seconds(5))?;
            script.world.workload.stop();
            script.world.defect = None;
            script.await_stop(2, FORGOTTEN, true)?;
            script.finish_departure(2, false)
        });
    }
}
