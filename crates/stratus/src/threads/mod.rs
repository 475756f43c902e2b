//! The threads that own links. Each runs the same loop: take in a bounded amount of whatever is
//! ready, step, send, and sleep until there is input or the core's deadline comes.

pub(crate) mod admin;
pub(crate) mod bfd;
pub(crate) mod control;
pub(crate) mod filter;
pub(crate) mod forwarder;
pub(crate) mod hook;
pub(crate) mod jobs;
pub(crate) mod known_peers;
pub(crate) mod pins;
pub(crate) mod worker;
