//! Changing which cluster speaks, and finishing what a command that has died has begun.

use std::{cell::Cell, net::SocketAddr, rc::Rc, time::Duration};

use cluster::{Change, ClusterMode, ClusterModeStep, Map, NodeId};
use futures_util::{StreamExt, stream::FuturesUnordered};
use handover::{Reply, Result, Status, Step, failed, refused, request::Question, step::Kind};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::{Audit, LONGEST_WAIT, Service, audit::TAKEOVER};
use crate::{
    handle::Handle,
    links::Tls,
    upgrade::{
        FORGET_AFTER,
        channel::{Client, addresses_of},
    },
};

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// A command asks every node in service in each round, and waits for no answer for more than a third of this.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);

pub(super) async fn submit(handle: &Handle, change: Change) -> Result<()> {
    handle
        .submit(change)
        .await
        .map_err(failed)?
        .map_err(|refusal| match refusal {
            cluster::Refusal::DrainNotSaved => {
                failed("a majority of the nodes cannot save; look for full disks")
            }
            other => failed(other),
        })
}

/// All of the status that a caller is told who is no member.
fn cluster_mode_of(map: &Map) -> Status {
    let (cluster_mode, round) = match map.cluster_mode {
        ClusterMode::Speaking => (handover::Duty::Speaking, 0),
        ClusterMode::Offered(_, round) => (handover::Duty::Offered, round),
        ClusterMode::Paused { round, .. } => (handover::Duty::Paused, round),
        ClusterMode::Released(_) => (handover::Duty::Released, 0),
        ClusterMode::Shadow => (handover::Duty::Shadow, 0),
        ClusterMode::Following(..) => (handover::Duty::Following, 0),
    };
    Status {
        duty: cluster_mode.into(),
        attempt: map.cluster_mode.attempt(),
        round,
        ..Status::default()
    }
}

impl Service {
    pub(super) async fn duty(&self) -> Result<Reply> {
        Ok(Reply {
            status: Some(cluster_mode_of(&self.proved().await?.1)),
            ..Reply::default()
        })
    }

    pub(super) async fn status(&self) -> Result<Reply> {
        let ((status, map), (_, config)) = (self.proved().await?, self.view().await?);
        // Every release reads these as IP addresses. A node that was never seen cannot be asked anyway.
        let (mut located, mut unseen) = (Vec::new(), Vec::new());
        for node in &config.nodes {
            match self.handle.locate(node) {
                Some(address) => located.push((node, address)),
                None => unseen.push(&node.name),
            }
        }
        if let Some(name) = unseen
            .iter()
            .find(|it| map.tenure(NodeId::of(it)).is_some())
        {
            return Err(failed(format!(
                "{} has no link to {name} yet",
                self.handle.name
            )));
        }
        let node = |(it, address): (&config::Node, std::net::SocketAddr)| handover::Node {
            name: it.name.clone(),
            address: address.to_string(),
            second_address: it.second_address.map(|it| it.to_string()),
            is_in_service: map.tenure(NodeId::of(&it.name)).is_some(),
            mac: (map.nodes.get(&NodeId::of(&it.name)))
                .map_or(Vec::new(), |it| it.mac.to_vec())
                .into(),
        };
        let facts = (self.handle).on_worker(self.handle.threads.of_deciding(), |it, _| {
            it.wanted_roas_and_costs()
        });
        let facts = facts.await.map_err(failed)?;
        let [held_facts, lacked_facts] = [true, false].map(|is_held| {
            Vec::from_iter(
                facts
                    .iter()
                    .filter(|it| it.1 == is_held)
                    .map(|it| it.0.to_owned()),
            )
        });
        let status = Status {
            lacks_facts: !lacked_facts.is_empty(),
            held_facts,
            lacked_facts,
            requires: Vec::new(),
            cluster: status.cluster.to_string(),
            release: crate::VERSION.to_owned(),
            protocol: crate::links::PROTOCOL_VERSION,
            nodes: located.into_iter().map(node).collect(),
            configuration_version: map.settings_version,
            obstacles: obstacles(&status, &map, &config),
            is_routed: config.steering.mode == config::Mode::Routed,
            last_offer: map.last_offer,
            bfd_key: map.bfd_key,
            ..cluster_mode_of(&map)
        };
        Ok(Reply {
            status: Some(status),
            ..Reply::default()
        })
    }

    pub(super) async fn step(&self, it: Step) -> Result<Reply> {
        let step = match it.kind() {
            Kind::Offer => ClusterModeStep::Offer(it.last_offer),
            Kind::Pause => ClusterModeStep::Pause {
                round: it.round,
                longest_ms: it.longest_pause_ms,
                settings_version: it.configuration_version,
            },
            Kind::Resume => ClusterModeStep::Resume(it.round),
            Kind::Release => ClusterModeStep::Release(it.round),
            Kind::Confirm => ClusterModeStep::Confirm,
            Kind::Withdraw => ClusterModeStep::Withdraw,
            Kind::Follow => {
                self.follow(it.source.unwrap_or_default(), it.last_attempt)
                    .await?
            }
            Kind::Activate => ClusterModeStep::Activate,
            Kind::Abandon => ClusterModeStep::Abandon,
            Kind::Force => self.force().await?,
            Kind::Unknown => return Err(refused("this release does not know the step")),
        };
        submit(&self.handle, Change::ClusterMode(self.attempt, step)).await?;
        Ok(Reply::default())
    }

    async fn force(&self) -> Result<ClusterModeStep> {
        let find = crate::first_start::served_address(&self.view().await?.1, &self.interface);
        match crate::runtime::aside(find).await.flatten() {
            None => Ok(ClusterModeStep::Force),
            Some(address) => Err(refused(format!(
                "another cluster serves {address}, and this one would end its sessions; stop that \
                 cluster first, or take its sessions over with `stratus upgrade run`"
            ))),
        }
    }

    async fn follow(&self, source: Status, last: u64) -> Result<ClusterModeStep> {
        handover::require(&source.requires)?;
        let nodes = addresses_of(&source.nodes)?;
        let unreachable = |why| {
            failed(format!(
                "it could not ask the old cluster how a pause has ended: {why}"
            ))
        };
        Client::any_of(&self.tls, &nodes)
            .await
            .map_err(unreachable)?;
        let (bfd_key, settings_version) = (source.bfd_key, source.configuration_version);
        Ok(ClusterModeStep::Follow {
            last,
            nodes,
            bfd_key,
            settings_version,
        })
    }
}

fn obstacles(status: &cluster::Status, map: &Map, config: &config::Config) -> Vec<String> {
    let all = [
        (
            !map.cluster_mode.speaks() && !status.settled,
            "it is not settled",
        ),
        (
            config.text() != map.settings.text,
            "it is taking up a configuration",
        ),
        (
            map.cluster_mode.speaks()
                && map.restart.is_running()
                && config.restart.deferral_time > 0,
            "it still waits for its peers' tables after a restart",
        ),
    ];
    Vec::from_iter(all.into_iter().filter(|it| it.0).map(|it| it.1.to_owned()))
}

/// Every node does this, and the first to be heard counts.
pub(crate) async fn watch(handle: Handle, tls: Rc<Tls>, asked_at: Rc<Cell<Instant>>, audit: Audit) {
    let (mut known, mut since, mut source) = (ClusterMode::Speaking, Instant::now(), None);
    loop {
        sleep(WATCH_INTERVAL).await;
        let Ok(cluster::Status {
            map: Some(map),
            ready,
            ..
        }) = handle.status().await
        else {
            continue;
        };
        if !ready {
            asked_at.set(Instant::now());
        }
        if map.cluster_mode != known {
            log_change(&known, &map.cluster_mode);
            (known, since, source) = (map.cluster_mode.clone(), Instant::now(), None);
        }

        let step = match &known {
            &ClusterMode::Paused {
                round, longest_ms, ..
            } if since.elapsed().as_millis() >= longest_ms.into() => {
                warn!("the pause for an upgrade has taken too long, so this cluster goes on");
                ClusterModeStep::Resume(round)
            }
            ClusterMode::Offered(..) if since.max(asked_at.get()).elapsed() >= ABANDONED_AFTER => {
                warn!("`stratus upgrade` has fallen silent, so its copy of the routes ends");
                asked_at.set(Instant::now());
                ClusterModeStep::Withdraw
            }
            ClusterMode::Released(_) if since.elapsed() >= FORGET_AFTER && map.has_sessions() => {
                ClusterModeStep::Forget
            }
            ClusterMode::Following(attempt, nodes) => {
                let answer = tokio::select! {
                    it = ask_old_cluster(&tls, nodes, &mut source, *attempt) => it,
                    () = await_change(&handle, &known) => continue,
                };
                match answer {
                    true => ClusterModeStep::Activate,
                    false => continue,
                }
            }
            _ => continue,
        };
        let takes_over = step == ClusterModeStep::Activate;
        let result = submit(&handle, Change::ClusterMode(known.attempt(), step)).await;
        if takes_over && result.is_ok() {
            audit(["the cluster", TAKEOVER, "done"]);
        }
    }
}

async fn await_change(handle: &Handle, known: &ClusterMode) {
    let is_same = |it: cluster::Status| it.map.is_some_and(|map| map.cluster_mode == *known);
    while handle.status().await.is_ok_and(is_same) {
        sleep(WATCH_INTERVAL).await;
    }
}

/// Whether it has released its sessions, once any of its nodes says. The `source`, which answered last,
/// is asked first. Peers may be waiting, so no node's silence keeps the others from being asked.
async fn ask_old_cluster(
    tls: &Tls,
    nodes: &[(String, SocketAddr)],
    source: &mut Option<Client>,
    attempt: u64,
) -> bool {
    let ask = async |mut client: Client| {
        let answer = has_released(&mut client, attempt).await.ok()?;
        Some((client, answer))
    };
    let keep_asking = async |node| loop {
        sleep(WATCH_INTERVAL).await;
        if let Ok(client) = Client::connect(tls, node).await
            && let Some(answer) = ask(client).await
        {
            break answer;
        }
    };
    let mut others = FuturesUnordered::from_iter(nodes.iter().map(keep_asking));
    let (client, answer) = tokio::select! {
        Some(it) = async { ask(source.take()?).await } => it,
        Some(it) = others.next() => it,
        else => return false,
    };
    *source = Some(client);
    answer
}

async fn has_released(client: &mut Client, attempt: u64) -> Result<bool> {
    let reply = client
        .ask(
            0,
            Question::Status(handover::Empty {}),
            cluster::RETRY_AFTER,
        )
        .await?;
    let is_released = |it: Status| it.duty() == handover::Duty::Released && it.attempt == attempt;
    if !reply.status.is_some_and(is_released) {
        return Ok(false);
    }
    let confirm = Step {
        kind: Kind::Confirm.into(),
        ..Step::default()
    };
    client
        .ask(attempt, Question::Step(confirm), LONGEST_WAIT)
        .await
        .map(|_| true)
}

fn log_change(old: &ClusterMode, new: &ClusterMode) {
    match (old.speaks(), new) {
        (_, ClusterMode::Released(_)) => {
            warn!("this cluster has handed its sessions over, and is silent")
        }
        (_, ClusterMode::Shadow) => {
            info!("this cluster is a shadow, and is silent until `stratus upgrade run`")
        }
        (_, ClusterMode::Following(..)) => {
            info!("this cluster copies another's routes, and is silent")
        }
        (false, _) => warn!("this cluster now speaks for the router"),
        (true, ClusterMode::Offered(_, 0)) => info!("another cluster copies this one's routes"),
        (true, ClusterMode::Offered(..)) => info!("a pause for an upgrade was called off"),
        (true, ClusterMode::Speaking | ClusterMode::Paused { .. }) => {}
    }
}
