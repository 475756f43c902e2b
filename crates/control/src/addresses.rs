//! The nodes' addresses, which the configuration records but does not decide.
//!
//! A node listens where its own file says. Links that exist stay up when the configuration says otherwise,
//! but two nodes whose addresses are both wrong there cannot connect again.

use std::collections::BTreeMap;

use cluster::{Map, NodeId};
use config::{Config, NodeAddress, NodeAddresses};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The `address` on which each node was last known to listen, by name.
pub type Listening = BTreeMap<String, NodeAddress>;

/// A node in service that does not listen on the `address` that the configuration gives it.
#[allow(missing_docs)]
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct WrongAddress {
    pub node: String,
    pub configured: NodeAddress,
    pub listening: NodeAddress,
}

impl std::fmt::Display for WrongAddress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let WrongAddress {
            node,
            configured,
            listening,
        } = self;
        write!(
            f,
            "{node} listens on {listening}, but the configuration has {configured}, so a node that \
             restarts may not rejoin; apply a file with the first, or restart {node} with the second"
        )
    }
}

/// A node that is alone has no links, so its address cannot be wrong.
pub fn wrong(config: &Config, map: &Map, listening: &Listening) -> Vec<WrongAddress> {
    let check = |node: &config::Node| {
        map.tenure(NodeId::of(&node.name))?;
        let listening = listening.get(&node.name)?;
        (config.nodes.len() > 1 && *listening != node.address).then(|| WrongAddress {
            node: node.name.clone(),
            configured: node.address.clone(),
            listening: listening.clone(),
        })
    };
    config.nodes.iter().filter_map(check).collect()
}

/// The addresses `in_force` that a rollback keeps. It goes back to an `earlier` address only if the
/// node listens there, as after a mistake that was applied. It does so `on_earlier_second` too if it is named there.
pub fn kept_by_rollback(
    in_force: &Config,
    earlier: &Config,
    listening: &Listening,
    on_earlier_second: &[String],
) -> Vec<NodeAddresses> {
    let keep = |node: &config::Node| {
        let before = earlier.node(&node.name)?;
        let keeps_first =
            before.address != node.address && listening.get(&node.name) != Some(&before.address);
        let keeps_second =
            before.second_address != node.second_address && !on_earlier_second.contains(&node.name);
        (keeps_first || keeps_second).then(|| NodeAddresses {
            name: node.name.clone(),
            address: if keeps_first {
                node.address.clone()
            } else {
                before.address.clone()
            },
            second_address: node.second_address,
        })
    };
    in_force.nodes.iter().filter_map(keep).collect()
}

/// The nodes to which `file` gives other addresses than the `saved` text does, as `file` has them.
pub fn moved_since(saved: &str, file: &str) -> Vec<NodeAddresses> {
    let [saved, mut moved] = [saved, file].map(|it| config::addresses_of(it).unwrap_or_default());
    moved.retain(|node| saved.iter().any(|it| it.name == node.name && it != node));
    moved
}
