//! Draining a peer (RFC 8326). That is an edit of the configuration, followed by a wait for the clients.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use bgp::Key;
use config::{Config, Order};
use control::revisions::USUAL;
use rib::inspect::{Excerpt, SoleRoutes};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::convergence::patience;
use super::parsing::aside;
use super::preview::Extent;
use super::{naming, outcome};
use crate::api::model::{Effects, NoWait, Outcome};
use crate::api::receipts::{Patience, Receipt};
use crate::api::routes::tables::{Table, Whose, in_slices};
use crate::api::{Api, Failure, Reply, audit};

/// A router hides its backup path until it sees that path win. It is given so long to announce it.
const BACKUP_TIME: Duration = Duration::from_secs(2);
const LISTED_ROUTES: usize = 1000;

/// How to drain a peer.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Draining {
    /// Only say what would change.
    #[serde(default)]
    pub(crate) dry_run: bool,
    /// Go ahead although export keeps an alternative from some peer, which then loses the route.
    #[serde(default)]
    pub(crate) allow_loss: bool,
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
    /// Known if there is a receipt.
    pub(crate) without_alternative: Option<WithoutAlternative>,
}

/// The peer's routes that only drained peers have. They are lost when those go down.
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
        let option = if asked.allow_loss {
            " --allow-loss"
        } else {
            ""
        };
        audit::begin(&format!("peer drain {peer}{option}"));
    }
    let timeout_s = asked.timeout_s;
    let longest = Patience { timeout_s }.duration()?;
    let mut outcome = api.begin_drain(peer, &asked).await?;
    let (mut receipt, mut without_alternative) = (None, None);
    if let Some(index) = outcome.index.filter(|_| !asked.no_wait) {
        let waited = api.await_alternatives(peer, index, Instant::now() + longest);
        let (last, sole) = waited.await.map_err(|Failure(status, why)| {
            Failure(
                status,
                format!("{peer} is drained, but {why}; repeat the command to wait on"),
            )
        })?;
        (outcome.underway, receipt) = (last.underway, Some(last));
        without_alternative = Some(WithoutAlternative {
            count: sole.len(),
            prefixes: sole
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
    async fn begin_drain(&self, peer: IpAddr, asked: &Draining) -> Result<Outcome, Failure> {
        let drain = move |old: &Config| Ok::<_, Failure>(old.with_peer_drained(peer, true)?);
        let mut effects = None;
        if asked.dry_run || !asked.allow_loss {
            // Trying it on the routes takes seconds, for which other edits are not to wait.
            let _previewing = self.previewing.lock().await;
            let old = self.in_force().await?;
            self.require_room(old.config.footprint, None).await?;
            let config = old.config.clone();
            let new = Arc::new(aside(move || drain(&config)).await??);
            let both = [&old.config, &new];
            if asked.dry_run {
                let mut outcome = outcome(&old, self.diff(&old.config, &new).await?, false).0;
                match self.preview(both, 100, Extent::Sample).await {
                    Ok(effects) => outcome.effects = effects,
                    Err(Failure(_, why)) => outcome.not_tried = Some(why),
                }
                return Ok(outcome);
            }
            effects = self.require_little_loss(both, 100).await?;
            effects
                .iter()
                .try_for_each(|it| require_no_loss(it, peer))?;
        }
        let note = (format!("drained peer {peer}"), naming(Order::Drain(peer)));
        let outcome = self.edit(USUAL, note, drain).await?.0;
        Ok(Outcome { effects, ..outcome })
    }

    /// The receipt covers every alternative that the list has seen.
    async fn await_alternatives(
        &self,
        peer: IpAddr,
        index: u64,
        deadline: Instant,
    ) -> Result<(Receipt, BTreeSet<Key>), Failure> {
        let first = self.receipt(index, deadline).await?;
        let mut sole = self.sole_routes(peer).await?;
        if !first.complete {
            return Ok((first, sole));
        }
        let mut is_shrinking = true;
        while is_shrinking && !sole.is_empty() && Instant::now() + BACKUP_TIME < deadline {
            sleep(BACKUP_TIME).await;
            let before = std::mem::replace(&mut sole, self.sole_routes(peer).await?);
            is_shrinking = sole.len() < before.len();
        }
        let seen = self.view().await?.status.last_decision.0.max(index);
        let mut last = self
            .receipt(seen, deadline.max(Instant::now() + BACKUP_TIME))
            .await?;
        last.ended.extend(first.ended);
        Ok((last, sole))
    }

    async fn sole_routes(&self, peer: IpAddr) -> Result<BTreeSet<Key>, Failure> {
        let _counting = self.counting.lock().await;
        let view = self.view().await?;
        self.await_table(&view).await?;
        let mut drained = self.running(&view.map)?.config.router.drained_peers.clone();
        drained.insert(peer);
        let has_others = drained.len() > 1;
        let mut sole = SoleRoutes::new(drained);
        sole = self.fold(Table::LocRib, sole, SoleRoutes::collect).await?;
        if sole.has_vpn_routes() {
            sole = self
                .fold(Table::LocRib, sole, SoleRoutes::strike_out)
                .await?;
        }
        let all = sole.finish();
        if !has_others {
            return Ok(all);
        }
        let keep_own = |own: &mut BTreeSet<Key>, excerpt: &Excerpt| {
            own.extend(
                excerpt
                    .rows
                    .iter()
                    .filter_map(|row| all.get(&row.key).cloned()),
            );
        };
        (self.fold(
            Table::Received(Whose::Peer(peer)),
            BTreeSet::new(),
            keep_own,
        ))
        .await
    }

    async fn fold<S>(
        &self,
        table: Table,
        mut state: S,
        take: impl Fn(&mut S, &Excerpt),
    ) -> Result<S, Failure> {
        let mut pieces = self.pieces(table, &self.view_again().await?.map);
        while let Some((piece, _)) = pieces.recv().await.transpose()? {
            let take_all = |state: &mut S, _: &dyn Fn() -> bool| {
                piece
                    .excerpts
                    .iter()
                    .for_each(|excerpt| take(state, excerpt));
                true
            };
            state = in_slices(state, take_all).await?;
        }
        Ok(state)
    }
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
