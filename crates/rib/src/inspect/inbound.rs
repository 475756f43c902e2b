//! What import makes of a route as its peer sent it.

use std::{sync::Arc, task::Poll};

use bgp::Key;
use config::{Config, Filtered};
use guard::Quarantine;

use super::{destination, import_class};
use crate::{
    RoasAndCosts, Source,
    best::{Merit, Ties},
    import::{Buffers, Import, Refused},
};

/// An attribute set that has passed import.
pub struct Accepted {
    /// As iBGP peers get it.
    pub attrs: Vec<u8>,
    pub(super) merit: Merit,
    pub(super) ties: Ties,
}

/// Why a route is not weighed. [`Importer::describe`] puts it in words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal(pub(super) Cause);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Import(Refused),
    SessionEnds,
    Family,
    Quarantined,
}

/// Runs import, as a shard's owner does. Its caller guards it, and discards it after a bug.
pub struct Importer {
    pub(super) config: Arc<Config>,
    pub(super) roas_and_costs: Arc<RoasAndCosts>,
    quarantine: Arc<Quarantine>,
    buffers: Buffers,
}

impl Importer {
    /// For the rules of `config`.
    pub fn new(
        config: &Arc<Config>,
        quarantine: &Arc<Quarantine>,
        roas_and_costs: &Arc<RoasAndCosts>,
    ) -> Importer {
        Importer {
            config: Arc::clone(config),
            quarantine: Arc::clone(quarantine),
            roas_and_costs: Arc::clone(roas_and_costs),
            buffers: Buffers::new(0),
        }
    }

    /// Routes of one family and class fare alike under `policy`, given these attributes.
    pub fn class_of(&self, key: &Key, attrs: &[u8], policy: &config::Policy) -> u64 {
        import_class((key, attrs), policy, &self.config, &self.roas_and_costs)
    }

    /// Imports one route, and tells `matched` the terms that it matches. A long policy can take seconds
    /// over a long AS path. That is done in slices, so call this again while it is pending.
    pub fn run(
        &mut self,
        (source, key, attrs): (&Source, &Key, &[u8]),
        matched: impl FnMut(usize),
    ) -> Poll<Result<Accepted, Refusal>> {
        guard::progress();
        let refuse = |cause| Poll::Ready(Err(Refusal(cause)));
        let Some(group) = self.config.source_group(source.address) else {
            return refuse(Cause::SessionEnds);
        };
        if !group.families.contains(key.family()) {
            return refuse(Cause::Family);
        }
        if self.quarantine.holds_route(source.address, attrs) {
            return refuse(Cause::Quarantined);
        }
        // A peer whose role changes comes back in the new one.
        let source = Source {
            role: group.role,
            ..*source
        };
        let import = Import::of(&source, &self.config).expect("the peer has that role");
        if !import.match_ahead(attrs, &mut self.buffers) {
            return Poll::Pending;
        }
        let to = import.validated(destination(key), attrs, &self.roas_and_costs);
        let imported = import.trace(
            (to, &self.roas_and_costs),
            attrs,
            &mut self.buffers,
            matched,
        );
        let accepted = imported.map_err(Cause::Import).map(|it| Accepted {
            attrs: (it.decision.best()).map_or_else(Vec::new, |path| path.attrs.to_vec()),
            merit: it.merit,
            ties: it.ties,
        });
        self.buffers.misses.keep_if(true);
        Poll::Ready(accepted.map_err(Refusal))
    }

    /// Why it has refused a route of `source`.
    pub fn describe(&self, source: &Source, Refusal(cause): Refusal) -> String {
        let peer = self.config.peer(source.address);
        let (refused, group) = match (cause, peer) {
            (Cause::Import(refused), Some(peer)) => (refused, &peer.group),
            (Cause::Quarantined, _) => {
                return "quarantined, as it has triggered a bug".to_owned();
            }
            (Cause::Family, _) => {
                return "refused on import, as its peer's group lacks this family".to_owned();
            }
            _ if source.address == config::OWN_SOURCE => {
                return "the reflector no longer originates it".to_owned();
            }
            _ => return format!("the session with {} ends", source.address),
        };
        let name = &group.name;
        let why = match refused {
            Refused::Policy(term) => {
                return format!("refused on import by {}", group.import.describe_term(term));
            }
            Refused::Membership => {
                return "it counts for its peer's filter, and is passed on to no other peer"
                    .to_owned();
            }
            Refused::AwaitsRoas => {
                return "held back until the first ROAs have come (`rpki.startup_wait`)".to_owned();
            }
            Refused::Unreadable => "its attributes cannot be read".to_owned(),
            Refused::OwnAs(asn) if group.import.allowas_in() > 0 => {
                format!("its AS path has our own AS {asn} more often than `allowas_in` allows")
            }
            Refused::OwnAs(asn) => format!("its AS path has our own AS {asn}"),
            Refused::OwnRouterId => "its ORIGINATOR_ID is our own router id".to_owned(),
            Refused::OwnClusterId(id) => {
                format!("its CLUSTER_LIST has our cluster id {id}")
            }
            Refused::OwnNextHop => "its next hop is our own service address".to_owned(),
            Refused::Filtered(Filtered::FirstAs) => format!(
                "its AS path does not begin with {} (`enforce_first_as` of group {name})",
                source.asn
            ),
            Refused::Filtered(Filtered::Attribute(code)) => {
                format!("it has attribute {code} (`attributes.withdraw` of group {name})")
            }
            Refused::Filtered(Filtered::TooLong(code)) => {
                format!("its attribute {code} is too long (`attributes.max_bytes` of group {name})")
            }
            Refused::Incomplete => format!(
                "import leaves this SR policy without a path or a head end (`attributes` or `import` of group {name})"
            ),
            Refused::Flowspec => {
                format!("it is a flowspec rule (`accept_flowspec` of group {name})")
            }
            Refused::Leak => format!("it is a route leak (`local_role` of group {name}, RFC 9234)"),
            Refused::NoLlgr => "it is long-lived stale, and has NO_LLGR (RFC 9494)".to_owned(),
            Refused::TooLong => "its attributes would be too long for any UPDATE".to_owned(),
        };
        format!("refused on import, as {why}")
    }
}
