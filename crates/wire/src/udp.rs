//! UDP, which carries probes and BFD.

use std::net::IpAddr;

use crate::frame::{Arrival, Frame, Hop};
use crate::ip::{Datagram, Header};

pub(crate) const UDP: u8 = 17;
pub(crate) const UDP_BYTES: usize = 8;

/// A datagram that has arrived.
#[derive(Clone, Copy, Debug)]
pub struct Udp<'a> {
    /// Who sent it.
    pub src: IpAddr,
    /// Whom it is for.
    pub dst: IpAddr,
    /// The port that it is for.
    pub port: u16,
    /// As it arrived.
    pub ttl: u8,
    /// What follows the header.
    pub body: &'a [u8],
    has_checksum: bool,
    datagram: Datagram<'a>,
}

impl<'a> Udp<'a> {
    /// The datagram in a frame, if it has one.
    pub fn parse(frame: &'a [u8]) -> Option<Udp<'a>> {
        let datagram = Datagram::parse(&Arrival::parse(frame)?)?;
        let Header {
            src,
            dst,
            protocol,
            ttl,
        } = datagram.header;
        let (head, body) = datagram.payload.split_first_chunk::<UDP_BYTES>()?;
        (protocol == UDP).then(|| Udp {
            src,
            dst,
            port: u16::from_be_bytes([head[2], head[3]]),
            ttl,
            body,
            has_checksum: dst.is_ipv6() || head[6..] != [0, 0],
            datagram,
        })
    }

    /// Whether it is undamaged, as far as can be told. Over IPv4 the checksum is optional.
    pub fn is_intact(&self) -> bool {
        !self.has_checksum || self.datagram.checksum_holds()
    }
}

/// `ports` are those of the source and the destination.
pub(crate) fn encode(hop: Hop, header: Header, ports: [u16; 2], body: &[u8]) -> Frame {
    let len = UDP_BYTES + body.len();
    let fields = [ports[0], ports[1], len as u16, 0].map(u16::to_be_bytes);
    let mut message = [fields.as_flattened(), body].concat();
    let checksum = match header.checksum(&message) {
        [0, 0] => [0xff, 0xff],
        checksum => checksum,
    };
    message[6..UDP_BYTES].copy_from_slice(&checksum);
    let mut frame = header.frame(hop, len);
    frame.payload.push(message.into());
    frame
}
