//! The nodes as an operator sees them: their health, their share of the work, and how far a drain has come.

use cluster::{Map, NodeId, NodeState, Redundancy, Role, Status};
use node::observe::Stats;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::addresses::WrongAddress;

const UP: &str = "up";
/// The saved state of such a node is no backup.
const UNSAVED: &str = "unsaved";
const CANNOT_SAVE: &str = "it has not saved the configuration, as its disk is full, faulty or slow";

/// Who is in service, and who holds what.
#[allow(missing_docs)]
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Cluster {
    /// What every node's file has as `cluster.id`.
    #[serde(default)]
    pub id: String,
    pub leader: Option<String>,
    /// No move or copy is pending. That is also so when a node is missing, and there is no more to do.
    pub settled: bool,
    /// "speaking", or in an upgrade "offered" or "paused". A silent one is "shadow", "following" or "released".
    #[serde(default)]
    #[serde(rename = "duty")]
    pub cluster_mode: String,
    /// A configured node is out of service or has a wrong address, or some sessions lack a standby.
    pub degraded: bool,
    /// How many more nodes, whichever they are, may fail at once with no session lost.
    pub failures_tolerated: usize,
    /// What is not known about the paths to the peers. Meanwhile no node may go unforced.
    #[serde(default)]
    pub doubts: Vec<String>,
    pub config_version: u64,
    /// Added nodes that run, but count towards no majority yet, and so take no work.
    #[serde(default)]
    pub non_voters: Vec<String>,
    /// Drained nodes that are "up" for now, as no other reaches the peers as well.
    #[serde(default)]
    pub last_resorts: Vec<String>,
    /// While there are any, a node that restarts may not rejoin, so no failure counts as tolerated.
    #[serde(default)]
    pub wrong_addresses: Vec<WrongAddress>,
    pub nodes: Vec<Node>,
}

/// One node's share of the work.
#[allow(missing_docs)]
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Node {
    pub name: String,
    /// "up", "down", "joining", "draining" or "drained", or "unsaved" if it is up but cannot save.
    pub state: String,
    /// Why it is down, or why it is up but has lost its ingress addresses or its sessions.
    pub fault: Option<String>,
    /// In place of `fault`: what speaks against it, and why that proves nothing.
    pub suspicion: Option<String>,
    /// What the cluster has done about either.
    pub remedy: Option<String>,
    /// Its link to the node that answers, unless it is that node or is not heard.
    pub link: Option<Link>,
    /// It has been told to stop, and does so as soon as the others can do without it.
    pub leaving: bool,
    /// Why they cannot, if that is so.
    pub needed: Option<String>,
    pub zone: Option<String>,
    /// The groups of peers whose sessions it owns.
    pub slots: usize,
    /// Those for which it is a standby, ready to take them over (NSR). A node that is down may be one
    /// still, if it has one of the last copies.
    pub standby_slots: usize,
    /// The groups of prefixes for which it runs the decision process.
    pub shards: usize,
    /// The VIPs or ECMP next hops for which it answers ARP and neighbour discovery.
    #[serde(rename = "doors")]
    pub vips: usize,
    /// Only in a summary, and only if the node answered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stats: Option<Stats>,
}

impl Node {
    /// Whether it is in service, and not being drained.
    pub fn takes_work(&self) -> bool {
        [UP, UNSAVED].contains(&&*self.state)
    }

    /// Whether it would be up, if it could save.
    pub fn is_unsaved(&self) -> bool {
        self.state == UNSAVED
    }

    fn note_faulty_disk(&mut self) {
        self.fault.get_or_insert(CANNOT_SAVE.into());
        if self.takes_work() {
            self.state = UNSAVED.into();
        }
    }

    /// For one that is drained or down. One that is down may only be cut off, and come back.
    pub fn why_not_to_stop(&self) -> Option<String> {
        let (name, reason) = (&self.name, self.needed.as_ref()?);
        Some(format!(
            "{name} takes no more work until `stratus node undrain {name}`, but must not be stopped: {reason}"
        ))
    }
}

/// What the heartbeats from another node show of the link.
#[allow(missing_docs)]
#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
pub struct Link {
    /// Of the last 128. Several in a row count as one.
    pub loss_percent: f64,
    /// The shortest of the last second or two.
    pub round_trip_ms: f64,
}

/// `failures_tolerated`, in words.
pub fn tolerance(failures: usize) -> String {
    match failures {
        0 => "can take no more failures".to_owned(),
        1 => "can take 1 more failure".to_owned(),
        _ => format!("can take {failures} more failures at once"),
    }
}

/// A node that the map does not know is named by its id.
pub fn name_of(map: &Map, node: NodeId) -> String {
    let known = map.nodes.get(&node).map(|node| node.name.clone());
    known.unwrap_or_else(|| format!("{node:?}"))
}

/// What the operator is told. The log's own figures know nothing of addresses.
pub fn reported(redundancy: &Redundancy, wrong_addresses: &[WrongAddress]) -> Redundancy {
    let mut reported = redundancy.clone();
    if !wrong_addresses.is_empty() {
        (reported.degraded, reported.failures_tolerated) = (true, 0);
    }
    reported
}

/// The cluster, as the node with this `status` sees it.
pub fn describe(status: &Status, map: &Map, wrong_addresses: Vec<WrongAddress>) -> Cluster {
    let redundancy = reported(&status.redundancy, &wrong_addresses);
    let finding = |id| (map.nodes[&id].fault).or(redundancy.cut_off.get(&id).copied());
    let with_plans = |&id: &NodeId| Node {
        state: state_name(match redundancy.unchecked.contains(&id) {
            true => NodeState::Draining,
            false => map.state(id),
        }),
        fault: (finding(id).filter(|_| !redundancy.unconfirmed.contains_key(&id)))
            .map(|it| it.to_string()),
        suspicion: (finding(id).zip(redundancy.unconfirmed.get(&id)))
            .map(|(fault, why)| format!("{fault}, but {why}")),
        link: (status.links.iter().find(|(from, _)| *from == id)).map(|(_, it)| Link {
            loss_percent: it.loss * 100.0,
            round_trip_ms: it.round_trip.as_secs_f64() * 1000.0,
        }),
        leaving: redundancy.leaving.contains(&id) && map.tenure(id).is_some(),
        needed: redundancy.needed.get(&id).cloned(),
        ..node(map, id)
    };
    let mut nodes: Vec<Node> = map.nodes.keys().map(with_plans).collect();
    let has_faulty_disk = |it: &&mut Node| status.faulty_disks.contains(&NodeId::of(&it.name));
    (nodes.iter_mut().filter(has_faulty_disk)).for_each(Node::note_faulty_disk);
    let has_run = |name: &str| map.nodes[&NodeId::of(name)].incarnation.is_some();
    // So that n10 comes after n9.
    nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
    Cluster {
        id: status.cluster.to_string(),
        leader: status.leader.map(|leader| name_of(map, leader)),
        settled: status.settled,
        cluster_mode: map.cluster_mode.name().to_owned(),
        degraded: redundancy.degraded,
        failures_tolerated: redundancy.failures_tolerated,
        doubts: redundancy.doubts.clone(),
        config_version: map.settings_version,
        non_voters: (map.settings.nodes.iter().map(|it| it.name.clone()))
            .filter(|it| has_run(it) && !status.voters.contains(it))
            .collect(),
        last_resorts: Vec::from_iter(redundancy.last_resorts.iter().map(|&it| name_of(map, it))),
        wrong_addresses,
        nodes,
    }
}

/// What the map alone tells of a node.
pub fn node(map: &Map, id: NodeId) -> Node {
    let name = name_of(map, id);
    let node = map.settings.nodes.iter().find(|node| node.name == name);
    let standbys = map.slots.iter().flat_map(|slot| slot.copies().skip(1));
    Node {
        state: state_name(map.state(id)),
        zone: node.and_then(|node| node.zone.clone()),
        slots: map.slots.iter().filter(|slot| slot.owner == id).count(),
        standby_slots: standbys.filter(|&node| node == id).count(),
        shards: map.shards.iter().filter(|shard| shard.owner == id).count(),
        vips: map.vips.iter().filter(|&&holder| holder == id).count(),
        fault: (map.nodes.get(&id)).and_then(|node| Some(node.fault?.to_string())),
        suspicion: None,
        remedy: remedy(map, id).map(str::to_owned),
        link: None,
        leaving: false,
        needed: None,
        stats: None,
        name,
    }
}

pub(crate) fn state_name(state: NodeState) -> String {
    format!("{state:?}").to_lowercase()
}

fn remedy(map: &Map, id: NodeId) -> Option<&'static str> {
    map.nodes.get(&id)?.fault?;
    let mut better = map
        .in_service()
        .filter(|&it| map.role(it) < map.role(id))
        .peekable();
    let is_in_vain = better.peek().is_some() && better.all(|it| map.nodes[&it].draining);
    match map.role(id) {
        Role::Full => None,
        Role::NoVips | Role::NoSessions if is_in_vain && !map.nodes[&id].draining => {
            Some("nothing has moved, as only drained nodes are better off; undrain one")
        }
        Role::NoVips => Some("its ingress addresses have moved"),
        Role::NoSessions => Some("its ingress addresses and sessions have moved"),
        Role::Suspended => Some("it is suspended, and its work has moved"),
        Role::OutOfService => Some("it is out of service"),
    }
}
