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

/// A generation, and a number of its changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Point(u64, u64);

/// Each generation that was established, and how many changes it made, the oldest first. Before them
/// stands a hash of the configuration that it all began with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<(u64, u64)>);

impl Lineage {
    /// For a file.
    pub(crate) fn beginning_with(version: u64, settings: &Settings) -> Lineage {
        let hash = |seed, text: &String| xxh3_64_with_seed(text.as_bytes(), seed);
        let origin = [&settings.text, &settings.history];
        Lineage(vec![(origin.into_iter().fold(version, hash), 0)])
    }

    /// For a record of a release that kept no lineage.
    pub(crate) fn unknown_until(version: u64, settings: &Settings) -> Lineage {
        let mut lineage = Lineage::beginning_with(version, settings);
        lineage.0.insert(0, (UNKNOWN, version));
        lineage
    }

    /// Whether it goes back to a file, with nothing left out.
    pub(crate) fn is_whole(&self) -> bool {
        self.0.len() < MOST_KEPT && !self.begins_after(0)
    }

    /// Whether it cannot tell what came at this `version`, as no lineage was kept until a later one.
    pub(crate) fn begins_after(&self, version: u64) -> bool {
        (self.0.first()).is_some_and(|&(first, until)| first == UNKNOWN && version < until)
    }

    pub(crate) fn note_generation(&mut self, generation: u64) {
        self.note(generation, 0);
    }

    pub(crate) fn note_change(&mut self, generation: u64) {
        self.note(generation, 1);
    }

    fn note(&mut self, generation: u64, more: u64) {
        match self.0.last_mut() {
            Some((last, changes)) if *last == generation => *changes += more,
            _ => self.0.push((generation, more)),
        }
        self.0.drain(..self.0.len().saturating_sub(MOST_KEPT));
    }

    /// Whether every change of `earlier` came before this.
    pub(crate) fn includes(&self, earlier: &Lineage) -> bool {
        let mut newest_first = earlier.points().rev();
        (newest_first.find(|&it| it.1 > 0 || self.has(it))).is_some_and(|it| self.has(it))
    }

    fn points(&self) -> impl DoubleEndedIterator<Item = Point> {
        let known = self.0.iter().filter(|it| it.0 != UNKNOWN);
        known.map(|&(generation, changes)| Point(generation, changes))
    }

    /// Its last point. The beginning is none, as any cluster may have begun with the same file.
    /// But that it began with a gap is one, which all that follow from it have, and no whole lineage.
    pub(crate) fn end(&self) -> Option<Point> {
        let gap = self.begins_after(0).then_some(Point(UNKNOWN, 0));
        self.points().skip(1).last().or(gap)
    }

    pub(crate) fn has(&self, point: Point) -> bool {
        self.depth(point).is_some()
    }

    /// Orders the points that it has.
    pub(crate) fn depth(&self, Point(generation, changes): Point) -> Option<(usize, u64)> {
        let at = (self.0.iter()).rposition(|it| it.0 == generation && it.1 >= changes)?;
        Some((at, changes))
    }
}
