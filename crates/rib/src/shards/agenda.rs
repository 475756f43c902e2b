//! The prefixes that wait to be decided, each listed once, the oldest change first.
//!
//! A prefix that has lost its last path waits apart from the others, because the path that is to
//! replace it may be on its way from another node. A *round* asks every node for all that it has
//! acknowledged. The prefix is withdrawn only after a round that began after its last change.
//!
//! The lists hold only names, and the shards hold the truth. So a name left over from a shard
//! that has since been released or reset does no harm.

use std::collections::VecDeque;

use bgp::Prefix;

/// Rounds are numbered from one, in the order in which they begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Round(u64);

#[derive(Default)]
pub(super) struct Agenda {
    pub(super) changed: VecDeque<Prefix>,
    /// Each with the round that it waits for, in order.
    emptied: VecDeque<(Round, Prefix)>,
    begun: Round,
    finished: Round,
}

impl Agenda {
    /// The first round that can vouch for a change made now.
    pub(super) fn next_round(&self) -> Round {
        Round(self.begun.0 + 1)
    }

    pub(super) fn begin_round(&mut self) {
        self.begun = self.next_round();
    }

    pub(super) fn finish_round(&mut self) {
        self.finished = self.begun;
    }

    pub(super) fn is_finished(&self, round: Round) -> bool {
        round <= self.finished
    }

    pub(super) fn wait_for_round(&mut self, prefix: Prefix) {
        self.emptied.push_back((self.next_round(), prefix));
    }

    pub(super) fn wants_round(&self) -> bool {
        self.emptied
            .back()
            .is_some_and(|&(round, _)| !self.is_finished(round))
    }

    /// Whether some prefix's round has finished.
    pub(super) fn has_waited(&self) -> bool {
        self.emptied
            .front()
            .is_some_and(|&(round, _)| self.is_finished(round))
    }

    pub(super) fn pop_waited(&mut self) -> Option<Prefix> {
        let (_, prefix) = self.has_waited().then(|| self.emptied.pop_front())??;
        Some(prefix)
    }
}
