//! Opening a connection: the SYN-SENT and SYN-RECEIVED states of RFC 9293, section 3.10.7.
//!
//! Nothing here is committed. If the node dies in mid-handshake the peer gets a RST and tries
//! again, which costs no established session, and a flood of SYNs never reaches a standby.

use std::net::SocketAddr;
use std::time::Instant;

use crate::timing::{MAX_RTO, MIN_RTO};
use crate::{Flags, Opened, Options, Segment, Settings, Transmit};

/// Lets us advertise up to 8 MB, in steps of 128 bytes.
const LOCAL_SCALE: u8 = 7;
/// RFC 7323, section 2.3.
pub(crate) const MAX_SCALE: u8 = 14;
/// About six seconds' worth. Counting tries, not time, keeps a pause in polling harmless.
const MAX_TRIES: u32 = 8;

/// What a segment did to the handshake.
pub(crate) enum Progress {
    Waiting,
    Opened(Opened),
    Refused,
}

#[derive(Debug)]
pub(crate) struct Handshake {
    local: SocketAddr,
    remote: SocketAddr,
    isn: u32,
    /// What the peer's SYN offered, and whether it offered to scale windows.
    offer: Option<(Opened, bool)>,
    tries: u32,
    retry_at: Instant,
    /// The peer repeated its SYN, so our answer was lost.
    answer_again: bool,
}

impl Handshake {
    pub(crate) fn new(local: SocketAddr, remote: SocketAddr, isn: u32, now: Instant) -> Self {
        Self {
            local,
            remote,
            isn,
            offer: None,
            tries: 0,
            retry_at: now,
            answer_again: false,
        }
    }

    pub(crate) fn disowns(&self, seg: &Segment) -> bool {
        seg.flags & (Flags::ACK | Flags::RST) == Flags::ACK && seg.ack != self.next_seq()
    }

    pub(crate) fn handle_segment(&mut self, seg: &Segment) -> Progress {
        let acks_our_syn = seg.flags.contains(Flags::ACK) && seg.ack == self.next_seq();
        if seg.flags.contains(Flags::RST) {
            let valid = match &self.offer {
                Some((offer, _)) => seg.seq == offer.remote_isn.wrapping_add(1),
                None => acks_our_syn,
            };
            return if valid {
                Progress::Refused
            } else {
                Progress::Waiting
            };
        }
        if seg.is_syn() {
            self.offer = Some(self.negotiate(seg));
            self.answer_again = true;
        } else if !acks_our_syn {
            return Progress::Waiting;
        } else if let Some((offer, _)) = &self.offer {
            // Anything in the window of our SYN-ACK will do, in case the bare ACK was lost.
            if seg.seq.wrapping_sub(offer.remote_isn) <= 1 << 16 {
                return Progress::Opened(offer.clone());
            }
        } else if seg.flags.contains(Flags::SYN) {
            return Progress::Opened(self.negotiate(seg).0);
        }
        Progress::Waiting
    }

    fn negotiate(&self, syn: &Segment) -> (Opened, bool) {
        negotiate(self.local, self.remote, self.isn, syn.seq, &syn.options)
    }

    pub(crate) fn has_given_up(&self, now: Instant) -> bool {
        self.tries >= MAX_TRIES && now >= self.retry_at
    }

    pub(crate) fn poll_transmit(
        &mut self,
        settings: Settings,
        window: u16,
        now: Instant,
    ) -> Option<Transmit> {
        let answer_again = std::mem::take(&mut self.answer_again);
        if now >= self.retry_at {
            self.retry_at = now + (MIN_RTO * (1 << self.tries)).min(MAX_RTO);
            self.tries += 1;
        } else if !answer_again {
            return None;
        }
        let offer = self.offer.as_ref();
        Some(syn(
            self.local,
            self.remote,
            self.isn,
            offer,
            settings,
            window,
        ))
    }

    /// How many retransmissions were in vain.
    pub(crate) fn stalls(&self) -> u32 {
        self.tries.saturating_sub(2)
    }

    pub(crate) fn remote_isn(&self) -> Option<u32> {
        self.offer.as_ref().map(|(offer, _)| offer.remote_isn)
    }

    pub(crate) fn next_seq(&self) -> u32 {
        self.isn.wrapping_add(1)
    }

    pub(crate) fn deadline(&self) -> Instant {
        self.retry_at
    }
}

/// What the options of the peer's SYN settle, and whether they offer to scale windows.
pub(crate) fn negotiate(
    local: SocketAddr,
    remote: SocketAddr,
    local_isn: u32,
    remote_isn: u32,
    options: &Options,
) -> (Opened, bool) {
    // RFC 9293, section 3.7.1.
    let default_mss = if remote.is_ipv4() { 536 } else { 1220 };
    let scale = options.window_scale;
    let opened = Opened {
        local,
        remote,
        local_isn,
        remote_isn,
        remote_mss: options.mss.unwrap_or(default_mss),
        local_scale: scale.map_or(0, |_| LOCAL_SCALE),
        remote_scale: scale.map_or(0, |scale| scale.min(MAX_SCALE)),
        sack: options.sack_permitted,
    };
    (opened, scale.is_some())
}

/// Our SYN, or our SYN-ACK if the peer has made an offer.
pub(crate) fn syn(
    local: SocketAddr,
    remote: SocketAddr,
    isn: u32,
    offer: Option<&(Opened, bool)>,
    settings: Settings,
    window: u16,
) -> Transmit {
    let mut syn = Transmit::bare(local, remote, isn, 0, Flags::SYN);
    syn.window = window;
    syn.options = Options {
        mss: Some(settings.link_mss(remote)),
        window_scale: Some(LOCAL_SCALE),
        sack_permitted: true,
        ..Options::default()
    };
    if let Some((offer, scaled)) = offer {
        syn.flags |= Flags::ACK;
        syn.ack = offer.remote_isn.wrapping_add(1);
        syn.options.window_scale = scaled.then_some(LOCAL_SCALE);
        syn.options.sack_permitted = offer.sack;
    }
    syn
}
