//! `stratus doctor`.
//!
//! That a VIP can move is shown by moving it. A node announces a VIP that another holds, sees the
//! gateway send to it, and has the holder take the VIP back. No packet is lost meanwhile, because
//! any node hands on what reaches it, and that is proved first. Should the way back be interrupted,
//! the holder's next regular announcement does the same.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use cluster::{Map, NodeId};
use config::{Config, Mode};
use futures_util::future::join_all;
use node::observe::Stats;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use wire::Mac;

use crate::api::questions::{Question, encode};
use crate::api::{Api, Failure, Reply, name_of};
use crate::doctor::{Check, Claim, Exchange, Host, Outcome, Segment};

/// What `stratus doctor` has found.
#[derive(Serialize, Deserialize, schemars::JsonSchema)]
pub(crate) struct Diagnosis {
    pub(crate) checks: Vec<Check>,
}

pub(crate) async fn diagnose(State(api): State<Api>) -> Reply<Diagnosis> {
    let mut visit = Visit::new(&api).await?;
    visit.examine().await;
    visit.look_at_the_cluster().await?;
    Ok(Json(Diagnosis {
        checks: visit.checks,
    }))
}

/// A node's part in `stratus doctor`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Task {
    Examine,
    Exchange(Exchange),
    Claim(Claim),
}

/// It takes a socket and a thread of its own, and no worker's time.
pub(crate) async fn try_out(api: &Api, task: Task) -> Option<Bytes> {
    let map = api.view().await.ok()?.map;
    let (running, name) = (api.running(&map).ok()?, api.handle.name.clone());
    let (file, (reply, answer)) = (api.file.clone(), tokio::sync::oneshot::channel());
    tokio::task::spawn_blocking(move || {
        let (config, node) = (&running.config, running.config.node(&name)?);
        let macs = Vec::from_iter(map.nodes.values().map(|it| wire::Mac(it.mac)));
        // The addresses of a silent cluster are in use by another, which would lose its peers' packets.
        let speaks = map.cluster_mode.speaks();
        // The kernel takes its time to close a packet socket, and a VIP must not wait for that.
        let mut segment = Segment::open(&node.interface).ok();
        let found = match task {
            Task::Examine => encode(&Host::examine(config, &file, node, speaks.then_some(&macs))),
            Task::Exchange(exchange) => encode(&segment.as_mut()?.exchange(&exchange)),
            Task::Claim(_) if !speaks => return None,
            Task::Claim(claim) => encode(&segment.as_mut()?.claim(claim)?),
        };
        reply.send(found).ok()
    });
    answer.await.ok()
}

struct Visit<'a> {
    api: &'a Api,
    map: Arc<Map>,
    config: Arc<Config>,
    checks: Vec<Check>,
}

impl<'a> Visit<'a> {
    async fn new(api: &'a Api) -> Result<Visit<'a>, Failure> {
        let map = api.view().await?.map;
        let config = api.running(&map)?.config.clone();
        Ok(Visit {
            api,
            map,
            config,
            checks: Vec::new(),
        })
    }

    fn note(&mut self, node: NodeId, result: Outcome, text: String) {
        self.checks
            .push(Check::new(&name_of(&self.map, node), result, text));
    }

    async fn ask<T: DeserializeOwned>(&self, node: NodeId, task: Task) -> Option<T> {
        self.api.try_to_ask(node, Question::Try(task)).await
    }

    fn mac(&self, node: NodeId) -> Mac {
        (self.map.nodes.get(&node)).map_or(Mac::default(), |it| Mac(it.mac))
    }

    async fn examine(&mut self) {
        let nodes = &Vec::from_iter(self.map.in_service());
        let hosts = join_all(
            nodes
                .iter()
                .map(|&node| self.ask::<Host>(node, Task::Examine)),
        )
        .await;
        let is_link = self.config.steering.mode == Mode::Link && self.map.in_service().count() > 1;
        let faults = if is_link {
            self.hand_frames_on(nodes).await
        } else {
            BTreeMap::new()
        };
        for (&node, host) in nodes.iter().zip(hosts) {
            let Some(host) = host else {
                self.note(
                    node,
                    Outcome::Unproven,
                    "it did not answer; try again".to_owned(),
                );
                continue;
            };
            self.checks.extend(host.checks);
            match faults.get(&node).map(Vec::as_slice) {
                None => {}
                Some([]) => {
                    self.note(
                        node,
                        Outcome::Ok,
                        "it and the other nodes can hand peers' packets to each other".to_owned(),
                    );
                    for gateway in host.gateways {
                        self.move_vip(node, gateway).await;
                    }
                }
                Some(faults) => (faults.iter())
                    .for_each(|(result, text)| self.note(node, *result, text.clone())),
            }
        }
    }

    /// Has each node exchange frames with all others. Returns what each has found wrong.
    async fn hand_frames_on(&self, all: &[NodeId]) -> BTreeMap<NodeId, Vec<(Outcome, String)>> {
        let partners = |node: NodeId| Vec::from_iter(all.iter().copied().filter(|&it| it != node));
        let packets = Vec::from_iter(
            self.config
                .router
                .addresses
                .iter()
                .map(|&ours| (self.some_peer(ours), ours)),
        );
        let mark = rand::random();
        let exchange = |&node: &NodeId| {
            let others = partners(node).into_iter().map(|it| self.mac(it)).collect();
            self.ask::<Vec<Vec<bool>>>(
                node,
                Task::Exchange(Exchange {
                    mark,
                    others,
                    packets: packets.clone(),
                }),
            )
        };
        let answers = BTreeMap::from_iter(all.iter().zip(join_all(all.iter().map(exchange)).await));
        let mut faults = BTreeMap::from_iter(all.iter().map(|&node| (node, Vec::new())));
        for (&&to, answer) in &answers {
            for (at, from) in partners(to).into_iter().enumerate() {
                let way = format!(
                    "from {} to {}",
                    name_of(&self.map, from),
                    name_of(&self.map, to)
                );
                let arrived = answer.as_ref().filter(|_| answers[&from].is_some());
                let fault = match arrived.and_then(|it| it.get(at)?.split_last()) {
                    None => (
                        Outcome::Unproven,
                        format!("no frames could be tried {way}, as one did not answer; try again"),
                    ),
                    Some((_, packets)) if packets.contains(&false) => (
                        Outcome::Failed,
                        format!(
                            "a full-size packet with a peer's source address does not get {way}; check the MTU, and turn off IP source guard and port isolation"
                        ),
                    ),
                    Some((false, _)) => (
                        Outcome::Failed,
                        format!(
                            "frames of EtherType 0x88b5 do not get {way}; have the switch carry them"
                        ),
                    ),
                    Some((true, _)) => continue,
                };
                // The sender would lose packets as a VIP's holder.
                faults.entry(from).or_default().push(fault);
            }
        }
        faults
    }

    /// The address of a peer of the same IP version as `ours`, or else one for documentation.
    fn some_peer(&self, ours: IpAddr) -> IpAddr {
        let mut peers = self.config.peers().map(|(range, _)| range.addr());
        let found = peers.find(|it| it.is_ipv4() == ours.is_ipv4() && !it.is_unspecified());
        found.unwrap_or(if ours.is_ipv4() {
            [192, 0, 2, 1].into()
        } else {
            [0x2001, 0xdb8, 0, 0, 0, 0, 0, 1].into()
        })
    }

    /// Moves a VIP of the gateway's family to `node`, and back. If it is the node's own, that is
    /// to another node and back.
    async fn move_vip(&mut self, node: NodeId, gateway: (IpAddr, Mac)) {
        let is_alike = |vip: &IpAddr| vip.is_ipv4() == gateway.0.is_ipv4();
        // Beside ECMP next hops, the router does not use a service address as a VIP.
        let next_hops = &self.config.steering.vips;
        let is_used = |vip: &IpAddr| next_hops.contains(vip) || !next_hops.iter().any(is_alike);
        // The holder must be the present one, or the test would leave the VIP in the wrong place.
        let Ok(view) = self.api.view().await else {
            return;
        };
        if !view.map.cluster_mode.speaks() {
            let text = "no ingress address was moved to it, as this cluster does not speak";
            return self.note(node, Outcome::Unproven, text.to_owned());
        }
        let mut vips = self
            .config
            .vips()
            .into_iter()
            .zip(view.map.vips.iter().copied());
        let Some((vip, holder)) = vips.find(|(vip, _)| is_alike(vip) && is_used(vip)) else {
            return;
        };
        if node == holder {
            return self.note(node, Outcome::Ok, format!("it holds {vip}"));
        }
        let mark = rand::random();
        let claim = |one: NodeId, other: NodeId| {
            let (is_holder, partner) = (one == holder, self.mac(other));
            let claim = Claim {
                mark,
                is_holder,
                partner,
                vip,
                gateway,
            };
            self.ask::<bool>(one, Task::Claim(claim))
        };
        let (there, back) = tokio::join!(claim(node, holder), claim(holder, node));
        let (holder, router) = (name_of(&self.map, holder), gateway.0);
        let means = if vip.is_ipv4() {
            "gratuitous ARP"
        } else {
            "unsolicited neighbour advertisements"
        };
        let (result, text) = match there.zip(back) {
            Some((true, true)) => (
                Outcome::Ok,
                format!("{vip} has moved to it from {holder}, and back"),
            ),
            Some((false, true)) => (
                Outcome::Failed,
                format!(
                    "{vip} does not move to it, so every session would end with {holder}; let the switch pass {means}, and have {router} accept them"
                ),
            ),
            Some((true, false)) => (
                Outcome::Failed,
                format!(
                    "{vip} has moved to it, but not back to {holder}; let the switch pass {means} from every node"
                ),
            ),
            Some((false, false)) => (
                Outcome::Unproven,
                format!("whether {vip} can move is not known; let {router} answer pings from it"),
            ),
            None => (
                Outcome::Unproven,
                format!("whether {vip} can move is not known, as a node did not answer; try again"),
            ),
        };
        self.note(node, result, text);
    }

    /// Adds what the nodes know from their heartbeats and probes.
    async fn look_at_the_cluster(&mut self) -> Result<(), Failure> {
        let view = self.api.view().await?;
        let cluster = self.api.describe(&view)?;
        for it in &cluster.wrong_addresses {
            self.checks
                .push(Check::new(&it.node, Outcome::Failed, it.to_string()));
        }
        for node in &cluster.nodes {
            let fault = node
                .fault
                .clone()
                .map(|it| format!("the cluster finds a fault: {it}"));
            let is_out = view.map.tenure(NodeId::of(&node.name)).is_none();
            let fault =
                fault.or(is_out.then(|| "it is out of service, and was not examined".to_owned()));
            self.checks
                .extend(fault.map(|text| Check::new(&node.name, Outcome::Failed, text)));
        }
        let poll = self
            .api
            .ask_all::<(Stats, Vec<cluster::SlotId>)>(&view.map, Question::Stats)
            .await;
        for way in poll
            .answers
            .iter()
            .flat_map(|(_, (stats, _))| &stats.broken_data_paths)
        {
            let by = if way.through_router {
                "through the router"
            } else {
                "across the segment"
            };
            let text = format!(
                "full-size IPv{} probes from {} {by} are lost",
                way.ip_version, way.from
            );
            self.checks.push(Check::new(&way.to, Outcome::Failed, text));
        }
        let (result, text) = match cluster.failures_tolerated {
            0 => (
                Outcome::Unproven,
                "no node may fail now; that takes three nodes in service".to_owned(),
            ),
            count => (
                Outcome::Ok,
                format!("nodes that may fail at once, with no session lost: {count}"),
            ),
        };
        self.checks.push(Check::new("", result, text));
        Ok(())
    }
}
