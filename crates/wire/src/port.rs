//! A node's presence on the peer-facing link: sorts the frames that arrive, and addresses those
//! that leave.

use std::collections::VecDeque;
use std::iter;
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use ipnet::IpNet;
use tcp::Transmit;

use crate::batch::Outgoing;
use crate::frame::{Arrival, ETHER_TYPE_ARP, Frame, Hop, Mac};
use crate::icmp::{self, TooBig};
use crate::ip::{self, Datagram};
use crate::neighbours::{Discovery, GatewayEvent, GatewayState, Neighbours};
use crate::segment::{Packet, Segments};
use crate::signing::Signing;
use crate::vips::Vips;
use crate::{arp, ndp, probe};

const MAX_ANSWERS: usize = 512;
/// Pings get only a part of the queue, so that a flood of them cannot crowd out ARP.
const MAX_ANSWERS_FOR_ECHO: usize = 64;
/// Each message undoes one doubling of the peer's timer, and six cover an outage of 25 s.
const WAKE_MESSAGES: usize = 6;

/// How this node sits on the link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// The interface's own MAC.
    pub mac: Mac,
    /// The service addresses.
    pub addresses: Vec<IpAddr>,
    /// The next hops towards peers. In each family, the first that works is used.
    pub gateways: Vec<IpAddr>,
    /// The prefixes of peers that sit on the link itself.
    pub on_link: Vec<IpNet>,
}

/// A frame that a peer's owner must see.
#[derive(Clone, Debug)]
pub enum Inbound<'a> {
    /// A segment for a service address.
    Tcp(Packet<'a>),
    /// A router could not forward one of our segments.
    TooBig(TooBig),
}

impl Inbound<'_> {
    /// The peer that it concerns.
    pub fn peer(&self) -> IpAddr {
        match self {
            Inbound::Tcp(packet) => packet.segment.src.ip(),
            Inbound::TooBig(report) => report.remote.ip(),
        }
    }
}

/// One node's attachment to the link.
///
/// After any call that changes it, call [`poll_frame`](Self::poll_frame) until it returns `None`.
/// A node that must fall silent calls [`poll_question`](Self::poll_question) instead.
#[derive(Debug)]
pub struct Port {
    mac: Mac,
    addresses: Vec<IpAddr>,
    /// In each IP version, the service address that was last given up. Its connections have yet to close.
    former: Vec<IpAddr>,
    neighbours: Neighbours,
    vips: Vips,
    in_doubt: bool,
    answers: VecDeque<Frame>,
}

impl Port {
    /// A port that holds no VIPs.
    pub fn new(layout: Layout) -> Self {
        let mut port = Self {
            mac: layout.mac,
            addresses: Vec::new(),
            former: Vec::new(),
            neighbours: Neighbours::default(),
            vips: Vips::default(),
            in_doubt: false,
            answers: VecDeque::new(),
        };
        port.set_layout(layout);
        port
    }

    /// Takes a new configuration. Neighbours that remain are kept, and so are VIPs unless the MAC changes.
    pub fn set_layout(&mut self, layout: Layout) {
        if std::mem::replace(&mut self.mac, layout.mac) != layout.mac {
            // Routers learn the new MAC from the announcements that begin when VIPs are held again.
            self.vips = Vips::default();
            self.answers.clear();
        }
        for &old in (self.addresses.iter()).filter(|it| !layout.addresses.contains(it)) {
            self.former.retain(|it| it.is_ipv4() != old.is_ipv4());
            self.former.push(old);
        }
        self.former.retain(|it| !layout.addresses.contains(it));
        self.addresses = layout.addresses;
        self.neighbours.configure(&layout.gateways, layout.on_link);
    }

    /// The addresses for which it takes segments: the service addresses, and those that they have replaced.
    pub fn destinations(&self) -> Vec<IpAddr> {
        [&self.addresses[..], &self.former].concat()
    }

    fn takes(&self, Packet { segment, .. }: &Packet<'_>) -> bool {
        let dst = segment.dst.ip();
        self.addresses.contains(&dst) || self.former.contains(&dst) && !segment.is_syn()
    }

    /// Pins the gateways that have a MAC here, and frees the others. It follows each new layout.
    pub fn pin_gateways(&mut self, mac_of: impl Fn(IpAddr) -> Option<Mac>) {
        self.neighbours.pin(mac_of);
    }

    /// Uses these gateways only if no other of their family answers.
    pub fn avoid_gateways(&mut self, is_avoided: impl Fn(IpAddr) -> bool) {
        self.neighbours.avoid(is_avoided);
    }

    /// The gateways for which evidence of forwarding is wanted, as ARP or neighbour discovery has gone unanswered.
    pub fn doubted_gateways(&self, now: Instant) -> impl Iterator<Item = (IpAddr, Mac)> {
        self.neighbours.doubted(now)
    }

    /// Takes note that one of those has just forwarded a packet of ours.
    pub fn confirm_gateway(&mut self, gateway: IpAddr, now: Instant) {
        self.neighbours.confirm(gateway, now);
    }

    /// Takes note that a peer behind the gateway, in the IP version of `address`, acknowledged new bytes `at` that time.
    pub fn confirm_delivery(&mut self, address: IpAddr, at: Instant, now: Instant) {
        self.neighbours.confirm_delivery(address, at, now);
    }

    /// What it knows of its gateways, for the ports of other threads.
    pub fn gateways(&self) -> impl Iterator<Item = GatewayState> {
        self.neighbours.gateways()
    }

    /// Takes over what another port knows of them. It follows each new layout.
    pub fn copy_gateways(&mut self, states: &[GatewayState]) {
        self.neighbours.copy_gateways(states);
    }

    /// A peer on the link itself that the last frame has told of.
    pub fn poll_neighbour(&mut self) -> Option<(IpAddr, Mac)> {
        self.neighbours.heard.take()
    }

    /// Takes over what another port has heard of such a peer.
    pub fn copy_neighbour(&mut self, address: IpAddr, mac: Mac, now: Instant) {
        let asks_for = None;
        self.neighbours.learn(
            Discovery {
                mac,
                address,
                asks_for,
                answers_alias: false,
            },
            now,
        );
    }

    /// The last claim that a gateway has another MAC: for each gateway, at most one a second.
    pub fn poll_gateway_event(&mut self, now: Instant) -> Option<GatewayEvent> {
        self.neighbours.poll_event(now)
    }

    /// Answers for and announces exactly these addresses from now on.
    pub fn hold_vips(&mut self, vips: Vec<IpAddr>, now: Instant) {
        if self.vips.hold(&vips, now) {
            // An answer that left late would steal the traffic from the new holder.
            self.answers.clear();
        }
    }

    /// Says whether our VIPs may have moved without our knowledge. If so, their announcements are
    /// not repeated.
    pub fn doubt_vips(&mut self, in_doubt: bool) {
        self.in_doubt = in_doubt;
    }

    /// Sorts a frame, which starts with its `virtio_net_hdr`. Returns `None` if it has been dealt
    /// with, or is not for us.
    pub fn receive<'a>(&mut self, frame: &'a [u8], now: Instant) -> Option<Inbound<'a>> {
        let arrival = Arrival::parse(frame)?;
        self.sort(&arrival, arrival.hop, now)
    }

    /// Sorts a frame that arrived on another node's link, and was carried here whole.
    pub fn receive_carried<'a>(&mut self, frame: &'a [u8], now: Instant) -> Option<Inbound<'a>> {
        let hop = Hop {
            from: Mac::default(),
            to: self.mac,
        };
        self.sort(&Arrival::parse(frame)?, hop, now)
    }

    /// The segment in a frame, if it has one for a service address. Any other frame is left alone.
    pub fn segment_in<'a>(&self, frame: &'a [u8], is_carried: bool) -> Option<Packet<'a>> {
        let is_for_us = |hop: Hop| hop.to == self.mac && hop.from != self.mac;
        let arrival = Arrival::parse(frame).filter(|it| is_carried || is_for_us(it.hop))?;
        let datagram = Datagram::parse(&arrival)?;
        (datagram.header.protocol == ip::TCP)
            .then(|| Packet::parse(datagram, arrival.hop))?
            .filter(|it| self.takes(it))
    }

    fn sort<'a>(&mut self, arrival: &Arrival<'a>, hop: Hop, now: Instant) -> Option<Inbound<'a>> {
        let Hop { from, to } = hop;
        if from == self.mac || (to != self.mac && !to.is_multicast()) {
            return None;
        }
        if arrival.ether_type == ETHER_TYPE_ARP {
            self.handle_discovery(arp::parse(arrival.body)?, now);
            return None;
        }
        let datagram = Datagram::parse(arrival)?;
        let ip::Header { dst, protocol, .. } = datagram.header;
        let for_us = to == self.mac && self.addresses.contains(&dst);
        if protocol == ip::TCP && to == self.mac {
            let packet = Packet::parse(datagram, arrival.hop);
            return packet.filter(|it| self.takes(it)).map(Inbound::Tcp);
        }
        if protocol != icmp::protocol(dst) || !datagram.checksum_holds() {
            return None;
        }
        if let Some(discovery) = ndp::parse(&datagram, from) {
            self.handle_discovery(discovery, now);
        } else if for_us && let Some(report) = icmp::parse_too_big(&datagram) {
            return Some(Inbound::TooBig(report));
        } else if (for_us || self.vips.holds(dst)) && self.answers.len() < MAX_ANSWERS_FOR_ECHO {
            self.answers
                .extend(icmp::echo_reply(&datagram, self.hop_to(from)));
        }
        None
    }

    fn handle_discovery(&mut self, heard: Discovery, now: Instant) {
        self.neighbours.learn(heard, now);
        // An announcement is a question about oneself. Its sender may be the VIP's new holder.
        let Some(target) = heard.asks_for.filter(|target| *target != heard.address) else {
            return;
        };
        let is_ours = self.vips.holds(target) || target == ndp::link_local(self.mac);
        if is_ours && self.answers.len() < MAX_ANSWERS {
            let hop = self.hop_to(heard.mac);
            self.answers.extend(match (target, heard.address) {
                (IpAddr::V4(vip), IpAddr::V4(asker)) => Some(arp::answer(hop, vip, asker)),
                (IpAddr::V6(vip), IpAddr::V6(asker)) => Some(ndp::answer(hop, vip, asker)),
                _ => None,
            });
        }
    }

    /// Appends `transmit`. If the next hop is not known yet it is dropped, and TCP sends it again.
    pub fn send(
        &mut self,
        transmit: Transmit,
        ttl: u8,
        signing: Option<Signing>,
        out: &mut VecDeque<Outgoing>,
        now: Instant,
    ) {
        if let Some(hop) = self.route(transmit.dst.ip(), out, now) {
            out.push_back(segments(transmit, hop, ttl, signing));
        }
    }

    /// The frames for `transmit`, to be [relayed](Self::relay) by another node.
    pub fn frames_to_relay(
        &self,
        transmit: Transmit,
        ttl: u8,
        signing: Option<Signing>,
    ) -> Vec<Vec<u8>> {
        segments(transmit, self.hop_to(self.mac), ttl, signing).into_vecs()
    }

    /// Appends another node's frame, addressed to our own next hop for its peer.
    pub fn relay(&mut self, frame: &[u8], out: &mut VecDeque<Outgoing>, now: Instant) {
        let Some(datagram) = Arrival::parse(frame).and_then(|it| Datagram::parse(&it)) else {
            return;
        };
        self.neighbours.doubt(datagram.header.dst, now);
        if let Some(hop) = self.route(datagram.header.dst, out, now) {
            out.push_back(Frame::readdressed(frame, hop).into());
        }
    }

    /// Asks again for a peer on the link itself that does not answer: its MAC may be a forgery.
    pub fn doubt_neighbour(&mut self, peer: IpAddr, out: &mut VecDeque<Outgoing>, now: Instant) {
        self.neighbours.doubt(peer, now);
        self.route(peer, out, now);
    }

    /// A probe of `mtu` bytes for `dst`. It goes to a node's MAC, or else through the gateway, if
    /// that is known. There is none without a service address of that IP version.
    pub fn probe(&self, to: Option<Mac>, dst: IpAddr, mtu: u16, body: &[u8]) -> Option<Frame> {
        let src = (self.addresses.iter()).find(|it| it.is_ipv4() == dst.is_ipv4())?;
        let to = to.or_else(|| self.neighbours.gateway_mac(dst))?;
        Some(probe::encode(self.hop_to(to), *src, dst, mtu, body))
    }

    /// Appends a datagram from the service address, with the highest TTL. `ports` are ours and the peer's.
    pub fn send_udp(
        &mut self,
        dst: IpAddr,
        ports: [u16; 2],
        body: &[u8],
        out: &mut VecDeque<Outgoing>,
        now: Instant,
    ) {
        let src = (self.addresses.iter().copied()).find(|it| it.is_ipv4() == dst.is_ipv4());
        if let Some((src, hop)) = src.zip(self.route(dst, out, now)) {
            let (protocol, ttl) = (crate::udp::UDP, u8::MAX);
            let header = ip::Header {
                src,
                dst,
                protocol,
                ttl,
            };
            out.push_back(crate::udp::encode(hop, header, ports, body).into());
        }
    }

    /// Like [`Self::send`], but straight back to the sender of `frame`. Nobody is asked for, so a
    /// flood from unused addresses on the link draws no broadcasts.
    pub fn reply(
        &self,
        frame: &[u8],
        transmit: Transmit,
        ttl: u8,
        signing: Option<Signing>,
        out: &mut VecDeque<Outgoing>,
    ) {
        if let Some(to) = crate::source_mac(frame).filter(|mac| !mac.is_multicast()) {
            out.push_back(segments(transmit, self.hop_to(to), ttl, signing));
        }
    }

    /// Appends the ICMP messages that make a peer which has backed off resend at once (RFC 6069).
    /// The sequence number comes from [`tcp::Connection::poll_wake`].
    pub fn wake(
        &mut self,
        local: SocketAddr,
        remote: SocketAddr,
        oldest_unacked_seq: u32,
        out: &mut VecDeque<Outgoing>,
        now: Instant,
    ) {
        if let Some(hop) = self.route(remote.ip(), out, now) {
            let message = icmp::unreachable(hop, local, remote, oldest_unacked_seq);
            out.extend(iter::repeat_n(message.into(), WAKE_MESSAGES));
        }
    }

    /// Appends the ICMP message that makes a peer send smaller segments. Its values come from
    /// [`tcp::Connection::poll_too_big`].
    pub fn too_big(&mut self, report: TooBig, out: &mut VecDeque<Outgoing>, now: Instant) {
        let TooBig {
            local,
            remote,
            quoted_seq,
            mtu,
        } = report;
        if let Some(hop) = self.route(remote.ip(), out, now) {
            out.push_back(icmp::too_big(hop, local, remote, quoted_seq, mtu).into());
        }
    }

    /// Whether this is the MAC of a gateway.
    pub fn is_gateway(&self, mac: Mac) -> bool {
        self.gateways().any(|it| it.mac == Some(mac))
    }

    /// The ICMP messages that send an IPv4 peer to our gateway, if its first hop is this node's `own` address.
    pub fn redirects(
        &self,
        own: IpAddr,
        local: SocketAddr,
        remote: SocketAddr,
        next_seq: u32,
    ) -> Option<[Frame; 2]> {
        let mac = self.neighbours.gateway_mac(remote.ip())?;
        let is_used = |it: &GatewayState| it.address.is_ipv4() && it.mac == Some(mac);
        let (IpAddr::V4(own), IpAddr::V4(gateway)) = (own, self.gateways().find(is_used)?.address)
        else {
            return None;
        };
        Some(icmp::redirects(
            self.hop_to(mac),
            [own, gateway],
            local,
            remote,
            next_seq,
        ))
    }

    /// The ICMP message that sends an IPv4 `peer` from the first of these `hops` towards `local` to the second.
    pub fn redirect_from(&self, hops: [IpAddr; 2], local: IpAddr, peer: IpAddr) -> Option<Frame> {
        let [IpAddr::V4(old), IpAddr::V4(new)] = hops else {
            return None;
        };
        let hop = self.hop_to(self.neighbours.gateway_mac(peer)?);
        let [_, of_no_socket] =
            icmp::redirects(hop, [old, new], (local, 0).into(), (peer, 0).into(), 0);
        Some(of_no_socket)
    }

    fn route(&mut self, peer: IpAddr, out: &mut VecDeque<Outgoing>, now: Instant) -> Option<Hop> {
        let (next_hop, ask) = self.neighbours.route(peer, now);
        if ask {
            out.push_back(self.question(peer).into());
        }
        next_hop.map(|mac| self.hop_to(mac))
    }

    fn hop_to(&self, to: Mac) -> Hop {
        Hop { from: self.mac, to }
    }

    fn question(&self, target: IpAddr) -> Frame {
        match target {
            IpAddr::V4(target) => arp::probe(self.mac, target),
            IpAddr::V6(target) => ndp::probe(self.mac, target),
        }
    }

    /// The next frame that the port sends of its own accord.
    pub fn poll_frame(&mut self, now: Instant) -> Option<Frame> {
        if let Some(vip) = self.vips.poll_announcement(self.in_doubt, now) {
            return Some(match vip {
                IpAddr::V4(vip) => arp::announcement(self.mac, vip),
                IpAddr::V6(vip) => ndp::announcement(self.mac, vip),
            });
        }
        self.poll_question(now).or_else(|| self.answers.pop_front())
    }

    /// Like [`Self::poll_frame`], for a node that must be silent: only questions for the gateways,
    /// which claim nothing.
    pub fn poll_question(&mut self, now: Instant) -> Option<Frame> {
        let (gateway, mac, is_from_alias) = self.neighbours.poll_question(now)?;
        let probe = match gateway {
            IpAddr::V4(gateway) if is_from_alias => arp::request_from_alias(self.mac, gateway),
            _ => self.question(gateway),
        };
        Some(match mac {
            Some(mac) => Frame::readdressed(&probe.head, self.hop_to(mac)),
            None => probe,
        })
    }

    /// Whether the gateways of the same IP version as `address` have stopped answering.
    pub fn is_gateway_silent(&self, address: IpAddr) -> bool {
        self.neighbours.is_gateway_silent(address)
    }

    /// Whether `peer` is behind a gateway that has stopped answering.
    pub fn misses_gateway_to(&self, peer: IpAddr) -> bool {
        self.neighbours.misses_gateway_to(peer)
    }

    /// When [`Self::poll_frame`] must next be called, given that it has just returned `None`.
    pub fn deadline(&self) -> Option<Instant> {
        self.vips
            .deadline()
            .into_iter()
            .chain(self.neighbours.deadline())
            .min()
    }
}

fn segments(transmit: Transmit, hop: Hop, ttl: u8, signing: Option<Signing>) -> Outgoing {
    Outgoing::Segments(Segments {
        transmit,
        hop,
        ttl,
        signing,
    })
}
