//! Keeps connections to the RPKI caches, and commits [the ROAs that count](inputs::roas).
//!
//! A cache is connected to only while all before it have failed, and those are tried again and again.
//! One node's path to a cache is no verdict on the cache.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::time::Duration;

use config::Rpki;
use futures_util::future::join_all;
use inputs::roas::{Finding, conclude, deadline, restore};
use rib::roas_and_costs::{RoaState, RoaSummary, RoaTable};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{Log, relay, rtr, saved};
use crate::clock::unix_time;

const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(16);
/// After this long the log probably has a cache's ROAs, so that both can share their memory.
const COMMIT_TIME: Duration = Duration::from_millis(50);
/// A commit that takes longer than this for each page has waited for something else, such as a majority.
const LONGEST_PAGE_TIME: Duration = Duration::from_millis(2);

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
        awaited_since: unix_time().as_secs(),
        ..RoaSummary::default()
    });
    loop {
        let (now, mut restored) = (unix_time().as_secs(), None);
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
        let mut connection = rtr::Connection::new(stream, self.most_roas, self.rpki.refresh);
        loop {
            let end = connection.next_refresh().await?;
            worked_since.get_or_insert_with(Instant::now);
            let client = &mut connection.client;
            self.report(Finding::Data {
                table: client.table.clone(),
                serial: end.serial,
                at: unix_time().as_secs(),
                lasts: client.lifetime(end),
                node: node.to_owned(),
            });
            sleep(COMMIT_TIME).await;
            (client.table).share_with(&self.log.writer().await.roas_and_costs);
        }
    }
}
