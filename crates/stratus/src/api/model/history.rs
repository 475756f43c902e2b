//! The past of routes: their changes of best path, and who has had the most.

use std::net::IpAddr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::Route;

/// Which changes to list.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct HistoryQuery {
    /// A route of any family, an address for all prefixes that cover it, or a MAC address for its EVPN routes.
    pub(crate) prefix: String,
    /// Only those of the last so many seconds.
    pub(crate) last_s: Option<u64>,
    /// Only the last so many, up to 10,000. The default is 100.
    pub(crate) limit: Option<usize>,
}

/// The changes of some routes' best paths, as seen from the reflector's own location.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct History {
    /// In the order of the log.
    pub(crate) changes: Vec<BestChange>,
    /// How many more are kept from before those.
    pub(crate) earlier: u64,
    pub(crate) coverage: Coverage,
}

/// One change of a best path.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct BestChange {
    /// Milliseconds since 1970, by the clock of the node that decided.
    pub(crate) time_ms: u64,
    /// Its place in the cluster's log.
    pub(crate) index: u64,
    pub(crate) prefix: String,
    /// All that has happened to the route's paths since its last decision.
    pub(crate) causes: Vec<ChangeCause>,
    /// The peer of the best path before it, if there was one.
    pub(crate) was_from: Option<IpAddr>,
    /// The new best path. None if the route was withdrawn.
    pub(crate) best: Option<Route>,
    /// How many earlier changes of this route have been merged into it.
    pub(crate) merged: u32,
}

/// Why a route was decided again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum ChangeCause {
    /// A peer has announced a path, or changed one.
    Announcement,
    /// A peer has withdrawn a path, or replaced it with one that import refuses.
    Withdrawal,
    /// A path has gone with its session, as a stale route, or into the quarantine.
    SessionEnd,
    /// The configuration has changed.
    Configuration,
    /// A ROA or an IGP cost has changed.
    RoaOrCost,
    /// Its paths changed while the route passed from one node to another, so it is not known how.
    Takeover,
}

/// What an answer cannot tell.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Coverage {
    /// Nothing is known from before this time. None if the history has yet to see a decision.
    pub(crate) since_ms: Option<u64>,
    pub(crate) begins: Beginning,
    /// The changes that there was no room for, of whatever routes, the oldest first.
    pub(crate) forgotten: Vec<Forgotten>,
}

/// Why a history goes no further back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Beginning {
    /// That was this cluster's first decision. A cluster that has been handed its sessions has no older ones.
    Cluster,
    /// The node joined then, and has not been given what came before.
    Node,
    /// Older changes have made room.
    Budget,
}

/// Changes that have been forgotten.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Forgotten {
    pub(crate) from_ms: u64,
    pub(crate) until_ms: u64,
    pub(crate) changes: u64,
    /// The peers that had the most of them.
    pub(crate) peers: Vec<IpAddr>,
}

/// Which churn to show.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct ChurnQuery {
    /// That of the last so many seconds, up to 30 days. The default is 900.
    pub(crate) last_s: Option<u64>,
    /// So many prefixes and peers, up to 1,000. The default is 10.
    pub(crate) limit: Option<usize>,
}

/// Who has had the most changes of best path. Each `series` has those of one step after another.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Churn {
    /// Where the first step begins, in milliseconds since 1970. The last has not ended.
    pub(crate) from_ms: u64,
    pub(crate) step_ms: u64,
    /// All changes, also the forgotten.
    pub(crate) changes: u64,
    pub(crate) series: Vec<u64>,
    /// By the changes that are kept or merged.
    pub(crate) prefixes: Vec<Churner>,
    /// A withdrawal or a session's end counts against the old path's peer, and all else against the new one's.
    /// Forgotten changes count for the eight worst peers of each minute.
    pub(crate) peers: Vec<Churner>,
    pub(crate) coverage: Coverage,
}

/// A prefix or a peer, and its changes.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Churner {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) prefix: Option<String>,
    /// With a prefix, the peer that its last change counts against.
    pub(crate) peer: IpAddr,
    pub(crate) changes: u64,
    pub(crate) series: Vec<u64>,
}
