//! Export policy and the rewriting of a path's attributes for an update group.

use std::borrow::Cow;

use bgp::{AttrView, Attributes, NO_ADVERTISE, NO_EXPORT, NO_EXPORT_SUBCONFED, Route};
use config::{Destination, Role, Verdict};
use guard::planted;
use guard::planted::Site;

use super::{Admitted, Asking, NON_TRANSITIVE, UpdateGroup, len_with_id};
use crate::Path;
use crate::family::TableFormat;

/// The type code of an attribute that does not leave the AS (RFC 7311 section 3.3).
const AIGP: u8 = 26;

impl UpdateGroup {
    /// The attributes with which a path is sent, if it is. Most groups get the stored bytes.
    #[inline]
    pub(in crate::export) fn attributes<'a>(
        &self,
        to: Destination,
        path: &Path<'a>,
        scratch: &mut Attributes,
    ) -> Option<Cow<'a, [u8]>> {
        Some(match self.admit(to, path, scratch)? {
            Admitted::AsStored => Cow::Borrowed(path.attrs),
            Admitted::Rewritten => Cow::Owned(scratch.to_bytes()),
        })
    }

    /// The same, but it leaves rewritten attributes in `scratch`.
    #[inline]
    pub(in crate::export) fn admit(
        &self,
        to: Destination,
        path: &Path<'_>,
        scratch: &mut Attributes,
    ) -> Option<Admitted> {
        debug_assert!(self.transition.is_none(), "ask the decision's own group");
        planted::spring(Site::Export, path.attrs);
        // RFC 4456 section 6: non-clients are fully meshed.
        if path.role == Role::NonClient && self.role == Role::NonClient {
            return None;
        }
        if (self.filter.as_ref()).is_some_and(|it| !it.passes(path.attrs)) {
            return None;
        }
        let external = self.role == Role::Ebgp;
        let withholds_stale = self.heeds_stale && !self.dialect.takes_stale;
        let forbids = |c| {
            c == NO_ADVERTISE
                || withholds_stale && c == bgp::LLGR_STALE
                || external && (c == NO_EXPORT || c == NO_EXPORT_SUBCONFED)
        };
        if AttrView::new(path.attrs).ok()?.communities().any(forbids) {
            return None;
        }
        if !self.verbatim {
            return self
                .rewrite(to, path, scratch)
                .map(|()| Admitted::Rewritten);
        }
        let accepted = self.constant.is_some()
            || scratch.read(path.attrs).is_ok() && self.accepts(to, path, scratch);
        accepted.then_some(Admitted::AsStored)
    }

    /// The attributes with which a path is sent as this route, if it is sent and fits a message.
    pub(in crate::export) fn sent_attributes<'a, F: TableFormat>(
        &self,
        route: &Route<F>,
        path: &Path<'a>,
    ) -> Option<Cow<'a, [u8]>> {
        self.may_send::<F>(&route.key).then_some(())?;
        let attrs = self.attributes(
            Destination::of::<F>(&route.key),
            path,
            &mut Attributes::default(),
        )?;
        let room = Route::<F>::room(self.family, &attrs, &self.dialect);
        (len_with_id(route) <= room && route.suits(&self.dialect)).then_some(attrs)
    }

    /// Runs the policy on a path's parsed attributes.
    #[inline]
    pub(in crate::export) fn accepts(
        &self,
        to: Destination,
        path: &Path<'_>,
        attrs: &mut Attributes,
    ) -> bool {
        self.policy.run(to, path.source, attrs, self.asn) == Verdict::Accept
    }

    pub(super) fn rewrite(
        &self,
        to: Destination,
        path: &Path<'_>,
        attrs: &mut Attributes,
    ) -> Option<()> {
        let external = self.role == Role::Ebgp;
        attrs.read(path.attrs).ok()?;
        let is_stale = self.heeds_stale && attrs.is_stale();
        let private_as = self.private_as.map(|it| (it, attrs.as_path.asns().count()));
        // The policy must see what it sees in `accepts`, by which groups are found to be alike.
        let (verdict, has_set) = (self.policy).run_noting_edits(to, path.source, attrs, self.asn);
        if verdict == Verdict::Reject {
            return None;
        }
        if (self.local_role).is_some_and(|role| !role.release(attrs, self.asn)) {
            return None;
        }
        if is_stale {
            attrs.mark_stale();
        }
        // A next hop that the policy set wins over the group's rule.
        if !has_set.next_hop {
            attrs.next_hop = self.own_next_hop.unwrap_or(attrs.next_hop);
        }
        if let Some(Asking::ForMembers(next_hop, router_id)) = self.asking {
            (attrs.next_hop, attrs.originator_id) = (next_hop, Some(router_id));
        }
        if external {
            if let Some((rule, hops_before)) = private_as {
                let prepended = attrs.as_path.asns().count() - hops_before;
                rule.apply(&mut attrs.as_path, prepended, self.asn);
            }
            attrs.as_path.prepend(self.asn);
            // RFC 4271 section 5.1.4: only a MED that our own policy sets leaves the AS.
            attrs.med = attrs.med.filter(|_| has_set.med);
            attrs.local_pref = None;
            attrs.originator_id = None;
            attrs.cluster_list.clear();
            attrs.remove(&self.withheld);
            attrs.remove(&[AIGP]);
            (attrs.extended_communities).retain(|c| c & NON_TRANSITIVE == 0);
        }
        attrs.suffice_for(self.family).then_some(())
    }
}

#[test]
fn bug_910_an_sr_policy_leaves_the_as_only_with_its_path() {
    let is_sent = |keys: &str| {
        let config = config::Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            policy.all.default = 'accept'
            group.g = {{ role = 'ebgp', export = 'all'{keys} }}
            peer = [{{ address = '10.0.0.1', group = 'g' }}]"
        ))
        .unwrap();
        let (source, family) = ([10, 0, 0, 1].into(), bgp::Family::Ipv4SrPolicy);
        let attrs = Attributes {
            extended_communities: vec![0x0102 << 48],
            others: vec![0xc0, 23, 4, 0, 15, 0, 0],
            ..Attributes::new(source)
        };
        let path = Path {
            source,
            role: Role::Client,
            attrs: &attrs.to_bytes(),
        };
        let to = Destination::of::<bgp::Opaque>(&bgp::OpaqueKey::example(family).unwrap());
        let group = &config.peer(source).unwrap().group;
        let group = UpdateGroup::new(&config, group, &Default::default(), family);
        group
            .attributes(to, &path, &mut Attributes::default())
            .is_some()
    };
    assert!(!is_sent(""));
    assert!(is_sent(", attributes.allow = [23]"));
}
