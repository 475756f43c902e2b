//! Adding, replacing and removing peers.
//!
//! A request says what some entries are to be, and names no version. So it can be repeated, and it
//! undoes no edit of other entries.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use config::{Config, PeerEdit, PeerEntry, peer_name};
use control::authorship::{Authorship, Origin};
use control::resets::ended_sessions;
use control::revisions::{Running, USUAL, printable_comment, require_gateways};
use control::writers::Lane;
use ipnet::IpNet;
use serde::de::DeserializeOwned;

use super::convergence::patience;
use super::outcome;
use super::parsing::{aside, read_new};
use super::preview::{Extent, MOST_LOSS_PERCENT};
use super::resets::{NAMED_SESSIONS, listed};
use crate::api::model::{Effects, Outcome, PeerChange};
use crate::api::routes::tables::TAKEOVER_TIME;
use crate::api::{Api, Failure, Reply, audit};

/// Some 20,000 entries. They take thirty times as much before anybody can ask whether the node has room.
const LARGEST_BODY_BYTES: usize = 2 << 20;
/// So many peers are named in the history and the audit trail.
const NAMED_PEERS: usize = 4;

pub(crate) async fn put_one(
    State(api): State<Api>,
    Path(address): Path<Vec<String>>,
    Query(asked): Query<PeerChange>,
    body: Body,
) -> Reply<Outcome> {
    let entry: PeerEntry = read_body(body, "an object with the keys of a [[peer]]").await?;
    let edit = PeerEdit::put(vec![entry.at(&address.join("/"))?])?;
    api.edit_peers(edit, asked).await
}

pub(crate) async fn put_many(
    State(api): State<Api>,
    Query(asked): Query<PeerChange>,
    body: Body,
) -> Reply<Outcome> {
    let entries = read_body(body, "a list of objects with the keys of a [[peer]]").await?;
    api.edit_peers(PeerEdit::put(entries)?, asked).await
}

pub(crate) async fn remove_one(
    State(api): State<Api>,
    Path(address): Path<Vec<String>>,
    Query(asked): Query<PeerChange>,
) -> Reply<Outcome> {
    (api.edit_peers(PeerEdit::remove(&[address.join("/")])?, asked)).await
}

pub(crate) async fn remove_many(
    State(api): State<Api>,
    Query(asked): Query<PeerChange>,
    body: Body,
) -> Reply<Outcome> {
    let addresses: Vec<String> = read_body(body, "a list of addresses").await?;
    api.edit_peers(PeerEdit::remove(&addresses)?, asked).await
}

/// The parser's own message is left out, as it may quote a password.
async fn read_body<T: DeserializeOwned>(body: Body, expected: &str) -> Result<T, Failure> {
    let bytes = to_bytes(body, LARGEST_BODY_BYTES).await.map_err(|_| {
        let most = LARGEST_BODY_BYTES >> 20;
        let error = format!("the body is cut off, or over {most} MiB; name fewer peers at a time");
        Failure(StatusCode::PAYLOAD_TOO_LARGE, error)
    })?;
    serde_json::from_slice(&bytes).map_err(|error| {
        let (line, column) = (error.line(), error.column());
        Failure::invalid(format!(
            "the body must be JSON without null or a repeated key: {expected}; see line {line}, column {column}"
        ))
    })
}

/// What an edit does to the configuration that it was made on.
struct Plan {
    new: Arc<Config>,
    /// Some session that is up comes under another entry or under none, or every peer's import changes.
    touches_sessions: bool,
    /// The sessions that end although the edit does not remove their addresses by name.
    also_ends: Vec<IpAddr>,
}

/// How an attempt has ended.
enum Attempt {
    Done(Box<Outcome>),
    /// Trying it on the routes takes seconds, for which other edits are not to wait.
    NeedsPreview([Arc<Config>; 2]),
}

impl Api {
    async fn edit_peers(&self, edit: PeerEdit, asked: PeerChange) -> Reply<Outcome> {
        let (edit, asked) = (&Arc::new(edit), &asked);
        let most_loss = match **edit {
            PeerEdit::Put(_) => asked.allow_loss_percent.unwrap_or(MOST_LOSS_PERCENT),
            PeerEdit::Remove(_) => 100,
        };
        if asked.dry_run {
            return self.try_peer_edit(edit, asked, most_loss).await;
        }
        audit::begin(&in_words(edit, asked)[0]);
        let (mut needs_preview, mut effects) = (most_loss < 100, None::<Effects>);
        loop {
            let attempt = |old| self.attempt_peer_edit(old, edit, asked, needs_preview);
            match self.edit_in_turn(Lane::Usual, attempt).await? {
                Attempt::Done(mut outcome) => {
                    outcome.effects = effects;
                    return self
                        .see_through(Json(*outcome), patience(asked.no_wait))
                        .await;
                }
                Attempt::NeedsPreview(both) => {
                    let _previewing = self.previewing.lock().await;
                    effects = self.require_little_loss(both.each_ref(), most_loss).await?;
                    needs_preview = false;
                }
            }
        }
    }

    async fn attempt_peer_edit(
        &self,
        old: Arc<Running>,
        edit: &Arc<PeerEdit>,
        asked: &PeerChange,
        needs_preview: bool,
    ) -> Result<Attempt, Failure> {
        let plan = self.plan(&old.config, edit).await?;
        if !plan.also_ends.is_empty() && !asked.force {
            let sessions = listed(plan.also_ends.iter().map(IpAddr::to_string), NAMED_SESSIONS);
            return Err(Failure::conflict(format!(
                "nothing was changed, as this would end the sessions with {sessions}; --dry-run says \
                 why, and --force goes ahead"
            )));
        }
        if plan.touches_sessions && needs_preview {
            return Ok(Attempt::NeedsPreview([old.config.clone(), plan.new]));
        }
        // No file has had this edit, not even one that the same account applies.
        let mut authorship = Authorship::new(audit::caller(), Origin::Api);
        if let PeerEdit::Put(_) = **edit {
            authorship.added_peers = edit.ranges();
        }
        let outcome = if plan.new.text() == old.config.text() && !old.must_record(&authorship) {
            self.keep(&old).await?
        } else {
            let [_, comment] = in_words(edit, asked);
            (self.replace(&old, &plan.new, (comment, authorship), USUAL)).await?
        };
        Ok(Attempt::Done(plan.complete(outcome, edit).0.into()))
    }

    async fn try_peer_edit(
        &self,
        edit: &Arc<PeerEdit>,
        asked: &PeerChange,
        most_loss: u8,
    ) -> Reply<Outcome> {
        let turn = self.reading.lanes.enter(Lane::Usual).await;
        let old = self.in_force().await?;
        let plan = self.plan(&old.config, edit).await?;
        require_gateways(&old.config, &plan.new)?;
        let mut outcome = outcome(&old, self.diff(&old.config, &plan.new).await?, false);
        drop(turn);
        if plan.touches_sessions && asked.allow_loss_percent.is_none_or(|it| it < 100) {
            let _previewing = self.previewing.lock().await;
            let both = [&old.config, &plan.new];
            match self.preview(both, most_loss, Extent::Sample).await {
                Ok(effects) => outcome.effects = effects,
                Err(Failure(_, why)) => outcome.not_tried = Some(why),
            }
        }
        Ok(plan.complete(outcome, edit))
    }

    async fn plan(&self, old: &Arc<Config>, edit: &Arc<PeerEdit>) -> Result<Plan, Failure> {
        let new = self.edited(old, edit).await?;
        let mut plan = Plan {
            touches_sessions: old.common_import() != new.common_import(),
            also_ends: Vec::new(),
            new,
        };
        let (new, ranges) = (&plan.new, BTreeSet::from_iter(edit.ranges()));
        if new.text() == old.text() || ranges.iter().all(|&it| old.entry_for(it).is_none()) {
            return Ok(plan);
        }
        let peers = self.all_peers(TAKEOVER_TIME).await?;
        let mut with_session = peers.iter().filter(|it| it.session.is_some());
        plan.touches_sessions |= with_session.any(|peer| {
            let mut entries = [old, new]
                .into_iter()
                .filter_map(|it| it.peer(peer.address));
            entries.any(|it| ranges.contains(&it.range))
        });
        plan.also_ends = ended_sessions([old, new], &peers);
        if let PeerEdit::Remove(named) = &**edit {
            plan.also_ends.retain(|&it| !named.contains(&it.into()));
        }
        Ok(plan)
    }

    async fn edited(
        &self,
        old: &Arc<Config>,
        edit: &Arc<PeerEdit>,
    ) -> Result<Arc<Config>, Failure> {
        self.require_room(old.footprint, None).await?;
        let (config, edit) = (old.clone(), edit.clone());
        let (text, edit) = aside(move || (edit.text_after(&config), edit)).await?;
        let (text, read) = (text?, read_new(old));
        if text == old.text() {
            return Ok(old.clone());
        }
        let read = move |text: &str, most_bytes| match *edit {
            PeerEdit::Put(_) => read(text, most_bytes).map_err(|it| edit.blame(it, text)),
            // What only a new file is refused for must not keep a peer in.
            PeerEdit::Remove(_) => Config::shared_within(text, most_bytes),
        };
        self.read_if_it_fits(old, &text, read).await
    }
}

impl Plan {
    fn complete(self, mut outcome: Json<Outcome>, edit: &PeerEdit) -> Json<Outcome> {
        let named = BTreeSet::from_iter(edit.ranges());
        let disabled = self.new.router.disabled_peers.keys().copied();
        outcome.kept_disabled = disabled.filter(|&it| named.contains(&it.into())).collect();
        if let PeerEdit::Remove(_) = edit {
            let around = |&range: &IpNet| Some((range, self.new.entry_for(range)?.range));
            let admitted = named.iter().filter_map(around);
            outcome.still_admitted = admitted
                .map(|(it, by)| (peer_name(it), peer_name(by)))
                .collect();
        }
        outcome.also_ends = self.also_ends;
        outcome
    }
}

/// The edit as a command for the audit trail, and as a comment for the history.
fn in_words(edit: &PeerEdit, asked: &PeerChange) -> [String; 2] {
    let (command, done) = match edit {
        PeerEdit::Put(_) => ("add", "added or replaced"),
        PeerEdit::Remove(_) => ("remove", "removed"),
    };
    let peers = listed(edit.ranges().into_iter().map(peer_name), NAMED_PEERS);
    let force = if asked.force { " --force" } else { "" };
    let comment = (asked.comment.clone()).unwrap_or(format!("{done} peer {peers}"));
    [
        format!("peer {command}{force} {peers}"),
        printable_comment(&comment),
    ]
}
