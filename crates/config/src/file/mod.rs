//! The file as it is written.
//!
//! These types give the format, and their comments become the JSON Schema. A value that a later
//! check may refuse is wrapped in [`At`], which remembers where it stood.

mod features;
pub(crate) mod policy;
mod route;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::{Deref, Range};
use std::sync::LazyLock;

use bgp::Family;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::Deserialize;

use crate::error::Mistake;
use crate::{Mode, NextHop, Role, Secret, Software};
pub(crate) use features::{
    BfdKeys, CollectorKeys, Removal, RpkiKeys, RtConstrainKeys, Sent, SyslogKeys,
};
use policy::{AsSet, CommunitySet, Policy, PrefixSet};
pub use route::RouteKeys;

/// The most paths to one prefix that a peer is sent. `send = "all"` stands for this many.
pub const MOST_PATHS: u8 = 64;

/// A value and its place in the text.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(transparent)]
pub(crate) struct At<T>(toml::Spanned<T>);

impl<T> At<T> {
    pub(crate) fn span(&self) -> Range<usize> {
        self.0.span()
    }

    /// Another value, for whose mistakes this place is to blame.
    pub(crate) fn with<U>(&self, value: U) -> At<U> {
        At(toml::Spanned::new(self.span(), value))
    }

    pub(crate) fn mistake(&self, problem: impl Into<String>, remedy: impl Into<String>) -> Mistake {
        Mistake {
            span: self.span(),
            problem: problem.into(),
            remedy: remedy.into(),
        }
    }
}

impl<T> Deref for At<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.get_ref()
    }
}

impl<T: JsonSchema> JsonSchema for At<T> {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        T::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        generator.subschema_for::<T>()
    }
}

pub(crate) type Texts = Vec<At<String>>;

/// A number, or text in quotes.
#[derive(Deserialize, JsonSchema)]
#[serde(
    untagged,
    expecting = "this is neither a whole number nor text in quotes"
)]
pub(crate) enum Word {
    Number(i64),
    Text(String),
}

impl std::fmt::Display for Word {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Word::Number(number) => number.fmt(f),
            Word::Text(text) => text.fmt(f),
        }
    }
}

/// A name, or a list of names.
#[derive(Deserialize, JsonSchema)]
#[serde(
    untagged,
    expecting = "this is neither a name in quotes nor a list of them"
)]
pub(crate) enum Names {
    One(String),
    Several(Vec<String>),
}

impl At<Names> {
    pub(crate) fn each(&self) -> At<Texts> {
        let names = match &**self {
            Names::One(name) => std::slice::from_ref(name),
            Names::Several(names) => names,
        };
        self.with(names.iter().map(|it| self.with(it.clone())).collect())
    }
}

/// The configuration of a whole Stratus cluster.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(title = "Stratus configuration")]
pub(crate) struct File {
    pub(crate) router: Router,
    #[serde(default)]
    pub(crate) cluster: Cluster,
    #[serde(default)]
    pub(crate) steering: Steering,
    #[serde(default)]
    pub(crate) memory: Memory,
    #[serde(default)]
    pub(crate) bmp: Vec<CollectorKeys>,
    #[serde(default)]
    pub(crate) syslog: Vec<SyslogKeys>,
    #[serde(default)]
    pub(crate) node: Vec<Node>,
    #[serde(default)]
    pub(crate) igp: Igp,
    pub(crate) rpki: Option<RpkiKeys>,
    #[serde(default)]
    pub(crate) group: BTreeMap<String, Group>,
    #[serde(default)]
    pub(crate) peer: Vec<Peer>,
    /// The routes that the reflector originates, by prefix or flowspec rule. `stratus route` edits them.
    #[serde(default)]
    pub(crate) route: BTreeMap<At<String>, RouteKeys>,
    #[serde(default)]
    pub(crate) key_chain: BTreeMap<At<String>, KeyChain>,
    #[serde(default)]
    pub(crate) prefix_set: BTreeMap<At<String>, PrefixSet>,
    #[serde(default)]
    pub(crate) as_set: BTreeMap<At<String>, AsSet>,
    #[serde(default)]
    pub(crate) community_set: BTreeMap<At<String>, CommunitySet>,
    #[serde(default)]
    pub(crate) policy: BTreeMap<String, Policy>,
}

/// The one router that peers see.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Router {
    /// Our AS number.
    pub(crate) asn: At<u32>,
    /// The BGP identifier.
    pub(crate) router_id: At<Ipv4Addr>,
    /// What goes in CLUSTER_LIST. Default: the router id.
    pub(crate) cluster_id: Option<Ipv4Addr>,
    /// The service addresses that peers connect to, at most one of each family.
    pub(crate) addresses: At<Vec<IpAddr>>,
    /// Peers that are kept down. `stratus peer disable` and `enable` edit this list.
    #[serde(default)]
    pub(crate) disabled_peers: Vec<IpAddr>,
    /// Peers whose routes, in both directions, get the community `graceful-shutdown` and a LOCAL_PREF of 0
    /// (RFC 8326). `stratus peer drain` and `undrain` edit this list.
    #[serde(default)]
    pub(crate) drained_peers: BTreeSet<IpAddr>,
    /// What disabled peers are told when their sessions end (RFC 9003), by address.
    #[serde(default)]
    pub(crate) shutdown_messages: BTreeMap<At<String>, String>,
    /// After a restart of the whole cluster, for how many seconds at most peers with graceful restart are
    /// sent no End-of-RIB, while the peers that had routes send those again. Default: 180.
    pub(crate) deferral_time: Option<u16>,
}

/// How the nodes trust and watch each other.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Cluster {
    /// The cluster that a node with this file belongs to. `stratus cluster create` writes it. Default:
    /// that of the node's disk.
    pub(crate) id: Option<At<String>>,
    /// A node with this file may start as a cluster of one. `stratus cluster create` writes it. Delete it
    /// before you add nodes.
    #[serde(default)]
    pub(crate) standalone: bool,
    /// The folder with ca.pem, NAME.pem and NAME.key, relative to this file. Default: "certs".
    pub(crate) certificates: Option<String>,
    /// How often the leader and each other node exchange a heartbeat, in ms: 5 to 100. Default: 20.
    pub(crate) heartbeat_ms: Option<At<u16>>,
    /// The silence after which a node is taken out of service, in ms: at least 4 heartbeats, and at
    /// most 800. Default: 8 heartbeats.
    pub(crate) dead_after_ms: Option<At<u16>>,
}

/// How much memory a node may take.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Memory {
    /// The most that each node takes, in MiB; at least 256. Default: three quarters of the memory
    /// of its machine or control group.
    pub(crate) budget_mib: Option<At<u32>>,
}

/// How packets reach the nodes, and leave them.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Steering {
    #[serde(default)]
    pub(crate) mode: Mode,
    /// The interface towards peers, unless a node names its own.
    pub(crate) interface: Option<String>,
    /// The next hop towards peers, at most one of each family (two in `routed` mode), unless a node names its own.
    pub(crate) gateways: Option<At<Vec<IpAddr>>>,
    /// The MAC of each gateway, by its address. ARP and neighbour discovery cannot change these.
    #[serde(default)]
    pub(crate) gateway_macs: BTreeMap<At<String>, At<String>>,
    /// In `routed` mode: no BGP with the gateways. The program `steering-hook`, beside each node's file, moves the route.
    pub(crate) hook: Option<At<bool>>,
    /// In `routed` mode, the AS from which nodes announce the service addresses. Default: the router's.
    pub(crate) asn: Option<At<u32>>,
    /// In `routed` mode, the TCP-MD5 key of the nodes' sessions with their routers.
    pub(crate) password: Option<At<Secret>>,
    /// A file that holds that key, relative to this one.
    pub(crate) password_file: Option<At<String>>,
    /// Prefixes of peers that sit on the segment itself.
    #[serde(default)]
    pub(crate) on_link: Texts,
    /// Addresses that the router may use as equal-cost next hops for the service addresses.
    #[serde(default)]
    #[serde(rename = "doors")]
    pub(crate) vips: Vec<At<IpAddr>>,
    /// Nudge peers with ICMP after a takeover, so that they resend at once. Default: true.
    pub(crate) wake_peers: Option<bool>,
}

/// One member of the cluster.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Node {
    /// Letters, digits and hyphens.
    pub(crate) name: At<String>,
    /// The IP address or DNS name, and the port, at which other nodes reach it.
    pub(crate) address: At<crate::NodeAddress>,
    /// An IP address and port on another network, which they use while the first has failed. It holds from the node's next start.
    pub(crate) second_address: Option<At<SocketAddr>>,
    /// Where its HTTP API listens. Default: "127.0.0.1:7180".
    pub(crate) api: Option<SocketAddr>,
    /// Its failure zone. The copies of a session are kept in different zones.
    pub(crate) zone: Option<String>,
    /// How many of its threads work on routes, from its next start. Default: one fewer than its cores, from 1 to 11, but 6 on six cores.
    #[schemars(range(min = 1, max = 32))]
    pub(crate) threads: Option<At<usize>>,
    /// The Mbit/s that it may send, to peers and to other nodes together. Default: the speed of its interface, if that states one.
    pub(crate) link_mbit: Option<std::num::NonZeroU32>,
    /// Its interface towards peers, if not that of `steering`.
    pub(crate) interface: Option<String>,
    /// Its next hops towards peers, if not those of `steering`. In `routed` mode, its rack's one or two routers.
    pub(crate) gateways: Option<At<Vec<IpAddr>>>,
}

/// The cost of reaching each next hop.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Igp {
    /// Loopback addresses of routers next to the reflector. Costs are learned from BGP-LS, and counted from
    /// the first of these that is in the IGP.
    pub(crate) routers: Option<At<Vec<IpAddr>>>,
    /// In place of `routers`: the routing table in which an IGP daemon on each node installs its routes. 254 is the main one.
    pub(crate) kernel_table: Option<At<std::num::NonZeroU32>>,
    /// Addresses or prefixes of next hops whose paths lose to all others while the IGP has no route to them. It needs `routers` or `kernel_table`.
    #[serde(default)]
    pub(crate) track: Texts,
    /// The cost of a next hop that is not listed. Default: more than any that is.
    pub(crate) default_cost: Option<u32>,
    /// Costs by address or prefix; the longest match counts.
    #[serde(default)]
    pub(crate) costs: BTreeMap<At<String>, u32>,
    /// The costs from other locations in the network, for optimal route reflection (RFC 9107).
    // Disks of format 1 have this key and the group's as `place`.
    #[serde(default, alias = "place")]
    pub(crate) location: BTreeMap<At<String>, Location>,
}

/// The cost of reaching each next hop from one location. Nothing is inherited from `igp`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Location {
    /// Loopback addresses of routers at this location. Its costs are learned from BGP-LS, and counted from
    /// the first of these that is in the IGP.
    pub(crate) routers: Option<At<Vec<IpAddr>>>,
    /// The cost of a next hop that is not listed. Default: more than any that is.
    pub(crate) default_cost: Option<u32>,
    /// Costs by address or prefix; the longest match counts.
    #[serde(default)]
    pub(crate) costs: BTreeMap<At<String>, u32>,
}

/// Several paths to one prefix (RFC 7911), with peers that offer it too.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct AddPath {
    /// Let peers send several.
    #[serde(default)]
    pub(crate) receive: bool,
    /// How many of the best paths they are sent: 1 to 64, or "all", which also stops at 64.
    #[schemars(with = "Option<serde_json::Value>", extend("anyOf" = [
        {"type": "integer", "minimum": 1, "maximum": MOST_PATHS}, {"const": "all"}
    ]))]
    pub(crate) send: Option<At<toml::Value>>,
    /// The families in which both are offered. Default: all of the group's, but no path ids are sent in flowspec beside other families.
    #[schemars(with = "Option<Vec<String>>", extend("items" = {"enum": Family::ALL}))]
    pub(crate) families: Option<At<Vec<Family>>>,
}

/// What is done about attributes that peers send, by type code, before the import policy runs.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct AttributeFilter {
    /// These are taken out, and the route is kept.
    #[serde(default)]
    pub(crate) discard: Vec<At<u8>>,
    /// A route that has one of these is treated as withdrawn.
    #[serde(default)]
    pub(crate) withdraw: Vec<At<u8>>,
    /// So is a route with any attribute whose value is longer than this.
    pub(crate) max_bytes: Option<u16>,
    /// These may cross eBGP in every family, although they are meant for the inside of one network.
    #[serde(default)]
    pub(crate) allow: Vec<u8>,
}

/// Default routes that are sent whatever the table has and the export policy says.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct DefaultOriginate {
    /// Their next hops, at most one of each IP version. Stratus forwards no traffic, so name a router.
    pub(crate) next_hops: At<Vec<IpAddr>>,
    /// A policy, or a chain of them, that sets their attributes. It must accept them.
    pub(crate) policy: Option<At<Names>>,
}

/// TCP-MD5 or TCP-AO keys that are all accepted, so that peers can change theirs one by one.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct KeyChain {
    /// One to three keys, by ids from 0 to 255.
    #[serde(default)]
    pub(crate) key: BTreeMap<At<String>, Key>,
    /// The id of the key that we try first when we open a connection, and that TCP-AO asks the peer for. Default: the highest.
    pub(crate) preferred: Option<At<u8>>,
}

/// One key of a chain.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Key {
    /// Its secret, of 1 to 80 bytes.
    pub(crate) password: Option<At<Secret>>,
    /// A file that holds that secret, relative to this one. Other users must have no access to it.
    pub(crate) password_file: Option<At<String>>,
    /// This makes it a TCP-AO key (RFC 5925). Default: it is a TCP-MD5 key.
    #[schemars(with = "Option<String>", extend("enum" = ao::Algorithm::ALL))]
    pub(crate) algorithm: Option<ao::Algorithm>,
    /// The KeyID in our segments, which is the peer's RecvID. Default: the key's id.
    pub(crate) send_id: Option<At<u8>>,
    /// The KeyID in the peer's segments, which is its SendID. Default: the key's id.
    pub(crate) receive_id: Option<At<u8>>,
    /// Whether the MAC covers the other TCP options. Default: true.
    pub(crate) include_options: Option<At<bool>>,
}

/// Settings that peers share.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Group {
    pub(crate) role: Role,
    /// In seconds; the lower of ours and the peer's is used. Default: 90.
    pub(crate) hold_time: Option<At<u16>>,
    /// Refuse a peer that asks for a shorter hold time than this, or for none. Default: 0, no floor.
    pub(crate) min_hold_time: Option<At<u16>>,
    /// The address families to offer. Default: "ipv4" and "ipv6".
    #[schemars(with = "Option<Vec<String>>", extend("items" = {"enum": Family::ALL}))]
    pub(crate) families: Option<At<Vec<Family>>>,
    /// The service addresses that they connect to, at most one of each IP version. Default: the router's.
    pub(crate) local_addresses: Option<At<Vec<IpAddr>>>,
    /// The AS in which we peer with them (RFC 7705). Default: the router's.
    pub(crate) local_as: Option<At<u32>>,
    /// eBGP: do not put `local_as` in front of the paths that they send. Default: false.
    pub(crate) no_prepend: Option<At<bool>>,
    /// eBGP: put only `local_as` in front of the paths that they are sent, without the router's AS. Default: false.
    pub(crate) replace_as: Option<At<bool>>,
    /// iBGP: each may be in `local_as` or in the router's AS. Default: false.
    pub(crate) dual_as: Option<At<bool>>,
    /// Only wait for peers to connect. Ranges are always passive.
    #[serde(default)]
    pub(crate) passive: bool,
    /// The policy, or a chain of them, for what peers send. Default: everything from iBGP, nothing from eBGP.
    pub(crate) import: Option<At<Names>>,
    /// The same for what peers are sent. Default: everything to iBGP, nothing to eBGP.
    pub(crate) export: Option<At<Names>>,
    /// What `${NAME}` stands for in those policies.
    #[serde(default)]
    pub(crate) vars: BTreeMap<String, At<Word>>,
    /// Accept an AS path that has our own AS up to so many times, 10 at most. Default: 0.
    pub(crate) allowas_in: Option<At<u8>>,
    /// Send a VPN route back to the client that announced it, if it has the community `accept-own` (RFC 7611).
    pub(crate) accept_own: Option<At<bool>>,
    /// Give a LOCAL_PREF of 0 to the routes that come with the community `graceful-shutdown` (RFC 8326).
    #[serde(default)]
    pub(crate) accept_graceful_shutdown: bool,
    /// The program that these peers run. They are spared the valid routes and capabilities on which it is known to fail.
    /// Default: "conforming".
    pub(crate) software: Option<At<Software>>,
    /// Withdraw a replaced VPLS label block. Only for peers that treat each block as a route of its own.
    /// Default: false, but true for GoBGP's `software`.
    pub(crate) vpls_block_in_key: Option<bool>,
    /// How to read labels that fit both one label and a stack, from a peer without the Multiple Labels capability.
    /// Default: "refuse". BIRD, GoBGP and ExaBGP mean "stack".
    #[serde(default)]
    #[schemars(with = "String", extend("enum" = ["refuse", "single", "stack"]))]
    pub(crate) ambiguous_labels: bgp::AmbiguousLabels,
    /// What goes in CLUSTER_LIST of the routes from these peers. Default: the router's.
    pub(crate) cluster_id: Option<At<Ipv4Addr>>,
    /// Reflect routes between the clients that have this `cluster_id`. Turn it off if those are fully meshed. Default: true.
    pub(crate) client_to_client: Option<At<bool>>,
    /// What becomes of private AS numbers in the paths that eBGP peers are sent. Default: "keep".
    pub(crate) remove_private_as: Option<At<Removal>>,
    /// Send these peers a default route of our own.
    pub(crate) default_originate: Option<DefaultOriginate>,
    #[serde(default)]
    pub(crate) attributes: AttributeFilter,
    /// Refuse a route whose AS path does not begin with the peer's AS. Default: true for eBGP,
    /// unless `local_role` is "route-server-client".
    pub(crate) enforce_first_as: Option<At<bool>>,
    /// Take flowspec rules from these peers. Rules are not validated against unicast routes, so such a
    /// peer can filter any traffic that its import policy lets through. Default: true, but false for eBGP.
    pub(crate) accept_flowspec: Option<bool>,
    /// Default: "keep", also for eBGP, as Stratus forwards no traffic.
    pub(crate) next_hop: Option<NextHop>,
    /// A peer that sends more prefixes than this loses its session. Default: 8,000,000.
    pub(crate) max_prefixes: Option<At<u32>>,
    /// The same for single families, by their names, as in `{ evpn = 50_000 }`. Default: 50,000 for "rt-constrain".
    #[serde(default)]
    #[schemars(with = "BTreeMap<String, u32>")]
    pub(crate) max_prefixes_in: BTreeMap<Family, At<u32>>,
    /// The percentage of `max_prefixes` at which a warning is logged and shown. Default: 80.
    pub(crate) max_prefixes_warning: Option<At<u8>>,
    /// For how many seconds a peer is refused after it has lost its session for passing a limit
    /// (RFC 4486). Default: 300.
    pub(crate) hold_down: Option<u32>,
    /// The TCP-MD5 key (RFC 2385), of 1 to 80 bytes.
    pub(crate) password: Option<At<Secret>>,
    /// A file that holds that key, relative to this one. Other users must have no access to it.
    pub(crate) password_file: Option<At<String>>,
    /// The entry of `key_chain` whose keys they may sign with, in place of a `password`.
    pub(crate) key_chain: Option<At<String>>,
    /// How many hops away a peer may be (RFC 5082).
    pub(crate) ttl_security: Option<At<u8>>,
    /// The most data in one TCP segment, in both directions. Default: what the interface carries.
    pub(crate) tcp_mss: Option<At<u16>>,
    /// After a failover, SACK the lost bytes and renege, so that a Linux peer resends them at once.
    // That saves a timeout of 200 ms. It is off as other stacks are untested: see journal/waking-peers.md.
    pub(crate) tcp_sack_prompt: Option<bool>,
    /// A peer that reads nothing for so many seconds loses its session (RFC 9687). Default: 480,
    /// or twice the hold time if that is more.
    pub(crate) send_hold_time: Option<At<u32>>,
    /// Offer messages of up to 65,535 bytes (RFC 8654) on new connections. Default: true.
    pub(crate) extended_messages: Option<bool>,
    /// Keep the routes of a peer that restarts, and ask peers to keep ours if the whole cluster is lost
    /// (RFC 4724, RFC 8538).
    #[serde(default)]
    pub(crate) graceful_restart: bool,
    /// Keep them for at most so many seconds, if the peer asks for longer. It applies to new
    /// connections. Default: what the peer asks for.
    pub(crate) max_restart_time: Option<At<u16>>,
    /// For how many seconds peers are to keep our routes as they are. Default: 60.
    pub(crate) restart_time: Option<At<u16>>,
    /// For how many seconds more either side may keep the other's routes as a last resort (RFC 9494). Default: 0.
    pub(crate) long_lived_stale_time: Option<At<u32>>,
    /// The same for single families, by their names, as in `{ vpnv4 = 86_400 }`.
    #[serde(default)]
    #[schemars(with = "BTreeMap<String, u32>")]
    pub(crate) long_lived_stale_time_in: BTreeMap<Family, At<u32>>,
    #[serde(default)]
    pub(crate) bfd: BfdKeys,
    /// What we are to these eBGP peers. It stops route leaks (RFC 9234).
    #[schemars(with = "Option<String>", extend("enum" = [
        "provider", "customer", "peer", "route-server", "route-server-client",
    ]))]
    pub(crate) local_role: Option<At<bgp::Relation>>,
    /// Refuse a peer that names no role of its own. Default: false.
    pub(crate) require_role: Option<At<bool>>,
    #[serde(default)]
    pub(crate) add_path: AddPath,
    #[serde(default)]
    pub(crate) rt_constrain: RtConstrainKeys,
    /// The entry of `igp.location` whose best paths its peers are sent. Default: those by `igp` itself.
    #[serde(alias = "place")]
    pub(crate) location: Option<At<String>>,
}

/// A peer, or a range from which any address may connect. It may also set any key of its group.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(transform = add_group_keys)]
pub(crate) struct Peer {
    /// An address or a prefix; the longest match counts.
    pub(crate) address: At<String>,
    /// The name of its group.
    pub(crate) group: At<String>,
    /// The AS that an eBGP peer must have. Default: any but ours.
    pub(crate) asn: Option<At<u32>>,
    /// How many addresses of a range may be connected at once. Default: 100,000.
    pub(crate) max_sessions: Option<At<u32>>,
    /// A note for people, of up to 1,000 bytes.
    pub(crate) description: Option<String>,
}

/// The keys of a group, which a peer may override.
pub(crate) static GROUP_KEYS: LazyLock<BTreeSet<String>> = LazyLock::new(|| {
    let schema = schemars::schema_for!(Group);
    let keys = schema.get("properties").and_then(|it| it.as_object());
    keys.into_iter().flat_map(|it| it.keys().cloned()).collect()
});

/// Tells editors that a peer takes these keys.
fn add_group_keys(peer: &mut Schema) {
    if let Some(keys) = peer.get_mut("properties").and_then(|it| it.as_object_mut()) {
        let of_group =
            |key| serde_json::json!({ "$ref": format!("#/$defs/Group/properties/{key}") });
        keys.extend(GROUP_KEYS.iter().map(|key| (key.clone(), of_group(key))));
    }
}
