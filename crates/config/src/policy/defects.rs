//! The valid routes on which a group's [`Software`] is known to fail.
//!
//! Each was seen on the named version (`routers_fail_on_valid_routes.py`). See journal/peer-software.md.

use bgp::{Attributes, Families, Family};
use serde::Serialize;

use super::term::Destination;
use crate::Software;

const PMSI_TUNNEL: u8 = 22;
const PREFIX_SID: u8 = 40;
/// Tunnel types of RFC 6514 section 5.
const INGRESS_REPLICATION: u8 = 6;
const LAST_TUNNEL_TYPE: u8 = 7;

/// The routes that one group's peers fail on.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Defects {
    software: Software,
    /// Export removes the Prefix-SID afterwards, in the families that do not need it.
    strips_prefix_sid: bool,
    /// Some keys of the group's families are among them.
    pub(crate) is_selective: bool,
}

impl Defects {
    /// `withheld` are the type codes of [`Group::withheld`](crate::Group::withheld).
    pub(crate) fn of(software: Software, families: Families, withheld: &[u8]) -> Option<Defects> {
        let has_such_keys = |it: Family| it == Family::Evpn || it.is_flowspec();
        (software != Software::Conforming).then(|| Defects {
            software,
            strips_prefix_sid: withheld.contains(&PREFIX_SID),
            is_selective: software == Software::Frr && families.iter().any(has_such_keys),
        })
    }

    /// What the software fails on in a key, in words that can follow "fails on".
    #[inline]
    pub(crate) fn in_key(self, to: Destination) -> Option<&'static str> {
        match self.software {
            Software::Frr if to.has_ipv6_originator() => Some("an IPv6 originator"),
            Software::Frr if to.route_type_name() == Some("complex-rule") => {
                Some("a complex flowspec rule")
            }
            _ => None,
        }
    }

    /// The same for a whole route, with the attributes that export policy has left.
    pub(crate) fn in_route(self, to: Destination, attrs: &Attributes) -> Option<&'static str> {
        let family = to.family();
        let keeps_prefix_sid = !self.strips_prefix_sid || family.needs_attribute(PREFIX_SID);
        let in_attribute = |it: bgp::OtherAttribute<'_>| match it.code {
            PMSI_TUNNEL => self.in_pmsi_tunnel(it.value),
            PREFIX_SID if keeps_prefix_sid => self.in_prefix_sid(it.value),
            _ => None,
        };
        let found = match self.software {
            Software::Gobgp if attrs.has_experimental_community() => {
                Some("an extended community that begins with 800b, 810b or 820b")
            }
            Software::Exabgp if family == Family::Evpn && attrs.next_hop.is_ipv6() => {
                Some("an IPv6 next hop in EVPN")
            }
            _ => self.in_key(to),
        };
        found.or_else(|| attrs.other_attributes().find_map(in_attribute))
    }

    fn in_pmsi_tunnel(self, value: &[u8]) -> Option<&'static str> {
        let [_flags, kind, _, _, _, ref identifier @ ..] = *value else {
            return None;
        };
        match self.software {
            Software::Frr if kind > LAST_TUNNEL_TYPE => Some("a PMSI tunnel type above 7"),
            Software::Frr | Software::Exabgp
                if kind == INGRESS_REPLICATION && identifier.len() != 4 =>
            {
                Some("ingress replication to an IPv6 address")
            }
            _ => None,
        }
    }

    fn in_prefix_sid(self, value: &[u8]) -> Option<&'static str> {
        match self.software {
            Software::Frr if bgp::has_compound_l3_service(value) => {
                Some("an SRv6 L3 service with more than one SID and its structure")
            }
            Software::Exabgp if bgp::has_tlv_beyond_mpls(value) => {
                Some("a Prefix-SID with more than a label index and an SRGB")
            }
            Software::Gobgp if bgp::has_unknown_service_part(value) => {
                Some("an SRv6 service with an unknown sub-TLV")
            }
            _ => None,
        }
    }
}
