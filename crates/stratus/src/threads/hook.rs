//! The hook thread runs the operator's steering hook, as the worker orders.
//!
//! The program lies beside the node's own file, and no configuration names it. Otherwise whoever may apply a
//! configuration could run anything on every node.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use node::{HookNews, HookOrder};
use socket2::Type;

use super::worker;
use crate::clock::unix_time;
use crate::reactor::{Mailbox, Reactor};
use crate::uplinks::socket_towards;
use crate::{spawn, sys};

const POLL: Duration = Duration::from_millis(20);
/// Of a failed run's standard error, the last line within so many bytes is logged.
const KEPT_BYTES: usize = 400;

/// Where the hook of a node with this configuration file lies.
pub(crate) fn program(file: &Path) -> io::Result<PathBuf> {
    std::path::absolute(file.with_file_name("steering-hook"))
}

/// Returns where to send the orders. Their outcomes are reported to `steering`.
pub(crate) fn start(
    program: PathBuf,
    node: &config::Node,
    steering: Mailbox<worker::Letter>,
) -> io::Result<Mailbox<HookOrder>> {
    let mut reactor = Reactor::new("hook")?;
    let mailbox = reactor.mailbox();
    let (name, interface) = (node.name.clone(), node.interface.clone());
    let report = move |news| {
        let call = move |worker: &mut node::Worker, now| worker.handle_hook(news, now);
        steering.send(worker::Letter::Call(Box::new(call)));
    };
    spawn("hook", move || {
        let (mut orders, mut own) = (Vec::new(), Vec::new());
        let mut running = None::<(u64, Run)>;
        loop {
            reactor.wait(running.as_ref().map(|_| Instant::now() + POLL), &mut orders)?;
            for order in orders.drain(..) {
                match order {
                    HookOrder::FindAddresses(gateways) => {
                        own = Vec::from_iter(gateways.into_iter().flat_map(own_address));
                        report(HookNews::Addresses(own.clone()));
                    }
                    HookOrder::Stop => running = None,
                    HookOrder::Run(number, services) => {
                        running = None;
                        let mut command = Command::new(&program);
                        describe(&mut command, &services, &own);
                        (command.env("STRATUS_NODE", &name)).env("STRATUS_INTERFACE", &interface);
                        match Run::start(command) {
                            Ok(run) => running = Some((number, run)),
                            Err(error) => {
                                let reason = format!("cannot run {}: {error}", program.display());
                                report(HookNews::Ended(number, Err(reason)));
                            }
                        }
                    }
                }
            }
            if let Some((number, run)) = &mut running
                && let Some(outcome) = run.poll()
            {
                report(HookNews::Ended(*number, outcome));
                running = None;
            }
        }
    })?;
    Ok(mailbox)
}

/// The address from which the kernel would send to `gateway`. Nothing is sent.
fn own_address(gateway: IpAddr) -> Option<IpAddr> {
    let socket = socket_towards(gateway, Type::DGRAM).ok()?;
    socket.connect(&SocketAddr::new(gateway, 9).into()).ok()?;
    Some(socket.local_addr().ok()?.as_socket()?.ip())
}

/// The epoch is a time, as no index of the log outlasts the loss of the cluster or a hand-over.
fn describe(command: &mut Command, services: &[IpAddr], own: &[IpAddr]) {
    command.args(services.iter().map(IpAddr::to_string));
    command.env("STRATUS_EPOCH", unix_time().as_millis().to_string());
    for address in own {
        let name = match address {
            IpAddr::V4(_) => "STRATUS_IPV4",
            IpAddr::V6(_) => "STRATUS_IPV6",
        };
        command.env(name, address.to_string());
    }
    // Systemd would take the hook's word for the node's.
    command.env_remove("NOTIFY_SOCKET");
}

/// One run of the hook. Dropping it kills the hook, and whatever that has started.
struct Run {
    child: Child,
    errors: mio::unix::pipe::Receiver,
    last_errors: Vec<u8>,
}

impl Run {
    fn start(mut command: Command) -> io::Result<Run> {
        command.stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(Stdio::piped()).process_group(0);
        // No `pre_exec`: that would fork, and stop every thread while the page tables are copied.
        let mut child = command.spawn()?;
        let errors = child.stderr.take().expect("it is piped").into();
        let run = Run {
            child,
            errors,
            last_errors: Vec::new(),
        };
        run.errors.set_nonblocking(true)?;
        Ok(run)
    }

    /// The outcome, once the hook has exited.
    fn poll(&mut self) -> Option<Result<(), String>> {
        let status = self.child.try_wait().transpose();
        // It fails when the pipe is empty, and keeps what it has read.
        _ = ((&self.errors).take(1 << 16)).read_to_end(&mut self.last_errors);
        (self.last_errors).drain(..self.last_errors.len().saturating_sub(KEPT_BYTES));
        let text = String::from_utf8_lossy(&self.last_errors);
        Some(match (status?, text.trim().lines().last()) {
            (Ok(status), _) if status.success() => Ok(()),
            (Ok(status), Some(line)) => Err(format!("{status}: {line}")),
            (Ok(status), None) => Err(status.to_string()),
            (Err(error), _) => Err(error.to_string()),
        })
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        // Until the hook is reaped, no other process can have its id.
        if let Ok(None) = self.child.try_wait() {
            _ = sys::kill_group(self.child.id());
            _ = self.child.wait();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(script: &str) -> Run {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        Run::start(command).unwrap()
    }

    fn outcome(script: &str) -> Result<(), String> {
        let mut run = run(script);
        std::iter::repeat_with(|| {
            std::thread::sleep(Duration::from_millis(1));
            run.poll()
        })
        .find_map(|outcome| outcome)
        .unwrap()
    }

    #[test]
    fn a_failure_has_the_status_and_the_last_line_however_much_was_written() {
        assert_eq!(outcome("echo fine >&2"), Ok(()));
        assert_eq!(outcome("exit 4"), Err("exit status: 4".into()));
        let talkative = "seq 100000 >&2; echo denied >&2; exit 3";
        assert_eq!(outcome(talkative), Err("exit status: 3: denied".into()));
    }

    #[test]
    fn a_stopped_run_takes_its_children_with_it() {
        let run = run("sleep 1000 & echo started >&2; wait");
        let errors = std::os::fd::AsFd::as_fd(&run.errors).try_clone_to_owned();
        let mut errors = std::fs::File::from(errors.unwrap());
        let minute = Duration::from_secs(60);
        assert!(sys::wait_readable(&errors, minute).unwrap());
        assert!(errors.read(&mut [0; 100]).unwrap() > 0);
        drop(run);
        assert!(sys::wait_readable(&errors, minute).unwrap());
        assert_eq!(errors.read(&mut [0]).unwrap(), 0, "no process has the pipe");
    }
}
