//! Events: what has happened lately to nodes and to sessions.
//!
//! A session's owner writes its events. The leader derives the cluster's from changes in the [`Facts`].
//! Nodes replicate both through their [`EventLog`]s.

mod facts;
mod log;
pub mod syslog;

use std::net::IpAddr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use facts::Facts;
pub use log::{Batch, EventLog, Position, Progress, Report, Stamp, Transfer, Versions};
pub use node::observe::Severity;

/// Something that happened.
#[allow(missing_docs)]
#[derive(Clone, Default, Serialize, Deserialize, JsonSchema)]
pub struct Event {
    /// Milliseconds since 1970, by the clock of `node`.
    pub time_ms: u64,
    /// The node that saw it.
    pub node: String,
    pub peer: Option<IpAddr>,
    pub text: String,
    #[serde(default)]
    pub severity: Severity,
}
