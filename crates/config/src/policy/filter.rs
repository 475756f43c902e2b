//! What a group checks of every route from its peers, before its import policy sees the route.

use std::net::Ipv4Addr;

use bgp::{Attributes, Family};
use serde::Serialize;

use super::term::first_as;
use crate::Role;
use crate::check::{Checked, require};
use crate::file::{self, At};
use crate::local_as::Inbound;

/// The checks of one group. The default one lets everything through.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub(crate) struct Filter {
    pub(super) allowas_in: u8,
    pub(super) cluster_id: Option<Ipv4Addr>,
    pub(super) local_as: Option<Inbound>,
    enforce_first_as: bool,
    withdraw: Vec<u8>,
    discard: Vec<u8>,
    /// These are discarded too, unless the route's family needs them.
    internal: Vec<u8>,
    discard_internal_communities: bool,
    max_bytes: Option<u16>,
}

impl Filter {
    pub(crate) fn of(group: &file::Group, asn: u32, strictness: Strictness) -> Checked<Filter> {
        let (written, external) = (&group.attributes, group.role == Role::Ebgp);
        if let Some(enforce) = &group.enforce_first_as {
            let problem = "only an eBGP peer puts its AS in front of the path";
            require(external || !**enforce, enforce, problem, "remove it")?;
        }
        if let Some(times) = &group.allowas_in {
            let problem = "a path that has our AS so often is a loop";
            require(**times <= 10, times, problem, "use 0 to 10")?;
        }
        if let Some(id) = &group.cluster_id {
            require(
                !external,
                id,
                "routes from eBGP get no cluster id",
                "remove it",
            )?;
        }
        // A route server leaves its own AS out (RFC 7947 section 2.2.2).
        let from_route_server =
            group.local_role.as_deref() == Some(&bgp::Relation::RouteServerClient);
        let by_default = external && !from_route_server;
        let discard = strictness.removable(&written.discard)?;
        let is_stopped = |code: &u8| external && !written.allow.contains(code);
        Ok(Filter {
            enforce_first_as: *group.enforce_first_as.as_deref().unwrap_or(&by_default),
            withdraw: strictness.matchable(&written.withdraw)?,
            allowas_in: *group.allowas_in.as_deref().unwrap_or(&0),
            cluster_id: group.cluster_id.as_deref().copied(),
            local_as: Inbound::of(group, asn),
            discard,
            internal: Vec::from_iter(bgp::INTERNAL_ATTRIBUTES.into_iter().filter(is_stopped)),
            discard_internal_communities: is_stopped(&EXTENDED_COMMUNITIES),
            max_bytes: written.max_bytes,
        })
    }

    /// Judges and edits a route from a peer in `peer_asn`. What is discarded has no size.
    pub(super) fn run(
        &self,
        family: Family,
        peer_asn: u32,
        attrs: &mut Attributes,
    ) -> Result<(), Filtered> {
        if self.enforce_first_as && first_as(&attrs.as_path) != Some(peer_asn) {
            return Err(Filtered::FirstAs);
        }
        let is_unwanted = |(code, _): &(u8, usize)| self.withdraw.contains(code);
        if !self.withdraw.is_empty()
            && let Some((code, _)) = attrs.lengths().chain(attrs.dropped()).find(is_unwanted)
        {
            return Err(Filtered::Attribute(code));
        }
        attrs.remove(&self.discard);
        attrs.remove_unless_needed(&self.internal, family);
        if self.discard_internal_communities {
            attrs.remove_internal_communities(family);
        }
        let mut lengths = attrs.lengths().chain(attrs.dropped());
        let too_long = (self.max_bytes).and_then(|most| lengths.find(|it| it.1 > most.into()));
        too_long.map_or(Ok(()), |(code, _)| Err(Filtered::TooLong(code)))
    }
}

/// The check of its group that a route fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filtered {
    /// `enforce_first_as`.
    FirstAs,
    /// `attributes.withdraw` lists this type code.
    Attribute(u8),
    /// The attribute of this type code is longer than `attributes.max_bytes`.
    TooLong(u8),
}

const EXTENDED_COMMUNITIES: u8 = 16;
const ONLY_TO_CUSTOMER: u8 = 35;

/// A node must be able to read what it has saved, so some things are refused only in a new text.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Age {
    New,
    Saved,
}

/// What decides which filters and terms a file may have.
#[derive(Clone, Copy)]
pub(crate) struct Strictness {
    pub(crate) age: Age,
    /// Some peer has `local_role`. Any counts, as a route may be marked at one border and checked at another.
    pub(crate) has_roles: bool,
    /// The file has `[rpki]`.
    pub(crate) has_caches: bool,
}

impl Strictness {
    /// Type codes, none of which a route needs. Nor may one hide a leak from the roles (RFC 9234
    /// section 5). A saved text cannot be refused for that, so it is read as if it kept the attribute.
    pub(super) fn removable(self, codes: &[At<u8>]) -> Checked<Vec<u8>> {
        let mut kept = Vec::new();
        for code in codes {
            let problem = "a route cannot do without this attribute";
            require(
                bgp::is_removable(**code),
                code,
                problem,
                "refuse such routes instead",
            )?;
            let hides_leaks = self.has_roles && **code == ONLY_TO_CUSTOMER;
            let problem = "a group has `local_role`, which needs ONLY_TO_CUSTOMER to stop leaks";
            let remedy = "keep this attribute, or remove `local_role` from every group";
            require(
                !hides_leaks || self.age == Age::Saved,
                code,
                problem,
                remedy,
            )?;
            kept.extend((!hides_leaks).then_some(**code));
        }
        Ok(kept)
    }

    /// Type codes, each of which some route can have.
    pub(super) fn matchable(self, codes: &[At<u8>]) -> Checked<Vec<u8>> {
        let check = |code: &At<u8>| {
            let problem = "this attribute carries routes or their next hop, and no route has it";
            let remedy = "match on `family` or `next_hop` in a policy";
            let fits = bgp::is_of_a_route(**code) || self.age == Age::Saved;
            require(fits, code, problem, remedy).map(|()| **code)
        };
        codes.iter().map(check).collect()
    }
}

/// Tunnel Encapsulation (RFC 9012 section 11) and Prefix-SID (RFC 8669 section 8) do not leave the AS by default,
/// except in the families that need them.
pub(crate) fn withheld(group: &file::Group) -> Vec<u8> {
    let is_withheld =
        |code: &u8| group.role == Role::Ebgp && !group.attributes.allow.contains(code);
    Vec::from_iter([23, 40].into_iter().filter(is_withheld))
}
