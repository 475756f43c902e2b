//! A speaker as configuration for BIRD 2.
//!
//! BIRD follows RFC 4271 exactly once MED is deterministic. It takes IGP costs from the routes
//! that resolve a next hop, so the costs become static routes in tables of their own.

use std::net::IpAddr;

use super::{Group, Policy, Role, Speaker, Term};
use crate::{SERVICE_V4, SERVICE_V6};

const FAMILIES: [(u8, &str); 2] = [(4, "0.0.0.0/0"), (6, "::/0")];

impl Speaker {
    pub(crate) fn for_bird(&self) -> String {
        let mut text = format!(
            "log stderr {{ warning, error, fatal, bug, remote }};\n\
             router id {SERVICE_V4};\nprotocol device {{}}\n"
        );
        for (version, everything) in FAMILIES {
            text += &self.igp_table(version, everything);
        }
        for (index, group) in self.groups.iter().enumerate() {
            text += &template(index, group);
            for peer in self.members(group) {
                let local = match peer.address {
                    IpAddr::V4(_) => IpAddr::from(SERVICE_V4),
                    IpAddr::V6(_) => IpAddr::from(SERVICE_V6),
                };
                text += &format!(
                    "protocol bgp '{0}' from group{index} {{ neighbor {0} as {1}; local {local} as {2}; }}\n",
                    peer.address, peer.asn, self.asn
                );
            }
        }
        text
    }

    fn igp_table(&self, version: u8, everything: &str) -> String {
        let route =
            |net: &str, cost| format!("  route {net} via \"peer0\" {{ igp_metric = {cost}; }};\n");
        let mut routes = route(everything, 0);
        for &(next_hop, cost) in &self.igp_costs {
            if next_hop.is_ipv4() == (version == 4) {
                routes += &route(&ipnet::IpNet::from(next_hop).to_string(), cost);
            }
        }
        format!(
            "ipv{version} table igp{version};\n\
             protocol static {{\n  ipv{version} {{ table igp{version}; }};\n{routes}}}\n"
        )
    }
}

fn template(index: usize, group: &Group) -> String {
    let mut text = format!(
        "template bgp group{index} {{\n  multihop; deterministic med on; graceful restart off;\n  \
         connect delay time 1; connect retry time 1; error wait time 1, 2;\n  \
         hold time {}; passive {}; rr client {};\n",
        group.hold_time,
        switch(group.passive),
        switch(group.role == Role::Client),
    );
    if let Some(password) = &group.password {
        text += &format!("  password {password:?};\n");
    }
    if let Some(role) = group.local_role {
        text += &format!("  local role {};\n", role.word());
    }
    let next_hop = if group.keep_next_hop { "keep" } else { "self" };
    for (version, _) in FAMILIES {
        text += &format!("  ipv{version} {{\n    igp table igp{version}; next hop {next_hop};\n");
        for (direction, policy) in group.policies() {
            text += &format!("    {direction} {};\n", filter(&policy));
        }
        text += "  };\n";
    }
    text + "}\n"
}

fn switch(on: bool) -> &'static str {
    if on { "on" } else { "off" }
}

fn filter(policy: &Policy) -> String {
    if policy.terms.is_empty() {
        let all = policy.default == super::Action::Accept;
        return if all { "all" } else { "none" }.into();
    }
    let terms: String = policy.terms.iter().map(term).collect();
    format!("filter {{ {terms}{}; }}", policy.default.word())
}

fn term(term: &Term) -> String {
    let communities = term.communities.iter();
    let communities: Vec<_> = communities.map(|(a, b)| format!("({a},{b})")).collect();
    let mut text = String::from("if true");
    if !communities.is_empty() {
        text += &format!(" && (bgp_community ~ [{}])", communities.join(", "));
    }
    text += " then { ";
    if let Some(local_pref) = term.local_pref {
        text += &format!("bgp_local_pref = {local_pref}; ");
    }
    if let Some((asn, value)) = term.add_community {
        text += &format!("bgp_community.add(({asn},{value})); ");
    }
    if let Some(action) = term.action {
        text += &format!("{}; ", action.word());
    }
    text + "} "
}
