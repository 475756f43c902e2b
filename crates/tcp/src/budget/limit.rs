//! What the bounds on a node's output have in common.

use std::time::Duration;

/// So many bytes may be outstanding, and so many are.
#[derive(Clone, Copy, Debug)]
pub(super) struct Limit {
    pub(super) bytes: f64,
    pub(super) used_bytes: f64,
}

/// What is left of a sum that fades to 1/e in `fades`, once some time has `passed`.
pub(super) fn left_after(passed: Duration, fades: Duration) -> f64 {
    (-passed.div_duration_f64(fades)).exp()
}
