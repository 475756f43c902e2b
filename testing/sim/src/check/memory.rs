//! P6: what a node counts stays within its memory budget.

use node::observe::MemoryStats;

use super::{Verdict, require};
use crate::world::World;

/// The least that a configuration may set.
pub(crate) const BUDGET_MIB: u64 = 256;

fn counted_bytes(stats: &MemoryStats) -> u64 {
    let caches = stats.history_bytes + stats.export_bytes + stats.links_bytes;
    stats.routes_bytes() + stats.standby_shards_bytes + caches
}

pub(crate) fn within_budget(world: &World) -> Verdict {
    for (node, machine) in world.machines.iter().enumerate() {
        let stats = machine.stats(world.now).memory;
        tracing::trace!(
            "n{node} counts {} MiB, of which routes take {}",
            counted_bytes(&stats) >> 20,
            stats.routes_bytes() >> 20
        );
        require!(
            counted_bytes(&stats) <= BUDGET_MIB << 20,
            "P6",
            "n{node} is past its budget: {stats:?}"
        );
    }
    Ok(())
}
