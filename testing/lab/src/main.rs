//! `stratus-lab`: runs a route reflector against simulated peers and checks its promises.
//!
//! The lab shares no code with the reflector, so that one bug cannot hide itself. Its only evidence
//! is what peers sent and received.
//!
//! Most scenarios are run by `traffic`: a `world` makes up routes, simulated `peers` send and record
//! them, and the `checker` holds the recordings against a reference `reflector`. Those with a `kind` have a
//! module of that name, and play `raw_peer`s and real routers (`daemon`, `stepwise`). `open`
//! leaves a cluster running for anybody's software.

mod add_path;
mod backbone;
mod bfd;
mod bgp;
mod bmp;
mod by_peer;
mod bystanders;
mod capture;
mod checker;
mod daemon;
mod hostile;
mod interop;
mod limits;
mod measure;
mod migrate;
mod open;
mod outside;
mod peers;
mod planted;
mod raw_peer;
mod reflector;
mod report;
mod services;
mod stepwise;
mod traffic;
mod wait;
mod world;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Parser, Subcommand, ValueEnum};
use serde::Deserialize;

use crate::report::Report;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Give the nodes so many threads for routes, such as `1` or, in turn, `1,3,8` [default: by their share of the cores]
    #[arg(
        long,
        global = true,
        env = "STRATUS_LAB_THREADS",
        value_name = "N",
        value_delimiter = ','
    )]
    threads: Vec<usize>,
    /// The congestion control of the peers, and between the nodes
    #[arg(long, global = true, env = "STRATUS_LAB_TCP", value_name = "NAME", default_value = rig::congestion_control())]
    tcp: String,
}

#[derive(Subcommand)]
enum Command {
    /// Run one scenario; exit with 0 only if every promise held
    Run(Box<RunArgs>),
    #[command(flatten)]
    Open(open::Command),
    /// Host simulated peers for a run, which gives its orders on standard input
    #[command(hide = true)]
    HostPeers,
}

/// What `stratus-lab run` was asked to do.
#[derive(Args)]
struct RunArgs {
    /// The scenario file
    scenario: PathBuf,
    /// Seeds the tables, the churn and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Use this many nodes instead of the scenario's
    #[arg(long)]
    nodes: Option<usize>,
    /// Use this many iBGP clients instead of the scenario's
    #[arg(long)]
    clients: Option<usize>,
    /// Use this many export policies instead of the scenario's
    #[arg(long)]
    policies: Option<u16>,
    /// Use this many prefixes instead of the scenario's, with paths in proportion
    #[arg(long)]
    prefixes: Option<usize>,
    /// End after this phase
    #[arg(long, value_name = "PHASE")]
    until: Option<String>,
    /// Fail if the run is still waiting for the reflector after so long, instead of the scenario's limit
    #[arg(long, value_name = "SECONDS")]
    time_limit: Option<u64>,
    /// Add to the JSON when each peer got its last UPDATE of each phase, and from which node of Stratus
    #[arg(long, requires = "json", conflicts_with = "target")]
    by_peer: bool,
    /// Use this steering instead of the scenario's
    #[arg(long, value_enum)]
    steering: Option<Steering>,
    /// Use this fabric instead of the scenario's: any of frr-spine, frr-racks, unequal, two-routers, no-bfd
    #[arg(long, value_delimiter = ',', num_args = 0..=1)]
    fabric: Option<Vec<rig::FabricOption>>,
    /// Have the nodes declare this `link_mbit`, or with 0 none
    #[arg(long, value_name = "MBIT_S")]
    link_mbit: Option<u32>,
    /// Sign every session of simulated peers with TCP-MD5
    #[arg(long)]
    signed: bool,
    /// Give every group of simulated peers `tcp_sack_prompt = true`
    #[arg(long)]
    sack_prompt: bool,
    /// Run only this part of a scenario, or of its phases that have a fault; may be repeated
    #[arg(long = "part", value_name = "NAME")]
    parts: Vec<String>,
    /// Of the phases that have a fault, run only so many, drawn from the seed
    #[arg(long, value_name = "N")]
    faults: Option<usize>,
    /// Also write the report to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// The reflector to test
    #[arg(long, value_enum, default_value_t = Target::Stratus)]
    target: Target,
    #[command(flatten)]
    machines: traffic::Machines,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Target {
    Stratus,
    Bird,
    Frr,
    /// A plain server that writes ready-made bytes: the most that this machine can deliver
    Limit,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, ValueEnum, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Steering {
    /// The nodes share a segment with the router
    #[default]
    Link,
    /// The nodes are in three racks, and announce to a router in each
    Routed,
}

impl Target {
    /// This target, configured as `speaker`. The servers of `limit` are the scenario's to start.
    fn playing(self, speaker: rig::Speaker) -> rig::Target {
        match self {
            Self::Stratus => rig::Target::Stratus(speaker),
            Self::Bird => rig::Target::Bird(speaker),
            Self::Frr => rig::Target::Frr(speaker),
            Self::Limit => rig::Target::Vacant,
        }
    }
}

fn main() -> ExitCode {
    let Cli {
        command,
        threads,
        tcp,
    } = Cli::parse();
    rig::set_congestion_control(tcp);
    if !threads.is_empty() {
        rig::set_threads(threads);
    }
    let outcome = match command {
        Command::Run(args) => run(&args),
        Command::Open(command) => command.run(),
        Command::HostPeers => peers::serve().map(|()| ExitCode::SUCCESS),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("Error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(args: &RunArgs) -> Result<ExitCode> {
    rig::become_privileged()?;
    let path = args.scenario.display();
    let text =
        std::fs::read_to_string(&args.scenario).with_context(|| format!("reading {path}"))?;
    if args.machines.is_partner()? {
        let passed = traffic::take_part(args, &text).with_context(|| format!("running {path}"))?;
        return Ok(ExitCode::from(u8::from(!passed)));
    }
    let mut report = run_kind(args, &text).with_context(|| format!("running {path}"))?;
    report.scenario = args
        .scenario
        .file_stem()
        .unwrap_or_default()
        .to_string_lossy()
        .into();
    report.target = format!("{:?}", args.target).to_lowercase();
    report.seed = args.seed;
    report.passed = report.violations.is_empty();
    print!("{report}");
    if let Some(json) = &args.json {
        std::fs::write(json, serde_json::to_string_pretty(&report)?)
            .with_context(|| format!("writing {}", json.display()))?;
    }
    Ok(if report.passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn run_kind(args: &RunArgs, text: &str) -> Result<Report> {
    let mut keys: toml::Table = text.parse()?;
    let Some(kind) = keys.remove("kind") else {
        return traffic::run(args, text);
    };
    ensure!(
        args.steering != Some(Steering::Routed) && args.machines.nodes().is_none(),
        "scenarios of kind {kind} need their peers next to the nodes"
    );
    match kind.as_str() {
        Some("add-path") => add_path::run(args, &keys.try_into()?),
        Some("backbone") => backbone::run(args, &keys.try_into()?),
        Some("bmp") => bmp::run(args, &keys.try_into()?),
        Some("bystanders") => bystanders::run(args, &keys.try_into()?),
        Some("hostile") => hostile::run(args, &keys.try_into()?),
        Some("migrate") => migrate::run(args, &keys.try_into()?),
        Some("planted") => planted::run(args, &keys.try_into()?),
        Some("services") => services::run(args, &keys.try_into()?),
        Some("interop") => interop::run(args, &keys.try_into()?),
        Some("bfd") => bfd::routers::run(args, &keys.try_into()?),
        Some("next-hop") => bfd::next_hop::run(args, &keys.try_into()?),
        Some("rpki") => outside::rpki::run(args, &keys.try_into()?),
        Some("igp") => outside::igp::run(args, &keys.try_into()?),
        Some("blackout") => interop::blackout::run(args, &keys.try_into()?),
        Some("vpn") => interop::vpn::run(args, &keys.try_into()?),
        Some("interop-services") => interop::services::run(args, &keys.try_into()?),
        _ => bail!("unknown kind of scenario {kind}"),
    }
}
