//! BMP collectors.

use std::net::SocketAddr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A BMP collector. Its counts begin again when another node becomes its speaker.
#[derive(Clone, Serialize, Deserialize, JsonSchema)]
pub(crate) struct Collector {
    pub(crate) address: SocketAddr,
    /// The node that speaks to it.
    pub(crate) speaker: String,
    pub(crate) state: CollectorState,
    /// The peers that it has been told are up.
    pub(crate) peers: u64,
    /// The routes that it has been sent and that still stand, in all its tables together.
    pub(crate) routes: u64,
    /// How long ago it last had all that the tables had, while it is connected.
    pub(crate) lag_s: f64,
    /// What the speaker's record of its routes takes.
    pub(crate) memory_bytes: u64,
    pub(crate) sent_bytes: u64,
    pub(crate) connections: u64,
    pub(crate) last_error: Option<String>,
}

/// How far a collector has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum CollectorState {
    /// Its speaker does not answer, or has yet to begin.
    Unknown,
    /// It has no connection.
    Connecting,
    /// It is being sent the tables for the first time.
    Dumping,
    /// It has had the tables, and is sent their changes.
    Up,
    /// It has read nothing for three seconds.
    Stalled,
}

impl Collector {
    pub(crate) fn new(address: SocketAddr, speaker: &str, state: CollectorState) -> Collector {
        Collector {
            address,
            speaker: speaker.to_owned(),
            state,
            peers: 0,
            routes: 0,
            lag_s: 0.0,
            memory_bytes: 0,
            sent_bytes: 0,
            connections: 0,
            last_error: None,
        }
    }
}
