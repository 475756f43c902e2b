//! What two configurations alone tell of the decisions that are made under them.

use config::{Config, Group, Location};

/// Whether some prefix may get other paths, or rank them otherwise.
pub(crate) fn may_change_table(old: &Config, new: &Config) -> bool {
    let differs = |(was, is): (&Group, &Group)| (was.role, was.families) != (is.role, is.families);
    old.import_fingerprint() != new.import_fingerprint()
        || old.routes != new.routes
        || old.router.drained_peers != new.router.drained_peers
        || has_other_routers(old, new)
        || has_other_caches(old, new)
        || Config::groups_across(old, new).any(differs)
        || old.peers().any(|(range, _)| new.entry_for(range).is_none())
        || (new.router.disabled_peers.keys()).any(|&peer| old.peer(peer).is_some())
}

pub(crate) fn has_other_routers(old: &Config, new: &Config) -> bool {
    new.locations.iter().any(|is| {
        let is_same = |was: &Location| (was.id, &was.routers) == (is.id, &is.routers);
        !is.routers.is_empty() && !old.locations.iter().any(is_same)
    })
}

pub(crate) fn caches(config: &Config) -> &[String] {
    config.rpki.as_ref().map_or(&[], |it| &it.caches)
}

/// Whether some import policy may be shown the ROAs of another cache.
pub(crate) fn has_other_caches(old: &Config, new: &Config) -> bool {
    caches(old) != caches(new) && new.validates()
}
