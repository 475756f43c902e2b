//! How much of a background copy may be on its way: of a slot to its joiner, or of a shard to its next standby.
//!
//! A copy shares its channels and its threads with live routes, and a link's credit is megabytes. So the
//! window is counted up to the stage that stores the routes, and a busy receiver slows the copy.

use std::time::Duration;

/// A few milliseconds of import.
const LEAST_WINDOW_BYTES: usize = 64 << 10;
/// Distance slows no copy below this.
const LEAST_BYTES_PER_S: f64 = 4e6;

pub(crate) fn window_bytes(round_trip: Duration) -> usize {
    LEAST_WINDOW_BYTES + (round_trip.as_secs_f64() * LEAST_BYTES_PER_S) as usize
}
