//! A source and a client are cut off together, and the client keeps the source's routes.

use cluster::Lane;

use super::{failures, tell};
use crate::{
    check::{Verdict, kept::Kept},
    plan::Plan,
    script::{
        Outage, Script,
        outages::{Conduct, LONG_OUTAGE},
    },
    time::{micros, millis, seconds},
    world::Moment,
};

const SOURCE: usize = 0;
const LATE_SOURCE: usize = 1;
const CLIENT: usize = 2;

fn keep_routes(plan: &mut Plan) {
    plan.deferral_time = Some(seconds(30));
    for peer in &mut plan.peers {
        (peer.extras.graceful, peer.extras.keeps_routes) = (true, true);
    }
}

impl Script {
    /// Cuts peers off until they have lost their sessions. Each then stays away for so many seconds more.
    fn cut_off(&mut self, peers: &[(usize, Conduct, u64)]) -> Verdict {
        let until = self.world.now + LONG_OUTAGE + seconds(2);
        let peers = peers
            .iter()
            .map(|&(peer, conduct, away_s)| (peer, conduct, until + seconds(away_s)));
        let peers = peers.collect();
        self.world.begin_outage(Outage { until, peers })?;
        self.world.run_for(until - self.world.now)
    }
}

/// Bug 1801.
#[test]
fn a_client_that_stays_away_waits_for_a_source_that_is_cut_off_again() {
    tell(3, keep_routes, |script| {
        script.begin_judging_outages()?;
        script.cut_off(&[(SOURCE, Conduct::Waits, 0), (CLIENT, Conduct::Waits, 15)])?;
        script.world.run_for(seconds(5))?;
        script.cut_off(&[(SOURCE, Conduct::Waits, 4), (CLIENT, Conduct::Waits, 0)])
    });
}

/// Bug 1120.
#[test]
fn a_source_whose_first_route_a_client_has_just_read_is_awaited_after_a_loss_of_power() {
    tell(3, keep_routes, |script| {
        let world = &mut script.world;
        (world.sources().into_iter()).try_for_each(|it| world.withdraw_all(it))?;
        world.run_for(seconds(12))?;
        world.announce(SOURCE, &world.plan.prefixes.clone())?;
        script.run_until("a route", |world| !world.peers[CLIENT].table.is_empty())?;
        let world = &mut script.world;
        let deferral_time = world.plan.deferral_time.expect("it is set");
        world.checks.kept = Some(Kept::new(&world.peers, deferral_time, &world.checks.ledger));
        script.lose_power()?;
        let last_return = script.world.peers.iter().map(|it| it.away_until).max();
        (script.world).run_for(
            last_return
                .unwrap_or_default()
                .saturating_sub(script.world.now),
        )
    });
}

/// Bug 1971.
#[test]
fn an_outage_counts_although_the_owner_dies_as_it_ends_the_clients_session() {
    tell(3, keep_routes, |script| {
        script.begin_judging_outages()?;
        let start = script.world.now;
        for (peer, until_s, back_s) in [(SOURCE, 12, 18), (CLIENT, 5, 14)] {
            let peers = vec![(peer, Conduct::Waits, start + seconds(back_s))];
            let until = start + seconds(until_s);
            script.world.begin_outage(Outage { until, peers })?;
        }
        script.world.run_for(seconds(5))?;
        let owner = script.owner_of(CLIENT);
        (script.world).act(CLIENT, |peer, at| _ = peer.lose("it gives up", at))?;
        let proposal = (Moment::Message(Lane::Journal), owner);
        script.run_until("a proposal", |world| world.moments.contains(&proposal))?;
        script.wait(micros(100)..micros(400))?;
        script.kill(owner);
        script.start_all()
    });
}

/// Bug 1970. Only some timings take every node out before another has been told.
#[test]
fn an_outage_is_remembered_while_nodes_leave_service_in_quick_succession() {
    let story = |script: &mut Script| {
        script.begin_judging_outages()?;
        script.cut_off(&[(SOURCE, Conduct::Waits, 18), (CLIENT, Conduct::Waits, 0)])?;
        let end = script.world.now + seconds(16);
        while script.world.now < end {
            script.hiccups()?;
            script.world.run_for(millis(300))?;
        }
        Ok(())
    };
    let mut all = (0..20).flat_map(|timing| failures(timing, 3, keep_routes, story));
    assert_eq!(all.find(|it| it.contains("End-of-RIB")), None);
}

fn slow_source(plan: &mut Plan) {
    keep_routes(plan);
    plan.peers[SOURCE].extras.table_pause = seconds(2);
}

impl Script {
    /// The first peer's `deferral_time` ends while a late client waits for two sources.
    fn return_in_turn(&mut self, restarting_s: u64, late_s: u64) -> Verdict {
        self.begin_judging_outages()?;
        self.cut_off(&[
            (3, Conduct::Waits, 0),
            (SOURCE, Conduct::Restarts, restarting_s),
            (CLIENT, Conduct::Waits, 18),
            (LATE_SOURCE, Conduct::Waits, late_s),
        ])?;
        self.world.run_for(seconds(35))
    }
}

/// Bug 1972.
#[test]
fn a_late_client_waits_for_a_restarting_source_although_another_peer_has_waited_for_long() {
    tell(3, slow_source, |script| script.return_in_turn(14, 31));
}

/// Bug 1972.
#[test]
fn a_late_client_waits_for_a_restarting_source_whose_own_wait_ends_with_the_first_peers() {
    let all = [(4, 22), (6, 22), (8, 27), (10, 31)].map(|(restarting_s, late_s)| {
        let story = |script: &mut Script| script.return_in_turn(restarting_s, late_s);
        failures(restarting_s, 3, slow_source, story).next()
    });
    assert_eq!(all, [None, None, None, None]);
}
