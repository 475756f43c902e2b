//! Waiting until the clients have acknowledged a change. [`node::receipt`] has the rules.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use cluster::{LogIndex, Map};
use node::receipt::{Answer, Delay};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::questions::Question;
use super::{Api, Failure, Reply, lock, name_of, now};

const DEFAULT_WAIT_S: u64 = 30;
pub(crate) const LONGEST_WAIT_S: u64 = 3600;
/// What one inquiry may take of a routing thread's turn.
pub(super) const ANSWER_TIME: Duration = Duration::from_millis(10);
/// The pause between two inquiries is a tenth of the time so far, within these bounds.
const LEAST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// How long to wait for the clients.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Patience {
    /// Answer after so many seconds at most, up to 3,600. Default: 30.
    pub(crate) timeout_s: Option<u64>,
}

/// Which clients have a change.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Receipt {
    /// The log index of the change.
    pub(crate) index: u64,
    /// Every peer that had a session when the wait began has acknowledged the change, or is among `ended`.
    pub(crate) complete: bool,
    /// Some prefixes may not follow the change yet.
    pub(crate) underway: bool,
    /// How many peers have acknowledged it.
    pub(crate) acknowledged: usize,
    /// Those that have not.
    pub(crate) awaited: Vec<Awaited>,
    /// Those whose sessions ended first, and those that are away with graceful restart and not awaited.
    /// They may keep earlier routes until a new session is sent the present ones.
    pub(crate) ended: Vec<IpAddr>,
    /// The nodes that have not said which peers they have.
    pub(crate) silent_nodes: BTreeSet<String>,
}

/// A peer that may lack a change.
#[derive(Serialize, Deserialize, JsonSchema)]
pub(crate) struct Awaited {
    pub(crate) address: IpAddr,
    pub(crate) reason: Delay,
}

impl Patience {
    pub(super) fn duration(&self) -> Result<Duration, Failure> {
        match self.timeout_s.unwrap_or(DEFAULT_WAIT_S) {
            seconds @ ..=LONGEST_WAIT_S => Ok(Duration::from_secs(seconds)),
            _ => Err(Failure::invalid(
                "a wait for the clients lasts an hour at most",
            )),
        }
    }
}

pub(super) async fn wait(
    State(api): State<Api>,
    Path(index): Path<u64>,
    Query(patience): Query<Patience>,
) -> Reply<Receipt> {
    let deadline = Instant::now() + patience.duration()?;
    Ok(Json(api.receipt(index, deadline).await?))
}

impl Api {
    /// Waits until the clients have the changes up to `index`.
    pub(super) async fn receipt(&self, index: u64, deadline: Instant) -> Result<Receipt, Failure> {
        let (began, view) = (Instant::now(), self.view().await?);
        if LogIndex(index) > view.map.version.index().max(view.status.last_decision) {
            return Err(Failure::not_found(format!(
                "the log has no index {index}. Indexes begin again after an upgrade or a restart of \
                 the whole cluster; repeat the change for a new one"
            )));
        }
        let mut map = view.map;
        let mut receipt = node::receipt::Receipt::new(&map, LogIndex(index));
        // One that returns meanwhile is not awaited, and one that leaves may do so before its slot answers.
        let mut absent = self.absent_helpers(&map).await?;
        loop {
            let inquiry = receipt.inquiry(&map);
            let question = Question::Receipt(inquiry.clone());
            let poll = self.ask_all::<Vec<Answer>>(&map, question).await;
            // The cluster goes on through an election, and so does the wait.
            match self.view().await {
                Ok(view) if receipt.applies_to(&view.map) => {
                    let answers = poll.answers.into_iter().flat_map(|(_, answers)| answers);
                    answers.for_each(|answer| receipt.note(&inquiry, answer));
                    map = view.map;
                }
                Ok(_) => {
                    return Err(Failure::conflict(
                        "this cluster has handed its sessions over or restarted, so it cannot tell; \
                         repeat the change on the cluster that has them, for a new index",
                    ));
                }
                Err(failure) if Instant::now() >= deadline => return Err(failure),
                Err(_) => {}
            }
            if receipt.is_complete() || Instant::now() >= deadline {
                absent.extend(self.absent_helpers(&map).await?);
                return Ok(describe(index, &receipt, &map, absent));
            }
            let pause = (began.elapsed() / 10).clamp(LEAST_PAUSE, LONGEST_PAUSE);
            sleep_until(deadline.min(Instant::now() + pause)).await;
        }
    }

    /// The peers without a session that may still use our routes, as the times that we offered them are not over.
    async fn absent_helpers(&self, map: &Map) -> Result<BTreeSet<IpAddr>, Failure> {
        self.catch_up_on_events(map).await?;
        let config = self.running(map)?.config.clone();
        let may_keep_routes = |(peer, since): &(IpAddr, Duration)| {
            let group = config.peer(*peer).map(|it| &it.group);
            (group.and_then(|it| it.graceful_restart)).is_some_and(|offer| {
                let stale_time = offer.families.iter().map(|it| offer.stale_time(it)).max();
                let longest_s = u32::from(offer.restart_time) + stale_time.unwrap_or(0);
                since.as_secs() < longest_s.into()
            })
        };
        let absent = lock(&self.events).log.absent_helpers(now());
        Ok(absent
            .into_iter()
            .filter(may_keep_routes)
            .map(|it| it.0)
            .collect())
    }
}

fn describe(
    index: u64,
    receipt: &node::receipt::Receipt,
    map: &Map,
    mut absent: BTreeSet<IpAddr>,
) -> Receipt {
    absent.extend(receipt.ended());
    let unknown = receipt.unknown_slots().filter_map(|slot| map.slot(slot));
    let awaited = receipt.awaited().into_iter();
    Receipt {
        index,
        complete: receipt.is_complete(),
        underway: !receipt.is_decided(),
        acknowledged: receipt.acknowledged(),
        awaited: Vec::from_iter(awaited.map(|(address, reason)| Awaited { address, reason })),
        ended: absent.into_iter().collect(),
        silent_nodes: unknown.map(|slot| name_of(map, slot.owner)).collect(),
    }
}
