//! Draws the attributes of a route.
//!
//! In a contested block every value comes from a very small set, so that paths tie and each step
//! of the decision process gets to decide. The rare cases live there too: loops, AS sets,
//! well-known communities and unknown attributes.

use rand::prelude::*;
use reference::attributes::{
    AGGREGATOR, ATOMIC_AGGREGATE, EXTENDED_COMMUNITIES, NO_ADVERTISE, NO_EXPORT,
    NON_TRANSITIVE_TYPE,
};
use reference::{Role, only_to_customer};
use smallvec::smallvec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::policies::{self, REGIONS};
use super::population::FIRST_NEIGHBOUR_AS;
use super::table::{Block, Contest, streak};
use super::{PRIMARY, Peer};
use crate::bgp::{Attributes, OPTIONAL, Other, Segment, TRANSITIVE};
use crate::reflector::{ASN, CUSTOMER, PREFERENCES, ROUTER_ID, community};

/// Lower than any peer's router id, so that reflected routes tie with each other.
const FAR_ORIGINATOR: u32 = 0x0a00_0001;

pub(super) fn draw(
    rng: &mut impl Rng,
    from: &Peer,
    block: &Block,
    contest: Contest,
) -> Box<Attributes> {
    let external = from.role == Role::Ebgp;
    let detour = match contest {
        Contest::Settled if from.id == PRIMARY => 0,
        Contest::Settled => 1 + streak(rng, 0.25),
        Contest::Internal if external => 2,
        Contest::Open | Contest::Internal => streak(rng, 0.1),
    };
    // Fixed for a source and block: BIRD 2.0 can miss the best path when a route changes this.
    let exit = xxh3_64_with_seed(&from.id.to_le_bytes(), block.origin_as.into()) % 3;
    let neighbour = if external {
        from.asn
    } else {
        FIRST_NEIGHBOUR_AS + exit as u32
    };
    let transit = (2..block.shortest_path + detour).map(|_| rng.random_range(100..60_000));
    let members = [neighbour]
        .into_iter()
        .chain(transit)
        .chain([block.origin_as])
        .collect();
    let mut route = Box::new(Attributes {
        as_path: smallvec![Segment {
            set: false,
            members
        }],
        next_hop: from.next_hop(block.ipv6),
        med: rng.random_bool(0.36).then(|| 10 * rng.random_range(0..4)),
        local_pref: (!external).then_some(100),
        ..Attributes::default()
    });
    // The tag takes the room of the other communities that a real route has.
    let count = if rng.random_bool(0.5) {
        1 + streak(rng, 0.72)
    } else {
        0
    };
    route
        .communities
        .extend((0..count).map(|_| neighbour << 16 | rng.random_range(1..4000)));
    route
        .communities
        .extend(block.customer.then_some(community(CUSTOMER)));
    if from.names_regions {
        // A few paths come in elsewhere, so that a change of best path can hide a prefix.
        let place = if rng.random_bool(0.02) {
            rng.random()
        } else {
            block.origin_as
        };
        let region = 1 + (place % u32::from(REGIONS)) as u8;
        route.communities.push(policies::community_of(region));
    }
    if contest != Contest::Settled {
        add_contention(rng, &mut route, external);
        add_oddities(rng, &mut route, from.role);
        if from.marks && rng.random_bool(0.2) {
            only_to_customer::set_mark(
                &mut route,
                if rng.random() {
                    neighbour
                } else {
                    block.origin_as
                },
            );
        }
    }
    route.sort_communities();
    route
}

fn add_contention(rng: &mut impl Rng, route: &mut Attributes, external: bool) {
    if rng.random_bool(0.06) {
        let preference = PREFERENCES[rng.random_range(0..PREFERENCES.len())];
        if external {
            route.communities.push(community(preference));
        } else {
            route.local_pref = Some(preference.into());
        }
    }
    if rng.random_bool(0.1) {
        route.origin = rng.random_range(1..=2);
    }
    if !external && rng.random_bool(0.4) {
        route.originator = Some(FAR_ORIGINATOR + rng.random_range(0..2));
        route.cluster_list = (0..rng.random_range(1..=2))
            .map(|n| 0x0a02_0001 + n)
            .collect();
    }
}

fn add_oddities(rng: &mut impl Rng, route: &mut Attributes, role: Role) {
    let external = role == Role::Ebgp;
    let other = |flags, code, value: &[u8]| Other {
        flags,
        code,
        value: value.into(),
    };
    let members = &mut route.as_path[0].members;
    let last = members.len() - 1;
    match rng.random_range(0..100) {
        0 => members[last] = ASN,
        1 if !external => route.originator = Some(ROUTER_ID),
        // BIRD looks for this loop only in clients' routes.
        2 if role == Role::Client => route.cluster_list.push(ROUTER_ID),
        3 => route.communities.push(NO_ADVERTISE),
        4..=5 => route.communities.push(NO_EXPORT),
        6..=7 => {
            let origin = members.remove(last);
            route.as_path.push(Segment {
                set: true,
                members: smallvec![origin, origin + 1],
            });
        }
        8..=15 => route.others.extend([
            other(TRANSITIVE, ATOMIC_AGGREGATE, &[]),
            other(
                OPTIONAL | TRANSITIVE,
                AGGREGATOR,
                &[0, 1, 2, 3, 192, 0, 2, 1],
            ),
        ]),
        16..=23 => {
            let mut value = vec![0, 2, 0x0b, 0xb8, 0, 0, 0, rng.random()];
            if !external {
                value.extend([NON_TRANSITIVE_TYPE | 3, 0x77, 0, 0, 0, 0, 0, 1]);
            }
            route
                .others
                .push(other(OPTIONAL | TRANSITIVE, EXTENDED_COMMUNITIES, &value));
        }
        24..=27 => route
            .large_communities
            .push([70_000, 1, rng.random_range(0..10)]),
        28..=29 => route
            .others
            .push(other(OPTIONAL | TRANSITIVE, 200, b"unknown")),
        30..=31 => route.others.push(other(OPTIONAL, 201, b"private")),
        _ => {}
    }
}
