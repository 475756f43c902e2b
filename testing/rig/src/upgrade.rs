//! A second cluster, and moving the sessions between it and the first.
//!
//! Under `link` steering its nodes share the machines and interfaces of the first. Under `routed` they have their own.

use std::{
    env,
    io::{BufRead, BufReader, Write},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    str::FromStr,
};

use anyhow::{Context, Result, bail, ensure};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde::Deserialize;

use crate::{
    Namespace, Rig,
    address::node_name,
    network::{mesh_port, segment_port},
    node::{Disk, Node, State},
    port::Port,
    rig::lock,
};

/// Whether every fault that ends a process is to follow an upgrade and the way back.
pub(crate) fn precedes_deaths() -> bool {
    env::var_os("STRATUS_LAB_UPGRADES").is_some()
}

pub(crate) fn is_asked_for() -> bool {
    precedes_deaths() || env::var_os("STRATUS_SECOND_BIN").is_some()
}

#[derive(Debug)]
pub(crate) struct SecondCluster {
    pub(crate) nodes: Vec<Node>,
    config: PathBuf,
    speaks: bool,
}

/// What dies in an upgrade, and after which line of the command's progress: `old-1 sealed`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Mishap {
    victim: Victim,
    after: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Command,
    /// One node, or else all.
    Nodes {
        are_old: bool,
        only: Option<usize>,
    },
}

impl TryFrom<String> for Mishap {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Mishap> {
        let (victim, after) = text.split_once(' ').context("name a victim and a step")?;
        let victim = match victim.split_once('-') {
            None if victim == "command" => Victim::Command,
            Some((side @ ("old" | "new"), which)) => Victim::Nodes {
                are_old: side == "old",
                only: (which != "all")
                    .then(|| usize::from_str(which))
                    .transpose()?,
            },
            _ => bail!("{victim:?} is none of `command`, `old-0` or `new-all`"),
        };
        Ok(Mishap {
            victim,
            after: after.to_owned(),
        })
    }
}

/// The second cluster's program is where `STRATUS_SECOND_BIN` says, or else the first one's.
fn program() -> Result<Command> {
    env::var_os("STRATUS_SECOND_BIN").map_or_else(crate::stratus, |it| Ok(Command::new(it)))
}

/// Nobody reads the errors of an open lab once it is up.
fn show(line: &str) {
    _ = writeln!(std::io::stderr(), "             {line}");
}

fn succeed(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(
        output.status.success(),
        "{command:?} failed:\n{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}

impl Rig {
    /// Starts the second cluster, unless it runs.
    pub fn start_second_cluster(&self) -> Result<()> {
        let mut second = lock(&self.second);
        if second.is_none() {
            *second = Some(self.create_second_cluster()?);
        }
        let second = second.as_mut().expect("it was just made");
        for (node, number) in second.nodes.iter_mut().zip(self.nodes()..) {
            if !node.has_process() {
                self.racks
                    .iter()
                    .try_for_each(|racks| racks.power_on(number))?;
                let (like, mut command) =
                    (self.program.command(number, &node.disk.path)?, program()?);
                command
                    .args(["run", "--node", &node_name(number), "--config"])
                    .arg(&second.config);
                command.arg("--data-dir").arg(&node.disk.path);
                command.envs(
                    like.get_envs()
                        .filter_map(|(name, value)| Some((name, value?))),
                );
                node.start(self.machine_of(number), command)?;
            }
        }
        Ok(())
    }

    /// The same, and it waits until that has formed.
    pub fn await_second_cluster(&self) -> Result<()> {
        self.start_second_cluster()?;
        for node in self.nodes()..2 * self.nodes() {
            let (mut command, port) = (program()?, if self.racks.is_some() { 7180 } else { 7280 });
            command.args([
                "wait",
                "--timeout",
                "60s",
                "--api",
                &format!("127.0.0.1:{port}"),
            ]);
            self.machine_of(node).output(command, "")?;
        }
        Ok(())
    }

    fn machine_of(&self, node: usize) -> &Namespace {
        self.namespace_of(if self.racks.is_some() {
            node
        } else {
            node % self.nodes()
        })
    }

    fn create_second_cluster(&self) -> Result<SecondCluster> {
        let (config, first) = (self.dir().join("second.toml"), node_name(self.nodes()));
        ensure!(
            config.exists(),
            "for a second cluster, start the lab with STRATUS_SECOND_BIN set"
        );
        succeed(program()?.args(["init", "--config"]).arg(&config))?;
        let mut create = program()?;
        create
            .args([
                "cluster", "create", "--shadow", "--node", &first, "--config",
            ])
            .arg(&config);
        succeed(create.arg("--data-dir").arg(self.dir().join(first)))?;
        let logs = env::var_os("STRATUS_LAB_LOGS").map_or(self.dir().to_owned(), PathBuf::from);
        let node = |number| {
            let (name, switch) = (node_name(number), &self.network.switch);
            let (segment, mesh) = (
                Port::open(switch, &segment_port(number))?,
                Port::open(switch, &mesh_port(number))?,
            );
            Node::new(
                Disk::new(self.dir().join(&name))?,
                logs.join(name + ".log"),
                segment,
                mesh,
            )
        };
        let nodes = (self.nodes()..2 * self.nodes())
            .map(node)
            .collect::<Result<_>>()?;
        Ok(SecondCluster {
            nodes,
            config,
            speaks: false,
        })
    }

    /// Moves the sessions to whichever cluster is silent. What `mishap` kills is started again afterwards.
    pub fn upgrade(&self, mishap: Option<&Mishap>) -> Result<()> {
        self.start_second_cluster()?;
        let mut outcome = self.run_upgrade(mishap);
        // An operator would repeat the command.
        for _ in 0..20 {
            if outcome
                .as_ref()
                .is_err_and(|it| it.to_string().contains("changed meanwhile"))
            {
                outcome = self.run_upgrade(None);
            }
        }
        if mishap.is_some_and(|it| {
            matches!(
                it.victim,
                Victim::Command | Victim::Nodes { only: None, .. }
            )
        }) {
            std::thread::sleep(std::time::Duration::from_secs(3));
            outcome = self.run_upgrade(None);
            outcome = outcome.or_else(|error| {
                error
                    .to_string()
                    .contains("speaks already")
                    .then_some(())
                    .ok_or(error)
            });
        }
        outcome?;
        lock(&self.second)
            .iter_mut()
            .for_each(|it| it.speaks ^= true);
        if mishap.is_some() {
            (0..self.nodes()).try_for_each(|node| self.start_node(node))?;
        }
        self.start_second_cluster()
    }

    fn run_upgrade(&self, mut mishap: Option<&Mishap>) -> Result<()> {
        let is_back = lock(&self.second).as_ref().is_some_and(|it| it.speaks);
        let mut sides = [("stratus.toml", 0), ("second.toml", self.nodes())];
        sides.rotate_left(is_back.into());
        let [from, to] = sides.map(|(file, node)| (self.dir().join(file), node_name(node)));
        let mut command = program()?;
        command.args([
            "upgrade",
            "run",
            "--timeout",
            "120s",
            "--from-node",
            &from.1,
            "--node",
            &to.1,
        ]);
        command.args([Path::new("--from"), &from.0, Path::new("--to"), &to.0]);
        command.args(self.racks.is_some().then_some("--force"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = self.namespace_of(0).spawn(command)?;
        let (id, mut said) = (Pid::from_raw(child.id() as i32), String::new());
        for line in BufReader::new(child.stderr.take().context("it has no pipe")?).lines() {
            said = line?;
            if let Some(mishap) = mishap.take_if(|it| said.contains(&it.after)) {
                kill(id, Signal::SIGSTOP)?;
                let struck = self.strike(mishap.victim, is_back);
                kill(
                    id,
                    if mishap.victim == Victim::Command {
                        Signal::SIGKILL
                    } else {
                        Signal::SIGCONT
                    },
                )?;
                struck?;
            }
            show(&said);
        }
        let output = child.wait_with_output()?;
        String::from_utf8_lossy(&output.stdout)
            .lines()
            .for_each(show);
        ensure!(output.status.success(), "the upgrade failed: {said}");
        ensure!(mishap.is_none(), "the upgrade never came to {mishap:?}");
        Ok(())
    }

    fn strike(&self, victim: Victim, is_back: bool) -> Result<()> {
        let Victim::Nodes { are_old, only } = victim else {
            return Ok(());
        };
        let crash = |node: &mut Node| {
            node.signal(Signal::SIGKILL, State::Crashed)
                .map(|()| node.reap())
        };
        for number in (0..self.nodes()).filter(|&it| only.is_none_or(|only| only == it)) {
            match lock(&self.second).as_mut().filter(|_| are_old == is_back) {
                Some(second) => crash(&mut second.nodes[number])?,
                None => crash(&mut self.node(number))?,
            }
        }
        if only.is_none() {
            (0..self.nodes()).try_for_each(|node| self.start_node(node))?;
            self.start_second_cluster()?;
        }
        Ok(())
    }
}
