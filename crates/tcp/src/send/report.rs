//! What a connection tells the budget about its frames.

use super::RttSample;

/// What has become known since the last survey.
#[derive(Debug, Default)]
pub(crate) struct Report {
    pub(crate) arrived_bytes: u64,
    /// What was lost in runs of segments, and in single ones.
    pub(crate) run_bytes: u64,
    pub(crate) noise_bytes: u64,
    /// The peer has acknowledged what was never sent, so there is nothing else to tell.
    pub(crate) has_lied: bool,
    /// The newest.
    pub(crate) sample: Option<RttSample>,
}
