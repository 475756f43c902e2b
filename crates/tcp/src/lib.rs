//! A TCP whose connections can move between machines, as non-stop routing (NSR) needs.
//!
//! It differs from an ordinary stack in three ways.
//!
//! - **It acknowledges on command.** Input is handed over at once as [`Event::Data`], but the peer
//!   hears of it only after [`Connection::commit_input`], when the standbys hold it too.
//! - **Its lasting state is tiny.** [`Opened`] and a [`Position`] are all that
//!   [`Connection::resume`] needs. Windows, timers and what was in flight are learned again from
//!   the peer in one round trip, so they are never replicated.
//! - **It sends shared bytes.** The send buffer is a list of slices of immutable chunks, which many
//!   connections name and none copies.
//!
//! There are no sockets, threads, clocks or random numbers here. Input goes to `handle_*`, output
//! comes from `poll_*`, and [`Connection::deadline`] says when to poll although nothing happened.
//! An open connection never gives up by itself: that is for BGP's hold timer to decide.
//!
//! `handshake` opens a connection. After that `send` and `receive` each run one direction, in
//! stream offsets that never wrap, and `connection` translates to and from sequence numbers.
//! [`Budget`] shares a node's link among all its connections.

mod black_hole;
mod budget;
mod connection;
mod cookie;
mod handshake;
mod numbering;
mod peer_timer;
mod ranges;
mod receive;
mod rough;
mod segment;
mod send;
mod share;
mod state;
mod timing;
mod wake;

pub use budget::{Budget, Rank, SendQueues};
pub use connection::Connection;
pub use cookie::{CookieKey, TagKey};
pub use rough::RoughPosition;
pub use segment::{Flags, Options, Segment, Transmit};
pub use state::{Event, Opened, Position, Settings, Stats, header_bytes};
pub use timing::MIN_RTO;
