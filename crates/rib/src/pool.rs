//! Byte strings that many paths share, each kept once and counted.
//!
//! A path holds a four-byte id where it would otherwise hold some seventy bytes of attributes.

use std::{hash::BuildHasher, num::NonZeroU32};

use hashbrown::HashTable;

use crate::{
    Weight,
    family::spread,
    secret::SecretHash,
    warm::{prefetch, prefetch_slice},
};

/// The index is in parts, so that growing it never moves more than a small share at once.
const INDEX_PARTS: usize = 32;

/// Names a string for as long as it has a user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PoolId(NonZeroU32);

impl PoolId {
    #[inline]
    pub(crate) fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

/// Strings, each with a `T`. The same bytes with another `T` have another id, and are still kept once.
pub(crate) struct Pool<T> {
    items: Vec<Item<T>>,
    free: Vec<PoolId>,
    string_count: usize,
    additions: u64,
    index_bytes: usize,
    total_bytes: usize,
    /// What the strings take on the heap.
    strings: Weight,
    /// Holds each item's hash beside its id, so that growing does not visit the items.
    index: [HashTable<(u32, PoolId)>; INDEX_PARTS],
}

struct Item<T> {
    bytes: Bytes,
    users: u32,
    hash: u32,
    extra: T,
}

enum Bytes {
    Own(Box<[u8]>),
    /// Those of an item that has its own, and of which this one is a user.
    Of(PoolId),
}

const _: () = assert!(size_of::<Bytes>() == size_of::<Box<[u8]>>());

impl<T> Default for Pool<T> {
    fn default() -> Self {
        Pool {
            items: Vec::new(),
            free: Vec::new(),
            string_count: 0,
            additions: 0,
            index_bytes: 0,
            total_bytes: 0,
            strings: Weight::default(),
            index: Default::default(),
        }
    }
}

fn part_of(hash: u32) -> usize {
    (hash >> (u32::BITS - INDEX_PARTS.ilog2())) as usize
}

impl<T: PartialEq> Pool<T> {
    pub(crate) const ITEM_BYTES: usize = size_of::<Item<T>>();
    const ITEM_WEIGHT: Weight = Weight::ordinary(Self::ITEM_BYTES + size_of::<(u32, PoolId)>());

    /// Finds or adds a string, and counts the caller as one of its users. `epoch` is part of `extra`.
    pub(crate) fn intern(&mut self, hash: u64, bytes: &[u8], extra: T, epoch: u64) -> PoolId {
        let mut hash = hash as u32;
        let is_holder = |it: &Item<T>| matches!(&it.bytes, Bytes::Own(own) if **own == *bytes);
        let holder = self.find(hash, is_holder);
        let mut found = holder.filter(|&id| *self.extra(id) == extra);
        if let Some(holder) = holder.filter(|_| found.is_none()) {
            // A peer can give one string any number of epochs, so those must not share a hash.
            hash = SecretHash.hash_one((hash, epoch)) as u32;
            found = self.find(hash, |it| {
                matches!(it.bytes, Bytes::Of(id) if id == holder) && it.extra == extra
            });
        }
        if let Some(id) = found {
            self.share(id);
            return id;
        }
        if let Some(holder) = holder {
            self.share(holder);
        } else {
            self.string_count += 1;
            self.total_bytes += bytes.len();
            self.strings += Weight::of_set(bytes.len());
        }
        let item = Item {
            bytes: holder.map_or_else(|| Bytes::Own(bytes.into()), Bytes::Of),
            users: 1,
            hash,
            extra,
        };
        let id = self.free.pop().unwrap_or(PoolId(
            NonZeroU32::MIN.saturating_add(self.items.len() as u32),
        ));
        match self.items.get_mut(id.index()) {
            Some(vacant) => *vacant = item,
            None => self.items.push(item),
        }
        let part = &mut self.index[part_of(hash)];
        self.index_bytes -= part.allocation_size();
        part.insert_unique(spread(hash.into()), (hash, id), |it| spread(it.0.into()));
        self.index_bytes += part.allocation_size();
        self.additions += 1;
        id
    }

    /// How many items it has ever added. While that stays the same, no id comes to name another.
    #[inline]
    pub(crate) fn additions(&self) -> u64 {
        self.additions
    }

    #[inline]
    pub(crate) fn prefetch_item(&self, id: PoolId) {
        prefetch(&self.items[id.index()]);
    }

    /// It reads the item, which should have been prefetched.
    #[inline]
    pub(crate) fn prefetch_bytes(&self, id: PoolId) {
        match &self.items[id.index()].bytes {
            Bytes::Own(bytes) => prefetch_slice(bytes),
            &Bytes::Of(holder) => self.prefetch_item(holder),
        }
    }

    #[inline]
    fn find(&self, hash: u32, is_wanted: impl Fn(&Item<T>) -> bool) -> Option<PoolId> {
        let is_it =
            |&(other, id): &(u32, PoolId)| other == hash && is_wanted(&self.items[id.index()]);
        let found = self.index[part_of(hash)].find(spread(hash.into()), is_it);
        found.map(|&(_, id)| id)
    }

    /// Counts one more user.
    #[inline]
    pub(crate) fn share(&mut self, id: PoolId) {
        self.items[id.index()].users += 1;
    }

    /// Counts so many more.
    #[inline]
    pub(crate) fn share_among(&mut self, id: PoolId, users: u32) {
        self.items[id.index()].users += users;
    }

    /// Counts one user less, and frees the string after its last.
    #[inline]
    pub(crate) fn release(&mut self, id: PoolId) {
        let item = &mut self.items[id.index()];
        item.users -= 1;
        if item.users == 0 {
            self.remove(id);
        }
    }

    /// Frees the item whose bytes `heir` uses, if that is kept only for `heir` and `beside`. Otherwise
    /// a table that is sent again in a new epoch would have two items for each string. Returns what is freed.
    #[inline]
    pub(crate) fn inherit(&mut self, heir: PoolId, beside: Option<PoolId>) -> Option<Weight> {
        let holder = self.holder_of(heir)?;
        let beside = beside.filter(|&it| it != heir && self.holder_of(it) == Some(holder));
        let others = u32::from(beside.is_some());
        if self.items[holder.index()].users != 1 + others {
            return None;
        }
        self.unlist(heir);
        let old = &mut self.items[holder.index()];
        let bytes = std::mem::replace(&mut old.bytes, Bytes::Own(Box::default()));
        let hash = old.hash;
        old.users = 0;
        self.free.push(holder);
        let listed = self.index[part_of(hash)].find_mut(spread(hash.into()), |it| it.1 == holder);
        listed.expect("an item with a user is in the index").1 = heir;
        let new = &mut self.items[heir.index()];
        (new.bytes, new.hash, new.users) = (bytes, hash, new.users + others);
        if let Some(beside) = beside {
            self.items[beside.index()].bytes = Bytes::Of(heir);
        }
        Some(Self::ITEM_WEIGHT)
    }

    #[inline]
    fn holder_of(&self, id: PoolId) -> Option<PoolId> {
        match self.items[id.index()].bytes {
            Bytes::Own(_) => None,
            Bytes::Of(holder) => Some(holder),
        }
    }

    fn unlist(&mut self, id: PoolId) {
        let hash = self.items[id.index()].hash;
        let part = &mut self.index[part_of(hash)];
        if let Ok(entry) = part.find_entry(spread(hash.into()), |&(_, other)| other == id) {
            entry.remove();
        }
    }

    fn remove(&mut self, id: PoolId) {
        self.unlist(id);
        self.free.push(id);
        let item = &mut self.items[id.index()];
        match std::mem::replace(&mut item.bytes, Bytes::Own(Box::default())) {
            Bytes::Of(holder) => self.release(holder),
            Bytes::Own(bytes) => {
                self.string_count -= 1;
                self.total_bytes -= bytes.len();
                self.strings -= Weight::of_set(bytes.len());
            }
        }
    }

    #[inline]
    pub(crate) fn bytes(&self, mut id: PoolId) -> &[u8] {
        loop {
            match &self.items[id.index()].bytes {
                Bytes::Own(bytes) => return bytes,
                &Bytes::Of(holder) => id = holder,
            }
        }
    }

    #[inline]
    pub(crate) fn extra(&self, id: PoolId) -> &T {
        &self.items[id.index()].extra
    }

    /// The length of all strings together.
    pub(crate) fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    /// The memory that it takes.
    pub(crate) fn weight(&self) -> Weight {
        // The pages of a large array are not resident until they are used.
        let offsets = self.items.len() * (size_of::<Item<T>>() + size_of::<PoolId>());
        self.strings + Weight::ordinary(offsets + self.index_bytes)
    }

    /// What would be freed with the user of an item, if it has exactly one.
    #[inline]
    pub(crate) fn weight_if_unshared(&self, id: PoolId) -> Option<Weight> {
        let item = Some(&self.items[id.index()]).filter(|it| it.users == 1)?;
        let bytes = match &item.bytes {
            Bytes::Own(bytes) => Weight::of_set(bytes.len()),
            &Bytes::Of(holder) => self.weight_if_unshared(holder).unwrap_or_default(),
        };
        Some(Self::ITEM_WEIGHT + bytes)
    }

    /// How many distinct strings have a user.
    pub(crate) fn len(&self) -> usize {
        self.string_count
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn the_epochs_of_one_string_do_not_share_a_hash() {
        let mut pool = Pool::default();
        (0..1000).for_each(|epoch| _ = pool.intern(7, b"set", epoch, epoch));
        assert!(BTreeSet::from_iter(pool.items.iter().map(|it| it.hash)).len() > 990);
    }

    #[test]
    fn items_that_inherit_their_bytes_are_found_and_charged_as_before() {
        let (mut pool, mut rng) = (Pool::default(), StdRng::seed_from_u64(1));
        let (mut held, mut charged) = (Vec::<(PoolId, u8, u64)>::new(), Weight::default());
        let intern = |pool: &mut Pool<u64>, byte: u8, epoch| {
            pool.intern((byte % 2).into(), &[byte; 100], epoch, epoch)
        };
        let mut inherited = 0;
        for step in 0..20_000 {
            if step < 19_000 && rng.random_range(0..16) >= held.len() {
                let (byte, epoch) = (rng.random_range(0..4u8), rng.random_range(0..4u64));
                let id = intern(&mut pool, byte, epoch);
                charged += pool.weight_if_unshared(id).unwrap_or_default();
                held.push((id, byte, epoch));
            } else if !held.is_empty() {
                let [heir, beside] = [(); 2].map(|()| held[rng.random_range(0..held.len())].0);
                if let Some(freed) = pool.inherit(heir, Some(beside)) {
                    charged -= freed;
                    inherited += 1;
                }
                let (id, ..) = held.swap_remove(rng.random_range(0..held.len()));
                charged -= pool.weight_if_unshared(id).unwrap_or_default();
                pool.release(id);
            }
            for &(id, byte, epoch) in &held {
                assert_eq!((pool.bytes(id), *pool.extra(id)), (&[byte; 100][..], epoch));
                assert_eq!(intern(&mut pool, byte, epoch), id);
                pool.release(id);
            }
        }
        assert!(inherited > 500, "{inherited}");
        assert_eq!((charged, pool.len()), (Weight::default(), 0));
        assert_eq!(pool.free.len(), pool.items.len());
        assert!(pool.index.iter().all(HashTable::is_empty));
    }

    /// Few hashes, so that different strings collide too.
    #[test]
    fn a_string_is_kept_and_charged_once_whatever_epochs_it_has() {
        let (mut pool, mut rng) = (Pool::default(), StdRng::seed_from_u64(1));
        let (mut held, mut charged) = (Vec::new(), Weight::default());
        for step in 0..20_000 {
            if step < 19_000 && rng.random_range(0..40) >= held.len() {
                let (byte, epoch) = (rng.random_range(0..8u8), rng.random_range(0..4u64));
                let id = pool.intern((byte % 3).into(), &[byte; 100], epoch, epoch);
                charged += pool.weight_if_unshared(id).unwrap_or_default();
                held.push((id, byte, epoch));
            } else if !held.is_empty() {
                let (id, ..) = held.swap_remove(rng.random_range(0..held.len()));
                charged -= pool.weight_if_unshared(id).unwrap_or_default();
                pool.release(id);
            }
            for &(id, byte, epoch) in &held {
                assert_eq!((pool.bytes(id), *pool.extra(id)), (&[byte; 100][..], epoch));
            }
            let distinct = BTreeSet::from_iter(held.iter().map(|it| it.1)).len();
            assert_eq!((pool.len(), pool.total_bytes()), (distinct, 100 * distinct));
        }
        assert_eq!(charged, Weight::default());
    }
}
