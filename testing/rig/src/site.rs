//! One machine's share of a rig that is spread over several.
//!
//! Every machine builds the whole rig, but gives addresses only to its own node or its own peers.
//! VXLAN then makes one bridge of all the machines' segments, and another of their meshes. Every MAC
//! address follows from a place in the lists of machines, so nothing but broadcasts is flooded.
//!
//! There is no one router for all peers to sit behind. They are on the segment itself, and each
//! machine answers ARP for its own.

use std::fs;
use std::net::{Ipv4Addr, Ipv6Addr, UdpSocket};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::address::{
    GATEWAY_V4, GATEWAY_V6, MAX_PEER_HOSTS, mesh_mac, node_name, segment_mac, text_of,
};
use crate::network::{Network, UPLINK, mesh_port, segment_port};
use crate::{Namespace, PEERS_INTERFACE, Rig, tool};

const VXLAN_PORT: u16 = 4789;
const CLEANUP_LIMIT: Duration = Duration::from_secs(5);

/// The machines of a rig, and what this one holds.
#[derive(Clone, Debug)]
pub struct Site {
    /// The machine of each node.
    pub node_hosts: Vec<Ipv4Addr>,
    /// The machines that share the peers.
    pub peer_hosts: Vec<Ipv4Addr>,
    /// This machine, which is in one of the lists.
    pub here: Ipv4Addr,
    /// The addresses of the peers on this machine.
    pub peers: Vec<Ipv4Addr>,
    /// The MTU inside the tunnels, at least 50 less than the network's.
    pub mtu: u16,
}

/// What a node needs to be one of the cluster: the authority's certificate, its own, its key, the file
/// with the cluster's id, and the first record if the cluster was created on it.
pub type Credentials = Vec<Option<Vec<u8>>>;

impl Site {
    /// The node on this machine.
    pub fn node(&self) -> Option<usize> {
        self.node_hosts.iter().position(|&host| host == self.here)
    }

    fn peer_host(&self) -> Option<usize> {
        self.peer_hosts.iter().position(|&host| host == self.here)
    }

    /// Gives the peers' namespace its addresses.
    fn router_script(&self, number: usize) -> String {
        // Each machine asks for the doors in a name of its own.
        let address = match number {
            0 => GATEWAY_V4,
            _ => Ipv4Addr::new(198, 18, 0, 1 + number as u8),
        };
        let mac = text_of(peer_host_mac(number));
        let mut script = format!(
            "link set {PEERS_INTERFACE} address {mac}\n\
             address add {address}/24 dev {PEERS_INTERFACE}\n"
        );
        // The peers speak IPv4, but the routes to the other service address need a subnet too.
        let address = Ipv6Addr::from_bits(GATEWAY_V6.to_bits() + ((number as u128) << 16));
        script += &format!("address add {address}/64 dev {PEERS_INTERFACE} nodad\n");
        for peer in &self.peers {
            script += &format!("route add local {peer} dev lo\n");
        }
        script
    }

    /// Addresses what is here, and joins the bridges to those of the other machines.
    pub(crate) fn join(&self, network: &Network, routes: &str) -> Result<()> {
        ensure!(
            self.peer_hosts.len() <= MAX_PEER_HOSTS,
            "the lab takes at most {MAX_PEER_HOSTS} hosts for peers"
        );
        let widen = |port: &str| format!("link set {port} mtu {}\n", self.mtu);
        let nodes = 0..network.nodes.len();
        let ports = nodes.flat_map(|node| [segment_port(node), mesh_port(node)]);
        let ports = String::from_iter(ports.map(|port| widen(&port)));
        network.switch.ip(&(ports + &widen(UPLINK)))?;
        if let Some(number) = self.peer_host() {
            let script = widen(PEERS_INTERFACE) + &self.router_script(number) + routes;
            network.peers.ip(&script)?;
        }
        for (node, namespace) in network.nodes.iter().enumerate() {
            namespace.ip(&match self.node() == Some(node) {
                true => widen("peer0") + &widen("mesh0"),
                false => "address flush dev mesh0\n".into(),
            })?;
        }
        let nodes = || self.node_hosts.iter().copied().enumerate();
        let peers = self.peer_hosts.iter().copied().enumerate();
        let on_segment = nodes()
            .map(|(node, host)| (segment_mac(node), host))
            .chain(peers.map(|(number, host)| (peer_host_mac(number), host)));
        self.await_free_port();
        self.tunnel(&network.switch, "segment", 1, on_segment)?;
        let on_mesh = nodes().map(|(node, host)| (mesh_mac(node), host));
        self.tunnel(&network.switch, "mesh", 2, on_mesh)
    }

    /// The kernel removes the last run's tunnels in the background. Others may share the port for
    /// good, so a port that stays taken is no error.
    fn await_free_port(&self) {
        let start = Instant::now();
        while UdpSocket::bind((self.here, VXLAN_PORT)).is_err() && start.elapsed() < CLEANUP_LIMIT {
            sleep(Duration::from_millis(20));
        }
    }

    fn tunnel(
        &self,
        switch: &Namespace,
        bridge: &str,
        id: u32,
        stations: impl Iterator<Item = ([u8; 6], Ipv4Addr)>,
    ) -> Result<()> {
        let (Self { here, mtu, .. }, port) = (self, format!("far-{bridge}"));
        // A tunnel's socket stays in the namespace that made it, which has the machine's network.
        Namespace::current()?.ip(&format!(
            "link add {port} netns {} mtu {mtu} type vxlan id {id} local {here} \
             dstport {VXLAN_PORT} nolearning\n",
            switch.path().display()
        ))?;
        switch.ip(&format!("link set {port} master {bridge} up\n"))?;
        let mut script = String::new();
        for (mac, host) in stations.filter(|(_, host)| host != here) {
            let mac = text_of(mac);
            script += &format!(
                "fdb append 00:00:00:00:00:00 dev {port} dst {host}\n\
                 fdb add {mac} dev {port} dst {host}\n\
                 fdb replace {mac} dev {port} master static\n"
            );
        }
        let mut command = tool("bridge", "iproute2")?;
        command.args(["-batch", "-"]);
        switch.output(command, &script).map(drop)
    }
}

fn peer_host_mac(number: usize) -> [u8; 6] {
    [2, 0, 0, 0, 3, number as u8]
}

impl Rig {
    /// A node's credentials, as this machine made them.
    pub fn credentials(&self, node: usize) -> Result<Credentials> {
        Ok(Vec::from(
            self.credential_files(node).map(|it| fs::read(it).ok()),
        ))
    }

    /// Starts this machine's node, with credentials from the machine that made everyone's.
    pub fn start_with(&self, node: usize, credentials: &Credentials) -> Result<()> {
        for (file, bytes) in self.credential_files(node).iter().zip(credentials) {
            bytes.iter().try_for_each(|it| fs::write(file, it))?;
        }
        self.start_node(node)
    }

    fn credential_files(&self, node: usize) -> [PathBuf; 5] {
        let name = node_name(node);
        let files = [
            "certs/ca.pem".into(),
            format!("certs/{name}.pem"),
            format!("certs/{name}.key"),
            "stratus.toml".into(),
            name + "/state",
        ];
        files.map(|file| self.dir().join(file))
    }
}
