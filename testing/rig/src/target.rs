//! The programs that can stand at the service address, and how each is configured and started.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use ipnet::IpNet;
use toml_edit::DocumentMut;

use crate::address::{self, PEER_RANGES, SERVICE_V4, SERVICE_V6, mesh_address, node_name};
use crate::network::Steering;
use crate::racks::{self, NODES_AS, PASSWORD, Place};
use crate::{Plan, Speaker, tool};

/// The program under test.
#[derive(Clone, Debug)]
pub enum Target {
    /// A Stratus cluster. The program lies beside the lab's own, or where `STRATUS_BIN` says.
    Stratus(Speaker),
    /// A Stratus cluster with this configuration, to which the rig adds its nodes and steering.
    StratusFile(PathBuf),
    /// One BIRD 2.
    Bird(Speaker),
    /// One FRR.
    Frr(Speaker),
    /// No program. Node 0's kernel owns the service addresses, for a server of the caller's own.
    Vacant,
}

static THREADS: OnceLock<Vec<usize>> = OnceLock::new();

/// Gives the nodes of every rig that this process starts so many threads, each in its turn.
pub fn set_threads(threads: Vec<usize>) {
    _ = THREADS.set(threads);
}

/// What [`set_threads`] was given.
pub fn threads() -> &'static [usize] {
    THREADS.get().map_or(&[], Vec::as_slice)
}

/// The threads that a node would choose on a machine with its share of this one's cores.
fn share_of_cores(nodes: usize) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    match cores / nodes {
        5 | 6 => 6,
        share => share.saturating_sub(1).clamp(1, 11),
    }
}

/// A target whose configuration has been written.
#[derive(Debug)]
pub(crate) struct Program {
    pub(crate) nodes: usize,
    pub(crate) services: Vec<IpAddr>,
    pub(crate) steering: Steering,
    peers_on_link: bool,
    /// For each node in turn. With none, each follows its own machine.
    threads: Vec<usize>,
    target: Target,
    config: PathBuf,
    /// What the rig adds to a cluster's configuration.
    cluster_sections: String,
}

impl Program {
    pub(crate) fn prepare(plan: &Plan, dir: &Path, peers_on_link: bool) -> Result<Self> {
        let mut program = Self {
            nodes: 1,
            services: vec![SERVICE_V4.into(), SERVICE_V6.into()],
            steering: Steering::Kernel,
            peers_on_link,
            threads: Vec::new(),
            target: plan.target.clone(),
            config: dir.join("target.conf"),
            cluster_sections: String::new(),
        };
        match &plan.target {
            Target::Stratus(speaker) => program.prepare_cluster(plan, speaker.for_stratus())?,
            Target::StratusFile(file) => read_with_absolute_paths(file)
                .and_then(|text| program.prepare_cluster(plan, text))
                .with_context(|| format!("cannot use {}", file.display()))?,
            Target::Bird(speaker) => fs::write(&program.config, speaker.for_bird())?,
            Target::Frr(speaker) => fs::write(&program.config, speaker.for_frr())?,
            Target::Vacant => {}
        }
        Ok(program)
    }

    fn prepare_cluster(&mut self, plan: &Plan, text: String) -> Result<()> {
        self.nodes = plan.nodes;
        // Only nodes on separate machines have their peers on the link.
        let share = (!self.peers_on_link).then(|| vec![share_of_cores(plan.nodes)]);
        self.threads = THREADS.get().cloned().or(share).unwrap_or_default();
        self.services = service_addresses(&text)?;
        self.steering = match plan.racks {
            0 => Steering::Link { doors: plan.doors },
            racks => Steering::Routed { racks },
        };
        self.config.set_file_name("stratus.toml");
        let sections = |nodes| cluster_sections(plan, nodes, &self.services, self.peers_on_link);
        if plan.clusters() > 1 {
            fs::write(
                self.config.with_file_name("second.toml"),
                text.clone() + &sections(plan.nodes..2 * plan.nodes),
            )?;
        }
        self.cluster_sections = sections(0..plan.nodes);
        fs::write(&self.config, text + &self.cluster_sections)?;
        let init = self.stratus("init")?.output()?;
        let complaint = String::from_utf8_lossy(&init.stderr);
        let complaint = match &self.target {
            Target::StratusFile(original) => {
                complaint.replace(&*self.config.to_string_lossy(), &original.to_string_lossy())
            }
            _ => complaint.into_owned(),
        };
        ensure!(init.status.success(), "stratus init failed:\n{complaint}");
        self.create_cluster()
    }

    /// On node 0. All nodes share its file, and so the id.
    fn create_cluster(&self) -> Result<()> {
        // An older program, which is run for comparison, has no such step.
        let help = stratus()?.args(["cluster", "create", "--help"]).output()?;
        if !help.status.success() {
            return Ok(());
        }
        let mut command = stratus()?;
        command.args(["cluster", "create", "--node", &node_name(0), "--config"]);
        command.arg(&self.config).arg("--data-dir");
        let done = command
            .arg(self.config.with_file_name(node_name(0)))
            .output()?;
        let complaint = String::from_utf8_lossy(&done.stderr);
        ensure!(
            done.status.success(),
            "stratus cluster create failed:\n{complaint}"
        );
        Ok(())
    }

    pub(crate) fn is_vacant(&self) -> bool {
        matches!(self.target, Target::Vacant)
    }

    pub(crate) fn is_cluster(&self) -> bool {
        self.steering != Steering::Kernel
    }

    pub(crate) fn command(&self, node: usize, disk: &Path) -> Result<Command> {
        let mut command;
        match &self.target {
            Target::Stratus(_) | Target::StratusFile(_) => {
                command = self.stratus("run")?;
                command.args(["--node", &node_name(node), "--data-dir"]);
                command.arg(disk);
                // Unlike an option, this does not trouble an older program that is run for comparison.
                if let Some(threads) = self.threads.iter().cycle().nth(node) {
                    command.env("STRATUS_THREADS", threads.to_string());
                }
            }
            Target::Bird(_) => {
                command = tool("bird", "bird2")?;
                command.args(["-f", "-c"]).arg(&self.config);
                command.arg("-s").arg(disk.join("bird.ctl"));
            }
            Target::Frr(_) => command = frr_command(&self.config, disk)?,
            Target::Vacant => bail!("there is no program to start"),
        }
        Ok(command)
    }

    /// The command that makes a running cluster have this configuration, but for its own sections.
    pub(crate) fn apply(&self, text: &str) -> Result<Command> {
        let file = self.config.with_file_name("changed.toml");
        fs::write(&file, text.to_owned() + &self.cluster_sections)?;
        let mut command = stratus()?;
        command.args(["config", "apply", "--force"]).arg(file);
        command.envs([("STRATUS_NO_WAIT", "1"), ("STRATUS_ALLOW_LOSS", "100")]);
        Ok(command)
    }

    fn stratus(&self, verb: &str) -> Result<Command> {
        let mut command = stratus()?;
        command.args([verb, "--config"]).arg(&self.config);
        Ok(command)
    }
}

/// The program under test, with no arguments yet.
pub fn stratus() -> Result<Command> {
    let program = match env::var_os("STRATUS_BIN") {
        Some(program) => PathBuf::from(program),
        None => env::current_exe()?.with_file_name("stratus"),
    };
    ensure!(
        program.is_file(),
        "{} is missing; run `cargo build --release`, or set STRATUS_BIN",
        program.display()
    );
    Ok(Command::new(program))
}

/// FRR's `bgpd` in the foreground and without zebra, keeping its files in `dir`.
pub fn frr_command(config: &Path, dir: &Path) -> Result<Command> {
    // OpenBGPD's daemon has the same name, and is the one on the PATH.
    let mut command = tool("/usr/lib/frr/bgpd", "frr")?;
    command.args(["--no_zebra", "--skip_runas", "--vty_port=0", "--log=stdout"]);
    command.arg("--config_file").arg(config);
    command.arg("--pid_file").arg(dir.join("bgpd.pid"));
    command.arg("--vty_socket").arg(dir);
    Ok(command)
}

/// The copy lies in another folder. Its lines keep their numbers, for the sake of error messages.
fn read_with_absolute_paths(file: &Path) -> Result<String> {
    let mut document: DocumentMut = fs::read_to_string(file)?.parse()?;
    for section in ["cluster", "steering", "node"] {
        let given = document.contains_key(section);
        ensure!(!given, "remove its [{section}]: the lab adds its own");
    }
    let file = std::path::absolute(file)?;
    for (section, key) in [
        ("prefix_set", "file"),
        ("as_set", "file"),
        ("group", "password_file"),
        ("peer", "password_file"),
    ] {
        let entries: Vec<&mut dyn toml_edit::TableLike> = match document.get_mut(section) {
            Some(toml_edit::Item::ArrayOfTables(all)) => all.iter_mut().map(|it| it as _).collect(),
            named => {
                let named = named.and_then(|it| it.as_table_like_mut()).into_iter();
                named
                    .flat_map(|it| it.iter_mut())
                    .filter_map(|it| it.1.as_table_like_mut())
                    .collect()
            }
        };
        for entry in entries {
            if let (Some(name), Some(folder)) =
                (entry.get(key).and_then(|name| name.as_str()), file.parent())
            {
                let path = folder.join(name).display().to_string();
                entry.insert(key, toml_edit::value(path));
            }
        }
    }
    Ok(document.to_string())
}

fn service_addresses(config: &str) -> Result<Vec<IpAddr>> {
    let config: toml::Table = config.parse()?;
    let addresses = config.get("router").and_then(|r| r.get("addresses"));
    let addresses = addresses.context("[router] needs `addresses`")?;
    let addresses: Vec<IpAddr> = addresses.clone().try_into()?;
    for &service in &addresses {
        let mut ranges = PEER_RANGES.iter().flat_map(|range| range.parse::<IpNet>());
        ensure!(
            service != address::gateway(service) && !ranges.any(|range| range.contains(&service)),
            "the lab keeps {service} for peers; use a service address such as {SERVICE_V4}"
        );
    }
    Ok(addresses)
}

fn cluster_sections(
    plan: &Plan,
    nodes: std::ops::Range<usize>,
    services: &[IpAddr],
    peers_on_link: bool,
) -> String {
    let mut text = String::from(
        "\n[cluster]\ncertificates = \"certs\"\n\n[steering]\ninterface = \"peer0\"\n",
    );
    if peers_on_link {
        text += &format!("on_link = {PEER_RANGES:?}\n");
    }
    if plan.racks == 0 {
        let gateways = list(services.iter().map(|&service| address::gateway(service)));
        let doors = list(services.iter().flat_map(|&s| address::doors(s, plan.doors)));
        text += &format!("mode = \"link\"\ngateways = {gateways}\ndoors = {doors}\n");
    } else {
        text += &format!("mode = \"routed\"\nasn = {NODES_AS}\npassword = \"{PASSWORD}\"\n");
    }
    for node in nodes {
        let (name, mut address) = (node_name(node), mesh_address(node));
        let shares_machine = node >= plan.nodes && plan.racks == 0;
        if shares_machine {
            address = (mesh_address(node - plan.nodes).ip(), 7279).into();
        }
        text += &format!("\n[[node]]\nname = \"{name}\"\naddress = \"{address}\"\n");
        if shares_machine {
            text += "api = \"127.0.0.1:7280\"\n";
        }
        if plan.layout.link_mbit > 0 {
            text += &format!("link_mbit = {}\n", plan.layout.link_mbit);
        }
        if plan.racks > 0 {
            let rack = racks::rack_of(node, plan.racks);
            let routers = Place::all_in(rack, &plan.layout.fabric);
            let gateways =
                list(routers.flat_map(|it| services.iter().map(move |&s| it.towards_nodes(s))));
            text += &format!("zone = \"rack{rack}\"\ngateways = {gateways}\n");
        } else if let Some(zone) = node.checked_rem(plan.layout.zones) {
            text += &format!("zone = \"site{zone}\"\n");
        }
    }
    text
}

fn list(addresses: impl Iterator<Item = IpAddr>) -> String {
    let texts: Vec<_> = addresses.map(|address| address.to_string()).collect();
    format!("{texts:?}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frr_is_not_looked_for_on_the_path_where_openbgpd_has_a_daemon_of_that_name() {
        let command = frr_command(Path::new("frr.conf"), Path::new(".")).unwrap();
        assert_eq!(command.get_program(), "/usr/lib/frr/bgpd");
    }
}
