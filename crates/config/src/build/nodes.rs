//! The nodes, and how packets are steered to them.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use crate::check::{Checked, as_number, one_of_each_family, range, require, two_of_each_family};
use crate::file::{self, At, File};
use crate::keys::check_password;
use crate::{Mode, Node, NodeAddress, Router, Steering};

const DEFAULT_API: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7180);

fn gateways(listed: Option<&At<Vec<IpAddr>>>, router: &Router, mode: Mode) -> Checked<Vec<IpAddr>> {
    let Some(listed) = listed else {
        return Ok(Vec::new());
    };
    require(
        !listed.iter().any(|a| router.addresses.contains(a)),
        listed,
        "a service address cannot be a gateway",
        "give the router's address on the nodes' segment",
    )?;
    match mode {
        Mode::Link => one_of_each_family(listed),
        Mode::Routed => two_of_each_family(listed),
    }
}

pub(super) fn steering(file: &File, router: &Router) -> Checked<Steering> {
    let written = &file.steering;
    let gateways = gateways(written.gateways.as_ref(), router, written.mode)?;
    check_password(written.password.as_ref(), written.password_file.as_ref())?;
    let hook = written.hook.as_ref().filter(|hook| ***hook);
    if let Some(hook) = hook {
        require(
            written.mode == Mode::Routed,
            hook,
            "`link` steering moves the service addresses by ARP",
            "set mode = \"routed\", or remove `hook`",
        )?;
        require(
            written.asn.is_none() && written.password.is_none(),
            hook,
            "with a hook, the nodes have no BGP sessions with their gateways",
            "remove `asn` and the password of `[steering]`, or remove `hook`",
        )?;
    }
    if written.mode == Mode::Routed {
        if let Some(vip) = written.vips.first() {
            let remedy = "remove `doors`: every node draws traffic by its own route";
            return Err(vip.mistake("`routed` steering has no ingress addresses", remedy));
        }
        if let Some(range) = written.on_link.first() {
            let remedy = "remove `on_link`: every peer is reached through a gateway";
            return Err(range.mistake("`routed` steering has no shared segment", remedy));
        }
    } else if let Some(asn) = &written.asn {
        let remedy = "remove `asn`, or set mode = \"routed\"";
        return Err(asn.mistake("`link` steering announces nothing", remedy));
    } else if let Some(password) = &written.password {
        let remedy = "give peers' passwords in their groups, or set mode = \"routed\"";
        return Err(password.mistake("`link` steering has no session with the router", remedy));
    }
    let mut vips = Vec::new();
    for vip in &written.vips {
        let taken = [&router.addresses, &gateways, &vips];
        require(
            !taken.iter().any(|list| list.contains(&**vip)),
            vip,
            &format!(
                "{} is a service address, a gateway or an ingress address already",
                **vip
            ),
            "list only unused addresses of the nodes' segment in `doors`",
        )?;
        vips.push(**vip);
    }
    let on_link = written.on_link.iter().map(|text| range(text, text));
    Ok(Steering {
        mode: written.mode,
        has_hook: hook.is_some(),
        password: written.password.as_deref().cloned(),
        gateway_macs: crate::gateway::macs(file)?,
        asn: written.asn.as_ref().map_or(Ok(router.asn), as_number)?,
        on_link: on_link.collect::<Checked<_>>()?,
        vips,
        wake_peers: written.wake_peers.unwrap_or(true),
    })
}

pub(super) fn nodes(file: &File, router: &Router) -> Checked<Vec<Node>> {
    let mut nodes: Vec<Node> = Vec::new();
    let mut addresses = BTreeSet::new();
    for written in &file.node {
        let name = &written.name;
        require(
            nodes
                .iter()
                .all(|other| !other.name.eq_ignore_ascii_case(name)),
            name,
            "two nodes have this name",
            "give each node its own",
        )?;
        if let Some(second) = &written.second_address {
            require(
                Some(second.ip()) != written.address.literal_ip(),
                second,
                "this is the node's first address again",
                "give its address on another network",
            )?;
        }
        claim_address(&written.address, router, &mut addresses)?;
        if let Some(second) = &written.second_address {
            claim_address(second, router, &mut addresses)?;
        }
        nodes.push(node(written, &file.steering, router)?);
    }
    Ok(nodes)
}

fn claim_address<A: Clone + Into<NodeAddress>>(
    written: &At<A>,
    router: &Router,
    taken: &mut BTreeSet<NodeAddress>,
) -> Checked<()> {
    let address: NodeAddress = A::clone(written).into();
    let (ip, port) = (address.literal_ip(), address.port());
    require(
        taken.insert(address),
        written,
        "two nodes have this address",
        "give each node its own",
    )?;
    require(
        ip.is_none_or(|ip| !router.addresses.contains(&ip)),
        written,
        "no node may own a service address",
        "give the node's own address; Stratus answers for the service address by itself",
    )?;
    require(
        ip.is_none_or(|ip| !ip.is_unspecified()) && port != 0,
        written,
        "other nodes cannot connect to this address",
        "write it like 192.0.2.10:7179",
    )
}

/// The holder of an ingress address answers ARP for it, and so would take it from its owner.
pub(super) fn require_unused_vips(file: &File, nodes: &[Node]) -> Checked<()> {
    for vip in &file.steering.vips {
        let uses = |node: &&Node| {
            let mut own = [node.api].into_iter().chain(node.second_address);
            own.any(|it| it.ip() == **vip)
                || node.address.literal_ip() == Some(**vip)
                || node.gateways.contains(vip)
        };
        if let Some(node) = nodes.iter().find(uses) {
            let problem = format!("{} is an address or a gateway of node {}", **vip, node.name);
            return Err(vip.mistake(
                problem,
                "list only unused addresses of the nodes' segment in `doors`",
            ));
        }
    }
    Ok(())
}

fn node(written: &file::Node, steering: &file::Steering, router: &Router) -> Checked<Node> {
    let name = &written.name;
    let plain = name.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-');
    let lettered = name.starts_with(|c: char| c.is_ascii_alphabetic()) && !name.ends_with('-');
    require(
        plain && lettered && name.len() < 64 && name.as_str() != "ca",
        name,
        "this cannot be a node's name, which also names its certificate",
        "use up to 63 letters, digits and inner hyphens, beginning with a letter; not `ca`",
    )?;
    let interface = written.interface.as_ref().or(steering.interface.as_ref());
    let interface = interface.ok_or_else(|| {
        let remedy = "set `interface` in [steering], or for this node";
        name.mistake("this node has no interface towards peers", remedy)
    })?;
    let gateways = gateways(
        written.gateways.as_ref().or(steering.gateways.as_ref()),
        router,
        steering.mode,
    )?;
    let can_announce = |service: &IpAddr| {
        gateways.iter().any(|gateway| match gateway {
            IpAddr::V4(_) => service.is_ipv4(),
            IpAddr::V6(gateway) => service.is_ipv6() && !gateway.is_unicast_link_local(),
        })
    };
    require(
        steering.mode != Mode::Routed || router.addresses.iter().all(can_announce),
        name,
        "this node has no router to announce one of the service addresses to",
        "give it `gateways`: its rack's router, in each family that is served, and not link-local",
    )?;
    if let Some(threads) = &written.threads {
        let is_possible = (1..=crate::MOST_THREADS).contains(&**threads);
        let remedy = "use 1 to 32, or leave it out to follow the machine's cores";
        require(
            is_possible,
            threads,
            "a node cannot have so many threads",
            remedy,
        )?;
    }
    Ok(Node {
        threads: written.threads.as_deref().copied(),
        name: name.to_string(),
        address: NodeAddress::clone(&written.address),
        second_address: written.second_address.as_deref().copied(),
        api: written.api.unwrap_or(DEFAULT_API),
        zone: written.zone.clone(),
        link_mbit: written.link_mbit,
        interface: interface.clone(),
        gateways,
    })
}
