//! Why a peer lacks a route, and what a change would do to routes.

use std::net::IpAddr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Whose route to ask about.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct WhyQuery {
    /// A prefix, or an address for the longest match that any peer announces, accepted or not.
    pub(crate) prefix: String,
    /// The peer that should have it.
    pub(crate) to: IpAddr,
}

/// Whether a peer is sent a prefix or a path, and why.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub(crate) struct Fate {
    pub(crate) cause: Cause,
    /// The same in words, with the policy and the term.
    pub(crate) reason: String,
}

/// How far a route has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Cause {
    /// It is in the peer's Adj-RIB-Out, and the peer is less than a second behind.
    Sent,
    /// It is on its way, or the peer is behind and may not have it yet.
    NotYetSent,
    /// No peer announces it now.
    NeverReceived,
    /// By a policy or a filter, as a loop or a leak, or as it is quarantined.
    RefusedOnImport,
    /// Another path is better.
    Lost,
    /// The peer has announced this path itself.
    OwnRoute,
    /// Both the peer and the path's source are non-clients.
    NonClient,
    /// The peer has RT-constrain, and has asked for none of its route targets.
    NotAskedFor,
    /// It has NO_ADVERTISE, NO_EXPORT or NO_EXPORT_SUBCONFED.
    Community,
    /// By a policy, `client_to_client` or `software`, or as a leak.
    RefusedOnExport,
    /// The session does not carry its family.
    Family,
    /// The session cannot carry its next hop.
    NextHop,
    /// No UPDATE of the session can hold it, or its stack of labels.
    TooLong,
    /// The peer has no established session.
    NoSession,
    /// It cannot be told just now.
    Unknown,
}

/// What a change does to routes, found by trying it on all that peers have sent.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Effects {
    /// The share of the table that a dry run had time for. The numbers are those of that share.
    pub(crate) tried_percent: usize,
    /// On the best paths from the reflector's own location.
    pub(crate) table: Effect,
    /// On each peer that has a session, keeps its place in the configuration, and is affected.
    pub(crate) peers: Vec<PeerEffect>,
    pub(crate) examples: Vec<Example>,
    /// Why applying it takes `allow_loss_percent`, if it does.
    pub(crate) too_much_loss: Option<String>,
}

/// Numbers of prefixes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema)]
pub(crate) struct Effect {
    /// Those that it has now.
    pub(crate) before: u64,
    pub(crate) gained: u64,
    pub(crate) lost: u64,
    /// Those of the lost for which the peer's own path becomes the best. They do not count as a loss.
    pub(crate) lost_to_own: u64,
    /// Those that get other attributes, or other paths.
    pub(crate) changed: u64,
}

/// What a change does to the routes that one peer is sent.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct PeerEffect {
    pub(crate) address: IpAddr,
    pub(crate) group: String,
    #[serde(flatten)]
    pub(crate) effect: Effect,
}

/// One prefix that a change affects.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Example {
    /// "lost", "changed" or "gained".
    pub(crate) kind: String,
    pub(crate) prefix: String,
    /// A peer for which that is so, unless it is so in the table.
    pub(crate) peer: Option<IpAddr>,
    /// Why it is lost, how it changes, or where it comes from.
    pub(crate) detail: String,
}
