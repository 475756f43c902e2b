//! The homes of the routes that can replace each other at a PE: one MAC or prefix, under several route distinguishers.
//!
//! Announcements precede withdrawals only within a home. So a shard's owner proposes a new route with the home of such a
//! *sibling*, whatever its own lowest target is. The log carries that choice, so nodes need not agree on this index.
//!
//! It has all MACs. Of other routes it has only the *displaced* ones, which do not lie in the home of their present
//! lowest target. The rest are found by searching that home.

use std::hash::BuildHasher;

use bgp::AttrView;
use hashbrown::{HashMap, HashSet, HashTable};
use smallvec::{SmallVec, smallvec};

use super::table::Table;
use crate::{
    Decision,
    family::{TableFormat, spread},
    limits::SLICE,
    position::{Home, Position, Span},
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
/// One batch looks at no more rows for the siblings that the index lacks (I10).
const SEARCHED_ROWS: usize = 8 * SLICE;

/// What the index knows of a decision.
#[derive(PartialEq)]
struct Traits {
    /// Those of a MAC. Any other route has a hash of all its targets, and the home that they would give it.
    targets: SmallVec<[u64; MOST_TARGETS]>,
    /// A hash, for a MAC.
    next_hop: u16,
    /// So many routes may have one name.
    most_routes: u16,
}

impl Traits {
    /// None for a route that lies where its decision would place it, unless it is a MAC.
    fn in_home<F: TableFormat>(key: &F::Key, decision: Decision<'_>, home: Home) -> Option<Traits> {
        (F::is_unique_without_rd(key) || home != Home::of(F::family(key), decision))
            .then(|| Traits::of::<F>(key, decision))?
    }

    fn of<F: TableFormat>(key: &F::Key, decision: Decision<'_>) -> Option<Traits> {
        let attrs = AttrView::new(decision.best()?.attrs).ok()?;
        if !F::is_unique_without_rd(key) {
            let hashes = attrs.route_targets().map(|it| SecretHash.hash_one(it));
            let usual = Home::of(F::family(key), decision);
            return Some(Traits {
                targets: smallvec![hashes.fold(0, u64::wrapping_add), usual.0.into()],
                next_hop: 0,
                most_routes: u16::MAX,
            });
        }
        Some(Traits {
            targets: std::iter::once(ANY_TARGET)
                .chain(attrs.route_targets())
                .take(MOST_TARGETS)
                .collect(),
            next_hop: (spread(SecretHash.hash_one(attrs.next_hop())) >> 48) as u16,
            most_routes: MOST_SIBLINGS,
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

fn is_full(part: &HashTable<Entry>, name: u32, most_routes: u16) -> bool {
    let routes = || named(part, name).map(|it| usize::from(it.routes));
    routes().count() >= MOST_SIBLINGS.into() || routes().sum::<usize>() >= most_routes.into()
}

impl Siblings {
    /// Follows a route from one newest decision to the next.
    pub(super) fn replace<F: TableFormat>(
        &mut self,
        (key, home): (&F::Key, Home),
        decisions: [Option<Decision<'_>>; 2],
    ) {
        let [old, new] = decisions.map(|it| Traits::in_home::<F>(key, it?, home));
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
                if !(is_new && is_full(&self.0[part], name, traits.most_routes)) {
                    count(&mut self.0[part], entry, is_new);
                }
            }
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.0.iter().map(HashTable::allocation_size).sum()
    }
}

/// The pages that one batch has searched for siblings.
#[derive(Default)]
pub(crate) struct Searched {
    /// By a page's start and a home: the live routes' hashes without their route distinguishers.
    found: HashMap<(Position, Home), HashSet<u64, SecretHash>, SecretHash>,
    rows: usize,
}

impl<F: TableFormat> Table<F> {
    /// The home of the siblings that share most targets with a new MAC. Those at other PEs come first,
    /// as a PE may give the routes of all its VPNs a target of its site.
    pub(crate) fn home_of_macs(&self, key: &F::Key, decision: Decision<'_>) -> Option<Home> {
        let parts = &self.siblings.0;
        let traits = (!parts.is_empty()).then(|| Traits::of::<F>(key, decision))??;
        let mut votes = SmallVec::<[_; 8]>::new();
        for (part, name) in traits.names::<F>(key) {
            if !is_full(&parts[part], name, traits.most_routes) {
                let entries = named(&parts[part], name);
                votes.extend(entries.map(|it| (it.next_hop != traits.next_hop, it.home, name)));
            }
        }
        votes.sort_unstable();
        votes.dedup();
        let tallies = votes.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
        Some(tallies.max_by_key(|it| (it[0].0, it.len()))?[0].1)
    }

    /// For any other new route: the home of a displaced sibling with the same targets, and of one with the same
    /// lowest. Of several it is the `preferred` one, or else that with most routes. But routes in several homes
    /// that share only their lowest target are most likely of several VPNs, and are not followed (bug 1362).
    pub(crate) fn displaced_siblings(
        &self,
        key: &F::Key,
        decision: Decision<'_>,
        preferred: Option<Home>,
    ) -> [Option<Home>; 2] {
        let parts = &self.siblings.0;
        let traits = (!parts.is_empty()).then(|| Traits::of::<F>(key, decision));
        let mut names = traits.iter().flatten().flat_map(|it| it.names::<F>(key));
        std::array::from_fn(|n| {
            let (part, name) = names.next()?;
            let rank = |it: &&Entry| (Some(it.home) == preferred, it.routes, it.home);
            let home = named(&parts[part], name).max_by_key(rank)?.home;
            (n == 0 || named(&parts[part], name).all(|it| it.home == home)).then_some(home)
        })
    }

    /// Whether a live route in a home differs from `key` only in its route distinguisher.
    pub(crate) fn has_sibling_in(&self, home: Home, key: &F::Key, searched: &mut Searched) -> bool {
        let name = |key: &F::Key| SecretHash.hash_one(F::without_rd(key));
        let Searched { found, rows } = searched;
        (self.pages(Span::of_place(home.position::<F>(key)))).any(|page| {
            let names = found.entry((page.span.start, home)).or_insert_with(|| {
                *rows += page.rows.len();
                let all = (*rows <= SEARCHED_ROWS).then_some(&page.rows);
                let live = all.into_iter().flatten();
                let live = live.filter(|it| it.home == home && !it.value.is_absent());
                live.map(|it| name(&it.key)).collect()
            });
            names.contains(&name(key))
        })
    }
}

/// A route that found its name full may take another's count with it, so no entry outlives its routes.
fn count(part: &mut HashTable<Entry>, entry: Entry, is_new: bool) {
    let hash = |it: &Entry| spread(it.name.into());
    let is_it =
        |it: &Entry| (it.name, it.home, it.next_hop) == (entry.name, entry.home, entry.next_hop);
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
