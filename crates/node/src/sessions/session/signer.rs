//! Which key of its chain a connection signs with (RFC 4808).
//!
//! A TCP-MD5 signature names no key, and a peer that has changed its key silently drops what is signed
//! with the old one. So we follow the peer, and while its key is in doubt we use all. A signature is no
//! byte of the stream, so I2 holds whichever we use.

use std::sync::Arc;
use std::time::Instant;

use config::{Key, KeyChain, Peer};
use tcp::{Flags, Transmit};
use wire::Packet;

use super::Fsm;
use crate::segments::{self, Outbound, Refusal};
use crate::sessions::journal::Record;

pub(super) struct Signer {
    /// The last with which the peer has moved either stream forward. None if the connection is unsigned.
    key: Option<Key>,
    chain: Option<Arc<KeyChain>>,
    /// From this time on, unless the peer is heard.
    in_doubt_from: Option<Instant>,
    /// One record of a key is on its way at a time, however often the peer changes it (I11).
    is_committing: bool,
}

impl Signer {
    /// It knows no other key until it is configured.
    pub(super) fn new(key: Option<&Key>) -> Signer {
        Signer {
            key: key.cloned(),
            chain: None,
            in_doubt_from: None,
            is_committing: false,
        }
    }

    pub(super) fn configure(&mut self, peer: Option<&Peer>) {
        let chain = peer.and_then(|it| it.group.keys.clone());
        self.chain = chain.filter(|_| self.key.is_some());
    }

    pub(super) fn key(&self) -> Option<&Key> {
        self.key.as_ref()
    }

    fn other_keys(&self) -> impl Iterator<Item = &Key> {
        let all = self.chain.iter().flat_map(|it| it.keys());
        all.filter(|&it| Some(it) != self.key())
    }

    /// Checks a packet against the keys, and the TTL limit of `peer`. Returns its key, unless that is the one in use.
    pub(super) fn check(
        &self,
        packet: &Packet<'_>,
        peer: Option<&Peer>,
    ) -> Result<Option<Key>, Refusal> {
        let key = segments::check_with(packet, peer, self.key.iter().chain(self.other_keys()))?;
        Ok(key.filter(|&it| Some(it) != self.key()).cloned())
    }

    /// Takes what [`Self::check`] has returned. A segment that `has_advanced` neither stream may be a
    /// late copy, or a retransmission whose ACK the peer has dropped, and only the next one can tell.
    pub(super) fn hear(
        &mut self,
        other_key: Option<Key>,
        has_advanced: bool,
        fsm: &mut Fsm,
        now: Instant,
    ) {
        self.in_doubt_from = (other_key.is_some() && !has_advanced).then_some(now);
        if let Some(key) = other_key.filter(|_| has_advanced) {
            self.key = Some(key);
            self.record(fsm);
        }
    }

    /// We sign with a key before that commits. A successor that lacks the record finds the key as we did.
    fn record(&mut self, fsm: &mut Fsm) {
        if let Some(key) = self.key.as_ref().filter(|_| !self.is_committing) {
            fsm.propose(Record::Key(key.clone()));
            self.is_committing = true;
        }
    }

    pub(super) fn handle_commit(&mut self, key: &Key, fsm: &mut Fsm) {
        self.is_committing = false;
        if self.key() != Some(key) {
            self.record(fsm);
        }
    }

    /// Doubt begins with the first retransmission, before a stall would have the path blamed (I14). The other
    /// keys get one segment of a transmit, which is enough for an answer, and bounds what a peer can make us waste.
    pub(super) fn sign(
        &mut self,
        transmit: Transmit,
        is_probing: bool,
        out: &mut Vec<Outbound>,
        now: Instant,
    ) {
        if is_probing
            || !transmit.payload.is_empty()
            || transmit.flags.intersects(Flags::SYN | Flags::FIN)
        {
            self.in_doubt_from.get_or_insert(now + tcp::MIN_RTO);
        }
        let is_in_doubt = self.in_doubt_from.is_some_and(|at| now >= at);
        let copy =
            (is_in_doubt && self.other_keys().next().is_some()).then(|| transmit.first_segment());
        out.push(Outbound::signed(transmit, self.key()));
        if let Some(copy) = copy {
            out.extend(
                self.other_keys()
                    .map(|key| Outbound::signed(copy.clone(), Some(key))),
            );
        }
    }
}
