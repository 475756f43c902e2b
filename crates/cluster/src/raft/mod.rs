//! The log, the replicated state and leases. None depends on a failure detector being right (I3).

pub(crate) mod audience;
pub(crate) mod lease;
pub(crate) mod log;
pub(crate) mod state;
