//! This node's end of the link to peers, with the VIPs or ECMP next hops that it answers for.
//! Any node takes in a packet for the service address; only the peer's owner
//! answers it, and everyone else forwards it.
//!
//! The two kinds of steering differ in [`VipPort::receive`] alone. On a shared link the
//! [`Forwarder`] takes it. Across a routed fabric it travels whole, as a message on the nodes' own links:
//! those are authenticated, so nobody else can pass off a packet as coming from near by, and they
//! carry a frame of any size, whatever the fabric's MTU. It also travels so on a shared link, to a node
//! that our probes do not reach.

mod admission;
mod carrier;
mod filter_spec;
mod flooded;
mod forwarder;
mod noise;
mod policer;
mod redials;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Instant;

use bytes::Bytes;
use cluster::NodeId;
use config::{Mode, Peer};
use wire::{
    Fragment, Frame, GatewayEvent, GatewayState, Inbound, Interface, Mac, Outgoing, Packet, Port,
    Reassembly,
};

use super::probes::Probe;
use super::relay::Relayed;
use crate::authentication::Reply;
use crate::clock::RELAY_TIME;
use crate::directory::{Directory, Flow};
use crate::rack_peers::{Arrival, RackPeers};
use crate::replay_buffer::ReplayBuffer;
use crate::segments::{self, BGP_PORT, TTL, Via, layout, tcp_settings};
use crate::view::{self, View};
use admission::Admission;
use carrier::Carrier;
pub use filter_spec::FilterSpec;
use forwarder::Bypass;
pub use forwarder::{Forwarder, ForwardingTable};
pub use noise::MOST_NOISY;
use noise::Noise;
use redials::Redials;

/// A new packet filter costs time for every connection, so after one, new connections wait a tick for each
/// so many peers. Their packets take the slower path through steering meanwhile.
const FILTERED_PEERS_PER_TICK: usize = 2_000;

pub(crate) struct VipPort {
    pub(crate) directory: Directory,
    /// By IP version: a session's segment has come from beyond this subnet since steering last looked.
    pub(super) has_arrivals: [bool; 2],
    pub(super) rack_peers: RackPeers,
    filter_age_ticks: usize,
    admission: Admission,
    noise: Noise,
    redials: Redials,
    reassembly: Reassembly,
    port: Port,
    gateways: Vec<IpAddr>,
    forwarder: Forwarder,
    /// The peers whose owners have said that they are stalled, and until when that holds.
    stalled: BTreeMap<IpAddr, Instant>,
    /// Emptied after every step, which bounds what is put in.
    outgoing: VecDeque<Outgoing>,
    pub(super) carrier: Carrier,
}

impl VipPort {
    /// It takes no frame until it has followed a view.
    pub(crate) fn new(view: &View, now: Instant) -> VipPort {
        VipPort {
            directory: Directory::new(view),
            has_arrivals: [false; 2],
            rack_peers: RackPeers::default(),
            filter_age_ticks: 0,
            admission: Admission::new(view.map.generation, now),
            noise: Noise::new(now),
            redials: Redials::new(),
            reassembly: Reassembly::default(),
            port: Port::new(layout(Mac::default(), Vec::new(), &view.config)),
            gateways: Vec::new(),
            forwarder: Forwarder::default(),
            stalled: BTreeMap::new(),
            carrier: Carrier::default(),
            outgoing: VecDeque::new(),
        }
    }

    /// Returns the last frames of the slots that have moved, to be received again.
    pub(crate) fn follow(&mut self, interface: Interface, view: &View, now: Instant) -> Vec<Bytes> {
        // A node that was removed from the configuration keeps its gateways while it drains.
        let mut nodes = view.config.nodes.iter();
        if let Some(node) = nodes.find(|node| NodeId::of(&node.name) == view.me) {
            self.gateways.clone_from(&node.gateways);
        }
        self.port
            .set_layout(layout(interface.mac, self.gateways.clone(), &view.config));
        let pinned = &view.config.steering.gateway_macs;
        self.port
            .pin_gateways(|gateway| pinned.get(&gateway).copied().map(Mac));
        self.directory.follow(view);
        let vips = view.config.vips().into_iter().zip(&view.map.vips);
        let held = vips.filter(|&(_, &holder)| {
            holder == view.me && view.tenure().is_some() && view.map.cluster_mode.speaks()
        });
        self.port.hold_vips(held.map(|(vip, _)| vip).collect(), now);
        let bypass = self.forwarder.forwarding_table.bypass.clone();
        (self.forwarder).follow(
            ForwardingTable::new(interface, &self.port, view, bypass),
            now,
        )
    }

    /// Has the packets for these nodes, and of stalled peers, carried over the nodes' own links.
    /// Returns whether the forwarding table has changed.
    pub(crate) fn bypass(&mut self, nodes: Vec<NodeId>, view: &View, now: Instant) -> bool {
        self.stalled.retain(|_, until| now < *until);
        let peers = self.stalled.keys().copied().collect();
        let bypass = Bypass { nodes, peers };
        let is_change = bypass != self.forwarder.forwarding_table.bypass;
        if is_change {
            let interface = self.forwarding_table().interface;
            (self.forwarder).follow(
                ForwardingTable::new(interface, &self.port, view, bypass),
                now,
            );
        }
        is_change
    }

    pub(crate) fn handle_stalled(&mut self, peer: IpAddr, now: Instant) {
        self.stalled.insert(peer, now + RELAY_TIME);
    }

    /// Returns the packet if it is for a slot of ours, or from a stranger, to be counted.
    pub(crate) fn receive<'a>(
        &mut self,
        frame: &'a [u8],
        via: Via,
        view: &View,
        now: Instant,
    ) -> Option<Inbound<'a>> {
        let inbound = match via {
            Via::Link => self.port.receive(frame, now),
            Via::Node | Via::Replay => self.port.receive_carried(frame, now),
        }?;
        // A shadow may share its interface with the cluster that speaks.
        view.map.cluster_mode.speaks().then_some(())?;
        let peer = inbound.peer();
        let slot = view.slot_of(peer);
        let owner = view.slot(slot).owner;
        let packet = match &inbound {
            Inbound::Tcp(packet) => Some(packet),
            Inbound::TooBig(_) => None,
        };
        let is_syn = packet.is_some_and(|packet| packet.segment.is_syn());
        let segment = packet.map(|packet| &packet.segment).filter(|_| !is_syn);
        let is_trusted = segment.is_some_and(|it| self.directory.trusts(Flow::new(it.dst, it.src)));
        if let Some(packet) = packet.filter(|_| is_trusted && matches!(via, Via::Link))
            && !self
                .rack_peers
                .note(packet, |mac| self.port.is_gateway(mac))
        {
            self.has_arrivals[usize::from(peer.is_ipv6())] = true;
        }
        let is_forwarded = is_trusted && owner != view.me;
        if let Some(Packet { segment, .. }) =
            packet.filter(|it| is_forwarded && ReplayBuffer::admits(it, &view.config))
        {
            self.forwarder.replay_buffer.note(
                (slot, peer),
                segment.seq,
                segment.flags.contains(tcp::Flags::RST),
                frame,
                now,
            );
        }
        let mut mode = view.config.steering.mode;
        if matches!(via, Via::Link) && !is_trusted {
            self.noise.count(peer);
            if let Some(segment) = segment.filter(|it| self.directory.is_near_flooded(it)) {
                (self.admission.flooded).count(Flow::new(segment.dst, segment.src), now);
            }
            let Some(configured) = view.config.peer(peer) else {
                return Some(inbound);
            };
            let is_first_hop = owner != view.me && !self.forwarding_table().is_from_a_node(frame);
            if is_first_hop && packet.is_some_and(|it| self.redials.note(&it.segment, now)) {
                mode = Mode::Routed;
            }
            // A segment that need not be forwarded costs little more, so only SYNs are policed here.
            let is_free = owner == view.me
                && (!is_syn || self.forwarder.forwarding_table.is_from_a_node(frame));
            let (admission, directory) = (&mut self.admission, &self.directory);
            if !is_free && !admission.admits(&inbound, frame.len(), directory, mode, now) {
                self.answer_with_cookie(frame, packet.filter(|_| is_syn)?, configured);
                return None;
            }
        }
        if owner == view.me {
            return Some(inbound);
        }
        let table = self.forwarding_table();
        let is_bypassed = table.bypass.covers(owner, peer) && !table.is_from_a_node(frame);
        match (via, mode) {
            (Via::Node, _) => {}
            (Via::Link, Mode::Link) if !is_bypassed => self.forwarder.forward(frame, slot),
            (Via::Link | Via::Replay, _) => self.carry(frame, peer, owner, view, now),
        }
        None
    }

    /// Returns a frame with the whole segment, once this node has all of it. Routers may send the
    /// fragments of one segment to different nodes, so they are put together at the peer's owner.
    pub(crate) fn receive_fragment(
        &mut self,
        frame: &[u8],
        fragment: &Fragment<'_>,
        via: Via,
        view: &View,
        now: Instant,
    ) -> Option<Vec<u8>> {
        let peer = fragment.src();
        if !view.config.router.addresses.contains(&fragment.dst())
            || !self.directory.is_connected(peer)
        {
            return None;
        }
        let owner = view.slot(view.slot_of(peer)).owner;
        if owner != view.me {
            if !matches!(via, Via::Node) {
                self.carry(frame, peer, owner, view, now);
            }
            return None;
        }
        let whole = self.reassembly.add(fragment, now)?;
        // A handshake is never fragmented, so what is not a known connection's needs no policing.
        let segment = self.port.segment_in(&whole, true)?.segment;
        let is_known = self.directory.trusts(Flow::new(segment.dst, segment.src))
            || self.directory.is_near_flooded(&segment);
        is_known.then_some(whole)
    }

    fn answer_with_cookie(&mut self, frame: &[u8], packet: &Packet<'_>, peer: &Peer) {
        let syn = &packet.segment;
        if syn.dst.port() == BGP_PORT
            && let Ok(reply) = Reply::to(packet, peer, None)
            && self.directory.has_room_for(syn.src.ip()).is_ok()
            && let Some(key) = self.directory.cookie_key(Flow::new(syn.dst, syn.src))
        {
            let mtu = segments::mtu_for(peer, syn.src.ip(), self.forwarding_table().interface.mtu);
            let cookie = key.answer(syn, tcp_settings(reply.key, mtu));
            self.port
                .reply(frame, cookie, TTL, reply.signing(), &mut self.outgoing);
        }
    }

    fn carry(&mut self, frame: &[u8], peer: IpAddr, owner: NodeId, view: &View, now: Instant) {
        if view.map.tenure(owner).is_some() {
            self.carrier
                .carry(owner, Some(peer), Relayed::Inbound(frame), now);
        }
    }

    pub(crate) fn relay(&mut self, to: NodeId, message: Relayed<&[u8]>) {
        self.carrier.tell(to, message);
    }

    /// Sends a frame of a session whose peer does not answer its owner.
    pub(crate) fn send_for_owner(&mut self, frame: &[u8], now: Instant) {
        self.port.relay(frame, &mut self.outgoing, now);
    }

    pub(crate) fn send_udp(&mut self, peer: IpAddr, ports: [u16; 2], body: &[u8], now: Instant) {
        self.port
            .send_udp(peer, ports, body, &mut self.outgoing, now);
    }

    pub(crate) fn redirect(&mut self, own: IpAddr, to: Arrival) {
        let frames = self.port.redirects(own, to.local, to.remote, to.next_seq);
        (self.outgoing).extend(frames.into_iter().flatten().map(Outgoing::Frame));
    }

    /// Tells `peer`, in the name of the first of these `hops` towards `service`, to use the second.
    pub(crate) fn redirect_from(&mut self, hops: [IpAddr; 2], service: IpAddr, peer: IpAddr) {
        (self.outgoing).extend(
            self.port
                .redirect_from(hops, service, peer)
                .map(Outgoing::Frame),
        );
    }

    pub(crate) fn ask_for(&mut self, peer: IpAddr, now: Instant) {
        self.port.doubt_neighbour(peer, &mut self.outgoing, now);
    }

    pub(crate) fn send_probe(&mut self, Probe { to, dst, mtu, body }: Probe) {
        (self.outgoing).extend(self.port.probe(to, dst, mtu, &body).map(Outgoing::Frame));
    }

    pub(crate) fn forwarding_table(&self) -> &ForwardingTable {
        &self.forwarder.forwarding_table
    }

    pub(crate) fn has_new_filter_spec(&self) -> bool {
        let peers = self.directory.all_connected;
        self.directory.has_changed && self.filter_age_ticks > peers / FILTERED_PEERS_PER_TICK
    }

    pub(crate) fn take_filter_spec(&mut self, view: &View, probe_mark: u32) -> FilterSpec {
        (self.directory.has_changed, self.filter_age_ticks) = (false, 0);
        let [tags, earlier_tags] = self.directory.tag_keys();
        FilterSpec {
            config: view.config.clone(),
            gateways: self.gateways.clone(),
            probe_mark,
            bfd_mark: crate::peer_bfd::mark(view.map.bfd_key),
            tag_keys: [tags, earlier_tags.or(tags)].map(Option::unwrap_or_default),
            noisy: self.noise.addresses(),
            loud: self.admission.flooded.loud(),
            forwarding_table: self.forwarder.forwarding_table.clone(),
            own_slots: view::all_slots()
                .filter(|&it| view.slot(it).owner == view.me)
                .collect(),
            listings: match view.map.cluster_mode.speaks() {
                true => self.directory.listings.clone(),
                false => Directory::new(view).listings,
            },
        }
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        self.directory.has_changed |= self.noise.tick(now) | self.admission.flooded.tick(now);
        self.directory.tick();
        self.filter_age_ticks += 1;
        self.log_gateway_events(now);
    }

    fn log_gateway_events(&mut self, now: Instant) {
        while let Some(GatewayEvent {
            address,
            known,
            claimed,
            is_pinned,
        }) = self.port.poll_gateway_event(now)
        {
            if is_pinned {
                tracing::warn!(
                    "ignored a claim that gateway {address} is at {claimed}, as its MAC is pinned to {known}; \
                     if the router was replaced, change `gateway_macs` in [steering]"
                );
            } else {
                tracing::warn!(
                    "the MAC of gateway {address} has changed from {known} to {claimed}; \
                     if that is a forgery, pin it with `gateway_macs` in [steering]"
                );
            }
        }
    }

    pub(crate) fn poll_carried(&mut self) -> Option<(NodeId, Bytes)> {
        self.carrier.poll()
    }

    pub(crate) fn poll_frame(&mut self, in_doubt: bool, now: Instant) -> Option<Outgoing> {
        self.port.doubt_vips(in_doubt);
        self.port
            .poll_frame(now)
            .map(Frame::into)
            .or_else(|| self.outgoing.pop_front())
    }

    pub(crate) fn poll_forwarded(&mut self) -> Option<Frame> {
        self.forwarder.poll_frame()
    }

    /// Drops what may not be sent, which to TCP is ordinary loss, and goes on testing the link.
    pub(crate) fn poll_without_lease(&mut self, now: Instant) -> Option<Frame> {
        self.outgoing.clear();
        while self.forwarder.poll_frame().is_some() {}
        self.port.poll_question(now)
    }

    pub(crate) fn is_gateway_silent(&self, service: IpAddr) -> bool {
        self.port.is_gateway_silent(service)
    }

    pub(crate) fn doubted_gateways(&self, now: Instant) -> Vec<(IpAddr, Mac)> {
        self.port.doubted_gateways(now).collect()
    }

    pub(crate) fn confirm_gateway(&mut self, gateway: IpAddr, now: Instant) {
        self.port.confirm_gateway(gateway, now);
    }

    pub(crate) fn confirm_delivery(&mut self, service: IpAddr, at: Instant, now: Instant) {
        self.port.confirm_delivery(service, at, now);
    }

    pub(crate) fn avoid_gateways(&mut self, is_avoided: impl Fn(IpAddr) -> bool) {
        self.port.avoid_gateways(is_avoided);
    }

    pub(crate) fn gateways(&self) -> impl Iterator<Item = GatewayState> {
        self.port.gateways()
    }

    /// The MAC of an on-link peer, if the last frame was ARP or neighbour discovery that gave one.
    pub(crate) fn poll_neighbour(&mut self) -> Option<(IpAddr, Mac)> {
        self.port.poll_neighbour()
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.port.deadline()
    }
}
