//! What the API sends and takes. The command line reads these same types, and their comments
//! become the OpenAPI description.

mod answers;
mod bmp;
mod counts;
mod history;

use std::net::{IpAddr, Ipv4Addr};

use node::observe::{HoldDownInfo, SessionInfo};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub(crate) use control::authorship::{File, Undone};
pub(crate) use control::events::Event;
pub(crate) use control::history::Revision;
pub(crate) use control::nodes::{Cluster, Node, tolerance};
pub(crate) use control::revisions::{Confirmation, Proposal, Source};

pub(crate) use self::{answers::*, bmp::*, counts::*, history::*};

/// Why a request failed.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Problem {
    pub(crate) error: String,
}

/// Whether to go ahead with something that is otherwise refused.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Force {
    /// Do it even if it may end sessions.
    #[serde(default)]
    pub(crate) force: bool,
}

/// When to answer a change of configuration.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoWait {
    /// Answer once it is in force and saved, and not only when it has reached every prefix.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) no_wait: bool,
}

/// What a peer is told as it is disabled, and when to answer.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Disabling {
    /// Up to 255 bytes, for the peer's log (RFC 9003).
    #[serde(default)]
    pub(crate) message: String,
    /// Answer once it is in force and saved, and not only when it has reached every prefix.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) no_wait: bool,
}

/// How peers are added, replaced or removed.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct PeerChange {
    /// Only say what would change.
    pub(crate) dry_run: bool,
    /// Go ahead although that ends sessions other than those of the addresses that are removed.
    pub(crate) force: bool,
    /// Refuse new settings for a running session with which the table or any peer would lose a greater
    /// share of its prefixes, and more than ten. Default: 10. With 100 they are not tried on the routes.
    pub(crate) allow_loss_percent: Option<u8>,
    /// Answer once it is in force and saved, and not only when it has reached every prefix.
    pub(crate) no_wait: bool,
    /// For the history.
    pub(crate) comment: Option<String>,
}

/// Which nodes heard the order to stop.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Stopped {
    pub(crate) stopped: Vec<String>,
    /// Nodes that did not answer, and may be running.
    pub(crate) silent_nodes: Vec<String>,
    /// Nodes that serve another cluster than the node that was asked, and go on.
    #[serde(default)]
    pub(crate) in_another_cluster: Vec<String>,
    /// Some or all peers could be sent no Cease, as that takes a majority, and a peer that reads.
    pub(crate) without_cease: bool,
}

/// The cluster as one router.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Summary {
    /// The node that answered.
    pub(crate) node: String,
    pub(crate) asn: u32,
    pub(crate) router_id: Ipv4Addr,
    /// Established sessions, on the nodes that answered.
    pub(crate) sessions: u64,
    /// Prefixes that have a best path.
    pub(crate) prefixes: u64,
    /// Paths that passed import, on the nodes that answered.
    pub(crate) paths: u64,
    /// Nodes that did not answer, or whose sessions or prefixes are on the move. Those may not be counted, or twice.
    pub(crate) silent_nodes: Vec<String>,
    /// Seconds until an unconfirmed configuration is rolled back.
    pub(crate) rollback_in_s: Option<u64>,
    /// Peers that are quarantined, or some of whose routes are.
    pub(crate) quarantined_peers: usize,
    /// Saved files that could not be read, on the nodes that answer.
    #[serde(default)]
    pub(crate) kept_files: Vec<KeptFile>,
    pub(crate) cluster: Cluster,
}

/// A file that a node has set aside, where it would otherwise have overwritten it.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct KeptFile {
    pub(crate) node: String,
    /// On that node's machine.
    pub(crate) path: String,
}

/// Which peers to list.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct PeerQuery {
    /// Words that must each be part of the address, AS, group, description, state or owner.
    pub(crate) search: Option<String>,
    /// Their order. The default is by address.
    pub(crate) sort: Option<PeerOrder>,
    /// The most peers to list.
    pub(crate) limit: Option<usize>,
}

/// An order of peers.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, JsonSchema, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum PeerOrder {
    /// By address
    Address,
    /// Those first that have announced and withdrawn most routes in the last minute, and then in all
    Churn,
}

/// Every peer that has a connection or its own entry.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Peers {
    /// How many there are before `limit`.
    pub(crate) total: usize,
    /// Nodes that did not answer, or are still taking sessions over. Those may be missing.
    pub(crate) silent_nodes: Vec<String>,
    pub(crate) peers: Vec<Peer>,
}

/// An address: its configuration, its owner and standbys, and its session.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Peer {
    pub(crate) address: IpAddr,
    /// That of its session, or "idle", "held-down", "disabled", "quarantined", "unconfigured", or
    /// "unknown" if its owner is silent, or is still taking it over.
    pub(crate) state: String,
    pub(crate) group: Option<String>,
    pub(crate) role: Option<config::Role>,
    pub(crate) description: Option<String>,
    pub(crate) owner: String,
    pub(crate) standbys: Vec<String>,
    pub(crate) session: Option<SessionInfo>,
    /// Why its last session ended.
    pub(crate) last_error: Option<String>,
    /// When that was, in milliseconds since 1970.
    pub(crate) last_error_time_ms: Option<u64>,
    /// How often an established session has ended or lost its connection, on whichever nodes.
    pub(crate) flaps: u64,
    /// Why its owner has dropped its SYN in the last five minutes, such as for a wrong password, while it has no session.
    pub(crate) refused_connection: Option<String>,
    /// Set while it is refused for having passed a limit.
    pub(crate) hold_down: Option<HoldDownInfo>,
}

/// A peer that has been cleared.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Cleared {
    #[serde(flatten)]
    pub(crate) peer: Peer,
    /// The sessions that may end for memory, as other paths now win.
    #[serde(default)]
    pub(crate) at_risk: Vec<config::Reset>,
}

/// A peer whose routes have triggered a bug in the reflector.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Quarantined {
    pub(crate) peer: IpAddr,
    /// It gets no session. Otherwise only some of its routes are treated as withdrawn.
    pub(crate) whole_peer: bool,
    /// How many different sets of attributes those routes have.
    pub(crate) attribute_sets: usize,
    /// The prefix that was being processed when the bug first struck.
    pub(crate) prefix: Option<String>,
    /// "parsing", "import", "best path" or "export".
    pub(crate) stage: String,
    pub(crate) cause: String,
}

/// Which routes to list. With no peer, they are those of the Loc-RIB, as iBGP peers get them.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct RouteQuery {
    /// A prefix, or an address for its longest match, after a route distinguisher for a VPN route.
    /// A MAC address finds its EVPN routes. Default: all routes.
    pub(crate) prefix: Option<String>,
    #[serde(rename = "match")]
    pub(crate) matching: Option<Match>,
    /// This peer's Adj-RIB-In: what it has sent, before import policy.
    pub(crate) from: Option<IpAddr>,
    /// This peer's Adj-RIB-Out: what it is sent, after export policy.
    pub(crate) to: Option<IpAddr>,
    /// Every path that import accepts, as it is then; with `from`, those of that peer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) all: bool,
    /// What import refuses, each with the reason; with `to`, what export keeps from that peer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) refused: bool,
    /// Only routes that have all these communities, which are written as in a policy, with commas between them.
    pub(crate) community: Option<String>,
    /// Only those whose AS path matches this expression.
    pub(crate) as_path: Option<String>,
    /// Only those whose next hop is this address, or inside this prefix.
    pub(crate) next_hop: Option<String>,
    /// The same for the peer that they came from.
    pub(crate) peer: Option<String>,
    /// Only those of these families, with commas between them, or `all`. With this or any of the next
    /// three, a plain `prefix` is looked for under every route distinguisher.
    pub(crate) family: Option<String>,
    /// Only those with this route distinguisher, such as `65000:1` or `192.0.2.1:*`.
    pub(crate) rd: Option<String>,
    /// The same for a route target.
    pub(crate) route_target: Option<String>,
    /// Only EVPN, MVPN or BGP-LS routes of this type, such as `mac-ip` or `2`.
    pub(crate) route_type: Option<String>,
    /// Only IPv4 and IPv6 unicast routes in this state of origin validation.
    pub(crate) rpki: Option<config::Validity>,
}

/// How routes are compared with the prefix that was asked for.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Match {
    /// That very prefix
    Exact,
    /// The longest prefix that covers it
    Longest,
    /// It, and every prefix inside it
    Within,
}

/// One path to a prefix.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Route {
    /// As in a group's `families`.
    pub(crate) family: String,
    /// That of a VPN route follows its route distinguisher: `65000:1:10.0.0.0/24`.
    pub(crate) prefix: String,
    /// The MPLS labels in its NLRI.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) labels: Vec<u32>,
    /// In a listing: what else an EVPN or VPLS NLRI has beside its key, such as `esi=...,gateway=...`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) nlri_fields: Option<String>,
    /// The peer that sent it.
    pub(crate) from: IpAddr,
    /// When that peer last changed it, in seconds since 1970, unless that is not known just now.
    #[serde(default)]
    pub(crate) since_s: Option<u32>,
    pub(crate) next_hop: IpAddr,
    pub(crate) as_path: String,
    pub(crate) origin: String,
    pub(crate) local_pref: Option<u32>,
    pub(crate) med: Option<u32>,
    /// All three kinds, spelt as in a policy.
    pub(crate) communities: Vec<String>,
    pub(crate) originator_id: Option<Ipv4Addr>,
    pub(crate) cluster_list: Vec<Ipv4Addr>,
    /// The bug that reading its attributes has met. They are then all left empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) unreadable: Option<String>,
    /// Why it is refused, in a listing of such routes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) reason: Option<String>,
    /// Every further attribute, known or not.
    pub(crate) other_attributes: Vec<OtherAttribute>,
    /// Before import: those that the peer sent, and that are never passed on. Their values are not kept.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) dropped_attributes: Vec<DroppedAttribute>,
}

/// A path attribute that only import filters see.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct DroppedAttribute {
    /// Its type code.
    pub(crate) code: u8,
    /// The length of its value.
    pub(crate) bytes: usize,
}

/// A path attribute as it is on the wire.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct OtherAttribute {
    /// Its type code.
    pub(crate) code: u8,
    /// Its name, if Stratus knows it.
    pub(crate) name: Option<String>,
    pub(crate) flags: u8,
    /// In hexadecimal.
    pub(crate) value: String,
}

/// Where a node takes changes from its own machine.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub(crate) struct SocketPath {
    /// Its Unix socket, unless that could not be made.
    pub(crate) path: Option<std::path::PathBuf>,
    /// Drawn at the start, as another machine's node may have the same path.
    #[serde(default)]
    pub(crate) process: String,
}

/// What to explain.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct ExplainQuery {
    /// A prefix, or an address for its longest match, after a route distinguisher for a VPN route.
    pub(crate) prefix: String,
    /// Weigh the paths with the IGP costs of this peer's location, and say what it is sent. Default: the reflector's own.
    pub(crate) to: Option<IpAddr>,
}

/// Every path to a prefix, the best first.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Explanation {
    pub(crate) prefix: String,
    /// The peer from whose location the paths were weighed, if not from the reflector's own.
    pub(crate) to: Option<IpAddr>,
    /// Whether that peer is sent the prefix.
    pub(crate) verdict: Option<Fate>,
    /// The owner of the prefix's shard.
    pub(crate) decided_by: String,
    pub(crate) paths: Vec<Candidate>,
    /// The ROAs that cover it, if RPKI caches are configured.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) roas: Option<Vec<super::routes::rpki_igp::Roa>>,
    /// For an address, or a prefix with no accepted path: the other announced prefixes that cover it, the longest first.
    pub(crate) other_matches: Vec<String>,
    /// Nodes that did not answer, or are still taking sessions over. Paths that those sessions have
    /// received, and the owner of the shard does not hold, may be missing.
    pub(crate) silent_nodes: Vec<String>,
}

/// A path, and how far it came.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Candidate {
    /// The step at which it lost. The best path has none.
    pub(crate) lost_at: Option<String>,
    /// A path that was refused on import, or is still on its way, has none.
    pub(crate) igp_cost: Option<u32>,
    /// Whether the peer that was asked about is sent this path.
    pub(crate) fate: Option<Fate>,
    /// Its state of origin validation, if RPKI caches are configured.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) rpki: Option<config::Validity>,
    pub(crate) route: Route,
}

/// Which events to list.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct EventQuery {
    /// Keep the answer open, and send events as they happen.
    #[serde(default)]
    pub(crate) follow: bool,
    /// Only those of this peer.
    pub(crate) peer: Option<IpAddr>,
}

/// What a peer is told when its session is ended.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct ShutdownMessage {
    /// Up to 255 bytes, for the peer's log (RFC 9003).
    #[serde(default)]
    pub(crate) message: String,
}

/// A version of the configuration, with passwords hidden.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct ConfigText {
    pub(crate) version: u64,
    pub(crate) text: String,
    /// Of the version in force: the revision that last changed a setting.
    pub(crate) last_edit: Option<String>,
}

/// Which version to show.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct ConfigQuery {
    /// Default: the one in force.
    pub(crate) version: Option<u64>,
}

/// What a change did, or would do.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Outcome {
    /// The version now in force.
    pub(crate) version: u64,
    /// Its revision, for `if_revision`.
    pub(crate) revision: String,
    /// When that was made, as the history has it.
    pub(crate) time_s: Option<u64>,
    /// False after a dry run, and if the configuration was the same already.
    pub(crate) applied: bool,
    /// A rollback is in force although a majority of the nodes could not save it.
    pub(crate) unsaved: bool,
    /// Some prefixes may still follow an earlier version, so take no step that relies on this one yet.
    /// A confirmation, and adding or removing a node, do not look, and leave it false.
    #[serde(default)]
    pub(crate) underway: bool,
    pub(crate) diff: config::Diff,
    /// What it does to routes, if it was tried on them. One that cannot change any route is not.
    #[serde(default)]
    pub(crate) effects: Option<Effects>,
    /// In a dry run: why it could not be tried.
    #[serde(default)]
    pub(crate) not_tried: Option<String>,
    /// In a dry run: the changes since `if_version`, which applying would overwrite.
    pub(crate) overwrites: Vec<Revision>,
    /// In a rollback: the nodes that keep their addresses, as they do not listen on that version's.
    #[serde(default)]
    pub(crate) kept_addresses: Vec<String>,
    /// The peers that stay down until `peer enable`, although the file or version does not list them.
    #[serde(default)]
    pub(crate) kept_disabled: Vec<IpAddr>,
    /// In an edit of peers: the sessions that end although their addresses are not among those removed. That takes `force`.
    #[serde(default)]
    pub(crate) also_ends: Vec<IpAddr>,
    /// In a removal of peers: those that may still connect, each with the wider range that admits it.
    #[serde(default)]
    pub(crate) still_admitted: std::collections::BTreeMap<String, String>,
    /// In a dry run of a `file`: the newest changes by others that it would undo, for which it is refused.
    #[serde(default)]
    pub(crate) undoes: Vec<Undone>,
    /// The last revision that changed a setting, for a file's `has_edit`.
    #[serde(default)]
    pub(crate) last_edit: Option<String>,
}
