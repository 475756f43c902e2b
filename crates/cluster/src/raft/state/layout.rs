//! Where everything should be.
//!
//! The configured nodes stand in a ring that alternates zones. Each slot and shard has a
//! [*preferred node*](super::preferred_nodes) among them, and VIPs go round the ring by their numbers. Work is on its preferred node
//! whenever its preferred node may do it, so a node's loss and return moves only that node's share.
//!
//! All slots of one owner have the same standbys, the next two in the ring: a chunk of exported
//! routes then crosses two links and not fifteen, and a death stalls two other owners, not all.
//!
//! The shards of one owner have their standbys on all the other nodes, so that all share a takeover.

use std::collections::BTreeMap;
use std::sync::Arc;

use ids::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::runs::Choices;
use crate::faults::Role;
use crate::map::{Map, PreferredNodes, Shard};
use crate::settings::Settings;

const STANDBYS: usize = 2;
/// The copies of each slot, where there are nodes enough.
pub(crate) const COPIES: usize = 1 + STANDBYS;

/// What to do with work whose preferred node cannot take it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Balance {
    /// Leave them on an active node that holds them, however much it has.
    Lazy,
    /// Spread them so that no node has more than its share.
    Even,
}

/// The kinds of work that have one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    Vips,
    Slots,
    Shards,
}

pub(crate) struct Layout {
    ring: Vec<NodeId>,
    preferred_nodes: Arc<PreferredNodes>,
    /// The nodes that may be given things, and the standbys for each one's slots.
    active: BTreeMap<NodeId, Vec<NodeId>>,
    roles: BTreeMap<NodeId, Role>,
    /// The same number for the active nodes of one zone.
    zones: BTreeMap<NodeId, Option<usize>>,
    best_role: Role,
    vips_stay: bool,
}

impl Layout {
    /// None if nobody is in service. Draining nodes are active only if there are no others.
    pub(crate) fn of(map: &Map) -> Option<Layout> {
        let ring = ring(&map.settings);
        let is_active = |&(node, _): &Zoned| {
            map.nodes
                .get(&node)
                .is_some_and(|it| it.tenure.is_some() && !it.draining)
        };
        let mut active: Vec<Zoned> = ring.iter().copied().filter(is_active).collect();
        if active.is_empty() {
            active = map.in_service().map(|node| (node, None)).collect();
        }
        let count = |all: &[Zoned], zone| all.iter().filter(|it| it.1 == zone).count();
        let is_depleted = |zone| 2 * count(&active, zone) < count(&ring, zone);
        let standbys =
            (0..active.len()).map(|at| (active[at].0, next_in_ring(&active, at, is_depleted)));
        let roles = active.iter().map(|&(node, _)| (node, map.role(node)));
        let layout = Layout {
            ring: ring.iter().map(|&(node, _)| node).collect(),
            preferred_nodes: map.preferred_nodes.clone(),
            active: standbys.collect(),
            best_role: roles.clone().map(|(_, role)| role).min()?,
            roles: roles.collect(),
            zones: (active
                .iter()
                .map(|&(node, _)| (node, map.settings.zone(node))))
            .collect(),
            vips_stay: map.vips_stay,
        };
        (!layout.ring.is_empty()).then_some(layout)
    }

    pub(crate) fn is_active(&self, node: NodeId) -> bool {
        self.active.contains_key(&node)
    }

    /// Work for which no active node is fit goes to the least unfit.
    pub(crate) fn may_do(&self, work: Work, node: NodeId) -> bool {
        let enough = match work {
            Work::Vips => Role::Full,
            Work::Slots => Role::NoVips,
            Work::Shards => Role::NoSessions,
        };
        (self.roles.get(&node)).is_some_and(|&role| role <= enough.max(self.best_role))
    }

    pub(crate) fn standbys(&self, owner: NodeId) -> &[NodeId] {
        self.active.get(&owner).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn slot_owners(&self, map: &Map, balance: Balance) -> Vec<NodeId> {
        let holders = map.slots.iter().map(|slot| {
            let joiners = slot.joiners.iter().map(|joiner| joiner.node);
            slot.copies().chain(joiners).collect()
        });
        self.assign(Work::Slots, &holders.collect::<Vec<_>>(), balance)
    }

    pub(crate) fn shard_owners(&self, map: &Map, balance: Balance) -> Vec<NodeId> {
        self.assign(Work::Shards, &shard_holders(map), balance)
    }

    /// One in another zone, if there is any. Elsewhere, rendezvous hashing keeps the choice as nodes come and go.
    pub(crate) fn shard_standby(&self, shard: usize, owner: NodeId) -> Option<NodeId> {
        let others = self.active.keys().copied().filter(|&it| it != owner);
        others
            .filter(|&it| self.may_do(Work::Shards, it))
            .max_by_key(|node| {
                let is_apart = self.zones.get(node) != self.zones.get(&owner);
                (
                    is_apart,
                    self.preferred_nodes.standbys.get(shard) == Some(node),
                    xxh3_64_with_seed(&node.0.to_le_bytes(), shard as u64),
                )
            })
    }

    /// The right owner for each of some things, given who holds each now, its owner first.
    pub(crate) fn assign(
        &self,
        work: Work,
        holders: &[Vec<NodeId>],
        balance: Balance,
    ) -> Vec<NodeId> {
        let preferred_nodes = match work {
            Work::Vips => &self.ring,
            Work::Slots => &self.preferred_nodes.slots,
            Work::Shards => &self.preferred_nodes.shards,
        };
        let active = self.active.keys().copied();
        let everybody: Vec<NodeId> = active.filter(|&node| self.may_do(work, node)).collect();
        let stays = matches!(work, Work::Vips) && self.vips_stay;
        let share = match balance {
            Balance::Lazy => usize::MAX,
            // Between two nodes a failover ends at once, so sharing out would undo it.
            Balance::Even if stays && self.active.len() == 2 => usize::MAX,
            // One for each IP version.
            Balance::Even if stays => holders.len().div_ceil(everybody.len()).max(2),
            Balance::Even => holders.len().div_ceil(everybody.len()),
        };
        let mut load: BTreeMap<NodeId, usize> = everybody.iter().map(|&node| (node, 0)).collect();
        let mut owners: Vec<Option<NodeId>> = vec![None; holders.len()];
        // The cheapest choice comes first: preferred node, the owner, another holder, anybody.
        for choice in usize::from(stays)..4 {
            let mut shared_out = Choices::default();
            for (number, owner) in owners.iter_mut().enumerate().filter(|(_, it)| it.is_none()) {
                let (candidates, limit) = match choice {
                    0 => (
                        std::slice::from_ref(&preferred_nodes[number % preferred_nodes.len()]),
                        usize::MAX,
                    ),
                    1 => (holders[number].get(..1).unwrap_or_default(), share),
                    2 => (holders[number].as_slice(), share),
                    _ => (everybody.as_slice(), usize::MAX),
                };
                let loads = candidates
                    .iter()
                    .filter_map(|node| Some((*load.get(node)?, *node)));
                if let Some((least, node)) = loads.min().filter(|&(least, _)| least < limit) {
                    load.insert(node, least + 1);
                    *owner = Some(node);
                    if work == Work::Slots && candidates.len() > 1 {
                        shared_out.add(number, candidates.iter().copied(), node);
                    }
                }
            }
            (shared_out.in_runs()).for_each(|(number, node)| owners[number] = Some(node));
        }
        owners.into_iter().flatten().collect()
    }
}

pub(super) fn shard_holders(map: &Map) -> Vec<Vec<NodeId>> {
    let nodes = |shard: &Shard| shard.holders().map(|it| it.node).collect();
    map.shards.iter().map(nodes).collect()
}

type Zoned<'a> = (NodeId, Option<&'a str>);

/// The first node of each zone, then the second of each, and so on.
pub(super) fn ring(settings: &Settings) -> Vec<Zoned<'_>> {
    let mut seen: BTreeMap<Option<&str>, usize> = BTreeMap::new();
    let mut ranked = Vec::new();
    for it in &settings.nodes {
        let zone = it.zone.as_deref();
        let rank = seen.entry(zone).or_default();
        ranked.push((*rank, zone, NodeId::of(&it.name)));
        *rank += 1;
    }
    ranked.sort_by_key(|&(rank, zone, _)| (rank, zone));
    ranked
        .into_iter()
        .map(|(_, zone, node)| (node, zone))
        .collect()
}

/// The nodes after `at`, passing over those in a zone that has a copy while there are others.
///
/// Two zones are enough to outlast the loss of one. So the third copy is not sought in a zone that
/// `is_depleted`, whose last nodes would otherwise need the memory for every session.
fn next_in_ring<'a>(
    ring: &[Zoned<'a>],
    at: usize,
    is_depleted: impl Fn(Option<&'a str>) -> bool,
) -> Vec<NodeId> {
    let mut rest: Vec<Zoned> = ring[at + 1..].iter().chain(&ring[..at]).copied().collect();
    let mut chosen = vec![ring[at]];
    while chosen.len() <= STANDBYS && !rest.is_empty() {
        let is_new =
            |zone: Option<&str>| zone.is_none() || chosen.iter().all(|&(_, used)| used != zone);
        let is_sought = |&(_, zone): &Zoned<'a>| {
            is_new(zone) && (chosen.len() == 1 || zone.is_none() || !is_depleted(zone))
        };
        let next = rest.iter().position(is_sought).unwrap_or(0);
        chosen.push(rest.remove(next));
    }
    chosen[1..].iter().map(|&(node, _)| node).collect()
}
