//! Export's offers, on their way to the sessions. Each waits here until its chunks have left for every
//! replica that the slot's commits wait for, or soon will. So no record waits for a chunk (I12).
//!
//! The other end keeps those chunks until the offer's record has come, and has only so much room. An offer
//! that finds a link without room waits for its turn, with nothing pinned on any link.

use std::collections::{BTreeMap, BTreeSet};

use cluster::{Holder, NodeId, SlotId};
use rib::{Chunk, SessionId};

use super::Replication;
use crate::bus::Bus;
use crate::messages::stream::StreamId;
use crate::messages::{Offer, SentAhead, ToSessions};
use crate::view::View;

type Key = (SlotId, SessionId);

/// The chunks of an offer that have yet to leave, each with the replica that lacks it.
type Missing = Vec<(NodeId, Chunk)>;

/// Each session's latest, for as long as the session and its slot's epoch last.
#[derive(Default)]
pub(super) struct Offers {
    /// Those that wait for room, each with its place in the queue.
    queued: BTreeMap<Key, (Box<Offer>, u64)>,
    arrivals: u64,
    crossing: BTreeMap<Key, (Box<Offer>, Missing)>,
    /// The joiners that are sent chunks ahead as if they were standbys.
    joiners: BTreeSet<(SlotId, Holder)>,
}

impl Offers {
    pub(super) fn add_joiner(&mut self, slot: SlotId, joiner: Holder) {
        self.joiners.insert((slot, joiner));
    }

    pub(super) fn remove(&mut self, key: Key) {
        self.queued.remove(&key);
        self.crossing.remove(&key);
    }

    pub(super) fn cancel_invitations_to(&mut self, stream: StreamId) {
        let queued = self.queued.values_mut().map(|it| &mut it.0);
        for offer in queued.chain(self.crossing.values_mut().map(|it| &mut it.0)) {
            (offer.invitation).take_if(|place| place.stream == stream);
        }
    }

    pub(super) fn follow(&mut self, view: &View) {
        let is_current = |offer: &Offer| view.slot(offer.slot).epoch == offer.epoch;
        self.queued.retain(|_, it| is_current(&it.0));
        self.crossing.retain(|_, it| is_current(&it.0));
        (self.joiners).retain(|(slot, joiner)| view.slot(*slot).joiners.contains(joiner));
    }

    /// One that a session sends back may meet the answer to its next want.
    fn has_later(&self, key: Key, number: u64) -> bool {
        let queued = self.queued.get(&key).map(|it| &it.0);
        (queued.or(self.crossing.get(&key).map(|it| &it.0))).is_some_and(|it| it.number > number)
    }
}

fn holders_of<'a>(
    slot: SlotId,
    joiners: &'a BTreeSet<(SlotId, Holder)>,
    view: &'a View,
) -> impl Iterator<Item = Holder> + Clone + 'a {
    let placement = view.slot(slot);
    let is_sent_ahead = move |joiner: &&Holder| joiners.contains(&(slot, **joiner));
    ((placement.standbys.iter()).chain(placement.joiners.iter().filter(is_sent_ahead))).copied()
}

impl Replication {
    pub(super) fn handle_offer(&mut self, offer: Box<Offer>, bus: &mut Bus) {
        let key = (offer.slot, offer.session);
        let is_void = |view: &View| view.slot(offer.slot).epoch > offer.epoch;
        if self.offers.has_later(key, offer.number) || self.view.as_ref().is_some_and(is_void) {
            return;
        }
        self.offers.remove(key);
        self.offers.arrivals += 1;
        self.send_ahead(offer, self.offers.arrivals, bus);
    }

    fn send_ahead(&mut self, mut offer: Box<Offer>, arrival: u64, bus: &mut Bus) {
        let Some(view) = &self.view else { return };
        let (key, mut missing) = ((offer.slot, offer.session), Vec::new());
        let holders = holders_of(offer.slot, &self.offers.joiners, view);
        let mut outboxes = (holders.clone()).filter_map(|it| self.outboxes.get(&it.node));
        if !outboxes.all(|it| it.chunks.have_room_for(offer.chunks())) {
            self.offers.queued.insert(key, (offer, arrival));
            return;
        }
        let sent_ahead = SentAhead::to(holders);
        for node in sent_ahead.nodes() {
            if let Some(outbox) = self.outboxes.get_mut(&node) {
                outbox.send_ahead(offer.chunks(), &sent_ahead, &mut self.mesh);
                let waiting = offer.chunks().filter(|it| outbox.chunks.is_ahead(it));
                missing.extend(waiting.map(|chunk| (node, chunk.clone())));
            }
        }
        offer.sent_ahead = sent_ahead;
        match missing.is_empty() {
            true => bus.tell_slot(offer.slot, ToSessions::Offer(offer)),
            false => _ = self.offers.crossing.insert(key, (offer, missing)),
        }
    }

    /// Tries the offers that wait for room again, oldest first.
    pub(super) fn retry_queued_offers(&mut self, bus: &mut Bus) {
        let mut queued = Vec::from_iter(std::mem::take(&mut self.offers.queued).into_values());
        queued.sort_unstable_by_key(|&(_, arrival)| arrival);
        for (offer, arrival) in queued {
            self.send_ahead(offer, arrival, bus);
        }
    }

    /// Passes on the offers whose chunks have left, or need not any longer.
    pub(super) fn release_offers(&mut self, bus: &mut Bus) {
        let (Some(view), outboxes) = (&self.view, &self.outboxes) else {
            return;
        };
        let Offers {
            crossing, joiners, ..
        } = &mut self.offers;
        let released = crossing.extract_if(.., |_, (offer, missing)| {
            let is_done = |(node, chunk): &mut (NodeId, Chunk)| {
                !holders_of(offer.slot, joiners, view).any(|it| it.node == *node)
                    || (outboxes.get(node)).is_none_or(|it| !it.chunks.is_ahead(chunk))
            };
            while missing.pop_if(is_done).is_some() {}
            missing.is_empty()
        });
        released.for_each(|((slot, _), (offer, _))| bus.tell_slot(slot, ToSessions::Offer(offer)));
    }
}
