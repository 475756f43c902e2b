//! When each peer was done with a phase, and which node served it. `scripts/bench/time_spent.py` reads this.

use std::collections::HashMap;
use std::net::IpAddr;

use anyhow::Result;
use rig::Rig;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize)]
pub(crate) struct ByPeer {
    /// The phase's start, on `CLOCK_MONOTONIC`.
    start_us: u64,
    /// From the start until all input was acknowledged.
    input_taken_s: Option<f64>,
    /// At the phase's end, like the peers' owners.
    leader: Option<String>,
    peers: Vec<Served>,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct PeerEnd {
    pub(crate) last_update_s: f64,
    /// Of the UPDATEs that it received.
    pub(crate) bytes: u64,
    /// How many routes it announced or withdrew.
    pub(crate) routes_sent: usize,
}

#[derive(Debug, Serialize)]
struct Served {
    owner: Option<String>,
    #[serde(flatten)]
    end: PeerEnd,
}

#[derive(Deserialize)]
struct Cluster {
    leader: Option<String>,
}

#[derive(Deserialize)]
struct Peers {
    peers: Vec<Placement>,
}

#[derive(Deserialize)]
struct Placement {
    address: IpAddr,
    owner: Option<String>,
}

/// Asks the cluster which node owns each peer's session.
pub(crate) fn owners(rig: &Rig) -> Result<HashMap<IpAddr, String>> {
    let Peers { peers } = serde_json::from_str(&rig.request("GET", "/v1/peers")?)?;
    let owned = peers
        .into_iter()
        .filter_map(|it| Some((it.address, it.owner?)));
    Ok(owned.collect())
}

impl ByPeer {
    pub(crate) fn new(
        rig: &Rig,
        start_us: u64,
        input_taken_s: Option<f64>,
        ends: impl Iterator<Item = (IpAddr, PeerEnd)>,
    ) -> Result<Self> {
        let Cluster { leader } = serde_json::from_str(&rig.request("GET", "/v1/cluster")?)?;
        let mut owners = owners(rig)?;
        let served = |(address, end)| Served {
            owner: owners.remove(&address),
            end,
        };
        Ok(Self {
            start_us,
            input_taken_s,
            leader,
            peers: ends.map(served).collect(),
        })
    }
}
