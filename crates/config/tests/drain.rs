//! Graceful shutdown (RFC 8326) follows a peer's own policies.

use std::net::IpAddr;

use bgp::{Attributes, Family, Prefix};
use stratus_config::{Config, Policy, Verdict};

const TAG: u32 = 0xffff_0000;
const TEXT: &str = "
    router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
    peer = [{ address = '10.0.0.0/24', group = 'g' }, { address = '10.0.1.1', group = 'g', accept_graceful_shutdown = true }]
    [group.g]
    role = 'client'
    import = 'p'
    export = 'p'
    families = ['ipv4', 'vpnv4', 'rt-constrain']
    rt_constrain.send = 'memberships'
    default_originate.next_hops = ['192.0.2.1']
    [policy.p]
    term = [
        { match.prefix = ['192.168.0.0/16'], then.action = 'reject' },
        { then = { local_pref = 300, remove_community = ['*:*'], action = 'accept' } },
    ]
    default = 'reject'";

fn address(text: &str) -> IpAddr {
    text.parse().unwrap()
}

/// The LOCAL_PREF and the communities of a route that came with these.
fn result(policy: &Policy, prefix: &str, communities: &[u32]) -> Option<(u32, Vec<u32>)> {
    let (to, from) = (prefix.parse::<Prefix>().unwrap(), address("10.0.0.9"));
    let mut attrs = Attributes::new(from);
    attrs.communities = communities.to_vec();
    let verdict = policy.run(to.into(), from, &mut attrs, 1);
    (verdict == Verdict::Accept).then(|| (attrs.local_pref.unwrap(), attrs.communities))
}

#[test]
fn a_drain_changes_only_one_address_of_a_range_and_no_verdict() {
    let (old, peer) = (Config::parse(TEXT).unwrap(), address("10.0.0.7"));
    let new = old.with_peer_drained(peer, true).unwrap();
    let [drained, other] = [peer, address("10.0.0.8")].map(|it| &new.peer(it).unwrap().group);
    for policy in [&drained.import, &drained.export] {
        assert_eq!(result(policy, "10.0.0.0/8", &[5]), Some((0, vec![TAG])));
        assert_eq!(result(policy, "192.168.0.0/16", &[]), None);
    }
    assert_eq!(
        result(&other.import, "10.0.0.0/8", &[TAG]),
        Some((300, vec![]))
    );
    let default = Attributes::parse(drained.default_route(Family::Ipv4).unwrap()).unwrap();
    assert_eq!(
        (default.local_pref, default.communities),
        (Some(0), vec![TAG])
    );
    assert!((new.membership_groups).contains_key(&drained.ranking_in(Family::RtConstrain)));
    assert_eq!(Config::diff(&old, &new).resets, []);
    assert_eq!(new.active_peers().count(), old.active_peers().count());
}

#[test]
fn a_group_heeds_the_community_even_if_its_policy_removes_it() {
    let config = Config::parse(TEXT).unwrap();
    let import = &config.peer(address("10.0.1.1")).unwrap().group.import;
    assert_eq!(result(import, "10.0.0.0/8", &[TAG]), Some((0, vec![TAG])));
    assert_eq!(result(import, "10.0.0.0/8", &[5]), Some((300, vec![])));
}
