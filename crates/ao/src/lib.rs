//! The keys and MACs of TCP-AO (RFC 5925 and RFC 5926).
//!
//! Nothing here is state. A traffic key follows from a master key and a connection's ends and ISNs, and
//! the sequence number extension from a stream offset. So whatever can take a connection over can sign for it.

use std::net::{IpAddr, SocketAddr};

use aes::Aes128Enc;
use cmac::Cmac;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha1::Sha1;
use sha2::Sha256;

/// No algorithm puts more of its MAC into a segment.
pub const MOST_MAC_BYTES: usize = 16;

/// A MAC, and the key derivation that goes with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    /// RFC 5926, section 3.2.1.
    #[serde(rename = "hmac-sha-1-96")]
    HmacSha1,
    /// RFC 5926, section 3.2.2.
    #[serde(rename = "aes-128-cmac-96")]
    AesCmac,
    /// In no RFC. It derives keys of 256 bits, as Linux does.
    #[serde(rename = "hmac-sha-256-128")]
    HmacSha256,
    /// The same, as BIRD has it.
    #[serde(rename = "hmac-sha-256-96")]
    ShortHmacSha256,
}

impl Algorithm {
    /// All that there are.
    pub const ALL: [Algorithm; 4] = [
        Self::HmacSha1,
        Self::AesCmac,
        Self::HmacSha256,
        Self::ShortHmacSha256,
    ];

    /// As the configuration and the hand-over spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::HmacSha1 => "hmac-sha-1-96",
            Self::AesCmac => "aes-128-cmac-96",
            Self::HmacSha256 => "hmac-sha-256-128",
            Self::ShortHmacSha256 => "hmac-sha-256-96",
        }
    }

    /// How much of the MAC a segment carries.
    pub fn mac_bytes(self) -> usize {
        match self {
            Self::HmacSha1 | Self::AesCmac | Self::ShortHmacSha256 => 12,
            Self::HmacSha256 => MOST_MAC_BYTES,
        }
    }
}

/// A master key tuple (RFC 5925, section 3.1), for whichever connections are given it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MasterKey {
    /// How it signs.
    pub algorithm: Algorithm,
    /// The KeyID in our segments.
    pub send_id: u8,
    /// The KeyID in the peer's.
    pub receive_id: u8,
    /// Whether the MAC covers the other TCP options.
    pub covers_options: bool,
    /// Of any length.
    pub secret: Vec<u8>,
}

impl std::fmt::Debug for MasterKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (f.debug_struct("MasterKey").field("send_id", &self.send_id)).finish_non_exhaustive()
    }
}

impl MasterKey {
    /// The key for segments from `src` to `dst`, whose ISNs these are. A SYN without an ACK
    /// has zero for the second (RFC 5925, section 5.2).
    pub fn traffic_key(&self, src: SocketAddr, dst: SocketAddr, isns: [u32; 2]) -> TrafficKey {
        TrafficKey(match self.algorithm {
            Algorithm::HmacSha1 => Keyed::Sha1(derive(&self.secret, src, dst, isns)),
            Algorithm::HmacSha256 | Algorithm::ShortHmacSha256 => {
                Keyed::Sha256(derive(&self.secret, src, dst, isns))
            }
            Algorithm::AesCmac if self.secret.len() == 16 => {
                Keyed::Aes(derive(&self.secret, src, dst, isns))
            }
            // RFC 5926, section 3.1.1.2.
            Algorithm::AesCmac => {
                let extractor = keyed::<Cmac<Aes128Enc>>(&[0; 16]).chain_update(&self.secret);
                Keyed::Aes(derive(&extractor.finalize().into_bytes(), src, dst, isns))
            }
        })
    }
}

fn keyed<M: KeyInit>(key: &[u8]) -> M {
    M::new_from_slice(key).expect("HMAC takes any key, and CMAC is given 16 bytes")
}

/// RFC 5926, section 3.1.1. Each algorithm's key is as long as its output, so one round is enough.
fn derive<M: Mac + KeyInit>(master: &[u8], src: SocketAddr, dst: SocketAddr, isns: [u32; 2]) -> M {
    let mut kdf = keyed::<M>(master).chain_update(b"\x01TCP-AO");
    for end in [src, dst] {
        match end.ip() {
            IpAddr::V4(address) => kdf.update(&address.octets()),
            IpAddr::V6(address) => kdf.update(&address.octets()),
        }
    }
    kdf.update(
        [src.port(), dst.port()]
            .map(u16::to_be_bytes)
            .as_flattened(),
    );
    kdf.update(isns.map(u32::to_be_bytes).as_flattened());
    kdf.update(&(8 * M::output_size() as u16).to_be_bytes());
    keyed(&kdf.finalize().into_bytes())
}

/// The key of one direction of one connection.
pub struct TrafficKey(Keyed);

#[allow(clippy::large_enum_variant)]
enum Keyed {
    Sha1(Hmac<Sha1>),
    Aes(Cmac<Aes128Enc>),
    Sha256(Hmac<Sha256>),
}

impl TrafficKey {
    /// The MAC of these parts. A segment carries its first [`Algorithm::mac_bytes`].
    pub fn mac(&self, parts: &[&[u8]]) -> [u8; MOST_MAC_BYTES] {
        fn with(key: &(impl Mac + Clone), parts: &[&[u8]]) -> [u8; MOST_MAC_BYTES] {
            let mut mac = key.clone();
            parts.iter().for_each(|part| mac.update(part));
            let whole = mac.finalize().into_bytes();
            *whole.first_chunk().expect("no MAC is shorter")
        }
        match &self.0 {
            Keyed::Sha1(key) => with(key, parts),
            Keyed::Aes(key) => with(key, parts),
            Keyed::Sha256(key) => with(key, parts),
        }
    }
}

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stream {
    /// The sequence number of its SYN.
    pub isn: u32,
    /// How many bytes it has carried, to within 2 GB.
    pub offset: u64,
}

impl Stream {
    /// One that has carried nothing yet.
    pub fn new(isn: u32) -> Stream {
        Stream { isn, offset: 0 }
    }

    /// How often the sequence numbers have wrapped before `seq` (RFC 5925, section 6.2).
    pub fn extension(self, seq: u32) -> u32 {
        let near = self.offset.wrapping_add(self.isn.into());
        let ahead = seq.wrapping_sub(near as u32) as i32;
        (near.wrapping_add_signed(ahead.into()) >> 32) as u32
    }
}

/// Both directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Streams {
    /// What we send.
    pub ours: Stream,
    /// What the peer sends.
    pub theirs: Stream,
}

#[test]
fn the_extension_counts_wraps_on_either_side_of_the_offset() {
    const WRAP: u64 = 1 << 32;
    for isn in [0, 77, u32::MAX - 1000, u32::MAX] {
        for offset in [0, 999, 1001, WRAP - 78, WRAP + 1000, 5 * WRAP] {
            for at in [offset.saturating_sub(1 << 30), offset, offset + (1 << 30)] {
                let whole = u64::from(isn) + at;
                let found = Stream { isn, offset }.extension(whole as u32);
                assert_eq!(u64::from(found), whole / WRAP, "{isn} {offset} {at}");
            }
        }
    }
}
