//! A peer on the nodes' link. It has no hold timer, and repeats nothing.

use std::net::{IpAddr, Ipv4Addr};

use bgp::{Attributes, Dialect, Nlri, Prefix};
use tcp::{Flags, Transmit};
use wire::{Inbound, Layout, Mac, Port};

use super::*;

pub(in crate::api) const PEER: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 7));
const SERVICE: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
/// Where a frame's destination lies, behind its virtio header.
pub(super) const DESTINATION: std::ops::Range<usize> = 10..16;

pub(super) struct Peer {
    port: Port,
    /// Each connection has its own, as the last may still be closing.
    tcp_port: u16,
    seq: u32,
    ack: u32,
    window: u16,
    was_reset: bool,
}

impl Peer {
    pub(super) fn receive(&mut self, frame: &[u8]) {
        if let Some(Inbound::Tcp(packet)) = self.port.receive(frame, now())
            && packet.segment.dst.port() == self.tcp_port
        {
            let segment = packet.segment;
            self.was_reset |= segment.flags.contains(Flags::RST);
            let length = segment.payload.len() + usize::from(segment.flags.contains(Flags::SYN));
            self.ack = segment.seq.wrapping_add(length as u32);
        }
    }

    pub(super) fn poll_frame(&mut self) -> Option<wire::Frame> {
        self.port.poll_frame(now())
    }
}

impl Bench {
    /// Establishes the session of [`PEER`], whose import policy refuses all of 198.18.0.0/15.
    pub(in crate::api) async fn connect_peer(&mut self) {
        let text = "steering.on_link = ['192.0.2.0/24']\n".to_owned()
            + &file(self.machines.len())
            + "[[peer]]\naddress = '192.0.2.7'\ngroup = 'g'\n\
               [group.g]\nrole = 'client'\npassive = true\ngraceful_restart = true\nimport = 'in'\n\
               [policy.in]\ndefault = 'accept'\n\
               term = [{ match.prefix = ['198.18.0.0/15 le 32'], then.action = 'reject' }]\n";
        let asked = serde_json::from_value(serde_json::json!({"source": {"text": text}}));
        let applied = configuration::propose(self.api(0), Json(asked.unwrap()));
        _ = self.serve(applied).await.unwrap();
        self.settle().await;
        self.open_session().await;
    }

    pub(in crate::api) async fn open_session(&mut self) {
        self.open_session_with(&[]).await
    }

    pub(in crate::api) fn reset_connection(&mut self) {
        self.send(Flags::RST, Vec::new());
    }

    pub(in crate::api) async fn open_session_with(&mut self, parameters: &[u8]) {
        let mut port = Port::new(Layout {
            mac: Mac([2, 0, 0, 0, 1, 0]),
            addresses: vec![PEER],
            gateways: Vec::new(),
            on_link: Vec::new(),
        });
        port.hold_vips(vec![PEER], now());
        let (seq, ack) = (0, 0);
        self.peer = Some(Peer {
            port,
            tcp_port: self.peer.as_ref().map_or(50_000, |last| last.tcp_port + 1),
            seq,
            ack,
            window: u16::MAX,
            was_reset: false,
        });
        // The first answer is lost for want of ARP.
        for _ in 0..2 {
            self.send(Flags::SYN, Vec::new());
            self.run(1).await;
        }
        self.peer.as_mut().unwrap().seq = 1;
        let more = parameters.len() as u8;
        let open = [0, 29 + more, 1, 4, 0xfd, 0xe8, 0, 0, 192, 0, 2, 7, more];
        let messages = [&[0xff; 16][..], &open, parameters, &[0xff; 16], &[0, 19, 4]];
        for data in [Vec::new(), messages.concat(), Vec::new()] {
            self.send(Flags::ACK, data);
            self.run(1).await;
        }
    }

    pub(in crate::api) fn announce(&mut self, prefix: &str) {
        self.announce_all(&[prefix.to_owned()]);
    }

    /// In one UPDATE.
    pub(in crate::api) fn announce_all(&mut self, prefixes: &[String]) {
        let (mut attrs, mut update) = (Attributes::new(PEER), Vec::new());
        attrs.local_pref = Some(100);
        let nlri = |it: &String| Nlri::from(it.parse::<Prefix>().unwrap());
        let nlri = Vec::from_iter(prefixes.iter().map(nlri));
        let dialect = Dialect {
            four_byte_as: false,
            ..Dialect::default()
        };
        bgp::write_announcements(&mut update, &attrs.to_bytes(), &nlri, &dialect).unwrap();
        self.send(Flags::ACK, update);
    }

    /// The peer acknowledges nothing of its own accord.
    pub(in crate::api) fn acknowledge(&mut self) {
        self.send(Flags::ACK, Vec::new());
    }

    pub(in crate::api) fn shut_window(&mut self) {
        self.peer.as_mut().unwrap().window = 0;
        self.send(Flags::ACK, Vec::new());
    }

    pub(in crate::api) fn was_peer_reset(&self) -> bool {
        self.peer.as_ref().unwrap().was_reset
    }

    /// The owner of the peer's session, and then its standbys.
    pub(in crate::api) fn copies(&self) -> Vec<usize> {
        let map = self.status(self.alive().next().unwrap()).map.unwrap();
        let slot = map.slot(map.slot_of(PEER)).unwrap();
        let nodes = std::iter::once(slot.owner).chain(slot.standbys.iter().map(|it| it.node));
        let number = |node| (0..self.machines.len()).find(|&n| id(n) == node);
        nodes.filter_map(number).collect()
    }

    fn send(&mut self, flags: Flags, data: Vec<u8>) {
        let (owner, peer) = (self.copies()[0], self.peer.as_mut().unwrap());
        let transmit = Transmit {
            src: (PEER, peer.tcp_port).into(),
            dst: (SERVICE, 179).into(),
            seq: peer.seq,
            ack: peer.ack,
            flags,
            window: peer.window,
            options: Default::default(),
            payload: [Bytes::copy_from_slice(&data)].into_iter().collect(),
            mss: 1460,
        };
        peer.seq += data.len() as u32;
        let mut frame = peer.port.frames_to_relay(transmit, 255, None)[0].to_vec();
        frame[DESTINATION].copy_from_slice(&mac(owner));
        let process = self.machines[owner].process.as_mut().unwrap();
        process.worker.handle_packet(&frame, now());
    }
}
