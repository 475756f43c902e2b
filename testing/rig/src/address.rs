//! The address plan. Everything lies in ranges reserved for benchmarks and documentation.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// The IPv4 service address of a [`crate::Speaker`], also its router id and cluster id.
pub const SERVICE_V4: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// The IPv6 service address of a [`crate::Speaker`].
pub const SERVICE_V6: Ipv6Addr = segment_v6(1);
/// Where each node serves HTTP, inside its own namespace.
pub const API_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7180);
/// The only interface of the peers' namespace besides `lo`.
pub const PEERS_INTERFACE: &str = "eth0";

pub(crate) const GATEWAY_V4: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 254);
pub(crate) const GATEWAY_V6: Ipv6Addr = segment_v6(0xfe);
pub(crate) const PEER_RANGES: [&str; 3] = ["198.18.1.0/24", "198.19.0.0/16", "2001:db8:1::/48"];
/// Nodes and doors are numbered within one /24 each.
pub(crate) const MAX_NODES: usize = 128;

/// Machines with peers are numbered between the service address and the doors.
pub(crate) const MAX_PEER_HOSTS: usize = 100;

const fn segment_v6(host: u16) -> Ipv6Addr {
    Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, host)
}

/// Where a node listens for the other nodes.
pub fn mesh_address(node: usize) -> SocketAddr {
    (Ipv4Addr::new(192, 0, 2, 10 + node as u8), 7179).into()
}

/// Where all those addresses lie.
pub(crate) const MESH_SUBNET: &str = "192.0.2.0/24";

/// The MAC address of a node's interface towards the peers.
pub fn segment_mac(node: usize) -> [u8; 6] {
    [2, 0, 0, 0, 1, node as u8]
}

pub(crate) fn mesh_mac(node: usize) -> [u8; 6] {
    [2, 0, 0, 0, 2, node as u8]
}

pub(crate) fn text_of(mac: [u8; 6]) -> String {
    mac.map(|byte| format!("{byte:02x}")).join(":")
}

/// The first `count` doors in the family of `service`.
pub(crate) fn doors(service: IpAddr, count: usize) -> impl Iterator<Item = IpAddr> {
    (0..count).map(move |number| door(service, number))
}

/// A next hop on the segment: a door, or else a rack's router.
pub(crate) fn door(service: IpAddr, number: usize) -> IpAddr {
    match service {
        IpAddr::V4(_) => Ipv4Addr::new(198, 18, 0, 101 + number as u8).into(),
        IpAddr::V6(_) => segment_v6(0x101 + number as u16).into(),
    }
}

pub(crate) fn gateway(service: IpAddr) -> IpAddr {
    match service {
        IpAddr::V4(_) => GATEWAY_V4.into(),
        IpAddr::V6(_) => GATEWAY_V6.into(),
    }
}

/// A node's name in the configuration.
pub fn node_name(node: usize) -> String {
    format!("n{node}")
}
