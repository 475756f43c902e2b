//! How many routes each refresh epoch has, so that those which a marker or a timer ends stop counting without a walk.

use std::collections::{BTreeMap, BTreeSet};

use bgp::{ByFamily, Families, Family};

use super::{RefreshEpoch, StaleBelow};
use crate::pool::PoolId;

#[derive(Default)]
pub(super) struct Census {
    /// The routes without NO_LLGR, and those with it, which end earlier.
    by_epoch: ByFamily<[BTreeMap<RefreshEpoch, usize>; 2]>,
    /// The attribute sets with NO_LLGR.
    short_lived: BTreeSet<PoolId>,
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
        let all = self.families.iter().flat_map(|it| &self.by_epoch[it]);
        all.flat_map(|it| it.range(epoch..)).map(|it| it.1).sum()
    }

    /// Call it before any route is added with this attribute set.
    #[inline]
    pub(super) fn meet(&mut self, set: PoolId, attrs: &[u8]) {
        let may_have_it =
            attrs.contains(&0xff) && attrs.windows(4).any(|it| it == bgp::NO_LLGR.to_be_bytes());
        match may_have_it && crate::stale_mark::marked(attrs).is_none() {
            true => self.short_lived.insert(set),
            false => self.short_lived.remove(&set),
        };
    }

    #[inline]
    fn counts(&mut self, family: Family, set: PoolId) -> &mut BTreeMap<RefreshEpoch, usize> {
        &mut self.by_epoch[family][usize::from(self.short_lived.contains(&set))]
    }

    #[inline]
    pub(super) fn add(&mut self, family: Family, set: PoolId, epoch: RefreshEpoch, routes: usize) {
        *self.counts(family, set).entry(epoch).or_default() += routes;
        self.families.insert(family);
        self.by_family[family] += routes;
        self.len += routes;
    }

    /// The route may be of an epoch that has been discounted.
    #[inline]
    pub(super) fn remove(&mut self, family: Family, set: PoolId, epoch: RefreshEpoch) {
        let counts = self.counts(family, set);
        if let Some(count) = counts.get_mut(&epoch) {
            *count -= 1;
            if *count == 0 {
                counts.remove(&epoch);
            }
            self.by_family[family] -= 1;
            self.len -= 1;
        }
    }

    pub(super) fn discount_below(&mut self, dead: &StaleBelow, long_lived: &StaleBelow) {
        for family in self.families.iter() {
            let ends = [dead[family], dead[family].max(long_lived[family])];
            for (counts, below) in self.by_epoch[family].iter_mut().zip(ends) {
                while let Some(oldest) = counts.first_entry().filter(|it| *it.key() < below) {
                    guard::progress();
                    let count = oldest.remove();
                    self.by_family[family] -= count;
                    self.len -= count;
                }
            }
        }
    }
}
