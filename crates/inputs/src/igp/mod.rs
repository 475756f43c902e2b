//! IGP costs from BGP-LS routes (RFC 9552), or from the nodes' `kernel` tables.
//!
//! A [`Learner`] has a `watch` on the routes, and asks for a [`Snapshot`] of them, in which `topology` finds
//! shortest paths. `losses` tells what has left the IGP from what has only left the feed.

mod kernel;
mod learner;
mod link_state;
mod losses;
#[cfg(test)]
mod search;
mod snapshot;
mod topology;
mod watch;

use std::sync::Arc;
use std::time::{Duration, Instant};

use config::Config;
use rib::PolicyVersion;
use rib::roas_and_costs::Producer;

pub use self::kernel::{BETWEEN_READS, KernelAnswers, KernelLearner, KernelMetric, KernelRoutes};
pub use self::learner::{Action, Learner, Update, fill_gaps};
pub use self::snapshot::{Snapshot, Unread};
pub use self::watch::{LONGEST_DELAY, POLL};

/// How many bytes the topology and the costs may each take of a node's memory budget.
pub fn most_bytes(budget_bytes: usize) -> usize {
    budget_bytes / 64
}

/// A moment on both clocks.
#[derive(Clone, Copy)]
pub struct Now {
    /// For this writer's own timers.
    pub steady: Instant,
    /// Since 1970, for the deadlines that the next writer inherits.
    pub unix: Duration,
}

/// The cluster, as the writer sees it.
pub struct Cluster {
    /// The configuration in force.
    pub config: Arc<Config>,
    /// Its version.
    pub version: PolicyVersion,
    /// Every shard decides by that version.
    pub has_reached_config: bool,
    /// It rises with each change of a BGP-LS route.
    pub link_state_changes: usize,
    /// The established sessions that have BGP-LS routes.
    pub producers: Vec<Producer>,
}
