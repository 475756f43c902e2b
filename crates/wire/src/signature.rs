//! TCP-MD5 (RFC 2385).
//!
//! MD5 cannot be hurried within one message, but a processor's vector lanes can hash many messages
//! side by side. So the segments of a transmit are signed together. Those that arrive are checked
//! one by one, with the usual library.

use bytes::Bytes;
use md5::{Digest, Md5};

use crate::frame::TCP_CHECKSUM_AT;

pub(crate) const SIGNATURE_BYTES: usize = 16;
/// Options are not signed.
const COVERED_HEADER_BYTES: usize = 20;
/// An IPv6 pseudo-header, and the TCP header.
const MOST_HEADER_BYTES: usize = 40 + COVERED_HEADER_BYTES;

pub(crate) type Signature = [u8; SIGNATURE_BYTES];

/// What is signed before the payload and the key. The checksum counts as zero.
fn headers<'a>(pseudo_header: &'a [u8], tcp: &'a [u8]) -> [&'a [u8]; 4] {
    let after_checksum = &tcp[TCP_CHECKSUM_AT + 2..COVERED_HEADER_BYTES];
    [
        pseudo_header,
        &tcp[..TCP_CHECKSUM_AT],
        &[0, 0],
        after_checksum,
    ]
}

/// Whether `given` is right. `tcp` starts with the segment's header.
pub(crate) fn holds(
    given: Signature,
    pseudo_header: &[u8],
    tcp: &[u8],
    payload: &[u8],
    key: &[u8],
) -> bool {
    let parts = headers(pseudo_header, tcp)
        .into_iter()
        .chain([payload, key]);
    let right = parts.fold(Md5::new(), Md5::chain_update).finalize();
    // One wide comparison, so that its time does not tell how many bytes matched.
    u128::from_ne_bytes(right.into()) == u128::from_ne_bytes(given)
}

/// Segments that wait for their signatures.
pub(crate) struct Signer<'a> {
    key: &'a [u8],
    /// The messages to hash, end to end.
    bytes: Vec<u8>,
    lengths: Vec<usize>,
}

impl<'a> Signer<'a> {
    /// A signer with room for so many segments, which carry `payload_bytes` in all.
    pub(crate) fn new(key: &'a [u8], segments: usize, payload_bytes: usize) -> Self {
        Self {
            key,
            bytes: Vec::with_capacity(payload_bytes + segments * (MOST_HEADER_BYTES + key.len())),
            lengths: Vec::with_capacity(segments),
        }
    }

    pub(crate) fn push(&mut self, pseudo_header: &[u8], tcp: &[u8], payload: &[Bytes]) {
        let start = self.bytes.len();
        let payload = payload.iter().map(|piece| &piece[..]);
        let parts = headers(pseudo_header, tcp).into_iter().chain(payload);
        for part in parts.chain([self.key]) {
            self.bytes.extend_from_slice(part);
        }
        self.lengths.push(self.bytes.len() - start);
    }

    /// The signatures, in the order of their segments.
    pub(crate) fn finish(self) -> Vec<Signature> {
        let mut rest = self.bytes.as_slice();
        let messages = self.lengths.iter().map_while(|&len| rest.split_off(..len));
        let mut signatures = vec![Signature::default(); self.lengths.len()];
        md5_many::md5_many(&messages.collect::<Vec<_>>(), &mut signatures);
        signatures
    }
}
