//! The last few segments that each slot's peers have sent, kept in case the slot moves.
//!
//! A segment that is on its way during a move is lost: the old owner can no longer commit it, and
//! the new one cannot yet. If it was the peer's only one in flight, nothing tells the peer so for
//! 200 ms. So whoever saw a segment sends it after the slot, and a new owner begins by reading those
//! that it has been sent. To TCP that is a duplicate at worst. The last is enough: if earlier ones are
//! missing, the answer to it says so.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{SLOTS, SlotId, slot_of};

const FRAMES_PER_SLOT: usize = 4;
/// A longer frame holds several segments, or is one of many, and a peer soon probes for those.
const LONGEST_FRAME_BYTES: usize = 2048;
/// Long enough to span a death and its takeover.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// For each slot, the oldest first.
pub(super) struct Stragglers(Vec<VecDeque<(Instant, Bytes)>>);

impl Stragglers {
    pub(super) fn new() -> Stragglers {
        Stragglers(vec![VecDeque::new(); SLOTS])
    }

    /// Keeps a frame that has data from `peer`.
    pub(super) fn note(&mut self, peer: IpAddr, frame: &[u8], now: Instant) {
        let kept = &mut self.0[usize::from(slot_of(peer).0)];
        if frame.len() <= LONGEST_FRAME_BYTES {
            kept.retain(|(_, other)| other != frame);
            if kept.len() == FRAMES_PER_SLOT {
                kept.pop_front();
            }
            kept.push_back((now, Bytes::copy_from_slice(frame)));
        }
    }

    pub(super) fn take(&mut self, slot: SlotId, now: Instant) -> Vec<Bytes> {
        let kept = self.0[usize::from(slot.0)].drain(..);
        let recent = kept.filter(|&(seen, _)| now < seen + KEPT_FOR);
        recent.map(|(_, frame)| frame).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_slots_last_short_frames_are_kept_and_each_once() {
        let (peer, other) = (IpAddr::from([192, 0, 2, 1]), IpAddr::from([192, 0, 2, 2]));
        let (mut stragglers, now) = (Stragglers::new(), Instant::now());
        for byte in [1, 2, 3, 4, 5, 3] {
            stragglers.note(peer, &[byte], now);
        }
        stragglers.note(peer, &[6; LONGEST_FRAME_BYTES + 1], now);
        stragglers.note(other, &[7], now);
        assert_eq!(stragglers.take(slot_of(peer), now).concat(), [2, 4, 5, 3]);
        assert!(stragglers.take(slot_of(peer), now).is_empty());
        assert!(stragglers.take(slot_of(other), now + KEPT_FOR).is_empty());
    }
}
