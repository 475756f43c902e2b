//! What a silent node can show of its path to the peers, before it is given their sessions.

use std::net::IpAddr;

use cluster::NodeId;
use handover::{Reply, Result, failed};
use wire::Mac;

use super::Service;
use crate::doctor::{Exchange, Segment};

/// Small enough for any MTU, as the cluster tunnels around a node's small one.
const PROBE_BYTES: u16 = 128;

impl Service {
    pub(super) async fn reach(&self, peers: &[handover::Peer]) -> Result<Reply> {
        let peers = peers.iter().map(|it| handover::parse(&it.address));
        let peers: Vec<IpAddr> = peers.collect::<Result<_>>()?;
        self.try_source_addresses(&peers).await?;
        let find = move |it: &mut node::Worker, now| it.first_out_of_reach(&peers, now);
        let found = (self.handle).on_worker(self.handle.threads.of_steering(), find);
        match found.await.map_err(failed)? {
            Some(peer) => Err(failed(format!(
                "it has no path to {peer}; check its `interface`, its `gateways` and any uplinks"
            ))),
            None => Ok(Reply::default()),
        }
    }

    /// Finds IP source guard, which passes ARP. All nodes are asked at once, and send each other packets
    /// from the service addresses, which reach neither a router nor a peer.
    async fn try_source_addresses(&self, peers: &[IpAddr]) -> Result<()> {
        let ((map, config), name) = (self.view().await?, &*self.handle.name);
        let others = Vec::from_iter(map.in_service().filter(|&it| it != NodeId::of(name)));
        let is_on_link = config.steering.mode == config::Mode::Link && !others.is_empty();
        let Some(node) = config.node(name).filter(|_| is_on_link) else {
            return Ok(());
        };
        let mut sources = config.router.addresses.clone();
        sources.retain(|ours| peers.iter().any(|it| it.is_ipv4() == ours.is_ipv4()));
        let exchange = Exchange {
            mark: self.attempt.to_be_bytes(),
            others: others.iter().map(|it| Mac(map.nodes[it].mac)).collect(),
            packets: sources.iter().map(|&it| (it, it)).collect(),
            most_bytes: PROBE_BYTES,
        };
        let interface = node.interface.clone();
        let run = move || Some(Segment::open(&interface).ok()?.exchange(&exchange));
        let arrivals = crate::runtime::aside(run).await.flatten();
        let arrivals = arrivals.ok_or_else(|| failed("it cannot try its `interface`"))?;
        for (other, arrived) in others.iter().zip(arrivals) {
            // The last is a frame without IP. Where that is lost too, ports may only be isolated from each other.
            let lost = sources.iter().zip(&arrived).find(|it| !it.1);
            if let Some((source, _)) = lost.filter(|_| arrived.last() == Some(&true)) {
                return Err(failed(format!(
                    "it gets frames from {}, but none from {source}; turn IP source guard off on that node's port",
                    map.nodes[other].name
                )));
            }
        }
        Ok(())
    }
}
