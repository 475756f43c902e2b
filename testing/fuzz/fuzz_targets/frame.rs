//! Any bytes as a frame from the peer-facing link.
#![no_main]

use std::net::IpAddr;
use std::time::Instant;

use etherparse::{IpNumber, PacketBuilder};
use wire::{Inbound, Layout, Mac, Port};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    receive(bytes);
    // The fuzzer would not guess a header checksum, so also wrap the bytes in sound IP headers.
    for protocol in [IpNumber::TCP, IpNumber::ICMP, IpNumber::IPV6_ICMP] {
        let link = || PacketBuilder::ethernet2([2; 6], [0; 6]);
        for builder in [
            link().ipv4([2; 4], [1; 4], 255),
            link().ipv6([2; 16], [1; 16], 255),
        ] {
            // A `virtio_net_hdr` that vouches for the inner checksum.
            let mut frame = vec![2; 10];
            if builder.write(&mut frame, protocol, bytes).is_ok() {
                receive(&frame);
            }
        }
    }
});

fn receive(frame: &[u8]) {
    // Addresses of one repeated byte are easy for the fuzzer to find.
    let both = |byte| vec![IpAddr::from([byte; 4]), IpAddr::from([byte; 16])];
    let mut port = Port::new(Layout {
        mac: Mac([0; 6]),
        addresses: both(1),
        gateways: both(2),
        on_link: both(3).into_iter().map(Into::into).collect(),
    });
    let now = Instant::now();
    port.hold_vips(both(1), now);
    if let Some(Inbound::Tcp(packet)) = port.receive(frame, now) {
        packet.verify(None);
        packet.verify(Some(b"key"));
    }
    let mut bundler = wire::Bundler::new(Mac([0; 6]), 1500);
    bundler.push(frame, Mac([4; 6]));
    bundler.poll_frame();
    wire::unbundle(frame).map(Iterator::count);
    wire::glance(frame, Mac([0; 6]));
    while port.poll_frame(now).is_some() {}
}
