//! Moving slots off a node that has much more to do than the others.
//!
//! A hash spreads addresses, but it knows nothing of full tables, and every hash has spacings at which
//! it bunches. So the leader gives slots new preferred nodes by what the log has been told of them.
//!
//! Load is counted in sessions and routes, which last. Traffic does not: by the time that a slot has
//! been copied, the burst that it moved for is over, and the copying has only added to it.

use std::collections::BTreeMap;

use ids::{NodeId, SlotId};

use super::view::View;
use crate::faults::Role;
use crate::placement;
use crate::raft::state::{Command, Move, State};
use crate::timing::CALM_AFTER;
use crate::timing::clock::Moment;

/// No node is busy with less than this beside its heaviest slot.
const LIGHT: u64 = 100;

/// The slots of each node, with their weights in sessions.
type Loads = BTreeMap<NodeId, Vec<(SlotId, u64)>>;

#[derive(Default)]
pub(super) struct Balancer {
    next_look: Moment,
    last_seen: Loads,
}

impl Balancer {
    pub(super) fn next(&mut self, view: &View) -> Option<Command> {
        let (state, now) = (view.state, view.local.now());
        (now >= self.next_look).then_some(())?;
        self.next_look = now + CALM_AFTER;
        let before = std::mem::replace(&mut self.last_seen, loads(state));
        is_steady(&before, &self.last_seen).then_some(())?;
        let preferred_nodes = new_preferred_nodes(self.last_seen.clone());
        let is_due = !preferred_nodes.is_empty()
            && state.has_room_for(&preferred_nodes)
            && placement::is_settled(&state.map);
        let moves = preferred_nodes
            .into_iter()
            .map(|(slot, to)| Move::PreferredNode { slot, to });
        is_due.then(|| Command::Move(moves.collect()))
    }
}

/// Empty unless every node may be given more.
fn loads(State { map, reports, .. }: &State) -> Loads {
    if (map.nodes.keys()).any(|&it| map.role(it) != Role::Full || map.is_draining(it)) {
        return Loads::new();
    }
    let mut loads = Loads::from_iter(map.nodes.keys().map(|&node| (node, Vec::new())));
    for (slot, placement) in (0..).map(SlotId).zip(&map.slots) {
        (loads.entry(placement.owner)).and_modify(|it| it.push((slot, reports.weight(slot))));
    }
    loads
}

fn total(slots: &[(SlotId, u64)]) -> u64 {
    slots.iter().map(|it| it.1).sum()
}

/// No slot can be divided, so even the best placement leaves a node up to one slot over its share.
fn beside_heaviest(slots: &[(SlotId, u64)]) -> u64 {
    total(slots) - slots.iter().map(|it| it.1).max().unwrap_or(0)
}

/// Whether no node's load has changed by more than a sixteenth. Tables that are still coming in
/// would be copied half-way, and to the wrong place.
fn is_steady(before: &Loads, now: &Loads) -> bool {
    let is_near = |(before, now): (u64, u64)| before.abs_diff(now) * 16 <= before.max(LIGHT);
    let totals = |loads: &Loads| Vec::from_iter(loads.values().map(|slots| total(slots)));
    before.keys().eq(now.keys()) && totals(before).into_iter().zip(totals(now)).all(is_near)
}

/// Relieves the busiest node if it is a half over its share, until it is at that share.
fn new_preferred_nodes(mut loads: Loads) -> Vec<(SlotId, NodeId)> {
    let share = loads.values().map(|it| total(it)).sum::<u64>() / loads.len().max(1) as u64;
    let busiest = loads.iter().max_by_key(|(_, it)| beside_heaviest(it));
    let busiest = busiest.filter(|(_, it)| beside_heaviest(it) > LIGHT.max(share + share / 2));
    let busiest = busiest.map(|(&node, _)| node);
    let mut slots = (busiest.and_then(|node| loads.remove(&node))).unwrap_or_default();
    let mut preferred_nodes = Vec::new();
    while beside_heaviest(&slots) > share
        && let Some((&to, idlest)) = loads.iter_mut().min_by_key(|(_, it)| total(it))
    {
        // The move that leaves the two most nearly level. The one that takes it has at most its
        // share, so it never becomes the next to be relieved.
        let gap = total(&slots) - total(idlest);
        let uneven = |at: &usize| gap.abs_diff(2 * slots[*at].1);
        let best = (0..slots.len()).min_by_key(uneven);
        let Some(at) = best.filter(|at| uneven(at) < gap) else {
            break;
        };
        preferred_nodes.push((slots[at].0, to));
        idlest.push(slots.swap_remove(at));
    }
    preferred_nodes
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Sixteen nodes with sixteen slots each.
    fn loads(mut weight: impl FnMut(u16) -> u64) -> Loads {
        let mut loads = Loads::new();
        for slot in 0..256 {
            let own = loads.entry(NodeId((slot / 16).into())).or_default();
            own.push((SlotId(slot), weight(slot)));
        }
        loads
    }

    /// Returns how many slots have moved.
    fn settle(loads: &mut Loads) -> usize {
        let mut count = 0;
        while let preferred_nodes @ [_, ..] = &new_preferred_nodes(loads.clone())[..] {
            for &(slot, to) in preferred_nodes {
                let all = loads.values_mut();
                let taken = Vec::from_iter(all.flat_map(|it| it.extract_if(.., |it| it.0 == slot)));
                loads.get_mut(&to).unwrap().extend(taken);
            }
            count += preferred_nodes.len();
            assert!(count < 256, "it never ends");
        }
        count
    }

    fn most(loads: &Loads) -> u64 {
        loads.values().map(|it| total(it)).max().unwrap()
    }

    #[test]
    fn one_heavy_slot_among_clients_stays_and_two_on_one_node_part() {
        let heavy = |at: [u16; 2]| loads(|slot| if at.contains(&slot) { 115 } else { 5 });
        assert_eq!(settle(&mut heavy([0, 16])), 0);
        let mut loads = heavy([0, 1]);
        assert_eq!((settle(&mut loads), most(&loads)), (1, 195));
    }

    #[test]
    fn clients_that_bunch_on_one_node_are_spread_unless_they_are_few() {
        let bunch = |each| loads(|slot| if slot < 16 { each } else { 0 });
        assert_eq!(settle(&mut bunch(6)), 0);
        let mut loads = bunch(75);
        assert_eq!((settle(&mut loads), most(&loads)), (14, 150));
    }

    #[test]
    fn any_load_comes_to_rest_and_the_busiest_node_gains_none() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let (heavy, spread) = (rng.random::<f64>().powi(3), rng.random_range(1..256));
            let mut loads = loads(|slot| match slot < spread && rng.random_bool(heavy) {
                true => rng.random_range(0..500),
                false => rng.random_range(0..8),
            });
            let before = most(&loads);
            settle(&mut loads);
            assert!(most(&loads) <= before);
        }
    }

    #[test]
    fn a_table_that_is_coming_in_is_not_steady() {
        let with = |weight| loads(|slot| if slot == 0 { weight } else { 5 });
        assert!(is_steady(&with(100), &with(105)) && !is_steady(&with(80), &with(100)));
    }
}
