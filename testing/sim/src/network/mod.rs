//! The two networks: links between nodes, and the segment with its router towards the peers.

pub(crate) mod ao;
pub(crate) mod defect;
pub(crate) mod discovery;
pub(crate) mod fabric;
pub(crate) mod frame;
pub(crate) mod links;
pub(crate) mod nic;
pub(crate) mod router;
