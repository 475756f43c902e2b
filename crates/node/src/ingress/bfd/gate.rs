//! Which BFD packets an ingress node passes on, and whether it is flooded with others (I11).

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use wire::Udp;

use crate::directory::Directory;
use crate::peer_bfd::{BFD_PACKETS_PER_TURN, BfdPacket, discriminator, mark};
use crate::view::View;

/// For each peer. No honest one sends more than two, unless they have waited for this thread.
const MOST_PER_TICK: u8 = 4;
/// Of all peers together that have no connection.
const MOST_UNCONNECTED_PER_TICK: usize = 256;
/// Far fewer than fill the kernel's queue.
const FLOOD_PER_TICK: usize = 256;
const AFTER_FLOOD: Duration = Duration::from_secs(1);
/// Long enough to break a run of answers.
const AFTER_BACKLOG: Duration = crate::clock::TICK.saturating_mul(4);
/// Where Your Discriminator begins in a packet.
const MARK_AT: usize = 8;

#[derive(Default)]
pub(super) struct Gate {
    /// In this tick. Packets without our discriminator can be forged, and so are counted apart.
    passed: BTreeMap<(IpAddr, [bool; 2]), u8>,
    unconnected: usize,
    /// Those that were dropped, and had shared the kernel's queue with the packets of sessions that are up.
    dropped: usize,
    flooded_until: Option<Instant>,
    /// All from that queue, since the last step.
    read: usize,
    behind_until: Option<Instant>,
}

impl Gate {
    pub(super) fn admit(
        &mut self,
        udp: &Udp<'_>,
        view: &View,
        directory: &Directory,
        now: Instant,
    ) -> Option<BfdPacket> {
        let packet = self.check(udp, view, directory);
        if udp.body.get(MARK_AT) != Some(&mark(view.map.bfd_key)) {
            return packet;
        }
        self.read += 1;
        if self.read >= BFD_PACKETS_PER_TURN {
            self.behind_until = Some(now + AFTER_BACKLOG);
        }
        if packet.is_none() {
            self.dropped += 1;
            if self.dropped >= FLOOD_PER_TICK {
                if self.flooded_until < Some(now) {
                    tracing::warn!(from = %udp.src, "too many BFD packets come, so only hold timers find dead peers for now");
                }
                self.flooded_until = Some(now + AFTER_FLOOD);
            }
        }
        packet
    }

    fn check(&mut self, udp: &Udp<'_>, view: &View, directory: &Directory) -> Option<BfdPacket> {
        let (peer, is_multihop) = (udp.src, udp.port == bfd::MULTIHOP_PORT);
        let is_near = match udp.port {
            // RFC 5881 section 5.
            bfd::SINGLE_HOP_PORT => udp.ttl == u8::MAX,
            bfd::MULTIHOP_PORT => view.config.peer(peer)?.group.accepts_ttl(udp.ttl),
            _ => false,
        };
        let packet = bfd::Packet::parse(udp.body)?;
        let named = packet.your_discriminator;
        let is_ours = named == discriminator(view.map.bfd_key, peer);
        let is_connected = directory.is_connected(peer);
        // The peer's BFD may have outlived its BGP session, or our last generation.
        let may_be_left_up = || {
            packet.state == bfd::State::Up
                && (is_connected || self.unconnected < MOST_UNCONNECTED_PER_TICK)
                && view.config.peer(peer).is_some()
        };
        let is_valid = is_near
            && view.config.address_towards(peer) == Some(udp.dst)
            && (is_connected && (named == 0 || is_ours) || may_be_left_up())
            && udp.is_intact();
        let count = is_valid.then(|| {
            self.passed
                .entry((peer, [named == 0, is_ours]))
                .or_default()
        })?;
        self.unconnected += usize::from(!is_connected && *count < MOST_PER_TICK);
        *count = count.saturating_add(1);
        let bytes = *udp.body.first_chunk().filter(|_| *count <= MOST_PER_TICK)?;
        Some(BfdPacket {
            peer,
            is_multihop,
            ttl: udp.ttl,
            bytes,
        })
    }

    /// Whether the kernel may still hold, or have lately dropped, packets of sessions that are up.
    pub(super) fn is_flooded(&self, now: Instant) -> bool {
        Some(now) < self.flooded_until.max(self.behind_until)
    }

    pub(super) fn end_turn(&mut self) {
        self.read = 0;
    }

    pub(super) fn tick(&mut self) {
        (self.passed, self.dropped) = Default::default();
    }
}
