//! The BGP Monitoring Protocol (RFC 7854), with the Loc-RIB (RFC 9069).
//!
//! Routing queues nothing for a collector. A [`Monitor`] asks where the tables have changed, reads those
//! parts, and writes how they differ from its `mirror` of what the collector holds. It does so only as
//! fast as the collector reads. Any copy of a session can answer, so a takeover shows as nothing at all.
//!
//! There are no sockets, threads or clocks here.

mod difference;
mod followed;
mod message;
mod mirror;
mod monitor;
mod peer;
mod updates;

pub use difference::Comparison;
pub use followed::{Read, Table};
pub use message::termination;
pub use monitor::Monitor;
pub use peer::{Ending, PeerUp, SessionNews};

/// Our end of every connection. As it never changes, a new connection ends the one that a dead node left open.
pub const LOCAL_PORT: u16 = 7854;
