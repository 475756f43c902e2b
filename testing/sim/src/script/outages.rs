//! Outages that end sessions, among peers that keep each other's routes: links beyond the gateway fail again
//! and again, the whole cluster loses its links or its power, and single nodes fail meanwhile.
//!
//! [`Kept`] judges what clients lose. Here it is required that stale routes go.

use std::time::Duration;

use tracing::info;

use super::{PATIENCE, Script, faults::Fault, is_settled};
use crate::{
    check::{Verdict, kept::Kept, require},
    peer::Farewell,
    time::{Time, millis, seconds},
    workload::PATH_IDS,
    world::World,
};

/// Longer than the hold time of every peer.
pub(super) const LONG_OUTAGE: Duration = seconds(10);
/// Later than the end of any run.
pub(super) const NEVER: Time = seconds(100_000);
/// A hold timer that failovers interrupt expires within this time.
const LONGEST_HOLD: Duration = seconds(23);
/// For deciding and sending, once `deferral_time` is over.
const SENDING_TIME: Duration = seconds(5);

/// Each with the fewest nodes that survive it. A clock that leaps would rightly shorten a wait.
const NODE_FAULTS: [(Fault, usize); 10] = [
    (Script::death, 3),
    (Script::death, 3),
    (Script::pause, 3),
    (Script::stuck_worker, 3),
    (Script::lost_carrier, 3),
    (Script::cut_link, 3),
    (Script::death_while_catching_up, 3),
    (Script::hiccups, 3),
    (Script::two_deaths, 5),
    (Script::reset_links, 1),
];

/// What a router does while its link is down.
#[derive(Clone, Copy, Debug)]
pub(super) enum Conduct {
    Waits,
    Restarts,
    WithdrawsSome,
    /// Its session is shut down. It may still accept connections, and close them.
    ShutsDown,
}

/// The link to some peers fails.
#[derive(Debug)]
pub(crate) struct Outage {
    pub(super) until: Time,
    /// Each with the time at which it tries again.
    pub(super) peers: Vec<(usize, Conduct, Time)>,
}

impl World {
    pub(crate) fn begin_outage(&mut self, outage: Outage) -> Verdict {
        info!("* {outage:?}");
        for (number, conduct, back_at) in outage.peers {
            self.router.cut_off(number, outage.until);
            self.checks.link_failed(number, self.now);
            let mut some = self.plan.prefixes.clone();
            some.retain(|_| self.dice.percent(15));
            self.act(number, |peer, at| {
                peer.away_until = peer.away_until.max(back_at);
                match conduct {
                    Conduct::Waits => {}
                    Conduct::Restarts => peer.restart_unseen(at),
                    Conduct::WithdrawsSome => {
                        (at.checks.kept.iter_mut()).for_each(|it| it.changed(&some));
                        peer.withdraw(&some, &PATH_IDS, at);
                    }
                    Conduct::ShutsDown => {
                        peer.leave(Farewell::Silence, at);
                        (peer.away_until, peer.accepts_while_away) = (NEVER, true);
                    }
                }
            })?;
        }
        Ok(())
    }
}

impl Script {
    pub(super) fn begin_judging_outages(&mut self) -> Verdict {
        self.world.fill_tables()?;
        self.leave_sole_paths()?;
        self.converge()?;
        self.come_to_rest()?;
        let world = &mut self.world;
        let deferral_time = world.plan.deferral_time.expect("a plan with outages");
        world.checks.health.settled = None;
        world.checks.kept = Some(Kept::new(&world.peers, deferral_time, &world.checks.ledger));
        Ok(())
    }

    pub(super) fn outages(&mut self) -> Verdict {
        self.begin_judging_outages()?;
        let (began, kind) = (self.world.now, self.dice.within(0..10));
        let count = match kind {
            0..7 => self.dice.pick(&[1, 2, 2, 2, 3]),
            _ => self.dice.within(0..3),
        };
        let last_repair = self.schedule_outages(count);
        let mut restarted_at = None;
        for _ in 0..self.dice.within(usize::from(kind >= 7)..3) {
            let left = last_repair.saturating_sub(self.world.now) + seconds(15);
            self.wait_evenly(left)?;
            match kind {
                7 if restarted_at.is_none() => self.lose_all_links()?,
                8.. if restarted_at.is_none() || self.dice.percent(50) => self.lose_power()?,
                _ => {
                    self.node_fault()?;
                    continue;
                }
            }
            restarted_at = Some(self.world.now);
        }
        self.world
            .run_for(last_repair.saturating_sub(self.world.now))?;
        info!("the outages since {began:?} are over");
        self.await_the_end_of_stale_routes(last_repair, restarted_at)?;
        self.world.checks.kept = None;
        for peer in 0..self.world.peers.len() {
            (self.world).act(peer, |peer, at| {
                (peer.away_until, peer.accepts_while_away) = (at.now, false)
            })?;
        }
        self.converge()
    }

    /// Takes half of the prefixes from all sources but one, so that no other path hides the loss of its routes.
    fn leave_sole_paths(&mut self) -> Verdict {
        let sources = self.world.sources();
        let halves = self.world.plan.prefixes.iter().copied().step_by(2);
        let keepers = Vec::from_iter(halves.map(|prefix| (prefix, self.dice.pick(&sources))));
        for source in sources {
            let others = keepers.iter().filter(|it| it.1 != source);
            let others = Vec::from_iter(others.map(|it| it.0));
            (self.world).act(source, |peer, at| peer.withdraw(&others, &PATH_IDS, at))?;
        }
        Ok(())
    }

    fn up_to(&mut self, longest: Duration) -> Duration {
        millis(self.dice.within(0..longest.as_millis() as usize) as u64)
    }

    fn wait_evenly(&mut self, longest: Duration) -> Verdict {
        let duration = self.up_to(longest);
        self.world.run_for(duration)
    }

    /// For how long each peer stays away once the network is back. Some try again at once, and some
    /// outwait the cluster. Mostly the sources are routers of one make, and the clients of another.
    fn draw_delays(&mut self) -> Vec<Duration> {
        const LONGEST_S: [u64; 5] = [1, 1, 8, 18, 35];
        let makes = [(); 2].map(|()| self.dice.pick(&LONGEST_S));
        let delay = |peer: usize| {
            let usual = makes[usize::from(self.world.plan.peers[peer].source)];
            let odd = self.dice.pick(&LONGEST_S);
            let longest = if self.dice.percent(20) { odd } else { usual };
            millis(self.dice.within(0..1000 * longest as usize) as u64)
        };
        (0..self.world.peers.len()).map(delay).collect()
    }

    /// Returns when the last is over. The peers are at two sites, and perhaps one at neither.
    fn schedule_outages(&mut self, count: usize) -> Time {
        let mut peers = Vec::from_iter(0..self.world.peers.len());
        self.dice.shuffle(&mut peers);
        let peers = &peers[self.dice.within(0..2)..];
        let (large, small) = peers.split_at(self.dice.within(peers.len().div_ceil(2)..peers.len()));
        let (mut start, mut last_repair) = (self.world.now + millis(10), self.world.now);
        for _ in 0..count {
            let site = self.dice.pick(&[large, large, small, peers, peers]);
            let until = match self.dice.percent(85) {
                true => start + LONG_OUTAGE + self.up_to(seconds(4)),
                false => start + millis(100) + self.up_to(LONG_OUTAGE),
            };
            let outage = self.draw_outage(site, until, until >= start + LONG_OUTAGE);
            self.world.schedule_outage(start, outage);
            last_repair = last_repair.max(until);
            start = match self.dice.percent(25) {
                true => start + self.up_to(until - start),
                false => until + self.up_to(seconds(12)),
            };
        }
        last_repair
    }

    /// In a short outage, a router that restarts or is shut down would be noticed before its silence.
    fn draw_outage(&mut self, site: &[usize], until: Time, is_long: bool) -> Outage {
        let delays = self.draw_delays();
        let peers = site.iter().map(|&peer| {
            let profile = self.world.plan.peers[peer];
            let conduct = match self.dice.within(0..100) {
                0..12 if is_long && profile.extras.restarts() => Conduct::Restarts,
                12..20 if is_long && profile.source => Conduct::ShutsDown,
                20..35 if profile.source => Conduct::WithdrawsSome,
                _ => Conduct::Waits,
            };
            (peer, conduct, until + delays[peer])
        });
        let peers = peers.collect();
        Outage { until, peers }
    }

    pub(super) fn node_fault(&mut self) -> Verdict {
        self.wait_until(is_settled)?;
        let possible = NODE_FAULTS
            .iter()
            .filter(|it| it.1 <= self.world.plan.nodes);
        self.dice.pick(&Vec::from_iter(possible)).0(self)
    }

    fn lose_all_links(&mut self) -> Verdict {
        let everybody = Vec::from_iter(0..self.world.peers.len());
        let until = self.world.now + LONG_OUTAGE + self.up_to(seconds(15));
        let outage = self.draw_outage(&everybody, until, true);
        self.world.begin_outage(outage)?;
        let now = self.world.now;
        (self.world.checks.kept.iter_mut()).for_each(|it| it.carriers_lost(now));
        for is_up in [false, true] {
            if is_up {
                self.world.run_for(until - self.world.now)?;
            }
            for node in self.shuffled_nodes() {
                self.set_carrier(node, is_up)?;
            }
        }
        Ok(())
    }

    pub(super) fn lose_power(&mut self) -> Verdict {
        self.allow_losses();
        let (now, mut nodes) = (self.world.now, self.shuffled_nodes());
        (self.world.checks.kept.iter_mut()).for_each(|it| it.power_lost(now));
        let count = nodes.len();
        nodes.truncate(self.dice.pick(&[count / 2 + 1, count, count]));
        nodes.iter().for_each(|&node| self.kill(node));
        if count >= 3 {
            self.damage_disk(nodes[0]);
        }
        let outage = self.dice.duration(millis(10)..seconds(12));
        for (peer, delay) in self.draw_delays().into_iter().enumerate() {
            let back_at = now + outage + delay;
            (self.world).act(peer, |peer, _| {
                peer.away_until = peer.away_until.max(back_at)
            })?;
        }
        self.world.run_for(outage)?;
        self.start_all()?;
        self.wait_until(is_settled)
    }

    /// P3: within 30 s of the last input, no client has a route that its source lacks. Only two things
    /// may take longer: a restart of the whole cluster, and the time for which a source's routes are kept.
    fn await_the_end_of_stale_routes(
        &mut self,
        last_repair: Time,
        restarted_at: Option<Time>,
    ) -> Verdict {
        let peers = &self.world.peers;
        let absent = Vec::from_iter((0..peers.len()).filter(|&it| peers[it].away_until == NEVER));
        let returns = peers
            .iter()
            .map(|it| it.away_until)
            .filter(|&it| it < NEVER);
        let quiet_from = returns.fold(self.world.now, Time::max);
        let kept = absent
            .iter()
            .map(|&it| peers[it].profile.extras.times_kept()[1]);
        let expiry = last_repair - LONG_OUTAGE.min(last_repair) + LONGEST_HOLD;
        let expiry = expiry + kept.max().unwrap_or_default();
        for &peer in &absent {
            self.world.withdraw_all(peer)?;
        }
        let deferral_time = self.world.plan.deferral_time.unwrap_or_default();
        let deadline = |world: &World| {
            let kept = world
                .checks
                .kept
                .as_ref()
                .expect("outages are being judged");
            let first_session = kept.first_session().unwrap_or(kept.last_input);
            let restart = restarted_at.map(|at| at.max(first_session) + deferral_time);
            let quiet = quiet_from.max(kept.last_input) + PATIENCE;
            (restart.unwrap_or_default() + SENDING_TIME)
                .max(quiet)
                .max(expiry)
        };
        let is_over = |world: &World| {
            for peer in world.peers.iter().filter(|it| !absent.contains(&it.number)) {
                let (number, kept) = (peer.number, peer.kept.len());
                let is_back = peer.heard().is_some_and(|heard| heard > quiet_from);
                require!(is_back, "P3", "p{number} has no session");
                require!(
                    kept == 0,
                    "stale routes",
                    "p{number} still keeps {kept} prefixes"
                );
                require!(
                    !peer.is_restarting,
                    "stale routes",
                    "p{number} has no End-of-RIB"
                );
            }
            world.compare_tables_except(&absent)
        };
        self.wait_for(deadline, is_over)
    }
}
