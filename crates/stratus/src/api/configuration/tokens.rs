//! Making, revoking and recognising named tokens.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use base64::prelude::*;
use cluster::Settings;
use control::revisions::{Running, USUAL};
use control::tokens::{Role, Token, Tokens};
use control::writers::Lane;
use futures_util::future::BoxFuture;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::by_command;
use crate::api::http::access::{Holder, NamedTokens};
use crate::api::model::Outcome;
use crate::api::{Api, Failure, Reply, audit, lock, unix_time};

/// Begins every secret, so that a scanner can find one that has leaked.
const SECRET_PREFIX: &str = "stratus_";

/// A token that is to be made.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct TokenRequest {
    /// The audit trail names its holder by this.
    pub(crate) name: String,
    pub(crate) role: Role,
}

/// A token that has been made.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct NewToken {
    /// It is shown only this once.
    pub(crate) secret: String,
    pub(crate) outcome: Outcome,
}

/// A token that is in force.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct ListedToken {
    pub(crate) name: String,
    pub(crate) role: Role,
    /// When it was made, in seconds since 1970.
    pub(crate) time_s: u64,
    /// Who made it.
    pub(crate) by: Option<String>,
}

/// The tokens of the settings that were last read.
pub(crate) type Known = Option<(std::sync::Weak<Settings>, Tokens)>;

fn sha256(secret: &str) -> String {
    BASE64_STANDARD.encode(ring::digest::digest(
        &ring::digest::SHA256,
        secret.as_bytes(),
    ))
}

pub(in crate::api) async fn list(State(api): State<Api>) -> Reply<Vec<ListedToken>> {
    let running = api.in_force().await?;
    let listed = (running.history.tokens.iter()).map(|(name, token)| ListedToken {
        name: name.clone(),
        role: token.role,
        time_s: token.time_s,
        by: token.by.clone(),
    });
    Ok(Json(listed.collect()))
}

pub(in crate::api) async fn add(
    State(api): State<Api>,
    Json(TokenRequest { name, role }): Json<TokenRequest>,
) -> Reply<NewToken> {
    Tokens::check_name(&name).map_err(Failure::invalid)?;
    audit::begin(&format!("token add {name} --role {role}"));
    let secret =
        SECRET_PREFIX.to_owned() + &BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>());
    let token = Token {
        role,
        sha256: sha256(&secret),
        time_s: unix_time().as_secs(),
        by: audit::caller(),
    };
    let add = |tokens: &Tokens| tokens.with(&name, token.clone()).map_err(Failure::conflict);
    let outcome = api
        .edit_tokens(Lane::Usual, format!("added token {name}"), add)
        .await?
        .0;
    Ok(Json(NewToken { secret, outcome }))
}

/// A mistyped name must not pass for a revocation.
pub(in crate::api) async fn remove(
    State(api): State<Api>,
    Path(name): Path<String>,
) -> Reply<Outcome> {
    let unknown = || Failure::not_found("there is no such token; see `stratus token list`");
    let remove = |tokens: &Tokens| tokens.without(&name).ok_or_else(unknown);
    (api.edit_tokens(Lane::Revocation, format!("removed token {name}"), remove)).await
}

/// A change replaces just this version, and a revocation makes another. So none is committed after its token's end.
pub(super) fn require_unrevoked(running: &Running) -> Result<(), Failure> {
    let is_known = |hash: String| running.history.tokens.iter().any(|it| it.1.sha256 == hash);
    match audit::token_sha256().is_none_or(is_known) {
        true => Ok(()),
        false => Err(Failure(
            StatusCode::UNAUTHORIZED,
            "nothing was changed, as this token has been revoked".to_owned(),
        )),
    }
}

impl Api {
    async fn edit_tokens(
        &self,
        lane: Lane,
        comment: String,
        edit: impl Fn(&Tokens) -> Result<Tokens, Failure>,
    ) -> Reply<Outcome> {
        let attempt = |old: Arc<Running>| {
            let (tokens, note) = (edit(&old.history.tokens), (comment.clone(), by_command()));
            async move { (self.replace(&old.with_tokens(tokens?), &old.config, note, USUAL)).await }
        };
        self.edit_in_turn(lane, attempt).await
    }

    fn holder_in(&self, settings: &Arc<Settings>, hash: &str) -> Option<Holder> {
        let mut known = lock(&self.tokens);
        known.take_if(|it| it.0.as_ptr() != Arc::as_ptr(settings));
        let (_, tokens) =
            known.get_or_insert_with(|| (Arc::downgrade(settings), Tokens::of(settings)));
        let (name, token) = tokens.iter().find(|it| it.1.sha256 == hash)?;
        Some(Holder {
            name: format!("token {name}"),
            role: token.role,
            sha256: Some(token.sha256.clone()),
        })
    }
}

const SILENT: &str = "this cluster is silent, and cannot know which tokens the other has revoked; ask that \
    one, or use admin.token or reader.token";

impl NamedTokens for Api {
    fn holder<'a>(
        &'a self,
        secret: &'a str,
        must_be_current: bool,
    ) -> BoxFuture<'a, Result<Option<Holder>, Failure>> {
        Box::pin(async move {
            if !secret.starts_with(SECRET_PREFIX) {
                return Ok(None);
            }
            let hash = sha256(secret);
            // A stranger's guess costs the cluster no read index.
            match self.holder_in(&self.handle.status().await?.settings, &hash) {
                Some(_) if must_be_current => {
                    let map = self.view().await?.map;
                    match map.cluster_mode.speaks() {
                        true => Ok(self.holder_in(&map.settings, &hash)),
                        false => Err(Failure::unavailable(SILENT)),
                    }
                }
                last_known => Ok(last_known),
            }
        })
    }
}
