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

/// Bug 2591.
#[test]
fn a_late_answer_to_an_earlier_poll_does_not_end_the_peers_next_session() {
    let with_bfd = |plan: &mut Plan| plan.peers[CLIENT].extras.bfd = Some(BfdFate::Shared);
    for finals in [&[true][..], &[false, true]] {
        tell(3, with_bfd, |script| {
            script.world.run_for(seconds(4))?;
            let answer = script.world.peers[CLIENT].bfd_final(script.world.now);
            let answer = answer.expect("BFD is up");
            (script.world).act(CLIENT, |peer, at| peer.leave(Farewell::Notification, at))?;
            script.run_until("a session", |world| world.peers[CLIENT].heard().is_some())?;
            script.world.run_for(millis(100))?;
            let late = finals
                .iter()
                .map(|&is_final| bfd::Packet { is_final, ..answer });
            (script.world).act(CLIENT, |_, at| at.bfd_out.extend(late))?;
            script.world.run_for(seconds(6))
        });
    }
}
