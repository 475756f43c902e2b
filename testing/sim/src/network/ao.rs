//! TCP-AO (RFC 5925 and RFC 5926) as a peer has it, without the node's own code.

use std::net::SocketAddr;

use aes::Aes128;
use bytes::Bytes;
use cmac::Cmac;
use hmac::{Hmac, KeyInit, Mac};

use super::frame::{KEYS, octets, pseudo_header};

pub(super) const KIND: u8 = 29;

/// For each of the [`KEYS`]: its algorithm, the length of its MAC, and whether that covers the other options.
const TERMS: [(&str, usize, bool); 3] = [
    ("hmac-sha-1-96", 12, true),
    ("aes-128-cmac-96", 12, false),
    ("hmac-sha-256-128", 16, true),
];
/// A peer's KeyID is so much higher than a node's for the same key.
const PEER_IDS: usize = 100;

/// A key's entry in the nodes' configuration.
pub(crate) fn key_toml(key: usize) -> String {
    let ((algorithm, _, covers), password, id) = (TERMS[key], KEYS[key], PEER_IDS + key);
    format!(
        "[key_chain.ao.key.{key}]\npassword = '{password}'\nalgorithm = '{algorithm}'\n\
         receive_id = {id}\ninclude_options = {covers}"
    )
}

/// What a MAC depends on, beyond its segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Context {
    /// The sender's, then the receiver's.
    pub(crate) isns: [u32; 2],
    pub(crate) extension: u32,
}

impl Context {
    /// Before any wrap.
    pub(crate) fn new(isns: [u32; 2]) -> Context {
        Context { isns, extension: 0 }
    }
}

/// A segment's option. Each has the key that its sender wants to receive.
#[derive(Clone, Debug)]
pub(crate) enum Ao {
    OfPeer(usize, Context),
    /// With the whole segment, which only the peer's connection can check.
    OfNode(usize, Bytes),
}

/// The option of a peer's segment, with a blank MAC.
pub(super) fn blank(key: usize, wanted: usize) -> Vec<u8> {
    let len = 4 + TERMS[key].1;
    let mut option = vec![KIND, len as u8, (PEER_IDS + key) as u8, wanted as u8];
    option.resize(len, 0);
    option
}

/// The key of a node's segment whose first option this is, and the key that it wants.
pub(super) fn keys_of(options: &[u8]) -> Option<(usize, usize)> {
    let &[KIND, _, key, wanted, ..] = options else {
        return None;
    };
    Some((key.into(), usize::from(wanted).checked_sub(PEER_IDS)?))
}

/// Whether a segment whose first option is TCP-AO has the right MAC.
pub(crate) fn verify(ends: [SocketAddr; 2], segment: &[u8], key: usize, context: Context) -> bool {
    segment[24..].starts_with(&mac(ends, segment, key, context))
}

/// That of a segment whose first option is TCP-AO.
pub(super) fn mac(
    [from, to]: [SocketAddr; 2],
    segment: &[u8],
    key: usize,
    context: Context,
) -> Vec<u8> {
    let (_, len, covers_options) = TERMS[key];
    let (header, payload) = segment.split_at(usize::from(segment[12] >> 4) * 4);
    let mut header = header.to_vec();
    header[16..18].fill(0);
    header[24..][..len].fill(0);
    if !covers_options {
        header.truncate(24 + len);
    }
    let prf = |secret: &[u8], text: &[u8]| match key {
        0 => run::<Hmac<sha1::Sha1>>(secret, text),
        1 => run::<Cmac<Aes128>>(secret, text),
        _ => run::<Hmac<sha2::Sha256>>(secret, text),
    };
    let master = match key {
        1 => prf(&[0; 16], KEYS[key].as_bytes()),
        _ => KEYS[key].into(),
    };
    let label = [
        &b"\x01TCP-AO"[..],
        &octets(from.ip()),
        &octets(to.ip()),
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        context.isns.map(u32::to_be_bytes).as_flattened(),
        &[160_u16, 128, 256][key].to_be_bytes(),
    ]
    .concat();
    let pseudo_header = pseudo_header(from.ip(), to.ip(), segment.len());
    let text = [
        &context.extension.to_be_bytes(),
        &pseudo_header[..],
        &header,
        payload,
    ];
    prf(&prf(&master, &label), &text.concat())[..len].to_vec()
}

fn run<M: Mac + KeyInit>(secret: &[u8], text: &[u8]) -> Vec<u8> {
    let mac = M::new_from_slice(secret).expect("a key of the right length");
    mac.chain_update(text).finalize().into_bytes().to_vec()
}
