//! Which key of its chain a connection signs with (RFC 4808, and RFC 5925 section 7.5).
//!
//! We follow the peer: with TCP-MD5 the key that it signs with, and with TCP-AO the one that it asks for.
//! A peer that has changed its key silently drops what is signed with the old one, so while its key is in
//! doubt we use all. A signature is no byte of the stream, so I2 holds whichever we use.

use std::sync::Arc;
use std::time::Instant;

use ao::Streams;
use config::{Key, KeyChain, Peer};
use tcp::{Flags, Transmit};
use wire::Packet;

use super::Fsm;
use crate::authentication::{self, Heard};
use crate::segments::{Outbound, Refusal};
use crate::sessions::journal::Record;

pub(super) struct Signer {
    /// The last that the peer has wanted in a segment that moved either stream forward. None if the connection is unsigned.
    key: Option<Key>,
    /// What the peer signed its last such segment with, if that is another. Only TCP-AO has a key for each direction.
    peer_key: Option<Key>,
    chain: Option<Arc<KeyChain>>,
    /// From this time on, unless the peer is heard.
    in_doubt_from: Option<Instant>,
    /// One record of a key is on its way at a time, however often the peer changes it (I11).
    is_committing: bool,
}

/// The keys of a genuine segment, where they are not the one in use.
#[derive(Default)]
pub(super) struct OtherKeys {
    used: Option<Key>,
    wanted: Option<Key>,
}

impl Signer {
    /// It knows no other key until it is configured.
    pub(super) fn new(key: Option<&Key>) -> Signer {
        Signer {
            key: key.cloned(),
            peer_key: None,
            chain: None,
            in_doubt_from: None,
            is_committing: false,
        }
    }

    /// Returns whether TCP-AO now asks the peer for another key.
    pub(super) fn configure(&mut self, peer: Option<&Peer>) -> bool {
        let wanted_id = |it: &Signer| Some(it.chain().find_map(Key::ao)?.receive_id);
        let (before, chain) = (wanted_id(self), peer.and_then(|it| it.group.keys.clone()));
        self.chain = chain.filter(|_| self.key.is_some());
        self.has_ao() && before.is_some() && before != wanted_id(self)
    }

    pub(super) fn key(&self) -> Option<&Key> {
        self.key.as_ref()
    }

    pub(super) fn peer_key(&self) -> Option<&Key> {
        self.peer_key.as_ref().or(self.key())
    }

    pub(super) fn has_ao(&self) -> bool {
        self.key().is_some_and(|it| it.ao().is_some())
    }

    fn chain(&self) -> impl Iterator<Item = &Key> + Clone {
        self.chain.iter().flat_map(|it| it.keys())
    }

    /// Only a connection's first segment can choose between TCP-MD5 and TCP-AO.
    fn other_keys(&self, is_first: bool) -> impl Iterator<Item = &Key> + Clone {
        let fits = move |own: &Key, it: &Key| own != it && (is_first || own.is_like(it));
        (self.chain()).filter(move |it| self.key().is_some_and(|own| fits(own, it)))
    }

    /// Checks a packet against the keys, and the TTL limit of `peer`.
    pub(super) fn check(
        &self,
        packet: &Packet<'_>,
        peer: Option<&Peer>,
        streams: Streams,
    ) -> Result<OtherKeys, Refusal> {
        let keys = self.key.iter().chain(self.other_keys(false));
        let other = |key: &Key| (Some(key) != self.key()).then(|| key.clone());
        let heard = authentication::check(packet, peer, keys, streams)?;
        Ok(
            heard.map_or_else(OtherKeys::default, |Heard { used, wanted }| OtherKeys {
                used: other(used),
                wanted: other(wanted),
            }),
        )
    }

    /// Takes what [`Self::check`] has returned. A segment that `has_advanced` neither stream may be a
    /// late copy, or a retransmission whose ACK the peer has dropped, and only the next one can tell.
    pub(super) fn hear(
        &mut self,
        others: OtherKeys,
        has_advanced: bool,
        fsm: &mut Fsm,
        now: Instant,
    ) {
        self.in_doubt_from = (others.wanted.is_some() && !has_advanced).then_some(now);
        if !has_advanced {
            return;
        }
        self.peer_key = others.used;
        if let Some(wanted) = others.wanted {
            let before = self.key.replace(wanted);
            self.peer_key = (self.peer_key.take().or(before)).filter(|it| Some(it) != self.key());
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
        streams: Streams,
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
        let is_first = transmit.flags & (Flags::SYN | Flags::ACK) == Flags::SYN;
        let guesses = is_in_doubt.then(|| self.other_keys(is_first));
        let copies = guesses
            .into_iter()
            .flatten()
            .map(|key| self.signed_with(Some(key), transmit.first_segment(), streams));
        let copies = Vec::from_iter(copies);
        out.push(self.signed_with(self.key(), transmit, streams));
        out.extend(copies);
    }

    pub(super) fn signed_with(
        &self,
        key: Option<&Key>,
        transmit: Transmit,
        streams: Streams,
    ) -> Outbound {
        let signing = key.map(|key| authentication::signing(key, self.chain(), streams));
        Outbound::Segment(transmit, signing)
    }
}
