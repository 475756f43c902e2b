//! Frames on their way from an ingress node to another node.
//!
//! A frame costs the kernel about the same however short it is, and nearly all that an ingress node forwards
//! are bare ACKs. So short frames for one node travel together in a *bundle*: an Ethernet frame
//! that holds each of them whole, behind one byte of length. A long frame, or a short one that is
//! alone, only gets new MACs. Either way the IP header is untouched, so TTL 1 and GTSM work, and
//! the source is this node, so the receiver can tell that it was forwarded.
//!
//! No NIC checks what is in a bundle, so each segment in it has a finished checksum for its owner to check.

use std::collections::{BTreeMap, VecDeque};

use crate::frame::{Arrival, Frame, Hop, Mac};
use crate::{ip, merged};

/// IEEE 802's first EtherType for local use.
pub const ETHER_TYPE_BUNDLE: u16 = 0x88b5;

/// Forwards frames, keeping the order of those for each node.
#[derive(Debug)]
pub struct Bundler {
    mac: Mac,
    mtu: usize,
    /// The body of the bundle that is being filled for each node. None is empty.
    open: BTreeMap<Mac, Vec<u8>>,
    closed: VecDeque<Frame>,
}

impl Bundler {
    /// A bundler for an interface.
    pub fn new(mac: Mac, mtu: u16) -> Bundler {
        Bundler {
            mac,
            mtu: usize::from(mtu),
            open: BTreeMap::new(),
            closed: VecDeque::new(),
        }
    }

    /// Takes a frame that arrived, and is to go on to `to`.
    pub fn push(&mut self, frame: &[u8], to: Mac) {
        let length = u8::try_from(frame.len()).ok().filter(|&length| length > 0);
        // The other nodes' interfaces may take less than ours does.
        let room = self.mtu.min(1500);
        let fits = |body: &Vec<u8>| length.is_some() && body.len() + frame.len() < room;
        if !self.open.get(&to).is_none_or(fits) {
            self.close(to);
        }
        let Some(length) = length else {
            let hop = Hop { from: self.mac, to };
            return self
                .closed
                .push_back(merged::forwarded(frame, hop, self.mtu));
        };
        let body = self.open.entry(to);
        let body = body.or_insert_with(|| Vec::with_capacity(room / 2));
        body.push(length);
        body.extend_from_slice(frame);
    }

    /// Ends the bundle that is being filled for `to`, if there is one.
    pub fn close(&mut self, to: Mac) {
        let Some(mut body) = self.open.remove(&to) else {
            return;
        };
        let hop = Hop { from: self.mac, to };
        if body.len() == 1 + usize::from(body[0]) {
            return self
                .closed
                .push_back(merged::forwarded(&body[1..], hop, self.mtu));
        }
        let mut rest = &mut body[..];
        while let Some(&mut length) = rest.split_off_first_mut()
            && let Some(frame) = rest.split_off_mut(..usize::from(length))
        {
            ip::finish_tcp_checksum(frame);
        }
        let mut frame = Frame::new(hop, ETHER_TYPE_BUNDLE);
        frame.payload.push(body.into());
        self.closed.push_back(frame);
    }

    /// The next frame to send. Nothing is held back to fill a bundle.
    pub fn poll_frame(&mut self) -> Option<Frame> {
        if self.closed.is_empty() {
            self.close(*self.open.first_key_value()?.0);
        }
        self.poll_closed()
    }

    /// The next frame that has nothing more to wait for.
    pub fn poll_closed(&mut self) -> Option<Frame> {
        self.closed.pop_front()
    }
}

/// The frames in a bundle, if `frame` is one.
pub fn unbundle(frame: &[u8]) -> Option<impl Iterator<Item = &[u8]>> {
    let bundle = Arrival::parse(frame).filter(|it| it.ether_type == ETHER_TYPE_BUNDLE)?;
    let mut rest = bundle.body;
    Some(std::iter::from_fn(move || {
        // A link may pad a frame with zeros.
        let length = *rest.split_off_first().filter(|&&length| length > 0)?;
        rest.split_off(..usize::from(length))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VIP: Mac = Mac([2; 6]);
    const HEAD_BYTES: usize = 22;

    #[test]
    fn each_node_gets_its_frames_whole_and_in_order_and_in_few_bundles() {
        let nodes = [Mac([4; 6]), Mac([6; 6])];
        let length = |mark| if mark % 70 == 0 { 256 } else { 64 };
        let frames: Vec<Vec<u8>> = (1..=200).map(|mark| vec![mark; length(mark)]).collect();
        let mut bundler = Bundler::new(VIP, 1500);
        for (frame, &to) in frames.iter().zip(nodes.iter().cycle()) {
            bundler.push(frame, to);
        }
        let sent = std::iter::from_fn(|| bundler.poll_frame());
        let sent: Vec<Vec<u8>> = sent.map(|frame| frame.to_vec()).collect();
        assert_eq!(sent.len(), 13);
        for (first, node) in nodes.into_iter().enumerate() {
            let mut got = Vec::new();
            for frame in sent.iter().filter(|frame| frame[10..16] == node.0) {
                assert!(frame.len() <= HEAD_BYTES + 2 + 1500 && frame[16..22] == VIP.0);
                match unbundle(frame) {
                    Some(inner) => got.extend(inner.map(|frame| &frame[HEAD_BYTES..])),
                    None => got.push(&frame[HEAD_BYTES..]),
                }
            }
            let wanted = frames.iter().skip(first).step_by(2);
            assert!(got.into_iter().eq(wanted.map(|frame| &frame[HEAD_BYTES..])));
        }
    }

    #[test]
    fn a_bundle_that_is_cut_short_or_padded_yields_only_whole_frames() {
        let mut bundler = Bundler::new(VIP, 1500);
        (1..=2).for_each(|mark| bundler.push(&[mark; 64], Mac([4; 6])));
        let mut bundle = bundler.poll_frame().unwrap().to_vec();
        assert_eq!(unbundle(&bundle[..bundle.len() - 1]).unwrap().count(), 1);
        bundle.extend([0; 8]);
        assert_eq!(unbundle(&bundle).unwrap().count(), 2);
    }
}
