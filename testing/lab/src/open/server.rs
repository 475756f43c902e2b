//! The process that owns an open lab's rig, and how to talk to it: one line of JSON each way.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::symlink;
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use rig::{Fault, Layout, Plan, Rig, Target};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::UpArgs;
use super::instance::Instance;

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks for the server's process id and the path of a node's namespace, or else the peers'.
    Locate(Option<String>),
    Fault(String),
    /// Answered, once everything is gone, with reports on nodes that had ended by themselves.
    Down,
}

pub(super) fn ask(instance: &Instance, request: &Request) -> Result<String> {
    let stream = UnixStream::connect(instance.socket()).map_err(|_| {
        let name = instance.name();
        anyhow!("the lab `{name}` is not up; start it with `stratus-lab up`")
    })?;
    send(&stream, request)?;
    let answer: Result<String, String> = receive(&stream).context("the lab has ended")?;
    answer.map_err(|complaint| anyhow!(complaint))
}

pub(super) fn keep(instance: &Instance, args: UpArgs) -> Result<()> {
    let claim = instance.claim()?;
    rig::become_privileged()?;
    // Requests wait here while the cluster starts.
    let listener = UnixListener::bind(instance.socket())?;
    let rig = Rig::start(Plan {
        target: Target::StratusFile(args.config),
        nodes: args.nodes,
        doors: args.doors,
        racks: args.racks,
        layout: Layout {
            has_second_cluster: false,
            zones: args.zones,
            ..Layout::default()
        },
    })?;
    symlink(rig.dir(), instance.files())?;
    // Until now a Ctrl-C meant for `up` ended this process too.
    nix::unistd::setsid()?;
    writeln!(std::io::stdout(), "{} nodes are ready.", rig.nodes())?;

    let last_caller = serve(&listener, &rig)?;
    let exits = rig.unexpected_exits().into_iter();
    let exits: String = exits.map(|report| report + "\n").collect();
    drop(rig);
    drop(claim);
    send(&last_caller, &Ok::<_, String>(exits))
}

/// Serves until somebody asks for `down`, and returns their connection. Each request has a thread,
/// because a drain must not hold up the kill that is meant to interrupt it.
fn serve(listener: &UnixListener, rig: &Rig) -> Result<UnixStream> {
    thread::scope(|scope| {
        loop {
            let (stream, _) = listener.accept()?;
            stream.set_read_timeout(Some(Duration::from_secs(5)))?;
            match receive(&stream) {
                Ok(Request::Locate(node)) => scope.spawn(|| reply(stream, locate(rig, node))),
                Ok(Request::Fault(fault)) => scope.spawn(|| reply(stream, inject(rig, fault))),
                Ok(Request::Down) => return Ok(stream),
                Err(_) => continue,
            };
        }
    })
}

fn locate(rig: &Rig, node: Option<String>) -> Result<String> {
    let namespace = match node {
        Some(node) => rig.namespace_of(rig.resolve(node.parse()?)?),
        None => rig.peers(),
    };
    let path = namespace.path();
    Ok(format!("{} {}", std::process::id(), path.display()))
}

/// Answers with the fault as it happened: its nodes by number.
fn inject(rig: &Rig, fault: String) -> Result<String> {
    let mut fault: Fault = fault.parse()?;
    let hit = rig.inject(&fault)?.nodes;
    fault.nodes = hit.into_iter().map(rig::NodeRef::Number).collect();
    Ok(fault.to_string())
}

fn reply(stream: UnixStream, answer: Result<String>) {
    // The caller may have lost patience, which is no reason to end the lab.
    let _ = send(&stream, &answer.map_err(|error| format!("{error:#}")));
}

fn send(mut stream: &UnixStream, message: &impl Serialize) -> Result<()> {
    Ok(stream.write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
}

fn receive<T: DeserializeOwned>(stream: &UnixStream) -> Result<T> {
    let mut line = String::new();
    BufReader::new(stream).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
