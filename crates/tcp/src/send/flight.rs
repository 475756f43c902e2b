//! What is on its way to the peer, and which part of that is lost.
//!
//! ```text
//! acked        resend_from        lost_below              sent
//!   | resent again |  to be resent    |  presumed on its way  |  never sent
//! ```
//!
//! Bytes that the peer has SACKed are skipped wherever they lie. Every kind of loss is told by
//! moving `lost_below`: to the highest SACK, one segment past a partial ACK (RFC 6582), or to
//! `sent` after a timeout. The count of bytes in the network follows RFC 6675.

use std::ops::Range;

use crate::ranges::Ranges;

/// RFC 5681, section 3.2.
const DUPLICATES_FOR_LOSS: u64 = 3;

/// A repair, which ends once the peer has acknowledged `until`.
#[derive(Clone, Copy, Debug)]
enum Repair {
    Fast { until: u64 },
    Everything { until: u64 },
}

#[derive(Debug)]
pub(super) struct Flight {
    acked: u64,
    sent: u64,
    resend_from: u64,
    lost_below: u64,
    sacked: Ranges,
    /// ACKs since `acked` last moved that told of a later segment arriving.
    duplicates: u64,
    repair: Option<Repair>,
    /// `sent` at the last resend. A SACK beyond it shows that the resends were lost too.
    sent_at_last_resend: u64,
}

impl Flight {
    pub(super) fn new(acked: u64) -> Self {
        Self {
            acked,
            sent: acked,
            resend_from: acked,
            lost_below: acked,
            sacked: Ranges::default(),
            duplicates: 0,
            repair: None,
            sent_at_last_resend: acked,
        }
    }

    pub(super) fn acked(&self) -> u64 {
        self.acked
    }

    pub(super) fn sent(&self) -> u64 {
        self.sent
    }

    pub(super) fn is_repairing(&self) -> bool {
        self.repair.is_some()
    }

    pub(super) fn is_in_fast_repair(&self) -> bool {
        matches!(self.repair, Some(Repair::Fast { .. }))
    }

    /// Whether all that is unacknowledged will be sent at the next turn. What was SACKed will not,
    /// and the peer may have dropped it since.
    pub(super) fn is_waiting_for_turn(&self) -> bool {
        (self.resend_from, self.lost_below) == (self.acked, self.sent)
            && self.sacked.end().is_none()
    }

    /// The bytes that are presumed to be in the network.
    pub(super) fn in_network(&self, mss: u64) -> u64 {
        let unsacked = |range: Range<u64>| range.end - range.start - self.sacked.count(range);
        let bytes = unsacked(self.acked..self.resend_from) + unsacked(self.lost_below..self.sent);
        match self.sacked.end() {
            Some(_) => bytes,
            None => bytes.saturating_sub(self.duplicates * mss),
        }
    }

    /// The first run of bytes that must be sent again.
    pub(super) fn next_lost(&self) -> Option<Range<u64>> {
        self.sacked.first_gap(self.resend_from..self.lost_below)
    }

    pub(super) fn on_sent(&mut self, range: Range<u64>) {
        if range.start < self.sent {
            self.resend_from = range.end;
            self.sent_at_last_resend = self.sent;
        } else {
            self.sent = range.end;
        }
    }

    /// `upto` may lie beyond `sent`: a predecessor or a probe delivered those bytes.
    pub(super) fn on_acked(&mut self, upto: u64) {
        self.acked = upto;
        self.sent = self.sent.max(upto);
        self.resend_from = self.resend_from.max(upto);
        self.lost_below = self.lost_below.max(upto);
        self.sacked.remove_below(upto);
        self.duplicates = 0;
        self.repair
            .take_if(|(Repair::Fast { until } | Repair::Everything { until })| *until <= upto);
    }

    /// Blocks outside our own flight are duplicate reports (RFC 2883) or a predecessor's bytes.
    pub(super) fn on_sacked(&mut self, blocks: &[Range<u64>]) {
        let before = self.sacked.count(self.acked..self.sent);
        for block in blocks {
            if self.acked < block.start && block.start < block.end && block.end <= self.sent {
                self.sacked.insert(block.clone());
            }
        }
        if self.sacked.count(self.acked..self.sent) > before {
            self.duplicates += 1;
        }
    }

    pub(super) fn on_duplicate(&mut self) {
        if self.acked < self.sent {
            self.duplicates += 1;
        }
    }

    /// Draws conclusions from the last ACK. Returns whether it revealed a new loss.
    pub(super) fn detect_loss(&mut self, mss: u64) -> bool {
        let highest_sack = self.sacked.end();
        // When the last segment has arrived no more evidence will come (RFC 5827).
        let begins = self.repair.is_none()
            && (self.duplicates >= DUPLICATES_FOR_LOSS
                || highest_sack == Some(self.sent)
                || self.sacked.count(self.acked..self.sent) >= DUPLICATES_FOR_LOSS * mss);
        if begins {
            self.repair = Some(Repair::Fast { until: self.sent });
        }
        if self.repair.is_some() {
            let lost_below = highest_sack.unwrap_or(self.sent.min(self.acked + mss));
            self.lost_below = self.lost_below.max(lost_below);
            if highest_sack.is_some_and(|end| end > self.sent_at_last_resend) {
                self.resend_from = self.acked;
            }
        }
        begins
    }

    pub(super) fn lose_resends(&mut self) {
        self.resend_from = self.acked;
    }

    /// Presumes everything lost, even what was SACKed: the peer may have dropped it (RFC 2018).
    pub(super) fn lose_everything(&mut self) {
        self.sacked.clear();
        self.duplicates = 0;
        self.resend_from = self.acked;
        self.lost_below = self.sent;
        self.repair = Some(Repair::Everything { until: self.sent });
    }
}
