//! What is valid, and likely to be regretted.

use std::collections::BTreeMap;

use crate::Config;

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
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
