//! The homes of the routes that can replace each other at a PE: one MAC, under several route distinguishers.
//!
//! Announcements precede withdrawals only within a home. So a shard's owner proposes a new route with the home of such a
//! *sibling*, whatever its own lowest target is. The log carries that choice, so nodes need not agree on this index.

use std::hash::BuildHasher;

use bgp::AttrView;
use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::{
    Decision,
    family::{TableFormat, spread},
    position::Home,
    secret::SecretHash,
};

/// A route is found by so many of its targets (I9).
const MOST_TARGETS: usize = 8;
/// So many routes to one MAC most likely belong to several tenants.
/// In one home, every filter would have to search them all.
const MOST_SIBLINGS: u16 = 16;
/// A MAC is also found without a common target. Its real targets still tell tenants apart that use the same one.
const ANY_TARGET: u64 = 0;
/// Growing one part is a short step.
const PARTS: usize = 256;

/// What the index knows of a decision.
#[derive(PartialEq)]
struct Traits {
    targets: SmallVec<[u64; MOST_TARGETS]>,
    /// A hash.
    next_hop: u16,
}

impl Traits {
    fn of<F: TableFormat>(key: &F::Key, decision: Decision<'_>) -> Option<Traits> {
        F::is_unique_without_rd(key).then_some(())?;
        let attrs = AttrView::new(decision.best()?.attrs).ok()?;
        Some(Traits {
            targets: std::iter::once(ANY_TARGET)
                .chain(attrs.route_targets())
                .take(MOST_TARGETS)
                .collect(),
            next_hop: (spread(SecretHash.hash_one(attrs.next_hop())) >> 48) as u16,
        })
    }

    /// For each target, the part of the index and the name there.
    fn names<F: TableFormat>(&self, key: &F::Key) -> impl Iterator<Item = (usize, u32)> {
        self.targets.iter().map(move |target| {
            let hash = SecretHash.hash_one((F::without_rd(key), target));
            ((hash >> 32) as usize % PARTS, hash as u32)
        })
    }
}

#[derive(Clone, Copy)]
struct Entry {
    name: u32,
    home: Home,
    next_hop: u16,
    routes: u16,
}

#[derive(Clone, Default)]
pub(super) struct Siblings(Vec<HashTable<Entry>>);

fn named(part: &HashTable<Entry>, name: u32) -> impl Iterator<Item = &Entry> {
    (part.iter_hash(spread(name.into()))).filter(move |it| it.name == name)
}

fn is_full(part: &HashTable<Entry>, name: u32) -> bool {
    named(part, name).map(|it| it.routes).sum::<u16>() >= MOST_SIBLINGS
}

impl Siblings {
    /// Follows a route from one newest decision to the next.
    pub(super) fn replace<F: TableFormat>(
        &mut self,
        (key, home): (&F::Key, Home),
        decisions: [Option<Decision<'_>>; 2],
    ) {
        let [old, new] = decisions.map(|it| Traits::of::<F>(key, it?));
        if old == new {
            return;
        }
        self.0.resize_with(PARTS, HashTable::new);
        let sides = [(old, false), (new, true)].into_iter();
        for (traits, is_new) in sides.filter_map(|it| Some((it.0?, it.1))) {
            for (part, name) in traits.names::<F>(key) {
                let (next_hop, routes) = (traits.next_hop, 1);
                let entry = Entry {
                    name,
                    home,
                    next_hop,
                    routes,
                };
                count(&mut self.0[part], entry, is_new);
            }
        }
    }

    /// The home of the siblings that share most targets with a new route. Those at other PEs come first,
    /// as a PE may give the routes of all its VPNs a target of its site.
    pub(super) fn home_for<F: TableFormat>(
        &self,
        key: &F::Key,
        decision: Decision<'_>,
    ) -> Option<Home> {
        let traits = (!self.0.is_empty()).then(|| Traits::of::<F>(key, decision))??;
        let mut votes = SmallVec::<[_; 8]>::new();
        for (part, name) in traits.names::<F>(key) {
            if !is_full(&self.0[part], name) {
                let entries = named(&self.0[part], name);
                votes.extend(entries.map(|it| (it.next_hop != traits.next_hop, it.home, name)));
            }
        }
        votes.sort_unstable();
        votes.dedup();
        let tallies = votes.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
        Some(tallies.max_by_key(|it| (it[0].0, it.len()))?[0].1)
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.iter().map(HashTable::allocation_size).sum()
    }
}

/// A route that found its name full may take another's count with it, so no entry outlives its routes.
fn count(part: &mut HashTable<Entry>, entry: Entry, is_new: bool) {
    let hash = |it: &Entry| spread(it.name.into());
    let is_it =
        |it: &Entry| (it.name, it.home, it.next_hop) == (entry.name, entry.home, entry.next_hop);
    if is_new && is_full(part, entry.name) {
        return;
    }
    match part.find_entry(hash(&entry), is_it) {
        Ok(found) if is_new => found.into_mut().routes += 1,
        Ok(found) if found.get().routes > 1 => found.into_mut().routes -= 1,
        Ok(found) => _ = found.remove(),
        Err(_) if is_new => _ = part.insert_unique(hash(&entry), entry, hash),
        Err(_) => {}
    }
    if part.capacity() > 4 * part.len() {
        part.shrink_to(2 * part.len(), hash);
    }
}
