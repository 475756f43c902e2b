//! Notes the segments of IPv4 peers in this node's own subnet, under `routed` steering.
//!
//! The rack's router may redirect such a peer to this node, which steering then undoes.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use wire::{Mac, Packet};

/// A peer's latest segment.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) local: SocketAddr,
    pub(crate) remote: SocketAddr,
    /// The sequence number that follows it.
    pub(crate) next_seq: u32,
    /// It, or one just before it, has come past the routers.
    pub(crate) is_direct: bool,
}

/// One is kept wherever frames come in from the link, and is emptied at every tick.
#[derive(Default)]
pub(crate) struct RackPeers {
    pub(crate) subnet: Option<IpNet>,
    arrivals: BTreeMap<IpAddr, Arrival>,
}

impl RackPeers {
    /// Takes a segment of a known connection, and returns whether its peer is in the subnet.
    #[inline]
    pub(crate) fn note(&mut self, packet: &Packet<'_>, is_gateway: impl Fn(Mac) -> bool) -> bool {
        let (segment, peer) = (&packet.segment, packet.segment.src.ip());
        let is_in_rack = self.subnet.is_some_and(|it| it.contains(&peer));
        if is_in_rack {
            let was_direct = self.arrivals.get(&peer).is_some_and(|it| it.is_direct);
            let arrival = Arrival {
                local: segment.dst,
                remote: segment.src,
                next_seq: segment.seq.wrapping_add(segment.payload.len() as u32),
                is_direct: was_direct || !is_gateway(packet.macs[0]),
            };
            self.arrivals.insert(peer, arrival);
        }
        is_in_rack
    }

    pub(crate) fn take(&mut self) -> Vec<Arrival> {
        std::mem::take(&mut self.arrivals).into_values().collect()
    }
}
