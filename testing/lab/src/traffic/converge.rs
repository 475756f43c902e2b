//! The end of a phase: waiting until the peers hold the right tables.
//!
//! The checker is called only when the prompt clients have gone quiet, so that it takes no processor from
//! the reflector while they are timed. Times come from the recordings, never from this waiting.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;

use super::Run;
use super::locations::Ledgers;
use super::phase::{Current, SECOND};
use crate::Target;
use crate::checker::{Decoded, Evidence, Verdict};
use crate::peers::{Status, now_us};
use crate::report::Violation;
use crate::world::Feed;

/// P3's time limit.
pub(super) const CONVERGENCE_LIMIT_US: u64 = 30 * SECOND;
/// A slow reflector may finish late, for the sake of its figures, while UPDATEs keep coming.
const STUCK_US: u64 = 10 * SECOND;
const TIME_LIMIT_US: u64 = 900 * SECOND;
const POLL_US: u64 = 50_000;

/// Some peers, whose tables are checked once in each of their quiet spells.
struct Spells {
    quiet_us: u64,
    checked_us: u64,
}

impl Spells {
    fn is_due(&mut self, active_us: u64, now_us: u64) -> bool {
        let is_due = now_us > active_us + self.quiet_us && active_us > self.checked_us;
        if is_due {
            self.checked_us = active_us;
        }
        is_due
    }
}

impl Run {
    pub(super) fn converge(&mut self, current: &mut Current) -> Result<(Ledgers, Verdict)> {
        let [mut all, mut prompt] = [(); 2].map(|()| Spells {
            // A larger table means longer silences while the reflector thinks.
            quiet_us: 300_000 + self.world.prefixes.len() as u64 / 2,
            checked_us: 0,
        });
        let has_slow_readers = self.world.peers.iter().any(|it| it.read_limit.is_some());
        // They hold while all input is acknowledged, and no source has to announce again.
        let mut ledgers = None;
        let mut last = Status::default();
        current.input_quiet_us = now_us();
        let deadline_us = now_us() + TIME_LIMIT_US;
        loop {
            sleep(Duration::from_micros(POLL_US));
            let (status, now_us) = (self.watch(current)?, now_us());
            if status.bytes_left != last.bytes_left || status.down < last.down {
                current.input_quiet_us = now_us;
            }
            last = status;
            let [active_us, prompt_active_us] =
                [status.last_update_us, status.last_prompt_update_us]
                    .map(|it| it.max(current.input_quiet_us));
            let (waited_us, idle_us) = (now_us - current.input_quiet_us, now_us - active_us);
            let gives_up = status.lost > 0 && !current.phase.may_drop && !self.keep_going
                || waited_us > CONVERGENCE_LIMIT_US && idle_us > STUCK_US
                || now_us > deadline_us;
            let calm = status.down == 0 && status.bytes_left == 0;
            if !gives_up && calm && (status.lost > 0 || !current.lost_sources.is_empty()) {
                self.collect(current)?;
                self.restore_sources(current)?;
                (ledgers, current.prompt) = (None, None);
                current.violations_so_far.clear();
                continue;
            }
            let is_end = gives_up || calm && all.is_due(active_us, now_us);
            let is_prompt_end = || has_slow_readers && calm && current.prompt.is_none();
            if !(is_end || is_prompt_end() && prompt.is_due(prompt_active_us, now_us)) {
                continue;
            }
            current.usage[1] = self.testbed.usage()?;
            self.collect(current)?;
            if !gives_up && !self.has_sent_end_markers(current) {
                continue;
            }
            let these = (ledgers.take())
                .unwrap_or_else(|| Ledgers::new(&self.world, &current.input, current.start_us));
            if is_end {
                let mut verdict = these.check(&self.evidence(current, &these));
                if gives_up || verdict.unconverged.is_empty() && current.lost_sources.is_empty() {
                    verdict.unconverged.extend(unfinished(&status));
                    return Ok((these, verdict));
                }
                current.violations_so_far = verdict.violations;
            } else {
                self.judge_prompt_clients(current, &these);
            }
            ledgers = Some(these);
        }
    }

    pub(super) fn evidence<'a>(&'a self, current: &'a Current, all: &'a Ledgers) -> Evidence<'a> {
        Evidence::new(&self.world, all.own(), &current.decoded)
    }

    /// A reflector may be silent while it decides. Until it has passed on each source's last route,
    /// the tables cannot be right, and the checker would only take its processors.
    fn has_sent_end_markers(&self, current: &Current) -> bool {
        let markers = current.input.end_markers.iter();
        let markers = markers.filter_map(|&prefix| self.world.table[prefix as usize].first());
        let markers = Vec::from_iter(markers.copied());
        crate::checker::prompt_peers_got(&self.world, &current.decoded, &markers)
    }

    fn collect(&mut self, current: &mut Current) -> Result<()> {
        let recordings = self.testbed.collect()?;
        let traces = recordings.iter().flat_map(|recording| &recording.traces);
        let lost = traces
            .filter(|trace| trace.ended.is_some())
            .map(|trace| trace.peer);
        current
            .lost_sources
            .extend(lost.filter(|&peer| self.world.peer(peer).feed != Feed::Silent));
        current.decoded.par_extend(
            recordings
                .into_par_iter()
                .map(|one| Decoded::new(&self.world, one)),
        );
        // A kernel acknowledges what its program has not read, so only Stratus promises I8.
        if self.target == Target::Stratus {
            current.input.note_acks(&current.decoded, current.start_us);
        }
        Ok(())
    }
}

fn unfinished(
    &Status {
        down, bytes_left, ..
    }: &Status,
) -> Option<Violation> {
    let detail = format!("{down} sessions are down, and {bytes_left} bytes of input are not taken");
    (down > 0 || bytes_left > 0).then(|| Violation::new("P3", detail))
}
