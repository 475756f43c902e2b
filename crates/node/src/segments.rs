//! What passes between steering and sessions: why a segment that comes in is refused, and the values
//! that go out.

use std::net::{IpAddr, SocketAddr};

use config::{Config, Key, Peer};
use serde::{Deserialize, Serialize};
use tcp::RoughPosition;
use wire::{Layout, Mac, Signing};

pub(crate) const BGP_PORT: u16 = 179;

/// Always the largest, so that a peer may demand GTSM (RFC 5082) without telling us.
pub(crate) const TTL: u8 = 255;

/// How a frame came to this node, which decides what happens if its slot is another node's.
#[derive(Clone, Copy)]
pub(crate) enum Via {
    /// The peer-facing link. It is forwarded.
    Link,
    /// Another node's message or bundle. It goes no further.
    Node,
    /// It came in before its slot moved, and was kept. It is carried to the new owner.
    Replay,
}

/// Nothing comes from a peer despite its relays, or only ACKs.
pub(crate) struct Silence {
    pub(crate) peer: IpAddr,
    /// The MACs and the time of its last frame.
    pub(crate) last: Option<([wire::Mac; 2], std::time::Instant)>,
    /// The agreed one, which may be far shorter than its group's.
    pub(crate) hold_time: std::time::Duration,
    /// A failover that began any later might not save the session.
    pub(crate) is_expiring: bool,
}

/// Something to send to a peer, not yet in frames.
pub(crate) enum Outbound {
    /// TCP segments, and how to sign them.
    Segment(tcp::Transmit, Option<Signing>),
    /// The same, for a stalled session. The number counts through its standbys and our own port.
    Relay(usize, tcp::Transmit, Option<Signing>),
    /// Word to the ingress nodes that this peer's session is stalled.
    Stalled(IpAddr),
    /// Word to its ingress node that the peer stays silent.
    Silent(Silence),
    /// Word that it has ceased to.
    Answered(IpAddr),
    /// An ICMP message that makes a peer which has backed off resend from `sequence` (RFC 6069).
    Wake {
        local: SocketAddr,
        remote: SocketAddr,
        sequence: u32,
    },
    /// An ICMP message that makes a peer send smaller segments.
    TooBig(wire::TooBig),
    /// A BFD packet. With a number, which counts through the standbys, one of those sends it.
    Bfd(crate::peer_bfd::BfdPacket, Option<usize>),
    /// Word to steering that some peer's BFD packet has not come.
    BfdOverdue(crate::peer_bfd::Scope),
}

impl Outbound {
    pub(crate) fn relayed(self, turn: usize) -> Outbound {
        match self {
            Outbound::Segment(transmit, signing) => Outbound::Relay(turn, transmit, signing),
            other => other,
        }
    }
}

/// Which of a connection's segments deserve priority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trust {
    /// All of them.
    #[default]
    Full,
    /// It is flooded. Those that fit its position are policed apart from the forgeries.
    Near(RoughPosition),
    /// None, as it has ended.
    Ended,
}

/// Why a segment never reached TCP.
#[derive(Clone, Copy)]
pub(crate) enum Refusal {
    Stranger,
    PeerIsFull,
    RangeIsFull,
    RangeTakesTooMuchMemory,
    Damaged,
    TooFar {
        ttl: u8,
    },
    Unsigned,
    WronglySigned,
    NeedlesslySigned,
    /// It has TCP-AO, and no key is for that.
    NeedlessAo,
    /// It has TCP-MD5, and no key is for that.
    LacksAo,
    UnknownKeyId(u8),
    WrongMac {
        key_id: u8,
    },
    /// Its MAC cannot be checked, as that takes the ISNs of a connection that we do not have.
    UnknownConnection,
}

pub(crate) fn tcp_settings(key: Option<&Key>, mtu: u16) -> tcp::Settings {
    let signed = key.is_some();
    tcp::Settings { mtu, signed }
}

/// The MTU for a peer's new connection.
pub(crate) fn mtu_for(peer: &Peer, address: IpAddr, link_mtu: u16) -> u16 {
    mtu_within(peer.group.tcp_mss, address, link_mtu)
}

pub(crate) fn mtu_within(tcp_mss: Option<u16>, address: IpAddr, link_mtu: u16) -> u16 {
    let capped = |mss: u16| link_mtu.min(mss.saturating_add(tcp::header_bytes(address)));
    tcp_mss.map_or(link_mtu, capped)
}

pub(crate) fn layout(mac: Mac, gateways: Vec<IpAddr>, config: &Config) -> Layout {
    Layout {
        mac,
        addresses: config.router.addresses.clone(),
        gateways,
        on_link: config.steering.on_link.clone(),
    }
}
