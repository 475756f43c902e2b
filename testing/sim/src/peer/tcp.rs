//! A peer's TCP. It shares nothing with the node's, and copies Linux where that matters to a
//! takeover: timeouts double without limit, only ICMP undoes that, and what was ACKed is gone.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use bytes::Bytes;
use etherparse::TcpOptionElement::{
    MaximumSegmentSize, SelectiveAcknowledgement, SelectiveAcknowledgementPermitted, WindowScale,
};

use crate::{
    network::{
        ao::{Ao, Context},
        frame::Packet,
    },
    plan::Profile,
    time::{Time, millis},
};

const FIRST_TIMEOUT: Duration = millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Connecting,
    Accepting,
    Open,
    /// The cluster sent a FIN.
    Finished,
    Reset,
}

/// One connection. Offsets count payload bytes from 0.
pub(crate) struct Tcp {
    pub(super) state: State,
    local: SocketAddr,
    remote: SocketAddr,
    local_isn: u32,
    remote_isn: u32,
    segment_size: usize,
    flight_segments: usize,
    /// It can change on a live connection, as on Linux.
    key: Option<usize>,
    /// With TCP-AO, the key that it asks for. It has only that one and the one that it signs with.
    wanted: Option<usize>,

    written: Vec<u8>,
    acked: usize,
    /// Each value that that has had, and since when.
    acks: Vec<(usize, Time)>,
    next: usize,
    window: usize,
    window_scale: u8,
    duplicate_acks: usize,
    timeout: Duration,
    pub(super) resend_at: Option<Time>,

    received: Vec<u8>,
    /// What came out of order.
    ahead: BTreeMap<usize, Bytes>,
    consumed: usize,
    /// When it last took in new bytes.
    pub(crate) advanced: Time,
    capacity: usize,
    acks_due: usize,
}

impl Tcp {
    pub(super) fn connect(local: SocketAddr, remote: SocketAddr, isn: u32, peer: &Profile) -> Self {
        Self {
            state: State::Connecting,
            local,
            remote,
            // With TCP-AO its sequence numbers soon wrap.
            local_isn: if peer.extras.has_ao() {
                !(isn % 2000)
            } else {
                isn
            },
            remote_isn: 0,
            segment_size: peer.segment_size,
            flight_segments: peer.flight_segments,
            key: peer.extras.key(),
            wanted: peer.extras.key().filter(|_| peer.extras.has_ao()),
            written: Vec::new(),
            acked: 0,
            acks: Vec::new(),
            next: 0,
            window: 0,
            window_scale: 0,
            duplicate_acks: 0,
            timeout: FIRST_TIMEOUT,
            resend_at: None,
            received: Vec::new(),
            ahead: BTreeMap::new(),
            consumed: 0,
            advanced: Time::ZERO,
            capacity: peer.receive_buffer,
            acks_due: 0,
        }
    }

    pub(super) fn accept(syn: &Packet, isn: u32, peer: &Profile) -> Self {
        let mut tcp = Self::connect(syn.to, syn.from, isn, peer);
        tcp.state = State::Accepting;
        tcp.take_syn(syn);
        tcp
    }

    fn take_syn(&mut self, syn: &Packet) {
        self.remote_isn = syn.seq;
        self.window = syn.window.into();
        for option in &syn.options {
            if let WindowScale(scale) = option {
                self.window_scale = *scale;
            }
        }
    }

    pub(super) fn change_key(&mut self, key: Option<usize>) {
        match self.wanted {
            Some(_) => self.wanted = key,
            None => self.key = key,
        }
    }

    pub(crate) fn has_key(&self, key: Option<usize>) -> bool {
        key == self.key || key.is_some() && key == self.wanted
    }

    /// Whether a node's segment has the MAC of this connection, whatever its key.
    pub(crate) fn is_authentic(&self, packet: &Packet) -> bool {
        // A reset that answers our SYN has no ISN before it, as on Linux.
        packet.has_mac(match self.state {
            State::Connecting => Context::new([packet.seq, self.local_isn]),
            _ => Context {
                isns: [self.remote_isn, self.local_isn],
                extension: extension(offset(packet.seq, self.remote_isn), self.remote_isn),
            },
        })
    }

    /// RFC 5925, section 7.5. It deletes an old key as soon as the cluster neither uses nor wants that.
    pub(super) fn follow_keys(&mut self, packet: &Packet) {
        match packet.ao {
            Some(Ao::OfNode(wanted, _)) if self.has_key(Some(wanted)) => self.key = Some(wanted),
            Some(_) if packet.key == self.wanted => self.key = self.wanted,
            _ => {}
        }
    }

    pub(crate) fn owns(&self, packet: &Packet) -> bool {
        (packet.to, packet.from) == (self.local, self.remote)
    }

    /// Where in the cluster's stream a packet starts and how much of ours it acknowledges, if it
    /// belongs to this connection and that is open.
    pub(crate) fn place(&self, packet: &Packet) -> Option<(isize, usize)> {
        let open = self.owns(packet) && self.state == State::Open && !packet.syn && !packet.rst;
        let acked = usize::try_from(offset(packet.ack?, self.local_isn)).ok()?;
        open.then(|| (offset(packet.seq, self.remote_isn), acked))
    }

    pub(super) fn write(&mut self, bytes: &[u8]) -> usize {
        self.written.extend_from_slice(bytes);
        self.written.len()
    }

    /// Our stream and the cluster's, each with how much of it the other side has.
    pub(super) fn streams(&self) -> [(&[u8], usize); 2] {
        [
            (&self.written, self.acked),
            (&self.received, self.received.len()),
        ]
    }

    /// How much has been written so far.
    pub(crate) fn length(&self) -> usize {
        self.written.len()
    }

    pub(crate) fn has_delivered(&self, offset: usize) -> bool {
        self.acked >= offset
    }

    pub(super) fn acked_at(&self, offset: usize) -> Option<Time> {
        let first = self.acks.partition_point(|it| it.0 < offset);
        Some(self.acks.get(first)?.1)
    }

    pub(super) fn backlog(&self) -> usize {
        self.written.len() - self.acked
    }

    pub(crate) fn all_acked(&self) -> bool {
        self.acked == self.written.len()
    }

    pub(crate) fn window_is_shut(&self) -> bool {
        self.room() < self.segment_size
    }

    fn room(&self) -> usize {
        self.consumed + self.capacity - self.received.len()
    }

    /// Reads all that has come in order.
    pub(super) fn read(&mut self) -> &[u8] {
        if self.room() < self.capacity / 2 {
            self.acks_due = self.acks_due.max(1);
        }
        let start = std::mem::replace(&mut self.consumed, self.received.len());
        &self.received[start..]
    }

    pub(super) fn handle(&mut self, packet: &Packet, now: Time) {
        let acks_syn = packet.ack == Some(self.local_isn.wrapping_add(1));
        if self.state == State::Connecting {
            if acks_syn && packet.rst {
                self.state = State::Reset;
            } else if acks_syn && packet.syn {
                self.take_syn(packet);
                (self.state, self.resend_at, self.acks_due) = (State::Open, None, 1);
            }
            return;
        }
        let start = offset(packet.seq, self.remote_isn);
        let expected = start == self.received.len() as isize;
        if packet.rst && expected {
            self.state = State::Reset;
        } else if packet.rst || packet.syn {
            // RFC 5961's challenge.
            self.acks_due += 1;
        } else if let Some(ack) = packet.ack {
            if self.state == State::Accepting && acks_syn {
                (self.state, self.resend_at) = (State::Open, None);
            }
            if self.state == State::Open {
                self.take_ack(offset(ack, self.local_isn), packet, now);
                let had = self.received.len();
                self.take_data(start, packet);
                if self.received.len() > had {
                    self.advanced = now;
                }
            }
        }
    }

    fn take_ack(&mut self, ack: isize, packet: &Packet, now: Time) {
        let acceptable = self.acked..=self.written.len();
        let Some(ack) = usize::try_from(ack).ok().filter(|a| acceptable.contains(a)) else {
            return;
        };
        let was_shut = self.window == 0;
        self.window = usize::from(packet.window) << self.window_scale;
        if ack > self.acked || was_shut && self.window > 0 {
            self.acks.push((ack, now));
            (self.acked, self.next) = (ack, if was_shut { ack } else { self.next.max(ack) });
            (self.duplicate_acks, self.timeout) = (0, FIRST_TIMEOUT);
            self.resend_at = (!self.all_acked()).then_some(now + self.timeout);
        } else if packet.payload.is_empty() && self.next > self.acked {
            self.duplicate_acks += 1;
            if self.duplicate_acks == 3 && self.timeout == FIRST_TIMEOUT {
                self.next = self.acked;
            }
        }
    }

    fn take_data(&mut self, start: isize, packet: &Packet) {
        let end = start + packet.payload.len() as isize;
        if end > start || packet.fin || start < self.received.len() as isize {
            self.acks_due += 1;
        }
        let limit = self.consumed + self.capacity;
        if let Ok(start) = usize::try_from(start)
            && start < limit
        {
            let part = packet
                .payload
                .slice(..packet.payload.len().min(limit - start));
            let known = self.ahead.get(&start).map_or(0, Bytes::len);
            if part.len() > known {
                self.ahead.insert(start, part);
            }
        }
        while let Some(first) = self.ahead.first_entry()
            && *first.key() <= self.received.len()
        {
            let (start, bytes) = first.remove_entry();
            let fresh = bytes.get(self.received.len() - start..).unwrap_or_default();
            self.received.extend_from_slice(fresh);
        }
        if packet.fin && end == self.received.len() as isize {
            self.state = State::Finished;
        }
    }

    /// RFC 6069: the timeouts so far were not congestion, so try again now.
    pub(super) fn handle_unreachable(&mut self, seq: u32, now: Time) {
        if offset(seq, self.local_isn) == self.acked as isize && self.timeout > FIRST_TIMEOUT {
            self.timeout /= 2;
            self.resend_at = self
                .resend_at
                .map(|at| at.saturating_sub(self.timeout).max(now));
        }
    }

    /// RFC 1191: what is in flight was too large, and is sent again in smaller segments.
    pub(super) fn handle_too_big(&mut self, mtu: u16, now: Time) {
        const MOST_HEADER_BYTES: usize = 100;
        let fits = usize::from(mtu) - MOST_HEADER_BYTES;
        if fits < self.segment_size {
            (self.segment_size, self.next) = (fits, self.acked);
            self.resend_at = self.resend_at.map(|at| at.min(now + self.timeout));
        }
    }

    pub(super) fn transmit(&mut self, now: Time, out: &mut Vec<Packet>) {
        let timed_out = self.resend_at.is_some_and(|at| at <= now);
        if timed_out {
            (self.timeout, self.next) = (self.timeout * 2, self.acked);
        }
        if matches!(self.state, State::Connecting | State::Accepting) {
            if timed_out || self.resend_at.is_none() {
                self.resend_at = Some(now + self.timeout);
                out.push(self.syn());
            }
            return;
        }
        if timed_out || self.resend_at.is_none() {
            self.resend_at = (!self.all_acked()).then_some(now + self.timeout);
        }
        // After a timeout one segment goes, or one byte into a shut window, until that is ACKed.
        let segments = if self.timeout > FIRST_TIMEOUT {
            1
        } else {
            self.flight_segments
        };
        let flight = (segments * self.segment_size).min(self.window.max(timed_out.into()));
        let limit = self.written.len().min(self.acked + flight);
        while self.next < limit || self.acks_due > 0 {
            let end = limit.clamp(self.next, self.next + self.segment_size);
            let mut packet = self.header();
            packet.payload = Bytes::copy_from_slice(&self.written[self.next..end]);
            out.push(packet);
            (self.next, self.acks_due) = (end, self.acks_due.saturating_sub(1));
        }
    }

    fn syn(&self) -> Packet {
        let mut syn = self.header();
        (syn.syn, syn.seq) = (true, self.local_isn);
        syn.ack = syn.ack.filter(|_| self.state == State::Accepting);
        let isns = [self.local_isn, self.remote_isn];
        syn.ao = self.wanted.map(|it| Ao::OfPeer(it, Context::new(isns)));
        let mss = MaximumSegmentSize(self.segment_size.max(536) as u16);
        syn.options = vec![mss, WindowScale(0), SelectiveAcknowledgementPermitted];
        syn
    }

    /// A segment with no data.
    pub(crate) fn header(&self) -> Packet {
        let mut packet = Packet::new(self.local, self.remote, number(self.next, self.local_isn));
        packet.ack = Some(number(self.received.len(), self.remote_isn));
        packet.window = self.room() as u16;
        packet.key = self.key;
        let context = Context {
            isns: [self.local_isn, self.remote_isn],
            extension: extension(self.next as isize, self.local_isn),
        };
        packet.ao = self.wanted.map(|it| Ao::OfPeer(it, context));
        if let Some((&start, _)) = self.ahead.first_key_value() {
            let reach = |end: usize, (&at, bytes): (&usize, &Bytes)| match at <= end {
                true => end.max(at + bytes.len()),
                false => end,
            };
            let end = self.ahead.iter().fold(start, reach);
            let block = (number(start, self.remote_isn), number(end, self.remote_isn));
            packet
                .options
                .push(SelectiveAcknowledgement(block, [None; 3]));
        }
        packet
    }
}

fn offset(number: u32, isn: u32) -> isize {
    number.wrapping_sub(isn).wrapping_sub(1) as i32 as isize
}

fn number(offset: usize, isn: u32) -> u32 {
    isn.wrapping_add(1).wrapping_add(offset as u32)
}

fn extension(offset: isize, isn: u32) -> u32 {
    ((i64::from(isn) + 1 + offset as i64) >> 32) as u32
}

/// The answer to a packet for which there is no connection. With TCP-AO it cannot be signed.
pub(super) fn refuse(packet: &Packet) -> Option<Packet> {
    let mut reset = Packet::new(packet.to, packet.from, packet.ack.unwrap_or(0));
    (reset.rst, reset.key) = (true, packet.key.filter(|_| packet.ao.is_none()));
    reset.ack = packet.ack.is_none().then(|| packet.seq.wrapping_add(1));
    (!packet.rst).then_some(reset)
}
