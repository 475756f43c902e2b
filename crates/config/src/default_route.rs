//! The default routes that a group originates. They follow from the configuration alone, so their
//! attributes are worked out here, once.

use std::net::IpAddr;
use std::sync::Arc;

use bgp::{Attributes, Families, Family, Prefix};

use crate::check::{Checked, one_of_each_family, require};
use crate::{DEFAULT_LOCAL_PREF, Policy, Role, Router, Verdict, file};

/// This fits a plain UPDATE, also with the second AS path for a peer that has two-byte numbers.
const MOST_BYTES: usize = 2000;

pub(crate) fn of(
    group: &file::Group,
    policy: &Policy,
    router: &Router,
    local_as: crate::LocalAs,
) -> Checked<Vec<(Family, Arc<[u8]>)>> {
    let Some(file::DefaultOriginate { next_hops, .. }) = &group.default_originate else {
        return Ok(Vec::new());
    };
    let families = group
        .families
        .as_deref()
        .cloned()
        .map_or(Families::UNICAST, Families::from);
    let route = |next_hop: IpAddr| {
        let (family, mut attrs) = (Family::of(next_hop), Attributes::new(next_hop));
        let problem = format!("no router can forward to {next_hop}");
        require(
            bgp::is_host(next_hop),
            next_hops,
            &problem,
            "use a unicast address",
        )?;
        let problem = format!("these peers do not have the family {family}");
        require(
            families.contains(family),
            next_hops,
            &problem,
            "add it to `families`, or remove its next hop",
        )?;
        let everything = Prefix::from_bits(family, 0, 0).expect("a unicast family");
        let verdict = policy.run(
            everything.into(),
            router.router_id.into(),
            &mut attrs,
            local_as.in_paths,
        );
        let problem = "`default_originate.policy` rejects this default route";
        let remedy = "give that policy `default = \"accept\"`, or remove the next hop";
        require(verdict == Verdict::Accept, next_hops, problem, remedy)?;
        if group.role == Role::Ebgp {
            local_as.prepend_to(&mut attrs.as_path);
            attrs.local_pref = None;
        } else {
            attrs.local_pref.get_or_insert(DEFAULT_LOCAL_PREF);
        }
        let (len, problem) = (attrs.to_bytes().len(), "this default route is too long");
        let remedy = "let `default_originate.policy` add less to it";
        require(len <= MOST_BYTES, next_hops, problem, remedy)?;
        if let Some(role) = &group.local_role {
            // RFC 9234 section 5. Only a marked route can leak, and no policy can mark this one.
            role.release(&mut attrs, local_as.of_session());
        }
        Ok((family, attrs.to_bytes().into()))
    };
    one_of_each_family(next_hops)?
        .into_iter()
        .map(route)
        .collect()
}
