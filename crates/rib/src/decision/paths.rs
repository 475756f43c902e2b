//! The paths of one route, in the order of their merit.
//!
//! So a decision reads only the first few, and never the attribute sets of the rest.

use std::ops::Deref;

use hashbrown::HashMap;

use crate::{limits::INDEXED_PATHS, merit::ShortMerit, pool::PoolId, secret::SecretHash};

/// A source's offset in the store. It is reused once the source and all its paths are gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct SourceId([u8; 3]);

impl SourceId {
    pub(super) fn at(offset: usize) -> SourceId {
        let [low, middle, high, rest @ ..] = offset.to_le_bytes();
        assert_eq!(rest, [0; _], "no node has the memory for so many sessions");
        SourceId([low, middle, high])
    }

    #[inline]
    pub(super) fn index(self) -> usize {
        let [low, middle, high] = self.0;
        u32::from_le_bytes([low, middle, high, 0]) as usize
    }
}

/// A hash of a next hop. Paths that differ in it have distinct next hops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct NextHopTag(u8);

impl NextHopTag {
    /// Addresses that differ in one octet never collide.
    #[inline]
    pub(super) fn of(next_hop: std::net::IpAddr) -> NextHopTag {
        let mix = |tag: u8, octet: &u8| tag.wrapping_mul(37).wrapping_add(*octet);
        NextHopTag(match next_hop.to_canonical() {
            std::net::IpAddr::V4(address) => address.octets().iter().fold(0, mix),
            std::net::IpAddr::V6(address) => address.octets().iter().fold(0, mix),
        })
    }
}

/// One accepted path to a route.
#[derive(Clone, Copy)]
pub(super) struct Candidate<P> {
    pub(super) source: SourceId,
    pub(super) next_hop: NextHopTag,
    pub(super) path_id: u32,
    pub(super) set: PoolId,
    pub(super) merit: ShortMerit,
    pub(super) payload: P,
}

// A node holds millions.
const _: () = assert!(size_of::<Candidate<()>>() == 16);

/// What tells a route's paths apart: the session, and the id that it has given the path.
pub(super) type PathName = (SourceId, u32);

impl<P> Candidate<P> {
    #[inline]
    pub(super) fn name(&self) -> PathName {
        (self.source, self.path_id)
    }

    #[inline]
    fn order(&self) -> Order {
        order_of(self.merit, self.name())
    }
}

impl<P: bgp::Payload> Candidate<P> {
    /// Appends all of it that a decision can depend on.
    #[inline]
    pub(super) fn write_identity(&self, out: &mut Vec<u8>) {
        let words = [
            self.source.index() as u32,
            self.path_id,
            self.set.index() as u32,
            self.merit.bits(),
        ];
        out.extend_from_slice(words.map(u32::to_ne_bytes).as_flattened());
        self.payload.write(out);
    }
}

type Order = (ShortMerit, u64);

#[inline]
fn order_of(merit: ShortMerit, (source, path_id): PathName) -> Order {
    (merit, (source.index() as u64) << 32 | u64::from(path_id))
}

/// The position at which `paths` have certainly had `count` distinct next hops.
#[inline]
pub(super) fn enough_next_hops<'a, P: 'a>(
    mut paths: impl Iterator<Item = &'a Candidate<P>>,
    count: usize,
) -> Option<usize> {
    let (mut seen, mut distinct) = ([0_u64; 4], 0);
    paths.position(|path| {
        let (word, bit) = (
            usize::from(path.next_hop.0 / 64),
            1 << (path.next_hop.0 % 64),
        );
        distinct += usize::from(seen[word] & bit == 0);
        seen[word] |= bit;
        distinct >= count
    })
}

/// The first of a route's paths. Each of the rest loses to `depth` of them with distinct next hops.
#[inline]
pub(super) fn leaders<P>(paths: &[Candidate<P>], depth: usize) -> &[Candidate<P>] {
    let Some(last) = enough_next_hops(paths.iter(), depth) else {
        return paths;
    };
    let equals = paths[last..].iter();
    &paths[..last
        + equals
            .take_while(|it| it.merit == paths[last].merit)
            .count()]
}

/// What the [`Paths`] of many routes have together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Tally {
    pub(super) paths: usize,
    pub(super) heap_bytes: usize,
}

#[derive(Clone)]
pub(super) enum Paths<P> {
    /// Most VPN routes have no other.
    One(Candidate<P>),
    /// It has no block while it is empty.
    List {
        sorted: Vec<Candidate<P>>,
        /// Only for a long list. A path is found there by its merit.
        merits: Option<Box<HashMap<PathName, ShortMerit, SecretHash>>>,
    },
}

impl<P> Default for Paths<P> {
    fn default() -> Self {
        Paths::List {
            sorted: Vec::new(),
            merits: None,
        }
    }
}

impl<P> Deref for Paths<P> {
    type Target = [Candidate<P>];

    #[inline]
    fn deref(&self) -> &[Candidate<P>] {
        match self {
            Paths::One(only) => std::slice::from_ref(only),
            Paths::List { sorted, .. } => sorted,
        }
    }
}

impl<P: Copy> Paths<P> {
    #[inline]
    pub(super) fn offset_of(&self, name: PathName) -> Option<usize> {
        match self {
            Paths::List {
                sorted,
                merits: Some(merits),
            } => {
                let order = order_of(*merits.get(&name)?, name);
                let found = sorted.binary_search_by_key(&order, Candidate::order);
                Some(found.expect("the index names only paths of the list"))
            }
            _ => self.iter().position(|path| path.name() == name),
        }
    }

    /// What a change costs, as so many paths that are searched. Moving one takes a small part of that.
    #[inline]
    pub(super) fn effort_of_change(&self) -> usize {
        self.len().min(INDEXED_PATHS + self.len() / 8)
    }

    /// Adds a path whose name no other has.
    #[inline]
    pub(super) fn insert(&mut self, path: Candidate<P>, tally: &mut Tally) {
        self.change(tally, |paths| match paths {
            Paths::One(only) => {
                let mut sorted = vec![*only, path];
                sorted.swap(0, usize::from(path.order() < only.order()));
                let merits = None;
                *paths = Paths::List { sorted, merits };
            }
            Paths::List { sorted, .. } if sorted.is_empty() => *paths = Paths::One(path),
            Paths::List { sorted, merits } => {
                if sorted.len() == sorted.capacity() {
                    // Doubling would waste a third of the largest thing that a shard holds.
                    sorted.reserve_exact(1 + sorted.len() / 4);
                }
                let order = path.order();
                sorted.insert(sorted.partition_point(|it| it.order() < order), path);
                if let Some(merits) = merits {
                    merits.insert(path.name(), path.merit);
                } else if sorted.len() > INDEXED_PATHS {
                    let each = sorted.iter().map(|it| (it.name(), it.merit));
                    *merits = Some(Box::new(each.collect()));
                }
            }
        });
    }

    /// Puts a path in place of the one with its name, and returns that.
    #[inline]
    pub(super) fn replace(&mut self, offset: usize, path: Candidate<P>) -> Candidate<P> {
        let old = self[offset];
        debug_assert_eq!(old.name(), path.name());
        match self {
            Paths::One(only) => *only = path,
            Paths::List { sorted, .. } if old.merit == path.merit => sorted[offset] = path,
            Paths::List { sorted, merits } => {
                let order = path.order();
                let mut place = sorted.partition_point(|it| it.order() < order);
                if place > offset {
                    sorted.copy_within(offset + 1..place, offset);
                    place -= 1;
                } else {
                    sorted.copy_within(place..offset, place + 1);
                }
                sorted[place] = path;
                if let Some(merits) = merits {
                    *merits.get_mut(&path.name()).expect("it has every path") = path.merit;
                }
            }
        }
        old
    }

    #[inline]
    pub(super) fn remove(&mut self, offset: usize, tally: &mut Tally) -> Candidate<P> {
        let path = self[offset];
        self.change(tally, |paths| match paths {
            Paths::One(_) => *paths = Paths::default(),
            Paths::List { sorted, merits } => {
                sorted.remove(offset);
                if let Some(merits) = merits {
                    merits.remove(&path.name());
                }
                paths.shrink();
            }
        });
        path
    }

    pub(super) fn retain(
        &mut self,
        tally: &mut Tally,
        mut is_kept: impl FnMut(&Candidate<P>) -> bool,
    ) {
        self.change(tally, |paths| match paths {
            Paths::One(only) if is_kept(only) => {}
            Paths::One(_) => *paths = Paths::default(),
            Paths::List { sorted, merits } => {
                for gone in sorted.extract_if(.., |path| !is_kept(path)) {
                    if let Some(merits) = merits {
                        merits.remove(&gone.name());
                    }
                }
                paths.shrink();
            }
        });
    }

    /// Nobody is charged for the room that withdrawn paths have left (I9).
    #[inline]
    fn shrink(&mut self) {
        let Paths::List { sorted, merits } = self else {
            return;
        };
        merits.take_if(|_| sorted.len() <= INDEXED_PATHS / 2);
        match sorted[..] {
            [] => *self = Paths::default(),
            [only] => *self = Paths::One(only),
            _ if sorted.capacity() > 2 * sorted.len() + 2 => {
                sorted.shrink_to(sorted.len() + sorted.len() / 4);
                merits.iter_mut().for_each(|it| it.shrink_to_fit());
            }
            _ => {}
        }
    }

    #[inline]
    fn change(&mut self, tally: &mut Tally, change: impl FnOnce(&mut Self)) {
        tally.paths -= self.len();
        tally.heap_bytes -= self.heap_bytes();
        change(self);
        tally.paths += self.len();
        tally.heap_bytes += self.heap_bytes();
    }

    #[inline]
    fn heap_bytes(&self) -> usize {
        let Paths::List { sorted, merits } = self else {
            return 0;
        };
        let index = (merits.as_deref()).map_or(0, |it| size_of_val(it) + it.allocation_size());
        // The allocator rounds each block up.
        sorted.capacity() * size_of::<Candidate<P>>() / 8 * 9 + index
    }
}

/// The paths of shards that have been released, which are dropped a few at a time.
#[derive(Clone)]
pub(super) struct Retired<P> {
    routes: Vec<Paths<P>>,
    heap_bytes: usize,
}

impl<P> Default for Retired<P> {
    fn default() -> Self {
        let (routes, heap_bytes) = Default::default();
        Retired { routes, heap_bytes }
    }
}

impl<P: Copy> Retired<P> {
    pub(super) fn extend(&mut self, routes: impl Iterator<Item = Paths<P>>) {
        (self.routes).extend(routes.inspect(|paths| self.heap_bytes += paths.heap_bytes()));
    }

    pub(super) fn pop(&mut self) -> Option<Paths<P>> {
        let paths = self.routes.pop()?;
        self.heap_bytes -= paths.heap_bytes();
        if self.routes.is_empty() {
            self.routes = Vec::new();
        }
        Some(paths)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.routes.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        size_of_val(&self.routes[..]) + self.heap_bytes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{merit::Merit, pool::Pool};

    #[test]
    fn paths_stay_in_order_and_are_found_and_counted_as_the_list_grows_and_shrinks() {
        let (rng, set) = (
            &mut StdRng::seed_from_u64(1),
            Pool::<()>::default().intern(0, b"", (), 0),
        );
        let (mut paths, mut tally) = (Paths::<u32>::default(), Tally::default());
        let (mut model, mut most_bytes) = (BTreeMap::new(), 0);
        for step in 0..40_000_u32 {
            let attrs = (&bgp::Attributes::default(), Default::default());
            let path = Candidate {
                source: SourceId::at(rng.random_range(0..4) * 70_000),
                next_hop: NextHopTag::default(),
                path_id: rng.random_range(0..8),
                set,
                merit: Merit::new(bgp::Family::Ipv4, attrs, rng.random_range(0..4), 0).short(),
                payload: step,
            };
            let key_of = |it: &Candidate<u32>| (it.source.index(), it.path_id);
            let found = paths.offset_of(path.name());
            assert_eq!(
                found.map(|at| paths[at].payload),
                model.get(&key_of(&path)).copied()
            );
            let announces = rng.random_bool(if step / 200 % 2 == 0 { 0.9 } else { 0.02 });
            match found {
                _ if step % 500 == 0 => {
                    paths.retain(&mut tally, |it| it.source != path.source);
                    model.retain(|key: &(usize, u32), _| key.0 != path.source.index());
                }
                Some(at) if announces => {
                    let old = paths.replace(at, path).payload;
                    assert_eq!(Some(old), model.insert(key_of(&path), step));
                }
                Some(at) => {
                    let old = paths.remove(at, &mut tally).payload;
                    assert_eq!(Some(old), model.remove(&key_of(&path)));
                }
                None if announces => {
                    paths.insert(path, &mut tally);
                    model.insert(key_of(&path), step);
                }
                None => {}
            }
            assert!(paths.is_sorted_by_key(Candidate::order));
            assert_eq!(
                (tally.paths, tally.heap_bytes),
                (model.len(), paths.heap_bytes())
            );
            assert!(
                tally.heap_bytes <= 256 * model.len() && (model.len() > 1 || tally.heap_bytes == 0)
            );
            most_bytes = most_bytes.max(tally.heap_bytes);
        }
        assert!(most_bytes > 32 * size_of::<Candidate<u32>>());
    }
}
