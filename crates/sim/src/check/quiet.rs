//! P1: while no peer changes anything, no fault causes an UPDATE.

use super::{Verdict, require};
use crate::time::Time;

#[derive(Default)]
pub(crate) struct Quiet {
    /// All tables were right and at rest when this was set, and there has been no input since.
    pub(crate) expected: bool,
    pub(crate) last_update: Time,
}

impl Quiet {
    pub(crate) fn update(&mut self, peer: usize, now: Time) -> Verdict {
        self.last_update = now;
        require!(
            !self.expected,
            "P1",
            "p{peer} got an UPDATE although input is quiet"
        );
        Ok(())
    }
}
