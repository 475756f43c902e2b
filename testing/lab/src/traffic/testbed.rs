//! The processes of a run: the reflector on its rig, and the hosts of the simulated peers.

use std::net::SocketAddr;
use std::thread::available_parallelism;

use anyhow::{Result, ensure};
use rig::{Layout, NodeRef, Plan, RelayCounters, Rig, Role, SERVICE_V4, Site};

use super::input::Scripts;
use super::machines::Partners;
use super::scenario::{Action, Scenario};
use crate::peers::{Hosts, Identity, Order, PeerId, Recording, Status, now_us};
use crate::reflector::{self, ASN, ROUTER_ID};
use crate::world::{Feed, PRIMARY, Peer, deal_clients, slowed_read_limit};
use crate::{Steering, Target};

/// The fewest of which any one may be lost.
const RACKS: usize = 3;
const BGP_PORT: u16 = 179;
/// Each process of the `limit` server listens on a port of its own, from this one up.
const FIRST_LIMIT_PORT: u16 = 1179;
const TRICKLE_BYTES_PER_S: usize = 20_000;

pub(super) struct Testbed {
    pub(super) hosts: Hosts,
    /// The `limit` server: the same simple speakers, playing the reflector's end.
    pub(super) limit: Option<Hosts>,
    pub(super) rig: Rig,
    /// The other machines, if there are any and this one has the checker.
    pub(super) partners: Option<Partners>,
    /// For each peer, the index of its host, unless it is on another machine.
    host_indexes: Vec<Option<usize>>,
    hold_time_s: u16,
    password: Option<String>,
}

/// What has been spent since the start.
#[derive(Clone, Default)]
pub(super) struct Usage {
    pub(super) at_us: u64,
    pub(super) cpu_s: f64,
    pub(super) lab_cpu_s: f64,
    pub(super) bytes_to_peers: u64,
    pub(super) bytes_between_nodes: u64,
    /// For each node, how often it was taken out of service.
    pub(super) depositions: Vec<usize>,
    pub(super) ingress_failovers: usize,
    pub(super) peak_rss_mib: f64,
    pub(super) relays: RelayCounters,
}

/// The large sources get hosts of their own, so that reading for many clients does not make a change late.
fn host_indexes(peers: &[Peer], cores: usize) -> Vec<usize> {
    let sources = peers.iter().filter(|peer| !peer.timed).count();
    let for_sources = sources.div_ceil(16).min(cores.div_ceil(8));
    let for_clients = (peers.len() - sources).div_ceil(40).min(cores.div_ceil(2));
    let of_clients = deal_clients(&Vec::from_iter(&peers[sources..]), for_clients);
    let of_sources = (0..sources).map(|n| n % for_sources);
    let of_clients = of_clients.into_iter().map(|host| for_sources + host);
    of_sources.chain(of_clients).collect()
}

impl Testbed {
    pub(super) fn start(
        scenario: &Scenario,
        target: Target,
        peers: &[Peer],
        site: Option<&Site>,
    ) -> Result<Self> {
        let mut speaker = reflector::speaker(peers, scenario.hold_time);
        let password = scenario
            .signed
            .then(|| "every-session-is-signed".to_owned());
        for group in &mut speaker.groups {
            group.password.clone_from(&password);
            group.tcp_sack_prompt = scenario.tcp_sack_prompt;
        }
        let racks = match scenario.steering {
            Steering::Link => 0,
            Steering::Routed => scenario.nodes.min(RACKS),
        };
        let plan = Plan {
            target: target.playing(speaker),
            nodes: scenario.nodes,
            racks,
            doors: if scenario.many_doors && racks == 0 {
                scenario.nodes
            } else {
                0
            },
            layout: Layout {
                zones: scenario.zones,
                link_mbit: scenario.link_mbit,
                links: scenario.links.clone(),
                fabric: scenario.fabric.clone(),
                has_second_cluster: (scenario.phases.iter())
                    .any(|it| it.has(|it| matches!(it, Action::Upgrade { .. }))),
            },
        };
        let rig = match site {
            Some(site) => Rig::share(plan, site)?,
            None => Rig::start(plan)?,
        };
        let is_here = |peer: &&Peer| site.is_none_or(|site| site.peers.contains(&peer.address));
        let here: Vec<_> = peers.iter().filter(is_here).cloned().collect();
        let mut hosted = here
            .iter()
            .zip(host_indexes(&here, available_parallelism()?.get()))
            .peekable();
        let host_indexes: Vec<_> = peers
            .iter()
            .map(|peer| Some(hosted.next_if(|(own, _)| own.id == peer.id)?.1))
            .collect();
        let count = host_indexes
            .iter()
            .flatten()
            .max()
            .map_or(0, |last| last + 1);
        let hosts = Hosts::start(count, rig.peers())?;
        let mut testbed = Self {
            hosts,
            limit: None,
            rig,
            partners: None,
            host_indexes,
            hold_time_s: scenario.hold_time,
            password,
        };
        if target == Target::Limit {
            let mut limit = Hosts::start(count, testbed.rig.namespace_of(0))?;
            let own_end = |peer| Identity {
                asn: ASN,
                router_id: ROUTER_ID,
                ..testbed.identity(peer)
            };
            let ends = |host| testbed.hosted(host, peers.iter()).map(own_end).collect();
            let all: Vec<Vec<_>> = (0..count).map(ends).collect();
            limit.order(|host| Order::Open(all[host].clone()))?;
            limit.order(|host| Order::Listen(limit_address(host)))?;
            testbed.limit = Some(limit);
        }
        Ok(testbed)
    }

    fn identity(&self, peer: &Peer) -> Identity {
        let &Peer {
            id,
            address,
            asn,
            router_id,
            slow,
            read_limit,
            add_path,
            ..
        } = peer;
        let hold_time_s = self.hold_time_s;
        Identity {
            peer: id,
            address,
            asn,
            router_id,
            hold_time_s,
            dial: None,
            small_buffer: slow,
            notes_drains: peer.is_timed_behind,
            read_limit,
            add_path,
            password: self.password.clone(),
        }
    }

    fn hosted<'a>(
        &self,
        host: usize,
        peers: impl Iterator<Item = &'a Peer>,
    ) -> impl Iterator<Item = &'a Peer> {
        peers.filter(move |peer| self.host_indexes[usize::from(peer.id)] == Some(host))
    }

    /// Has these peers connect, and reconnect whenever they need to.
    pub(super) fn connect<'a>(
        &mut self,
        peers: impl Iterator<Item = &'a Peer> + Clone,
    ) -> Result<()> {
        let identities = |host| {
            let dial = match self.limit {
                Some(_) => limit_address(host),
                None => (SERVICE_V4, BGP_PORT).into(),
            };
            let caller = |peer| Identity {
                dial: Some(dial),
                ..self.identity(peer)
            };
            self.hosted(host, peers.clone()).map(caller).collect()
        };
        let all: Vec<Vec<_>> = (0..self.hosts.count()).map(identities).collect();
        self.hosts
            .order(|host| Order::Open(all[host].clone()))
            .map(drop)
    }

    /// Hands scripts to the peers, and to the `limit` server if there is one.
    pub(super) fn load(&mut self, for_peers: &Scripts, for_limit: &Scripts) -> Result<()> {
        let share = |scripts: &Scripts, host| {
            let here = |peer: &PeerId| self.host_indexes[usize::from(*peer)] == Some(host);
            let needed = scripts.iter().filter(|(peers, _)| peers.iter().any(here));
            Order::Load(needed.cloned().collect())
        };
        self.hosts.order(|host| share(for_peers, host))?;
        if let Some(limit) = &mut self.limit {
            limit.collect()?;
            limit.order(|host| share(for_limit, host))?;
        }
        Ok(())
    }

    pub(super) fn start_scripts(&mut self, at_us: u64) -> Result<()> {
        let mut all = self.limit.iter_mut().chain([&mut self.hosts]);
        all.try_for_each(|hosts| hosts.order(|_| Order::Start { at_us }).map(drop))
    }

    pub(super) fn status(&mut self) -> Result<Status> {
        let own = self.hosts.order(|_| Order::Report)?;
        let others = self.partners.as_mut().map(Partners::status).transpose()?;
        Ok(others.into_iter().flatten().fold(own, Status::and))
    }

    pub(super) fn collect(&mut self) -> Result<Vec<Recording>> {
        let mut recordings = self.hosts.collect()?;
        if let Some(partners) = &mut self.partners {
            recordings.extend(partners.collect()?);
        }
        Ok(recordings)
    }

    /// Takes a step, if it is one for clients to take.
    pub(super) fn direct_peers(&mut self, peers: &[Peer], action: &Action) -> Result<()> {
        let chosen = |test: fn(&Peer) -> bool| peers.iter().filter(move |p| test(p));
        let ids = |test| chosen(test).map(|peer| peer.id).collect::<Vec<_>>();
        let mut limit_reading = |bytes_per_s: &dyn Fn(PeerId) -> Option<usize>| {
            let limits = Vec::from_iter(chosen(|it| it.slow).map(|it| (it.id, bytes_per_s(it.id))));
            self.hosts
                .order(|_| Order::LimitReading(limits.clone()))
                .map(drop)
        };
        match action {
            Action::Join { .. } => self.connect(action.joiners(peers).into_iter()),
            Action::Leave => self
                .hosts
                .order(|_| Order::Close(ids(|peer| peer.late)))
                .map(drop),
            // The `limit` server has no routes to lose, and would lose its script.
            Action::EndSession if self.limit.is_none() => {
                self.hosts.order(|_| Order::HangUp(PRIMARY)).map(drop)
            }
            Action::SlowDown { read_mb_s: None } => {
                limit_reading(&|peer| Some(usize::from(peer % 2) * TRICKLE_BYTES_PER_S))
            }
            &Action::SlowDown {
                read_mb_s: Some(rates),
            } => limit_reading(&|peer| Some(slowed_read_limit(peer, rates))),
            Action::SpeedUp => limit_reading(&|_| None),
            _ => Ok(()),
        }
    }

    pub(super) fn usage(&mut self) -> Result<Usage> {
        let mut counters = self.rig.counters()?;
        if let Some(partners) = &mut self.partners {
            partners.add_counters(&mut counters)?;
        }
        let limit = self
            .limit
            .as_mut()
            .map(|limit| limit.order(|_| Order::Report))
            .transpose()?;
        Ok(Usage {
            at_us: now_us(),
            cpu_s: limit.map_or(counters.cpu_s, |status| status.cpu_us as f64 / 1e6),
            lab_cpu_s: self.status()?.cpu_us as f64 / 1e6,
            bytes_to_peers: counters.bytes_to_peers,
            bytes_between_nodes: counters.bytes_between_nodes,
            depositions: counters.depositions,
            ingress_failovers: counters.ingress_failovers,
            peak_rss_mib: counters.peak_rss_mib.into_iter().fold(0.0, f64::max),
            relays: self.rig.relay_counters()?,
        })
    }

    /// Swaps addresses among the clients until all border routers have the first one's owner.
    pub(super) fn gather_border_routers(&self, peers: &mut [Peer]) -> Result<()> {
        let mut clients: Vec<_> = peers
            .iter_mut()
            .filter(|p| p.role == Role::Client)
            .collect();
        let wanted = clients
            .iter()
            .filter(|peer| peer.feed == Feed::Full)
            .count();
        let (mut found, mut node) = (0, None);
        for candidate in 0..clients.len() {
            let address = clients[candidate].address;
            let owner = self.rig.resolve(NodeRef::OwnerOf(address.into()))?;
            if found < wanted && owner == *node.get_or_insert(owner) {
                clients[candidate].address =
                    std::mem::replace(&mut clients[found].address, address);
                found += 1;
            }
        }
        ensure!(
            found == wanted,
            "only {found} clients share that owner; add more clients"
        );
        Ok(())
    }
}

fn limit_address(host: usize) -> SocketAddr {
    (SERVICE_V4, FIRST_LIMIT_PORT + host as u16).into()
}
