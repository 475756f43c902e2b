//! Neighbour solicitations and advertisements for IPv6 (RFC 4861).

use std::net::Ipv6Addr;

use crate::frame::{Frame, Hop, Mac, field};
use crate::icmp;
use crate::ip::{self, Datagram};
use crate::neighbours::Discovery;

const SOLICITATION: u8 = 135;
const ADVERTISEMENT: u8 = 136;
const SOURCE_MAC: u8 = 1;
const TARGET_MAC: u8 = 2;
const SOLICITED: u8 = 0x40;
const OVERRIDE: u8 = 0x20;
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

/// `sent_by` is the frame's source, which stands in when the message names no MAC.
pub(crate) fn parse(datagram: &Datagram, sent_by: Mac) -> Option<Discovery> {
    let Datagram {
        header, payload, ..
    } = *datagram;
    // Only a message from this very link can arrive with the highest hop limit.
    if header.protocol != ip::ICMP_V6 || !header.src.is_ipv6() || header.ttl != icmp::TTL {
        return None;
    }
    let target = field::<16>(payload, 8)?.into();
    let (option, address, asks_for) = match payload {
        [SOLICITATION, 0, ..] => (SOURCE_MAC, header.src, Some(target)),
        [ADVERTISEMENT, 0, ..] => (TARGET_MAC, target, None),
        _ => return None,
    };
    let mac = find_mac(payload.get(24..)?, option).unwrap_or(sent_by);
    Some(Discovery {
        mac,
        address,
        asks_for,
        answers_alias: false,
    })
}

fn find_mac(mut options: &[u8], wanted: u8) -> Option<Mac> {
    while let [kind, words @ 1..=u8::MAX, ..] = *options {
        if kind == wanted {
            return field(options, 2).map(Mac);
        }
        options = options.get(usize::from(words) * 8..)?;
    }
    None
}

/// This node's own address on the link (RFC 4291, appendix A).
pub(crate) fn link_local(Mac([a, b, c, d, e, f]): Mac) -> Ipv6Addr {
    let interface = u64::from_be_bytes([a ^ 2, b, c, 0xff, 0xfe, d, e, f]);
    Ipv6Addr::from_bits(0xfe80 << 112 | u128::from(interface))
}

/// The multicast group to which solicitations for `target` go (RFC 4291 section 2.7.1).
pub fn solicited_node(target: Ipv6Addr) -> Ipv6Addr {
    let [.., x, y, z] = target.octets();
    [0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0xff, x, y, z].into()
}

/// Asks for `target` from our link-local address, which no other node shares.
pub(crate) fn probe(from: Mac, target: Ipv6Addr) -> Frame {
    let group = solicited_node(target);
    let parts: [&[u8]; 4] = [
        &[SOLICITATION, 0, 0, 0, 0, 0, 0, 0],
        &target.octets(),
        &[SOURCE_MAC, 1],
        &from.0,
    ];
    icmp::frame(
        to_group(from, group),
        link_local(from).into(),
        group.into(),
        &parts,
    )
}

pub(crate) fn announcement(from: Mac, vip: Ipv6Addr) -> Frame {
    advertisement(to_group(from, ALL_NODES), vip, ALL_NODES, OVERRIDE)
}

pub(crate) fn answer(hop: Hop, vip: Ipv6Addr, asker: Ipv6Addr) -> Frame {
    // Duplicate address detection asks from no address, and is answered to everybody.
    if asker.is_unspecified() {
        announcement(hop.from, vip)
    } else {
        advertisement(hop, vip, asker, SOLICITED | OVERRIDE)
    }
}

fn advertisement(hop: Hop, vip: Ipv6Addr, to: Ipv6Addr, flags: u8) -> Frame {
    let parts: [&[u8]; 4] = [
        &[ADVERTISEMENT, 0, 0, 0, flags, 0, 0, 0],
        &vip.octets(),
        &[TARGET_MAC, 1],
        &hop.from.0,
    ];
    icmp::frame(hop, vip.into(), to.into(), &parts)
}

/// RFC 2464, section 7.
fn to_group(from: Mac, group: Ipv6Addr) -> Hop {
    let [.., w, x, y, z] = group.octets();
    Hop {
        from,
        to: Mac([0x33, 0x33, w, x, y, z]),
    }
}
