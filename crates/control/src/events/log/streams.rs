//! Numbering the events for each syslog server, so that any leader can go on where the last has stopped.
//!
//! The leader writes a [`Batch`] into the log, and sends it only once most nodes have that. It then writes an empty one.
//! A successor that finds a batch which is not empty sends it again. So a number never means two events.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use super::kept::Kept;
use super::{Body, CLUSTER_EVENTS, Event, EventLog, Record, SESSION_EVENTS, Stamp, Versions};

/// Those of servers that have left the configuration make room at last.
const MOST_STREAMS: usize = 4 * config::MOST_SYSLOG_SERVERS;

/// The events that are next in one server's stream.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    server: SocketAddr,
    /// The number of the first, counted from one.
    pub first: u64,
    /// The oldest first.
    pub events: Vec<Event>,
    /// All events up to these versions have their numbers.
    numbered: Versions,
}

/// The record of each stream that has come furthest.
#[derive(Default)]
pub(super) struct Streams(pub(super) BTreeMap<SocketAddr, Arc<Record>>);

impl Streams {
    /// Clocks do not decide, or a leader that wakes from a pause could set the numbers back.
    pub(super) fn offer(&mut self, batch: &Batch, record: &Arc<Record>, kept: &mut Kept) {
        let rank =
            |it: &Record| Some((it.batch()?.first, !it.batch()?.events.is_empty(), it.stamp));
        if self
            .0
            .get(&batch.server)
            .is_none_or(|it| rank(it) < rank(record))
        {
            let old = self.0.insert(batch.server, kept.hold(record));
            old.inspect(|it| kept.release(it));
        }
        if self.0.len() > MOST_STREAMS
            && let Some((&server, _)) = self.0.iter().min_by_key(|it| it.1.stamp)
        {
            self.0.remove(&server).inspect(|it| kept.release(it));
        }
    }
}

impl Record {
    fn batch(&self) -> Option<&Arc<Batch>> {
        match &self.body {
            Body::Batch(batch) => Some(batch),
            _ => None,
        }
    }
}

impl Stamp {
    /// Whether a log with these versions has had its record.
    pub fn is_within(&self, versions: &Versions) -> bool {
        versions.get(&self.author) >= Some(&self.number)
    }
}

impl EventLog {
    fn last_batch(&self, server: SocketAddr) -> Option<(&Arc<Batch>, Stamp)> {
        let record = self.streams.0.get(&server)?;
        Some((record.batch()?, record.stamp))
    }

    fn unnumbered(&self, server: SocketAddr) -> impl Iterator<Item = &Arc<Record>> {
        static NONE: Versions = Versions::new();
        let numbered = self.last_batch(server).map_or(&NONE, |it| &it.0.numbered);
        // An older event may still be kept as a peer's last error.
        let is_listed = |it: &&Arc<Record>| {
            self.sessions.contains_key(&it.stamp) || self.cluster.contains_key(&it.stamp)
        };
        self.kept.beyond(numbered).filter(is_listed)
    }

    /// Whether anything waits to be sent to `server`.
    pub fn has_news_for(&self, server: SocketAddr) -> bool {
        self.last_batch(server)
            .is_some_and(|it| !it.0.events.is_empty())
            || self.unnumbered(server).next().is_some()
    }

    /// What is to be sent to `server` next, and the record that most nodes must have before.
    /// `gap` is put first if events may have been dropped before they got a number.
    pub fn next_batch(
        &mut self,
        server: SocketAddr,
        gap: Event,
        now: Instant,
    ) -> Option<(Arc<Batch>, Stamp)> {
        let last = self.last_batch(server).map(|it| it.0.clone());
        if last.as_ref().is_none_or(|it| it.events.is_empty()) {
            let mut records = Vec::from_iter(self.unnumbered(server));
            records.sort_by_key(|it| it.stamp);
            let lists = [
                (&self.cluster, CLUSTER_EVENTS),
                (&self.sessions, SESSION_EVENTS),
            ];
            let has_gap = last.as_ref().is_some_and(|last| {
                lists.iter().any(|(list, limit)| {
                    let oldest = list.keys().next().filter(|_| list.len() >= *limit);
                    oldest.is_some_and(|it| !it.is_within(&last.numbered))
                })
            });
            let events = records.iter().filter_map(|it| Some(it.event()?.0.clone()));
            let batch = Batch {
                server,
                first: last.map_or(1, |it| it.first),
                events: has_gap.then_some(gap).into_iter().chain(events).collect(),
                numbered: self.versions().clone(),
            };
            (!batch.events.is_empty()).then_some(())?;
            self.write_one(self.clock_at(now), Body::Batch(Arc::new(batch)));
        }
        self.last_batch(server)
            .map(|(batch, stamp)| (batch.clone(), stamp))
    }

    /// Notes that a batch need not be sent again.
    pub fn note_sent(&mut self, batch: &Batch, now: Instant) {
        let next = Batch {
            server: batch.server,
            first: batch.first + batch.events.len() as u64,
            events: Vec::new(),
            numbered: batch.numbered.clone(),
        };
        self.write_one(self.clock_at(now), Body::Batch(Arc::new(next)));
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{advance, copy, new_log, now, peer, write};
    use super::*;

    const SERVER: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V6(std::net::Ipv6Addr::LOCALHOST), 514);

    fn next(log: &mut EventLog) -> Option<Arc<Batch>> {
        let gap = Event {
            text: "gap".into(),
            ..Event::default()
        };
        Some(log.next_batch(SERVER, gap, now())?.0)
    }

    fn send(log: &mut EventLog) -> Vec<(u64, String)> {
        let Some(batch) = next(log) else {
            return Vec::new();
        };
        log.note_sent(&batch, now());
        Vec::from_iter((batch.first..).zip(batch.events.iter().map(|it| it.text.clone())))
    }

    #[test]
    fn a_successor_repeats_an_unfinished_batch_and_skips_no_late_event() {
        let [mut leader, mut successor, mut slow] = [(); 3].map(|()| new_log());
        write(&mut slow, [Some(peer(1))], "late");
        advance(std::time::Duration::from_secs(1));
        write(&mut leader, [None], "first");
        assert_eq!(send(&mut leader), [(1, "first".into())]);
        write(&mut leader, [None], "second");
        let unfinished = next(&mut leader).unwrap();
        copy(&mut successor, &leader);
        copy(&mut successor, &slow);
        assert_eq!(send(&mut successor), [(2, "second".into())]);
        assert_eq!(send(&mut successor), [(3, "late".into())]);

        // The old leader wakes, and its record is the newest.
        advance(std::time::Duration::from_secs(1));
        leader.note_sent(&unfinished, now());
        copy(&mut successor, &leader);
        assert!(!successor.has_news_for(SERVER) && send(&mut successor).is_empty());
        write(&mut successor, [None], "last");
        assert_eq!(send(&mut successor), [(4, "last".into())]);
    }

    #[test]
    fn events_that_were_dropped_while_the_server_was_down_are_owned_up_to() {
        let mut log = new_log();
        write(&mut log, [None; CLUSTER_EVENTS + 1], "before");
        assert_eq!(send(&mut log).len(), CLUSTER_EVENTS);
        write(&mut log, [None], "in time");
        assert_eq!(send(&mut log).len(), 1);
        write(&mut log, [None; CLUSTER_EVENTS + 1], "waited");
        assert_eq!(send(&mut log)[0], (CLUSTER_EVENTS as u64 + 2, "gap".into()));
    }
}
