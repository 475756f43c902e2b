//! What has happened lately, to nodes and to sessions.
//!
//! Every node sees the map, so each works out the cluster's events for itself by watching it.
//! A session's events are seen by its owner alone, which passes them on to all. An idle cluster
//! sends nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Query, State};
use axum::response::Response;
use cluster::{Map, NodeId, Redundancy, Role};
use futures_util::{StreamExt, future::join_all, stream};
use node::observe::SessionEvent;
use tokio::time::sleep;

use super::event_log::{Record, Report};
use super::model::tolerance;
use super::model::{Event, EventQuery};
use super::questions::Question;
use super::routes::{json_lines, streamed};
use super::{Api, Failure, POLL_INTERVAL, lock, name_of, unix_time};

/// How many of the sessions' events are listed at first.
const RECENT: usize = 100;

/// What events are made from. There is none without a majority.
struct Snapshot {
    map: Arc<Map>,
    leader: Option<NodeId>,
    settled: bool,
    redundancy: Arc<Redundancy>,
}

pub(super) async fn watch(api: Api) {
    let mut before: Option<Snapshot> = None;
    let (mut in_touch, mut serving) = (false, None);
    loop {
        sleep(POLL_INTERVAL).await;
        let mut now = api.view().await.ok().map(|view| Snapshot {
            map: view.map,
            leader: view.status.leader,
            settled: view.status.settled,
            redundancy: view.status.redundancy,
        });
        let me = &api.handle.name;
        let mut news = Vec::new();
        match (std::mem::replace(&mut in_touch, now.is_some()), &now) {
            (true, None) => news.push(format!("{me} has lost touch with the majority")),
            (false, Some(_)) => news.push(format!("{me} is in touch with a majority")),
            _ => {}
        }
        if let (Some(before), Some(now)) = (&before, &mut now) {
            // A doubt that passes without any change is no news.
            now.settled |= before.settled && before.map.version == now.map.version;
            news.extend(differences(before, now));
        }
        let tenure = now.as_ref().and_then(|now| now.map.tenure(NodeId::of(me)));
        if std::mem::replace(&mut serving, tenure) != tenure
            && let Some(now) = &now
        {
            tokio::spawn(catch_up(api.clone(), now.map.clone()));
        }
        before = now.or(before);
        for text in news {
            let event = Event {
                time_ms: now_ms(),
                node: me.to_string(),
                peer: None,
                text,
            };
            lock(&api.events).add(Record::new(event, None));
        }
    }
}

fn differences(before: &Snapshot, now: &Snapshot) -> Vec<String> {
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
    for (&id, node) in &new.nodes {
        let name = &node.name;
        match (old.role(id), new.role(id), node.fault) {
            (was, is, _) if was == is => {}
            (_, Role::NoDoors, Some(why)) => news.push(format!("{name} loses its doors: {why}")),
            (_, Role::NoSessions, Some(why)) => {
                news.push(format!("{name} loses its sessions: {why}"))
            }
            (Role::NoDoors | Role::NoSessions, Role::Full, _) => {
                news.push(format!("{name} reaches the peers again"))
            }
            _ => {}
        }
    }
    news.extend(super::quarantine::differences(old, new));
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
    let (was, is) = (&before.redundancy, &now.redundancy);
    if is.degraded && (!was.degraded || was.failures_tolerated != is.failures_tolerated) {
        let tolerance = tolerance(is.failures_tolerated);
        news.push(format!("the cluster is degraded, and {tolerance}"));
    }
    if now.settled && !is.degraded && (!before.settled || was.degraded) {
        news.push("the cluster is settled: all copies are restored".to_owned());
    }
    news
}

/// Tells every node what happens to this one's sessions, so that it outlives this one.
pub(super) async fn spread(api: Api) {
    let mut told = vec![0; api.handle.workers.len()];
    loop {
        sleep(POLL_INTERVAL).await;
        let ask = |(thread, &told)| api.handle.events(thread, told);
        // A thread that is stuck has nothing to tell.
        let answers = join_all(told.iter().enumerate().map(ask)).await;
        if answers.iter().flatten().all(|it| it.events.is_empty()) {
            continue;
        }
        let now_ms = now_ms();
        let Ok(view) = api.view().await else { continue };
        let mut recent = Vec::new();
        for (told, answer) in told.iter_mut().zip(answers) {
            if let Ok(answer) = answer {
                *told = answer.last;
                recent.extend(answer.events);
            }
        }
        recent.sort_by_key(|seen| std::cmp::Reverse(seen.age_ms));
        let record = |seen: SessionEvent| {
            let event = Event {
                time_ms: now_ms.saturating_sub(seen.age_ms),
                node: api.handle.name.to_string(),
                peer: Some(seen.peer),
                text: seen.text,
            };
            Record::new(event, seen.error)
        };
        let records = recent.into_iter().map(record).collect();
        let report = Report { now_ms, records };
        lock(&api.events).merge(report.clone(), now_ms);
        // A dead node would hold the next report up for a second.
        let api = api.clone();
        tokio::spawn(async move {
            let tell = Question::Tell(report);
            api.ask_all::<bool>(&view.map, tell).await
        });
    }
}

/// Nobody tells a node that is out of service, so on its return it asks.
async fn catch_up(api: Api, map: Arc<Map>) {
    let ask = async |node| {
        if let Ok(report) = api.ask(&map, node, Question::Events).await {
            lock(&api.events).merge(report, now_ms());
        }
    };
    join_all(map.in_service().map(ask)).await;
}

pub(super) fn now_ms() -> u64 {
    unix_time().as_millis() as u64
}

pub(super) async fn list(
    State(api): State<Api>,
    Query(query): Query<EventQuery>,
) -> Result<Response, Failure> {
    api.view().await?;
    let mut position = 0;
    let recent = lock(&api.events).read(&mut position, RECENT);
    let following = stream::unfold((api, position), move |(api, mut position)| async move {
        query.follow.then_some(())?;
        sleep(POLL_INTERVAL).await;
        let events = lock(&api.events).read(&mut position, usize::MAX);
        Some((events, (api, position)))
    });
    let batches = stream::iter([recent]).chain(following);
    let lines = batches.map(|events| Ok(json_lines(events)));
    Ok(streamed("application/x-ndjson", lines))
}
