//! Routes by key and path id, for a session with ADD-PATH.
//!
//! Nearly every key has a few paths. Those lie in a hash table under the hash of the key alone, so one probe
//! finds and counts them all. Further paths would lengthen every probe nearby, and so go into a tree.

use std::{collections::BTreeMap, hash::BuildHasher};

use hashbrown::HashTable;

use crate::{
    family::TableFormat, key_map::KeyMap, map::trim, secret::SecretHash, warm::likely_value,
};

/// So many paths of a key lie in the hash table.
const HASHED_PATH_IDS: usize = 4;

/// A key's paths in the tree are counted by walking them, as long as it has no more there.
const UNCOUNTED_PATH_IDS: u32 = 8;

pub(super) struct Numbered<F: TableFormat, V> {
    hashed: HashTable<(F::Packed, (u32, V))>,
    /// The paths that found no room there, or whose keys have no packed form.
    others: BTreeMap<(F::Key, u32), V>,
    /// How many of those each key has, if that is more than [`UNCOUNTED_PATH_IDS`].
    counts: KeyMap<F, u32>,
    /// What their keys take on the heap.
    heap_bytes: usize,
}

impl<F: TableFormat, V> Default for Numbered<F, V> {
    fn default() -> Self {
        Numbered {
            hashed: HashTable::new(),
            others: BTreeMap::new(),
            counts: KeyMap::default(),
            heap_bytes: 0,
        }
    }
}

impl<F: TableFormat, V> Numbered<F, V> {
    #[inline]
    fn hashed_paths(&self, key: &F::Key) -> impl Iterator<Item = &(u32, V)> + use<'_, F, V> {
        F::pack(key).into_iter().flat_map(|packed| {
            let likely = self.hashed.iter_hash(SecretHash.hash_one(packed));
            likely.filter(move |it| it.0 == packed).map(|it| &it.1)
        })
    }

    fn other_ids(&self, key: &F::Key) -> impl Iterator<Item = u32> + use<'_, F, V> {
        let paths = (self.others).range((key.clone(), 0)..=(key.clone(), u32::MAX));
        paths.map(|(&(_, id), _)| id)
    }

    #[inline]
    pub(super) fn get(&self, key: &F::Key, id: u32) -> Option<&V> {
        let hashed = self.hashed_paths(key).find(|it| it.0 == id);
        (hashed.map(|it| &it.1)).or_else(|| self.others.get(&(key.clone(), id)))
    }

    /// Prefetches what is most likely a path of this key.
    #[inline]
    pub(super) fn prefetch(&self, key: &F::Key) -> Option<&V> {
        let (_, (_, value)) = likely_value(&self.hashed, SecretHash.hash_one(F::pack(key)?))?;
        Some(value)
    }

    #[inline]
    pub(super) fn insert(&mut self, key: &F::Key, id: u32, value: V) -> Option<V> {
        if let Some(packed) = F::pack(key) {
            let (hash, mut count) = (SecretHash.hash_one(packed), 0);
            for (_, path) in (self.hashed.iter_hash_mut(hash)).filter(|it| it.0 == packed) {
                if path.0 == id {
                    return Some(std::mem::replace(&mut path.1, value));
                }
                count += 1;
            }
            if count < HASHED_PATH_IDS && !self.others.contains_key(&(key.clone(), id)) {
                let entry = (packed, (id, value));
                (self.hashed).insert_unique(hash, entry, |it| SecretHash.hash_one(it.0));
                return None;
            }
        }
        let old = self.others.insert((key.clone(), id), value);
        if old.is_none() {
            self.heap_bytes += F::heap_bytes(key);
            self.counts.get_mut(key).into_iter().for_each(|it| *it += 1);
        }
        old
    }

    #[inline]
    pub(super) fn remove(&mut self, key: &F::Key, id: u32) -> Option<V> {
        if let Some(packed) = F::pack(key)
            && let Ok(found) = (self.hashed).find_entry(SecretHash.hash_one(packed), |it| {
                (it.0, it.1.0) == (packed, id)
            })
        {
            let ((_, (_, old)), _) = found.remove();
            trim(&mut self.hashed);
            return Some(old);
        }
        let old = self.others.remove(&(key.clone(), id))?;
        self.heap_bytes -= F::heap_bytes(key);
        if let Some(count) = self.counts.get_mut(key) {
            *count -= 1;
            if *count <= UNCOUNTED_PATH_IDS {
                self.counts.remove(key);
                self.counts.trim();
            }
        }
        Some(old)
    }

    /// Those of a key, in rising order.
    pub(super) fn path_ids(&self, key: &F::Key) -> impl Iterator<Item = u32> + use<'_, F, V> {
        let hashed = self.hashed_paths(key).map(|it| it.0);
        let mut all = Vec::from_iter(hashed.chain(self.other_ids(key)));
        all.sort_unstable();
        all.into_iter()
    }

    #[inline]
    pub(super) fn count(&mut self, key: &F::Key) -> usize {
        let hashed = self.hashed_paths(key).count();
        if self.others.is_empty() {
            return hashed;
        }
        let others = self.counts.get(key).copied().unwrap_or_else(|| {
            let count = self.other_ids(key).count() as u32;
            if count > UNCOUNTED_PATH_IDS {
                self.counts.insert(key, count);
            }
            count
        });
        hashed + others as usize
    }

    #[cfg(test)]
    pub(super) fn counts_quickly(&self, key: &F::Key) -> bool {
        self.counts.get(key).is_some() || self.other_ids(key).count() <= UNCOUNTED_PATH_IDS as usize
    }

    pub(super) fn len(&self) -> usize {
        self.hashed.len() + self.others.len()
    }

    /// The order differs from node to node.
    pub(super) fn iter(&self) -> impl Iterator<Item = (F::Key, u32, &V)> {
        let hashed = (self.hashed.iter()).map(|(key, (id, value))| (F::unpack(*key), *id, value));
        hashed.chain((self.others.iter()).map(|((key, id), value)| (key.clone(), *id, value)))
    }

    pub(super) fn bytes(&self) -> usize {
        // The nodes of a B-tree are at least half full.
        let tree_bytes = self.others.len() * 2 * size_of::<((F::Key, u32), V)>() + self.heap_bytes;
        size_of::<Self>() + self.hashed.allocation_size() + tree_bytes + self.counts.bytes()
    }
}

#[test]
fn it_holds_what_a_tree_would() {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    let (mut ours, rng) = (
        Numbered::<bgp::Ipv4, usize>::default(),
        &mut StdRng::seed_from_u64(1),
    );
    let mut tree = BTreeMap::new();
    for step in 0..40_000 {
        // A host route has no packed form.
        let key = bgp::Ipv4Prefix::masked(rng.random_range(0..20) << 8, [24, 32][step % 5 / 4]);
        let id = rng.random_range(1..20);
        match rng.random_bool([0.9, 0.05][step / 4000 % 2]) {
            true => assert_eq!(ours.insert(&key, id, step), tree.insert((key, id), step)),
            false => assert_eq!(ours.remove(&key, id), tree.remove(&(key, id))),
        }
        let ids = Vec::from_iter(tree.range((key, 0)..(key, 20)).map(|it| it.0.1));
        assert_eq!(
            (ours.count(&key), Vec::from_iter(ours.path_ids(&key))),
            (ids.len(), ids)
        );
        assert_eq!(
            (ours.get(&key, id), ours.len()),
            (tree.get(&(key, id)), tree.len())
        );
        if step % 500 == 0 {
            assert_eq!(
                BTreeMap::from_iter(ours.iter().map(|it| ((it.0, it.1), *it.2))),
                tree
            );
        }
    }
}
