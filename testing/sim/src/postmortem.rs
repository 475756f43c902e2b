//! The last lines of a failed run's trace: what each node makes of the cluster, and where each
//! peer's session is placed.

use std::collections::BTreeMap;

use cluster::{Holder, Map, NodeId, Status};
use tracing::{debug, info};

use crate::world::World;

pub(crate) fn describe(world: &World) {
    for machine in &world.machines {
        let Some(Status {
            map: Some(map),
            leader,
            ready,
            settled,
            ..
        }) = machine.status(world.now)
        else {
            info!("{} is in no cluster", machine.name);
            continue;
        };
        let states = map.nodes.keys().map(|&id| (name(world, id), map.state(id)));
        let states: BTreeMap<_, _> = states.collect();
        let (leader, version) = (leader.map(|id| name(world, id)), map.version);
        info!(
            ?leader,
            ready,
            settled,
            ?version,
            "{} sees {states:?}",
            machine.name
        );
        describe_slots(world, &map);
    }
}

/// Only those that hold a peer, or are being copied.
fn describe_slots(world: &World, map: &Map) {
    let names = |all: &[Holder]| Vec::from_iter(all.iter().map(|one| name(world, one.node)));
    for (number, slot) in map.slots.iter().enumerate() {
        let mut slots = world.plan.peers.iter().map(|p| map.slot_of(p.end()));
        let peer = slots.position(|slot| usize::from(slot.0) == number);
        if peer.is_some() || !slot.joiners.is_empty() {
            let (standbys, joiners) = (names(&slot.standbys), names(&slot.joiners));
            let owner = name(world, slot.owner);
            debug!(?peer, ?standbys, ?joiners, "  slot {number} is on {owner}");
        }
    }
}

fn name(world: &World, id: NodeId) -> &str {
    (world.node_of(id)).map_or("?", |node| &world.machines[node].name)
}
