//! How the API reaches the rest of the node, and other nodes.
//!
//! Nothing is shared: a question travels to the thread that owns the answer, and runs there between
//! two steps. It must therefore be as short as a step. Long listings are asked for in slices.

use std::{
    net::{IpAddr, SocketAddr},
    sync::{Arc, Mutex, OnceLock, PoisonError},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cluster::{Change, Member, NodeId, Notice, Refusal, SlotId, Status, Ticket};
use futures_util::future::{BoxFuture, try_join_all};
use node::observe::{PeerInfo, RecentEvents, Stats};
use node::{Threads, Worker};
use tokio::sync::{Notify, RwLock, oneshot};

use crate::{
    links::{Dialer, LocalNode, Stream},
    reactor::Mailbox,
    threads::{admin, control, worker},
};

pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// The member answers every change by itself, sooner than this, unless it is stuck.
pub(crate) const CHANGE_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the member's status is read by whoever waits for it to change.
pub(crate) const STATUS_POLL: Duration = Duration::from_millis(20);

/// A thread, or another node, is stuck or out of reach.
#[derive(Debug, thiserror::Error)]
#[error("the node did not answer")]
pub(crate) struct NoAnswer;

/// The mailboxes of a node's threads.
#[derive(Clone)]
pub(crate) struct Handle {
    /// This node's name.
    pub(crate) name: Arc<str>,
    pub(crate) control: Mailbox<control::Letter>,
    pub(crate) threads: Threads,
    pub(crate) workers: Vec<Mailbox<worker::Letter>>,
    pub(crate) admin: Mailbox<admin::Letter>,
    /// Takes the connections that are for an upgrade.
    pub(crate) upgrade: tokio::sync::mpsc::Sender<Stream>,
    /// Stops the process, whatever that costs.
    pub(crate) stop: Arc<Notify>,
    /// Held for reading by each `cluster stop` that this node runs. The process outlives those.
    pub(crate) stopping: Arc<RwLock<()>>,
    /// The files that the disk's thread last found [kept](crate::disk::DataDir::kept). It may hang, so it is not asked.
    pub(crate) kept: Arc<Mutex<Vec<String>>>,
    /// This node's address, and that of each other node at its last connection.
    pub(crate) listening: Arc<Mutex<::control::addresses::Listening>>,
    /// It starts after the threads that it hands links to.
    pub(crate) dialer: Arc<OnceLock<Arc<Dialer>>>,
}

/// A node's figures, from those of its threads.
pub(crate) fn node_stats(parts: Vec<Stats>) -> Stats {
    Stats {
        commit: crate::COMMIT.to_owned(),
        ..Stats::sum(parts)
    }
}

impl Handle {
    pub(crate) fn note_address(&self, name: &str, address: config::NodeAddress) {
        let mut all = self
            .listening
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        all.insert(name.to_owned(), address);
    }

    /// A node's `address`, or if that is a name, the IP address at which the node was last linked.
    pub(crate) fn locate(&self, node: &config::Node) -> Option<SocketAddr> {
        if let config::NodeAddress::Ip(address) = node.address {
            return Some(address);
        }
        let listening = self
            .listening
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let address = listening.get(&node.name).unwrap_or(&node.address);
        self.dialer.get()?.names.last_seen(address)
    }

    /// Runs `action` on the control thread.
    pub(crate) async fn on_member<T: Send + 'static>(
        &self,
        action: impl FnOnce(&mut Member, Instant) -> T + Send + 'static,
    ) -> Result<T, NoAnswer> {
        let (reply, answer) = oneshot::channel();
        let call = move |member: &mut Member, now| drop(reply.send(action(member, now)));
        self.control.send(control::Letter::Call(Box::new(call)));
        within(ANSWER_TIMEOUT, answer).await
    }

    /// Runs `action` on one of the [`Threads`] that work on routes.
    pub(crate) async fn on_worker<T: Send + 'static>(
        &self,
        thread: usize,
        action: impl FnOnce(&mut Worker, Instant) -> T + Send + 'static,
    ) -> Result<T, NoAnswer> {
        let (reply, answer) = oneshot::channel();
        let call = move |worker: &mut Worker, now| drop(reply.send(action(worker, now)));
        self.workers[thread].send(worker::Letter::Call(Box::new(call)));
        within(ANSWER_TIMEOUT, answer).await
    }

    /// What has happened on a thread since the event numbered `after`. This is asked all the time, so
    /// unless it is urgent it waits for the thread's next tick instead of waking it.
    pub(crate) async fn events(
        &self,
        thread: usize,
        after: u64,
        is_urgent: bool,
    ) -> Result<RecentEvents, NoAnswer> {
        if is_urgent {
            return self.on_worker(thread, move |it, _| it.events(after)).await;
        }
        let (reply, answer) = oneshot::channel();
        let call = move |worker: &mut Worker, _| drop(reply.send(worker.events(after)));
        self.workers[thread].send_quietly(worker::Letter::Call(Box::new(call)));
        within(ANSWER_TIMEOUT, answer).await
    }

    /// Runs `action` on each of them.
    pub(crate) async fn on_workers<T: Send + 'static>(
        &self,
        action: impl FnOnce(&mut Worker, Instant) -> T + Clone + Send + 'static,
    ) -> Result<Vec<T>, NoAnswer> {
        let threads = 0..self.workers.len();
        try_join_all(threads.map(|thread| self.on_worker(thread, action.clone()))).await
    }

    /// Finds the group of sessions that serves a peer, by this node's present map.
    pub(crate) async fn groups(&self) -> Result<impl Fn(IpAddr) -> usize, NoAnswer> {
        let map = self.status().await?.map;
        let table = map.map(|map| map.slot_table.clone()).unwrap_or_default();
        Ok(move |peer| self.threads.group_of(table.slot_of(peer)))
    }

    /// Runs `action` on the thread that has the sessions of `peer`.
    pub(crate) async fn on_thread_of<T: Send + 'static>(
        &self,
        peer: IpAddr,
        action: impl FnOnce(&mut Worker, Instant) -> T + Send + 'static,
    ) -> Result<T, NoAnswer> {
        let thread = self.threads.of_group(self.groups().await?(peer));
        self.on_worker(thread, action).await
    }

    /// This node's figures, and the slots whose sessions they count in full.
    pub(crate) async fn stats(&self) -> Result<(Stats, Vec<SlotId>), NoAnswer> {
        let parts = self.on_workers(|worker, now| (worker.stats(now), worker.known_slots()));
        let (stats, slots): (Vec<_>, Vec<_>) = parts.await?.into_iter().unzip();
        Ok((node_stats(stats), slots.concat()))
    }

    /// The peers that this node owns, and the slots of which those are all.
    pub(crate) async fn peers(&self) -> Result<(Vec<PeerInfo>, Vec<SlotId>), NoAnswer> {
        let parts = self.on_workers(|worker, now| (worker.peers(now), worker.known_slots()));
        let (peers, slots): (Vec<_>, Vec<_>) = parts.await?.into_iter().unzip();
        let mut peers = peers.concat();
        peers.sort_by_key(|peer| peer.address);
        Ok((peers, slots.concat()))
    }

    /// The cluster as this node sees it.
    pub(crate) async fn status(&self) -> Result<Status, NoAnswer> {
        self.on_member(|member, now| member.status(now)).await
    }

    /// The same, but a change of leader is waited out. That takes a second at most.
    pub(crate) async fn status_after_election(&self) -> Result<Status, NoAnswer> {
        loop {
            let status = self.status().await?;
            if !status.is_electing {
                return Ok(status);
            }
            tokio::time::sleep(STATUS_POLL).await;
        }
    }

    /// Asks the cluster for a change, and waits for its outcome.
    pub(crate) async fn submit(&self, change: Change) -> Result<Result<(), Refusal>, NoAnswer> {
        self.order(change, false).await
    }

    /// The same, for a change that may be [forced](Member::force).
    pub(crate) async fn order(
        &self,
        change: Change,
        forced: bool,
    ) -> Result<Result<(), Refusal>, NoAnswer> {
        let submit = move |member: &mut Member, now| match forced {
            true => member.force(change, now),
            false => member.submit(change, now),
        };
        self.await_ticket(CHANGE_TIMEOUT, submit).await
    }

    /// Gives `change` back, if it [leaves room](Member::check_arrivals) for the work.
    pub(crate) async fn check_arrivals(
        &self,
        change: Change,
        start_together: bool,
    ) -> Result<Result<Change, Refusal>, NoAnswer> {
        let check = move |member: &mut Member, _| {
            (member.check_arrivals(&change, start_together)).map(|()| change)
        };
        self.on_member(check).await
    }

    /// Whether this node has [proved](Member::prove) itself current as of this call.
    pub(crate) async fn prove(&self) -> Result<bool, NoAnswer> {
        let read_index = self.await_ticket(ANSWER_TIMEOUT, Member::prove);
        Ok(read_index.await?.is_ok())
    }

    async fn await_ticket(
        &self,
        limit: Duration,
        submit: impl FnOnce(&mut Member, Instant) -> Ticket + Send + 'static,
    ) -> Result<Result<(), Refusal>, NoAnswer> {
        let (reply, answer) = oneshot::channel();
        (self.control).send(control::Letter::Submit(Box::new(submit), reply));
        within(limit, answer).await
    }

    /// Puts a question to another node's API. The caller sets the time limit, which depends on the question.
    pub(crate) async fn ask(&self, node: NodeId, question: Bytes) -> Result<Bytes, NoAnswer> {
        let (reply, answer) = oneshot::channel();
        self.admin.send(admin::Letter::Ask(node, question, reply));
        answer.await.map_err(|_| NoAnswer)
    }
}

impl LocalNode for Handle {
    fn notice(&self) -> BoxFuture<'_, Option<Notice>> {
        Box::pin(async { self.on_member(|it, _| it.notice()).await.ok() })
    }

    fn handle_notice(&self, notice: Notice) -> BoxFuture<'_, ()> {
        let tell = self.on_member(move |it, now| it.handle_notice(notice, now));
        Box::pin(async { _ = tell.await })
    }

    fn accept_upgrade(&self, stream: Stream) {
        _ = self.upgrade.try_send(stream);
    }
}

async fn within<T>(limit: Duration, answer: oneshot::Receiver<T>) -> Result<T, NoAnswer> {
    let answer = tokio::time::timeout(limit, answer).await;
    answer.ok().and_then(Result::ok).ok_or(NoAnswer)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reactor::Reactor;

    #[tokio::test]
    async fn another_node_may_take_longer_over_a_question_than_a_thread_may() {
        let mut admin = Reactor::new("admin").unwrap();
        let handle = Handle {
            name: "a".into(),
            control: Reactor::new("control").unwrap().mailbox(),
            threads: Threads::new(1),
            workers: Vec::new(),
            admin: admin.mailbox(),
            stop: Arc::default(),
            stopping: Arc::default(),
            kept: Arc::default(),
            listening: Arc::default(),
            dialer: Arc::default(),
            upgrade: tokio::sync::mpsc::channel(1).0,
        };
        let answer_late = async {
            tokio::time::sleep(ANSWER_TIMEOUT + STATUS_POLL).await;
            let mut inbox = Vec::new();
            admin.wait(Instant::now(), &mut inbox).unwrap();
            if let Some(admin::Letter::Ask(_, question, reply)) = inbox.pop() {
                _ = reply.send(question);
            }
        };
        let (answer, ()) = tokio::join!(handle.ask(NodeId::of("b"), "parsed".into()), answer_late);
        assert_eq!(answer.unwrap(), "parsed");
    }
}
