//! A node's answers to `stratus upgrade`. They have a thread to themselves, as a comparison takes long.

mod audit;
mod cluster_mode;
mod configuration;
mod fitness;
mod routes;
mod sessions;

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use cluster::{Attempt, Map};
use config::Config;
use handover::{Reply, Request, Result, failed, refused, request::Question, step::Kind};
use node::{Digester, UpgradingSessions, Worker};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

pub(crate) use self::cluster_mode::watch;
use super::channel;
use crate::{
    handle::Handle,
    links::{self, Stream, Tls},
};

/// Peers wait while a node looks again for what it awaits.
const POLL: Duration = Duration::from_millis(1);
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A command that hangs must not have the Loc-RIB list its changes for ever.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
/// A proof for every request would lengthen the pause.
const PROOF_LASTS: Duration = Duration::from_secs(1);
/// All that another cluster's node may ask is short.
const STRANGER_BYTES: usize = 1 << 10;

/// Records an author, an action and its outcome.
pub(crate) type Audit = Arc<dyn Fn([&str; 3]) + Send + Sync>;

/// What lasts for one connection.
struct Service {
    handle: Handle,
    tls: Rc<Tls>,
    /// Towards the peers, as this node's own file names it.
    interface: String,
    audit: Audit,
    attempt: Attempt,
    serial: u64,
    proved_at: Option<Instant>,
    /// When a command last asked this node anything, on any connection.
    asked_at: Rc<Cell<Instant>>,
    digester: Option<Digester>,
}

pub(crate) fn start(
    handle: Handle,
    tls: Tls,
    (interface, audit): (String, Audit),
    mut callers: mpsc::Receiver<Stream>,
) -> std::io::Result<()> {
    crate::spawn("upgrade", move || {
        let (tasks, tls) = (tokio::task::LocalSet::new(), Rc::new(tls));
        let asked_at = Rc::new(Cell::new(Instant::now()));
        tasks.spawn_local(watch(
            handle.clone(),
            tls.clone(),
            asked_at.clone(),
            audit.clone(),
        ));
        tasks.block_on(&crate::runtime::runtime()?, async {
            while let Some(stream) = callers.recv().await {
                let (handle, tls) = (handle.clone(), tls.clone());
                let service = Service {
                    handle,
                    tls,
                    interface: interface.clone(),
                    audit: audit.clone(),
                    attempt: 0,
                    serial: 0,
                    proved_at: None,
                    asked_at: asked_at.clone(),
                    digester: None,
                };
                tokio::task::spawn_local(service.serve(stream));
            }
        });
        Ok(())
    })
}

impl Service {
    async fn serve(mut self, mut stream: Stream) -> anyhow::Result<()> {
        let most_bytes = match self.is_listed(&stream).await? {
            true => handover::LONGEST_MESSAGE_BYTES,
            false => STRANGER_BYTES,
        };
        loop {
            let request: Request =
                timeout(LONGEST_SILENCE, channel::receive(&mut stream, most_bytes)).await??;
            (self.attempt, self.serial) = (request.attempt, request.serial);
            let reply = self.answer(&stream, request.question).await;
            channel::send(&mut stream, &Reply::from(reply)).await?;
        }
    }

    /// Whether the caller has the key of one of this cluster's nodes, as far as this node knows.
    async fn is_listed(&self, caller: &Stream) -> Result<bool> {
        let settings = self.handle.status().await.map_err(failed)?.settings;
        Ok((settings.nodes.iter()).any(|it| links::is_named(caller, &it.name)))
    }

    /// A removed node's rights end with its removal, so they are judged for each request, and again for its reply.
    async fn answer(&mut self, caller: &Stream, question: Option<Question>) -> Result<Reply> {
        let question = question.ok_or_else(|| refused("this release does not know the request"))?;
        // A node that is cut off, or has just started from an old disk, may have missed the removal.
        if self.proved_at.is_none_or(|it| it.elapsed() >= PROOF_LASTS) {
            let asked = Instant::now();
            self.proved().await?;
            self.proved_at = Some(asked);
        }
        if !self.is_listed(caller).await? {
            return self.answer_stranger(question).await;
        }
        if self.attempt != 0 {
            self.asked_at.set(Instant::now());
        }
        let reply = self.answer_member(caller, question).await;
        match self.is_listed(caller).await? {
            true => reply,
            false => Err(refused(super::NO_MEMBER)),
        }
    }

    /// Any certificate of the authority may be that of a shadow's node, which must learn how a pause has ended.
    async fn answer_stranger(&self, question: Question) -> Result<Reply> {
        match question {
            Question::Status(_) => self.duty().await,
            Question::Step(it) if it.kind() == Kind::Confirm => self.step(it).await,
            _ => Err(refused(super::NO_MEMBER)),
        }
    }

    async fn answer_member(&mut self, caller: &Stream, question: Question) -> Result<Reply> {
        match question {
            Question::Status(_) => self.status().await,
            Question::Step(it) => self.audited_step(caller, it).await,
            Question::GetConfiguration(_) => self.configuration().await,
            Question::SetConfiguration(it) => self.configure(it, self.author(caller).await?).await,
            Question::Locate(it) => self.locate(&it.peers).await,
            Question::Tap(it) => self.tap(it).await,
            Question::Mirror(it) => {
                self.require_room_beside_old().await?;
                self.mirror(it).await
            }
            Question::Settle(_) => self.settle().await,
            Question::Digest(it) => self.digest(it).await,
            Question::Describe(it) => self.describe(it).await,
            Question::Renumber(it) => self.renumber(it).await,
            Question::Reach(it) => self.reach(it).await,
            Question::Seal(it) => self.seal(it).await,
            Question::Adopt(it) => self.adopt(it).await,
        }
    }

    /// The cluster with all that was committed before this call.
    async fn proved(&self) -> Result<(cluster::Status, Arc<Map>)> {
        let is_proved = self.handle.prove().await.map_err(failed)?;
        let status = self.handle.status().await.map_err(failed)?;
        let map = status.map.clone().filter(|_| is_proved);
        Ok((
            status,
            map.ok_or_else(|| failed("it is not in touch with a majority"))?,
        ))
    }

    async fn view(&self) -> Result<(Arc<Map>, Arc<Config>)> {
        self.until(0, "it has no configuration", |it| Ok(Some(it.view())))
            .await
    }

    /// Calls `poll` on a thread until it returns something.
    async fn on_thread<T: Send + 'static>(
        &self,
        (thread, interval): (usize, Duration),
        otherwise: &str,
        mut poll: impl FnMut(&mut Worker) -> Result<Option<T>> + Send + 'static,
    ) -> Result<T> {
        let deadline = Instant::now() + LONGEST_WAIT;
        while Instant::now() < deadline {
            let outcome;
            (outcome, poll) = (self
                .handle
                .on_worker(thread, move |it, _| (poll(it), poll))
                .await)
                .map_err(failed)?;
            match outcome? {
                Some(done) => return Ok(done),
                None if interval.is_zero() => {}
                None => sleep(interval).await,
            }
        }
        Err(failed(otherwise))
    }

    /// The same on a group of sessions.
    async fn until<T: Send + 'static>(
        &self,
        group: usize,
        otherwise: &str,
        mut poll: impl FnMut(&mut UpgradingSessions<'_>) -> Result<Option<T>> + Send + 'static,
    ) -> Result<T> {
        let thread = (self.handle.threads.of_group(group), POLL);
        self.on_thread(thread, otherwise, move |it| {
            poll(&mut it.upgrading_sessions()?)
        })
        .await
    }

    /// Has each group of sessions give its part of a reply.
    async fn on_groups(&self, part: impl AsyncFn(usize) -> Result<Reply>) -> Result<Reply> {
        let (groups, mut all) = (0..self.handle.threads.groups(), Reply::default());
        for part in futures_util::future::try_join_all(groups.map(|it| part(it))).await? {
            all.shares.extend(part.shares);
            all.streams.extend(part.streams);
            all.backlogs.extend(part.backlogs);
            all.pieces.extend(part.pieces);
            all.sessions.extend(part.sessions);
            all.hold_downs.extend(part.hold_downs);
            all.has_more |= part.has_more;
        }
        Ok(all)
    }

    /// Those of `all` that are for a group of sessions.
    async fn part_for<T: Clone>(
        &self,
        group: usize,
        all: &[T],
        peer: impl Fn(&T) -> &str,
    ) -> Result<Vec<T>> {
        let (mut part, group_of) = (Vec::new(), self.handle.groups().await.map_err(failed)?);
        for item in all {
            if group_of(handover::parse(peer(item))?) == group {
                part.push(item.clone());
            }
        }
        Ok(part)
    }
}
