//! The events that a node remembers: the cluster's, and those of every node's sessions.
//!
//! Each event has one author, and is never changed. Nodes copy what they lack from each other, and
//! keep the newest of each kind. So the order of arrival does not matter, and all come to have the same.
//! That holds only for whole copies: a record may be missing from one part because of a newer one in another.
//!
//! Events are ordered by a clock of their own, which each node puts forward to any other's that it
//! hears of. Unlike an age, its reading is not spoiled by a message that has waited in a socket.

mod flaps;
mod kept;
mod recent;
mod streams;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cluster::Map;
use node::observe::{Effect, SlotLife};
use serde::{Deserialize, Serialize};

use super::{Event, Facts};
use flaps::{Counts, FLAP_RECORDS, Flaps};
use kept::Kept;
pub use streams::Batch;
use streams::Streams;

const CLUSTER_EVENTS: usize = 100;
const SESSION_EVENTS: usize = 8192;
const PEERS: usize = 8192;
const MOMENT: Duration = Duration::from_nanos(1);
const RECORDS_PER_REPORT: usize = 1024;
/// Twice what a node keeps. A copy gets so long only if its sender's events come faster than it is made.
const RECORDS_PER_COPY: usize = 2 * (CLUSTER_EVENTS + SESSION_EVENTS + 3 * PEERS + FLAP_RECORDS);

/// The number of the newest record of each author. Whoever has that has all earlier ones that are still kept.
pub type Versions = BTreeMap<u64, u64>;

/// One node's copy of the events.
pub struct EventLog {
    /// Random, so that a restarted process is a new author.
    author: u64,
    written: u64,
    /// What the events' clock read at some moment.
    clock: (Duration, Instant),
    /// Two lists, so that a takeover's many moves cannot push out the death that caused them.
    /// Each record has its number in the order of arrival here.
    cluster: BTreeMap<Stamp, (u64, Arc<Record>)>,
    sessions: BTreeMap<Stamp, (u64, Arc<Record>)>,
    arrivals: u64,
    last_errors: Newest<IpAddr>,
    /// Apart from the errors, as a peer that has been refused often resets every further connection.
    last_abandoned: Newest<IpAddr>,
    /// Whether each peer has a session, in each life of its slot.
    last_states: Newest<(IpAddr, SlotLife)>,
    last_flaps: Flaps,
    facts: Option<Arc<Record>>,
    streams: Streams,
    kept: Kept,
    versions: OnceCell<Versions>,
}

/// An event's place in the order that all nodes share.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    at: Duration,
    author: u64,
    number: u64,
}

#[derive(Serialize, Deserialize)]
struct Record {
    stamp: Stamp,
    body: Body,
    /// Empty unless it is a flap.
    flaps: Counts,
}

#[derive(Serialize, Deserialize)]
enum Body {
    Event(Event, Effect),
    /// How far the cluster's events have been told, for the next leader to go on from.
    Facts(Arc<Facts>),
    Batch(Arc<Batch>),
}

/// The records that another node lacks, or the first of them.
#[derive(Serialize, Deserialize)]
pub struct Report {
    /// The sender, as an author.
    sender: u64,
    clock: Duration,
    records: Vec<Arc<Record>>,
    /// All that the sender has.
    versions: Versions,
    is_last: bool,
}

/// The reports of one process so far, none of which has been taken in.
pub struct Transfer {
    sender: Option<u64>,
    /// What to ask with for the next.
    pub has: Versions,
    records: Vec<Arc<Record>>,
}

/// What a report has done for a transfer.
pub enum Progress {
    /// The log has all that the sender had, which were these.
    Whole(Versions),
    /// More reports are needed.
    Partial(Transfer),
    /// The sender has restarted, or writes faster than it is copied.
    Broken,
}

/// A reader has been told the events up to a stamp, of those that had arrived.
#[derive(Clone, Copy, Default)]
pub struct Position {
    arrivals: u64,
    until: Stamp,
}

/// One record for each of the keys that had one last, and those keys by age.
struct Newest<K>(BTreeMap<K, Arc<Record>>, BTreeMap<Stamp, K>);

impl<K: Ord + Copy> Newest<K> {
    fn new() -> Self {
        Newest(BTreeMap::new(), BTreeMap::new())
    }

    fn offer(&mut self, key: K, record: &Arc<Record>, kept: &mut Kept) {
        if self.0.get(&key).is_none_or(|it| it.stamp < record.stamp) {
            self.remove(key, kept);
            self.0.insert(key, kept.hold(record));
            self.1.insert(record.stamp, key);
        }
    }

    fn remove(&mut self, key: K, kept: &mut Kept) {
        if let Some(old) = self.0.remove(&key) {
            self.1.remove(&old.stamp);
            kept.release(&old);
        }
    }

    fn trim(&mut self, limit: usize, kept: &mut Kept) {
        while self.0.len() > limit
            && let Some(old) = self.1.pop_first().and_then(|(_, key)| self.0.remove(&key))
        {
            kept.release(&old);
        }
    }
}

impl Record {
    fn event(&self) -> Option<(&Event, &Effect)> {
        match &self.body {
            Body::Event(event, effect) => Some((event, effect)),
            Body::Facts(_) | Body::Batch(_) => None,
        }
    }

    #[cfg(test)]
    fn is_beyond(&self, versions: &Versions) -> bool {
        versions.get(&self.stamp.author) < Some(&self.stamp.number)
    }
}

fn count_in(versions: &mut Versions, record: &Record) {
    let newest = versions.entry(record.stamp.author).or_default();
    *newest = record.stamp.number.max(*newest);
}

impl EventLog {
    /// `author` is drawn at random for each process.
    pub fn new(author: u64, unix_time: Duration, now: Instant) -> EventLog {
        EventLog {
            author,
            written: 0,
            clock: (unix_time, now),
            cluster: BTreeMap::new(),
            sessions: BTreeMap::new(),
            arrivals: 0,
            last_errors: Newest::new(),
            last_abandoned: Newest::new(),
            last_states: Newest::new(),
            last_flaps: Flaps(Newest::new()),
            facts: None,
            streams: Streams::default(),
            kept: Kept::default(),
            versions: OnceCell::new(),
        }
    }

    fn clock_at(&self, at: Instant) -> Duration {
        let (reading, then) = self.clock;
        let later = reading.saturating_add(at.saturating_duration_since(then));
        later.saturating_sub(then.saturating_duration_since(at))
    }

    /// Notes events of this node's own, each with when it happened.
    pub fn write(&mut self, events: impl IntoIterator<Item = (Instant, Event, Effect)>) {
        for (at, event, effect) in events {
            self.write_one(self.clock_at(at), Body::Event(event, effect));
        }
        self.trim();
    }

    /// Notes how far the cluster's events have been written.
    pub fn write_facts(&mut self, facts: Facts, now: Instant) {
        // They must replace those that they were compared with, whatever the clocks say.
        let last = self.facts.as_ref().map_or(Duration::ZERO, |it| it.stamp.at);
        let at = (self.clock_at(now)).max(last.saturating_add(MOMENT));
        self.write_one(at, Body::Facts(Arc::new(facts)));
    }

    fn write_one(&mut self, at: Duration, body: Body) {
        self.written += 1;
        let (author, number) = (self.author, self.written);
        let stamp = Stamp { at, author, number };
        let flaps = match &body {
            Body::Event(
                Event {
                    peer: Some(peer), ..
                },
                effect,
            ) if effect.is_flap() => self.last_flaps.with_one_more(*peer, author),
            _ => Counts::new(),
        };
        self.add(Arc::new(Record { stamp, body, flaps }));
    }

    /// Starts to copy what another node has.
    pub fn begin_transfer(&self) -> Transfer {
        Transfer {
            sender: None,
            has: self.versions().clone(),
            records: Vec::new(),
        }
    }

    /// Takes the answer to what `transfer` has asked.
    pub fn receive(&mut self, mut transfer: Transfer, report: Report, now: Instant) -> Progress {
        self.clock = (self.clock_at(now).max(report.clock), now);
        let has_restarted = *transfer.sender.get_or_insert(report.sender) != report.sender;
        if has_restarted || transfer.records.len() > RECORDS_PER_COPY {
            return Progress::Broken;
        }
        (report.records.iter()).for_each(|it| count_in(&mut transfer.has, it));
        transfer.records.extend(report.records);
        if !report.is_last {
            return Progress::Partial(transfer);
        }
        transfer.records.into_iter().for_each(|it| self.add(it));
        self.trim();
        Progress::Whole(report.versions)
    }

    fn add(&mut self, record: Arc<Record>) {
        self.versions.take();
        if let Body::Batch(batch) = &record.body {
            return self.streams.offer(batch, &record, &mut self.kept);
        }
        let Some((event, effect)) = record.event() else {
            if self.facts.as_ref().is_none_or(|it| it.stamp < record.stamp) {
                let old = self.facts.replace(self.kept.hold(&record));
                old.inspect(|it| self.kept.release(it));
            }
            return;
        };
        if let Some(peer) = event.peer {
            if effect.error().is_some() {
                self.last_errors.offer(peer, &record, &mut self.kept);
            } else if let Effect::Abandoned(_) = effect {
                self.last_abandoned.offer(peer, &record, &mut self.kept);
            }
            if let Effect::Up(life) | Effect::Down(life, ..) | Effect::NotBack(life, _) = effect {
                self.last_states
                    .offer((peer, *life), &record, &mut self.kept);
            }
            self.last_flaps.offer(peer, &record, &mut self.kept);
        }
        let list = match event.peer {
            Some(_) => &mut self.sessions,
            None => &mut self.cluster,
        };
        self.arrivals += 1;
        list.entry(record.stamp)
            .or_insert_with(|| (self.arrivals, self.kept.hold(&record)));
    }

    /// Drops the oldest records of each list that is over its limit.
    pub fn trim(&mut self) {
        let lists = [
            (&mut self.cluster, CLUSTER_EVENTS),
            (&mut self.sessions, SESSION_EVENTS),
        ];
        for (list, limit) in lists {
            let dropped = (limit..list.len()).filter_map(|_| list.pop_first());
            dropped.for_each(|(_, (_, it))| self.kept.release(&it));
        }
        self.last_errors.trim(PEERS, &mut self.kept);
        self.last_abandoned.trim(PEERS, &mut self.kept);
        self.last_states.trim(PEERS, &mut self.kept);
        self.last_flaps.0.trim(FLAP_RECORDS, &mut self.kept);
    }

    /// Some of them more than once.
    fn records(&self) -> impl Iterator<Item = &Arc<Record>> {
        let lists = self.cluster.values().chain(self.sessions.values());
        let last = self
            .last_errors
            .0
            .values()
            .chain(self.last_abandoned.0.values())
            .chain(self.last_states.0.values())
            .chain(self.last_flaps.0.0.values())
            .chain(self.streams.0.values());
        lists.map(|(_, it)| it).chain(last).chain(&self.facts)
    }

    /// What this log has, for others to compare with theirs.
    pub fn versions(&self) -> &Versions {
        self.versions.get_or_init(|| self.kept.versions())
    }

    /// For a node that has those versions.
    pub fn report(&self, has: &Versions, now: Instant) -> Report {
        let mut lacking = self.kept.beyond(has);
        let records = Vec::from_iter(lacking.by_ref().take(RECORDS_PER_REPORT).cloned());
        Report {
            sender: self.author,
            clock: self.clock_at(now),
            is_last: lacking.next().is_none(),
            records,
            versions: self.versions().clone(),
        }
    }

    /// The stamp of the newest event.
    pub fn newest(&self) -> Stamp {
        let lasts = [&self.cluster, &self.sessions].map(|it| it.keys().next_back().copied());
        lasts.into_iter().flatten().max().unwrap_or_default()
    }

    /// Whether events may have been dropped that a reader had not come to.
    pub fn has_overtaken(&self, position: Position) -> bool {
        let lists = [
            (&self.cluster, CLUSTER_EVENTS),
            (&self.sessions, SESSION_EVENTS),
        ];
        (lists.iter())
            .any(|(list, limit)| list.len() >= *limit && list.keys().next() > Some(&position.until))
    }

    /// The events up to `until` that a reader has not been told, the oldest first.
    /// It moves `position` on. One that should have come before another about the same peer says so.
    pub fn read(&self, position: &mut Position, until: Stamp) -> Vec<Event> {
        let (arrivals, until) = (self.arrivals, until.max(position.until));
        let before = std::mem::replace(position, Position { arrivals, until });
        let is_told = |(arrival, it): &&(u64, Arc<Record>)| {
            *arrival <= before.arrivals && it.stamp <= before.until
        };
        let is_due = |it: &&(u64, Arc<Record>)| !is_told(it) && it.1.stamp <= until;
        let sessions = self.sessions.values().filter(is_due);
        let mut records = Vec::from_iter(self.cluster.values().filter(is_due).chain(sessions));
        records.sort_by_key(|(_, it)| it.stamp);
        let first = records.first().map_or(until, |(_, it)| it.stamp);
        let since = (self.cluster.range(first..)).chain(self.sessions.range(first..));
        let told = since.map(|it| it.1).filter(is_told);
        let last_told =
            BTreeMap::from_iter(told.filter_map(|(_, it)| Some((it.event()?.0.peer, it.stamp))));
        let tell = |(_, record): &(u64, Arc<Record>)| {
            let mut event = record.event()?.0.clone();
            if last_told.get(&event.peer) > Some(&record.stamp) {
                event.text += " (told late)";
            }
            Some(event)
        };
        records.into_iter().filter_map(tell).collect()
    }

    /// A connection that was merely abandoned counts only for a peer that has had neither a session nor an error.
    fn last_failure(&self, peer: IpAddr) -> Option<(&Event, &Effect)> {
        let abandoned = || {
            let mut states = self.last_states.0.range((peer, SlotLife::default())..);
            let has_had_session = states.next().is_some_and(|(key, _)| key.0 == peer);
            self.last_abandoned
                .0
                .get(&peer)
                .filter(|_| !has_had_session)
        };
        self.last_errors.0.get(&peer).or_else(abandoned)?.event()
    }

    /// Why the peer's last session or connection ended, on whichever node.
    pub fn last_error(&self, peer: IpAddr) -> Option<String> {
        match self.last_failure(peer)?.1 {
            Effect::Abandoned(reason) => Some(reason.clone()),
            effect => effect.error().map(str::to_owned),
        }
    }

    /// When that was, in milliseconds since 1970.
    pub fn last_error_time_ms(&self, peer: IpAddr) -> Option<u64> {
        Some(self.last_failure(peer)?.0.time_ms)
    }

    /// The peers that have a last error.
    pub fn peers_with_errors(&self) -> Vec<IpAddr> {
        let abandoned = self.last_abandoned.0.keys();
        let only = abandoned.filter(|&&it| {
            !self.last_errors.0.contains_key(&it) && self.last_failure(it).is_some()
        });
        self.last_errors.0.keys().chain(only).copied().collect()
    }

    /// The sessions whose end nobody has noted.
    pub fn open_sessions(&self) -> impl Iterator<Item = (IpAddr, SlotLife)> {
        let is_up = |it: &Record| matches!(it.event(), Some((_, Effect::Up(_))));
        let open = self.last_states.0.iter().filter(move |(_, it)| is_up(it));
        open.map(|(&session, _)| session)
    }

    /// The peers that may have kept our routes when their last session ended (RFC 4724), and how long ago that was.
    pub fn absent_helpers(&self, now: Instant) -> Vec<(IpAddr, Duration)> {
        let all = Vec::from_iter(&self.last_states.0);
        let absent = all.chunk_by(|a, b| a.0.0 == b.0.0).filter_map(|lives| {
            let ((peer, _), last) = lives.iter().max_by_key(|it| it.1.stamp)?;
            matches!(
                last.event()?.1,
                Effect::Down(.., true) | Effect::NotBack(..)
            )
            .then(|| (*peer, self.clock_at(now).saturating_sub(last.stamp.at)))
        });
        absent.collect()
    }

    /// Those that began in another life of their slot, each with why it ended.
    pub fn lost_sessions(
        &self,
        map: &Map,
    ) -> impl Iterator<Item = ((IpAddr, SlotLife), &'static str)> {
        self.open_sessions().filter_map(|(peer, then)| {
            let now = SlotLife::of(peer, map)?;
            let reason = match now.generation == then.generation {
                _ if !map.cluster_mode.speaks() => "it was handed over",
                true => "all its copies were lost",
                false => "the cluster started afresh",
            };
            (now != then).then_some(((peer, then), reason))
        })
    }

    /// Notes the end of one of those. The peer may be back already, and the end then comes before that.
    pub fn write_loss(
        &mut self,
        (peer, life): (IpAddr, SlotLife),
        mut event: Event,
        reason: &str,
        now: Instant,
    ) {
        let states = &self.last_states.0;
        let began = states
            .get(&(peer, life))
            .map_or(Duration::ZERO, |it| it.stamp.at);
        let own =
            (states.range((peer, SlotLife::default())..)).take_while(|(key, _)| key.0 == peer);
        let later = own.map(|(_, it)| it).filter(|it| it.stamp.at > began);
        let mut at = self.clock_at(now);
        if let Some(next) = later.min_by_key(|it| it.stamp) {
            at = next.stamp.at - MOMENT;
            event.time_ms = next.event().map_or(event.time_ms, |(it, _)| it.time_ms);
        }
        // What the session had agreed on is lost with it.
        let effect = Effect::Down(life, reason.to_owned(), true);
        self.write_one(at.max(began + MOMENT), Body::Event(event, effect));
    }

    /// Those that a leader wrote last.
    pub fn facts(&self) -> Option<Arc<Facts>> {
        match &self.facts.as_ref()?.body {
            Body::Facts(facts) => Some(facts.clone()),
            Body::Event(..) | Body::Batch(_) => None,
        }
    }
}

#[cfg(test)]
mod tests;
