//! Which peers of a slot have routes. Every node is told, and so knows whom a restart must wait for.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A peer that owes no End-of-RIB counts as done when its table has not grown for this long.
pub(crate) const QUIET_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Senders {
    pub(crate) with_routes: BTreeSet<IpAddr>,
    /// The number of the latest restart, and while that runs, the peers whose whole tables are before this in the feed.
    pub(crate) restart: u32,
    pub(crate) done: BTreeSet<IpAddr>,
    /// Some peer has answered since that restart began.
    pub(crate) is_reached: bool,
    /// A count that grows with the tables of its peers which send only what others ask for (RFC 4684), if it has such.
    pub(crate) on_demand: Option<usize>,
    pub(crate) producers: Vec<Producer>,
}

/// A session that has sent BGP-LS routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Producer {
    /// Its peer.
    pub address: IpAddr,
    /// The session.
    pub session: rib::SessionId,
    /// It has sent End-of-RIB for them.
    pub is_whole: bool,
}
