//! What a connection tells the budget about its frames.

use std::time::Instant;

use super::RttSample;

/// What has become known since the last survey.
#[derive(Debug, Default)]
pub(crate) struct Report {
    pub(crate) arrived: u32,
    pub(crate) arrived_bytes: u64,
    /// Frames that lost a run of segments.
    pub(crate) lost: u32,
    /// What they lost, and what was lost in single segments.
    pub(crate) run_bytes: u64,
    pub(crate) noise_bytes: u64,
    /// When the last of the lost ones was sent.
    pub(crate) last_lost: Option<Instant>,
    /// The newest.
    pub(crate) sample: Option<RttSample>,
}

impl Report {
    pub(crate) fn is_empty(&self) -> bool {
        self.arrived == 0 && self.lost == 0 && self.sample.is_none()
    }

    pub(super) fn on_arrived(&mut self, frames: u32, bytes: u64, sample: Option<RttSample>) {
        self.arrived_bytes += bytes;
        self.arrived = self.arrived.saturating_add(frames);
        self.sample = sample.or(self.sample);
    }

    pub(super) fn on_lost(&mut self, bytes: u64, sent_at: Instant) {
        self.run_bytes += bytes;
        self.lost = self.lost.saturating_add(1);
        self.last_lost = Some(sent_at);
    }
}
