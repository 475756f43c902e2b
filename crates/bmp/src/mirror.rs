//! What a collector holds of one table: each route's name, and a hash of its attributes before and after policy.

use std::collections::BTreeMap;

use bgp::Key;
use rib::inspect::bucket_of;
use serde::{Deserialize, Serialize};

/// The offsets of a route's two versions. A route of the Loc-RIB has only the second.
pub(crate) const RECEIVED: usize = 0;
pub(crate) const ACCEPTED: usize = 1;

/// A keyed hash, so that no peer can aim at a collision.
pub(crate) type Digest = [u8; 7];
pub(crate) const ABSENT: Digest = [0; 7];

#[derive(Serialize, Deserialize)]
pub(crate) struct Held<'a> {
    pub(crate) key: Key,
    pub(crate) path_id: u32,
    /// Some families repeat it in a withdrawal.
    pub(crate) payload: &'a [u8],
    pub(crate) digests: [Digest; 2],
}

/// Before each route stand its bucket and its length, so that it can be passed over unread.
const HEAD_BYTES: usize = 2;
const TOO_LONG: u8 = 0;

impl Held<'_> {
    pub(crate) fn append_to(&self, routes: &mut Vec<u8>) {
        let start = routes.len();
        routes.extend([bucket_of(&self.key).trailing_zeros() as u8, TOO_LONG]);
        postcard::to_io(self, &mut *routes).expect("a vector has room");
        routes[start + 1] = (routes.len() - start).try_into().unwrap_or(TOO_LONG);
    }

    /// The first of some routes, and its length.
    pub(crate) fn first_of(routes: &[u8]) -> Option<(Held<'_>, usize)> {
        let (held, rest) =
            postcard::take_from_bytes(routes.get(HEAD_BYTES..)?).expect("we wrote them");
        Some((held, routes.len() - rest.len()))
    }

    /// The bit of its bucket, and its length.
    pub(crate) fn head_of(routes: &[u8]) -> Option<(u64, usize)> {
        match *routes.first_chunk()? {
            [bucket, TOO_LONG] => Some((1 << bucket, Held::first_of(routes)?.1)),
            [bucket, len] => Some((1 << bucket, len.into())),
        }
    }
}

/// Each shard's routes are packed in order of bucket, key and path id, in 24 bytes for one of IPv4.
#[derive(Default)]
pub(crate) struct Mirror {
    shards: BTreeMap<u16, Box<[u8]>>,
    packed_bytes: usize,
}

impl Mirror {
    pub(crate) fn shard(&self, shard: u16) -> &[u8] {
        self.shards.get(&shard).map_or(&[], |it| it)
    }

    pub(crate) fn set_shard(&mut self, shard: u16, routes: &[u8]) {
        let old = match routes {
            [] => self.shards.remove(&shard),
            _ => self.shards.insert(shard, routes.into()),
        };
        self.packed_bytes = self.packed_bytes + routes.len() - old.map_or(0, |it| it.len());
    }

    pub(crate) fn filled_shards(&self) -> impl Iterator<Item = u16> {
        self.shards.keys().copied()
    }

    /// The buckets of a shard that have a wanted key.
    pub(crate) fn buckets_with(&self, shard: u16, is_wanted: impl Fn(&Key) -> bool) -> u64 {
        let (mut routes, mut buckets) = (self.shard(shard), 0);
        while let Some((bucket, len)) = Held::head_of(routes) {
            if buckets & bucket == 0
                && Held::first_of(routes).is_some_and(|it| is_wanted(&it.0.key))
            {
                buckets |= bucket;
            }
            routes = &routes[len..];
        }
        buckets
    }

    pub(crate) fn bytes(&self) -> usize {
        const BYTES_OF_A_SHARD: usize = 48;
        self.packed_bytes + self.shards.len() * BYTES_OF_A_SHARD
    }
}
