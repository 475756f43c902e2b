//! What has happened lately, to nodes and to sessions.
//!
//! A session's events are written by its owner. The leader writes the cluster's, and the end of sessions
//! that were lost with all their copies. Each node copies what it lacks from any other, in the
//! background and again before it answers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::response::Response;
use cluster::{Map, NodeId};
use control::events::Severity::{self, Info, Notice, Warning};
use control::events::{Batch, EventLog, Facts, Progress, Report, Stamp, Transfer, Versions};
use futures_util::{StreamExt, future::join_all, stream};
use node::observe::{Effect, RecentEvents};
use tokio::time::{Instant, sleep, timeout};

use super::model::{Event, EventQuery};
use super::questions::{DEAD_NODE_TIMEOUT, Poll, Question};
use super::routes::{json_lines, streamed};
use super::{Api, Failure, lock, name_of, now, unix_time};
use crate::clock::POLL_INTERVAL;

/// How many of the sessions' events are listed at first.
const RECENT: usize = 100;
/// A node that dies takes the events of this long with it, and of a tick or two of its threads.
const SPREAD_INTERVAL: Duration = Duration::from_millis(100);
/// Nodes that agree compare their events so often all the same, lest their clocks drift apart.
const COMPARE_INTERVAL: Duration = Duration::from_secs(10);
/// How long a long copy waits for those before it, one of which may be from a node that has died.
const LONG_COPY_TIMEOUT: Duration = DEAD_NODE_TIMEOUT.saturating_mul(3);
/// How often the others are asked in a row whether they have a record.
const ROUNDS_TO_SPREAD: usize = 3;

pub(super) struct Events {
    pub(super) log: EventLog,
    /// The last event that was taken from each thread.
    taken: BTreeMap<usize, u64>,
    others: BTreeMap<NodeId, Other>,
    /// The nodes in service that have been asked in vain, for longer than a death goes unnoticed.
    silent: Vec<String>,
    /// Held for a copy of several reports. They are kept until the last, so there is room for one such.
    long_copy: Arc<tokio::sync::Mutex<()>>,
    /// The others have been asked for all before this, on behalf of those who follow. It is locked while they are.
    gathered: Arc<tokio::sync::Mutex<Stamp>>,
}

impl Default for Events {
    fn default() -> Events {
        Events {
            log: EventLog::new(rand::random(), unix_time(), now()),
            taken: BTreeMap::new(),
            others: BTreeMap::new(),
            silent: Vec::new(),
            long_copy: Arc::default(),
            gathered: Arc::default(),
        }
    }
}

#[derive(Default)]
struct Other {
    /// What it had when it last answered, and when that was. None if it has changed since.
    had: Option<(Versions, Instant)>,
    /// Since when it has been asked in vain.
    silent_since: Option<Instant>,
    /// Held while it is asked in the background.
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl Other {
    fn is_silent(&self) -> bool {
        (self.silent_since).is_some_and(|it| it.elapsed() >= DEAD_NODE_TIMEOUT)
    }

    fn copy_in_the_background(&self, api: &Api, node: NodeId) {
        if let Ok(turn) = self.turn.clone().try_lock_owned() {
            let api = api.clone();
            tokio::spawn(async move {
                api.copy_events(node, false, DEAD_NODE_TIMEOUT).await;
                drop(turn);
            });
        }
    }
}

/// How far another node's events have been copied.
enum Copied {
    Nothing,
    Part,
    All,
}

/// Writes this node's events, and compares them with those of every node that may have others.
pub(super) async fn spread(api: Api) {
    loop {
        sleep(SPREAD_INTERVAL).await;
        api.take_events(false).await;
        let Ok(status) = api.handle.status().await else {
            continue;
        };
        let members = status.map.iter().flat_map(|it| it.nodes.keys().copied());
        let mut nodes = BTreeSet::from_iter(status.settings.node_ids().chain(members));
        nodes.remove(&api.me());
        let events = &mut *lock(&api.events);
        let (log, others) = (&events.log, &mut events.others);
        others.retain(|node, _| nodes.contains(node));
        events.silent.clear();
        for node in nodes {
            let other = others.entry(node).or_default();
            match (status.map.as_ref()).filter(|it| it.tenure(node).is_some()) {
                Some(map) if other.is_silent() => events.silent.push(name_of(map, node)),
                Some(_) => {}
                None => other.silent_since = None,
            }
            let agrees = (other.had.as_ref())
                .is_some_and(|(had, at)| had == log.versions() && at.elapsed() < COMPARE_INTERVAL);
            if !agrees || other.silent_since.is_some() {
                other.copy_in_the_background(&api, node);
            }
        }
    }
}

/// Answers a node that `has` some events. If it has others than this one, it is asked in turn, and at once for any that are new.
pub(super) async fn report(api: &Api, to: NodeId, has: Versions, is_urgent: bool) -> Report {
    if is_urgent {
        api.take_events(true).await;
    }
    let Events { log, others, .. } = &mut *lock(&api.events);
    if let Some(other) = others.get_mut(&to) {
        other.had.take_if(|(had, _)| *had != has);
        if (has.iter()).any(|(author, number)| log.versions().get(author) < Some(number)) {
            other.copy_in_the_background(api, to);
        }
    }
    log.report(&has, now())
}

pub(super) async fn watch(api: Api) {
    let mut was_in_touch = false;
    loop {
        sleep(POLL_INTERVAL).await;
        let (view, me) = (api.glance().await, &api.handle.name);
        if std::mem::replace(&mut was_in_touch, view.is_some()) != was_in_touch {
            let text = match was_in_touch {
                true => (Notice, format!("{me} is in touch with a majority")),
                false => (
                    Severity::Error,
                    format!("{me} has lost touch with the majority"),
                ),
            };
            let event = api.event(now(), None, text, Effect::None);
            lock(&api.events).log.write([event]);
        }
        let Some(view) = view.filter(|it| it.status.leader == Some(api.me())) else {
            continue;
        };
        let has_news = {
            let log = &lock(&api.events).log;
            let told = log.facts();
            told.as_deref() != Some(&Facts::of(&view.status, &view.map, told.as_deref()))
                || log.lost_sessions(&view.map).next().is_some()
        };
        if has_news {
            _ = api.tell_news(&view.map).await;
        }
    }
}

impl Api {
    pub(super) fn me(&self) -> NodeId {
        NodeId::of(&self.handle.name)
    }

    fn event(
        &self,
        at: std::time::Instant,
        peer: Option<IpAddr>,
        (severity, text): (Severity, String),
        effect: Effect,
    ) -> (std::time::Instant, Event, Effect) {
        let event = Event {
            time_ms: unix_time().saturating_sub(now() - at).as_millis() as u64,
            node: self.handle.name.to_string(),
            peer,
            text,
            severity,
        };
        (at, event, effect)
    }

    /// Goes on from where any leader has got to.
    async fn tell_news(&self, map: &Map) -> Result<(), Failure> {
        let noticed = now();
        self.catch_up_on_events(map).await?;
        // A session that began later than the map would look lost in it.
        let open = BTreeSet::from_iter(lock(&self.events).log.open_sessions());
        let view = self.view().await?;
        if view.status.leader != Some(self.me()) {
            return Ok(());
        }
        let count = {
            let log = &mut lock(&self.events).log;
            let told = log.facts();
            let facts = Facts::of(&view.status, &view.map, told.as_deref());
            let news = told.iter().flat_map(|told| facts.news_since(told));
            log.write(news.map(|text| self.event(noticed, None, text, Effect::None)));
            log.write_facts(facts, now());
            let lost = Vec::from_iter(
                log.lost_sessions(&view.map)
                    .filter(|it| open.contains(&it.0)),
            );
            for &(session @ (peer, _), reason) in &lost {
                let text = match view.map.cluster_mode.speaks() {
                    true => {
                        tracing::warn!(%peer, "session ended: {reason}");
                        (Warning, format!("session ended: {reason}"))
                    }
                    false => (Info, "session handed over to another cluster".to_owned()),
                };
                let (_, event, _) = self.event(now(), Some(peer), text, Effect::None);
                log.write_loss(session, event, reason, now());
            }
            log.trim();
            lost.len() as u64 * u64::from(view.map.cluster_mode.speaks())
        };
        let count = move |worker: &mut node::Worker, _| worker.count_lost_sessions(count);
        Ok(self.handle.on_worker(node::Threads::LOG, count).await?)
    }

    /// Writes what has happened on this node's threads. One that is stuck has nothing to tell.
    async fn take_events(&self, is_urgent: bool) {
        let take = async |thread| {
            let after = lock(&self.events).taken.get(&thread).copied().unwrap_or(0);
            let asked = timeout(POLL_INTERVAL, self.handle.events(thread, after, is_urgent));
            let Ok(Ok(RecentEvents { last, events })) = asked.await else {
                return;
            };
            let Events { log, taken, .. } = &mut *lock(&self.events);
            // Another request may have taken some meanwhile.
            let taken = taken.entry(thread).or_default();
            let known = (events.len() as u64).saturating_sub(last.saturating_sub(*taken));
            *taken = last.max(*taken);
            let events = events.into_iter().skip(known as usize);
            log.write(
                events
                    .map(|it| self.event(it.at, Some(it.peer), (it.severity, it.text), it.effect)),
            );
        };
        join_all((0..self.handle.workers.len()).map(take)).await;
    }

    /// Copies all that `node` has, if it begins to answer within `patience`.
    async fn copy_events(&self, node: NodeId, is_urgent: bool, patience: Duration) -> Copied {
        let begin = || lock(&self.events).log.begin_transfer();
        match self.fetch_report(node, begin(), is_urgent, patience).await {
            None | Some(Progress::Broken) => return Copied::Nothing,
            Some(Progress::Whole(_)) => return Copied::All,
            Some(Progress::Partial(_)) => {}
        }
        let turn = lock(&self.events).long_copy.clone();
        let Ok(_turn) = timeout(LONG_COPY_TIMEOUT, turn.lock()).await else {
            return Copied::Part;
        };
        // The copy before this one may have brought most of it.
        let mut transfer = begin();
        loop {
            match (self.fetch_report(node, transfer, is_urgent, DEAD_NODE_TIMEOUT)).await {
                None | Some(Progress::Broken) => return Copied::Part,
                Some(Progress::Whole(_)) => return Copied::All,
                Some(Progress::Partial(rest)) => transfer = rest,
            }
        }
    }

    async fn fetch_report(
        &self,
        node: NodeId,
        transfer: Transfer,
        is_urgent: bool,
        patience: Duration,
    ) -> Option<Progress> {
        let question = Question::Events {
            from: self.me(),
            has: transfer.has.clone(),
            is_urgent,
        };
        let answer = timeout(patience, self.try_to_ask::<Report>(node, question));
        let asked_at = Instant::now();
        let report = answer.await.ok().flatten();
        let Events { log, others, .. } = &mut *lock(&self.events);
        let other = others.entry(node).or_default();
        other.silent_since = (report.is_none()).then(|| other.silent_since.unwrap_or(asked_at));
        let progress = log.receive(transfer, report?, now());
        if let Progress::Whole(had) = &progress {
            other.had = Some((had.clone(), Instant::now()));
        }
        Some(progress)
    }

    /// A line for one reader, which is no part of the log.
    fn remark(&self, text: String) -> Event {
        self.event(now(), None, (Info, text), Effect::None).1
    }

    fn warn_of(&self, silent: &str) -> Event {
        self.remark(format!(
            "the latest events of {silent} may be missing, as it does not answer"
        ))
    }

    /// Fetches all that has happened until now, but for what nodes have that do not answer.
    pub(super) async fn catch_up_on_events(&self, map: &Map) -> Result<(), Failure> {
        self.catch_up_within(map, POLL_INTERVAL).await.map(drop)
    }

    /// The next events for a syslog server, once any later leader would find their numbers. None unless this node leads.
    pub(super) async fn number_events(&self, server: SocketAddr) -> Option<Arc<Batch>> {
        let leading = async || {
            let view = self.view().await.ok()?;
            (view.status.leader == Some(self.me())).then_some(view.map)
        };
        let map = leading().await?;
        let others_needed = (map.nodes.len() / 2).min(map.in_service().count().saturating_sub(1));
        let poll = self.catch_up_within(&map, POLL_INTERVAL).await.ok()?;
        (poll.answers.len() >= others_needed).then_some(())?;
        let text = "some events may be missing here, as this server was not reached in time";
        let (_, gap, _) = self.event(now(), None, (Warning, text.to_owned()), Effect::None);
        let (batch, stamp) = lock(&self.events).log.next_batch(server, gap, now())?;
        // A node that is asked learns what it lacks, and fetches that.
        for _ in 0..ROUNDS_TO_SPREAD {
            self.catch_up_on_events(&map).await.ok()?;
            let has_it = |it: &&Other| it.had.as_ref().is_some_and(|it| stamp.is_within(&it.0));
            if lock(&self.events).others.values().filter(has_it).count() >= others_needed {
                return leading().await.map(|_| batch);
            }
            sleep(crate::handle::STATUS_POLL).await;
        }
        None
    }

    /// The stamp up to which events can be told in order. Each node's come by a way of their own, so
    /// before one is told, all nodes are asked for any that came before it.
    async fn gather_events(&self) -> Stamp {
        let newest = || lock(&self.events).log.newest();
        let (wanted, gathered) = (newest(), lock(&self.events).gathered.clone());
        let mut gathered = gathered.lock().await;
        if *gathered < wanted {
            let until = newest();
            if let Some(view) = self.glance().await {
                _ = self.catch_up_on_events(&view.map).await;
            }
            *gathered = until;
        }
        *gathered
    }

    /// Returns the other nodes in service that have answered, and the names of those that have not.
    async fn catch_up_within(&self, map: &Map, patience: Duration) -> Result<Poll<()>, Failure> {
        let others = || map.in_service().filter(|&it| it != self.me());
        let copies = join_all(others().map(|it| self.copy_events(it, true, patience)));
        let ((), copies) = tokio::join!(self.take_events(true), copies);
        let (mut answers, mut silent) = (Vec::new(), Vec::new());
        for (node, copied) in others().zip(copies) {
            match copied {
                Copied::All => answers.push((node, ())),
                Copied::Nothing => silent.push(name_of(map, node)),
                Copied::Part => Err(Failure::unavailable(
                    "this node is still copying the events; try again",
                ))?,
            }
        }
        Ok(Poll { answers, silent })
    }
}

pub(super) async fn list(
    State(api): State<Api>,
    Query(query): Query<EventQuery>,
) -> Result<Response, Failure> {
    let mut poll = (api.catch_up_within(&api.view().await?.map, POLL_INTERVAL)).await?;
    // They may only be slow, or have died just now.
    if !poll.silent.is_empty() {
        poll = (api.catch_up_within(&api.view().await?.map, DEAD_NODE_TIMEOUT)).await?;
    }
    if poll.answers.is_empty() && !poll.silent.is_empty() {
        return Err(Failure::unavailable(
            "no other node has told this one its events; ask another, and check this one's links",
        ));
    }
    let (mut recent, omitted, position) = lock(&api.events).log.recent(query.peer, RECENT);
    recent.extend((omitted.older > 0).then(|| {
        let advice = query
            .peer
            .map_or("; see `stratus events --peer ADDRESS`", |_| "");
        api.remark(format!(
            "older session events are not listed ({} kept){advice}",
            omitted.older
        ))
    }));
    recent.extend(omitted.peers.iter().map(|peer| {
        api.remark(format!(
            "only the latest events of {peer} are listed; see `stratus events --peer {peer}`"
        ))
    }));
    recent.extend(poll.silent.iter().map(|name| api.warn_of(name)));
    let start = (api, position, poll.silent);
    let following = stream::unfold(start, move |(api, mut position, told)| async move {
        query.follow.then_some(())?;
        sleep(POLL_INTERVAL).await;
        let until = api.gather_events().await;
        let mut events = {
            let log = &lock(&api.events).log;
            let text = "some events are missing here, as they were not read in time";
            let gap = (log.has_overtaken(position)).then(|| api.remark(text.to_owned()));
            let mut read = log.read(&mut position, until);
            read.retain(|it| query.peer.is_none() || it.peer == query.peer);
            Vec::from_iter(gap.into_iter().chain(read))
        };
        let silent = lock(&api.events).silent.clone();
        let untold = silent.iter().filter(|it| !told.contains(it));
        events.extend(untold.map(|name| api.warn_of(name)));
        Some((events, (api, position, silent)))
    });
    let batches = stream::iter([recent]).chain(following);
    let lines = batches.map(|events| Ok(json_lines(events)));
    Ok(streamed("application/x-ndjson", lines))
}
