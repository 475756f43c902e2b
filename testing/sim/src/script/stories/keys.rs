//! A peer changes its TCP-MD5 key on a live connection.

use std::cell::Cell;

use super::tell;
use crate::{
    check::require,
    plan::Plan,
    script::keys::HEARD_WITHIN,
    time::{micros, millis, seconds},
};

const SOURCE: usize = 0;
const CLIENT: usize = 3;

fn all_sign(plan: &mut Plan) {
    (plan.peers.iter_mut()).for_each(|it| it.extras.signs = true);
}

#[test]
fn a_session_outlives_its_owner_at_each_step_of_a_change() {
    // The owner dies before the peer has used its new key, with the record on its way, and after it.
    const DEATHS: [(usize, u64); 5] = [
        (CLIENT, 0),
        (SOURCE, 150),
        (SOURCE, 400),
        (SOURCE, 20_000),
        (CLIENT, 300_000),
    ];
    let tellings = Cell::new(0);
    tell(3, all_sign, |script| {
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
    tell(3, all_sign, |script| {
        script.set_chain(&[0, 1, 2])?;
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
    let listens = |plan: &mut Plan| {
        all_sign(plan);
        plan.revisions[0].chain = vec![0, 1, 2];
        for (peer, key) in plan.peers.iter_mut().zip([0, 1, 2, 1]) {
            (peer.listens, peer.extras.key) = (true, key);
        }
    };
    // A story begins when every peer has its session and its routes.
    tell(3, listens, |script| script.world.run_for(seconds(10)));
}
