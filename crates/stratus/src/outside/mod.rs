//! The thread that fetches [ROAs and costs](rib::roas_and_costs), on the one node that writes them.
//!
//! It gives [`inputs`] its sockets, files and clocks. `roas` and `costs` say what the ROAs and costs should be,
//! and the difference goes to the log.
//! A new writer fetches everything afresh, and so proposes only what has changed meanwhile.

mod costs;
mod kernel;
mod producers;
mod questions;
mod relay;
mod roas;
mod rtr;
mod saved;
mod saved_costs;
mod snapshot;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use node::{Worker, Writer, WriterTerm};
use rib::RoasAndCosts;
use rib::roas_and_costs::Topic;
use tokio::sync::oneshot;
use tokio::time::sleep;

use self::questions::Nodes;
pub(crate) use self::{questions::Ask, relay::Relay};
use crate::handle::Handle;
use crate::threads::worker::Letter;

/// How often a node looks whether it is the writer, and under which configuration.
const ROLE_POLL: Duration = Duration::from_millis(50);
const COMMIT_POLL: Duration = Duration::from_millis(5);

/// Answers the writer.
pub(crate) async fn answer(handle: &Handle, relay: &Relay, data_dir: &Path, ask: Ask) -> Bytes {
    let answer = match ask {
        Ask::Connect(cache) => postcard::to_stdvec(&relay.connect(&cache).await),
        Ask::Exchange(number, bytes) => postcard::to_stdvec(&relay.exchange(number, bytes).await),
        Ask::OpenSaved => postcard::to_stdvec(&match saved::open(data_dir).await {
            Some((refreshed_at, stream)) => Some((refreshed_at, relay.hold(stream).await)),
            None => None,
        }),
        Ask::SavedProducers => postcard::to_stdvec(&producers::read(data_dir).await),
        Ask::SavedCosts(is_whole) => {
            postcard::to_stdvec(&saved_costs::read(data_dir, is_whole).await)
        }
        Ask::KernelRoutes(query) => postcard::to_stdvec(&kernel::read(query).await),
        Ask::Flush => postcard::to_stdvec(&snapshot::flush(handle).await),
    };
    answer.expect("plain values serialise").into()
}

/// `encode` makes a question that another node's API passes to [`answer`].
pub(crate) fn start(
    handle: Handle,
    data_dir: PathBuf,
    encode: fn(Ask) -> Bytes,
) -> std::io::Result<()> {
    let disk = saved::start(
        data_dir,
        handle.workers[handle.threads.of_deciding()].clone(),
    )?;
    crate::spawn("outside", move || {
        guard::watchdog::watch_this_thread("outside", crate::runtime::WATCHDOG_INTERVAL)?;
        let nodes = Nodes {
            handle: handle.clone(),
            encode,
        };
        let log = |writer: &Writer, topic| Log {
            nodes: &nodes,
            term: writer.term,
            topic,
        };
        let of_roas = |it: &Writer| {
            (
                it.config.rpki.clone(),
                inputs::roas::most_roas(it.budget_bytes),
            )
        };
        let of_costs = |it: &Writer| {
            (
                it.config.learns_igp(),
                it.config.kernel_table(),
                it.budget_bytes,
            )
        };
        crate::runtime::runtime()?.block_on(async {
            tokio::join!(
                while_writer(&handle, of_roas, async |it, settings| roas::run(
                    log(it, Topic::Roas),
                    &disk,
                    settings
                )
                .await),
                producers::keep_saved(&handle, &disk.data_dir),
                saved_costs::keep_saved(&handle, &disk.data_dir),
                while_writer(&handle, of_costs, async |it, settings| costs::run(
                    log(it, Topic::Costs),
                    &disk.data_dir,
                    settings
                )
                .await),
            )
        });
        Ok(())
    })
}

/// Runs `work` whenever this node is the writer, afresh for each term and each change of its `settings`.
async fn while_writer<S: PartialEq>(
    handle: &Handle,
    settings: impl Fn(&Writer) -> S,
    work: impl AsyncFn(&Writer, S),
) {
    // An idle node is not woken for this.
    let look = async || {
        sleep(ROLE_POLL).await;
        let (reply, answer) = oneshot::channel();
        let call = move |worker: &mut Worker, _| drop(reply.send(worker.writer()));
        handle.workers[handle.threads.of_deciding()].send_quietly(Letter::Call(Box::new(call)));
        answer.await.ok().flatten()
    };
    loop {
        let Some(mut writer) = look().await else {
            continue;
        };
        // That version must not be kept for the whole term.
        writer.roas_and_costs = Arc::default();
        let began = (writer.term, settings(&writer));
        let work = async {
            work(&writer, settings(&writer)).await;
            std::future::pending().await
        };
        let end = async {
            while look()
                .await
                .is_some_and(|it| (it.term, settings(&it)) == began)
            {}
        };
        tokio::select! {
            () = work => {}
            () = end => {}
        }
    }
}

/// The cluster log, for one term. After that its calls never return, and the caller is dropped.
#[derive(Clone, Copy)]
struct Log<'a> {
    nodes: &'a Nodes,
    term: WriterTerm,
    /// All that it edits.
    topic: Topic,
}

impl Log<'_> {
    /// Asks the deciding thread until it has an answer.
    async fn ask<T: Send + 'static>(
        self,
        question: impl FnOnce(&mut Worker) -> Option<T> + Clone + Send + 'static,
    ) -> T {
        let handle = &self.nodes.handle;
        loop {
            let (thread, question) = (handle.threads.of_deciding(), question.clone());
            if let Ok(Some(answer)) = handle.on_worker(thread, |it, _| question(it)).await {
                return answer;
            }
            sleep(COMMIT_POLL).await;
        }
    }

    async fn writer_once(self, holds: impl Fn(&Writer) -> bool + Clone + Send + 'static) -> Writer {
        let term = self.term;
        (self.ask(move |it| it.writer().filter(|it| it.term == term && holds(it)))).await
    }

    async fn writer(self) -> Writer {
        self.writer_once(|_| true).await
    }

    /// Forgets what the configuration no longer asks for, once no shard goes by an earlier one that did.
    async fn forget(self, clear: impl Fn(&mut RoasAndCosts)) {
        self.writer_once(|it| it.has_reached_config).await;
        self.commit(clear).await;
    }

    /// Returns the ROAs and costs once the log has them as `edit` leaves them.
    async fn commit(self, edit: impl Fn(&mut RoasAndCosts)) -> Arc<RoasAndCosts> {
        let topic = self.topic;
        loop {
            let Writer {
                roas_and_costs,
                term,
                ..
            } = self
                .writer_once(move |it| !it.are_busy[topic as usize])
                .await;
            let mut wanted = RoasAndCosts::clone(&roas_and_costs);
            edit(&mut wanted);
            let (base, entries) = (
                roas_and_costs.version(),
                roas_and_costs.transaction_to(&wanted),
            );
            if entries.is_empty() {
                return roas_and_costs;
            }
            let propose = move |worker: &mut Worker| {
                worker.propose_roas_and_costs(term, base, (topic, entries));
                Some(())
            };
            self.ask(propose).await;
        }
    }
}
