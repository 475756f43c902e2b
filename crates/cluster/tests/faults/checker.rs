//! Checks every event that any worker is given against what the cluster promises to workers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use stratus_cluster::{Birth, Epoch, Event, LogIndex, Map, MapVersion, NodeId, Role, Slot, Tenure};

use crate::worker::{Worker, label};

/// One generation's log, as told by whichever node applied each entry first.
#[derive(Default)]
pub(crate) struct History {
    pub(crate) maps: BTreeMap<MapVersion, (Arc<Map>, Instant)>,
    pub(crate) decisions: BTreeMap<LogIndex, (NodeId, Tenure, u64)>,
    next_number: BTreeMap<(NodeId, Tenure), u64>,
}

#[derive(Default)]
pub(crate) struct Checker {
    pub(crate) generations: BTreeMap<u64, History>,
    /// The generation and the end of each process's lease.
    leases: BTreeMap<NodeId, (u64, Instant)>,
    pub(crate) tenures_ended: usize,
    /// How often a node lost its VIPs or its sessions, and stayed in service.
    pub(crate) limits: usize,
    pub(crate) suspensions: usize,
    pub(crate) rebirths: usize,
    /// An operator has bootstrapped a second cluster on purpose.
    pub(crate) allows_split_brain: bool,
    /// The standbys of the first slot that have asked to be dropped.
    pub(crate) damaged: Vec<stratus_cluster::Holder>,
}

impl Checker {
    pub(crate) fn process_ended(&mut self, node: NodeId) {
        self.leases.remove(&node);
    }

    /// Called before `worker` takes the event.
    pub(crate) fn observe(&mut self, me: NodeId, worker: &Worker, event: &Event, now: Instant) {
        let own = worker.map.as_deref();
        match event {
            Event::Reset => self.process_ended(me),
            Event::Snapshot { map, .. } => {
                assert_eq!(map.tenure(me), None, "a snapshot in service");
                self.observe_map(me, worker, map, now);
            }
            Event::Map(map) => self.observe_map(me, worker, map, now),
            Event::Decisions {
                index,
                proposer,
                batch,
                ..
            } => {
                self.observe_decision(worker, *index, *proposer, label(batch));
            }
            Event::Proved(_) => {}
            Event::Lease { until } => {
                let map = own.expect("a lease without a map");
                assert!(map.tenure(me).is_some(), "a lease out of service");
                assert!(worker.copying_since.is_none(), "a lease without a table");
                let is_rival =
                    |&(other, ends): &(u64, Instant)| other != map.generation && ends > now;
                assert!(
                    *until <= now || self.allows_split_brain || !self.leases.values().any(is_rival),
                    "two generations hold leases"
                );
                self.leases.insert(me, (map.generation, *until));
            }
        }
    }

    fn observe_decision(
        &mut self,
        worker: &Worker,
        index: LogIndex,
        proposer: NodeId,
        (tenure, number): (Tenure, u64),
    ) {
        let map = worker.map.as_ref().expect("decisions without a map");
        assert_eq!(
            map.tenure(proposer),
            Some(tenure),
            "a decision outside its tenure"
        );
        let history = self.generations.entry(map.generation).or_default();
        let (&version, _) = history
            .maps
            .range(..MapVersion::at(index))
            .next_back()
            .unwrap();
        assert_eq!(map.version, version, "a map was skipped");
        let previous = history.decisions.range(..index).next_back();
        assert_eq!(
            worker.last_decision,
            previous.map_or(LogIndex(0), |(&index, _)| index),
            "a decision was skipped"
        );
        let decision = (proposer, tenure, number);
        if let Some(first) = history.decisions.insert(index, decision) {
            assert_eq!(first, decision, "two decisions at one index");
        } else {
            let next = history.next_number.entry((proposer, tenure)).or_default();
            assert_eq!(number, *next, "a proposal was lost, repeated or overtaken");
            *next += 1;
        }
    }

    fn observe_map(&mut self, me: NodeId, worker: &Worker, map: &Arc<Map>, now: Instant) {
        match &worker.map {
            Some(old) => assert!(old.generation == map.generation && old.version <= map.version),
            None => assert_eq!(map.tenure(me), None, "a predecessor's tenure"),
        }
        assert!(
            map.tenure(me).is_none() || worker.copying_since.is_none(),
            "in service without a table"
        );
        let history = self.generations.entry(map.generation).or_default();
        if let Some((first, _)) = history.maps.get(&map.version) {
            return assert!(first == map, "two maps of one version");
        }
        check_map(map);
        if let Some((_, (old, _))) = history.maps.last_key_value() {
            let mut before = Arc::clone(old);
            for dropped in (self.damaged.iter()).filter(|it| !map.slots[0].standbys.contains(it)) {
                (Arc::make_mut(&mut before).slots[0].standbys).retain(|it| it != dropped);
            }
            check_change(&before, map);
            self.tenures_ended += old
                .in_service()
                .filter(|&node| map.tenure(node).is_none())
                .count();
            let is_limited = |&node: &NodeId| map.role(node) > old.role(node);
            for node in map.in_service().filter(is_limited) {
                match map.role(node) {
                    Role::Suspended => self.suspensions += 1,
                    _ => self.limits += 1,
                }
            }
            let slots = old.slots.iter().zip(&map.slots);
            self.rebirths += slots
                .filter(|(old, new)| old.born != new.born && old.born > Birth(1))
                .count();
        }
        history.maps.insert(map.version, (map.clone(), now));
    }
}

fn check_map(map: &Map) {
    for slot in &map.slots {
        let others: Vec<NodeId> = slot
            .standbys
            .iter()
            .chain(&slot.joiners)
            .map(|it| it.node)
            .collect();
        assert!(
            others
                .iter()
                .all(|&node| node != slot.owner && map.tenure(node).is_some())
        );
        assert_eq!(others.iter().collect::<BTreeSet<_>>().len(), others.len());
        assert!(
            map.tenure(slot.owner).is_some() || others.is_empty(),
            "a standby was not promoted"
        );
        let is_out = |node| map.tenure(node).is_none();
        assert!(slot.reserves.is_empty() || slot.copies().all(is_out));
    }
    let mut holders = map
        .shards
        .iter()
        .map(|shard| shard.owner)
        .chain(map.vips.iter().copied());
    assert!(map.in_service().next().is_none() || holders.all(|node| map.tenure(node).is_some()));
    assert_eq!(map.vips.len(), map.settings.vips);
}

fn check_change(old: &Map, new: &Map) {
    assert!(old.version < new.version);
    for node in old.in_service().filter(|&node| new.tenure(node).is_some()) {
        assert_eq!(old.tenure(node), new.tenure(node));
        assert_eq!(old.nodes[&node].incarnation, new.nodes[&node].incarnation);
    }
    for (before, after) in old.slots.iter().zip(&new.slots) {
        check_slot_change(old, before, new, after);
    }
    for (before, after) in old.shards.iter().zip(&new.shards) {
        let moved =
            before.owner != after.owner || old.tenure(before.owner) != new.tenure(after.owner);
        assert_eq!(
            after.epoch,
            if moved {
                Epoch(new.version.0)
            } else {
                before.epoch
            }
        );
    }
}

fn check_slot_change(old: &Map, before: &Slot, new: &Map, after: &Slot) {
    let reborn = before.born != after.born;
    let moved = reborn
        || before.owner != after.owner
        || old.tenure(before.owner) != new.tenure(after.owner);
    assert_eq!(
        after.epoch,
        if moved {
            Epoch(new.version.0)
        } else {
            before.epoch
        }
    );
    let suspended = after.lagging.filter(|it| it.since == new.version.index());
    assert!(!moved || after.joiners == suspended.as_slice());
    assert!(after.lagging.is_none_or(|it| after.joiners.contains(&it)));
    if let Some(holder) = suspended {
        let lagged = !moved && before.lagging.is_some_and(|it| it.node == holder.node);
        let was_whole = before.copies().any(|copy| copy == holder.node);
        assert_eq!(new.role(holder.node), Role::Suspended);
        assert!(
            lagged || was_whole && after.copies().count() >= 2,
            "a suspension left one copy, or began with none"
        );
    }
    let survives = |&node: &NodeId| old.tenure(node).is_some() && new.tenure(node).is_some();
    if reborn {
        // A shadow drops its sessions on purpose.
        return assert!(
            !new.cluster_mode.speaks() || !before.copies().any(|node| survives(&node)),
            "reborn with a copy in service"
        );
    }
    assert!(
        before.copies().any(|node| node == after.owner),
        "the new owner had no whole copy"
    );
    if old.tenure(after.owner).is_none() && new.tenure(after.owner).is_some() {
        assert!(
            !old.nodes[&after.owner].joining,
            "a new process inherited its predecessor's slot"
        );
    }
    for reserve in &after.reserves {
        assert!(
            before.copies().any(|copy| copy == *reserve)
                && old.nodes[reserve].incarnation == new.nodes[reserve].incarnation,
            "a reserve from nowhere"
        );
    }
    for standby in &after.standbys {
        let was_owner = standby.node == before.owner && standby.since == new.version.index();
        let caught_up = !moved && before.joiners.contains(standby);
        assert!(
            before.standbys.contains(standby) || was_owner || caught_up,
            "a standby from nowhere"
        );
    }
    let active = new
        .nodes
        .values()
        .filter(|node| node.tenure.is_some() && !node.draining)
        .count();
    let least = before.copies().filter(survives).count().min(active).min(3);
    assert!(
        after.copies().count() + usize::from(suspended.is_some()) >= least,
        "a copy was dropped too early"
    );
}
