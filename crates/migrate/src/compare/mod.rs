//! The routes on which Stratus and another reflector differ, and why.
//!
//! The other's [`Table`] comes from a `session` with it, which gives what it sends a client, or from
//! an `mrt` dump, which gives every path that it has accepted. Ours streams past it, so only one table is
//! in memory. Paths are paired by where they came from, as policy may have changed all the rest.

mod cause;
mod mrt;
mod route;
mod session;
#[cfg(test)]
mod tests;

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
    /// The routes that it sends and our decoder refuses, with the reason.
    refused: BTreeMap<(Key, u32), String>,
    /// Those of the session, or those of which the dump has routes.
    families: bgp::Families,
    /// If it is from a dump: whether that has any extended community. FRR leaves them out.
    dump: Option<bool>,
    /// The dump has routes of other families than unicast.
    has_unread_routes: bool,
}

impl Table {
    /// How many prefixes it has.
    pub fn prefixes(&self) -> usize {
        self.paths.len()
    }

    /// Marks the paths that may be a client's own `route`. It is no difference that Stratus does not send it those.
    pub fn mark_clients(&mut self, route: &Route) {
        let Ok(key) = route.prefix.parse::<Key>() else {
            return;
        };
        for path in self.paths.get_mut(&key).into_iter().flatten() {
            path.may_be_clients |= Route::of(&key, path).is_some_and(|it| route.came_like(&it));
        }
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

/// What a comparison has found.
#[derive(Default)]
pub struct Compared {
    /// How many prefixes either has.
    pub prefixes: usize,
    /// Those on which they differ.
    pub differences: BTreeMap<Key, Difference>,
    /// What Stratus has, and the other's table says nothing of.
    pub not_compared: BTreeSet<String>,
    /// Either that family was not dumped, or the other has refused all its routes.
    pub dump_lacks_a_family: bool,
    /// The dump has routes of other families than unicast.
    pub has_unread_routes: bool,
    /// How many routes the other sends that Stratus takes from no peer.
    pub refused: usize,
}

/// Holds our routes against a table, a prefix at a time.
pub struct Comparison {
    theirs: Table,
    /// Those of the prefix in hand.
    ours: Vec<Route>,
    found: Compared,
}

impl Comparison {
    /// It has none of our routes yet.
    pub fn new(theirs: Table) -> Comparison {
        Comparison {
            theirs,
            ours: Vec::new(),
            found: Compared::default(),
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

    /// Compares what is left.
    pub fn finish(mut self) -> Compared {
        self.close_prefix();
        while let Some((key, theirs)) = self.theirs.paths.pop_first() {
            self.compare(key, Vec::new(), &theirs);
        }
        let mut first = BTreeMap::new();
        for ((key, _), why) in &self.theirs.refused {
            first.entry(why).or_insert(key);
        }
        let each = first.iter().map(|(why, key)| {
            format!("the other's routes that Stratus refuses, such as {key}: {why}")
        });
        self.found.not_compared.extend(each);
        self.found.has_unread_routes = self.theirs.has_unread_routes;
        if self.theirs.has_unread_routes {
            let what = "the dump's routes of other families than unicast";
            self.found.not_compared.insert(what.to_owned());
        }
        self.found.refused = self.theirs.refused.len();
        self.found
    }

    fn close_prefix(&mut self) {
        let ours = std::mem::take(&mut self.ours);
        let key = ours.first().and_then(|it| it.prefix.parse::<Key>().ok());
        match key {
            Some(key) if self.theirs.families.contains(key.family()) => {
                let theirs = self.theirs.paths.remove(&key).unwrap_or_default();
                self.compare(key, ours, &theirs);
            }
            Some(key) => {
                let source = self.theirs.dump.map_or("session", |_| "dump");
                let what = format!("the family {}, which the {source} lacks", key.family());
                self.found.not_compared.insert(what);
                self.found.dump_lacks_a_family = self.theirs.dump.is_some();
            }
            None => {}
        }
    }

    fn compare(&mut self, key: Key, mut ours: Vec<Route>, theirs: &[Stored]) {
        self.found.prefixes += 1;
        let mut theirs = Vec::from_iter(theirs.iter().filter_map(|path| Route::of(&key, path)));
        if let Some(has_extended) = self.theirs.dump {
            if !has_extended && ours.iter().any(Route::has_extended_communities) {
                let what = "extended communities, of which the dump has none (FRR leaves them out)";
                self.found.not_compared.insert(what.to_owned());
            }
            if !ours.is_empty() && theirs.iter().any(|it| it.lacks_next_hop) {
                let what =
                    "the next hops that the dump lacks, such as the IPv6 ones of IPv4 routes";
                self.found.not_compared.insert(what.to_owned());
            }
            (ours.iter_mut().chain(&mut theirs))
                .for_each(|it| it.keep_what_dumps_have(has_extended));
        }
        let own_id = |paths: &[Route]| paths.iter().find_map(Route::last_cluster);
        if let Some((here, there)) = own_id(&ours).zip(own_id(&theirs))
            && here != there
        {
            let what =
                format!("the cluster id in CLUSTER_LIST, which is {here} here and {there} there");
            self.found.not_compared.insert(what);
            theirs.iter_mut().for_each(|it| it.set_last_cluster(here));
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
        theirs.retain(|it| !it.may_be_clients);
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
            self.found.differences.insert(key, difference);
        }
    }
}
