//! Whether a peer has been sent what follows from a change of the configuration.

use bgp::Dialect;
use config::{Config, Group};
use ids::LogIndex;

use super::{AdjRibOut, adj_rib_out::View, update_group::UpdateGroup};
use crate::PolicyVersion;

impl AdjRibOut {
    /// Whether all of it follows `version` or a later one, and has every change up to `index`, withdrawals too.
    /// The Loc-RIB must have had that version in force at that index, and `config` must be no older.
    pub fn has_reached(
        &self,
        (version, index): (PolicyVersion, LogIndex),
        (config, group, dialect): (&Config, &Group, &Dialect),
    ) -> bool {
        dialect.families.iter().all(|family| {
            // An empty view names no rules, so it may date from a policy that rejected everything.
            let is_due_nothing = || {
                let group = UpdateGroup::new(config, group, dialect, family);
                group.sends_nothing() || index == LogIndex(0) && group.own_default().is_none()
            };
            let has_reached = |view: View| match view.is_empty() {
                true => is_due_nothing(),
                false => view.rules.oldest >= version.0 && view.complete_at() >= index,
            };
            (self.of(family)).map_or_else(is_due_nothing, |it| it.ranges.views().all(has_reached))
        })
    }
}
