//! A hash map whose entries lie side by side, for the families whose keys and payloads are long.
//!
//! A plain hash table is half empty on average, and every empty cell takes the room of an entry. Here only the
//! index has empty cells. Routes that came in one UPDATE are also neighbours, and so share their cache misses.

use std::hash::{BuildHasher, Hash};

use hashbrown::HashTable;

use crate::{
    growth,
    map::Map,
    secret::SecretHash,
    warm::{prefetch, prefetch_slice},
};

/// Entries that take no more need no index. Reading them in a row is as quick as its three cache misses, and most
/// of a PE's shards have the routes of one small VRF.
const UNINDEXED_BYTES: usize = 768;
/// A small map doubles until it grows by so many entries.
const LEAST_GROWTH: usize = 4;

#[derive(Clone)]
pub(crate) struct DenseMap<K, V> {
    entries: Vec<(K, V)>,
    /// Their offsets. Every session has hundreds of maps, so an empty one must be small.
    index: Option<Box<HashTable<u32>>>,
}

impl<K, V> Default for DenseMap<K, V> {
    fn default() -> Self {
        DenseMap {
            entries: Vec::new(),
            index: None,
        }
    }
}

impl<K: Eq + Hash, V> DenseMap<K, V> {
    const UNINDEXED: usize = UNINDEXED_BYTES / size_of::<(K, V)>();

    #[inline]
    fn offset_of(&self, key: &K) -> Option<usize> {
        let Some(index) = &self.index else {
            return self.entries.iter().position(|entry| entry.0 == *key);
        };
        let is_key = |&offset: &u32| self.entries[offset as usize].0 == *key;
        Some(*index.find(SecretHash.hash_one(key), is_key)? as usize)
    }

    #[inline]
    fn push(&mut self, entry: (K, V)) -> &mut V {
        let offset = self.entries.len();
        if offset == self.entries.capacity() {
            growth::reserve(&mut self.entries, offset.clamp(1, LEAST_GROWTH));
        }
        self.entries.push(entry);
        match &mut self.index {
            Some(index) if index.len() < index.capacity() => add(index, &self.entries, offset),
            None if offset < Self::UNINDEXED => {}
            _ => self.index_afresh(),
        }
        &mut self.entries[offset].1
    }

    /// A table that grows by itself reads the entries in the order of their hashes, with a cache miss for each.
    #[cold]
    fn index_afresh(&mut self) {
        let len = self.entries.len();
        self.index = (len > Self::UNINDEXED).then(|| {
            let mut index = HashTable::with_capacity(len + len / 2);
            (0..len).for_each(|offset| add(&mut index, &self.entries, offset));
            Box::new(index)
        });
    }
}

#[inline]
fn add<K: Hash, V>(index: &mut HashTable<u32>, entries: &[(K, V)], offset: usize) {
    let hash = |&offset: &u32| SecretHash.hash_one(&entries[offset as usize].0);
    let offset = u32::try_from(offset).expect("memory runs out long before");
    index.insert_unique(hash(&offset), offset, hash);
}

impl<K: Clone + Eq + Hash, V> Map<K, V> for DenseMap<K, V> {
    #[inline]
    fn get(&self, key: &K) -> Option<&V> {
        Some(&self.entries[self.offset_of(key)?].1)
    }

    #[inline]
    fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let offset = self.offset_of(key)?;
        Some(&mut self.entries[offset].1)
    }

    #[inline]
    fn prefetch(&self, key: &K) -> Option<&V> {
        let Some(index) = &self.index else {
            prefetch_slice(&self.entries);
            return None;
        };
        let &offset = index.iter_hash(SecretHash.hash_one(key)).next()?;
        let likely = &self.entries[offset as usize];
        prefetch(likely);
        Some(&likely.1)
    }

    #[inline]
    fn get_or_insert_with(&mut self, key: &K, make: impl FnOnce() -> V) -> &mut V {
        match self.offset_of(key) {
            Some(offset) => &mut self.entries[offset].1,
            None => self.push((key.clone(), make())),
        }
    }

    #[inline]
    fn insert(&mut self, key: &K, value: V) -> Option<V> {
        if let Some(held) = self.get_mut(key) {
            return Some(std::mem::replace(held, value));
        }
        self.push((key.clone(), value));
        None
    }

    #[inline]
    fn remove(&mut self, key: &K) -> Option<V> {
        let offset = self.offset_of(key)?;
        if let Some(index) = &mut self.index {
            let (last, is) = (self.entries.len() - 1, |at| {
                move |&it: &u32| it as usize == at
            });
            let own = index.find_entry(SecretHash.hash_one(key), is(offset));
            own.expect("every entry is in the index").remove();
            if let Some(moved) =
                index.find_mut(SecretHash.hash_one(&self.entries[last].0), is(last))
            {
                *moved = offset as u32;
            }
        }
        Some(self.entries.swap_remove(offset).1)
    }

    fn entries<'a>(&'a self) -> impl Iterator<Item = &'a (K, V)>
    where
        (K, V): 'a,
    {
        self.entries.iter()
    }

    fn entries_mut<'a>(&'a mut self) -> impl Iterator<Item = &'a mut (K, V)>
    where
        (K, V): 'a,
    {
        self.entries.iter_mut()
    }

    fn into_entries(self) -> impl Iterator<Item = (K, V)> {
        self.entries.into_iter()
    }

    #[inline]
    fn len(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    fn bytes(&self) -> usize {
        let index = self.index.as_deref();
        self.entries.capacity() * size_of::<(K, V)>()
            + index.map_or(0, |it| size_of_val(it) + it.allocation_size())
    }

    #[inline]
    fn trim(&mut self) {
        if self.entries.capacity() > 4 * (self.len() + 32) {
            self.entries.shrink_to(2 * self.len());
            self.index_afresh();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn it_acts_like_an_ordered_map_while_it_grows_and_shrinks() {
        let (mut map, mut model) = (DenseMap::<u16, u32>::default(), BTreeMap::new());
        let rng = &mut StdRng::seed_from_u64(1);
        for step in 0..60_000 {
            let key = rng.random_range(0..[12, 400][step as usize / 10_000 % 2]);
            if rng.random_bool([0.9, 0.0, 0.5, 0.0][step as usize / 2500 % 4]) {
                assert_eq!(map.insert(&key, step), model.insert(key, step));
            } else {
                assert_eq!(map.remove(&key), model.remove(&key));
            }
            map.trim();
            assert_eq!(map.len(), model.len());
            if step % 16 == 0 {
                assert!(model.iter().all(|(key, value)| map.get(key) == Some(value)));
            }
        }
    }

    #[test]
    fn it_takes_little_more_than_its_entries() {
        let mut map = DenseMap::<u128, [u8; 48]>::default();
        for key in 1..20_000 {
            map.insert(&key, [0; _]);
            assert!(key < 20 || map.bytes() < key as usize * 64 * 3 / 2, "{key}");
        }
    }
}
