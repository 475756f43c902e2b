//! Stale routes, for graceful restart (RFC 4724) and enhanced route refresh (RFC 7313).
//!
//! Every route carries the refresh epoch in which it was last announced. When the peer has sent a
//! family again, that family's routes of earlier epochs are stale. They count as withdrawn at once,
//! but stay until they are purged, so that any copy can still list them.

use bgp::{Format, Key, with_format};
use ids::ShardId;

use super::{AdjIn, RefreshEpoch, Routes, StaleBelow};
use crate::{
    family::{TableFormat, typed},
    tables::each_table,
};

impl AdjIn {
    /// Routes that are announced from now on belong to `epoch`. One that was last announced in
    /// another counts as changed.
    #[inline]
    pub fn set_epoch(&mut self, epoch: RefreshEpoch) {
        self.epoch = epoch;
    }

    /// Routes of earlier epochs count as withdrawn from now on.
    pub fn set_stale_below(&mut self, stale_below: StaleBelow) {
        if self.stale_below != stale_below {
            self.change_log.take();
        }
        self.stale_below = stale_below;
        self.discount_below(stale_below);
    }

    /// Routes of earlier epochs are long-lived stale from now on, or count as withdrawn if they have NO_LLGR.
    pub fn set_long_lived_below(&mut self, below: StaleBelow) {
        self.long_lived_below = below;
        self.discount_below(self.stale_below);
    }

    /// Those of one shard, unless they count as withdrawn, with equal attributes next to each other.
    pub fn list_long_lived(&self, shard: ShardId) -> crate::RouteList {
        self.list_if(shard, |family, epoch| {
            (self.stale_below[family]..self.long_lived_below[family]).contains(&epoch)
        })
    }

    /// How many live routes were announced in `epoch` or later.
    pub fn live_len_since(&self, epoch: RefreshEpoch) -> usize {
        (self.routes.as_ref()).map_or(0, |routes| routes.totals.census.len_since(epoch))
    }

    /// The routes of earlier epochs that it now has no longer count towards `max_prefixes`.
    #[inline]
    pub fn discount_below(&mut self, below: StaleBelow) {
        if let Some(routes) = &mut self.routes {
            routes
                .totals
                .census
                .discount_below(&below, &self.long_lived_below);
        }
    }

    /// Calls `found` with the id of each path to `key` whose epoch is `below` these. Returns how many paths it saw.
    pub fn find_below(&self, key: &Key, below: StaleBelow, mut found: impl FnMut(u32)) -> usize {
        let Some(Routes { parts, totals, .. }) = self.routes.as_deref() else {
            return 0;
        };
        let mut seen = 0;
        with_format!(key.family(), F => {
            let (family, key) = (key.family(), typed::<F>(key));
            if let Some(part) = parts.of::<F>(family).get(F::shard(&key)) {
                for path_id in part.path_ids(&key) {
                    seen += 1;
                    let held = part.get(&key, path_id);
                    if held.is_some_and(|it| totals.is_stale(it.set, family, &below)) {
                        found(path_id);
                    }
                }
            }
        });
        seen
    }

    /// Removes the routes of a shard whose epoch is `below` these. Returns how many it saw.
    pub fn purge(&mut self, shard: ShardId, below: StaleBelow) -> usize {
        let Some(Routes { parts, totals, .. }) = self.routes.as_deref_mut() else {
            return 0;
        };
        let mut seen = 0;
        each_table!(parts, (F, _, parts) => {
            let all = parts.routes(shard).inspect(|_| seen += 1);
            let stale = Vec::from_iter(all.filter(|(set, route)| totals.is_stale(*set, F::family(&route.key), &below)));
            for (_, route) in stale {
                totals.remove(parts, &route);
            }
        });
        seen
    }
}
