//! Steering's part in [BFD with peers](crate::peer_bfd).
//!
//! An ingress node passes the packets that its `gate` admits to their sessions' owners, over the nodes'
//! own links. An owner that misses one holds a `roll_call` of all ingress nodes. Each answers behind the
//! packets that it has passed on, and only after a `self_test` of its way in.

mod gate;
mod roll_call;
mod self_test;
mod shutdowns;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{NodeId, Role};
use serde::{Deserialize, Serialize};
use wire::{Mac, Udp};

use super::probes::{Echo, Probe};
use super::relay::Relayed;
use super::{Steering, is_routed};
use crate::bus::Bus;
use crate::messages::ToSessions;
use crate::peer_bfd::{BfdPacket, Listening, Scope};
use crate::view::View;
use gate::Gate;
use roll_call::RollCall;
use self_test::{Burst, SelfTest};
use shutdowns::Shutdowns;

#[derive(Serialize, Deserialize)]
pub(crate) enum BfdMessage {
    /// From an ingress node to the session's owner.
    FromPeer(BfdPacket),
    /// From the owner to a standby.
    ToPeer(BfdPacket),
    /// A roll call's question and its answer.
    Ask { scope: Scope, number: u64 },
    Answer {
        scope: Scope,
        number: u64,
        /// How many packets have been passed on to the asker. A full link drops some.
        passed_on: u64,
    },
    /// From an ingress node to another: send me these probes at this address.
    Knock(IpAddr, Burst),
    /// From an ingress node to an owner that may have missed this packet, which was read so long ago.
    LateAdminDown(BfdPacket, Duration),
}

pub(super) struct PeerBfd {
    gate: Gate,
    shutdowns: Shutdowns,
    /// How many of peers' packets each node has been sent, and has sent.
    sent: BTreeMap<NodeId, u64>,
    received: BTreeMap<NodeId, u64>,
    /// By scope.
    roll_calls: [RollCall; 4],
    self_tests: [SelfTest; 4],
}

impl PeerBfd {
    pub(super) fn new(seed: u64) -> PeerBfd {
        PeerBfd {
            gate: Gate::default(),
            shutdowns: Shutdowns::default(),
            sent: BTreeMap::new(),
            received: BTreeMap::new(),
            roll_calls: Default::default(),
            self_tests: Scope::all().map(|it| SelfTest::new(seed, it.index() as u64)),
        }
    }

    pub(super) fn end_turn(&mut self) {
        self.gate.end_turn();
    }

    pub(super) fn follow(&mut self, view: &View, now: Instant) {
        for (roll_call, scope) in self.roll_calls.iter_mut().zip(Scope::all()) {
            let vips = view.config.vips().into_iter().zip(&view.map.vips);
            let holders = vips.filter(|(vip, _)| vip.is_ipv6() == scope.is_ipv6);
            let ingress = match is_routed(view) {
                // A node with a fault announces on in an IP version that it takes for sound. The others come
                // twice, so that a change of role counts as a move.
                true => Vec::from_iter(
                    (view
                        .map
                        .in_service()
                        .filter(|&it| view.map.attracts_traffic(it)))
                    .chain(
                        view.map
                            .in_service()
                            .filter(|&it| !view.map.nodes[&it].draining),
                    ),
                ),
                false => Vec::from_iter(holders.map(|(_, &holder)| holder)),
            };
            roll_call.follow(ingress, now);
        }
    }
}

/// The nodes that can send this one's test probes, the best first. From another rack they come the path that peers' packets do.
fn senders(view: &View) -> Vec<NodeId> {
    let nodes = &view.map.settings.nodes;
    let zone = |id| {
        nodes
            .iter()
            .find(|it| NodeId::of(&it.name) == id)
            .map(|it| &it.zone)
    };
    let others = view
        .map
        .in_service()
        .filter(|&it| it != view.me && view.map.role(it) < Role::NoSessions);
    let is_misplaced = |it| (zone(it) == zone(view.me)) == is_routed(view);
    let mut all = Vec::from_iter(others);
    all.sort_by_cached_key(|&it| (view.map.role(it), is_misplaced(it), it < view.me));
    // Probes from this rack say nothing about losses in the fabric.
    if is_routed(view) && all.first().is_some_and(|&it| !is_misplaced(it)) {
        all.retain(|&it| !is_misplaced(it));
    }
    all
}

impl Steering {
    pub(super) fn handle_udp(&mut self, udp: Udp<'_>, bus: &mut Bus, now: Instant) {
        let Some((vip_port, view)) = &mut self.vip_port else {
            return;
        };
        if udp.port != wire::PROBE_PORT {
            if let Some(packet) = self.bfd.gate.admit(&udp, view, &vip_port.directory, now) {
                let owner = view.slot(view.slot_of(packet.peer)).owner;
                *self.bfd.sent.entry(owner).or_default() += 1;
                self.bfd.shutdowns.note(packet, owner, now);
                self.tell(owner, Relayed::Bfd(BfdMessage::FromPeer(packet)), bus, now);
            }
        } else if let Some(at) = self
            .bfd
            .self_tests
            .iter_mut()
            .position(|it| it.handle_probe(udp.body))
        {
            self.run_self_test(Scope::all()[at], bus, now);
        } else if let Some(echo) = self.prober.handle_echo(udp.body, udp.dst, view) {
            match echo {
                Echo::Requested(reply) if self.lease.holds(now) => vip_port.send_probe(reply),
                Echo::Requested(_) => {}
                Echo::Returned(gateway) => vip_port.confirm_gateway(gateway, now),
            }
        } else if self.prober.handle_probe(udp.body) {
            self.lease = Default::default();
        }
    }

    pub(super) fn handle_bfd(
        &mut self,
        from: NodeId,
        message: BfdMessage,
        bus: &mut Bus,
        now: Instant,
    ) {
        let Some((vip_port, view)) = &mut self.vip_port else {
            return;
        };
        match message {
            // It is never dropped for want of room, as a later answer would vouch for it.
            BfdMessage::FromPeer(packet) => {
                *self.bfd.received.entry(from).or_default() += 1;
                // A node that was taken out may have kept it for any time, so its Down or Init may be from an earlier handshake.
                let message = match packet.state() {
                    _ if view.map.role(from) < Role::Suspended => ToSessions::Bfd(packet),
                    Some(bfd::State::Up) => ToSessions::Bfd(packet),
                    Some(bfd::State::AdminDown) => {
                        ToSessions::LateAdminDown(packet, Duration::ZERO)
                    }
                    _ => return,
                };
                bus.tell_slot(view.slot_of(packet.peer), message);
            }
            BfdMessage::LateAdminDown(packet, age) => {
                *self.bfd.received.entry(from).or_default() += 1;
                bus.tell_slot(
                    view.slot_of(packet.peer),
                    ToSessions::LateAdminDown(packet, age),
                );
            }
            BfdMessage::ToPeer(it) => {
                if let Some(ours) = view.config.address_towards(it.peer) {
                    vip_port.send_udp([ours, it.peer], it.ports(view.map.bfd_key), &it.bytes, now)
                }
            }
            BfdMessage::Ask { scope, number } => {
                self.repeat_admin_downs(Some(from), bus, now);
                self.bfd.self_tests[scope.index()].ask(from, number);
                self.run_self_test(scope, bus, now);
            }
            BfdMessage::Answer {
                scope,
                number,
                passed_on,
            } => {
                if self.bfd.received.insert(from, passed_on).unwrap_or(0) != passed_on {
                    self.bfd
                        .roll_calls
                        .iter_mut()
                        .for_each(|it| it.break_run(from));
                }
                let roll_call = &mut self.bfd.roll_calls[scope.index()];
                if let Some((since, until)) = roll_call.handle_answer(from, number) {
                    bus.tell_all_groups(|| {
                        ToSessions::Listening(Listening {
                            scope,
                            since,
                            until,
                        })
                    });
                }
            }
            BfdMessage::Knock(dst, burst) => {
                let to = view
                    .map
                    .nodes
                    .get(&from)
                    .map(|it| Mac(it.mac))
                    .filter(|_| !is_routed(view));
                self.send_test_probes(to, dst, &burst);
            }
        }
    }

    /// To the owners that are new, and to one that asks. It may only just have begun to serve.
    fn repeat_admin_downs(&mut self, asker: Option<NodeId>, bus: &mut Bus, now: Instant) {
        let Some((_, view)) = &self.vip_port else {
            return;
        };
        let due = self
            .bfd
            .shutdowns
            .recent(now)
            .filter_map(|(packet, age, told)| {
                let owner = view.slot(view.slot_of(packet.peer)).owner;
                (asker.map_or(owner != told, |it| it == owner)).then_some((owner, packet, age))
            });
        for (owner, packet, age) in Vec::from_iter(due) {
            *self.bfd.sent.entry(owner).or_default() += 1;
            self.tell(
                owner,
                Relayed::Bfd(BfdMessage::LateAdminDown(packet, age)),
                bus,
                now,
            );
        }
    }

    pub(super) fn call_roll(&mut self, scope: Scope, bus: &mut Bus, now: Instant) {
        if let Some((number, nodes)) = self.bfd.roll_calls[scope.index()].begin(now) {
            for node in nodes {
                self.tell(
                    node,
                    Relayed::Bfd(BfdMessage::Ask { scope, number }),
                    bus,
                    now,
                );
            }
        }
    }

    pub(super) fn tick_bfd(&mut self, bus: &mut Bus, now: Instant) {
        self.bfd.gate.tick();
        self.repeat_admin_downs(None, bus, now);
        for scope in Scope::all() {
            self.bfd.self_tests[scope.index()].passes_router |=
                !scope.skips_gateway && self.prober.router_works[usize::from(scope.is_ipv6)];
            self.run_self_test(scope, bus, now);
        }
    }

    fn run_self_test(&mut self, scope: Scope, bus: &mut Bus, now: Instant) {
        let (is_ipv6, ip, at) = (scope.is_ipv6, usize::from(scope.is_ipv6), scope.index());
        let is_sure = self.lease.holds(now)
            && self.has_carrier
            && !self.bfd.gate.is_flooded(now)
            && !self.announcer.is_route_moving(ip, now);
        let mut passed = self.bfd.self_tests[at].poll_passed(is_sure, now);
        if self.vip_port.as_ref().is_some_and(|it| is_routed(&it.1))
            && self.announcer.has_given_way(ip, now)
        {
            passed.extend(self.bfd.self_tests[at].waive());
        }
        for (asker, number) in passed {
            let passed_on = self.bfd.sent.get(&asker).copied().unwrap_or(0);
            self.tell(
                asker,
                Relayed::Bfd(BfdMessage::Answer {
                    scope,
                    number,
                    passed_on,
                }),
                bus,
                now,
            );
        }
        let test = &mut self.bfd.self_tests[at];
        let Some((vip_port, view)) = self.vip_port.as_mut().filter(|_| test.is_due(now)) else {
            return;
        };
        let own = self.prober.vips[ip];
        let service =
            (view.config.router.addresses.iter().copied()).find(|it| it.is_ipv6() == is_ipv6);
        let direct = if is_routed(view) { own } else { service };
        let senders = direct.map(|_| senders(view)).unwrap_or_default();
        let by_router = own.filter(|_| test.passes_router && !is_routed(view));
        let (sender, [of_node, of_router]) =
            test.begin(self.prober.mark(), &senders, by_router.is_some(), now);
        if let Some((node, dst)) = sender.zip(direct) {
            vip_port.relay(node, Relayed::Bfd(BfdMessage::Knock(dst, of_node)));
        }
        if let Some(dst) = by_router {
            self.send_test_probes(None, dst, &of_router);
        }
    }

    fn send_test_probes(&mut self, to: Option<Mac>, dst: IpAddr, burst: &Burst) {
        if let Some((vip_port, _)) = &mut self.vip_port {
            for number in 0..u16::from(burst.count) {
                // Its last bytes choose the source port, and with that one of several equal paths.
                let body = [&burst.body[..], &number.to_be_bytes()].concat();
                vip_port.send_probe(Probe {
                    to,
                    dst,
                    mtu: 0,
                    body,
                });
            }
        }
    }
}

/// Bug 616.
#[test]
fn under_routed_a_node_that_has_lost_its_role_is_still_asked() {
    let text = "router = { asn = 1, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }
        steering = { mode = 'routed', interface = 'eth0', gateways = ['192.0.2.9'] }
        node = [{ name = 'a', address = '192.0.2.10:1' }]";
    let (mut view, slow) = (
        View::lone(config::Config::parse(text).unwrap()),
        NodeId::of("b"),
    );
    let mut node = view.map.nodes[&view.me].clone();
    node.fault = Some(cluster::Fault::NoIngress);
    std::sync::Arc::make_mut(&mut view.map)
        .nodes
        .insert(slow, node);
    let (mut bfd, now) = (PeerBfd::new(1), Instant::now());
    bfd.follow(&view, now);
    let (_, asked) = bfd.roll_calls[0]
        .begin(now + crate::clock::LOG_PERIOD)
        .unwrap();
    assert!(!view.map.attracts_traffic(slow) && asked.contains(&slow));
}
