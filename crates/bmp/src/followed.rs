//! One table that a collector is sent, and which parts of it are left to read.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use bgp::{ByFamily, Families, Key};
use rib::SessionId;
use rib::inspect::{Buckets, ChangeCursor, Changes};
use serde::{Deserialize, Serialize};

use crate::PeerUp;
use crate::message::About;
use crate::mirror::{ACCEPTED, Mirror, RECEIVED};

/// A table that is followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    /// The best paths.
    LocRib,
    /// The Adj-RIB-In of one session.
    Peer(IpAddr, SessionId),
}

/// A part of a table that has to be read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// The table.
    pub table: Table,
    /// One of its shards.
    pub shard: u16,
    /// Some of that shard's buckets.
    pub buckets: u64,
    /// Only keys above this one.
    pub after: Option<Key>,
    /// Even routes that have not changed must be imported again.
    pub has_new_import: bool,
}

pub(crate) struct Followed {
    pub(crate) up: PeerUp,
    pub(crate) mirror: Mirror,
    /// These two are by version: received, and accepted.
    pub(crate) is_sent: [bool; 2],
    pub(crate) counts: [ByFamily<u64>; 2],
    pub(crate) cursor: ChangeCursor,
    pub(crate) unread: Buckets,
    /// The shards that were last read under other rules of import.
    pub(crate) outdated: BTreeSet<u16>,
    /// Shards are read in a circle from here, so that a busy one starves no other.
    pub(crate) next_shard: u16,
    /// The table that has waited longest goes first.
    pub(crate) last_turn: u64,
    /// The rest of a read that did not fit one excerpt.
    pub(crate) unfinished: Option<Read>,
    /// The families whose End-of-RIB has been sent or is owed.
    pub(crate) whole: Families,
    /// Those for which it is owed, once these shards have been read.
    pub(crate) owed: Option<(Families, Buckets)>,
}

impl Followed {
    pub(crate) fn new(up: PeerUp, is_sent: [bool; 2]) -> Followed {
        Followed {
            up,
            mirror: Mirror::default(),
            is_sent,
            counts: Default::default(),
            cursor: ChangeCursor::default(),
            unread: Buckets::new(),
            outdated: BTreeSet::new(),
            next_shard: 0,
            last_turn: 0,
            unfinished: None,
            whole: Families::NONE,
            owed: None,
        }
    }

    pub(crate) fn handle_changes(&mut self, changes: Changes, whole: Families) {
        self.cursor = changes.cursor;
        let held = changes.is_everything.then(|| self.mirror.filled_shards());
        let held = held.into_iter().flatten().map(|shard| (shard, u64::MAX));
        for (shard, buckets) in changes.buckets.into_iter().chain(held) {
            *self.unread.entry(shard).or_default() |= buckets;
        }
        let new = Families::from_iter(whole.iter().filter(|&it| !self.whole.contains(it)));
        if self.owed.is_none() && !new.is_empty() {
            self.whole = self.whole.iter().chain(new.iter()).collect();
            self.owed = Some((new, self.unread.clone()));
        }
    }

    pub(crate) fn reads(&self, table: Table) -> impl Iterator<Item = Read> {
        let circle =
            (self.unread.range(self.next_shard..)).chain(self.unread.range(..self.next_shard));
        let whole_shards = circle.map(move |(&shard, &buckets)| Read {
            table,
            shard,
            buckets,
            after: None,
            has_new_import: self.outdated.contains(&shard),
        });
        self.unfinished.clone().into_iter().chain(whole_shards)
    }

    pub(crate) fn write_end_of_rib(&mut self, time: Duration, out: &mut Vec<u8>) {
        let is_due =
            |(_, shards): &mut (_, Buckets)| shards.is_empty() && self.unfinished.is_none();
        for family in self
            .owed
            .take_if(is_due)
            .into_iter()
            .flat_map(|it| it.0.iter())
        {
            for version in [RECEIVED, ACCEPTED]
                .into_iter()
                .filter(|&it| self.is_sent[it])
            {
                About { up: &self.up, time }.routes(
                    out,
                    version == ACCEPTED,
                    &bgp::end_of_rib(family),
                );
            }
        }
    }
}
