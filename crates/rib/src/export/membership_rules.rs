//! Which paths of a route target membership a group may be sent.
//!
//! A membership stands for all the peers that have sent it (RFC 4684 section 3.2). So a group from which the best
//! path is hidden is offered the best that is not, and the decision process has to ask export which those are.

use std::sync::Arc;

use bgp::{Dialect, Families, Family, Membership, Opaque, Route};
use config::{Config, LocationId};

use super::update_group::UpdateGroup;
use crate::Path;

/// The export rules of the groups that share one ranking of memberships.
pub(crate) struct MembershipRules {
    pub(crate) ranking: LocationId,
    pub(crate) location: LocationId,
    group: Arc<UpdateGroup>,
}

impl MembershipRules {
    /// None if `ranking` is only a location.
    pub(crate) fn of(config: &Config, ranking: LocationId) -> Option<MembershipRules> {
        let group = config.membership_groups.get(&ranking)?;
        // Long-lived stale paths rank last, and so hide no other from a session that does not take them.
        let dialect = Dialect {
            families: Families::only(Family::RtConstrain),
            four_byte_as: true,
            takes_stale: true,
            ..Dialect::default()
        };
        Some(MembershipRules {
            ranking,
            location: group.location,
            group: UpdateGroup::new(config, group, &dialect, Family::RtConstrain),
        })
    }

    pub(crate) fn admit(&self, path: &Path<'_>) -> bool {
        // No policy can tell one membership from another, so the longest stands for all.
        let longest = Membership::new(0, 0, 64).expect("a target has 64 bits");
        let route = Route::<Opaque>::named(longest.key(), 1);
        self.group.sent_attributes(&route, path).is_some()
    }

    /// What that costs, as so many bytes read.
    pub(crate) fn cost_of(&self, path: &Path<'_>) -> usize {
        self.group.cost_of_attributes(path.attrs.len())
    }
}
