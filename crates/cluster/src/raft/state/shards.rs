//! The only ways in which a shard's holders change.
//!
//! Any node may be given any shard, as the new owner itself sees to it that its inputs are complete
//! (I7). Standbys and joiners only spare it the read.

use std::sync::Arc;

use ids::{Epoch, LogIndex, NodeId, ShardId};

use super::{Balance, Layout, Step};
use crate::map::{Holder, Map, Shard};

/// Begins an epoch without the old owner. The new one keeps what it has been fed.
pub(super) fn give(shard: &mut Shard, owner: NodeId, index: LogIndex) {
    let fed = shard.holders().skip(1).find(|it| it.node == owner);
    drop_copy(shard, owner);
    shard.since = fed.map_or(index, |it| it.since);
    (shard.owner, shard.epoch) = (owner, Epoch::at(index));
}

/// Every owner has yet to read its shard, so a standby that has not is no worse a choice.
pub(super) fn name_standbys(map: &mut Map, since: LogIndex) {
    let Some(layout) = Layout::of(map) else {
        return;
    };
    for (number, shard) in map.shards.iter_mut().enumerate() {
        let node = layout.shard_standby(number, shard.owner);
        shard.standby = node.map(|node| Holder { node, since });
    }
}

/// Prefers the zone of `node` for all shards, or no zone. Shards that have nothing to read go there at once.
pub(super) fn prefer_zone_of(map: &mut Map, node: Option<NodeId>, index: LogIndex) {
    map.preferred_nodes = Arc::new(map.preferred_nodes.with_shards_near(node, &map.settings));
    let Some(layout) = Layout::of(map).filter(|_| !map.has_routes()) else {
        return;
    };
    let owners = layout.shard_owners(map, Balance::Even);
    for (number, (shard, owner)) in map.shards.iter_mut().zip(owners).enumerate() {
        if shard.owner != owner {
            give(shard, owner, index);
        }
        let standby = layout.shard_standby(number, owner);
        if shard.standby.map(|it| it.node) != standby {
            shard.standby = standby.map(|node| Holder { node, since: index });
        }
        shard.joiner = None;
    }
}

pub(super) fn step(shard: &mut Shard, step: Step, node: NodeId, index: LogIndex) {
    match step {
        Step::Join if shard.holder(node).is_none() => {
            shard.joiner = Some(Holder { node, since: index });
        }
        Step::HandOver if shard.standby.is_some_and(|it| it.node == node) => {
            let former = shard.holder(shard.owner);
            give(shard, node, index);
            shard.standby = former;
        }
        Step::Drop => drop_copy(shard, node),
        Step::Join | Step::HandOver => {}
    }
}

pub(super) fn promote_joiner(map: &mut Map, shard: ShardId, joiner: Holder) {
    let shard = map.shards.get_mut(shard.index());
    if let Some(shard) = shard.filter(|it| it.joiner == Some(joiner)) {
        shard.standby = shard.joiner.take();
    }
}

pub(super) fn drop_copy(shard: &mut Shard, node: NodeId) {
    shard.standby.take_if(|it| it.node == node);
    shard.joiner.take_if(|it| it.node == node);
}
