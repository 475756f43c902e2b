//! Faults as people write them: a kind and some nodes, as in `kill owner-of:198.19.0.7`.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use serde::Deserialize;

use crate::impairment::{Impairment, PortKind};

/// A way to name a node, or several.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeRef {
    /// By its number, from 0.
    Number(usize),
    /// The leader of the cluster log.
    Leader,
    /// The first node that holds a door. Under `routed` it is node 0, whose rack is never farther than another.
    Door,
    /// The owner of the peer with this address.
    OwnerOf(IpAddr),
    /// Every node of the zone or rack with this number.
    Zone(usize),
    /// Every node.
    All,
}

/// What goes wrong, or is put right.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    /// A power cut: the process dies, and its host sends nothing until it is restarted.
    Kill,
    /// A power cut of the nodes' whole racks. A rack's routers come back with its first node.
    KillRack,
    /// A power cut of the first router of the nodes' racks, until `heal`.
    KillRouter,
    /// A host in each of the nodes' racks announces the service addresses without a password, until `heal`.
    Impostor,
    /// The spine dampens flapping routes from now on.
    Dampen,
    /// Moves the sessions to the second cluster, or back.
    Upgrade,
    /// SIGKILL. The host closes the process's connections.
    Crash,
    /// SIGSTOP.
    Pause,
    /// SIGCONT.
    Resume,
    /// Crashes the node if it runs, and starts it again.
    Restart,
    /// A restart with an empty disk.
    WipeRestart,
    /// A restart with the disk as it was when the cluster first settled.
    StaleRestart,
    /// A restart with every file on the disk damaged.
    CorruptRestart,
    /// Nothing can be saved any more, until a restart with an empty or an old disk.
    FillDisk,
    /// SIGTERM. The process leaves when the others can do without it.
    Term,
    /// SIGTERM, and a new start of each process as soon as it has left. Takes as long as their drains.
    TermRestart,
    /// Asks the cluster to move everything off the node.
    Drain,
    /// Ends a drain.
    Undrain,
    /// Cuts the nodes from all other nodes, but not from peers. Adds to earlier cuts.
    Partition,
    /// Cuts the link between two nodes.
    Cut,
    /// Loses what the first of two nodes sends to the second.
    CutOneWay,
    /// Silently cuts the nodes from the peers' segment.
    CutPeerLink,
    /// Cuts the nodes from the peers' segment so that they lose their carrier.
    DownPeerLink,
    /// Loses this percentage of the frames to and from peers.
    Loss(u8),
    /// Delays, loses or throttles some or all of the packets on the nodes' links.
    Impair(Impairment),
    /// Ends all cuts and impairments. Dead and paused nodes stay so.
    Heal,
}

const KINDS: [(&str, FaultKind); 24] = [
    ("kill", FaultKind::Kill),
    ("kill-rack", FaultKind::KillRack),
    ("kill-router", FaultKind::KillRouter),
    ("impostor", FaultKind::Impostor),
    ("dampen", FaultKind::Dampen),
    ("upgrade", FaultKind::Upgrade),
    ("crash", FaultKind::Crash),
    ("pause", FaultKind::Pause),
    ("resume", FaultKind::Resume),
    ("restart", FaultKind::Restart),
    ("wipe-restart", FaultKind::WipeRestart),
    ("stale-restart", FaultKind::StaleRestart),
    ("corrupt-restart", FaultKind::CorruptRestart),
    ("fill-disk", FaultKind::FillDisk),
    ("term", FaultKind::Term),
    ("term-restart", FaultKind::TermRestart),
    ("drain", FaultKind::Drain),
    ("undrain", FaultKind::Undrain),
    ("partition", FaultKind::Partition),
    ("cut", FaultKind::Cut),
    ("cut-one-way", FaultKind::CutOneWay),
    ("cut-peer-link", FaultKind::CutPeerLink),
    ("down-peer-link", FaultKind::DownPeerLink),
    ("heal", FaultKind::Heal),
];

/// A fault, and the nodes that it hits together.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// To whom.
    pub nodes: Vec<NodeRef>,
}

impl FromStr for NodeRef {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let node = match (text, text.split_once(':')) {
            ("leader", _) => Some(Self::Leader),
            ("door", _) => Some(Self::Door),
            ("all", _) => Some(Self::All),
            (_, Some(("owner-of", address))) => address.parse().ok().map(Self::OwnerOf),
            (_, Some(("zone", number))) => number.parse().ok().map(Self::Zone),
            _ => text.parse().ok().map(Self::Number),
        };
        node.with_context(|| {
            format!(
                "`{text}` is no node: use a number, leader, door, owner-of:ADDRESS, zone:N or all"
            )
        })
    }
}

impl FromStr for FaultKind {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Some(percent) = text.strip_prefix("loss:") {
            let percent = percent.parse().ok().filter(|&percent| percent <= 100);
            return percent.map(Self::Loss).context("loss takes 0 to 100");
        }
        match KINDS.iter().find(|(name, _)| *name == text) {
            Some(&(_, kind)) => Ok(kind),
            None => bail!(
                "`{text}` is no fault: use {}, {} or loss:PERCENT",
                KINDS.map(|(name, _)| name).join(", "),
                Impairment::KINDS.join(", ")
            ),
        }
    }
}

impl FromStr for Fault {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (keys, words): (Vec<_>, _) = text.split_whitespace().partition(|it| it.contains('='));
        let mut words = words.into_iter();
        let name = words.next().unwrap_or_default();
        let kind = if Impairment::KINDS.contains(&name) {
            FaultKind::Impair(Impairment::parse(
                name,
                words.next().unwrap_or_default(),
                &keys,
            )?)
        } else {
            ensure!(keys.is_empty(), "`{name}` takes no keys");
            name.parse()?
        };
        let nodes: Vec<_> = words.map(str::parse).collect::<Result<_>>()?;
        match kind {
            FaultKind::Heal => {}
            FaultKind::Loss(_) | FaultKind::Dampen | FaultKind::Upgrade => {
                ensure!(nodes.is_empty(), "{kind} takes no node")
            }
            FaultKind::Impair(it) if it.scope.port == Some(PortKind::Router) => {
                ensure!(nodes.is_empty(), "`port=router` takes no node");
            }
            FaultKind::Cut | FaultKind::CutOneWay => {
                ensure!(nodes.len() == 2, "{kind} takes two nodes");
            }
            _ => ensure!(!nodes.is_empty(), "{kind} needs a node"),
        }
        Ok(Self { kind, nodes })
    }
}

impl TryFrom<String> for Fault {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl fmt::Display for NodeRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(node) => write!(f, "{node}"),
            Self::Leader => f.write_str("leader"),
            Self::Door => f.write_str("door"),
            Self::Zone(zone) => write!(f, "zone:{zone}"),
            Self::All => f.write_str("all"),
            Self::OwnerOf(address) => write!(f, "owner-of:{address}"),
        }
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Loss(percent) => write!(f, "loss:{percent}"),
            Self::Impair(impairment) => impairment.effect.fmt(f),
            _ => f.write_str(KINDS.iter().find(|(_, it)| it == self).ok_or(fmt::Error)?.0),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.kind)?;
        self.nodes
            .iter()
            .try_for_each(|node| write!(f, " {node}"))?;
        match self.kind {
            FaultKind::Impair(impairment) => impairment.scope.fmt(f),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_print_as_they_were_written() {
        for text in [
            "kill leader 2",
            "cut owner-of:2001:db8:1::7 0",
            "loss:5",
            "heal",
            "delay 0.25 zone:1 door",
            "lose 0.5 all port=nodes way=in over=1000 family=ipv6 with=other-zones",
            "throttle 30 leader with=2 connection=1",
            "mtu 1400 port=router peer=198.19.0.0/24",
        ] {
            assert_eq!(text.parse::<Fault>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn nonsense_is_refused() {
        for text in [
            "",
            "kill",
            "maim 1",
            "kill n1",
            "cut 1",
            "loss:101",
            "loss:5 1",
            "delay 5",
            "delay leader",
            "lose 101 1",
            "lose nan 1",
            "kill 1 way=in",
            "lose 5 1 way=up",
            "lose 5 1 port=router",
            "lose 5 1 connection=0",
        ] {
            assert!(text.parse::<Fault>().is_err(), "{text}");
        }
    }
}
