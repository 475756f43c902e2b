//! The ICMP and ICMPv6 that a BGP speaker needs: echo, "too big", redirects, and the message that wakes a peer.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use crate::frame::{Frame, Hop, field};
use crate::ip::{self, Datagram, Header};

/// Passes GTSM (RFC 5082), and neighbour discovery demands it.
pub(crate) const TTL: u8 = 255;

const V4_ECHO_REPLY: u8 = 0;
const V4_UNREACHABLE: u8 = 3;
const V4_HOST_UNREACHABLE: u8 = 1;
const V4_FRAGMENTATION_NEEDED: u8 = 4;
const V4_REDIRECT: u8 = 5;
const V4_FOR_HOST: u8 = 1;
pub(crate) const V4_ECHO: u8 = 8;
const V6_UNREACHABLE: u8 = 1;
const V6_NO_ROUTE: u8 = 0;
const V6_TOO_BIG: u8 = 2;
pub(crate) const V6_ECHO: u8 = 128;
const V6_ECHO_REPLY: u8 = 129;

/// A report that a segment did not fit its path.
#[derive(Clone, Copy, Debug)]
pub struct TooBig {
    /// Our end of the connection.
    pub local: SocketAddr,
    /// The peer's end.
    pub remote: SocketAddr,
    /// The sequence number of the segment.
    pub quoted_seq: u32,
    /// The largest packet that the router can forward.
    pub mtu: u16,
}

/// The protocol number of the ICMP that goes with `address`.
pub(crate) fn protocol(address: IpAddr) -> u8 {
    if address.is_ipv4() {
        ip::ICMP_V4
    } else {
        ip::ICMP_V6
    }
}

/// A frame with the message that `parts` make up, whose checksum is still zero.
pub(crate) fn frame(hop: Hop, src: IpAddr, dst: IpAddr, parts: &[&[u8]]) -> Frame {
    let header = Header {
        src,
        dst,
        protocol: protocol(dst),
        ttl: TTL,
    };
    let mut frame = header.frame(hop, parts.iter().map(|part| part.len()).sum());
    let at = frame.head.len();
    parts.iter().for_each(|part| frame.put(part));
    let checksum = header.checksum(&frame.head[at..]);
    frame.head[at + 2..at + 4].copy_from_slice(&checksum);
    frame
}

/// The answer, if `request` is a ping.
pub(crate) fn echo_reply(request: &Datagram, hop: Hop) -> Option<Frame> {
    let Header { src, dst, .. } = request.header;
    let (kind, rest) = match (dst, request.payload) {
        (IpAddr::V4(_), [V4_ECHO, 0, _, _, rest @ ..]) => (V4_ECHO_REPLY, rest),
        (IpAddr::V6(_), [V6_ECHO, 0, _, _, rest @ ..]) => (V6_ECHO_REPLY, rest),
        _ => return None,
    };
    Some(frame(hop, dst, src, &[&[kind, 0, 0, 0], rest]))
}

pub(crate) fn parse_too_big(report: &Datagram) -> Option<TooBig> {
    let (head, quoted) = report.payload.split_first_chunk::<8>()?;
    let (mtu, protocol, src, dst, tcp_at): (_, _, IpAddr, IpAddr, _) =
        match (report.header.dst, head) {
            (IpAddr::V4(_), [V4_UNREACHABLE, V4_FRAGMENTATION_NEEDED, .., high, low]) => (
                u16::from_be_bytes([*high, *low]),
                *quoted.get(9)?,
                field::<4>(quoted, 12)?.into(),
                field::<4>(quoted, 16)?.into(),
                usize::from(quoted.first()? & 0xf) * 4,
            ),
            (IpAddr::V6(_), [V6_TOO_BIG, ..]) => (
                u32::from_be_bytes(field(head, 4)?).try_into().ok()?,
                *quoted.get(6)?,
                field::<16>(quoted, 8)?.into(),
                field::<16>(quoted, 24)?.into(),
                40,
            ),
            _ => return None,
        };
    let port = |at| field(quoted, tcp_at + at).map(u16::from_be_bytes);
    (protocol == ip::TCP && src == report.header.dst).then_some(TooBig {
        local: SocketAddr::new(src, port(0)?),
        remote: SocketAddr::new(dst, port(2)?),
        quoted_seq: u32::from_be_bytes(field(quoted, tcp_at + 4)?),
        mtu,
    })
}

/// Tells `remote` that its segment at `seq` could not be delivered. To TCP this is a soft error,
/// which ends no connection; RFC 6069 takes it as proof that the loss was not congestion.
pub(crate) fn unreachable(hop: Hop, local: SocketAddr, remote: SocketAddr, seq: u32) -> Frame {
    let [kind, code] = match local {
        SocketAddr::V4(_) => [V4_UNREACHABLE, V4_HOST_UNREACHABLE],
        SocketAddr::V6(_) => [V6_UNREACHABLE, V6_NO_ROUTE],
    };
    error(
        hop,
        local.ip(),
        [kind, code, 0, 0, 0, 0, 0, 0],
        local,
        remote,
        seq,
    )
}

/// Tells `remote` that its segment at `seq` did not fit a path of `mtu`.
pub(crate) fn too_big(
    hop: Hop,
    local: SocketAddr,
    remote: SocketAddr,
    seq: u32,
    mtu: u16,
) -> Frame {
    let [kind, code] = match local {
        SocketAddr::V4(_) => [V4_UNREACHABLE, V4_FRAGMENTATION_NEEDED],
        SocketAddr::V6(_) => [V6_TOO_BIG, 0],
    };
    let [high, low] = mtu.to_be_bytes();
    error(
        hop,
        local.ip(),
        [kind, code, 0, 0, 0, 0, high, low],
        local,
        remote,
        seq,
    )
}

/// Tells `remote`, whose first hop towards `local` is `own`, to use `gateway` instead.
///
/// A stateful firewall passes only the first, which quotes the connection. But Linux ignores that one
/// until the connection has used the present first hop, so the second quotes a packet of no socket.
pub(crate) fn redirects(
    hop: Hop,
    [own, gateway]: [Ipv4Addr; 2],
    local: SocketAddr,
    remote: SocketAddr,
    seq: u32,
) -> [Frame; 2] {
    let [a, b, c, d] = gateway.octets();
    let head = [V4_REDIRECT, V4_FOR_HOST, 0, 0, a, b, c, d];
    let quoted = Header {
        src: remote.ip(),
        dst: local.ip(),
        protocol: ip::ICMP_V4,
        ttl: TTL,
    };
    let echo_reply = [V4_ECHO_REPLY, 0, 0xff, 0xff, 0, 0, 0, 0];
    [
        error(hop, own.into(), head, local, remote, seq),
        frame(
            hop,
            own.into(),
            remote.ip(),
            &[&head, &quoted.encode(8), &echo_reply],
        ),
    ]
}

fn error(
    hop: Hop,
    from: IpAddr,
    head: [u8; 8],
    local: SocketAddr,
    remote: SocketAddr,
    seq: u32,
) -> Frame {
    let quoted = Header {
        src: remote.ip(),
        dst: local.ip(),
        protocol: ip::TCP,
        ttl: TTL,
    };
    let parts: [&[u8]; 5] = [
        &head,
        &quoted.encode(8),
        &remote.port().to_be_bytes(),
        &local.port().to_be_bytes(),
        &seq.to_be_bytes(),
    ];
    frame(hop, from, remote.ip(), &parts)
}
