//! Stale routes, for graceful restart (RFC 4724) and enhanced route refresh (RFC 7313).
//!
//! Every route carries the refresh epoch in which it was last announced. When the peer has sent a
//! family again, that family's routes of earlier epochs are stale. They count as withdrawn at once,
//! but stay until they are purged, so that any copy can still list them.

use std::collections::BTreeSet;

use bgp::{Format, Key, Route, WireRoute, with_format};
use ids::ShardId;

use super::{AdjIn, RefreshEpoch, Routes, StaleBelow, totals::Totals};
use crate::family::{TableFormat, for_each_family};

impl AdjIn {
    /// Routes that are announced from now on belong to `epoch`. One that was last announced in
    /// another counts as changed.
    #[inline]
    pub fn set_epoch(&mut self, epoch: RefreshEpoch) {
        self.epoch = epoch;
    }

    /// Routes of earlier epochs count as withdrawn from now on.
    pub fn set_stale_below(&mut self, stale_below: StaleBelow) {
        self.stale_below = stale_below;
    }

    /// Calls `found` with each route of a shard whose epoch is `below` these. Returns how many it saw.
    pub fn find_below(
        &self,
        shard: ShardId,
        below: StaleBelow,
        mut found: impl FnMut(WireRoute<'_>),
    ) -> usize {
        let Some(Routes { parts, totals, .. }) = self.routes.as_deref() else {
            return 0;
        };
        let (mut seen, mut buffer) = (0, Vec::new());
        for_each_family!(F => for (set, route) in parts.of::<F>().routes(shard) {
            seen += 1;
            if totals.is_stale(set, F::FAMILY, below) {
                found(route.to_wire(&mut buffer));
            }
        });
        seen
    }

    /// Whether it has the route that has the key and path id of `name`, in an epoch `below` these.
    fn is_below(&self, name: WireRoute<'_>, below: StaleBelow) -> bool {
        with_format!(name.family, F => {
            let held = self.routes.as_deref().zip(name.parse::<F>());
            held.is_some_and(|(Routes { parts, totals, .. }, name)| {
                let found = Totals::find(parts.of::<F>(), name);
                found.is_some_and(|(set, _)| totals.is_stale(set, F::FAMILY, below))
            })
        })
    }

    /// Calls `found` with each other path to the key of `name` whose epoch is `below` these, unless that
    /// key is `done`. It is then, if it has another path at all. Returns how many paths it saw.
    pub fn find_beside(
        &self,
        name: WireRoute<'_>,
        below: StaleBelow,
        done: &mut BTreeSet<Key>,
        mut found: impl FnMut(ShardId, WireRoute<'_>),
    ) -> usize {
        let (mut seen, mut buffer) = (0, Vec::new());
        with_format!(name.family, F => {
            let Some((routes, name)) = self.routes.as_deref().zip(name.parse::<F>()) else {
                return 0;
            };
            let (shard, key) = (F::shard(&name.key), Key::from(Clone::clone(&name.key)));
            let part = routes.parts.of::<F>().get(shard).filter(|_| !done.contains(&key));
            let ids = part.into_iter().flat_map(|part| part.path_ids(&name.key));
            for path_id in ids.filter(|&id| id != name.path_id) {
                let other = Route::<F>::named(Clone::clone(&name.key), path_id).to_wire(&mut buffer);
                guard::progress();
                seen += 1;
                if self.is_below(other, below) {
                    found(shard, other);
                }
            }
            done.extend((seen > 0).then_some(key));
        });
        seen
    }

    /// Removes the routes of a shard whose epoch is `below` these. Returns how many it saw.
    pub fn purge(&mut self, shard: ShardId, below: StaleBelow) -> usize {
        let Some(Routes { parts, totals, .. }) = self.routes.as_deref_mut() else {
            return 0;
        };
        let mut seen = 0;
        for_each_family!(F => {
            let all = parts.of::<F>().routes(shard).inspect(|_| seen += 1);
            let stale = Vec::from_iter(all.filter(|&(set, _)| totals.is_stale(set, F::FAMILY, below)));
            for (_, route) in stale {
                totals.remove(parts.of_mut::<F>(), &route);
            }
        });
        seen
    }
}
