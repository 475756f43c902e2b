//! The search, with steps that end by processor time (I10). The other searches have a clock that stands still.

use std::time::Duration;

use super::{Backlogs, Kind, search};
use crate::Pulled;

fn is_running() -> bool {
    !guard::processor_time().is_zero()
}

/// The pulls that something may take. A pull may have only one attempt, and that only one row.
pub(super) fn stretched(pulls: usize) -> usize {
    pulls * if is_running() { 10 } else { 1 }
}

/// Whether a pull may have ended for lack of time before it looked at its peer.
pub(super) fn had_none(pulled: Pulled) -> bool {
    pulled == Pulled::Spent && is_running()
}

/// A step that ends between two attempts keeps its progress in the cache, of which a real node always has megabytes.
pub(super) fn least_cache_bytes() -> usize {
    usize::from(is_running()) * 40_000
}

/// Whether a marker must come however quick the churn is. Moves go first, and here they can take all of the time.
pub(super) fn can_outrun(kind: Kind) -> bool {
    kind == Kind::Steady || !is_running()
}

/// With such a clock deadlines pass after a few rows, and anywhere.
fn search_in_a_hurry(backlogs: Backlogs) {
    let kind_of = |seed: u64| {
        let tick_us = [100, 500, 1000, 2000][seed as usize / 3 % 4];
        guard::count_readings_as(Duration::from_micros(tick_us));
        [Kind::Steady, Kind::Moving, Kind::Lossy][seed as usize % 3]
    };
    let reached = [
        "attempts that take too long",
        "steps that a limit of rows cuts",
    ];
    search(kind_of, backlogs, &reached);
}

#[test]
fn all_of_that_holds_while_time_runs_out() {
    search_in_a_hurry(Backlogs::Any);
}

#[test]
fn also_for_slow_readers_that_follow_milestones() {
    search_in_a_hurry(Backlogs::Shared);
}

#[test]
fn also_for_routes_that_run_ahead() {
    search_in_a_hurry(Backlogs::Overtaken);
}
