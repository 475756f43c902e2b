//! Which changes a record has, so that a disk can tell a descendant from a stranger.
//!
//! Stamps and versions cannot. Each first start counts anew, and so does a cluster that was founded
//! from old disks, so a higher number may lack what a lower one has.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::settings::Settings;

/// A disk that has missed more is taken for a stranger's, which only means that a copy is kept.
const MOST_KEPT: usize = 256;
/// Stands first, with the version at which the lineage begins, if there were earlier ones.
const UNKNOWN: u64 = 0;

/// Each generation that made changes, and how many, the oldest first. Before them stands a hash of
/// the configuration that it all began with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<(u64, u64)>);

impl Lineage {
    /// For a file, or for a record of a release that kept no lineage.
    pub(crate) fn beginning_with(version: u64, settings: &Settings) -> Lineage {
        let hash = |seed, text: &String| xxh3_64_with_seed(text.as_bytes(), seed);
        let origin = [&settings.text, &settings.history];
        let unknown = (version > 1).then_some((UNKNOWN, version));
        let origin = (origin.into_iter().fold(version, hash), 0);
        Lineage(unknown.into_iter().chain([origin]).collect())
    }

    /// Whether it cannot tell what came at this `version`, as no lineage was kept until a later one.
    pub(crate) fn begins_after(&self, version: u64) -> bool {
        (self.0.first()).is_some_and(|&(first, until)| first == UNKNOWN && version < until)
    }

    pub(crate) fn note_change(&mut self, generation: u64) {
        match self.0.last_mut() {
            Some((last, changes)) if *last == generation => *changes += 1,
            _ => self.0.push((generation, 1)),
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_KEPT));
    }

    /// Whether every change of `earlier` came before this.
    pub(crate) fn includes(&self, earlier: &Lineage) -> bool {
        let has = |&(generation, changes): &(u64, u64)| {
            (self.0.iter()).any(|it| it.0 == generation && it.1 >= changes)
        };
        earlier.0.last().is_some_and(has)
    }
}
