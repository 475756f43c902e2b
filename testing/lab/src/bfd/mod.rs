//! BFD with peers: with real `routers` while nodes fail, and with `played` ones for the time that a dead `next_hop` stays in use.

pub(crate) mod next_hop;
mod played;
pub(crate) mod routers;

use std::net::IpAddr;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rig::Rig;
use serde::Deserialize;
use serde_json::Value;

use crate::wait::TIME_LIMIT;

/// A fault that no peer may notice.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Trouble {
    fault: String,
    lasts_s: f64,
    /// `#` stands for the node that was hit.
    undo: String,
}

impl Trouble {
    fn play(&self, rig: &Rig) -> Result<()> {
        let hit = rig.inject(&self.fault.parse()?)?.nodes;
        sleep(Duration::from_secs_f64(self.lasts_s));
        let hit = Vec::from_iter(hit.iter().map(usize::to_string)).join(" ");
        rig.inject(&self.undo.replace('#', &hit).parse()?)?;
        rig.wait_settled(TIME_LIMIT)
    }
}

/// What `show peer` has.
fn shown(rig: &Rig, peer: IpAddr) -> Result<Value> {
    Ok(serde_json::from_str(
        &rig.request("GET", &format!("/v1/peers/{peer}"))?,
    )?)
}
