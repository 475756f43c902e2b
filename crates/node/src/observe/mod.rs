//! What an operator can see of a node. Stages write these values, and routing never reads them.

mod counters;
mod events;
mod page;
mod reports;

pub use counters::{MessageCounts, SessionCounters, UpdateCounts};
pub(crate) use events::EventLog;
pub use page::{KeyRoom, PAGE_BYTES, Page, ROUTE_BYTES, Selection};
pub use reports::*;
