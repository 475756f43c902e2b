//! One shard: the paths of each route, and what was last proposed for it.

mod activation;
mod decide;

use std::collections::VecDeque;

use bgp::Route;

use super::{
    confirmation::{Confirmations, Report},
    dirty_queue::{BarrierId, DirtyQueue},
    entry::{Entry, Fingerprint},
    import_rules::ImportRules,
    isolate,
    path_ids::PathIds,
    paths::{Candidate, Retired, SourceId, Tally},
    postponed::Postponed,
    prefetch::{self, ROUTES_AHEAD},
    ranker::Ranker,
    reconsider::Basis,
    store::Store,
    sweeps::Review,
};
use crate::{
    LogIndex, PolicyVersion, batch::PartWriter, depths::Depths, family::TableFormat,
    key_map::KeyMap, limits::REVIEWED_PATHS, route_history::Causes, selection::Choice,
};

/// A shard's share of over half a second of 100,000 changes a second.
const RECENT_ROUTES: usize = 256;
/// No peer is charged for those, so routes with longer keys wait for the review (I9).
const RECENT_KEY_BYTES: usize = 160;

#[derive(Clone, Default)]
pub(super) struct Shard<F: TableFormat> {
    version: PolicyVersion,
    entries: KeyMap<F, Entry<F>>,
    /// How many paths those have, with the dead ones that no sweep has reached.
    pub(super) tally: Tally,
    /// The last routes that had input before it was activated. Its last owner may have died without
    /// deciding them, so they do not wait for the review.
    recent: VecDeque<F::Key>,
    /// Since its [`activation`], only these routes' entries say what was last proposed. None once all do.
    loaded: Option<KeyMap<F, ()>>,
    pub(super) postponed: Postponed<F>,
    pub(super) confirmations: Confirmations<F>,
    pub(super) basis: Basis<F>,
    /// Paths have died since it last looked for unproven decisions that have some.
    pub(super) has_new_dead: bool,
    /// The ids in what was last proposed. Empty unless some peers are sent several paths.
    path_ids: KeyMap<F, PathIds>,
    /// The most paths to a route that are chosen for one location. It is set on activation.
    depth: usize,
    phase: Phase,
    /// The first barrier after its last thorough review has queued all that differs. None during that review.
    pub(super) compared: Option<BarrierId>,
    /// Its decisions up to here have passed the withdraw barrier, as the log will say.
    reported: LogIndex,
    /// What the log says that its decisions are ranked for, or will once its proposals are through.
    stated: Depths,
    /// The log does not say yet that all its decisions hold under its version.
    is_unconfirmed: bool,
    /// It last began to decide under a new version, and not merely as a new owner.
    began_with_a_change: bool,
    /// How many of its entries are shallow.
    shallow: usize,
    /// It has been given a new version without a read, and [`Shard::switch`] has yet to follow.
    is_switching: bool,
    /// That version may export its decisions otherwise than the last.
    has_new_export: bool,
    /// It lacks routes of a session that is newer than its rules.
    has_lacking: bool,
    /// A decision that may lack a path is neither proven nor provisional, so it reports no more barriers.
    is_mute: bool,
    /// Why paths are being put or removed, while that is not their peer's doing.
    pub(super) other_cause: Option<Causes>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    /// Its inputs are incomplete, or another node owns it, so it decides nothing.
    #[default]
    Filling,
    /// Any route may differ from what was last proposed, and no review has begun since.
    Unreviewed,
    /// It decides.
    Steady,
    /// A change may have ended a session while it was being read, and it never decides again.
    Halted,
}

/// What a route's turn needs besides its shard.
pub(super) struct Deciding<'a, F: TableFormat> {
    pub(super) store: &'a mut Store,
    pub(super) ranker: Option<&'a mut Ranker>,
    pub(super) dirty_queue: &'a mut DirtyQueue<F>,
    pub(super) batch: &'a mut PartWriter<F>,
}

impl<F: TableFormat> Shard<F> {
    pub(super) fn new(version: PolicyVersion, basis: Basis<F>) -> Self {
        Shard {
            version,
            basis,
            ..Shard::default()
        }
    }

    #[inline]
    pub(super) fn version(&self) -> PolicyVersion {
        self.version
    }

    #[inline]
    pub(super) fn is_deciding(&self) -> bool {
        matches!(self.phase, Phase::Unreviewed | Phase::Steady)
    }

    /// A read that a change overtakes lacks any session that this has ended.
    pub(super) fn halt_if_filling(&mut self) {
        if self.phase == Phase::Filling {
            self.phase = Phase::Halted;
        }
    }

    /// Whether others wait for it to be read again.
    pub(super) fn has_halted(&self) -> bool {
        self.phase == Phase::Halted || self.is_mute
    }

    pub(super) fn is_unreviewed(&self) -> bool {
        self.phase == Phase::Unreviewed
    }

    /// Whether all that differed from the Loc-RIB when it was activated has been queued.
    pub(super) fn is_compared(&self) -> bool {
        self.phase == Phase::Steady && self.compared.is_some()
    }

    /// Whether every announcement that the last barrier covers has had its turn.
    fn has_announced_all(&self, dirty_queue: &DirtyQueue<F>) -> bool {
        let is_compared = self.compared.is_some_and(|it| dirty_queue.is_finished(it));
        self.phase == Phase::Steady && is_compared && !self.has_lacking
    }

    /// Keeps a route from being withdrawn, or hidden from a peer, until the shard has been read again.
    pub(super) fn leave_out(&mut self, key: &F::Key, dirty_queue: &mut DirtyQueue<F>) {
        let entry = self.entries.get_or_insert_with(key, Entry::default);
        if !std::mem::replace(&mut entry.is_lacking, true)
            && entry.proposed.is_some()
            && !self.confirmations.is_proven(entry.stamp, dirty_queue)
        {
            // No report may pass that decision, so a provisional one replaces it.
            (self.confirmations).restart(key, &mut entry.stamp, || false, dirty_queue);
            self.confirmations.demand_repeat(key);
            entry.queued = false;
            entry.queue(key, dirty_queue);
        }
        self.has_lacking = true;
    }

    /// The same for all routes, or until it has taken a later version.
    pub(super) fn doubt_all_routes(&mut self) {
        (self.confirmations.is_blind, self.is_mute) = (true, true);
    }

    /// Whether it has every path that its version lets in, of the sessions that go on.
    pub(super) fn is_whole(&self) -> bool {
        self.phase != Phase::Halted && !self.has_lacking
    }

    /// Takes a version that makes the same of all its paths. It must not decide before [`Shard::switch`].
    pub(super) fn relabel(&mut self, rules: &ImportRules) {
        self.has_new_export &= self.is_switching;
        self.has_new_export |= self.version < rules.export_since;
        (self.version, self.is_switching) = (rules.id, self.is_deciding());
        self.confirmations.is_blind &= self.is_switching;
        self.is_mute = false;
    }

    pub(super) fn is_switching(&self) -> bool {
        self.is_switching
    }

    /// Follows the barrier of its new version, and notes the decisions that may not hold yet. The others
    /// must be proven again, as new rules may hide them. Returns whether a review is needed.
    pub(super) fn switch(
        &mut self,
        is_comparing: bool,
        store: &Store,
        dirty_queue: &mut DirtyQueue<F>,
    ) -> bool {
        assert!(self.has_loaded_all(), "a cut begins with loading all");
        (self.is_switching, self.is_unconfirmed) = (false, true);
        self.began_with_a_change = true;
        if is_comparing {
            self.phase = Phase::Unreviewed;
        }
        if let Some(report) = &mut self.confirmations.report {
            report.confirms = false;
        }
        let is_unreviewed = self.phase == Phase::Unreviewed;
        let mut needs_review = is_unreviewed;
        for (key, entry) in self.entries.iter_mut() {
            let is_current = entry.is_current(store, (self.version, self.depth));
            (self.confirmations).restart(&key, &mut entry.stamp, || is_current, dirty_queue);
            needs_review |= store.over(&entry.paths, self.version).next().is_some();
            if entry.proposed.is_none() {
                continue;
            }
            let is_proven = self.confirmations.is_proven(entry.stamp, dirty_queue);
            if !is_proven {
                if self.has_new_export {
                    self.confirmations.demand_repeat(&key);
                }
                entry.queued = false;
                entry.queue(&key, dirty_queue);
            } else if entry.paths.is_empty() {
                self.confirmations.wait(&key, dirty_queue);
            }
            if is_unreviewed || !is_current || !is_proven {
                self.shallow += usize::from(!entry.marks.set_shallow(true));
            } else {
                entry.stamp.renew(true, dirty_queue);
            }
        }
        // A further change may have put it in doubt since it was given its version.
        self.confirmations.is_blind &= self.is_mute;
        needs_review
    }

    /// Adds a path in place of any that its source has given the same id.
    #[inline]
    pub(super) fn put(
        &mut self,
        route: &Route<F>,
        (path, is_dormant): (Candidate<F::Payload>, bool),
        store: &mut Store,
        dirty_queue: &mut DirtyQueue<F>,
    ) {
        if is_dormant {
            self.remove(route, path.source, store, dirty_queue);
            self.basis.add_dormant(&route.key, path, store);
        } else {
            (self.basis).drop_dormant(&route.key, path.name(), store);
            self.insert(&route.key, path, store, dirty_queue);
        }
    }

    #[inline]
    fn insert(
        &mut self,
        key: &F::Key,
        path: Candidate<F::Payload>,
        store: &mut Store,
        dirty_queue: &mut DirtyQueue<F>,
    ) {
        let is_deciding = self.is_deciding();
        let entry = self.entries.get_or_insert_with(key, || Entry {
            stamp: self.confirmations.recall(key),
            ..Entry::default()
        });
        store.searched += entry.paths.effort_of_change();
        if is_deciding {
            store.note_announced(path.source);
        }
        let offset = entry.paths.offset_of(path.name());
        let outranks = |path| entry.outranks(path, self.depth, store);
        let counts =
            is_deciding && !(outranks(&path) && offset.is_none_or(|at| outranks(&entry.paths[at])));
        if counts {
            let (input, paths) = ((key, path.source), (&*store, (self.version, self.depth)));
            entry.note_input(input, paths, &mut self.confirmations, dirty_queue);
            (entry.marks).add_cause(self.other_cause.unwrap_or(Causes::ANNOUNCEMENT));
        }
        let bucket = || store.bucket::<F>(key, &path);
        (self.postponed).note_input((key, &mut entry.queued), counts, bucket, dirty_queue);
        if let Some(offset) = offset {
            store.drop_path(entry.paths.replace(offset, path));
        } else {
            entry.paths.insert(path, &mut self.tally);
            store.note_added(&entry.paths);
        }
    }

    #[inline]
    pub(super) fn remove(
        &mut self,
        Route { key, path_id, .. }: &Route<F>,
        source: SourceId,
        store: &mut Store,
        dirty_queue: &mut DirtyQueue<F>,
    ) {
        let is_deciding = self.is_deciding();
        self.basis.drop_dormant(key, (source, *path_id), store);
        let Some(entry) = self.entries.get_mut(key) else {
            return;
        };
        store.searched += entry.paths.effort_of_change();
        let Some(offset) = entry.paths.offset_of((source, *path_id)) else {
            return;
        };
        let counts = is_deciding && !entry.outranks(&entry.paths[offset], self.depth, store);
        if counts {
            let paths = (&*store, (self.version, self.depth));
            entry.note_input((key, source), paths, &mut self.confirmations, dirty_queue);
            (entry.marks).add_cause(self.other_cause.unwrap_or(Causes::WITHDRAWAL));
        }
        let path = entry.paths.remove(offset, &mut self.tally);
        if !entry.is_needed() && self.loaded.is_none() {
            self.forget(key);
        } else if entry.paths.is_empty() && entry.proposed.is_some() && !dirty_queue.is_fed_a_flood
        {
            self.confirmations.wait(key, dirty_queue);
        } else {
            let bucket = || store.bucket::<F>(key, &path);
            (self.postponed).note_input((key, &mut entry.queued), counts, bucket, dirty_queue);
        }
        store.drop_path(path);
    }

    #[inline]
    pub(super) fn note_recent(&mut self, key: &F::Key) {
        if self.phase == Phase::Filling && F::heap_bytes(key) <= RECENT_KEY_BYTES {
            if self.recent.len() == RECENT_ROUTES {
                self.recent.pop_front();
            }
            self.recent.push_back(key.clone());
        }
    }

    fn forget(&mut self, key: &F::Key) {
        if let Some(entry) = self.entries.remove(key) {
            self.confirmations.keep(key, entry.stamp);
        }
    }

    /// Stops deciding, and keeps only its paths. If a later version has begun, it must be read again.
    pub(super) fn stand_by(&mut self, newest: PolicyVersion) {
        if !self.is_deciding() {
            return;
        }
        let is_current = self.version == newest && self.is_whole() && !self.has_halted();
        let mut entries = std::mem::take(&mut self.entries);
        let mut emptied = Vec::new();
        for (key, entry) in entries.iter_mut() {
            let paths = std::mem::take(&mut entry.paths);
            emptied.extend(paths.is_empty().then_some(key));
            *entry = Entry {
                paths,
                ..Entry::default()
            };
        }
        emptied.iter().for_each(|key| _ = entries.remove(key));
        *self = Shard {
            entries,
            tally: self.tally,
            has_new_dead: true,
            phase: if is_current {
                Phase::Filling
            } else {
                Phase::Halted
            },
            ..Shard::new(self.version, std::mem::take(&mut self.basis))
        };
    }

    /// The depths that hold with all that it has decided so far, if the log says otherwise.
    pub(super) fn restate(&mut self, wanted: &Depths) -> Option<&Depths> {
        let depths = match self.shallow {
            0 => wanted.clone(),
            _ => wanted.common(&self.stated),
        };
        (std::mem::replace(&mut self.stated, depths) != self.stated).then_some(&self.stated)
    }

    /// The last decision of an earlier version has been replaced or found unchanged. The statement
    /// that says so may hide those from a peer, so it waits for a barrier like a decision (I8).
    pub(super) fn may_confirm(&self) -> bool {
        let is_sure = !self.is_mute && !self.has_lacking;
        self.is_unconfirmed && self.shallow == 0 && self.is_deciding() && is_sure
    }

    /// Begins a report on the decisions up to `index`, unless none needs one or the last is unfinished.
    pub(super) fn begin_report(
        &mut self,
        (awaiting, index): (Option<LogIndex>, LogIndex),
        dirty_queue: &DirtyQueue<F>,
    ) -> bool {
        let is_needed = awaiting > Some(self.reported) && self.is_deciding() && !self.is_mute;
        let begins = self.confirmations.report.is_none() && (is_needed || self.may_confirm());
        if begins {
            (self.confirmations).begin_report(index, self.may_confirm(), dirty_queue);
        }
        begins
    }

    /// Returns its report, once every decision in that is proven or replaced.
    pub(super) fn take_report(
        &mut self,
        store: &Store,
        dirty_queue: &mut DirtyQueue<F>,
    ) -> Option<Report> {
        self.confirmations
            .is_report_due(dirty_queue)
            .then_some(())?;
        if self.has_halted() {
            self.confirmations.report = None;
        } else if std::mem::take(&mut self.has_new_dead) {
            self.doubt_dead(store, dirty_queue);
        }
        let mut report = self.confirmations.take_report(dirty_queue)?;
        self.reported = report.index;
        report.confirms &= self.may_confirm();
        self.is_unconfirmed &= !report.confirms;
        Some(report)
    }

    /// The end of a path is input too, which a review may take seconds to come to.
    fn doubt_dead(&mut self, store: &Store, dirty_queue: &mut DirtyQueue<F>) {
        for (key, entry) in self.entries.iter_mut() {
            if !self.confirmations.is_proven(entry.stamp, dirty_queue)
                && entry.has_dead(store, (self.version, self.depth))
            {
                (self.confirmations).restart(&key, &mut entry.stamp, || false, dirty_queue);
                // It may count as queued, and wait for the review's pace. A second turn does no harm.
                entry.queued = false;
                entry.queue(&key, dirty_queue);
            }
        }
    }

    /// Whether the log has decisions of it under an earlier policy version.
    pub(super) fn is_unconfirmed(&self) -> bool {
        self.is_unconfirmed
    }

    pub(super) fn has_shallow(&self) -> bool {
        self.shallow > 0
    }

    /// The memory that it takes, but for attribute sets. What many routes have left is given back.
    pub(super) fn trim(&mut self) -> usize {
        self.entries.trim()
            + self.path_ids.trim()
            + self.postponed.bytes()
            + self.confirmations.trim()
            + self.basis.trim()
            + self.tally.heap_bytes
    }

    pub(super) fn route_count(&self) -> usize {
        self.entries.len()
    }

    /// About how many routes and paths it has together, by a sample of the routes.
    pub(super) fn rough_size(&self) -> usize {
        let sample = self.entries.iter().take(32);
        let (routes, paths) = sample.fold((0, 0), |(routes, paths), (key, _)| {
            (routes + 1, paths + self.paths(&key).len())
        });
        self.entries.len() * (routes + paths) / routes.max(1)
    }

    pub(super) fn begin_review(&mut self, ranked: bool) -> Review<F> {
        let thorough = self.phase == Phase::Unreviewed;
        if thorough {
            (self.phase, self.compared) = (Phase::Steady, None);
        }
        Review {
            left: self.keys().collect(),
            differing: Vec::new(),
            thorough,
            ranked,
        }
    }

    /// Does one slice of a review: drops the paths of sources that have ended, and notes what
    /// differs from what was last proposed.
    pub(super) fn review(
        &mut self,
        review: &mut Review<F>,
        store: &mut Store,
        dirty_queue: &mut DirtyQueue<F>,
    ) {
        let (mut reviewed, is_deciding) = (0, self.is_deciding());
        while reviewed < REVIEWED_PATHS
            && !review.has_found_enough(&store.sweeps)
            && let Some(ref key) = review.left.pop()
        {
            if review.left.len().is_multiple_of(ROUTES_AHEAD) {
                let next = review.left.iter().rev().take(ROUTES_AHEAD);
                prefetch::for_deciding(
                    next.filter_map(|key| Some((self.prefetch_entry(key)?, 1))),
                    store,
                );
            }
            reviewed += self.basis.drop_dead(key, self.version, store);
            let Some(entry) = self.entries.get_mut(key) else {
                continue;
            };
            reviewed += 1 + entry.paths.len();
            let live = (&mut *store, (self.version, self.depth), &mut self.tally);
            // A dead path that made it shallow may have been announced again, which queues nothing if it loses.
            let may_differ = entry.drop_dead(key, live, &mut self.confirmations, dirty_queue)
                || review.thorough
                || entry.marks.is_shallow();
            if !is_deciding {
                entry.marks.take_causes(false);
            }
            if may_differ && is_deciding {
                let paths = &entry.paths;
                let name = |it: Choice<'_, _>| (Fingerprint::of(it), it.decision.hash());
                let best = isolate::choose(paths, || store.choose(paths).map(name));
                let best =
                    best.map_err(|bug| isolate::blame::<F>(bug, key, paths, store, None, None));
                let Ok(best) = best else {
                    entry.queue(key, dirty_queue);
                    break;
                };
                match best {
                    best if best.unzip().0 == entry.proposed
                        && !(review.ranked && best.is_some()) =>
                    {
                        entry.marks.take_causes(false);
                        self.shallow -= entry.deepen(self.is_unconfirmed, dirty_queue);
                    }
                    None => {
                        store.sweeps.changed += 1;
                        self.confirmations.wait(key, dirty_queue);
                    }
                    // One that may be postponed does not wait for its round.
                    Some(_) if entry.queued && self.postponed.is_empty() => {}
                    // A report must not wait for the review's pace.
                    Some(_)
                        if self.confirmations.report.is_some()
                            && !self.confirmations.is_proven(entry.stamp, dirty_queue) =>
                    {
                        entry.queued = false;
                        entry.queue(key, dirty_queue);
                    }
                    Some((_, hash)) => {
                        entry.queued = true;
                        review.differing.push((hash, key.clone()));
                    }
                }
            }
            if !entry.is_needed() {
                self.entries.remove(key);
            }
        }
        if review.is_walked() {
            review.differing.sort_unstable_by(|a, b| b.cmp(a));
            if review.differing.len() > store.sweeps.room() {
                dirty_queue.demand_barrier();
            }
        }
    }

    /// Those of all routes. One that has both dormant paths and others comes twice.
    pub(super) fn keys(&self) -> impl Iterator<Item = F::Key> {
        (self.entries.iter().map(|(key, _)| key)).chain(self.basis.dormant_keys())
    }

    /// Whether a route waits for a decision, or to be withdrawn.
    pub(super) fn is_undecided(&self, key: &F::Key) -> bool {
        (self.entries.get(key)).is_some_and(|it| it.queued || it.paths.is_empty())
    }

    pub(super) fn renumber(
        &mut self,
        key: &F::Key,
        moves: &[(config::LocationId, [u8; 2])],
        dirty_queue: &mut DirtyQueue<F>,
    ) {
        if let Some((ids, entry)) = self.path_ids.get_mut(key).zip(self.entries.get_mut(key)) {
            ids.renumber(moves);
            entry.queue(key, dirty_queue);
        }
    }

    #[inline]
    pub(super) fn depth(&self) -> usize {
        self.depth
    }

    #[inline]
    pub(super) fn prefetch_entry(&self, key: &F::Key) -> Option<&Entry<F>> {
        self.entries.prefetch(key)
    }

    #[inline]
    pub(super) fn prefetch_path_ids(&self, key: &F::Key) -> Option<&PathIds> {
        (self.depth > 1).then(|| self.path_ids.prefetch(key))?
    }

    pub(super) fn paths(&self, key: &F::Key) -> &[Candidate<F::Payload>] {
        self.entries.get(key).map_or(&[], |entry| &entry.paths)
    }

    /// Gives up all paths, for the caller to drop at leisure.
    pub(super) fn retire(self, retired: &mut Retired<F::Payload>) {
        retired.extend(self.entries.into_values().map(|entry| entry.paths));
        retired.extend(self.basis.into_dormant());
    }
}

/// Bug 1078.
#[test]
fn a_standby_keeps_no_long_keys_of_routes_that_have_gone() {
    let mut shard = Shard::<bgp::Opaque> {
        phase: Phase::Filling,
        ..Shard::default()
    };
    for len in [60, 64_000] {
        shard.note_recent(&bgp::OpaqueKey::new(bgp::Family::LinkState, &vec![0; len]).unwrap());
    }
    assert_eq!(shard.recent.len(), 1);
}
