//! Ports talking to each other, and to frames built by an independent encoder.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use etherparse::{
    IcmpEchoHeader, Icmpv4Type, Icmpv6Type, PacketBuilder, SlicedPacket, TransportSlice, icmpv4,
};
use proptest::prelude::*;
use stratus_wire::{Inbound, Layout, Mac, Outgoing, Packet, Port, source_mac};
use tcp::{Flags, Options, Transmit};

const NODE: Mac = Mac([2, 0, 0, 0, 0, 1]);
const OTHER_NODE: Mac = Mac([2, 0, 0, 0, 0, 2]);
const ROUTER: Mac = Mac([2, 0, 0, 0, 0, 9]);
const VNET_BYTES: usize = 10;

fn service() -> Vec<IpAddr> {
    vec!["192.0.2.1".parse().unwrap(), "2001:db8::1".parse().unwrap()]
}

fn gateways() -> Vec<IpAddr> {
    vec!["192.0.2.9".parse().unwrap(), "2001:db8::9".parse().unwrap()]
}

fn node(mac: Mac) -> Port {
    Port::new(Layout {
        mac,
        addresses: service(),
        gateways: gateways(),
        on_link: Vec::new(),
    })
}

/// The mirror image of a node, which will do for a router with a peer on it.
fn router() -> Port {
    Port::new(Layout {
        mac: ROUTER,
        addresses: gateways(),
        gateways: service(),
        on_link: Vec::new(),
    })
}

fn drain(port: &mut Port, now: Instant) -> Vec<Vec<u8>> {
    std::iter::from_fn(|| port.poll_frame(now))
        .map(|frame| frame.to_vec())
        .collect()
}

fn deliver(frames: &[Vec<u8>], to: &mut Port, now: Instant) {
    frames.iter().for_each(|frame| drop(to.receive(frame, now)));
}

fn transmit(src: IpAddr, dst: IpAddr, len: usize) -> Transmit {
    Transmit {
        src: SocketAddr::new(src, 179),
        dst: SocketAddr::new(dst, 4000),
        seq: u32::MAX - 5,
        ack: 7,
        flags: Flags::ACK | Flags::FIN,
        window: 99,
        options: Options {
            sack: vec![(1, 2), (3, 4)].into(),
            ..Options::default()
        },
        payload: (0..len)
            .step_by(700)
            .map(|at| (at..len.min(at + 700)).map(|n| n as u8).collect())
            .collect(),
        mss: 1000,
    }
}

fn send(port: &mut Port, transmit: Transmit, key: Option<&[u8]>, now: Instant) -> Vec<Vec<u8>> {
    let mut out = VecDeque::new();
    port.send(transmit, 1, key.map(Into::into), &mut out, now);
    out.into_iter().flat_map(Outgoing::into_vecs).collect()
}

fn packet<'a>(port: &mut Port, frame: &'a [u8]) -> Option<Packet<'a>> {
    match port.receive(frame, Instant::now()) {
        Some(Inbound::Tcp(packet)) => Some(packet),
        _ => None,
    }
}

/// A router that has heard `NODE` announce the service addresses.
fn informed_router(now: Instant) -> Port {
    let (mut holder, mut router) = (node(NODE), router());
    holder.hold_vips(service(), now);
    deliver(&drain(&mut holder, now), &mut router, now);
    router
}

#[test]
fn a_node_without_vips_finds_its_gateways_and_claims_nothing() {
    let now = Instant::now();
    let (mut node, mut router) = (node(NODE), router());
    router.hold_vips(gateways(), now);
    let _announcements = drain(&mut router, now);
    deliver(&drain(&mut node, now), &mut router, now);
    let later = now + Duration::from_millis(1);
    deliver(&drain(&mut router, later), &mut node, later);
    for (ours, theirs) in service().into_iter().zip(gateways()) {
        assert_eq!(
            send(&mut node, transmit(ours, theirs, 0), None, later).len(),
            1
        );
        assert_eq!(
            send(&mut router, transmit(theirs, ours, 0), None, later).len(),
            0
        );
    }
}

#[test]
fn only_the_present_holder_of_a_vip_answers_for_it() {
    let now = Instant::now();
    let (mut node, questions) = (node(NODE), drain(&mut router(), now));
    node.hold_vips(service(), now);
    drain(&mut node, now);
    deliver(&questions, &mut node, now);
    assert_eq!(drain(&mut node, now).len(), 2);
    deliver(&questions, &mut node, now);
    node.hold_vips(Vec::new(), now);
    deliver(&questions, &mut node, now);
    assert_eq!(drain(&mut node, now).len(), 0);
}

#[test]
fn a_vip_is_announced_in_a_burst_and_then_steadily() {
    let start = Instant::now();
    let mut node = Port::new(Layout {
        mac: NODE,
        addresses: service(),
        gateways: Vec::new(),
        on_link: Vec::new(),
    });
    let mut times_ms = Vec::new();
    for _ in 0..9 {
        let now = node.deadline().unwrap_or(start);
        node.hold_vips(vec![service()[0]], now);
        times_ms.extend(
            drain(&mut node, now)
                .iter()
                .map(|_| (now - start).as_millis()),
        );
    }
    assert_eq!(times_ms, [0, 5, 15, 35, 75, 155, 315, 565, 815]);
}

#[test]
fn a_holder_in_doubt_announces_a_new_vip_but_does_not_repeat_it() {
    let start = Instant::now();
    let mut port = Port::new(Layout {
        mac: Mac([2; 6]),
        addresses: service(),
        gateways: Vec::new(),
        on_link: Vec::new(),
    });
    port.hold_vips(vec![service()[0]], start);
    let speaks_at = |&ms: &u64| {
        port.doubt_vips(ms < 1000);
        !drain(&mut port, start + Duration::from_millis(ms)).is_empty()
    };
    let times_ms: Vec<_> = (0..1400).filter(speaks_at).collect();
    assert_eq!(times_ms, [0, 5, 15, 35, 75, 155, 1065, 1315]);
}

#[test]
fn a_frame_that_is_handed_on_arrives_unchanged() {
    let now = Instant::now();
    for ((ours, theirs), len) in service().into_iter().zip(gateways()).zip([0, 60_000]) {
        let sent = transmit(theirs, ours, len);
        let frame = send(&mut informed_router(now), sent.clone(), None, now).remove(0);
        assert!(packet(&mut node(OTHER_NODE), &frame).is_none());
        let mut bundler = stratus_wire::Bundler::new(NODE, 1500);
        bundler.push(&frame, OTHER_NODE);
        let handed_on = bundler.poll_frame().unwrap().to_vec();
        assert_eq!(
            (source_mac(&handed_on), &handed_on[..VNET_BYTES]),
            (Some(NODE), &frame[..VNET_BYTES])
        );
        let packet = packet(&mut node(OTHER_NODE), &handed_on).unwrap();
        assert_eq!(
            (&packet.segment, packet.ttl),
            (&sent.as_segment(&sent.payload.concat()), 1)
        );
        assert!(packet.verify(None) && !packet.verify(Some(b"key")));
    }
}

/// The VIP's NIC has vouched for these frames, and no NIC looks into a bundle.
#[test]
fn a_segment_that_is_damaged_in_a_bundle_is_refused() {
    let now = Instant::now();
    let unfinished = [0, 1].map(|family| {
        let sent = transmit(gateways()[family], service()[family], 33);
        send(&mut informed_router(now), sent, None, now).remove(0)
    });
    let checked = plain_segments().map(|frame| [&[2], &frame[1..]].concat());
    for frame in unfinished.into_iter().chain(checked) {
        let mut bundler = stratus_wire::Bundler::new(NODE, 1500);
        (0..2).for_each(|_| bundler.push(&frame, OTHER_NODE));
        let mut bundle = bundler.poll_frame().unwrap().to_vec();
        *bundle.last_mut().unwrap() ^= 1;
        let inner = stratus_wire::unbundle(&bundle).unwrap();
        let packets = inner.map(|it| node(OTHER_NODE).segment_in(it, true).unwrap());
        let packets = Vec::from_iter(packets);
        assert_eq!(
            packets[0].segment,
            packet(&mut node(NODE), &frame).unwrap().segment
        );
        assert_eq!([0, 1].map(|at| packets[at].verify(None)), [true, false]);
    }
}

#[test]
fn a_bundle_makes_no_bad_segment_good_and_no_good_one_bad() {
    let now = Instant::now();
    let bundled = |frame: &[u8]| {
        let mut bundler = stratus_wire::Bundler::new(NODE, 1500);
        (0..2).for_each(|_| bundler.push(frame, OTHER_NODE));
        let bundle = bundler.poll_frame().unwrap().to_vec();
        let mut inner = stratus_wire::unbundle(&bundle).unwrap();
        inner.next().unwrap().to_vec()
    };
    for (peer, service) in gateways().into_iter().zip(service()) {
        for (len, key) in (0..40).flat_map(|len| [(len, None), (len, Some(&b"key"[..]))]) {
            let mut sent = transmit(peer, service, len);
            // So an unsigned frame stands for several segments that a device has merged.
            sent.mss = if key.is_none() { 16 } else { sent.mss };
            let mut frame = send(&mut informed_router(now), sent, key, now).remove(0);
            let last = frame.len() - 1;
            frame.extend([0xaa; 3]);
            let good = bundled(&frame);
            assert_eq!(good[..VNET_BYTES], [0; VNET_BYTES]);
            let sliced = SlicedPacket::from_ethernet(&good[VNET_BYTES..]).unwrap();
            let Some(TransportSlice::Tcp(tcp)) = sliced.transport else {
                panic!("the segment is gone");
            };
            let sum = match (peer, service) {
                (IpAddr::V4(from), IpAddr::V4(to)) => {
                    tcp.calc_checksum_ipv4(from.octets(), to.octets())
                }
                (IpAddr::V6(from), IpAddr::V6(to)) => {
                    tcp.calc_checksum_ipv6(from.octets(), to.octets())
                }
                _ => unreachable!(),
            };
            assert_eq!(sum, Ok(tcp.checksum()));
            assert!(packet(&mut node(NODE), &good).unwrap().verify(key));
            // No NIC vouches for this one.
            let mut bad = good.clone();
            bad[last] ^= 1;
            assert_eq!(bundled(&bad), bad);
        }
    }
}

#[test]
fn a_carried_frame_keeps_its_ttl_signature_and_unfinished_checksum() {
    let now = Instant::now();
    for (peer, service) in gateways().into_iter().zip(service()) {
        for (len, key) in [(65_000, None), (900, Some(&b"key"[..]))] {
            let sent = transmit(peer, service, len);
            let frame = send(&mut informed_router(now), sent.clone(), key, now).remove(0);
            let Some(Inbound::Tcp(packet)) = node(OTHER_NODE).receive_carried(&frame, now) else {
                panic!("the frame was refused");
            };
            assert_eq!(packet.segment, sent.as_segment(&sent.payload.concat()));
            assert!(packet.ttl == 1 && packet.verify(key));
        }
    }
}

#[test]
fn a_signed_transmit_is_cut_into_segments_that_verify_only_with_the_key() {
    let now = Instant::now();
    let sent = transmit(gateways()[1], service()[1], 2_500);
    let mut frames = send(&mut informed_router(now), sent.clone(), Some(b"key"), now);
    let mut stream = Vec::new();
    for frame in &frames {
        let packet = packet(&mut node(NODE), frame).unwrap();
        assert!(
            packet.verify(Some(b"key")) && !packet.verify(Some(b"other")) && !packet.verify(None)
        );
        assert_eq!(
            packet.segment.seq,
            sent.seq.wrapping_add(stream.len() as u32)
        );
        stream.extend_from_slice(packet.segment.payload);
        assert_eq!(
            packet.segment.flags.contains(Flags::FIN),
            stream.len() == 2_500
        );
    }
    assert_eq!((frames.len(), stream), (3, sent.payload.concat()));
    *frames[0].last_mut().unwrap() ^= 1;
    assert!(
        !packet(&mut node(NODE), &frames[0])
            .unwrap()
            .verify(Some(b"key"))
    );
}

#[test]
fn the_key_of_a_segment_is_found_among_several() {
    let now = Instant::now();
    let sent = transmit(gateways()[1], service()[1], 2_500);
    let first = sent.first_segment();
    let whole = send(&mut informed_router(now), sent, Some(b"key"), now);
    let frames = send(&mut informed_router(now), first, Some(b"key"), now);
    assert_eq!(frames, whole[..1]);
    let packet = packet(&mut node(NODE), &frames[0]).unwrap();
    assert_eq!(packet.find_key(["ke", "keys", "key"]), Some("key"));
    assert_eq!(packet.find_key(["ke", "keys", ""]), None);
}

/// A frame from the router to the service address of each family, with no offload.
macro_rules! from_router {
    ($v4:ident $v4_args:tt, $v6:ident $v6_args:tt, $payloads:expr) => {{
        let ([IpAddr::V4(src4), IpAddr::V6(src6)], [IpAddr::V4(dst4), IpAddr::V6(dst6)]) = (&gateways()[..], &service()[..]) else {
            unreachable!()
        };
        let link = || PacketBuilder::ethernet2(ROUTER.0, NODE.0);
        let (mut frames, payloads) = ([vec![0; VNET_BYTES], vec![0; VNET_BYTES]], $payloads);
        link().ipv4(src4.octets(), dst4.octets(), 64).$v4 $v4_args.write(&mut frames[0], &payloads[0][..]).unwrap();
        link().ipv6(src6.octets(), dst6.octets(), 64).$v6 $v6_args.write(&mut frames[1], &payloads[1][..]).unwrap();
        frames
    }};
}

fn plain_segments() -> [Vec<u8>; 2] {
    from_router!(tcp(1, 2, 3, 4), tcp(1, 2, 3, 4), [b"odd"; 2])
}

fn pings() -> [Vec<u8>; 2] {
    from_router!(
        icmpv4_echo_request(5, 6),
        icmpv6_echo_request(5, 6),
        [b"odd"; 2]
    )
}

/// Each quotes one of our segments from port 179 to port 4000.
fn too_big_reports() -> [Vec<u8>; 2] {
    let now = Instant::now();
    let (mut node, mut router) = (node(NODE), router());
    router.hold_vips(gateways(), now);
    deliver(&drain(&mut router, now), &mut node, now);
    let quotes = [0, 1].map(|i| {
        send(
            &mut node,
            transmit(service()[i], gateways()[i], 0),
            None,
            now,
        )[0]
        .split_off(VNET_BYTES + 14)
    });
    let needed = icmpv4::DestUnreachableHeader::FragmentationNeeded { next_hop_mtu: 1400 };
    from_router!(
        icmpv4(Icmpv4Type::DestinationUnreachable(needed)),
        icmpv6(Icmpv6Type::PacketTooBig { mtu: 1400 }),
        quotes
    )
}

#[test]
fn a_checksum_is_checked_when_nobody_vouches_for_it() {
    for mut frame in plain_segments() {
        assert!(packet(&mut node(NODE), &frame).unwrap().verify(None));
        *frame.last_mut().unwrap() ^= 1;
        assert!(!packet(&mut node(NODE), &frame).unwrap().verify(None));
    }
}

#[test]
fn pings_are_answered_but_a_flood_is_not_queued() {
    let now = Instant::now();
    for ping in pings() {
        let mut node = node(NODE);
        drain(&mut node, now);
        deliver(&vec![ping; 1_000], &mut node, now);
        let answers = drain(&mut node, now);
        assert_eq!(answers.len(), 64);
        let echo = IcmpEchoHeader { id: 5, seq: 6 };
        match SlicedPacket::from_ethernet(&answers[0][VNET_BYTES..])
            .unwrap()
            .transport
            .unwrap()
        {
            TransportSlice::Icmpv4(icmp) => assert_eq!(
                (icmp.icmp_type(), icmp.payload()),
                (Icmpv4Type::EchoReply(echo), &b"odd"[..])
            ),
            TransportSlice::Icmpv6(icmp) => assert_eq!(
                (icmp.icmp_type(), icmp.payload()),
                (Icmpv6Type::EchoReply(echo), &b"odd"[..])
            ),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn too_big_names_the_connection_and_the_segment() {
    for (report, theirs) in too_big_reports().iter().zip(gateways()) {
        let inbound = node(NODE).receive(report, Instant::now()).unwrap();
        let Inbound::TooBig(report) = inbound else {
            panic!("not recognised");
        };
        let (peer, local, remote) = (inbound.peer(), report.local, report.remote);
        assert_eq!(
            (
                peer,
                local.port(),
                remote.port(),
                report.quoted_seq,
                report.mtu
            ),
            (theirs, 179, 4000, u32::MAX - 5, 1400)
        );
    }
}

fn specimens() -> Vec<Vec<u8>> {
    let now = Instant::now();
    let mut router = informed_router(now);
    router.hold_vips(gateways(), now);
    let mut frames = drain(&mut router, now + Duration::from_secs(60));
    for (ours, theirs) in service().into_iter().zip(gateways()) {
        frames.extend(send(
            &mut router,
            transmit(theirs, ours, 9),
            Some(b"key"),
            now,
        ));
    }
    frames.extend([plain_segments(), pings(), too_big_reports()].concat());
    frames
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn no_damage_to_a_frame_causes_a_panic(
        mut frame in prop::sample::select(specimens()),
        damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 0..4),
        keep in 0..400usize,
    ) {
        // Vouching for the checksum lets the damage reach the inner decoders.
        frame[0] = 2;
        for (at, byte) in damage {
            *at.get_mut(&mut frame) = byte;
        }
        frame.truncate(keep);
        let (mut node, now) = (node(NODE), Instant::now());
        node.hold_vips(service(), now);
        if let Some(Inbound::Tcp(packet)) = node.receive(&frame, now) {
            packet.verify(Some(b"key"));
        }
        let mut bundler = stratus_wire::Bundler::new(NODE, 1500);
        bundler.push(&frame, OTHER_NODE);
        bundler.poll_frame();
        stratus_wire::unbundle(&frame).map(Iterator::count);
        stratus_wire::glance(&frame, NODE);
        drain(&mut node, now);
    }
}

#[test]
fn bug_433_a_replaced_service_address_takes_no_syn_but_other_segments() {
    let (now, mut node) = (Instant::now(), node(NODE));
    let (old, peer) = (service()[0], gateways()[0]);
    let mut is_taken = |address: [u8; 4], flags| {
        node.set_layout(Layout {
            mac: NODE,
            addresses: vec![address.into()],
            gateways: gateways(),
            on_link: Vec::new(),
        });
        let segment = Transmit {
            flags,
            ..transmit(peer, old, 0)
        };
        let frames = send(&mut informed_router(now), segment, None, now);
        packet(&mut node, &frames[0]).is_some()
    };
    assert!(is_taken([10, 9, 9, 1], Flags::ACK) && !is_taken([10, 9, 9, 1], Flags::SYN));
    assert!(!is_taken([10, 9, 9, 2], Flags::ACK));
}
