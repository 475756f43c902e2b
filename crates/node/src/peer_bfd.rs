//! What steering and sessions share of BFD with peers (RFC 5880, 5881 and 5883).
//!
//! A BFD session lives with its BGP session, on the owner. The peer's packets reach some ingress node,
//! whose steering passes them on. So silence at the owner may be a fault of ours, and counts only for
//! a [`Listening`] time, in which every ingress node has shown that packets reach it.

use std::net::IpAddr;
use std::time::Instant;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// A runtime reads up to so many between two steps. A turn with that many may have left others behind.
pub const BFD_PACKETS_PER_TURN: usize = 1024;

/// A control packet, from a peer or for it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BfdPacket {
    pub(crate) peer: IpAddr,
    pub(crate) is_multihop: bool,
    /// That with which it has arrived, or 255.
    pub(crate) ttl: u8,
    pub(crate) bytes: [u8; bfd::PACKET_BYTES],
}

impl BfdPacket {
    pub(crate) fn state(&self) -> Option<bfd::State> {
        bfd::Packet::parse(&self.bytes).map(|it| it.state)
    }

    /// Ours and the peer's. Ours shows nothing of the discriminator, and is the same on every node.
    pub(crate) fn ports(&self, key: u64) -> [u16; 2] {
        let own = *bfd::SOURCE_PORTS.start() | (secret(key, self.peer) >> 32) as u16;
        [
            own,
            if self.is_multihop {
                bfd::MULTIHOP_PORT
            } else {
                bfd::SINGLE_HOP_PORT
            },
        ]
    }
}

/// The packets that an ingress node vouches for together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Scope {
    pub(crate) is_ipv6: bool,
    /// Only from the segment on, so that no fault of a gateway counts.
    pub(crate) skips_gateway: bool,
}

impl Scope {
    pub(crate) fn all() -> [Scope; 4] {
        std::array::from_fn(|n| Scope {
            is_ipv6: n % 2 == 1,
            skips_gateway: n >= 2,
        })
    }

    pub(crate) fn index(self) -> usize {
        usize::from(self.is_ipv6) + 2 * usize::from(self.skips_gateway)
    }
}

/// Any packet in this scope that a peer sent us between these times has been given to its session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Listening {
    pub(crate) scope: Scope,
    pub(crate) since: Instant,
    pub(crate) until: Instant,
}

fn secret(key: u64, peer: IpAddr) -> u64 {
    let address = match peer {
        IpAddr::V4(it) => it.to_ipv6_mapped(),
        IpAddr::V6(it) => it,
    };
    SipHasher24::new_with_keys(key, u64::from_be_bytes(*b"peer bfd")).hash(&address.octets())
}

/// The first byte of all our discriminators, by which the kernel sets most of a blind flood apart.
pub(crate) fn mark(key: u64) -> u8 {
    (secret(key, [0; 4].into()) as u8).max(1)
}

/// Our name for the session with `peer`. Every node can check it, and no stranger can tell it.
pub(crate) fn discriminator(key: u64, peer: IpAddr) -> u32 {
    u32::from(mark(key)) << 24 | secret(key, peer) as u32 >> 8
}

/// The BFD session with a peer.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct BfdInfo {
    /// "down", "init" or "up".
    pub state: String,
    /// Whether the peer speaks multihop BFD (RFC 5883), while it is heard.
    pub multihop: Option<bool>,
    /// The silence after which we give the peer up.
    pub detection_ms: Option<u64>,
    /// The silence after which it gives us up.
    pub peer_detection_ms: Option<u64>,
    /// The peer has been silent for longer than `detection_ms`, but the fault may be ours, so it is not given up.
    #[serde(default)]
    pub suspended: bool,
}
