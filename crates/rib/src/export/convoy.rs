//! Keeping the peers of sifted groups on the same views.
//!
//! The `sieve` reads a change once for all groups that ask from the same view. But peers ask whenever their last output has
//! left, so each would soon have a view of its own. The latest changes are therefore encoded for every sifted group, as
//! soon as one asks. Peers that come later follow those steps from the `cache`. No answer rests on this.

use std::collections::{BTreeMap, VecDeque};

use bgp::Family;
use ids::LogIndex;

/// A peer that is more steps behind has one encoded for itself.
const MOST_STEPS: usize = 256;
/// One that nobody has led on during so many trims is given up, so that any peer can begin the next.
const IDLE_TRIMS: u8 = 2;

#[derive(Default)]
struct Convoy {
    /// Where each step began, and where the last has ended.
    indexes: VecDeque<LogIndex>,
    idle_trims: u8,
}

#[derive(Default)]
pub(super) struct Convoys(BTreeMap<Family, Convoy>);

impl Convoys {
    /// Where the last step has ended, if steps lead there from an index.
    pub(super) fn end_from(&self, family: Family, index: LogIndex) -> Option<LogIndex> {
        let indexes = &self.0.get(&family)?.indexes;
        indexes
            .binary_search(&index)
            .ok()
            .and(indexes.back().copied())
    }

    /// Whether a step is the next, or a further part of the last, and so is for all.
    pub(super) fn lead(&mut self, family: Family, from: LogIndex, to: LogIndex) -> bool {
        let Convoy {
            indexes,
            idle_trims,
        } = self.0.entry(family).or_default();
        if indexes.is_empty() {
            indexes.push_back(from);
        }
        if indexes.back() == Some(&from) {
            indexes.push_back(to);
            indexes.drain(..indexes.len().saturating_sub(MOST_STEPS));
            *idle_trims = 0;
        }
        indexes.iter().rev().take(2).eq([&to, &from])
    }

    pub(super) fn trim(&mut self) {
        self.0.retain(|_, it| {
            it.idle_trims += 1;
            it.idle_trims <= IDLE_TRIMS
        });
    }
}
