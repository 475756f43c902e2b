//! The records of all of a log's lists, by author and number, so that comparing two logs costs only their difference.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use super::{Record, Versions};

/// Each with the number of lists that hold it.
#[derive(Default)]
pub(super) struct Kept(BTreeMap<(u64, u64), (Arc<Record>, u8)>);

impl Kept {
    pub(super) fn hold(&mut self, record: &Arc<Record>) -> Arc<Record> {
        let entry = self.0.entry((record.stamp.author, record.stamp.number));
        entry.or_insert_with(|| (record.clone(), 0)).1 += 1;
        record.clone()
    }

    pub(super) fn release(&mut self, record: &Record) {
        if let Entry::Occupied(mut it) = self.0.entry((record.stamp.author, record.stamp.number)) {
            it.get_mut().1 -= 1;
            if it.get().1 == 0 {
                it.remove();
            }
        }
    }

    pub(super) fn versions(&self) -> Versions {
        let before = |&(author, _): &_| self.0.range(..(author, 0)).next_back().map(|it| *it.0);
        std::iter::successors(self.0.keys().next_back().copied(), before).collect()
    }

    /// Those that a node lacks which `has` these versions, in order of author and number.
    pub(super) fn beyond(&self, has: &Versions) -> impl Iterator<Item = &Arc<Record>> {
        self.versions().into_keys().flat_map(|author| {
            let first =
                (has.get(&author)).map_or(Included((author, 0)), |&it| Excluded((author, it)));
            (self.0.range((first, Included((author, u64::MAX))))).map(|(_, it)| &it.0)
        })
    }
}
