//! What is valid, and likely to be regretted.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Config, Role};

impl Config {
    /// One sentence for each, without its full stop.
    pub fn warnings(&self) -> Vec<String> {
        let mut zones = BTreeMap::<&str, usize>::new();
        for zone in self.nodes.iter().filter_map(|node| node.zone.as_deref()) {
            *zones.entry(zone).or_default() += 1;
        }
        let all = self.nodes.len();
        let too_large = zones.into_iter().filter(|&(_, count)| count * 2 >= all);
        let warning = |(zone, count)| {
            format!(
                "zone {zone} has {count} of the {all} nodes, so its loss leaves no majority and ends \
                 every session; spread the nodes over three zones or more"
            )
        };
        too_large
            .map(warning)
            .chain(self.missing_gateways(None))
            .chain(self.non_clients_with_accept_own())
            .chain(self.spared_families())
            .collect()
    }

    fn spared_families(&self) -> BTreeSet<String> {
        let each = self.peers().flat_map(|(_, it)| {
            let crate::Group { name, software, .. } = &*it.group;
            (it.group.spared_families.iter()).map(move |family| {
                format!("{family} is not offered to the peers of group {name} that run {software}, which fails on it")
            })
        });
        each.collect()
    }

    /// RFC 4456 section 6 reflects their routes only to clients.
    fn non_clients_with_accept_own(&self) -> impl Iterator<Item = String> {
        let groups = self.peers().map(|(_, it)| &it.group);
        let affected = groups.filter(|it| it.accept_own && it.role == Role::NonClient);
        BTreeSet::from_iter(affected.map(|it| &it.name)).into_iter().map(|name| {
            format!(
                "no route goes back to the non-clients of group {name}, so `accept_own` only makes \
                 their marked routes win; if they are PEs, make them clients"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bug_924_accept_own_for_non_clients_is_warned_of() {
        for (role, expected) in [("client", 0), ("non-client", 1)] {
            let config = Config::parse(&format!(
                "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
                steering.on_link = ['10.0.0.0/24']
                group.g = {{ role = '{role}', families = ['vpnv4'], accept_own = true }}
                peer = [{{ address = '10.0.0.1', group = 'g' }}]"
            ));
            assert_eq!(config.unwrap().warnings().len(), expected, "{role}");
        }
    }

    #[test]
    fn a_zone_with_half_of_the_nodes_is_warned_of() {
        for (zones, expected) in [("abc", 0), ("aabbc", 0), ("aabc", 1), ("aabb", 2)] {
            let mut text =
                "router = { asn = 1, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }\n"
                    .to_owned();
            for (n, zone) in (1..).zip(zones.chars()) {
                text += &format!(
                    "[[node]]\nname = 'n{n}'\naddress = '10.0.0.{n}:7179'\ninterface = 'eth1'\nzone = '{zone}'\n"
                );
            }
            let warnings = Config::parse(&text).unwrap().warnings();
            assert_eq!(warnings.len(), expected, "{zones}: {warnings:?}");
        }
    }
}
