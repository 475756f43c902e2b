//! A speaker as configuration for FRR.
//!
//! FRR follows RFC 4271 once MED is deterministic and router ids break ties instead of age. It
//! joins many clients fastest as dynamic neighbours whose first tables are coalesced, so passive
//! iBGP peers are given as ranges.

use ipnet::IpNet;

use super::{Action, Group, Policy, Role, Speaker};
use crate::SERVICE_V4;

/// Each peer that may join adds a little to the wait for others, up to this.
const MAX_COALESCE_MS: usize = 3000;

impl Speaker {
    pub(crate) fn for_frr(&self) -> String {
        // Otherwise it asks its peers for a route refresh five seconds after reading the policies.
        let mut text = String::from("bgp route-map delay-timer 0\n");
        for group in &self.groups {
            for (direction, policy) in group.policies() {
                text += &route_map(&format!("{}-{direction}", group.name), &policy);
            }
        }
        text += &format!(
            "router bgp {}\n bgp router-id {SERVICE_V4}\n bgp deterministic-med\n \
             bgp bestpath compare-routerid\n no bgp ebgp-requires-policy\n \
             no bgp default ipv4-unicast\n bgp graceful-restart-disable\n \
             bgp listen limit 65535\n coalesce-time {}\n",
            self.asn,
            (self.peers.len() * 3).min(MAX_COALESCE_MS)
        );
        for group in &self.groups {
            text += &self.peer_group(group);
        }
        for family in ["ipv4", "ipv6"] {
            text += &format!(" address-family {family} unicast\n");
            for group in &self.groups {
                text += &family_settings(group);
            }
            text += " exit-address-family\n";
        }
        text
    }

    fn peer_group(&self, group: &Group) -> String {
        let (name, hold_time) = (&group.name, group.hold_time);
        let mut settings = vec!["peer-group".to_owned()];
        match group.role {
            Role::Ebgp => settings.extend(["remote-as external", "ebgp-multihop"].map(Into::into)),
            Role::Client | Role::NonClient => settings.push("remote-as internal".into()),
        }
        settings.push(format!("timers {} {hold_time}", hold_time / 3));
        settings.push("timers connect 1".into());
        settings.extend(group.passive.then(|| "passive".into()));
        settings.extend((group.password.iter()).map(|key| format!("password {key}")));
        settings.extend((group.local_role).map(|role| format!("local-role {}", role.word())));
        let mut text = neighbor_lines(name, &settings);
        for peer in self.members(group) {
            text += &if group.passive && group.role != Role::Ebgp {
                let range = IpNet::from(peer.address);
                format!(" bgp listen range {range} peer-group {name}\n")
            } else {
                format!(" neighbor {} peer-group {name}\n", peer.address)
            };
        }
        text
    }
}

fn family_settings(group: &Group) -> String {
    let name = &group.name;
    let mut settings = vec!["activate".to_owned()];
    // Even a route map that permits everything costs time for each route.
    for ((direction, policy), word) in group.policies().into_iter().zip(["in", "out"]) {
        if !policy.terms.is_empty() || policy.default == Action::Reject {
            settings.push(format!("route-map {name}-{direction} {word}"));
        }
    }
    settings.extend((group.role == Role::Client).then(|| "route-reflector-client".into()));
    settings.push(match group.keep_next_hop {
        true => "attribute-unchanged next-hop".into(),
        false => "next-hop-self force".into(),
    });
    neighbor_lines(name, &settings)
}

fn neighbor_lines(name: &str, settings: &[String]) -> String {
    let line = |setting| format!(" neighbor {name} {setting}\n");
    settings.iter().map(line).collect()
}

fn route_map(name: &str, policy: &Policy) -> String {
    let verdict = |action| match action {
        Some(Action::Reject) => "deny",
        _ => "permit",
    };
    let (mut lists, mut map) = (String::new(), String::new());
    for (term, number) in policy.terms.iter().zip(1..) {
        let list = format!("{name}-{number}");
        map += &format!("route-map {name} {} {number}\n", verdict(term.action));
        for (asn, value) in &term.communities {
            lists += &format!("bgp community-list standard {list} permit {asn}:{value}\n");
        }
        if !term.communities.is_empty() {
            map += &format!(" match community {list}\n");
        }
        if let Some(local_pref) = term.local_pref {
            map += &format!(" set local-preference {local_pref}\n");
        }
        if let Some((asn, value)) = term.add_community {
            map += &format!(" set community {asn}:{value} additive\n");
        }
        if term.action.is_none() {
            map += " on-match next\n";
        }
        map += "exit\n";
    }
    let default = verdict(Some(policy.default));
    format!("{lists}{map}route-map {name} {default} 65535\nexit\n")
}
