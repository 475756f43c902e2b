//! The checker: checks a phase against the promises, from what peers sent and received alone.
//!
//! It works after the phase, when the reflector is idle. Every peer's stream is replayed in full
//! into a scratch table that starts as the reference's table before the phase, and must end as the
//! reference's table after it. On the way, [`order`] must be able to explain every advertisement.

mod add_path;
mod decoded;
mod ledger;
mod order;
mod pauses;
mod propagation;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::HashSet;
use rayon::prelude::*;

pub(crate) use add_path::PathIds;
pub(crate) use decoded::Decoded;
pub(crate) use ledger::Ledger;
pub(crate) use propagation::{Samples, Windows};

use crate::peers::PeerId;
use crate::reflector::View;
use crate::report::Violation;
use crate::world::{NOTHING, Path, Peer, PrefixId, Version, World};
use add_path::TwoPaths;
use decoded::{DecodedTrace, DecodedUpdate};
use order::{CutId, Cuts, Wrong};

/// Building cuts over one state of the input costs about as much as replaying this many bytes.
const BYTES_FOR_EACH_STATE: usize = 32;

/// Everything that is known about one phase.
pub(crate) struct Evidence<'a> {
    world: &'a World,
    ledger: &'a Ledger,
    /// For each peer that had a session, its traces in order.
    peers: Vec<(&'a Peer, Vec<DecodedTrace<'a>>)>,
}

#[derive(Default)]
pub(crate) struct Verdict {
    /// What no later UPDATE can make good.
    pub(crate) violations: Vec<Violation>,
    /// One for each peer that does not hold the right table yet.
    pub(crate) unconverged: Vec<Violation>,
    pub(crate) advertisements: u64,
    /// One for each peer that was sent something of no use to it. BGP allows that, and Stratus promises not to.
    pub(crate) needless: Vec<Needless>,
    /// For the next phase.
    pub(crate) path_ids: Vec<(PeerId, PathIds)>,
}

#[derive(Default)]
pub(crate) struct Needless {
    pub(crate) peer: PeerId,
    /// Announcements of the very route that it held.
    pub(crate) repeats: u64,
    /// Withdrawals of prefixes that it did not hold.
    pub(crate) withdrawals: u64,
    /// The first of either.
    pub(crate) example: Option<String>,
}

impl Verdict {
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.violations.extend(other.violations);
        self.unconverged.extend(other.unconverged);
        self.needless.extend(other.needless);
        self.path_ids.extend(other.path_ids);
        self.advertisements += other.advertisements;
        self
    }
}

#[derive(Clone, Copy)]
struct Held {
    held: Version,
    cut: CutId,
}

/// Replays one peer after another.
struct Replay<'a> {
    evidence: &'a Evidence<'a>,
    cuts: Cuts<'a>,
    table: Vec<Held>,
    /// The same for clients with ADD-PATH, once there has been one.
    two_paths: Option<TwoPaths<'a>>,
    needless: Needless,
    verdict: Verdict,
}

fn traces_by_peer<'a>(
    world: &'a World,
    decoded: &'a [Decoded],
) -> Vec<(&'a Peer, Vec<DecodedTrace<'a>>)> {
    let mut peers: Vec<_> = world.peers.iter().map(|peer| (peer, Vec::new())).collect();
    for recording in decoded {
        for trace in &recording.traces {
            peers[usize::from(trace.peer)]
                .1
                .push(DecodedTrace { recording, trace });
        }
    }
    peers.retain(|(_, traces)| !traces.is_empty());
    peers
}

/// Whether each peer that reads at full speed has been sent all of these routes that it may see.
pub(crate) fn prompt_peers_got(world: &World, decoded: &[Decoded], routes: &[Path]) -> bool {
    let peers = traces_by_peer(world, decoded).into_par_iter();
    let prompt = peers.filter(|(peer, _)| peer.read_limit.is_none());
    prompt.all(|(peer, traces)| {
        let mut missing = HashSet::from_iter(routes.iter().map(|it| it.seen_by(View::of(peer))));
        missing.remove(&NOTHING);
        let mut updates = traces.iter().flat_map(|part| part.updates()).rev();
        missing.is_empty()
            || updates.any(|(_, it)| missing.remove(&it.path.version) && missing.is_empty())
    })
}

impl<'a> Evidence<'a> {
    pub(crate) fn new(world: &'a World, ledger: &'a Ledger, decoded: &'a [Decoded]) -> Self {
        Self {
            world,
            ledger,
            peers: traces_by_peer(world, decoded),
        }
    }

    fn only(&self, is_kept: impl Fn(&Peer) -> bool) -> Self {
        let peers = self.peers.iter().filter(|(peer, _)| is_kept(peer));
        Self {
            peers: peers.cloned().collect(),
            ..*self
        }
    }

    /// Only the peers of one location, with its ledger.
    pub(crate) fn at(&self, location: usize, ledger: &'a Ledger) -> Self {
        Self {
            ledger,
            ..self.only(|peer| peer.location == location)
        }
    }

    /// Without the peers that always read slowly.
    pub(crate) fn of_prompt_peers(&self) -> Self {
        self.only(|peer| peer.read_limit.is_none())
    }

    /// Checks every peer, prefix and attribute.
    pub(crate) fn check(&self) -> Verdict {
        let next = AtomicUsize::new(0);
        // Where other locations keep the threads busy, a replay may begin only after the work is done.
        let replays = (0..self.threads()).into_par_iter();
        let replays = replays.filter(|_| next.load(Relaxed) < self.peers.len());
        let replays = replays.map(|_| {
            let cuts = Cuts::new(self.world, self.ledger, false);
            let mut replay = Replay {
                evidence: self,
                cuts,
                table: vec![],
                two_paths: None,
                needless: Needless::default(),
                verdict: Verdict::default(),
            };
            while let Some((peer, traces)) = self.peers.get(next.fetch_add(1, Relaxed)) {
                replay.run(peer, traces);
            }
            (replay.cuts, replay.verdict)
        });
        let (cuts, parts): (Vec<_>, Vec<_>) = replays.unzip();
        let mut verdict = parts.into_iter().fold(Verdict::default(), Verdict::merge);
        if let Some((prefix, a, b)) = order::crossing(&cuts) {
            let [a, b] = [a, b].map(|version| self.world.describe(version));
            let story = self.story(prefix);
            let detail = format!("no one order explains that clients got {a} and {b}; {story}");
            verdict.violations.push(Violation::new("P4", detail));
        }
        verdict
    }

    /// Each thread builds its own cuts, so another one pays only if there is much to replay.
    fn threads(&self) -> usize {
        let traces = self.peers.iter().flat_map(|(_, traces)| traces);
        let bytes: u64 = traces.map(|part| part.trace.update_bytes).sum();
        let histories = (0..self.ledger.before.len() as PrefixId)
            .into_par_iter()
            .filter_map(|it| self.ledger.history(it));
        let states: usize = histories.map(|history| history.states.len()).sum();
        let worthwhile = bytes as usize / (BYTES_FOR_EACH_STATE * states + 1);
        worthwhile.clamp(1, rayon::current_num_threads())
    }

    /// When each peer got each UPDATE that says anything, latest first.
    fn arrivals(&self) -> impl Iterator<Item = (&Peer, impl Iterator<Item = u64>)> {
        self.peers.iter().map(|(peer, traces)| {
            let updates = traces.iter().rev().flat_map(|part| part.updates().rev());
            (
                *peer,
                updates
                    .filter(|(_, update)| update.size() > 0)
                    .map(|(at_us, _)| at_us),
            )
        })
    }

    pub(crate) fn last_updates_us(&self) -> impl Iterator<Item = (PeerId, u64)> {
        self.arrivals()
            .filter_map(|(peer, mut times)| Some((peer.id, times.next()?)))
    }

    pub(crate) fn last_update_us(&self) -> Option<u64> {
        self.last_updates_us().map(|(_, at_us)| at_us).max()
    }

    /// When the last UPDATE came that speaks of some prefix for which `counts` holds.
    pub(crate) fn last_update_about(
        &self,
        counts: impl Fn(PrefixId) -> bool + Sync,
    ) -> Option<u64> {
        let traces = self.peers.par_iter().flat_map(|(_, traces)| traces);
        let last = |part: &DecodedTrace| {
            let mut updates = part.updates().rev();
            let (at_us, _) =
                updates.find(|(_, update)| update.prefixes().iter().copied().any(&counts))?;
            Some(at_us)
        };
        traces.filter_map(last).max()
    }

    /// When the median one of the late clients got its last UPDATE.
    pub(crate) fn median_joined_us(&self) -> Option<u64> {
        let late = self.arrivals().filter(|(peer, _)| peer.late);
        let mut last_us: Vec<_> = late.filter_map(|(_, mut times)| times.next()).collect();
        last_us.sort_unstable();
        last_us.get(last_us.len() / 2).copied()
    }

    /// When the last of the late clients that are near got its last UPDATE, if far ones came too.
    pub(crate) fn near_joined_us(&self) -> Option<u64> {
        self.peers.iter().find(|(peer, _)| peer.far)?;
        let near = self.arrivals().filter(|(peer, _)| peer.late && !peer.far);
        near.filter_map(|(_, mut times)| times.next()).max()
    }

    /// Some peer that got an UPDATE within a span of time.
    pub(crate) fn updated_within(&self, span_us: &std::ops::Range<u64>) -> Option<PeerId> {
        self.arrivals().find_map(|(peer, mut times)| {
            let last_before_end_us = times.find(|at_us| *at_us < span_us.end)?;
            span_us.contains(&last_before_end_us).then_some(peer.id)
        })
    }

    /// Some peer that got an UPDATE after a time. One that always reads slowly also has the time that its reading takes.
    pub(crate) fn updated_after(&self, limit_us: u64) -> Option<PeerId> {
        (self.arrivals().zip(&self.peers)).find_map(|((peer, mut times), (_, traces))| {
            let bytes: u64 = traces.iter().map(|it| it.trace.update_bytes).sum();
            let reading_us = peer
                .read_limit
                .map_or(0, |rate| bytes * 1_000_000 / rate as u64);
            (times.next()? >= limit_us + reading_us).then_some(peer.id)
        })
    }

    /// The newest route that any peer got before some time.
    pub(crate) fn newest_route_before(&self, until_us: u64) -> Option<(PeerId, Version)> {
        let traces = self.peers.iter().flat_map(|(_, traces)| traces);
        let routes = traces.flat_map(|part| {
            let updates = part.updates().take_while(|&(at_us, _)| at_us < until_us);
            updates.map(|(_, update)| (part.trace.peer, update.path.version))
        });
        routes
            .filter(|&(_, version)| version != NOTHING)
            .max_by_key(|&(_, version)| version)
    }

    /// The most bytes of UPDATEs that any one peer got.
    pub(crate) fn most_update_bytes(&self) -> u64 {
        let bytes = |traces: &[DecodedTrace]| traces.iter().map(|s| s.trace.update_bytes).sum();
        self.peers
            .iter()
            .map(|(_, traces)| bytes(traces))
            .max()
            .unwrap_or(0)
    }

    /// The input for a prefix in this phase, for people.
    fn story(&self, prefix: PrefixId) -> String {
        let name = self.world.prefixes[prefix as usize];
        let Some(history) = self.ledger.history(prefix) else {
            let best = self
                .world
                .describe(self.ledger.before[prefix as usize].version);
            return format!("{name} had no input, and its best path is {best}");
        };
        let mut story = format!("input for {name}, with due and acknowledged ms:");
        for lane in history.lanes.iter().take(16) {
            let states = &history.states[lane.start as usize..lane.end as usize];
            story += &format!("\n    {}:", self.world.peer(states[0].path.source).address);
            for state in states.iter().take(12) {
                story += &match state.path.version {
                    NOTHING => " nothing".into(),
                    version => format!(" v{version}"),
                };
                story += &match state.acked_us {
                    u64::MAX => format!(" ({})", state.due_us / 1000),
                    acked_us => format!(" ({}, {})", state.due_us / 1000, acked_us / 1000),
                };
            }
            story += if states.len() > 12 { " ..." } else { "" };
            if let Some(rank) = states
                .last()
                .and_then(|last| self.ledger.rank(self.world, last.path))
            {
                story += &format!("; at last {rank}");
            }
        }
        story
    }
}

impl Replay<'_> {
    fn run(&mut self, peer: &Peer, traces: &[DecodedTrace]) {
        match peer.add_path {
            true => self.run_with_two_paths(peer, traces),
            false => self.run_with_best_path(peer, traces),
        }
        let needless = Needless {
            peer: peer.id,
            ..std::mem::take(&mut self.needless)
        };
        (self.verdict.needless).extend(needless.example.is_some().then_some(needless));
    }

    fn run_with_best_path(&mut self, peer: &Peer, traces: &[DecodedTrace]) {
        let (view, ledger) = (View::of(peer), self.evidence.ledger);
        let mut violation = None;
        for (n, part) in traces.iter().enumerate() {
            if n == 0 || part.trace.began {
                let fresh = part.trace.began;
                self.table.clear();
                self.table
                    .extend((0..).zip(&ledger.before).map(|(cut, best)| Held {
                        held: if fresh { NOTHING } else { best.seen_by(view) },
                        cut,
                    }));
            }
            part.in_batches(|batch| {
                self.cuts
                    .fetch(batch, |prefix| self.table[prefix as usize].cut);
                for &(at_us, update) in batch {
                    self.verdict.advertisements += update.size() as u64;
                    let echo = self.evidence.world.allow_frr_habits
                        && update.path.version != NOTHING
                        && update.path.source == peer.id;
                    // One violation for each peer says enough, and what follows may only repeat it.
                    if violation.is_none() && !echo {
                        violation = self.check(peer, view, update, at_us).err();
                    }
                    if violation.is_some() || echo {
                        self.hold(update.withdrawn(), NOTHING);
                        self.hold(
                            update.announced(),
                            if echo { NOTHING } else { update.path.version },
                        );
                    }
                }
            });
        }
        self.verdict.violations.extend(violation);
        self.compare(peer, view);
    }

    /// Whether a peer may get this message at all.
    #[inline]
    fn check_form(&self, peer: &Peer, view: View, update: &DecodedUpdate) -> Result<(), Violation> {
        let (world, told) = (self.evidence.world, update.path.version);
        if let Some(flaw) = &update.flaw {
            return Err(Violation::new("P3", format!("{} got {flaw}", peer.address)));
        }
        if let Some(&prefix) = update.announced().first()
            && (update.path.seen_by(view) != told
                || update.editor != view.policy.editor
                || update.form != view.form().for_route(update.path.barred))
        {
            let (name, route) = (world.prefixes[prefix as usize], world.describe(told));
            let detail = format!(
                "{} got {name} {route}, not meant for it like this",
                peer.address
            );
            return Err(Violation::new("P3", detail));
        }
        Ok(())
    }

    #[cold]
    fn note_needless(&mut self, prefix: PrefixId, told: Version, at_us: u64) {
        let Evidence { world, ledger, .. } = self.evidence;
        match told {
            NOTHING => self.needless.withdrawals += 1,
            _ => self.needless.repeats += 1,
        }
        self.needless.example.get_or_insert_with(|| {
            let (told, at_ms) = (
                world.describe(told),
                at_us.saturating_sub(ledger.start_us) / 1000,
            );
            format!("{told} at {at_ms} ms; {}", self.evidence.story(prefix))
        });
    }

    fn hold(&mut self, prefixes: &[PrefixId], version: Version) {
        for &prefix in prefixes {
            self.table[prefix as usize].held = version;
        }
    }

    fn check(
        &mut self,
        peer: &Peer,
        view: View,
        update: &DecodedUpdate,
        at_us: u64,
    ) -> Result<(), Violation> {
        let told = update.path.version;
        self.check_form(peer, view, update)?;
        for &prefix in update.withdrawn() {
            let entry = self.table[prefix as usize];
            if entry.held == NOTHING {
                self.note_needless(prefix, NOTHING, at_us);
            } else if !self.cuts.may_be_hidden(prefix, entry.cut, view) {
                self.advance(prefix, NOTHING, at_us).map_err(|wrong| {
                    self.blame(peer, prefix, [entry.held, NOTHING], at_us, wrong)
                })?;
            }
            self.table[prefix as usize].held = NOTHING;
        }
        for &prefix in update.announced() {
            let held = self.table[prefix as usize].held;
            if held == told {
                self.note_needless(prefix, told, at_us);
            }
            self.advance(prefix, told, at_us)
                .map_err(|wrong| self.blame(peer, prefix, [held, told], at_us, wrong))?;
        }
        Ok(())
    }

    #[inline]
    fn advance(&mut self, prefix: PrefixId, told: Version, at_us: u64) -> Result<(), Wrong> {
        let entry = &mut self.table[prefix as usize];
        if entry.held == told && !self.cuts.may_repeat(prefix, entry.cut, told) {
            return Err(Wrong::Duplicate);
        }
        *entry = Held {
            held: told,
            cut: self.cuts.explain(prefix, entry.cut, told, at_us)?,
        };
        Ok(())
    }

    #[cold]
    fn blame(
        &self,
        peer: &Peer,
        prefix: PrefixId,
        versions: [Version; 2],
        at_us: u64,
        wrong: Wrong,
    ) -> Violation {
        let (promise, what) = match wrong {
            Wrong::Backwards => ("P4", "a step backwards"),
            Wrong::NeverBest => ("P4", "a route that cannot be the best"),
            Wrong::Early if versions[1] != NOTHING => {
                ("P4", "a route that could not be the best yet")
            }
            Wrong::Gap | Wrong::Early => ("P2", "a gap while a path was saved (I8)"),
            Wrong::Duplicate => ("P1", "a duplicate"),
        };
        let Evidence { world, ledger, .. } = self.evidence;
        let [held, told] = versions.map(|v| world.describe(v));
        let at_ms = at_us.saturating_sub(ledger.start_us) / 1000;
        let (address, story) = (peer.address, self.evidence.story(prefix));
        let detail = format!("{what}: {address} held {held} and got {told} at {at_ms} ms; {story}");
        Violation::new(promise, detail)
    }

    fn compare(&mut self, peer: &Peer, view: View) {
        let Evidence { world, ledger, .. } = self.evidence;
        let pairs = (0..).zip(self.table.iter().zip(&ledger.after));
        let mut wrong = pairs.filter(|(_, (entry, best))| entry.held != best.seen_by(view));
        if let Some((prefix, (entry, best))) = wrong.next() {
            let [held, right] = [entry.held, best.seen_by(view)].map(|v| world.describe(v));
            let (address, count, story) =
                (peer.address, wrong.count() + 1, self.evidence.story(prefix));
            let detail = format!(
                "{address} has {count} prefixes wrong; it holds {held}, not {right}; {story}"
            );
            self.verdict.unconverged.push(Violation::new("P3", detail));
        }
    }
}
