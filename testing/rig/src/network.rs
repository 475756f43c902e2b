//! Wiring the namespaces together, and the faults of the wires.
//!
//! The peers' namespace is the nodes' router too. It treats the peer ranges as its own addresses,
//! so a program there can bind any of them, nodes need one neighbour entry for all peers, no
//! packet is forwarded, and a TTL of 1 or 255 arrives as it was sent. The bridges have a namespace
//! of their own, out of reach of whatever runs among the peers. They carry no filter until a fault
//! needs one.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::{LazyLock, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::address::{
    self, GATEWAY_V4, GATEWAY_V6, MESH_SUBNET, PEER_RANGES, PEERS_INTERFACE, mesh_address,
    mesh_mac, text_of,
};
use crate::{Namespace, Site, tool};

static CONGESTION_CONTROL: OnceLock<String> = OnceLock::new();

/// Gives the peers and the nodes of every rig that this process starts another congestion control.
pub fn set_congestion_control(name: String) {
    _ = CONGESTION_CONTROL.set(name);
}

/// CUBIC unless another was set, whatever this machine's default. Most machines have it, and it fills
/// any window that it is given. It is set on routes, which leaves the machine's own settings alone.
pub fn congestion_control() -> &'static str {
    static USUAL: LazyLock<&str> = LazyLock::new(|| {
        let list = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_available_congestion_control");
        list.map_or("cubic", |list| usual_among(&list))
    });
    CONGESTION_CONTROL.get().map_or(*USUAL, String::as_str)
}

/// No route can name one that the kernel lacks. Every kernel has Reno, which also fills a window.
fn usual_among(available: &str) -> &'static str {
    match available.split_whitespace().any(|name| name == "cubic") {
        true => "cubic",
        false => "reno",
    }
}

/// The bridge port that leads to the peers.
pub(crate) const UPLINK: &str = "uplink";

pub(crate) fn segment_port(node: usize) -> String {
    format!("segment{node}")
}

pub(crate) fn mesh_port(node: usize) -> String {
    format!("mesh{node}")
}

pub(crate) const HOST_SETTINGS: &[(&str, &str)] = &[
    ("core/somaxconn", "65535"),
    ("ipv4/tcp_max_syn_backlog", "65535"),
    ("ipv4/tcp_rmem", "4096 262144 16777216"),
    ("ipv4/tcp_wmem", "4096 262144 16777216"),
    ("ipv4/conf/all/rp_filter", "0"),
    ("ipv4/conf/default/rp_filter", "0"),
    ("ipv4/ip_forward", "0"),
    ("ipv6/conf/default/accept_dad", "0"),
    ("ipv6/conf/default/accept_ra", "0"),
];

const ROUTER_SETTINGS: &[(&str, &str)] = &[
    ("ipv6/ip_nonlocal_bind", "1"),
    // A namespace inherits this, and peers on the segment must answer though they live on `lo`.
    ("ipv4/conf/all/arp_ignore", "0"),
    ("ipv4/conf/default/arp_ignore", "0"),
    ("ipv4/conf/default/arp_accept", "1"),
    // Ask in the gateway's name, not in the name of whichever peer is waiting.
    ("ipv4/conf/default/arp_announce", "2"),
    ("ipv4/conf/default/send_redirects", "0"),
    ("ipv4/icmp_ratelimit", "0"),
    ("ipv6/icmp/ratelimit", "0"),
    // Only a router may learn from an advertisement that it did not ask for.
    ("ipv6/conf/default/forwarding", "1"),
    ("ipv6/conf/default/accept_untracked_na", "1"),
];

const UPLINK_SETTINGS: &[(&str, &str)] = &[
    // As any router does, it sends the nodes' probes on to their doors.
    ("ipv4/conf/eth0/forwarding", "1"),
    ("ipv4/conf/all/send_redirects", "0"),
    ("ipv6/conf/all/forwarding", "1"),
    ("ipv4/neigh/eth0/locktime", "0"),
    // Thousands of SYNs may wait for the first ARP reply.
    ("ipv4/neigh/eth0/unres_qlen_bytes", "16777216"),
    ("ipv6/neigh/eth0/unres_qlen_bytes", "16777216"),
];

const NO_IPV6: (&str, &str) = ("ipv6/conf/default/disable_ipv6", "1");

const SWITCH_SETTINGS: &[(&str, &str)] = &[
    NO_IPV6,
    ("bridge/bridge-nf-call-iptables", "0"),
    ("bridge/bridge-nf-call-ip6tables", "0"),
    ("bridge/bridge-nf-call-arptables", "0"),
];

/// Who answers for the service addresses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Steering {
    /// The kernel of node 0, for a daemon on ordinary sockets.
    Kernel,
    /// The cluster itself, directly or through this many doors.
    Link { doors: usize },
    /// The cluster itself, by routes that it announces in this many racks.
    Routed { racks: usize },
}

#[derive(Debug)]
pub(crate) struct Network {
    pub(crate) peers: Namespace,
    pub(crate) switch: Namespace,
    pub(crate) nodes: Vec<Namespace>,
}

impl Network {
    pub(crate) fn build(
        nodes: usize,
        services: &[IpAddr],
        steering: Steering,
        site: Option<&Site>,
    ) -> Result<Self> {
        let network = Self {
            peers: Namespace::new()?,
            switch: Namespace::new()?,
            nodes: (0..nodes)
                .map(|_| Namespace::new())
                .collect::<Result<_>>()?,
        };
        network.switch.tune(SWITCH_SETTINGS)?;
        network.peers.tune(HOST_SETTINGS)?;
        network.peers.tune(ROUTER_SETTINGS)?;
        for node in &network.nodes {
            node.tune(HOST_SETTINGS)?;
            if matches!(steering, Steering::Link { .. }) {
                node.tune(&[NO_IPV6])?;
            }
        }
        network.switch.ip(&network.switch_script())?;
        network.peers.tune(UPLINK_SETTINGS)?;
        network
            .peers
            .ip(&format!("link set lo up\nlink set {PEERS_INTERFACE} up\n"))?;
        for (index, node) in network.nodes.iter().enumerate() {
            node.ip(&node_script(index, services, steering))?;
        }
        let routes = service_routes(services, steering);
        match site {
            Some(site) => site.join(&network, &routes)?,
            None => network.peers.ip(&(router_script() + &routes))?,
        }
        network.wait_for_ports(|port| port.contains("state forwarding"))?;
        Ok(network)
    }

    fn switch_script(&self) -> String {
        let cable = |port: &str, bridge: &str, far_end: &str, namespace: &Namespace| {
            format!(
                "link add {port} master {bridge} type veth peer name {far_end} netns {}\n\
                 link set {port} up\n",
                namespace.path().display()
            )
        };
        let mut script = String::new();
        for bridge in ["segment", "mesh"] {
            script += &format!("link add {bridge} up type bridge mcast_snooping 0\n");
        }
        script += &cable(UPLINK, "segment", PEERS_INTERFACE, &self.peers);
        for (index, node) in self.nodes.iter().enumerate() {
            script += &cable(&segment_port(index), "segment", "peer0", node);
            script += &cable(&mesh_port(index), "mesh", "mesh0", node);
        }
        script
    }

    /// The kernel tells a bridge of a new carrier in the background.
    pub(crate) fn wait_for_ports(&self, is_ready: fn(&str) -> bool) -> Result<()> {
        let deadline = Instant::now() + Duration::from_secs(30);
        loop {
            let mut show = tool("bridge", "iproute2")?;
            show.arg("link");
            let ports = self.switch.output(show, "")?;
            if ports.lines().all(is_ready) {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "links stay down:\n{ports}");
            thread::sleep(Duration::from_millis(10));
        }
    }

    /// Replaces the filter on the bridges, in one step.
    pub(crate) fn filter(&self, drops: &Drops) -> Result<()> {
        let mut nft = tool("nft", "nftables")?;
        nft.args(["-f", "-"]);
        self.switch.output(nft, &drops.ruleset()).map(drop)
    }
}

fn router_script() -> String {
    // While there is no rule, the kernel searches the local and main tables as one, and a subnet
    // that somebody adds to the interface would hide a part of the peer ranges.
    let mut script = format!(
        "address add {GATEWAY_V4}/24 dev {PEERS_INTERFACE}\n\
         address add {GATEWAY_V6}/64 dev {PEERS_INTERFACE} nodad\n\
         rule add priority 32765 lookup main\n"
    );
    for range in PEER_RANGES {
        script += &format!("route add local {range} dev lo\n");
    }
    script
}

fn service_routes(services: &[IpAddr], steering: Steering) -> String {
    let mut script = String::new();
    for &service in services {
        let via = match steering {
            Steering::Routed { .. } => continue,
            Steering::Link { doors } if doors > 0 => address::doors(service, doors)
                .map(|door| format!(" nexthop via {door} dev {PEERS_INTERFACE}"))
                .collect(),
            _ => format!(" dev {PEERS_INTERFACE}"),
        };
        script += &format!(
            "route add {service} congctl {}{via}\n",
            congestion_control()
        );
    }
    script
}

fn node_script(node: usize, services: &[IpAddr], steering: Steering) -> String {
    let (own, control) = (mesh_address(node).ip(), congestion_control());
    let mut script = format!(
        "link set lo up\nlink set peer0 address {} up\n\
         link set mesh0 address {} up\naddress add {own}/24 dev mesh0\n\
         route replace {MESH_SUBNET} dev mesh0 src {own} congctl {control}\n",
        text_of(address::segment_mac(node)),
        text_of(mesh_mac(node)),
    );
    if steering == Steering::Kernel {
        for &service in services {
            let length = if service.is_ipv4() { 24 } else { 64 };
            script += &format!("address add {service}/{length} dev peer0\n");
            script += &format!(
                "route add default via {} congctl {control}\n",
                address::gateway(service)
            );
        }
    }
    script
}

/// What the bridges drop.
#[derive(Debug, Default)]
pub(crate) struct Drops {
    /// Pairs of nodes, from and to, between which nothing passes on the mesh.
    pub(crate) cuts: BTreeSet<(usize, usize)>,
    /// The share of frames lost to and from the peers.
    pub(crate) loss_percent: u8,
}

impl Drops {
    fn ruleset(&self) -> String {
        let mut rules = String::new();
        if !self.cuts.is_empty() {
            // By its MAC, a sender is known also when it is on another machine.
            let pair = |&(from, to)| format!("{} . {}", text_of(mesh_mac(from)), mesh_port(to));
            let pairs: Vec<_> = self.cuts.iter().map(pair).collect();
            rules += &format!("ether saddr . oifname {{ {} }} drop\n", pairs.join(", "));
        }
        if self.loss_percent > 0 {
            let highest = self.loss_percent - 1;
            for side in ["iifname", "oifname"] {
                rules += &format!("{side} {UPLINK} numgen random mod 100 <= {highest} drop\n");
            }
        }
        if rules.is_empty() {
            return "flush ruleset\n".into();
        }
        format!(
            "flush ruleset\n\
             table bridge faults {{\nchain wires {{\n\
             type filter hook forward priority 0\n{rules}}}\n}}\n"
        )
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_kernel_without_cubic_still_has_a_lab() {
        assert_eq!(super::usual_among("reno bbr cubic\n"), "cubic");
        assert_eq!(super::usual_among("reno bbr\n"), "reno");
    }
}
