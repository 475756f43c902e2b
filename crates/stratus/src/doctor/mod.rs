//! Proof, before the first failure, of what failover depends on.
//!
//! What a node can prove by itself is in `host`. What takes two is asked of them by the API
//! (`api/nodes/doctor.rs`). Both send real frames, through a `segment` socket of their own.

mod check;
mod forwarding;
mod host;
mod segment;
mod speed;

pub(crate) use check::{Check, Outcome};
pub(crate) use host::Host;
pub(crate) use segment::{Claim, Exchange, Segment};
