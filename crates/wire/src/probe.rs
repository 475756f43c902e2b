//! The packets by which nodes test the ways that peers' packets take.
//!
//! A probe is a UDP datagram from a service address that fills a whole frame, so a port, a switch or a
//! router treats it as it would a full segment. It uses the port of BFD's echo (RFC 5881), which
//! routers are used to sending back out of the interface that it came in on. Its source port
//! and its IPv6 flow label change with its body, so that probes take all of several equal paths, as
//! peers' flows do.

use std::net::IpAddr;

use crate::frame::{Frame, Hop};
use crate::ip::Header;
use crate::udp::{self, UDP, UDP_BYTES};

/// The UDP port of probes.
pub const PROBE_PORT: u16 = 3785;

/// The first of the range, and the bits that all in it have.
const DYNAMIC_PORTS: u16 = 0xc000;
/// Where the last two bytes of the flow label begin, from the end of an IPv6 header.
const FLOW_LABEL_FROM_END: usize = 38;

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
    let mut padded = body.to_vec();
    padded.resize(len - UDP_BYTES, 0);
    let mut frame = udp::encode(hop, header, [source_port, PROBE_PORT], &padded);
    if dst.is_ipv6() {
        let label_at = frame.head.len() - FLOW_LABEL_FROM_END;
        frame.head[label_at..][..2].copy_from_slice(&source_port.to_be_bytes());
    }
    frame
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Mac;
    use crate::frame::Arrival;
    use crate::ip::Datagram;

    #[test]
    fn probes_are_many_flows_to_one_port() {
        let (address, mac) = (IpAddr::from([192, 0, 2, 1]), Mac([2; 6]));
        let source_port = |number: u16| {
            let hop = Hop { from: mac, to: mac };
            let frame = encode(hop, address, address, 1500, &number.to_be_bytes()).to_vec();
            assert_eq!(udp::Udp::parse(&frame).unwrap().port, PROBE_PORT);
            Datagram::parse(&Arrival::parse(&frame).unwrap())
                .unwrap()
                .payload[..2]
                .to_vec()
        };
        assert_eq!(BTreeSet::from_iter((0..100).map(source_port)).len(), 100);
    }

    #[test]
    fn probes_over_ipv6_are_many_flows_to_a_router_that_ignores_ports() {
        let (address, mac) = ("2001:db8::1".parse().unwrap(), Mac([2; 6]));
        let flow_label = |number: u16| {
            let hop = Hop { from: mac, to: mac };
            let frame = encode(hop, address, address, 1500, &number.to_be_bytes()).to_vec();
            assert_eq!(udp::Udp::parse(&frame).unwrap().port, PROBE_PORT);
            frame[frame.len() - 1500..][1..4].to_vec()
        };
        assert_eq!(BTreeSet::from_iter((0..100).map(flow_label)).len(), 100);
    }
}
