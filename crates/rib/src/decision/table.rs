//! One family's paths in the shards that this node owns, and the work that is left to do on them.

use std::collections::{BTreeMap, VecDeque};

use ids::ShardId;

use super::{
    dirty_queue::DirtyQueue,
    import_rules::RulesByVersion,
    paths::Retired,
    postponed::Rounds,
    prefetch::ROUTES_AHEAD,
    ranker::Ranker,
    reconsider::Basis,
    shard::{Deciding, Shard},
    store::Store,
    sweeps::{Review, Sweeps},
};
use crate::{
    PolicyVersion, batch::PartWriter, family::TableFormat, limits::DROPPED_PATHS, loc_rib::Table,
    tables::Fork,
};

#[derive(Clone)]
pub(super) struct PathTable<F: TableFormat> {
    pub(super) shards: Vec<Option<Shard<F>>>,
    pub(super) dirty_queue: DirtyQueue<F>,
    pub(super) rounds: Rounds<F>,
    /// Shards that have been activated, or hold paths of a source that has ended.
    to_review: VecDeque<ShardId>,
    review: Option<(ShardId, Review<F>)>,
    /// Shards that have been activated, and whose depths or version in the log may yet have to change.
    to_restate: Vec<ShardId>,
    /// Shards that are preparing a report.
    reporting: Vec<ShardId>,
    retired: Retired<F::Payload>,
}

/// What may go into one batch.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub(super) routes: usize,
    pub(super) paths: usize,
    pub(super) bytes: usize,
}

impl Room {
    #[inline]
    fn has_more_for<F: TableFormat>(&self, batch: &PartWriter<F>) -> bool {
        self.routes > 0 && self.paths > 0 && !guard::has_hung() && batch.size() < self.bytes
    }

    /// Gives `user` an equal share of the room among `sharers`, and takes back what it leaves unused.
    pub(super) fn lend(&mut self, sharers: usize, user: impl FnOnce(Room) -> Room) {
        let share = Room {
            routes: self.routes.div_ceil(sharers),
            paths: self.paths.div_ceil(sharers),
            bytes: self.bytes.div_ceil(sharers),
        };
        let unused = user(share);
        self.routes -= share.routes - unused.routes;
        self.paths -= share.paths - unused.paths;
        self.bytes -= share.bytes - unused.bytes;
    }
}

impl<F: TableFormat> Default for PathTable<F> {
    fn default() -> Self {
        PathTable {
            shards: ShardId::all().map(|_| None).collect(),
            dirty_queue: DirtyQueue::default(),
            rounds: Rounds::default(),
            to_review: VecDeque::new(),
            review: None,
            to_restate: Vec::new(),
            reporting: Vec::new(),
            retired: Retired::default(),
        }
    }
}

impl<F: TableFormat> Fork for PathTable<F> {
    fn fork(&self) -> Self {
        self.clone()
    }
}

impl<F: TableFormat> PathTable<F> {
    pub(super) fn shard(&self, shard: ShardId) -> Option<&Shard<F>> {
        self.shards[shard.index()].as_ref()
    }

    pub(super) fn acquire(
        &mut self,
        shard: ShardId,
        version: PolicyVersion,
        roas_and_costs: &std::sync::Arc<crate::RoasAndCosts>,
    ) {
        self.shards[shard.index()] = Some(Shard::new(version, Basis::new(roas_and_costs)));
    }

    pub(super) fn release(&mut self, shard: ShardId) {
        if let Some(held) = self.shards[shard.index()].take() {
            held.retire(&mut self.retired);
            self.reporting.retain(|&other| other != shard);
            self.to_restate.retain(|&other| other != shard);
            self.review.take_if(|(other, _)| *other == shard);
        }
    }

    pub(super) fn stand_by(&mut self, shard: ShardId, newest: PolicyVersion) {
        if let Some(held) = &mut self.shards[shard.index()] {
            held.stand_by(newest);
            self.reporting.retain(|&other| other != shard);
            self.to_restate.retain(|&other| other != shard);
            if self.review.take_if(|(other, _)| *other == shard).is_some() {
                self.sweep(&[shard]);
            }
        }
    }

    pub(super) fn activate(
        &mut self,
        shard: ShardId,
        table: &Table<F>,
        rules: &RulesByVersion,
        sweeps: &mut Sweeps,
    ) {
        if let Some(held) = &mut self.shards[shard.index()]
            && held.activate(
                table,
                shard,
                rules.get(held.version()),
                &mut self.dirty_queue,
            )
        {
            self.to_restate.push(shard);
            // Clients may have been waiting since the last owner died.
            sweeps.is_hurried |= !held.is_unconfirmed();
            self.to_review.retain(|&other| other != shard);
            self.to_review.push_front(shard);
            if table.postponed().of(shard).is_some() {
                self.inherit_postponed(shard);
            }
        }
    }

    /// Loads the last decisions of the queued routes, and if it `may_review`, of the shard whose review is due.
    pub(super) fn load(&mut self, table: &Table<F>, rules: &RulesByVersion, may_review: bool) {
        if !self.is_loading() {
            return;
        }
        for key in &self.dirty_queue.changed {
            if let Some(held) = &mut self.shards[F::shard(key).index()] {
                held.load(key, table, rules.get(held.version()), &self.dirty_queue);
            }
        }
        self.load_shards(
            usize::from(may_review && self.review.is_none()),
            table,
            rules,
        );
    }

    /// Those of so many of the shards that wait for a review.
    pub(super) fn load_shards(&mut self, count: usize, table: &Table<F>, rules: &RulesByVersion) {
        for &shard in self.to_review.iter().take(count) {
            if let Some(held) = &mut self.shards[shard.index()] {
                held.load_all(
                    table,
                    shard,
                    (rules.get(held.version()), false),
                    &self.dirty_queue,
                );
            }
        }
    }

    pub(super) fn is_loading(&self) -> bool {
        !self.to_review.iter().all(|&it| self.has_loaded_all(it))
    }

    fn has_loaded_all(&self, shard: ShardId) -> bool {
        self.shard(shard).is_none_or(Shard::has_loaded_all)
    }

    /// One that was queued since the last load keeps its place.
    #[inline]
    fn pop_changed(&mut self) -> Option<F::Key> {
        let is_loaded = |key: &mut F::Key| {
            (self.shards[F::shard(key).index()].as_ref()).is_none_or(|it| it.has_loaded(key))
        };
        self.dirty_queue.changed.pop_front_if(is_loaded)
    }

    fn is_comparing(&self, shard: ShardId) -> bool {
        (self.review.as_ref()).is_some_and(|(of, review)| *of == shard && review.thorough)
    }

    /// Whether some shard has been read, and not been compared with the table.
    pub(super) fn has_unreviewed(&self) -> bool {
        let first = self.to_review.front().and_then(|&it| self.shard(it));
        first.is_some_and(Shard::is_unreviewed)
            || (self.review.as_ref()).is_some_and(|(_, review)| review.thorough)
    }

    /// Does [`Shard::switch`] for one shard that needs it. Returns false if none does.
    pub(super) fn switch_one(&mut self, store: &Store) -> bool {
        let is_switching = |&it: &ShardId| self.shard(it).is_some_and(Shard::is_switching);
        let Some(shard) = ShardId::all().find(is_switching) else {
            return false;
        };
        let is_comparing = self.is_comparing(shard);
        if let Some(held) = &mut self.shards[shard.index()]
            && held.switch(is_comparing, store, &mut self.dirty_queue)
        {
            self.sweep(&[shard]);
        }
        true
    }

    pub(super) fn may_confirm(&self) -> bool {
        self.shards.iter().flatten().any(Shard::may_confirm)
    }

    /// Has the paths of ended sessions, and those in quarantine, swept out of these shards.
    pub(super) fn sweep(&mut self, shards: &[ShardId]) {
        let mut shards = shards.to_vec();
        // No client waits for a standby's sweep.
        shards.sort_by_key(|&it| !self.shard(it).is_some_and(Shard::is_deciding));
        for shard in shards {
            if let Some(held) = &mut self.shards[shard.index()] {
                held.has_new_dead = true;
            }
            if !self.to_review.contains(&shard) {
                self.to_review.push_back(shard);
            }
        }
    }

    pub(super) fn is_sweeping(&self) -> bool {
        self.review.is_some() || !self.to_review.is_empty()
    }

    pub(super) fn has_work(&self, sweeps: &Sweeps) -> bool {
        let has_walked = (self.review.as_ref()).is_some_and(|(_, review)| review.is_walked());
        let is_paused = has_walked && sweeps.room() == 0;
        !self.dirty_queue.changed.is_empty()
            || self.dirty_queue.has_waited()
            || self.is_round_ending()
            || (self.is_sweeping() && !is_paused)
            || (self.reporters()).any(|it| it.confirmations.is_report_due(&self.dirty_queue))
            || !self.retired.is_empty()
    }

    pub(super) fn is_freeing(&self) -> bool {
        !self.retired.is_empty()
    }

    /// Does one slice of freeing the paths of released shards, and one of reviewing a shard.
    pub(super) fn prepare(&mut self, store: &mut Store, rules: &RulesByVersion) {
        let mut dropped = 0;
        while dropped < DROPPED_PATHS
            && let Some(paths) = self.retired.pop()
        {
            dropped += 1 + paths.len();
            paths.iter().for_each(|&path| store.drop_path(path));
        }
        if self.review.is_none()
            && (self.to_review.front()).is_some_and(|&it| !self.has_loaded_all(it))
        {
            return;
        }
        let (shard, begun) = self.review.take().unzip();
        let Some(shard) = shard.or_else(|| self.to_review.pop_front()) else {
            return;
        };
        if let Some(held) = &mut self.shards[shard.index()] {
            let family = held.keys().next().map(|key| F::family(&key));
            let ranked = family.is_some_and(|it| rules.get(held.version()).ranks(it));
            let mut review = begun.unwrap_or_else(|| held.begin_review(ranked));
            if !review.is_walked() {
                held.review(&mut review, store, &mut self.dirty_queue);
            }
            let is_over = review.release(&mut store.sweeps, &mut self.dirty_queue);
            if is_over && review.thorough {
                held.compared = Some(self.dirty_queue.next_barrier());
            }
            self.review = (!is_over).then_some((shard, review));
        }
    }

    /// Decides changed routes into `batch`. Returns the part of `room` that it has not used.
    pub(super) fn decide(
        &mut self,
        mut room: Room,
        store: &mut Store,
        rules: &mut RulesByVersion,
        batch: &mut PartWriter<F>,
    ) -> Room {
        // Neither announcements nor withdrawals can starve the others.
        let for_announcements = self.dirty_queue.changed.len().min(room.routes.div_ceil(2));
        let (for_paths, mut proven) = (room.paths / 2, 0);
        while room.routes > for_announcements
            && room.paths > for_paths
            && !guard::has_hung()
            && batch.size() < room.bytes / 2
            && let Some((barrier, key)) = self.dirty_queue.pop_waited()
        {
            if proven % ROUTES_AHEAD == 0 {
                self.prefetch_turns(self.dirty_queue.waited(), store);
            }
            proven += 1;
            let prove =
                |held: &mut Shard<F>, to: Deciding<'_, F>| held.prove(&key, barrier, to).max(1);
            self.give_turn(&key, &mut room, (store, rules, batch), prove);
        }
        let mut turns = 0;
        while room.has_more_for(batch)
            && let Some(key) = self.pop_changed()
        {
            if turns % ROUTES_AHEAD as u64 == 0 {
                self.prefetch_turns(self.dirty_queue.changed.iter(), store);
            }
            turns += 1;
            self.give_turn(&key, &mut room, (store, rules, batch), |held, to| {
                held.decide(&key, to)
            });
        }
        self.dirty_queue.count_turns(turns);
        self.end_round(batch);
        self.restate(rules, batch);
        self.report(store, batch);
        room.bytes = room.bytes.saturating_sub(batch.size());
        room
    }

    /// Lets a route's shard do `work`, which returns how many paths it compared, and takes that from `room`.
    #[inline]
    fn give_turn(
        &mut self,
        key: &F::Key,
        room: &mut Room,
        (store, rules, batch): (&mut Store, &mut RulesByVersion, &mut PartWriter<F>),
        work: impl FnOnce(&mut Shard<F>, Deciding<'_, F>) -> usize,
    ) {
        let Some(held) = &mut self.shards[F::shard(key).index()] else {
            room.paths -= 1;
            return;
        };
        let ranker = rules.get_mut(held.version()).ranker_of(F::family(key));
        let to = Deciding {
            store,
            ranker: ranker.as_mut(),
            dirty_queue: &mut self.dirty_queue,
            batch,
        };
        let paths = work(held, to);
        // Routes that came and went take no room, or a peer could list them faster than this.
        room.routes -= paths.min(1);
        let effort = paths.max(1) + ranker.as_mut().map_or(0, Ranker::take_effort);
        room.paths = room.paths.saturating_sub(effort);
    }

    /// Tells the log what a shard's decisions are ranked for. Depths fall
    /// with the first decisions that lack them, and rise once the last shallow one has been replaced.
    fn restate(&mut self, rules: &RulesByVersion, batch: &mut PartWriter<F>) {
        self.to_restate.retain(|&shard| {
            let Some(held) = &mut self.shards[shard.index()] else {
                return false;
            };
            if let Some(depths) = held.restate(&rules.get(held.version()).depths) {
                batch.state_depths(shard, depths);
            }
            held.has_shallow()
        });
    }

    /// Has each shard that needs it begin a report on its decisions in `table`. Returns whether any has.
    pub(super) fn begin_reports(&mut self, table: &Table<F>) -> bool {
        if table.barrier().lowest().is_none() && !self.may_confirm() {
            return false;
        }
        let had = self.reporting.len();
        for (shard, held) in ShardId::all().zip(&mut self.shards) {
            let marks = (table.barrier().awaiting(shard), table.applied());
            if (held.as_mut()).is_some_and(|it| it.begin_report(marks, &self.dirty_queue)) {
                self.reporting.push(shard);
            }
        }
        self.reporting.len() > had
    }

    fn reporters(&self) -> impl DoubleEndedIterator<Item = &Shard<F>> {
        self.reporting.iter().filter_map(|&it| self.shard(it))
    }

    pub(super) fn wants_barrier(&self) -> bool {
        let last = self.reporters().next_back();
        self.dirty_queue.wants_barrier()
            || last.is_some_and(|it| it.confirmations.report_wants_barrier(&self.dirty_queue))
    }

    /// Puts the reports that are ready into `batch`. No shard waits for another's.
    fn report(&mut self, store: &Store, batch: &mut PartWriter<F>) {
        let mut passed = BTreeMap::<_, Vec<ShardId>>::new();
        self.reporting.retain(|&shard| {
            let Some(held) = &mut self.shards[shard.index()] else {
                return false;
            };
            if let Some(report) = held.take_report(store, &mut self.dirty_queue) {
                passed.entry(report.index).or_default().push(shard);
                if report.confirms {
                    batch.state_version(shard, held.version());
                }
            }
            held.confirmations.report.is_some()
        });
        for (index, shards) in passed {
            batch.state_barrier(index, &shards);
        }
    }

    pub(super) fn cool(&mut self) {
        self.dirty_queue.cool();
        self.rounds.age = self.rounds.age.saturating_add(1);
        (self.shards.iter_mut().flatten()).for_each(|it| it.confirmations.cool());
    }

    /// Gives back what many routes have left, and returns the memory that it then takes.
    pub(super) fn trim(&mut self) -> usize {
        self.shards
            .iter_mut()
            .flatten()
            .map(Shard::trim)
            .sum::<usize>()
            + self.retired.bytes()
            + self.dirty_queue.trim()
            + self.rounds.round.bytes()
    }
}
