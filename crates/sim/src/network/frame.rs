//! Frames as a node's packet socket sees them, read and written without the node's own code.

use std::{
    fmt,
    net::{Ipv4Addr, SocketAddrV4},
};

use bytes::Bytes;
use etherparse::{
    IpNumber, NetSlice, PacketBuilder, SlicedPacket, TcpHeader, TcpOptionElement,
    TcpOptionsIterator, TcpSlice, TransportSlice,
};
use md5::{Digest, Md5};

pub(crate) type Mac = [u8; 6];
pub(crate) const BROADCAST: Mac = [0xff; 6];

/// The password of the peers that sign, and the TTL with which peers' packets arrive.
pub(crate) const KEY: &str = "secret";
pub(crate) const TTL: u8 = 63;

const SIGNATURE_HEAD: [u8; 4] = [1, 1, 19, 18];
const VNET_LEN: usize = 10;
const ARP_HEAD: [u8; 8] = [0x08, 0x06, 0, 1, 0x08, 0, 6, 4];

/// A TCP segment.
#[derive(Clone, Debug)]
pub(crate) struct Packet {
    pub(crate) from: SocketAddrV4,
    pub(crate) to: SocketAddrV4,
    pub(crate) seq: u32,
    pub(crate) ack: Option<u32>,
    pub(crate) syn: bool,
    pub(crate) fin: bool,
    pub(crate) rst: bool,
    pub(crate) window: u16,
    pub(crate) ttl: u8,
    /// It has the right signature.
    pub(crate) signed: bool,
    pub(crate) options: Vec<TcpOptionElement>,
    pub(crate) payload: Bytes,
}

impl Packet {
    pub(crate) fn new(from: SocketAddrV4, to: SocketAddrV4, seq: u32) -> Self {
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
            signed: false,
            options: Vec::new(),
            payload: Bytes::new(),
        }
    }

    pub(crate) fn to_frame(&self, from: Mac, to: Mac) -> Bytes {
        let mut header = TcpHeader::new(self.from.port(), self.to.port(), self.seq, self.window);
        (header.syn, header.fin, header.rst) = (self.syn, self.fin, self.rst);
        (header.ack, header.acknowledgment_number) = (self.ack.is_some(), self.ack.unwrap_or(0));
        header.set_options(&self.options).expect("few options");
        if self.signed {
            let own = header.options.as_slice().to_vec();
            let options = |digest: [u8; 16]| [&SIGNATURE_HEAD[..], &digest, &own].concat();
            header
                .set_options_raw(&options([0; 16]))
                .expect("few options");
            let digest = signature(
                *self.from.ip(),
                *self.to.ip(),
                &header.to_bytes(),
                &self.payload,
            );
            header.set_options_raw(&options(digest)).expect("as many");
        }
        let mut frame = vec![0; VNET_LEN];
        PacketBuilder::ethernet2(from, to)
            .ipv4(self.from.ip().octets(), self.to.ip().octets(), self.ttl)
            .tcp_header(header)
            .write(&mut frame, &self.payload)
            .expect("a short payload");
        frame.into()
    }

    /// The segments that a card would cut this into.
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

/// RFC 2385, section 2.0.
fn signature(from: Ipv4Addr, to: Ipv4Addr, header: &[u8], payload: &[u8]) -> [u8; 16] {
    let length = ((header.len() + payload.len()) as u16).to_be_bytes();
    let pseudo_header = [&from.octets()[..], &to.octets(), &[0, 6], &length].concat();
    let parts = [
        &pseudo_header,
        &header[..16],
        &[0, 0],
        &header[18..20],
        payload,
        KEY.as_bytes(),
    ];
    Md5::digest(parts.concat()).into()
}

fn is_signed(from: Ipv4Addr, to: Ipv4Addr, tcp: &TcpSlice) -> bool {
    let given = tcp.options().strip_prefix(&SIGNATURE_HEAD);
    given.is_some_and(|given| {
        given.starts_with(&signature(from, to, tcp.header_slice(), tcp.payload()))
    })
}

/// The options that follow the signature, if there is one.
fn options(tcp: &TcpSlice) -> Vec<TcpOptionElement> {
    let after_signature = tcp
        .options()
        .strip_prefix(&SIGNATURE_HEAD)
        .and_then(|rest| rest.get(16..));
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
            ..
        } = self;
        let flags = [(self.syn, " SYN"), (self.fin, " FIN"), (self.rst, " RST")];
        let flags = flags
            .map(|(set, name)| if set { name } else { "" })
            .concat();
        let len = self.payload.len();
        write!(
            f,
            "{from} > {to}{flags} seq {seq} len {len} ack {ack:?} window {window}"
        )
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Arp {
    pub(crate) request: bool,
    pub(crate) sender: (Mac, Ipv4Addr),
    pub(crate) target: Ipv4Addr,
}

impl Arp {
    pub(crate) fn to_frame(self, to: Mac) -> Bytes {
        let (mac, address) = (self.sender.0, self.sender.1.octets());
        let (operation, target) = ([0, 2 - u8::from(self.request)], self.target.octets());
        let ethernet: [&[u8]; 4] = [&[0; VNET_LEN], &to, &mac, &ARP_HEAD];
        let body: [&[u8]; 5] = [&operation, &mac, &address, &to, &target];
        [ethernet.concat(), body.concat()].concat().into()
    }

    fn parse(ethernet: &[u8]) -> Option<Arp> {
        let body = ethernet.get(12..42)?.strip_prefix(&ARP_HEAD)?;
        let address = |at: usize| body[at..].first_chunk::<4>().map(|&a| Ipv4Addr::from(a));
        Some(Arp {
            request: body[1] == 1,
            sender: (*body[2..].first_chunk()?, address(8)?),
            target: address(18)?,
        })
    }
}

/// What a frame from a node holds.
pub(crate) enum Contents {
    Arp(Arp),
    Tcp(Packet),
    /// ICMP that quotes a segment of this peer, with this sequence number.
    Unreachable(Ipv4Addr, u32),
}

pub(crate) fn destination(frame: &[u8]) -> Option<Mac> {
    frame.get(VNET_LEN..)?.first_chunk().copied()
}

pub(crate) fn parse(frame: &Bytes) -> Option<Contents> {
    let ethernet = frame.get(VNET_LEN..)?;
    if let Some(arp) = Arp::parse(ethernet) {
        return Some(Contents::Arp(arp));
    }
    let sliced = SlicedPacket::from_ethernet(ethernet).ok()?;
    let NetSlice::Ipv4(ip) = sliced.net? else {
        return None;
    };
    let (from, to) = (ip.header().source_addr(), ip.header().destination_addr());
    match sliced.transport? {
        TransportSlice::Tcp(tcp) => Some(Contents::Tcp(Packet {
            from: SocketAddrV4::new(from, tcp.source_port()),
            to: SocketAddrV4::new(to, tcp.destination_port()),
            seq: tcp.sequence_number(),
            ack: tcp.ack().then(|| tcp.acknowledgment_number()),
            syn: tcp.syn(),
            fin: tcp.fin(),
            rst: tcp.rst(),
            window: tcp.window_size(),
            ttl: ip.header().ttl(),
            signed: is_signed(from, to, &tcp),
            options: options(&tcp),
            payload: frame.slice_ref(tcp.payload()),
        })),
        TransportSlice::Icmpv4(icmp) if icmp.type_u8() == 3 => {
            let quoted = icmp.payload().get(..28)?;
            let seq = u32::from_be_bytes(*quoted.last_chunk()?);
            (IpNumber(quoted[9]) == IpNumber::TCP).then_some(Contents::Unreachable(to, seq))
        }
        _ => None,
    }
}
