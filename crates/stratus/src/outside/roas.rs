//! Which cache's ROAs count, and for how long.
//!
//! The first cache that works is used alone. A later one is called only while all before it have failed, and
//! those are tried again and again. While none works, the last ROAs stay until they expire (RFC 8210 section 6).
//! One node's path to a cache is no verdict on the cache.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::time::{Duration, SystemTime};

use config::Rpki;
use futures_util::future::join_all;
use rib::roas_and_costs::{CacheState, RoaState, RoaSummary, RoaTable};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{info, warn};

use super::{Log, relay, rtr, saved};

const MOST_ROAS: usize = 4_000_000;
/// A ROA takes up to 27 bytes, and a node may hold several versions. That comes out of the budget's slack.
const BUDGET_BYTES_PER_ROA: usize = 1024;
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(16);
/// However often a cache notifies us.
const LEAST_QUERY_GAP: Duration = Duration::from_millis(50);
/// RFC 8210 section 6.
const EXPIRE_S: std::ops::RangeInclusive<u32> = 600..=172_800;
/// A commit that takes longer than this for each page has waited for something else, such as a majority.
const LONGEST_PAGE_TIME: Duration = Duration::from_millis(2);

pub(super) fn most_roas(budget_bytes: usize) -> usize {
    MOST_ROAS.min(budget_bytes / BUDGET_BYTES_PER_ROA)
}

pub(super) fn too_many(most_roas: usize) -> String {
    let remedy =
        (most_roas < MOST_ROAS).then_some("; raise `memory.budget_mib` to 1024 for each million");
    format!(
        "it has more than {most_roas} ROAs{}",
        remedy.unwrap_or_default()
    )
}

/// What is known of one cache.
#[derive(Clone)]
enum Finding {
    Idle,
    Failed(String),
    Data {
        table: RoaTable,
        serial: u32,
        at: u64,
        lasts: Duration,
        /// The node that holds the connection.
        node: String,
    },
}

pub(super) async fn run(
    log: Log<'_>,
    disk: &saved::Disk,
    (rpki, most_roas): (Option<Rpki>, usize),
) {
    let Some(rpki) = rpki else {
        let clear = |roas_and_costs: &mut rib::RoasAndCosts| {
            roas_and_costs.set_roas(&RoaTable::default());
            roas_and_costs.set_roa_summary(RoaSummary {
                state: RoaState::Absent,
                ..RoaSummary::default()
            });
        };
        log.forget(clear).await;
        return;
    };
    let findings = watch::Sender::new(vec![Finding::Idle; rpki.caches.len()]);
    let caches = (0..rpki.caches.len()).map(|number| Cache {
        log,
        rpki: &rpki,
        number,
        most_roas,
        findings: &findings,
    });
    tokio::join!(
        publish(log, &rpki, findings.subscribe(), disk, most_roas),
        join_all(caches.map(Cache::run))
    );
}

/// Keeps the log up with the findings, and with the time.
async fn publish(
    log: Log<'_>,
    rpki: &Rpki,
    mut findings: watch::Receiver<Vec<Finding>>,
    disk: &saved::Disk,
    most_roas: usize,
) {
    let inherited = log.writer().await.roas_and_costs.roa_summary().cloned();
    let mut summary = inherited.unwrap_or_else(|| RoaSummary {
        awaited_since: unix_time(),
        ..RoaSummary::default()
    });
    loop {
        let (now, mut restored) = (unix_time(), None);
        if summary.state == RoaState::Awaited && Some(now) >= deadline(&summary, rpki) {
            let saved = saved::newest(log.nodes, &disk.data_dir, most_roas).await;
            restored = saved.and_then(|it| restore(&mut summary, rpki, it, now));
        }
        let had_roas = summary.state == RoaState::Loaded;
        let found = findings.borrow_and_update().clone();
        let table = conclude(&mut summary, rpki, found, now).or(restored);
        let edit = |roas_and_costs: &mut rib::RoasAndCosts| {
            roas_and_costs.set_roa_summary(summary.clone());
            table.iter().for_each(|it| roas_and_costs.set_roas(it));
        };
        // Once ROAs have counted, a loss of power may cost their last changes, but not all of them.
        if !had_roas && summary.state == RoaState::Loaded {
            let mut first = rib::RoasAndCosts::default();
            edit(&mut first);
            disk.save(first).await;
        }
        let (before, proposed) = (log.writer().await.roas_and_costs, Instant::now());
        let pages = log.commit(edit).await.roa_pages_since(&before) as u32;
        drop((before, table));
        // A cache that keeps changing everything has the log for a third of the time at most.
        sleep(2 * proposed.elapsed().min(LONGEST_PAGE_TIME * pages)).await;
        _ = timeout(Duration::from_secs(1), findings.changed()).await;
    }
}

/// When the ROAs expire, or the wait for them ends.
fn deadline(summary: &RoaSummary, rpki: &Rpki) -> Option<u64> {
    let lasts_s = (rpki.expire).map_or(summary.expire_interval_s, |it| it.as_secs());
    match summary.state {
        RoaState::Awaited => Some(summary.awaited_since + rpki.startup_wait.as_secs()),
        RoaState::Loaded => Some(summary.refreshed_at + lasts_s),
        RoaState::Absent | RoaState::Expired => None,
    }
}

/// Goes on from saved ROAs, unless they have expired.
fn restore(
    summary: &mut RoaSummary,
    rpki: &Rpki,
    saved: saved::Saved,
    now: u64,
) -> Option<RoaTable> {
    let restored = RoaSummary {
        state: RoaState::Loaded,
        refreshed_at: saved.refreshed_at,
        expire_interval_s: saved.expire_interval_s,
        ..summary.clone()
    };
    *summary = Some(restored).filter(|it| Some(now) < deadline(it, rpki))?;
    warn!(
        "no RPKI cache has worked in time, so {} saved ROAs count",
        saved.table.count()
    );
    Some(saved.table)
}

/// Brings `summary` up to date. Returns the ROAs that count, unless those in the log stay.
fn conclude(
    summary: &mut RoaSummary,
    rpki: &Rpki,
    findings: Vec<Finding>,
    now: u64,
) -> Option<RoaTable> {
    let (before, mut chosen) = (std::mem::take(&mut summary.caches), None);
    summary.fetched_by = None;
    for (name, finding) in rpki.caches.iter().cloned().zip(findings) {
        let was = before.iter().find(|it| it.0 == name).map(|it| &it.1);
        let state = match finding {
            Finding::Data {
                table,
                serial,
                at,
                lasts,
                node,
            } if chosen.is_none() => {
                if !matches!(was, Some(CacheState::InUse(_))) {
                    info!(
                        "{} ROAs have come from the RPKI cache {name}",
                        table.count()
                    );
                }
                (summary.state, chosen) = (RoaState::Loaded, Some(table));
                (summary.refreshed_at, summary.expire_interval_s) = (at, lasts.as_secs());
                summary.fetched_by = Some(node);
                CacheState::InUse(serial)
            }
            Finding::Failed(reason) => {
                if !matches!(was, Some(CacheState::Failed(it)) if *it == reason) {
                    warn!("cannot use the RPKI cache {name}: {reason}");
                }
                CacheState::Failed(reason)
            }
            Finding::Idle | Finding::Data { .. } => CacheState::Idle,
        };
        summary.caches.push((name, state));
    }
    summary.expires_at = deadline(summary, rpki)?;
    // To find that a cache hangs can take longer than a short `expire`, and a new writer's clock may differ.
    let is_trying = summary.state == RoaState::Loaded
        && summary.caches.iter().any(|it| it.1 == CacheState::Idle);
    if chosen.is_some() || is_trying || now < summary.expires_at {
        return chosen;
    }
    summary.state = match summary.state {
        RoaState::Awaited => RoaState::Absent,
        _ => RoaState::Expired,
    };
    warn!("no RPKI cache has worked in time, so every route counts as not-found");
    Some(RoaTable::default())
}

#[derive(Clone, Copy)]
struct Cache<'a> {
    log: Log<'a>,
    rpki: &'a Rpki,
    number: usize,
    most_roas: usize,
    findings: &'a watch::Sender<Vec<Finding>>,
}

impl Cache<'_> {
    fn report(self, finding: Finding) {
        self.findings.send_modify(|all| all[self.number] = finding);
    }

    async fn run(self) {
        let mut findings = self.findings.subscribe();
        let is_needed = |all: &Vec<Finding>| {
            (all[..self.number].iter()).all(|it| matches!(it, Finding::Failed(_)))
        };
        loop {
            _ = findings.wait_for(is_needed).await;
            tokio::select! {
                () = self.keep_trying() => {}
                _ = findings.wait_for(|all| !is_needed(all)) => {}
            }
            self.report(Finding::Idle);
        }
    }

    async fn keep_trying(self) {
        // The suspect is the node whose connection has just failed, if no other's has.
        let (mut retry, mut suspect) = (FIRST_RETRY, None::<String>);
        let name = &self.rpki.caches[self.number];
        loop {
            let last = suspect.take();
            let error = match relay::connect(self.log.nodes, name, last.as_deref()).await {
                Err(error) => error,
                Ok((stream, node)) => {
                    let mut worked_since = None;
                    let Err(error) = self.follow(stream, &node, &mut worked_since).await;
                    let has_worked = worked_since.is_some_and(|at| at.elapsed() >= LONGEST_RETRY);
                    if has_worked {
                        retry = FIRST_RETRY;
                    }
                    if rtr::may_be_transient(&error) && (has_worked || last.is_none()) {
                        let may_have_restarted = has_worked && error.kind() != ErrorKind::TimedOut;
                        suspect = (!may_have_restarted).then_some(node);
                        continue;
                    }
                    error
                }
            };
            self.report(Finding::Failed(rtr::describe(&error)));
            sleep(retry).await;
            retry = LONGEST_RETRY.min(2 * retry);
        }
    }

    async fn follow(
        self,
        stream: impl relay::Stream,
        node: &str,
        worked_since: &mut Option<Instant>,
    ) -> io::Result<Infallible> {
        let mut connection = rtr::Connection::new(stream, self.most_roas);
        loop {
            let asked = Instant::now();
            connection.query().await?;
            worked_since.get_or_insert_with(Instant::now);
            let theirs = connection.timing.refresh_duration().max(FIRST_RETRY);
            let refresh = self.rpki.refresh.min(theirs);
            let expire_s = (connection.timing.expire).clamp(*EXPIRE_S.start(), *EXPIRE_S.end());
            let expire = Duration::from_secs(expire_s.into()).max(2 * refresh);
            self.report(Finding::Data {
                table: connection.table.clone(),
                serial: connection.serial(),
                at: unix_time(),
                lasts: expire,
                node: node.to_owned(),
            });
            sleep_until(asked + LEAST_QUERY_GAP).await;
            connection
                .table
                .share_with(&self.log.writer().await.roas_and_costs);
            connection.await_news(refresh).await?;
        }
    }
}

fn unix_time() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
}

#[test]
fn the_configuration_in_force_says_when_roas_expire() {
    let rpki = |expire_s: Option<u64>| Rpki {
        caches: vec!["192.0.2.53:3323".to_owned()],
        refresh: FIRST_RETRY,
        expire: expire_s.map(Duration::from_secs),
        startup_wait: Duration::ZERO,
    };
    for (later, lasts_s) in [(Some(86_400), 86_400), (Some(10), 10), (None, 7200)] {
        let data = Finding::Data {
            table: RoaTable::default(),
            serial: 1,
            at: 1000,
            lasts: Duration::from_secs(7200),
            node: "a".to_owned(),
        };
        let mut summary = RoaSummary::default();
        conclude(&mut summary, &rpki(Some(15)), vec![data], 1000);
        conclude(&mut summary, &rpki(Some(15)), vec![Finding::Idle], 2000);
        for (now, state) in [(999, RoaState::Loaded), (1000, RoaState::Expired)] {
            conclude(
                &mut summary,
                &rpki(later),
                vec![Finding::Failed(String::new())],
                now + lasts_s,
            );
            assert_eq!(summary.state, state);
        }
    }
}
