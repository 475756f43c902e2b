//! A deterministic simulator for whole clusters.
//!
//! It runs the real [`cluster::Member`] and [`node::Worker`] of every node on virtual time, with
//! simulated links, disks, clocks, a router and peers. A seed decides everything: the `plan` of the
//! cluster, the peers' `workload`, and the faults in the `script`. The `world` carries all traffic
//! past the checkers in `check`, so a run either keeps every promise or stops at the first that
//! breaks, and does the same again when given the same seed.

mod backbone;
mod check;
mod features;
mod ledger;
mod machine;
mod memberships;
mod network;
mod peer;
mod plan;
mod postmortem;
mod reflector;
mod script;
mod sieve;
mod time;
mod trace;
mod vpn;
mod workload;
mod world;

use std::{
    fmt, panic,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::Duration,
};

pub use check::Violation;
pub use features::{Feature, LONG_SEEDS};
pub use trace::print_trace;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The seed.
    pub seed: u64,
    /// The virtual time at the end.
    pub duration: Duration,
    /// How many things happened.
    pub events: u64,
    /// The first broken promise.
    pub violation: Option<Violation>,
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Run {
            seed,
            duration,
            events,
            ..
        } = self;
        match &self.violation {
            None => write!(f, "seed {seed} passed: {events} events in {duration:.3?}"),
            Some(violation) => write!(
                f,
                "seed {seed} at {duration:.6?} broke {violation}\n  \
                 replay: cargo run --release -p stratus-sim -- --seed {seed}"
            ),
        }
    }
}

/// Runs one seed.
pub fn run(seed: u64) -> Run {
    let mut script = script::Script::new(seed);
    let played = panic::catch_unwind(panic::AssertUnwindSafe(|| script.play()));
    let verdict = played.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or_else(|| panic.downcast_ref::<&str>().copied());
        Err(Violation::new(
            "no panic",
            text.unwrap_or_default().to_owned(),
        ))
    });
    if verdict.is_err() {
        postmortem::describe(&script.world);
    }
    Run {
        seed,
        duration: script.world.now,
        events: script.world.events,
        violation: verdict.err(),
    }
}

/// Runs seeds on `threads` threads, shows each run to `report` as it ends, and returns them all.
pub fn run_all(seeds: &[u64], threads: usize, report: impl Fn(&Run) + Sync) -> Vec<Run> {
    let (next, runs) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(&seed) = seeds.get(next.fetch_add(1, Ordering::Relaxed)) {
                    let run = run(seed);
                    report(&run);
                    runs.lock().expect("pushing does not panic").push(run);
                }
            });
        }
    });
    runs.into_inner().expect("pushing does not panic")
}

/// One thread for each processor.
pub fn processors() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}
