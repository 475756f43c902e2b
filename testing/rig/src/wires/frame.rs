//! Ethernet frames as a packet socket hands them over.
//!
//! On a virtual link, one frame may stand for up to 64 KB of TCP that is never cut into packets. A
//! real link loses packets one by one, and by their own sizes, so a frame can be cut up here.

use std::net::IpAddr;
use std::ops::Range;

/// Where the Ethernet header begins. Before it is a `virtio_net_hdr`, which says how to cut.
const ETHERNET: usize = 10;
const IP: usize = ETHERNET + ETHERNET_BYTES;
pub(super) const ETHERNET_BYTES: usize = 14;

const NEEDS_CHECKSUM: u8 = 1;
const CUT_TCP_V4: u8 = 1;
const CUT_TCP_V6: u8 = 4;
const CUT_WITH_ECN: u8 = 0x80;

pub(super) const IPV4: u16 = 0x0800;
pub(super) const IPV6: u16 = 0x86dd;
const ARP: u16 = 0x0806;
const TCP: u8 = 6;
const ICMPV6: u8 = 58;
const NEIGHBOUR_DISCOVERY: Range<u8> = 133..138;
const FIN_AND_PUSH: u8 = 0x09;

#[derive(Clone, Copy)]
pub(super) struct Frame<'a>(&'a [u8]);

/// How a frame that stands for several TCP segments is laid out.
struct Layout {
    tcp: usize,
    payload: usize,
    segment_bytes: usize,
}

impl<'a> Frame<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Option<Self> {
        (bytes.len() >= IP).then_some(Self(bytes))
    }

    pub(super) fn bytes(self) -> &'a [u8] {
        self.0
    }

    fn at<const N: usize>(self, offset: usize) -> Option<[u8; N]> {
        self.0.get(offset..)?.first_chunk().copied()
    }

    /// The destination's, then the source's.
    pub(super) fn macs(self) -> [&'a [u8]; 2] {
        [ETHERNET, ETHERNET + 6].map(|offset| &self.0[offset..offset + 6])
    }

    pub(super) fn ether_type(self) -> u16 {
        u16::from_be_bytes([self.0[IP - 2], self.0[IP - 1]])
    }

    /// The protocol above IP, and where its header begins.
    fn transport(self) -> Option<(u8, usize)> {
        match self.ether_type() {
            IPV4 => Some((*self.0.get(IP + 9)?, IP + 4 * usize::from(self.0[IP] & 15))),
            IPV6 => Some((*self.0.get(IP + 6)?, IP + 40)),
            _ => None,
        }
    }

    /// Whether it is ARP or neighbour discovery.
    pub(super) fn resolves_addresses(self) -> bool {
        let is_discovery = |at| (self.0.get(at)).is_some_and(|it| NEIGHBOUR_DISCOVERY.contains(it));
        self.ether_type() == ARP
            || matches!(self.transport(), Some((ICMPV6, at)) if is_discovery(at))
    }

    pub(super) fn addresses(self) -> Option<[IpAddr; 2]> {
        match self.ether_type() {
            IPV4 => Some([self.at::<4>(IP + 12)?.into(), self.at::<4>(IP + 16)?.into()]),
            IPV6 => Some([
                self.at::<16>(IP + 8)?.into(),
                self.at::<16>(IP + 24)?.into(),
            ]),
            _ => None,
        }
    }

    /// The source's, then the destination's.
    pub(super) fn tcp_ports(self) -> Option<[u16; 2]> {
        let (_, at) = self.transport().filter(|&(protocol, _)| protocol == TCP)?;
        Some([self.at(at)?, self.at(at + 2)?].map(u16::from_be_bytes))
    }

    fn layout(self) -> Option<Layout> {
        let is_to_be_cut = matches!(self.0[1] & !CUT_WITH_ECN, CUT_TCP_V4 | CUT_TCP_V6);
        let (_, tcp) =
            (self.transport()).filter(|_| is_to_be_cut && self.0[0] & NEEDS_CHECKSUM != 0)?;
        let payload = tcp + 4 * usize::from(self.0.get(tcp + 12)? >> 4);
        let segment_bytes = usize::from(u16::from_ne_bytes(self.at(4)?));
        let is_sound = payload >= tcp + 20 && payload < self.0.len() && segment_bytes > 0;
        is_sound.then_some(Layout {
            tcp,
            payload,
            segment_bytes,
        })
    }

    /// The size of each packet that it stands for, without the Ethernet header.
    pub(super) fn packets(self) -> impl Iterator<Item = usize> {
        let (headers, step) = match self.layout() {
            Some(layout) => (layout.payload, layout.segment_bytes),
            None => (IP, self.0.len()),
        };
        (self.0[headers..].chunks(step)).map(move |payload| headers - IP + payload.len())
    }

    /// A frame that stands for just these of its packets.
    pub(super) fn part(self, packets: Range<usize>) -> Vec<u8> {
        let Some(Layout {
            tcp,
            payload,
            segment_bytes,
        }) = self.layout()
        else {
            return self.0.to_vec();
        };
        let (data, skipped) = (&self.0[payload..], packets.start * segment_bytes);
        let end = data.len().min(packets.end * segment_bytes);
        let mut part = [&self.0[..payload], &data[skipped..end]].concat();
        // The kernel refuses a frame that is shorter than its header's hint.
        part[2..4].copy_from_slice(&((payload - ETHERNET) as u16).to_ne_bytes());
        if packets.len() == 1 {
            part[1] = 0;
        }
        if end < data.len() {
            part[tcp + 13] &= !FIN_AND_PUSH;
        }
        let sequence = self.at(tcp + 4).map_or(0, u32::from_be_bytes);
        part[tcp + 4..tcp + 8]
            .copy_from_slice(&sequence.wrapping_add(skipped as u32).to_be_bytes());

        let (length, is_ipv4) = (part.len(), self.ether_type() == IPV4);
        let addresses = if is_ipv4 {
            IP + 12..IP + 20
        } else {
            IP + 8..IP + 40
        };
        // Whoever finishes the checksum expects the sum of the pseudo-header in its place.
        let pseudo_header = sum(&part[addresses], u32::from(TCP) + (length - tcp) as u32);
        put(&mut part, tcp + 16, pseudo_header);
        if is_ipv4 {
            put(&mut part, IP + 2, (length - IP) as u16);
            put(&mut part, IP + 10, 0);
            let checksum = !sum(&part[IP..tcp], 0);
            put(&mut part, IP + 10, checksum);
        } else {
            put(&mut part, IP + 4, (length - tcp) as u16);
        }
        part
    }
}

fn put(bytes: &mut [u8], at: usize, value: u16) {
    bytes[at..at + 2].copy_from_slice(&value.to_be_bytes());
}

/// The one's complement sum of RFC 1071, of an even number of bytes.
fn sum(bytes: &[u8], initial: u32) -> u16 {
    let words = (bytes.as_chunks().0.iter()).map(|&word| u32::from(u16::from_be_bytes(word)));
    let fold = |sum: u32| (sum >> 16) + (sum & 0xffff);
    fold(fold(initial + words.sum::<u32>())) as u16
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    fn packet(is_ipv4: bool, sequence: u32, push: bool, payload: &[u8]) -> Vec<u8> {
        let ethernet = PacketBuilder::ethernet2([2; 6], [4; 6]);
        let tcp = match is_ipv4 {
            true => ethernet.ipv4([198, 18, 0, 1], [198, 19, 255, 254], 64),
            false => ethernet.ipv6([0xfd; 16], [0xfe; 16], 64),
        }
        .tcp(179, 50_000, sequence, 1000);
        let mut bytes = Vec::new();
        (if push { tcp.psh() } else { tcp })
            .write(&mut bytes, payload)
            .unwrap();
        bytes
    }

    /// No kernel checks a checksum that has yet to be finished, but a real NIC would send it.
    #[test]
    fn a_part_is_the_packet_that_a_nic_would_have_cut() {
        let payload = Vec::from_iter((0..250).map(|n| n as u8));
        for (is_ipv4, cut, tcp) in [(true, CUT_TCP_V4, IP + 20), (false, CUT_TCP_V6, IP + 40)] {
            let header = [
                &[NEEDS_CHECKSUM, cut, 0, 0][..],
                &100_u16.to_ne_bytes(),
                &[0; 4],
            ]
            .concat();
            let whole = [header, packet(is_ipv4, u32::MAX - 50, true, &payload)].concat();
            let frame = Frame::new(&whole).unwrap();
            let sizes = [100, 100, 50].map(|bytes| tcp - IP + 20 + bytes);
            assert_eq!(Vec::from_iter(frame.packets()), sizes);
            for (packets, sequence, bytes) in [(1..2, 49, 100..200), (1..3, 49, 100..250)] {
                let (is_last, mut part) = (packets.end == 3, frame.part(packets));
                let checksum = !sum(&part[tcp..], 0);
                put(&mut part, tcp + 16, checksum);
                assert_eq!(
                    part[ETHERNET..],
                    packet(is_ipv4, sequence, is_last, &payload[bytes])
                );
            }
        }
    }
}
