//! Keeps a bug that one route triggers from ending the process (I13).
//!
//! All nodes run the same code on the same routes, so such a bug cannot be left to failover: a
//! standby parses what killed its owner, and every node encodes a route at the same moment. So the
//! stages that look into routes run under [`run`], which comes back with a [`Bug`] if one panics,
//! loops, blocks, aborts or overflows its stack. A panic unwinds. The others are *interrupted*: a
//! signal handler jumps out of the stage, which the [`watchdog`] arranges.
//!
//! An interruption runs no destructor and may come between any two instructions. So a guarded stage
//! changes only buffers of its own, and its caller gives those to [`Bug::discard`]. What it
//! must change besides, it changes [`whole`].
//!
//! The caller then finds the route at fault, and notes it in its [`Suspects`]. From there it goes
//! through the cluster log into the [`Quarantine`], which all nodes obey.
//!
//! A thread that the watchdog does not watch has no guard, so a panic still fails a test or a simulation.

mod bug;
mod deadline;
#[cfg(feature = "planted")]
pub mod false_alarms;
mod incident;
pub mod planted;
mod quarantine;
mod run;
mod suspects;
pub mod watchdog;

pub use bug::{Bug, Cause, confirm, first_to_fail};
pub use deadline::{
    Deadline, count_readings_as, longest_turns, measure_turns, processor_time, time_of_turn,
    turn_is_over,
};
pub use incident::{Cost, Incident, Stage};
pub use quarantine::{Case, Quarantine};
pub use run::{Pace, Whole, enter, expect, has_hung, progress, roomy, run, step, whole};
pub use suspects::Suspects;
