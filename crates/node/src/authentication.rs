//! Which key a segment is signed with, and how to sign the answer: TCP-MD5 (RFC 2385) and TCP-AO (RFC 5925).

use ao::{Stream, Streams};
use config::{Key, Peer};
use tcp::{Connection, Flags};
use wire::{KeyIds, Packet, Signing};

use crate::segments::Refusal;

/// What a genuine segment shows of its sender's keys. With TCP-MD5 the two are the same.
#[derive(Clone, Copy)]
pub(crate) struct Heard<'a> {
    /// It is signed with this one.
    pub(crate) used: &'a Key,
    /// It is to be answered with this one.
    pub(crate) wanted: &'a Key,
}

/// Whether a packet is whole, signed with one of these `keys`, and from near enough for `peer` (RFC 5082).
/// If there is no key, it must be unsigned. `streams` are those of its connection.
pub(crate) fn check<'a>(
    packet: &Packet<'_>,
    peer: Option<&Peer>,
    keys: impl Iterator<Item = &'a Key> + Clone,
    streams: Streams,
) -> Result<Option<Heard<'a>>, Refusal> {
    if peer.is_some_and(|peer| !peer.group.accepts_ttl(packet.ttl)) {
        return Err(Refusal::TooFar { ttl: packet.ttl });
    }
    let has_keys = keys.clone().next().is_some();
    match (packet.key_ids(), packet.is_signed()) {
        (Some(ids), _) => check_ao(packet, ids, keys, streams).map(Some),
        (None, true) if has_keys => check_md5(packet, keys).map(Some),
        (None, true) => Err(Refusal::NeedlesslySigned),
        (None, false) if has_keys => Err(Refusal::Unsigned),
        (None, false) => (packet.verify(None).then_some(None)).ok_or(Refusal::Damaged),
    }
}

fn check_md5<'a>(
    packet: &Packet<'_>,
    keys: impl Iterator<Item = &'a Key>,
) -> Result<Heard<'a>, Refusal> {
    let mut keys = keys.filter(|it| it.md5().is_some()).peekable();
    keys.peek().ok_or(Refusal::LacksAo)?;
    let used = packet.find_key(keys).ok_or(Refusal::WronglySigned)?;
    Ok(Heard { used, wanted: used })
}

fn check_ao<'a>(
    packet: &Packet<'_>,
    ids: KeyIds,
    keys: impl Iterator<Item = &'a Key> + Clone,
    streams: Streams,
) -> Result<Heard<'a>, Refusal> {
    let keys = || keys.clone().filter_map(|it| Some((it, it.ao()?)));
    keys().next().ok_or(Refusal::NeedlessAo)?;
    let named = keys().find(|(_, key)| key.receive_id == ids.used);
    let (used, key) = named.ok_or(Refusal::UnknownKeyId(ids.used))?;
    if !packet.verify_ao(key, streams) {
        return Err(Refusal::WrongMac { key_id: ids.used });
    }
    // A peer that asks for a key that we lack still has the one that it has just used.
    let asked_for = keys().find(|(_, key)| key.send_id == ids.wanted);
    let wanted = asked_for.map_or(used, |it| it.0);
    Ok(Heard { used, wanted })
}

/// How to answer a genuine packet outside any session.
#[derive(Clone, Copy)]
pub(crate) struct Reply<'a> {
    pub(crate) key: Option<&'a Key>,
    peer: &'a Peer,
    streams: Streams,
}

impl<'a> Reply<'a> {
    /// Checks such a packet. Its MAC is that of a handshake, or else of a `former` connection between its ports.
    pub(crate) fn to(
        packet: &Packet<'_>,
        peer: &'a Peer,
        former: Option<Streams>,
    ) -> Result<Reply<'a>, Refusal> {
        let with = |streams| {
            let key = check(packet, Some(peer), peer.group.keys(), streams)?.map(|it| it.wanted);
            Ok(Reply { key, peer, streams })
        };
        match with(packet.opening_streams()) {
            Err(Refusal::WrongMac { .. }) if !packet.segment.flags.contains(Flags::SYN) => {
                (former.and_then(|it| with(it).ok())).ok_or(Refusal::UnknownConnection)
            }
            outcome => outcome,
        }
    }

    pub(crate) fn signing(&self) -> Option<Signing> {
        Some(signing(self.key?, self.peer.group.keys(), self.streams))
    }
}

/// TCP-AO asks the peer for the first key of the `chain` that it could use.
pub(crate) fn signing<'a>(
    key: &Key,
    chain: impl IntoIterator<Item = &'a Key>,
    streams: Streams,
) -> Signing {
    match key {
        Key::Md5(secret) => Signing::Md5(secret.clone()),
        Key::Ao(key) => Signing::Ao {
            wanted_id: (chain.into_iter().find_map(Key::ao))
                .map_or(key.receive_id, |it| it.receive_id),
            key: key.clone(),
            streams,
        },
    }
}

/// The peer's ISN counts as zero until its SYN has come (RFC 5925, section 5.2).
pub(crate) fn streams_of(tcp: &Connection) -> Streams {
    let (ours, theirs) = tcp.isns();
    let stream = |isn, offset| Stream { isn, offset };
    Streams {
        ours: stream(ours, tcp.acked()),
        theirs: stream(theirs.unwrap_or(0), tcp.committed_input()),
    }
}
