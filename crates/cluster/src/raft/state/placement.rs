//! The only ways in which ownership changes.
//!
//! They keep one rule: the owner and every standby of a slot hold all that its journal has
//! committed since the slot was born. So a node becomes a standby only when the owner says that it
//! has caught up, when it was the owner itself, or when the slot is empty; and only a whole copy
//! becomes the owner. While all copies are out of service nothing can commit, so those that left
//! together stay whole, as *reserves*, until one of them returns.
//!
//! A suspended node's copies become joiners. So commits stop waiting for them in the same entry in
//! which they stop being promotable.

use std::collections::BTreeMap;
use std::sync::Arc;

use ids::{Birth, Epoch, LogIndex, NodeId, SlotId, Tenure};

use super::layout::{Balance, COPIES, Layout, Work, shard_holders};
use super::runs::Choices;
use super::{Declaration, Move, Step, Synced, shards};
use crate::faults::{Fault, Role};
use crate::map::{Content, Holder, Map, Slot};

/// Records why a node in service is about to lose some of its role.
pub(super) fn note_fault(map: &mut Map, node: NodeId, fault: Fault) {
    if map.role(node) == Role::Full && fault.role() < Role::Suspended {
        map.departures = map.departures.saturating_add(1);
    }
    map.vips_stay |= fault == Fault::Unheard;
    (map.nodes.entry(node)).and_modify(|it| it.fault = Some(fault));
}

pub(super) fn restore(map: &mut Map, tenures: &[(NodeId, Tenure)]) {
    for &(node, tenure) in tenures {
        let current = map
            .nodes
            .get_mut(&node)
            .filter(|it| it.tenure == Some(tenure));
        if let Some(node) = current {
            node.fault = None;
        }
    }
}

/// Has each owner that cannot reach the peers change places with a standby that can. A slot that
/// has no such standby is left to the planned moves, which first make a copy.
pub(super) fn hand_over_sessions(map: &mut Map, index: LogIndex) {
    hand_over(
        map,
        |map, slot| map.role(slot.owner) == Role::NoSessions,
        index,
    );
}

/// Has the owner of each slot that `must_go` change places with a standby that can reach the peers.
fn hand_over(map: &mut Map, must_go: impl Fn(&Map, &Slot) -> bool, index: LogIndex) {
    for (number, successor) in successors(map, |slot| must_go(map, slot), &[]) {
        if map.role(successor) < Role::NoSessions {
            step_slot(&mut map.slots[number], Step::HandOver, successor, index);
        }
    }
}

/// Lets the slots of a suspended node go on without it, as far as each keeps two whole copies. It
/// changes places with the standbys of its shards.
pub(super) fn suspend(map: &mut Map, node: NodeId, index: LogIndex) {
    map.suspensions = map.suspensions.wrapping_add(1);
    // An owner that must hand its sessions over would drop the lagging copy with them.
    let can_spare_one = |map: &Map, slot: &Slot| {
        slot.copies().count() >= COPIES
            && slot.lagging.is_none()
            && map.role(slot.owner) != Role::NoSessions
    };
    hand_over(
        map,
        |map, slot| slot.owner == node && can_spare_one(map, slot),
        index,
    );
    for number in 0..map.slots.len() {
        let can_be_spared = can_spare_one(map, &map.slots[number]);
        let slot = &mut map.slots[number];
        let is_node = |it: &Holder| it.node == node;
        if can_be_spared && slot.standbys.iter().any(is_node) || slot.lagging.iter().any(is_node) {
            drop_copy(slot, node);
            // Under a new `since`, no earlier report that it has caught up can promote it.
            slot.lagging = Some(Holder { node, since: index });
            slot.joiners.extend(slot.lagging);
        } else {
            slot.joiners.retain(|it| it.node != node);
        }
    }
    for number in 0..map.shards.len() {
        let shard = map.shards[number];
        if let Some(heir) = shard.standby.filter(|_| shard.owner == node)
            && map.role(heir.node) < Role::Suspended
        {
            shards::step(&mut map.shards[number], Step::HandOver, heir.node, index);
        }
    }
}

/// The next owner of each slot that `must_go` and has a standby, by the slot's number.
fn successors(
    map: &Map,
    must_go: impl Fn(&Slot) -> bool,
    doomed: &[NodeId],
) -> BTreeMap<usize, NodeId> {
    let mut owned = BTreeMap::new();
    for slot in &map.slots {
        *owned.entry(slot.owner).or_default() += 1;
    }
    let mut choices = Choices::default();
    for (number, slot) in map
        .slots
        .iter()
        .enumerate()
        .filter(|(_, slot)| must_go(slot))
    {
        if let Some(successor) = best_standby(map, slot, doomed, &owned) {
            *owned.entry(successor).or_default() += 1;
            choices.add(
                number,
                slot.standbys.iter().map(|standby| standby.node),
                successor,
            );
        }
    }
    choices.in_runs().collect()
}

/// The standby that is fittest to own the slot. The `doomed` are about to be taken out.
fn best_standby(
    map: &Map,
    slot: &Slot,
    doomed: &[NodeId],
    owned: &BTreeMap<NodeId, usize>,
) -> Option<NodeId> {
    let standbys = slot.standbys.iter().map(|standby| standby.node);
    standbys.min_by_key(|&node| {
        let is_cut_off = map.role(node) >= Role::NoSessions;
        (
            doomed.contains(&node),
            is_cut_off,
            map.is_draining(node),
            owned.get(&node),
        )
    })
}

/// Ends the tenures of these nodes.
pub(super) fn take_out(map: &mut Map, doomed: &[NodeId], index: LogIndex) {
    let is_orphaned = |slot: &&mut Slot| slot.copies().all(|copy| doomed.contains(&copy));
    for slot in map.slots.iter_mut().filter(is_orphaned) {
        slot.reserves = slot.standbys.drain(..).map(|it| it.node).collect();
    }
    for &node in doomed {
        end_tenure(map, node, doomed, index);
    }
}

/// The other `doomed` are about to follow, and inherit nothing.
fn end_tenure(map: &mut Map, node: NodeId, doomed: &[NodeId], index: LogIndex) {
    if let Some(it) = map.nodes.get_mut(&node)
        && it.tenure.take().is_some()
    {
        map.departures = map.departures.saturating_add(1);
    }
    map.slots.iter_mut().for_each(|slot| drop_copy(slot, node));
    let successors = successors(map, |slot| slot.owner == node, doomed);
    for (number, slot) in map.slots.iter_mut().enumerate() {
        if slot.owner == node {
            // With no standby the slot stays where it is: the node may be alive, and return.
            let successor = successors.get(&number).copied().unwrap_or(node);
            begin_epoch(slot, successor, index);
        }
    }
    for shard in &mut map.shards {
        shards::drop_copy(shard, node);
        if shard.owner == node {
            shards::give(shard, node, index);
        }
    }
}

/// Begins a node's tenure. Slots that were waiting for it go on under a new epoch.
pub(super) fn bring_in(map: &mut Map, node: NodeId, index: LogIndex) {
    if let Some(it) = map.nodes.get_mut(&node) {
        it.tenure = Some(Tenure::at(index));
        (it.joining, it.fault) = (false, None);
    }
    for slot in map.slots.iter_mut().filter(|slot| slot.involves(node)) {
        slot.reserves.clear();
        begin_epoch(slot, node, index);
    }
}

/// Forgets the copies of a node that is out of service and has restarted. It is still named as the
/// owner of the slots that have no other.
pub(super) fn forget_copies(map: &mut Map, node: NodeId, index: LogIndex) {
    for slot in &mut map.slots {
        slot.reserves.retain(|&reserve| reserve != node);
        if slot.owner == node
            && let Some(reserve) = slot.reserves.pop()
        {
            begin_epoch(slot, reserve, index);
        }
    }
}

/// Finds a holder in service for each shard and VIP whose own is `stranded`, or has a role that
/// does not allow it. A shard goes to its standby or its joiner, however many that node has.
pub(super) fn rehome(map: &mut Map, stranded: impl Fn(&Map, NodeId) -> bool, index: LogIndex) {
    let Some(layout) = Layout::of(map) else {
        return;
    };
    let place = |work, holders: Vec<Vec<NodeId>>| -> Vec<Option<NodeId>> {
        let stays = |&holder: &NodeId| {
            let is_unfit = map.role(holder) > Role::Full && !layout.may_do(work, holder);
            !(stranded(map, holder) || is_unfit)
        };
        let keep = |holders: &Vec<NodeId>| {
            let heirs = holders[1..].iter().filter(|&&it| layout.may_do(work, it));
            Vec::from_iter(holders[..1].iter().chain(heirs).copied().find(stays))
        };
        let kept: Vec<_> = holders.iter().map(keep).collect();
        let targets = layout.assign(work, &kept, Balance::Even);
        let choices = holders.iter().zip(&kept).zip(targets);
        choices
            .map(|((all, kept), to)| (!stays(&all[0])).then(|| *kept.first().unwrap_or(&to)))
            .collect()
    };
    let owners = place(Work::Shards, shard_holders(map));
    let vips = place(Work::Vips, map.vips.iter().map(|&it| vec![it]).collect());
    for (shard, to) in map.shards.iter_mut().zip(owners) {
        to.into_iter().for_each(|it| shards::give(shard, it, index));
    }
    for (vip, to) in map.vips.iter_mut().zip(vips) {
        *vip = to.unwrap_or(*vip);
    }
}

/// Starts these slots again, empty. Returns false if nobody is in service to take them.
pub(super) fn rebirth(map: &mut Map, lost: impl Fn(SlotId) -> bool, index: LogIndex) -> bool {
    let Some(layout) = Layout::of(map) else {
        return false;
    };
    let owners = layout.slot_owners(map, Balance::Even);
    for ((slot, owner), number) in map.slots.iter_mut().zip(owners).zip(0..) {
        if lost(SlotId(number)) {
            let standbys = layout
                .standbys(owner)
                .iter()
                .map(|&node| Holder { node, since: index });
            let standbys = standbys.collect();
            *slot = Slot {
                born: Birth::at(index),
                owner,
                epoch: Epoch::at(index),
                standbys,
                joiners: Vec::new(),
                lagging: None,
                reserves: Vec::new(),
                content: Content::Nothing,
                content_since: index,
            };
        }
    }
    true
}

pub(super) fn promote_joiner(map: &mut Map, synced: &Synced) {
    if synced.applies_to(map) {
        let slot = &mut map.slots[usize::from(synced.slot.0)];
        drop_copy(slot, synced.joiner.node);
        slot.standbys.push(synced.joiner);
    }
}

pub(super) fn declare(map: &mut Map, declaration: &Declaration, index: LogIndex) {
    if declaration.applies_to(map) {
        let slot = &mut map.slots[usize::from(declaration.slot.0)];
        (slot.content, slot.content_since) = (declaration.content, index);
    }
}

pub(super) fn make_move(map: &mut Map, planned: Move, index: LogIndex) {
    match planned {
        Move::Slot {
            slot,
            epoch,
            step,
            node,
        } => {
            let is_current = |slot: &Slot| slot.epoch == epoch && map.tenure(slot.owner).is_some();
            if map.slot(slot).is_some_and(is_current) && map.tenure(node).is_some() {
                step_slot(&mut map.slots[usize::from(slot.0)], step, node, index);
            }
        }
        Move::Shard { shard, step, node } if step == Step::Drop || map.tenure(node).is_some() => {
            if let Some(shard) = map.shards.get_mut(shard) {
                shards::step(shard, step, node, index);
            }
        }
        Move::Vip { vip, to } if map.tenure(to).is_some() => {
            if let Some(vip) = map.vips.get_mut(vip) {
                *vip = to;
            }
        }
        Move::PreferredNode { slot, to } if !map.is_draining(to) => {
            if let Some(preferred_node) =
                (Arc::make_mut(&mut map.preferred_nodes).slots).get_mut(usize::from(slot.0))
            {
                *preferred_node = to;
            }
        }
        Move::ShardsNear(node) => shards::prefer_zone_of(map, node, index),
        Move::Shard { .. } | Move::Vip { .. } | Move::PreferredNode { .. } => {}
    }
}

fn step_slot(slot: &mut Slot, step: Step, node: NodeId, index: LogIndex) {
    match step {
        Step::Join if !slot.involves(node) => slot.joiners.push(Holder { node, since: index }),
        Step::HandOver if slot.standbys.iter().any(|standby| standby.node == node) => {
            slot.standbys.push(Holder {
                node: slot.owner,
                since: index,
            });
            begin_epoch(slot, node, index);
        }
        Step::Drop => drop_copy(slot, node),
        Step::Join | Step::HandOver => {}
    }
}

fn begin_epoch(slot: &mut Slot, owner: NodeId, index: LogIndex) {
    drop_copy(slot, owner);
    slot.owner = owner;
    slot.epoch = Epoch::at(index);
    slot.joiners.clear();
    slot.lagging = None;
}

pub(super) fn drop_copy(slot: &mut Slot, node: NodeId) {
    slot.standbys.retain(|standby| standby.node != node);
    slot.joiners.retain(|joiner| joiner.node != node);
    slot.lagging.take_if(|joiner| joiner.node == node);
}
