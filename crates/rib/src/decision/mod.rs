//! Best-path selection for the shards that this node owns.
//!
//! Taking a path in only stores it and puts its route on the dirty queue. The choice is made when
//! the caller has room for a batch, so changes merge for as long as the log is busy. All of this
//! state is derived from the sessions' Adj-RIBs-In, and a new owner builds it again from them.
//! A standby has done so beforehand: it holds the paths, and decides nothing until it is activated.
//!
//! A shard's owner owns that shard of every family. Each family has a `table` of its own, and all
//! share the `store` of sources and attribute sets.

mod buckets;
mod confirmation;
mod crowds;
mod dirty_queue;
mod entry;
mod import_rules;
mod intake;
mod isolate;
mod lanes;
mod path_ids;
mod paths;
mod postponed;
mod prefetch;
mod ranker;
mod reconsider;
mod renumber;
mod round;
mod shard;
mod store;
mod sweeps;
mod table;
#[cfg(test)]
mod tests;
mod turns;
mod weights;

use std::{collections::BTreeSet, ops::Deref, sync::Arc};

use bgp::{AttrView, Format, Key, with_format};
use bytes::Bytes;
use config::{Config, LocationId};
use serde::{Deserialize, Serialize};

pub use self::lanes::{Lanes, MOST_LANES, RouteBatch, Turn};
pub use self::postponed::{Gathering, Progress};
use self::{
    import_rules::RulesByVersion,
    paths::Candidate,
    store::Store,
    table::{PathTable, Room},
};
use crate::{
    BatchWriter, LocRib, PolicyVersion, SessionId, ShardId, Source, Step, best,
    family::{TableFormat, typed},
    import::{Buffers, Import},
    limits::{BATCH_BYTES, COMPARED_PATHS},
    tables::{each_table, format_of, tables},
};

/// A shard with fewer routes and paths than this is reviewed in no time.
const LARGE_SHARD: usize = 1024;

/// The paths of the shards that this node owns, or stands by for.
pub struct Shards {
    tables: tables!(PathTable),
    rules: RulesByVersion,
    store: Store,
    buffers: Buffers,
    reconsidering: reconsider::Reconsidering,
    batch: BatchWriter,
    /// See [`Shards::is_in_mid_prefix`].
    in_mid_prefix: BTreeSet<SessionId>,
    /// A large shard has been activated since the last slice of work. Others may wait for that, so reviews give way.
    has_activated: bool,
    /// See [`Shards::take_flooded`].
    is_flooded: bool,
}

/// A path to a route, and how it fared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Explained {
    /// The session that it came over.
    pub source: Source,
    /// The id that the peer gave it.
    pub path_id: u32,
    /// Its canonical attribute set after import, as iBGP peers would get it.
    pub attrs: Vec<u8>,
    /// The labels in its NLRI.
    pub labels: Vec<u32>,
    /// The cost of reaching its next hop.
    pub igp_cost: u32,
    /// The step that removed it. The best path has none.
    pub lost_at: Option<Step>,
}

impl Shards {
    /// Holds no shard. `secret` keys the hashes of decisions: all owners must share it, and no peer
    /// may know it.
    pub fn new(config: Arc<Config>, secret: u64) -> Shards {
        Shards {
            rules: RulesByVersion::new(config, secret),
            tables: Default::default(),
            store: Store::default(),
            buffers: Buffers::new(secret),
            reconsidering: Default::default(),
            batch: BatchWriter::default(),
            in_mid_prefix: BTreeSet::new(),
            has_activated: false,
            is_flooded: false,
        }
    }

    /// Follows a change of configuration that leaves [`Config::import_fingerprint`] as it was.
    pub fn amend_config(&mut self, config: Arc<Config>) {
        self.rules.amend(config);
    }

    /// Follows one that does not, and so has a later `version`. Each shard that is held is outdated
    /// until it is acquired again.
    pub fn renew_config(&mut self, config: Arc<Config>, version: PolicyVersion) {
        self.rules.push(config, version);
        self.forget_old_rules();
    }

    /// Says that a barrier has brought all that was acknowledged before the newest version began, and the end
    /// of every session that it ends. A shard needs no read if the new rules make the same of the routes of
    /// every session that goes on. Nothing may be decided until [`Shards::switch_one`] is done.
    pub fn relabel(&mut self) {
        let newest = &self.rules.newest;
        let is_alike = |older: &&import_rules::ImportRules| {
            older.config.common_import() == newest.config.common_import()
                && self.store.sources_before(newest.id).all(|source| {
                    let rules = |config| Import::of(source, config).map(|it| it.rules());
                    let old = rules(&older.config);
                    old.is_none() || old == rules(&newest.config)
                })
        };
        let alike = Vec::from_iter(self.rules.older().iter().filter(is_alike).map(|it| it.id));
        for shard in ShardId::all() {
            let version = self.version_of(shard).filter(|_| self.is_whole(shard));
            let is_alike = version.is_some_and(|it| alike.contains(&it));
            each_table!(&mut self.tables, table => if let Some(held) = &mut table.shards[shard.index()] {
                if is_alike {
                    held.relabel(newest);
                    // No switch follows for a standby, which may keep the paths of a session that has now ended.
                    if self.store.has_kept && !held.is_deciding() {
                        table.sweep(&[shard]);
                    }
                } else if held.version() != newest.id {
                    held.halt_if_filling();
                }
            });
        }
        self.forget_old_rules();
    }

    /// Has one shard that has been relabelled take its version. Call it until it returns false.
    pub fn switch_one(&mut self) -> bool {
        each_table!(&mut self.tables, table => table.switch_one(&self.store)).contains(&true)
    }

    /// Ends a session only for the shards of the newest version, if `is_ended_by_it` says so of its peer.
    /// To the others it goes on until they are read again, so a prefix gets all of a change or none.
    /// Unless it `is_whole`, they may lack any of its routes, and so withdraw nothing meanwhile.
    pub fn remove_source_in_change(
        &mut self,
        session: SessionId,
        is_whole: bool,
        is_ended_by_it: impl Fn(std::net::IpAddr) -> bool,
    ) {
        if let Some(id) = self.store.find_source(session)
            && self.rules.has_older()
            && is_ended_by_it(self.store.source(id).address)
        {
            let newest = self.rules.newest.id;
            self.store.keep_before(id, newest);
            each_table!(&mut self.tables, table => {
                let held = table.shards.iter_mut().flatten();
                held.filter(|it| !is_whole && it.version() < newest).for_each(|it| it.doubt_all_routes());
            });
        }
        self.remove_source(session);
    }

    /// Whether some shard decides by an earlier version.
    pub fn has_outdated(&self) -> bool {
        self.rules.has_older()
    }

    /// Whether some shard has been read, and not been compared with the table.
    pub fn has_unreviewed(&self) -> bool {
        each_table!(&self.tables, table => table.has_unreviewed()).contains(&true)
    }

    fn is_whole(&self, shard: ShardId) -> bool {
        let each =
            each_table!(&self.tables, table => table.shard(shard).is_some_and(|it| it.is_whole()));
        !each.contains(&false)
    }

    /// Whether a shard has stopped deciding or reporting until it is read again.
    pub fn has_halted(&self, shard: ShardId) -> bool {
        each_table!(&self.tables, table => table.shard(shard).is_some_and(|it| it.has_halted()))
            .contains(&true)
    }

    /// Whether some shard waits only for a report to state its version.
    pub fn may_confirm(&self) -> bool {
        each_table!(&self.tables, table => table.may_confirm()).contains(&true)
    }

    fn forget_old_rules(&mut self) {
        if self.rules.has_older() {
            let used = Vec::from_iter(ShardId::all().filter_map(|shard| self.version_of(shard)));
            self.rules.keep_older(|version| used.contains(&version));
            self.store.has_kept &= self.rules.has_older();
        }
    }

    /// None unless the shard is held. Its tables are acquired together, so any of them can tell.
    fn version_of(&self, shard: ShardId) -> Option<PolicyVersion> {
        Some(self.tables.ipv4.shard(shard)?.version())
    }

    /// The outdated shard that should be acquired again first: one that has halted, or else one
    /// that has left routes out, or else one that is furthest behind.
    pub fn most_outdated(&self) -> Option<ShardId> {
        self.rules.has_older().then_some(())?;
        let is_outdated = |shard| {
            self.version_of(shard)
                .is_some_and(|version| version != self.rules.newest.id)
        };
        let outdated = ShardId::all().filter(|&shard| is_outdated(shard));
        outdated.min_by_key(|&shard| self.renewal_order(shard))
    }

    fn renewal_order(&self, shard: ShardId) -> impl Ord + use<> {
        let (has_halted, is_whole) = (self.has_halted(shard), self.is_whole(shard));
        (!has_halted, is_whole, self.version_of(shard), shard)
    }

    /// Starts a shard afresh, under the newest configuration. It takes routes, but decides nothing
    /// until it is activated.
    pub fn acquire(&mut self, shard: ShardId) {
        self.release(shard);
        each_table!(&mut self.tables, table => table.acquire(shard, self.rules.newest.id, &self.reconsidering.newest));
    }

    /// Has a shard stop deciding. It goes on taking routes, and can be activated again unless it has halted.
    pub fn stand_by(&mut self, shard: ShardId) {
        each_table!(&mut self.tables, table => table.stand_by(shard, self.rules.newest.id));
    }

    /// Which terms of long policies AS paths have missed, as far as that is new since the last call.
    pub fn take_new_misses(&mut self) -> Vec<(u64, config::Misses)> {
        self.buffers.misses.take_untold()
    }

    /// All that is known of that.
    pub fn misses(&self) -> Vec<(u64, config::Misses)> {
        self.buffers.misses.all()
    }

    /// Takes in what another node of this generation has found.
    pub fn learn_misses(&mut self, told: &[(u64, config::Misses)]) {
        (told.iter()).for_each(|&(name, misses)| self.buffers.misses.insert(name, misses));
    }

    /// Forgets a shard.
    pub fn release(&mut self, shard: ShardId) {
        each_table!(&mut self.tables, table => table.release(shard));
        self.forget_old_rules();
    }

    /// Whether a shard has been acquired, and not released since.
    pub fn holds(&self, shard: ShardId) -> bool {
        self.version_of(shard).is_some()
    }

    /// How many shards it holds.
    pub fn held(&self) -> usize {
        ShardId::all().filter_map(|it| self.version_of(it)).count()
    }

    /// Whether paths of shards that it has forgotten are still charged to their peers.
    pub fn is_freeing(&self) -> bool {
        each_table!(&self.tables, table => table.is_freeing()).contains(&true)
    }

    /// Whether a shard has all its paths, and so decides.
    pub fn is_deciding(&self, shard: ShardId) -> bool {
        let each = each_table!(&self.tables, table => table.shard(shard).is_some_and(|it| it.is_deciding()));
        !each.contains(&false)
    }

    /// Says that an acquired shard's inputs are complete. What the Loc-RIB holds counts as last
    /// proposed, and everything that differs from it will be decided.
    pub fn activate(&mut self, shard: ShardId, loc_rib: &LocRib) {
        self.has_activated |= self.rough_size(shard) >= LARGE_SHARD;
        self.tables.open(loc_rib.tables.opened());
        let may_hurry = self.store.sweeps.is_hurried || !self.reconsidering.may_be_ahead();
        each_table!(&mut self.tables, (F, family, table) => table.activate(shard, loc_rib.tables.of::<F>(family), &self.rules, &mut self.store.sweeps));
        self.store.sweeps.is_hurried &= may_hurry;
    }

    /// Takes from the Loc-RIB what the next [`Shards::decide`] needs for shards that have just been activated.
    pub fn load(&mut self, loc_rib: &LocRib) {
        if !loc_rib.is_ready() {
            return;
        }
        self.tables.open(loc_rib.tables.opened());
        each_table!(&mut self.tables, (F, family, table) => table.load(loc_rib.tables.of::<F>(family), &self.rules, !self.has_activated));
    }

    /// Takes all that they lack. It must succeed before [`Shards::relabel`], and fails while the Loc-RIB is being replaced.
    pub fn load_all(&mut self, loc_rib: &LocRib) -> bool {
        if !loc_rib.is_ready() {
            return !each_table!(&self.tables, table => table.is_loading()).contains(&true);
        }
        self.tables.open(loc_rib.tables.opened());
        each_table!(&mut self.tables, (F, family, table) => table.load_shards(usize::MAX, loc_rib.tables.of::<F>(family), &self.rules));
        true
    }

    /// Lets a session's routes in. Adding it again changes nothing.
    pub fn add_source(&mut self, source: Source) {
        self.store.add_source(source, &self.rules);
    }

    /// Ends a session. [`Shards::decide`] sweeps its paths out, and chooses none of them from now on.
    pub fn remove_source(&mut self, session: SessionId) {
        self.abandon_prefix(session);
        let shards = self.store.end_source(session);
        each_table!(&mut self.tables, (F, family, table) => table.sweep(family.map_or(&[], |it| &shards[it])));
    }

    /// What import and the decision process must not touch, and what has made them fail.
    pub fn suspects(&mut self) -> &mut guard::Suspects {
        &mut self.store.suspects
    }

    /// Has [`Shards::decide`] sweep out the paths that have been quarantined.
    pub fn sweep_quarantined(&mut self) {
        let held = Vec::from_iter(ShardId::all().filter(|&it| self.version_of(it).is_some()));
        each_table!(&mut self.tables, table => table.sweep(&held));
    }

    /// How many changed routes wait to be decided.
    pub fn backlog(&self) -> usize {
        each_table!(&self.tables, table => table.dirty_queue.changed.len())
            .iter()
            .sum()
    }

    /// How many have ever had their turn.
    pub fn turns(&self) -> u64 {
        each_table!(&self.tables, table => table.dirty_queue.turns)
            .iter()
            .sum()
    }

    /// In one family: from how many have had their turn, to how many will have once all have that wait now.
    pub fn turns_in(&self, family: bgp::Family) -> std::ops::Range<u64> {
        with_format!(family, F => {
            let queue = &self.tables.of::<F>(family).dirty_queue;
            queue.turns..queue.turns + queue.changed.len() as u64
        })
    }

    /// Whether a shard decides, and has queued all routes of a family that differed from the Loc-RIB.
    pub fn is_compared(&self, family: bgp::Family, shard: ShardId) -> bool {
        with_format!(family, F => self.tables.of::<F>(family).shard(shard).is_some_and(|it| it.is_compared()))
    }

    /// Whether [`Shards::decide`] has anything to do.
    pub fn has_work(&self) -> bool {
        each_table!(&self.tables, table => table.has_work(&self.store.sweeps)).contains(&true)
            || self.next_to_reconsider().is_some()
    }

    /// Does one slice of work, which decides `max_routes` changed routes at most, and returns a batch
    /// of those whose decision differs from the last. There may be none though work is left.
    ///
    /// The families share the batch equally, and pass on what they do not need. So a change in one
    /// never waits behind the backlog of another.
    pub fn decide(&mut self, max_routes: usize) -> Option<Bytes> {
        self.fill_batch(max_routes, BATCH_BYTES)
            .then(|| self.batch.take())
    }

    /// The same, and new routes are placed beside those that they replace in a Loc-RIB, which is borrowed only for that.
    pub fn decide_for<L: Deref<Target = LocRib>>(
        &mut self,
        max_routes: usize,
        loc_rib: impl FnOnce() -> L,
    ) -> Option<Bytes> {
        let loc_rib = self.fill_batch(max_routes, BATCH_BYTES).then(loc_rib)?;
        Some(self.take_batch(loc_rib))
    }

    fn take_batch(&mut self, loc_rib: impl Deref<Target = LocRib>) -> Bytes {
        each_table!(&mut self.batch.parts, (F, family, part) => buckets::place(part, loc_rib.tables.of::<F>(family), &loc_rib));
        drop(loc_rib);
        self.batch.take()
    }

    /// Returns whether it has anything.
    fn fill_batch(&mut self, max_routes: usize, max_bytes: usize) -> bool {
        let may_review = !std::mem::take(&mut self.has_activated);
        if may_review {
            self.reconsider();
        }
        let Shards {
            tables,
            store,
            rules,
            batch,
            ..
        } = self;
        batch.parts.open(tables.opened());
        let mut backlogs = each_table!(&mut *tables, (F, family, table) => {
                    if may_review {
         table.prepare(store, rules);
        }
                    (table.dirty_queue.len(), family)
                });
        backlogs.sort_by_key(|&(backlog, _)| backlog);
        let mut left = Room {
            routes: max_routes,
            paths: COMPARED_PATHS,
            bytes: max_bytes,
        };
        for (&(_, family), sharers) in backlogs.iter().zip((1..=backlogs.len()).rev()) {
            left.lend(sharers, |room| {
                with_format!(format_of(family), F => {
                    tables.of_mut::<F>(family).decide(room, store, rules, batch.parts.of_mut::<F>(family))
                })
            });
        }
        !batch.is_empty()
    }

    /// Has the decisions that are in the Loc-RIB pass the next withdraw barrier, and then says so in
    /// a batch. Returns false if no shard needs that whose last such report is finished.
    pub fn begin_barrier_report(&mut self, loc_rib: &LocRib) -> bool {
        self.tables.open(loc_rib.tables.opened());
        each_table!(&mut self.tables, (F, family, table) => table.begin_reports(loc_rib.tables.of::<F>(family)))
            .contains(&true)
    }

    /// Whether some route changes so often that no barrier will prove it unless input is held.
    pub fn wants_hold(&self) -> bool {
        each_table!(&self.tables, table => table.dirty_queue.has_starved()).contains(&true)
    }

    /// Lets a route miss so many more barriers before it wants one. Where barriers are long, `stretch`
    /// multiplies those, and the fallbacks that the route may gather meanwhile.
    pub fn set_patience(&mut self, barriers: u8, stretch: u8) {
        each_table!(&mut self.tables, table => table.dirty_queue.set_patience(barriers, stretch));
    }

    /// How many routes have changed since the last call, but for those that keep changing.
    pub fn take_rested_changes(&mut self) -> u64 {
        let each = each_table!(&mut self.tables, table => std::mem::take(&mut table.dirty_queue.rested_changes));
        each.iter().sum()
    }

    /// The peers that have lately changed a route which wants an ACK pause.
    pub fn flappers(&self) -> impl Iterator<Item = std::net::IpAddr> {
        let each = each_table!(&self.tables, table => &table.dirty_queue.flappers);
        each.into_iter().flatten().copied()
    }

    /// Call it ten times a second. A route that has rested since the last call but one is no longer contested.
    pub fn cool(&mut self) {
        self.reconsidering.cool();
        each_table!(&mut self.tables, table => table.cool());
    }

    /// Whether a withdrawal or a report waits for a withdraw barrier that has not finished.
    pub fn wants_barrier(&self) -> bool {
        each_table!(&self.tables, table => table.wants_barrier()).contains(&true)
    }

    /// Says that every node is about to be asked for all the input that it has acknowledged.
    /// A barrier that was still running is void.
    pub fn begin_barrier(&mut self) {
        each_table!(&mut self.tables, table => table.dirty_queue.begin_barrier());
    }

    /// Says that all have answered, and that what they sent before their answers has been applied.
    pub fn finish_barrier(&mut self) {
        each_table!(&mut self.tables, table => table.dirty_queue.finish_barrier());
    }

    /// Every accepted path to a route, compared with the IGP costs of `location`: the best first,
    /// then the others from the last to lose.
    pub fn explain(&self, key: impl Into<Key>, location: LocationId) -> Vec<Explained> {
        self.explain_while(key.into(), location, |attrs| Some(attrs.to_vec()))
    }

    /// The same for as long as `copy` takes their attributes.
    pub fn explain_while(
        &self,
        key: Key,
        location: LocationId,
        copy: impl FnMut(&[u8]) -> Option<Vec<u8>>,
    ) -> Vec<Explained> {
        with_format!(key.family(), F => {
            let (family, key) = (key.family(), typed::<F>(&key));
            let held = self.tables.of::<F>(family).shard(F::shard(&key));
            held.map_or_else(Vec::new, |held| self.compare::<F>((&key, held.paths(&key)), (held.version(), held.basis.roas_and_costs_of(&key)), location, copy))
        })
    }

    fn compare<F: Format>(
        &self,
        (key, paths): (&F::Key, &[Candidate<F::Payload>]),
        (version, roas_and_costs): (PolicyVersion, &crate::RoasAndCosts),
        location: LocationId,
        mut copy: impl FnMut(&[u8]) -> Option<Vec<u8>>,
    ) -> Vec<Explained> {
        let locations = &self.rules.get(version).config.locations;
        let roas_and_costs = roas_and_costs.for_family(F::family(key));
        let elsewhere = locations.iter().skip(1).find(|named| named.id == location);
        let live = paths
            .iter()
            .enumerate()
            .filter(|(_, path)| !self.store.is_over(path, version));
        let contender = |(at, path)| {
            let mut contender = self.store.contender(at, path);
            if let Some(location) = elsewhere
                && let Ok(attrs) = AttrView::new(self.store.path(path).attrs)
            {
                contender.ties.igp_cost = roas_and_costs.cost(location, attrs.next_hop());
            }
            contender
        };
        let mut running = live.map(contender).collect();
        let mut fates = Vec::new();
        best::eliminate(&mut running, |loser, step| fates.push((*loser, Some(step))));
        fates.extend(running.into_iter().map(|winner| (winner, None)));
        let explained = fates.into_iter().rev().map_while(|(contender, lost_at)| {
            let path = &paths[contender.offset];
            Some(Explained {
                source: self.store.source(path.source).clone(),
                path_id: path.path_id,
                attrs: copy(self.store.path(path).attrs)?,
                labels: F::labels(key, path.payload),
                igp_cost: contender.ties.igp_cost,
                lost_at,
            })
        });
        explained.collect()
    }

    /// How many accepted paths it holds. Those of a released shard count until they are swept out.
    pub fn path_count(&self) -> usize {
        self.store.path_count()
    }

    /// How many paths the shards that decide have. Those of an ended session count until they are swept out.
    pub fn deciding_path_count(&self) -> usize {
        let each = each_table!(&self.tables, table => {
            let deciding = table.shards.iter().flatten().filter(|it| it.is_deciding());
            deciding.map(|it| it.tally.paths).sum::<usize>()
        });
        each.iter().sum()
    }

    /// How many unicast routes each shard has that decides.
    fn unicast_routes_by_shard(&self) -> impl Iterator<Item = usize> {
        let both = (self.tables.ipv4.shards.iter()).zip(&self.tables.ipv6.shards);
        both.filter_map(|(ipv4, ipv6)| {
            let ipv4 = ipv4.as_ref().filter(|it| it.is_deciding())?;
            Some(ipv4.route_count() + ipv6.as_ref().map_or(0, |it| it.route_count()))
        })
    }

    /// How many distinct attribute sets its paths have.
    pub fn set_count(&self) -> usize {
        self.store.set_count()
    }
}
