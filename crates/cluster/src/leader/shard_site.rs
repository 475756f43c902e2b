//! Deciding in the leader's site.
//!
//! A proposal from another site takes half a round trip to reach the leader. So a leader that is far from most
//! nodes prefers its own zone for all shards (journal/shards-near-the-leader.md). The nodes there then hold
//! several times their share of paths, which they do only while they have memory to spare.

use std::time::Duration;

use ids::NodeId;

use super::view::View;
use crate::faults::Role;
use crate::raft::state::{Command, Move, State};
use crate::timing::clock::Moment;

const LOOKS_EVERY: Duration = Duration::from_millis(250);
/// A shorter round trip is not worth the uneven load.
const FAR: Duration = Duration::from_millis(5);
/// No node is given more than so many times its share of the shards.
const MOST_SHARES: usize = 4;
/// Shards that have routes must be read by their next owners. So they follow a leader only once it has lasted,
/// and do not chase the elections of a rolling restart.
const FOLLOWS_AFTER: Duration = Duration::from_secs(60);
/// The shards are spread again when a node of their site has less memory to spare than this. That
/// takes some ten seconds, in which peers can fill about as much.
const KEPT_BYTES: u64 = 1 << 30;
/// They come to a site only if that leaves this much.
const NEEDED_BYTES: u64 = 3 << 29;

#[derive(Default)]
pub(super) struct ShardSite {
    next_look: Moment,
    /// Since when all nodes have been well, and the shards have belonged elsewhere.
    misplaced_since: Option<Moment>,
}

impl ShardSite {
    pub(super) fn next(&mut self, view: &View) -> Option<Command> {
        let (state, map, now) = (view.state, &view.state.map, view.local.now());
        (now >= self.next_look).then_some(())?;
        self.next_look = now + LOOKS_EVERY;
        let (me, near) = (view.local.node, map.preferred_nodes.shards_near);
        let prefer = |node| Command::Move(vec![Move::ShardsNear(node)]);
        if near.is_some_and(|node| state.spare_bytes_with_shards_near(node) < KEPT_BYTES) {
            return Some(prefer(None));
        }
        let zone = |node: Option<NodeId>| map.settings.zone(node?);
        let wanted = (view.local.meters.distance() >= FAR)
            .then_some(me)
            .filter(|_| zone(near) == zone(Some(me)) || can_take_all(state, me));
        let is_well = |&node: &NodeId| map.role(node) == Role::Full && !map.is_draining(node);
        if zone(wanted) == zone(near) || !map.nodes.keys().all(is_well) {
            self.misplaced_since = None;
            return None;
        }
        let since = *self.misplaced_since.get_or_insert(now);
        (!map.has_routes() || now >= since + FOLLOWS_AFTER).then(|| prefer(wanted))
    }
}

fn can_take_all(state: &State, leader: NodeId) -> bool {
    let settings = &state.map.settings;
    settings.nodes_in_zone_of(leader).count() * MOST_SHARES >= settings.nodes.len()
        && state.spare_bytes_with_shards_near(leader) >= NEEDED_BYTES
}
