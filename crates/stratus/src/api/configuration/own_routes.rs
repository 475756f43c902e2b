//! Adding, removing and expiring the routes that the reflector originates. Each is an edit of the configuration.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::Json;
use axum::extract::{Query, State};
use bgp::Key;
use config::{Config, Order, RouteKeys, new_route_key, route_key};
use control::revisions::{Running, Terms, USUAL, printable_comment};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tracing::info;

use super::convergence::patience;
use super::parsing::aside;
use super::preview::Extent;
use super::resets::listed;
use super::{by_command, naming, outcome};
use crate::api::model::Outcome;
use crate::api::{Api, Failure, Reply, audit};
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
    Json(mut keys): Json<RouteKeys>,
) -> Reply<Outcome> {
    if let Some(seconds) = asked.for_s {
        if seconds == 0 || keys.expires.is_some() {
            return Err(Failure::invalid(
                "give either `expires`, or a `for_s` above zero",
            ));
        }
        // Rounded up, so that the route never goes early.
        let end = Duration::from_secs(unix_time().as_secs() + 1 + u64::from(seconds));
        keys.expires = Some(humantime::format_rfc3339_seconds(UNIX_EPOCH + end).to_string());
    }
    api.edit_route(asked, Some(keys)).await
}

pub(in crate::api) async fn remove(
    State(api): State<Api>,
    Query(asked): Query<RouteChange>,
) -> Reply<Outcome> {
    api.edit_route(asked, None).await
}

/// A change on trial must stay the last one, and a silent cluster copies the other's changes.
pub(super) fn are_due_to_expire(running: &Running, map: &cluster::Map) -> bool {
    running.config.expired_routes(unix_time()).next().is_some()
        && !running.awaits_confirmation()
        && map.cluster_mode.speaks()
}

impl Api {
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
        let (edits, named) = (BTreeMap::from([(key.clone(), keys)]), key.clone());
        let edit = move |old: &Config| {
            let new = old.with_routes(&edits)?;
            let is_over = new.expired_routes(unix_time()).any(|key| *key == named);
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
        let _turn = self.reading.turn(true).await;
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
    pub(super) async fn expire_routes(&self, old: &Running) -> Reply<Outcome> {
        let expired = old.config.expired_routes(unix_time());
        let edits = BTreeMap::from_iter(expired.map(|key| (key.clone(), None)));
        let routes = listed(edits.keys().map(Key::to_string), NAMED_ROUTES);
        let config = old.config.clone();
        let new = aside(move || config.with_routes(&edits).map(Config::share)).await??;
        let note = (String::new(), by_command());
        let outcome = self.replace(old, &new, note, Terms::Expiry).await?;
        info!("expired: route {routes}");
        Ok(outcome)
    }
}
