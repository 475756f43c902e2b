//! What a key map needs of a hash map, and the plain table that suits short keys and values.

use std::hash::{BuildHasher, Hash};

use hashbrown::{HashTable, hash_table::Entry};

use crate::{secret::SecretHash, warm::likely_value};

/// What a map can have as a key or a value.
pub(crate) trait Item: Clone + Send + Sync {}

impl<T: Clone + Send + Sync> Item for T {}

/// The way in which a format lays its entries out. [`KeyMap`](crate::key_map::KeyMap) says what the methods do.
pub(crate) trait Map<K, V> {
    fn get(&self, key: &K) -> Option<&V>;
    fn get_mut(&mut self, key: &K) -> Option<&mut V>;
    fn prefetch(&self, key: &K) -> Option<&V>;
    fn get_or_insert_with(&mut self, key: &K, make: impl FnOnce() -> V) -> &mut V;
    fn insert(&mut self, key: &K, value: V) -> Option<V>;
    fn remove(&mut self, key: &K) -> Option<V>;
    fn entries<'a>(&'a self) -> impl Iterator<Item = &'a (K, V)>
    where
        (K, V): 'a;
    fn entries_mut<'a>(&'a mut self) -> impl Iterator<Item = &'a mut (K, V)>
    where
        (K, V): 'a;
    fn into_entries(self) -> impl Iterator<Item = (K, V)>;
    fn len(&self) -> usize;
    fn bytes(&self) -> usize;
    fn trim(&mut self);
}

#[inline]
fn hash_of<K: Hash, V>((key, _): &(K, V)) -> u64 {
    SecretHash.hash_one(key)
}

#[inline]
fn entry<'a, K: Eq + Hash, V>(table: &'a mut HashTable<(K, V)>, key: &K) -> Entry<'a, (K, V)> {
    table.entry(SecretHash.hash_one(key), |it| it.0 == *key, hash_of)
}

impl<K: Clone + Eq + Hash, V> Map<K, V> for HashTable<(K, V)> {
    #[inline]
    fn get(&self, key: &K) -> Option<&V> {
        (!self.is_empty()).then_some(())?;
        Some(&self.find(SecretHash.hash_one(key), |it| it.0 == *key)?.1)
    }

    #[inline]
    fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        (!self.is_empty()).then_some(())?;
        let found = self.find_mut(SecretHash.hash_one(key), |it| it.0 == *key);
        Some(&mut found?.1)
    }

    #[inline]
    fn prefetch(&self, key: &K) -> Option<&V> {
        Some(&likely_value(self, SecretHash.hash_one(key))?.1)
    }

    #[inline]
    fn get_or_insert_with(&mut self, key: &K, make: impl FnOnce() -> V) -> &mut V {
        let held = entry(self, key).or_insert_with(|| (key.clone(), make()));
        &mut held.into_mut().1
    }

    #[inline]
    fn insert(&mut self, key: &K, value: V) -> Option<V> {
        match entry(self, key) {
            Entry::Occupied(held) => Some(std::mem::replace(&mut held.into_mut().1, value)),
            Entry::Vacant(place) => {
                place.insert((key.clone(), value));
                None
            }
        }
    }

    #[inline]
    fn remove(&mut self, key: &K) -> Option<V> {
        (!self.is_empty()).then_some(())?;
        let found = self.find_entry(SecretHash.hash_one(key), |it| it.0 == *key);
        Some(found.ok()?.remove().0.1)
    }

    fn entries<'a>(&'a self) -> impl Iterator<Item = &'a (K, V)>
    where
        (K, V): 'a,
    {
        self.iter()
    }

    fn entries_mut<'a>(&'a mut self) -> impl Iterator<Item = &'a mut (K, V)>
    where
        (K, V): 'a,
    {
        self.iter_mut()
    }

    fn into_entries(self) -> impl Iterator<Item = (K, V)> {
        self.into_iter()
    }

    #[inline]
    fn len(&self) -> usize {
        HashTable::len(self)
    }

    #[inline]
    fn bytes(&self) -> usize {
        self.allocation_size()
    }

    #[inline]
    fn trim(&mut self) {
        trim(self);
    }
}

pub(crate) fn trim<K: Hash, V>(table: &mut HashTable<(K, V)>) {
    if table.allocation_size() > 8 * (table.len() + 32) * size_of::<(K, V)>() {
        table.shrink_to(2 * table.len(), hash_of);
    }
}
