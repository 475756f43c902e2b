//! What a segment's signature covers: TCP-MD5 (RFC 2385) and TCP-AO (RFC 5925).

use std::ops::Range;
use std::sync::Arc;

use ao::{MOST_MAC_BYTES, MasterKey, Streams, TrafficKey};
use tcp::{Flags, Transmit};

use crate::frame::TCP_CHECKSUM_AT;

pub(crate) const FIXED_BYTES: usize = 20;
/// Its kind, its length, KeyID and RNextKeyID.
pub(crate) const AO_HEAD_BYTES: usize = 4;

/// How to sign a transmit.
#[derive(Clone)]
pub enum Signing {
    /// With this TCP-MD5 secret.
    Md5(Arc<[u8]>),
    /// With TCP-AO.
    Ao {
        /// The current key.
        key: Arc<MasterKey>,
        /// The RNextKeyID: which key the peer should sign with.
        wanted_id: u8,
        /// Where the connection stands.
        streams: Streams,
    },
}

impl From<&[u8]> for Signing {
    fn from(secret: &[u8]) -> Signing {
        Signing::Md5(secret.into())
    }
}

impl std::fmt::Debug for Signing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Signing")
    }
}

/// The ids in a segment's TCP-AO option.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyIds {
    /// The KeyID: which key it is signed with.
    pub used: u8,
    /// The RNextKeyID: which key its sender wants to receive.
    pub wanted: u8,
}

/// What a TCP-MD5 signature covers before the payload and the key. `tcp` starts with the fixed header, whose
/// checksum counts as zero.
pub(crate) fn signed_parts<'a>(pseudo_header: &'a [u8], tcp: &'a [u8]) -> [&'a [u8]; 4] {
    let (before, after) = (..TCP_CHECKSUM_AT, TCP_CHECKSUM_AT + 2..FIXED_BYTES);
    [pseudo_header, &tcp[before], &[0, 0], &tcp[after]]
}

/// The ISNs of a segment's sender and receiver, if it is a SYN, which says them itself.
pub(crate) fn isns_of_syn(flags: Flags, seq: u32, ack: u32) -> Option<[u32; 2]> {
    let acknowledged = flags.contains(Flags::ACK).then(|| ack.wrapping_sub(1));
    (flags.contains(Flags::SYN)).then(|| [seq, acknowledged.unwrap_or(0)])
}

/// A traffic key is derived for each transmit, and not kept, as that costs a fifth of one full segment's MAC.
pub(crate) fn sending_key(key: &MasterKey, streams: Streams, it: &Transmit) -> TrafficKey {
    let isns = isns_of_syn(it.flags, it.seq, it.ack);
    let isns = isns.unwrap_or([streams.ours.isn, streams.theirs.isn]);
    key.traffic_key(it.src, it.dst, isns)
}

/// What a MAC covers (RFC 5925, section 5.1).
pub(crate) struct Covered<'a> {
    pub(crate) extension: u32,
    pub(crate) pseudo_header: &'a [u8],
    /// With all its options.
    pub(crate) header: &'a [u8],
    /// Where the TCP-AO option is in that.
    pub(crate) option: Range<usize>,
    pub(crate) payload: &'a [u8],
}

impl Covered<'_> {
    pub(crate) fn mac(&self, key: &TrafficKey, covers_options: bool) -> [u8; MOST_MAC_BYTES] {
        // One piece, as a MAC takes long over each.
        let mut head = smallvec::SmallVec::<[u8; 104]>::from_slice(&self.extension.to_be_bytes());
        for part in signed_parts(self.pseudo_header, self.header) {
            head.extend_from_slice(part);
        }
        let options = match covers_options {
            true => FIXED_BYTES..self.header.len(),
            false => self.option.clone(),
        };
        let option_at = head.len() + self.option.start - options.start;
        head.extend_from_slice(&self.header[options]);
        head[option_at + AO_HEAD_BYTES..option_at + self.option.len()].fill(0);
        key.mac(&[&head, self.payload])
    }
}
