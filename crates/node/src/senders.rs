//! Which peers of a slot have routes. Every node is told, and so knows whom a restart must wait for.

use std::collections::BTreeSet;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Senders {
    pub(crate) with_routes: BTreeSet<IpAddr>,
    /// The number of the latest restart, and while that runs, the peers whose whole tables are before this in the feed.
    pub(crate) restart: u32,
    pub(crate) done: BTreeSet<IpAddr>,
    /// Some peer has answered since that restart began.
    pub(crate) is_reached: bool,
}
