//! What a `[[peer]]` range costs as a whole (I11).
//!
//! Whoever has a range has as many addresses as it likes, so no limit on an address bounds it. What
//! a new address would cost cannot be taken back by closing it: its windows are promised. So the range
//! is full sooner than its `max_sessions` says, and no session of anybody's ends for that.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use config::Config;
use ipnet::IpNet;

/// What each copy of a session can take while its peer floods and does not read.
const FLOODING_SESSION_BYTES: usize = 200 << 10;
const COPIES: usize = 3;

/// A node that is short of memory says so at every tick.
const CAPPED_FOR: Duration = Duration::from_secs(2);

/// A range is closed for this long once so many of its addresses have been evicted within that time.
const CLOSED_FOR: Duration = Duration::from_secs(30);
const EVICTIONS_THAT_CLOSE: usize = 4;

/// How many sessions the cluster can hold, if each of its `nodes` has `room_bytes` for them.
pub(super) fn most_sessions(room_bytes: usize, nodes: usize) -> usize {
    room_bytes / FLOODING_SESSION_BYTES * nodes.max(COPIES) / COPIES
}

/// The range that has most of the `departed` peers, if those are several. Each new session brings
/// credit of its own, so only closing a range stops a flood that comes from one session after another.
pub(super) fn with_most(departed: impl Iterator<Item = IpAddr>, config: &Config) -> Option<IpNet> {
    let mut counts = BTreeMap::<IpNet, usize>::new();
    for entry in departed.filter_map(|peer| config.entry_for(peer.into())) {
        *counts.entry(entry.range).or_default() += 1;
    }
    let (range, count) = counts.into_iter().max_by_key(|it| it.1)?;
    (count >= EVICTIONS_THAT_CLOSE).then_some(range)
}

/// The ranges that some node has lately complained of, each with how many addresses it may have,
/// and when it opens, once the clock has been read.
#[derive(Default)]
pub(crate) struct CappedRanges(BTreeMap<IpNet, (u32, Option<Instant>)>);

impl CappedRanges {
    pub(crate) fn cap(&mut self, range: IpNet, most: u32) {
        let most = self.0.get(&range).map_or(most, |it| it.0.max(most));
        if self.0.insert(range, (most, None)).is_none() {
            tracing::warn!(
                "{range} takes no new address beyond as many as it has had, as the memory that is \
                 left is kept for the routes of established sessions; raise `memory.budget_mib`"
            );
        }
    }

    pub(super) fn at(&mut self, now: Instant) -> impl Iterator<Item = (IpNet, u32)> {
        (self.0).retain(|_, (_, until)| now < *until.get_or_insert(now + CAPPED_FOR));
        self.0.iter().map(|(&range, &(most, _))| (range, most))
    }
}

/// The ranges that take no new address. Every other peer must be sent the withdrawals of an evicted
/// peer's routes, and could never catch up if one address after another filled the memory again.
#[derive(Default)]
pub(crate) struct ClosedRanges {
    /// The recent evictions of all nodes.
    evicted: BTreeMap<IpAddr, (IpNet, Instant)>,
    /// When each opens, once the clock has been read.
    closed: BTreeMap<IpNet, Option<Instant>>,
}

impl ClosedRanges {
    /// Returns whether all nodes should now be told to close the range.
    pub(super) fn note_eviction(&mut self, range: IpNet, peer: IpAddr, now: Instant) -> bool {
        self.evicted.retain(|_, it| now < it.1 + CLOSED_FOR);
        let is_new = self.evicted.insert(peer, (range, now)).is_none();
        is_new && self.evicted.values().filter(|it| it.0 == range).count() >= EVICTIONS_THAT_CLOSE
    }

    pub(crate) fn close(&mut self, range: IpNet) {
        if self.closed.insert(range, None).is_none() {
            tracing::warn!(
                "{range} takes no new address for {} s, as the routes of several of its former \
                 peers took too much memory",
                CLOSED_FOR.as_secs()
            );
        }
    }

    pub(super) fn at(&mut self, now: Instant) -> impl Iterator<Item = IpNet> {
        (self.closed).retain(|_, until| now < *until.get_or_insert(now + CLOSED_FOR));
        self.closed.keys().copied()
    }
}

#[test]
fn only_several_recent_evictions_from_one_range_close_it_and_only_for_a_while() {
    let (mut ranges, start) = (ClosedRanges::default(), Instant::now());
    let range = |block| IpNet::new_assert([10, block, 0, 0].into(), 16);
    let later = start + CLOSED_FOR;
    let mut evict =
        |block, host, now| ranges.note_eviction(range(block), [10, block, 0, host].into(), now);
    for (block, host, now) in [
        (1, 9, start),
        (1, 1, later),
        (1, 1, later),
        (2, 2, later),
        (1, 2, later),
        (1, 3, later),
    ] {
        assert!(!evict(block, host, now));
    }
    assert!(evict(1, 4, later));
    ranges.close(range(1));
    assert!(ranges.at(later).eq([range(1)]));
    assert_eq!(ranges.at(later + CLOSED_FOR).count(), 0);
}
