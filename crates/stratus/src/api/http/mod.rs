//! The HTTP transport: listeners, access control, and limits on slow clients.

pub(super) mod access;
pub(super) mod bodies;
mod queues;
pub(super) mod roles;
pub(super) mod server;
pub(crate) mod socket;
pub(super) mod unread;
