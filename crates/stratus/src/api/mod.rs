//! The HTTP API and the web page. Any node answers for the whole cluster, and one without a
//! majority says so.
//!
//! It all runs on the main thread, apart from routing. What only a worker knows is fetched in small
//! pieces (`questions`), and turned into text here. `operations` lists everything that is served.

mod audit;
mod audit_file;
#[cfg(test)]
mod bench;
mod bmp;
mod configuration;
mod events;
mod history;
pub(crate) mod http;
mod metrics;
pub(crate) mod model;
mod nodes;
mod operations;
mod peers;
mod questions;
pub(crate) mod receipts;
pub(crate) mod routes;
mod syslog;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use ::cluster::{Map, Refusal, Status};
use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tokio::sync::mpsc;
use tokio::time::Instant;

pub(crate) use audit::{AUTHOR, Action, Trail};
pub(crate) use configuration::convergence::{FILE_HEADER, LONGEST_CHANGE};
pub(crate) use configuration::preview::LONGEST_PREVIEW;
pub(crate) use configuration::resets::listed;
pub(crate) use configuration::{drain, own_routes, tokens};
pub(crate) use http::access::{ADMIN_TOKEN, NAMED_TOKEN, READER_TOKEN};
pub(crate) use http::bodies::{LARGEST_REQUEST_BYTES, too_long};
pub(crate) use http::server::Server;
pub(crate) use nodes::doctor::Diagnosis;
pub(crate) use questions::encode_for_outside;

use crate::clock::unix_time;
use crate::handle::{Handle, NoAnswer};
use crate::threads::admin::Question;
use control::nodes::name_of;
use control::revisions::Refused;

/// A long listing proves again, so often, that its node is still current.
const PROOF_LASTS: Duration = Duration::from_secs(1);
const TABLE_POLL: Duration = Duration::from_millis(1);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(10);

/// What every request can reach.
#[derive(Clone)]
struct Api {
    handle: Handle,
    /// The configuration file that this node was started with.
    file: Arc<Path>,
    data_dir: Arc<Path>,
    /// When the last [view](Self::view) was asked for that was given.
    proved_at: Arc<Mutex<Option<Instant>>>,
    running: Arc<Mutex<Option<Arc<control::Running>>>>,
    events: Arc<Mutex<events::Events>>,
    /// Held while a shard is read, so that many listings cost a worker no more than one does.
    listing: Arc<tokio::sync::Mutex<()>>,
    /// Held while shards of the Adj-RIBs-In are copied, so that routing runs between two copies.
    copying: Arc<tokio::sync::Mutex<()>>,
    /// Held by a change that is to be tried on the routes, so that a node has one such in its memory.
    previewing: Arc<tokio::sync::Mutex<()>>,
    /// Held while routes are counted for a command, so that many such cost no more than one does.
    counting: Arc<tokio::sync::Mutex<()>>,
    /// Held while the route history is searched, so that one copy of it is out.
    searching: Arc<tokio::sync::Mutex<()>>,
    loan: Arc<Mutex<Option<history::copy::Loan>>>,
    counted: Arc<Mutex<routes::counts::Counted>>,
    reading: Arc<configuration::parsing::Reading>,
    /// The nodes that want to edit the configuration, while this one leads.
    writers: Arc<Mutex<control::writers::Writers>>,
    tokens: Arc<Mutex<tokens::Known>>,
    trail: Arc<audit::Trail>,
    speaking: Arc<Mutex<bmp::Speaking>>,
    relay: crate::outside::Relay,
}

/// The cluster, as a node that is in touch with a majority sees it.
struct View {
    status: Status,
    map: Arc<Map>,
}

impl View {
    /// Until `running` is rolled back, if it awaits confirmation.
    fn time_left(&self, running: &control::Running) -> Option<Duration> {
        running.time_left(self.status.settings_age, unix_time(), now())
    }
}

/// Serves HTTP, answers other nodes, and keeps watch for events and overdue confirmations.
pub(crate) async fn serve(
    server: Server,
    handle: Handle,
    (questions, trail): (mpsc::Receiver<Question>, Arc<Trail>),
    file: &Path,
    data_dir: &Path,
) -> anyhow::Result<()> {
    let api = Api {
        trail,
        ..Api::new(handle, file, data_dir)
    };
    tokio::spawn(configuration::identity::follow_standalone(api.clone()));
    tokio::spawn(answer_others(api.clone(), questions));
    tokio::spawn(keep_house(api.clone()));
    tokio::spawn(events::watch(api.clone()));
    tokio::spawn(events::spread(api.clone()));
    tokio::spawn(history::copy::fill_in(api.clone()));
    tokio::spawn(peers::lags::learn_on_return(api.clone()));
    tokio::spawn(configuration::roll_back_when_due(api.clone()));
    tokio::spawn(audit_file::keep_on_disk(api.clone()));
    tokio::spawn(audit::spread(api.clone()));
    syslog::start(&api);
    bmp::start(api.clone())?;
    let audit = axum::middleware::from_fn_with_state(api.clone(), audit::record);
    let routes = operations::router().route_layer(audit);
    (server.serve(routes.with_state(api.clone()), Arc::new(api))).await
}

async fn answer_others(api: Api, mut questions: mpsc::Receiver<Question>) {
    while let Some(question) = questions.recv().await {
        let (api, is_slow) = (api.clone(), questions::Question::is_slow(&question.body));
        let answer = async move {
            let body = questions::answer(&api, &question.body).await;
            question.answer(&body);
        };
        match is_slow {
            true => drop(tokio::spawn(answer)),
            false => answer.await,
        }
    }
}

/// Gives the worker the time of day, which may be set at any moment. And a node that stays outside the
/// cluster says why in its log, not only when it is asked.
async fn keep_house(api: Api) {
    loop {
        let tell = (api.handle).on_workers(|worker, now| worker.set_wall_clock(unix_time(), now));
        // A worker that is slow to answer still gets the call.
        let _ = tell.await;
        tokio::time::sleep(HOUSEKEEPING_INTERVAL).await;
        if let Err(reason) = api.view().await {
            tracing::warn!("{reason}");
        }
    }
}

impl Api {
    fn new(handle: Handle, file: &Path, data_dir: &Path) -> Api {
        Api {
            handle,
            file: file.into(),
            data_dir: data_dir.into(),
            proved_at: Arc::default(),
            running: Arc::default(),
            events: Arc::default(),
            listing: Arc::default(),
            copying: Arc::default(),
            previewing: Arc::default(),
            counting: Arc::default(),
            searching: Arc::default(),
            loan: Arc::default(),
            counted: Arc::default(),
            reading: Arc::default(),
            writers: Arc::default(),
            tokens: Arc::default(),
            trail: Arc::default(),
            speaking: Arc::default(),
            relay: Default::default(),
        }
    }

    /// The cluster with all that was committed before this call, or else an error. Every answer
    /// about the cluster begins here.
    async fn view(&self) -> Result<View, Failure> {
        let asked = Instant::now();
        loop {
            let is_proved = self.handle.prove().await?;
            let status = self.handle.status().await?;
            match status.map.clone() {
                Some(map) if is_proved && status.has_majority => {
                    *lock(&self.proved_at) = Some(asked);
                    return Ok(View { status, map });
                }
                // The leader was lost just after the proof.
                _ if is_proved && asked.elapsed() < ::cluster::LONGEST_ELECTION => {}
                _ => {
                    let why = why_out_of_touch(&self.handle.name, &status);
                    return Err(Failure::unavailable(why));
                }
            }
        }
    }

    /// For the further pages of an answer that has had its [view](Self::view), which would be slow
    /// with a round trip for each.
    async fn view_again(&self) -> Result<View, Failure> {
        let is_recent = lock(&self.proved_at).is_some_and(|at| at.elapsed() < PROOF_LASTS);
        match self.glance().await {
            Some(view) if is_recent => Ok(view),
            _ => self.view().await,
        }
    }

    /// What this node takes to be so, without asking anybody. It only tells whether there is anything to do.
    async fn glance(&self) -> Option<View> {
        let status = self.handle.status_after_election().await.ok()?;
        let map = status.map.clone().filter(|_| status.has_majority)?;
        Some(View { status, map })
    }

    /// Waits until this node's Loc-RIB is as new as `view`.
    async fn await_table(&self, view: &View) -> Result<(), Failure> {
        let (generation, index) = (view.map.generation, view.status.last_decision);
        let has_it = move |worker: &mut node::Worker, _| worker.has_applied(generation, index);
        let (deadline, mut pause) = (Instant::now() + ::cluster::STUCK_AFTER, TABLE_POLL);
        while !self.handle.on_worker(node::Threads::LOG, has_it).await? {
            if Instant::now() >= deadline {
                let error = "this node's Loc-RIB is behind; ask another";
                return Err(Failure::unavailable(error));
            }
            tokio::time::sleep(pause).await;
            pause = crate::handle::STATUS_POLL.min(pause * 2);
        }
        Ok(())
    }
}

fn why_out_of_touch(me: &str, status: &Status) -> String {
    if status.settings.nodes.iter().all(|node| node.name != me) {
        format!("{me} is not in the cluster's configuration; see `stratus node add`")
    } else if let Some(why) = &status.waiting {
        format!("{me} {why}")
    } else if status.has_majority {
        format!(
            "{me} is behind the cluster's log, or most nodes do not answer it; ask another node, and \
             check its links"
        )
    } else {
        format!("{me} is not in touch with a majority of the nodes; ask another node")
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

/// By the runtime's clock, which tests can pause.
fn now() -> std::time::Instant {
    Instant::now().into_std()
}

/// An answer other than 200.
#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub(crate) struct Failure(StatusCode, String);

type Reply<T> = Result<Json<T>, Failure>;

impl Failure {
    fn unavailable(error: impl Into<String>) -> Failure {
        Failure(StatusCode::SERVICE_UNAVAILABLE, error.into())
    }

    fn bug(error: String) -> Failure {
        Failure(StatusCode::INTERNAL_SERVER_ERROR, error)
    }

    fn not_found(error: impl Into<String>) -> Failure {
        Failure(StatusCode::NOT_FOUND, error.into())
    }

    fn conflict(error: impl Into<String>) -> Failure {
        Failure(StatusCode::CONFLICT, error.into())
    }

    fn invalid(error: impl Into<String>) -> Failure {
        Failure(StatusCode::BAD_REQUEST, error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let cause = axum::Extension(audit::Cause(self.1.clone()));
        (self.0, cause, Json(model::Problem { error: self.1 })).into_response()
    }
}

impl From<NoAnswer> for Failure {
    fn from(error: NoAnswer) -> Failure {
        Failure::unavailable(error.to_string())
    }
}

impl From<config::Error> for Failure {
    fn from(error: config::Error) -> Failure {
        Failure::invalid(error.to_string())
    }
}

impl From<Refused> for Failure {
    fn from(refused: Refused) -> Failure {
        match refused {
            Refused::Conflict(why) => Failure::conflict(why),
            Refused::NoSuchVersion => Failure::not_found(refused.to_string()),
        }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Failure {
        let status = match refusal {
            Refusal::NoMajority => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::NotSaved
            | Refusal::DrainNotSaved
            | Refusal::ReleaseNotSaved
            | Refusal::FirstNotSaved(_)
            | Refusal::CannotSave => StatusCode::INSUFFICIENT_STORAGE,
            Refusal::UnknownNode => StatusCode::NOT_FOUND,
            Refusal::Conflict { .. } | Refusal::Unsafe(_) => StatusCode::CONFLICT,
        };
        Failure(status, refusal.to_string())
    }
}

/// What a node of a cluster of three saves.
#[cfg(test)]
#[tokio::main(flavor = "current_thread", start_paused = true)]
pub(crate) async fn saved_by_three() -> bytes::Bytes {
    let bench = bench::Bench::running(3).await;
    bench.machines[0].disk.clone().unwrap()
}

/// The same, once it has been changed.
#[cfg(test)]
#[tokio::main(flavor = "current_thread", start_paused = true)]
pub(crate) async fn saved_after_a_change() -> bytes::Bytes {
    let mut bench = bench::Bench::running(3).await;
    let text = bench::file(3) + "[policy.p]\n";
    _ = bench
        .serve(tests::apply(bench.api(0), &text, None))
        .await
        .unwrap();
    bench.machines[0].disk.clone().unwrap()
}
