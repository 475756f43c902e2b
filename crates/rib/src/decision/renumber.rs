//! Taking over the ADD-PATH ids that another cluster has given to the same paths.

use bgp::{Key, with_format};
use config::LocationId;

use super::Shards;
use crate::family::{TableFormat, typed};

impl Shards {
    /// Moves paths of a route's last decision from one id to another, if this node decides that route.
    pub fn renumber(&mut self, key: &Key, moves: &[(LocationId, [u8; 2])]) {
        with_format!(key.family(), F => {
            let (table, key) = (self.tables.of_mut::<F>(key.family()), typed::<F>(key));
            if let Some(held) = &mut table.shards[F::shard(&key).index()] {
                held.renumber(&key, moves, &mut table.dirty_queue);
            }
        });
    }
}
