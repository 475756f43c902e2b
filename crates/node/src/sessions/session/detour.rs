//! A session whose bytes go unacknowledged is tried from its standbys, in turn (I14).
//!
//! The fault may be one that no probe meets, such as a fabric that drops this one flow from this one
//! node. Committed bytes are the same whoever sends them (I2), so nothing changes owner, and a peer
//! that falls silent on purpose moves nothing but its own packets. Doors carry those over the nodes' own
//! links meanwhile, since it may be the peer's ACKs that are lost. If nothing at all comes even so, or only
//! ACKs and never the data that they show to be missing, it may be lost before the door, and steering is told.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use wire::Mac;

use crate::clock::DETOUR_TIME;
use crate::segments::Outbound;

/// After so many stalls without a packet, a standby and the nodes' own links have both been tried.
const SILENT_AFTER: u32 = 2;
/// By then the peer has resent its data twice, and has been told of both smaller MTUs.
const MISSING_AFTER: Duration = tcp::MIN_RTO.saturating_mul(5);

#[derive(Default)]
pub(super) struct Detour {
    stalls: u32,
    /// How often the way has been changed, and until when that holds.
    turn: Option<(usize, Instant)>,
    /// Those of the peer's last frame with its time, and the stalls since.
    macs: Option<([Mac; 2], Instant)>,
    silent_stalls: u32,
    /// The offset at which the peer's stream stands still, and from when a packet has that reported.
    gap: Option<(u64, Instant)>,
    is_gap_reported: bool,
    is_reported: bool,
}

impl Detour {
    /// Takes TCP's count of stalls. Returns whether to try the next way.
    pub(super) fn review(&mut self, stalls: u32, now: Instant) -> bool {
        let has_stalled = stalls > std::mem::replace(&mut self.stalls, stalls);
        if has_stalled {
            self.silent_stalls = self.silent_stalls.saturating_add(1);
            let turn = self.turn(now).map_or(0, |turn| turn + 1);
            self.turn = Some((turn, now + DETOUR_TIME));
        }
        has_stalled
    }

    /// Takes a frame's MACs, and what TCP finds `missing` after it.
    pub(super) fn hear(&mut self, macs: [Mac; 2], missing: Option<u64>, now: Instant) {
        // A peer that was not heard may be backing off for as long again.
        let unheard = self.macs.filter(|_| self.silent_stalls > 0);
        let patience = MISSING_AFTER + unheard.map_or(Duration::ZERO, |(_, at)| now - at);
        (self.macs, self.silent_stalls) = (Some((macs, now)), 0);
        if self.gap.map(|(offset, _)| offset) != missing {
            self.gap = missing.map(|offset| (offset, now + patience));
            self.is_gap_reported = false;
        }
    }

    /// Says again and again that the peer is silent or its data missing, and once that this is over.
    pub(super) fn news(&mut self, peer: IpAddr, has_stalled: bool) -> Option<Outbound> {
        let mut is_due = has_stalled && self.silent_stalls >= SILENT_AFTER;
        if let Some(((_, due_at), (_, heard_at))) = self.gap.as_mut().zip(self.macs)
            && heard_at >= *due_at
        {
            (*due_at, self.is_gap_reported, is_due) = (heard_at + tcp::MIN_RTO, true, true);
        }
        if is_due {
            self.is_reported = true;
            return Some(Outbound::Silent(peer, self.macs));
        }
        (self.silent_stalls == 0 && !self.is_gap_reported && std::mem::take(&mut self.is_reported))
            .then_some(Outbound::Answered(peer))
    }

    /// Which way to take. None is our own port.
    pub(super) fn turn(&self, now: Instant) -> Option<usize> {
        (self.turn.filter(|&(_, until)| now < until)).map(|(turn, _)| turn)
    }

    /// An outage explains the silence.
    pub(super) fn end(&mut self) {
        self.turn = None;
    }
}
