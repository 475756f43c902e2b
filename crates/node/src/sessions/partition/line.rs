//! The sessions that wait for a turn at sending, while there are many.
//!
//! To visit them all would make each step long. The budget would take that for a queue on the link, shrink,
//! and keep still more sessions waiting. So they stand in a line, of which a step visits only the head.
//!
//! Nor can thousands send their tables evenly. Each would wait so long between two turns that TCP began every
//! turn in slow start. So one with much to send keeps its turn for a while, and the next is called when there is room.
//! Ticks still visit those in the line, so that the budget can let each send what its peer's hold timer needs.

use std::collections::BTreeSet;

use cluster::SlotId;
use rib::SessionId;

use super::Slots;
use crate::messages::IDLE_BYTES;
use crate::sessions::session::{Session, Standing};

/// More waiting sessions form a line. So many with little to send are called in one step.
const SMALL_PER_STEP: usize = 128;
const BULK_PER_STEP: usize = 16;
const BYTES_PER_CALL: u64 = 512 << 10;

#[derive(Default)]
pub(super) struct Line {
    /// Those with little to send, by what they had lately sent, and those with much, in the order in which they came.
    waiting: [BTreeSet<(u64, SlotId, SessionId)>; 2],
    /// In the last step, one that had been called could not send all that its TCP allowed.
    pub(super) is_saturated: bool,
}

impl Line {
    pub(super) fn len(&self) -> usize {
        self.waiting.iter().map(BTreeSet::len).sum()
    }

    /// Whether so many further sessions that wait are to join it.
    pub(super) fn is_needed_for(&self, waiting: usize) -> bool {
        self.len() + waiting > SMALL_PER_STEP
    }

    /// Takes a session out for a visit. Returns its place, if it was waiting to send much.
    pub(super) fn take(&mut self, slot: SlotId, session: &mut Session) -> Option<u64> {
        let place = match session.transport.standing {
            Standing::Free | Standing::Called { .. } => return None,
            Standing::Visited { place } => place,
            Standing::InLine {
                is_bulk,
                key,
                place,
            } => {
                self.waiting[usize::from(is_bulk)].remove(&(key, slot, session.replica.id));
                place
            }
        };
        session.transport.standing = Standing::Free;
        place
    }

    /// Leaves a session to a later step, as this one has sent enough.
    pub(super) fn postpone(&mut self, slot: SlotId, session: &mut Session, place: Option<u64>) {
        let key = session.transport.tcp.recent_bytes();
        session.transport.standing = Standing::InLine {
            is_bulk: false,
            key,
            place,
        };
        self.waiting[0].insert((key, slot, session.replica.id));
    }

    /// Adds a session that could send more, unless it has been called. `place` is what [`Self::take`] returned.
    pub(super) fn join(&mut self, slot: SlotId, session: &mut Session, place: Option<u64>) {
        let transport = &mut session.transport;
        if matches!(transport.standing, Standing::Called { until } if transport.tcp.acked() < until)
        {
            self.is_saturated = true;
            return;
        }
        let is_bulk = transport.tcp.unsent() > IDLE_BYTES;
        let queue = &mut self.waiting[usize::from(is_bulk)];
        let key = match is_bulk {
            true => place.unwrap_or_else(|| queue.last().map_or(0, |it| it.0 + 1)),
            false => transport.tcp.recent_bytes(),
        };
        transport.standing = Standing::InLine {
            is_bulk,
            key,
            place: is_bulk.then_some(key),
        };
        queue.insert((key, slot, session.replica.id));
    }
}

impl Slots {
    /// Makes the head of the line ready.
    pub(super) fn call_from_line(&mut self) {
        let has_room = !std::mem::take(&mut self.line.is_saturated);
        for (is_bulk, count) in [
            (false, SMALL_PER_STEP),
            (true, BULK_PER_STEP * usize::from(has_room)),
        ] {
            let queue = &mut self.line.waiting[usize::from(is_bulk)];
            for (_, slot, id) in std::iter::from_fn(|| queue.pop_first()).take(count) {
                let owner = self.owned.get_mut(slot);
                if let Some(Session { transport, .. }) = owner.and_then(|it| it.sessions.by_id(id))
                {
                    let until = transport.tcp.acked() + BYTES_PER_CALL.min(transport.tcp.unsent());
                    transport.standing = match transport.standing {
                        Standing::InLine { place, .. } if !is_bulk => Standing::Visited { place },
                        _ => Standing::Called { until },
                    };
                }
            }
        }
    }
}
