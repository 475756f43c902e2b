//! A slot's part in [streams](crate::messages::stream): as their members' owner, as a standby, and at a takeover.

use std::collections::{BTreeMap, BTreeSet};

use cluster::Epoch;
use rib::{LogIndex, Slice};

use super::Slots;
use super::copy::SlotReplica;
use super::owner::Owner;
use crate::messages::Ticket;
use crate::messages::stream::{Pass, Place};
use crate::sessions::journal::{Batch, Holdings, Journal, Links, Record};
use crate::sessions::passes::{Change, Passes};
use crate::sessions::session::{Replica, Session};

impl Slots {
    /// Has each member take the passes that the standbys of its slot hold. Returns whether some had no room in TCP.
    pub(super) fn take_passes(&mut self) -> bool {
        let (passes, mut scratch) = (&mut self.passes, Vec::new());
        if let Some(change) = passes.change.take() {
            let held = |it: &Owner| {
                (
                    it.id(),
                    it.passes_held,
                    passes.held_by(it.followers.pass_holders()),
                )
            };
            let due = (self.owned.values().map(held))
                .filter(|(_, was, is)| was != is || change == Change::End);
            for (slot, _, held) in Vec::from_iter(due) {
                let owner = self.owned.get_mut(slot).expect("it was just listed");
                owner.passes_held = held;
                owner.sessions.wake_if(|it| it.place().is_some());
            }
        }
        let mut is_full = false;
        for owner in self.owned.ready_mut() {
            for session in owner.sessions.ready_mut() {
                let had = session.replica.written;
                is_full |= session.follow_stream(passes, owner.passes_held, &mut scratch);
                self.output.sent_bytes += session.replica.written - had;
            }
        }
        is_full
    }

    /// Whether some member could go on, now that TCP has sent what it had.
    pub(super) fn has_passes_to_take(&self) -> bool {
        self.owned.ready().any(|owner| {
            (owner.sessions.ready()).any(|it| it.can_take_pass(&self.passes, owner.passes_held))
        })
    }

    pub(super) fn drop_unneeded_passes(&mut self) {
        let mut passes = std::mem::take(&mut self.passes);
        let owned = self.owned.values().map(|it| &it.journal);
        let journals = owned.chain(self.copies.values().map(|it| &it.journal));
        let joining = journals.flat_map(joining);
        let places = self.summaries(
            |it| &it.places,
            |all| {
                let mut places = Vec::from_iter(all.filter_map(|it| it.place));
                places.dedup();
                places
            },
        );
        passes.keep_from(places.flatten().copied().chain(joining));
        self.passes = passes;
    }
}

impl Owner {
    /// False if a pass from there on has not been sent to a copy that may be promoted.
    pub(super) fn may_join_at(&self, place: Place, passes: &Passes) -> bool {
        !(self.followers.pass_holders()).any(|(_, last)| passes.is_before(place, last))
    }

    /// Puts the members' slices into a batch, if some follower is not sent the passes.
    pub(super) fn add_slices(&mut self, batch: Batch, passes: &Passes, links: &Links) -> Batch {
        if !self.followers.need_slices() {
            return batch;
        }
        let (mut with_slices, must_leave) = (Vec::new(), self.followers.lag_with_slices(links));
        for (id, record) in batch {
            if let Record::Followed(next) = record
                && let Some(session) = self.sessions.by_id(id)
                && let Some(place) = session.replica.place
            {
                let taken = between(passes, Some(place), next);
                let taken = taken.map(|pass| slices(pass, &session.replica));
                with_slices.push((id, Record::Took(place.next, taken.collect())));
                if must_leave {
                    session.leave_stream();
                }
            }
            with_slices.push((id, record));
        }
        with_slices
    }

    /// Only later passes tell a member that it has fallen behind, and none may come. So one that has held
    /// the low watermark since it last rose leaves, as joiners and the freeing of old values wait for that.
    pub(super) fn expel_stalled_members(&mut self, low_watermark: LogIndex) {
        for at in 0..self.sessions.len() {
            let session = &self.sessions[at];
            let holds_it = (session.stream_low_watermark()).is_some_and(|it| it <= low_watermark);
            if holds_it && session.is_backed_up() {
                self.sessions[at].leave_stream();
            }
        }
    }

    /// Has all members record the passes up to `last`. Returns whether that has committed.
    pub(super) fn record_passes(&mut self, last: Ticket, passes: &Passes) -> bool {
        let is_before = |place: Option<Place>| place.is_some_and(|it| passes.is_before(it, last));
        let is_late =
            |session: &Session| is_before(session.place()) || is_before(session.replica.place);
        let late = (0..self.sessions.len()).filter(|&at| is_late(&self.sessions[at]));
        let late = Vec::from_iter(late);
        for &at in &late {
            let session = &mut self.sessions[at];
            if !is_before(session.place()) {
                session.record_passes();
            } else if session.is_backed_up() {
                session.leave_stream();
            }
        }
        late.is_empty()
    }
}

impl SlotReplica {
    /// The places that its journal names, in the applied part and the tail.
    fn places(&self) -> impl Iterator<Item = Place> {
        let applied = self.replicas.iter().filter_map(|it| it.place);
        applied.chain(joining(&self.journal))
    }

    /// Whether it has a batch or a pass that another copy may lack.
    pub(super) fn may_be_ahead(&self, passes: &Passes) -> bool {
        self.journal.applied() < self.journal.last()
            || self.places().any(|it| passes.after(it).next().is_some())
    }

    pub(super) fn holdings(&self, passes: &Passes) -> Holdings {
        let streams = BTreeSet::from_iter(self.places().map(|it| it.stream));
        let runs = |stream| {
            passes
                .runs(stream)
                .into_iter()
                .map(move |run| (stream, run))
        };
        Holdings::new(&self.journal, streams.into_iter().flat_map(runs).collect())
    }

    /// Ends each membership with the passes that this node and all `standbys` hold. Those include every one that was sent (I2).
    pub(super) fn end_memberships(
        &mut self,
        epoch: Epoch,
        passes: &Passes,
        standbys: &[&Holdings],
    ) {
        let applied =
            (self.replicas.iter()).map(|it| (it.id, (it, it.place, it.adj_rib_out.clone())));
        let mut all = BTreeMap::from_iter(applied);
        for (id, record) in self.journal.unapplied() {
            match (record, all.get_mut(id)) {
                (Record::Joined(at), Some((_, place, _))) => *place = Some(*at),
                (Record::Followed(next), Some((_, Some(place), _))) => place.next = *next,
                (Record::Output { delta, .. }, Some((.., adj_rib_out))) => adj_rib_out.apply(delta),
                (Record::Left(_), Some((_, place, _))) => *place = None,
                _ => {}
            }
        }
        let mut batch = Vec::new();
        for (id, (replica, place, adj_rib_out)) in all {
            let Some(place) = place else { continue };
            let first_lacked = standbys.iter().map(|it| it.first_lacked(place)).min();
            let rest = Vec::from_iter(between(
                passes,
                Some(place),
                first_lacked.unwrap_or(u64::MAX),
            ));
            let Some(last) = rest.last() else {
                batch.push((id, Record::Left(None)));
                continue;
            };
            let taken = rest.iter().map(|pass| slices(pass, replica));
            batch.push((id, Record::Took(place.next, taken.collect())));
            batch.push((id, Record::Left(Some(last.header.number + 1))));
            let (pieces, delta) = (Vec::new(), last.adj_rib_out.since(&adj_rib_out));
            batch.push((id, Record::Output { pieces, delta }));
        }
        if !batch.is_empty() {
            self.journal.append(epoch, batch);
        }
    }
}

/// The places at which sessions join in a journal's tail.
fn joining(journal: &Journal) -> impl Iterator<Item = Place> {
    journal.unapplied().filter_map(|(_, record)| match record {
        Record::Joined(place) => Some(*place),
        _ => None,
    })
}

fn slices(pass: &Pass, replica: &Replica) -> Vec<Slice> {
    let mut pieces = Vec::new();
    pass.output.cut_for(replica.peer(), &mut pieces);
    pieces
}

/// The passes from `place` on and before `next`, as far as this node has them.
fn between(passes: &Passes, place: Option<Place>, next: u64) -> impl Iterator<Item = &Pass> {
    let later = place.into_iter().flat_map(|place| passes.after(place));
    later.map_while(move |(pass, _)| (pass.header.number < next).then_some(pass))
}

/// Adds the passes before `next` to a copy's output, as its owner has sent them.
pub(super) fn follow(replica: &mut Replica, next: u64, passes: &Passes) {
    let mut pieces = Vec::new();
    for pass in between(passes, replica.written_to(), next) {
        pass.output.cut_for(replica.peer(), &mut pieces);
        replica.take_pass(pass.header.number, pieces.drain(..));
    }
}

/// How long a session's slices are of each pass from `place` on and before `next`.
pub(super) fn lengths(
    replica: &Replica,
    (place, next): (Option<Place>, u64),
    passes: &Passes,
) -> impl Iterator<Item = u64> {
    let length = |pass: &Pass| pass.output.cut_for(replica.peer(), &mut Vec::new()) as u64;
    between(passes, place, next)
        .map(length)
        .filter(|&it| it > 0)
}
