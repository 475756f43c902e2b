//! What can be wrong with a node, and what each fault costs it.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What a node is allowed to do. Each step takes more away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Everything.
    Full,
    /// It attracts no packets: it holds no VIP or ECMP next hop, and announces no route.
    NoVips,
    /// It owns no session either, but still votes, is a standby, and decides its shards.
    NoSessions,
    /// Nobody waits for it. It is still sent its journals and its feed, so its return needs no new copies.
    Suspended,
    /// It only votes.
    OutOfService,
}

/// Why a node has less than its full [`Role`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fault {
    /// Peers were not heard through its VIPs, so those are tried elsewhere. It may be the peers' fault.
    Unheard,
    /// It reaches the peers, but the router's packets for its VIPs do not arrive.
    NoIngress,
    /// It cannot reach the peers of some family, and another node can.
    PeersUnreachable,
    /// Its interface towards the peers is down, and another node's is up.
    NoCarrier,
    /// No node has heard from it for a moment.
    Unresponsive,
    /// Its worker is far behind the log.
    Lagging,
    /// Its worker does not report.
    WorkerStuck,
    /// Its worker has stopped for the rest of its tenure.
    WorkerHalted,
    /// Its round trips to the other nodes are far longer than theirs to each other.
    Slow,
    /// Its links lose far more packets than the others'.
    Lossy,
    /// It is at the end of more faulty links between nodes than any other.
    BadLinks,
    /// Most nodes hear nothing from it.
    Silent,
    /// Its connections have closed, or another process has taken its place.
    Crashed,
}

impl Fault {
    /// Whether it lies in the node's links to other nodes, which a leader needs most.
    pub(crate) fn is_of_links(self) -> bool {
        matches!(self, Fault::Slow | Fault::Lossy | Fault::BadLinks)
    }

    /// The least remedy that helps (I15).
    pub fn role(self) -> Role {
        match self {
            Fault::Unheard | Fault::NoIngress => Role::NoVips,
            Fault::PeersUnreachable | Fault::NoCarrier => Role::NoSessions,
            Fault::Unresponsive => Role::Suspended,
            Fault::Lagging
            | Fault::WorkerStuck
            | Fault::WorkerHalted
            | Fault::Slow
            | Fault::Lossy
            | Fault::BadLinks
            | Fault::Silent
            | Fault::Crashed => Role::OutOfService,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Fault::Unheard => "peers were not heard through its ingress addresses",
            Fault::NoIngress => "packets for its ingress addresses do not reach it",
            Fault::PeersUnreachable => "its packets do not reach the peers",
            Fault::NoCarrier => "its link to the peers is down",
            Fault::Unresponsive => "it has stopped answering",
            Fault::Lagging => "it lags behind the log",
            Fault::WorkerStuck => "its worker is stuck",
            Fault::WorkerHalted => "its worker has halted, and its log says why",
            Fault::Slow => "its links to other nodes are slow",
            Fault::Lossy => "its links to other nodes lose packets",
            Fault::BadLinks => "its links to other nodes are faulty",
            Fault::Silent => "it is silent",
            Fault::Crashed => "its connections have closed",
        })
    }
}

/// How a node's path to the peers works in one IP version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerPath {
    /// The node knows of no service address in this version.
    #[default]
    Unused,
    /// Nothing is known to be wrong.
    Up,
    /// The node reaches the peers, but packets that the router sends to it for the cluster are lost.
    NoIngress,
    /// The node does not reach the peers.
    Down,
    /// Likewise, and beyond doubt: the interface has no carrier.
    NoCarrier,
    /// No probe shows a fault, but peers are not heard through its VIPs.
    Unheard,
    /// Like `Down`, and no peer on the link itself answers it either.
    Isolated,
}

/// The paths for IPv4 and for IPv6.
pub type PeerPaths = [PeerPath; 2];

/// What else a node knows of its path to the peers in one IP version. Departures are judged by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathEvidence {
    /// Whether probes pass the router. None while it has no VIP, or has never seen one arrive.
    pub probes_pass: Option<bool>,
    /// A silent peer has lately been heard once this node's ingress had failed over.
    pub failover_helped: bool,
    /// Its route for the service address may not have crossed the fabric yet.
    pub route_is_new: bool,
    /// Only one node has a route, and a hook moves it to the next when that one leaves.
    pub has_hook: bool,
    /// It owns sessions with peers beyond a router.
    pub has_peers: bool,
    /// Since its path was last found faulty, one of those has acknowledged bytes that took no detour.
    pub delivers: bool,
    /// Whether the peers of its sessions answer.
    pub answers: Answers,
}

/// Whether the peers of some sessions answer. The greatest of several holds for them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Answers {
    /// There are no sessions.
    #[default]
    NotAsked,
    /// Each has been called for, and acknowledges nothing.
    None,
    /// At least one has only just been called for.
    Awaited,
    /// At least one has been heard since it was last called for.
    Some,
}

/// How many sessions lack an answer from their peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerCensus {
    /// The last [`Map::peer_probes`](crate::Map::peer_probes) that all the sessions have acted on.
    pub probes: u32,
    /// Those with [`Answers::Awaited`].
    pub awaited: u32,
    /// Those with [`Answers::None`], of IPv4 and of IPv6.
    pub silent: [u32; 2],
    /// The shortest hold time among the silent sessions that have one, in seconds.
    pub shortest_hold_time: Option<u16>,
}

impl PeerCensus {
    pub(crate) fn all_silent(self) -> u32 {
        self.silent[0].saturating_add(self.silent[1])
    }

    /// That of both sets of sessions.
    pub fn and(self, other: PeerCensus) -> PeerCensus {
        let hold_times = [self.shortest_hold_time, other.shortest_hold_time];
        PeerCensus {
            probes: self.probes.min(other.probes),
            awaited: self.awaited.saturating_add(other.awaited),
            silent: [0, 1].map(|ip| self.silent[ip].saturating_add(other.silent[ip])),
            shortest_hold_time: hold_times.into_iter().flatten().min(),
        }
    }
}

/// Among thousands of `peers` some are always dying, so the silence of this many is no evidence against a node.
pub fn silent_by_chance(peers: usize) -> usize {
    if peers > 5_000 { peers / 1_000 } else { 0 }
}

/// How many datagrams a link has carried, and how many of them were lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub(crate) samples: u16,
    pub(crate) lost: u16,
}

impl Tally {
    pub(crate) fn plus(self, other: Tally) -> Tally {
        Tally {
            samples: self.samples.saturating_add(other.samples),
            lost: self.lost.saturating_add(other.lost),
        }
    }
}

/// What one node has lately measured of the datagrams from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkQuality {
    /// Of so many datagrams,
    pub(crate) samples: u8,
    /// so many were lost.
    pub(crate) lost: u8,
    /// Those reach back further on a quiet link than on a busy one. This covers the same time on all.
    pub(crate) lately: Tally,
    pub(crate) round_trip_us: u32,
    /// By how much the mean round trip exceeded that, the shortest.
    pub(crate) jitter_us: u32,
}

impl LinkQuality {
    /// The share that was lost, from 0 to 1. Several in a row count as one.
    pub(crate) fn loss(self) -> f64 {
        f64::from(self.lost) / f64::from(self.samples.max(1))
    }

    /// The part of the round trip that no queue explains. A queue that never empties lengthens even
    /// the shortest, but it comes and goes, where distance is steady.
    pub(crate) fn steady_round_trip(self) -> Duration {
        let queue = Duration::from_micros(self.jitter_us.into()) * 2;
        self.round_trip().saturating_sub(queue)
    }

    /// The shortest round trip of the last second or two.
    pub(crate) fn round_trip(self) -> Duration {
        Duration::from_micros(self.round_trip_us.into())
    }
}

/// What an operator is shown of the datagrams from another node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkStats {
    /// The share of the last 128 that was lost, from 0 to 1.
    pub loss: f64,
    /// The shortest round trip of the last second or two.
    pub round_trip: Duration,
}

/// What one end of a link between two nodes finds wrong with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LinkFault {
    /// A heartbeat or a hello is overdue.
    Silent,
    /// The connection for heartbeats or for the log is closed.
    Closed,
    /// The log's connection delivers nothing, or too little, as when large packets are lost.
    Stalled,
    /// A worker's message is unanswered. An overloaded worker looks the same.
    Unanswered,
    /// The log's connection has been slow to answer, though not yet for long enough to be stalled.
    Late,
    /// The other end says that it hears nothing from this one. It may be unable to tell the leader.
    Unheard,
}
