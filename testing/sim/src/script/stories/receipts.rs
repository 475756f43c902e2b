//! A wait for the clients meets each thing that delays a change. `check::receipts` judges it.

use super::tell;
use crate::{
    check::{Verdict, require},
    plan::{Plan, Revision, prefix},
    script::Script,
    time::{millis, seconds},
    vpn,
};

const SLOW: usize = 3;

impl Script {
    fn await_receipts(&mut self) -> Verdict {
        let before = self.world.checks.receipts.judged;
        self.wait_until(|world| world.checks.receipts.all_have_come())?;
        let judged = self.world.checks.receipts.judged;
        require!(judged > before, "the story", "no peer was judged");
        Ok(())
    }
}

#[test]
fn a_receipt_comes_under_steady_churn() {
    let changes: [fn(&mut Revision); 3] = [
        |it| it.mark = Some(700),
        |it| it.external_preference = Some(110),
        |it| it.external_preference = Some(90),
    ];
    tell(
        3,
        |_| {},
        |script| {
            script.world.workload.pace = Some(millis(15));
            for change in changes {
                script.change_at(0, change)?;
                script.await_receipts()?;
            }
            script.world.workload.stop();
            Ok(())
        },
    );
}

#[test]
fn a_receipt_names_a_stalled_client_through_the_death_of_its_owner() {
    let narrow = |plan: &mut Plan| {
        plan.prefixes = (0..600).map(prefix).collect();
        plan.peers[SLOW].receive_buffer = 2000;
    };
    tell(3, narrow, |script| {
        script.world.peers[SLOW].stalled_until = script.world.now + seconds(60);
        script.change_at(0, |it| it.mark = Some(700))?;
        script.world.run_for(millis(500))?;
        script.kill(script.owner_of(SLOW));
        script.world.run_for(seconds(2))?;
        let awaited = script.world.checks.receipts.awaited();
        let is_named = awaited == [script.world.plan.peers[SLOW].end()].into();
        require!(is_named, "receipts", "{awaited:?} are awaited");
        (script.world).act(SLOW, |peer, at| peer.stalled_until = at.now)?;
        script.await_receipts()?;
        script.start_all()
    });
}

#[test]
fn a_receipt_waits_for_the_withdrawals_of_a_peer_that_is_disabled() {
    let with_vpns = |plan: &mut Plan| {
        plan.prefixes = (0..600).map(vpn::prefix_or_vpn).collect();
        (plan.peers.iter_mut()).for_each(|peer| peer.extras.vpn = true);
        plan.peers[SLOW].receive_buffer = 2000;
    };
    tell(3, with_vpns, |script| {
        let disabled = Some((1, script.expect_message(1)));
        script.world.checks.routes_lost(1, script.world.now);
        script.change_at(0, |it| it.disabled = disabled)?;
        script.await_receipts()?;
        script.change_at(0, |it| it.disabled = None)
    });
}
