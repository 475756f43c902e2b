//! Where slots and shards belong while all nodes are well.
//!
//! Preferred nodes are remembered, not computed from the list of nodes, so that they stay put when that list
//! changes: a new node takes its share from the others, a removed one leaves its share to them, and
//! nothing else moves.

use std::collections::BTreeMap;

use ids::NodeId;

use super::layout::ring;
use crate::map::PreferredNodes;
use crate::settings::Settings;

impl PreferredNodes {
    /// Shards go round the ring, and each node has one block of slots.
    pub(super) fn first(settings: &Settings, slots: usize, shards: usize) -> PreferredNodes {
        let ring = Vec::from_iter(ring(settings).into_iter().map(|(node, _)| node));
        let preferred_node_of_slot = |slot| ring.get(block_of(slot, slots, ring.len())).copied();
        let shards = Vec::from_iter(ring.iter().copied().cycle().take(shards));
        let preferred_nodes = PreferredNodes {
            slots: (0..slots).filter_map(preferred_node_of_slot).collect(),
            standbys: shards.clone(),
            shards,
            shards_near: None,
        };
        preferred_nodes.under(settings)
    }

    /// What becomes of them under another configuration.
    pub(super) fn under(&self, settings: &Settings) -> PreferredNodes {
        self.with_shards_near(self.shards_near, settings)
    }

    /// The same with all shards in the zone of `node`, if there is such a node and it has a zone.
    pub(super) fn with_shards_near(&self, node: Option<NodeId>, settings: &Settings) -> Self {
        let (mut preferred_nodes, ring) = (self.clone(), ring(settings));
        preferred_nodes.shards_near = node.filter(|&it| settings.zone(it).is_some());
        let all = Vec::from_iter(ring.iter().map(|&(node, _)| node));
        deal(preferred_nodes.slots.iter_mut().collect(), &all);
        let deciders = match preferred_nodes.shards_near {
            Some(node) => settings.nodes_in_zone_of(node).collect(),
            None => all,
        };
        deal(preferred_nodes.shards.iter_mut().collect(), &deciders);
        for (at, &(owner, zone)) in ring.iter().enumerate() {
            let others = ring[at + 1..].iter().chain(&ring[..at]);
            let has_zones = others.clone().any(|it| it.1 != zone);
            let apart = others.filter(|it| !has_zones || it.1 != zone);
            let standbys = preferred_nodes
                .standbys
                .iter_mut()
                .zip(&preferred_nodes.shards);
            let own = standbys.filter_map(|(standby, &preferred_node)| {
                (preferred_node == owner).then_some(standby)
            });
            deal(own.collect(), &Vec::from_iter(apart.map(|it| it.0)));
        }
        preferred_nodes
    }
}

/// Blocks, because a second modulus would bunch up addresses whose spacing it shares a factor with.
fn block_of(slot: usize, slots: usize, nodes: usize) -> usize {
    slot * nodes / slots
}

/// Gives `nodes` equal shares of `preferred_nodes`, with as few changes as can do that.
fn deal(mut preferred_nodes: Vec<&mut NodeId>, nodes: &[NodeId]) {
    let Some(share) = preferred_nodes.len().checked_div(nodes.len()) else {
        return;
    };
    let mut odd = preferred_nodes.len() % nodes.len();
    let mut counts = BTreeMap::from_iter(nodes.iter().map(|&node| (node, 0)));
    preferred_nodes.retain(|preferred_node| match counts.get_mut(preferred_node) {
        Some(count) if *count < share + odd.min(1) => {
            odd -= usize::from(*count == share);
            *count += 1;
            false
        }
        _ => true,
    });
    let mut takers = Vec::new();
    for _ in &preferred_nodes {
        let taker = *(nodes.iter().min_by_key(|it| counts[it])).expect("there is a node");
        counts.entry(taker).and_modify(|count| *count += 1);
        takers.push(taker);
    }
    // Neighbouring slots have the same update groups.
    takers.sort_unstable();
    for (preferred_node, taker) in preferred_nodes.into_iter().zip(takers) {
        *preferred_node = taker;
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

    use super::*;
    use ids::hashed_slot;

    #[test]
    fn sixty_peers_use_the_nodes_evenly_at_any_spacing_that_is_a_power_of_two() {
        let ipv4 = |at: u128| IpAddr::from(Ipv4Addr::from_bits(0x0a00_0001 + at as u32));
        let ipv6 = |at: u128| IpAddr::from(Ipv6Addr::from_bits((0x2001_0db8 << 96) + 1 + at));
        for configured in [3, 4, 5, 7, 8, 16] {
            for (address, shifts) in [(ipv4 as fn(_) -> _, 0..24), (ipv6, 0..90)] {
                for shift in shifts {
                    let mut load = vec![0; configured];
                    for peer in (0..60).map(|number| address(number << shift)) {
                        load[block_of(hashed_slot(peer).0.into(), ids::SLOTS, configured)] += 1;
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
            load[block_of(hashed_slot(peer.into()).0.into(), ids::SLOTS, 16)] += 1;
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
            vips: 0,
            timing: Default::default(),
            import_fingerprint: 0,
            history: String::new(),
        };
        let mut preferred_nodes = PreferredNodes::first(&settings(2), ids::SLOTS, ids::SHARDS);
        let sizes = Vec::from_iter((2..=16).chain((2..16).rev()));
        for (&had, &nodes) in sizes.iter().zip(&sizes[1..]) {
            let (new, settings) = (preferred_nodes.under(&settings(nodes)), settings(nodes));
            let changed = NodeId::of(&format!("n{}", had.min(nodes)));
            for (old, new) in [
                (&preferred_nodes.slots, &new.slots),
                (&preferred_nodes.shards, &new.shards),
            ] {
                let mut moves = old.iter().zip(new).filter(|(from, to)| from != to);
                assert!(moves.all(|(&from, &to)| from == changed || to == changed));
                for node in settings.node_ids() {
                    let share = new.iter().filter(|&&it| it == node).count();
                    assert!((new.len() / nodes..=new.len().div_ceil(nodes)).contains(&share));
                }
            }
            let mut pairs = new.shards.iter().zip(&new.standbys);
            assert!(
                pairs.all(|(&preferred_node, &standby)| settings.zone(preferred_node)
                    != settings.zone(standby))
            );
            let reads = preferred_nodes
                .standbys
                .iter()
                .zip(&new.standbys)
                .filter(|(from, to)| from != to);
            assert!(reads.count() <= 3 * ids::SHARDS / had.max(nodes));
            preferred_nodes = new;
        }
    }
}
