//! Sends peers that the rack's router has redirected to this node back to that router (RFC 1122 section 3.2.2.2).
//!
//! A host keeps a redirect for minutes, so it would follow neither this node's withdrawal nor its death.
//! It takes redirects only from its present first hop, so the others send them in the name of a node that has failed.
//! IPv6 needs nothing: its redirects name only link-local next hops (RFC 4861 section 8.2), and we announce none.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Instant;

use cluster::{NodeId, Role};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::clock::REPEAT_INTERVAL;
use crate::rack_peers::Arrival;
use crate::view::View;

/// A redirect can be lost, and after a withdrawal no later segment may come to show that.
const REPEATS_AT_WITHDRAWAL: u8 = 3;

#[derive(Default)]
pub(super) struct Redirects {
    /// The connected peers of this subnet whose segments have come to this node.
    peers: BTreeMap<IpAddr, Peer>,
    was_announcing: bool,
    /// When the other nodes were last told of this one's subnet.
    told_at: Option<Instant>,
    subnets: BTreeMap<NodeId, Subnet>,
}

/// A node's IPv4 address in its rack, and the hosts that can be redirected to it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Subnet {
    pub(super) own: IpAddr,
    pub(super) hosts: IpNet,
}

struct Peer {
    last: Arrival,
    /// It has been seen to bypass the routers. So each segment that passes one may redirect it again.
    follows_redirects: bool,
    /// How many more ticks bring it a redirect.
    due: u8,
}

impl Redirects {
    /// Whether the other nodes are to be told of this one's [`Subnet`] now.
    pub(super) fn is_subnet_due(&mut self, now: Instant) -> bool {
        let is_due =
            !self.peers.is_empty() && self.told_at.is_none_or(|at| now >= at + REPEAT_INTERVAL);
        self.told_at = is_due.then_some(now).or(self.told_at);
        is_due
    }

    pub(super) fn handle_subnet(&mut self, from: NodeId, subnet: Subnet, view: &View) {
        self.subnets.insert(from, subnet);
        self.subnets.retain(|it, _| view.map.nodes.contains_key(it));
    }

    /// The addresses of the faulty nodes to which a silent `peer` may have been redirected, each with one of its routers.
    pub(super) fn dead_ends(&self, peer: IpAddr, view: &View) -> Vec<[IpAddr; 2]> {
        let mut all = Vec::new();
        for node in &view.config.nodes {
            let id = NodeId::of(&node.name);
            if let Some(Subnet { own, hosts }) = self.subnets.get(&id)
                && hosts.contains(&peer)
                && view.map.role(id) != Role::Full
            {
                let routers = node.gateways.iter().filter(|it| hosts.contains(*it));
                all.extend(routers.map(|&router| [*own, router]));
            }
        }
        all
    }

    pub(super) fn handle_arrivals(&mut self, arrivals: Vec<Arrival>) {
        for last in arrivals {
            let new = Peer {
                last,
                follows_redirects: false,
                due: 0,
            };
            let peer = self.peers.entry(last.remote.ip()).or_insert(new);
            peer.last = last;
            peer.follows_redirects |= last.is_direct;
            peer.due = peer
                .due
                .max((peer.follows_redirects || !self.was_announcing).into());
        }
    }

    /// Returns the segments to answer with a redirect.
    pub(super) fn tick(
        &mut self,
        is_announcing: bool,
        is_connected: impl Fn(IpAddr) -> bool,
    ) -> Vec<Arrival> {
        let has_withdrawn =
            std::mem::replace(&mut self.was_announcing, is_announcing) && !is_announcing;
        self.peers.retain(|&address, _| is_connected(address));
        let mut due = Vec::new();
        for peer in self.peers.values_mut() {
            // Its very last segment may have been the first to be redirected.
            if has_withdrawn {
                peer.due = REPEATS_AT_WITHDRAWAL;
            }
            due.extend((peer.due > 0).then_some(peer.last));
            peer.due = peer.due.saturating_sub(1);
        }
        due
    }
}

#[test]
fn a_peer_is_sent_back_once_it_has_bypassed_the_router_and_any_peer_at_a_withdrawal() {
    let mut redirects = Redirects::default();
    for (step, (is_direct, is_announcing, sent)) in [
        (None, true, 0),
        (Some(false), true, 0),
        (None, false, 1),
        (None, false, 1),
        (None, false, 1),
        (None, false, 0),
        (Some(false), false, 1),
        (None, true, 0),
        (Some(true), true, 1),
        (None, true, 0),
        (Some(false), true, 1),
    ]
    .into_iter()
    .enumerate()
    {
        redirects.handle_arrivals(Vec::from_iter(is_direct.map(|is_direct| Arrival {
            local: ([198, 18, 0, 1], 179).into(),
            remote: ([192, 0, 2, 9], 4000).into(),
            next_seq: 1,
            is_direct,
        })));
        assert_eq!(
            redirects.tick(is_announcing, |_| true).len(),
            sent,
            "{step}"
        );
    }
    assert!(redirects.tick(false, |_| false).is_empty());
}
