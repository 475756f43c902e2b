//! What has happened lately, to nodes and to sessions.
//!
//! Every node sees the map, so each works out the cluster's events for itself by watching it.
//! Sessions' events stay with the workers that saw them until somebody asks. They come with their
//! age, not a time, so that the nodes' clocks need not agree.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::response::Response;
use cluster::{Map, NodeId};
use futures_util::{StreamExt, stream};
use node::inspect::RecentEvents;
use tokio::time::sleep;

use super::model::{Event, EventQuery};
use super::questions::Question;
use super::routes::{json_lines, streamed};
use super::{Api, Failure, WATCH_INTERVAL, lock, name_of, unix_time};

/// How many of the cluster's events are kept, and how many of the sessions' are listed at first.
const RECENT: usize = 100;
const FOLLOW_INTERVAL: Duration = Duration::from_millis(250);

/// The cluster's events, as this node saw them.
#[derive(Default)]
pub(super) struct Log {
    events: VecDeque<Event>,
    count: usize,
}

/// What events are made from. There is none without a majority.
struct Sight {
    map: Arc<Map>,
    leader: Option<NodeId>,
    settled: bool,
}

pub(super) async fn watch(api: Api) {
    let mut before: Option<Sight> = None;
    let mut in_touch = false;
    loop {
        sleep(WATCH_INTERVAL).await;
        let now = api.view().await.ok().map(|view| Sight {
            map: view.map,
            leader: view.status.leader,
            settled: view.status.settled,
        });
        let me = &api.handle.name;
        let mut news = Vec::new();
        match (std::mem::replace(&mut in_touch, now.is_some()), &now) {
            (true, None) => news.push(format!("{me} has lost touch with the majority")),
            (false, Some(_)) => news.push(format!("{me} is in touch with a majority")),
            _ => {}
        }
        if let (Some(before), Some(now)) = (&before, &now) {
            news.extend(differences(before, now));
        }
        before = now.or(before);
        let mut log = lock(&api.events);
        for text in news {
            log.count += 1;
            log.events.push_back(Event {
                time_ms: unix_time().as_millis() as u64,
                node: me.to_string(),
                peer: None,
                text,
            });
        }
        let surplus = log.events.len().saturating_sub(RECENT);
        log.events.drain(..surplus);
    }
}

fn differences(before: &Sight, now: &Sight) -> Vec<String> {
    let (old, new) = (&before.map, &now.map);
    let mut news = Vec::new();
    if let Some(leader) = now.leader.filter(|_| now.leader != before.leader) {
        news.push(format!("{} leads", name_of(new, leader)));
    }
    if old.settings_version != new.settings_version {
        let version = new.settings_version;
        news.push(format!("configuration version {version} is in force"));
    }
    for &id in old.nodes.keys().filter(|id| !new.nodes.contains_key(id)) {
        news.push(format!("{} has left the cluster", name_of(old, id)));
    }
    for &id in new
        .nodes
        .keys()
        .filter(|&&id| old.state(id) != new.state(id))
    {
        let node = super::cluster::node(new, id);
        news.push(format!("{} is {}", node.name, node.state));
    }
    let mut taken_over = BTreeMap::<NodeId, usize>::new();
    for (was, is) in old.slots.iter().zip(&new.slots) {
        if was.owner != is.owner && new.tenure(was.owner).is_none() {
            *taken_over.entry(was.owner).or_default() += 1;
        }
    }
    for (from, slots) in taken_over {
        let from = name_of(old, from);
        news.push(format!("standbys took over {slots} slots from {from}"));
    }
    if now.settled && !before.settled {
        news.push("the cluster is settled: all copies are restored".to_owned());
    }
    news
}

/// How far one listener has read.
#[derive(Default)]
struct Position {
    cluster: usize,
    sessions: BTreeMap<NodeId, u64>,
}

impl Position {
    /// The events since the last call, oldest first, with at most `limit` from sessions.
    async fn advance(&mut self, api: &Api, limit: usize) -> Vec<Event> {
        let mut events = Vec::new();
        if let Ok(view) = api.view().await {
            let question = |node| Question::Events {
                after: self.sessions.get(&node).copied().unwrap_or(0),
            };
            // Ages count from the question, because a dead node holds the answers up for a second.
            let asked_ms = unix_time().as_millis() as u64;
            let poll = api.ask_all::<RecentEvents>(&view.map, question).await;
            for (node, recent) in poll.answers {
                self.sessions.insert(node, recent.last);
                events.extend(recent.events.into_iter().map(|event| Event {
                    time_ms: asked_ms.saturating_sub(event.age_ms),
                    node: name_of(&view.map, node),
                    peer: Some(event.peer),
                    text: event.text,
                }));
            }
        }
        events.sort_by_key(|event| event.time_ms);
        events.drain(..events.len().saturating_sub(limit));
        let log = lock(&api.events);
        let unread = log.count - std::mem::replace(&mut self.cluster, log.count);
        let read = log.events.len().saturating_sub(unread);
        events.extend(log.events.iter().skip(read).cloned());
        events.sort_by_key(|event| event.time_ms);
        events
    }
}

pub(super) async fn list(
    State(api): State<Api>,
    Query(query): Query<EventQuery>,
) -> Result<Response, Failure> {
    api.view().await?;
    let mut position = Position::default();
    let recent = position.advance(&api, RECENT).await;
    let following = stream::unfold((api, position), move |(api, mut position)| async move {
        query.follow.then_some(())?;
        sleep(FOLLOW_INTERVAL).await;
        let events = position.advance(&api, usize::MAX).await;
        Some((events, (api, position)))
    });
    let batches = stream::iter([recent]).chain(following);
    let lines = batches.map(|events| Ok(json_lines(events)));
    Ok(streamed("application/x-ndjson", lines))
}
