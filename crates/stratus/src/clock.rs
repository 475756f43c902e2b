//! The time of day, which the crates without I/O take as an argument.

use std::time::{Duration, SystemTime};

use control::history::Entry;

pub(crate) fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// For a revision of the configuration that is made now.
pub(crate) fn history_entry(comment: String) -> Entry {
    Entry {
        time_s: unix_time().as_secs(),
        comment,
        random: rand::random(),
    }
}
