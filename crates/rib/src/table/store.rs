//! Each distinct decision, stored once and counted.
//!
//! About seven prefixes share a decision. Entries and the history name it by a four-byte id, and
//! two of them hold the same decision exactly when their ids are equal.

use std::num::NonZeroU32;

use hashbrown::HashTable;

use crate::{Decision, key::spread};

/// The index is cut into parts, so that growing it never takes long.
const PARTS: usize = 256;

/// Names a decision for as long as something holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DecisionId(NonZeroU32);

impl DecisionId {
    #[inline]
    pub(crate) fn place(self) -> usize {
        self.0.get() as usize - 1
    }
}

#[derive(Default)]
struct Stored {
    bytes: Box<[u8]>,
    holders: u32,
    /// Enough of the hash to grow the index without reading `bytes`.
    tag: u32,
}

pub(crate) struct Store {
    stored: Vec<Stored>,
    vacant: Vec<DecisionId>,
    index: Vec<HashTable<DecisionId>>,
}

impl Default for Store {
    fn default() -> Store {
        Store {
            stored: Vec::new(),
            vacant: Vec::new(),
            index: vec![HashTable::new(); PARTS],
        }
    }
}

fn part_and_tag(decision: Decision<'_>) -> (usize, u32) {
    let hash = decision.hash();
    ((hash >> 32) as usize % PARTS, hash as u32)
}

impl Store {
    #[inline]
    pub(crate) fn get(&self, id: DecisionId) -> Decision<'_> {
        Decision::from_bytes(&self.stored[id.place()].bytes).expect("the decision is still held")
    }

    /// Reads both ends of a decision, which seldom spans more than two cache lines.
    #[inline]
    pub(crate) fn touch(&self, id: DecisionId) -> u8 {
        match *self.stored[id.place()].bytes {
            [first, .., last] => first ^ last,
            _ => 0,
        }
    }

    /// Reads the memory that [`Store::intern`] most likely will.
    #[inline]
    pub(crate) fn touch_place_of(&self, decision: Decision<'_>) -> u8 {
        let (part, tag) = part_and_tag(decision);
        let likely = self.index[part].iter_hash(spread(tag.into())).next();
        likely.map_or(0, |&id| self.touch(id))
    }

    pub(crate) fn len(&self) -> usize {
        self.stored.len() - self.vacant.len()
    }

    /// Finds or stores a decision. The caller must go on to hold it.
    #[inline]
    pub(crate) fn intern(&mut self, decision: Decision<'_>) -> DecisionId {
        let (part, tag) = part_and_tag(decision);
        let (index, stored) = (&mut self.index[part], &mut self.stored);
        let hash = spread(tag.into());
        if let Some(&id) = index.find(hash, |id| *stored[id.place()].bytes == *decision.bytes()) {
            return id;
        }
        let id = self.vacant.pop().unwrap_or_else(|| {
            stored.push(Stored::default());
            DecisionId(NonZeroU32::MIN.saturating_add(stored.len() as u32 - 1))
        });
        stored[id.place()] = Stored {
            bytes: decision.bytes().into(),
            holders: 0,
            tag,
        };
        index.insert_unique(hash, id, |id| spread(stored[id.place()].tag.into()));
        id
    }

    #[inline]
    pub(crate) fn hold(&mut self, id: DecisionId) {
        self.stored[id.place()].holders += 1;
    }

    #[inline]
    pub(crate) fn release(&mut self, id: DecisionId) {
        self.stored[id.place()].holders -= 1;
        if self.stored[id.place()].holders > 0 {
            return;
        }
        let (part, tag) = part_and_tag(self.get(id));
        if let Ok(found) = self.index[part].find_entry(spread(tag.into()), |&other| other == id) {
            found.remove();
        }
        self.stored[id.place()] = Stored::default();
        self.vacant.push(id);
    }
}
