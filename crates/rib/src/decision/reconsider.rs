//! Bringing shards up to new [ROAs and costs](crate::roas_and_costs), without reading them again.
//!
//! A path whose import policy asks for its validity keeps its attributes as they were received, and is
//! imported again from those. A path that is refused for now is *dormant*:
//! its shard keeps it apart from those that are weighed.
//!
//! All paths of a route go from one version of the ROAs and costs to the next in one step, and its input is
//! imported by the old version until then. A mixture could leave a route without any path although each
//! version gives it one (I8). That step counts as input, and is paced like any sweep.

use std::sync::Arc;

use config::Destination;
use hashbrown::HashMap;
use ids::LogIndex;

use super::{
    Shards,
    dirty_queue::DirtyQueue,
    intake::judge,
    paths::{Candidate, PathName, Paths, Tally},
    shard::Shard,
    store::{Set, Store},
};
use crate::{
    LocRib, PolicyVersion, RoasAndCosts, SessionId, ShardId,
    family::TableFormat,
    import::{Buffers, Import},
    key_map::KeyMap,
    limits::{MANY_RECONSIDERED, RECONSIDERED_BYTES},
    pool::PoolId,
    roas_and_costs::{Producer, RoaState},
    secret::SecretHash,
    tables::each_table,
};

/// Each version that some route still goes by may keep a whole table of ROAs in memory.
const MOST_VERSIONS: usize = 3;
/// Looking at a key, at a path, and making a set, each as so many bytes that import reads.
const KEY_BYTES: usize = 4;
const PATH_BYTES: usize = 32;
const SET_BYTES: usize = 128;
/// The sets that are kept for other routes with the same attributes.
const REMEMBERED_SETS: usize = 64;

/// Standbys in which new ROAs and costs touch [`MANY_RECONSIDERED`] may be far ahead of the shards' owners, whom the pace
/// holds back, for so many calls of [`Shards::cool`]. No sweep lasts longer.
const LEAD_TICKS: u32 = 200;

/// The ROAs and costs that a shard's routes go by, and its dormant paths.
#[derive(Clone, Default)]
pub(super) struct Basis<F: TableFormat> {
    roas_and_costs: Arc<RoasAndCosts>,
    transition: Option<Transition<F>>,
    dormant: KeyMap<F, Paths<F::Payload>>,
    dormant_tally: Tally,
}

#[derive(Clone)]
struct Transition<F: TableFormat> {
    former: Arc<RoasAndCosts>,
    has_new_costs: bool,
    /// The routes that still go by the former, in falling order.
    left: Vec<F::Key>,
}

impl<F: TableFormat> Basis<F> {
    pub(super) fn new(roas_and_costs: &Arc<RoasAndCosts>) -> Self {
        Basis {
            roas_and_costs: Arc::clone(roas_and_costs),
            ..Basis::default()
        }
    }

    #[inline]
    pub(super) fn roas_and_costs_of(&self, key: &F::Key) -> &Arc<RoasAndCosts> {
        match &self.transition {
            Some(it) if it.left.binary_search_by(|other| key.cmp(other)).is_ok() => &it.former,
            _ => &self.roas_and_costs,
        }
    }

    /// That of the oldest ROAs and costs that some route goes by.
    fn version(&self) -> LogIndex {
        (self.transition.as_ref()).map_or(self.roas_and_costs.version(), |it| it.former.version())
    }

    pub(super) fn add_dormant(
        &mut self,
        key: &F::Key,
        path: Candidate<F::Payload>,
        store: &mut Store,
    ) {
        let paths = (self.dormant).get_or_insert_with(key, Paths::default);
        paths.insert(path, &mut self.dormant_tally);
        store.note_added(paths);
    }

    #[inline]
    pub(super) fn drop_dormant(&mut self, key: &F::Key, name: PathName, store: &mut Store) {
        if self.dormant.len() > 0
            && let Some(paths) = self.dormant.get_mut(key)
        {
            store.searched += paths.effort_of_change();
            if let Some(at) = paths.offset_of(name) {
                store.drop_path(paths.remove(at, &mut self.dormant_tally));
            }
            if paths.is_empty() {
                self.dormant.remove(key);
            }
        }
    }

    pub(super) fn dormant_keys(&self) -> impl Iterator<Item = F::Key> {
        self.dormant.iter().map(|(key, _)| key)
    }

    /// Drops a route's dormant paths that have died. Returns how many it has looked at.
    #[inline]
    pub(super) fn drop_dead(
        &mut self,
        key: &F::Key,
        version: PolicyVersion,
        store: &mut Store,
    ) -> usize {
        let Some(paths) = self.dormant.get_mut(key) else {
            return 0;
        };
        let count = paths.len();
        store.drop_ended((paths, &mut self.dormant_tally), version);
        if paths.is_empty() {
            self.dormant.remove(key);
        }
        count
    }

    pub(super) fn trim(&mut self) -> usize {
        self.dormant.trim() + self.dormant_tally.heap_bytes
    }

    pub(super) fn into_dormant(self) -> impl Iterator<Item = Paths<F::Payload>> {
        self.dormant.into_values()
    }
}

/// The ROAs and costs that all shards are on their way to.
#[derive(Default)]
pub(super) struct Reconsidering {
    pub(super) newest: Arc<RoasAndCosts>,
    /// The newest, unless too many versions are in use.
    target: Arc<RoasAndCosts>,
    /// The shards that may not have reached that, the next one first.
    behind: Vec<ShardId>,
    /// How many routes of standbys have lately changed, and for how long that is remembered.
    lead: (usize, u32),
    /// What has become of a set, by its session, the versions of the policy and the ROAs and costs, and the class.
    /// A set belongs to one family, as its [`Age`](super::store::Age) is part of its identity.
    made: HashMap<(PoolId, SessionId, PolicyVersion, LogIndex, u64), Set, SecretHash>,
}

impl Shards {
    /// Takes note of the ROAs and costs in the log.
    pub fn follow_roas_and_costs(&mut self, loc_rib: &LocRib) {
        let roas_and_costs = loc_rib.roas_and_costs();
        if roas_and_costs.version() > self.reconsidering.newest.version() && loc_rib.is_ready() {
            self.reconsidering.newest = Arc::clone(roas_and_costs);
            self.retarget();
        }
    }

    /// Whether some route has yet to be held against the newest ROAs and costs.
    pub fn is_reconsidering(&self) -> bool {
        !self.reconsidering.behind.is_empty()
    }

    /// Whether every route has been held against these ROAs and costs, or later ones.
    pub fn goes_by(&self, roas_and_costs: &RoasAndCosts) -> bool {
        !self.is_reconsidering() && self.reconsidering.newest.version() >= roas_and_costs.version()
    }

    /// Whether routes are held back until the first ROAs have come.
    pub fn awaits_roas(&self) -> bool {
        self.rules.newest.config.rpki.is_some()
            && self.reconsidering.newest.roa_state() == RoaState::Awaited
    }

    /// Whether IGP costs are to be learned, and have yet to be from this producer's whole table.
    pub fn lacks_costs_of(&self, producer: Producer) -> bool {
        let summary = self.reconsidering.newest.cost_summary();
        let config = &self.rules.newest.config;
        config.learns_igp()
            && config.kernel_table().is_none()
            && !summary.is_some_and(|it| it.weighed.contains(&producer))
    }

    /// Whether a shard that is acquired now would lack the costs of some location, which are on their way.
    pub fn awaits_costs(&self) -> bool {
        (self.reconsidering.newest).awaits_costs_for(&self.rules.newest.config)
    }

    fn retarget(&mut self) {
        let it = &mut self.reconsidering;
        if it.target.version() == it.newest.version() {
            return;
        }
        let mut versions = std::collections::BTreeSet::from([it.newest.version()]);
        each_table!(&self.tables, table => for held in table.shards.iter().flatten() {
            versions.extend([held.basis.version(), held.basis.roas_and_costs.version()]);
        });
        if versions.len() <= MOST_VERSIONS || it.behind.is_empty() {
            it.target = Arc::clone(&it.newest);
            let held = ShardId::all().filter(|&shard| self.tables.ipv4.shard(shard).is_some());
            let others = Vec::from_iter(held.filter(|shard| !it.behind.contains(shard)));
            it.behind.extend(others);
        }
    }

    /// Shards that decide come first, as far as their pace allows. No client waits for a standby's changes.
    pub(super) fn next_to_reconsider(&self) -> Option<ShardId> {
        let first = |is_deciding: bool| {
            let mut behind = self.reconsidering.behind.iter().copied();
            behind.find(|&it| self.is_deciding(it) == is_deciding)
        };
        let has_room = self.store.sweeps.paced_room() > 0;
        first(true).filter(|_| has_room).or_else(|| first(false))
    }

    /// Does one slice.
    pub(super) fn reconsider(&mut self) {
        let mut budget_bytes = RECONSIDERED_BYTES;
        while budget_bytes > 0
            && let Some(shard) = self.next_to_reconsider()
        {
            let target = Arc::clone(&self.reconsidering.target);
            if self.advance(shard, &target, &mut budget_bytes) {
                self.reconsidering.behind.retain(|&it| it != shard);
                self.retarget();
            }
        }
    }

    /// Does one slice for a shard that is about to be activated. Returns whether it has all ROAs and costs of
    /// the log up to `index`. With fewer, it could undo what its last owner decided.
    pub fn catch_up(&mut self, shard: ShardId, index: LogIndex, loc_rib: &LocRib) -> bool {
        self.follow_roas_and_costs(loc_rib);
        let newest = Arc::clone(&self.reconsidering.newest);
        let has_them = each_table!(&self.tables, table => {
            table.shard(shard).is_none_or(|it| it.basis.version() >= index)
        });
        !has_them.contains(&false) || self.advance(shard, &newest, &mut { RECONSIDERED_BYTES })
    }

    /// Returns whether the shard has reached `target`.
    fn advance(
        &mut self,
        shard: ShardId,
        target: &Arc<RoasAndCosts>,
        budget_bytes: &mut usize,
    ) -> bool {
        let each = each_table!(&mut self.tables, table => table.shards[shard.index()].as_mut().is_none_or(|held| {
            let mut slice = Slice {
                config: &self.rules.get(held.version()).config,
                held,
                dirty_queue: &mut table.dirty_queue,
                store: &mut self.store,
                buffers: &mut self.buffers,
                shared: &mut self.reconsidering,
                budget_bytes,
            };
            slice.advance(target)
        }));
        let has_arrived = !each.contains(&false);
        if has_arrived {
            self.reconsidering.forget_sets(&mut self.store);
        }
        has_arrived
    }
}

impl Reconsidering {
    /// Whether most of what a takeover finds to differ may come of new ROAs and costs, and so must be paced.
    pub(super) fn may_be_ahead(&self) -> bool {
        self.lead.0 >= MANY_RECONSIDERED
    }

    pub(super) fn cool(&mut self) {
        self.lead = (self.lead.1.checked_sub(1)).map_or((0, 0), |left| (self.lead.0, left));
    }

    fn forget_sets(&mut self, store: &mut Store) {
        (self.made.drain()).for_each(|(_, set)| store.release_set(set));
    }
}

/// Some work on one family of one shard.
struct Slice<'a, F: TableFormat> {
    config: &'a config::Config,
    held: &'a mut Shard<F>,
    dirty_queue: &'a mut DirtyQueue<F>,
    store: &'a mut Store,
    buffers: &'a mut Buffers,
    shared: &'a mut Reconsidering,
    budget_bytes: &'a mut usize,
}

impl<F: TableFormat> Slice<'_, F> {
    fn spend(&mut self, bytes: usize) {
        *self.budget_bytes = self.budget_bytes.saturating_sub(bytes);
    }

    fn advance(&mut self, target: &Arc<RoasAndCosts>) -> bool {
        while self.held.basis.version() < target.version() {
            if *self.budget_bytes == 0 {
                return false;
            }
            let begun = self.held.basis.transition.take();
            let mut transition = begun.unwrap_or_else(|| self.begin(target));
            let roas_and_costs = Arc::clone(&self.held.basis.roas_and_costs);
            while let Some(key) = transition.left.last() {
                let must_pause = self.held.is_deciding() && self.store.sweeps.paced_room() == 0;
                if must_pause
                    || *self.budget_bytes == 0
                    || !self.route(key, &transition, &roas_and_costs)
                {
                    self.held.basis.transition = Some(transition);
                    return false;
                }
                transition.left.pop();
            }
        }
        true
    }

    /// Lists the routes that `target` may touch. All others go by it at once.
    fn begin(&mut self, target: &Arc<RoasAndCosts>) -> Transition<F> {
        let former = std::mem::replace(&mut self.held.basis.roas_and_costs, Arc::clone(target));
        let has_routes = self.held.keys().next().is_some();
        let has_new_costs = has_routes && target.may_differ_in_costs(&former);
        let (mut left, mut count) = (Vec::new(), 0);
        if has_new_costs || has_routes && target.may_differ_in_roas(&former) {
            left.extend(self.held.keys().filter(|key| {
                count += 1;
                let prefix = Destination::of::<F>(key).unicast_prefix();
                has_new_costs || prefix.is_some_and(|it| target.may_differ_for(&former, it))
            }));
            // Neighbours often share their attributes, and then an UPDATE.
            left.sort_unstable_by(|a, b| b.cmp(a));
            left.dedup();
        }
        self.spend(KEY_BYTES * (count + left.len()));
        Transition {
            former,
            has_new_costs,
            left,
        }
    }

    /// Takes all paths of a route to `roas_and_costs`, or returns false and takes none. What import has made
    /// of them by then is kept for the next slice.
    fn route(&mut self, key: &F::Key, from: &Transition<F>, roas_and_costs: &RoasAndCosts) -> bool {
        let (to, former) = (Destination::of::<F>(key), &*from.former);
        let has_new_roas =
            (to.unicast_prefix()).is_some_and(|it| roas_and_costs.may_differ_for(former, it));
        let weighed = self.held.paths(key);
        let dormant = self
            .held
            .basis
            .dormant
            .get(key)
            .map_or(&[][..], |paths| paths);
        let count = weighed.len() + dormant.len();
        let mut touched = Vec::new();
        for path in weighed.iter().chain(dormant) {
            let has_moved = from.has_new_costs && {
                let next_hop = self.store.next_hop(path);
                former.reach(next_hop) != roas_and_costs.reach(next_hop)
            };
            let differs = |(_, attrs)| {
                let validity = |roas_and_costs: &RoasAndCosts| {
                    roas_and_costs.validity(to, attrs, self.config.router.asn)
                };
                roas_and_costs.differs_in_waiting(former)
                    || validity(roas_and_costs) != validity(former)
            };
            if (has_moved || has_new_roas && self.store.received(path).is_some_and(differs))
                && !self.store.is_over(path, self.held.version())
            {
                touched.push((*path, has_moved));
            }
        }
        let sets = touched
            .iter()
            .map_while(|it| self.new_set(key, &it.0, roas_and_costs));
        let sets = Vec::from_iter(sets);
        self.spend(PATH_BYTES * (1 + count));
        let (is_complete, mut may_change) = (sets.len() == touched.len(), false);
        for ((path, has_moved), set) in touched.into_iter().zip(sets) {
            may_change |= is_complete && self.replace(key, path, &set, has_moved);
            self.store.release_set(set);
        }
        self.store.sweeps.changed += u64::from(may_change && self.held.is_undecided(key));
        if may_change && !self.held.is_deciding() {
            let (count, ticks) = &mut self.shared.lead;
            // A trickle must not add up, so the time begins again only with many more.
            if count.is_multiple_of(MANY_RECONSIDERED) {
                *ticks = LEAD_TICKS;
            }
            *count += 1;
        }
        is_complete
    }

    /// None if that takes another slice.
    fn new_set(
        &mut self,
        key: &F::Key,
        path: &Candidate<F::Payload>,
        roas_and_costs: &RoasAndCosts,
    ) -> Option<Set> {
        let source = self.store.source(path.source).clone();
        let (Some((id, received)), Some(import)) =
            (self.store.received(path), Import::of(&source, self.config))
        else {
            self.spend(SET_BYTES);
            return Some(
                self.store
                    .reprice(path, self.config, roas_and_costs, self.buffers),
            );
        };
        let to = import.validated(Destination::of::<F>(key), received, roas_and_costs);
        let class = import.policy.class(to);
        let name = (
            id,
            source.session,
            self.held.version(),
            roas_and_costs.version(),
            class,
        );
        if let Some(set) = self.shared.made.get(&name) {
            return Some(self.store.share_set(set));
        }
        if *self.budget_bytes == 0
            || guard::has_hung()
            || !import.match_ahead(received, self.buffers)
        {
            *self.budget_bytes = 0;
            return None;
        }
        let (received, age) = (received.to_vec(), self.store.age(path));
        let attrs = &mut Some(&received[..]);
        let set = judge(
            (key, to, age),
            attrs,
            (&import, roas_and_costs),
            self.buffers,
            self.store,
        );
        let written_bytes = self.buffers.take_written_bytes();
        self.spend(SET_BYTES + import.policy.cost_of_run(received.len()) + written_bytes);
        // The policy may have ceased to validate for a session that is about to end.
        let set = set.unwrap_or_else(|| self.store.set_of(path));
        self.shared.made.insert(name, self.store.share_set(&set));
        Some(set)
    }

    /// Gives a path its new set. Returns whether that may change a decision.
    fn replace(
        &mut self,
        key: &F::Key,
        old: Candidate<F::Payload>,
        set: &Set,
        has_moved: bool,
    ) -> bool {
        if self.shared.made.len() > REMEMBERED_SETS {
            self.shared.forget_sets(self.store);
        }
        let route = bgp::Route::<F> {
            key: key.clone(),
            path_id: old.path_id,
            payload: old.payload,
        };
        // What is weighed of it is the same, and it leads back to the same received attributes.
        if !has_moved && self.store.has_set(&old, set) {
            return false;
        }
        let path = self.store.new_path(old.source, &route, set, F::shard(key));
        self.held.other_cause = Some(crate::route_history::Causes::ROA_OR_COST);
        (self.held).put(&route, (path, set.is_dormant), self.store, self.dirty_queue);
        self.held.other_cause = None;
        self.store.searched = 0;
        true
    }
}
