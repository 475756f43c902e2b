//! Which peers a change of `[steering]` or of the nodes cuts off, or may.
//!
//! Whether a gateway works is known only once it is used. So a peer for which no way is left is
//! listed as reset, and one whose way changes as at risk.

use std::net::IpAddr;

use ipnet::IpNet;

use crate::{Config, Node};

impl Config {
    fn is_on_link(&self, peers: IpNet) -> bool {
        (self.steering.on_link.iter()).any(|segment| segment.contains(&peers))
    }

    /// Whether any node has a way to send to some of `peers`.
    pub fn reaches(&self, peers: IpNet) -> bool {
        let mut segments = self.steering.on_link.iter();
        segments.any(|segment| segment.contains(&peers) || peers.contains(segment))
            || self
                .nodes
                .iter()
                .any(|node| !gateways(node, peers).is_empty())
    }

    /// Whether `node` has no gateway in an IP version, although another node has, and some peers need one.
    pub fn lacks_gateway(&self, node: &Node, is_ipv4: bool) -> bool {
        let has_one = |node: &Node| node.gateways.iter().any(|it| it.is_ipv4() == is_ipv4);
        let needs_one =
            |(peers, _): (IpNet, _)| peers.addr().is_ipv4() == is_ipv4 && !self.is_on_link(peers);
        !has_one(node) && self.nodes.iter().any(has_one) && self.peers().any(needs_one)
    }

    /// Says of each such node what it lacks, unless it had no gateway for those peers `before` either.
    pub fn missing_gateways(&self, before: Option<&Config>) -> Vec<String> {
        let mut all = Vec::new();
        for node in &self.nodes {
            for (is_ipv4, version) in [(true, "IPv4"), (false, "IPv6")] {
                let lacked = |old: &Config| {
                    old.node(&node.name)
                        .is_some_and(|it| old.lacks_gateway(it, is_ipv4))
                };
                if self.lacks_gateway(node, is_ipv4) && !before.is_some_and(lacked) {
                    all.push(format!(
                        "{} has no {version} gateway, so it cannot reach the {version} peers that are not \
                         `on_link`; a node's own `gateways` replace all those of [steering], so name both",
                        node.name
                    ));
                }
            }
        }
        all
    }
}

fn gateways(node: &Node, peers: IpNet) -> Vec<IpAddr> {
    let fits = |gateway: &IpAddr| gateway.is_ipv4() == peers.addr().is_ipv4();
    node.gateways.iter().copied().filter(fits).collect()
}

/// Whether the change may leave no way to some of `peers`.
pub(crate) fn may_cut_off(old: &Config, new: &Config, peers: IpNet) -> bool {
    let has_gateway = |it: &Config| {
        it.nodes
            .iter()
            .any(|node| !gateways(node, peers).is_empty())
    };
    let is_lost = |&segment: &IpNet| {
        (segment.contains(&peers) || peers.contains(&segment)) && !new.is_on_link(segment)
    };
    !(has_gateway(new) || new.is_on_link(peers))
        && (has_gateway(old) || old.steering.on_link.iter().any(is_lost))
}

/// Why the sessions of `peers` may end, although nothing that the two ends agreed on changes.
pub(crate) fn risk(old: &Config, new: &Config, peers: IpNet) -> Option<&'static str> {
    let (was, is) = (&old.steering, &new.steering);
    let pairs = || (old.nodes.iter()).filter_map(|node| Some((node, new.node(&node.name)?)));
    let overlaps = |segment: &&IpNet| segment.contains(&peers) || peers.contains(*segment);
    let segments =
        |config: &Config| Vec::from_iter(config.steering.on_link.iter().filter(overlaps).copied());
    let is_routed = !new.is_on_link(peers);
    let pinned_anew = |node: &Node| {
        let pin = |gateway| {
            is.gateway_macs
                .get(&gateway)
                .filter(|&mac| was.gateway_macs.get(&gateway) != Some(mac))
        };
        gateways(node, peers)
            .into_iter()
            .any(|it| pin(it).is_some())
    };
    // Without one, the budget is a share of each machine's memory, which may be less or more.
    let budget_may_fall = match (old.memory_budget_bytes, new.memory_budget_bytes) {
        (Some(was), Some(is)) => is < was,
        (was, is) => was != is,
    };
    let risks = [
        (
            (was.mode, was.has_hook) != (is.mode, is.has_hook),
            "the way of steering changes",
        ),
        (
            was.asn != is.asn && old.router.asn == new.router.asn,
            "the routers must accept the nodes' new AS",
        ),
        (
            is.mode == crate::Mode::Routed
                && (new.router.addresses != old.router.addresses
                    || (new.service_addresses.iter())
                        .any(|it| !old.service_addresses.contains(it))),
            "the routers must accept the new service address",
        ),
        (
            was.password != is.password,
            "the routers must have the nodes' new password before an uplink next connects",
        ),
        (segments(old) != segments(new), "`on_link` changes for it"),
        (
            is_routed && pairs().any(|(was, is)| gateways(was, peers) != gateways(is, peers)),
            "its gateway changes",
        ),
        (
            is_routed && new.nodes.iter().any(pinned_anew),
            "its gateway's MAC is pinned anew",
        ),
        (
            was.vips.iter().any(|vip| !is.vips.contains(vip)),
            "the router may still send to an ingress address that goes",
        ),
        (
            pairs().any(|(was, is)| was.address != is.address),
            "a node is called at another address",
        ),
        (
            budget_may_fall,
            "the memory budget may fall, so peers that have oversized attributes, or add routes, may be closed",
        ),
    ];
    let found = risks.into_iter().find(|(applies, _)| *applies);
    found.map(|(_, reason)| reason)
}
