//! Routes that nobody needs any more. Freeing a full feed at once would stall every other session.

use rib::{AdjIn, SHARDS, ShardId};

use super::Slots;

const ROUTES_PER_STEP: usize = 20_000;

#[derive(Default)]
pub(super) struct DeferredFree {
    /// Each with the next shard to free.
    heaps: Vec<(AdjIn, u16)>,
}

impl Slots {
    /// A session that has ended waits some seconds for its peer's FIN, and needs neither its input nor
    /// its routes for that.
    pub(super) fn defer_freeing_closed_sessions(&mut self) {
        let owned = self
            .owned
            .values_mut()
            .flat_map(|it| it.sessions.awake_mut());
        let copied = self
            .copies
            .values_mut()
            .flat_map(|it| it.replicas.awake_mut());
        for replica in owned.map(|session| &mut session.replica).chain(copied) {
            if replica.phase.is_closing() {
                self.deferred_free.add(replica.discard());
            }
        }
    }
}

impl DeferredFree {
    pub(super) fn add(&mut self, routes: AdjIn) {
        if !routes.is_empty() {
            self.heaps.push((routes, 0));
        }
    }

    /// Frees some. Returns whether more is left.
    pub(super) fn step(&mut self) -> bool {
        let mut freed = 0;
        while freed < ROUTES_PER_STEP
            && let Some((routes, shard)) = self.heaps.last_mut()
        {
            let before = routes.len();
            routes.clear_shard(ShardId(*shard));
            freed += 1 + before - routes.len();
            *shard += 1;
            if usize::from(*shard) == SHARDS {
                self.heaps.pop();
            }
        }
        !self.heaps.is_empty()
    }
}
