//! The story of a run.
//!
//! The nodes start in any order and the peers load their tables. Then come a few rounds: a fault,
//! under churn or with quiet input, then its repair, after which everything must converge. At the
//! end the sources withdraw one by one, so that every path that was losing has to show itself.

mod classes;
mod dead_peers;
mod dismissals;
mod faults;
mod keys;
mod leaks;
mod levers;
mod operations;
mod outages;
mod overload;
mod partial;
mod rules;
#[cfg(test)]
mod stories;
mod upheavals;

use std::time::Duration;

use tracing::info;

use crate::{
    check::{Verdict, Violation, ages, bounds, require},
    plan::Plan,
    time::{Dice, Time, millis, seconds},
    world::World,
};

pub(crate) use outages::Outage;

/// P3's limit, which also serves for the cluster to restore its copies.
const PATIENCE: Duration = seconds(30);
const LOOK_INTERVAL: Duration = millis(50);
/// Longer than an UPDATE that is already decided can take to reach a peer, resends included.
const AT_REST: Duration = millis(1200);

pub(crate) struct Script {
    pub(crate) world: World,
    /// Apart from the world's, so that a seed tells much the same story after the nodes' code changes.
    dice: Dice,
    /// The last revision of the configuration that was confirmed.
    confirmed: usize,
}

impl Script {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            world: World::new(seed),
            dice: Dice::new(!seed),
            confirmed: 0,
        }
    }

    fn begin(&mut self) -> Verdict {
        let Plan {
            nodes,
            peers,
            prefixes,
            ..
        } = &self.world.plan;
        info!("{nodes} nodes and {} prefixes", prefixes.len());
        (0..)
            .zip(peers)
            .for_each(|(n, peer)| info!("p{n} is {peer:?}"));
        self.world.fill_tables()?;
        self.start_all()?;
        self.list_all_peers()?;
        self.converge()
    }

    pub(crate) fn play(&mut self) -> Verdict {
        (self.world.machines.iter_mut()).for_each(|it| it.has_wall_clock = true);
        self.begin()?;
        for _ in 0..self.dice.within(1..4) {
            self.round()?;
        }
        if self.world.plan.has_classes {
            self.regroup()?;
        }
        if self.world.plan.changes_keys {
            self.change_keys()?;
        }
        if self.world.plan.backbone && self.dice.percent(20) {
            self.outstay_restart_time()?;
        }
        if self.world.plan.partial && self.world.plan.nodes >= 3 {
            self.partial_fault()?;
        }
        if self.world.plan.dismissal {
            self.dismiss_somebody()?;
        }
        if self.world.plan.has_bfd {
            self.dead_peer()?;
        }
        if self.world.plan.deferral_time.is_some() {
            self.outages()?;
        }
        if self.world.plan.has_budget {
            self.leak()?;
        }
        // Last, as its large routes would make all that follows slow to simulate.
        if self.world.plan.overload {
            self.overload()?;
        }
        for source in self.world.sources() {
            self.world.withdraw_all(source)?;
            self.converge()?;
        }
        for peer in 0..self.world.peers.len() {
            if let Some(had) = self.world.peers[peer].profile.extras.memberships {
                self.world.peers[peer].profile.extras.memberships = Some(0);
                (self.world).act(peer, |peer, at| peer.send_memberships(had, at))?;
            }
        }
        self.wait_until(bounds::nothing_left)
    }

    fn round(&mut self) -> Verdict {
        if self.dice.percent(20) {
            self.come_to_rest()?;
            info!("input is quiet");
            self.world.checks.quiet.expected = true;
            self.world.checks.quiet.restarted = None;
            if self.world.plan.backbone {
                self.world.repeat_quietly()?;
            }
        } else {
            self.world.workload.pace = Some(millis(self.dice.pick(&[15, 50, 200])));
            self.wait(millis(10)..millis(500))?;
        }
        let is_busy = self.world.workload.pace.is_some();
        match is_busy && self.dice.percent(12) {
            true => self.fault_with_a_client_behind()?,
            false if is_busy && self.world.plan.new_rules => self.fault_under_new_rules()?,
            false => self.fault()?,
        }
        self.wait(millis(10)..seconds(1))?;
        self.world.workload.stop();
        info!("all is repaired, and input stops");
        self.converge()?;
        self.world.checks.quiet.expected = false;
        Ok(())
    }

    /// A client stops reading until it has fallen behind the table, and wakes only after the fault.
    /// Sometimes that is long enough for the nodes to forget all old values but its own.
    fn fault_with_a_client_behind(&mut self) -> Verdict {
        let (client, sources) = (self.world.peers.len() - 1, self.world.sources());
        info!("p{client} stops reading");
        self.world.peers[client].stalled_until = self.world.now + seconds(400);
        for _ in 0..1 + 1000 / self.world.plan.prefixes.len() {
            for &source in &sources {
                self.world.flap(source)?;
            }
            self.world.run_for(millis(10))?;
        }
        for &source in &sources[1..] {
            self.world.withdraw_all(source)?;
        }
        let pace = self.world.workload.pace.take();
        if self.dice.percent(25) {
            self.world.run_for(seconds(40))?;
        }
        self.world.workload.pace = pace.filter(|_| self.dice.percent(50));
        self.fault()?;
        self.wait_until(is_settled)?;
        info!("p{client} reads again");
        self.world
            .act(client, |peer, at| peer.stalled_until = at.now)
    }

    /// A source restarts and stays away. Its routes must go, though a node fails meanwhile.
    fn outstay_restart_time(&mut self) -> Verdict {
        let source = self.dice.pick(&self.world.sources());
        let extras = self.world.peers[source].profile.extras;
        if extras.restarts() {
            self.world
                .restart(source, &[], seconds(900)..seconds(901))?;
            self.wait(millis(1)..seconds(30))?;
            if self.world.plan.nodes >= 3 {
                self.death()?;
            }
            let [restart_time, with_stale_time] = extras.times_kept();
            let patience = PATIENCE + with_stale_time - restart_time;
            self.wait_at_most(patience, |world| world.has_expired(source))?;
            self.world
                .act(source, |peer, at| peer.away_until = at.now)?;
        }
        self.converge()
    }

    fn wait(&mut self, range: std::ops::Range<Duration>) -> Verdict {
        let duration = self.dice.duration(range);
        self.world.run_for(duration)
    }

    /// Runs until `holds` does. If patience runs out first, its last complaint is the violation.
    fn wait_until(&mut self, holds: impl Fn(&World) -> Verdict) -> Verdict {
        self.wait_at_most(PATIENCE, holds)
    }

    fn wait_at_most(&mut self, patience: Duration, holds: impl Fn(&World) -> Verdict) -> Verdict {
        let deadline = self.world.now + patience;
        self.wait_for(|_| deadline, holds)
    }

    fn wait_for(
        &mut self,
        deadline: impl Fn(&World) -> Time,
        holds: impl Fn(&World) -> Verdict,
    ) -> Verdict {
        let began = self.world.now;
        while let Err(complaint) = holds(&self.world) {
            if self.world.now > deadline(&self.world) {
                let waited = deadline(&self.world).saturating_sub(began);
                let what = format!("after {waited:?}, {}", complaint.what);
                return Err(Violation { what, ..complaint });
            }
            self.world.run_for(LOOK_INTERVAL)?;
        }
        Ok(())
    }

    fn come_to_rest(&mut self) -> Verdict {
        self.wait_until(|world| {
            let since = world.checks.quiet.last_update;
            require!(world.now > since + AT_REST, "P3", "UPDATEs still flow");
            Ok(())
        })
    }

    /// Waits until the cluster is whole and every peer's table is right.
    fn converge(&mut self) -> Verdict {
        self.wait_until(is_settled)?;
        // A peer may not know yet that its session is gone, so it must be heard from afresh.
        let sessions = &self.world.checks.sessions;
        let may_be_lost = sessions.may_be_lost || !sessions.at_risk.is_empty();
        let since = match may_be_lost {
            true => self.world.now + AT_REST,
            false => Time::ZERO,
        };
        self.wait_until(|world| {
            for (number, peer) in world.peers.iter().enumerate() {
                let alive = peer.heard().is_some_and(|heard| heard >= since);
                require!(alive, "P3", "p{number} has no session");
                require!(peer.stalled_until < world.now, "P3", "p{number} is stalled");
                let acked = peer.tcp().is_some_and(|tcp| tcp.all_acked());
                require!(acked, "P3", "p{number} still waits for an ACK");
                require!(
                    peer.has_sent_table(),
                    "P3",
                    "p{number} holds its table back"
                );
                let kept = peer.kept.len();
                require!(
                    kept == 0,
                    "stale routes",
                    "p{number} still keeps {kept} prefixes"
                );
            }
            is_settled(world)?;
            world.compare_tables_except(&[])
        })?;
        if may_be_lost {
            self.come_to_rest()?;
            self.world.checks.sessions.may_be_lost = false;
            self.world.checks.sessions.at_risk.clear();
        }
        info!("converged");
        self.world.compare_counters()?;
        crate::check::history::all_are_right(&self.world)?;
        if self.world.machines.iter().all(|it| it.has_wall_clock) {
            ages::all_are_right(&self.world)?;
        }
        let world = &mut self.world;
        let at_risk = world.links.ends_of_hidden_faults(world.now);
        world.checks.health.settled = Some(at_risk.map(|node| world.machines[node].id).collect());
        let (revision, confirmed) = (revision_in_force(&self.world), self.confirmed);
        require!(
            revision >= confirmed,
            "configuration",
            "{revision} is in force, although {confirmed} was confirmed"
        );
        Ok(())
    }
}

impl World {
    fn compare_counters(&mut self) -> Verdict {
        for peer in &mut self.peers {
            let (number, address) = (peer.number, peer.profile.end());
            let mut sessions =
                (self.machines.iter()).filter_map(|it| it.session(address, self.now));
            let session = sessions.find(|it| it.state == "established");
            if let Some(counters) = session.and_then(|it| it.counters) {
                let named =
                    |it: Violation| Violation::new(it.promise, format!("p{number}: {}", it.what));
                peer.compare_counters(&counters).map_err(named)?;
            }
        }
        Ok(())
    }

    fn compare_tables_except(&self, unjudged: &[usize]) -> Verdict {
        let revision = &self.plan.revisions[revision_in_force(self)];
        let (prefixes, ledger) = (&self.plan.prefixes, &self.checks.ledger);
        (self.checks.tables).compare(&self.peers, unjudged, prefixes, revision, ledger)
    }
}

/// The oldest revision of the configuration that any node works by.
fn revision_in_force(world: &World) -> usize {
    let maps = world.machines.iter().filter_map(|m| m.map(world.now));
    let revisions = maps.filter_map(|map| Plan::revision(&map.settings.text));
    revisions.min().unwrap_or(0)
}

/// Every process that runs is ready, and sees all copies restored.
fn is_settled(world: &World) -> Verdict {
    for (node, machine) in world.machines.iter().enumerate() {
        let Some(status) = machine.status(world.now) else {
            continue;
        };
        require!(status.ready, "recovery", "n{node} is not ready");
        require!(
            status.settled,
            "recovery",
            "n{node} does not see the cluster settled"
        );
        let map = status.map.as_deref();
        let has_all = map.is_some_and(|map| map.role(machine.id) == cluster::Role::Full);
        require!(
            has_all || world.checks.health.has_had_outage,
            "recovery",
            "n{node} is on trial"
        );
        for (other, machine) in world.machines.iter().enumerate() {
            let serves = map.is_some_and(|map| map.tenure(machine.id).is_some());
            require!(
                serves == machine.process.is_some(),
                "recovery",
                "n{node} is wrong about whether n{other} serves"
            );
        }
    }
    Ok(())
}
