//! Segments, as they arrive and as they leave.
//!
//! Bytes on the wire are the `wire` crate's business. A [`Segment`] borrows its payload from the
//! frame that carried it, and a [`Transmit`] shares its payload with the send buffer, so neither
//! direction copies or allocates.

use std::net::SocketAddr;

use bytes::Bytes;
use smallvec::SmallVec;

bitflags::bitflags! {
    /// The control bits of RFC 9293, section 3.1, that we act on.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Flags: u8 {
        /// The sender has no more data.
        const FIN = 0x01;
        /// Synchronise sequence numbers.
        const SYN = 0x02;
        /// Reset the connection.
        const RST = 0x04;
        /// Hand the data to the application now.
        const PSH = 0x08;
        /// The acknowledgment number is valid.
        const ACK = 0x10;
    }
}

/// The TCP options that we speak. Timestamps are left out on purpose: a successor could not
/// continue its predecessor's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Options {
    /// The largest payload that the sender of a SYN accepts.
    pub mss: Option<u16>,
    /// The shift that the sender of a SYN applies to its later windows (RFC 7323).
    pub window_scale: Option<u8>,
    /// The sender of a SYN understands SACK (RFC 2018).
    pub sack_permitted: bool,
    /// Blocks held beyond the cumulative ACK: the first sequence number and the one after the last.
    pub sack: SmallVec<[(u32, u32); 4]>,
}

/// A segment that arrived.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment<'a> {
    /// Who sent it.
    pub src: SocketAddr,
    /// Whom it is for.
    pub dst: SocketAddr,
    /// The sequence number.
    pub seq: u32,
    /// The acknowledgment number.
    pub ack: u32,
    /// The control bits.
    pub flags: Flags,
    /// The window, before scaling.
    pub window: u16,
    /// The options.
    pub options: Options,
    /// The data; up to 64 KB if the kernel merged segments.
    pub payload: &'a [u8],
}

impl Segment<'_> {
    /// Whether this asks for a new connection.
    pub fn is_syn(&self) -> bool {
        self.flags & (Flags::SYN | Flags::ACK | Flags::RST) == Flags::SYN
    }

    /// The answer when no connection exists (RFC 9293, section 3.10.7.1). A RST gets none.
    pub fn reset_reply(&self) -> Option<Transmit> {
        if self.flags.contains(Flags::RST) {
            return None;
        }
        let (seq, ack, flags) = if self.flags.contains(Flags::ACK) {
            (self.ack, 0, Flags::RST)
        } else {
            let controls = (self.flags & (Flags::SYN | Flags::FIN)).bits().count_ones();
            let len = self.payload.len() as u32 + controls;
            (0, self.seq.wrapping_add(len), Flags::RST | Flags::ACK)
        };
        Some(Transmit::bare(self.dst, self.src, seq, ack, flags))
    }
}

/// Something to send: one header and up to about 64 KB, which the layer below cuts into segments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// Our end.
    pub src: SocketAddr,
    /// The peer's end.
    pub dst: SocketAddr,
    /// The sequence number of the first byte.
    pub seq: u32,
    /// The acknowledgment number.
    pub ack: u32,
    /// The control bits. FIN and PSH belong to the last segment only.
    pub flags: Flags,
    /// The window, already scaled down.
    pub window: u16,
    /// The options, repeated in every segment.
    pub options: Options,
    /// The data, in at most [`Transmit::MAX_PIECES`] pieces.
    pub payload: SmallVec<[Bytes; 4]>,
    /// The most data that one segment may carry.
    pub mss: u16,
}

impl Transmit {
    /// The most data in one transmit: with the longest headers it still fits a 16-bit IP length.
    pub const MAX_BYTES: usize = 65_400;
    /// The most pieces in one transmit.
    pub const MAX_PIECES: usize = 64;

    /// A header with no window, options or data.
    pub(crate) fn bare(src: SocketAddr, dst: SocketAddr, seq: u32, ack: u32, flags: Flags) -> Self {
        Self {
            src,
            dst,
            seq,
            ack,
            flags,
            window: 0,
            options: Options::default(),
            payload: SmallVec::new(),
            mss: 0,
        }
    }

    /// The first of the segments that it is cut into.
    pub fn first_segment(&self) -> Transmit {
        let mut first = self.clone();
        let mut room = usize::from(self.mss);
        if self.payload_len() > room {
            first.flags -= Flags::FIN | Flags::PSH;
            first.payload.retain(|piece| {
                piece.truncate(room);
                room -= piece.len();
                !piece.is_empty()
            });
        }
        first
    }

    /// How many bytes of data it carries.
    pub fn payload_len(&self) -> usize {
        self.payload.iter().map(Bytes::len).sum()
    }

    /// The segment that the other end sees if it gets this header with `payload`.
    pub fn as_segment<'a>(&self, payload: &'a [u8]) -> Segment<'a> {
        Segment {
            src: self.src,
            dst: self.dst,
            seq: self.seq,
            ack: self.ack,
            flags: self.flags,
            window: self.window,
            options: self.options.clone(),
            payload,
        }
    }
}
