//! From a draft to the text of a file, in which a group has what its peers share.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use anyhow::Context;
use toml::{Table, Value};

use super::Identity;
use super::condition::Condition;
use super::draft::{Draft, NO_INSTANCES, Neighbor};
use super::note::{NO_FAMILY_LEFT, Note, SHUT_RANGE};
use super::policy::{Action, Term};

const HEADING: &str = "\
# Imported by `stratus import`. Add [steering] and the nodes, and run `stratus config check`.
# Stratus takes no part in the IGP: if that chose between your paths, give its costs in [igp].
# It forwards no traffic, so eBGP peers get the next hop that each route came with.
";

/// Returns the text, and how many peers it has.
pub(super) fn file(draft: &mut Draft, identity: &Identity) -> anyhow::Result<(String, usize)> {
    if draft.neighbors.is_empty()
        && let Some(note) = draft.notes.iter().find(|it| it.reason == NO_INSTANCES)
    {
        anyhow::bail!(
            "it has no BGP peer outside VRFs, views and logical systems, and Stratus has none of those; \
             to import the one of line {}, make that the file's main instance",
            note.line
        );
    }
    let asn = draft
        .asn
        .context("found no BGP configuration with an AS number")?;
    let addresses = addresses(draft, identity);
    let ipv4 = |all: &[IpAddr]| {
        all.iter().find_map(|it| match it {
            IpAddr::V4(address) => Some(*address),
            IpAddr::V6(_) => None,
        })
    };
    let router_id = (identity.router_id.or(ipv4(&identity.addresses)))
        .or(draft.router_id.or(ipv4(&addresses)))
        .context("the configuration has no router id; give one with --router-id")?;
    let neighbors = usable_neighbors(draft, &addresses);

    if neighbors.is_empty() {
        let reasons = draft.notes.iter().take(10).map(|it| format!("\n  {it}"));
        anyhow::bail!(
            "found no BGP peer that could be imported{}",
            String::from_iter(reasons)
        );
    }
    draft.note_unused();
    let mut text = HEADING.to_owned();
    if !draft.notes.is_empty() {
        text += "#\n# NOT IMPORTED:\n";
        text.extend(draft.notes.iter().map(|note| format!("# {note}\n")));
    }
    text += &format!("\n[router]\nasn = {asn}\nrouter_id = \"{router_id}\"\n");
    text += &format!(
        "cluster_id = \"{}\"\n",
        draft.cluster_id().unwrap_or(router_id)
    );
    text += &format!("addresses = {}\n", strings(&addresses));
    let disabled = neighbors.iter().filter(|it| it.is_disabled);
    let disabled = Vec::from_iter(disabled.map(|it| it.range.addr()));
    if !disabled.is_empty() {
        text += &format!("disabled_peers = {}\n", strings(&disabled));
    }
    // What a policy lacks bars the file there, if some peer has that policy.
    let in_policies = BTreeSet::from_iter(draft.gaps.values().flatten());
    text +=
        &gaps((draft.notes.iter()).filter(|it| it.changes_meaning() && !in_policies.contains(it)));
    let mut groups = BTreeMap::<String, Vec<&Neighbor>>::new();
    for neighbor in &neighbors {
        let role = || {
            neighbor.settings["role"]
                .as_str()
                .unwrap_or_default()
                .to_owned()
        };
        (groups
            .entry(neighbor.group.clone().unwrap_or_else(role))
            .or_default())
        .push(neighbor);
    }
    text.extend(groups.iter().map(|(name, members)| group(name, members)));
    for (name, chain) in &draft.key_chains {
        text += &format!("\n[key_chain.{}]\n", key(name));
        text.extend(
            chain
                .get("preferred")
                .map(|id| format!("preferred = {id}\n")),
        );
        let keys = chain["key"].as_table().into_iter().flatten();
        text.extend(keys.map(|(id, settings)| format!("key.{id} = {settings}\n")));
    }
    text += &policies(draft, &neighbors);
    Ok((text, neighbors.len()))
}

/// Those given, or else the first of each family from which the old reflector peers.
fn addresses(draft: &mut Draft, identity: &Identity) -> Vec<IpAddr> {
    let mut chosen = identity.addresses.clone();
    if !chosen.is_empty() {
        return chosen;
    }
    for (address, line) in std::mem::take(&mut draft.addresses) {
        match chosen.iter().find(|it| it.is_ipv4() == address.is_ipv4()) {
            None => chosen.push(address),
            Some(&first) if first == address => {}
            Some(first) => {
                let reason = format!(
                    "Stratus has one address in each IP version, so these peers must call {first}"
                );
                draft.note(line, &address.to_string(), &reason);
            }
        }
    }
    if !chosen.iter().any(IpAddr::is_ipv4) {
        chosen.extend(draft.router_id.map(IpAddr::V4));
    }
    chosen.sort();
    chosen
}

fn usable_neighbors(draft: &mut Draft, addresses: &[IpAddr]) -> Vec<Neighbor> {
    let (mut neighbors, mut seen) = (std::mem::take(&mut draft.neighbors), BTreeSet::new());
    neighbors.retain_mut(|it| {
        let is_range = it.range.prefix_len() < it.range.max_prefix_len();
        let has_families = it.settings.get("families").and_then(Value::as_array);
        let reason = if !(addresses.iter()).any(|ours| ours.is_ipv4() == it.range.addr().is_ipv4()) {
            "this peer is left out, as Stratus needs an address of its family; give one with --address"
        } else if has_families.is_none_or(Vec::is_empty) {
            NO_FAMILY_LEFT
        } else if is_range && it.is_disabled {
            SHUT_RANGE
        } else if !seen.insert(it.range) {
            "a second session with one address is left out"
        } else {
            return true;
        };
        draft.note(it.line, &it.address(), reason);
        false
    });
    neighbors
}

/// The group has each key that all its members have, with the value that most of them have.
fn group(name: &str, members: &[&Neighbor]) -> String {
    let mut shared = BTreeMap::new();
    // A key for eBGP alone would be refused in a group whose own role is another.
    let is_mixed = members
        .iter()
        .any(|it| it.is_external() != members[0].is_external());
    for &key in members[0]
        .settings
        .keys()
        .filter(|it| !is_mixed || **it == "role")
    {
        let values = members.iter().map(|it| it.settings.get(key));
        let Some(values) = values.collect::<Option<Vec<_>>>() else {
            continue;
        };
        // A peer's table is merged with its group's, so it could not take a key away.
        if values.iter().any(|it| it.is_table() && *it != values[0]) {
            continue;
        }
        let mut counts = BTreeMap::<String, usize>::new();
        (values.iter()).for_each(|it| *counts.entry(it.to_string()).or_default() += 1);
        let commonest = values
            .into_iter()
            .rev()
            .max_by_key(|it| counts[&it.to_string()]);
        shared.extend(commonest.map(|value| (key, value)));
    }
    let mut text = format!("\n[group.{}]\n", key(name));
    let (role, others): (Vec<_>, Vec<_>) = shared.iter().partition(|it| *it.0 == "role");
    text.extend(
        role.into_iter()
            .chain(others)
            .map(|(key, value)| format!("{key} = {value}\n")),
    );
    for member in members {
        text += &format!(
            "\n[[peer]]\naddress = \"{}\"\ngroup = {}\n",
            member.address(),
            Value::from(name)
        );
        text.extend(
            member
                .asn
                .filter(|_| member.is_external())
                .map(|asn| format!("asn = {asn}\n")),
        );
        let description = member.description.as_deref().map(Value::from);
        text.extend(description.map(|it| format!("description = {it}\n")));
        let own = (member.settings.iter()).filter(|(key, value)| shared.get(*key) != Some(value));
        text.extend(own.map(|(key, value)| format!("{key} = {value}\n")));
    }
    text
}

/// Those that some peer has, and then the sets of prefixes.
fn policies(draft: &Draft, neighbors: &[Neighbor]) -> String {
    let chains =
        (neighbors.iter()).flat_map(|it| ["import", "export"].map(|key| it.settings.get(key)));
    let names = chains
        .flatten()
        .flat_map(|it| it.as_array().map_or(std::slice::from_ref(it), |all| all));
    let mut text = String::new();
    for name in BTreeSet::from_iter(names.filter_map(Value::as_str)) {
        text += &format!("\n[policy.{}]\n", key(name));
        text += &gaps(&draft.gaps[name]);
        let mut terms = &draft.policies[name][..];
        if let [others @ .., last] = terms
            && let Some(action) = last.action
            && last.decides_everything()
            && last.edits.is_empty()
        {
            text += &format!("default = {}\n", verdict(action));
            terms = others;
        }
        let mut names = BTreeSet::new();
        for it in terms {
            text += &format!("\n[[policy.{}.term]]\n", key(name));
            let name = it.name.as_deref().filter(|it| names.insert(*it));
            text.extend(name.map(|it| format!("name = {}\n", Value::from(it))));
            text += &term(it);
        }
    }
    for (name, entries) in &draft.prefix_sets {
        text += &format!("\n[prefix_set.{}]\nprefixes = [\n", key(name));
        text.extend(entries.iter().map(|entry| format!("    \"{entry}\",\n")));
        text += "]\n";
    }
    text
}

/// Keys for which the file is refused, until the operator deletes them.
fn gaps<'a>(notes: impl IntoIterator<Item = &'a Note>) -> String {
    let line = |(number, note): (usize, &Note)| {
        format!(
            "not_imported_{number} = {}\n",
            Value::from(note.to_string())
        )
    };
    (1..).zip(notes).map(line).collect()
}

fn term(term: &Term) -> String {
    let mut then: Table = term.edits.clone();
    then.extend(term.action.map(|it| ("action".to_owned(), verdict(it))));
    let then = format!("then = {}\n", Value::from(then));
    match term.condition == Condition::ALWAYS {
        true => then,
        false => format!("match = {}\n{then}", Value::from(term.condition.to_table())),
    }
}

fn verdict(action: Action) -> Value {
    Value::from(if action == Action::Accept {
        "accept"
    } else {
        "reject"
    })
}

fn strings(addresses: &[IpAddr]) -> Value {
    Vec::from_iter(addresses.iter().map(IpAddr::to_string)).into()
}

fn key(name: &str) -> String {
    let is_bare = name
        .chars()
        .all(|c| c.is_ascii_alphanumeric() || "_-".contains(c));
    match is_bare && !name.is_empty() {
        true => name.to_owned(),
        false => Value::from(name).to_string(),
    }
}
