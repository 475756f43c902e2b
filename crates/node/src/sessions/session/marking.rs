//! Telling the shards that a peer's routes have become long-lived stale (RFC 9494 section 4.2).
//!
//! The Adj-RIB-In gives such a route out with LLGR_STALE, or as withdrawn if it has NO_LLGR. So each is
//! simply fed again, and import policy sees the mark. A new owner feeds them all once more, which changes no decision.

use rib::{SHARDS, ShardId, StaleBelow};

use super::Replica;
use super::replayed::Replayed;
use crate::messages::changes::Changes;

#[derive(Default)]
pub(super) struct Marking {
    /// What the last walk of the routes was begun for, and how many shards it has yet to list.
    below: StaleBelow,
    shards_left: u16,
    listed: Replayed,
}

impl Marking {
    #[inline]
    pub(super) fn is_due(&self, replica: &Replica) -> bool {
        let is_walking = self.shards_left > 0 || !self.listed.is_empty();
        let has_restarted = replica.staleness.lost || replica.staleness.source.is_some();
        has_restarted
            && (is_walking || self.below != replica.staleness.long_lived_below)
            && replica.phase.routing().is_some()
    }

    /// Returns the work done.
    pub(super) fn step(
        &mut self,
        replica: &Replica,
        dead_below: StaleBelow,
        out: &mut Changes,
        budget: usize,
    ) -> usize {
        if self.below != replica.staleness.long_lived_below {
            (self.below, self.shards_left) = (replica.staleness.long_lived_below, SHARDS as u16);
        }
        let dialect = replica.phase.agreement().map(|it| it.dialect);
        let mut work = 0;
        while work < budget && out.has_room() && self.is_due(replica) {
            if self.listed.is_empty() {
                self.shards_left -= 1;
                let names = replica.routes.list_long_lived(ShardId(self.shards_left));
                (self.listed).add_all(names, dialect.unwrap_or_default().add_path_in);
                work += 1 + replica.routes.len() / SHARDS;
            }
            work += self.listed.feed_one(&replica.routes, dead_below, out);
        }
        work
    }
}
