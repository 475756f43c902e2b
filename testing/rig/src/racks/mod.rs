//! A routed fabric: the nodes in racks, each rack a subnet behind a real BIRD or FRR.
//!
//! ```text
//!  peers ── segment ──┬── router of rack 0 ──┬── node 0
//!  (the spine)        │                      └── node 3
//!                     ├── router of rack 1 ───── node 1
//!                     └── router of rack 2 ───── node 2
//! ```
//!
//! Every rack is an AS of its own, as in RFC 7938, and the routers are configured as the guide says.
//! No link ever loses its carrier, so only BFD and hold timers notice a death. The mesh stays a
//! network apart, so that a partition still cuts nodes from each other and not from peers.

mod routers;

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use serde::Deserialize;

use crate::address;
use crate::network::{HOST_SETTINGS, Network, segment_port};
use crate::node::{Disk, Node, State};
use crate::port::Port;
use crate::rig::lock;
use crate::{Namespace, SERVICE_V4, SERVICE_V6, tool};
use routers::Program;
pub use routers::frr_with_bfd;

/// The AS from which the nodes announce.
pub(crate) const NODES_AS: u32 = 65100;
/// That of the routers' files.
pub(crate) const PASSWORD: &str = "change-this-key";
const IMPOSTOR_HOST: u8 = 200;

const ROUTER_SETTINGS: &[(&str, &str)] = &[
    ("ipv4/ip_forward", "1"),
    ("ipv6/conf/all/forwarding", "1"),
    // With the spine's own hash, all that it sent to a rack would go to one node.
    ("ipv4/fib_multipath_hash_policy", "1"),
    ("ipv6/fib_multipath_hash_policy", "1"),
];

/// How a fabric differs from one of BIRDs, one to a rack, all equally far from the peers.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FabricOption {
    /// The spine is FRR.
    FrrSpine,
    /// The racks' routers are FRR.
    FrrRacks,
    /// The AS path to rack 0 is shorter than that to any other.
    Unequal,
    /// Each rack has two routers. Faults strike the first.
    TwoRouters,
    /// No router speaks BFD.
    NoBfd,
}

impl std::str::FromStr for FabricOption {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// Nodes are dealt to the racks in turn.
pub(crate) fn rack_of(node: usize, racks: usize) -> usize {
    node % racks
}

/// An address in a rack's subnet, in the family of `service`.
fn in_rack(rack: usize, host: u8, service: IpAddr) -> IpAddr {
    let subnet = 10 + rack as u8;
    match service {
        IpAddr::V4(_) => Ipv4Addr::new(198, 18, subnet, host).into(),
        IpAddr::V6(_) => {
            Ipv6Addr::new(0x2001, 0xdb8, subnet.into(), 0, 0, 0, 0, host.into()).into()
        }
    }
}

/// Which router of which rack.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Place {
    pub(crate) rack: usize,
    is_second: bool,
}

impl Place {
    pub(crate) fn all_in(
        rack: usize,
        options: &[FabricOption],
    ) -> impl Iterator<Item = Self> + use<> {
        let count = 1 + usize::from(options.contains(&FabricOption::TwoRouters));
        [false, true]
            .into_iter()
            .take(count)
            .map(move |is_second| Self { rack, is_second })
    }

    pub(crate) fn first_in(rack: usize) -> Self {
        Self {
            rack,
            is_second: false,
        }
    }

    pub(crate) fn towards_nodes(self, service: IpAddr) -> IpAddr {
        in_rack(self.rack, 1 + u8::from(self.is_second), service)
    }

    fn towards_spine(self, service: IpAddr) -> IpAddr {
        address::door(service, self.rack + 64 * usize::from(self.is_second))
    }

    fn name(self) -> String {
        format!("rack{}{}", self.rack, if self.is_second { "b" } else { "" })
    }

    /// The switch's port of its cable to the spine.
    pub(crate) fn spine_port(self) -> String {
        self.name() + "-up"
    }
}

fn add_address(address: IpAddr, interface: &str) -> String {
    let length = if address.is_ipv4() { 24 } else { 64 };
    format!("address add {address}/{length} dev {interface}\n")
}

/// The service addresses lie in the spine's subnet, so a packet without a route would wait seconds for
/// ARP. All namespaces share a kernel, which does not let a peer resend a packet that it still holds.
/// This has such a packet vanish, as it would in a real fabric.
fn lose_unrouted(services: &[IpAddr], interface: &str) -> String {
    let nobody = "02:00:00:00:ff:ff";
    let entry = |service| {
        format!("neighbour replace {service} lladdr {nobody} dev {interface} nud permanent\n")
    };
    services.iter().map(entry).collect()
}

#[derive(Debug)]
struct Router {
    place: Place,
    namespace: Namespace,
    /// It has a process and two cables like any node: one to its rack, one to the spine.
    machine: Mutex<Node>,
    program: Program,
}

/// A process that ends with this value.
#[derive(Debug)]
struct Daemon(Child);

#[derive(Debug)]
pub(crate) struct Racks {
    count: usize,
    routers: Vec<Router>,
    _spine: Daemon,
    impostors: Mutex<Vec<(Daemon, Namespace)>>,
    near_rack: Option<usize>,
    services: Vec<IpAddr>,
    nodes: usize,
    dir: PathBuf,
}

impl Racks {
    /// Moves the nodes' cables from the segment into racks, and starts the spine. A rack's routers
    /// start with its first node.
    pub(crate) fn build(
        count: usize,
        options: &[FabricOption],
        network: &Network,
        services: &[IpAddr],
        dir: &Path,
        logs: &Path,
    ) -> Result<Self> {
        network
            .peers
            .tune(&[("ipv4/ip_forward", "1"), ("ipv6/conf/all/forwarding", "1")])?;
        // The racks share the spine's one interface, and must not learn of a short cut.
        network
            .peers
            .tune(&[("ipv4/conf/all/send_redirects", "0")])?;
        let mut spine = Program::spine(options).command(&dir.join("spine"))?;
        let log = fs::File::create(logs.join("spine.log"))?;
        spine
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let mut racks = Self {
            count,
            routers: Vec::new(),
            _spine: Daemon(network.peers.spawn(spine)?),
            impostors: Mutex::default(),
            near_rack: options.contains(&FabricOption::Unequal).then_some(0),
            services: services.to_vec(),
            nodes: network.nodes.len(),
            dir: dir.to_owned(),
        };
        for rack in 0..count {
            (network.switch).ip(&format!(
                "link add rack{rack} up type bridge mcast_snooping 0"
            ))?;
            for place in Place::all_in(rack, options) {
                let program = Program::rack(place, services, options);
                racks
                    .routers
                    .push(Router::build(place, program, network, dir, logs)?);
            }
        }
        for (node, namespace) in network.nodes.iter().enumerate() {
            let (port, rack) = (segment_port(node), racks.rack_of(node));
            network
                .switch
                .ip(&format!("link set {port} master rack{rack}"))?;
            let own = |&service| add_address(racks.address_of(node, service), "peer0");
            namespace.ip(&services.iter().map(own).collect::<String>())?;
        }
        network
            .peers
            .ip(&lose_unrouted(services, crate::PEERS_INTERFACE))?;
        (racks.routers()).try_for_each(|router| router.ip(&lose_unrouted(services, "spine")))?;
        network.wait_for_ports(|port| port.contains("state forwarding"))?;
        Ok(racks)
    }

    pub(crate) fn routers(&self) -> impl Iterator<Item = &Namespace> {
        self.routers.iter().map(|router| &router.namespace)
    }

    fn rack_of(&self, node: usize) -> usize {
        rack_of(node, self.count)
    }

    fn address_of(&self, node: usize, service: IpAddr) -> IpAddr {
        in_rack(self.rack_of(node), 10 + node as u8, service)
    }

    /// Every node that shares a rack with one of these.
    pub(crate) fn neighbours(&self, nodes: &[usize]) -> Vec<usize> {
        let racks: BTreeSet<_> = nodes.iter().map(|&node| self.rack_of(node)).collect();
        let shares = |&node: &usize| racks.contains(&self.rack_of(node));
        (0..self.nodes).filter(shares).collect()
    }

    fn routers_of(&self, node: usize) -> impl Iterator<Item = &Router> {
        let rack = self.rack_of(node);
        self.routers.iter().filter(move |it| it.place.rack == rack)
    }

    /// Starts the routers of this node's rack, unless they run.
    pub(crate) fn power_on(&self, node: usize) -> Result<()> {
        for router in self.routers_of(node) {
            let mut machine = lock(&router.machine);
            if !machine.has_process() {
                let command = router.program.command(&machine.disk.path)?;
                machine.start(&router.namespace, command)?;
            }
        }
        Ok(())
    }

    /// Silently stops the first `count` routers of this node's rack.
    pub(crate) fn power_off(&self, node: usize, count: usize) -> Result<()> {
        for router in self.routers_of(node).take(count) {
            let mut machine = lock(&router.machine);
            machine.signal(Signal::SIGSTOP, State::PoweredOff)?;
            machine.set_cables()?;
            machine.reap();
            router
                .namespace
                .ip("route flush proto bird\nnexthop flush")?;
        }
        Ok(())
    }

    /// Adds a host to this node's rack, which tries to draw the service addresses to itself.
    pub(crate) fn add_impostor(&self, node: usize, switch: &Namespace) -> Result<()> {
        let (rack, namespace) = (self.rack_of(node), Namespace::new()?);
        namespace.tune(HOST_SETTINGS)?;
        switch.ip(&format!(
            "link add impostor{rack} up master rack{rack} type veth peer name eth0 netns {}",
            namespace.path().display()
        ))?;
        let own = |&service| add_address(in_rack(rack, IMPOSTOR_HOST, service), "eth0");
        namespace
            .ip(&("link set eth0 up\n".to_owned()
                + &String::from_iter(self.services.iter().map(own))))?;
        let program = Program::impostor(Place::first_in(rack), IMPOSTOR_HOST, &self.services);
        let process =
            namespace.spawn(program.command(&self.dir.join(format!("impostor{rack}")))?)?;
        lock(&self.impostors).push((Daemon(process), namespace));
        Ok(())
    }

    /// Fails if one has ended by itself, as it has then tested nothing.
    pub(crate) fn remove_impostors(&self) -> Result<()> {
        for (mut daemon, _) in lock(&self.impostors).drain(..) {
            ensure!(
                daemon.0.try_wait()?.is_none(),
                "an impostor has ended early"
            );
        }
        Ok(())
    }

    pub(crate) fn dampen(&self) -> Result<()> {
        routers::dampen(&self.dir.join("spine")).context("cannot configure the spine")
    }

    /// Fails unless the fabric sends packets to exactly these nodes, or to those in the nearest rack.
    pub(crate) fn check_routes(&self, spine: &Namespace, serving: &[usize]) -> Result<()> {
        let serves = |rack: &usize| serving.iter().any(|&node| self.rack_of(node) == *rack);
        let near_rack = self.near_rack.filter(serves);
        for &service in &self.services {
            let mut uplinks = BTreeSet::new();
            for Router {
                place, namespace, ..
            } in self.routers.iter().filter(|it| serves(&it.place.rack))
            {
                let here = serving
                    .iter()
                    .filter(|&&node| self.rack_of(node) == place.rack);
                let nodes = here.map(|&node| self.address_of(node, service)).collect();
                expect_next_hops(namespace, service, &nodes)?;
                if near_rack.is_none_or(|near| near == place.rack) {
                    uplinks.insert(place.towards_spine(service));
                }
            }
            expect_next_hops(spine, service, &uplinks)?;
        }
        Ok(())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Router {
    fn build(
        place: Place,
        program: Program,
        network: &Network,
        dir: &Path,
        logs: &Path,
    ) -> Result<Self> {
        let namespace = Namespace::new()?;
        namespace.tune(HOST_SETTINGS)?;
        namespace.tune(ROUTER_SETTINGS)?;
        let (name, rack, path) = (place.name(), place.rack, namespace.path());
        let (up, down) = (place.spine_port(), format!("{name}-down"));
        network.switch.ip(&format!(
            "link add {up} master segment type veth peer name spine netns {0}\n\
             link add {down} master rack{rack} type veth peer name nodes netns {0}\n\
             link set {up} up\nlink set {down} up\n",
            path.display()
        ))?;
        let mut script = String::from("link set lo up\nlink set spine up\nlink set nodes up\n");
        for family in [SERVICE_V4.into(), SERVICE_V6.into()] {
            script += &add_address(place.towards_spine(family), "spine");
            script += &add_address(place.towards_nodes(family), "nodes");
        }
        namespace.ip(&script)?;
        let machine = Node::new(
            Disk::new(dir.join(&name))?,
            logs.join(name + ".log"),
            Port::open(&network.switch, &down)?,
            Port::open(&network.switch, &up)?,
        )?;
        Ok(Self {
            place,
            namespace,
            machine: Mutex::new(machine),
            program,
        })
    }
}

fn expect_next_hops(router: &Namespace, service: IpAddr, wanted: &BTreeSet<IpAddr>) -> Result<()> {
    let mut show = tool("ip", "iproute2")?;
    let family = if service.is_ipv4() { "-4" } else { "-6" };
    show.args([family, "route", "show", &service.to_string()]);
    let route = router.output(show, "")?;
    let words = route.split_whitespace().skip(1);
    let found: BTreeSet<IpAddr> = words.flat_map(str::parse).collect();
    ensure!(
        found == *wanted,
        "{service} is routed through {found:?}, and should be through {wanted:?}"
    );
    Ok(())
}
