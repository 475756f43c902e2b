//! Puts the simulator's peers and routes in the terms of the reference speaker.

use bgp::SegmentKind;
use reference::{
    Neighbour, Reflector, Relation,
    attributes::{EXTENDED_COMMUNITIES, OPTIONAL, Other, Segment, TRANSITIVE, split_off},
};

use crate::plan::{ASN, OLD_ASN, Profile, Role, SERVICE};

pub(crate) const REFLECTOR: Reflector = Reflector {
    asn: ASN,
    router_id: SERVICE.to_bits(),
};

/// A peer, as far as its routes to `prefix` go.
pub(crate) fn neighbour(peer: &Profile, prefix: bgp::Prefix) -> Neighbour {
    let neighbour = Neighbour {
        role: match peer.role {
            Role::Client => reference::Role::Client,
            Role::NonClient => reference::Role::NonClient,
            Role::External => reference::Role::Ebgp,
        },
        // One in the old AS is in ours (RFC 7705 section 4.2).
        asn: if peer.role == Role::External {
            peer.asn
        } else {
            ASN
        },
        router_id: peer.address.to_bits(),
        address: peer.end(),
        reflector_is: peer.extras.cluster_is.map(|relation| match relation {
            bgp::Relation::Customer => Relation::Customer,
            bgp::Relation::Peer => Relation::Peer,
            bgp::Relation::Provider => Relation::Provider,
            other => unreachable!("no plan has the role {other}"),
        }),
    };
    match crate::vpn::is_vpn(prefix) {
        true => neighbour.for_vpn_routes(),
        false => neighbour,
    }
}

/// A route as it counts once it has come from `peer` (RFC 7705 section 3.3).
pub(crate) fn taken_in(peer: &Profile, mut attributes: bgp::Attributes) -> reference::Attributes {
    if let Some([false, _]) = peer.path_rules() {
        attributes.as_path.prepend(OLD_ASN);
    }
    route(&attributes).expect("peers draw well-formed routes")
}

/// The reflector that `peer` sees, and a route as that one has it. Without `replace_as`, our own AS lies behind it.
pub(crate) fn facing(
    peer: &Profile,
    route: &reference::Attributes,
) -> (Reflector, reference::Attributes) {
    let mut route = route.clone();
    if let Some([_, false]) = peer.path_rules() {
        route.as_path[0].members.insert(0, ASN);
    }
    let asn = peer.path_rules().map_or(ASN, |_| OLD_ASN);
    (Reflector { asn, ..REFLECTOR }, route)
}

/// The same attributes, with nothing left out. Fails if they are such as no correct speaker could
/// make of the simulator's routes: malformed, or with a known attribute marked Partial.
pub(crate) fn route(attributes: &bgp::Attributes) -> Option<reference::Attributes> {
    // Every field is named, so that a new one cannot go unchecked.
    let bgp::Attributes {
        next_hop,
        origin,
        as_path,
        med,
        local_pref,
        communities,
        large_communities,
        extended_communities,
        originator_id,
        cluster_list,
        others,
        partial,
    } = attributes;
    let segment = |segment: &bgp::Segment| Segment {
        set: segment.kind == SegmentKind::Set,
        members: segment.asns[..].into(),
    };
    let mut route = reference::Attributes {
        origin: *origin as u8,
        as_path: as_path.segments.iter().map(segment).collect(),
        next_hop: *next_hop,
        med: *med,
        local_pref: *local_pref,
        communities: communities[..].into(),
        originator: originator_id.map(u32::from),
        cluster_list: cluster_list.iter().map(|id| id.to_bits()).collect(),
        large_communities: large_communities[..].into(),
        others: Vec::new(),
    };
    if !extended_communities.is_empty() {
        let members = extended_communities.iter();
        route.add_other(Other {
            flags: OPTIONAL | TRANSITIVE,
            code: EXTENDED_COMMUNITIES,
            value: members.flat_map(|member| member.to_be_bytes()).collect(),
        });
    }
    let mut rest = &others[..];
    while !rest.is_empty() {
        let (flags, code, value) = split_off(&mut rest).ok()?;
        let value = value.to_vec();
        route.add_other(Other { flags, code, value });
    }
    (*partial == 0).then_some(route)
}
