//! All that the failure detector knows, as plain values. Times are ages, so it needs no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ids::NodeId;

use crate::faults::{Answers, Fault, LinkFault, LinkQuality, PeerPath, Role};
use crate::timing::{DELAY_FACTOR, Timing, stretch};

#[derive(Clone, Debug)]
pub(crate) struct Evidence {
    pub(crate) leader: NodeId,
    /// The leader has changed twice lately, so a third change is unlikely to help.
    pub(crate) is_lead_unsteady: bool,
    /// Decisions flow, so whatever a node holds is waited for, and the leader's links are not full.
    pub(crate) is_busy: bool,
    /// That was so until the last leader fell silent. The first heartbeats of this one waited behind nothing.
    pub(crate) follows_busy_leader: bool,
    /// How many suspended nodes have lately turned out to be alive.
    pub(crate) false_alarms: usize,
    /// The leader has lately stepped down for its links, and was elected again.
    pub(crate) has_resigned_in_vain: bool,
    /// The leader is new, and without the others' first reports its own links would look the worst.
    pub(crate) awaits_reports: bool,
    /// The leader's round trip to most nodes.
    pub(crate) distance: Duration,
    /// The shortest time within which a quorum has answered the leader over working links.
    pub(crate) quorum_silence: Duration,
    /// A quorum was silent so lately that not every link can have shown that it works again.
    pub(crate) was_cut_off: bool,
    /// The leader was elected after an outage, from which connections may still be recovering.
    pub(crate) is_after_outage: bool,
    /// For how long a quorum's answers have come too late for leases to be granted.
    pub(crate) quorum_lateness: Duration,
    /// For how long stalled links have kept the leader's log from a quorum, in service or not.
    pub(crate) quorum_stall: Duration,
    /// Every node that has a process, the leader included.
    pub(crate) nodes: BTreeMap<NodeId, NodeEvidence>,
    /// The links that are faulty, or were recently.
    pub(crate) links: Vec<LinkEvidence>,
    /// The loss and the round trip of each link that works.
    pub(crate) measurements: Vec<Measurement>,
    /// Each set of nodes that holds all copies of some slot with sessions.
    pub(crate) copy_sets: Arc<BTreeSet<BTreeSet<NodeId>>>,
    /// Two workers have lately been behind the log at the same time.
    pub(crate) is_overloaded: bool,
    /// Under `routed` steering there are none.
    pub(crate) has_vips: bool,
    /// Since a node was last taken out for anything but its death.
    pub(crate) since_removal: Duration,
}

#[derive(Clone, Debug)]
pub(crate) struct NodeEvidence {
    pub(crate) role: Role,
    /// Why it last lost its role, or a part of it, unless it has it back.
    pub(crate) fault: Option<Fault>,
    /// The same number for all nodes that are configured with the same zone.
    pub(crate) zone: Option<usize>,
    pub(crate) contact: Contact,
    /// Since it last answered a heartbeat.
    pub(crate) silence: Duration,
    /// The nodes that it had lately heard from, on any lane, when it last did, and how long before.
    pub(crate) hears: Vec<(NodeId, Duration)>,
    /// For how long a majority has been waiting for its answers to pings, beyond their round trips.
    /// Zero once it is known to be alive.
    pub(crate) pinged_for: Duration,
    /// The scheduling delay that it last reported.
    pub(crate) delay: Duration,
    pub(crate) worker: Worker,
    /// Its path to the peers in each IP version, and how long that has been so.
    pub(crate) paths: [(PeerPath, Duration); 2],
    /// By IP version: its rack was cut off when probes last showed anything, and it has seen none since.
    pub(crate) is_unproven: [bool; 2],
    /// By IP version: whether its sessions' peers answer.
    pub(crate) answers: [Answers; 2],
    /// It has a vote, a whole Loc-RIB, and nearly all of the log.
    pub(crate) is_caught_up: bool,
    /// The same, but for entries that are slow to reach it.
    pub(crate) is_following: bool,
    /// How often it has lately lost its role, or a part of it.
    pub(crate) failures: u8,
    /// Since a verdict last named it as a suspect.
    pub(crate) healthy_for: Duration,
    /// Since its role last changed, as far as this leader has seen.
    pub(crate) in_role_for: Duration,
}

/// The state of the leader's heartbeat connection to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Contact {
    Open,
    Closed,
    /// Another process answers in the node's name, which proves that this one is gone.
    Replaced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Worker {
    /// The node has not answered this leader yet.
    Unknown,
    Running,
    /// It has been far behind the log that its node has received.
    Lagging {
        lasted: Duration,
        is_advancing: bool,
    },
    Stuck {
        lasted: Duration,
        /// It has said so itself, and only the end of its tenure lets it go on.
        has_halted: bool,
    },
}

/// One complaint about one link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkEvidence {
    pub(crate) by: NodeId,
    pub(crate) of: NodeId,
    pub(crate) fault: LinkFault,
    /// None if it is over.
    pub(crate) lasted: Option<Duration>,
    /// It is a link of the last leader, and has been faulty ever since that stepped down.
    pub(crate) is_inherited: bool,
}

/// What one node has measured of the datagrams from another.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Measurement {
    pub(crate) by: NodeId,
    pub(crate) of: NodeId,
    pub(crate) quality: LinkQuality,
}

impl LinkEvidence {
    pub(super) fn other_end(&self, node: NodeId) -> Option<NodeId> {
        let is_end = node == self.by || node == self.of;
        is_end.then_some(if node == self.by { self.of } else { self.by })
    }
}

impl NodeEvidence {
    pub(super) fn is_in_service(&self) -> bool {
        self.role != Role::OutOfService
    }

    /// Whether it still answers the leader, so that what it has reported is fresh.
    pub(super) fn is_responsive(&self, timing: Timing) -> bool {
        self.contact == Contact::Open && self.silence < timing.hello()
    }

    /// How long before its last answer it had heard from `other`, if it had lately.
    pub(super) fn last_heard(&self, other: NodeId) -> Option<Duration> {
        (self.hears.iter()).find_map(|&(id, age)| (id == other).then_some(age))
    }

    /// Whether its worker is getting on with its work.
    pub(super) fn is_working(&self) -> bool {
        match self.worker {
            Worker::Running => true,
            Worker::Lagging { is_advancing, .. } => is_advancing,
            Worker::Unknown | Worker::Stuck { .. } => false,
        }
    }
}

impl Evidence {
    pub(super) fn all(&self) -> impl Iterator<Item = (NodeId, &NodeEvidence)> {
        self.nodes.iter().map(|(&id, node)| (id, node))
    }

    pub(super) fn in_service(&self) -> impl Iterator<Item = (NodeId, &NodeEvidence)> {
        self.all().filter(|(_, node)| node.is_in_service())
    }

    pub(super) fn is_in_service(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(NodeEvidence::is_in_service)
    }

    /// Whether the peers of an IP version answer any node in service.
    pub(super) fn answers(&self, ip: usize) -> Answers {
        let all = self.in_service().map(|(_, it)| it.answers[ip]);
        all.max().unwrap_or_default()
    }

    /// Whether `count` nodes are most of those in service.
    pub(super) fn is_most(&self, count: usize) -> bool {
        count * 2 > self.in_service().count()
    }

    /// Whether some slot has no copy outside the nodes that `are_lost`.
    pub(super) fn holds_last_copies(&self, are_lost: impl Fn(NodeId) -> bool) -> bool {
        (self.copy_sets.iter()).any(|copies| copies.iter().all(|&copy| are_lost(copy)))
    }

    /// Whether some slot has no copy but that of `id`, and those of the nodes that `are_lost`.
    pub(super) fn is_last_copy(&self, id: NodeId, are_lost: impl Fn(NodeId) -> bool) -> bool {
        let mut own = self.copy_sets.iter().filter(|copies| copies.contains(&id));
        own.any(|copies| copies.iter().all(|&copy| copy == id || are_lost(copy)))
    }

    /// How much sooner a remedy for `id` begins, for the round trips that it will take. One for the
    /// leader takes an election too.
    pub(super) fn head_start(&self, id: NodeId, timing: Timing) -> Duration {
        timing.hello().min(self.distance * 2) * (1 + u32::from(id == self.leader))
    }

    /// How long `id` may be silent.
    pub(crate) fn tolerance(&self, id: NodeId, timing: Timing) -> Duration {
        stretch(timing.dead_after(), self.excuse(id))
    }

    /// The scheduling delay that may explain its silence. Its own counts only as far as another node
    /// shares it. So starved machines get more time, and a node that has just paused gets none.
    pub(super) fn excuse(&self, id: NodeId) -> Duration {
        let delay = |id| self.nodes.get(&id).map_or(Duration::ZERO, |it| it.delay);
        let others = self.in_service().filter(|&(other, _)| other != id);
        let others = others.map(|(_, it)| it.delay).max().unwrap_or_default();
        let observer = (id != self.leader).then(|| delay(self.leader));
        let shared = delay(id).min(others.saturating_mul(DELAY_FACTOR));
        shared.max(observer.unwrap_or_default())
    }
}
