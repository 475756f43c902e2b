//! What one worker sends to another: a header, and any number of messages behind it.

use bytes::{Buf, BufMut, Bytes};
use cluster::{MapVersion, Tenure};
use serde::Deserialize;

/// The first byte of a frame. It sets frames apart from table copies, which share their lane.
pub(crate) const FRAME_TAG: u8 = 0;

pub(super) const HEADER_BYTES: usize = 1 + 6 * 8;

/// The number of a frame that only acknowledges, and says that later ones have come and wait to be read.
pub(super) const BUSY: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Header {
    pub(super) generation: u64,
    pub(super) from_tenure: Tenure,
    pub(super) to_tenure: Tenure,
    /// The version of the sender's map.
    pub(super) seen: MapVersion,
    /// Counts from 1. A frame that only acknowledges has 0 or [`BUSY`].
    pub(super) number: u64,
    /// The last frame that the sender has taken in from the receiver.
    pub(super) ack: u64,
}

impl Header {
    pub(super) fn write(&self, mut out: &mut [u8]) {
        out.put_u8(FRAME_TAG);
        out.put_u64(self.generation);
        out.put_u64(self.from_tenure.0);
        out.put_u64(self.to_tenure.0);
        out.put_u64(self.seen.0);
        out.put_u64(self.number);
        out.put_u64(self.ack);
    }

    /// Takes the header off the front of `frame`.
    pub(super) fn take(frame: &mut Bytes) -> Option<Header> {
        if frame.len() < HEADER_BYTES || frame.get_u8() != FRAME_TAG {
            return None;
        }
        Some(Header {
            generation: frame.get_u64(),
            from_tenure: Tenure(frame.get_u64()),
            to_tenure: Tenure(frame.get_u64()),
            seen: MapVersion(frame.get_u64()),
            number: frame.get_u64(),
            ack: frame.get_u64(),
        })
    }
}

/// The messages of a frame's body.
///
/// The sender is an authenticated node that speaks our version, and it counts on every message
/// that we acknowledge. If one cannot be read, stopping is the only honest answer.
pub(crate) fn messages<'a, M: Deserialize<'a>>(mut body: &'a [u8]) -> impl Iterator<Item = M> {
    std::iter::from_fn(move || {
        if body.is_empty() {
            return None;
        }
        let (message, rest) = postcard::take_from_bytes(body).expect("workers speak one version");
        body = rest;
        Some(message)
    })
}
