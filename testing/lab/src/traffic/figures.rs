//! What a phase cost, how long sessions stood still, and how a join went.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};

use super::locations::Ledgers;
use super::phase::Current;
use super::scenario::{Action, micros};
use super::{Run, ideal};
use crate::by_peer::{ByPeer, PeerEnd, owners};
use crate::checker::{Evidence, Ledger};
use crate::peers::Trace;
use crate::report::{PhaseReport, RelayReport};

pub(super) fn seconds(us: u64) -> f64 {
    us as f64 / 1e6
}

pub(super) fn traces<'a>(current: &'a Current) -> impl Iterator<Item = &'a Trace> {
    current.decoded.iter().flat_map(|decoded| &decoded.traces)
}

impl Run {
    pub(super) fn figures(
        &self,
        current: &Current,
        evidence: &Evidence,
        ledger: &Ledger,
    ) -> PhaseReport {
        let last_update_us = evidence.last_update_us();
        let silences_us = traces(current).map(|trace| trace.longest_silence_us);
        let mut report = PhaseReport {
            name: current.phase.name.clone(),
            converged_s: seconds(last_update_us.unwrap_or(0).saturating_sub(current.start_us)),
            prompt_clients_s: self.prompt_clients_s(current, evidence),
            settled_s: current.settled_us.map(seconds),
            longest_silence_s: seconds(silences_us.max().unwrap_or(0)),
            ..self.costs(current, last_update_us)
        };
        self.add_pauses(current, evidence, &mut report);
        self.add_join(current, evidence, ledger, &mut report);
        report
    }

    pub(super) fn add_policies_per_node(&mut self) -> Result<()> {
        let mut policies = HashMap::<_, HashSet<_>>::new();
        let mut owners = owners(&self.testbed.rig)?;
        for peer in &self.world.peers {
            let owner = owners.remove(&peer.address.into());
            policies.entry(owner).or_default().extend(peer.policy);
        }
        let most = policies.values().map(HashSet::len).max();
        self.report
            .phases
            .last_mut()
            .context("no phase")?
            .policies_per_node = most;
        Ok(())
    }

    /// Adds each peer's figures to the phase that was recorded last.
    pub(super) fn add_peers(&mut self, current: &Current, ledgers: &Ledgers) -> Result<()> {
        let since_start = |at_us: u64| seconds(at_us.saturating_sub(current.start_us));
        let mut ends = Vec::from_iter(self.world.peers.iter().map(|_| PeerEnd::default()));
        for (peer, at_us) in self.evidence(current, ledgers).last_updates_us() {
            ends[usize::from(peer)].last_update_s = since_start(at_us);
        }
        for trace in traces(current) {
            ends[usize::from(trace.peer)].bytes += trace.update_bytes;
        }
        for change in &current.input.changes {
            ends[usize::from(change.path.source)].routes_sent += change.prefixes.len();
        }
        let addresses = self.world.peers.iter().map(|peer| peer.address.into());
        let acked_us = current
            .input
            .changes
            .iter()
            .filter_map(|it| it.acked_us)
            .max();
        let by_peer = ByPeer::new(
            &self.testbed.rig,
            current.start_us,
            acked_us.map(seconds),
            addresses.zip(ends),
        )?;
        self.report.phases.last_mut().context("no phase")?.by_peer = Some(by_peer);
        Ok(())
    }

    fn costs(&self, current: &Current, last_update_us: Option<u64>) -> PhaseReport {
        let [before, after] = &current.usage;
        // The lab's wait for quiet is no part of a phase, unless there is nothing else.
        let end_us = last_update_us.map_or(after.at_us, |at_us| at_us.max(current.input_quiet_us));
        let taken_out = (after.depositions.iter().zip(&before.depositions))
            .map(|(after, before)| after.saturating_sub(*before));
        let healthy =
            (taken_out.clone().enumerate()).filter(|(node, _)| !self.faults.victims.contains(node));
        PhaseReport {
            cpu_s: after.cpu_s - before.cpu_s,
            busy_cores: (after.cpu_s - before.cpu_s) / seconds(end_us - current.start_us),
            lab_cpu_s: after.lab_cpu_s - before.lab_cpu_s,
            bytes_to_peers: after.bytes_to_peers - before.bytes_to_peers,
            bytes_between_nodes: after.bytes_between_nodes - before.bytes_between_nodes,
            peak_node_rss_mib: after.peak_rss_mib,
            depositions: taken_out.sum(),
            healthy_depositions: healthy.map(|(_, times)| times).sum(),
            sessions_moved_percent: self.growth.moved_percent,
            ingress_failovers: after
                .ingress_failovers
                .saturating_sub(before.ingress_failovers),
            relay: RelayReport::of(&after.relays.since(&before.relays)),
            ..PhaseReport::default()
        }
    }

    fn add_pauses(&self, current: &Current, evidence: &Evidence, report: &mut PhaseReport) {
        let busy_us = current.start_us..current.start_us + current.input.last_due_us();
        if current.phase.may_drop || busy_us.is_empty() {
            return;
        }
        let (pauses, failures_us) = (evidence.pauses(), self.faults.failures_us.iter());
        let failures_us = failures_us.filter(|at_us| busy_us.contains(at_us));
        let takeovers_us = failures_us.map(|&at_us| pauses.takeover_us(at_us));
        report.takeover_s = takeovers_us.max().map(seconds);
        let timed = current.input.changes.iter().filter(|change| change.timed);
        let mut timed_us = timed.map(|change| current.start_us + change.due_us);
        let churn_us = timed_us.next().zip(timed_us.next_back());
        report.longest_pause_s = churn_us.map(|(from, to)| seconds(pauses.longest_us(&(from..to))));
    }

    /// Only for a phase in which nothing else happens.
    fn add_join(
        &self,
        current: &Current,
        evidence: &Evidence,
        ledger: &Ledger,
        report: &mut PhaseReport,
    ) {
        let joins = current.phase.has(|it| matches!(it, Action::Join { .. }));
        if !joins || !current.input.changes.is_empty() {
            return;
        }
        let since = |step_s: f64, at_us: u64| {
            seconds(at_us.saturating_sub(current.start_us + micros(step_s)))
        };
        report.median_client_s = evidence.median_joined_us().map(|at_us| since(0.0, at_us));
        let brings_near =
            |action: &Action| action.joiners(&self.world.peers).iter().any(|it| !it.far);
        let step = current
            .phase
            .steps
            .iter()
            .find(|it| brings_near(&it.action));
        let near = step.zip(evidence.near_joined_us());
        report.near_clients_s = near.map(|(step, at_us)| since(step.at, at_us));
        let perfect_bytes = ideal::table_bytes(&self.world, ledger);
        report.packing = Some(evidence.most_update_bytes() as f64 / perfect_bytes as f64);
    }
}
