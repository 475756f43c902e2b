//! Whether the cluster can do without a node.
//!
//! Every planned departure is decided here, as an entry is applied, so each is judged after all
//! those before it in the log. A node that is drained, removed or let go counts as gone from then
//! on, whether or not it has stopped: somebody has been told that it may.
//!
//! The others must keep the majority, and the [`Forecast`] must find that they can carry its work.
//! The same two say how many failures the cluster can take.
//!
//! A process that asks to leave goes through three stages. It *waits*, and serves on, while the
//! others could not do without it. It *drains* while they could, and waits again if that changes.
//! It is *released* once it holds nothing, [peers are heard](super::peer_check) without it, and the leader has just heard from enough of the others.
//!
//! A drained node that still runs is the *last resort*: it works again while no other reaches the peers as well, or none is known to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use ids::{Incarnation, NodeId};

use super::forecast::{Forecast, PEERS, Stage, describe_doubts};
use super::layout::COPIES;
use super::{Doubt, Grade, NodeDetails, PeerCheck, State};
use crate::faults::{Fault, Role};
use crate::map::{Map, NodeState, Slot};

impl State {
    /// Marks the nodes that are to hold nothing. Of those that ask to leave, the earliest goes first.
    pub(super) fn mark_draining(&self, map: &mut Map) {
        let configured: BTreeSet<NodeId> = map.settings.node_ids().collect();
        let mut queue = Vec::new();
        for ((&id, node), details) in map.nodes.iter_mut().zip(self.details.values()) {
            let may_begin = !details.peer_check.keeps_working();
            node.draining = details.drained_by_operator && may_begin
                || details.released
                || !configured.contains(&id);
            let asked = details.asked_to_leave.filter(|_| may_begin);
            queue.extend(asked.map(|asked| (asked, id)));
        }
        for id in self.last_resorts(map) {
            map.nodes.entry(id).and_modify(|it| it.draining = false);
        }
        queue.sort();
        for (_, id) in queue {
            let can_go = self.can_spare(map, id, |other| map.tenure(other).is_some())
                && self.harm_without(map, id, |_| true).is_none();
            map.nodes.entry(id).and_modify(|it| it.draining |= can_go);
        }
    }

    /// The drained nodes that are spared a proven fault which has cost every other node its ingress or its sessions.
    fn last_resorts(&self, map: &Map) -> Vec<NodeId> {
        // Any peer can cause an ingress failover, and a suspension says nothing of the path to the peers.
        let proven_role = |node: &NodeId| match map.nodes[node].fault {
            None | Some(Fault::Unheard | Fault::Unresponsive) => Role::Full,
            Some(fault) => fault.role(),
        };
        let works = |&it: &NodeId| !map.is_draining(it) && map.role(it) < Role::Suspended;
        let best = (map.in_service().filter(works).map(|it| proven_role(&it))).min();
        // Without ingress a node finds no fault, also one that it has shared with the others.
        let is_proven = |&it: &NodeId| !self.reports.grades(it).iter().any(|it| it.is_unproven());
        let spares = self.spares(map).filter(is_proven);
        spares.filter(|it| Some(proven_role(it)) < best).collect()
    }

    /// The drained nodes that could be a last resort.
    pub(crate) fn spares<'a>(&'a self, map: &'a Map) -> impl Iterator<Item = NodeId> + 'a {
        map.in_service().filter(|&node| {
            let details = &self.details[&node];
            details.drained_by_operator
                && !(details.drain_is_forced || details.released)
                && map.settings.has_node(node)
        })
    }

    /// Whether the vote of `node` can be counted on. The operator may stop a last resort at any time.
    pub(super) fn stays(&self, map: &Map, node: NodeId) -> bool {
        !map.is_draining(node) && !self.details[&node].drained_by_operator
    }

    /// The processes that have asked to leave, and hold nothing.
    pub(crate) fn awaiting_release(&self) -> impl Iterator<Item = (NodeId, Incarnation)> + '_ {
        self.incarnations().filter(|(node, _)| {
            let details = self.details.get(node);
            details.is_some_and(|it| {
                it.asked_to_leave.is_some() && !it.released && it.peer_check == PeerCheck::Done
            }) && !self.map.holds_anything(*node)
                && !self.forwards_after_removal(*node)
        })
    }

    /// Whether a steering hook's route may still lead to this removed node, which gets no peer check.
    pub(super) fn forwards_after_removal(&self, node: NodeId) -> bool {
        let map = &self.map;
        !map.settings.has_node(node) && map.tenure(node).is_some() && self.reports.awaits_hook(map)
    }

    /// Whether this process may exit, if those `present` have just answered the leader. Nodes that
    /// are out of service count too: they vote, and it has nothing left to hand over.
    pub(crate) fn may_release(
        &self,
        node: NodeId,
        leaver: Incarnation,
        present: &[NodeId],
    ) -> bool {
        self.awaiting_release().any(|it| it == (node, leaver))
            && (!self.roster.votes(leaver)
                || self.can_spare(&self.map, node, |other| present.contains(&other)))
    }

    /// Until a node has been in service, the generation has no session to lose.
    pub(crate) fn has_served(&self) -> bool {
        self.map.departures > 0 || self.map.in_service().next().is_some()
    }

    pub(crate) fn is_released(&self, node: NodeId) -> bool {
        self.details.get(&node).is_some_and(|it| it.released)
    }

    fn can_spare(&self, map: &Map, node: NodeId, is_well: impl Fn(NodeId) -> bool) -> bool {
        let stays = |other| other != node && self.stays(map, other) && is_well(other);
        self.spare_votes(map, stays) >= 0
    }

    /// Why the cluster cannot do without `node`, if it cannot.
    pub(crate) fn why_needed(
        &self,
        map: &Map,
        node: NodeId,
        is_well: impl Fn(NodeId) -> bool,
    ) -> Option<String> {
        let name = &map.nodes.get(&node)?.name;
        let is_well = |other| map.tenure(other).is_some() && is_well(other);
        if map.tenure(node).is_none() && map.slots.iter().any(|slot| slot.involves(node)) {
            return Some(format!(
                "{name} is down, and may have the last copies of some sessions until it is back \
                 or they have been given up"
            ));
        }
        if !self.can_spare(map, node, is_well) {
            let others = map.nodes.keys().copied().filter(|&other| other != node);
            return Some(format!(
                "without {name} there would be no majority, and every session would end ({})",
                self.absences(map, others, is_well)
            ));
        }
        let harm = (self.last_path(map, node)).or_else(|| self.harm_without(map, node, is_well))?;
        Some(format!("without {name} {harm}"))
    }

    /// What would be lost with a drained `node` that reaches some peers better than all that take work.
    /// Unless it is a last resort it is given none, so no forecast misses it, but undraining it is then the remedy.
    fn last_path(&self, map: &Map, node: NodeId) -> Option<String> {
        map.tenure(node).filter(|_| map.is_draining(node))?;
        let best = |node, ip: usize| {
            let it = self.reports.grades(node)[ip];
            it.found.max(it.trusted)
        };
        let working = || map.in_service().filter(|&it| !map.is_draining(it));
        let trusted = self.reports.grades(node).map(|it| it.trusted);
        let is_best = |&ip: &usize| {
            working()
                .map(|it| best(it, ip))
                .max()
                .is_some_and(|it| it < trusted[ip])
        };
        let peers = PEERS[(0..trusted.len()).find(is_best)?];
        Some(format!(
            "no node would exchange packets with {peers}, whose sessions end unless it is undrained"
        ))
    }

    /// What it would cost to move the work of `node` to those that are well.
    fn harm_without(
        &self,
        map: &Map,
        node: NodeId,
        is_well: impl Fn(NodeId) -> bool,
    ) -> Option<String> {
        map.tenure(node).filter(|_| !map.is_draining(node))?;
        let stage = match self.map.is_draining(node) {
            true => Stage::Begun,
            false => Stage::Planned,
        };
        self.harm(map, map, |it| it == node || !is_well(it), stage)
    }

    /// What it would cost to change from `map` to `new`, while the nodes that `go` take no work.
    pub(super) fn harm(
        &self,
        map: &Map,
        new: &Map,
        go: impl Fn(NodeId) -> bool,
        stage: Stage,
    ) -> Option<String> {
        let removed = map
            .in_service()
            .filter(|&it| new.settings.node_ids().all(|kept| kept != it));
        if let Some(harm) = { removed }.find_map(|it| self.last_path(map, it)) {
            return Some(harm);
        }
        let before = Forecast::of(map, &self.reports, |_| false)?;
        Forecast::of(new, &self.reports, go)?.harm(&before, new, &self.reports, stage)
    }

    /// How many of the nodes that `count` could go before the log stops, or leases do.
    fn spare_votes(&self, map: &Map, count: impl Fn(NodeId) -> bool) -> isize {
        let is_current =
            |node, voter| (map.nodes.get(&node)).is_some_and(|it| it.incarnation == Some(voter));
        let for_the_log = (self.roster).spare(|node, voter| is_current(node, voter) && count(node));
        for_the_log.min(self.voters.beyond_half(&count))
    }

    fn redundancy(&self) -> Redundancy {
        let map = &*self.map;
        let serves = |node| map.role(node) < Role::Suspended && !self.is_released(node);
        let copies = |slot: &Slot| slot.copies().filter(|&node| serves(node)).count();
        let fewest_copies = map.slots.iter().map(copies).min().unwrap_or(0);
        let spare_votes = usize::try_from(self.spare_votes(map, serves)).unwrap_or(0);
        let reason = |&node| Some((node, self.why_needed(map, node, |_| true)?));
        let leaving = (self.details.iter()).filter(|(_, it)| it.asked_to_leave.is_some());
        let cut_off = BTreeMap::from_iter(
            map.in_service()
                .filter_map(|it| Some((it, self.shortfall(it)?))),
        );
        let is_sound = |it| map.role(it) == Role::Full || self.is_only_tested(it);
        let suspicion = |&node| Some((node, self.why_unconfirmed(node, cut_off.get(&node))?));
        Redundancy {
            unconfirmed: map.nodes.keys().filter_map(suspicion).collect(),
            doubts: describe_doubts(&self.reports).collect(),
            degraded: !map
                .settings
                .node_ids()
                .all(|it| serves(it) && is_sound(it) && self.voters.contains(it))
                || !cut_off.is_empty()
                || fewest_copies < COPIES.min(map.settings.nodes.len()),
            failures_tolerated: self
                .harmless_failures(spare_votes.min(fewest_copies.saturating_sub(1))),
            needed: BTreeMap::from_iter(map.nodes.keys().filter_map(reason)),
            last_resorts: (map.in_service())
                .filter(|&it| !map.is_draining(it) && !self.stays(map, it))
                .collect(),
            unchecked: (self.peer_checks())
                .filter(|&(node, check)| {
                    map.is_draining(node)
                        || check == PeerCheck::Recalled && !self.details[&node].has_passed_drain()
                })
                .map(|(node, _)| node)
                .collect(),
            leaving: leaving.map(|(&node, _)| node).collect(),
            cut_off,
        }
    }

    /// Whether all that speaks against `node` is a silent peer, which may be dead.
    fn is_only_tested(&self, node: NodeId) -> bool {
        self.map
            .nodes
            .get(&node)
            .is_some_and(|it| it.fault == Some(Fault::Unheard))
            && !self
                .reports
                .grades(node)
                .iter()
                .any(|it| it.failover_helped)
            && self.shortfall(node).is_none()
    }

    /// Why the fault that is found with `node` may not be its own.
    fn why_unconfirmed(&self, node: NodeId, shortfall: Option<&Fault>) -> Option<&'static str> {
        match self.map.nodes[&node].fault.or(shortfall.copied())? {
            Fault::Unheard if self.is_only_tested(node) => {
                Some("no fault is known, as a peer that is down is silent too")
            }
            Fault::NoIngress | Fault::PeersUnreachable
                if self.reports.doubts.contains(&Some(Doubt::NoAnswers)) =>
            {
                Some("no peer answers the other nodes, so the fault may as well be theirs")
            }
            _ => None,
        }
    }

    /// How `node` reaches the peers worse than another in service does, or may.
    fn shortfall(&self, node: NodeId) -> Option<Fault> {
        let (reports, own) = (&self.reports, self.reports.grades(node));
        let shortfall = |ip: usize| match reports.doubts[ip] == Some(Doubt::NoProbes) {
            true => Some(Grade::Nothing),
            false => (self.map.in_service())
                .any(|it| reports.grades(it)[ip].trusted > own[ip].found.max(own[ip].trusted))
                .then_some(own[ip].found),
        };
        Some(match (0..own.len()).filter_map(shortfall).min()? {
            Grade::Nothing => Fault::PeersUnreachable,
            _ => Fault::NoIngress,
        })
    }

    /// How many nodes, up to `most`, can fail together and leave work that the others can carry.
    fn harmless_failures(&self, most: usize) -> usize {
        let (map, reports) = (&*self.map, &*self.reports);
        let is_stranded = map.in_service().any(|it| self.last_path(map, it).is_some());
        let Some(before) = Forecast::of(map, reports, |_| false).filter(|_| !is_stranded) else {
            return 0;
        };
        let is_harmless = |failed: &Vec<NodeId>| {
            let after = Forecast::of(map, reports, |it| failed.contains(&it));
            after.is_some_and(|it| it.harm(&before, map, reports, Stage::Begun).is_none())
        };
        let mut sets = vec![Vec::new()];
        let with_one_more = |set: Vec<NodeId>| {
            let last = set.last().copied();
            let later = map.in_service().filter(move |&it| Some(it) > last);
            later.map(move |it| [&set[..], &[it]].concat())
        };
        let holds = |_: &usize| {
            sets = Vec::from_iter(
                std::mem::take(&mut sets)
                    .into_iter()
                    .flat_map(with_one_more),
            );
            sets.iter().all(is_harmless)
        };
        (0..most).take_while(holds).count()
    }

    /// Says which of `nodes` cannot be counted on, and why.
    pub(super) fn absences(
        &self,
        map: &Map,
        nodes: impl Iterator<Item = NodeId>,
        is_well: impl Fn(NodeId) -> bool,
    ) -> String {
        let absence = |node| {
            let why = match map.state(node) {
                NodeState::Up if !self.stays(map, node) => "is drained",
                NodeState::Up if is_well(node) => return None,
                NodeState::Up => "is stuck, or cut off from the peers",
                NodeState::Down => "is down",
                NodeState::Joining => "is still joining",
                NodeState::Draining => "is draining",
                NodeState::Drained => "is drained",
            };
            Some(format!("{} {why}", map.nodes.get(&node)?.name))
        };
        let mut all: Vec<String> = nodes.filter_map(absence).collect();
        all.sort();
        match all.is_empty() {
            true => "too few nodes are running".to_owned(),
            false => all.join(", "),
        }
    }
}

/// What the cluster can still lose.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Redundancy {
    /// A configured node is out of service, is no voter, or reaches the peers worse than another, or some slot lacks a copy.
    pub degraded: bool,
    /// How many more nodes, whichever they are, may fail at once with no session lost.
    pub failures_tolerated: usize,
    /// The nodes that the others cannot do without, each with the reason.
    pub needed: BTreeMap<NodeId, String>,
    /// The drained nodes that work for now, as no other reaches the peers as well.
    pub last_resorts: BTreeSet<NodeId>,
    /// The departing nodes without which the peers have yet to be heard.
    pub unchecked: BTreeSet<NodeId>,
    /// The nodes whose process has asked to leave.
    pub leaving: BTreeSet<NodeId>,
    /// The nodes in service that reach the peers worse than another, whether or not a remedy helps.
    pub cut_off: BTreeMap<NodeId, Fault>,
    /// The nodes whose fault, there or in the map, may not be their own, each with the reason.
    pub unconfirmed: BTreeMap<NodeId, &'static str>,
    /// What is not known about the paths to the peers, and bars every departure.
    pub doubts: Vec<String>,
}

/// A [`Redundancy`] that whoever first reads it works out. Sixteen nodes can fail in so many ways
/// that this would make the member's heartbeats late.
#[derive(Clone, Debug)]
pub struct LazyRedundancy(Arc<LazyLock<Redundancy, Box<dyn FnOnce() -> Redundancy + Send>>>);

impl LazyRedundancy {
    pub(crate) fn of(state: &State) -> LazyRedundancy {
        let without_draft =
            |(&node, it): (_, &NodeDetails)| (node, NodeDetails { draft: None, ..*it });
        let state = State {
            map: state.map.clone(),
            roster: state.roster.clone(),
            details: state.details.iter().map(without_draft).collect(),
            reports: state.reports.clone(),
            waits: Default::default(),
            lost: Default::default(),
            voters: state.voters.clone(),
            releases: Default::default(),
            secrets: Default::default(),
            ..*state
        };
        LazyRedundancy(Arc::new(LazyLock::new(Box::new(move || {
            state.redundancy()
        }))))
    }
}

impl Default for LazyRedundancy {
    fn default() -> LazyRedundancy {
        LazyRedundancy(Arc::new(LazyLock::new(Box::new(Redundancy::default))))
    }
}

impl Deref for LazyRedundancy {
    type Target = Redundancy;

    fn deref(&self) -> &Redundancy {
        &self.0
    }
}
