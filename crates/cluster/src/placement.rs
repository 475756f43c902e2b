//! The moves that lead from the map as it is to the [`Layout`].
//!
//! A slot gets there in up to three steps: the missing nodes join, the owner hands over, and only
//! then is the surplus dropped, so the number of copies never falls first. The plan is a function
//! of the map alone. A new leader therefore carries on where the last one stopped, and any node can
//! tell whether the cluster has settled.
//!
//! A shard takes the same steps, so its next owner has read it before the last one stops deciding.

use std::collections::BTreeMap;

use ids::{NodeId, SlotId};

use crate::map::{Map, Shard, Slot};
use crate::raft::state::{Balance, Layout, Move, Step, Work};

/// Copies that one node may be sending, and receiving, at a time. Even an empty slot takes four
/// round trips, so a far node needs many. An owner sends the routes of one at a time over each link.
/// A joiner fetches the old values of each lot by a walk of the whole table, so it needs few lots.
const COPIES_AT_ONCE: usize = 64;
/// Slots, and shards, that may change their owner in one entry. A drain ignores this.
const HANDOVERS_AT_ONCE: usize = 8;

/// The next few moves. There are none while all that is left waits for joiners to catch up.
pub(crate) fn next_moves(map: &Map, balance: Balance) -> Vec<Move> {
    let Some(layout) = Layout::of(map) else {
        return Vec::new();
    };
    let mut moves = slot_moves(map, &layout, balance);
    moves.extend(shard_moves(map, &layout));
    let holders: Vec<_> = map.vips.iter().map(|&holder| vec![holder]).collect();
    let targets = layout.assign(Work::Vips, &holders, Balance::Even);
    let mut budget = Budget::default();
    for (vip, (&from, to)) in map.vips.iter().zip(targets).enumerate() {
        if from != to && (budget.take_handover() || !layout.may_do(Work::Vips, from)) {
            moves.push(Move::Vip { vip, to });
        }
    }
    moves
}

/// Joiners need no budget, as each node paces its own reads.
fn shard_moves(map: &Map, layout: &Layout) -> Vec<Move> {
    let owners = layout.shard_owners(map, Balance::Even);
    let mut budget = Budget::default();
    // A new owner would wait for a slot that nobody serves (I7), where the old one goes on.
    let can_decide =
        (map.slots.iter()).all(|it| map.tenure(it.owner).is_some() || !map.is_awaited(it));
    let moves = map.shards.iter().zip(owners).enumerate();
    let moves = moves.filter_map(|(shard, (placement, owner))| {
        let (step, node) = shard_step(placement, owner, layout.shard_standby(shard, owner))?;
        let is_allowed = step != Step::HandOver
            || !layout.may_do(Work::Shards, placement.owner)
            || can_decide && budget.take_handover();
        is_allowed.then_some(Move::Shard { shard, step, node })
    });
    moves.collect()
}

/// What can be done now to give a shard that owner and that standby.
fn shard_step(shard: &Shard, owner: NodeId, standby: Option<NodeId>) -> Option<(Step, NodeId)> {
    let next = if shard.owner == owner {
        standby
    } else {
        Some(owner)
    };
    let [standby, joiner] = [shard.standby, shard.joiner].map(|it| it.map(|it| it.node));
    match next {
        None => Some((Step::Drop, joiner.or(standby)?)),
        Some(_) if standby == Some(owner) => Some((Step::HandOver, owner)),
        Some(_) if standby == next => Some((Step::Drop, joiner?)),
        Some(node) => (joiner != next).then_some((Step::Join, node)),
    }
}

/// Whether every copy is restored, and nothing is left to move.
pub(crate) fn is_settled(map: &Map) -> bool {
    map.slots
        .iter()
        .all(|slot| slot.joiners.is_empty() && map.tenure(slot.owner).is_some())
        && map.shards.iter().all(|shard| shard.joiner.is_none())
        && next_moves(map, Balance::Even).is_empty()
}

/// Whether `node` has a whole copy of every slot of which it should have one.
pub(crate) fn has_its_copies(map: &Map, node: NodeId) -> bool {
    let Some(layout) = Layout::of(map) else {
        return false;
    };
    map.slots
        .iter()
        .zip(layout.slot_owners(map, Balance::Lazy))
        .all(|(slot, owner)| {
            let is_wanted = owner == node || layout.standbys(owner).contains(&node);
            !is_wanted || map.tenure(slot.owner).is_none() || slot.copies().any(|copy| copy == node)
        })
}

fn slot_moves(map: &Map, layout: &Layout, balance: Balance) -> Vec<Move> {
    let owners = layout.slot_owners(map, balance);
    let mut slots: Vec<_> = map.slots.iter().zip(owners).zip(0..).collect();
    slots.retain(|((slot, _), _)| map.tenure(slot.owner).is_some());
    let mut budget = Budget::left_in(map);
    // The slots in most danger get the first turns to be copied. Among those the owners alternate,
    // as each sends one copy at a time to a joiner.
    let mut turns = budget.sending.clone();
    slots.sort_by_cached_key(|&((slot, owner), _)| {
        let joins = steps(slot, owner, layout)
            .into_iter()
            .filter(|(step, _)| *step == Step::Join)
            .count();
        let turn = turns.entry(slot.owner).or_default();
        *turn += joins;
        let copies = slot.copies().filter(|&copy| layout.is_active(copy)).count();
        (copies, if joins > 0 { *turn } else { 0 })
    });
    let mut moves = Vec::new();
    for ((slot, owner), number) in slots {
        for (step, node) in steps(slot, owner, layout) {
            let allowed = match step {
                Step::Join => budget.take_copy(slot.owner, node),
                Step::HandOver => !layout.may_do(Work::Slots, slot.owner) || budget.take_handover(),
                Step::Drop => true,
            };
            if allowed {
                moves.push(Move::Slot {
                    slot: SlotId(number),
                    epoch: slot.epoch,
                    step,
                    node,
                });
            }
        }
    }
    moves
}

/// What can be done now to bring a slot to `owner` and that owner's standbys.
fn steps(slot: &Slot, owner: NodeId, layout: &Layout) -> Vec<(Step, NodeId)> {
    let wanted: Vec<NodeId> = [&[owner], layout.standbys(owner)].concat();
    let is_whole = |node: &NodeId| slot.copies().any(|copy| copy == *node);
    let all_whole = wanted.iter().all(is_whole);
    // A handover drops the joiners, so it waits for them unless the owner has to go.
    if slot.owner != owner
        && is_whole(&owner)
        && (all_whole || !layout.may_do(Work::Slots, slot.owner))
    {
        return vec![(Step::HandOver, owner)];
    }
    let droppable = slot
        .joiners
        .iter()
        .chain(slot.standbys.iter().filter(|_| all_whole));
    let surplus = droppable
        .map(|holder| holder.node)
        .filter(|node| !wanted.contains(node));
    let missing = wanted.iter().filter(|&&node| !slot.involves(node));
    surplus
        .map(|node| (Step::Drop, node))
        .chain(missing.map(|&node| (Step::Join, node)))
        .collect()
}

#[derive(Default)]
struct Budget {
    sending: BTreeMap<NodeId, usize>,
    receiving: BTreeMap<NodeId, usize>,
    handovers: usize,
}

impl Budget {
    fn left_in(map: &Map) -> Budget {
        let mut budget = Budget::default();
        for slot in &map.slots {
            for joiner in &slot.joiners {
                budget.count_copy(slot.owner, joiner.node);
            }
        }
        budget
    }

    fn count_copy(&mut self, from: NodeId, to: NodeId) {
        *self.sending.entry(from).or_default() += 1;
        *self.receiving.entry(to).or_default() += 1;
    }

    fn take_copy(&mut self, from: NodeId, to: NodeId) -> bool {
        let busiest = self.sending.get(&from).max(self.receiving.get(&to));
        let has_room = busiest.is_none_or(|&copies| copies < COPIES_AT_ONCE);
        if has_room {
            self.count_copy(from, to);
        }
        has_room
    }

    fn take_handover(&mut self) -> bool {
        self.handovers += 1;
        self.handovers <= HANDOVERS_AT_ONCE
    }
}
