//! A TCP whose connections can move between machines.

mod connection;
mod segment;
mod state;

pub use connection::Connection;
pub use segment::{Flags, Options, Segment, Transmit};
pub use state::{Event, Opened, Position, Settings, Stats};
