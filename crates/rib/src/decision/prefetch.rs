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
use crate::{family::TableFormat, key_map::Probe, pool::PoolId, routes::Run, warm::prefetch_slice};

/// So many routes are read ahead together. All that they need fits the first two levels of the cache.
pub(super) const ROUTES_AHEAD: usize = 64;
/// The sets of no more of a route's paths are fetched.
const LEADERS: usize = 8;

type Sets = ArrayVec<PoolId, { ROUTES_AHEAD * LEADERS }>;

/// Fetches the entries that these lookups will most likely find, and their paths.
#[inline]
fn entries<'a, F: TableFormat, T>(
    probes: &mut [(Probe<'a, F, Entry<F>>, T)],
) -> ArrayVec<(&'a Entry<F>, T), ROUTES_AHEAD>
where
    T: Copy,
{
    let found = (probes.iter_mut()).filter_map(|(probe, with)| Some((probe.fetch()?, *with)));
    let found = ArrayVec::from_iter(found);
    (found.iter()).for_each(|(entry, _): &(&Entry<F>, T)| prefetch_slice(&entry.paths));
    found
}

/// Neighbouring routes mostly have the same sets.
#[inline]
fn add_set(sets: &mut Sets, set: PoolId, (store, lookback): (&Store, usize)) {
    if !sets[sets.len().saturating_sub(lookback)..].contains(&set) {
        store.sets().prefetch_item(set);
        sets.push(set);
    }
}

/// Fetches what deciding these routes will read. Each comes with its lookup, and its shard's depth.
#[inline]
pub(super) fn for_deciding<'a, F: TableFormat>(
    probes: impl Iterator<Item = (Probe<'a, F, Entry<F>>, usize)>,
    store: &Store,
) {
    let mut probes = ArrayVec::<_, ROUTES_AHEAD>::from_iter(probes);
    let mut sets = Sets::new();
    for (entry, depth) in entries(&mut probes) {
        let first = leaders(&entry.paths[..entry.paths.len().min(LEADERS)], depth);
        (first.iter()).for_each(|path| add_set(&mut sets, path.set, (store, first.len())));
    }
    (sets.iter()).for_each(|&set| store.sets().prefetch_bytes(set));
}

impl<F: TableFormat> PathTable<F> {
    /// Fetches what deciding the first of these routes will read.
    pub(super) fn prefetch_turns<'k>(&self, keys: impl Iterator<Item = &'k F::Key>, store: &Store) {
        let mut id_probes = ArrayVec::<_, ROUTES_AHEAD>::new();
        let probes = keys.take(ROUTES_AHEAD).filter_map(|key| {
            let held = self.shard(F::shard(key))?;
            id_probes.extend(held.probe_path_ids(key));
            Some((held.probe(key), held.depth()))
        });
        for_deciding(probes, store);
        let ids = id_probes.iter_mut().filter_map(Probe::fetch);
        (ArrayVec::<_, ROUTES_AHEAD>::from_iter(ids).iter()).for_each(|ids| ids.prefetch());
    }

    /// Fetches what taking in the routes of `run` will read, and then those of its family in the runs that
    /// follow. Returns how many routes it has reached.
    pub(super) fn prefetch_input(
        &self,
        (run, mut following): (Run<'_>, Reader<'_>),
        source: SourceId,
        store: &Store,
    ) -> u8 {
        let (mut probes, mut count) = (ArrayVec::<_, ROUTES_AHEAD>::new(), 0_u8);
        let family = run.family;
        let later = std::iter::from_fn(|| Run::read(&mut following).ok()).take(2 * ROUTES_AHEAD);
        for run in std::iter::once(run).chain(later.filter(|it| it.family == family)) {
            let read = run.for_some::<F>(|route, _| {
                let held = self.shard(F::shard(&route.key));
                probes.extend(held.map(|it| (it.probe(&route.key), route.path_id)));
                count += 1;
                usize::from(count) < ROUTES_AHEAD
            });
            if !matches!(read, Ok(None)) {
                break;
            }
        }
        let mut replaced = Sets::new();
        for (entry, path_id) in entries(&mut probes) {
            if let Some(offset) = entry.paths.offset_of((source, path_id)) {
                add_set(&mut replaced, entry.paths[offset].set, (store, 1));
            }
        }
        (replaced.iter()).for_each(|&set| store.sets().prefetch_bytes(set));
        count
    }
}
