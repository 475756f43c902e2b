//! A stand-in for the worker: it proposes numbered batches, copies tables and catches joiners up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use stratus_cluster::{
    Content, Declaration, Epoch, Event, Holder, Load, LogIndex, Map, MapVersion, NodeId, NodeLoad,
    PathEvidence, PeerCensus, PeerPath, PeerPaths, Progress, Request, RouteBytes, ShardId, SlotId,
    Tenure,
};

pub(crate) const TICK: Duration = Duration::from_millis(20);
const IN_FLIGHT: u64 = 3;
const TABLE_COPY: Duration = Duration::from_millis(100);
const SLOT_COPY: Duration = Duration::from_millis(10);

/// What a test can do to a worker.
#[derive(Clone, Default)]
pub(crate) struct Health {
    pub(crate) stuck: bool,
    pub(crate) peer_link_down: bool,
    /// Its gateway does not answer.
    pub(crate) deaf: bool,
    pub(crate) no_ingress: bool,
    pub(crate) unheard: bool,
    pub(crate) ipv6: PeerPath,
    /// It reports, but takes in no decisions.
    pub(crate) lagging: bool,
    /// It takes in each decision this much later.
    pub(crate) delay: Duration,
    /// Its advertisement interval.
    pub(crate) interval: Duration,
    pub(crate) copies_no_table: bool,
    /// The copies that it begins as an owner never end.
    pub(crate) copies_hang: bool,
    pub(crate) disowns_table: bool,
    pub(crate) waiting_for: Vec<NodeId>,
    pub(crate) longest_hold_time: u16,
    pub(crate) evidence: PathEvidence,
    pub(crate) table: Option<Table>,
}

/// Routes that are spread evenly over the slots and the shards.
#[derive(Clone, Copy)]
pub(crate) struct Table {
    pub(crate) room_bytes: u64,
    pub(crate) slot: RouteBytes,
    pub(crate) shard_bytes: u64,
    /// What the first shard has besides.
    pub(crate) skew_bytes: u64,
}

impl Table {
    fn load(self, me: NodeId, map: &Map) -> Load {
        let weigh = |shard: ShardId| RouteBytes {
            bytes: self.shard_bytes + u64::from(shard.0 == 0) * self.skew_bytes,
            ..RouteBytes::default()
        };
        let shards = ShardId::all().filter(|it| map.shards[usize::from(it.0)].owner == me);
        let owned = (0..)
            .map(SlotId)
            .zip(&map.slots)
            .filter(|(_, it)| it.owner == me);
        Load {
            node: NodeLoad {
                room_bytes: self.room_bytes,
                loc_rib: RouteBytes::default(),
            },
            shards: shards.map(|it| (it, weigh(it))).collect(),
            sessions: Vec::new(),
            slots: owned.map(|(slot, _)| (slot, self.slot)).collect(),
        }
    }
}

impl Health {
    fn peer_paths(&self) -> PeerPaths {
        let ipv4 = match self {
            Health {
                peer_link_down: true,
                ..
            } => PeerPath::NoCarrier,
            Health { deaf: true, .. } => PeerPath::Down,
            Health {
                no_ingress: true, ..
            } => PeerPath::NoIngress,
            Health { unheard: true, .. } => PeerPath::Unheard,
            _ => PeerPath::Up,
        };
        [ipv4, self.ipv6]
    }
}

#[derive(Default)]
pub(crate) struct Worker {
    pub(crate) health: Health,
    pub(crate) map: Option<Arc<Map>>,
    pub(crate) lease: Option<Instant>,
    pub(crate) last_decision: LogIndex,
    pub(crate) snapshot: LogIndex,
    pub(crate) copying_since: Option<Instant>,
    /// Every slot has routes, and its owner has yet to say so of these.
    undeclared: Vec<Declaration>,
    applied: LogIndex,
    unapplied: VecDeque<(Instant, LogIndex)>,
    me: Option<NodeId>,
    tenure: Option<Tenure>,
    proposed: u64,
    decided: u64,
    /// When each joiner will have caught up, until that has been said once.
    joiners: BTreeMap<(SlotId, Epoch, Holder), Option<Instant>>,
}

impl Worker {
    pub(crate) fn handle(&mut self, me: NodeId, event: Event, now: Instant) {
        match event {
            Event::Reset => {
                *self = Worker {
                    health: self.health.clone(),
                    ..Worker::default()
                }
            }
            Event::Snapshot { index, map } => {
                self.take_map(me, map, now);
                (self.snapshot, self.last_decision, self.copying_since) = (index, index, Some(now));
            }
            Event::Map(map) => self.take_map(me, map, now),
            Event::Decisions {
                index, proposer, ..
            } => {
                self.last_decision = index;
                self.decided += u64::from(proposer == me && self.tenure.is_some());
            }
            Event::Proved(_) => {}
            Event::Lease { until } => self.lease = Some(until),
        }
    }

    fn take_map(&mut self, me: NodeId, map: Arc<Map>, now: Instant) {
        if map.tenure(me) != self.tenure {
            (self.tenure, self.proposed, self.decided) = (map.tenure(me), 0, 0);
        }
        let before = std::mem::take(&mut self.joiners);
        let due = (!self.health.copies_hang).then_some(now + SLOT_COPY);
        for (slot, number) in map
            .slots
            .iter()
            .zip(0..)
            .filter(|(slot, _)| slot.owner == me)
        {
            if slot.content != Content::Routes && self.tenure.is_some() {
                self.undeclared.push(Declaration {
                    slot: SlotId(number),
                    epoch: slot.epoch,
                    replaces: slot.content_since,
                    content: Content::Routes,
                });
            }
            for &joiner in &slot.joiners {
                let key = (SlotId(number), slot.epoch, joiner);
                self.joiners
                    .insert(key, before.get(&key).copied().unwrap_or(due));
            }
        }
        (self.me, self.map) = (Some(me), Some(map));
    }

    pub(crate) fn undecided(&self) -> u64 {
        self.proposed - self.decided
    }

    /// `load` is the size of a batch, if any are to be proposed.
    pub(crate) fn tick(
        &mut self,
        load: Option<usize>,
        has_source: bool,
        now: Instant,
    ) -> Vec<Request> {
        if self.health.stuck {
            return Vec::new();
        }
        let may_finish = has_source && !self.health.copies_no_table;
        self.copying_since
            .take_if(|since| may_finish && now >= *since + TABLE_COPY);
        self.unapplied.push_back((now, self.last_decision));
        let is_due = |(came, _): &mut (Instant, LogIndex)| {
            !self.health.lagging && *came + self.health.delay <= now
        };
        while let Some((_, index)) = self.unapplied.pop_front_if(is_due) {
            self.applied = index;
        }
        let seen = self.map.as_ref().map_or(MapVersion(0), |map| map.version);
        let mut requests = vec![Request::Progress(Progress {
            interval: self.health.interval,
            applied: self.applied,
            table_complete: self.copying_since.is_none() && !self.health.disowns_table,
            snapshot: self.snapshot,
            longest_hold_time: self.health.longest_hold_time,
            waiting_for: self.health.waiting_for.clone(),
            linked: Vec::from_iter(self.map.iter().flat_map(|map| map.nodes.keys().copied())),
            peer_census: PeerCensus {
                probes: self.map.as_ref().map_or(0, |map| map.peer_probes),
                ..PeerCensus::default()
            },
            path_evidence: [self.health.evidence, PathEvidence::default()],
            peer_paths: self.health.peer_paths(),
        })];
        if let (Some(table), Some(me), Some(map)) = (self.health.table, self.me, &self.map) {
            requests.push(Request::Load(table.load(me, map)));
        }
        let generation = self.map.as_ref().map_or(0, |map| map.generation);
        requests.extend(
            self.undeclared
                .drain(..)
                .map(|declaration| Request::Declare {
                    generation,
                    declaration,
                }),
        );
        for (&(slot, epoch, joiner), due) in &mut self.joiners {
            if due.take_if(|due| now >= *due).is_some() {
                requests.push(Request::Synced {
                    generation,
                    slot,
                    epoch,
                    joiner,
                });
            }
        }
        let shards = ShardId::all().zip(self.map.iter().flat_map(|map| &map.shards));
        requests.extend(shards.filter_map(|(shard, placement)| {
            let joiner = placement.joiner.filter(|it| Some(it.node) == self.me)?;
            Some(Request::ShardRead {
                generation,
                shard,
                joiner,
            })
        }));
        if let Some((tenure, size)) = self
            .tenure
            .zip(load)
            .filter(|_| self.undecided() < IN_FLIGHT)
        {
            let mut batch = [tenure.0.to_le_bytes(), self.proposed.to_le_bytes()].concat();
            batch.resize(size.max(batch.len()), 0);
            self.proposed += 1;
            requests.push(Request::Propose {
                generation,
                tenure,
                seen,
                batch: Bytes::from(batch),
            });
        }
        requests
    }
}

/// The tenure and the number of a batch.
pub(crate) fn label(batch: &[u8]) -> (Tenure, u64) {
    let word = |at: usize| u64::from_le_bytes(batch[at..at + 8].try_into().unwrap());
    (Tenure(word(0)), word(8))
}
