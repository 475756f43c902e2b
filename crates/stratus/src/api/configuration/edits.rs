//! Commands that edit the configuration in force: adding or removing a node, and disabling or enabling a peer.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use cluster::Refusal;
use config::{Config, NewNode, Order};
use control::authorship::Authorship;
use control::revisions::{Running, Terms, USUAL};
use control::writers::Lane;

use super::parsing::aside;
use super::{by_command, naming};
use crate::api::model::{Force, Outcome, ShutdownMessage};
use crate::api::{Api, Failure, Reply};

impl Api {
    pub(crate) async fn remove_nodes(
        &self,
        names: &[String],
        comment: String,
        forced: bool,
    ) -> Reply<Outcome> {
        let names = names.to_vec();
        let remove = move |old: &Config| {
            let mut new = None;
            for name in &names {
                old.node(name).ok_or(Refusal::UnknownNode)?;
                new = Some(new.as_ref().unwrap_or(old).without_node(name)?);
            }
            Ok(new.ok_or(Refusal::UnknownNode)?)
        };
        let terms = if forced { Terms::Forced } else { USUAL };
        self.edit(terms, (comment, by_command()), remove).await
    }

    pub(super) async fn edit(
        &self,
        terms: Terms,
        note: (String, Authorship),
        edit: impl Fn(&Config) -> Result<Config, Failure> + Send + Sync + 'static,
    ) -> Reply<Outcome> {
        let lane = match terms {
            Terms::Usual { .. } => Lane::Usual,
            _ => Lane::Repair,
        };
        self.edit_in(lane, terms, note, edit).await
    }

    async fn edit_in(
        &self,
        lane: Lane,
        terms: Terms,
        (comment, authorship): (String, Authorship),
        edit: impl Fn(&Config) -> Result<Config, Failure> + Send + Sync + 'static,
    ) -> Reply<Outcome> {
        let edit = Arc::new(edit);
        let attempt = |old: Arc<Running>| {
            let (edit, note) = (edit.clone(), (comment.clone(), authorship.clone()));
            async move {
                if lane != Lane::Repair {
                    self.require_room(old.config.footprint, None).await?;
                }
                let config = old.config.clone();
                let new = aside(move || edit(&config).map(Config::share)).await??;
                if new.text() == old.config.text() && !old.must_record(&note.1) {
                    return self.keep(&old).await;
                }
                self.replace(&old, &new, note, terms).await
            }
        };
        self.edit_in_turn(lane, attempt).await
    }
}

pub(crate) async fn add_node(
    State(api): State<Api>,
    Query(asked): Query<Force>,
    Json(node): Json<NewNode>,
) -> Reply<Outcome> {
    let comment = format!("added node {}", node.name);
    let terms = if asked.force { Terms::Forced } else { USUAL };
    (api.edit(terms, (comment, by_command()), move |old| {
        Ok(old.with_node(&node)?)
    }))
    .await
}

pub(crate) async fn remove_node(
    State(api): State<Api>,
    Path(name): Path<String>,
    Query(asked): Query<Force>,
) -> Reply<Outcome> {
    let comment = format!("removed node {name}");
    api.remove_nodes(&[name], comment, asked.force).await
}

pub(crate) async fn disable(
    State(api): State<Api>,
    Path(peer): Path<IpAddr>,
    Query(shutdown): Query<ShutdownMessage>,
) -> Reply<Outcome> {
    let disable = move |old: &Config| Ok(old.with_peer_disabled(peer, &shutdown.message)?);
    let note = (
        format!("disabled peer {peer}"),
        naming(Order::Disable(peer)),
    );
    api.edit_in(Lane::Urgent, USUAL, note, disable).await
}

pub(crate) async fn enable(State(api): State<Api>, Path(peer): Path<IpAddr>) -> Reply<Outcome> {
    let enable = move |old: &Config| Ok(old.with_peer_enabled(peer)?);
    api.edit(
        USUAL,
        (format!("enabled peer {peer}"), naming(Order::Disable(peer))),
        enable,
    )
    .await
}
