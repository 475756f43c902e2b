//! The nodes: their health, their share of the work, and draining them.

pub(super) mod doctor;
pub(super) mod stop;

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Path, Query, State};
use cluster::{Change, Map, NodeId};
use control::addresses::{self, WrongAddress};
use node::observe::{Share, Stats};

use super::model::{Cluster, Force, KeptFile, Summary};
use super::questions::{Poll, Question};
use super::{Api, Failure, Reply, View, lock, name_of};

impl Api {
    pub(super) fn wrong_addresses(&self, map: &Map) -> Result<Vec<WrongAddress>, Failure> {
        let config = &self.running(map)?.config;
        Ok(addresses::wrong(config, map, &lock(&self.handle.listening)))
    }

    fn describe(&self, View { status, map }: &View) -> Result<Cluster, Failure> {
        Ok(control::nodes::describe(
            status,
            map,
            self.wrong_addresses(map)?,
        ))
    }
}

/// Both threads answer. A restart helps when this fails, which is not so for `ready`.
pub(super) async fn live(State(api): State<Api>) -> Result<&'static str, Failure> {
    api.handle.status().await?;
    api.handle.on_workers(|_, _| ()).await?;
    match crate::pulse::stuck(std::time::Instant::now() - cluster::STUCK_AFTER) {
        Some(thread) => Err(Failure::unavailable(format!(
            "the {thread} thread is stuck; restart the node"
        ))),
        None => Ok("live\n"),
    }
}

pub(super) async fn ready(State(api): State<Api>) -> Result<&'static str, Failure> {
    match api.view().await?.status.ready {
        true => Ok("ready\n"),
        false => Err(Failure::unavailable(
            "this node does not serve yet, or is still copying sessions as a standby",
        )),
    }
}

pub(super) async fn cluster(State(api): State<Api>) -> Reply<Cluster> {
    api.describe(&api.view().await?).map(Json)
}

pub(super) async fn summary(State(api): State<Api>) -> Reply<Summary> {
    let view = api.view().await?;
    let running = api.running(&view.map)?;
    let (poll, kept) = tokio::join!(
        api.ask_all::<(Stats, Option<Share>)>(&view.map, Question::Figures),
        api.ask_all::<Vec<String>>(&view.map, Question::Kept)
    );
    let map = &view.map;
    let kept_files = kept.answers.into_iter().flat_map(|(node, paths)| {
        paths.into_iter().map(move |path| KeptFile {
            node: name_of(map, node),
            path,
        })
    });
    let all = || poll.answers.iter().map(|(_, (stats, _))| stats);
    let mut cluster = api.describe(&view)?;
    for node in &mut cluster.nodes {
        let id = NodeId::of(&node.name);
        let answer = poll.answers.iter().find(|(from, _)| *from == id);
        node.stats = answer.map(|(_, (stats, _))| stats.clone());
    }
    Ok(Json(Summary {
        node: api.handle.name.to_string(),
        asn: running.config.router.asn,
        router_id: running.config.router.router_id,
        sessions: all().map(|stats| stats.sessions).sum(),
        prefixes: all().map(|stats| stats.prefixes).max().unwrap_or(0),
        paths: all().map(|stats| stats.paths).sum(),
        rollback_in_s: view.time_left(&running).map(|left| left.as_secs()),
        silent_nodes: unaccounted(&poll, map),
        quarantined_peers: view.map.quarantine.cases().count(),
        kept_files: kept_files.collect(),
        cluster,
    }))
}

/// The nodes that have not counted exactly the slots and shards that `map` gives them. With any
/// such, the sums may lack something, or have it twice.
fn unaccounted(poll: &Poll<(Stats, Option<Share>)>, map: &Map) -> Vec<String> {
    let is_off = |&&node: &&NodeId| {
        let due = Share::of(node, map);
        match poll.answers.iter().find(|(from, _)| *from == node) {
            Some((_, (_, counted))) => counted.as_ref() != Some(&due),
            None => map.tenure(node).is_some() || due != Share::default(),
        }
    };
    let owners = map.slots.iter().map(|it| &it.owner);
    let nodes = BTreeSet::from_iter(map.nodes.keys().chain(owners));
    let names = nodes.into_iter().filter(is_off).map(|&it| name_of(map, it));
    Vec::from_iter(BTreeSet::from_iter(names))
}

pub(super) async fn drain(
    State(api): State<Api>,
    Path(name): Path<String>,
    Query(asked): Query<Force>,
) -> Reply<Cluster> {
    change(&api, Change::Drain(NodeId::of(&name)), asked.force).await
}

pub(super) async fn undrain(
    State(api): State<Api>,
    Path(name): Path<String>,
    Query(asked): Query<Force>,
) -> Reply<Cluster> {
    change(&api, Change::Undrain(NodeId::of(&name)), asked.force).await
}

async fn change(api: &Api, change: Change, forced: bool) -> Reply<Cluster> {
    api.view().await?;
    api.handle.submit(Change::CheckDisks).await??;
    if !forced {
        api.handle.check_arrivals(change.clone(), false).await??;
    }
    api.handle.order(change, forced).await??;
    // The change is made, and this node has applied it, whatever has become of the majority since.
    let status = api.handle.status_after_election().await?;
    let map = status.map.clone().ok_or(cluster::Refusal::NoMajority)?;
    api.describe(&View { status, map }).map(Json)
}
