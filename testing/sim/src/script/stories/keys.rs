//! A peer changes its TCP-MD5 or TCP-AO key on a live connection.

use std::cell::Cell;

use super::tell;
use crate::{
    check::require,
    peer::Farewell,
    plan::Plan,
    script::keys::HEARD_WITHIN,
    time::{micros, millis, seconds},
};

const SOURCE: usize = 0;
const CLIENT: usize = 3;

fn all_sign(plan: &mut Plan) {
    (plan.peers.iter_mut()).for_each(|it| it.extras.signs = true);
}

/// Their own sequence numbers wrap within their first 2,000 bytes.
fn all_have_ao(plan: &mut Plan) {
    all_sign(plan);
    (plan.peers.iter_mut()).for_each(|it| it.extras.prefers_ao = true);
}

#[test]
fn a_session_outlives_its_owner_at_each_step_of_a_change() {
    die_at_each_step(all_sign);
}

#[test]
fn a_session_outlives_its_owner_at_each_step_of_a_rollover() {
    die_at_each_step(all_have_ao);
}

fn die_at_each_step(sign: fn(&mut Plan)) {
    // The owner dies before the peer has used its new key, with the record on its way, and after it.
    const DEATHS: [(usize, u64); 5] = [
        (CLIENT, 0),
        (SOURCE, 150),
        (SOURCE, 400),
        (SOURCE, 20_000),
        (CLIENT, 300_000),
    ];
    let tellings = Cell::new(0);
    tell(3, sign, |script| {
        let (peer, delay) = DEATHS[tellings.replace(tellings.get() + 1) % DEATHS.len()];
        script.die_while_chain_becomes(&[0, 1])?;
        script.set_chain(&[0, 1])?;
        let owner = script.owner_of(peer);
        script
            .world
            .peers
            .iter_mut()
            .for_each(|it| it.change_key(1));
        script.world.flap(SOURCE)?;
        script.world.run_for(micros(delay))?;
        script.kill(owner);
        script.world.run_for(HEARD_WITHIN)?;
        script.start_all()?;
        script.wait_until(crate::script::is_settled)?;
        script.die_while_chain_becomes(&[1])?;
        script.set_chain(&[1])?;
        script.world.run_for(seconds(10))
    });
}

/// Routers log each wrong signature.
#[test]
fn a_successor_signs_with_the_new_key_at_once() {
    die_after_a_change(all_sign, &[0, 1, 2]);
}

#[test]
fn a_successor_signs_with_the_key_that_was_asked_for_at_once() {
    die_after_a_change(all_have_ao, &[0, 1]);
}

fn die_after_a_change(sign: fn(&mut Plan), chain: &[usize]) {
    tell(3, sign, |script| {
        script.set_chain(chain)?;
        script.world.peers[CLIENT].change_key(1);
        script.world.run_for(HEARD_WITHIN)?;
        let guesses = script.world.wrongly_signed;
        let vip_holder = script.world.router.vip_holder(CLIENT);
        let owner = script.owner_of(CLIENT);
        // Without its VIP no answer comes, and a key is then in doubt.
        let is_vip_holder = Some(script.world.machines[owner].mac) == vip_holder;
        script.kill(owner);
        script.world.run_for(seconds(2))?;
        let more = script.world.wrongly_signed - guesses;
        require!(
            more == 0 || is_vip_holder,
            "signatures",
            "{more} were in vain"
        );
        script.start_all()
    });
}

#[test]
fn a_quiet_client_that_has_changed_gets_its_routes_after_one_timeout() {
    tell(3, all_sign, |script| {
        script.converge()?;
        script.set_chain(&[0, 1, 2])?;
        for key in [1, 2, 0] {
            script.world.peers[CLIENT].change_key(key);
            script.world.withdraw_all(SOURCE)?;
            script.wait_at_most(millis(400), |world| world.compare_tables_except(&[]))?;
            script.world.fill_tables()?;
            script.converge()?;
        }
        Ok(())
    });
}

#[test]
fn a_peer_is_called_with_each_key() {
    call_with_each_key(all_sign);
    call_with_each_key(all_have_ao);
}

fn call_with_each_key(sign: fn(&mut Plan)) {
    let listens = |plan: &mut Plan| {
        sign(plan);
        plan.revisions[0].chain = vec![0, 1, 2];
        for (peer, key) in plan.peers.iter_mut().zip([0, 1, 2, 1]) {
            (peer.listens, peer.extras.key) = (true, key);
        }
    };
    // A story begins when every peer has its session and its routes.
    tell(3, listens, |script| script.world.run_for(seconds(10)));
}

/// It cannot sign a reset for the connection that it has forgotten.
#[test]
fn a_peer_with_tcp_ao_that_has_rebooted_need_not_wait_for_the_hold_time() {
    let is_patient = |plan: &mut Plan| {
        all_have_ao(plan);
        plan.peers[CLIENT].hold_time = 90;
    };
    tell(3, is_patient, |script| {
        (script.world).act(CLIENT, |peer, at| peer.leave(Farewell::Silence, at))?;
        script.wait_at_most(seconds(10), |world| world.compare_tables_except(&[]))
    });
}

/// Bug 2592.
#[test]
fn a_passive_peer_with_tcp_ao_is_called_again_soon_after_its_notification() {
    let is_passive = |plan: &mut Plan| {
        all_have_ao(plan);
        plan.peers[CLIENT].listens = true;
        plan.peers[CLIENT].receive_buffer = 100;
    };
    tell(3, is_passive, |script| {
        let prefixes = script.world.plan.prefixes.clone();
        (script.world).act(CLIENT, |peer, at| peer.stalled_until = at.now + seconds(1))?;
        script.world.announce(SOURCE, &prefixes)?;
        script.world.run_for(millis(500))?;
        (script.world).act(CLIENT, |peer, at| peer.leave(Farewell::Notification, at))?;
        script.wait_at_most(seconds(10), |world| world.compare_tables_except(&[]))
    });
}
