//! The events of batches that a new owner has committed for its predecessor.
//!
//! An owner tells the operator of a change of state as it applies it. Its copies learn of commits
//! later, so only that owner knows which of a successor's tail it has told, and says so as it steps down.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Instant;

use cluster::{Epoch, SlotId};

use crate::clock::Tick;
use crate::sessions::session::Event;

/// An event, with the number of its batch.
pub(super) type Found = (u64, IpAddr, Event);

#[derive(Default)]
pub(super) struct Untold {
    /// The last batch that a slot's owner before this epoch has applied.
    applied: BTreeMap<SlotId, (Epoch, u64)>,
    waiting: Vec<((SlotId, Epoch), Instant, Found)>,
}

impl Untold {
    pub(super) fn handle_applied(&mut self, slot: SlotId, epoch: Epoch, batch: u64) {
        self.applied.insert(slot, (epoch, batch));
    }

    pub(super) fn add(&mut self, placed: (SlotId, Epoch), found: Vec<Found>, now: Instant) {
        (self.waiting).extend(found.into_iter().map(|it| (placed, now, it)));
    }

    /// Puts those that nobody has told ahead of the newer `events`. An owner that says nothing has
    /// probably died with its own, so its word is not waited for long, nor past a peer's next change.
    pub(super) fn tell(&mut self, events: &mut Vec<(IpAddr, Event)>, now: Instant) {
        if self.waiting.is_empty() {
            return;
        }
        let applied = |(slot, epoch)| {
            let known = self.applied.get(&slot).filter(|it| it.0 == epoch);
            known.map(|it| it.1)
        };
        let has_changed =
            |peer| (events.iter()).any(|(it, event)| *it == peer && event.is_change());
        let due = self
            .waiting
            .extract_if(.., |(placed, since, (_, peer, _))| {
                applied(*placed).is_some() || now >= *since + Tick::LONGEST || has_changed(*peer)
            });
        let untold = due.filter(|(placed, _, (batch, ..))| applied(*placed) < Some(*batch));
        let untold = Vec::from_iter(untold.map(|(.., (_, peer, event))| (peer, event)));
        events.splice(..0, untold);
    }
}
