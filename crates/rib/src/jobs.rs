//! How work is given to other threads. The crate starts none itself, so the simulator can run all jobs in turn.

use std::sync::Arc;

/// Calls each job once, on as many threads as it likes, and returns when all are done.
pub type RunJobs = Arc<dyn Fn(&mut [&mut (dyn FnMut() + Send)]) + Send + Sync>;

/// A [`RunJobs`] that needs no other thread.
pub fn run_in_turn() -> RunJobs {
    Arc::new(|jobs| jobs.iter_mut().for_each(|job| job()))
}
