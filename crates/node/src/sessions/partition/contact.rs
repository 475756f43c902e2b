//! What a group's sessions show of the way to their peers, for the failure detector.

use std::time::Instant;

use cluster::{Answers, PeerCensus};

use super::Slots;
use crate::sessions::session::Session;

/// The arrays are by IP version.
#[derive(Clone, Copy, Default)]
pub(crate) struct Contact {
    pub(crate) longest_hold_time: u16,
    /// If there are peers behind a gateway: when one last acknowledged bytes from our own port.
    pub(crate) delivered_at: [Option<Option<Instant>>; 2],
    pub(crate) answers: [Answers; 2],
    pub(crate) census: PeerCensus,
}

impl Contact {
    fn and(self, other: Contact) -> Contact {
        Contact {
            longest_hold_time: self.longest_hold_time.max(other.longest_hold_time),
            delivered_at: [0, 1].map(|it| self.delivered_at[it].max(other.delivered_at[it])),
            answers: [0, 1].map(|it| self.answers[it].max(other.answers[it])),
            census: self.census.and(other.census),
        }
    }
}

impl super::owner::Owner {
    /// Every KEEPALIVE is a delivery, which is to cost no other part of the summary.
    pub(super) fn note_deliveries(&mut self) {
        let is_outdated = self.sessions.summary.contact.get().is_some_and(|known| {
            let known = |it: &Session| known.delivered_at[usize::from(it.address().is_ipv6())];
            (self.sessions.changed()).any(|it| it.transport.delivered_at() > known(it).flatten())
        });
        if is_outdated {
            self.sessions.summary.contact.take();
        }
    }
}

impl Slots {
    pub(crate) fn contact(&self, now: Instant) -> Contact {
        let of = |session| self.contact_of(session, now);
        let mut contact = self.owned.values().fold(Contact::default(), |all, owner| {
            let lasting = owner.sessions.summary.contact.get_or_init(|| {
                let mut it =
                    (owner.sessions.iter().filter_map(of)).fold(Contact::default(), Contact::and);
                // The other answers change with time, and their sessions stay awake.
                it.answers = it.answers.map(|it| {
                    if it == Answers::Some {
                        it
                    } else {
                        Answers::NotAsked
                    }
                });
                it.census = PeerCensus::default();
                it
            });
            let doubtful = (owner.sessions.awake()).filter(|it| !it.transport.is_answered());
            doubtful
                .filter_map(of)
                .fold(all.and(*lasting), Contact::and)
        });
        contact.census.probes = self.view.map.peer_probes;
        contact
    }

    fn contact_of(&self, session: &Session, now: Instant) -> Option<Contact> {
        let (peer, hold_time) = (session.address(), session.fsm.agreement()?.hold_time);
        let mut contact = Contact {
            // A peer without a hold timer waits for us as long as can be said.
            longest_hold_time: if hold_time == 0 { u16::MAX } else { hold_time },
            ..Contact::default()
        };
        let version = usize::from(peer.is_ipv6());
        if session.fsm.has_connection() {
            let answers = session.transport.answers(now);
            contact.answers[version] = answers;
            contact.census.awaited = u32::from(answers == Answers::Awaited);
            if answers == Answers::None {
                contact.census.silent[version] = 1;
                contact.census.shortest_hold_time = (hold_time > 0).then_some(hold_time);
            }
        }
        if !(self.view.config.steering.on_link.iter()).any(|it| it.contains(&peer)) {
            contact.delivered_at[version] = Some(session.transport.delivered_at());
        }
        Some(contact)
    }
}
