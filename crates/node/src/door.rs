//! The peer-facing link. Any node takes in a packet for the service address; only the peer's owner
//! answers it, and everyone else hands it on.

use std::collections::VecDeque;
use std::time::Instant;

use cluster::NodeId;
use config::Peer;
use wire::{Frame, Inbound, Layout, Mac, Packet, Port};

use crate::view::View;

/// Always the largest, so that a peer may demand GTSM (RFC 5082) without telling us.
const TTL: u8 = 255;

pub(crate) struct Door {
    pub(crate) mtu: u16,
    mac: Mac,
    port: Port,
    wake_peers: bool,
    node_macs: Vec<Mac>,
    /// Emptied after every step, which bounds what is put in.
    outgoing: VecDeque<Frame>,
}

impl Door {
    pub(crate) fn new(mac: Mac, mtu: u16, view: &View) -> Door {
        Door {
            mtu,
            mac,
            port: Port::new(layout(mac, view)),
            wake_peers: false,
            node_macs: Vec::new(),
            outgoing: VecDeque::new(),
        }
    }

    pub(crate) fn follow(&mut self, view: &View, now: Instant) {
        self.port.set_layout(layout(self.mac, view));
        self.wake_peers = view.config.steering.wake_peers;
        self.node_macs = view.map.nodes.values().map(|node| Mac(node.mac)).collect();
        let doors = view.config.doors().into_iter().zip(&view.map.doors);
        let held = doors.filter(|&(_, &holder)| holder == view.me && view.tenure().is_some());
        self.port
            .hold_doors(held.map(|(door, _)| door).collect(), now);
    }

    /// Returns the packet if it is for a slot of ours.
    pub(crate) fn receive<'a>(
        &mut self,
        frame: &'a [u8],
        view: &View,
        now: Instant,
    ) -> Option<Inbound<'a>> {
        let inbound = self.port.receive(frame, now);
        let peer = match &inbound {
            Inbound::Tcp(packet) => packet.segment.src.ip(),
            Inbound::TooBig { peer, .. } => *peer,
            Inbound::Other => return None,
        };
        let owner = view.slot(cluster::slot_of(peer)).owner;
        if owner != view.me {
            self.hand_on(frame, owner, view);
        }
        (owner == view.me).then_some(inbound)
    }

    fn hand_on(&mut self, frame: &[u8], owner: NodeId, view: &View) {
        // Two nodes whose maps differ must not play ping-pong, so a frame is handed on only once.
        let handed_on = wire::source_mac(frame).is_some_and(|mac| self.node_macs.contains(&mac));
        if let Some(node) = view.map.nodes.get(&owner)
            && node.tenure.is_some()
            && !handed_on
        {
            self.outgoing
                .push_back(self.port.hand_on(frame, Mac(node.mac)));
        }
    }

    pub(crate) fn send(&mut self, transmit: tcp::Transmit, peer: Option<&Peer>, now: Instant) {
        self.port
            .send(transmit, TTL, password(peer), &mut self.outgoing, now);
    }

    /// Prompts a peer that has backed off to resend from `sequence` at once.
    pub(crate) fn wake(&mut self, tcp: &tcp::Opened, sequence: u32, now: Instant) {
        if self.wake_peers {
            self.port
                .wake(tcp.local, tcp.remote, sequence, &mut self.outgoing, now);
        }
    }

    pub(crate) fn poll_frame(&mut self, now: Instant) -> Option<Frame> {
        self.port
            .poll_frame(now)
            .or_else(|| self.outgoing.pop_front())
    }

    /// Drops what may not be sent. To TCP that is ordinary loss.
    pub(crate) fn discard(&mut self) {
        self.outgoing.clear();
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.port.deadline()
    }
}

/// Whether a packet is whole, signed as the peer must sign it, and from near enough.
pub(crate) fn is_genuine(packet: &Packet<'_>, peer: Option<&Peer>) -> bool {
    let hops = peer.and_then(|peer| peer.group.ttl_security);
    hops.is_none_or(|hops| TTL - packet.ttl < hops) && packet.verify(password(peer))
}

fn password(peer: Option<&Peer>) -> Option<&[u8]> {
    Some(peer?.group.password.as_ref()?.as_bytes())
}

fn layout(mac: Mac, view: &View) -> Layout {
    Layout {
        mac,
        addresses: view.config.router.addresses.clone(),
        gateways: view.config.steering.gateways.clone(),
        on_link: view.config.steering.on_link.clone(),
    }
}
