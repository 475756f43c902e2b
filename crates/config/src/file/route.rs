//! An entry of `[route]`. The API takes and gives the same keys.

use std::net::IpAddr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A route that the reflector originates.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RouteKeys {
    /// A unicast route needs one, of its own IP version. For a blackhole, name an address that routers discard.
    pub next_hop: Option<IpAddr>,
    /// Of any kind, as in a policy: "blackhole", "65000:666", "65000:1:2" or "rt:65000:2".
    #[serde(default)]
    pub communities: Vec<String>,
    /// Default: 100.
    pub local_pref: Option<u32>,
    /// For a flowspec rule, the bytes a second that may pass. 0 discards all.
    pub rate_limit: Option<u32>,
    /// When it is removed, in UTC, as in "2030-01-01T12:00:00Z". Default: never.
    pub expires: Option<String>,
}
