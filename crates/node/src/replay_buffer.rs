//! The last few segments that each slot's peers have sent, kept in case the slot moves.
//!
//! A segment that is on its way during a move is lost: the old owner can no longer commit it, and
//! the new one cannot yet. If it was the peer's only one in flight, nothing tells the peer so for
//! 200 ms. So each node that saw a segment sends it to the slot's new owner, which reads those first.
//! To TCP that is a duplicate at worst. The last segment is enough: if earlier ones are missing, our
//! SACK of it tells the peer so. A reset is kept too, and a FIN, as a closed socket that signs its segments
//! answers ours only once. A peer that has reset sends nothing again, so its earlier segments are then
//! replayed as well: they may end in a Cease, without which the reset would pass for a graceful restart.
//! So are those of any peer that may restart gracefully, as its reset can come just after the move.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Instant;

use bytes::Bytes;
use cluster::{SLOTS, SlotId};

use crate::authentication::check;
use crate::segments::Refusal;

/// A busy peer must not push out the one segment of a quiet peer in the same slot.
const FRAMES_PER_PEER: usize = 3;
const FRAMES_PER_SLOT: usize = 12;
const BYTES_PER_SLOT: usize = 24 << 10;
/// A jumbo frame, or a few segments that a NIC has merged. A longer frame is one of many, and a peer soon probes for those.
const LONGEST_FRAME_BYTES: usize = 9 << 10;

/// A reset may carry a few words of text. Checking longer ones would make a flood costly.
const LONGEST_RESET_BYTES: usize = 256;

/// Without an ACK, a peer that was not sending bulk gets no further than this.
const EARLIER_BYTES_PER_SLOT: usize = 72 << 10;
const EARLIER_FRAMES_PER_SLOT: usize = 64;

pub(crate) struct ReplayBuffer(Vec<Slot>);

#[derive(Clone, Default)]
struct Slot {
    /// Its data, and then its resets, in the order in which they were seen. A reset must
    /// neither displace nor overtake the data before it, which may be a NOTIFICATION.
    last: [VecDeque<Kept>; 2],
    /// The data that had no room there, and its bytes.
    earlier: VecDeque<Kept>,
    earlier_bytes: usize,
}

impl Slot {
    fn add_earlier(&mut self, kept: Kept, now: Instant) {
        self.earlier_bytes += kept.frame.len();
        self.earlier.push_back(kept);
        while let is_full = self.earlier_bytes > EARLIER_BYTES_PER_SLOT
            && let is_full = (is_full || self.earlier.len() > EARLIER_FRAMES_PER_SLOT)
            && let Some(oldest) = self
                .earlier
                .pop_front_if(|it| is_full || !it.is_recent(now))
        {
            self.earlier_bytes -= oldest.frame.len();
        }
    }
}

#[derive(Clone)]
struct Kept {
    peer: IpAddr,
    sequence: u32,
    seen: Instant,
    frame: Bytes,
}

impl ReplayBuffer {
    pub(crate) fn new() -> ReplayBuffer {
        ReplayBuffer(vec![Default::default(); SLOTS])
    }

    /// A signed reset is sent only once, so none may displace it that its session would refuse. Only the
    /// session can check a MAC of TCP-AO, which takes its ISNs, so there a known KeyID must do.
    pub(crate) fn admits(packet: &wire::Packet<'_>, config: &config::Config) -> bool {
        let is_genuine = || {
            let peer = config.peer(packet.segment.src.ip());
            let keys = peer.into_iter().flat_map(|it| it.group.keys());
            packet.segment.payload.len() <= LONGEST_RESET_BYTES
                && matches!(
                    check(packet, peer, keys, packet.opening_streams()),
                    Ok(_) | Err(Refusal::WrongMac { .. })
                )
        };
        Self::keeps(&packet.segment)
            && (!packet.segment.flags.contains(tcp::Flags::RST) || is_genuine())
    }

    fn keeps(segment: &tcp::Segment<'_>) -> bool {
        let has = |flag| segment.flags.contains(flag);
        !segment.payload.is_empty() || has(tcp::Flags::FIN) || has(tcp::Flags::RST)
    }

    /// Keeps a frame in which `peer` sends data from `sequence` on, or resets there. Other nodes' replay buffer come
    /// late, so it is the sequence number that tells which of a peer's frames are its last.
    pub(crate) fn note(
        &mut self,
        (slot, peer): (SlotId, IpAddr),
        sequence: u32,
        is_reset: bool,
        frame: &[u8],
        now: Instant,
    ) {
        let (slot, kind) = (&mut self.0[usize::from(slot.0)], usize::from(is_reset));
        let new = Kept {
            peer,
            sequence,
            seen: now,
            frame: Bytes::copy_from_slice(frame),
        };
        let displace = |slot: &mut Slot, kept: Option<Kept>| {
            if let Some(kept) = kept.filter(|_| !is_reset) {
                slot.add_earlier(kept, now);
            }
        };
        if frame.len() > LONGEST_FRAME_BYTES {
            return displace(slot, Some(new));
        }
        let mut kept = std::mem::take(&mut slot.last[kind]);
        kept.retain(|it| it.is_recent(now) && (it.peer, it.sequence) != (peer, sequence));
        kept.push_back(new);
        while let own = kept.iter().enumerate().filter(|(_, it)| it.peer == peer)
            && (own.clone().count() > FRAMES_PER_PEER
                || bytes(own.clone().map(|it| it.1)) > LONGEST_FRAME_BYTES)
            && let Some((first, _)) =
                own.min_by_key(|(_, it)| it.sequence.wrapping_sub(sequence) as i32)
        {
            displace(slot, kept.remove(first));
        }
        while kept.len() > FRAMES_PER_SLOT || bytes(kept.iter()) > BYTES_PER_SLOT {
            displace(slot, kept.pop_front());
        }
        slot.last[kind] = kept;
    }

    pub(crate) fn take(
        &mut self,
        slot: SlotId,
        config: Option<&config::Config>,
        now: Instant,
    ) -> Vec<Bytes> {
        let Slot {
            last: [data, resets],
            mut earlier,
            ..
        } = std::mem::take(&mut self.0[usize::from(slot.0)]);
        earlier.retain(|kept| {
            let peer = config.and_then(|config| config.peer(kept.peer));
            peer.is_some_and(|peer| peer.group.graceful_restart.is_some())
                || resets.iter().any(|reset| reset.peer == kept.peer)
        });
        let kept = earlier.into_iter().chain(data).chain(resets);
        let recent = kept.filter(|it| it.is_recent(now));
        recent.map(|it| it.frame).collect()
    }
}

fn bytes<'a>(all: impl Iterator<Item = &'a Kept>) -> usize {
    all.map(|it| it.frame.len()).sum()
}

impl Kept {
    /// A frame is kept for long enough to span a death and its takeover, also the leader's.
    fn is_recent(&self, now: Instant) -> bool {
        now < self.seen + cluster::LONGEST_ELECTION
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const SLOT: SlotId = SlotId(0);

    /// They are all in one slot.
    fn peer(number: u8) -> (SlotId, IpAddr) {
        (SLOT, Ipv4Addr::from_bits(number.into()).into())
    }

    #[test]
    fn a_peers_last_short_frames_are_kept_each_once_in_whatever_order_they_come() {
        let (mut replay_buffer, now) = (ReplayBuffer::new(), Instant::now());
        replay_buffer.note(peer(1), 0, false, &[0], now);
        for byte in [6, 2, 3, 4, 5, 1, 4] {
            let sequence = (u32::MAX - 4).wrapping_add(byte.into());
            replay_buffer.note(peer(2), sequence, false, &[byte], now);
        }
        replay_buffer.note(peer(2), 9, false, &[9; LONGEST_FRAME_BYTES + 1], now);
        let slot = SLOT;
        assert_eq!(replay_buffer.take(slot, None, now).concat(), [0, 6, 5, 4]);
        assert!(replay_buffer.take(slot, None, now).is_empty());
    }

    /// Bug 677.
    #[test]
    fn of_a_busy_peers_merged_frames_the_last_is_kept() {
        let (mut replay_buffer, now) = (ReplayBuffer::new(), Instant::now());
        replay_buffer.note(peer(1), 0, false, &[0], now);
        (1..9).for_each(|byte| replay_buffer.note(peer(2), byte.into(), false, &[byte; 6000], now));
        let kept = replay_buffer.take(SLOT, None, now);
        assert_eq!(Vec::from_iter(kept.iter().map(|it| it[0])), [0, 8]);
    }

    /// A closed socket answers our data with a reset at our ACK, which is where its Cease begins.
    #[test]
    fn resets_neither_displace_nor_overtake_data() {
        let (mut replay_buffer, now) = (ReplayBuffer::new(), Instant::now());
        for (is_reset, byte) in [(true, 1), (false, 2), (true, 3)] {
            replay_buffer.note(peer(1), 7, is_reset, &[byte], now);
        }
        assert_eq!(replay_buffer.take(SLOT, None, now).concat(), [2, 3]);
    }

    /// Bug 309.
    #[test]
    fn all_that_a_peer_has_sent_before_its_reset_is_replayed() {
        let (mut replay_buffer, now) = (ReplayBuffer::new(), Instant::now());
        for byte in 0..=20 {
            replay_buffer.note(peer(1), byte.into(), byte == 20, &[byte; 1500], now);
        }
        let kept = replay_buffer.take(SLOT, None, now);
        assert!(kept.iter().map(|it| it[0]).eq(0..=20));
    }

    /// Bug 2741.
    #[test]
    fn so_it_is_before_any_reset_if_the_peer_may_restart_gracefully() {
        for (is_graceful, first) in [(true, 0), (false, 17)] {
            let text = crate::sessions::session::tests::CONFIG
                .replace("role", &format!("graceful_restart = {is_graceful}, role"));
            let config = config::Config::parse(&text).unwrap();
            let (mut replay_buffer, now) = (ReplayBuffer::new(), Instant::now());
            let peer = (SLOT, Ipv4Addr::new(10, 0, 0, 1).into());
            for byte in 0..20 {
                replay_buffer.note(peer, byte.into(), false, &[byte; 1500], now);
            }
            let kept = replay_buffer.take(SLOT, Some(&config), now);
            assert!(kept.iter().map(|frame| frame[0]).eq(first..20));
        }
    }

    #[test]
    fn a_bare_fin_is_kept_and_a_bare_ack_is_not() {
        let is_kept = |flags| {
            ReplayBuffer::keeps(&tcp::Segment {
                src: (peer(1).1, 50_000).into(),
                dst: (peer(2).1, 179).into(),
                seq: 1,
                ack: 1,
                flags,
                window: 1000,
                options: Default::default(),
                payload: &[],
            })
        };
        assert!(is_kept(tcp::Flags::ACK | tcp::Flags::FIN) && !is_kept(tcp::Flags::ACK));
    }

    #[test]
    fn a_slot_keeps_few_frames_and_not_for_long() {
        let (mut replay_buffer, now) = (ReplayBuffer::new(), Instant::now());
        (1..=20).for_each(|number| replay_buffer.note(peer(number), 0, false, &[number], now));
        let slot = SLOT;
        assert_eq!(
            replay_buffer.take(slot, None, now).concat(),
            Vec::from_iter(9..=20)
        );
        replay_buffer.note(peer(1), 0, false, &[1], now);
        assert!(
            replay_buffer
                .take(slot, None, now + cluster::LONGEST_ELECTION)
                .is_empty()
        );
    }
}
