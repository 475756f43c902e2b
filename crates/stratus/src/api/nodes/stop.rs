//! Stopping the whole cluster.
//!
//! That is needed most when there is no majority, so it does not go through the cluster log: the node
//! that is asked tells each of the others directly. It must be forced, and says what it costs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use cluster::{NodeId, Status};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::Instant;

use crate::api::model::{Force, Stopped};
use crate::api::questions::Question;
use crate::api::{Api, Failure, Reply};
use crate::handle::{Handle, NoAnswer};
use crate::lifecycle;

/// When a cut heals, its links come back one by one.
const LINKS_RETURN_WITHIN: Duration = Duration::from_secs(3);

/// A node's answer to the order to stop.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Stopping {
    /// Some peer has yet to take its Cease.
    Busy,
    Done,
    /// It serves another cluster than the asker does, and goes on.
    Declined,
}

fn served_generation(status: &Status) -> Option<u64> {
    let is_served = status.has_majority || status.is_electing;
    Some(status.map.as_ref().filter(|_| is_served)?.generation)
}

/// Nodes that were restored from images may be a second cluster. The two then have the same nodes in their lists, and only one is to stop.
pub(crate) async fn obey(handle: &Handle, meant: Option<u64>) -> Result<Stopping, NoAnswer> {
    if meant.is_some()
        && served_generation(&handle.status().await?).is_some_and(|it| Some(it) != meant)
    {
        return Ok(Stopping::Declined);
    }
    handle.stop.notify_one();
    Ok(match lifecycle::awaits_resets(handle).await {
        true => Stopping::Busy,
        false => Stopping::Done,
    })
}

pub(crate) async fn stop(State(api): State<Api>, Query(asked): Query<Force>) -> Reply<Stopped> {
    if !asked.force {
        return Err(Failure::conflict(
            "this stops every node, and ends every session; if that is meant, add --force",
        ));
    }
    // It must not stop half-way if the operator hangs up.
    let stopped = tokio::spawn(stop_all(api)).await;
    stopped.map_err(|error| Failure::bug(error.to_string()))?
}

async fn stop_all(api: Api) -> Reply<Stopped> {
    let _running = api.handle.stopping.read().await;
    let status = api.handle.status().await?;
    let (meant, is_served) = (
        status.map.as_ref().map(|it| it.generation),
        served_generation(&status).is_some(),
    );
    // Its Ceases must commit while the others still run, which is not as long as a silent one is waited for.
    let order = || ask_others::<Stopping>(&api, &status, || Question::Stop(meant));
    let last_words = async {
        tokio::time::sleep(lifecycle::CEASE_TIME * 4 / 5).await;
        order().await
    };
    let handle = api.handle.clone();
    let own = tokio::spawn(async move { lifecycle::end_or_reset_sessions(&handle, true).await });
    let (first, mut answers) = tokio::join!(order(), last_words);
    let is_busy = |answers: &[(String, Option<Stopping>)]| {
        answers.iter().any(|it| it.1 == Some(Stopping::Busy))
    };
    let was_reset = is_busy(&answers);
    let declines = |it: &&(String, Option<Stopping>)| it.1 == Some(Stopping::Declined);
    let mut rivals = BTreeSet::from_iter(first.iter().filter(declines).map(|it| it.0.clone()));
    let mut has_answered =
        BTreeMap::from_iter(first.into_iter().map(|(name, it)| (name, it.is_some())));
    let mut others_due = Instant::now();
    loop {
        rivals.extend(answers.iter().filter(declines).map(|it| it.0.clone()));
        for (name, _) in answers.iter().filter(|it| it.1.is_some()) {
            if has_answered.insert(name.clone(), true) == Some(false) {
                others_due = Instant::now() + LINKS_RETURN_WITHIN;
            }
        }
        let awaits_others = Instant::now() < others_due && has_answered.values().any(|it| !it);
        if own.is_finished() && !is_busy(&answers) && !awaits_others {
            break;
        }
        // Any node's resets may have to wait. Nodes that come back meanwhile would lose their sessions, and run on.
        tokio::time::sleep(crate::handle::STATUS_POLL).await;
        let undone = answers
            .into_iter()
            .filter(|it| matches!(it.1, None | Some(Stopping::Busy)));
        answers = ask(&api, undone.map(|it| it.0).collect(), || {
            Question::Stop(meant)
        })
        .await;
    }
    has_answered.insert(api.handle.name.to_string(), true);
    has_answered.retain(|name, _| !rivals.contains(name));
    let (stopped, silent_nodes) =
        (has_answered.keys().cloned()).partition(|name| has_answered[name]);
    let was_reset = own.await.map_err(|it| Failure::bug(it.to_string()))? || was_reset;
    // This node goes last, or it would not live to report one that does not answer.
    api.handle.stop.notify_one();
    Ok(Json(Stopped {
        stopped,
        silent_nodes,
        in_another_cluster: Vec::from_iter(rivals),
        without_cease: was_reset || !is_served,
    }))
}

/// What every other node says, by its name. That includes removed nodes that have not left yet.
async fn ask_others<T: DeserializeOwned>(
    api: &Api,
    status: &Status,
    question: impl Fn() -> Question,
) -> Vec<(String, Option<T>)> {
    let nodes = status.settings.nodes.iter().map(|node| node.name.clone());
    let members = status.map.iter().flat_map(|map| map.nodes.values());
    let mut names: BTreeSet<String> = nodes.chain(members.map(|it| it.name.clone())).collect();
    names.remove(&*api.handle.name);
    ask(api, Vec::from_iter(names), question).await
}

async fn ask<T: DeserializeOwned>(
    api: &Api,
    names: Vec<String>,
    question: impl Fn() -> Question,
) -> Vec<(String, Option<T>)> {
    let ask = |name: &String| api.try_to_ask(NodeId::of(name), question());
    let answers = join_all(names.iter().map(ask).collect::<Vec<_>>()).await;
    names.into_iter().zip(answers).collect()
}
