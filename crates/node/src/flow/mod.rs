//! Flow control: how much work may be in flight, and when input is not acknowledged.

pub(crate) mod ack_pause;
pub(crate) mod copying;
pub(crate) mod export_debt;
pub(crate) mod first_load;
pub(crate) mod pacing;
pub(crate) mod pause_schedule;
