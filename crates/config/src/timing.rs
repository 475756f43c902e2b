//! The two settings from which the timing of failure detection derives.

use std::ops::RangeInclusive;

use crate::check::{Checked, require};
use crate::file;

const HEARTBEAT_MS: RangeInclusive<u16> = 5..=100;
/// With fewer, one late heartbeat would look like a death.
const FEWEST_HEARTBEATS: u16 = 4;
/// A new leader must be elected before the leases of the last one end.
const MOST_DEAD_AFTER_MS: u16 = 800;

/// How quickly failures are detected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// How often the leader and each other node exchange a heartbeat.
    pub heartbeat_ms: u16,
    /// The silence after which a node is taken out of service.
    pub dead_after_ms: u16,
}

pub(crate) fn timing(written: &file::Cluster) -> Checked<Timing> {
    let heartbeat_ms = written.heartbeat_ms.as_deref().copied().unwrap_or(20);
    if let Some(at) = &written.heartbeat_ms {
        let remedy = format!("use {} to {}", HEARTBEAT_MS.start(), HEARTBEAT_MS.end());
        require(
            HEARTBEAT_MS.contains(at),
            at,
            "this is out of range",
            &remedy,
        )?;
    }
    let least = heartbeat_ms * FEWEST_HEARTBEATS;
    let Some(at) = &written.dead_after_ms else {
        let dead_after_ms = 2 * least;
        return Ok(Timing {
            heartbeat_ms,
            dead_after_ms,
        });
    };
    let remedy = format!("use {least} to {MOST_DEAD_AFTER_MS}, or leave it out");
    require(
        **at >= least,
        at,
        "one late heartbeat would look like a death",
        &remedy,
    )?;
    let problem = "the leases would end before a dead leader is replaced";
    require(**at <= MOST_DEAD_AFTER_MS, at, problem, &remedy)?;
    Ok(Timing {
        heartbeat_ms,
        dead_after_ms: **at,
    })
}
