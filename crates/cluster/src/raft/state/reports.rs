//! What the log has been told of the nodes, so that every member makes the same forecasts.

use std::collections::BTreeMap;

use ids::{NodeId, SlotId};
use serde::{Deserialize, Serialize};

use crate::faults::{PathEvidence, PeerPath};
use crate::load::{Load, NodeLoad, RouteBytes};
use crate::map::Map;

/// A node's load is logged again once it is off by its room divided by this.
const PRECISION: u64 = 128;
/// Or once its slots' weights are off by so many sessions.
const WEIGHT_PRECISION: u64 = 16;
/// In a burst, a full table's changes take about as long to parse as twenty clients take to serve.
const ROUTE_BYTES_PER_SESSION: u64 = 1 << 20;

/// What a node can do for the peers of one IP version, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Grade {
    Nothing,
    Sends,
    SendsAndReceives,
}

/// What is known of a node's path in one IP version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Grades {
    /// What it finds just now.
    pub(crate) found: Grade,
    /// What the probes through the router last showed. A node that has lost its VIP, or has
    /// restarted, finds nothing wrong only because it sees none.
    probed: Grade,
    /// What it can be counted on for.
    pub(crate) trusted: Grade,
    /// Silent peers have lately been heard without its ingress.
    pub(crate) failover_helped: bool,
    /// Its route for the service address may not have crossed the fabric yet.
    pub(crate) route_is_new: bool,
    /// A hook gives it that route only when another node leaves.
    pub(crate) has_hook: bool,
}

/// Why nobody can say which nodes reach the peers of an IP version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Doubt {
    /// Sessions go on, though no node is known to send to their peers. Probes cannot tell whose end is
    /// broken when most are, so any node may be the one that carries them.
    NoProbes,
    /// Probes blame some nodes, and no peer answers the others. Across a cut, probes cannot tell which side has the router.
    NoAnswers,
    /// Several peers are silent and none answers, and a drained node has not been tried, or has not helped so far.
    Silence,
}

impl Grades {
    const SOUND: Grades = Grades {
        found: Grade::SendsAndReceives,
        probed: Grade::SendsAndReceives,
        trusted: Grade::SendsAndReceives,
        failover_helped: false,
        route_is_new: false,
        has_hook: false,
    };

    pub(crate) fn is_unproven(self) -> bool {
        self.probed < self.found
    }

    pub(crate) fn after(self, path: PeerPath, evidence: PathEvidence, has_vips: bool) -> Grades {
        let found = match path {
            // Any peer can raise a suspicion. It counts once a failover has helped.
            PeerPath::Unused | PeerPath::Up | PeerPath::Unheard => Grade::SendsAndReceives,
            PeerPath::NoIngress => Grade::Sends,
            PeerPath::Down | PeerPath::Isolated | PeerPath::NoCarrier => Grade::Nothing,
        };
        let probed = match evidence.probes_pass {
            Some(true) => Grade::SendsAndReceives,
            Some(false) if has_vips => Grade::Sends,
            Some(false) => found,
            None => self.probed,
        };
        let least = if evidence.delivers {
            Grade::Sends
        } else {
            Grade::Nothing
        };
        let trusted = match path {
            PeerPath::Unused => found,
            _ if evidence.failover_helped => found.min(probed).max(least).min(Grade::Sends),
            _ => found.min(probed).max(least),
        };
        Grades {
            found,
            probed,
            trusted,
            failover_helped: evidence.failover_helped,
            route_is_new: evidence.route_is_new && !has_vips,
            has_hook: evidence.has_hook,
        }
    }
}

/// What has changed since the last one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) grades: Vec<(NodeId, [Grades; 2])>,
    pub(crate) loads: Vec<(NodeId, Load)>,
    pub(crate) doubts: [Option<Doubt>; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Reports {
    grades: BTreeMap<NodeId, [Grades; 2]>,
    /// By IP version.
    pub(crate) doubts: [Option<Doubt>; 2],
    /// They outlast a restart, as the next process will hardly have other room.
    pub(super) nodes: BTreeMap<NodeId, NodeLoad>,
    /// By slot and by shard, and not by node, so that work which is on the move is counted once.
    slots: Vec<RouteBytes>,
    shards: Vec<RouteBytes>,
    sessions: BTreeMap<SlotId, u32>,
}

impl Reports {
    pub(super) fn take(&mut self, report: Report, map: &Map) {
        self.grades.extend(report.grades);
        self.doubts = report.doubts;
        self.slots.resize(map.slots.len(), RouteBytes::default());
        self.shards.resize(map.shards.len(), RouteBytes::default());
        for (node, load) in report.loads {
            for (shard, bytes) in load.shards {
                let number = usize::from(shard.0);
                if map.shards.get(number).is_some_and(|it| it.owner == node) {
                    self.shards[number] = bytes;
                }
            }
            self.nodes.insert(node, load.node);
            let is_own = |it: &(SlotId, u32)| map.slot(it.0).is_some_and(|it| it.owner == node);
            self.sessions
                .extend(load.sessions.into_iter().filter(is_own));
            for (slot, route_bytes) in load.slots {
                if map.slot(slot).is_some_and(|it| it.owner == node) {
                    self.slots[usize::from(slot.0)] = route_bytes;
                }
            }
        }
        self.grades.retain(|node, _| map.nodes.contains_key(node));
        self.nodes.retain(|node, _| map.nodes.contains_key(node));
    }

    /// A node that enters service has yet to announce its routes, whatever it said in its last tenure.
    pub(super) fn note_new_routes(&mut self, node: NodeId) {
        let grades = self.grades.entry(node).or_insert([Grades::SOUND; 2]);
        grades.iter_mut().for_each(|it| it.route_is_new = true);
    }

    /// Whether a hook has yet to move the route of some IP version to a node that stays.
    pub(crate) fn awaits_hook(&self, map: &Map) -> bool {
        let staying = || map.in_service().filter(|&node| !map.is_draining(node));
        (0..2).any(|ip| {
            staying().any(|node| self.grades(node)[ip].has_hook)
                && staying().all(|node| self.grades(node)[ip].route_is_new)
        })
    }

    pub(crate) fn has_doubts(&self) -> bool {
        self.doubts.iter().any(Option::is_some)
    }

    pub(crate) fn grades(&self, node: NodeId) -> [Grades; 2] {
        (self.grades.get(&node).copied()).unwrap_or([Grades::SOUND; 2])
    }

    pub(super) fn slot(&self, number: usize) -> RouteBytes {
        self.slots.get(number).copied().unwrap_or_default()
    }

    /// The work that a slot makes for its owner, in sessions.
    pub(crate) fn weight(&self, slot: SlotId) -> u64 {
        u64::from(self.sessions(slot)) + self.slot(slot.0.into()).bytes / ROUTE_BYTES_PER_SESSION
    }

    /// About how many the cluster has.
    pub(crate) fn session_count(&self) -> usize {
        self.sessions.values().map(|&it| it as usize).sum()
    }

    fn sessions(&self, slot: SlotId) -> u32 {
        self.sessions.get(&slot).copied().unwrap_or(0)
    }

    pub(super) fn shard(&self, number: usize) -> RouteBytes {
        self.shards.get(number).copied().unwrap_or_default()
    }

    /// Whether `load` is far enough from what the log has to be worth an entry.
    pub(crate) fn is_news(&self, node: NodeId, load: &Load) -> bool {
        let (logged, now) = (self.nodes.get(&node).copied(), load.node);
        let logged = logged.unwrap_or_default();
        let slots = (load.slots.iter()).map(|&(slot, it)| it.distance(self.slot(slot.0.into())));
        let shards =
            (load.shards.iter()).map(|&(shard, it)| it.distance(self.shard(shard.0.into())));
        let parts = shards.chain([now.loc_rib.distance(logged.loc_rib)]);
        let sessions = (load.sessions.iter()).map(|&(slot, it)| it.abs_diff(self.sessions(slot)));
        let weights =
            (slots.clone().map(|it| it / ROUTE_BYTES_PER_SESSION)).chain(sessions.map(u64::from));
        now.room_bytes != logged.room_bytes
            || weights.sum::<u64>() >= WEIGHT_PRECISION
            || slots.chain(parts).fold(0, u64::saturating_add) > now.room_bytes / PRECISION
    }
}
