//! What a standby tells a new owner that it holds of a slot.
//!
//! A batch commits, and a pass is sent to a peer, only once every whole copy holds it. So what one of
//! them lacks has had no effect, and the new owner drops it. Nothing of the last epoch crosses a link
//! again, however much was on its way (I12).

use std::ops::Range;

use cluster::Epoch;
use serde::{Deserialize, Serialize};

use super::Journal;
use crate::messages::stream::{Place, StreamId};

#[derive(Serialize, Deserialize)]
pub(crate) struct Holdings {
    applied: u64,
    /// The epoch in which each batch of its tail was written.
    epochs: Vec<Epoch>,
    /// The numbers of its passes, in the streams of the slot's members.
    passes: Vec<(StreamId, Range<u64>)>,
}

impl Holdings {
    pub(crate) fn new(journal: &Journal, passes: Vec<(StreamId, Range<u64>)>) -> Holdings {
        Holdings {
            applied: journal.applied,
            epochs: journal.tail.iter().map(|&(epoch, _)| epoch).collect(),
            passes,
        }
    }

    /// The last batch that it has in common with `journal`. As in Raft, a number and an epoch name one batch.
    pub(crate) fn last_shared_with(&self, journal: &Journal) -> u64 {
        let committed = self.applied.max(journal.applied);
        let theirs = self.epochs.iter().skip((committed - self.applied) as usize);
        let ours = (journal.tail.iter()).skip((committed - journal.applied) as usize);
        let shared = theirs
            .zip(ours)
            .take_while(|(theirs, ours)| **theirs == ours.0);
        committed + shared.count() as u64
    }

    /// The first pass that it lacks, from a place on.
    pub(crate) fn first_lacked(&self, Place { stream, next }: Place) -> u64 {
        let run = (self.passes.iter()).find(|(id, run)| *id == stream && run.contains(&next));
        run.map_or(next, |(_, run)| run.end)
    }
}

#[test]
fn two_copies_share_what_either_has_applied_and_the_batches_of_the_same_epochs_after_that() {
    let journal = |applied, epochs: &[u64]| Journal {
        applied,
        tail: epochs.iter().map(|&it| (Epoch(it), Vec::new())).collect(),
    };
    let shared =
        |theirs: &Journal, ours: &Journal| Holdings::new(theirs, Vec::new()).last_shared_with(ours);
    for (one, other, last) in [
        (journal(5, &[1, 1, 1]), journal(5, &[1]), 6),
        (journal(5, &[1, 1, 1]), journal(7, &[]), 7),
        (journal(5, &[1, 1, 1]), journal(6, &[1, 2, 2]), 7),
    ] {
        assert_eq!([shared(&one, &other), shared(&other, &one)], [last; 2]);
    }
}
