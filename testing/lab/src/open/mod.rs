//! The open lab: a cluster that stays up, for anybody's BGP software.
//!
//! `up` leaves a server process behind, which owns the rig. `exec`, `fault` and `down` talk to it
//! over a Unix socket, which can be reached from every network namespace. When the server ends,
//! in whatever way, the rig ends with it.

mod instance;
mod server;

use std::ffi::OsString;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{self, ExitCode, Stdio};

use anyhow::{Context, Result, bail};
use clap::{Args, Subcommand};

use instance::Instance;
use server::Request;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Leave a cluster running. STRATUS_LAB names it, if you want several at once
    Up(UpArgs),
    /// Run a command among the peers, with any address of 198.18.1.0/24, 198.19.0.0/16 and
    /// 2001:db8:1::/48
    Exec {
        /// Run it on this node instead, where the node's API is at 127.0.0.1:7180
        #[arg(long)]
        node: Option<String>,
        /// The program and its arguments
        #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
        command: Vec<OsString>,
    },
    /// Break something in the running cluster, or mend it
    Fault {
        /// kill (silent, like a power cut), crash, pause, resume, restart, wipe-restart,
        /// stale-restart, corrupt-restart, term, term-restart, fill-disk, drain, undrain, partition,
        /// cut, cut-one-way, cut-peer-link, down-peer-link, kill-rack, loss:PERCENT or heal. Or, on all
        /// that the nodes send: delay MS, lose PERCENT, throttle MBIT_S or mtu BYTES
        kind: String,
        /// A number from 0, `leader`, `door`, `owner-of:ADDRESS`, `zone:N` or `all`. The last four
        /// faults also take port=peers|nodes|router, way=out|in|both, over=BYTES, family=ipv4|ipv6|any,
        /// with=NODE|other-zones, connection=N and peer=PREFIX
        nodes: Vec<String>,
    },
    /// Remove the cluster, and end whatever still runs among the peers
    Down,
    #[command(hide = true)]
    Keep(UpArgs),
}

#[derive(Args)]
pub(crate) struct UpArgs {
    /// The size of the cluster
    #[arg(long, default_value_t = 3)]
    nodes: usize,
    /// The service addresses, peers and policy
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Spread the peers' packets over this many doors
    #[arg(long, default_value_t = 0)]
    doors: usize,
    /// Use `routed` steering, with the nodes in this many racks
    #[arg(long, default_value_t = 0)]
    racks: usize,
    /// Deal the nodes to this many zones
    #[arg(long, default_value_t = 0)]
    zones: usize,
}

impl Command {
    pub(crate) fn run(self) -> Result<ExitCode> {
        let instance = Instance::from_environment()?;
        match self {
            Self::Up(args) => up(&instance, &args)?,
            Self::Keep(args) => server::keep(&instance, args)?,
            Self::Exec { node, command } => return exec(&instance, node, &command),
            Self::Fault { kind, nodes } => {
                let request = Request::Fault(format!("{kind} {}", nodes.join(" ")));
                println!("{}", server::ask(&instance, &request)?);
            }
            Self::Down => down(&instance)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn up(instance: &Instance, args: &UpArgs) -> Result<()> {
    // The server must not inherit our output: a caller that reads it to the end would wait for ever.
    let mut server = process::Command::new(std::env::current_exe()?)
        .args(["keep", "--nodes", &args.nodes.to_string()])
        .args(["--racks", &args.racks.to_string()])
        .args(["--zones", &args.zones.to_string()])
        .args(["--doors", &args.doors.to_string(), "--config"])
        .arg(&args.config)
        .args(rig::threads().iter().map(|it| format!("--threads={it}")))
        .arg(format!("--tcp={}", rig::congestion_control()))
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let mut greeting = String::new();
    BufReader::new(server.stdout.take().context("no pipe")?).read_line(&mut greeting)?;
    if greeting.is_empty() {
        let complaint = server.wait_with_output()?.stderr;
        let complaint = String::from_utf8_lossy(&complaint);
        bail!("{}", complaint.trim_start_matches("Error: ").trim_end());
    }
    print!("{greeting}");
    println!(
        "Peers go on {} in `stratus-lab exec -- bash`. Configuration and logs are in {}.",
        rig::PEERS_INTERFACE,
        instance.files().display()
    );
    Ok(())
}

fn exec(instance: &Instance, node: Option<String>, words: &[OsString]) -> Result<ExitCode> {
    let (program, arguments) = words.split_first().context("no command")?;
    let answer = server::ask(instance, &Request::Locate(node))?;
    let (pid, namespace) = answer.split_once(' ').context("a garbled answer")?;
    rig::join(pid.parse()?, namespace.as_ref())?;
    let error = process::Command::new(program).args(arguments).exec();
    eprintln!("cannot run {}: {error}", program.display());
    Ok(ExitCode::from(127))
}

fn down(instance: &Instance) -> Result<()> {
    // No answer means that the server is gone already, and only its files may be left.
    if let Ok(exits) = server::ask(instance, &Request::Down) {
        eprint!("{exits}");
    }
    instance.claim().map(drop)
}
