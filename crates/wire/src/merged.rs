//! Frames that hold several TCP segments: merged on arrival (GRO, LRO, BIG TCP), or yet to be cut.

use etherparse::{IpNumber, Ipv4HeaderSlice, Ipv6HeaderSlice, TcpSlice};

use crate::frame::{
    Arrival, ETHER_TYPE_IPV4, Frame, Hop, SEGMENT_SIZE_AT, TCP_CHECKSUM_AT, VNET_BYTES, field,
};
use crate::ip::{self, Datagram, Header};

/// The longest frame whose IP header can state its length, with its `virtio_net_hdr`.
pub const MAX_FRAME_BYTES: usize = LINK_BYTES + 40 + u16::MAX as usize;
/// The longest that BIG TCP makes.
pub const MAX_MERGED_BYTES: usize = LINK_BYTES + 8 * u16::MAX as usize;

const LINK_BYTES: usize = VNET_BYTES + 14;
const JUMBO_OPTION_BYTES: usize = 8;
const PIECE_BYTES: usize = 60_000;
const FIN: u8 = 1;
const PSH: u8 = 8;

/// A copy of a frame that arrived, for another trip over a link with this `mtu`.
///
/// A NIC that merges segments leaves a stale checksum, and a segment size that is a guess or zero.
/// So the NIC that sends the copy is told to work out the one anew, and given a safe value of the other.
pub(crate) fn forwarded(arrived: &[u8], hop: Hop, mtu: usize) -> Frame {
    resegmented(arrived, hop, mtu).unwrap_or_else(|| Frame::readdressed(arrived, hop))
}

/// None for all but a TCP segment that the receiving NIC has checked, as any merged one is.
fn resegmented(arrived: &[u8], hop: Hop, mtu: usize) -> Option<Frame> {
    let arrival = Arrival::parse(arrived).filter(|it| it.vouched)?;
    let datagram = Datagram::parse(&arrival).filter(|it| it.header.protocol == ip::TCP)?;
    let data = TcpSlice::from_slice(datagram.payload).ok()?.payload();
    let offset_of = |part: &[u8]| part.as_ptr().addr() - arrived.as_ptr().addr();
    let (tcp_at, data_at) = (offset_of(datagram.payload), offset_of(data));
    let most = mtu.checked_sub(data_at - LINK_BYTES)?;
    let stated = usize::from(u16::from_ne_bytes(field(arrived, SEGMENT_SIZE_AT)?));
    let size = if stated == 0 { most } else { stated.min(most) };

    let mut frame = Frame::new(hop, arrival.ether_type);
    frame.put(&arrived[LINK_BYTES..data_at]);
    let cut_at = (data.len() > size).then_some(size as u16);
    Some(offloaded(frame, datagram.header, tcp_at, data, cut_at))
}

/// Adds `data` to a frame that ends with its TCP header, and leaves the checksum to the device.
fn offloaded(
    mut frame: Frame,
    ip: Header,
    tcp_at: usize,
    data: &[u8],
    cut_at: Option<u16>,
) -> Frame {
    let seed = ip::checksum(&[&ip.pseudo_header(frame.head.len() - tcp_at + data.len())]);
    frame.head[tcp_at + TCP_CHECKSUM_AT..][..2].copy_from_slice(&seed.map(|byte| !byte));
    frame.offload_tcp(tcp_at, ip.dst.is_ipv4(), cut_at);
    if !data.is_empty() {
        frame.payload.push(data.to_vec().into());
    }
    frame
}

/// The frames that the device would make of one that asks for segmentation. None for any other frame.
pub(crate) fn segmented(frame: &Frame) -> Option<Vec<Frame>> {
    let (size, bytes) = (frame.segment_size()?, frame.to_vec());
    let arrival = Arrival::parse(&bytes)?;
    let datagram = Datagram::parse(&arrival)?;
    let tcp = TcpSlice::from_slice(datagram.payload).ok()?;
    let one = |(tcp_header, data): (Vec<u8>, &[u8])| {
        let mut frame = (datagram.header).frame(arrival.hop, tcp_header.len() + data.len());
        let tcp_at = frame.head.len();
        frame.put(&tcp_header);
        offloaded(frame, datagram.header, tcp_at, data, None)
    };
    Some(pieces(&tcp, size).map(one).collect())
}

/// The TCP header and the data of each piece of at most `size` bytes.
fn pieces<'a>(tcp: &'a TcpSlice<'a>, size: usize) -> impl Iterator<Item = (Vec<u8>, &'a [u8])> {
    let offsets = (0..).step_by(size);
    tcp.payload().chunks(size).zip(offsets).map(|(data, at)| {
        let mut header = tcp.header_slice().to_vec();
        let seq = tcp.sequence_number().wrapping_add(at as u32);
        header[4..8].copy_from_slice(&seq.to_be_bytes());
        if at + data.len() < tcp.payload().len() {
            header[13] &= !(FIN | PSH);
        }
        (header, data)
    })
}

/// Passes on a frame as it is, or in pieces if BIG TCP has made it too long for its IP header.
pub fn split_merged(frame: &[u8], mut handle: impl FnMut(&[u8])) {
    let oversized = (frame.len() > LINK_BYTES + usize::from(u16::MAX)).then(|| oversized(frame));
    let Some((hop, header, tcp)) = oversized.flatten() else {
        return handle(frame);
    };
    for (tcp_header, data) in pieces(&tcp, PIECE_BYTES) {
        let head = header.frame(hop, tcp_header.len() + data.len()).head;
        handle(&[&frame[..VNET_BYTES], &head[VNET_BYTES..], &tcp_header, data].concat());
    }
}

/// The headers of a merged segment whose IP header gives its length as zero.
fn oversized(frame: &[u8]) -> Option<(Hop, Header, TcpSlice<'_>)> {
    let Arrival {
        hop,
        ether_type,
        body,
        ..
    } = Arrival::parse(frame).filter(|it| it.vouched)?;
    let (src, dst, ttl, protocol, tcp_at) = if ether_type == ETHER_TYPE_IPV4 {
        let ip = Ipv4HeaderSlice::from_slice(body)
            .ok()
            .filter(|it| it.total_len() == 0)?;
        let (src, dst) = (ip.source().into(), ip.destination().into());
        (src, dst, ip.ttl(), ip.protocol().0, ip.slice().len())
    } else {
        let ip = Ipv6HeaderSlice::from_slice(body)
            .ok()
            .filter(|it| it.payload_length() == 0)?;
        let end = ip.slice().len();
        // Some kernels state the length in a Jumbo Payload option (RFC 2675).
        let (protocol, tcp_at) = match ip.next_header() {
            IpNumber::IPV6_HEADER_HOP_BY_HOP => (body[end], end + JUMBO_OPTION_BYTES),
            protocol => (protocol.0, end),
        };
        (
            ip.source().into(),
            ip.destination().into(),
            ip.hop_limit(),
            protocol,
            tcp_at,
        )
    };
    let header = Header {
        src,
        dst,
        protocol,
        ttl,
    };
    let tcp = TcpSlice::from_slice(&body[tcp_at..]).ok()?;
    (protocol == ip::TCP).then_some((hop, header, tcp))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::Mac;

    const HOP: Hop = Hop {
        from: Mac([2; 6]),
        to: Mac([4; 6]),
    };
    const SOURCES: [&str; 2] = ["192.0.2.7", "2001:db8::7"];
    const SEQ: u32 = u32::MAX - 7;

    /// A last segment as LRO leaves it: checked, with a stale checksum and the driver's `size`.
    fn merged(address: &str, data: &[u8], size: u16) -> Vec<u8> {
        let header = Header {
            src: address.parse().unwrap(),
            dst: address.parse().unwrap(),
            protocol: ip::TCP,
            ttl: 64,
        };
        let mut tcp = etherparse::TcpHeader::new(5000, 179, SEQ, 1000);
        (tcp.fin, tcp.checksum) = (true, 0xdead);
        let mut frame = header.frame(HOP, 20 + data.len()).head;
        frame[0] = 2;
        frame[SEGMENT_SIZE_AT..][..2].copy_from_slice(&size.to_ne_bytes());
        [&frame, &tcp.to_bytes()[..], data].concat()
    }

    /// What the NIC does.
    fn finish_checksum(sent: &mut [u8]) {
        let word = |at| usize::from(u16::from_ne_bytes(field(sent, at).unwrap()));
        let (start, offset) = (VNET_BYTES + word(6), word(8));
        let sum = ip::checksum(&[&sent[start..]]);
        sent[start + offset..][..2].copy_from_slice(&sum);
        sent[..VNET_BYTES].fill(0);
    }

    #[test]
    fn bug_1881_a_frame_is_cut_as_the_device_would_cut_it() {
        let data = Vec::from_iter((0..9001).map(|it| (it % 251) as u8));
        for address in SOURCES {
            let whole = forwarded(&merged(address, &data, 500), HOP, 1500);
            let (frames, mut stream) = (segmented(&whole).unwrap(), Vec::new());
            assert_eq!(frames.len(), 19);
            for frame in frames {
                assert_eq!(segmented(&frame), None);
                let mut sent = frame.to_vec();
                finish_checksum(&mut sent);
                let datagram = Datagram::parse(&Arrival::parse(&sent).unwrap()).unwrap();
                let tcp = TcpSlice::from_slice(datagram.payload).unwrap();
                assert_eq!(tcp.sequence_number(), SEQ.wrapping_add(stream.len() as u32));
                stream.extend_from_slice(tcp.payload());
                assert!(datagram.checksum_holds() && tcp.fin() == (stream.len() == data.len()));
            }
            assert!(stream == data);
        }
    }

    #[test]
    fn a_merged_frame_is_forwarded_in_segments_that_fit_and_with_a_new_checksum() {
        for (address, most) in SOURCES.into_iter().zip([1460, 1440]) {
            let sizes = [
                (9000, 1467, most),
                (9000, 0, most),
                (9000, 500, 500),
                (900, 0, 0),
            ];
            for (len, stated, wanted) in sizes {
                let mut sent =
                    forwarded(&merged(address, &vec![7; len], stated), HOP, 1500).to_vec();
                let word = |at| usize::from(u16::from_ne_bytes(field(&sent, at).unwrap()));
                assert_eq!((word(SEGMENT_SIZE_AT), sent[1] != 0), (wanted, wanted != 0));
                finish_checksum(&mut sent);
                let datagram = Datagram::parse(&Arrival::parse(&sent).unwrap()).unwrap();
                assert!(datagram.checksum_holds() && datagram.payload[20..] == vec![7; len]);
            }
        }
    }

    #[test]
    fn a_frame_that_no_nic_has_checked_keeps_its_checksum() {
        let mut frame = merged(SOURCES[0], &[7; 900], 0);
        frame[0] = 0;
        assert_eq!(forwarded(&frame, HOP, 1500).to_vec(), frame);
    }

    #[test]
    fn big_tcp_is_split_into_consecutive_segments() {
        let data = Vec::from_iter((0..180_000).map(|it| (it % 251) as u8));
        for (address, length_at, has_option) in [(0, 2, false), (1, 4, false), (1, 4, true)] {
            let mut frame = merged(SOURCES[address], &data, 1440);
            frame[LINK_BYTES + length_at..][..2].fill(0);
            if has_option {
                frame[LINK_BYTES + 6] = 0;
                frame.splice(
                    LINK_BYTES + 40..LINK_BYTES + 40,
                    [ip::TCP, 0, 0xc2, 4, 0, 0, 0, 0],
                );
            }
            let mut stream = Vec::new();
            split_merged(&frame, |piece| {
                let datagram = Datagram::parse(&Arrival::parse(piece).unwrap()).unwrap();
                let tcp = TcpSlice::from_slice(datagram.payload).unwrap();
                assert_eq!(tcp.sequence_number(), SEQ.wrapping_add(stream.len() as u32));
                stream.extend_from_slice(tcp.payload());
                assert!(datagram.checksum_holds() && tcp.fin() == (stream.len() == data.len()));
            });
            assert!(stream == data);
        }
    }
}
