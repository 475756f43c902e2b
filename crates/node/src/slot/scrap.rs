//! Routes that nobody needs any more. Freeing a full feed at once would stall every other session.

use rib::{AdjIn, SHARDS, ShardId};

const ROUTES_PER_STEP: usize = 20_000;

#[derive(Default)]
pub(super) struct Scrap {
    /// Each with the next shard to free.
    heaps: Vec<(AdjIn, u16)>,
}

impl Scrap {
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
