//! Which sessions get to send in a step.
//!
//! An ACK waits for three or four steps: the door's, the owner's and a standby's. A peer sends one
//! congestion window in that time, so long steps throttle all input. Sending a table to every
//! client would make them long. Sessions with much to send therefore take turns at a small budget,
//! while acknowledgements and small passes always go at once.

use std::time::Instant;

use super::{Slots, earliest};
use crate::door::Door;
use crate::view::View;

/// A session with more than this unsent waits for its turn.
const BULK_BYTES: u64 = 32 << 10;

/// What those sessions may send in one step, together: about a millisecond's worth.
const BULK_BYTES_PER_STEP: u64 = 2 << 20;

/// A signed byte costs about this many plain ones, as each segment is hashed and sent by itself.
const COST_OF_SIGNING: u64 = 32;

/// The frames that one session sends in a turn, while others are waiting or not.
const FRAMES_PER_TURN: std::ops::RangeInclusive<usize> = 2..=16;

impl Slots {
    /// Builds the packets that are due. Returns when more will be.
    pub(crate) fn transmit(
        &mut self,
        door: &mut Door,
        view: &View,
        now: Instant,
    ) -> Option<Instant> {
        let mut deadline = None;
        let mut bulk = Vec::new();
        for owner in self.owned.values_mut() {
            deadline = earliest(deadline, owner.handshakes.transmit(door, view, now));
            for session in &mut owner.sessions {
                match session.tcp.unsent() > BULK_BYTES {
                    true => bulk.push(session),
                    false => {
                        deadline = earliest(
                            deadline,
                            session.transmit(door, *FRAMES_PER_TURN.end(), now),
                        )
                    }
                }
            }
        }
        let count = bulk.len().max(1);
        let frames = (FRAMES_PER_TURN.end() / count).max(*FRAMES_PER_TURN.start());
        bulk.rotate_left(self.bulk_turn % count);
        let mut budget = BULK_BYTES_PER_STEP;
        for session in bulk {
            if budget == 0 {
                session.acknowledge(door, now);
                deadline = Some(now);
                continue;
            }
            let unsent = session.tcp.unsent();
            deadline = earliest(deadline, session.transmit(door, frames, now));
            let sent = unsent.saturating_sub(session.tcp.unsent());
            let signed = session.password().is_some();
            budget = budget.saturating_sub(if signed { sent * COST_OF_SIGNING } else { sent });
            self.bulk_turn = (self.bulk_turn + 1) % count;
        }
        deadline
    }
}
