//! ARP for IPv4 over Ethernet (RFC 826), with the probes and announcements of RFC 5227.

use std::net::Ipv4Addr;

use crate::frame::{ETHER_TYPE_ARP, Frame, Hop, Mac, field};
use crate::neighbours::Discovery;

/// Hardware Ethernet, protocol IPv4, and the lengths of their addresses.
const PREAMBLE: [u8; 6] = [0, 1, 8, 0, 6, 4];
const REQUEST: [u8; 2] = [0, 1];
const REPLY: [u8; 2] = [0, 2];

pub(crate) fn parse(body: &[u8]) -> Option<Discovery> {
    let body = body.strip_prefix(&PREAMBLE)?;
    let target = field::<4>(body, 18)?;
    Some(Discovery {
        mac: Mac(field(body, 2)?),
        address: field::<4>(body, 8)?.into(),
        asks_for: body.starts_with(&REQUEST).then_some(target.into()),
        answers_alias: body.starts_with(&REPLY) && Ipv4Addr::from(target).is_link_local(),
    })
}

/// Asks for `target` in the name of nobody, so that no cache learns anything from it.
pub(crate) fn probe(from: Mac, target: Ipv4Addr) -> Frame {
    broadcast_request(from, Ipv4Addr::UNSPECIFIED, target)
}

/// The same in the name of a link-local *alias*. Not every router answers that. But a host that is
/// checking its address takes a probe for a rival's, and gives the address up (RFC 5227 section 2.1.1).
pub(crate) fn request_from_alias(from: Mac, target: Ipv4Addr) -> Frame {
    let [.., a, b, c] = from.0;
    broadcast_request(from, Ipv4Addr::new(169, 254, 1 + (a ^ b) % 127, c), target)
}

pub(crate) fn announcement(from: Mac, vip: Ipv4Addr) -> Frame {
    broadcast_request(from, vip, vip)
}

pub(crate) fn answer(hop: Hop, vip: Ipv4Addr, asker: Ipv4Addr) -> Frame {
    message(hop, REPLY, vip, hop.to, asker)
}

fn broadcast_request(from: Mac, sender: Ipv4Addr, target: Ipv4Addr) -> Frame {
    message(
        Hop {
            from,
            to: Mac::BROADCAST,
        },
        REQUEST,
        sender,
        Mac::default(),
        target,
    )
}

fn message(
    hop: Hop,
    operation: [u8; 2],
    sender: Ipv4Addr,
    target_mac: Mac,
    target: Ipv4Addr,
) -> Frame {
    let mut frame = Frame::new(hop, ETHER_TYPE_ARP);
    frame.put(&PREAMBLE);
    frame.put(&operation);
    frame.put(&hop.from.0);
    frame.put(&sender.octets());
    frame.put(&target_mac.0);
    frame.put(&target.octets());
    frame
}
