//! Bidirectional Forwarding Detection (RFC 5880): the control packet and one session's state machine.
//!
//! A session takes the active role in asynchronous mode. It has no echo function and no
//! authentication, and never asks for demand mode. There are no sockets or clocks here, and the
//! encapsulation is the caller's, so single-hop (RFC 5881) and multihop (RFC 5883) can share it.

mod packet;
mod session;
#[cfg(test)]
mod tests;

pub use packet::{Diagnostic, PACKET_BYTES, Packet, State};
pub use session::{Session, Timers};

/// Where single-hop control packets are sent (RFC 5881 section 4).
pub const SINGLE_HOP_PORT: u16 = 3784;
/// Where multihop ones are (RFC 5883 section 5).
pub const MULTIHOP_PORT: u16 = 4784;
/// The ports that they may be sent from.
pub const SOURCE_PORTS: std::ops::RangeInclusive<u16> = 49152..=65535;
