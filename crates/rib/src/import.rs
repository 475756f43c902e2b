//! What a shard's owner does with an attribute set before best-path selection: loop checks,
//! import policy, the IGP cost, and the attributes that reflection adds (RFC 4456 section 8).
//!
//! The result is the very decision that will be proposed if one of those routes wins. Choosing a
//! best path therefore builds nothing.

use std::cmp::Reverse;

use bgp::{AttrView, Attributes, Relation};
use config::{Config, Destination, Policy, Role, Verdict};
use guard::planted::{self, Site};

use crate::{
    Decision, DecisionWriter, Path, Source,
    best::{Merit, Ties},
};

const DEFAULT_LOCAL_PREF: u32 = 100;

/// An attribute set that was accepted.
pub(crate) struct Imported<'a> {
    pub(crate) decision: Decision<'a>,
    pub(crate) merit: Merit,
    pub(crate) ties: Ties,
}

/// The rules for the routes of one source.
pub(crate) struct Import<'a> {
    config: &'a Config,
    pub(crate) source: &'a Source,
    pub(crate) policy: &'a Policy,
    local_role: Option<Relation>,
}

/// Where an [`Imported`] is built.
pub(crate) struct Buffers {
    parsed: Attributes,
    attrs: Vec<u8>,
    decision: DecisionWriter,
    written_bytes: usize,
}

impl Buffers {
    pub(crate) fn new(secret: u64) -> Buffers {
        Buffers {
            parsed: Attributes::default(),
            attrs: Vec::new(),
            decision: DecisionWriter::new(secret),
            written_bytes: 0,
        }
    }

    /// The length of the attribute sets that have been built since this was last asked.
    pub(crate) fn take_written_bytes(&mut self) -> usize {
        std::mem::take(&mut self.written_bytes)
    }

    /// Starts afresh after a bug.
    pub(crate) fn renew(&mut self, bug: &guard::Bug) {
        bug.renew(&mut self.parsed);
        bug.renew(&mut self.attrs);
        self.decision.renew(bug);
    }
}

impl<'a> Import<'a> {
    /// None if `config` has no such peer, or has it in another role.
    pub(crate) fn of(source: &'a Source, config: &'a Config) -> Option<Import<'a>> {
        let group = &config.peer(source.address)?.group;
        (group.role == source.role).then_some(Import {
            config,
            source,
            policy: &group.import,
            local_role: group.local_role,
        })
    }

    /// What the configuration says of this source in particular.
    pub(crate) fn rules(&self) -> (u64, Option<Relation>) {
        (self.policy.fingerprint(), self.local_role)
    }

    /// Imports `attrs` for one destination, and so for all of its class. `None` if it is refused.
    pub(crate) fn run<'b>(
        &self,
        to: Destination,
        attrs: &[u8],
        buffers: &'b mut Buffers,
    ) -> Option<Imported<'b>> {
        let Import {
            config,
            source,
            policy,
            local_role,
        } = *self;
        let external = source.role == Role::Ebgp;
        let local_role = local_role.filter(|_| Relation::applies_to(to.family()));
        planted::spring(Site::Import, attrs);
        buffers.parsed.read(attrs).ok()?;
        let attrs = &mut buffers.parsed;
        if external {
            attrs.local_pref = None;
            attrs.originator_id = None;
            attrs.cluster_list.clear();
        }
        // RFC 4271 section 6.3: a route whose next hop is the receiver is ignored.
        if self.has_looped(attrs)
            || config.router.addresses.contains(&attrs.next_hop)
            || policy.filter(source.asn, attrs) == Verdict::Reject
            || local_role.is_some_and(|role| !role.admit(attrs, source.asn))
            || policy.run(to, source.address, attrs, config.router.asn) == Verdict::Reject
        {
            return None;
        }
        attrs.forget_dropped();
        let local_pref = *attrs.local_pref.get_or_insert(DEFAULT_LOCAL_PREF);
        let originator = attrs.originator_id.unwrap_or(source.router_id);
        let cluster_list_len = attrs.cluster_list.len() as u16;
        if !external {
            attrs.originator_id = Some(originator);
            attrs.cluster_list.insert(0, config.router.cluster_id);
        }
        buffers.attrs.clear();
        attrs.write(&mut buffers.attrs);
        buffers.written_bytes += buffers.attrs.len();
        // No message could carry more, and an attribute's length could not be written down.
        u16::try_from(buffers.attrs.len()).ok()?;
        let view = AttrView::new(&buffers.attrs).ok()?;
        let path = Path {
            source: source.address,
            role: source.role,
            attrs: &buffers.attrs,
        };
        Some(Imported {
            decision: buffers.decision.single(path),
            merit: Merit {
                local_pref: Reverse(local_pref),
                as_path_len: view.as_path_len() as u16,
                origin: attrs.origin,
            },
            ties: Ties {
                neighbour_as: view.neighbour_as().unwrap_or(source.asn),
                med: attrs.med.unwrap_or(0),
                external,
                igp_cost: config.igp().cost(attrs.next_hop),
                originator,
                cluster_list_len,
            },
        })
    }

    fn has_looped(&self, attrs: &Attributes) -> bool {
        let router = &self.config.router;
        attrs.as_path.asns().any(|asn| asn == router.asn)
            || attrs.originator_id == Some(router.router_id)
            || attrs.cluster_list.contains(&router.cluster_id)
    }
}
