//! Brings BFD's packets, ticks and findings to a group's sessions.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::Role;

use super::Slots;
use crate::peer_bfd::{BfdPacket, Listening, Scope, discriminator};
use crate::segments::Outbound;
use crate::sessions::session::{Session, answer_left_up};
use crate::view::View;

/// Of a peer that has no connection, the last packet is kept for so long.
const LEFT_UP_TIME: Duration = Duration::from_secs(5);
const MOST_LEFT_UP: usize = 1 << 14;

impl Slots {
    pub(super) fn run_bfd(&mut self, now: Instant) {
        self.overdue_bfd.clear();
        (self.bfd_left_up).retain(|_, (_, at)| now < *at + LEFT_UP_TIME);
        let key = self.view.map.bfd_key;
        for session in self
            .owned
            .values_mut()
            .flat_map(|it| it.sessions.awake_mut())
        {
            if session.run_bfd(key, &mut self.output.packets, now) {
                let peer = session.address();
                // A gateway excuses no longer a silence than the peer would bear from us.
                let skips_gateway = session.is_long_silent(now);
                self.overdue_bfd.push((
                    peer,
                    Scope {
                        is_ipv6: peer.is_ipv6(),
                        skips_gateway,
                    },
                ));
            }
            self.output.take_events(session);
        }
        for scope in Scope::all() {
            if self.overdue_bfd.iter().any(|it| it.1 == scope) {
                self.output.packets.push(Outbound::BfdOverdue(scope));
            }
        }
    }

    pub(super) fn note_former_leases(&mut self, old: &View, now: Instant) {
        let view = &self.view;
        let is_taken = |&slot: &_| {
            view.slot(slot).owner == view.me
                && view.map.role(old.slot(slot).owner) >= Role::Suspended
        };
        if self.share.iter().any(is_taken) {
            self.former_lease_end = Some(now + cluster::SILENT_AFTER);
        }
    }

    /// Whether this packet would bring BFD up while a former owner may still tell the peer that it is down.
    fn is_premature(&mut self, arrived: BfdPacket, now: Instant) -> bool {
        let begins = |it: bfd::Packet| matches!(it.state, bfd::State::Down | bfd::State::Init);
        let is_up = |it: &Session| it.replica.bfd_patience().is_some();
        Some(now) < self.former_lease_end
            && bfd::Packet::parse(&arrived.bytes).is_some_and(begins)
            && (self.owned.get_mut(self.view.slot_of(arrived.peer)))
                .is_none_or(|it| it.sessions.find(arrived.peer, is_up).is_none())
    }

    pub(crate) fn handle_bfd(&mut self, arrived: BfdPacket, now: Instant) {
        if self.is_premature(arrived, now) {
            return;
        }
        let (peer, key) = (arrived.peer, self.view.map.bfd_key);
        let (Some(packet), Some(owner)) = (
            bfd::Packet::parse(&arrived.bytes),
            self.owned.get_mut(self.view.slot_of(peer)),
        ) else {
            return;
        };
        let has = |is_such: fn(&Session) -> bool| owner.sessions.find(peer, is_such).is_some();
        if [0, discriminator(key, peer)].contains(&packet.your_discriminator)
            && has(Session::has_bfd)
        {
            self.with_bfd(peer, |it, out| it.handle_bfd(arrived, out, now));
        } else if packet.state == bfd::State::Up {
            let group = self.view.config.peer(peer).map(|it| &it.group);
            let settings = group.and_then(|it| it.bfd);
            let is_connected = has(|it| it.fsm.peering().is_some());
            let may_keep_routes = group.is_some_and(|it| it.graceful_restart.is_some());
            // Until the peer connects, its BFD may be all that tells it of the end of its last session.
            if settings.is_none() || is_connected {
                (self.output.packets).extend(answer_left_up(
                    arrived,
                    settings,
                    is_connected || may_keep_routes,
                    key,
                    now,
                ));
            } else if self.bfd_left_up.len() < MOST_LEFT_UP {
                self.bfd_left_up.insert(peer, (arrived, now));
            }
        }
    }

    pub(crate) fn handle_late_admin_down(
        &mut self,
        arrived: BfdPacket,
        age: Duration,
        now: Instant,
    ) {
        self.with_bfd(arrived.peer, |it, _| {
            it.handle_late_admin_down(arrived, age, now)
        });
    }

    /// A connection with this peer is being opened. Its BFD may be about to expire, so it is answered ahead of our OPEN.
    pub(super) fn keep_bfd_up(&mut self, peer: IpAddr, now: Instant) {
        if let Some((last, _)) = self.bfd_left_up.remove(&peer) {
            let settings = self.view.config.peer(peer).and_then(|it| it.group.bfd);
            (self.output.packets).extend(answer_left_up(
                last,
                settings,
                true,
                self.view.map.bfd_key,
                now,
            ));
        }
    }

    pub(crate) fn handle_listening(&mut self, listening: Listening, now: Instant) {
        for (peer, scope) in self.overdue_bfd.clone() {
            if scope == listening.scope {
                self.with_bfd(peer, |it, out| it.handle_listening(listening, out, now));
            }
        }
    }

    fn with_bfd(&mut self, peer: IpAddr, act: impl FnOnce(&mut Session, &mut Vec<Outbound>)) {
        if let Some(owner) = self.owned.get_mut(self.view.slot_of(peer))
            && let Some(at) = owner.sessions.find(peer, |it| it.fsm.is_routing())
        {
            act(&mut owner.sessions[at], &mut self.output.packets);
            self.output.take_events(&mut owner.sessions[at]);
        }
    }
}
