//! What each connection carries for the node's budget.

use std::time::{Duration, Instant};

/// What the budget knows of one connection.
#[derive(Debug, Default)]
pub(crate) struct Share {
    pub(crate) usage: f64,
    /// When that was last faded.
    pub(crate) surveyed_at: Option<Instant>,
    /// The round trip with no queue of ours in the way.
    pub(crate) base_rtt: Option<Duration>,
    /// When it was first refused since its last turn.
    pub(crate) waiting_since: Option<Instant>,
    /// Since when its bytes have waited without the peer being sure to get a whole message, and from which offset.
    pub(crate) unserved: Option<(Instant, u64)>,
    pub(crate) hold_time: Option<Duration>,
    /// The kernel's count before its last turn, and what it then sent.
    pub(crate) last_turn: Option<(u64, u64)>,
    /// That turn has raised the kernel's count.
    pub(crate) is_staying: bool,
    pub(crate) has_lied: bool,
    /// The share of its last few megabytes that was lost in single segments.
    pub(crate) noise: f64,
    /// What it must deliver to make up for the runs of segments that it has lost.
    pub(crate) debt_bytes: u64,
}
