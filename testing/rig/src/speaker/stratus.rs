//! A speaker as configuration for Stratus, without the sections that describe the cluster.

use std::net::IpAddr;

use super::{Group, Policy, Role, Speaker, Term};
use crate::{SERVICE_V4, SERVICE_V6};

impl Speaker {
    pub(crate) fn for_stratus(&self) -> String {
        let mut text = format!(
            "[router]\nasn = {}\nrouter_id = \"{SERVICE_V4}\"\n\
             addresses = [\"{SERVICE_V4}\", \"{SERVICE_V6}\"]\n\n[igp]\ndefault_cost = 0\n[igp.costs]\n",
            self.asn
        );
        text += &cost_keys(&self.igp_costs);
        for group in &self.groups {
            let first_there = (self.groups.iter()).find(|it| it.igp_costs == group.igp_costs);
            text += &group_sections(group, &first_there.unwrap_or(group).name);
            if let Some(range) = group.range {
                let name = &group.name;
                text += &format!("\n[[peer]]\naddress = \"{range}\"\ngroup = \"{name}\"\n");
                continue;
            }
            for peer in self.members(group) {
                let (address, name) = (peer.address, &group.name);
                text += &format!("\n[[peer]]\naddress = \"{address}\"\ngroup = \"{name}\"\n");
                if group.role == Role::Ebgp {
                    text += &format!("asn = {}\n", peer.asn);
                }
            }
        }
        text
    }
}

fn cost_keys(costs: &[(IpAddr, u32)]) -> String {
    let key = |(next_hop, cost): &(IpAddr, u32)| format!("\"{next_hop}\" = {cost}\n");
    costs.iter().map(key).collect()
}

/// A location has the name of its first group.
fn group_sections(group: &Group, location: &str) -> String {
    let role = match group.role {
        Role::Client => "client",
        Role::NonClient => "non-client",
        Role::Ebgp => "ebgp",
    };
    let next_hop = if group.keep_next_hop { "keep" } else { "self" };
    let mut text = format!(
        "\n[group.{}]\nrole = \"{role}\"\nhold_time = {}\npassive = {}\nnext_hop = \"{next_hop}\"\n",
        group.name, group.hold_time, group.passive
    );
    text += &group.keys;
    if let Some(families) = group.families {
        text += &format!("families = {families:?}\n");
    }
    if group.sends_memberships {
        text += "rt_constrain.send = \"memberships\"\n";
    }
    if let Some(password) = &group.password {
        text += &format!("password = {password:?}\n");
    }
    if group.tcp_sack_prompt {
        text += "tcp_sack_prompt = true\n";
    }
    if let Some(role) = group.local_role {
        text += &format!("local_role = {:?}\n", role.word());
    }
    // A missing policy stays missing, so that the defaults of Stratus are under test too.
    let mut sections = String::new();
    for (direction, policy) in [("import", &group.import), ("export", &group.export)] {
        if let Some(policy) = policy {
            let name = format!("{}-{direction}", group.name);
            text += &format!("{direction} = \"{name}\"\n");
            sections += &policy_sections(&name, policy);
        }
    }
    if !group.extended_messages {
        text += "extended_messages = false\n";
    }
    if let Some(send) = group.add_path {
        text += &format!("add_path = {{ receive = true, send = {send} }}\n");
    }
    if group.igp_costs.is_some() {
        text += &format!("location = \"{location}\"\n");
    }
    if let Some(costs) = (group.igp_costs.as_ref()).filter(|_| location == group.name) {
        sections += &format!(
            "\n[igp.location.{0}]\ndefault_cost = 0\n[igp.location.{0}.costs]\n{1}",
            group.name,
            cost_keys(costs)
        );
    }
    text + &sections
}

fn policy_sections(name: &str, policy: &Policy) -> String {
    let default = policy.default.word();
    let mut text = format!("\n[policy.{name}]\ndefault = \"{default}\"\n");
    for (index, term) in policy.terms.iter().enumerate() {
        text += &format!("\n[[policy.{name}.term]]\nname = \"term-{index}\"\n");
        text += &term_keys(term);
    }
    text
}

fn term_keys(term: &Term) -> String {
    let communities = term.communities.iter();
    let communities: Vec<_> = communities.map(|(a, b)| format!("{a}:{b}")).collect();
    let mut text = String::new();
    if !communities.is_empty() {
        text += &format!("match.community = {communities:?}\n");
    }
    if let Some(local_pref) = term.local_pref {
        text += &format!("then.local_pref = {local_pref}\n");
    }
    if let Some((asn, value)) = term.add_community {
        text += &format!("then.add_community = [\"{asn}:{value}\"]\n");
    }
    if let Some(action) = term.action {
        text += &format!("then.action = \"{}\"\n", action.word());
    }
    text
}
