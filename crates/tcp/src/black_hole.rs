//! A peer whose segments are too large for their path, and whom no router tells.
//!
//! Its ACKs arrive, and their sequence numbers show that it has sent more than we have. Few routers'
//! stacks search for the path's MTU by themselves. So when the gap has stood for as long as two
//! retransmissions take, we send the ICMP "too big" that is missing. A mistake costs smaller segments.

use std::time::Instant;

use crate::timing::MIN_RTO;

/// What is claimed, in turn. The second is only for IPv4.
const MTUS: [u16; 2] = [1280, 576];

/// Where the peer's stream stands still.
#[derive(Debug)]
struct Gap {
    offset: u64,
    claims: usize,
    /// The peer's first segment from then on draws the next claim.
    due_at: Instant,
    is_probed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct BlackHole {
    gap: Option<Gap>,
    owed: Option<u16>,
    /// The offset of the last gap that an outage has explained.
    excused: Option<u64>,
}

impl BlackHole {
    /// An outage has ended, so the peer gets its time to resend anew. But only once for each gap:
    /// while routes converge, that is said more often than a claim takes.
    pub(crate) fn excuse(&mut self) {
        if let Some(gap) = self.gap.take_if(|gap| Some(gap.offset) != self.excused) {
            (self.excused, self.owed) = (Some(gap.offset), None);
        }
    }

    /// The peer has been heard. `missing` is the first offset that it has sent in vain, if any.
    pub(crate) fn on_segment(&mut self, missing: Option<u64>, least_mtu: u16, now: Instant) {
        match &mut self.gap {
            Some(gap) if Some(gap.offset) == missing && now < gap.due_at => {}
            Some(gap) if Some(gap.offset) == missing => {
                self.owed = Some(MTUS[gap.claims.min(MTUS.len() - 1)].max(least_mtu));
                gap.claims = gap.claims.saturating_add(1);
                // A peer that believes a claim resends at once. One more probe shows if it has believed none.
                (gap.due_at, gap.is_probed) = (now + MIN_RTO, gap.claims > MTUS.len());
            }
            _ => {
                self.gap = missing.map(|offset| Gap {
                    offset,
                    claims: 0,
                    due_at: now + MIN_RTO * 3,
                    is_probed: false,
                })
            }
        }
    }

    /// When to ask the peer for an ACK, which shows that its small packets still arrive.
    pub(crate) fn deadline(&self) -> Option<Instant> {
        (self.gap.as_ref().filter(|gap| !gap.is_probed)).map(|gap| gap.due_at)
    }

    pub(crate) fn poll_probe(&mut self, now: Instant) -> bool {
        let due = self.gap.as_mut().filter(|gap| now >= gap.due_at);
        due.is_some_and(|gap| !std::mem::replace(&mut gap.is_probed, true))
    }

    pub(crate) fn poll_mtu(&mut self) -> Option<u16> {
        self.owed.take()
    }
}

/// Bug 1562.
#[test]
fn nudges_put_the_claim_for_a_gap_off_only_once() {
    let (mut hole, start) = (BlackHole::default(), Instant::now());
    for offset in [100, 200] {
        let first_claim = (0..20).find(|&round| {
            hole.on_segment(Some(offset), 576, start + MIN_RTO * round);
            let claim = hole.poll_mtu();
            hole.excuse();
            claim.is_some()
        });
        assert_eq!(first_claim, Some(4));
    }
}
