//! The steps of the decision process, by which an operator is told why a path lost.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The step at which a path lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Its next hop is tracked, and the IGP has no route to it.
    Unreachable,
    /// It has LLGR_STALE, and another does not.
    LongLivedStale,
    /// It came with the `local_as` of an iBGP group, and another did not.
    InternalAs,
    /// Another EVPN path is a default gateway's, is static, or has a higher sequence number.
    MacMobility,
    /// Another has a higher LOCAL_PREF.
    LocalPref,
    /// Another VPN path has ACCEPT_OWN, and came from a group with `accept_own`.
    AcceptOwn,
    /// Another has a lower AIGP with the cost to its next hop, or this one has none.
    Aigp,
    /// Another has a shorter AS path.
    AsPathLength,
    /// Another has a lower origin.
    Origin,
    /// Another from the same neighbouring AS has a lower MED.
    Med,
    /// It came over iBGP, and another over eBGP.
    External,
    /// Another's next hop is nearer.
    IgpCost,
    /// Another has a lower ORIGINATOR_ID or router id.
    RouterId,
    /// Another has a shorter CLUSTER_LIST.
    ClusterList,
    /// Another came from a lower address.
    PeerAddress,
    /// The same peer sent another with a lower path id.
    PathId,
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Step::Unreachable => "no route to its next hop",
            Step::LongLivedStale => "long-lived stale",
            Step::InternalAs => "a loop for iBGP peers in `local_as`",
            Step::MacMobility => "lower MAC mobility",
            Step::LocalPref => "lower LOCAL_PREF",
            Step::AcceptOwn => "no ACCEPT_OWN",
            Step::Aigp => "higher AIGP",
            Step::AsPathLength => "longer AS path",
            Step::Origin => "higher origin",
            Step::Med => "higher MED from the same AS",
            Step::External => "iBGP against eBGP",
            Step::IgpCost => "higher IGP cost",
            Step::RouterId => "higher router id",
            Step::ClusterList => "longer CLUSTER_LIST",
            Step::PeerAddress => "higher peer address",
            Step::PathId => "higher path id",
        })
    }
}
