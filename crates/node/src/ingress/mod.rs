//! Steering: draws peers' packets to the cluster, and brings each to the sessions that it is for.
//!
//! The `vip` module answers for the node's VIPs or ECMP next hops, polices what is not known to be a live
//! session's, and forwards what is another node's. Under `routed` steering `anycast` draws the
//! packets in the first place. Sessions send their replies straight out, and have only those of a
//! stalled session `relay`ed by a standby. `probes` test all these paths, for the failure detector.
//! Once one is broken, the `near` peers on the link itself are asked which side they are on.
//! Those that are `stranded` beyond a cut come in by a node on their side.
//! A VIP that peers do not reach all the same is moved on `failover`, and such a rack withdraws on `rack_failover`.
//! One that has lost an IP version already is a `half_rack`. Only the `outcome` of a failover shows a fault.
//! Peers' `bfd` packets go to their owners over the nodes' own links.
//! A router's `redirects` to this node are undone.

pub(crate) mod anycast;
mod bfd;
mod failover;
mod half_rack;
mod near;
mod outcome;
mod paths;
mod probes;
mod rack_failover;
mod redirects;
pub(crate) mod relay;
mod silent_peers;
mod stranded;
pub(crate) mod vip;

use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{Lane, NodeId, PeerPath, PeerPaths, Request};
use config::Mode;
use wire::{Fragment, Frame, Interface, Mac};

use crate::bus::{Bus, Stage};
use crate::clock::Lease;
use crate::messages::{DataPaths, Listed, ToApplying, ToSessions, ToSteering};
use crate::observe::Stats;
use crate::refusals::Refusals;
use crate::segments::{Refusal, Silence, Via};
use crate::setup::Setup;
use crate::view::View;
use anycast::Announcer;
use failover::Failovers;
use half_rack::HalfRack;
use near::NearPeers;
use outcome::Outcome;
use probes::{Prober, Reach, Router};
use rack_failover::{IngressMonitor, Record, Urgency};
use relay::Relayed;
use silent_peers::SilentPeers;
use vip::{FilterSpec, VipPort};

/// Leases come five to ten times a second, and a silent node is replaced about this soon.
const LEASE_OVERDUE: Duration = Duration::from_millis(250);

pub(crate) struct Steering {
    name: String,
    pub(crate) interface: Interface,
    pub(crate) announcer: Announcer,
    pub(crate) has_carrier: bool,
    vip_port: Option<(VipPort, View)>,
    prober: Prober,
    bfd: bfd::PeerBfd,
    near: NearPeers,
    stranded: stranded::Stranded,
    redirects: redirects::Redirects,
    silent_peers: SilentPeers,
    failovers: Failovers,
    ingress_monitor: IngressMonitor,
    record: Record,
    outcome: Outcome,
    /// By IP version.
    half_rack: [HalfRack; 2],
    lease: Lease,
    /// From then on the next lease is overdue, and the others may have moved on without us.
    doubt_at: Option<Instant>,
    /// As the sessions were last told.
    data_paths: Option<DataPaths>,
    is_filter_spec_due: bool,
    strangers: Refusals,
}

fn is_routed(view: &View) -> bool {
    view.config.steering.mode == Mode::Routed
}

impl Steering {
    pub(crate) fn new(setup: Setup) -> Steering {
        Steering {
            prober: Prober::new(setup.seed, setup.mtu),
            bfd: bfd::PeerBfd::new(setup.seed),
            interface: setup.interface(),
            name: setup.name,
            near: NearPeers::default(),
            stranded: Default::default(),
            redirects: Default::default(),
            silent_peers: SilentPeers::default(),
            failovers: Failovers::default(),
            ingress_monitor: IngressMonitor::default(),
            record: Record::default(),
            outcome: Outcome::default(),
            half_rack: Default::default(),
            announcer: Announcer::default(),
            has_carrier: true,
            vip_port: None,
            lease: Lease::default(),
            doubt_at: None,
            data_paths: None,
            is_filter_spec_due: false,
            strangers: Refusals::default(),
        }
    }

    /// A bond takes another MAC when it fails over. Sessions are told with their [`DataPaths`], and the
    /// other nodes through the log.
    pub(crate) fn change_interface(&mut self, interface: Interface, bus: &mut Bus, now: Instant) {
        let Interface { mac, mtu } = interface;
        tracing::info!("the peer-facing interface now has MAC {mac} and MTU {mtu}");
        (self.interface, self.prober.mtu) = (interface, mtu);
        bus.requests.push_back(Request::Mac(mac.0));
        if let Some((_, view)) = &self.vip_port {
            self.follow(&view.clone(), bus, now);
        }
    }

    pub(crate) fn is_from_a_node(&self, frame: &[u8]) -> bool {
        (self.vip_port.as_ref())
            .is_some_and(|(vip_port, _)| vip_port.forwarding_table().is_from_a_node(frame))
    }

    pub(crate) fn handle_frame(&mut self, frame: &[u8], via: Via, bus: &mut Bus, now: Instant) {
        let Some((vip_port, view)) = &mut self.vip_port else {
            return;
        };
        if let Some(udp) = wire::Udp::parse(frame) {
            self.handle_udp(udp, bus, now);
        } else if let Some(fragment) = Fragment::parse(frame) {
            if let Some(whole) = vip_port.receive_fragment(frame, &fragment, via, view, now) {
                self.handle_frame(&whole, Via::Node, bus, now);
            }
        } else if let Some(peer) = vip_port.receive(frame, via, view, now).map(|it| it.peer()) {
            let slot = view.slot_of(peer);
            match view.slot(slot).owner == view.me {
                true => {
                    bus.try_to_tell_slot(slot, || ToSessions::Frame(Bytes::copy_from_slice(frame)))
                }
                false => self.strangers.count(Refusal::Stranger, peer, now),
            }
        } else if let Some((peer, mac)) = vip_port.poll_neighbour() {
            self.near.hear(peer);
            if let Some(service) = view.config.address_towards(peer) {
                (self.stranded).handle_answer(peer, [self.interface.mac, mac], service);
            }
            bus.try_to_tell_slot(view.slot_of(peer), || ToSessions::Neighbour(peer, mac));
        }
    }

    pub(crate) fn handle_relayed(
        &mut self,
        from: NodeId,
        message: Relayed<&[u8]>,
        bus: &mut Bus,
        now: Instant,
    ) {
        match (message, &mut self.vip_port) {
            (Relayed::Inbound(frame), _) => self.handle_frame(frame, Via::Node, bus, now),
            // It may have waited for any time, in a thread that stood still or on a link that was cut.
            (Relayed::Outbound(tenure, frame), Some((vip_port, view))) => {
                if view.map.tenure(from) == Some(tenure) {
                    vip_port.send_for_owner(frame, now);
                }
            }
            (Relayed::Stalled(peer), Some((vip_port, view))) => {
                vip_port.handle_stalled(peer, now);
                if view.may_be_beyond_cut_with(view.me, peer) && vip_port.is_gateway_silent(peer) {
                    self.stranded.note_question(peer, now);
                    vip_port.ask_for(peer, now);
                }
            }
            (Relayed::Silent(peer), _) => self.handle_accusation(peer, Urgency::Silent, now),
            (Relayed::Missing(peer), _) => self.handle_accusation(peer, Urgency::Alive, now),
            (Relayed::Expiring(peer), _) => self.handle_accusation(peer, Urgency::Expiring, now),
            (Relayed::Answered(peer), Some((_, view))) if is_routed(view) => {
                self.half_rack[failover::version(peer)].handle_answered(peer);
                (self.record).handle_answered(peer, self.ingress_monitor.is_whole(view.me, view))
            }
            (Relayed::Answered(peer), Some((_, view))) => {
                self.failovers.handle_answered(peer, view, now)
            }
            (Relayed::HeardElsewhere(peer), _) => self.outcome.handle_heard_elsewhere(peer, now),
            (Relayed::Bfd(message), _) => self.handle_bfd(from, message, bus, now),
            (Relayed::Mark(mark), Some((vip_port, _))) => vip_port.carrier.handle_mark(from, mark),
            (Relayed::Echo(mark), Some((vip_port, _))) => {
                vip_port.carrier.handle_echo(from, mark, now)
            }
            (Relayed::Subnet(subnet), Some((_, view))) => {
                self.redirects.handle_subnet(from, subnet, view)
            }
            (Relayed::Notice(notice), _) => self.prober.handle_notice(from, notice, now),
            (Relayed::Report(report), _) => self.prober.handle_report(from, report),
            (_, None) => {}
        }
    }

    fn handle_accusation(&mut self, peer: IpAddr, urgency: Urgency, now: Instant) {
        let Some((vip_port, view)) = &self.vip_port else {
            return;
        };
        if !is_routed(view) {
            self.failovers.handle_silent(peer, view, now)
        } else if view.map.attracts_traffic(view.me) {
            let is_last_rack = self.ingress_monitor.is_last_rack(view.me);
            (self.record).handle_silent(peer, urgency, is_last_rack, now)
        } else if rack_failover::is_limited(view.me, view) {
            let ip = failover::version(peer);
            let is_withdrawn = self.announcer.is_suspected(ip);
            let peers = vip_port.directory.peers_over(peer.is_ipv4());
            let is_suspected = self.half_rack[ip].handle_silent(peer, peers, is_withdrawn, now);
            self.announcer.suspect(ip, is_suspected)
        }
    }

    /// Gives a message to a node, if it is in service. It may be this one.
    fn tell(&mut self, to: NodeId, message: Relayed<&[u8]>, bus: &mut Bus, now: Instant) {
        match &mut self.vip_port {
            Some((_, view)) if to == view.me => self.handle_relayed(to, message, bus, now),
            Some((vip_port, view)) if view.map.tenure(to).is_some() => vip_port.relay(to, message),
            _ => {}
        }
    }

    /// Sends the probes that are due, and adds what they have shown to `paths`.
    fn probe(&mut self, paths: &mut PeerPaths, bus: &mut Bus, now: Instant) {
        let Some((vip_port, view)) = &mut self.vip_port else {
            return;
        };
        let routers = vip_port.gateways().map(|it| Router {
            address: it.address,
            mac: it.mac,
        });
        self.prober
            .follow_uplinks(self.announcer.own_addresses(), &Vec::from_iter(routers));
        let is_troubled = self.near.is_isolated()
            || paths.contains(&PeerPath::Down)
            || self.prober.misses_any(paths::reach(*paths, vip_port));
        let asks = is_troubled && self.lease.holds(now) && !view.config.steering.on_link.is_empty();
        let peers = asks.then(|| paths::only_near_peers(vip_port, view));
        if let Some(peer) = self.near.tick(peers.unwrap_or_default()) {
            vip_port.ask_for(peer, now);
        }
        for path in paths.iter_mut().filter(|_| self.near.is_isolated()) {
            if matches!(path, PeerPath::Up | PeerPath::Down) {
                *path = PeerPath::Isolated;
            }
        }
        let reach = paths::reach(*paths, vip_port);
        if self.lease.holds(now) {
            let mark = self.prober.mark();
            let sending = self.prober.tick(view, reach, now);
            self.is_filter_spec_due |= mark != self.prober.mark();
            sending
                .probes
                .into_iter()
                .for_each(|it| vip_port.send_probe(it));
            for gateway in vip_port.doubted_gateways(now) {
                if let Some(echo) = self.prober.echo(gateway, view) {
                    vip_port.send_probe(echo);
                }
            }
            for (to, notice) in sending.notices {
                vip_port.relay(to, Relayed::Notice(notice));
            }
            for (to, report) in sending.reports {
                vip_port.relay(to, Relayed::Report(report));
            }
            if sending.ends_outage {
                bus.tell_all_groups(|| ToSessions::OutageEnd);
            }
        }
        self.is_filter_spec_due |= vip_port.bypass(self.prober.unreachable(view, reach), view, now);
        let is_unproven = [0, 1].map(|ip| {
            reach[ip] == Reach::Router
                && self.prober.is_unproven(ip)
                && !vip_port.directory.has_flows(ip == 0)
        });
        let is_in_failover = self.failovers.tick(is_unproven, view, now);
        for (ip, path) in paths.iter_mut().enumerate() {
            if *path == PeerPath::Up {
                let follows_gateway = (reach[ip], reach[1 - ip])
                    == (Reach::Segment, Reach::Nothing)
                    && !vip_port.directory.has_flows(ip == 0);
                *path = self.prober.path(ip, follows_gateway);
            }
        }
        self.ingress_monitor.tick(now);
        self.silent_peers.tick(now);
        self.stranded.tick(self.lease.holds(now), now);
        self.half_rack.iter_mut().for_each(|it| it.tick(now));
        let is_faulty = (paths.iter()).any(|it| !matches!(it, PeerPath::Up | PeerPath::Unused));
        let may_announce = view.map.attracts_traffic(view.me);
        if may_announce && self.ingress_monitor.is_first_rack(view.me) {
            self.record.give_way(now);
        }
        let is_rack_in_failover = self.record.tick(may_announce, is_faulty, now);
        for (path, is_in_failover) in paths.iter_mut().zip(is_in_failover) {
            if *path == PeerPath::Up && (is_in_failover || is_rack_in_failover) {
                *path = PeerPath::Unheard;
            }
        }
    }

    pub(crate) fn poll_filter_spec(&mut self) -> Option<FilterSpec> {
        let (vip_port, view) = self.vip_port.as_mut()?;
        std::mem::take(&mut self.is_filter_spec_due)
            .then(|| vip_port.take_filter_spec(view, self.prober.mark()))
    }

    /// The pinned gateways that the kernel speaks with too. One that has stopped answering at that
    /// MAC is left out, so that a wrong pin does not cut the node off from those who could mend it.
    pub(crate) fn kernel_pins(&self) -> Vec<(IpAddr, Mac)> {
        let Some((vip_port, view)) = self.vip_port.as_ref().filter(|(_, view)| is_routed(view))
        else {
            return Vec::new();
        };
        let pinned = &view.config.steering.gateway_macs;
        let answering = vip_port.gateways().filter(|it| !it.is_silent);
        answering
            .filter_map(|it| Some((it.address, Mac(*pinned.get(&it.address)?))))
            .collect()
    }

    pub(crate) fn set_link_rate(&mut self, bytes_per_s: Option<u64>) {
        if let Some((vip_port, _)) = &mut self.vip_port {
            vip_port.carrier.link_bytes_per_s = bytes_per_s;
        }
    }

    pub(crate) fn poll_carried(&mut self) -> Option<(NodeId, Bytes)> {
        self.vip_port.as_mut()?.0.poll_carried()
    }

    /// Without a lease only the gateways are asked for.
    pub(crate) fn poll_frame(&mut self, now: Instant) -> Option<wire::Outgoing> {
        let (vip_port, _) = self.vip_port.as_mut()?;
        match self.lease.holds(now) {
            true => (self.stranded.poll_frame().map(Frame::into))
                .or_else(|| vip_port.poll_frame(self.doubt_at < Some(now), now)),
            false => vip_port.poll_without_lease(now).map(Frame::into),
        }
    }

    pub(crate) fn send_frames(&mut self, frames: &[Vec<u8>], now: Instant) {
        if let Some((vip_port, _)) = &mut self.vip_port {
            frames
                .iter()
                .for_each(|it| vip_port.send_for_owner(it, now));
        }
    }

    pub(crate) fn poll_forwarded(&mut self, now: Instant) -> Option<Frame> {
        let (vip_port, _) = self.vip_port.as_mut().filter(|_| self.lease.holds(now))?;
        vip_port.poll_forwarded()
    }

    pub(crate) fn stats(&self, now: Instant) -> Stats {
        let broken_data_paths =
            (self.vip_port.as_ref()).map(|(_, view)| self.prober.broken_data_paths(view, now));
        Stats {
            broken_data_paths: broken_data_paths.unwrap_or_default(),
            ..self.strangers.stats()
        }
    }

    #[cfg(test)]
    pub(crate) fn vip_port(&mut self) -> &mut VipPort {
        &mut self.vip_port.as_mut().unwrap().0
    }
}

impl Stage for Steering {
    type Message = ToSteering;

    fn follow(&mut self, view: &View, bus: &mut Bus, now: Instant) {
        self.announcer
            .follow(&self.name, &view.map, &view.config, now);
        let dismissals = self.prober.dismissals(view);
        self.prober.follow(view);
        self.bfd.follow(view, now);
        self.failovers.follow(view, now);
        self.ingress_monitor.follow(view, now);
        self.announcer.may_give_way = self.ingress_monitor.has_two_sound_racks(view);
        let vip_port = self.vip_port.take().map(|(vip_port, _)| vip_port);
        let mut vip_port = vip_port.unwrap_or_else(|| VipPort::new(view, now));
        let replays = vip_port.follow(self.interface, view, now);
        dismissals
            .into_iter()
            .for_each(|it| vip_port.send_probe(it));
        (self.vip_port, self.is_filter_spec_due) = (Some((vip_port, view.clone())), true);
        (replays.iter()).for_each(|frame| self.handle_frame(frame, Via::Replay, bus, now));
    }

    fn leave(&mut self, _: &mut Bus) {
        self.announcer.leave();
        self.prober.leave();
        (self.vip_port, self.lease, self.data_paths) = (None, Lease::default(), None);
    }

    fn handle(&mut self, message: ToSteering, bus: &mut Bus, now: Instant) {
        match message {
            ToSteering::Frame(frame, via) => self.handle_frame(&frame, via, bus, now),
            ToSteering::Relay(standby, tenure, frame) => {
                // It leaves under the standby's lease, so ours is checked here.
                if let Some((vip_port, _)) =
                    self.vip_port.as_mut().filter(|_| self.lease.holds(now))
                {
                    vip_port
                        .carrier
                        .carry(standby, None, Relayed::Outbound(tenure, &frame), now);
                }
            }
            ToSteering::BfdBy(standby, packet) => {
                // It leaves under the standby's lease, so ours is checked here.
                if self.lease.holds(now) {
                    self.tell(
                        standby,
                        Relayed::Bfd(bfd::BfdMessage::ToPeer(packet)),
                        bus,
                        now,
                    );
                }
            }
            ToSteering::Delivered(times) => self.handle_deliveries(times, now),
            ToSteering::RackPeers(arrivals) => self.redirects.handle_arrivals(arrivals),
            ToSteering::Arrivals(has_arrivals) => self.announcer.confirm(has_arrivals),
            ToSteering::BfdOverdue(scope) => self.call_roll(scope, bus, now),
            ToSteering::Stalled(peer) => {
                if let Some((vip_port, view)) = &mut self.vip_port {
                    let holders = view.map.in_service().filter(|&it| {
                        view.map.vips.contains(&it) || view.may_be_beyond_cut_with(it, peer)
                    });
                    for holder in holders.filter(|&it| it != view.me) {
                        vip_port.relay(holder, Relayed::Stalled(peer));
                    }
                }
            }
            ToSteering::Silent(silence) => {
                let Silence {
                    peer,
                    last,
                    hold_time,
                    ..
                } = silence;
                if let Some((vip_port, view)) = &mut self.vip_port
                    && let Some(service) = view.config.address_towards(peer)
                {
                    let dead_ends = self.redirects.dead_ends(peer, view).into_iter();
                    dead_ends.for_each(|hops| vip_port.redirect_from(hops, service, peer));
                }
                let peers = (self.vip_port.as_ref()).map_or((0, 0), |(vip_port, view)| {
                    (
                        vip_port.directory.peers_over(peer.is_ipv4()),
                        view.map.nodes.len(),
                    )
                });
                // One that is heard, and whose data is missing, is not dead.
                let is_heard = last.is_some_and(|(_, at)| now < at + tcp::MIN_RTO);
                if !is_heard && !self.silent_peers.add(peer, peers, now) {
                    return;
                }
                let accused = match &self.vip_port {
                    Some((_, view)) if is_routed(view) => {
                        self.ingress_monitor.accuse(&silence, view, now)
                    }
                    Some((_, view)) => {
                        Vec::from_iter(self.failovers.accuse(peer, last, hold_time, view, now))
                    }
                    None => Vec::new(),
                };
                let is_alive = is_heard
                    || last.is_some_and(|(_, at)| self.ingress_monitor.has_cut_off(&accused, at));
                let kind = if silence.is_expiring
                    && self.ingress_monitor.may_insist(peer, &accused, now)
                {
                    Relayed::Expiring
                } else if is_alive {
                    Relayed::Missing
                } else {
                    Relayed::Silent
                };
                let limited = match &self.vip_port {
                    Some((_, view)) if is_routed(view) => {
                        self.ingress_monitor.limited(&silence, view, now)
                    }
                    _ => Vec::new(),
                };
                for node in accused.into_iter().chain(limited) {
                    self.tell(node, kind(peer), bus, now);
                }
            }
            ToSteering::Answered(peer) => {
                self.silent_peers.hear(peer);
                let (mut rack, holder) =
                    (self.ingress_monitor.hear(peer), self.failovers.hear(peer));
                let has_accused = !rack.is_empty() || holder.is_some();
                let view = self.vip_port.as_ref().filter(|_| has_accused);
                for node in view.map_or_else(Vec::new, |(_, view)| outcome::failed_over(view)) {
                    self.tell(node, Relayed::HeardElsewhere(peer), bus, now);
                }
                if let Some((_, view)) = self.vip_port.as_ref().filter(|(_, view)| is_routed(view))
                {
                    let nodes = view.map.in_service();
                    rack.extend(nodes.filter(|&it| rack_failover::is_limited(it, view)));
                }
                for node in rack.into_iter().chain(holder) {
                    self.tell(node, Relayed::Answered(peer), bus, now);
                }
            }
            ToSteering::Listing(Listed {
                owner,
                slot,
                listing,
            }) => {
                if let Some((vip_port, view)) = &mut self.vip_port
                    && view.slot(slot).owner == owner
                {
                    vip_port.directory.replace(slot, listing);
                }
            }
            ToSteering::Allowance(allowance) => {
                if let Some((vip_port, _)) = &mut self.vip_port {
                    vip_port.directory.allowance = allowance;
                }
            }
            ToSteering::Lease(until) => {
                let tenure = self.vip_port.as_ref().and_then(|(_, view)| view.tenure());
                (self.outcome).handle_lease(!self.lease.holds(now), tenure, now);
                (self.lease, self.doubt_at) = (Lease(Some(until)), Some(now + LEASE_OVERDUE));
            }
        }
    }

    fn tick(&mut self, bus: &mut Bus, now: Instant) {
        if let Some((vip_port, view)) = &mut self.vip_port {
            vip_port.tick(now);
            self.announcer
                .confirm(std::mem::take(&mut vip_port.has_arrivals));
            self.redirects.handle_arrivals(vip_port.rack_peers.take());
            if let [Some(own), _] = self.announcer.own_addresses() {
                let is_connected = |peer| vip_port.directory.is_connected(peer);
                let due = self
                    .redirects
                    .tick(self.announcer.is_announcing(0), is_connected);
                due.into_iter().for_each(|it| vip_port.redirect(own, it));
                if let Some(hosts) = self.announcer.subnet()
                    && self.redirects.is_subnet_due(now)
                {
                    for node in view.map.in_service().filter(|&it| it != view.me) {
                        vip_port.relay(node, Relayed::Subnet(redirects::Subnet { own, hosts }));
                    }
                }
            }
            vip_port
                .carrier
                .tick(|it| view.map.tenure(it).is_some(), now);
            self.is_filter_spec_due |= vip_port.has_new_filter_spec();
        }
        let configured = self
            .vip_port
            .as_ref()
            .map(|(vip_port, view)| (vip_port, view));
        let mut paths = paths::peer_paths(self.has_carrier, configured, &self.announcer, now);
        self.probe(&mut paths, bus, now);
        self.tick_bfd(bus, now);
        self.announcer.tick(paths, self.prober.worse_routers());
        let is_new = |ip| {
            self.vip_port.as_ref().is_none_or(|(vip_port, view)| {
                self.announcer.is_route_new(ip, now)
                    && (vip_port.directory.has_flows(ip == 0)
                        || !vip_port.directory.is_complete(&view.map))
            })
        };
        bus.report(ToApplying::NewRoutes(
            [0, 1].map(is_new),
            self.announcer.has_hook(),
        ));
        bus.report(ToApplying::PeerPaths(
            paths,
            [0, 1].map(|ip| self.prober.passes_router(ip)),
            self.outcome.tick(paths.contains(&PeerPath::Unheard), now),
        ));
        let overdue =
            (self.vip_port.iter()).flat_map(|(vip_port, _)| vip_port.carrier.overdue(now));
        bus.report(ToApplying::Overdue(Lane::Packets, overdue.collect()));
    }

    fn step(&mut self, bus: &mut Bus, now: Instant) -> Option<Instant> {
        let is_leased = self.lease.holds(now);
        self.announcer.step(is_leased, now);
        self.bfd.end_turn();
        let (vip_port, _) = self.vip_port.as_mut()?;
        vip_port.carrier.step();
        vip_port.avoid_gateways(|router| self.announcer.avoids(router));
        if self.announcer.poll_nudge(now) {
            bus.tell_all_groups(|| ToSessions::OutageEnd);
        }
        let subnet = self.announcer.subnet();
        vip_port.rack_peers.subnet = subnet;
        let is_known = |it: &DataPaths| {
            (it.interface, it.has_carrier, it.subnet) == (self.interface, self.has_carrier, subnet)
                && vip_port.gateways().eq(it.gateways.iter().copied())
        };
        if !self.data_paths.as_ref().is_some_and(is_known) {
            let data_paths = self.data_paths.insert(DataPaths {
                interface: self.interface,
                has_carrier: self.has_carrier,
                gateways: vip_port.gateways().collect(),
                subnet,
            });
            bus.tell_all_groups(|| ToSessions::DataPaths(data_paths.clone()));
        }
        vip_port.deadline().filter(|_| is_leased)
    }
}
