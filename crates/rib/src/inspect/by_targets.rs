//! Counts by set of route targets, from which those of any number of filters follow without another walk of the table.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use smallvec::SmallVec;

use crate::{TargetFilter, secret::SecretHash};

/// The targets of one path.
pub(super) type Targets = SmallVec<[u64; 2]>;

#[derive(Clone, Debug, Default)]
pub(super) struct ByTargets<T> {
    sums: Vec<T>,
    places: HashMap<Targets, usize, SecretHash>,
    index: BTreeSet<(u64, usize)>,
}

impl<T: Default> ByTargets<T> {
    pub(super) fn of(&mut self, targets: Targets) -> &mut T {
        let place = *self.places.entry(targets).or_insert_with_key(|targets| {
            (self.index).extend(targets.iter().map(|&it| (it, self.sums.len())));
            self.sums.push(T::default());
            self.sums.len() - 1
        });
        &mut self.sums[place]
    }

    pub(super) fn passed_by(&self, filter: &TargetFilter) -> impl Iterator<Item = &T> + use<'_, T> {
        let found = (filter.ranges())
            .flat_map(|it| self.index.range((*it.start(), 0)..=(*it.end(), usize::MAX)));
        (BTreeSet::from_iter(found.map(|it| it.1)).into_iter()).map(|place| &self.sums[place])
    }
}
