//! What a connection tells its owner, and what a successor needs to carry it on.
//!
//! Offsets count payload bytes from 0 and never wrap. Only [`Opened`] knows how they map to
//! sequence numbers.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Transmit;

/// This floor stops a peer from making us spend a packet on every few bytes.
pub(crate) const LEAST_MSS: u16 = 88;

const SIGNATURE_BYTES: u16 = 20;

/// The packet that every path to `remote` must carry.
pub(crate) fn least_mtu(remote: SocketAddr) -> u16 {
    if remote.is_ipv4() { 576 } else { 1280 }
}

/// The IP and TCP headers of a segment for `remote`, without options.
pub fn header_bytes(remote: IpAddr) -> u16 {
    if remote.is_ipv4() { 40 } else { 60 }
}

/// What this node's own link and configuration ask of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// The largest IP packet that the link carries.
    pub mtu: u16,
    /// Leave room in every segment for a signature. No option of TCP-AO is longer than TCP-MD5's.
    pub signed: bool,
}

impl Settings {
    /// The payload that fits a packet to `remote` when the TCP header has no options.
    pub(crate) fn link_mss(&self, remote: SocketAddr) -> u16 {
        self.mtu.saturating_sub(header_bytes(remote.ip()))
    }

    /// What a packet of ours has beyond its payload.
    pub(crate) fn overhead(&self, remote: SocketAddr) -> u16 {
        header_bytes(remote.ip()) + u16::from(self.signed) * SIGNATURE_BYTES
    }

    /// The payload to fall back to. It is IPv4's for IPv6 too, as a tunnel may not keep IPv6's rule.
    pub(crate) fn least_mss(&self, opened: &Opened) -> u16 {
        Settings { mtu: 576, ..*self }.send_mss(opened)
    }

    /// The payload of our full segments.
    pub(crate) fn send_mss(&self, opened: &Opened) -> u16 {
        let mss = self.link_mss(opened.remote).min(opened.remote_mss);
        mss.clamp(LEAST_MSS, Transmit::MAX_BYTES as u16) - u16::from(self.signed) * SIGNATURE_BYTES
    }
}

/// What the handshake settled. It never changes afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// Our end.
    pub local: SocketAddr,
    /// The peer's end.
    pub remote: SocketAddr,
    /// The sequence number of our SYN.
    pub local_isn: u32,
    /// The sequence number of the peer's SYN.
    pub remote_isn: u32,
    /// The largest payload that the peer accepts.
    pub remote_mss: u16,
    /// The shift of the windows that we advertise.
    pub local_scale: u8,
    /// The shift of the windows that the peer advertises.
    pub remote_scale: u8,
    /// Both ends understand SACK.
    pub sack: bool,
}

impl Opened {
    /// A RST that ends the connection if the peer has had exactly `offset` bytes (RFC 5961, section 3.2).
    pub fn reset_at(&self, offset: u64) -> Transmit {
        let seq = self.local_isn.wrapping_add(1).wrapping_add(offset as u32);
        Transmit::bare(self.local, self.remote, seq, 0, crate::Flags::RST)
    }
}

/// How far both streams have been committed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Position {
    /// How many of the peer's bytes are committed.
    pub received: u64,
    /// The peer's FIN, which follows them, is committed too.
    pub peer_fin: bool,
    /// How many of our bytes the peer has acknowledged. It may be lower than the truth, and
    /// is best kept one short: a peer always answers an old byte, but an empty probe only sometimes.
    pub acked: u64,
    /// Our committed bytes from `acked` on, sent or not.
    pub unacked: Vec<Bytes>,
    /// Our FIN, which follows them, is committed too.
    pub fin: bool,
}

/// Something that the owner must record or act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The handshake has ended. Nothing is sent until `commit_open`.
    Opened(Opened),
    /// The peer's next bytes. They are not acknowledged until `commit_input`.
    Data(Bytes),
    /// The peer's stream has ended. That is not acknowledged until `commit_peer_fin`.
    PeerFin,
    /// The peer reset the connection, or the handshake gave up. Nothing more will happen.
    Reset,
    /// The peer has acknowledged our FIN.
    Finished,
}

/// Counters and gauges since this node took the connection on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Payload bytes sent, resent ones included.
    pub sent_bytes: u64,
    /// Payload bytes sent again.
    pub resent_bytes: u64,
    /// Times that the retransmission timer ran out.
    pub timeouts: u64,
    /// Runs of lost bytes that were found from ACKs, without a timeout.
    pub fast_recoveries: u64,
    /// The smoothed round trip, once measured.
    pub round_trip: Option<Duration>,
    /// The shortest round trip that has been measured.
    pub shortest_round_trip: Option<Duration>,
    /// The congestion window.
    pub congestion_window_bytes: u64,
    /// The window that the peer last advertised.
    pub peer_window_bytes: u64,
    /// The most data that we put in one segment.
    pub mss: u16,
}
