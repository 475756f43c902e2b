//! The frames with which a node tries out its segment, before a failure does.
//!
//! Each is one that the cluster depends on: a question for a neighbour, an announcement of a VIP, a
//! packet that is handed on under its sender's address, and a bundle. A running node ignores the last two.

use std::net::IpAddr;

use crate::bundle::ETHER_TYPE_BUNDLE;
use crate::frame::{Arrival, ETHER_TYPE_ARP, Frame, Hop, Mac};
use crate::ip::Datagram;
use crate::segment::Segments;
use crate::{arp, icmp, ndp, probe};

/// Makes and recognises the frames of one test.
#[derive(Clone, Copy, Debug)]
pub struct Tester {
    /// That of the interface.
    pub mac: Mac,
    /// Tells this test's frames from all others.
    pub mark: [u8; 8],
}

/// What a frame shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heard {
    /// This MAC answers for this address.
    Neighbour(IpAddr, Mac),
    /// This MAC tells the whole segment that it has this address.
    Announcement(IpAddr, Mac),
    /// Something of ours for this address has come here, from this MAC.
    Packet(IpAddr, Mac),
    /// A bundle has come from this MAC.
    Bundle(Mac),
}

impl Tester {
    fn hop(&self, to: Mac) -> Hop {
        Hop { from: self.mac, to }
    }

    /// Asks who has `address`, and claims no address itself.
    pub fn question(&self, address: IpAddr) -> Frame {
        match address {
            IpAddr::V4(address) => arp::probe(self.mac, address),
            IpAddr::V6(address) => ndp::probe(self.mac, address),
        }
    }

    /// Tells the segment that `vip` is here.
    pub fn announcement(&self, vip: IpAddr) -> Frame {
        match vip {
            IpAddr::V4(vip) => arp::announcement(self.mac, vip),
            IpAddr::V6(vip) => ndp::announcement(self.mac, vip),
        }
    }

    /// A ping, whose answer goes to wherever the gateway believes `vip` to be.
    pub fn ping(&self, vip: IpAddr, (gateway, mac): (IpAddr, Mac)) -> Frame {
        let kind = if vip.is_ipv4() {
            icmp::V4_ECHO
        } else {
            icmp::V6_ECHO
        };
        icmp::frame(
            self.hop(mac),
            vip,
            gateway,
            &[&[kind, 0, 0, 0, 0, 0, 0, 0], &self.mark],
        )
    }

    /// A packet of `mtu` bytes, for a node or through a router.
    pub fn packet(&self, to: Mac, src: IpAddr, dst: IpAddr, mtu: u16) -> Frame {
        probe::encode(self.hop(to), src, dst, mtu, &self.mark)
    }

    /// Two TCP segments in one frame, for the kernel to cut. It is for our own MAC, so no station receives it.
    pub fn segments(&self, address: IpAddr) -> Frame {
        const MSS: u16 = 536;
        const DISCARD_PORT: u16 = 9;
        let transmit = tcp::Transmit {
            src: (address, DISCARD_PORT).into(),
            dst: (address, DISCARD_PORT).into(),
            seq: 0,
            ack: 0,
            flags: tcp::Flags::ACK,
            window: 0,
            options: tcp::Options::default(),
            payload: FromIterator::from_iter([vec![0; 2 * usize::from(MSS)].into()]),
            mss: MSS,
        };
        let segments = Segments {
            transmit,
            hop: self.hop(self.mac),
            ttl: 1,
            signing: None,
        };
        segments.into_frame()
    }

    /// A bundle with no frame in it.
    pub fn bundle(&self, to: Mac) -> Frame {
        let mut frame = Frame::new(self.hop(to), ETHER_TYPE_BUNDLE);
        frame.put(&[0]);
        frame.put(&self.mark);
        frame
    }

    /// None for a frame that is for another MAC, or no part of this test.
    pub fn read(&self, frame: &[u8]) -> Option<Heard> {
        let arrival = Arrival::parse(frame)?;
        let (from, is_for_us) = (arrival.hop.from, arrival.hop.to == self.mac);
        let is_marked = |body: &[u8], at| {
            is_for_us
                && body
                    .get(at..)
                    .is_some_and(|it: &[u8]| it.starts_with(&self.mark))
        };
        let discovery = match arrival.ether_type {
            ETHER_TYPE_BUNDLE => return is_marked(arrival.body, 1).then_some(Heard::Bundle(from)),
            ETHER_TYPE_ARP => arp::parse(arrival.body)?,
            _ => {
                let datagram = Datagram::parse(&arrival)?;
                // The headers of UDP and of a ping are equally long.
                if is_marked(datagram.payload, 8) {
                    return Some(Heard::Packet(datagram.header.dst, from));
                }
                ndp::parse(&datagram, from)?
            }
        };
        let (address, mac) = (discovery.address, discovery.mac);
        let is_for_all = arrival.hop.to.is_multicast();
        match discovery.asks_for {
            None if is_for_us => Some(Heard::Neighbour(address, mac)),
            asked => (is_for_all && asked.is_none_or(|it| it == address))
                .then_some(Heard::Announcement(address, mac)),
        }
    }
}
