//! The filter that a session's memberships make (RFC 4684).

use bgp::{Family, Membership, Opaque};
use ids::ShardId;

use super::{AdjIn, Routes, StaleBelow};
use crate::TargetFilter;

impl AdjIn {
    /// All memberships count, best paths or not (section 3.2), unless their epoch is `below` these.
    pub fn target_filter(&self, below: StaleBelow) -> TargetFilter {
        let Some(Routes { parts, totals, .. }) = self.routes.as_deref() else {
            return TargetFilter::nothing();
        };
        let parts = parts.of::<Opaque>(Family::RtConstrain);
        let all = ShardId::all().flat_map(|shard| parts.routes(shard));
        let live = all.filter(|&(set, _)| !totals.is_stale(set, Family::RtConstrain, &below));
        (live
            .filter_map(|(_, route)| Membership::of(&route.key))
            .map(Membership::targets))
        .collect()
    }
}
