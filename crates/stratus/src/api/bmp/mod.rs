//! BMP on a running node. It has a thread of its own, with a low priority.
//!
//! One node is each collector's *speaker*. It connects from the service address (`connection`), and
//! follows all nodes' tables (`follower`) by asking their APIs (`questions`). The collector's segments
//! arrive at whichever node the router picks, so every node passes those on (`relay`).

mod connection;
mod follower;
mod questions;
mod relay;
mod status;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use bgp::Families;
use bytes::Bytes;
use cluster::{Map, NodeId};
use config::Config;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use self::connection::Connection;
use self::follower::Follower;
pub(super) use self::questions::{Ask, answer};
pub(super) use self::status::{list, metrics};
use super::model::{Collector, CollectorState};
use super::questions::Question;
use super::{Api, lock};
use crate::clock::POLL_INTERVAL;

const NICENESS: i32 = 10;
/// How often a node without collectors looks for some.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const LEAST_BACKOFF: Duration = Duration::from_millis(500);
/// Each connection costs a dump, so a collector that keeps closing gets one only so often.
const MOST_BACKOFF: Duration = Duration::from_secs(30);
/// How long a collector has to take the Termination message.
const CLOSING_TIME: Duration = Duration::from_millis(300);
/// How long a new speaker waits for the last one to notice, and to send that.
const HAND_OVER_TIME: Duration = Duration::from_secs(1);
const QUEUED_BATCHES: usize = 64;

/// The collectors that this node speaks to: the state of each, and where its frames go.
pub(super) type Speaking = BTreeMap<SocketAddr, (Collector, mpsc::Sender<Vec<Bytes>>)>;

/// All that cannot change during a connection.
#[derive(Clone, PartialEq)]
struct Terms {
    collector: config::Collector,
    local: SocketAddr,
    router: (u32, Ipv4Addr, Families),
    generation: u64,
}

impl Terms {
    fn of_all(config: &Config, generation: u64) -> Vec<Terms> {
        let router = &config.router;
        let terms = |collector: &config::Collector| {
            let families = config.peers().flat_map(|(_, it)| it.group.families.iter());
            Some(Terms {
                collector: collector.clone(),
                local: (router.address_for(collector.address.ip())?, bmp::LOCAL_PORT).into(),
                router: (router.asn, router.router_id, families.collect()),
                generation,
            })
        };
        config.collectors.iter().filter_map(terms).collect()
    }
}

/// The sound node that has been in service longest. So a node's return moves nothing, as a move costs a dump.
fn speaker(map: &Map) -> Option<NodeId> {
    map.cluster_mode.speaks().then_some(())?;
    map.in_service().min_by_key(|id| {
        let node = &map.nodes[id];
        let is_faulty = node
            .fault
            .is_some_and(|it| it != cluster::Fault::Unresponsive);
        (is_faulty, node.draining, node.tenure)
    })
}

pub(super) fn start(api: Api) -> std::io::Result<()> {
    crate::spawn("bmp", move || {
        guard::watchdog::watch_this_thread("bmp", crate::runtime::WATCHDOG_INTERVAL)?;
        // A process that is nicer still may not rise to this.
        _ = crate::sys::set_thread_niceness(NICENESS);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(follow_the_map(api))
    })
}

async fn follow_the_map(api: Api) -> anyhow::Result<()> {
    let mut tasks = Vec::<(Terms, watch::Sender<()>, JoinHandle<()>)>::new();
    let (relayed, relay_orders) = watch::channel(None);
    tokio::spawn(relay::run(api.clone(), relay_orders));
    loop {
        let plan = api.glance().await.and_then(|view| {
            let config = api.running(&view.map).ok()?.config.clone();
            Some((speaker(&view.map)?, config, view.map.generation))
        });
        let order = plan
            .as_ref()
            .and_then(|(to, config, _)| relay::Order::new(&api.handle.name, config, *to));
        let rest = order.as_ref().map_or(IDLE_INTERVAL, |_| POLL_INTERVAL);
        relayed.send_if_modified(|it| std::mem::replace(it, order) != *it);

        let mut own = plan.filter(|it| it.0 == NodeId::of(&api.handle.name));
        if own.is_some() && is_cluster_stopping(&api).await {
            own = None;
        }
        let wanted = own.map_or_else(Vec::new, |(_, config, generation)| {
            Terms::of_all(&config, generation)
        });
        // Dropping its sender stops a task, and all of them close side by side.
        let ended = tasks.extract_if(.., |it| !wanted.contains(&it.0));
        for (terms, task) in Vec::from_iter(ended.map(|(terms, _stop, task)| (terms, task))) {
            task.await?;
            lock(&api.speaking).remove(&terms.collector.address);
        }
        for terms in wanted {
            if tasks.iter().all(|it| it.0 != terms) {
                let (stop, stopped) = watch::channel(());
                tasks.push((
                    terms.clone(),
                    stop,
                    tokio::spawn(speak(api.clone(), terms, stopped)),
                ));
            }
        }
        sleep(rest).await;
    }
}

/// A collector sends nothing, so unless it is told it would keep the routes of a stopped cluster for ever.
async fn is_cluster_stopping(api: &Api) -> bool {
    let thread = api.handle.threads.of_group(0);
    let asked = api.handle.on_worker(thread, |it, _| it.is_shut_down());
    asked.await.unwrap_or(false)
}

/// Our SYN would end the last speaker's connection before its Termination message.
async fn await_last_speaker(api: &Api, collector: SocketAddr) {
    let speaks = |it: &Collector| it.address == collector && *it.speaker != *api.handle.name;
    while let Some(view) = api.glance().await {
        let poll = api.ask_all::<Vec<Collector>>(&view.map, Question::Bmp(Ask::Collectors));
        if !poll.await.answers.iter().flat_map(|it| &it.1).any(speaks) {
            return;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Keeps one collector connected, until the sender of `stopped` is dropped.
async fn speak(api: Api, terms: Terms, mut stopped: watch::Receiver<()>) {
    let (address, (inlet, mut frames)) = (terms.collector.address, mpsc::channel(QUEUED_BATCHES));
    let state = Collector::new(address, &api.handle.name, CollectorState::Connecting);
    lock(&api.speaking).insert(address, (state, inlet));
    _ = tokio::time::timeout(HAND_OVER_TIME, await_last_speaker(&api, address)).await;
    let (mut backoff, mut egress) = (LEAST_BACKOFF, NodeId::of(&api.handle.name));
    loop {
        let (began, mut connection) = (
            Instant::now(),
            Connection::new(&api, terms.local, address, &mut frames, &mut egress),
        );
        let opened = tokio::select! {
            opened = connection.open() => opened,
            _ = stopped.changed() => return,
        };
        let was_open = opened.is_ok();
        let outcome = match opened {
            Ok(()) => stream(&api, &terms, &mut connection, &mut stopped).await,
            error => error,
        };
        connection.reset().await;
        let Err(error) = outcome.map_err(|it| it.to_string()) else {
            return;
        };
        api.note_of_collector(address, |it| {
            if was_open || it.last_error.as_ref() != Some(&error) {
                tracing::warn!(collector = %address, "BMP is down: {error}");
            }
            (it.state, it.last_error) = (CollectorState::Connecting, Some(error));
            (it.peers, it.routes, it.memory_bytes, it.lag_s) = (0, 0, 0, 0.0);
        });
        if began.elapsed() > 2 * MOST_BACKOFF {
            backoff = LEAST_BACKOFF;
        }
        tokio::select! {
            () = sleep(backoff) => backoff = MOST_BACKOFF.min(backoff * (1 + u32::from(was_open))),
            _ = stopped.changed() => return,
        }
    }
}

async fn stream(
    api: &Api,
    terms: &Terms,
    connection: &mut Connection<'_>,
    stopped: &mut watch::Receiver<()>,
) -> anyhow::Result<()> {
    let address = terms.collector.address;
    tracing::info!(collector = %address, "BMP is up");
    api.note_of_collector(address, |it| {
        (it.state, it.connections) = (CollectorState::Dumping, it.connections + 1);
    });
    let (outlet, mut output) = mpsc::channel(1);
    let mut follower = Follower::new(api, terms, outlet);
    tokio::select! {
        Err(error) = connection.carry(&mut output) => return Err(error),
        Err(error) = follower.run() => return Err(error),
        _ = stopped.changed() => {}
    }
    let closing = async { tokio::join!(follower.terminate(), connection.carry(&mut output)) };
    _ = tokio::time::timeout(CLOSING_TIME, closing).await;
    Ok(())
}

impl Api {
    fn note_of_collector(&self, address: SocketAddr, change: impl FnOnce(&mut Collector)) {
        if let Some((state, _)) = lock(&self.speaking).get_mut(&address) {
            change(state);
        }
    }
}
