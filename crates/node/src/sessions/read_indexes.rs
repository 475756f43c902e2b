//! Proof that this node is still in the majority, without which no peer's request is answered.
//!
//! A minority that has all copies of a slot commits its journal until its lease ends, and its
//! Loc-RIB is no longer the cluster's (P5). So a session that is owed a first table, a refresh or what
//! its memberships have changed asks export for nothing until a read index has succeeded that began after that.
//! A group has one under way at a time.

use std::time::Instant;

#[derive(Default)]
pub(crate) struct ReadIndexes {
    /// How many have succeeded.
    given: u64,
    /// When the one that is under way was asked for.
    asked: Option<Instant>,
    /// The last one that any session waits for.
    needed: u64,
}

impl ReadIndexes {
    /// The number of the first proof that begins after this call.
    pub(crate) fn ask(&mut self) -> u64 {
        self.needed = self.given + 1 + u64::from(self.asked.is_some());
        self.needed
    }

    pub(crate) fn has(&self, number: u64) -> bool {
        number <= self.given
    }

    /// Returns whether one is to begin now.
    pub(crate) fn begin(&mut self, now: Instant) -> bool {
        let is_due = self.asked.is_none() && !self.has(self.needed);
        if is_due {
            self.asked = Some(now);
        }
        is_due
    }

    /// The answer may be for a group that had this one's place before.
    pub(crate) fn handle_proved(&mut self, asked: Instant) {
        self.given += u64::from(self.asked.take_if(|it| *it == asked).is_some());
    }
}
