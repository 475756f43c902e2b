//! The entries of one shard.
//!
//! Entries lie in one array and never move, so that the history and the exporter's plans can name
//! them in four bytes, and a scan reads memory in order. The hash index holds only their places.

use std::hash::BuildHasher;

use bgp::{Family, Prefix};
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashTable};

use super::{DecisionId, Since};
use crate::{Index, ShardId, depths::Depths, limits::MOST_ENTRIES, secret::SecretHash};

const PLACE_BITS: u32 = 24;
const _: () = assert!(MOST_ENTRIES <= 1 << PLACE_BITS);

/// Names an entry until its tombstone is forgotten.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EntryId(u32);

impl EntryId {
    #[inline]
    pub(crate) fn new(shard: ShardId, place: usize) -> EntryId {
        EntryId((shard.place() << PLACE_BITS | place) as u32)
    }

    #[inline]
    pub(crate) fn shard(self) -> ShardId {
        ShardId((self.0 >> PLACE_BITS) as u16)
    }

    #[inline]
    pub(super) fn place(self) -> usize {
        (self.0 % (1 << PLACE_BITS)) as usize
    }
}

/// A prefix and its latest decision. The prefix is taken apart so that the rest fills its padding.
#[derive(Clone, Copy)]
pub(crate) struct Entry {
    bits: [u64; 2],
    len: u8,
    family: Family,
    /// The top of the decision's hash, by which big passes are ordered.
    pub(crate) rank: u16,
    /// None for a tombstone.
    pub(crate) decision: Option<DecisionId>,
    /// When it last changed. Zero marks a vacant place.
    pub(crate) index: Index,
}

const _: () = assert!(size_of::<Entry>() == 32);

type Key = ([u64; 2], u8, Family);

impl Entry {
    #[inline]
    fn vacant(prefix: Prefix) -> Entry {
        Entry {
            bits: [(prefix.bits() >> 64) as u64, prefix.bits() as u64],
            len: prefix.len(),
            family: prefix.family(),
            rank: 0,
            decision: None,
            index: Index(0),
        }
    }

    #[inline]
    pub(crate) fn prefix(&self) -> Prefix {
        let bits = u128::from(self.bits[0]) << 64 | u128::from(self.bits[1]);
        Prefix::from_bits(self.family, bits, self.len).expect("it was made from a prefix")
    }

    #[inline]
    pub(crate) fn is_vacant(&self) -> bool {
        self.index == Index(0)
    }

    #[inline]
    fn is_tombstone(&self) -> bool {
        self.decision.is_none() && !self.is_vacant()
    }

    #[inline]
    fn key(&self) -> Key {
        (self.bits, self.len, self.family)
    }

    #[inline]
    fn hash(&self) -> u64 {
        SecretHash.hash_one((self.bits[0], self.bits[1] ^ u64::from(self.len)))
    }
}

#[derive(Default)]
pub(crate) struct Slab {
    pub(crate) entries: Vec<Entry>,
    /// The highest index of any entry.
    pub(crate) changed: Index,
    /// The highest path id in any ranked decision that it has ever held, or zero.
    pub(crate) highest_id: u8,
    /// What all its decisions are ranked for, and the index at which its owner said so.
    pub(super) depths: (Depths, Index),
    /// By the entry's place, for those that are older to some peers than their index says.
    pub(super) since: HashMap<u32, Since, FixedState>,
    places: HashTable<u32>,
    vacant: Vec<u32>,
    pub(super) tombstones: usize,
    /// No tombstone is older. It may have been replaced since.
    oldest_tombstone: Index,
}

impl Slab {
    /// How many entries it has, tombstones included.
    pub(crate) fn len(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub(super) fn find(&self, prefix: Prefix) -> Option<usize> {
        let wanted = Entry::vacant(prefix);
        let same = |&place: &u32| self.entries[place as usize].key() == wanted.key();
        (self.places.find(wanted.hash(), same)).map(|&place| place as usize)
    }

    /// Reads the memory that [`Slab::find`] most likely will.
    #[inline]
    pub(super) fn touch(&self, prefix: Prefix) -> u8 {
        let likely = self.places.iter_hash(Entry::vacant(prefix).hash()).next();
        likely.map_or(0, |&place| {
            self.entries[place as usize].len ^ self.entries[place as usize].bits[0] as u8
        })
    }

    /// Makes a place for a prefix that has none, if there is room. The caller must go on to set it.
    pub(super) fn add(&mut self, prefix: Prefix) -> Option<usize> {
        let (entry, entries) = (Entry::vacant(prefix), &mut self.entries);
        let place = self.vacant.pop().map_or(entries.len(), |p| p as usize);
        if place < entries.len() {
            entries[place] = entry;
        } else if place < MOST_ENTRIES {
            // Doubling would leave a third of the table's memory unused.
            if place == entries.capacity() {
                entries.reserve_exact(place / 4 + 4);
            }
            entries.push(entry);
        } else {
            return None;
        }
        let rehash = |&place: &u32| entries[place as usize].hash();
        (self.places).insert_unique(entry.hash(), place as u32, rehash);
        Some(place)
    }

    /// Changes an entry, and returns what it was.
    #[inline]
    pub(super) fn set(
        &mut self,
        place: usize,
        decision: Option<DecisionId>,
        rank: u16,
        index: Index,
    ) -> Entry {
        let entry = &mut self.entries[place];
        let old = *entry;
        (entry.decision, entry.rank, entry.index) = (decision, rank, index);
        self.changed = self.changed.max(index);
        self.tombstones -= usize::from(old.is_tombstone());
        if decision.is_none() {
            if self.tombstones == 0 || index < self.oldest_tombstone {
                self.oldest_tombstone = index;
            }
            self.tombstones += 1;
        }
        old
    }

    pub(super) fn may_forget(&self, horizon: Index) -> bool {
        self.tombstones > 0 && self.oldest_tombstone <= horizon
    }

    /// Forgets the tombstones up to `horizon`, and returns the index of the newest of them.
    pub(super) fn forget(&mut self, horizon: Index) -> Index {
        let mut newest = Index(0);
        self.oldest_tombstone = self.changed;
        let entries = self.entries.iter_mut().zip(0..);
        for (entry, place) in entries.filter(|(entry, _)| entry.is_tombstone()) {
            if entry.index > horizon {
                self.oldest_tombstone = self.oldest_tombstone.min(entry.index);
                continue;
            }
            if let Ok(found) = self.places.find_entry(entry.hash(), |&p| p == place) {
                found.remove();
            }
            newest = newest.max(std::mem::take(&mut entry.index));
            self.vacant.push(place);
            self.tombstones -= 1;
        }
        newest
    }
}
