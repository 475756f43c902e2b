//! What a `[[peer]]` range costs as a whole (I11).
//!
//! Whoever has a range has as many addresses as it likes, so no limit on an address bounds it. What
//! a new address would cost cannot be taken back by closing it: its windows are promised, and its
//! withdrawn prefixes must be remembered for half a minute. So the range is full
//! sooner than its `max_sessions` says, and no session of anybody's ends for that.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use config::Config;
use ipnet::IpNet;
use rib::{ENTRY_BYTES, LocRib, MOST_ENTRIES};

/// A range may leave this many besides those of its largest address.
const SPARE_TOMBSTONES: usize = 250_000;

/// What each copy of a session can take while its peer floods and does not read.
const FLOODING_SESSION_BYTES: usize = 200 << 10;
const COPIES: usize = 3;

/// A node that is short of memory says so at every tick.
const CLOSED_FOR: Duration = Duration::from_secs(2);

/// How many sessions the cluster can hold, if each of its `nodes` has `room_bytes` for them.
pub(super) fn most_sessions(room_bytes: usize, nodes: usize) -> usize {
    room_bytes / FLOODING_SESSION_BYTES * nodes.max(COPIES) / COPIES
}

/// The ranges that must take no new address, as tombstones take more than the `free_bytes` that they leave.
/// Those that are kept only for clients that are behind are not the ranges' doing.
pub(super) fn indebted(table: &LocRib, config: &Config, free_bytes: usize) -> Vec<IpNet> {
    let pinned_bytes = table.pinned_bytes();
    if (table.tombstones() * ENTRY_BYTES).saturating_sub(pinned_bytes) <= free_bytes + pinned_bytes
        && table.most_tombstones_in_a_shard() <= MOST_ENTRIES / 4
    {
        return Vec::new();
    }
    let mut debts = BTreeMap::<IpNet, (usize, usize)>::new();
    for (peer, account) in table.accounts() {
        if let Some(entry) = config.entry_for(peer.into()) {
            let (all, largest) = debts.entry(entry.range).or_default();
            let tombstones = account.tombstone_bytes() / ENTRY_BYTES;
            (*all, *largest) = (*all + tombstones, tombstones.max(*largest));
        }
    }
    // A feed that has ended must be able to return.
    debts.retain(|_, (all, largest)| *all - *largest > SPARE_TOMBSTONES);
    debts.into_keys().collect()
}

/// The ranges that some node has lately complained of, each with how many addresses it may have,
/// and when it opens, once the clock has been read.
#[derive(Default)]
pub(crate) struct ClosedRanges(BTreeMap<IpNet, (u32, Option<Instant>)>);

impl ClosedRanges {
    pub(crate) fn close(&mut self, range: IpNet) {
        if self.0.insert(range, (0, None)).is_none() {
            tracing::warn!(
                "{range} takes no new address until its peers' withdrawn prefixes can be \
                 forgotten"
            );
        }
    }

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
        (self.0).retain(|_, (_, until)| now < *until.get_or_insert(now + CLOSED_FOR));
        self.0.iter().map(|(&range, &(most, _))| (range, most))
    }
}
