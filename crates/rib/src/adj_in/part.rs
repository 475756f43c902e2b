//! One family's routes in an Adj-RIB-In, by shard.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use bgp::{Payload, Route, WireRoute, WireRoutes};
use ids::{SHARDS, ShardId};

use crate::{family::TableFormat, key_map::KeyMap, pool::PoolId, tables::Fork, warm::warm};

/// A shard searches a route's paths one by one, so a peer with many more could stall any owner.
pub(super) const MOST_PATH_IDS: usize = 1024;

/// So many of an UPDATE's routes are looked up together before the first of them is changed.
const READ_AHEAD: usize = 32;

/// What is held under one key and path id.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Held<P: Payload> {
    pub(super) set: PoolId,
    pub(super) payload: P,
}

/// A part for each shard, or none until the family has had a route.
#[derive(Default)]
pub(super) struct Parts<F: TableFormat>(Vec<Part<F>>);

impl<F: TableFormat> Fork for Parts<F> {
    fn fork(&self) -> Self {
        Parts::default()
    }
}

impl<F: TableFormat> Parts<F> {
    #[inline]
    pub(super) fn get(&self, shard: ShardId) -> Option<&Part<F>> {
        self.0.get(shard.index())
    }

    #[inline]
    pub(super) fn get_mut(&mut self, shard: ShardId) -> Option<&mut Part<F>> {
        self.0.get_mut(shard.index())
    }

    #[inline]
    pub(super) fn get_or_make(&mut self, shard: ShardId) -> &mut Part<F> {
        if self.0.is_empty() {
            self.0.resize_with(SHARDS, Part::default);
        }
        &mut self.0[shard.index()]
    }

    /// Calls `each` for some routes, whose entries are in the cache by then.
    #[inline]
    pub(super) fn visit<'a>(
        &mut self,
        routes: WireRoutes<'a>,
        mut each: impl FnMut(&mut Self, &Route<F>, WireRoute<'a>),
    ) {
        let mut routes = routes.read::<F>();
        let mut run = ArrayVec::<_, READ_AHEAD>::new();
        loop {
            run.extend(routes.by_ref().take(READ_AHEAD));
            if run.len() > 1 {
                let part = |key| self.get(F::shard(key));
                warm(run.iter().filter_map(|(it, _)| {
                    Some(part(&it.key)?.plain.get(&it.key).is_some().into())
                }));
            }
            run.iter()
                .for_each(|(route, wire)| each(self, route, *wire));
            if !run.is_full() {
                return;
            }
            run.clear();
        }
    }

    /// The routes of one shard, each with its attribute set.
    pub(super) fn routes(&self, shard: ShardId) -> impl Iterator<Item = (PoolId, Route<F>)> {
        self.get(shard).into_iter().flat_map(Part::routes)
    }

    /// The routes in its fullest shard.
    pub(super) fn most_in_a_shard(&self) -> usize {
        let each = self.0.iter().map(|it| it.plain.len() + it.numbered.len());
        each.max().unwrap_or(0)
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.iter().map(Part::bytes).sum()
    }
}

/// The routes of one shard. Only sessions with ADD-PATH pay for path ids.
#[derive(Default)]
pub(super) struct Part<F: TableFormat> {
    plain: KeyMap<F, Held<F::Payload>>,
    numbered: BTreeMap<(F::Key, u32), Held<F::Payload>>,
    /// What the keys of the numbered routes take on the heap.
    heap_bytes: usize,
}

impl<F: TableFormat> Part<F> {
    #[inline]
    pub(super) fn insert(&mut self, route: &Route<F>, set: PoolId) -> Option<Held<F::Payload>> {
        let payload = route.payload;
        if route.path_id == 0 {
            return self.plain.insert(&route.key, Held { set, payload });
        }
        let old = (self.numbered).insert((route.key.clone(), route.path_id), Held { set, payload });
        self.heap_bytes += usize::from(old.is_none()) * F::heap_bytes(&route.key);
        old
    }

    #[inline]
    pub(super) fn remove(&mut self, key: &F::Key, path_id: u32) -> Option<Held<F::Payload>> {
        if path_id == 0 {
            return self.plain.remove(key);
        }
        let old = self.numbered.remove(&(key.clone(), path_id));
        old.inspect(|_| self.heap_bytes -= F::heap_bytes(key))
    }

    #[inline]
    pub(super) fn get(&self, key: &F::Key, path_id: u32) -> Option<Held<F::Payload>> {
        match path_id {
            0 => self.plain.get(key).copied(),
            _ => self.numbered.get(&(key.clone(), path_id)).copied(),
        }
    }

    /// The path ids that a key has.
    pub(super) fn path_ids(&self, key: &F::Key) -> impl Iterator<Item = u32> + use<'_, F> {
        let numbered = self
            .numbered
            .range((key.clone(), 1)..=(key.clone(), u32::MAX));
        let plain = self.plain.get(key).map(|_| 0);
        plain.into_iter().chain(numbered.map(|(&(_, id), _)| id))
    }

    /// How many paths a key has that has any, counted up to two more than are allowed.
    #[inline]
    pub(super) fn count_paths(&self, key: &F::Key) -> usize {
        match self.numbered.is_empty() {
            true => 1,
            false => self.path_ids(key).take(MOST_PATH_IDS + 2).count(),
        }
    }

    fn routes(&self) -> impl Iterator<Item = (PoolId, Route<F>)> {
        let plain = self.plain.iter().map(|(key, held)| (key, 0, held));
        let numbered = self
            .numbered
            .iter()
            .map(|((key, id), held)| (key.clone(), *id, held));
        let route = |(key, path_id, &Held { set, payload })| {
            (
                set,
                Route {
                    key,
                    payload,
                    path_id,
                },
            )
        };
        plain.chain(numbered).map(route)
    }

    fn bytes(&self) -> usize {
        // The nodes of a B-tree are at least half full.
        let numbered_bytes = 2 * size_of::<((F::Key, u32), Held<F::Payload>)>();
        size_of::<Self>()
            + self.plain.bytes()
            + self.numbered.len() * numbered_bytes
            + self.heap_bytes
    }
}
