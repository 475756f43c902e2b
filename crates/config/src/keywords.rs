//! The keywords that mean the same in the file and in a checked configuration.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// How the router finds a live node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Mode {
    /// The nodes share a segment with the router, and ingress addresses move by ARP and neighbour discovery.
    #[default]
    Link,
    /// Each node announces the service addresses to its gateways over BGP, from any rack or subnet.
    Routed,
}

/// What a peer is to us.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// An iBGP peer to which everything is reflected.
    Client,
    /// An iBGP peer that is not sent what other non-clients sent.
    NonClient,
    /// A peer in another AS.
    Ebgp,
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Role::Client => "client",
            Role::NonClient => "non-client",
            Role::Ebgp => "ebgp",
        })
    }
}

/// The next hop of exported routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
pub enum NextHop {
    /// As it was received.
    #[serde(rename = "keep")]
    Keep,
    /// Our service address of the route's family; kept if there is none.
    #[serde(rename = "self")]
    Own,
}

/// What becomes of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// It passes, with the changes made so far.
    Accept,
    /// It is treated as withdrawn.
    Reject,
}

/// A route's validation state (RFC 6811 section 2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Validity {
    /// A ROA allows its origin AS and its length.
    Valid,
    /// ROAs cover it, and none allows it.
    Invalid,
    /// No ROA covers it.
    NotFound,
}

impl std::fmt::Display for Validity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Validity::Valid => "valid",
            Validity::Invalid => "invalid",
            Validity::NotFound => "not-found",
        })
    }
}

/// A table that a collector can be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Monitored {
    /// Each peer's routes as it sent them.
    PrePolicy,
    /// What import has made of those.
    PostPolicy,
    /// The best paths (RFC 9069).
    LocRib,
}

/// How messages reach a syslog server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Transport {
    /// With octet counting (RFC 6587). Events wait while the server is down.
    #[default]
    Tcp,
    /// One to a datagram (RFC 5426).
    Udp,
}

/// The facility of the messages.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Facility {
    #[default]
    Daemon = 3,
    Local0 = 16,
    Local1,
    Local2,
    Local3,
    Local4,
    Local5,
    Local6,
    Local7,
}
