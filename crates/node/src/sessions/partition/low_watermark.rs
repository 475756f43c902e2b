//! Which views of the Loc-RIB a copy of a slot may have to serve its sessions from.
//!
//! A standby's Loc-RIB and its journal arrive by different ways, so the table may be past a view before
//! any record has named it. The owner therefore journals a *low watermark*: no later record names a new view
//! below that index. Each node keeps the views of its applied sessions, and all from its lowest low watermark on.
//!
//! A new owner keeps its predecessor's promise, as it serves only once its table has reached the
//! entry that deposed that one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use cluster::{Epoch, Holder, LogIndex, SlotId};
use rib::{AdjRibOut, Pin, PolicyVersion, SessionId};

use super::Slots;
use super::copy::ReplicaRole;
use crate::messages::Reading;
use crate::messages::{Joining, NamedPins, PinnedViews, Served};
use crate::sessions::journal::{Batch, NO_SESSION, Order, Record};
use crate::sessions::session::Replica;

const REPORT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default)]
pub(super) struct LowWatermark {
    applied: LogIndex,
    /// The highest that this owner has put in the journal, or is about to.
    promised: LogIndex,
    is_unrecorded: bool,
}

impl LowWatermark {
    pub(super) fn apply(&mut self, index: LogIndex) {
        self.applied = self.applied.max(index);
        self.promised = self.promised.max(index);
    }

    /// Forgets what an owner that steps down has only proposed.
    pub(super) fn committed(self) -> LowWatermark {
        let mut low_watermark = LowWatermark::default();
        low_watermark.apply(self.applied);
        low_watermark
    }

    /// It must be the last record of its batch, behind the sessions' views.
    pub(super) fn collect_record(&mut self, batch: &mut Batch) {
        if std::mem::take(&mut self.is_unrecorded) {
            batch.push((NO_SESSION, Record::LowWatermark(self.promised)));
        }
    }

    /// Whether a new view may still have this index.
    pub(super) fn allows(&self, index: LogIndex) -> bool {
        self.promised <= index
    }

    pub(super) fn to_record(self) -> (SessionId, Record) {
        (NO_SESSION, Record::LowWatermark(self.applied))
    }
}

/// What a group has heard from export, and when it next reports.
#[derive(Default)]
pub(super) struct Reporting {
    /// A slot that the group gets under a later map has no view below this.
    served: LogIndex,
    next: Option<Instant>,
    /// A new copy has come since the last report. Its owner waits for the answer.
    pub(super) has_new_copy: bool,
}

impl Slots {
    /// Raises the low watermarks of the slots that it owns, as far as the offers and passes on their way allow.
    pub(crate) fn handle_served(&mut self, served: &Served) {
        if served.generation != self.view.map.generation {
            return;
        }
        self.reporting.served = served.changed;
        let is_low = |low_watermark: &LowWatermark| low_watermark.promised < served.changed;
        let low = self.owned.values().filter(|it| is_low(&it.low_watermark));
        for slot in Vec::from_iter(low.map(|it| it.id())) {
            let owner = self.owned.get_mut(slot).expect("it was just listed");
            owner.expel_stalled_members(owner.low_watermark.promised);
            let awaited = owner.sessions.iter().filter_map(|session| {
                let want = (slot, session.replica.id, session.open_want()?);
                served.offers.get(&want).copied()
            });
            let members = owner
                .sessions
                .iter()
                .filter_map(|it| it.stream_low_watermark());
            let low_watermark = awaited.chain(members).fold(served.changed, Ord::min);
            if low_watermark > owner.low_watermark.promised {
                (owner.sessions.iter_mut()).for_each(|session| session.fsm.note_holds());
                (
                    owner.low_watermark.promised,
                    owner.low_watermark.is_unrecorded,
                ) = (low_watermark, true);
            }
        }
    }

    /// Whether a report should not wait for the next tick.
    pub(crate) fn has_new_copy(&self) -> bool {
        self.reporting.has_new_copy
    }

    /// What its sessions name, if a report is due. A joiner waits for the answer, so it asks at every tick,
    /// unless the group is crowded.
    pub(crate) fn poll_pinned_views(&mut self, now: Instant) -> Option<PinnedViews> {
        self.reporting.has_new_copy = false;
        let is_joining = self.copies.values().any(|it| it.lacks_past.is_some());
        let is_urgent = is_joining && self.crowded_ticks.is_none();
        if !is_urgent && self.reporting.next.is_some_and(|next| now < next) {
            return None;
        }
        self.reporting.next = Some(now + REPORT_INTERVAL);
        self.summarise();
        let mut pinned_views = PinnedViews {
            generation: self.view.map.generation,
            low_watermark: self.reporting.served,
            ..PinnedViews::default()
        };
        for owner in self.owned.values() {
            pinned_views.low_watermark =
                pinned_views.low_watermark.min(owner.low_watermark.applied);
        }
        for &slot in &self.share {
            let (Some(copy), placement) = (self.copies.get(slot), self.view.slot(slot)) else {
                continue;
            };
            let is_joiner = placement.new_copies().any(|it| it.node == self.view.me);
            if is_joiner && matches!(copy.role, ReplicaRole::Waiting) {
                continue;
            }
            let low_watermark = match self.view.map.tenure(placement.owner) {
                Some(_) if self.view.tenure().is_some() => &mut pinned_views.low_watermark,
                _ => pinned_views
                    .unserved_low_watermark
                    .get_or_insert(copy.low_watermark.applied),
            };
            *low_watermark = copy.low_watermark.applied.min(*low_watermark);
            if let Some(joiner) = copy.lacks_past.filter(|_| is_joiner) {
                let all = || served(copy.replicas.iter()).map(|it| &it.adj_rib_out);
                pinned_views.joining.push(Joining {
                    copy: (slot, placement.epoch, joiner),
                    low_watermark: copy.low_watermark.applied,
                    pins: all().flat_map(|it| it.pins()).collect(),
                    versions: all().flat_map(|it| it.versions()).collect(),
                });
            }
        }
        let slots = self.owned.keys().chain(self.copies.keys());
        for (slot, (pins, versions)) in slots.zip(self.summaries(|it| &it.named, named_by)) {
            pinned_views.pins.insert(Some(slot), pins.clone());
            pinned_views.versions.extend(versions);
        }
        let mut unapplied = Vec::new();
        // If this node has to replace its table, only what is listed is carried over, and its tail will still commit.
        for copy in self
            .copies
            .values()
            .filter(|it| !matches!(it.role, ReplicaRole::Following(_)))
        {
            let mut moved = BTreeMap::<SessionId, AdjRibOut>::new();
            for (id, record) in copy.journal.unapplied() {
                if let Record::Output { delta, .. } = record {
                    let replica = copy.replicas.position(*id).map(|at| &copy.replicas[at]);
                    let applied = || replica.map(|it| it.adj_rib_out.clone()).unwrap_or_default();
                    moved.entry(*id).or_insert_with(applied).apply(delta);
                }
            }
            for (id, adj_rib_out) in moved {
                let replica = copy.replicas.position(id).map(|at| &copy.replicas[at]);
                let reading = replica.map_or(Reading::Prompt, |replica| replica.reading);
                unapplied.extend(adj_rib_out.pins().map(|pin| (pin, reading)));
            }
        }
        pinned_views.pins.insert(None, with_best_readers(unapplied));
        Some(pinned_views)
    }

    /// The node can now serve every session of this copy, so its owner may let it count.
    pub(crate) fn handle_past_known(&mut self, (slot, epoch, joiner): (SlotId, Epoch, Holder)) {
        let placement = self.view.slot(slot);
        if let Some(copy) = self.copies.get_mut(slot)
            && matches!(copy.role, ReplicaRole::Following(it) if it == epoch)
            && copy.lacks_past.take_if(|it| *it == joiner).is_some()
        {
            (self.links).tell_owner(slot, placement, Order::HasPast(joiner));
        }
    }
}

fn with_best_readers(mut pins: Vec<(Pin, Reading)>) -> NamedPins {
    pins.sort();
    pins.dedup_by_key(|&mut (pin, _)| pin);
    pins.into()
}

fn named_by(all: &mut dyn Iterator<Item = &Replica>) -> (NamedPins, BTreeSet<PolicyVersion>) {
    let (mut pins, mut versions) = (Vec::new(), Vec::new());
    let mut last = None;
    for replica in served(all) {
        let named = (replica.reading, &replica.adj_rib_out);
        if last.replace(named) == Some(named) {
            continue;
        }
        pins.extend(replica.adj_rib_out.pins().map(|pin| (pin, replica.reading)));
        versions.extend(replica.adj_rib_out.versions());
    }
    versions.dedup();
    (with_best_readers(pins), versions.into_iter().collect())
}

fn served<'a>(all: impl Iterator<Item = &'a Replica>) -> impl Iterator<Item = &'a Replica> {
    all.filter(|it| it.phase.established().is_some())
}
