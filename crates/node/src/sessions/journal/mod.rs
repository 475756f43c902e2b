//! The journal: how a slot's owner gets its copies to hold something before it acts on it.
//!
//! A slot has one journal for all its sessions, a numbered sequence of batches. A batch commits
//! once *every* current copy holds it, so any one copy can take over. Nobody applies a batch before
//! it has committed: the owner, because applying is what releases ACKs and bytes to the peer (I1,
//! I2); a standby, because the next owner may never have seen it.
//!
//! A new owner's tail therefore has everything that was ever committed, and perhaps more. It keeps
//! what [all standbys hold](holdings) of that, has them drop the rest, and commits it as its own.

mod arrivals;
mod clocks;
mod counters;
mod followers;
mod holdings;
mod links;
mod order;
mod record;
mod staleness;

use std::collections::VecDeque;

use cluster::Epoch;

pub(crate) use arrivals::Arrivals;
pub(crate) use clocks::{Clocks, Elapsed, Hearing};
pub(crate) use counters::Counters;
pub(crate) use followers::Followers;
pub(crate) use holdings::Holdings;
pub(crate) use links::Links;
pub(crate) use order::Order;
pub(crate) use record::{
    AwaitedBfd, Batch, BfdUp, Faults, HoldDown, Life, NO_SESSION, Origin, Parting, Phase, Record,
    hand_over_feature,
};
pub(crate) use staleness::{EndMarker, Overtaken, Staleness};

#[derive(Default)]
pub(crate) struct Journal {
    /// The number of the last batch that was applied.
    applied: u64,
    /// The batches after it, each with the epoch in which it was written.
    tail: VecDeque<(Epoch, Batch)>,
}

impl Journal {
    /// A journal whose batches up to `applied` were taken in by other means.
    pub(crate) fn after(applied: u64) -> Journal {
        let tail = VecDeque::new();
        Journal { applied, tail }
    }

    pub(crate) fn applied(&self) -> u64 {
        self.applied
    }

    pub(crate) fn last(&self) -> u64 {
        self.applied + self.tail.len() as u64
    }

    /// The records that may have committed, and have not been applied.
    pub(crate) fn unapplied(&self) -> impl Iterator<Item = &(rib::SessionId, Record)> {
        self.tail.iter().flat_map(|(_, batch)| batch)
    }

    pub(crate) fn append(&mut self, epoch: Epoch, batch: Batch) {
        self.tail.push_back((epoch, batch));
    }

    /// Drops the batches after `last`, of which none has committed.
    pub(crate) fn truncate(&mut self, last: u64) {
        let kept = last.checked_sub(self.applied);
        let kept = kept.filter(|_| last <= self.last());
        self.tail
            .truncate(kept.expect("copies hold all that commits") as usize);
    }

    fn batches_after(&self, number: u64) -> impl Iterator<Item = (Epoch, &Batch)> {
        let later = self.tail.range((number - self.applied) as usize..);
        later.map(|(epoch, batch)| (*epoch, batch))
    }

    /// The next batch to apply, given that all up to `committed` have committed.
    pub(crate) fn next_committed(&mut self, committed: u64) -> Option<Batch> {
        if self.applied >= committed {
            return None;
        }
        self.applied += 1;
        Some(
            self.tail
                .pop_front()
                .expect("copies hold all that commits")
                .1,
        )
    }

    /// Replaces all after batch `after` with a new owner's `tail`.
    pub(crate) fn adopt(&mut self, after: u64, tail: Vec<(Epoch, Batch)>) {
        let known = self.applied.saturating_sub(after) as usize;
        assert!(known <= tail.len(), "an owner holds all that was committed");
        self.truncate(after.max(self.applied));
        self.tail.extend(tail.into_iter().skip(known));
    }
}
