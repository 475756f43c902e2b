//! What a NIC does for an unsigned transmit and cannot do for a signed one: cutting it into segments.
//!
//! That and the hashing are left until the last moment. They can then be done on another thread, and
//! for the segments of many sessions side by side.

use std::net::IpAddr;
use std::ops::Range;

use bytes::Bytes;
use tcp::Flags;

use crate::frame::Frame;
use crate::md5_lanes::Messages;
use crate::segment::{Head, Segments};

/// Something to send, which a [`Batch`] turns into frames.
#[derive(Clone, Debug)]
pub enum Outgoing {
    /// A finished frame.
    Frame(Frame),
    /// A transmit of TCP.
    Segments(Segments),
}

impl Segments {
    /// The most payload in one frame.
    fn frame_bytes(&self) -> usize {
        match self.md5_key {
            Some(_) => usize::from(self.transmit.mss).max(1),
            None => usize::MAX,
        }
    }

    /// The one frame of an unsigned transmit.
    pub(crate) fn into_frame(self) -> Frame {
        let mut frame = Head::new(&self, self.transmit.flags, self.transmit.payload_len()).frame;
        frame.payload = self.transmit.payload;
        frame
    }

    fn frames(&self) -> usize {
        (self.transmit.payload_len().div_ceil(self.frame_bytes())).max(1)
    }
}

impl From<Frame> for Outgoing {
    fn from(frame: Frame) -> Self {
        Outgoing::Frame(frame)
    }
}

impl Outgoing {
    /// The peer whose connection it belongs to, if any.
    pub fn peer(&self) -> Option<IpAddr> {
        match self {
            Outgoing::Frame(_) => None,
            Outgoing::Segments(it) => Some(it.transmit.dst.ip()),
        }
    }

    /// Whether it has yet to be signed.
    pub fn needs_signing(&self) -> bool {
        matches!(self, Outgoing::Segments(it) if it.md5_key.is_some())
    }

    /// Its length without headers.
    pub fn payload_len(&self) -> usize {
        match self {
            Outgoing::Frame(it) => it.payload.iter().map(Bytes::len).sum(),
            Outgoing::Segments(it) => it.transmit.payload_len(),
        }
    }

    /// How many frames it becomes.
    pub fn frames(&self) -> usize {
        match self {
            Outgoing::Frame(_) => 1,
            Outgoing::Segments(it) => it.frames(),
        }
    }

    /// Those frames, each in one piece.
    pub fn into_vecs(self) -> Vec<Vec<u8>> {
        let mut batch = Batch::default();
        batch.fill([self]);
        let frames = (0..batch.len()).map(|it| Vec::from_iter(batch.parts(it)).concat());
        frames.collect()
    }
}

/// Frames that are ready for the kernel. Its buffers are used again.
#[derive(Debug, Default)]
pub struct Batch {
    /// A signed frame is sent from the copy of its payload that was hashed, which is this range of `texts`.
    frames: Vec<(Frame, Range<usize>)>,
    texts: Messages,
    /// For each text, the number of its frame and the signature's place in that frame's head.
    blanks: Vec<(usize, Range<usize>)>,
}

impl Batch {
    /// Replaces its frames by those of `all`, in order.
    pub fn fill(&mut self, all: impl IntoIterator<Item = Outgoing>) {
        self.clear();
        for outgoing in all {
            match outgoing {
                Outgoing::Frame(frame) => self.frames.push((frame, 0..0)),
                Outgoing::Segments(ref it) if let Some(key) = &it.md5_key => self.cut(it, key),
                Outgoing::Segments(it) => self.frames.push((it.into_frame(), 0..0)),
            }
        }
        for ((number, place), signature) in self.blanks.drain(..).zip(self.texts.hash()) {
            self.frames[number].0.head[place].copy_from_slice(&signature);
        }
    }

    /// Whether one of its frames asks the device to cut it into segments.
    pub fn asks_for_segmentation(&self, number: usize) -> bool {
        self.frames[number].0.segment_size().is_some()
    }

    /// Cuts such frames itself, from this number on, for a kernel that refuses them.
    pub fn segment_from(&mut self, number: usize) {
        for (frame, hashed) in self.frames.split_off(number) {
            match crate::merged::segmented(&frame) {
                Some(all) => self.frames.extend(all.into_iter().map(|it| (it, 0..0))),
                None => self.frames.push((frame, hashed)),
            }
        }
    }

    /// Drops its frames.
    pub fn clear(&mut self) {
        self.frames.clear();
        self.texts.clear();
    }

    fn cut(&mut self, segments: &Segments, key: &[u8]) {
        let Segments { transmit, .. } = segments;
        let (full, mss) = (segments.frames() - 1, segments.frame_bytes());
        let runs = [
            (full, mss, transmit.flags - Flags::FIN - Flags::PSH),
            (1, transmit.payload_len() - full * mss, transmit.flags),
        ];
        let (mut seq, mut pieces, mut piece) = (transmit.seq, transmit.payload.iter(), &[][..]);
        for (count, len, flags) in runs.into_iter().filter(|run| run.0 > 0) {
            let mut head = Head::new(segments, flags, len);
            for _ in 0..count {
                head.set_seq(seq);
                seq = seq.wrapping_add(len as u32);
                (head.signed_parts().iter()).for_each(|part| self.texts.put(part));
                let payload = self.texts.bytes().len()..self.texts.bytes().len() + len;
                while let missing @ 1.. = payload.end - self.texts.bytes().len() {
                    if piece.is_empty() {
                        piece = pieces.next().expect("the runs add up to the payload");
                    }
                    let (part, rest) = piece.split_at(missing.min(piece.len()));
                    self.texts.put(part);
                    piece = rest;
                }
                self.texts.put(key);
                self.texts.end_message();
                self.blanks
                    .push((self.frames.len(), head.signature_place()));
                self.frames.push((head.frame.without_payload(), payload));
            }
        }
    }

    /// How many frames it has.
    pub fn len(&self) -> usize {
        self.frames.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// The I/O vectors of one frame.
    pub fn parts(&self, number: usize) -> impl Iterator<Item = &[u8]> {
        let (frame, hashed) = &self.frames[number];
        let hashed = Some(&self.texts.bytes()[hashed.clone()]).filter(|it| !it.is_empty());
        let payload = frame.payload.iter().map(|piece| &piece[..]);
        [&frame.head[..]].into_iter().chain(payload).chain(hashed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tcp::Transmit;

    use std::net::SocketAddr;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::frame::Hop;
    use crate::frame::{Arrival, Mac};
    use crate::ip::Datagram;
    use crate::segment::Packet;

    prop_compose! {
        fn segments()(
            address in any::<IpAddr>().prop_filter("unicast", |it| !it.is_multicast()),
            seq in any::<u32>(),
            pieces in vec(vec(any::<u8>(), 0..150), 0..4),
            mss in 1..200_u16,
            key in proptest::option::of(vec(any::<u8>(), 1..=80)),
        ) -> Segments {
            let transmit = Transmit {
                src: SocketAddr::new(address, 179),
                dst: SocketAddr::new(address, 5000),
                seq,
                ack: !seq,
                flags: Flags::ACK | Flags::FIN,
                window: mss,
                options: tcp::Options::default(),
                payload: pieces.into_iter().map(Bytes::from).collect(),
                mss,
            };
            let hop = Hop { from: Mac([2; 6]), to: Mac([4; 6]) };
            Segments { transmit, hop, ttl: 1, md5_key: key.map(Arc::from) }
        }
    }

    proptest! {
        /// `verify` hashes with the `md5` crate.
        #[test]
        fn sessions_that_share_a_batch_keep_their_own_keys_and_bytes(all in vec(segments(), 0..20)) {
            let mut batch = Batch::default();
            batch.fill(all.iter().rev().cloned().map(Outgoing::Segments));
            batch.fill(all.iter().cloned().map(Outgoing::Segments));
            let mut frames = (0..batch.len()).map(|it| Vec::from_iter(batch.parts(it)).concat());
            for sent in &all {
                let (whole, mut stream) = (sent.transmit.payload.concat(), Vec::new());
                for frame in frames.by_ref().take(sent.frames()) {
                    let datagram = Datagram::parse(&Arrival::parse(&frame).unwrap()).unwrap();
                    let packet = Packet::parse(datagram, sent.hop).unwrap();
                    prop_assert!(packet.verify(sent.md5_key.as_deref()));
                    let seq = sent.transmit.seq.wrapping_add(stream.len() as u32);
                    prop_assert_eq!(packet.segment.seq, seq);
                    stream.extend_from_slice(packet.segment.payload);
                    prop_assert_eq!(packet.segment.flags.contains(Flags::FIN), stream == whole);
                }
                prop_assert_eq!(stream, whole);
            }
            prop_assert!(frames.next().is_none());
        }
    }
}
