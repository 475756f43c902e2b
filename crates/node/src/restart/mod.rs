//! What the stages share of the deferral of End-of-RIB (RFC 4724 section 4.1).

pub(crate) mod senders;
