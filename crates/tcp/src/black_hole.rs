//! A peer whose segments are too large for their path, and whom no router tells.
//!
//! Its ACKs arrive, and their sequence numbers show that it has sent more than we have. Few routers'
//! stacks search for the path's MTU by themselves. So when the gap has stood for as long as two
//! retransmissions take, we send the ICMP "too big" that is missing. A mistake costs smaller segments,
//! so no MTU is claimed that the missing bytes would fit.

use std::time::{Duration, Instant};

use crate::timing::MIN_RTO;

/// What is claimed, in turn. The second is only for IPv4.
const MTUS: [u16; 2] = [1280, 576];
/// The timeout that a peer may have of its own accord. It is the first of RFC 1122, section 4.2.3.1.
const SLOWEST_RESEND: Duration = Duration::from_secs(3);

/// What the peer has sent in vain.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Missing {
    pub(crate) offset: u64,
    /// The longest packet that it can have been in.
    pub(crate) packet_bytes: u64,
    /// What we may have added to the peer's retransmission timeout.
    pub(crate) lateness: Duration,
}

impl Missing {
    /// How much longer than two least timeouts the peer may take to send it again. A peer that believes the
    /// first claim resends at once, but only what does not fit. Nothing hurries it with the rest.
    fn grace(&self) -> Duration {
        self.lateness + SLOWEST_RESEND * u32::from(self.packet_bytes <= MTUS[0].into())
    }
}

/// Where the peer's stream stands still.
#[derive(Debug)]
struct Gap {
    missing: Missing,
    since: Instant,
    claims: usize,
    claimed_at: Option<Instant>,
    is_probed: bool,
}

impl Gap {
    /// The peer's first segment from then on draws the next claim.
    fn due_at(&self) -> Instant {
        let first = self.since + MIN_RTO * 3 + self.missing.grace();
        self.claimed_at.map_or(first, |at| at + MIN_RTO)
    }
}

#[derive(Debug, Default)]
pub(crate) struct BlackHole {
    gap: Option<Gap>,
    owed: Option<u16>,
    has_stalled: bool,
    /// The offset of the last gap that an outage has explained.
    excused: Option<u64>,
}

impl BlackHole {
    /// An outage has ended, so the peer gets its time to resend anew. But only once for each gap:
    /// while routes converge, that is said more often than a claim takes.
    pub(crate) fn excuse(&mut self) {
        if let Some(gap) = self
            .gap
            .take_if(|gap| Some(gap.missing.offset) != self.excused)
        {
            (self.excused, self.owed, self.has_stalled) = (Some(gap.missing.offset), None, false);
        }
    }

    /// The peer has been heard.
    pub(crate) fn on_segment(&mut self, missing: Option<Missing>, least_mtu: u16, now: Instant) {
        match (&mut self.gap, missing) {
            (Some(gap), Some(missing)) if gap.missing.offset == missing.offset => {
                gap.missing = missing;
                if now >= gap.due_at() {
                    let mtu = MTUS[gap.claims.min(MTUS.len() - 1)].max(least_mtu);
                    self.owed = Some(mtu).filter(|&mtu| missing.packet_bytes > mtu.into());
                    self.has_stalled = true;
                    gap.claims = gap.claims.saturating_add(1);
                    // A peer that believes a claim resends at once. One more probe shows if it has believed none.
                    (gap.claimed_at, gap.is_probed) = (Some(now), gap.claims > MTUS.len());
                }
            }
            _ => {
                self.gap = missing.map(|missing| Gap {
                    missing,
                    since: now,
                    claims: 0,
                    claimed_at: None,
                    is_probed: false,
                })
            }
        }
    }

    /// When the present gap was first seen, and its [grace](Missing::grace).
    pub(crate) fn grace(&self) -> Option<(Instant, Duration)> {
        (self.gap.as_ref()).map(|gap| (gap.since, gap.missing.grace()))
    }

    /// When to ask the peer for an ACK, which shows that its small packets still arrive.
    pub(crate) fn deadline(&self) -> Option<Instant> {
        (self.gap.as_ref().filter(|gap| !gap.is_probed)).map(Gap::due_at)
    }

    pub(crate) fn poll_probe(&mut self, now: Instant) -> bool {
        let due = self.gap.as_mut().filter(|gap| now >= gap.due_at());
        due.is_some_and(|gap| !std::mem::replace(&mut gap.is_probed, true))
    }

    pub(crate) fn poll_mtu(&mut self) -> Option<u16> {
        self.owed.take()
    }

    pub(crate) fn poll_stall(&mut self) -> bool {
        std::mem::take(&mut self.has_stalled)
    }
}

/// Bug 1562.
#[test]
fn nudges_put_the_claim_for_a_gap_off_only_once() {
    let (mut hole, start) = (BlackHole::default(), Instant::now());
    for offset in [100, 200] {
        let missing = Missing {
            offset,
            packet_bytes: 1500,
            lateness: Duration::ZERO,
        };
        let first_claim = (0..20).find(|&round| {
            hole.on_segment(Some(missing), 576, start + MIN_RTO * round);
            let claim = hole.poll_mtu();
            hole.excuse();
            claim.is_some()
        });
        assert_eq!(first_claim, Some(4));
    }
}
