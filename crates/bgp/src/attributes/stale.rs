//! The mark of a route that long-lived graceful restart has kept (RFC 9494).

use super::{Attributes, LLGR_STALE};

impl Attributes {
    /// Whether it has LLGR_STALE.
    #[inline]
    pub fn is_stale(&self) -> bool {
        self.communities.contains(&LLGR_STALE)
    }

    /// Adds that, unless it is there. Section 4.3 lets nobody remove it, so this also follows a policy.
    pub fn mark_stale(&mut self) {
        if !self.is_stale() {
            self.communities.push(LLGR_STALE);
        }
    }
}
