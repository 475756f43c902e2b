//! The lab's own BGP codec.
//!
//! It writes what the simulated peers say and reads what a correct reflector may answer. It never
//! repairs anything: whatever does not parse is an error, and becomes a broken promise.

mod message;
mod prefix;

pub(crate) use attributes::{Attributes, OPTIONAL, Other, PARTIAL, Segment, TRANSITIVE};
pub(crate) use message::{
    ADD_PATH, EXTENDED_MESSAGES, HEADER, KEEPALIVE, Kind, LONGEST, LONGEST_EXTENDED,
    TAKES_ADD_PATH, Update, announce, announce_with_two_byte_path, announce_within, frame,
    frame_within, hold_time_in, message, offering, open, open_with, withdraw,
};
pub(crate) use prefix::{Nlri, Prefix};

use reference::attributes::{self, number, take};
