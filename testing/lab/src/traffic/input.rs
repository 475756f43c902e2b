//! Turns a phase's steps into changes, and those into the bytes that each source will write.
//!
//! All of it happens before the phase begins, so that peers only copy bytes while the clock runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use foldhash::HashMap;
use rayon::prelude::*;

use super::scenario::{Action, Phase, Step, micros};
use crate::bgp;
use crate::checker::Decoded;
use crate::peers::{Ack, Cue, Departure, PeerId, Script};
use crate::world::{self, Change, Intent, Operation, PRIMARY, PrefixId, Table, Workload, World};

/// How long a source stays in mid-message, waiting for the fault.
pub(super) const HOLD_US: u64 = 500_000;

/// The position of a change that is in no script.
const NOT_SENT: (u32, usize) = (u32::MAX, 0);

pub(super) type Scripts = Vec<(Vec<PeerId>, Arc<Script>)>;

/// What is sent in one phase.
pub(super) struct Input {
    pub(super) before: Table,
    pub(super) changes: Vec<Change>,
    /// The prefix of each source's last route.
    pub(super) end_markers: Vec<PrefixId>,
    /// For each change, the script that it is in and where it ends there.
    positions: Vec<(u32, usize)>,
    /// Those that are in no script yet.
    departures: HashMap<PeerId, Departure>,
}

/// Where a file of real routing data is.
pub(super) fn corpus_file(name: &Path) -> Result<PathBuf> {
    let folder = std::env::var_os("STRATUS_CORPUS");
    let folder = folder.context("STRATUS_CORPUS does not name a folder of MRT files")?;
    Ok(Path::new(&folder).join(name))
}

impl Input {
    pub(super) fn new(world: &mut World, workload: &mut Workload, phase: &Phase) -> Result<Self> {
        let mut intents = Vec::new();
        for Step { at, action } in &phase.steps {
            let (at_us, span) = (micros(*at), |seconds| micros(*at)..micros(at + seconds));
            intents.append(&mut match *action {
                Action::Load { seconds } => workload.load(world, span(seconds), |_| true),
                Action::Churn {
                    rate,
                    seconds,
                    spread,
                    untimed,
                } => {
                    let mut churn = workload.churn(world, span(seconds), rate, spread);
                    churn.iter_mut().for_each(|intent| intent.timed = !untimed);
                    churn
                }
                Action::Bystanders { rate, seconds } => {
                    workload.bystanders(world, span(seconds), rate)
                }
                Action::Flood { updates } => workload.flood(world, at_us, updates),
                Action::EndSession => workload.end_session(world, at_us),
                Action::FlapDown { prefixes } => workload.flap_down(world, at_us, prefixes),
                Action::FlapUp => workload.flap_up(world, at_us),
                Action::Peel => Workload::peel(world, at_us),
                Action::HandOver { seconds } => workload.hand_over(world, span(seconds)),
                Action::Replay { ref file, seconds } => {
                    world::replay(world, &corpus_file(file)?, span(seconds))?
                }
                _ => continue,
            });
        }
        let mut departures = HashMap::default();
        for Step { at, action } in &phase.steps {
            if let Action::Reconnect {
                rate,
                seconds,
                dead_share,
            } = *action
            {
                let (span, pace) = (micros(*at)..micros(at + seconds), (rate, dead_share));
                departures.extend(workload.reconnections(world, span, pace, &mut intents));
            }
        }
        let end_markers = workload.add_end_markers(world, &mut intents);
        let before = world.table.clone();
        Ok(Self {
            before,
            changes: world.enact(intents),
            end_markers,
            positions: Vec::new(),
            departures,
        })
    }

    pub(super) fn last_due_us(&self) -> u64 {
        self.changes
            .iter()
            .map(|change| change.due_us)
            .max()
            .unwrap_or(0)
    }

    /// Writes the scripts for all changes that are in none yet.
    pub(super) fn scripts(&mut self, world: &World, id: u32) -> Vec<(PeerId, Script)> {
        let mut by_source = HashMap::<_, Vec<_>>::default();
        let fresh = self.changes.iter().enumerate().skip(self.positions.len());
        for (index, change) in fresh.filter(|(_, change)| change.is_sent) {
            by_source.entry(change.path.source).or_default().push(index);
        }
        let departures = std::mem::take(&mut self.departures);
        let write = |(source, indexes): (PeerId, Vec<usize>)| {
            let (mut script, mut ends) = (
                Script {
                    id,
                    departure: departures.get(&source).copied(),
                    ..Script::default()
                },
                Vec::new(),
            );
            for index in indexes {
                let Change {
                    due_us,
                    prefixes,
                    sent,
                    ..
                } = &self.changes[index];
                let prefixes = prefixes
                    .iter()
                    .map(|&prefix| world.prefixes[prefix as usize]);
                match world.sent(*sent) {
                    Some(attributes) => bgp::announce(&mut script.bytes, attributes, prefixes),
                    None => bgp::withdraw(&mut script.bytes, prefixes),
                }
                script.cue(*due_us);
                ends.push((index, script.bytes.len()));
            }
            ((source, script), ends)
        };
        let (scripts, ends): (Vec<_>, Vec<_>) =
            Vec::from_iter(by_source).into_par_iter().map(write).unzip();
        self.positions.resize(self.changes.len(), NOT_SENT);
        ends.into_iter()
            .flatten()
            .for_each(|(index, end)| self.positions[index] = (id, end));
        scripts
    }

    /// Notes when each change was first seen to be acknowledged.
    pub(super) fn note_acks(&mut self, decoded: &[Decoded], start_us: u64) {
        let mut acks = HashMap::<_, Vec<Ack>>::default();
        for trace in decoded.iter().flat_map(|decoded| &decoded.traces) {
            for ack in &trace.acks {
                acks.entry((trace.peer, ack.script)).or_default().push(*ack);
            }
        }
        for (change, &(script, end)) in self.changes.iter_mut().zip(&self.positions) {
            let acks = acks
                .get(&(change.path.source, script))
                .map_or(&[][..], |acks| acks);
            let ack = acks.get(acks.partition_point(|ack| ack.offset < end));
            change.acked_us = ack.map(|ack| ack.at_us.saturating_sub(start_us));
        }
    }

    /// Sources whose sessions ended lose all their paths, and announce them anew at `due_us`.
    ///
    /// The reflector may have ended such a session long before its peer noticed. So the loss, and
    /// all that was not acknowledged, counts as due from the start of the phase.
    pub(super) fn restore(
        &mut self,
        world: &mut World,
        workload: &mut Workload,
        sources: &[PeerId],
        due_us: u64,
    ) {
        for change in &mut self.changes {
            if sources.contains(&change.path.source) && change.acked_us.is_none() {
                change.due_us = 0;
            }
        }
        let loss = |&source: &PeerId| {
            let carries = |paths: &[world::Path]| paths.iter().any(|path| path.source == source);
            let prefixes = (0..).zip(&world.table).filter(|(_, paths)| carries(paths));
            Intent::new(
                0,
                source,
                prefixes.map(|(prefix, _)| prefix).collect(),
                Operation::Withdraw,
            )
        };
        let losses = sources.iter().map(loss).collect();
        self.changes.extend(world.enact(losses));
        self.positions.resize(self.changes.len(), NOT_SENT);

        let mut intents = workload.load(world, due_us..due_us, |source| sources.contains(&source));
        (self.end_markers).extend(workload.add_end_markers(world, &mut intents));
        self.changes.extend(world.enact(intents));
    }
}

/// Makes the primary upstream stop three bytes short of a message's end, once for each such fault.
pub(super) fn hold_in_mid_message(scripts: &mut [(PeerId, Script)], phase: &Phase) -> Result<()> {
    for step in &phase.steps {
        if let Action::Fault {
            mid_message: true, ..
        } = step.action
        {
            let idle = "`mid_message` needs input from the primary upstream";
            let (_, script) = scripts
                .iter_mut()
                .find(|(peer, _)| *peer == PRIMARY)
                .context(idle)?;
            let next = script
                .cues
                .partition_point(|cue| cue.due_us < micros(step.at));
            let Cue { due_us, end, .. } = *script.cues.get(next).context(idle)?;
            for later in &mut script.cues[next..] {
                later.due_us = later.due_us.max(due_us + HOLD_US);
            }
            script.cues.insert(
                next,
                Cue {
                    due_us,
                    end: end - 3,
                    in_mid_message: true,
                },
            );
        }
    }
    Ok(())
}
