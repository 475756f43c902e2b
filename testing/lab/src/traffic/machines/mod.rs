//! One run across separate machines.
//!
//! The same command is started on every machine, and each finds its part in its own copy of the
//! scenario: a node, or a share of the clients that only listen. The first host for peers has all
//! the sources and the checker, and runs the scenario as ever. The others are its *partners*.
//!
//! They exchange only data. A partner is told when each phase begins, and then takes the phase's
//! steps by itself. It is asked for its clock, its counters and its recordings. Nothing that it
//! hears names a program, a file or a fault.
//!
//! All input is sent and acknowledged on the checker's clock, so only the times of arrival have an
//! error. That error is measured, and printed with the figures.

mod partner;
mod partners;

use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result, bail, ensure};
use rig::{Counters, Credentials, Fault, FaultKind, NodeRef, Site};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use partner::take_part;
pub(super) use partners::Partners;

use super::scenario::{Action, Scenario};
use crate::peers::{Recording, Status};
use crate::world::{Feed, Peer, deal_clients};
use crate::{RunArgs, Steering, Target};

/// Where the checker's host waits for its partners.
const PORT: u16 = 7178;

/// The machines of a run.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Across machines (start the same command on each, as root)")]
pub(crate) struct Machines {
    /// One machine for each node
    #[arg(long, value_name = "A,B", value_delimiter = ',', value_parser = resolve)]
    #[arg(requires = "peer_hosts", conflicts_with = "nodes")]
    node_hosts: Vec<Ipv4Addr>,
    /// Machines for the peers. The first has the sources and the checker, the rest share the listeners
    #[arg(long, value_name = "C,D", value_delimiter = ',', value_parser = resolve)]
    #[arg(requires = "node_hosts")]
    peer_hosts: Vec<Ipv4Addr>,
    /// The MTU inside the tunnels, at least 50 less than the network's
    #[arg(long, default_value_t = 1450, requires = "node_hosts")]
    mtu: u16,
}

/// What the checker's host says.
#[derive(Serialize, Deserialize)]
enum Question {
    Clock,
    /// Some bytes, to time the link.
    Ballast,
    /// The phase with this index begins at this time on the partner's clock.
    Barrier {
        phase: usize,
        start_us: u64,
    },
    Status,
    Counters,
    Settled,
    Recordings,
    End {
        passed: bool,
    },
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Clock(u64),
    Ballast(ByteBuf),
    Noted,
    Status(Status),
    /// With a report for each time that the node ended by itself.
    Counters(Counters, Vec<String>),
    /// Or why not.
    Settled(Result<(), String>),
    Recordings(Vec<Recording>),
}

/// The reply to a partner's fingerprint: credentials if it has a node, or why it is turned away.
type Welcome = Result<Option<Credentials>, String>;

fn resolve(name: &str) -> Result<Ipv4Addr> {
    let found = (name, 0).to_socket_addrs()?.find_map(|end| match end.ip() {
        IpAddr::V4(address) => Some(address),
        IpAddr::V6(_) => None,
    });
    found.context("it has no IPv4 address")
}

impl Machines {
    /// How many nodes there are, if the run is across machines.
    pub(crate) fn nodes(&self) -> Option<usize> {
        Some(self.node_hosts.len()).filter(|&count| count > 0)
    }

    /// Whether another machine has the checker.
    pub(crate) fn is_partner(&self) -> Result<bool> {
        Ok(self.nodes().is_some() && self.here()? != self.peer_hosts[0])
    }

    fn here(&self) -> Result<Ipv4Addr> {
        let all = self.node_hosts.iter().chain(&self.peer_hosts);
        let own = all.filter(|&&address| UdpSocket::bind((address, 0)).is_ok());
        match own.collect::<Vec<_>>()[..] {
            [&here] => Ok(here),
            _ => bail!("name this machine exactly once, in --node-hosts or --peer-hosts"),
        }
    }

    /// This machine's share, if the run is across machines.
    pub(super) fn site(&self, peers: &[Peer]) -> Result<Option<Site>> {
        if self.nodes().is_none() {
            return Ok(None);
        }
        let here = self.here()?;
        let partners = &self.peer_hosts[1..];
        let (listeners, mut own): (Vec<_>, Vec<_>) =
            (peers.iter()).partition(|peer| peer.feed == Feed::Silent && !partners.is_empty());
        own.retain(|_| here == self.peer_hosts[0]);
        let dealt = listeners
            .iter()
            .zip(deal_clients(&listeners, partners.len()));
        own.extend(dealt.filter_map(|(peer, host)| (partners[host] == here).then_some(peer)));
        Ok(Some(Site {
            node_hosts: self.node_hosts.clone(),
            peer_hosts: self.peer_hosts.clone(),
            here,
            peers: own.iter().map(|peer| peer.address).collect(),
            mtu: self.mtu,
        }))
    }
}

/// The same on all machines that were given the same run.
pub(super) fn fingerprint(args: &RunArgs, text: &str) -> u64 {
    let given = (
        text,
        args.seed,
        (args.clients, args.policies, args.prefixes),
        args.signed,
        &args.machines,
    );
    xxh3_64(format!("{given:?}").as_bytes())
}

/// Refuses what a machine could not do by itself, or would have to ask the cluster about.
pub(super) fn check(args: &RunArgs, scenario: &Scenario) -> Result<()> {
    ensure!(
        args.target == Target::Stratus
            && scenario.steering == Steering::Link
            && !scenario.gather_border_routers,
        "across machines the lab runs Stratus with `link` steering, and gathers no border routers"
    );
    for step in scenario.phases.iter().flat_map(|phase| &phase.steps) {
        match &step.action {
            Action::Fault { what, mid_message } => ensure!(
                !mid_message && what.parse().is_ok_and(|fault| needs_no_talk(&fault)),
                "`{what}` cannot be done across machines: see docs/lab.md for the faults that can"
            ),
            Action::Roll
            | Action::RemoveNode { .. }
            | Action::AddNode { .. }
            | Action::AwaitSpread { .. }
            | Action::ChangePeers
            | Action::RestartAll
            | Action::Maintain { .. }
            | Action::Chaos { .. }
            | Action::Cap { .. }
            | Action::Starve { .. }
            | Action::Stall { .. }
            | Action::StickWorker { .. }
            | Action::Configure
            | Action::Collect
            | Action::EditImport
            | Action::Reimport => {
                bail!("{:?} cannot be done across machines", step.action)
            }
            _ => {}
        }
    }
    Ok(())
}

fn needs_no_talk(fault: &Fault) -> bool {
    use FaultKind::{Drain, KillRack, StaleRestart, Undrain};
    let numbered = |node: &NodeRef| matches!(node, NodeRef::Number(_) | NodeRef::Zone(_));
    fault.nodes.iter().all(numbered)
        && !matches!(fault.kind, Drain | Undrain | KillRack | StaleRestart)
}
