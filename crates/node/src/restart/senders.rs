//! Which peers of a slot have routes. Every node is told, and so knows whom a restart must wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

pub use rib::roas_and_costs::Producer;
use serde::{Deserialize, Serialize};

/// A peer that owes no End-of-RIB counts as done when its table has not grown for this long.
pub(crate) const QUIET_TIME: Duration = Duration::from_secs(5);

/// A peer stays known for so long after its routes have gone, as an outage ends sessions before the log says so.
pub(crate) const KNOWN_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Senders {
    pub(crate) with_routes: BTreeSet<IpAddr>,
    /// The established sessions.
    pub(crate) connected: BTreeMap<IpAddr, rib::SessionId>,
    /// The number of the latest restart, and while that runs, the peers whose tables are before this in the feed.
    pub(crate) restart: u32,
    pub(crate) done: BTreeMap<IpAddr, Table>,
    /// In a partial restart: the peers with graceful restart that have yet to send End-of-RIB.
    pub(crate) unfinished: BTreeMap<IpAddr, Unfinished>,
    /// Some peer has answered since that restart began.
    pub(crate) is_reached: bool,
    /// A count that grows with the tables of its peers which send only what others ask for (RFC 4684), if it has such.
    pub(crate) on_demand: Option<usize>,
    pub(crate) producers: Vec<Producer>,
}

/// How much of its table a peer has sent, once it has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Table {
    /// The peer is restarting too, and may send the rest only after our End-of-RIB.
    Paused,
    Whole,
}

/// Why a peer's End-of-RIB may be missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unfinished {
    Sending,
    /// It has set Restart State, so it may select no route before our End-of-RIB (RFC 4724 section 4.1).
    Restarting,
}

/// Peers whose sessions ended after they had been silent at the same time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outage {
    pub(crate) peers: BTreeSet<IpAddr>,
    /// Those that had routes, and have yet to send them again.
    pub(crate) sources: BTreeSet<IpAddr>,
    /// Those that are awaited no longer. A peer that is still away keeps their routes, so their next loss counts too.
    pub(crate) former_sources: BTreeSet<IpAddr>,
    /// For how long any of them keeps our routes.
    pub(crate) kept_for: Duration,
    /// The time since the last of those sessions ended.
    pub(crate) age: Duration,
    /// Those that are connected again, and for how long.
    pub(crate) returned: BTreeMap<IpAddr, Duration>,
    /// For how long each source that has shown life has not added to its table.
    pub(crate) idle: BTreeMap<IpAddr, Duration>,
    /// The sources whose tables this node's answer to the running restart covers.
    pub(crate) whole: BTreeSet<IpAddr>,
    /// A node has kept it while out of service, so it may have changed or ended meanwhile.
    pub(crate) is_unconfirmed: bool,
}

/// What a node tells another of the missing sources, when either enters service (I16).
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Missing {
    /// During a restart: the peers whose tables that waits for.
    pub(crate) known: Vec<IpAddr>,
    /// Those that the node knew by itself, unless it had lost its list.
    pub(crate) own_list: Option<BTreeSet<IpAddr>>,
    /// The number of the restart, and for how long it has waited.
    pub(crate) waited: Option<(u32, Duration)>,
    pub(crate) outages: Vec<Outage>,
    /// The node has missed no outage, so its list replaces the unconfirmed ones.
    pub(crate) has_all_outages: bool,
}

impl Outage {
    pub(crate) fn to_portable(&self) -> handover::Outage {
        let Outage {
            peers,
            sources,
            former_sources,
            kept_for,
            age,
            // The other cluster sees these in the sessions that it is given.
            returned: _,
            idle: _,
            whole: _,
            is_unconfirmed: _,
        } = self;
        handover::Outage {
            peers: peers.iter().map(IpAddr::to_string).collect(),
            sources: sources.iter().map(IpAddr::to_string).collect(),
            former_sources: former_sources.iter().map(IpAddr::to_string).collect(),
            kept_ms: kept_for.as_millis() as u64,
            age_ms: age.as_millis() as u64,
        }
    }

    pub(crate) fn from_portable(it: &handover::Outage) -> handover::Result<Outage> {
        let parse = |all: &[String]| {
            handover::Result::from_iter(all.iter().map(|it| handover::parse::<IpAddr>(it)))
        };
        Ok(Outage {
            peers: parse(&it.peers)?,
            sources: parse(&it.sources)?,
            former_sources: parse(&it.former_sources)?,
            kept_for: Duration::from_millis(it.kept_ms),
            age: Duration::from_millis(it.age_ms),
            ..Outage::default()
        })
    }
}
