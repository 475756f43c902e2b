//! Waiting until a change of the configuration has reached every prefix.
//!
//! A change is in force at once, but shards take it up one after another. An operator who lets one
//! upstream in, and takes the other away before the last shard has the new rules, withdraws routes.
//! So the commands that alter routes answer only when that is safe, or else say that it is not yet.

use std::net::IpAddr;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use tokio::time::{sleep, timeout};

use crate::api::model::{Disabling, NoWait, Outcome, Proposal, ShutdownMessage};
use crate::api::{Api, Failure, Reply, configuration};
use crate::handle::STATUS_POLL;

/// A command waits no longer than this for its change to reach every prefix.
pub(crate) const LONGEST_CHANGE: Duration = Duration::from_secs(30);
/// The header that has a proposal's [`file`](Proposal::file), encoded as a query is.
pub(crate) const FILE_HEADER: &str = "stratus-file";

impl Api {
    /// Also a command that changed nothing waits, so repeating one is the way to wait on.
    pub(super) async fn see_through(
        &self,
        mut outcome: Json<Outcome>,
        longest: Duration,
    ) -> Reply<Outcome> {
        let reached = timeout(longest, self.await_version(outcome.version)).await;
        outcome.underway = reached != Ok(true);
        Ok(outcome)
    }

    /// Returns true once every prefix follows that version or a later one, and false if this node will never know.
    async fn await_version(&self, version: u64) -> bool {
        let mut wanted = None;
        loop {
            // The cluster goes on with the change through an election, or while this node catches up.
            if let Ok(view) = self.view().await {
                let is_known = view.map.settings_version >= version;
                wanted =
                    wanted.or(is_known.then_some((view.map.generation, view.map.policy_version)));
                match wanted {
                    Some((generation, _)) if generation != view.map.generation => return false,
                    Some((_, wanted)) if self.has_reached(wanted).await => return true,
                    _ => {}
                }
            } else if self.has_been_removed().await {
                return false;
            }
            sleep(STATUS_POLL).await;
        }
    }

    pub(crate) async fn has_reached(&self, policy_version: u32) -> bool {
        let ask = move |worker: &mut node::Worker, _| worker.has_reached(policy_version);
        (self.handle.on_worker(node::Threads::LOG, ask).await).unwrap_or(false)
    }

    async fn has_been_removed(&self) -> bool {
        let is_ours = |node: &cluster::NodeSettings| node.name == *self.handle.name;
        (self.handle.status().await).is_ok_and(|it| !it.settings.nodes.iter().any(is_ours))
    }
}

pub(super) fn patience(no_wait: bool) -> Duration {
    LONGEST_CHANGE * u32::from(!no_wait)
}

pub(crate) async fn propose(
    api: State<Api>,
    Query(NoWait { no_wait }): Query<NoWait>,
    headers: HeaderMap,
    mut asked: Json<Proposal>,
) -> Reply<Outcome> {
    asked.file = (headers.get(FILE_HEADER))
        .map(|it| serde_urlencoded::from_bytes(it.as_bytes()))
        .transpose()
        .map_err(|why| Failure::invalid(format!("cannot read {FILE_HEADER}: {why}")))?;
    // The operator needs time to try the change, and to confirm it.
    let trial = asked.confirm_within_s.map(Duration::from_secs);
    let longest = patience(no_wait).min(trial.unwrap_or(Duration::MAX) / 2);
    let is_dry_run = asked.dry_run;
    let mut outcome = configuration::propose(api.clone(), asked).await?;
    if is_dry_run {
        outcome.underway = !api.has_reached(api.view().await?.map.policy_version).await;
        return Ok(outcome);
    }
    api.see_through(outcome, longest).await
}

pub(crate) async fn disable(
    api: State<Api>,
    peer: Path<IpAddr>,
    Query(Disabling { message, no_wait }): Query<Disabling>,
) -> Reply<Outcome> {
    let outcome =
        configuration::edits::disable(api.clone(), peer, Query(ShutdownMessage { message }))
            .await?;
    api.see_through(outcome, patience(no_wait)).await
}

pub(crate) async fn enable(
    api: State<Api>,
    peer: Path<IpAddr>,
    Query(NoWait { no_wait }): Query<NoWait>,
) -> Reply<Outcome> {
    let outcome = configuration::edits::enable(api.clone(), peer).await?;
    api.see_through(outcome, patience(no_wait)).await
}
