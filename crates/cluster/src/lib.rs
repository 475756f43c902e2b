//! The cluster log, membership and placement.
//!
//! A [`Member`] is one node's part in the cluster. It has no sockets, threads or clock: messages,
//! requests and the time go in, and [`Output`] is pulled.

mod api;
mod ids;
mod map;
mod member;

pub use api::{Change, Event, Lane, Output, Progress, Refusal, Request, Setup, Status, Ticket};
pub use ids::{Incarnation, Index, NodeId, SHARDS, SLOTS, SlotId, slot_of};
pub use map::{Holder, Map, Node, NodeState, Seat, Settings, Shard, Slot};
pub use member::Member;
