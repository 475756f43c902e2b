//! Adding, removing and expiring the routes that the reflector originates. Each is an edit of the configuration.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use axum::Json;
use axum::extract::{Query, State};
use bgp::Key;
use cluster::{ClusterMode, NodeId};
use config::{Config, Order, RouteKeys, new_route_key, route_key};
use control::revisions::{Running, Terms, USUAL, printable_comment};
use control::writers::Lane;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tracing::info;

use super::convergence::patience;
use super::parsing::aside;
use super::preview::Extent;
use super::resets::listed;
use super::{by_command, naming, outcome};
use crate::api::model::Outcome;
use crate::api::questions::Question;
use crate::api::{Api, Failure, Reply, View, audit};
use crate::clock::unix_time;

/// So many expired routes are named in the log.
const NAMED_ROUTES: usize = 4;

/// Which route to add or remove, and how.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct RouteChange {
    /// An IPv4 or IPv6 prefix, or a flowspec rule such as "ipv4-flowspec:dst=192.0.2.7/32,proto=17".
    pub(crate) prefix: String,
    /// Remove an added route after so many seconds.
    pub(crate) for_s: Option<u32>,
    /// Only say what would change.
    #[serde(default)]
    pub(crate) dry_run: bool,
    /// Answer once the change is in force and saved.
    #[serde(default)]
    pub(crate) no_wait: bool,
    /// For the history.
    pub(crate) comment: Option<String>,
}

/// A route that the reflector originates.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct OwnRoute {
    pub(crate) prefix: String,
    pub(crate) keys: RouteKeys,
}

pub(in crate::api) async fn list(State(api): State<Api>) -> Reply<Vec<OwnRoute>> {
    let running = api.in_force().await?;
    let each = running.config.routes.iter().map(|(key, route)| OwnRoute {
        prefix: key.to_string(),
        keys: route.keys.clone(),
    });
    Ok(Json(each.collect()))
}

pub(in crate::api) async fn add(
    State(api): State<Api>,
    Query(asked): Query<RouteChange>,
    Json(keys): Json<RouteKeys>,
) -> Reply<Outcome> {
    if asked
        .for_s
        .is_some_and(|it| it == 0 || keys.expires.is_some())
    {
        return Err(Failure::invalid(
            "give either `expires`, or a `for_s` above zero",
        ));
    }
    api.edit_route(asked, Some(keys)).await
}

pub(in crate::api) async fn remove(
    State(api): State<Api>,
    Query(asked): Query<RouteChange>,
) -> Reply<Outcome> {
    api.edit_route(asked, None).await
}

/// By this node's clock. A change on trial must stay the last one, and a hand-over starts again after any change.
pub(super) fn are_due_to_expire(running: &Running, map: &cluster::Map) -> bool {
    let may_change = match map.in_service().next() {
        Some(_) => map.cluster_mode == ClusterMode::Speaking,
        None => map.cluster_mode.speaks(),
    };
    may_change
        && !running.awaits_confirmation()
        && running.config.expired_routes(unix_time()).next().is_some()
}

/// The leader's time of day. No other node's clock decides when a route ends.
#[derive(Clone, Copy)]
pub(super) struct LeadersClock(Duration, Instant);

impl LeadersClock {
    pub(super) fn now(self) -> Duration {
        self.0 + self.1.elapsed()
    }
}

impl Api {
    pub(super) async fn leaders_clock(&self) -> Result<LeadersClock, Failure> {
        let View { status, map } = self.view().await?;
        let leader = status.leader.ok_or(cluster::Refusal::NoMajority)?;
        let time = self.ask(&map, leader, Question::TimeOfDay).await?;
        Ok(LeadersClock(time, Instant::now()))
    }

    async fn edit_route(&self, asked: RouteChange, keys: Option<RouteKeys>) -> Reply<Outcome> {
        let (command, done) = match keys {
            Some(_) => ("add", "added"),
            None => ("remove", "removed"),
        };
        if !asked.dry_run {
            let time = asked.for_s.map(|seconds| format!(" --for {seconds}s"));
            audit::begin(&format!(
                "route {command} {}{}",
                asked.prefix,
                time.unwrap_or_default()
            ));
        }
        let key = match keys {
            Some(_) => new_route_key(&asked.prefix)?,
            None => route_key(&asked.prefix)?,
        };
        let (named, for_s) = (key.clone(), asked.for_s);
        let clock = match &keys {
            Some(it) if it.expires.is_some() || for_s.is_some() => {
                Some(self.leaders_clock().await?)
            }
            _ => None,
        };
        let edit = move |old: &Config| {
            let (now, mut keys) = (
                clock.map_or(Duration::ZERO, LeadersClock::now),
                keys.clone(),
            );
            if let Some((keys, seconds)) = keys.as_mut().zip(for_s) {
                // Rounded up, and counted from its turn, so that the route never goes early.
                let end = UNIX_EPOCH + Duration::from_secs(now.as_secs() + 1 + u64::from(seconds));
                keys.expires = Some(humantime::format_rfc3339_seconds(end).to_string());
            }
            let new = old.with_routes(&BTreeMap::from([(named.clone(), keys)]))?;
            let is_over = new.expired_routes(now).any(|key| *key == named);
            match is_over {
                true => Err(Failure::invalid("this route has expired already")),
                false => Ok(new),
            }
        };
        if asked.dry_run {
            return self.try_route(key, edit).await;
        }
        let comment = printable_comment(&asked.comment.unwrap_or(format!("{done} route {key}")));
        let outcome = self
            .edit(USUAL, (comment, naming(Order::Route(key))), edit)
            .await?;
        self.see_through(outcome, patience(asked.no_wait)).await
    }

    async fn try_route(
        &self,
        key: Key,
        edit: impl FnOnce(&Config) -> Result<Config, Failure> + Send + 'static,
    ) -> Reply<Outcome> {
        let _turn = self.reading.lanes.enter(Lane::Usual).await;
        let old = self.in_force().await?;
        self.require_room(old.config.footprint, None).await?;
        let config = old.config.clone();
        let new = Arc::new(aside(move || edit(&config)).await??);
        let mut outcome = outcome(&old, self.diff(&old.config, &new).await?, false);
        match (self.preview([&old.config, &new], 100, Extent::Route(key))).await {
            Ok(effects) => outcome.effects = effects,
            Err(Failure(_, why)) => outcome.not_tried = Some(why),
        }
        Ok(outcome)
    }

    /// Like a rollback, this waits for no disk. One that lacks the change has the routes expire again.
    pub(super) async fn expire_routes(&self) -> Result<(), Failure> {
        (self.edit_in_turn(Lane::Urgent, |old| self.expire_routes_of(old))).await
    }

    async fn expire_routes_of(&self, old: Arc<Running>) -> Result<(), Failure> {
        let View { status, map } = self.view().await?;
        if status.leader != Some(NodeId::of(&self.handle.name)) || !are_due_to_expire(&old, &map) {
            return Ok(());
        }
        let expired = old.config.expired_routes(unix_time());
        let edits = BTreeMap::from_iter(expired.map(|key| (key.clone(), None)));
        let routes = listed(edits.keys().map(Key::to_string), NAMED_ROUTES);
        let config = old.config.clone();
        let new = aside(move || config.with_routes(&edits).map(Config::share)).await??;
        let note = (String::new(), by_command());
        _ = self.replace(&old, &new, note, Terms::Expiry).await?;
        info!("expired: route {routes}");
        Ok(())
    }
}
