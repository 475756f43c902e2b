//! What a silent node can show of its fitness for the sessions, before it is given them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use cluster::{ClusterMode, NodeId};
use handover::{Backlog, Peers, Reply, Result, failed, parse, refused};
use wire::Mac;

use super::Service;
use crate::doctor::{Exchange, Segment};
use crate::heap;

/// Small enough for any MTU, as the cluster tunnels around a node's small one.
const PROBE_BYTES: u16 = 128;
/// The probes' destinations, which no host has (RFC 7600, RFC 6666). Switches may drop a packet for its own source.
const NOWHERE: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(192, 0, 0, 8)),
    IpAddr::V6(Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 1)),
];
const NAMED_PEERS: usize = 8;

impl Service {
    pub(super) async fn reach(&self, asked: Peers) -> Result<Reply> {
        let peers = asked.peers.iter().map(|it| parse(&it.address));
        let peers: Vec<IpAddr> = peers.collect::<Result<_>>()?;
        self.require_room_beside_old().await?;
        self.require_room(&asked.backlogs).await?;
        if asked.may_probe {
            self.try_source_addresses(&peers).await?;
        }
        let find = move |it: &mut node::Worker, now| it.first_out_of_reach(&peers, now);
        let found = (self.handle).on_worker(self.handle.threads.of_steering(), find);
        match found.await.map_err(failed)? {
            Some(peer) => Err(failed(format!(
                "it has no path to {peer}; check its `interface`, its `gateways` and any uplinks"
            ))),
            None => Ok(Reply::default()),
        }
    }

    /// Both clusters have the same budget, and the one that speaks may use all of it. So on a shared machine
    /// the silent one gets only the rest. The old one holds about as much once it is silent.
    pub(super) async fn require_room_beside_old(&self) -> Result<()> {
        let machine_bytes = crate::machine::physical_bytes().map_err(failed)?;
        let resident_bytes = heap::resident_bytes() as usize;
        // First, as the view waits for a thread that the copy keeps busy.
        let Some(lack) = lack_of_room(machine_bytes, heap::budget_bytes(), resident_bytes) else {
            return Ok(());
        };
        let (map, config) = self.view().await?;
        let own = config
            .node(&self.handle.name)
            .and_then(|it| Some(self.handle.locate(it)?.ip()));
        match &map.cluster_mode {
            ClusterMode::Following(_, old) if old.iter().any(|it| Some(it.1.ip()) == own) => {
                Err(refused(lack))
            }
            _ => Ok(()),
        }
    }

    /// The old cluster only remembers what its peers lack. Here every copy of a session holds that as bytes.
    async fn require_room(&self, all: &[Backlog]) -> Result<()> {
        let ((map, _), me) = (self.view().await?, NodeId::of(&self.handle.name));
        let mut own = Vec::new();
        for it in all {
            if (map.slot(map.slot_of(parse(&it.peer)?))).is_some_and(|slot| slot.involves(me)) {
                own.push((it.bytes, it.peer.as_str()));
            }
        }
        let thread = self.handle.threads.of_deciding();
        let room = (self.handle).on_worker(thread, |it, _| it.room_for_backlogs());
        let room_bytes = room.await.map_err(failed)??;
        if own.iter().map(|it| it.0).sum::<u64>() <= room_bytes as u64 {
            return Ok(());
        }
        own.sort_unstable();
        let largest = Vec::from_iter(own.iter().rev().take(NAMED_PEERS).map(|it| it.1));
        Err(failed(format!(
            "it lacks the memory for what slow peers have yet to read, such as {}; wait until they \
             have read more, use `stratus peer disable`, or raise `memory.budget_mib`",
            largest.join(", ")
        )))
    }

    /// Finds IP source guard, which passes ARP. The packets reach neither a router nor a peer.
    async fn try_source_addresses(&self, peers: &[IpAddr]) -> Result<()> {
        let ((map, config), me) = (self.view().await?, NodeId::of(&self.handle.name));
        let others = Vec::from_iter(map.in_service().filter(|&it| it != me));
        let mut sources = config.router.addresses.clone();
        sources.retain(|ours| peers.iter().any(|it| it.is_ipv4() == ours.is_ipv4()));
        if config.steering.mode != config::Mode::Link || others.is_empty() || sources.is_empty() {
            return Ok(());
        }
        let packets = (sources.iter()).map(|&it| (it, NOWHERE[usize::from(it.is_ipv6())]));
        let exchange = Exchange {
            mark: self.attempt.to_be_bytes(),
            others: others.iter().map(|it| Mac(map.nodes[it].mac)).collect(),
            packets: packets.collect(),
        };
        let interface = self.interface.clone();
        let run = move || {
            Some(
                Segment::open(&interface)
                    .ok()?
                    .exchange_of(&exchange, PROBE_BYTES),
            )
        };
        let arrivals = crate::runtime::aside(run).await.flatten();
        let arrivals = arrivals.ok_or_else(|| failed("it cannot try its `interface`"))?;
        for (&other, arrived) in others.iter().zip(arrivals) {
            // The last is a frame without IP. Where that is lost too, ports may only be isolated from each other.
            if let Some((source, _)) = sources.iter().zip(&arrived).find(|it| !it.1)
                && arrived.last() == Some(&true)
                && map.attracts_traffic(other)
            {
                return Err(refused(format!(
                    "it gets frames from {}, but no packet from {source}; turn IP source guard off on \
                     that node's port, or if a filter drops only these probes, add --no-probes",
                    map.nodes[&other].name
                )));
            }
        }
        Ok(())
    }
}

/// Why a silent node that takes `resident_bytes` does not fit beside one that takes its whole budget.
fn lack_of_room(
    machine_bytes: usize,
    budget_bytes: usize,
    resident_bytes: usize,
) -> Option<String> {
    // The rest is for the kernel and other programs.
    let usable_bytes = machine_bytes / 16 * 15;
    let room_bytes = usable_bytes.saturating_sub(budget_bytes);
    (resident_bytes.min(budget_bytes) > room_bytes).then(|| {
        format!(
            "it shares its machine with an old node whose budget leaves {} MiB, and takes {} MiB already; \
             set `memory.budget_mib` to {} or less on the old cluster, where peers can then be closed if \
             `routes:` in `show cluster` passes 50%, or use larger machines",
            room_bytes >> 20,
            resident_bytes >> 20,
            (usable_bytes / 2) >> 20
        )
    })
}

#[test]
fn a_shadow_gets_what_the_budget_of_the_old_node_leaves() {
    let lack =
        |budget: usize, resident: usize| lack_of_room(16_000 << 20, budget << 20, resident << 20);
    assert_eq!(lack(12_000, 3_000), None);
    assert!(
        lack(12_000, 3_001)
            .is_some_and(|it| it.contains("leaves 3000 MiB") && it.contains("to 7500 or less"))
    );
    assert_eq!(lack(7_500, 7_600), None);
    assert!(lack(20_000, 50).is_some());
}
