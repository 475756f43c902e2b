//! The simulator's command line.

use std::{collections::BTreeMap, process::ExitCode, time::Instant};

use clap::Parser;
use stratus_sim::{Feature, Run, print_trace, processors, run, run_all};
use tracing_subscriber::filter::Targets;

/// Runs whole Stratus clusters through faults on virtual time, and checks every promise.
#[derive(Parser)]
struct Options {
    /// Replay one seed, and print its trace.
    #[arg(long, conflicts_with_all = ["first", "with", "count", "threads"])]
    seed: Option<u64>,
    /// How much the trace shows: `info` for faults and sessions, `debug` for routes, `trace` for
    /// packets, or a list such as `info,stratus_node=debug`.
    #[arg(long, default_value = "info")]
    log: Targets,
    /// The first seed to run. Those from 9000000000 on may also draw `keys`, and from 10000000000 on `outages`, `bfd`, `budget` and `classes`, and from 12000000000 on `orders`.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Skip the seeds that do not draw all of these features.
    #[arg(long, value_delimiter = ',')]
    with: Vec<Feature>,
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
    let is_wanted = |&seed: &u64| options.with.iter().all(|feature| feature.is_in(seed));
    let firsts = options.with.iter().map(|feature| feature.first_seed());
    let first = firsts.fold(options.first, u64::max);
    let seeds = (first..).filter(is_wanted).take(options.count);
    let began = Instant::now();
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
