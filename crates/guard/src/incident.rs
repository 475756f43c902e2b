//! A bug that an input has triggered, and what is given up for it.

use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::Bug;

/// The stages that run under guard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// From a peer's bytes to its Adj-RIB-In, on the owner or a standby.
    Parse,
    /// Loop checks and import policy.
    Import,
    /// The decision process.
    Choose,
    /// Export policy, and the writing of UPDATEs.
    Encode,
}

/// What is given up because of a bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cost {
    /// The routes in hand are treated as withdrawn, as they would be by any node.
    Routes,
    /// The session is reset.
    Session,
    /// The peer's routes whose attributes have this digest are treated as withdrawn, until released.
    QuarantinedRoutes(u64),
    /// The peer has no session until it is released.
    QuarantinedPeer,
}

impl Cost {
    /// The quarantine of the routes with these attributes.
    pub fn quarantine_of(attrs: &[u8]) -> Cost {
        Cost::QuarantinedRoutes(digest(attrs))
    }
}

/// A bug, and the input that triggered it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incident {
    /// The peer that sent the input, or the one that can be sent no route at all.
    pub peer: IpAddr,
    /// The prefix in hand, or the first of the UPDATE, if it has one.
    pub prefix: Option<String>,
    /// Where it happened.
    pub stage: Stage,
    /// What happened.
    pub bug: Bug,
    /// What was done about it.
    pub cost: Cost,
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Stage::Parse => "parsing",
            Stage::Import => "import",
            Stage::Choose => "best path",
            Stage::Encode => "export",
        })
    }
}

impl fmt::Display for Incident {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Incident {
            peer, stage, bug, ..
        } = self;
        match &self.prefix {
            Some(prefix) => write!(f, "{prefix} from {peer} caused {bug} in {stage}; ")?,
            None if *stage == Stage::Encode => {
                write!(f, "any route for {peer} causes {bug} in {stage}; ")?
            }
            None => write!(f, "a message from {peer} caused {bug} in {stage}; ")?,
        }
        f.write_str(match self.cost {
            Cost::Routes => "the route is treated as withdrawn",
            Cost::Session => "the session is reset",
            Cost::QuarantinedRoutes(_) => "the peer's routes with these attributes are quarantined",
            Cost::QuarantinedPeer => "the peer is quarantined",
        })
    }
}

pub(crate) fn digest(attrs: &[u8]) -> u64 {
    // A peer that makes two collide harms only its own routes.
    xxhash_rust::xxh3::xxh3_64(attrs)
}
