//! The events that a node remembers: the cluster's, and those of every node's sessions.
//!
//! Each event has one author, and is never changed. Nodes copy what they lack from each other, and
//! keep the newest of each kind. So the order of arrival does not matter, and all come to have the same.
//! That holds only for whole copies: a record may be missing from one part because of a newer one in another.
//!
//! Events are ordered by a clock of their own, which each node puts forward to any other's that it
//! hears of. Unlike an age, its reading is not spoiled by a message that has waited in a socket.

mod kept;
mod recent;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use node::observe::{Effect, SlotLife};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::facts::Facts;
use super::model::Event;
use super::unix_time;
use kept::Kept;

const CLUSTER_EVENTS: usize = 100;
const SESSION_EVENTS: usize = 8192;
const PEERS: usize = 8192;
const MOMENT: Duration = Duration::from_nanos(1);
const RECORDS_PER_REPORT: usize = 1024;
/// Twice what a node keeps. A copy gets so long only if its sender's events come faster than it is made.
const RECORDS_PER_COPY: usize = 2 * (CLUSTER_EVENTS + SESSION_EVENTS + 3 * PEERS);

/// The number of the newest record of each author. Whoever has that has all earlier ones that are still kept.
pub(super) type Versions = BTreeMap<u64, u64>;

pub(super) struct EventLog {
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
    /// Whether each peer has a session, in each life of its slot.
    last_states: Newest<(IpAddr, SlotLife)>,
    /// The last flap of each peer that each author has seen.
    last_flaps: Newest<(IpAddr, u64)>,
    facts: Option<Arc<Record>>,
    kept: Kept,
    versions: OnceCell<Versions>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Stamp {
    at: Duration,
    author: u64,
    number: u64,
}

#[derive(Serialize, Deserialize)]
struct Record {
    stamp: Stamp,
    body: Body,
    /// If it is a flap: how many of that peer its author has seen, with this one.
    flaps: u64,
}

#[derive(Serialize, Deserialize)]
enum Body {
    Event(Event, Effect),
    /// How far the cluster's events have been told, for the next leader to go on from.
    Facts(Arc<Facts>),
}

/// The records that another node lacks, or the first of them.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    /// The sender, as an author.
    sender: u64,
    clock: Duration,
    records: Vec<Arc<Record>>,
    /// All that the sender has.
    versions: Versions,
    is_last: bool,
}

/// The reports of one process so far, none of which has been taken in.
pub(super) struct Transfer {
    sender: Option<u64>,
    /// What to ask with for the next.
    pub(super) has: Versions,
    records: Vec<Arc<Record>>,
}

pub(super) enum Progress {
    /// The log has all that the sender had, which were these.
    Whole(Versions),
    Partial(Transfer),
    Broken,
}

/// A reader has been told the events up to a stamp, of those that had arrived.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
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
            self.replace(key, record, kept);
        }
    }

    /// An author's threads hand their events over in any order, so its last need not have the latest stamp.
    fn offer_by_number(&mut self, key: K, record: &Arc<Record>, kept: &mut Kept) {
        if (self.0.get(&key)).is_none_or(|it| it.stamp.number < record.stamp.number) {
            self.replace(key, record, kept);
        }
    }

    fn replace(&mut self, key: K, record: &Arc<Record>, kept: &mut Kept) {
        if let Some(old) = self.0.insert(key, kept.hold(record)) {
            self.1.remove(&old.stamp);
            kept.release(&old);
        }
        self.1.insert(record.stamp, key);
    }

    fn trim(&mut self, kept: &mut Kept) {
        while self.0.len() > PEERS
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
            Body::Facts(_) => None,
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

impl Default for EventLog {
    fn default() -> EventLog {
        EventLog {
            author: rand::random(),
            written: 0,
            clock: (unix_time(), Instant::now()),
            cluster: BTreeMap::new(),
            sessions: BTreeMap::new(),
            arrivals: 0,
            last_errors: Newest::new(),
            last_states: Newest::new(),
            last_flaps: Newest::new(),
            facts: None,
            kept: Kept::default(),
            versions: OnceCell::new(),
        }
    }
}

impl EventLog {
    fn clock_at(&self, at: Instant) -> Duration {
        let (reading, then) = self.clock;
        let later = reading.saturating_add(at.saturating_duration_since(then));
        later.saturating_sub(then.saturating_duration_since(at))
    }

    /// Notes events of this node's own, each with when it happened.
    pub(super) fn write(&mut self, events: impl IntoIterator<Item = (Instant, Event, Effect)>) {
        for (at, event, effect) in events {
            self.write_one(self.clock_at(at), Body::Event(event, effect));
        }
        self.trim();
    }

    pub(super) fn write_facts(&mut self, facts: Facts) {
        // They must replace those that they were compared with, whatever the clocks say.
        let last = self.facts.as_ref().map_or(Duration::ZERO, |it| it.stamp.at);
        let at = (self.clock_at(Instant::now())).max(last.saturating_add(MOMENT));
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
            ) if effect.is_flap() => {
                1 + (self.last_flaps.0.get(&(*peer, author))).map_or(0, |it| it.flaps)
            }
            _ => 0,
        };
        self.add(Arc::new(Record { stamp, body, flaps }));
    }

    pub(super) fn begin_transfer(&self) -> Transfer {
        Transfer {
            sender: None,
            has: self.versions().clone(),
            records: Vec::new(),
        }
    }

    /// Takes the answer to what `transfer` has asked.
    pub(super) fn receive(&mut self, mut transfer: Transfer, report: Report) -> Progress {
        let now = Instant::now();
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
            }
            if let Effect::Up(life) | Effect::Down(life, _) | Effect::NotBack(life, _) = effect {
                self.last_states
                    .offer((peer, *life), &record, &mut self.kept);
            }
            if record.flaps > 0 {
                self.last_flaps.offer_by_number(
                    (peer, record.stamp.author),
                    &record,
                    &mut self.kept,
                );
            }
        }
        let list = match event.peer {
            Some(_) => &mut self.sessions,
            None => &mut self.cluster,
        };
        self.arrivals += 1;
        list.entry(record.stamp)
            .or_insert_with(|| (self.arrivals, self.kept.hold(&record)));
    }

    pub(super) fn trim(&mut self) {
        let lists = [
            (&mut self.cluster, CLUSTER_EVENTS),
            (&mut self.sessions, SESSION_EVENTS),
        ];
        for (list, limit) in lists {
            let dropped = (limit..list.len()).filter_map(|_| list.pop_first());
            dropped.for_each(|(_, (_, it))| self.kept.release(&it));
        }
        self.last_errors.trim(&mut self.kept);
        self.last_states.trim(&mut self.kept);
        self.last_flaps.trim(&mut self.kept);
    }

    /// Some of them more than once.
    fn records(&self) -> impl Iterator<Item = &Arc<Record>> {
        let lists = self.cluster.values().chain(self.sessions.values());
        let last = self
            .last_errors
            .0
            .values()
            .chain(self.last_states.0.values())
            .chain(self.last_flaps.0.values());
        lists.map(|(_, it)| it).chain(last).chain(&self.facts)
    }

    pub(super) fn versions(&self) -> &Versions {
        self.versions.get_or_init(|| self.kept.versions())
    }

    /// For a node that has those versions.
    pub(super) fn report(&self, has: &Versions) -> Report {
        let mut lacking = self.kept.beyond(has);
        let records = Vec::from_iter(lacking.by_ref().take(RECORDS_PER_REPORT).cloned());
        Report {
            sender: self.author,
            clock: self.clock_at(Instant::now()),
            is_last: lacking.next().is_none(),
            records,
            versions: self.versions().clone(),
        }
    }

    /// The stamp of the newest event.
    pub(super) fn newest(&self) -> Stamp {
        let lasts = [&self.cluster, &self.sessions].map(|it| it.keys().next_back().copied());
        lasts.into_iter().flatten().max().unwrap_or_default()
    }

    /// Whether events may have been dropped that a reader had not come to.
    pub(super) fn has_overtaken(&self, position: Position) -> bool {
        let lists = [
            (&self.cluster, CLUSTER_EVENTS),
            (&self.sessions, SESSION_EVENTS),
        ];
        (lists.iter())
            .any(|(list, limit)| list.len() >= *limit && list.keys().next() > Some(&position.until))
    }

    /// The events up to `until` that a reader has not been told, the oldest first.
    /// It moves `position` on. One that should have come before another about the same peer says so.
    pub(super) fn read(&self, position: &mut Position, until: Stamp) -> Vec<Event> {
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

    /// Why the peer's last session ended, on whichever node.
    pub(super) fn last_error(&self, peer: IpAddr) -> Option<String> {
        let (_, effect) = self.last_errors.0.get(&peer)?.event()?;
        effect.error().map(str::to_owned)
    }

    pub(super) fn last_error_time_ms(&self, peer: IpAddr) -> Option<u64> {
        Some(self.last_errors.0.get(&peer)?.event()?.0.time_ms)
    }

    /// The sum of what each author has seen.
    pub(super) fn flaps(&self, peer: IpAddr) -> u64 {
        let lasts = self.last_flaps.0.range((peer, 0)..=(peer, u64::MAX));
        lasts.map(|(_, it)| it.flaps).sum()
    }

    pub(super) fn peers_with_errors(&self) -> Vec<IpAddr> {
        self.last_errors.0.keys().copied().collect()
    }

    /// The sessions whose end nobody has noted.
    pub(super) fn open_sessions(&self) -> impl Iterator<Item = (IpAddr, SlotLife)> {
        let is_up = |it: &Record| matches!(it.event(), Some((_, Effect::Up(_))));
        let open = self.last_states.0.iter().filter(move |(_, it)| is_up(it));
        open.map(|(&session, _)| session)
    }

    /// Notes the end of one of those. The peer may be back already, and the end then comes before that.
    pub(super) fn write_loss(
        &mut self,
        (peer, life): (IpAddr, SlotLife),
        mut event: Event,
        reason: &str,
    ) {
        let states = &self.last_states.0;
        let began = states
            .get(&(peer, life))
            .map_or(Duration::ZERO, |it| it.stamp.at);
        let own =
            (states.range((peer, SlotLife::default())..)).take_while(|(key, _)| key.0 == peer);
        let later = own.map(|(_, it)| it).filter(|it| it.stamp.at > began);
        let mut at = self.clock_at(Instant::now());
        if let Some(next) = later.min_by_key(|it| it.stamp) {
            at = next.stamp.at - MOMENT;
            event.time_ms = next.event().map_or(event.time_ms, |(it, _)| it.time_ms);
        }
        let effect = Effect::Down(life, reason.to_owned());
        self.write_one(at.max(began + MOMENT), Body::Event(event, effect));
    }

    pub(super) fn facts(&self) -> Option<Arc<Facts>> {
        match &self.facts.as_ref()?.body {
            Body::Facts(facts) => Some(facts.clone()),
            Body::Event(..) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tokio::time::advance;

    use super::*;

    const SEEDS: u64 = 16;

    pub(super) fn peer(number: u32) -> IpAddr {
        IpAddr::V4(number.into())
    }

    pub(super) fn write(
        log: &mut EventLog,
        peers: impl IntoIterator<Item = Option<IpAddr>>,
        text: &str,
    ) {
        let event = |peer| {
            let event = Event {
                time_ms: 0,
                node: "n0".into(),
                peer,
                text: text.into(),
            };
            (
                Instant::now(),
                event,
                Effect::Down(SlotLife::default(), text.into()),
            )
        };
        log.write(peers.into_iter().map(event));
    }

    pub(super) fn copy(to: &mut EventLog, from: &EventLog) {
        let mut progress = Progress::Partial(to.begin_transfer());
        while let Progress::Partial(transfer) = progress {
            let report = from.report(&transfer.has);
            progress = to.receive(transfer, report);
        }
        assert!(matches!(progress, Progress::Whole(_)));
    }

    /// Whether it would keep none of the others' records that its versions keep it from being sent.
    fn has_what_it_claims(log: &EventLog, all: &[EventLog]) -> bool {
        let claimed = all.iter().flat_map(EventLog::records);
        let mut with = EventLog::default();
        (claimed.filter(|it| !it.is_beyond(log.versions()))).for_each(|it| with.add(it.clone()));
        with.trim();
        (with.records().map(|it| it.stamp)).eq(log.records().map(|it| it.stamp))
    }

    fn texts(log: &EventLog) -> Vec<String> {
        let events = log.read(&mut Position::default(), log.newest()).into_iter();
        Vec::from_iter(events.map(|it| it.text))
    }

    #[tokio::test(start_paused = true)]
    async fn a_restarted_node_learns_the_past_once_whatever_the_clocks_say() {
        for skew_s in [0, 7200] {
            let (mut old, mut restarted) = (EventLog::default(), EventLog::default());
            old.clock.0 += Duration::from_secs(3600);
            restarted.clock.0 += Duration::from_secs(skew_s);
            write(&mut old, [None], "n1 is down");
            write(&mut old, [Some(peer(1))], "first");
            advance(Duration::from_millis(100)).await;
            for transfer in [(); 2].map(|()| restarted.begin_transfer()) {
                restarted.receive(transfer, old.report(&Versions::new()));
            }
            write(&mut restarted, [Some(peer(1))], "second");
            copy(&mut old, &restarted);
            advance(Duration::from_millis(100)).await;
            write(&mut old, [None], "n1 is up");
            copy(&mut restarted, &old);
            for log in [&old, &restarted] {
                assert_eq!(texts(log), ["n1 is down", "first", "second", "n1 is up"]);
                assert_eq!(log.last_error(peer(1)).as_deref(), Some("second"));
                let mut position = Position::default();
                log.read(&mut position, log.newest());
                assert!(log.read(&mut position, log.newest()).is_empty());
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_follower_is_told_each_event_once_and_in_order_or_else_as_late() {
        let [mut here, mut slow, mut paused] = [(); 3].map(|()| EventLog::default());
        (slow.clock, paused.clock) = (here.clock, here.clock);
        let mut stamps = Vec::new();
        for (text, number) in [("0", 0), ("1", 1), ("2", 2), ("3", 2)] {
            let log = [&mut paused, &mut slow, &mut here]
                .into_iter()
                .nth(number)
                .unwrap();
            write(log, [Some(peer(1))], text);
            stamps.push(log.newest());
            advance(Duration::from_millis(1)).await;
        }
        let mut position = Position::default();
        let mut read = |log: &EventLog, until| {
            let events = log.read(&mut position, until).into_iter();
            Vec::from_iter(events.map(|it| it.text))
        };
        assert!(read(&here, Stamp::default()).is_empty());
        copy(&mut here, &slow);
        assert_eq!(read(&here, stamps[2]), ["1", "2"]);
        copy(&mut here, &paused);
        assert_eq!(read(&here, stamps[3]), ["0 (told late)", "3"]);
        assert!(read(&here, stamps[3]).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_follower_that_the_lists_have_overtaken_can_be_told_so() {
        let (mut log, mut position) = (EventLog::default(), Position::default());
        for (count, is_overtaken) in [(SESSION_EVENTS + 1, true), (SESSION_EVENTS - 1, false)] {
            write(&mut log, vec![Some(peer(1)); count], "flap");
            assert_eq!(log.has_overtaken(position), is_overtaken);
            log.read(&mut position, log.newest());
        }
    }

    /// The sender has dropped an old error for a newer one, which is in the part that never comes.
    #[tokio::test(start_paused = true)]
    async fn a_copy_that_breaks_off_hides_nothing_that_a_third_node_has() {
        for is_answered_by_successor in [false, true] {
            let start = |author| EventLog {
                author,
                ..EventLog::default()
            };
            let (mut third, mut sender, mut receiver) = (start(1), start(2), start(3));
            write(&mut third, [Some(peer(0))], "old");
            for _ in 0..=SESSION_EVENTS / RECORDS_PER_REPORT {
                advance(Duration::from_millis(1)).await;
                write(&mut third, [Some(peer(1)); RECORDS_PER_REPORT], "flap");
            }
            copy(&mut sender, &third);
            write(&mut sender, [Some(peer(0))], "new");
            let first = sender.report(receiver.versions());
            let progress = receiver.receive(receiver.begin_transfer(), first);
            if let (Progress::Partial(transfer), true) = (progress, is_answered_by_successor) {
                let next = start(4).report(&transfer.has);
                receiver.receive(transfer, next);
            }
            copy(&mut receiver, &third);
            assert_eq!(receiver.last_error(peer(0)).as_deref(), Some("old"));
        }
    }

    /// Reports are lost, late and out of order, nodes restart, and every list overflows.
    #[tokio::test(start_paused = true)]
    async fn all_nodes_come_to_have_the_same_however_reports_travel() {
        for seed in (0..SEEDS).chain([156]) {
            let mut rng = StdRng::seed_from_u64(seed);
            let start = |rng: &mut StdRng| EventLog {
                author: rng.random(),
                clock: (
                    Duration::from_secs(rng.random_range(100..103)),
                    Instant::now(),
                ),
                ..EventLog::default()
            };
            let mut logs = [(); 3].map(|()| start(&mut rng));
            let mut on_the_way: Vec<(usize, usize, Transfer, Report)> = Vec::new();
            let burst = [3, 1500][usize::from(seed % 4 == 0)];
            for step in 0..150 {
                advance(Duration::from_millis(rng.random_range(0..50))).await;
                let [here, there] = [(); 2].map(|()| rng.random_range(0..logs.len()));
                match rng.random_range(0..40) {
                    0 => {
                        logs[here] = start(&mut rng);
                        on_the_way.retain(|&(to, ..)| to != here);
                    }
                    1..8 => write(&mut logs[here], [None; 9], &step.to_string()),
                    8..16 => {
                        let peers = (0..burst).map(|_| Some(peer(rng.random_range(0..burst * 9))));
                        write(&mut logs[here], peers, &step.to_string());
                    }
                    16..30 => {
                        let transfer = logs[here].begin_transfer();
                        let report = logs[there].report(&transfer.has);
                        on_the_way.push((here, there, transfer, report));
                    }
                    _ if on_the_way.is_empty() => {}
                    _ => {
                        let (to, from, transfer, report) =
                            on_the_way.swap_remove(rng.random_range(0..on_the_way.len()));
                        let mut progress = logs[to].receive(transfer, report);
                        // Most parts follow at once, or hardly any long copy would end.
                        while let Progress::Partial(transfer) = progress {
                            let report = logs[from].report(&transfer.has);
                            if transfer.records.len() / RECORDS_PER_REPORT % 8 == step % 16 {
                                on_the_way.push((to, from, transfer, report));
                                break;
                            }
                            progress = logs[to].receive(transfer, report);
                        }
                        assert!(has_what_it_claims(&logs[to], &logs), "{seed}");
                    }
                }
            }
            for (here, there) in [(0, 1), (0, 2), (1, 0), (2, 0)] {
                let [to, from] = logs.get_disjoint_mut([here, there]).unwrap();
                copy(to, from);
            }
            let all = |log: &EventLog| Vec::from_iter(log.records().map(|it| it.stamp));
            let is_same = logs.iter().all(|it| all(it) == all(&logs[0]));
            assert!(is_same, "{seed}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_loss_is_told_before_the_session_that_has_followed_it() {
        let mut log = EventLog::default();
        let [old, mut new] = [SlotLife::default(); 2];
        new.generation += 1;
        let event = |text: &str| Event {
            time_ms: 0,
            node: "n0".into(),
            peer: Some(peer(1)),
            text: text.into(),
        };
        for (life, text) in [(old, "first"), (new, "second")] {
            log.write([(Instant::now(), event(text), Effect::Up(life))]);
            advance(Duration::from_secs(1)).await;
        }
        assert_eq!(log.open_sessions().count(), 2);
        log.write_loss((peer(1), old), event("lost"), "why");
        assert_eq!(texts(&log), ["first", "lost", "second"]);
        assert_eq!(Vec::from_iter(log.open_sessions()), [(peer(1), new)]);
    }
}
