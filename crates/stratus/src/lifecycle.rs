//! When a node counts as started, and when it may stop.
//!
//! Neither is this process's to decide. The cluster log says when it has joined and when the others
//! can do without it, and this module waits for that and tells systemd and the log why it waits.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use cluster::{Change, NodeId, Refusal, Status};
use futures_util::FutureExt;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{info, warn};

use crate::{handle::Handle, heap};

/// Time for a takeover, and for the NOTIFICATIONs to be committed and sent, before the standbys stop too.
pub(crate) const CEASE_TIME: Duration = Duration::from_secs(1);
/// By then a majority that is out of reach has taken over all that it can.
const TAKEN_OVER_AFTER: Duration = Duration::from_secs(3);
/// Each round of a stop waits a second for silent nodes.
const ORDER_REPEATED_WITHIN: Duration = Duration::from_secs(3);
/// A cluster of one serves nobody while it stops, so it waits only so long for slow peers to take their Cease.
const LONE_CEASE_TIME: Duration = Duration::from_secs(10);
/// Time for the last packets, and the last answers, to leave the process.
const LAST_WORDS: Duration = Duration::from_millis(100);
/// How often a node looks at what interrupted stages have lost.
const LOSS_POLL: Duration = Duration::from_millis(250);
/// How often it looks again at files from which it could not start.
const FILES_POLL: Duration = Duration::from_secs(10);

/// Tells systemd that the node is ready once it has joined and is a standby for its share of the sessions.
///
/// One that finds no cluster never is. It may be the first of a bad upgrade, which must go no further.
pub(crate) async fn report_readiness(handle: Handle) {
    let mut said = String::new();
    loop {
        sleep(crate::handle::STATUS_POLL).await;
        let reason = match handle.status().await {
            Ok(status) if status.ready => break,
            Ok(status) => match status.waiting.filter(|_| !status.hears_a_cluster) {
                Some(why) => format!("waiting for enough nodes: {} {why}", handle.name),
                None => "joining the cluster".to_owned(),
            },
            Err(_) => continue,
        };
        if said != reason {
            tell_systemd(&format!("STATUS={reason}"));
            said = reason;
        }
    }
    info!(
        "ready: this node has joined the cluster, and is a standby for its share of the sessions"
    );
    tell_systemd("STATUS=joined the cluster");
    tell_systemd("READY=1");
}

/// The signals that ask a node to stop. They must be caught before it can join a cluster.
pub(crate) struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub(crate) async fn catch() -> std::io::Result<Signals> {
        Ok(Signals {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    pub(crate) async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }

    /// A new process knows nothing of the signals that this one has caught. So from now on they end
    /// it, and one that has come already is heeded.
    async fn restart_unless_caught(&mut self) -> End {
        crate::sys::exit_on_stop_signals();
        match timeout(crate::handle::STATUS_POLL, self.next()).await {
            Ok(()) => End::Exit,
            Err(_) => End::Restart,
        }
    }
}

/// What the process is to do in the end.
pub(crate) enum End {
    Exit,
    Restart,
}

/// Returns when the process should end.
///
/// Tools repeat SIGTERM when they lose limit, so a second one changes nothing. A second SIGINT
/// comes from somebody at a keyboard, and stops the node at once.
pub(crate) async fn run_until_stopped(
    handle: &Handle,
    mut signals: Signals,
    check_files: impl Fn() -> anyhow::Result<()>,
) -> End {
    let signalled = async {
        tokio::select! {
            biased;
            () = signals.next() => {}
            () = hand_over_for_lost_memory(handle, check_files) => {
                return signals.restart_unless_caught().await;
            }
        }
        info!("asked to stop, which this node does as soon as the others can do without it");
        tell_systemd("STOPPING=1");
        tokio::select! {
            () = leave(handle) => {}
            _ = signals.interrupt.recv() => {
                warn!("interrupted, so stopping at once");
                return End::Exit;
            }
        }
        outlive_commands(handle).await;
        End::Exit
    };
    tokio::select! {
        end = signalled => end,
        () = handle.stop.notified() => {
            stop_as_ordered(handle).await;
            End::Exit
        }
    }
}

pub(crate) async fn stop_as_ordered(handle: &Handle) {
    warn!("an operator is stopping the whole cluster");
    tell_systemd("STOPPING=1");
    end_or_reset_sessions(handle, false).await;
    outlive_commands(handle).await;
}

/// Only the answer to `cluster stop` names the nodes that are left, whatever else has stopped this one.
async fn outlive_commands(handle: &Handle) {
    if handle.stopping.try_write().is_err() {
        drop(handle.stopping.write().await);
        sleep(LAST_WORDS).await;
    }
}

/// Returns when the node needs the memory that interrupted stages have lost, and the others have all
/// its work. Nobody has asked for that, so unlike [`leave`] it never gives up a session,
/// and does not begin while a new process would refuse the node's files.
async fn hand_over_for_lost_memory(handle: &Handle, check_files: impl Fn() -> anyhow::Result<()>) {
    while !needs_restart(handle).await {
        sleep(LOSS_POLL).await;
    }
    warn!(
        "contained bugs have lost {} MiB, so this node restarts as soon as the others can do without it",
        guard::watchdog::lost_bytes() >> 20
    );
    let me = NodeId::of(&handle.name);
    loop {
        sleep(crate::handle::STATUS_POLL).await;
        let status = handle.status().await.ok();
        let Some(status) = status.filter(|it| it.settings.nodes.len() > 1) else {
            continue;
        };
        if status.drained && stays_drained(handle).await {
            return;
        }
        let redundancy = &status.redundancy;
        let is_spare = status.has_majority && !redundancy.needed.contains_key(&me);
        if is_spare && !redundancy.leaving.contains(&me) {
            match check_files() {
                Ok(()) => ask_to_leave(handle.clone()).await,
                Err(error) => {
                    warn!("not restarting, as this node might not start again: {error:#}");
                    sleep(FILES_POLL).await;
                }
            }
        }
    }
}

async fn needs_restart(handle: &Handle) -> bool {
    let (budget_bytes, lost_bytes) = (heap::budget_bytes(), guard::watchdog::lost_bytes());
    // The workers are not asked unless the answer matters.
    node::needs_restart(budget_bytes, budget_bytes / 2, lost_bytes)
        && handle.stats().await.is_ok_and(|(stats, _)| {
            let routes_bytes = stats.memory.routes_bytes() as usize;
            node::needs_restart(budget_bytes, routes_bytes, lost_bytes)
        })
}

/// Replaces the process with a new one, which needs no supervisor. Returns only if that fails.
pub(crate) fn restart() -> anyhow::Error {
    info!("drained, and starting again");
    crate::logs::flush();
    let mut arguments = std::env::args_os();
    let (name, arguments) = (
        arguments.next().unwrap_or_default(),
        Vec::from_iter(arguments),
    );
    let exec = |program: &Path| Command::new(program).arg0(&name).args(&arguments).exec();
    // The link gives the process another name, but still leads to a program that an upgrade has replaced.
    _ = std::env::current_exe().map(|program| exec(&program));
    anyhow::Error::new(exec(Path::new("/proc/self/exe"))).context("cannot start again")
}

/// Serves on, for however long it takes, until leaving costs no session.
pub(crate) async fn leave(handle: &Handle) {
    let me = NodeId::of(&handle.name);
    let ask = || tokio::spawn(ask_to_leave(handle.clone()));
    let (mut asking, mut said) = (ask(), String::new());
    let (asked, mut last_served, mut last_spoke) = (Instant::now(), Instant::now(), None);
    loop {
        sleep(crate::handle::STATUS_POLL).await;
        let Ok(status) = handle.status().await else {
            continue;
        };
        if status
            .map
            .as_ref()
            .is_some_and(|it| it.cluster_mode.speaks())
        {
            last_spoke = Some(Instant::now());
        }
        if (status.map.as_ref()).is_some_and(|it| is_of_no_use(it, asked, last_spoke)) {
            return info!("stopping at once, as this cluster is silent");
        }
        if status.settings.nodes.len() == 1 {
            warn!("this node is the whole cluster, so its sessions end");
            return stop_alone(handle).await;
        }
        if status.drained && stays_drained(handle).await {
            return info!("drained");
        }
        let is_led = status.has_majority || status.is_electing;
        let anybody_serves = status
            .map
            .iter()
            .any(|map| map.in_service().next().is_some());
        // Even with no session, a slow election must not cost the others this node's vote.
        let limit = status.longest_hold_time.max(cluster::GIVE_UP_AFTER);
        let reason = if is_led && anybody_serves {
            last_served = Instant::now();
            let needed = status.redundancy.needed.get(&me);
            let usual = "its work is moving to other nodes, and the peers must be heard without it";
            needed.map_or(usual, String::as_str)
        } else if last_served.elapsed().max(status.leaderless_for) < limit {
            "no majority serves the sessions, but they go on if one returns within their hold time"
        } else {
            return warn!(
                "stopping: the sessions have not been served for longer than any hold time"
            );
        };
        if said != reason {
            said = reason.to_owned();
            info!("not stopping yet: {reason}");
            tell_systemd(&format!(
                "STATUS=not stopping yet: {reason}. `stratus cluster stop --force` stops all nodes"
            ));
        }
        // A request that has failed is made again.
        if asking.is_finished() && !status.redundancy.leaving.contains(&me) {
            asking = ask();
        }
    }
}

/// The cluster that has been given the sessions may still have to ask whether that is so.
fn is_of_no_use(map: &cluster::Map, asked: Instant, last_spoke: Option<Instant>) -> bool {
    match map.cluster_mode {
        cluster::ClusterMode::Shadow => true,
        cluster::ClusterMode::Released(_) => {
            let released = last_spoke.or(map.has_sessions().then_some(asked));
            released.is_none_or(|it| it.elapsed() >= crate::upgrade::FORGET_AFTER)
        }
        _ => false,
    }
}

pub(crate) async fn stop_alone(handle: &Handle) {
    let deadline = Instant::now() + LONE_CEASE_TIME;
    end_sessions(handle).await;
    while Instant::now() < deadline && awaits_resets(handle).await {
        sleep(crate::handle::STATUS_POLL).await;
    }
    reset_the_rest(handle, false).await;
}

async fn ask_to_leave(handle: Handle) {
    if let Ok(Err(Refusal::Unsafe(reason))) = handle.submit(Change::Leave).await {
        info!("not draining yet: {reason}");
        sleep(cluster::RETRY_AFTER).await;
    }
}

/// Waits until the fabric sends this node nothing more, and says whether it may still go.
async fn stays_drained(handle: &Handle) -> bool {
    let drawing = handle.on_worker(handle.threads.of_steering(), |worker, now| {
        worker.draws_packets_until(now)
    });
    if let Ok(Some(until)) = drawing.await {
        sleep_until(until.into()).await;
    }
    handle.status().await.is_ok_and(|status| status.drained)
}

/// Tells this node's peers that the router is going, so that they need not wait for their hold timers.
async fn end_sessions(handle: &Handle) {
    let named = handle.peers().await.map(|(peers, _)| peers);
    let connected = named.iter().flatten().filter(|it| it.session.is_some());
    let peers: Vec<_> = connected.map(|peer| peer.address).collect();
    if !peers.is_empty() {
        warn!(?peers, "about to end these sessions");
    }
    // The sessions of a node that has just died may yet come here.
    let deadline = Instant::now() + CEASE_TIME;
    while Instant::now() < deadline {
        let ended = handle.on_workers(|worker, _| worker.shut_down("the router is stopping"));
        _ = ended.await;
        sleep(crate::handle::STATUS_POLL).await;
    }
}

/// Whether some peer has yet to take its Cease.
pub(crate) async fn awaits_resets(handle: &Handle) -> bool {
    let open = handle.on_workers(|worker, _| worker.awaits_resets());
    open.await.is_ok_and(|it| it.contains(&true))
}

/// Ends the sessions of this node's present generation. Returns whether any had to go without a Cease.
///
/// An order can come late, as to a node that was paused. A cluster that has been formed since then was not meant.
pub(crate) async fn end_or_reset_sessions(handle: &Handle, runs_command: bool) -> bool {
    let generation = async || loop {
        if let Ok(status) = handle.status().await {
            break status.map.map(|it| it.generation);
        }
        sleep(crate::handle::STATUS_POLL).await;
    };
    let has_moved_on = async {
        let meant = generation().await;
        while generation().await == meant {
            sleep(crate::handle::STATUS_POLL).await;
        }
    };
    tokio::select! {
        biased;
        () = has_moved_on => false,
        any = cease_or_reset(handle, runs_command) => any,
    }
}

/// A Cease must commit, which it cannot without a majority, and the peer must read. Returns whether any connection was left.
async fn cease_or_reset(handle: &Handle, runs_command: bool) -> bool {
    // A leader that is cut off may take longer to notice. An entry that commits is proof, and this one changes nothing.
    let entry = handle.submit(Change::Quarantine(Default::default()));
    let (entry, ()) = tokio::join!(timeout(CEASE_TIME, entry), end_sessions(handle));
    let status = handle.status().await;
    // A majority that lasted until the Ceases had had their time is stopping too.
    let has_lasted = |it: &Status| it.leaderless_for <= CEASE_TIME / 2;
    let is_apart = !(matches!(entry, Ok(Ok(Ok(())))) && status.as_ref().is_ok_and(has_lasted));
    let mut has_waited = false;
    if is_apart
        && awaits_resets(handle).await
        && let Some(time) = status
            .ok()
            .as_ref()
            .and_then(time_until_resets_are_harmless)
    {
        warn!(
            "waiting {time:.0?}, so as to reset no session that a majority out of reach still serves"
        );
        sleep(time).await;
        has_waited = true;
    }
    if !runs_command && others_go_on(handle).await {
        warn!("the order to stop has not reached the majority, so its sessions are left alone");
        return false;
    }
    if has_waited && has_majority(handle).await {
        end_sessions(handle).await;
    }
    reset_the_rest(handle, is_apart).await
}

async fn reset_the_rest(handle: &Handle, is_apart: bool) -> bool {
    let reset = handle.on_workers(move |worker, now| worker.reset_all(is_apart, now));
    let any = reset.await.is_ok_and(|it| it.contains(&true));
    if any {
        warn!("some peers could be sent no Cease, so their connections are reset");
        sleep(LAST_WORDS).await;
    }
    any
}

async fn has_majority(handle: &Handle) -> bool {
    handle.status().await.is_ok_and(|it| it.has_majority)
}

/// The command repeats its order to a node that has yet to reset. If that has ended, nothing will stop the others.
async fn others_go_on(handle: &Handle) -> bool {
    _ = handle.stop.notified().now_or_never();
    awaits_resets(handle).await
        && has_majority(handle).await
        && (timeout(ORDER_REPEATED_WITHIN, handle.stop.notified()).await).is_err()
        && has_majority(handle).await
}

/// The other nodes may be alive, and have heard no order. A RST counts only at the peer's exact position,
/// so once they have sent each peer a KEEPALIVE, ours hit only connections that nobody serves.
fn time_until_resets_are_harmless(status: &Status) -> Option<Duration> {
    let time = TAKEN_OVER_AFTER + node::time_between_keepalives(status.longest_hold_time);
    time.checked_sub(status.leaderless_for)
}

/// Does nothing unless systemd started the process. See sd_notify(3).
fn tell_systemd(state: &str) {
    let Ok(name) = std::env::var("NOTIFY_SOCKET") else {
        return;
    };
    let address = match name.strip_prefix('@') {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(name),
    };
    let send = |address| UnixDatagram::unbound()?.send_to_addr(state.as_bytes(), &address);
    if let Err(error) = address.and_then(send) {
        warn!(%error, "cannot tell systemd how this node is doing");
    }
}
