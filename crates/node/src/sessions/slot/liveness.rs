//! Brings BFD's packets, ticks and findings to a group's sessions.

use std::net::IpAddr;
use std::time::Instant;

use cluster::slot_of;

use super::Slots;
use crate::peer_bfd::{BfdPacket, Listening};
use crate::segments::Outbound;
use crate::sessions::session::Session;

impl Slots {
    pub(super) fn run_bfd(&mut self, now: Instant) {
        self.overdue_bfd.clear();
        let key = self.view.map.bfd_key;
        for session in self
            .owned
            .values_mut()
            .flat_map(|it| it.sessions.awake_mut())
        {
            if session.run_bfd(key, &mut self.output.packets, now) {
                self.overdue_bfd.push(session.address());
            }
            self.output.take_events(session);
        }
        for is_ipv6 in [false, true] {
            if self.overdue_bfd.iter().any(|it| it.is_ipv6() == is_ipv6) {
                self.output.packets.push(Outbound::BfdOverdue { is_ipv6 });
            }
        }
    }

    pub(crate) fn handle_bfd(&mut self, packet: BfdPacket, now: Instant) {
        self.with_bfd(packet.peer, |it, out| it.handle_bfd(packet, out, now));
    }

    pub(crate) fn handle_listening(&mut self, listening: Listening, now: Instant) {
        for peer in self.overdue_bfd.clone() {
            self.with_bfd(peer, |it, out| it.handle_listening(listening, out, now));
        }
    }

    fn with_bfd(&mut self, peer: IpAddr, act: impl FnOnce(&mut Session, &mut Vec<Outbound>)) {
        if let Some(owner) = self.owned.get_mut(slot_of(peer))
            && let Some(at) = owner.sessions.find(peer, |it| it.fsm.is_routing())
        {
            act(&mut owner.sessions[at], &mut self.output.packets);
            self.output.take_events(&mut owner.sessions[at]);
        }
    }
}
