//! The Stratus program: the sockets, threads, disk and command line around a node's core.
//!
//! [`run`] starts a node and shows how its threads fit together.

mod api;
mod disk;
mod handle;
mod init;
mod links;
mod logs;
mod packets;
mod reactor;
mod run;
mod sys;
mod threads;

use std::{fmt, path::PathBuf, process::ExitCode};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One BGP route reflector, spread across a cluster.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs one node. SIGTERM drains it, and then it exits.
    Run {
        /// The cluster's configuration. A newer one that was confirmed on disk wins over it.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Which of the configuration's nodes this is.
        #[arg(long, value_name = "NAME")]
        node: String,
        /// Where the node keeps the confirmed configuration.
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
    /// Makes the certificates that the nodes lack, and a first configuration if there is none.
    Init {
        /// The cluster's configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Run {
            config,
            node,
            data_dir,
        } => run::run(&config, &node, &data_dir),
        Command::Init { config } => init::init(&config),
    };
    logs::flush();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Ends the process. The cluster is built to survive a dead node, not one with a part missing.
fn die(reason: fmt::Arguments<'_>) -> ! {
    tracing::error!("stopping: {reason}");
    logs::flush();
    std::process::exit(1)
}

/// Starts a thread whose failure ends the process.
fn spawn(
    name: &'static str,
    body: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> std::io::Result<()> {
    let thread = std::thread::Builder::new().name(name.to_owned());
    let guarded = move || body().unwrap_or_else(|error| die(format_args!("{name}: {error:#}")));
    thread.spawn(guarded).map(drop)
}
