//! Finds the parts of a phase in which propagation is timed apart: where it hurts.

use std::ops::Range;

use foldhash::HashSet;

use super::Run;
use super::phase::Current;
use super::scenario::{Action, Step, micros};
use crate::checker::{Evidence, Windows};

/// Changes that are on their way when a fault strikes suffer from it too.
const BEFORE_FAULT_US: u64 = 50_000;
const AFTER_FAULT_US: u64 = 1_000_000;

impl Run {
    pub(super) fn windows(&self, current: &Current, evidence: &Evidence) -> Windows {
        let since_start = |at_us: u64| at_us.saturating_sub(current.start_us);
        let around = |at_us: u64| at_us.saturating_sub(BEFORE_FAULT_US)..at_us + AFTER_FAULT_US;
        let failures_us = self.faults.failures_us.iter().copied();
        Windows {
            faults_us: failures_us.map(since_start).map(around).collect(),
            disturbance_us: disturbance_us(current, evidence),
            outage_end_us: (current.phase.outage).then(|| since_start(self.faults.healed_us)),
            spared_peers: self.faults.spared_peers.clone(),
        }
    }
}

/// From the first step that is not the bystanders' until the last step, or the last UPDATE about
/// a prefix that is not theirs.
fn disturbance_us(current: &Current, evidence: &Evidence) -> Option<Range<u64>> {
    let is_theirs = |step: &&Step| matches!(step.action, Action::Bystanders { .. });
    current.phase.steps.iter().find(is_theirs)?;
    let others = current.phase.steps.iter().filter(|step| !is_theirs(step));
    let start_us = others.map(|step| micros(step.at)).min()?;

    // Their end markers are untimed, so their prefixes are known by the source.
    let changes = || current.input.changes.iter();
    let bystanders = changes().filter(|change| change.timed);
    let bystanders = HashSet::from_iter(bystanders.map(|change| change.path.source));
    let theirs = changes().filter(|change| bystanders.contains(&change.path.source));
    let theirs = HashSet::from_iter(theirs.flat_map(|change| change.prefixes.iter().copied()));
    let last_update_us = evidence.last_update_about(|prefix| !theirs.contains(&prefix));
    let end_us = last_update_us.unwrap_or(0).max(current.stepped_us) - current.start_us;
    if end_us > current.input.last_due_us() {
        eprintln!("    the disturbance outlasted the bystanders, so its end is not timed");
    }
    Some(start_us..end_us)
}
