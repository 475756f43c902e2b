//! What one node can prove by itself, whether it runs or not.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::path::Path;

use config::{Config, Mode, Node};
use serde::{Deserialize, Serialize};
use wire::Mac;

use super::check::{Check, Outcome};
use super::segment::{Segment, Segmentation};
use super::{forwarding, speed};
use crate::bond;

/// What a node has found.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Host {
    pub(crate) checks: Vec<Check>,
    /// Those that have answered.
    pub(crate) gateways: Vec<(IpAddr, Mac)>,
}

impl Host {
    /// `nodes` are the MACs of the cluster's nodes, if they are known. Only then can a stranger
    /// that answers for our address be told from one of them.
    pub(crate) fn examine(
        config: &Config,
        file: &Path,
        node: &Node,
        nodes: Option<&[Mac]>,
    ) -> Host {
        let mut host = Host::default();
        let mut note = |finding| host.checks.push(Check::of(&node.name, finding));
        note(kernel(config));
        if config.steering.has_hook {
            note(hook(file));
        }
        let segment = match Segment::open(&node.interface) {
            Ok(segment) if segment.interface.running => segment,
            other => {
                let down = || {
                    format!(
                        "interface {} is down, or has no carrier; bring it up",
                        node.interface
                    )
                };
                note(Err(
                    other.map_or_else(|error| format!("{error:#}"), |_| down())
                ));
                return host;
            }
        };
        // Every later finding would blame the network for it.
        if let Some(fault) = bond::fault(&node.interface, segment.interface.index) {
            note(Err(fault));
            return host;
        }
        let vips = if nodes.is_some() {
            config.vips()
        } else {
            Vec::new()
        };
        let answers = segment.ask(&node.gateways, &vips);
        for &gateway in &node.gateways {
            let mac = answers.get(&gateway).and_then(|macs| macs.first().copied());
            note(self::gateway(gateway, mac, config, node));
            host.gateways.extend(mac.map(|mac| (gateway, mac)));
        }
        // An interface that sends nothing at all has been blamed already.
        if host.gateways.len() == node.gateways.len()
            && let Some(finding) = (config.router.addresses.iter())
                .find_map(|&it| segmentation(&segment, it, &node.interface))
        {
            note(finding);
        }
        for vip in &vips {
            let mut macs = answers.get(vip).into_iter().flatten();
            if let Some(rival) = macs.find(|mac| !nodes.unwrap_or_default().contains(mac)) {
                note(Err(format!(
                    "{rival}, which is no node, answers for {vip}; take the address off that machine, or turn its proxy ARP off"
                )));
            }
        }
        let of_nic = crate::sys::link_speed(&segment.socket, &node.interface);
        (host.checks).push(speed::examine(
            &node.name,
            &node.interface,
            node.link_mbit,
            of_nic,
        ));
        if config.steering.mode != Mode::Routed {
            let (index, addresses) = (segment.interface.index, &config.router.addresses);
            (host.checks).extend(forwarding::examine(
                &node.name,
                &node.interface,
                index,
                addresses,
            ));
        }
        for address in &config.router.addresses {
            let is_alike = |other: IpAddr| other.is_ipv4() == address.is_ipv4();
            let mut ways = (node.gateways.iter().copied())
                .chain(config.steering.on_link.iter().map(|it| it.addr()));
            if !ways.any(is_alike) {
                let text = format!(
                    "it has no way to the peers of {address}; give it `gateways`, or `on_link`, of that family"
                );
                host.checks
                    .push(Check::new(&node.name, Outcome::Failed, text));
            }
        }
        host
    }
}

/// Running the hook would move the route, so only its permissions are checked.
fn hook(file: &Path) -> Result<String, String> {
    let program = crate::threads::hook::program(file).map_err(|error| error.to_string())?;
    let name = program.display();
    match nix::unistd::access(&program, nix::unistd::AccessFlags::X_OK) {
        Ok(()) => Ok(format!("the steering hook {name} is executable")),
        Err(error) => Err(format!(
            "the steering hook {name} cannot be run: {}; install it, or this node never gets the peers' packets",
            error.desc()
        )),
    }
}

/// None if segmentation offload works.
fn segmentation(
    segment: &Segment,
    address: IpAddr,
    interface: &str,
) -> Option<Result<String, String>> {
    Some(match segment.try_segmentation(address) {
        Ok(Segmentation::Works) => return None,
        Ok(Segmentation::Refused(error)) => Ok(format!(
            "the kernel refuses TCP segmentation offload on {interface}: {error}; the node cuts its segments itself, and a newer kernel saves that processor time"
        )),
        Ok(Segmentation::Dropped) => Err(format!(
            "the kernel drops frames that ask for TCP segmentation on {interface}, so tables are sent very slowly; remove that interface's qdisc, or install a newer kernel"
        )),
        Err(error) => Err(format!(
            "cannot test TCP segmentation on {interface}: {error}"
        )),
    })
}

fn kernel(config: &Config) -> Result<String, String> {
    // A kernel sends to an address of its own from that address. Binding would prove nothing where
    // `ip_nonlocal_bind` is set.
    let is_own = |address: &IpAddr| {
        let any: IpAddr = if address.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let source =
            UdpSocket::bind((any, 0)).and_then(|it| it.connect((*address, 9)).and(it.local_addr()));
        source.is_ok_and(|source| source.ip() == *address)
    };
    match config
        .router
        .addresses
        .iter()
        .chain(&config.steering.vips)
        .find(|it| is_own(it))
    {
        None => Ok("its kernel owns no service or ingress address".to_owned()),
        Some(address) => Err(format!(
            "this machine's kernel owns {address}, and would reset the peers' connections; remove it with `ip address del`, as Stratus answers for it by itself"
        )),
    }
}

fn gateway(
    address: IpAddr,
    mac: Option<Mac>,
    config: &Config,
    node: &Node,
) -> Result<String, String> {
    let (interface, pinned) = (&node.interface, config.steering.gateway_macs.get(&address));
    match (mac, pinned.copied().map(Mac)) {
        (None, _) => Err(format!(
            "gateway {address} does not answer on {interface}; check `gateways` and `interface`, the cable and the VLAN"
        )),
        (Some(mac), Some(pinned)) if mac != pinned => Err(format!(
            "gateway {address} answers from {mac}, but is pinned to {pinned}; correct `gateway_macs`"
        )),
        (Some(mac), _) => Ok(format!(
            "gateway {address} answers on {interface}, from {mac}"
        )),
    }
}
