//! What each connection carries for the node's common congestion window.

use std::time::{Duration, Instant};

/// What the budget knows of one connection.
#[derive(Debug, Default)]
pub(crate) struct Share {
    pub(crate) weight: f64,
    pub(crate) usage: f64,
    pub(crate) in_flight: f64,
    /// When those were last faded.
    pub(crate) surveyed_at: Option<(Instant, Age)>,
    /// The round trip with no queue in the way, and how often the budget had doubted all paths by then.
    pub(crate) shortest: Option<(Duration, u64)>,
    pub(crate) waiting_since: Option<Instant>,
    /// Its own path loses frames. That is believed until it has delivered up to this offset.
    pub(crate) lossy_until: u64,
    pub(crate) witness: Witness,
    pub(crate) has_lied: bool,
    /// What the card held before its last turn, and what it then sent.
    pub(crate) last_turn: Option<(u64, u64)>,
    /// The shares of its last few megabytes that were lost in single segments, and in runs.
    pub(crate) noise: f64,
    pub(crate) runs: f64,
}

/// A connection, as far as it can show that our link loses nothing.
#[derive(Debug, Default)]
pub(crate) struct Witness {
    /// It has lost a run of segments, and shows nothing until then.
    pub(crate) doubted_until: Option<Instant>,
    /// What it has delivered in the round that began then.
    pub(crate) delivered: (Option<Instant>, u64),
}

/// Time, counted in fades.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Age(pub(crate) f64);

impl Age {
    pub(crate) fn left_since(self, before: Age) -> f64 {
        (before.0 - self.0).exp()
    }
}
