//! The buckets of withdrawn routes. A route that returns gets its former bucket, so a slow peer sees a replacement.
//!
//! That peer may be served by any node, and any node may come to own the route's shard. So every node keeps
//! these, and a copy of the Loc-RIB carries them. The batch names the bucket, so nodes need not agree on them.

use bgp::Reader;
use hashbrown::HashMap;
use ids::{SHARDS, ShardId};

use crate::{
    Malformed,
    family::TableFormat,
    position::{Bucket, hash},
    secret::SecretHash,
};

/// One generation of a shard has no more. All shards then remember two to three full tables, in 36 MiB.
const MOST_CELLS: usize = 8192;
/// A name, a bucket and a byte of the hash table's own.
const CELL_BYTES: usize = 9;

/// A hash of a route's key, which is the same on all nodes.
pub(super) fn name_of<F: TableFormat>(key: &F::Key) -> u32 {
    hash(&(F::family(key) as u8, key)) as u32
}

pub(super) struct FormerBuckets {
    /// A newer generation and an older, by name. Empty until a route is withdrawn.
    by_shard: Vec<[HashMap<u32, Bucket, SecretHash>; 2]>,
    /// How many routes fill a generation.
    most_routes: usize,
}

impl Default for FormerBuckets {
    fn default() -> FormerBuckets {
        FormerBuckets {
            by_shard: Vec::new(),
            most_routes: MOST_CELLS / 8 * 7,
        }
    }
}

impl FormerBuckets {
    pub(super) fn insert(&mut self, shard: ShardId, name: u32, bucket: Bucket) {
        if self.most_routes == 0 {
            return;
        }
        self.by_shard.resize_with(SHARDS, Default::default);
        let [newer, older] = &mut self.by_shard[shard.index()];
        if newer.len() >= self.most_routes {
            *older = std::mem::take(newer);
        }
        newer.insert(name, bucket);
    }

    pub(super) fn get<F: TableFormat>(&self, shard: ShardId, key: &F::Key) -> Option<Bucket> {
        let (generations, name) = (self.by_shard.get(shard.index())?, name_of::<F>(key));
        generations.iter().find_map(|it| it.get(&name).copied())
    }

    pub(super) fn limit(&mut self, most_bytes: usize) {
        let cells = (most_bytes / (2 * SHARDS * CELL_BYTES)).min(MOST_CELLS);
        let most_routes = cells.checked_ilog2().map_or(0, |it| (1 << it) / 8 * 7);
        if most_routes < std::mem::replace(&mut self.most_routes, most_routes) {
            for buckets in self.by_shard.iter_mut().flatten() {
                if buckets.len() > most_routes {
                    *buckets = buckets.drain().take(most_routes).collect();
                }
            }
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let all = self.by_shard.iter().flatten();
        all.map(HashMap::allocation_size).sum()
    }

    /// Appends those of a shard, the older first. The oldest are left out if a slow link takes only `most_bytes`.
    pub(super) fn write(&self, shard: ShardId, most_bytes: usize, out: &mut Vec<u8>) {
        let generations = self.by_shard.get(shard.index()).into_iter().flatten();
        let count = generations.clone().map(HashMap::len).sum::<usize>();
        let excess = count.saturating_sub(most_bytes / size_of::<(u32, Bucket)>());
        for (name, bucket) in generations.rev().flatten().skip(excess) {
            out.extend(name.to_be_bytes());
            out.extend(bucket.0.to_be_bytes());
        }
    }

    pub(super) fn merge(
        &mut self,
        shard: ShardId,
        mut reader: Reader<'_>,
    ) -> Result<(), Malformed> {
        while !reader.is_empty() {
            let (name, bucket) = reader
                .u32()
                .zip(Bucket::read(&mut reader))
                .ok_or(Malformed)?;
            self.insert(shard, name, bucket);
        }
        Ok(())
    }
}
