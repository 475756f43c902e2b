//! Where slots and shards belong while all nodes are well.
//!
//! Homes are remembered, not computed from the list of nodes, so that they stay put when that list
//! changes: a new node takes its share from the others, a removed one leaves its share to them, and
//! nothing else moves.

use std::collections::BTreeMap;

use ids::NodeId;

use super::layout::ring;
use crate::map::Homes;
use crate::settings::Settings;

impl Homes {
    /// Shards go round the ring, and each node has one block of slots.
    pub(super) fn first(settings: &Settings, slots: usize, shards: usize) -> Homes {
        let ring = Vec::from_iter(ring(settings).into_iter().map(|(node, _)| node));
        let home_of_slot = |slot| ring.get(block_of(slot, slots, ring.len())).copied();
        let shards = Vec::from_iter(ring.iter().copied().cycle().take(shards));
        let homes = Homes {
            slots: (0..slots).filter_map(home_of_slot).collect(),
            standbys: shards.clone(),
            shards,
        };
        homes.under(settings)
    }

    /// What becomes of them under another configuration.
    pub(super) fn under(&self, settings: &Settings) -> Homes {
        let (mut homes, ring) = (self.clone(), ring(settings));
        let all = Vec::from_iter(ring.iter().map(|&(node, _)| node));
        deal(homes.slots.iter_mut().collect(), &all);
        deal(homes.shards.iter_mut().collect(), &all);
        for (at, &(owner, zone)) in ring.iter().enumerate() {
            let others = ring[at + 1..].iter().chain(&ring[..at]);
            let has_zones = others.clone().any(|it| it.1 != zone);
            let apart = others.filter(|it| !has_zones || it.1 != zone);
            let standbys = homes.standbys.iter_mut().zip(&homes.shards);
            let own = standbys.filter_map(|(standby, &home)| (home == owner).then_some(standby));
            deal(own.collect(), &Vec::from_iter(apart.map(|it| it.0)));
        }
        homes
    }
}

/// Blocks, because a second modulus would bunch up addresses whose spacing it shares a factor with.
fn block_of(slot: usize, slots: usize, nodes: usize) -> usize {
    slot * nodes / slots
}

/// Gives `nodes` equal shares of `homes`, with as few changes as can do that.
fn deal(mut homes: Vec<&mut NodeId>, nodes: &[NodeId]) {
    let Some(share) = homes.len().checked_div(nodes.len()) else {
        return;
    };
    let mut odd = homes.len() % nodes.len();
    let mut counts = BTreeMap::from_iter(nodes.iter().map(|&node| (node, 0)));
    homes.retain(|home| match counts.get_mut(home) {
        Some(count) if *count < share + odd.min(1) => {
            odd -= usize::from(*count == share);
            *count += 1;
            false
        }
        _ => true,
    });
    for home in homes {
        *home = *(nodes.iter().min_by_key(|it| counts[it])).expect("there is a node");
        counts.entry(*home).and_modify(|count| *count += 1);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

    use super::*;
    use ids::slot_of;

    #[test]
    fn sixty_peers_use_the_nodes_evenly_at_any_spacing_that_is_a_power_of_two() {
        let ipv4 = |at: u128| IpAddr::from(Ipv4Addr::from_bits(0x0a00_0001 + at as u32));
        let ipv6 = |at: u128| IpAddr::from(Ipv6Addr::from_bits((0x2001_0db8 << 96) + 1 + at));
        for configured in [3, 4, 5, 7, 8, 16] {
            for (address, shifts) in [(ipv4 as fn(_) -> _, 0..24), (ipv6, 0..90)] {
                for shift in shifts {
                    let mut load = vec![0; configured];
                    for peer in (0..60).map(|number| address(number << shift)) {
                        load[block_of(slot_of(peer).0.into(), ids::SLOTS, configured)] += 1;
                    }
                    let most = load.iter().max().unwrap();
                    assert!(
                        2 * most <= 3 * 60usize.div_ceil(configured),
                        "{shift}: {load:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn peers_as_far_apart_as_there_are_slots_use_the_nodes_evenly() {
        let mut load = [0; 16];
        for number in 0..96 {
            let peer = Ipv4Addr::from_bits(0x0a00_0001 + number * ids::SLOTS as u32);
            load[block_of(slot_of(peer.into()).0.into(), ids::SLOTS, 16)] += 1;
        }
        assert!(load.iter().all(|&it| it <= 9), "{load:?}");
    }

    #[test]
    fn a_node_that_is_added_or_removed_moves_only_its_own_share() {
        let settings = |nodes: usize| Settings {
            nodes: Vec::from_iter((0..nodes).map(|it| crate::NodeSettings {
                name: format!("n{it}"),
                zone: Some(format!("z{}", it % 3)),
            })),
            text: String::new(),
            doors: 0,
            timing: Default::default(),
            import_fingerprint: 0,
            history: String::new(),
        };
        let mut homes = Homes::first(&settings(2), ids::SLOTS, ids::SHARDS);
        let sizes = Vec::from_iter((2..=16).chain((2..16).rev()));
        for (&had, &nodes) in sizes.iter().zip(&sizes[1..]) {
            let (new, settings) = (homes.under(&settings(nodes)), settings(nodes));
            let changed = NodeId::of(&format!("n{}", had.min(nodes)));
            for (old, new) in [(&homes.slots, &new.slots), (&homes.shards, &new.shards)] {
                let mut moves = old.iter().zip(new).filter(|(from, to)| from != to);
                assert!(moves.all(|(&from, &to)| from == changed || to == changed));
                for node in settings.node_ids() {
                    let share = new.iter().filter(|&&it| it == node).count();
                    assert!((new.len() / nodes..=new.len().div_ceil(nodes)).contains(&share));
                }
            }
            let mut pairs = new.shards.iter().zip(&new.standbys);
            assert!(pairs.all(|(&home, &standby)| settings.zone(home) != settings.zone(standby)));
            let reads = homes
                .standbys
                .iter()
                .zip(&new.standbys)
                .filter(|(from, to)| from != to);
            assert!(reads.count() <= 3 * ids::SHARDS / had.max(nodes));
            homes = new;
        }
    }
}
