//! Frames as a node's packet socket sees them, read and written without the node's own code.

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
};

use bytes::Bytes;
use etherparse::{
    IpHeaders, IpNumber, NetSlice, PacketBuilder, PacketBuilderStep, SlicedPacket, TcpHeader,
    TcpOptionElement, TcpOptionsIterator, TcpSlice, TransportSlice,
};
use md5::{Digest, Md5};

use super::{
    ao::{self, Ao},
    discovery::Discovery,
};

pub(crate) type Mac = [u8; 6];

/// The keys that peers sign with, at first the first, and the TTL with which peers' packets arrive.
pub(crate) const KEYS: [&str; 3] = ["secret", "second", "the third"];
pub(crate) const TTL: u8 = 63;

const SIGNATURE_HEAD: [u8; 4] = [1, 1, 19, 18];
pub(super) const VNET_LEN: usize = 10;

/// A TCP segment.
#[derive(Clone, Debug)]
pub(crate) struct Packet {
    pub(crate) from: SocketAddr,
    pub(crate) to: SocketAddr,
    pub(crate) seq: u32,
    pub(crate) ack: Option<u32>,
    pub(crate) syn: bool,
    pub(crate) fin: bool,
    pub(crate) rst: bool,
    pub(crate) window: u16,
    pub(crate) ttl: u8,
    /// Which of the [`KEYS`] its signature is right for, or its TCP-AO option names.
    pub(crate) key: Option<usize>,
    pub(crate) ao: Option<Ao>,
    pub(crate) options: Vec<TcpOptionElement>,
    pub(crate) payload: Bytes,
}

impl Packet {
    pub(crate) fn new(from: SocketAddr, to: SocketAddr, seq: u32) -> Self {
        Self {
            from,
            to,
            seq,
            ack: None,
            syn: false,
            fin: false,
            rst: false,
            window: 0,
            ttl: TTL,
            key: None,
            ao: None,
            options: Vec::new(),
            payload: Bytes::new(),
        }
    }

    pub(crate) fn to_frame(&self, from: Mac, to: Mac) -> Bytes {
        let mut header = TcpHeader::new(self.from.port(), self.to.port(), self.seq, self.window);
        (header.syn, header.fin, header.rst) = (self.syn, self.fin, self.rst);
        (header.ack, header.acknowledgment_number) = (self.ack.is_some(), self.ack.unwrap_or(0));
        header.set_options(&self.options).expect("few options");
        if let (Some(key), Some(Ao::OfPeer(wanted, context))) = (self.key, &self.ao) {
            let mut options = [&ao::blank(key, *wanted), header.options.as_slice()].concat();
            header.set_options_raw(&options).expect("few options");
            let segment = [&header.to_bytes()[..], &self.payload].concat();
            let mac = ao::mac([self.from, self.to], &segment, key, *context);
            options[4..][..mac.len()].copy_from_slice(&mac);
            header.set_options_raw(&options).expect("as many");
        } else if let Some(key) = self.key {
            let own = header.options.as_slice().to_vec();
            let options = |digest: [u8; 16]| [&SIGNATURE_HEAD[..], &digest, &own].concat();
            header
                .set_options_raw(&options([0; 16]))
                .expect("few options");
            let digest = signature(
                self.from.ip(),
                self.to.ip(),
                &header.to_bytes(),
                &self.payload,
                key,
            );
            header.set_options_raw(&options(digest)).expect("as many");
        }
        let mut frame = vec![0; VNET_LEN];
        ip_frame([from, to], [self.from.ip(), self.to.ip()], self.ttl)
            .tcp_header(header)
            .write(&mut frame, &self.payload)
            .expect("a short payload");
        frame.into()
    }

    /// Whether a node has signed it with TCP-AO in this `context`, which a SYN overrides.
    pub(crate) fn has_mac(&self, context: ao::Context) -> bool {
        let isns = [self.seq, self.ack.map_or(0, |it| it.wrapping_sub(1))];
        let context = if self.syn {
            ao::Context::new(isns)
        } else {
            context
        };
        matches!((self.key, &self.ao), (Some(key), Some(Ao::OfNode(_, segment)))
            if ao::verify([self.from, self.to], segment, key, context))
    }

    /// The segments that a NIC would cut this into.
    pub(crate) fn cut(mut self, size: usize) -> Vec<Packet> {
        let mut parts = Vec::new();
        while self.payload.len() > size {
            let payload = self.payload.split_to(size);
            parts.push(Packet {
                payload,
                fin: false,
                ..self.clone()
            });
            self.seq = self.seq.wrapping_add(size as u32);
        }
        parts.push(self);
        parts
    }
}

/// Each pair is the source's, then the destination's.
fn ip_frame([from, to]: [Mac; 2], ends: [IpAddr; 2], ttl: u8) -> PacketBuilderStep<IpHeaders> {
    let ethernet = PacketBuilder::ethernet2(from, to);
    match ends {
        [IpAddr::V4(from), IpAddr::V4(to)] => ethernet.ipv4(from.octets(), to.octets(), ttl),
        [IpAddr::V6(from), IpAddr::V6(to)] => ethernet.ipv6(from.octets(), to.octets(), ttl),
        _ => unreachable!("both ends are of one family"),
    }
}

/// A peer's multihop BFD packet.
pub(crate) fn of_bfd(macs: [Mac; 2], ends: [IpAddr; 2], packet: bfd::Packet) -> Bytes {
    let mut frame = vec![0; VNET_LEN];
    let udp = ip_frame(macs, ends, TTL).udp(*bfd::SOURCE_PORTS.start(), bfd::MULTIHOP_PORT);
    (udp.write(&mut frame, &packet.encode())).expect("a short payload");
    frame.into()
}

pub(super) fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().into(),
        IpAddr::V6(address) => address.octets().into(),
    }
}

/// That of IPv6 is in RFC 8200, section 8.1.
pub(super) fn pseudo_header(from: IpAddr, to: IpAddr, len: usize) -> Vec<u8> {
    let [high, low] = (len as u16).to_be_bytes();
    let rest = match from {
        IpAddr::V4(_) => vec![0, 6, high, low],
        IpAddr::V6(_) => vec![0, 0, high, low, 0, 0, 0, 6],
    };
    [octets(from), octets(to), rest].concat()
}

/// RFC 2385, section 2.0.
fn signature(from: IpAddr, to: IpAddr, header: &[u8], payload: &[u8], key: usize) -> [u8; 16] {
    let pseudo_header = pseudo_header(from, to, header.len() + payload.len());
    let parts = [
        &pseudo_header,
        &header[..16],
        &[0, 0],
        &header[18..20],
        payload,
        KEYS[key].as_bytes(),
    ];
    Md5::digest(parts.concat()).into()
}

fn key_of(from: IpAddr, to: IpAddr, tcp: &TcpSlice) -> Option<usize> {
    let given = tcp.options().strip_prefix(&SIGNATURE_HEAD)?;
    (0..KEYS.len()).find(|&key| {
        given.starts_with(&signature(from, to, tcp.header_slice(), tcp.payload(), key))
    })
}

/// The options that follow the signature, if there is one.
fn options(tcp: &TcpSlice) -> Vec<TcpOptionElement> {
    let after_signature = match tcp.options() {
        all @ [ao::KIND, len, ..] => all.get(usize::from(*len)..),
        all => (all.strip_prefix(&SIGNATURE_HEAD)).and_then(|rest| rest.get(16..)),
    };
    let options = TcpOptionsIterator::from_slice(after_signature.unwrap_or(tcp.options()));
    options.map_while(Result::ok).collect()
}

impl fmt::Display for Packet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Packet {
            from,
            to,
            seq,
            ack,
            window,
            key,
            ..
        } = self;
        let flags = [(self.syn, " SYN"), (self.fin, " FIN"), (self.rst, " RST")];
        let flags = flags
            .map(|(set, name)| if set { name } else { "" })
            .concat();
        let len = self.payload.len();
        write!(
            f,
            "{from} > {to}{flags} seq {seq} len {len} ack {ack:?} window {window} key {key:?}"
        )
    }
}

/// What a frame from a node holds.
pub(crate) enum Contents {
    Discovery(Discovery),
    Tcp(Packet),
    /// ICMP that quotes a segment of this peer, with this sequence number.
    Unreachable(IpAddr, u32),
    /// ICMP that tells this peer the path's MTU.
    TooBig(IpAddr, u16),
    /// Multihop BFD for this peer.
    Bfd(IpAddr, bfd::Packet),
    /// Other UDP for this address, which the router only forwards.
    Datagram(IpAddr),
}

pub(crate) fn destination(frame: &[u8]) -> Option<Mac> {
    frame.get(VNET_LEN..)?.first_chunk().copied()
}

/// The destination's, then the source's.
pub(crate) fn macs(frame: &[u8]) -> [Mac; 2] {
    [0, 6].map(|at| {
        *frame[VNET_LEN + at..]
            .first_chunk()
            .expect("a whole header")
    })
}

/// The same frame on its next hop.
pub(crate) fn readdressed(frame: &[u8], from: Mac, to: Mac) -> Bytes {
    [&frame[..VNET_LEN], &to, &from, &frame[VNET_LEN + 12..]]
        .concat()
        .into()
}

/// The source's, then the destination's.
pub(crate) fn addresses(frame: &[u8]) -> Option<[IpAddr; 2]> {
    Some(
        match SlicedPacket::from_ethernet(&frame[VNET_LEN..]).ok()?.net? {
            NetSlice::Ipv4(ip) => {
                [ip.header().source(), ip.header().destination()].map(IpAddr::from)
            }
            NetSlice::Ipv6(ip) => {
                [ip.header().source(), ip.header().destination()].map(IpAddr::from)
            }
            NetSlice::Arp(_) => return None,
        },
    )
}

/// The size of the largest packet that a NIC would cut the frame into.
pub(crate) fn packet_bytes(frame: &[u8]) -> usize {
    let field = |at: usize| usize::from(u16::from_ne_bytes([frame[at], frame[at + 1]]));
    let ethernet_bytes = match frame[1] {
        0 => frame.len() - VNET_LEN,
        _ => field(2) + field(4),
    };
    ethernet_bytes - 14
}

pub(crate) fn parse(frame: &Bytes) -> Option<Contents> {
    let ethernet = frame.get(VNET_LEN..)?;
    if let Some(arp) = Discovery::from_arp(ethernet) {
        return Some(Contents::Discovery(arp));
    }
    let sliced = SlicedPacket::from_ethernet(ethernet).ok()?;
    let (from, to, ttl): (IpAddr, IpAddr, u8) = match sliced.net? {
        NetSlice::Ipv4(ip) => {
            let ip = ip.header();
            (
                ip.source_addr().into(),
                ip.destination_addr().into(),
                ip.ttl(),
            )
        }
        NetSlice::Ipv6(ip) => {
            let ip = ip.header();
            (
                ip.source_addr().into(),
                ip.destination_addr().into(),
                ip.hop_limit(),
            )
        }
        NetSlice::Arp(_) => return None,
    };
    match sliced.transport? {
        TransportSlice::Tcp(tcp) => Some(Contents::Tcp(Packet {
            from: SocketAddr::new(from, tcp.source_port()),
            to: SocketAddr::new(to, tcp.destination_port()),
            seq: tcp.sequence_number(),
            ack: tcp.ack().then(|| tcp.acknowledgment_number()),
            syn: tcp.syn(),
            fin: tcp.fin(),
            rst: tcp.rst(),
            window: tcp.window_size(),
            ttl,
            key: (ao::keys_of(tcp.options()).map(|it| it.0)).or_else(|| key_of(from, to, &tcp)),
            ao: (ao::keys_of(tcp.options()))
                .map(|it| Ao::OfNode(it.1, frame.slice_ref(tcp.slice()))),
            options: options(&tcp),
            payload: frame.slice_ref(tcp.payload()),
        })),
        TransportSlice::Udp(udp) if udp.destination_port() == bfd::MULTIHOP_PORT => {
            Some(Contents::Bfd(to, bfd::Packet::parse(udp.payload())?))
        }
        TransportSlice::Udp(udp) if udp.destination_port() == bfd::SINGLE_HOP_PORT => None,
        TransportSlice::Udp(_) => Some(Contents::Datagram(to)),
        TransportSlice::Icmpv4(icmp) if (icmp.type_u8(), icmp.code_u8()) == (3, 4) => {
            Some(too_big(to, icmp.bytes5to8()))
        }
        TransportSlice::Icmpv4(icmp) if icmp.type_u8() == 3 => {
            unreachable(to, icmp.payload().get(..28)?, 9)
        }
        TransportSlice::Icmpv6(icmp) => {
            let [source, destination] = [from, to].map(|end| octets(end).try_into().ok());
            if !icmp.is_checksum_valid(source?, destination?) {
                return None;
            }
            match (icmp.type_u8(), icmp.code_u8()) {
                // Only "no route" undoes a back-off (RFC 6069 section 3).
                (1, 0) => unreachable(to, icmp.payload().get(..48)?, 6),
                (2, 0) => Some(too_big(to, icmp.bytes5to8())),
                _ => Discovery::from_ndp(from, to, ttl, icmp.slice()).map(Contents::Discovery),
            }
        }
        _ => None,
    }
}

fn too_big(to: IpAddr, [_, _, high, low]: [u8; 4]) -> Contents {
    Contents::TooBig(to, u16::from_be_bytes([high, low]))
}

/// `quoted` is an IP header, and a TCP header as far as its sequence number.
fn unreachable(to: IpAddr, quoted: &[u8], protocol_at: usize) -> Option<Contents> {
    let seq = u32::from_be_bytes(*quoted.last_chunk()?);
    (IpNumber(quoted[protocol_at]) == IpNumber::TCP).then_some(Contents::Unreachable(to, seq))
}
