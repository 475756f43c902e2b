//! From the file as written to a configuration that can be trusted.
//!
//! Whatever could never work is refused here, at the place where it was written: a name that
//! refers to nothing, an address used twice, settings that contradict each other.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use bgp::{Families, Family};
use ipnet::IpNet;

use crate::error::Mistake;
use crate::file::{self, At, File};
use crate::location::{self, LocationId};
use crate::longest::Longest;
use crate::overrides::Overrides;
use crate::policy::{Age, Filter, Policies, Strictness, Vars};
use crate::secret::{HIDDEN, Secret};
use crate::{Config, Group, Mode, NextHop, Node, Peer, Policy, Role, Router, Steering, Verdict};
use crate::{Footprint, PrivateAs, default_route, memory, timing};

pub(crate) const DEFAULT_CERTIFICATES: &str = "certs";

const DEFAULT_API: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7180);
const DEFAULT_HOLD_TIME_S: u16 = 90;
/// Twice the largest cluster that we measure.
const DEFAULT_MAX_SESSIONS: u32 = 100_000;
const DEFAULT_SEND_HOLD_TIME_S: u32 = 8 * 60;
/// RFC 6793 keeps this number as a stand-in for AS numbers that do not fit two bytes.
const AS_TRANS: u32 = 23456;

pub(crate) type Checked<T> = Result<T, Mistake>;

/// What groups are made of.
struct Parts<'a> {
    policies: Policies<'a>,
    locations: BTreeMap<&'a str, LocationId>,
    strictness: Strictness,
    router: &'a Router,
    /// Those made so far: the file's, and the copies for peers that differ.
    groups: Vec<Arc<Group>>,
}

/// `most_bytes` is what its policies may take once compiled.
pub(crate) fn config(
    (file, overrides): (&File, &Overrides),
    text: &str,
    age: Age,
    most_bytes: usize,
) -> Checked<Config> {
    let router = router(&file.router)?;
    require(
        router.addresses.iter().all(|&it| bgp::is_host(it)) || age == Age::Saved,
        &file.router.addresses,
        "a service address is sent as a next hop, and no router can forward to one of these",
        "use unicast addresses that are not reserved, loopback or link-local",
    )?;
    let has_roles = file.group.values().any(|it| it.local_role.is_some());
    let strictness = Strictness {
        age,
        has_roles: has_roles || overrides.have("local_role"),
        has_caches: file.rpki.is_some(),
    };
    let mut parts = Parts {
        policies: Policies::new(file, text, strictness, most_bytes)?,
        locations: location::ids(&file.igp)?,
        strictness,
        router: &router,
        groups: Vec::new(),
    };
    let (steering, nodes) = (steering(file, &router)?, nodes(file, &router)?);
    let peers = peers(file, overrides, &mut parts)?;
    let own_ids = peers.values().filter_map(|it| it.group.import.cluster_id());
    let certificates = file
        .cluster
        .certificates
        .as_deref()
        .unwrap_or(DEFAULT_CERTIFICATES);
    Ok(Config {
        has_rt_constrain: (parts.groups.iter())
            .any(|it| it.families.contains(bgp::Family::RtConstrain)),
        reflects_memberships: (parts.groups.iter()).any(|it| it.rt_constrain.sends_memberships),
        steering,
        nodes,
        reflector_ids: own_ids.chain([router.cluster_id]).collect(),
        locations: location::locations(&file.igp, &parts.groups, age)?,
        tracked: location::tracked(&file.igp)?,
        rpki: file.rpki.as_ref().map(crate::Rpki::of).transpose()?,
        cluster_id: crate::identity::cluster_id(&file.cluster)?,
        collectors: crate::bmp::collectors(&file.bmp, &router)?,
        is_standalone: file.cluster.standalone,
        certificates: certificates.into(),
        timing: timing::timing(&file.cluster)?,
        restart: crate::restart::of_router(&file.router, peers.iter().map(|(_, it)| &*it.group)),
        memory_budget_bytes: memory::budget_bytes(&file.memory)?,
        peers,
        footprint: Footprint::of_text(text).with(file, parts.groups.len(), parts.policies.bytes()),
        router,
        text: text.to_owned(),
    })
}

/// Refuses `value` unless `holds`.
pub(crate) fn require<T>(holds: bool, value: &At<T>, problem: &str, remedy: &str) -> Checked<()> {
    if holds {
        Ok(())
    } else {
        Err(value.mistake(problem, remedy))
    }
}

/// Finds what `name` refers to among the sections of one `kind`.
pub(crate) fn resolve<T: Clone>(
    kind: &str,
    name: &At<String>,
    known: &BTreeMap<&str, T>,
) -> Checked<T> {
    known.get(name.as_str()).cloned().ok_or_else(|| {
        let mut remedy = format!("add a [{kind}.{}] section", **name);
        if !known.is_empty() {
            let names: Vec<&str> = known.keys().copied().take(20).collect();
            remedy += &format!(", or use one of: {}", names.join(", "));
        }
        name.mistake(format!("there is no {kind} named `{}`", **name), remedy)
    })
}

/// Reads an address or a prefix, `word`, which stands in the value `at`.
pub(crate) fn range(word: &str, at: &At<String>) -> Checked<IpNet> {
    let range = word
        .parse::<IpNet>()
        .or_else(|_| word.parse::<IpAddr>().map(IpNet::from))
        .map_err(|_| {
            let remedy = "write it like 192.0.2.1, 192.0.2.0/24 or 2001:db8::/32";
            at.mistake(format!("`{word}` is not an address or a prefix"), remedy)
        })?;
    if range != range.trunc() {
        let problem = format!("`{word}` has bits set beyond its length");
        return Err(at.mistake(problem, format!("write {}", range.trunc())));
    }
    Ok(range)
}

/// The same for a range of next hops or peers, in which `::ffff:a.b.c.d` is `a.b.c.d` (RFC 4291 section 2.5.5.2).
pub(crate) fn host_range(text: &At<String>) -> Checked<IpNet> {
    let written = range(text, text)?;
    let address = written.addr().to_canonical();
    let host_bits = written.max_prefix_len() - written.prefix_len();
    let length = IpNet::from(address).prefix_len() - host_bits;
    Ok(IpNet::new_assert(address, length))
}

fn as_number(asn: &At<u32>) -> Checked<u32> {
    let usable = ![0, AS_TRANS].contains(asn);
    require(usable, asn, "this AS number is reserved", "use a real one")?;
    Ok(**asn)
}

pub(crate) fn one_of_each_family(addresses: &At<Vec<IpAddr>>) -> Checked<Vec<IpAddr>> {
    let ipv4 = addresses.iter().filter(|address| address.is_ipv4()).count();
    require(
        ipv4 <= 1 && addresses.len() - ipv4 <= 1,
        addresses,
        "two of these addresses are of one family",
        "keep at most one IPv4 and one IPv6 address",
    )?;
    hosts(addresses)
}

fn two_of_each_family(addresses: &At<Vec<IpAddr>>) -> Checked<Vec<IpAddr>> {
    let ipv4 = addresses.iter().filter(|address| address.is_ipv4()).count();
    let are_distinct = (1..addresses.len()).all(|at| !addresses[..at].contains(&addresses[at]));
    require(
        ipv4 <= 2 && addresses.len() - ipv4 <= 2 && are_distinct,
        addresses,
        "a node can have two routers in each family",
        "keep at most two IPv4 and two IPv6 addresses, all different",
    )?;
    hosts(addresses)
}

fn hosts(addresses: &At<Vec<IpAddr>>) -> Checked<Vec<IpAddr>> {
    require(
        !addresses
            .iter()
            .any(|a| a.is_unspecified() || a.is_multicast()),
        addresses,
        "one of these is not the address of a host",
        "use unicast addresses",
    )?;
    Ok(addresses.to_vec())
}

fn router(written: &file::Router) -> Checked<Router> {
    require(
        !written.router_id.is_unspecified(),
        &written.router_id,
        "a router id cannot be zero",
        "use the IPv4 service address",
    )?;
    require(
        !written.addresses.is_empty(),
        &written.addresses,
        "there is no service address",
        "give the address that peers connect to",
    )?;
    Ok(Router {
        asn: as_number(&written.asn)?,
        router_id: *written.router_id,
        cluster_id: written.cluster_id.unwrap_or(*written.router_id),
        addresses: one_of_each_family(&written.addresses)?,
        disabled_peers: disabled_peers(written)?,
    })
}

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

fn disabled_peers(written: &file::Router) -> Checked<BTreeMap<IpAddr, String>> {
    let listed = written.disabled_peers.iter();
    let mut peers: BTreeMap<_, _> = listed.map(|&peer| (peer, String::new())).collect();
    for (peer, text) in &written.shutdown_messages {
        let problem = "a shutdown message has at most 255 bytes";
        require(text.len() <= 255, peer, problem, "shorten it")?;
        let message = peer.parse().ok().and_then(|peer| peers.get_mut(&peer));
        let remedy = "add it to `disabled_peers`, or remove its message";
        *message.ok_or_else(|| peer.mistake("this is not a disabled peer", remedy))? = text.clone();
    }
    Ok(peers)
}

fn steering(file: &File, router: &Router) -> Checked<Steering> {
    let written = &file.steering;
    let gateways = gateways(written.gateways.as_ref(), router, written.mode)?;
    check_password(written.password.as_ref(), written.password_file.as_ref())?;
    if written.mode == Mode::Routed {
        if let Some(door) = written.doors.first() {
            let remedy = "remove `doors`: every node draws traffic by its own route";
            return Err(door.mistake("`routed` steering has no doors", remedy));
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
    let mut doors = Vec::new();
    for door in &written.doors {
        let taken = [&router.addresses, &gateways, &doors];
        require(
            !taken.iter().any(|list| list.contains(&**door)),
            door,
            &format!(
                "{} is a service address, a gateway or a door already",
                **door
            ),
            "give each door an unused address on the nodes' segment",
        )?;
        doors.push(**door);
    }
    let on_link = written.on_link.iter().map(|text| range(text, text));
    Ok(Steering {
        mode: written.mode,
        password: written.password.as_deref().cloned(),
        gateway_macs: crate::gateway::macs(file)?,
        asn: written.asn.as_ref().map_or(Ok(router.asn), as_number)?,
        on_link: on_link.collect::<Checked<_>>()?,
        doors,
        wake_peers: written.wake_peers.unwrap_or(true),
    })
}

fn nodes(file: &File, router: &Router) -> Checked<Vec<Node>> {
    let mut nodes: Vec<Node> = Vec::new();
    let mut addresses = std::collections::BTreeSet::new();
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
                second.ip() != written.address.ip(),
                second,
                "this is the node's first address again",
                "give its address on another network",
            )?;
        }
        for address in written.addresses() {
            require(
                addresses.insert(**address),
                address,
                "two nodes have this address",
                "give each node its own",
            )?;
            require(
                !router.addresses.contains(&address.ip()),
                address,
                "no node may own a service address",
                "give the node's own address; Stratus answers for the service address by itself",
            )?;
        }
        nodes.push(node(written, &file.steering, router)?);
    }
    Ok(nodes)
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
    for address in written.addresses() {
        require(
            !address.ip().is_unspecified() && address.port() != 0,
            address,
            "other nodes cannot connect to this address",
            "write it like 192.0.2.10:7179",
        )?;
    }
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
        address: *written.address,
        second_address: written.second_address.as_deref().copied(),
        api: written.api.unwrap_or(DEFAULT_API),
        zone: written.zone.clone(),
        interface: interface.clone(),
        gateways,
    })
}

fn check_limits(group: &file::Group) -> Checked<()> {
    if let Some(seconds) = &group.hold_time {
        let problem = "RFC 4271 forbids a hold time of 1 or 2 seconds";
        let remedy = "use 3 or more, or 0 for no hold timer";
        require(!matches!(**seconds, 1 | 2), seconds, problem, remedy)?;
    }
    if let Some(floor) = &group.min_hold_time {
        let fits = **floor <= *group.hold_time.as_deref().unwrap_or(&DEFAULT_HOLD_TIME_S);
        let remedy = "lower it, or raise `hold_time`";
        require(fits, floor, "our own hold time is below this floor", remedy)?;
    }
    if let Some(families) = &group.families {
        let all = Family::ALL.map(|family| format!("\"{family}\""));
        let remedy = format!("list some of {}", all.join(", "));
        require(
            !families.is_empty(),
            families,
            "there is no family",
            &remedy,
        )?;
    }
    if let Some(hops) = &group.ttl_security {
        let remedy = "use 1 for a direct neighbour, or leave it out";
        require(**hops > 0, hops, "no peer is 0 hops away", remedy)?;
    }
    if let Some(mss) = &group.tcp_mss {
        let remedy = "use 536 or more, or leave it out";
        require(**mss >= 536, mss, "every path carries more", remedy)?;
    }
    if let Some(seconds) = &group.max_restart_time {
        let problem = "this group keeps no routes of a peer that restarts";
        let remedy = "set `graceful_restart = true`, or leave this out";
        require(group.graceful_restart, seconds, problem, remedy)?;
    }
    check_password(group.password.as_ref(), group.password_file.as_ref())
}

fn check_password(password: Option<&At<Secret>>, file: Option<&At<String>>) -> Checked<()> {
    if let Some(file) = file {
        return Err(match password {
            Some(_) => file.mistake("there is a `password` too", "keep one of them"),
            None => file.mistake(
                "a configuration that is given as text cannot name a file",
                "use `stratus config apply FILE`, which reads the password in",
            ),
        });
    }
    if let Some(password) = password {
        let fits = (1..=80).contains(&password.as_bytes().len());
        let problem = "a TCP-MD5 key has 1 to 80 bytes";
        require(fits, password, problem, "choose another, or leave it out")?;
        let real = password.as_bytes() != HIDDEN.as_bytes();
        let problem = "this is the stand-in that Stratus shows instead of a secret";
        require(real, password, problem, "put the real one back")?;
    }
    Ok(())
}

/// RFC 9687 sections 4.4 and 6.
fn send_hold_time(group: &file::Group) -> Checked<u32> {
    let hold_time = u32::from(*group.hold_time.as_deref().unwrap_or(&DEFAULT_HOLD_TIME_S));
    let Some(seconds) = &group.send_hold_time else {
        return Ok(DEFAULT_SEND_HOLD_TIME_S.max(2 * hold_time));
    };
    let problem = "the send hold time must be longer than the hold time";
    let remedy = format!("use more than {hold_time}, or leave it out");
    require(**seconds > hold_time, seconds, problem, &remedy)?;
    Ok(**seconds)
}

fn check_local_role(group: &file::Group) -> Checked<()> {
    if let Some(role) = &group.local_role {
        let remedy = "remove it, or give the group the role \"ebgp\"";
        let problem = "only eBGP has providers, customers and peers";
        require(group.role == Role::Ebgp, role, problem, remedy)?;
    }
    if let Some(strict) = &group.require_role {
        let fits = !**strict || group.local_role.is_some();
        let problem = "there is no role of ours to compare the peer's with";
        require(fits, strict, problem, "set `local_role` too")?;
    }
    Ok(())
}

/// Without a `peer`, it is the group as its plain peers have it.
fn group(
    name: &str,
    written: &file::Group,
    peer: Option<&file::Peer>,
    parts: &mut Parts,
) -> Checked<Arc<Group>> {
    check_limits(written)?;
    check_local_role(written)?;
    // RFC 8212: eBGP exchanges nothing until a policy says so.
    let unfiltered = match written.role {
        Role::Ebgp => Verdict::Reject,
        Role::Client | Role::NonClient => Verdict::Accept,
    };
    let (locations, vars) = (&parts.locations, peer.map(|it| Vars::new(written, it)));
    let mut policy = |chain: Option<&At<file::Names>>, otherwise| match chain {
        Some(chain) => parts.policies.chain(chain, vars.as_ref()),
        None => Ok(Arc::new(Policy::always(otherwise))),
    };
    let of_default = (written.default_originate.as_ref()).and_then(|it| it.policy.as_ref());
    for chain in written.export.iter().chain(of_default) {
        require(
            !policy(Some(chain), unfiltered)?.validates(),
            chain,
            "only an import policy can match on `rpki`",
            "add a community on import, and match on that here",
        )?;
    }
    let of_default = policy(of_default, Verdict::Accept)?;
    if let Some(accepts) = &written.accept_own {
        let fits = written.role != Role::Ebgp || !**accepts;
        require(
            fits,
            accepts,
            "routes are reflected only to iBGP peers",
            "remove it",
        )?;
    }
    let listed_families = written.families.as_deref().cloned();
    let families = listed_families.map_or(Families::UNICAST, Families::from);
    let group = Arc::new(Group {
        name: name.to_owned(),
        role: written.role,
        hold_time: *written.hold_time.as_deref().unwrap_or(&DEFAULT_HOLD_TIME_S),
        min_hold_time: *written.min_hold_time.as_deref().unwrap_or(&0),
        families,
        passive: written.passive,
        import: policy(written.import.as_ref(), unfiltered)?
            .behind(Filter::of(written, parts.strictness)?),
        export: policy(written.export.as_ref(), unfiltered)?,
        private_as: PrivateAs::of(written, peer)?,
        default_routes: default_route::of(written, &of_default, parts.router)?,
        accept_own: written.accept_own.as_deref() == Some(&true),
        withheld: crate::policy::withheld(written),
        // We forward nothing, so not even eBGP peers get our address (RFC 7947 section 2.2.1).
        next_hop: written.next_hop.unwrap_or(NextHop::Keep),
        max_prefixes: memory::max_prefixes(written)?,
        max_prefixes_in: memory::max_prefixes_in(written, families)?,
        warn_at_prefixes: memory::warn_at_prefixes(written)?,
        hold_down: written.hold_down.unwrap_or(memory::DEFAULT_HOLD_DOWN_S),
        password: written.password.as_deref().cloned(),
        ttl_security: written.ttl_security.as_deref().copied(),
        tcp_mss: written.tcp_mss.as_deref().copied(),
        tcp_sack_prompt: written.tcp_sack_prompt.unwrap_or(false),
        send_hold_time: send_hold_time(written)?,
        extended_messages: written.extended_messages.unwrap_or(true),
        graceful_restart: crate::restart::offer(written, families)?,
        bfd: crate::bfd::bfd(&written.bfd)?,
        max_restart_time: *written.max_restart_time.as_deref().unwrap_or(&u16::MAX),
        local_role: written.local_role.as_deref().copied(),
        accept_flowspec: (written.accept_flowspec).unwrap_or(written.role != Role::Ebgp),
        require_role: written.require_role.as_deref() == Some(&true),
        rt_constrain: crate::RtConstrain::of(written, families)?,
        add_path: location::add_path(&written.add_path, families)?,
        location: match &written.location {
            Some(name) => resolve("igp.location", name, locations)?,
            None => LocationId::OWN,
        },
    });
    parts.groups.push(Arc::clone(&group));
    Ok(group)
}

/// Whether a group's settings come out differently for this peer, though it overrides none.
fn depends_on_peer(group: &file::Group, peer: &file::Peer, policies: &Policies) -> Checked<bool> {
    let of_default = group.default_originate.iter().flat_map(|it| &it.policy);
    let mut chains = group.import.iter().chain(&group.export).chain(of_default);
    Ok(chains.any(|it| policies.have_variables(it))
        || PrivateAs::of(group, Some(peer))? != PrivateAs::of(group, None)?)
}

fn peers(file: &File, overrides: &Overrides, parts: &mut Parts) -> Checked<Longest<Peer>> {
    let (router, mut groups) = (parts.router, BTreeMap::new());
    for (name, written) in &file.group {
        groups.insert(name.as_str(), (written, group(name, written, None, parts)?));
    }
    let mut peers = Longest::default();
    for (number, written) in file.peer.iter().enumerate() {
        let address = &written.address;
        let range = range(address, address)?;
        let ours = router.address_for(range.addr()).ok_or_else(|| {
            let problem = "there is no service address of this peer's family";
            address.mistake(problem, "add one to `addresses` in [router]")
        })?;
        let problem = "this is our own service address";
        require(range != ours.into(), address, problem, "give the peer's")?;
        let (name, (inherited, shared)) =
            (&written.group, resolve("group", &written.group, &groups)?);
        let own = overrides.merged(number, name)?;
        let group = match own.is_some() || depends_on_peer(inherited, written, &parts.policies)? {
            true => group(
                name,
                own.as_ref().unwrap_or(inherited),
                Some(written),
                parts,
            )
            .map_err(|mistake| mistake.for_peer(address))?,
            false => shared,
        };
        if let Some(limit) = &written.max_sessions {
            let remedy = "raise it, or leave it out";
            require(**limit > 0, limit, "this allows no session at all", remedy)?;
        }
        let peer = Peer {
            range,
            max_sessions: *(written.max_sessions.as_deref()).unwrap_or(&DEFAULT_MAX_SESSIONS),
            asn: expected_as(written, group.role, router.asn)?,
            group,
            description: written.description.clone(),
        };
        let new = peers.insert(range, peer);
        require(new, address, "this peer is listed twice", "keep one entry")?;
    }
    Ok(peers)
}

fn expected_as(peer: &file::Peer, role: Role, ours: u32) -> Checked<Option<u32>> {
    let Some(asn) = &peer.asn else {
        return Ok(None);
    };
    match (role == Role::Ebgp, as_number(asn)? == ours) {
        (true, false) => Ok(Some(**asn)),
        (false, true) => Ok(None),
        (true, true) => Err(asn.mistake(
            "an eBGP peer cannot be in our own AS",
            "correct the number, or use a group whose role is \"client\" or \"non-client\"",
        )),
        (false, false) => Err(asn.mistake(
            format!("a {role} must be in our own AS, {ours}"),
            "leave `asn` out, or use a group whose role is \"ebgp\"",
        )),
    }
}
