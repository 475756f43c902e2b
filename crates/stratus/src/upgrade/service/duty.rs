//! Changing which cluster speaks, and finishing what a command that has died has begun.

use std::{cell::Cell, net::SocketAddr, rc::Rc, time::Duration};

use cluster::{Change, Duty, DutyStep, Map, NodeId};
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
fn duty_of(map: &Map) -> Status {
    let (duty, round) = match map.duty {
        Duty::Speaking => (handover::Duty::Speaking, 0),
        Duty::Offered(_, round) => (handover::Duty::Offered, round),
        Duty::Paused { round, .. } => (handover::Duty::Paused, round),
        Duty::Released(_) => (handover::Duty::Released, 0),
        Duty::Shadow => (handover::Duty::Shadow, 0),
        Duty::Following(..) => (handover::Duty::Following, 0),
    };
    Status {
        duty: duty.into(),
        attempt: map.duty.attempt(),
        round,
        ..Status::default()
    }
}

impl Service {
    pub(super) async fn duty(&self) -> Result<Reply> {
        Ok(Reply {
            status: Some(duty_of(&self.proved().await?.1)),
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
        let facts =
            (self.handle).on_worker(self.handle.threads.of_deciding(), |it, _| it.wanted_facts());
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
            ..duty_of(&map)
        };
        Ok(Reply {
            status: Some(status),
            ..Reply::default()
        })
    }

    pub(super) async fn step(&self, it: Step) -> Result<Reply> {
        let step = match it.kind() {
            Kind::Offer => DutyStep::Offer(it.last_offer),
            Kind::Pause => DutyStep::Pause {
                round: it.round,
                longest_ms: it.longest_pause_ms,
                settings_version: it.configuration_version,
            },
            Kind::Resume => DutyStep::Resume(it.round),
            Kind::Release => DutyStep::Release(it.round),
            Kind::Confirm => DutyStep::Confirm,
            Kind::Withdraw => DutyStep::Withdraw,
            Kind::Follow => {
                self.follow(it.source.unwrap_or_default(), it.last_attempt)
                    .await?
            }
            Kind::Activate => DutyStep::Activate,
            Kind::Abandon => DutyStep::Abandon,
            Kind::Force => self.force().await?,
            Kind::Unknown => return Err(refused("this release does not know the step")),
        };
        submit(&self.handle, Change::Duty(self.attempt, step)).await?;
        Ok(Reply::default())
    }

    async fn force(&self) -> Result<DutyStep> {
        let find = crate::first_start::served_address(&self.view().await?.1, &self.interface);
        match crate::runtime::aside(find).await.flatten() {
            None => Ok(DutyStep::Force),
            Some(address) => Err(refused(format!(
                "another cluster serves {address}, and this one would end its sessions; stop that \
                 cluster first, or take its sessions over with `stratus upgrade run`"
            ))),
        }
    }

    async fn follow(&self, source: Status, last: u64) -> Result<DutyStep> {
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
        Ok(DutyStep::Follow {
            last,
            nodes,
            bfd_key,
            settings_version,
        })
    }
}

fn obstacles(status: &cluster::Status, map: &Map, config: &config::Config) -> Vec<String> {
    let all = [
        (!map.duty.speaks() && !status.settled, "it is not settled"),
        (
            config.text() != map.settings.text,
            "it is taking up a configuration",
        ),
        (
            map.duty.speaks() && map.restart.is_running() && config.restart.deferral_time > 0,
            "it still waits for its peers' tables after a restart",
        ),
    ];
    Vec::from_iter(all.into_iter().filter(|it| it.0).map(|it| it.1.to_owned()))
}

/// Every node does this, and the first to be heard counts.
pub(crate) async fn watch(handle: Handle, tls: Rc<Tls>, asked_at: Rc<Cell<Instant>>, audit: Audit) {
    let (mut known, mut since, mut source) = (Duty::Speaking, Instant::now(), None);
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
        if map.duty != known {
            log_change(&known, &map.duty);
            (known, since, source) = (map.duty.clone(), Instant::now(), None);
        }

        let step = match &known {
            &Duty::Paused {
                round, longest_ms, ..
            } if since.elapsed().as_millis() >= longest_ms.into() => {
                warn!("the pause for an upgrade has taken too long, so this cluster goes on");
                DutyStep::Resume(round)
            }
            Duty::Offered(..) if since.max(asked_at.get()).elapsed() >= ABANDONED_AFTER => {
                warn!("`stratus upgrade` has fallen silent, so its copy of the routes ends");
                asked_at.set(Instant::now());
                DutyStep::Withdraw
            }
            Duty::Released(_) if since.elapsed() >= FORGET_AFTER && map.has_sessions() => {
                DutyStep::Forget
            }
            Duty::Following(attempt, nodes) => {
                let answer = tokio::select! {
                    it = ask_old_cluster(&tls, nodes, &mut source, *attempt) => it,
                    () = await_change(&handle, &known) => continue,
                };
                match answer {
                    true => DutyStep::Activate,
                    false => continue,
                }
            }
            _ => continue,
        };
        let takes_over = step == DutyStep::Activate;
        let result = submit(&handle, Change::Duty(known.attempt(), step)).await;
        if takes_over && result.is_ok() {
            audit(["the cluster", TAKEOVER, "done"]);
        }
    }
}

async fn await_change(handle: &Handle, known: &Duty) {
    let is_same = |it: cluster::Status| it.map.is_some_and(|map| map.duty == *known);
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

fn log_change(old: &Duty, new: &Duty) {
    match (old.speaks(), new) {
        (_, Duty::Released(_)) => warn!("this cluster has handed its sessions over, and is silent"),
        (_, Duty::Shadow) => {
            info!("this cluster is a shadow, and is silent until `stratus upgrade run`")
        }
        (_, Duty::Following(..)) => info!("this cluster copies another's routes, and is silent"),
        (false, _) => warn!("this cluster now speaks for the router"),
        (true, Duty::Offered(_, 0)) => info!("another cluster copies this one's routes"),
        (true, Duty::Offered(..)) => info!("a pause for an upgrade was called off"),
        (true, Duty::Speaking | Duty::Paused { .. }) => {}
    }
}
