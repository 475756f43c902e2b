//! The time of day, which the crates without I/O take as an argument, and how often to poll.

use std::time::{Duration, SystemTime};

use control::history::Entry;

/// How often the API and the command line look again at whatever they wait for, or watch.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(200);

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
