//! Graceful shutdown (RFC 8326), which follows all terms of a policy and changes no verdict.

use std::sync::Arc;

use bgp::{Attributes, Family};
use serde::Serialize;

use super::{Policy, Verdict};

pub(super) const GRACEFUL_SHUTDOWN: u32 = 0xffff_0000;

/// Which accepted routes get GRACEFUL_SHUTDOWN and the lowest LOCAL_PREF.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) enum Shutdown {
    /// Those that came with the community, whatever the terms do to it.
    Tagged,
    All,
}

impl Shutdown {
    #[inline]
    pub(super) fn covers(self, family: Family, attrs: &Attributes) -> bool {
        // These routes attract no traffic.
        !matches!(family, Family::RtConstrain | Family::LinkState)
            && (self == Shutdown::All || attrs.communities.contains(&GRACEFUL_SHUTDOWN))
    }

    pub(crate) fn apply(attrs: &mut Attributes) {
        if !attrs.communities.contains(&GRACEFUL_SHUTDOWN) {
            attrs.communities.push(GRACEFUL_SHUTDOWN);
        }
        attrs.local_pref = Some(0);
    }
}

impl Policy {
    /// This policy, followed by `shutdown`.
    pub(crate) fn before(self: Arc<Self>, shutdown: Option<Shutdown>) -> Arc<Policy> {
        if shutdown.is_none() || self.constant == Some(Verdict::Reject) {
            return self;
        }
        Arc::new(Policy {
            shutdown,
            constant: None,
            fingerprint: crate::fingerprint(&(self.fingerprint, shutdown)),
            ..self.copy()
        })
    }
}
