//! The lab's test bed: network namespaces, the processes under test, and faults.
//!
//! ```text
//!  peers ── eth0 ──┐ segment ┌── peer0 ── node 0 ── mesh0 ──┐ mesh
//!                  └─────────┴── peer0 ── node 1 ── mesh0 ──┘
//! ```
//!
//! A [`Rig`] owns one namespace for each node, one for the two bridges, and one for the peers,
//! which is also the nodes' router. None of them has a name, so they vanish with the last process
//! inside, and any number of rigs can run side by side. The rig knows the program under test only
//! by its command line, its configuration and its HTTP API.

mod address;
mod api;
mod cap;
mod cleanup;
mod counters;
mod fault;
mod impairment;
mod inject;
mod namespace;
mod network;
mod node;
mod page;
mod port;
mod racks;
mod rig;
mod site;
mod speaker;
mod stall;
mod sys;
mod target;
mod upgrade;
mod wires;

pub use address::{
    API_ADDRESS, PEERS_INTERFACE, SERVICE_V4, SERVICE_V6, mesh_address, node_name, segment_mac,
};
pub use counters::Counters;
pub use fault::{Fault, FaultKind, NodeRef};
pub use impairment::Impairment;
pub use inject::Applied;
pub use namespace::{Namespace, become_privileged, join, tool};
pub use network::{congestion_control, set_congestion_control};
pub use racks::{FabricOption, frr_with_bfd};
pub use rig::{Layout, Plan, Rig};
pub use site::{Credentials, Site};
pub use speaker::{Action, Group, Peer, Policy, Relation, Role, Speaker, Term};
pub use stall::Stalls;
pub use target::{Target, frr_command, set_threads, stratus, threads};
pub use upgrade::Mishap;
pub use wires::RelayCounters;
