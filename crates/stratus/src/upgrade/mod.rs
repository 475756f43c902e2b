//! Upgrading in service: a second cluster, of any release, takes the live sessions over.
//!
//! The `command` drives both clusters over the `channel`, and holds all that is known of the comparison.
//! Each node's `service` only answers it. So the command may die at any moment: the old cluster ends a
//! pause by itself, and the new one asks the old how it ended.

mod channel;
pub(crate) mod command;
pub(crate) mod service;

/// Released sessions are freed only after this, as that takes processors which the new cluster may need at first.
pub(crate) const FORGET_AFTER: std::time::Duration = std::time::Duration::from_secs(10);

const NO_MEMBER: &str = "the caller's certificate is not that of one of this cluster's nodes";
