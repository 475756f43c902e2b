//! What a session's owner tells of it.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use bgp::Families;
use rib::{SessionId, inspect::Changes};
use serde::{Deserialize, Serialize};

/// What never changes about an established session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerUp {
    /// Our end.
    pub local: SocketAddr,
    /// The peer's end.
    pub remote: SocketAddr,
    /// The peer's AS.
    pub asn: u32,
    /// Its BGP identifier.
    pub router_id: Ipv4Addr,
    /// Our OPEN and then the peer's, as they were sent.
    pub opens: Vec<u8>,
    /// The families agreed on.
    pub families: Families,
    /// Those in which the peer sends path ids.
    pub add_path: Families,
    /// When it was established, in seconds since 1970.
    pub since_s: Option<u64>,
}

/// The state of an established session.
#[derive(Debug, Serialize, Deserialize)]
pub struct SessionNews {
    /// The peer's address.
    pub peer: IpAddr,
    /// The session, which keeps its id when it moves.
    pub session: SessionId,
    /// Only for an asker that does not know the session.
    pub up: Option<PeerUp>,
    /// Of its Adj-RIB-In.
    pub changes: Changes,
    /// The families whose End-of-RIB the peer has sent.
    pub whole: Families,
}

/// How a session left the state Established.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// We sent this NOTIFICATION.
    Sent(Vec<u8>),
    /// The peer sent this one.
    Received(Vec<u8>),
    /// The peer closed or reset the connection, or opened another.
    PeerClosed,
    /// We gave it up without a word, or the cause was lost with a node.
    #[default]
    Dropped,
}

impl Ending {
    /// The same, with a long NOTIFICATION's data cut short, as many endings are kept.
    pub fn shortened(mut self) -> Ending {
        const MOST_BYTES: u16 = 512;
        const LENGTH_AT: usize = 16;
        if let Ending::Sent(message) | Ending::Received(message) = &mut self
            && message.len() > MOST_BYTES.into()
        {
            *message = message[..MOST_BYTES.into()].to_vec();
            message[LENGTH_AT..][..2].copy_from_slice(&MOST_BYTES.to_be_bytes());
        }
        self
    }
}
