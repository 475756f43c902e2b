//! Which sessions get to send in a step.
//!
//! Two things are shared. The node's link is for [`tcp::Budget`] to share out. The thread's time
//! is shared here: an ACK waits for three or four steps, the ingress node's, the owner's and a standby's,
//! and a peer sends one congestion window in that time, so long steps throttle all input. Sending a
//! table to every client would make them long. Sessions with much to send therefore get only so much
//! of a step, which does not hold for acknowledgements and small passes.
//! When many wait, they stand in a `line`.

use std::collections::BTreeSet;
use std::time::Instant;

use cluster::SlotId;
use rib::SessionId;

use super::Slots;
use crate::bus::earliest;
use crate::clock::TICK;
use crate::messages::IDLE_BYTES;
use crate::sessions::intake;
use crate::sessions::session::Session;

/// What the sessions with much to send may send in one step, together: about a millisecond's worth.
const BULK_BYTES_PER_STEP: u64 = 2 << 20;

/// So many sessions of an overloaded group send data in one step. A takeover needs several steps of several nodes, within the hold time.
const SENDERS_PER_STEP: usize = 512;

/// What one session sends in a turn, while many others are waiting or none.
const BYTES_PER_TURN: std::ops::RangeInclusive<u64> = 128 << 10..=1 << 20;

/// The TCP deadlines that come before the next tick. One without a session is that of a handshake.
#[derive(Default)]
pub(super) struct Alarms(BTreeSet<(Instant, SlotId, Option<SessionId>)>);

impl Alarms {
    /// Any later deadline is found at the tick, as a session that has one stays awake.
    fn set(
        &mut self,
        slot: SlotId,
        session: &mut Session,
        at: Option<Instant>,
        next_tick: Instant,
    ) {
        let (at, id) = (at.filter(|&at| at < next_tick), Some(session.replica.id));
        let before = std::mem::replace(&mut session.transport.alarm, at);
        if let Some(before) = before {
            self.0.remove(&(before, slot, id));
        }
        self.0.extend(at.map(|at| (at, slot, id)));
    }
}

impl Slots {
    /// Makes the sessions ready whose deadlines or turns have come.
    pub(super) fn ring_alarms(&mut self, now: Instant) {
        self.call_from_line();
        while let Some(&(at, slot, session)) = self.alarms.0.first()
            && at <= now
        {
            self.alarms.0.pop_first();
            if let Some((owner, id)) = self.owned.get_mut(slot).zip(session) {
                owner.sessions.by_id(id);
            }
        }
    }

    /// Builds the packets that are due. Returns when more will be.
    pub(super) fn transmit(&mut self, now: Instant) -> Option<Instant> {
        let is_overloaded = self.is_overloaded();
        let standing_bytes = intake::standing_bytes(self.session_count());
        let sessions = self
            .owned
            .ready_mut()
            .flat_map(|it| it.sessions.ready_mut());
        let (budget, out) = (&mut self.budget, &mut self.output.packets);
        budget.survey(sessions.map(|session| &mut session.transport.tcp), now);

        let (alarms, next_tick) = (&mut self.alarms, now + TICK);
        let mut senders = Vec::new();
        for owner in self.owned.ready_mut() {
            let (slot, due) = (
                owner.id(),
                owner.handshakes.transmit(&self.view.config, out, now),
            );
            (alarms.0).extend(due.filter(|&at| at < next_tick).map(|at| (at, slot, None)));
            for session in owner.sessions.ready_mut() {
                // One that has just begun or moved here has not been told yet.
                session.set_standing_window(standing_bytes);
                let place = self.line.take(slot, session);
                if session.transport.tcp.has_data_to_send() {
                    senders.push((slot, session, place));
                } else {
                    session.transport.transmit(budget, 0, out, now);
                    alarms.set(
                        slot,
                        session,
                        budget.deadline(&session.transport.tcp, now),
                        next_tick,
                    );
                }
            }
        }
        senders.sort_by_cached_key(|(_, session, _)| session.transport.tcp.rank());
        let turn =
            (BYTES_PER_TURN.end() / senders.len().max(1) as u64).max(*BYTES_PER_TURN.start());
        let mut bulk_left = BULK_BYTES_PER_STEP;
        let (mut served, mut senders_left) = (0, SENDERS_PER_STEP);
        while senders_left > 0
            && let Some((_, Session { transport, .. }, place)) = senders.get_mut(served)
        {
            let is_bulk = transport.tcp.unsent() > IDLE_BYTES;
            let most_bytes = if is_bulk && (bulk_left == 0 || place.is_some()) {
                0
            } else {
                turn
            };
            let sent = transport.transmit(budget, most_bytes, out, now);
            if is_bulk {
                bulk_left = bulk_left.saturating_sub(sent);
            }
            (served, senders_left) = (
                served + 1,
                senders_left - usize::from(sent > 0 && is_overloaded),
            );
        }
        for (slot, session, place) in senders.split_off(served) {
            self.line.postpone(slot, session, place);
        }
        let waiting = senders
            .iter()
            .filter(|it| it.1.transport.tcp.has_data_to_send());
        let is_crowded = self.line.is_needed_for(waiting.count());
        let mut deadline = None;
        for (slot, session, place) in senders {
            let due = budget.deadline(&session.transport.tcp, now);
            if !session.transport.tcp.has_data_to_send() {
                alarms.set(slot, session, due, next_tick);
                continue;
            }
            // One that has more to send stays ready, unless it goes into the line.
            deadline = earliest(deadline, due);
            if is_crowded {
                self.line.join(slot, session, place);
            }
        }
        let deadline = deadline.or((self.line.len() > 0).then_some(now));
        earliest(deadline, alarms.0.first().map(|&(at, ..)| at))
    }
}
