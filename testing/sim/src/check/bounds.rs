//! I9: once every route is withdrawn and every peer has caught up, no node keeps anything of them,
//! nor any session but the peers' present ones.

use super::{Verdict, require};
use crate::world::World;

const COPIES: usize = 3;

pub(crate) fn nothing_left(world: &World) -> Verdict {
    let (mut owned, mut copied) = (0, 0);
    for (node, machine) in world.machines.iter().enumerate() {
        let stats = machine.stats(world.now);
        let routes = stats.paths + stats.prefixes + stats.tombstones + stats.received_routes;
        require!(routes == 0, "I9", "n{node} still holds {stats:?}");
        owned += stats.sessions as usize;
        copied += stats.copied_sessions as usize;
    }
    let (peers, copies) = (world.peers.len(), COPIES.min(world.machines.len()));
    require!(
        (owned, owned + copied) == (peers, peers * copies),
        "I9",
        "{peers} peers have {owned} sessions, with {copied} more copies"
    );
    Ok(())
}
