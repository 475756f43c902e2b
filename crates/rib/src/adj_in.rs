//! One session's routes as it announced them, before policy: its Adj-RIB-In.
//!
//! The session's owner and its standbys each keep one. It is what a shard's new owner reads again,
//! so it is partitioned by shard, and handing over one shard does not visit the others.

use std::collections::BTreeMap;

use bgp::Nlri;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Malformed, PrefixMap, RouteWriter, SHARDS, ShardId,
    pool::{Pool, PoolId},
    read_routes, shard_of,
};

/// One session's routes. Most clients announce nothing, and theirs is one null pointer.
#[derive(Default)]
pub struct AdjIn(Option<Box<Routes>>);

struct Routes {
    parts: Vec<Part>,
    sets: Pool<()>,
    len: usize,
}

/// The routes of one shard. Only sessions with ADD-PATH pay for path ids.
#[derive(Default)]
struct Part {
    plain: PrefixMap<PoolId>,
    numbered: BTreeMap<Nlri, PoolId>,
}

impl Part {
    #[inline]
    fn insert(&mut self, nlri: Nlri, set: PoolId) -> Option<PoolId> {
        match nlri.path_id {
            0 => self.plain.insert(nlri.prefix, set),
            _ => self.numbered.insert(nlri, set),
        }
    }

    #[inline]
    fn remove(&mut self, nlri: Nlri) -> Option<PoolId> {
        match nlri.path_id {
            0 => self.plain.remove(nlri.prefix),
            _ => self.numbered.remove(&nlri),
        }
    }

    #[inline]
    fn get(&self, nlri: Nlri) -> Option<&PoolId> {
        match nlri.path_id {
            0 => self.plain.get(nlri.prefix),
            _ => self.numbered.get(&nlri),
        }
    }

    fn iter(&self) -> impl Iterator<Item = (PoolId, Nlri)> {
        let plain = self.plain.iter().map(|(prefix, &set)| (set, prefix.into()));
        plain.chain(self.numbered.iter().map(|(&nlri, &set)| (set, nlri)))
    }
}

impl Routes {
    fn new() -> Box<Routes> {
        let parts = (0..SHARDS).map(|_| Part::default()).collect();
        Box::new(Routes {
            parts,
            sets: Pool::default(),
            len: 0,
        })
    }
}

impl AdjIn {
    /// Gives `nlri` a canonical attribute set, and calls `changed` with each that did not have it.
    pub fn announce(
        &mut self,
        attrs: &[u8],
        nlri: &[Nlri],
        mut changed: impl FnMut(ShardId, Nlri),
    ) {
        let routes = self.0.get_or_insert_with(Routes::new);
        let set = routes.sets.intern(xxh3_64(attrs), attrs, ());
        for &nlri in nlri {
            let shard = shard_of(nlri.prefix);
            match routes.parts[shard.place()].insert(nlri, set) {
                Some(old) if old == set => continue,
                Some(old) => routes.sets.release(old),
                None => routes.len += 1,
            }
            routes.sets.share(set);
            changed(shard, nlri);
        }
        routes.sets.release(set);
    }

    /// Removes a route, and says whether it was there.
    pub fn withdraw(&mut self, nlri: Nlri) -> bool {
        let Some(routes) = &mut self.0 else {
            return false;
        };
        let Some(set) = routes.parts[shard_of(nlri.prefix).place()].remove(nlri) else {
            return false;
        };
        routes.sets.release(set);
        routes.len -= 1;
        true
    }

    /// A route's attribute set.
    pub fn get(&self, nlri: Nlri) -> Option<&[u8]> {
        let routes = self.0.as_ref()?;
        let set = routes.parts[shard_of(nlri.prefix).place()].get(nlri)?;
        Some(routes.sets.bytes(*set))
    }

    /// How many routes it holds.
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |routes| routes.len)
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// How many distinct attribute sets it holds.
    pub fn set_count(&self) -> usize {
        self.0.as_ref().map_or(0, |routes| routes.sets.len())
    }

    /// Writes the routes of one shard, in one run for each attribute set.
    pub fn write_shard(&self, shard: ShardId, out: &mut RouteWriter) {
        let Some(routes) = &self.0 else {
            return;
        };
        let mut listed: Vec<_> = routes.parts[shard.place()].iter().collect();
        listed.sort_unstable_by_key(|&(set, _)| set);
        for (set, nlri) in listed {
            out.announce(routes.sets.bytes(set), nlri);
        }
    }

    /// Makes a shard's routes those that [`AdjIn::write_shard`] wrote on another node.
    pub fn replace_shard(&mut self, shard: ShardId, routes: &[u8]) -> Result<(), Malformed> {
        self.clear_shard(shard);
        let mut as_written = true;
        read_routes(routes, |attrs, nlri| match attrs {
            Some(attrs) if nlri.iter().all(|nlri| shard_of(nlri.prefix) == shard) => {
                self.announce(attrs, nlri, |_, _| {})
            }
            _ => as_written = false,
        })?;
        as_written.then_some(()).ok_or(Malformed)
    }

    /// Removes the routes of one shard. Freeing a full feed at once would stall the thread.
    pub fn clear_shard(&mut self, shard: ShardId) {
        let Some(routes) = &mut self.0 else {
            return;
        };
        for (set, _) in std::mem::take(&mut routes.parts[shard.place()]).iter() {
            routes.sets.release(set);
            routes.len -= 1;
        }
    }
}
