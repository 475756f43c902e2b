//! The packets by which nodes test the ways that peers' packets take.
//!
//! A probe is a UDP datagram from a service address that fills a whole frame, so a port, a switch or a
//! router treats it as it would a full segment. It uses the port of BFD's echo (RFC 5881), which
//! routers are used to sending back out of the interface that it came in on. Its source port
//! changes with its body, so that probes take all of several equal paths, as peers' flows do.

use std::net::IpAddr;

use crate::frame::{Arrival, Frame, Hop};
use crate::ip::{Datagram, Header};

/// The UDP port of probes.
pub const PROBE_PORT: u16 = 3785;

/// The first of the range, and the bits that all in it have.
const DYNAMIC_PORTS: u16 = 0xc000;
const UDP: u8 = 17;
const UDP_BYTES: usize = 8;

/// `body` must be short, and of even length, and should end in a hash. Zeros fill the packet up to `mtu`.
pub(crate) fn encode(hop: Hop, src: IpAddr, dst: IpAddr, mtu: u16, body: &[u8]) -> Frame {
    let header = Header {
        src,
        dst,
        protocol: UDP,
        ttl: u8::MAX,
    };
    let len = (usize::from(mtu).saturating_sub(header.encode(0).len())).max(UDP_BYTES + body.len());
    let source_port = DYNAMIC_PORTS | body.last_chunk().map_or(0, |&it| u16::from_be_bytes(it));
    let fields = [source_port, PROBE_PORT, len as u16, 0].map(u16::to_be_bytes);
    let mut message = [fields.as_flattened(), body].concat();
    message.resize(len, 0);
    let checksum = match header.checksum(&message) {
        [0, 0] => [0xff, 0xff],
        checksum => checksum,
    };
    message[6..UDP_BYTES].copy_from_slice(&checksum);
    let mut frame = header.frame(hop, len);
    frame.payload.push(message.into());
    frame
}

/// The body, with its padding, if the frame is a probe. Its reader must authenticate it.
pub fn probe_in(frame: &[u8]) -> Option<&[u8]> {
    let datagram = Datagram::parse(&Arrival::parse(frame)?)?;
    let (head, body) = datagram.payload.split_first_chunk::<UDP_BYTES>()?;
    (datagram.header.protocol == UDP && head[2..4] == PROBE_PORT.to_be_bytes()).then_some(body)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Mac;

    #[test]
    fn probes_are_many_flows_to_one_port() {
        let (address, mac) = (IpAddr::from([192, 0, 2, 1]), Mac([2; 6]));
        let source_port = |number: u16| {
            let hop = Hop { from: mac, to: mac };
            let frame = encode(hop, address, address, 1500, &number.to_be_bytes()).to_vec();
            assert!(probe_in(&frame).is_some());
            Datagram::parse(&Arrival::parse(&frame).unwrap())
                .unwrap()
                .payload[..2]
                .to_vec()
        };
        assert_eq!(BTreeSet::from_iter((0..100).map(source_port)).len(), 100);
    }
}
