//! A node's shards in several *lanes*, which import and decide side by side.
//!
//! Each lane is a [`Shards`] of its own, with its own sources, attribute sets and queues, just as if it were another
//! node. The lanes share the node's barriers, its pace and its one batch. The caller waits for all of them, and their
//! results are joined in a fixed order, so the outcome is the same on any number of threads.

mod accounts;
mod intake;

use std::{net::IpAddr, ops::Deref, sync::Arc};

use bgp::{Families, Family, Key};
use bytes::Bytes;
use config::{Config, LocationId};

pub use self::intake::RouteBatch;
use super::{Explained, Gathering, Progress, Shards, postponed};
use crate::{
    LocRib, LogIndex, PolicyVersion, RoasAndCosts, RunJobs, SessionId, ShardId, Source,
    limits::BATCH_BYTES, roas_and_costs::Producer,
};

/// Every lane reads all routes of the feed to find its own, so more would gain little.
pub const MOST_LANES: usize = 4;
/// Waking other threads takes as long as deciding so many routes.
const PARALLEL_ROUTES: usize = 256;

/// The paths of the shards that this node owns, or stands by for. [`Shards`] describes the methods.
pub struct Lanes {
    all: Vec<Shards>,
    run: RunJobs,
    /// See [`Lanes::limit_sweeps`].
    sweep_limit: u64,
}

/// A place in the queue of each lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Turn([u64; MOST_LANES]);

/// Defines methods that call the method of the same name: in `each` lane, in the lane `of` their first
/// argument's shard, or in all lanes to find out whether `any` says yes, or for the `sum`.
macro_rules! forward {
    ($how:ident: $(fn $name:ident $arguments:tt $(-> $result:ty)?;)*) => {
        $(forward!(@$how $name $arguments $($result)?);)*
    };
    (@each $name:ident ($($argument:ident: $type:ty),*)) => {
        #[doc = concat!("[`Shards::", stringify!($name), "`] in each lane.")]
        pub fn $name(&mut self, $($argument: $type),*) {
            self.all.iter_mut().for_each(|lane| lane.$name($(Clone::clone(&$argument)),*));
        }
    };
    (@of $name:ident ($shard:ident $(, $argument:ident: $type:ty)*) $result:ty) => {
        #[doc = concat!("[`Shards::", stringify!($name), "`] in the shard's lane.")]
        pub fn $name(&self, $shard: ShardId, $($argument: $type),*) -> $result {
            self.of($shard).$name($shard, $($argument),*)
        }
    };
    (@of_mut $name:ident ($shard:ident $(, $argument:ident: $type:ty)*) $($result:ty)?) => {
        #[doc = concat!("[`Shards::", stringify!($name), "`] in the shard's lane.")]
        pub fn $name(&mut self, $shard: ShardId, $($argument: $type),*) $(-> $result)? {
            self.of_mut($shard).$name($shard, $($argument),*)
        }
    };
    (@any $name:ident ($($argument:ident: $type:ty),*)) => {
        #[doc = concat!("Whether [`Shards::", stringify!($name), "`] holds in some lane.")]
        pub fn $name(&self, $($argument: $type),*) -> bool {
            self.all.iter().any(|lane| lane.$name($($argument),*))
        }
    };
    (@sum $name:ident () $result:ty) => {
        #[doc = concat!("[`Shards::", stringify!($name), "`] of all lanes together.")]
        pub fn $name(&self) -> $result {
            self.all.iter().map(Shards::$name).sum()
        }
    };
}
use forward;

impl Lanes {
    /// So many lanes that hold no shard. `run` takes their larger steps.
    pub fn new(config: Arc<Config>, secret: u64, count: usize, run: RunJobs) -> Lanes {
        assert!((1..=MOST_LANES).contains(&count));
        let all = (0..count).map(|_| Shards::new(Arc::clone(&config), secret));
        Lanes {
            all: all.collect(),
            run,
            sweep_limit: u64::MAX,
        }
    }

    /// The lane that has a shard, if any has.
    pub fn of(&self, shard: ShardId) -> &Shards {
        &self.all[lane_of(shard, self.all.len())]
    }

    fn of_mut(&mut self, shard: ShardId) -> &mut Shards {
        let lane = lane_of(shard, self.all.len());
        &mut self.all[lane]
    }

    /// Calls `job` for each lane, side by side if the work `is_large`.
    fn in_each<T: Send>(
        &mut self,
        is_large: bool,
        job: impl Fn(&mut Shards) -> T + Sync,
    ) -> Vec<T> {
        if !is_large || self.all.len() == 1 {
            return self.all.iter_mut().map(job).collect();
        }
        let (job, mut results) = (&job, Vec::from_iter(self.all.iter().map(|_| None)));
        let lanes = self.all.iter_mut().zip(&mut results);
        let mut jobs =
            Vec::from_iter(lanes.map(|(lane, result)| move || *result = Some(job(lane))));
        (self.run)(&mut Vec::from_iter(jobs.iter_mut().map(|job| job as _)));
        drop(jobs);
        let results = results.into_iter();
        Vec::from_iter(results.map(|result| result.expect("every job has run")))
    }

    /// Calls `step` in every lane, and returns whether any says yes.
    fn in_any(&mut self, step: impl FnMut(&mut Shards) -> bool) -> bool {
        (self.all.iter_mut().map(step)).fold(false, |any, each| any | each)
    }

    forward! { each:
        fn amend_config(config: Arc<Config>);
        fn renew_config(config: Arc<Config>, version: PolicyVersion);
        fn relabel();
        fn load(loc_rib: &LocRib);
        fn add_source(source: Source);
        fn remove_source(session: SessionId);
        fn abandon_prefix(session: SessionId);
        fn sweep_quarantined();
        fn learn_misses(told: &[(u64, config::Misses)]);
        fn follow_roas_and_costs(loc_rib: &LocRib);
        fn set_patience(barriers: u8, stretch: u8);
        fn cool();
        fn begin_barrier();
        fn finish_barrier();
        fn pace_floods(is_flooded: bool, loc_rib: &LocRib);
        fn set_gathering(gathering: Gathering);
        fn follow_rounds(progress: Progress);
    }

    forward! { of:
        fn holds(shard) -> bool;
        fn has_halted(shard) -> bool;
        fn is_deciding(shard) -> bool;
        fn rough_size(shard) -> usize;
    }

    forward! { of_mut:
        fn acquire(shard);
        fn stand_by(shard);
        fn release(shard);
        fn catch_up(shard, index: LogIndex, loc_rib: &LocRib) -> bool;
        fn unshared_bytes(shard) -> usize;
    }

    forward! { any:
        fn has_outdated();
        fn has_unreviewed();
        fn may_confirm();
        fn is_freeing();
        fn has_work();
        fn wants_hold();
        fn wants_barrier();
        fn is_sweeping();
        fn is_in_mid_prefix();
        fn awaits_roas();
        fn awaits_costs();
        fn lacks_costs_of(producer: Producer);
    }

    forward! { sum:
        fn held() -> usize;
        fn backlog() -> usize;
        fn turns() -> u64;
        fn swept() -> u64;
        fn postponed() -> usize;
    }

    /// [`Shards::activate`] in the shard's lane. Reviews give way in all lanes, as the caller waits for each.
    pub fn activate(&mut self, shard: ShardId, loc_rib: &LocRib) {
        self.of_mut(shard).activate(shard, loc_rib);
        let has_activated = self.of(shard).has_activated;
        (self.all.iter_mut()).for_each(|lane| lane.has_activated |= has_activated);
    }

    /// [`Shards::switch_one`] in the first lane that needs it.
    pub fn switch_one(&mut self) -> bool {
        self.all.iter_mut().any(Shards::switch_one)
    }

    /// [`Shards::load_all`] in each lane.
    pub fn load_all(&mut self, loc_rib: &LocRib) -> bool {
        !self.in_any(|lane| !lane.load_all(loc_rib))
    }

    /// [`Shards::remove_source_in_change`] in each lane.
    pub fn remove_source_in_change(
        &mut self,
        session: SessionId,
        is_whole: bool,
        is_ended_by_it: impl Fn(IpAddr) -> bool,
    ) {
        for lane in &mut self.all {
            lane.remove_source_in_change(session, is_whole, &is_ended_by_it);
        }
    }

    /// [`Shards::most_outdated`] of all lanes.
    pub fn most_outdated(&self) -> Option<ShardId> {
        let each = self.all.iter().filter_map(Shards::most_outdated);
        each.min_by_key(|&shard| self.of(shard).renewal_order(shard))
    }

    /// Whether [`Shards::goes_by`] holds in all lanes.
    pub fn goes_by(&self, roas_and_costs: &RoasAndCosts) -> bool {
        self.all.iter().all(|lane| lane.goes_by(roas_and_costs))
    }

    /// [`Shards::take_new_misses`] of all lanes, which then all know them.
    pub fn take_new_misses(&mut self) -> Vec<(u64, config::Misses)> {
        let new = Vec::from_iter(self.all.iter_mut().flat_map(Shards::take_new_misses));
        self.learn_misses(&new);
        new
    }

    /// [`Shards::misses`], as of the last [`Lanes::take_new_misses`].
    pub fn misses(&self) -> Vec<(u64, config::Misses)> {
        self.all[0].misses()
    }

    /// [`Shards::suspects`] of each lane.
    pub fn suspects(&mut self) -> impl Iterator<Item = &mut guard::Suspects> {
        self.all.iter_mut().map(Shards::suspects)
    }

    /// [`Shards::renumber`] in the route's lane.
    pub fn renumber(&mut self, key: &Key, moves: &[(LocationId, [u8; 2])]) {
        self.of_mut(crate::shard_of(key.clone()))
            .renumber(key, moves);
    }

    /// [`Shards::explain`] in the route's lane.
    pub fn explain(&self, key: impl Into<Key>, location: LocationId) -> Vec<Explained> {
        let key = key.into();
        self.of(crate::shard_of(key.clone())).explain(key, location)
    }

    /// [`Shards::is_compared`] in the shard's lane.
    pub fn is_compared(&self, family: Family, shard: ShardId) -> bool {
        self.of(shard).is_compared(family, shard)
    }

    /// The turn behind all changed routes that wait now, of one family or of all.
    pub fn last_turn(&self, family: Option<Family>) -> Turn {
        let mut turn = Turn::default();
        for (last, lane) in turn.0.iter_mut().zip(&self.all) {
            *last = turns(lane, family).end;
        }
        turn
    }

    /// Whether the routes before that have been decided.
    pub fn has_had(&self, turn: Turn, family: Option<Family>) -> bool {
        (self.all.iter().zip(turn.0)).all(|(lane, last)| turns(lane, family).start >= last)
    }

    /// [`Shards::begin_barrier_report`] in each lane.
    pub fn begin_barrier_report(&mut self, loc_rib: &LocRib) -> bool {
        self.in_any(|lane| lane.begin_barrier_report(loc_rib))
    }

    /// [`Shards::take_rested_changes`] of all lanes together.
    pub fn take_rested_changes(&mut self) -> u64 {
        self.all.iter_mut().map(Shards::take_rested_changes).sum()
    }

    /// [`Shards::flappers`] of all lanes.
    pub fn flappers(&self) -> impl Iterator<Item = IpAddr> {
        self.all.iter().flat_map(Shards::flappers)
    }

    /// [`Shards::take_flooded`] in each lane.
    pub fn take_flooded(&mut self) -> bool {
        self.in_any(Shards::take_flooded)
    }

    /// The longest [`Shards::round_age`].
    pub fn round_age(&self) -> Option<u32> {
        self.all.iter().filter_map(Shards::round_age).max()
    }

    /// Has sweeps pause when [`Lanes::swept`] reaches `limit`. The lanes that have a sweep share what is left of that.
    pub fn limit_sweeps(&mut self, limit: u64) {
        self.sweep_limit = limit;
        let sweeping = self.all.iter().filter(|lane| lane.is_sweeping()).count();
        let share = (limit.saturating_sub(self.swept())).div_ceil(sweeping.max(1) as u64);
        (self.all.iter_mut()).for_each(|lane| lane.limit_sweeps(Some(lane.swept() + share)));
    }

    /// Lets the rounds of all lanes go on abreast, as far as sweeps may. Returns what the other nodes should be told.
    pub fn advance_rounds(&mut self) -> Option<Progress> {
        let room = self.sweep_limit.saturating_sub(self.swept()) as usize;
        postponed::advance_rounds(&mut self.all, room)
    }

    /// [`Shards::decide_for`] with `max_routes` for each lane.
    pub fn decide_for<L: Deref<Target = LocRib>>(
        &mut self,
        max_routes: usize,
        loc_rib: impl FnOnce() -> L,
    ) -> Option<Bytes> {
        // What a lane states of the families that it has not opened must mean the same in the joint batch.
        let opened = self.all.iter().flat_map(|lane| lane.tables.opened().iter());
        let opened = Families::from_iter(opened);
        (self.all.iter_mut()).for_each(|lane| lane.tables.open(opened));
        let sweeping = self
            .all
            .iter()
            .filter(|lane| lane.is_sweeping() && lane.has_work());
        let is_large = self.backlog() >= PARALLEL_ROUTES || sweeping.count() > 1;
        let max_bytes = BATCH_BYTES / self.all.len();
        let filled = self.in_each(is_large, |lane| lane.fill_batch(max_routes, max_bytes));
        let mut filled =
            (self.all.iter_mut().zip(filled)).filter_map(|(lane, has)| has.then_some(lane));
        let first = filled.next()?;
        filled.for_each(|lane| first.batch.append(&mut lane.batch));
        Some(first.take_batch(loc_rib()))
    }
}

fn lane_of(shard: ShardId, lanes: usize) -> usize {
    shard.index() % lanes
}

fn turns(lane: &Shards, family: Option<Family>) -> std::ops::Range<u64> {
    let of_all = || lane.turns()..lane.turns() + lane.backlog() as u64;
    family.map_or_else(of_all, |family| lane.turns_in(family))
}
