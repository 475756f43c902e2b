//! The routes on which Stratus and another reflector differ, and why.
//!
//! The other's [`Table`] comes from a `session` with it, which gives what it sends a client, or from
//! an `mrt` dump, which gives every path that it has accepted. Ours streams past it, so only one table is
//! in memory. Paths are paired by where they came from, as policy may have changed all the rest.

mod cause;
mod mrt;
mod route;
mod session;

use std::collections::{BTreeMap, BTreeSet};

use bgp::Key;

pub use cause::{Candidate, Finding};
pub use mrt::{MrtReader, read_dump};
pub use route::Route;
use route::Stored;
pub use session::{Client, Session};

/// The other reflector's paths to each prefix.
#[derive(Clone, Default)]
pub struct Table {
    paths: BTreeMap<Key, Vec<Stored>>,
    /// If it is from a dump: whether that has any extended community. FRR leaves them out.
    dump: Option<bool>,
}

impl Table {
    /// How many prefixes it has.
    pub fn prefixes(&self) -> usize {
        self.paths.len()
    }
}

/// How the paths to one prefix differ.
pub struct Difference {
    /// The prefix.
    pub key: Key,
    only_theirs: Vec<Route>,
    only_ours: Vec<Route>,
    /// Ours, and theirs.
    changed: Vec<(Route, Route)>,
    is_from_dump: bool,
}

/// Holds our routes against a table, a prefix at a time.
pub struct Comparison {
    theirs: Table,
    /// Those of the prefix in hand.
    ours: Vec<Route>,
    ignored: BTreeSet<Key>,
    differences: BTreeMap<Key, Difference>,
    prefixes: usize,
}

impl Comparison {
    /// `ignored` are prefixes that are not compared.
    pub fn new(mut theirs: Table, ignored: BTreeSet<Key>) -> Comparison {
        theirs.paths.retain(|key, _| !ignored.contains(key));
        Comparison {
            theirs,
            ours: Vec::new(),
            ignored,
            differences: BTreeMap::new(),
            prefixes: 0,
        }
    }

    /// Takes one of our routes. Those of one prefix must follow each other.
    pub fn add(&mut self, route: Route) {
        if self
            .ours
            .first()
            .is_some_and(|it| it.prefix != route.prefix)
        {
            self.close_prefix();
        }
        self.ours.push(route);
    }

    /// Returns how many prefixes either has, and those on which they differ, in order.
    pub fn finish(mut self) -> (usize, BTreeMap<Key, Difference>) {
        self.close_prefix();
        while let Some((key, theirs)) = self.theirs.paths.pop_first() {
            self.compare(key, Vec::new(), &theirs);
        }
        (self.prefixes, self.differences)
    }

    fn close_prefix(&mut self) {
        let ours = std::mem::take(&mut self.ours);
        let key = ours.first().and_then(|it| it.prefix.parse::<Key>().ok());
        if let Some(key) = key.filter(|key| !self.ignored.contains(key)) {
            let theirs = self.theirs.paths.remove(&key).unwrap_or_default();
            self.compare(key, ours, &theirs);
        }
    }

    fn compare(&mut self, key: Key, mut ours: Vec<Route>, theirs: &[Stored]) {
        self.prefixes += 1;
        let mut theirs = Vec::from_iter(theirs.iter().filter_map(|path| Route::of(&key, path)));
        if let Some(has_extended) = self.theirs.dump {
            (ours.iter_mut().chain(&mut theirs))
                .for_each(|it| it.keep_what_dumps_have(has_extended));
        }
        // Equal paths are paired first, so that one peer's several paths find their own.
        theirs.retain(|path| {
            let is_equal =
                |it: &Route| it.kinship(path).is_some() && it.differences(path).is_empty();
            ours.iter()
                .position(is_equal)
                .map(|at| ours.remove(at))
                .is_none()
        });
        let mut changed = Vec::new();
        theirs.retain(|path| {
            let kin = (0..ours.len())
                .filter_map(|at| Some((ours[at].kinship(path)?, at)))
                .max();
            changed.extend(kin.map(|(_, at)| (ours.remove(at), path.clone())));
            kin.is_none()
        });
        if !(ours.is_empty() && theirs.is_empty() && changed.is_empty()) {
            let difference = Difference {
                key: key.clone(),
                only_theirs: theirs,
                only_ours: ours,
                changed,
                is_from_dump: self.theirs.dump.is_some(),
            };
            self.differences.insert(key, difference);
        }
    }
}
