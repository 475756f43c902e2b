//! Draining a peer (RFC 8326). That is an edit of the configuration, followed by a wait for the clients.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use bgp::Key;
use config::{Config, Order};
use control::revisions::USUAL;
use node::observe::PeerInfo;
use rib::inspect::{Losses, Outage};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::convergence::patience;
use super::outage::Drain;
use super::parsing::aside;
use super::preview::Extent;
use super::{naming, outcome};
use crate::api::model::{Effects, NoWait, Outcome};
use crate::api::receipts::{Patience, Receipt};
use crate::api::routes::tables::{TAKEOVER_TIME, Table};
use crate::api::{Api, Failure, Reply, audit};

/// A router hides its backup path until it sees that path win. It is given so long to announce it.
const BACKUP_TIME: Duration = Duration::from_secs(2);
const LISTED_ROUTES: usize = 1000;
const NAMED_PEERS: usize = 20;

/// How to drain a peer.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Draining {
    /// Only say what would change.
    #[serde(default)]
    pub(crate) dry_run: bool,
    /// Go ahead although export keeps an alternative from some peer, or a stale path would win.
    #[serde(default)]
    pub(crate) allow_loss: bool,
    /// Go ahead although backup paths may take a peer past its `max_prefixes`, which ends its session.
    #[serde(default)]
    pub(crate) force: bool,
    /// Answer once the drain is in force and saved.
    #[serde(default)]
    pub(crate) no_wait: bool,
    /// Wait for the clients for so many seconds at most, up to 3,600. Default: 30.
    pub(crate) timeout_s: Option<u64>,
}

/// What a drain has achieved.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Drained {
    #[serde(flatten)]
    pub(crate) outcome: Outcome,
    /// Which clients hold the alternatives. There is none after a dry run, or with `no_wait`.
    pub(crate) receipt: Option<Receipt>,
    /// Why the drain would be refused, if a dry run has had time to try all routes.
    pub(crate) refusal: Option<String>,
    /// Known if the receipt is complete, and the peer has a session.
    pub(crate) without_alternative: Option<WithoutAlternative>,
}

/// The routes that lead to the peer, and that the table or some client lacks a fresh and reachable alternative for.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct WithoutAlternative {
    pub(crate) count: usize,
    /// The first thousand.
    pub(crate) prefixes: Vec<String>,
}

pub(in crate::api) async fn drain(
    State(api): State<Api>,
    Path(peer): Path<IpAddr>,
    Query(asked): Query<Draining>,
) -> Reply<Drained> {
    if !asked.dry_run {
        let options = [
            (asked.allow_loss, " --allow-loss"),
            (asked.force, " --force"),
        ];
        let options = String::from_iter(options.into_iter().filter(|it| it.0).map(|it| it.1));
        audit::begin(&format!("peer drain {peer}{options}"));
    }
    let timeout_s = asked.timeout_s;
    let longest = Patience { timeout_s }.duration()?;
    let is_awaited = !asked.dry_run && !asked.no_wait;
    let before = match is_awaited {
        // The drain does not depend on this, only the answer does.
        true => api.all_peers(TAKEOVER_TIME).await,
        false => Ok(Vec::new()),
    };
    let (mut outcome, refusal) = api.begin_drain(peer, &asked).await?;
    let (mut receipt, mut without_alternative) = (None, None);
    if let Some(index) = outcome.index.filter(|_| is_awaited) {
        let unknown = |Failure(status, why)| {
            Failure(
                status,
                format!("{peer} is drained, but {why}; repeat the command to wait on"),
            )
        };
        let (before, deadline) = (before.map_err(unknown)?, Instant::now() + longest);
        let has_session = before
            .iter()
            .any(|it| it.address == peer && it.established.is_some());
        let (last, losses) = match has_session {
            true => api.await_alternatives(peer, index, deadline).await,
            false => api.receipt(index, deadline).await.map(|it| (it, None)),
        }
        .map_err(unknown)?;
        let after = api.all_peers(TAKEOVER_TIME).await.map_err(unknown)?;
        let harm = losses.as_ref().filter(|_| !asked.allow_loss).and_then(harm);
        if let Some(why) = ended_session(peer, &before, &after).or(harm) {
            return Err(Failure::conflict(format!(
                "{peer} is drained, but {why}. `stratus peer undrain {peer}` ends the drain"
            )));
        }
        (outcome.underway, receipt) = (last.underway, Some(last));
        without_alternative = losses.map(|Losses { routes, .. }| WithoutAlternative {
            count: routes.len(),
            prefixes: routes
                .iter()
                .take(LISTED_ROUTES)
                .map(Key::to_string)
                .collect(),
        });
    } else if !asked.dry_run {
        outcome = api.see_through(Json(outcome), Duration::ZERO).await?.0;
    }
    Ok(Json(Drained {
        outcome,
        receipt,
        refusal,
        without_alternative,
    }))
}

pub(in crate::api) async fn undrain(
    State(api): State<Api>,
    Path(peer): Path<IpAddr>,
    Query(NoWait { no_wait }): Query<NoWait>,
) -> Reply<Outcome> {
    let undrain = move |old: &Config| Ok(old.with_peer_drained(peer, false)?);
    let note = (format!("undrained peer {peer}"), naming(Order::Drain(peer)));
    let outcome = api.edit(USUAL, note, undrain).await?;
    api.see_through(outcome, patience(no_wait)).await
}

impl Api {
    /// A dry run also returns what the drain would be refused for.
    async fn begin_drain(
        &self,
        peer: IpAddr,
        asked: &Draining,
    ) -> Result<(Outcome, Option<String>), Failure> {
        let drain = move |old: &Config| Ok::<_, Failure>(old.with_peer_drained(peer, true)?);
        let mut effects = None;
        let has_limits = self.in_force().await?.config.limits_prefixes();
        let checks_limits = has_limits && !asked.force;
        if asked.dry_run || !asked.allow_loss || checks_limits {
            // Trying it on the routes takes seconds, for which other edits are not to wait.
            let _previewing = self.previewing.lock().await;
            let old = self.in_force().await?;
            self.require_room(old.config.footprint, None).await?;
            let config = old.config.clone();
            let new = Arc::new(aside(move || drain(&config)).await??);
            let both = [&old.config, &new];
            let (configs, is_new) = (
                both.map(Arc::clone),
                !old.config.router.drained_peers.contains(&peer),
            );
            let drain = Drain { peer, configs };
            if asked.dry_run {
                let mut outcome = outcome(&old, self.diff(&old.config, &new).await?, false).0;
                match self.preview(both, 100, Extent::Sample).await {
                    Ok(effects) => outcome.effects = effects,
                    Err(Failure(_, why)) => outcome.not_tried = Some(why),
                }
                let is_whole = (outcome.effects.as_ref()).is_some_and(|it| it.tried_percent == 100);
                let refusal = match is_whole {
                    true => self.refusal(&drain, asked).await?,
                    false => None,
                };
                return Ok((outcome, refusal));
            }
            if !asked.allow_loss {
                effects = self.require_little_loss(both, 100).await?;
                (effects.iter()).try_for_each(|it| require_no_loss(it, peer))?;
            }
            if is_new && let Some(why) = self.refusal(&drain, asked).await? {
                return Err(Failure::conflict(format!("nothing was changed: {why}")));
            }
        }
        let note = (format!("drained peer {peer}"), naming(Order::Drain(peer)));
        let outcome = self.edit(USUAL, note, drain).await?.0;
        Ok((Outcome { effects, ..outcome }, None))
    }

    async fn refusal(&self, drain: &Drain, asked: &Draining) -> Result<Option<String>, Failure> {
        let tried = async {
            let peers = self.all_peers(TAKEOVER_TIME).await?;
            Ok((self.losses(self.outage(drain).await?).await?, peers))
        };
        let (losses, peers) = tried.await.map_err(|Failure(status, why)| {
            let error = format!(
                "nothing was changed, as the drain could not be tried on the routes: {why}. To go \
                 ahead without that, add --allow-loss and --force"
            );
            Failure(status, error)
        })?;
        let harm = harm(&losses).filter(|_| !asked.allow_loss);
        let harm = harm.map(|why| format!("{why}. If this is meant, add --allow-loss"));
        let limit = passed_limit(&losses, &peers, &drain.configs[1]).filter(|_| !asked.force);
        Ok(harm.or(limit))
    }

    /// An alternative counts if the Loc-RIB had it before the last receipt, and it is still there afterwards.
    async fn await_alternatives(
        &self,
        peer: IpAddr,
        index: u64,
        deadline: Instant,
    ) -> Result<(Receipt, Option<Losses>), Failure> {
        let first = self.receipt(index, deadline).await?;
        if !first.complete {
            return Ok((first, None));
        }
        let drain = self.drain_in_force(peer).await?;
        let (mut lacking, mut ended) = (usize::MAX, first.ended);
        let mut earlier: Option<(Receipt, BTreeSet<Key>)> = None;
        loop {
            let decided = self.outage(&drain).await?;
            let decided = (self.fold(Table::LocRib, decided, Outage::note_decided)).await?;
            let seen = self.view().await?.status.last_decision.0.max(index);
            let mut last = (self.receipt(seen, deadline.max(Instant::now() + BACKUP_TIME))).await?;
            ended.append(&mut last.ended);
            ended.sort_unstable();
            ended.dedup();
            last.ended.clone_from(&ended);
            if !last.complete {
                // Only the late backups are unconfirmed, so their routes stay listed.
                let Some((complete, mut listed)) = earlier else {
                    return Ok((last, None));
                };
                let mut now = self.losses_now(peer).await?;
                now.routes.append(&mut listed);
                return Ok((Receipt { ended, ..complete }, Some(now)));
            }
            let outage = self.outage(&self.drain_in_force(peer).await?).await?;
            let mut losses = self.losses(outage.after(decided)).await?;
            let count = losses.routes.len();
            let is_shrinking = count < std::mem::replace(&mut lacking, count);
            if count == 0 || !is_shrinking || Instant::now() + BACKUP_TIME >= deadline {
                return Ok((last, Some(losses)));
            }
            sleep(BACKUP_TIME).await;
            // Lagging clients make a receipt slow, and only a new alternative needs one.
            let mut now = self.losses_now(peer).await?;
            if losses.routes.is_subset(&now.routes) {
                return Ok((last, Some(now)));
            }
            now.routes.append(&mut losses.routes);
            earlier = Some((last, now.routes));
        }
    }

    /// It counts alternatives that no receipt covers yet.
    async fn losses_now(&self, peer: IpAddr) -> Result<Losses, Failure> {
        let outage = self.outage(&self.drain_in_force(peer).await?).await?;
        self.losses(outage).await
    }
}

/// What the drain itself does to traffic, beside leaving routes without an alternative.
fn harm(losses: &Losses) -> Option<String> {
    if let Some((key, peer)) = losses.withheld.first_key_value() {
        let count = losses.withheld.values().filter(|it| *it == peer).count();
        return Some(format!(
            "{peer} would lose {count} of its prefixes, such as {key}, as it may not be sent their alternatives"
        ));
    }
    let (key, count) = (losses.moved_to_stale.first()?, losses.moved_to_stale.len());
    Some(format!(
        "a stale path, whose router may be down, would take over {count} of the prefixes, such as {key}"
    ))
}

/// Names the peers that the backups which they may announce would take past a limit (P7).
fn passed_limit(losses: &Losses, peers: &[PeerInfo], config: &Config) -> Option<String> {
    let past = peers.iter().filter_map(|peer| {
        let (backups, now) = (losses.backups.get(&peer.address)?, peer.session.as_ref()?);
        let (mut then, more) = (now.conduct, backups.values().sum::<u64>());
        then.least_max_prefixes += more;
        (backups.iter()).for_each(|(&family, count)| then.prefixes[family] += count);
        let is_past = more > 0 && config.why_unfit(peer.address, &then).is_some();
        is_past.then(|| format!("{} ({} routes)", peer.address, then.least_max_prefixes))
    });
    let past = Vec::from_iter(past);
    (!past.is_empty()).then(|| {
        format!(
            "a drain makes routers announce the backup paths that they hide, which can take these past \
             their limits on prefixes, and end their sessions: {}. Raise `max_prefixes` or \
             `max_prefixes_in` first, or add --force if they have no such paths",
            crate::api::listed(past.into_iter(), NAMED_PEERS)
        )
    })
}

/// The routes of a session that has ended are in no table, so nothing is known of their alternatives.
fn ended_session(drained: IpAddr, before: &[PeerInfo], after: &[PeerInfo]) -> Option<String> {
    let after = BTreeMap::from_iter(after.iter().map(|it| (it.address, it)));
    before
        .iter()
        .filter(|it| it.established.is_some())
        .find_map(|was| {
            let (peer, is) = (was.address, after.get(&was.address));
            match is.and_then(|it| it.hold_down.as_ref()) {
                Some(hold) => Some(format!(
                    "the session with {peer} has ended meanwhile, as {}",
                    hold.reason
                )),
                None => (peer == drained && is.and_then(|it| it.established) != was.established)
                    .then(|| {
                        "its session has ended meanwhile, so clients may have lost routes"
                            .to_owned()
                    }),
            }
        })
}

/// A peer whose own path becomes the best has lost nothing.
fn require_no_loss(effects: &Effects, drained: IpAddr) -> Result<(), Failure> {
    let others = effects.peers.iter().filter(|it| it.address != drained);
    let losses = others.map(|it| (it.effect.lost - it.effect.lost_to_own, it.address));
    match losses.max() {
        None | Some((0, _)) => Ok(()),
        Some((lost, peer)) => Err(Failure::conflict(format!(
            "nothing was changed: {peer} would lose {lost} of its prefixes, as it may not be sent their \
             alternatives. --dry-run shows more; if this is meant, add --allow-loss"
        ))),
    }
}
