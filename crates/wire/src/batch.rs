//! What a NIC does for an unsigned transmit and cannot do for a signed one: cutting it into segments.
//!
//! That and the hashing are left until the last moment. They can then be done on another thread, and
//! for the segments of many sessions side by side.

use std::net::IpAddr;
use std::ops::Range;

use ao::{MasterKey, Streams};
use bytes::Bytes;
use tcp::Flags;

use crate::frame::Frame;
use crate::md5_lanes::Messages;
use crate::segment::{Head, Segments};
use crate::signing::{Signing, sending_key};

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
        match self.signing {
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

    /// Gives `take` the head and the sequence number of each signed segment, and the pieces of its payload.
    fn cut(&self, mut take: impl FnMut(&Head, u32, &mut dyn Iterator<Item = &[u8]>)) {
        let (transmit, full, mss) = (&self.transmit, self.frames() - 1, self.frame_bytes());
        let runs = [
            (full, mss, transmit.flags - Flags::FIN - Flags::PSH),
            (1, transmit.payload_len() - full * mss, transmit.flags),
        ];
        let (mut seq, mut pieces, mut piece) = (transmit.seq, transmit.payload.iter(), &[][..]);
        for (count, len, flags) in runs.into_iter().filter(|run| run.0 > 0) {
            let mut head = Head::new(self, flags, len);
            for _ in 0..count {
                let mut missing = len;
                let mut payload = std::iter::from_fn(|| {
                    (missing > 0).then_some(())?;
                    if piece.is_empty() {
                        piece = pieces.next().expect("the runs add up to the payload");
                    }
                    let part = piece.split_off(..missing.min(piece.len()))?;
                    missing -= part.len();
                    Some(part)
                });
                head.set_seq(seq);
                take(&head, seq, &mut payload);
                seq = seq.wrapping_add(len as u32);
            }
        }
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
        matches!(self, Outgoing::Segments(it) if it.signing.is_some())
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
    frames: Vec<(Frame, Hashed)>,
    /// What TCP-MD5 covers.
    texts: Messages,
    /// The payloads that TCP-AO covers.
    payloads: Vec<u8>,
    /// For each text, the number of its frame and the signature's place in that frame's head.
    blanks: Vec<(usize, Range<usize>)>,
}

/// A signed frame is sent from the copy of its payload that was hashed.
#[derive(Debug)]
enum Hashed {
    Nothing,
    Text(Range<usize>),
    Payload(Range<usize>),
}

impl Batch {
    /// Replaces its frames by those of `all`, in order.
    pub fn fill(&mut self, all: impl IntoIterator<Item = Outgoing>) {
        self.clear();
        for outgoing in all {
            match outgoing {
                Outgoing::Frame(frame) => self.frames.push((frame, Hashed::Nothing)),
                Outgoing::Segments(it) => match &it.signing {
                    None => self.frames.push((it.into_frame(), Hashed::Nothing)),
                    Some(Signing::Md5(secret)) => self.cut_for_md5(&it, secret),
                    Some(Signing::Ao { key, streams, .. }) => self.cut_for_ao(&it, key, *streams),
                },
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
                Some(all) => self
                    .frames
                    .extend(all.into_iter().map(|it| (it, Hashed::Nothing))),
                None => self.frames.push((frame, hashed)),
            }
        }
    }

    /// Drops its frames.
    pub fn clear(&mut self) {
        self.frames.clear();
        self.texts.clear();
        self.payloads.clear();
    }

    fn cut_for_md5(&mut self, segments: &Segments, secret: &[u8]) {
        segments.cut(|head, _, payload| {
            (head.signed_parts().iter()).for_each(|part| self.texts.put(part));
            let start = self.texts.bytes().len();
            payload.for_each(|part| self.texts.put(part));
            let hashed = Hashed::Text(start..self.texts.bytes().len());
            self.texts.put(secret);
            self.texts.end_message();
            self.blanks
                .push((self.frames.len(), head.signature_place()));
            self.frames.push((head.frame.without_payload(), hashed));
        });
    }

    fn cut_for_ao(&mut self, segments: &Segments, key: &MasterKey, streams: Streams) {
        let traffic_key = sending_key(key, streams, &segments.transmit);
        let is_syn = segments.transmit.flags.contains(Flags::SYN);
        segments.cut(|head, seq, payload| {
            let start = self.payloads.len();
            payload.for_each(|part| self.payloads.extend_from_slice(part));
            let extension = if is_syn {
                0
            } else {
                streams.ours.extension(seq)
            };
            let frame = head.authenticated((key, &traffic_key), extension, &self.payloads[start..]);
            (self.frames).push((frame, Hashed::Payload(start..self.payloads.len())));
        });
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
        let hashed = match hashed {
            Hashed::Nothing => &[],
            Hashed::Text(range) => &self.texts.bytes()[range.clone()],
            Hashed::Payload(range) => &self.payloads[range.clone()],
        };
        let hashed = Some(hashed).filter(|it| !it.is_empty());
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
            seq in prop_oneof![any::<u32>(), u32::MAX - 400..],
            pieces in vec(vec(any::<u8>(), 0..150), 0..4),
            mss in 1..200_u16,
            ao in proptest::option::of((0..4_usize, any::<bool>(), any::<u32>(), 0..1_u64 << 40)),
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
            let signing = key.map(|secret| match ao {
                None => Signing::Md5(secret.into()),
                Some((algorithm, covers_options, isn, offset)) => {
                    let algorithm = ao::Algorithm::ALL[algorithm];
                    let key = MasterKey { algorithm, send_id: 7, receive_id: 7, covers_options, secret };
                    let ours = ao::Stream { isn: seq.wrapping_sub(offset as u32), offset };
                    let streams = Streams { ours, theirs: ao::Stream::new(isn) };
                    Signing::Ao { key: Arc::new(key), wanted_id: 9, streams }
                }
            });
            Segments { transmit, hop, ttl: 1, signing }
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
                    let is_right = match &sent.signing {
                        None => packet.verify(None),
                        Some(Signing::Md5(secret)) => packet.verify(Some(secret)),
                        Some(Signing::Ao { key, streams, .. }) => {
                            packet.verify_ao(key, Streams { ours: streams.theirs, theirs: streams.ours })
                        }
                    };
                    prop_assert!(is_right);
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
