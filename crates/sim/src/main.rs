//! The simulator's command line.

use std::{collections::BTreeMap, process::ExitCode, time::Instant};

use clap::Parser;
use stratus_sim::{Run, print_trace, processors, run, run_all};
use tracing_subscriber::filter::Targets;

/// Runs whole Stratus clusters through faults on virtual time, and checks every promise.
#[derive(Parser)]
struct Options {
    /// Replay one seed, and print its trace.
    #[arg(long, conflicts_with_all = ["first", "count", "threads"])]
    seed: Option<u64>,
    /// How much the trace shows: `info` for faults and sessions, `debug` for routes, `trace` for
    /// packets, or a list such as `info,stratus_node=debug`.
    #[arg(long, default_value = "info")]
    log: Targets,
    /// The first seed to run. From 500000000 up, peers have places and several paths.
    /// From 600000000 up, they sign and restart gracefully instead.
    /// From 700000000 up, they also use IPv6 and are dismissed.
    /// From 800000000 up, many clients have filters.
    /// From 900000000 up, import rules, places and numbers of paths change.
    /// From 1000000000 up, the steering is `routed`.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    count: usize,
    /// How many to run at once.
    #[arg(long, default_value_t = processors())]
    threads: usize,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let runs = match options.seed {
        Some(seed) => {
            print_trace(options.log);
            let run = run(seed);
            println!("{run}");
            vec![run]
        }
        None => search(&options),
    };
    ExitCode::from(u8::from(runs.iter().any(|run| run.violation.is_some())))
}

fn search(options: &Options) -> Vec<Run> {
    let (seeds, began) = ((options.first..).take(options.count), Instant::now());
    let runs = run_all(&seeds.collect::<Vec<_>>(), options.threads, |run| {
        if run.violation.is_some() {
            println!("{run}");
        }
    });
    let mut broken = BTreeMap::<&str, usize>::new();
    for violation in runs.iter().flat_map(|run| &run.violation) {
        *broken.entry(violation.promise).or_default() += 1;
    }
    let simulated: f64 = runs.iter().map(|run| run.duration.as_secs_f64()).sum();
    println!(
        "{} seeds, {simulated:.0} s simulated in {:.1?}; {} failed {broken:?}",
        runs.len(),
        began.elapsed(),
        broken.values().sum::<usize>(),
    );
    runs
}
