//! Changing the configuration.
//!
//! Every change, whether a whole file or one node more, is a new text that replaces a named
//! version. The cluster log refuses it if that version is no longer in force, so of two changes at
//! once, one fails. So all take `turns`. `control::revisions` has the rules, and this gathers their inputs.

pub(super) mod convergence;
pub(crate) mod drain;
pub(super) mod edits;
pub(super) mod identity;
mod outage;
pub(crate) mod own_routes;
pub(super) mod parsing;
pub(super) mod peer_edits;
pub(super) mod preview;
pub(super) mod resets;
pub(super) mod show;
pub(crate) mod tokens;
mod turns;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Json;
use axum::extract::{Query, State};
use cluster::{Change, Clearance, Map, NodeId, RETRY_AFTER, Refusal};
use config::{Config, Diff, Order, Orders};
use control::RollbackTimer;
use control::addresses::{Listening, kept_by_rollback};
use control::authorship::{Authorship, Origin};
use control::forecast::SMALL_CHANGE_BYTES;
use control::orders::{Plan, Wanted};
use control::resets::diff_without_asking;
use control::revisions::{Running, Terms, USUAL, printable_comment, require_gateways};
use control::writers::Lane;
use futures_util::future::{OptionFuture, join_all};
use tokio::time::{Instant, timeout};
use tracing::warn;

use super::configuration::identity::require_fitting;
use super::configuration::own_routes::LeadersClock;
use super::configuration::parsing::{aside, read_aside, read_new};
use super::configuration::preview::{Extent, MOST_LOSS_PERCENT};
use super::model::{Confirmation, Outcome, Proposal, Revision, Source, Undone};
use super::questions::Question;
use super::{Api, Failure, Reply, View, audit, lock, now};
use crate::clock::history_entry;
use crate::handle::STATUS_POLL;

const KEPT_KEYS: &str = ", but for keys that sessions use";
/// Enough for one lost SYN.
const CALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// A text that is shorter seldom needs more room than the trial of the disks has taken.
const DISK_BLOCK_BYTES: u64 = 4096;

impl Api {
    pub(super) fn running(&self, map: &Map) -> Result<Arc<Running>, Failure> {
        let mut cached = lock(&self.running);
        if let Some(running) = &*cached
            && running.version == map.settings_version
            && running.settings == map.settings
        {
            return Ok(running.clone());
        }
        let running = Running::new(map.settings_version, map.settings.clone(), now())?;
        Ok(cached.insert(Arc::new(running)).clone())
    }

    /// Every change begins here once it has had its turn, however long ago its token was checked.
    pub(super) async fn in_force(&self) -> Result<Arc<Running>, Failure> {
        let running = self.running(&self.view().await?.map)?;
        tokens::require_unrevoked(&running)?;
        Ok(running)
    }

    /// Returns once a majority has `new` on disk. The log puts a change in force before it is saved,
    /// so the disks are tried first, with the configuration that they already have.
    async fn replace(
        &self,
        old: &Running,
        new: &Arc<Config>,
        (comment, authorship): (String, Authorship),
        terms: Terms,
    ) -> Reply<Outcome> {
        if new.nodes.is_empty() {
            return Err(Failure::invalid("the configuration has no [[node]]"));
        }
        // A shadow may be restored with an unconfirmed change, and no node serves until an expired one is undone.
        if !matches!(
            terms,
            Terms::Rollback {
                has_timed_out: true
            }
        ) {
            self.require_leave_to_change(old, new).await?;
        }
        let adds = new.nodes.len() > old.config.nodes.len();
        if matches!(terms, Terms::Usual { .. }) || matches!(terms, Terms::Forced) && adds {
            require_gateways(&old.config, new)?;
        }
        if old.config.nodes.len() == 1 && new.nodes.len() > 1 {
            self.require_leave_to_grow().await?;
        }
        if terms.can_wait() {
            self.handle.submit(Change::CheckDisks).await??;
            self.require_room_on_disks(&old.config, new).await?;
        }
        // A rollback must not wait for a node that does not answer.
        let diff = match self.diff(&old.config, new).await {
            Err(_) if !terms.can_wait() => diff_without_asking(&old.config, new),
            diff => diff?,
        };
        (self.prepare_all(new, matches!(terms, Terms::Usual { .. }))).await?;
        let entry = history_entry(comment);
        let time_s = entry.time_s;
        let (settings, revision, last_edit) =
            old.successor((new, &diff.changes), terms, entry, authorship);
        let in_force = self.handle.status().await?.map;
        let in_force = in_force
            .map(|map| map.slot_table.clone())
            .unwrap_or_default();
        let mut change = Change::Configure {
            settings,
            slots: node::plan_slots(new, &in_force),
            replaces_version: old.version,
        };
        if let Terms::Usual { start_together, .. } = terms {
            change = self.handle.check_arrivals(change, start_together).await??;
        }
        let forced = terms.is_forced(&old.config, new);
        let mut outcome = outcome(old, diff, true);
        (outcome.revision, outcome.time_s) = (revision, Some(time_s));
        outcome.last_edit = last_edit;
        match self.handle.order(change, forced).await? {
            Err(Refusal::NotSaved) if !terms.can_wait() => outcome.unsaved = true,
            result => result?,
        }
        outcome.index = self.index_of(outcome.version).await;
        let caveat = if outcome.unsaved { ", NOT SAVED" } else { "" };
        audit::note_result(format!("version {}{caveat}", outcome.version));
        Ok(outcome)
    }

    /// The history keeps the old text, so the state grows by the new one, unless they are the same.
    async fn require_room_on_disks(&self, old: &Config, new: &Config) -> Result<(), Failure> {
        let (map, bytes) = (self.view().await?.map, new.text().len() as u64);
        if bytes < DISK_BLOCK_BYTES || new.text() == old.text() {
            return Ok(());
        }
        let poll = self.ask_all::<bool>(&map, Question::LacksRoom(bytes)).await;
        let roomy = poll.answers.iter().filter(|it| !it.1).count();
        match roomy < poll.answers.len() && 2 * (roomy + poll.silent.len()) <= map.nodes.len() {
            true => Err(Refusal::CannotSave)?,
            false => Ok(()),
        }
    }

    /// What a rollback to `earlier` puts in force, and the nodes whose addresses that keeps.
    async fn keep_addresses(
        &self,
        in_force: &Arc<Config>,
        earlier: Arc<Config>,
    ) -> Result<(Arc<Config>, Vec<String>), Failure> {
        let listening = self.listening(in_force, &earlier).await?;
        let on_second = self.on_earlier_second(in_force, &earlier).await?;
        let kept = kept_by_rollback(in_force, &earlier, &listening, &on_second);
        let names = Vec::from_iter(kept.iter().map(|it| it.name.clone()));
        if kept.is_empty() {
            return Ok((earlier, names));
        }
        let in_force = in_force.clone();
        let edit = move || {
            earlier
                .with_present_places(&in_force, &kept)
                .map(Config::share)
        };
        Ok((aside(edit).await??, names))
    }

    /// Where the nodes listen that have moved since `earlier`. One that is out of service may have left the
    /// address at which it was last heard, or be out just because of a mistyped one, so its earlier address is tried.
    async fn listening(&self, in_force: &Config, earlier: &Config) -> Result<Listening, Failure> {
        let map = self.view().await?.map;
        let find = async |node: &config::Node| {
            in_force
                .node(&node.name)
                .filter(|it| it.address != node.address)?;
            let address = match map.tenure(NodeId::of(&node.name)) {
                Some(_) => lock(&self.handle.listening).get(&node.name)?.clone(),
                None => {
                    (self.finds(&node.name, &node.address).await).then(|| node.address.clone())?
                }
            };
            Some((node.name.clone(), address))
        };
        let mut all = Vec::new();
        for node in &earlier.nodes {
            all.push(find(node));
        }
        Ok(join_all(all).await.into_iter().flatten().collect())
    }

    /// The nodes that still listen on the `second_address` that they had `earlier` and have no longer, or on none if they had none.
    async fn on_earlier_second(
        &self,
        in_force: &Config,
        earlier: &Config,
    ) -> Result<Vec<String>, Failure> {
        let has_left = |it: &&config::Node| {
            in_force
                .node(&it.name)
                .is_some_and(|now| now.second_address != it.second_address)
        };
        let moved = Vec::from_iter(earlier.nodes.iter().filter(has_left));
        if moved.is_empty() {
            return Ok(Vec::new());
        }
        let told = self
            .ask_all(&self.view().await?.map, Question::SecondAddress)
            .await
            .answers;
        let find = async |node: &config::Node| {
            let listens = match told.iter().find(|it| it.0 == NodeId::of(&node.name)) {
                Some(&(_, address)) => node.second_address == address,
                None => self.finds(&node.name, &node.second_address?.into()).await,
            };
            listens.then(|| node.name.clone())
        };
        let mut all = Vec::new();
        for node in moved {
            all.push(find(node));
        }
        Ok(join_all(all).await.into_iter().flatten().collect())
    }

    async fn finds(&self, name: &str, address: &config::NodeAddress) -> bool {
        let call = self.handle.dialer.get().map(|it| it.finds(name, address));
        timeout(CALL_TIMEOUT, OptionFuture::from(call)).await == Ok(Some(true))
    }

    /// This takes no turn, and nor does a confirmation, as no other change is accepted during a trial.
    async fn undo(&self, unconfirmed: &Running) -> Reply<Outcome> {
        let (version, text) = unconfirmed.earlier(None)?;
        let earlier = read_aside(text, Config::shared).await?;
        let config = (self.keep_keys_in_use(&unconfirmed.config, earlier)).await?;
        let mut comment = format!("not confirmed in time, so rolled back to version {version}");
        if config.text() != text {
            comment += KEPT_KEYS;
        }
        let terms = Terms::Rollback {
            has_timed_out: true,
        };
        let plan = unconfirmed.plan_orders(&config.orders(), Some(version));
        let note = (comment, by_command().with_orders(plan.undone));
        self.replace(unconfirmed, &config, note, terms).await
    }

    /// The entry that made the text of `version`, which this node has applied, or that of a later one.
    async fn index_of(&self, version: u64) -> Option<u64> {
        let map = self.handle.status().await.ok()?.map?;
        (map.settings_version >= version).then(|| map.policy_index().0)
    }

    /// Answers a change that changes nothing. It promises as much as any other: that `old` will last.
    async fn keep(&self, old: &Running) -> Reply<Outcome> {
        self.require_speaking().await?;
        old.require_confirmed()?;
        self.handle.submit(Change::CheckDisks).await??;
        match self.in_force().await?.version {
            current if current == old.version => {
                let mut outcome = outcome(old, Diff::default(), false);
                outcome.index = self.index_of(current).await;
                Ok(outcome)
            }
            current => Err(Refusal::Conflict { current })?,
        }
    }
}

fn by_command() -> Authorship {
    Authorship::new(audit::caller(), Origin::Command)
}

/// That of a command which gives this order, or takes it back.
fn naming(order: Order) -> Authorship {
    by_command().with_orders([(order, true)])
}

async fn with_orders(config: Arc<Config>, orders: Orders) -> Result<Arc<Config>, Failure> {
    aside(move || Ok(config.with_orders(&orders)?.map_or(config, Config::share))).await?
}

/// Tells the author what the `plan` has kept.
fn note_kept(outcome: &mut Outcome, plan: &Plan) {
    for order in &plan.kept {
        match (order, plan.orders.contains_key(order)) {
            (&Order::Disable(peer), true) => outcome.kept_disabled.push(peer),
            (_, true) => outcome.kept_orders.push(order.to_string()),
            (_, false) => outcome.kept_orders.push(order.opposite()),
        }
    }
}

/// The changes by others that a file would undo.
async fn undone_by(
    asked: &Proposal,
    old: &Running,
    new: &Arc<Config>,
) -> Result<Vec<Undone>, Failure> {
    let (edits, by) = (&old.history.edits, audit::caller());
    let Some(file) = (asked.guarded_file()).filter(|it| edits.has_news_for(it, by.as_deref()))
    else {
        return Ok(Vec::new());
    };
    let both = (old.config.clone(), new.clone());
    let diff = aside(move || Config::diff(&both.0, &both.1)).await?;
    Ok(edits.undone_by(file, by.as_deref(), [&old.config, new], &diff.changes))
}

fn outcome(old: &Running, diff: Diff, applied: bool) -> Json<Outcome> {
    Json(Outcome {
        version: old.version + u64::from(applied),
        revision: old.history.current(old.version).revision,
        time_s: old.history.time_s,
        index: None,
        applied,
        unsaved: false,
        underway: false,
        diff,
        effects: None,
        not_tried: None,
        overwrites: Vec::new(),
        kept_addresses: Vec::new(),
        kept_disabled: Vec::new(),
        kept_orders: Vec::new(),
        also_ends: Vec::new(),
        still_admitted: Default::default(),
        undoes: Vec::new(),
        last_edit: old.history.edits.last(),
    })
}

pub(super) async fn history(State(api): State<Api>) -> Reply<Vec<Revision>> {
    let running = api.in_force().await?;
    Ok(Json(running.history.revisions(running.version)))
}

pub(super) async fn propose(State(api): State<Api>, Json(asked): Json<Proposal>) -> Reply<Outcome> {
    let from_file = matches!(asked.source, Source::Text(_));
    if !asked.dry_run {
        audit::begin(if from_file {
            "config apply"
        } else {
            "config rollback"
        });
    }
    let mut met = api.in_force().await?.meet();
    let most_loss = asked.allow_loss_percent.unwrap_or(MOST_LOSS_PERCENT);
    let is_tried = (asked.dry_run || from_file) && most_loss < 100;
    let _previewing = match (is_tried, from_file) {
        (false, _) => None,
        (true, true) => Some(api.previewing.lock().await),
        (true, false) => Some(api.reading.lanes.urgently(api.previewing.lock()).await),
    };
    let lane = if from_file { Lane::Usual } else { Lane::Repair };
    let mut place = Some(api.reading.lanes.enter(lane).await);
    let old = api.in_force().await?;
    let back_to = match asked.source {
        Source::Version(version) => Some(old.earlier(version)?.0),
        Source::Text(_) => None,
    };
    let (mut new, comment) = match &asked.source {
        Source::Text(text) => (
            (api.read_if_it_fits(&old.config, text, read_new(&old.config))).await?,
            "applied a file".to_owned(),
        ),
        Source::Version(version) => {
            let (version, text) = old.earlier(*version)?;
            // The timer would go back there whatever the room.
            let is_due = old.awaits_confirmation() && old.earlier(None)?.0 == version;
            let config = match is_due {
                true if asked.force => read_aside(text, Config::shared).await?,
                true => {
                    let earlier = read_aside(text, Config::shared).await?;
                    api.keep_keys_in_use(&old.config, earlier).await?
                }
                false => (api.read_if_it_fits(&old.config, text, Config::shared_within)).await?,
            };
            let but = if config.text() == text { "" } else { KEPT_KEYS };
            (config, format!("rolled back to version {version}{but}"))
        }
    };
    let mut kept_addresses = Vec::new();
    if from_file {
        require_fitting(&new, api.handle.status().await?.cluster)?;
    } else {
        (new, kept_addresses) = api.keep_addresses(&old.config, new).await?;
    }
    let (wanted, mut clock) = (Wanted::by(&new), None);
    // Without the leader's time no route is left out, and the leader then removes those that are over.
    if wanted.has_timed_routes() {
        clock = api.leaders_clock().await.ok();
    }
    let wanted = || wanted.at(clock.map_or(Duration::ZERO, LeadersClock::now));
    let plan = match asked.dry_run {
        true => old.plan_orders(&wanted(), back_to),
        false => old.plan_orders_since((&mut met, &asked), &wanted(), back_to)?,
    };
    let new = with_orders(new, plan.orders.clone()).await?;
    let with_kept = |mut outcome: Json<Outcome>, plan: &Plan| {
        note_kept(&mut outcome, plan);
        outcome.kept_addresses.clone_from(&kept_addresses);
        outcome
    };
    if from_file && new.text() == old.config.text() {
        if asked.is_exact() && !asked.dry_run {
            old.require_seen(&asked)?;
        }
        let outcome = match asked.dry_run {
            true => outcome(&old, Diff::default(), false),
            false => api.keep(&old).await?,
        };
        return Ok(with_kept(outcome, &plan));
    }
    let mut make_way = || match &mut place {
        Some(place) if !is_small(&new) => api.reading.lanes.preview_in(place),
        place => *place = None,
    };
    if asked.dry_run {
        if from_file {
            require_gateways(&old.config, &new)?;
        }
        let mut outcome = with_kept(
            outcome(&old, api.diff(&old.config, &new).await?, false),
            &plan,
        );
        if let Some(file) = asked.guarded_file() {
            let (edits, by) = (&old.history.edits, audit::caller());
            outcome.undoes = edits.undone_by(
                file,
                by.as_deref(),
                [&old.config, &new],
                &outcome.diff.changes,
            );
        }
        // Nothing suggests that a file is outdated which has the settings in force and names no version.
        let names_a_version = asked.if_version.is_some() || asked.if_revision.is_some();
        if names_a_version || !outcome.diff.changes.is_empty() {
            outcome.overwrites = old.overwritten_by(&asked);
        }
        if !is_tried {
            return Ok(outcome);
        }
        make_way();
        // A rollback is never refused for its loss.
        let most_loss = if from_file { most_loss } else { 100 };
        match api
            .preview([&old.config, &new], most_loss, Extent::Sample)
            .await
        {
            Ok(effects) => outcome.effects = effects,
            Err(Failure(_, why)) => outcome.not_tried = Some(why),
        }
        return Ok(outcome);
    }
    if new.text() == old.config.text() {
        api.require_speaking().await?;
    }
    let terms = old.terms(&asked, &new)?;
    old.require_none_undone(&undone_by(&asked, &old, &new).await?)?;
    if !asked.force {
        api.require_dropped_keys_unused(&old.config, &new).await?;
    }
    let mut effects = None;
    if is_tried {
        make_way();
        effects = api
            .require_little_loss([&old.config, &new], most_loss)
            .await?;
    }
    drop(old);
    let _place = match place {
        Some(place) => place,
        None => api.reading.lanes.enter(lane).await,
    };
    let comment = printable_comment(asked.comment.as_ref().unwrap_or(&comment));
    let commit = |old: Arc<Running>| {
        let plan = old.plan_orders_since((&mut met, &asked), &wanted(), back_to);
        let (api, new, comment, with_kept) = (&api, new.clone(), comment.clone(), &with_kept);
        let authorship = Authorship::new(audit::caller(), asked.origin());
        async move {
            let plan = plan?;
            let new = with_orders(new, plan.orders.clone()).await?;
            let note = (comment, authorship.with_orders(plan.undone.clone()));
            Ok(with_kept(
                api.replace(&old, &new, note, terms).await?,
                &plan,
            ))
        }
    };
    let mut outcome = api.in_leaders_turn(lane, Instant::now(), commit).await?;
    outcome.effects = effects;
    Ok(outcome)
}

/// Trying a change takes seconds. Other edits need not wait for that, if a node has room for both.
fn is_small(config: &Config) -> bool {
    config.footprint.change_bytes() <= SMALL_CHANGE_BYTES
}

pub(super) async fn confirm(
    State(api): State<Api>,
    Query(asked): Query<Confirmation>,
) -> Reply<Outcome> {
    let old = api.in_force().await?;
    old.check_confirmation(&asked)?;
    let comment = format!("confirmed version {}", old.version);
    api.replace(&old, &old.config, (comment, by_command()), USUAL)
        .await
}

/// Undoes an unconfirmed change, and has the leader remove expired routes.
/// Every node keeps the time, and whichever leads when it is up does the rollback. Should it not, the
/// others try too, and the log takes only the first. A cluster that has just formed serves no peer before that.
pub(super) async fn roll_back_when_due(api: Api) {
    let timer = Mutex::new(RollbackTimer::new(NodeId::of(&api.handle.name)));
    let attempt = async |view: View| {
        let running = api.running(&view.map)?;
        let (leader, serving) = (view.status.leader, || view.map.in_service());
        let is_my_turn = || lock(&timer).is_my_turn(running.version, leader, serving(), now());
        let may_serve = if view.time_left(&running) == Some(Duration::ZERO) {
            if is_my_turn() {
                _ = api.undo(&running).await?;
            }
            false
        } else if own_routes::are_due_to_expire(&running, &view.map) {
            // A route that stays too long does less harm than a cluster that never serves.
            let complain = |error: &Failure| warn!(%error, "cannot remove expired routes yet");
            leader == Some(NodeId::of(&api.handle.name))
                && (api.expire_routes().await).inspect_err(complain).is_err()
        } else {
            true
        };
        if may_serve && serving().next().is_none() {
            let clearance = Clearance::of(&view.map);
            (api.handle
                .on_member(move |it, _| it.set_clearance(clearance)))
            .await?;
        }
        Ok::<_, Failure>(serving().next().map_or(STATUS_POLL, |_| RETRY_AFTER))
    };
    loop {
        let pause = match api.glance().await {
            Some(view) => attempt(view).await.unwrap_or_else(|error| {
                warn!(%error, "cannot roll the configuration back yet");
                RETRY_AFTER
            }),
            None => STATUS_POLL,
        };
        tokio::time::sleep(pause).await;
    }
}
