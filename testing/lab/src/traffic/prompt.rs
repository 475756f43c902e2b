//! The clients that read at full speed, where others never do. They are done minutes earlier, so they
//! are checked and timed while the others still read.
//!
//! That gives their figures early. The verdict comes from the check of all clients at the end, since P4
//! compares each client with every other.

use foldhash::HashSet;

use super::Run;
use super::figures::seconds;
use super::locations::Ledgers;
use super::phase::Current;
use super::scenario::{Action, micros};
use crate::checker::{Evidence, Windows};
use crate::report::{PhaseReport, Propagation};

/// The figures of a phase up to when the prompt clients held the right tables.
pub(super) struct PromptEnd {
    last_update_us: Option<u64>,
    windows: Windows,
    pub(super) figures: PhaseReport,
}

impl Run {
    /// Prints and keeps their figures, unless they do not hold the right tables yet.
    pub(super) fn judge_prompt_clients(&self, current: &mut Current, ledgers: &Ledgers) {
        let prompt = self.evidence(current, ledgers).of_prompt_peers();
        let verdict = ledgers.check(&prompt);
        if let Some(first) = verdict.violations.first() {
            eprintln!("    {}: {}", first.promise, first.detail);
        }
        current.violations_so_far = verdict.violations;
        if verdict.unconverged.is_empty() {
            current.prompt = Some(self.prompt_end(current, ledgers));
        }
    }

    fn prompt_end(&self, current: &Current, ledgers: &Ledgers) -> PromptEnd {
        let evidence = self.evidence(current, ledgers);
        let windows = self.windows(current, &evidence);
        let figures = PhaseReport {
            propagation: self.propagation(current, ledgers, &windows),
            ..self.figures(current, &evidence, ledgers.own())
        };
        eprintln!("    so far, for prompt clients: {}", figures.in_words());
        PromptEnd {
            last_update_us: evidence.of_prompt_peers().last_update_us(),
            windows,
            figures,
        }
    }

    /// Only prompt clients are timed, so their figures stand unless they have heard more since.
    pub(super) fn propagation(
        &self,
        current: &Current,
        ledgers: &Ledgers,
        windows: &Windows,
    ) -> Option<Propagation> {
        let prompt = self.evidence(current, ledgers).of_prompt_peers();
        match &current.prompt {
            Some(it) if it.last_update_us == prompt.last_update_us() && it.windows == *windows => {
                it.figures.propagation.clone()
            }
            // Restoring lost sessions rewrites the times at which changes were due.
            _ if current.phase.may_drop || self.keep_going && current.has_lost_sessions() => None,
            _ if current.phase.churns() => ledgers.time(&prompt, windows),
            _ => None,
        }
    }

    /// When they held the right tables. After a load, the prefixes that go on changing do not count.
    pub(super) fn prompt_clients_s(&self, current: &Current, evidence: &Evidence) -> Option<f64> {
        self.world.peers.iter().find_map(|peer| peer.read_limit)?;
        let load_ends = (current.phase.steps.iter()).filter_map(|step| match step.action {
            Action::Load { seconds } => Some(micros(step.at + seconds)),
            _ => None,
        });
        let loaded_us = load_ends.max().unwrap_or(u64::MAX);
        let later = (current.input.changes.iter()).filter(|change| change.due_us > loaded_us);
        let later = HashSet::from_iter(later.flat_map(|change| change.prefixes.iter().copied()));
        let at_us = (evidence.of_prompt_peers()).last_update_about(|it| !later.contains(&it))?;
        Some(seconds(at_us.saturating_sub(current.start_us)))
    }
}
