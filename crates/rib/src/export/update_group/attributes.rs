//! Export policy and the rewriting of a path's attributes for an update group.

use std::borrow::Cow;

use bgp::{
    AttrView, Attributes, ExtendedCommunity, NO_ADVERTISE, NO_EXPORT, NO_EXPORT_SUBCONFED, Route,
};
use config::{Destination, Role, Verdict};
use guard::planted;
use guard::planted::Site;

use super::{Admitted, Asking, UpdateGroup, len_with_id};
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
        self.admit_parsed(to, path, (scratch, &mut false))
    }

    /// The same for one group after another. The flag says whether `scratch` has the path's own attributes.
    #[inline]
    pub(in crate::export) fn admit_parsed(
        &self,
        to: Destination,
        path: &Path<'_>,
        (scratch, is_parsed): (&mut Attributes, &mut bool),
    ) -> Option<Admitted> {
        debug_assert!(self.transition.is_none(), "ask the decision's own group");
        planted::spring(Site::Export, path.attrs);
        // RFC 4456 section 6: non-clients are fully meshed.
        if path.role == Role::NonClient && self.role == Role::NonClient {
            return None;
        }
        if self
            .meshed_cluster
            .is_some_and(|it| path.is_of_client_in(it))
        {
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
        let is_forbidden = match is_parsed {
            true => scratch.communities.iter().copied().any(forbids),
            false => AttrView::new(path.attrs).ok()?.communities().any(forbids),
        };
        if is_forbidden {
            return None;
        }
        if !self.verbatim {
            *is_parsed = false;
            return self
                .rewrite(to, path, scratch)
                .map(|()| Admitted::Rewritten);
        }
        if self.constant.is_some() {
            return Some(Admitted::AsStored);
        }
        *is_parsed = *is_parsed || scratch.read(path.attrs).is_ok();
        (*is_parsed && self.accepts(to, path, scratch)).then_some(Admitted::AsStored)
    }

    /// The attributes with which a path is sent as this route, if it is sent and fits a message.
    pub(in crate::export) fn sent_attributes<'a, F: TableFormat>(
        &self,
        route: &Route<F>,
        path: &Path<'a>,
    ) -> Option<Cow<'a, [u8]>> {
        let scratch = &mut Attributes::default();
        self.may_send::<F>(&route.key).then_some(())?;
        let attrs = self.attributes(Destination::of::<F>(&route.key), path, scratch)?;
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
        self.policy
            .run(to, path.source, attrs, self.local_as.in_paths)
            == Verdict::Accept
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
        let (verdict, mut has_set) =
            (self.policy).run_noting_edits(to, path.source, attrs, self.local_as.in_paths);
        if verdict == Verdict::Reject {
            return None;
        }
        if (self.local_role).is_some_and(|role| !role.release(attrs, self.local_as.of_session())) {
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
                rule.apply(&mut attrs.as_path, prepended, self.local_as.in_paths);
            }
            self.local_as.prepend_to(&mut attrs.as_path);
            // RFC 4271 section 5.1.4: only a MED that our own policy sets leaves the AS.
            attrs.med = attrs.med.filter(|_| has_set.med);
            attrs.local_pref = None;
            attrs.originator_id = None;
            attrs.cluster_list.clear();
            attrs.remove_unless_needed(&self.withheld, self.family);
            attrs.remove(&[AIGP]);
            // RFC 4360 section 6 stops only those that the route has brought along.
            has_set.non_transitive.sort_unstable();
            attrs.extended_communities.retain(|it| {
                ExtendedCommunity(*it).is_transitive()
                    || has_set.non_transitive.binary_search(it).is_ok()
            });
        }
        attrs.suffice_for(self.family).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use bgp::{Family, Opaque, OpaqueKey};

    use super::*;

    /// What an eBGP peer is sent of a client's route, if its export policy has a term with these keys.
    fn sent(family: Family, then: &str, attrs: &Attributes) -> Option<Attributes> {
        let config = config::Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            policy.out = {{ default = 'accept', term = [{{ then = {{ {then} }} }}] }}
            group.g = {{ role = 'ebgp', export = 'out' }}
            peer = [{{ address = '10.0.0.1', group = 'g' }}]"
        ))
        .unwrap();
        let source = [10, 0, 0, 1].into();
        let path = Path {
            source,
            role: Role::Client,
            attrs: &attrs.to_bytes(),
        };
        let to = match OpaqueKey::example(family) {
            Some(key) => Destination::of::<Opaque>(&key),
            None => bgp::Prefix::from(source).into(),
        };
        let group = &config.peer(source).unwrap().group;
        let group = UpdateGroup::new(&config, group, &Default::default(), family);
        let sent = group.attributes(to, &path, &mut Attributes::default())?;
        Some(Attributes::parse(&sent).unwrap())
    }

    fn with_tunnel() -> Attributes {
        Attributes {
            extended_communities: vec![0x0102 << 48],
            others: vec![0xc0, 23, 4, 0, 15, 0, 0, 0xc0, 40, 1, 0],
            ..Attributes::new([10, 0, 0, 1].into())
        }
    }

    #[test]
    fn bug_910_an_sr_policy_leaves_the_as_only_with_its_path() {
        let is_sent = |then| sent(Family::Ipv4SrPolicy, then, &with_tunnel()).is_some();
        assert!(is_sent("action = 'accept'"));
        assert!(!is_sent("remove_attribute = [23]"));
    }

    #[test]
    fn bug_1850_tunnels_and_segment_ids_leave_the_as_in_the_families_that_need_them() {
        let codes = |family| {
            let sent = sent(family, "action = 'accept'", &with_tunnel()).unwrap();
            Vec::from_iter(sent.other_attributes().map(|it| it.code))
        };
        assert_eq!([Family::Evpn, Family::Vpnv6].map(codes), [[23, 40]; 2]);
        assert_eq!(
            [Family::Ipv4, Family::Ipv4Labelled].map(codes),
            [[0_u8; 0]; 2]
        );
    }

    #[test]
    fn bug_1852_a_non_transitive_community_leaves_the_as_only_if_our_export_term_adds_it() {
        let [added, brought, both] = [1, 2, 3].map(|it| 0x4004_fde8_0000_0000_u64 + it);
        let attrs = Attributes {
            extended_communities: vec![brought, both],
            ..Attributes::new([10, 0, 0, 1].into())
        };
        let then = format!("add_community = ['{added:#x}', '{both:#x}']");
        let mut sent = sent(Family::Ipv4, &then, &attrs)
            .unwrap()
            .extended_communities;
        sent.sort_unstable();
        assert_eq!(sent, [added, both]);
    }
}
