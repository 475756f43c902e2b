//! One connection's view of the router: which peers the collector knows, and what is left to read for it.

use std::collections::BTreeMap;
use std::hash::RandomState;
use std::net::Ipv4Addr;
use std::time::Duration;

use bgp::{Families, Key};
use config::{Collector, Monitored};
use rib::inspect::{ChangeCursor, Changes, Importer};

use crate::followed::{Followed, Read, Table};
use crate::message::{self, About};
use crate::{Comparison, Ending, SessionNews};

/// Writes one BMP stream. Every `time` is since 1970.
pub struct Monitor {
    tables: BTreeMap<Table, Followed>,
    /// Which versions of the peers' routes the collector wants.
    is_sent: [bool; 2],
    /// How many reads have been compared.
    turns: u64,
    began: Duration,
    hasher: RandomState,
    output: Vec<u8>,
}

impl Monitor {
    /// Begins the stream of a router with this AS and identifier, which carries these families.
    pub fn new(
        collector: &Collector,
        (asn, router_id, families): (u32, Ipv4Addr, Families),
        time: Duration,
    ) -> Monitor {
        let (mut tables, mut output) = (BTreeMap::new(), Vec::new());
        message::initiation(&mut output, router_id);
        if collector.tables.contains(&Monitored::LocRib) {
            let up = message::loc_rib_peer(asn, router_id, families);
            About { up: &up, time }.peer_up(&mut output);
            tables.insert(Table::LocRib, Followed::new(up, [false, true]));
        }
        Monitor {
            tables,
            is_sent: [Monitored::PrePolicy, Monitored::PostPolicy]
                .map(|it| collector.tables.contains(&it)),
            turns: 0,
            began: time,
            hasher: RandomState::new(),
            output,
        }
    }

    /// The tables that the collector knows, and how far the changes of each have been noted.
    pub fn cursors(&self) -> impl Iterator<Item = (Table, ChangeCursor)> {
        self.tables.iter().map(|(&table, it)| (table, it.cursor))
    }

    /// Takes the changes of the Loc-RIB.
    pub fn handle_loc_rib(&mut self, changes: Changes, time: Duration) {
        if let Some(table) = self.tables.get_mut(&Table::LocRib) {
            table.handle_changes(changes, table.up.families);
            table.write_end_of_rib(time, &mut self.output);
        }
    }

    /// Takes the state of a session. The end of that peer's last one must have been handled.
    pub fn handle_session(&mut self, news: SessionNews, time: Duration) {
        /// So long after its start, a peer that sends no End-of-RIB is taken to have sent its table.
        const TABLE_TIME_S: u64 = 60;
        let name = Table::Peer(news.peer, news.session);
        if let Some(up) = news.up {
            About { up: &up, time }.peer_up(&mut self.output);
            self.tables.insert(name, Followed::new(up, self.is_sent));
        }
        let table = self
            .tables
            .get_mut(&name)
            .expect("a new session comes with its OPENs");
        if self.is_sent.contains(&true) {
            let is_old =
                (table.up.since_s).is_some_and(|it| it + TABLE_TIME_S < self.began.as_secs());
            table.handle_changes(
                news.changes,
                if is_old {
                    table.up.families
                } else {
                    news.whole
                },
            );
            table.write_end_of_rib(time, &mut self.output);
        } else {
            table.cursor = news.changes.cursor;
        }
    }

    /// Says that a session is no longer established, which withdraws its routes.
    pub fn handle_end(&mut self, session: Table, ending: &Ending, time: Duration) {
        if let Some(Followed { up, .. }) = &self.tables.remove(&session) {
            About { up, time }.peer_down(&mut self.output, ending);
        }
    }

    /// What to read next of the tables that `is_wanted` admits: a shard of each in turn, and so many at most.
    /// Any may be left out, but the rest must be compared in this order, and before further changes are
    /// handled. None may follow one that was cut short.
    pub fn reads(&self, most: usize, is_wanted: impl Fn(Table) -> bool) -> Vec<Read> {
        let behind =
            (self.tables.iter()).filter(|(_, it)| !it.unread.is_empty() || it.unfinished.is_some());
        let mut tables = Vec::from_iter(behind.filter(|it| is_wanted(*it.0)));
        tables.sort_by_key(|it| it.1.last_turn);
        let mut queues =
            Vec::from_iter(tables.iter().take(most).map(|(name, it)| it.reads(**name)));
        let mut reads = Vec::new();
        while !queues.is_empty() && reads.len() < most {
            queues.retain_mut(|it| it.next().map(|read| reads.push(read)).is_some());
        }
        reads.truncate(most);
        reads
    }

    /// Goes on with a comparison until `must_pause` says so, or there is output to take. Returns whether it is done.
    pub fn compare(
        &mut self,
        (comparison, importer): (&mut Comparison, &mut Importer),
        time: Duration,
        must_pause: &dyn Fn() -> bool,
    ) -> bool {
        let table = self
            .tables
            .get_mut(&comparison.read.table)
            .expect("it named this read");
        let is_done = comparison.step(table, (importer, &self.hasher), must_pause);
        if is_done || comparison.updates.is_full() {
            let up = &table.up;
            (comparison.updates).write(&About { up, time }, &mut self.output);
        }
        if !is_done {
            return false;
        }
        let read = comparison.read.clone();
        if read.after.is_none() {
            table.unread.remove(&read.shard);
            table.outdated.remove(&read.shard);
            table
                .owed
                .iter_mut()
                .for_each(|(_, shards)| _ = shards.remove(&read.shard));
        }
        self.turns += 1;
        (table.last_turn, table.next_shard) = (self.turns, read.shard + 1);
        let after = comparison.excerpt.cut_at.clone();
        table.unfinished = after.is_some().then_some(Read { after, ..read });
        table.write_end_of_rib(time, &mut self.output);
        true
    }

    /// Has every peer's routes read again, as import may now make something else of them.
    pub fn handle_new_import(&mut self) {
        for (_, table) in self.tables.iter_mut().filter(|it| *it.0 != Table::LocRib) {
            table.outdated = table.mirror.filled_shards().collect();
            (table.unread).extend(table.outdated.iter().map(|&shard| (shard, u64::MAX)));
        }
    }

    /// The same for only some routes of one shard.
    pub fn import_again(&mut self, shard: u16, is_touched: impl Fn(&Key) -> bool) {
        for (_, table) in self.tables.iter_mut().filter(|it| *it.0 != Table::LocRib) {
            let buckets = table.mirror.buckets_with(shard, &is_touched);
            if buckets != 0 {
                table.outdated.insert(shard);
                *table.unread.entry(shard).or_default() |= buckets;
            }
        }
    }

    /// Reports how many routes each table has, as far as the stream has come.
    pub fn write_statistics(&mut self, time: Duration) {
        for table in self.tables.values().filter(|it| it.is_sent.contains(&true)) {
            About {
                up: &table.up,
                time,
            }
            .statistics(&mut self.output, &table.counts);
        }
    }

    /// Whether [`Monitor::take_output`] would give any bytes.
    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// The stream's next bytes.
    pub fn take_output(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.output)
    }

    /// How many peers the collector knows to be up.
    pub fn peers(&self) -> usize {
        self.tables.len() - usize::from(self.tables.contains_key(&Table::LocRib))
    }

    /// How many routes it holds, in all tables.
    pub fn routes(&self) -> u64 {
        let sent = self
            .tables
            .values()
            .flat_map(|it| it.counts.iter().zip(it.is_sent));
        let counts = sent
            .filter(|it| it.1)
            .flat_map(|(it, _)| Families::ALL.iter().map(|family| it[family]));
        counts.sum()
    }

    /// The memory of the mirrors.
    pub fn bytes(&self) -> usize {
        self.tables.values().map(|it| it.mirror.bytes()).sum()
    }
}
