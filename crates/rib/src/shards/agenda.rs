//! The prefixes that wait to be decided, each listed once, the oldest change first.
//!
//! A prefix that has lost its last path waits apart from the others, because the path that is to
//! replace it may be on its way from another node. A *round* asks every node for all that it has
//! acknowledged. The prefix is withdrawn only after a round that began after its last change.
//!
//! A session that ends may take a route with it that was acknowledged but never parsed, and whose
//! replacement came too late for the running round. That round is then *doubtful*, and it takes
//! another. Peers can end sessions for ever, so [`MOST_DOUBTS`] doubtful rounds count as a sure one.
//! Each of them covers one more link in such a chain of routes.
//!
//! The lists hold only names, and the shards hold the truth. So a name left over from a shard
//! that has since been released or reset does no harm.

use std::collections::VecDeque;

use bgp::Prefix;

use crate::{PrefixMap, limits::MOST_DOUBTS};

/// Rounds are numbered from one, in the order in which they begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Round(u64);

#[derive(Default)]
pub(super) struct Agenda {
    pub(super) changed: VecDeque<Prefix>,
    /// Each with the round that it waits for, in order.
    emptied: VecDeque<(Round, Prefix)>,
    begun: Round,
    finished: Round,
    is_in_doubt: bool,
    /// The doubtful rounds that have been answered since `finished`.
    doubtful: VecDeque<Round>,
}

impl Agenda {
    /// The first round that can vouch for a change made now.
    fn next_round(&self) -> Round {
        Round(self.begun.0 + 1)
    }

    pub(super) fn begin_round(&mut self) {
        (self.begun, self.is_in_doubt) = (self.next_round(), false);
    }

    pub(super) fn doubt_round(&mut self) {
        self.is_in_doubt = true;
    }

    pub(super) fn finish_round(&mut self) {
        if !self.is_in_doubt {
            self.finished = self.begun;
            self.doubtful.clear();
        } else {
            self.doubtful.push_back(self.begun);
            if self.doubtful.len() == MOST_DOUBTS {
                self.finished = self.doubtful.pop_front().expect("it is full");
            }
        }
    }

    fn is_finished(&self, round: Round) -> bool {
        round <= self.finished
    }

    fn wait_for_round(&mut self, prefix: Prefix) {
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

/// One shard's prefixes that have lost their last path.
#[derive(Default)]
pub(super) struct Emptied(PrefixMap<Wait>);

struct Wait {
    round: Round,
    /// How often it has gone back to the end of the line since it last lost a path.
    put_off: usize,
}

impl Emptied {
    /// Makes a prefix wait for a round that begins from now on.
    pub(super) fn wait(&mut self, prefix: Prefix, agenda: &mut Agenda) {
        let round = agenda.next_round();
        if self.0.insert(prefix, Wait { round, put_off: 0 }).is_none() {
            agenda.wait_for_round(prefix);
        }
    }

    /// A path that the shard does not hold has been withdrawn, or refused by policy. Its announcement
    /// may have merged with that on the way, and its replacement may be too late for the running round.
    pub(super) fn doubt(&mut self, prefix: Prefix, agenda: &mut Agenda) {
        match self.0.get_mut(prefix) {
            Some(wait) if wait.put_off < MOST_DOUBTS => wait.round = agenda.next_round(),
            Some(_) => {}
            None => self.wait(prefix, agenda),
        }
    }

    /// Whether a prefix whose turn has come may be withdrawn. If it has changed, it waits again.
    pub(super) fn end_wait(&mut self, prefix: Prefix, agenda: &mut Agenda) -> bool {
        let Some(wait) = self.0.remove(prefix) else {
            return false;
        };
        let is_over = agenda.is_finished(wait.round);
        if !is_over {
            let (round, put_off) = (agenda.next_round(), wait.put_off + 1);
            self.0.insert(prefix, Wait { round, put_off });
            agenda.wait_for_round(prefix);
        }
        is_over
    }

    pub(super) fn forget(&mut self, prefix: Prefix) {
        self.0.remove(prefix);
    }
}
