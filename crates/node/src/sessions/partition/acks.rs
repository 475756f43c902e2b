//! Bare ACKs that concern only a session's TCP.
//!
//! Every client acknowledges every pass. If a stream's member has nothing left to send, such an ACK
//! gives the parser, the journal and export nothing to do. So the session and its slot are ready only
//! for the part of the next step that transmits (journal/cost-of-sending.md).

use std::time::Instant;

use cluster::SlotId;
use wire::Packet;

use super::Slots;

/// A session that has had such an ACK since the last step.
pub(super) struct Acked {
    slot: SlotId,
    /// If a position has changed meanwhile, all sessions of that slot are ready.
    position: usize,
}

impl Slots {
    /// Takes `packet` if it is such an ACK.
    pub(super) fn take_bare_ack(&mut self, packet: &Packet<'_>, now: Instant) -> bool {
        let segment = &packet.segment;
        let (peer, slot) = (segment.src.ip(), self.view.slot_of(segment.src.ip()));
        if segment.flags == tcp::Flags::ACK
            && segment.payload.is_empty()
            && self.held.0.is_empty()
            && let Some(owner) = self.owned.get_quietly(slot)
            && let Some(position) = owner.position(segment.dst, segment.src)
            && let Some(session) = owner.sessions.get_quietly(position)
            && session.has_sent_its_passes()
        {
            if let Err(why) = session.handle_packet(packet, now) {
                self.refusals.count_segment(why, peer, false, now);
            }
            self.acked.push(Acked { slot, position });
            return true;
        }
        false
    }

    /// Runs `transmit` with those sessions ready too. Afterwards they are at rest again, unless they have bytes to resend.
    pub(super) fn with_acked_ready<T>(
        &mut self,
        transmit: impl FnOnce(&mut Slots) -> T,
        now: Instant,
    ) -> T {
        let mut acked = std::mem::take(&mut self.acked);
        let ready_slots = self.owned.ready_slots();
        acked.retain(|it| {
            (self.owned.get_mut(it.slot))
                .is_some_and(|owner| owner.sessions.wake_resting(it.position))
        });
        let result = transmit(self);
        let crowded_at = self.crowded_ticks.map(|_| now);
        for Acked { slot, position } in acked.drain(..) {
            let owner = self.owned.get_quietly(slot).expect("it was just woken");
            let session = &mut owner.sessions[position];
            if session.transport.tcp.has_data_to_send() {
                continue;
            }
            debug_assert!(session.is_at_rest());
            let until = crowded_at.and_then(|now| session.put_off_tick(now).map(Some));
            if owner.sessions.rest(position, until) && !ready_slots.contains(slot.0.into()) {
                self.owned.rest(slot);
            }
        }
        self.acked = acked;
        result
    }
}
