//! What BIRD does to routes around a filter, without being told to.

use std::net::{IpAddr, Ipv4Addr};

use bgp::Family;

use crate::import::condition::Condition;
use crate::import::draft::{BIRD_DEFAULTS, Draft, Neighbor};
use crate::import::policy::{Action, Term};

/// BIRD takes no prefix whose address is loopback, multicast or broadcast, or in 0.0.0.0/8 and not zero.
/// Of the IPv6 forms of IPv4 addresses it takes the public ones, which nobody routes.
pub(super) fn drop_martians(chains: &mut [(Family, Vec<String>)], draft: &mut Draft) {
    let accepts = |it: &Term| it.action == Some(Action::Accept);
    if !chains.iter().any(|it| draft.terms(&it.1).any(accepts)) {
        return;
    }
    let this_network =
        (9..=32).map(|len| format!("{}/{len} le 32", Ipv4Addr::from(1 << (32 - len))));
    let others = [
        "127.0.0.0/8 le 32",
        "224.0.0.0/4 le 32",
        "255.255.255.255/32",
        "224.0.0.0/3",
        "::/96 ge 97",
        "::ffff:0:0/96 le 128",
    ];
    let entries = others.map(str::to_owned).into_iter().chain(this_network);
    let families = [
        "ipv4",
        "ipv6",
        "ipv4-labelled",
        "ipv6-labelled",
        "vpnv4",
        "vpnv6",
    ];
    let is_martian = Condition::list("family", families)
        .and(draft.prefix_set("bird-martians", entries.collect()));
    let name = draft.policy(
        BIRD_DEFAULTS,
        vec![Term::new(is_martian, Some(Action::Reject))],
    );
    chains
        .iter_mut()
        .for_each(|it| it.1.insert(0, name.clone()));
}

/// BIRD sends nobody a route that was given a next hop of the other IP version.
pub(super) fn note_next_hops(
    neighbor: &Neighbor,
    chains: &[(Family, Vec<String>)],
    draft: &mut Draft,
) {
    let misfits = |family: Family, term: &Term| {
        let next_hop = term
            .edits
            .get("next_hop")
            .and_then(|it| it.as_str()?.parse::<IpAddr>().ok());
        next_hop.is_some_and(|it| {
            family
                == if it.is_ipv4() {
                    Family::Ipv6
                } else {
                    Family::Ipv4
                }
        }) && term.condition.in_family(&family.to_string()) != Some(false)
    };
    if chains
        .iter()
        .any(|(family, chain)| draft.terms(chain).any(|it| misfits(*family, it)))
    {
        draft.note_peer(neighbor, "its filter can set a next hop of the other IP version; BIRD does not pass such a route on, and Stratus does, with the next hop that it had");
    }
}
