//! Which nodes belong to the cluster, and how a generation of it begins.

pub(crate) mod admission;
pub(crate) mod bootstrap;
pub(crate) mod challenge;
pub(crate) mod formation;
