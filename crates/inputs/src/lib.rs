//! What best paths depend on besides peers' routes: ROAs, and the IGP's costs.
//!
//! One node, the *writer*, learns both and commits them to the cluster log (I6). This crate has the writer's
//! logic. It does no I/O and reads no clock.

pub mod igp;
pub mod roas;
pub mod rtr;
