//! The parts of a checked configuration, with names resolved and defaults filled in.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use bgp::Families;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::longest::Longest;
use crate::{Key, KeyChain, Mode, NextHop, Policy, PrivateAs, Role, Secret, fingerprint};

/// The one router that peers see.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Router {
    /// Our AS number.
    pub asn: u32,
    /// The BGP identifier.
    pub router_id: Ipv4Addr,
    /// What we put in CLUSTER_LIST (RFC 4456).
    pub cluster_id: Ipv4Addr,
    /// The service addresses: at least one, and at most one of each family.
    pub addresses: Vec<IpAddr>,
    /// Peers that are kept down for now, each with what it is told, if anything (RFC 9003).
    pub disabled_peers: BTreeMap<IpAddr, String>,
    /// Peers whose routes, and the routes that they are sent, are a last resort (RFC 8326).
    pub drained_peers: BTreeSet<IpAddr>,
}

impl Router {
    /// The service address of the same family as `other`.
    pub fn address_for(&self, other: IpAddr) -> Option<IpAddr> {
        let same = |address: &IpAddr| address.is_ipv4() == other.is_ipv4();
        self.addresses.iter().copied().find(same)
    }
}

/// How packets reach the nodes, and leave them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Steering {
    /// How the router finds a live node.
    pub mode: Mode,
    /// In `routed` mode, a hook moves the route, in place of BGP.
    pub has_hook: bool,
    /// The AS from which nodes announce the service addresses, in `routed` mode.
    pub asn: u32,
    /// The TCP-MD5 key of the nodes' sessions with their routers, in `routed` mode.
    pub password: Option<Secret>,
    /// The gateways whose MACs are pinned.
    pub gateway_macs: BTreeMap<IpAddr, [u8; 6]>,
    /// Peers that sit on the segment itself.
    pub on_link: Vec<IpNet>,
    /// VIPs besides the service addresses.
    pub vips: Vec<IpAddr>,
    /// Whether to nudge peers with ICMP after a takeover.
    pub wake_peers: bool,
}

impl Steering {
    /// Whether the nodes have BGP sessions with their gateways.
    pub fn has_uplinks(&self) -> bool {
        self.mode == Mode::Routed && !self.has_hook
    }
}

/// The most threads that a node can give to routes.
pub const MOST_THREADS: usize = 32;

/// One member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    /// Its name, which is also the name in its certificate.
    pub name: String,
    /// Where other nodes reach it.
    pub address: crate::NodeAddress,
    /// Where they reach it while the network of that address has failed.
    pub second_address: Option<SocketAddr>,
    /// Where its HTTP API listens.
    pub api: SocketAddr,
    /// Its failure zone.
    pub zone: Option<String>,
    /// How many of its threads work on routes, if its cores are not to decide.
    pub threads: Option<usize>,
    /// The Mbit/s that it may send, if its NIC is not to decide.
    pub link_mbit: Option<std::num::NonZeroU32>,
    /// Its interface towards peers: its own, or else that of `[steering]`.
    pub interface: String,
    /// Its next hops towards peers, in order of preference: its own, or else those of `[steering]`.
    pub gateways: Vec<IpAddr>,
}

/// The cost of reaching each next hop.
#[derive(Clone, Debug, Default)]
pub struct Igp {
    pub(crate) default_cost: u32,
    pub(crate) costs: Longest<u32>,
}

impl Igp {
    /// The cost of the longest match. Every next hop counts as reachable.
    pub fn cost(&self, next_hop: IpAddr) -> u32 {
        *(self.costs.get(next_hop.to_canonical())).unwrap_or(&self.default_cost)
    }

    /// Whether any cost is listed.
    pub fn has_costs(&self) -> bool {
        self.costs.values().next().is_some()
    }
}

/// What is configured for one address or range.
#[derive(Clone, Debug)]
pub struct Peer {
    /// The address or range itself.
    pub range: IpNet,
    /// How many of its addresses may be connected at once.
    pub max_sessions: u32,
    /// The AS that an eBGP peer must have; `None` for any but ours, and always for iBGP.
    pub asn: Option<u32>,
    /// The settings of its group. A peer that differs from them has a copy, under the same name.
    pub group: Arc<Group>,
    /// The operator's note.
    pub description: Option<String>,
}

/// Settings that peers share.
#[derive(Clone, Debug)]
pub struct Group {
    /// Its name in the file.
    pub name: String,
    /// What its peers are to us.
    pub role: Role,
    /// The hold time that we offer, in seconds: 0, or at least 3.
    pub hold_time: u16,
    /// The least that a peer may offer, in seconds. Only a floor of 0 lets it do without the timer.
    pub min_hold_time: u16,
    /// The families that we offer.
    pub families: Families,
    /// Whether we only wait for its peers to connect.
    pub passive: bool,
    /// Applied to what its peers send.
    pub import: Arc<Policy>,
    /// Applied to what they are sent.
    pub export: Arc<Policy>,
    /// Ours towards its peers: one for each of the router's.
    pub addresses: Vec<IpAddr>,
    /// Who we are to its peers.
    pub local_as: crate::LocalAs,
    /// Its clients are fully meshed, so they are sent no route of a client with this cluster id (RFC 4456 section 5).
    pub meshed_cluster: Option<std::net::Ipv4Addr>,
    /// What is done about private AS numbers in the paths that they are sent.
    pub private_as: Option<PrivateAs>,
    /// The attributes of the default routes that they are sent in place of the table's.
    pub default_routes: Vec<(bgp::Family, Arc<[u8]>)>,
    /// Each is sent its own VPN routes if those have ACCEPT_OWN (RFC 7611).
    pub accept_own: bool,
    /// The program that its peers run. The other fields already allow for it.
    pub software: crate::Software,
    /// The families that the file lists, and that are not offered because of `software`.
    pub spared_families: Families,
    /// A replaced VPLS label block is withdrawn. Turn it on for peers that take the block for part of
    /// the key. It is off because any other peer would lose the route (bug 524 in the journal).
    pub vpls_block_in_key: bool,
    /// What its peers mean by labels that can be read in two ways.
    pub ambiguous_labels: bgp::AmbiguousLabels,
    /// The type codes of the attributes that its peers are sent only in families that need them.
    pub withheld: Vec<u8>,
    /// The next hop of what they are sent.
    pub next_hop: NextHop,
    /// How many prefixes each may send before its session is closed.
    pub max_prefixes: u32,
    /// The same for single families.
    pub max_prefixes_in: Vec<(bgp::Family, u32)>,
    /// From how many on the operator is warned.
    pub warn_at_prefixes: u32,
    /// For how many seconds a peer that has passed a limit is refused (RFC 4486).
    pub hold_down: u32,
    /// The keys that its peers may sign with, if they must sign.
    pub keys: Option<Arc<KeyChain>>,
    /// How many hops away a peer may be (RFC 5082).
    pub ttl_security: Option<u8>,
    /// The most data in one TCP segment.
    pub tcp_mss: Option<u16>,
    /// Spares a Linux peer its 200 ms retransmission timeout when its ingress node dies. It is off, as a
    /// stack that frees SACKed data would lose its session. Turn it on for Linux peers (journal/waking-peers.md).
    pub tcp_sack_prompt: bool,
    /// For how many seconds a peer may read nothing (RFC 9687).
    pub send_hold_time: u32,
    /// Whether we offer extended messages (RFC 8654).
    pub extended_messages: bool,
    /// What we offer, if the routes of a peer that restarts are kept (RFC 4724).
    pub graceful_restart: Option<bgp::GracefulRestart>,
    /// The longest Restart Time that they are granted, in seconds.
    pub max_restart_time: u16,
    /// How its peers are watched by BFD, if they are.
    pub bfd: Option<crate::Bfd>,
    /// What we are to its peers, which are external (RFC 9234).
    pub local_role: Option<bgp::Relation>,
    /// Its peers' flowspec rules are let in.
    pub accept_flowspec: bool,
    /// Whether they must name a role too.
    pub require_role: bool,
    /// Whether several paths to a prefix may cross its sessions.
    pub add_path: AddPath,
    /// What holds for those of its peers that have the family `rt-constrain`.
    pub rt_constrain: crate::RtConstrain,
    /// The location whose best paths its peers are sent.
    pub location: LocationId,
}

impl Group {
    /// Our address towards one of its peers.
    pub fn address_for(&self, peer: IpAddr) -> Option<IpAddr> {
        (self.addresses.iter().copied()).find(|it| it.is_ipv4() == peer.is_ipv4())
    }

    /// Adds to a session's dialect what no OPEN can say.
    pub fn complete(&self, dialect: &mut bgp::Dialect) {
        dialect.has_block_in_key = self.vpls_block_in_key;
        dialect.ambiguous_labels = self.ambiguous_labels;
    }

    /// The name under which decisions list the paths that it is offered. That is its location, but a
    /// membership's path is chosen among those that its export rules let through.
    pub fn ranking_in(&self, family: bgp::Family) -> LocationId {
        if family != bgp::Family::RtConstrain || !self.rt_constrain.sends_memberships {
            return self.location;
        }
        let rules = (self.role, self.export.fingerprint_of_terms(), self.location);
        LocationId((fingerprint(&rules) as u32).max(1))
    }

    /// The same as its field, in a family. A membership is always reflected, as a client's may stand for a non-client's too.
    pub fn meshed_cluster_in(&self, family: bgp::Family) -> Option<std::net::Ipv4Addr> {
        (self.meshed_cluster).filter(|_| family != bgp::Family::RtConstrain)
    }

    /// The attributes of the default route that we originate for its peers in a family.
    pub fn default_route(&self, family: bgp::Family) -> Option<&Arc<[u8]>> {
        let found = self.default_routes.iter().find(|it| it.0 == family);
        found.map(|it| &it.1)
    }

    /// Whether a session that is within the limits of `other` may be past one of its own.
    pub fn has_a_tighter_limit_than(&self, other: &Group) -> bool {
        let hops = |group: &Group| group.ttl_security.map_or(u32::MAX, u32::from);
        self.allows_fewer_prefixes_than(other)
            || hops(self) < hops(other)
            || self.send_hold_time < other.send_hold_time
            || (other.local_as.in_open.iter()).any(|&it| !self.local_as.answers_to(it))
            || other.keys().any(|it| !self.accepts_key(Some(it)))
    }

    /// The keys that its peers may sign with, the preferred first.
    pub fn keys(&self) -> impl Iterator<Item = &Key> + Clone {
        self.keys.iter().flat_map(|it| it.keys())
    }

    /// Whether a session may sign with `key`, or be unsigned if there is none.
    pub fn accepts_key(&self, key: Option<&Key>) -> bool {
        key.map_or(self.keys.is_none(), |key| self.keys().any(|it| it == key))
    }

    /// Whether one of its limits on prefixes is lower than that of `other`.
    pub fn allows_fewer_prefixes_than(&self, other: &Group) -> bool {
        let is_lower = |&(family, most): &(_, u32)| most < other.max_prefixes_of(family);
        self.max_prefixes < other.max_prefixes || self.max_prefixes_in.iter().any(is_lower)
    }

    /// The limit of one family, apart from that of all together.
    pub fn max_prefixes_of(&self, family: bgp::Family) -> u32 {
        let listed = self.max_prefixes_in.iter().find(|it| it.0 == family);
        listed.map_or(u32::MAX, |it| it.1)
    }

    /// A family whose limit a peer is past if it has so many `prefixes` in each, and that limit.
    #[inline]
    pub fn passed_limit(
        &self,
        prefixes: impl Fn(bgp::Family) -> u64,
    ) -> Option<(bgp::Family, u32)> {
        (self.max_prefixes_in.iter().copied())
            .find(|&(family, most)| prefixes(family) > most.into())
    }

    /// Whether a packet that arrives with this TTL has come from near enough (RFC 5082).
    pub fn accepts_ttl(&self, ttl: u8) -> bool {
        self.ttl_security.is_none_or(|hops| u8::MAX - ttl < hops)
    }
}

/// Names a location. It comes from the name alone, so it means the same in every configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LocationId(pub u32);

impl LocationId {
    /// The reflector's own location, whose costs are those of `[igp]`.
    pub const OWN: LocationId = LocationId(0);

    /// The id of `[igp.location.NAME]`.
    pub fn named(name: &str) -> LocationId {
        LocationId((fingerprint(&name) as u32).max(1))
    }
}

/// What a group offers of RFC 7911. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AddPath {
    /// Its peers may send several paths to a prefix.
    pub receive: bool,
    /// How many of the best paths they are sent, if they can take more than one.
    pub send: Option<u8>,
    /// The families in which it offers that.
    pub families: Families,
    /// Those of them in which we offer to send.
    pub sent_families: Families,
}

impl AddPath {
    /// The families in which we offer to receive several paths, and to send them.
    pub fn offered(self) -> [Families; 2] {
        let both = [
            (self.receive, self.families),
            (self.send.is_some(), self.sent_families),
        ];
        both.map(|(is_on, families)| if is_on { families } else { Families::NONE })
    }
}
