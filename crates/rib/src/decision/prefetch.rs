//! Brings into the cache what the next routes' turns will read.
//!
//! A route's entry leads to its paths, a path to its set, and the set to its bytes. Each of those is a cache
//! miss. So each loop here follows one pointer for many routes, and their misses overlap.

use arrayvec::ArrayVec;
use bgp::Reader;

use super::{
    entry::Entry,
    paths::{SourceId, leaders},
    store::Store,
    table::PathTable,
};
use crate::{family::TableFormat, pool::PoolId, routes::Run, warm::prefetch_slice};

/// So many routes are read ahead together. All that they need fits the first two levels of the cache.
pub(super) const ROUTES_AHEAD: usize = 64;
/// The sets of no more of a route's paths are fetched.
const LEADERS: usize = 8;

type Sets = ArrayVec<PoolId, { ROUTES_AHEAD * LEADERS }>;

/// Neighbouring routes mostly have the same sets.
#[inline]
fn add_set(sets: &mut Sets, set: PoolId, (store, lookback): (&Store, usize)) {
    if !sets[sets.len().saturating_sub(lookback)..].contains(&set) {
        store.sets().prefetch_item(set);
        sets.push(set);
    }
}

/// Fetches what deciding these routes will read. Each comes with its prefetched entry, and its shard's depth.
#[inline]
pub(super) fn for_deciding<'a, F: TableFormat>(
    routes: impl Iterator<Item = (&'a Entry<F>, usize)>,
    store: &Store,
) {
    let (mut entries, mut sets) = (ArrayVec::<_, ROUTES_AHEAD>::new(), Sets::new());
    routes.for_each(|route| entries.push(route));
    (entries.iter()).for_each(|(entry, _)| prefetch_slice(&entry.paths));
    for &(entry, depth) in &entries {
        let first = leaders(&entry.paths[..entry.paths.len().min(LEADERS)], depth);
        (first.iter()).for_each(|path| add_set(&mut sets, path.set, (store, first.len())));
    }
    (sets.iter()).for_each(|&set| store.sets().prefetch_bytes(set));
}

impl<F: TableFormat> PathTable<F> {
    /// Fetches what deciding the first of these routes will read.
    pub(super) fn prefetch_turns<'k>(&self, keys: impl Iterator<Item = &'k F::Key>, store: &Store) {
        let mut ids = ArrayVec::<_, ROUTES_AHEAD>::new();
        let routes = keys.take(ROUTES_AHEAD).filter_map(|key| {
            let held = self.shard(F::shard(key))?;
            ids.extend(held.prefetch_path_ids(key));
            Some((held.prefetch_entry(key)?, held.depth()))
        });
        for_deciding(routes, store);
        ids.iter().for_each(|ids| ids.prefetch());
    }

    /// Fetches what taking in the routes of `run` will read, and then those of its family in the runs that
    /// follow. Returns how many routes it has reached.
    pub(super) fn prefetch_input(
        &self,
        (run, mut following): (Run<'_>, Reader<'_>),
        source: SourceId,
        store: &Store,
    ) -> u8 {
        let (mut entries, mut count) = (ArrayVec::<_, ROUTES_AHEAD>::new(), 0_u8);
        let family = run.family;
        let later = std::iter::from_fn(|| Run::read(&mut following).ok()).take(2 * ROUTES_AHEAD);
        for run in std::iter::once(run).chain(later.filter(|it| it.family == family)) {
            let read = run.for_some::<F>(|route, _| {
                let held = self.shard(F::shard(&route.key));
                if let Some(entry) = held.and_then(|it| it.prefetch_entry(&route.key)) {
                    entries.push((entry, route.path_id));
                }
                count += 1;
                usize::from(count) < ROUTES_AHEAD
            });
            if !matches!(read, Ok(None)) {
                break;
            }
        }
        let mut replaced = Sets::new();
        (entries.iter()).for_each(|(entry, _)| prefetch_slice(&entry.paths));
        for &(entry, path_id) in &entries {
            if let Some(offset) = entry.paths.offset_of((source, path_id)) {
                add_set(&mut replaced, entry.paths[offset].set, (store, 1));
            }
        }
        (replaced.iter()).for_each(|&set| store.sets().prefetch_bytes(set));
        count
    }
}
