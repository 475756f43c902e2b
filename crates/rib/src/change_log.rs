//! Where a table has changed, for a reader that follows it from another thread or node.
//!
//! Each shard is cut into 64 *buckets* by a hash of the key. A table notes the bucket of each change,
//! but only once a reader has asked, and only until that reader falls too far behind. So a table
//! without a reader keeps nothing, and a slow reader merely has more to read again.

use std::collections::{BTreeMap, VecDeque};

use bgp::Key;
use serde::{Deserialize, Serialize};

use crate::shard_of;

/// A reader that has missed more changes than this finds most buckets changed anyway.
const MOST_CHANGES: usize = 1 << 15;
const LEAST_CHANGES: usize = 64;

/// For some shards, a bit for each of their buckets.
pub type Buckets = BTreeMap<u16, u64>;

/// The bit of a key's bucket. All nodes must agree on it.
#[inline]
pub fn bucket_of(key: &Key) -> u64 {
    let bits = match key {
        Key::Ipv4(key) => key.bits().into(),
        Key::Ipv6(key) => (key.bits() >> 64) as u64 ^ key.bits() as u64,
        Key::Opaque(key) => xxhash_rust::xxh3::xxh3_64(key.bytes()),
    };
    1 << (xxhash_rust::xxh3::xxh3_64(&bits.to_le_bytes()) % 64)
}

/// How far a reader has followed one log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeCursor {
    log: u64,
    count: u64,
}

/// What has changed since a cursor.
#[derive(Debug, Serialize, Deserialize)]
pub struct Changes {
    /// What to ask with next.
    pub cursor: ChangeCursor,
    /// The changed buckets.
    pub buckets: Buckets,
    /// The cursor was of no use. Then `buckets` has every shard with routes, and all others are empty.
    pub is_everything: bool,
}

pub(crate) struct ChangeLog {
    end: ChangeCursor,
    /// The count at which it was last read.
    read: u64,
    /// Each is a shard times 64, plus a bucket.
    recent: VecDeque<u16>,
    most: usize,
}

impl ChangeLog {
    /// Notes a change, or drops a log that no reader keeps up with.
    #[cold]
    pub(crate) fn note(place: &mut Option<Box<ChangeLog>>, key: Key) {
        let Some(log) = place else { return };
        if log.end.count - log.read >= log.most as u64 {
            return *place = None;
        }
        let surplus = (log.recent.len() + 1).saturating_sub(log.most);
        log.recent.drain(..surplus);
        let bucket = bucket_of(&key).trailing_zeros() as u16;
        log.recent.push_back(shard_of(key).0 * 64 + bucket);
        log.end.count += 1;
    }

    /// Reads the log of a table with so many `routes`, in the shards that are `filled`. If there is no
    /// log it begins one, whose `name` must be random.
    pub(crate) fn read(
        place: &mut Option<Box<ChangeLog>>,
        (since, name): (ChangeCursor, u64),
        routes: usize,
        filled: impl Iterator<Item = u16>,
    ) -> Changes {
        let log = place.get_or_insert_with(|| {
            Box::new(ChangeLog {
                end: ChangeCursor {
                    log: name,
                    count: 0,
                },
                read: 0,
                recent: VecDeque::new(),
                most: 0,
            })
        });
        (log.read, log.most) = (
            log.end.count,
            (routes / 4).clamp(LEAST_CHANGES, MOST_CHANGES),
        );
        let missed = (log.end.count.checked_sub(since.count)).filter(|_| since.log == log.end.log);
        let first = missed.and_then(|it| log.recent.len().checked_sub(it as usize));
        let mut buckets = Buckets::new();
        match first {
            Some(first) => (log.recent.range(first..))
                .for_each(|it| *buckets.entry(it / 64).or_default() |= 1 << (it % 64)),
            None => buckets.extend(filled.map(|shard| (shard, u64::MAX))),
        }
        Changes {
            cursor: log.end,
            buckets,
            is_everything: first.is_none(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_serves_several_readers_and_ends_when_none_keeps_up() {
        let key: Key = "192.0.2.0/24".parse().unwrap();
        let read = |log: &mut _, since, name| ChangeLog::read(log, (since, name), 0, 0..2);
        let mut log = None;
        let first = read(&mut log, ChangeCursor::default(), 1);
        assert!(first.is_everything && first.buckets.len() == 2);
        let mut quick = first.cursor;
        for _ in 0..=LEAST_CHANGES {
            ChangeLog::note(&mut log, key.clone());
            let changes = read(&mut log, quick, 2);
            let only = (shard_of(key.clone()).0, bucket_of(&key));
            assert!(!changes.is_everything && changes.buckets == Buckets::from([only]));
            quick = changes.cursor;
        }
        assert!(read(&mut log, first.cursor, 3).is_everything);
        (0..=LEAST_CHANGES).for_each(|_| ChangeLog::note(&mut log, key.clone()));
        assert!(log.is_none());
        assert!(read(&mut log, quick, 4).is_everything);
    }
}
