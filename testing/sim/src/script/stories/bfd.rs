//! Peers with BFD.

use super::tell;
use crate::{
    machine::Thread,
    peer::{BfdFate, Farewell},
    plan::Plan,
    time::{millis, seconds},
};

const CLIENT: usize = 2;

/// Bug 1973.
#[test]
fn a_packet_that_a_paused_ingress_node_has_kept_does_not_end_the_peers_next_session() {
    let with_bfd = |plan: &mut Plan| plan.peers[CLIENT].extras.bfd = Some(BfdFate::Shared);
    tell(3, with_bfd, |script| {
        script.world.run_for(seconds(4))?;
        let holder = script.world.router.vip_holder(CLIENT);
        let ingress = script
            .world
            .machines
            .iter()
            .position(|it| Some(it.mac) == holder);
        let ingress = ingress.expect("a settled cluster");
        script.set_stopped(ingress, &Thread::BOTH, true);
        script.world.run_for(seconds(3))?;
        (script.world).act(CLIENT, |peer, at| peer.leave(Farewell::Notification, at))?;
        script.run_until("a session", |world| world.peers[CLIENT].heard().is_some())?;
        script.world.run_for(millis(100))?;
        script.set_stopped(ingress, &Thread::BOTH, false);
        script.world.run_for(seconds(6))
    });
}
