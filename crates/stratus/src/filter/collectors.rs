//! The filter of the socket that takes the BMP collectors' segments.

use std::net::IpAddr;

use libc::{BPF_RET, SKF_NET_OFF};

use super::code::*;
use super::is_in;

/// Passes TCP segments from these addresses to BMP's port, if their IP headers have no options.
pub(crate) fn of_collectors(collectors: &[IpAddr]) -> Vec<libc::sock_filter> {
    let at = |offset: i32| (SKF_NET_OFF + offset) as u32;
    let test = |&collector: &IpAddr| {
        let (ether_type, protocol_at, source_at, port_at) = match collector {
            IpAddr::V4(_) => (libc::ETH_P_IP, 9, 12, 22),
            IpAddr::V6(_) => (libc::ETH_P_IPV6, 6, 8, 42),
        };
        let tests = [
            (load_fact(libc::SKF_AD_PROTOCOL), ether_type as u32),
            (load(BPF_B, at(protocol_at)), libc::IPPROTO_TCP as u32),
            (load(BPF_H, at(port_at)), bmp::LOCAL_PORT.into()),
            (load_fact(libc::SKF_AD_PKTTYPE), libc::PACKET_HOST.into()),
        ];
        let tests = tests
            .into_iter()
            .chain(is_in(collector.into(), at(source_at)));
        if_all(tests, op(BPF_RET, u32::MAX))
    };
    collectors
        .iter()
        .flat_map(test)
        .chain(op(BPF_RET, 0))
        .collect()
}
