//! One reliable stream of frames to one node, for as long as both ends keep their tenures.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use cluster::Index;
use serde::Serialize;

use super::frame::{HEADER_BYTES, Header};

pub(super) struct Channel {
    /// The tenure of the other end.
    pub(super) tenure: Index,
    /// The frame being filled, with room for its header. Empty until it has a message.
    open: Vec<u8>,
    /// The frames after `acked`, kept to be sent again if the connection breaks.
    pub(super) unacked: VecDeque<Bytes>,
    unacked_bytes: usize,
    pub(super) acked: u64,
    /// Since when the other end has owed us an acknowledgement, and given none.
    pub(super) waiting_since: Option<Instant>,
    received: u64,
    /// Since when, and for how many bytes, we have owed one.
    pub(super) owing: Option<(Instant, usize)>,
}

impl Channel {
    pub(super) fn new(tenure: Index) -> Channel {
        Channel {
            tenure,
            open: Vec::new(),
            unacked: VecDeque::new(),
            unacked_bytes: 0,
            acked: 0,
            waiting_since: None,
            received: 0,
            owing: None,
        }
    }

    pub(super) fn push(&mut self, message: &impl Serialize) {
        if self.open.is_empty() {
            self.open.reserve(1024);
            self.open.resize(HEADER_BYTES, 0);
        }
        postcard::to_io(message, &mut self.open).expect("a vector takes any message");
    }

    pub(super) fn open_bytes(&self) -> usize {
        self.open.len()
    }

    pub(super) fn backlog_bytes(&self) -> usize {
        self.unacked_bytes + self.open.len()
    }

    /// The number of the frame that holds the last message pushed.
    pub(super) fn last(&self) -> u64 {
        self.acked + self.unacked.len() as u64 + u64::from(!self.open.is_empty())
    }

    /// Ends the open frame, or makes a bare acknowledgement if there is none.
    pub(super) fn seal(&mut self, stamp: Header) -> Bytes {
        let number = if self.open.is_empty() { 0 } else { self.last() };
        let mut frame = std::mem::take(&mut self.open);
        frame.resize(frame.len().max(HEADER_BYTES), 0);
        let header = Header {
            to_tenure: self.tenure,
            number,
            ack: self.received,
            ..stamp
        };
        header.write(&mut frame);
        self.owing = None;
        let frame = Bytes::from(frame);
        if number != 0 {
            self.unacked_bytes += frame.len();
            self.unacked.push_back(frame.clone());
        }
        frame
    }

    /// Takes in a frame's header. Returns whether its body is the next one in order.
    pub(super) fn accept(&mut self, header: &Header, body_bytes: usize, now: Instant) -> bool {
        while self.acked < header.ack
            && let Some(frame) = self.unacked.pop_front()
        {
            self.acked += 1;
            self.unacked_bytes -= frame.len();
            self.waiting_since = None;
        }
        // After a gap the sender hears of the new connection, and sends everything again.
        if header.number != self.received + 1 {
            return false;
        }
        self.received += 1;
        self.owing.get_or_insert((now, 0)).1 += body_bytes;
        true
    }
}
