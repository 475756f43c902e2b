//! P1: a peer keeps its established session, unless the fault is one that may cost sessions.

use super::{Verdict, require};

#[derive(Default)]
pub(crate) struct Sessions {
    /// From a loss of the majority, or of three nodes, until everything has converged again.
    pub(crate) may_be_lost: bool,
}

impl Sessions {
    pub(crate) fn lost(&self, peer: usize, reason: &str) -> Verdict {
        require!(self.may_be_lost, "P1", "p{peer} lost its session: {reason}");
        Ok(())
    }
}
