//! The sessions that wait for a turn at sending, while there are many.
//!
//! To visit them all would make each step long. The budget would take that for a queue on the link, shrink,
//! and keep still more sessions waiting. So they stand in a line, of which a step visits only the head.
//!
//! Nor can thousands send their tables evenly. Each would wait so long between two turns that TCP began every
//! turn in slow start. So one with much to send keeps its turn for a while, and the next is called when there is room.
//! Ticks still visit those in the line, so that one with an overdue message goes to its head.

use std::collections::BTreeSet;

use cluster::SlotId;
use rib::SessionId;
use tcp::Rank;

use super::Slots;
use crate::messages::IDLE_BYTES;
use crate::sessions::session::{Session, Standing};

/// More waiting sessions form a line. So many with little to send are called in one step.
const SMALL_PER_STEP: usize = 128;
const BULK_PER_STEP: usize = 16;
const BYTES_PER_CALL: u64 = 512 << 10;

#[derive(Default)]
pub(super) struct Line {
    /// Those with little to send, and those with an overdue message.
    ranked: BTreeSet<(Rank, SlotId, SessionId)>,
    /// Those with much, in the order in which they came.
    queued: BTreeSet<(u64, SlotId, SessionId)>,
    /// In the last step, one that had been called could not send all that its TCP allowed.
    pub(super) is_saturated: bool,
}

impl Line {
    pub(super) fn len(&self) -> usize {
        self.ranked.len() + self.queued.len()
    }

    /// Whether so many further sessions that wait are to join it.
    pub(super) fn is_needed_for(&self, waiting: usize) -> bool {
        self.len() + waiting > SMALL_PER_STEP
    }

    /// Takes a session out for a visit. Returns its place, if it was waiting to send much.
    pub(super) fn take(&mut self, slot: SlotId, session: &mut Session) -> Option<u64> {
        let id = session.replica.id;
        let place = match session.transport.standing {
            Standing::Free | Standing::Called { .. } => return None,
            Standing::Visited { place } => place,
            Standing::Ranked { rank, place } => {
                self.ranked.remove(&(rank, slot, id));
                place
            }
            Standing::Queued { place } => {
                self.queued.remove(&(place, slot, id));
                Some(place)
            }
        };
        session.transport.standing = Standing::Free;
        place
    }

    /// Leaves a session to a later step, as this one has sent enough.
    pub(super) fn postpone(&mut self, slot: SlotId, session: &mut Session, place: Option<u64>) {
        let rank = session.transport.tcp.rank();
        session.transport.standing = Standing::Ranked { rank, place };
        self.ranked.insert((rank, slot, session.replica.id));
    }

    /// Adds a session that could send more, unless it has been called. `place` is what [`Self::take`] returned.
    pub(super) fn join(&mut self, slot: SlotId, session: &mut Session, place: Option<u64>) {
        let transport = &mut session.transport;
        if matches!(transport.standing, Standing::Called { until } if transport.tcp.acked() < until)
        {
            self.is_saturated = true;
            return;
        }
        let place = (transport.tcp.unsent() > IDLE_BYTES)
            .then(|| place.unwrap_or_else(|| self.queued.last().map_or(0, |it| it.0 + 1)));
        match (place, transport.tcp.rank()) {
            (Some(place), Rank::RecentBytes(_)) => {
                transport.standing = Standing::Queued { place };
                self.queued.insert((place, slot, session.replica.id));
            }
            _ => self.postpone(slot, session, place),
        }
    }
}

impl Slots {
    /// Makes the head of the line ready.
    pub(super) fn call_from_line(&mut self) {
        let Line {
            ranked,
            queued,
            is_saturated,
        } = &mut self.line;
        let bulk_count = BULK_PER_STEP * usize::from(!std::mem::take(is_saturated));
        let ranked = std::iter::from_fn(|| ranked.pop_first().map(|(_, slot, id)| (slot, id)));
        let queued = std::iter::from_fn(|| queued.pop_first().map(|(_, slot, id)| (slot, id)));
        for (slot, id) in ranked.take(SMALL_PER_STEP).chain(queued.take(bulk_count)) {
            let owner = self.owned.get_mut(slot);
            if let Some(Session { transport, .. }) = owner.and_then(|it| it.sessions.by_id(id)) {
                let until = transport.tcp.acked() + BYTES_PER_CALL.min(transport.tcp.unsent());
                transport.standing = match transport.standing {
                    Standing::Ranked { place, .. } => Standing::Visited { place },
                    _ => Standing::Called { until },
                };
            }
        }
    }
}
