//! What the families of one Adj-RIB-In share: the attribute sets, and the sums that limits apply to.

use std::hash::BuildHasher;

use bgp::{ByFamily, Family, Payload, Route};
use ids::{SHARDS, ShardId};

use super::{
    Stamp,
    census::Census,
    part::{MOST_PATH_IDS, Parts},
};
use crate::RefreshEpoch;
use crate::{
    family::TableFormat,
    pool::{Pool, PoolId},
    secret::SecretHash,
};

/// For each family, the epoch below which routes are stale.
pub type StaleBelow = ByFamily<RefreshEpoch>;

pub(super) struct Totals {
    /// A route's epoch is kept with its attribute set, and so costs the route nothing.
    pub(super) sets: Pool<RefreshEpoch>,
    pub(super) len: usize,
    pub(super) census: Census,
    /// How many routes have ever come or gone.
    pub(super) turnover: usize,
    /// For each shard, the most that it can take to send its routes to another node.
    pub(super) shard_bytes: [usize; SHARDS],
    /// The highest that any of those has ever been.
    pub(super) peak_shard_bytes: usize,
    /// How many keys have too many path ids.
    pub(super) crowded_keys: usize,
    /// The most that any key has ever had.
    pub(super) peak_paths: usize,
}

/// The routes that get one attribute set. They are counted together at the end, as the census would wait for
/// each route's entry to reach the cache.
pub(super) struct Run {
    set: PoolId,
    attrs_len: usize,
    routes: u32,
}

impl AsRef<Pool<RefreshEpoch>> for Totals {
    fn as_ref(&self) -> &Pool<RefreshEpoch> {
        &self.sets
    }
}

/// The most that one route takes on its way to another node.
#[inline]
fn route_bytes<F: TableFormat>(key: &F::Key, attrs: &[u8]) -> usize {
    (size_of::<F::Key>() + size_of::<F::Payload>()).max(32) + F::heap_bytes(key) + attrs.len()
}

impl Totals {
    pub(super) fn new() -> Totals {
        Totals {
            sets: Pool::default(),
            len: 0,
            census: Census::default(),
            turnover: 0,
            shard_bytes: [0; SHARDS],
            peak_shard_bytes: 0,
            crowded_keys: 0,
            peak_paths: 0,
        }
    }

    /// Finds or adds an attribute set. [`Totals::end_run`] must follow.
    #[inline]
    pub(super) fn begin_run(&mut self, attrs: &[u8], epoch: RefreshEpoch) -> Run {
        let set = (self.sets).intern(SecretHash.hash_one(attrs), attrs, epoch, epoch);
        self.census.meet(set, attrs);
        Run {
            set,
            attrs_len: attrs.len(),
            routes: 0,
        }
    }

    /// Counts the routes of a run, which are all of one family.
    #[inline]
    pub(super) fn end_run(&mut self, Run { set, routes, .. }: Run, family: Family) {
        if routes > 0 {
            (self.census).add(family, set, *self.sets.extra(set), routes as usize);
            self.sets.share_among(set, routes);
        }
        self.sets.inherit(set, None);
        self.sets.release(set);
    }

    /// Gives a route the attribute set of a run. Returns its shard if that, or its payload, is a change.
    #[inline]
    pub(super) fn insert<F: TableFormat>(
        &mut self,
        parts: &mut Parts<F>,
        route: &Route<F>,
        (run, stamp): (&mut Run, Stamp),
    ) -> Option<ShardId> {
        let (shard, set) = (F::shard(&route.key), run.set);
        let (part, shard_bytes) = (
            parts.get_or_make(shard),
            &mut self.shard_bytes[shard.index()],
        );
        match part.insert(route, set, stamp) {
            Some(old) if old.set == set => return (old.payload != route.payload).then_some(shard),
            Some(old) => {
                *shard_bytes -= route_bytes::<F>(&route.key, self.sets.bytes(old.set));
                self.census
                    .remove(F::family(&route.key), old.set, *self.sets.extra(old.set));
                self.sets.release(old.set);
            }
            None => {
                (self.len, self.turnover) = (self.len + 1, self.turnover + 1);
                let paths = part.count_paths(&route.key);
                self.peak_paths = self.peak_paths.max(paths);
                self.crowded_keys += usize::from(paths == MOST_PATH_IDS + 1);
            }
        }
        *shard_bytes += route_bytes::<F>(&route.key, &[]) + run.attrs_len;
        self.peak_shard_bytes = self.peak_shard_bytes.max(*shard_bytes);
        run.routes += 1;
        Some(shard)
    }

    /// Removes the route that a withdrawal names. Returns its shard if it was there.
    #[inline]
    pub(super) fn remove<F: TableFormat>(
        &mut self,
        parts: &mut Parts<F>,
        route: &Route<F>,
    ) -> Option<ShardId> {
        let shard = F::shard(&route.key);
        let part = parts.get_mut(shard)?;
        if route.payload != F::Payload::WITHDRAWN {
            let held = part.get(&route.key, route.path_id)?.payload;
            held.is_withdrawn_by(route.payload).then_some(())?;
        }
        let was_crowded =
            self.crowded_keys > 0 && part.count_paths(&route.key) == MOST_PATH_IDS + 1;
        let old = part.remove(&route.key, route.path_id)?;
        self.crowded_keys -= usize::from(was_crowded);
        self.shard_bytes[shard.index()] -= route_bytes::<F>(&route.key, self.sets.bytes(old.set));
        self.census
            .remove(F::family(&route.key), old.set, *self.sets.extra(old.set));
        self.sets.release(old.set);
        (self.len, self.turnover) = (self.len - 1, self.turnover + 1);
        Some(shard)
    }

    /// Removes all of a family's routes in one shard.
    pub(super) fn clear<F: TableFormat>(&mut self, parts: &mut Parts<F>, shard: ShardId) {
        for (set, route) in parts.routes(shard) {
            self.shard_bytes[shard.index()] -= route_bytes::<F>(&route.key, self.sets.bytes(set));
            self.census
                .remove(F::family(&route.key), set, *self.sets.extra(set));
            self.sets.release(set);
            (self.len, self.turnover) = (self.len - 1, self.turnover + 1);
        }
        parts.get_mut(shard).map(std::mem::take);
    }

    /// A route as it is held, with its attribute set.
    #[inline]
    pub(super) fn find<F: TableFormat>(
        parts: &Parts<F>,
        name: Route<F>,
    ) -> Option<(PoolId, Route<F>)> {
        let held = parts
            .get(F::shard(&name.key))?
            .get(&name.key, name.path_id)?;
        let payload = held.payload;
        Some((held.set, Route { payload, ..name }))
    }

    #[inline]
    pub(super) fn is_stale(&self, set: PoolId, family: Family, below: &StaleBelow) -> bool {
        *self.sets.extra(set) < below[family]
    }
}
