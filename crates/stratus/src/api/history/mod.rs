//! The past of routes. Every node has the same route history, and searches a copy of it on a thread aside.

pub(super) mod copy;

use std::ops::RangeInclusive;

use axum::Json;
use axum::extract::{Query, State};
use bgp::Key;
use node::Threads;
use node::observe::RawRoute;
use rib::route_history::{self, Causes, Period, RouteHistory};

use super::model::*;
use super::routes::lookup::Lookup;
use super::routes::tables::COPYING;
use super::routes::{parse, readable};
use super::{Api, Failure, Reply, unix_time};

const MOST_CHANGES: usize = 10_000;
const MOST_CHURNERS: usize = 1000;
const LONGEST_S: u64 = 30 * 24 * 3600;
/// A period of churn has about so many.
const STEPS: u64 = 60;

const CAUSES: [(Causes, ChangeCause); 5] = [
    (Causes::CONFIGURATION, ChangeCause::Configuration),
    (Causes::ROA_OR_COST, ChangeCause::RoaOrCost),
    (Causes::SESSION_END, ChangeCause::SessionEnd),
    (Causes::WITHDRAWAL, ChangeCause::Withdrawal),
    (Causes::ANNOUNCEMENT, ChangeCause::Announcement),
];

impl Api {
    /// Runs `search` on all that was decided before this call.
    async fn search_history<T: Send + 'static>(
        &self,
        search: impl FnOnce(&RouteHistory) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let view = self.view().await?;
        self.await_table(&view).await?;
        // A search holds on to its copy also if its caller hangs up.
        let turn = self.searching.clone().lock_owned().await;
        let history = self.read_history(view.map.generation, RouteHistory::clone);
        let history = history.await.ok_or(Failure::unavailable(COPYING))?;
        let found = crate::runtime::aside(move || (search(&history), turn).0).await;
        found.ok_or(Failure::unavailable("this node cannot start a thread"))
    }

    async fn read_history<T: Send + 'static>(
        &self,
        generation: u64,
        read: fn(&RouteHistory) -> T,
    ) -> Option<T> {
        let read = move |worker: &mut node::Worker, _| worker.with_route_history(generation, read);
        self.handle.on_worker(Threads::LOG, read).await.ok()?
    }
}

fn within<T: PartialOrd + std::fmt::Display>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<T, Failure> {
    let (least, most) = (range.start(), range.end());
    let refusal = || Failure::invalid(format!("{name} must be from {least} to {most}"));
    range.contains(&value).then_some(value).ok_or_else(refusal)
}

fn period_ms(last_s: u64) -> Result<u64, Failure> {
    Ok(1000 * within("the period, in seconds,", last_s, 1..=LONGEST_S)?)
}

pub(super) async fn list(
    State(api): State<Api>,
    Query(query): Query<HistoryQuery>,
) -> Reply<History> {
    let most = within("the limit", query.limit.unwrap_or(100), 1..=MOST_CHANGES)?;
    let last_ms = query.last_s.map(period_ms).transpose()?;
    let since_ms = last_ms.map_or(0, |it| (unix_time().as_millis() as u64).saturating_sub(it));
    let mac = Lookup::of_mac(&query.prefix);
    let mut keys = match mac.is_none().then(|| parse(&query.prefix)).transpose()? {
        Some((key, Match::Longest)) => key.covering(),
        exact => Vec::from_iter(exact.map(|it| it.0)),
    };
    keys.sort();
    // As text, attributes take up to sixteen times as much.
    let room = (most, crate::heap::budget_bytes() / 128);
    let search = move |history: &RouteHistory| {
        let wanted = |key: &Key| match &mac {
            Some(mac) => mac.finds(key),
            None => keys.binary_search(key).is_ok(),
        };
        (
            history.changes(wanted, since_ms, room),
            coverage(history, since_ms),
        )
    };
    let ((changes, earlier), coverage) = api.search_history(search).await?;
    Ok(Json(History {
        changes: changes.into_iter().map(describe).collect(),
        earlier,
        coverage,
    }))
}

fn describe(change: route_history::BestChange) -> BestChange {
    let causes = CAUSES.iter().filter(|it| change.causes.has(it.0));
    let mut causes = Vec::from_iter(causes.map(|it| it.1));
    causes.extend(causes.is_empty().then_some(ChangeCause::Takeover));
    let best = change.new.and_then(|path| {
        let route = RawRoute {
            key: change.key.clone(),
            labels: path.labels,
            from: path.from,
            attrs: path.attrs,
        };
        Some(Route {
            nlri_fields: path.nlri_fields,
            ..readable(&route)?
        })
    });
    BestChange {
        time_ms: change.occasion.time_ms,
        index: change.occasion.index.0,
        prefix: change.key.to_string(),
        causes,
        was_from: change.old,
        best,
        merged: change.occasion.merged,
    }
}

fn coverage(history: &RouteHistory, since_ms: u64) -> Coverage {
    let forgotten = route_history::Forgotten::joined(history.forgotten(since_ms));
    let forgotten = forgotten.into_iter().map(|it| Forgotten {
        from_ms: it.from_ms,
        until_ms: it.until_ms,
        changes: it.changes,
        peers: it.peers.into_iter().map(|(peer, _)| peer).collect(),
    });
    Coverage {
        since_ms: history.since_ms(),
        begins: match history.skipped().0 {
            _ if history.is_trimmed() => Beginning::Budget,
            0 => Beginning::Cluster,
            _ => Beginning::Node,
        },
        forgotten: forgotten.collect(),
    }
}

pub(super) async fn churn(State(api): State<Api>, Query(query): Query<ChurnQuery>) -> Reply<Churn> {
    let most = within("the limit", query.limit.unwrap_or(10), 1..=MOST_CHURNERS)?;
    let last_ms = period_ms(query.last_s.unwrap_or(900))?;
    // Steps are whole seconds and begin at their multiples, so that nodes agree.
    let step_ms = last_ms.div_ceil(STEPS).next_multiple_of(1000);
    let now_ms = unix_time().as_millis() as u64;
    let [first, last] = [now_ms.saturating_sub(last_ms), now_ms].map(|it| it / step_ms);
    let period = Period {
        from_ms: first * step_ms,
        step_ms,
        steps: (last + 1 - first) as usize,
    };
    let search = move |it: &RouteHistory| (it.churn(period, most), coverage(it, period.from_ms));
    let (churn, coverage) = api.search_history(search).await?;
    let churner = |prefix, peer, series: Vec<u64>| Churner {
        prefix,
        peer,
        changes: series.iter().sum(),
        series,
    };
    let prefixes = churn.routes.into_iter();
    let peers = churn.peers.into_iter();
    Ok(Json(Churn {
        from_ms: period.from_ms,
        step_ms,
        changes: churn.all.iter().sum(),
        series: churn.all,
        prefixes: Vec::from_iter(
            prefixes.map(|(key, peer, series)| churner(Some(key.to_string()), peer, series)),
        ),
        peers: Vec::from_iter(peers.map(|(peer, series)| churner(None, peer, series))),
        coverage,
    }))
}
