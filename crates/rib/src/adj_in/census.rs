//! How many routes each refresh epoch has, so that those which a marker ends stop counting without a walk.

use std::collections::BTreeMap;

use bgp::{ByFamily, Families, Family};

use super::{RefreshEpoch, StaleBelow};

#[derive(Default)]
pub(super) struct Census {
    by_epoch: ByFamily<BTreeMap<RefreshEpoch, usize>>,
    /// Those that have ever had a route.
    families: Families,
    by_family: ByFamily<usize>,
    len: usize,
}

impl Census {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn len_of(&self, family: Family) -> usize {
        self.by_family[family]
    }

    pub(super) fn len_since(&self, epoch: RefreshEpoch) -> usize {
        let counts = (self.families.iter()).flat_map(|it| self.by_epoch[it].range(epoch..));
        counts.map(|(_, count)| count).sum()
    }

    #[inline]
    pub(super) fn add(&mut self, family: Family, epoch: RefreshEpoch) {
        *self.by_epoch[family].entry(epoch).or_default() += 1;
        self.families.insert(family);
        self.by_family[family] += 1;
        self.len += 1;
    }

    /// The route may be of an epoch that has been discounted.
    #[inline]
    pub(super) fn remove(&mut self, family: Family, epoch: RefreshEpoch) {
        let counts = &mut self.by_epoch[family];
        if let Some(count) = counts.get_mut(&epoch) {
            (*count, self.len) = (*count - 1, self.len - 1);
            self.by_family[family] -= 1;
            if *count == 0 {
                counts.remove(&epoch);
            }
        }
    }

    pub(super) fn discount_below(&mut self, below: StaleBelow) {
        for family in self.families.iter() {
            let (counts, below) = (&mut self.by_epoch[family], below[family]);
            while let Some(oldest) = counts.first_entry().filter(|it| *it.key() < below) {
                guard::progress();
                let count = oldest.remove();
                self.by_family[family] -= count;
                self.len -= count;
            }
        }
    }
}
