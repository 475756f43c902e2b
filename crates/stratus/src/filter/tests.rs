//! The program in the kernel, on a veth in a namespace of the test's own.

use std::net::SocketAddr;
use std::time::Instant;

use wire::Frame;

use super::*;
use crate::packets::PacketSocket;
use crate::packets::tests::{await_first_frame, ip, run_in_namespace, send, veth};
use crate::sys;

const PROBE_MARK: u32 = 0x5ec2_e701;
const SENDER: Mac = Mac([2; 6]);
const NODE: Mac = Mac([4; 6]);
const TCP: u8 = 6;

struct Bench {
    sender: PacketSocket,
    worker: PacketSocket,
    forwarder: PacketSocket,
    now: Instant,
}

impl Bench {
    fn new(rules: &Rules) -> Bench {
        let (sender, [worker, forwarder]) = veth();
        sys::set_fanout_program(&worker.trusted_queue(), &rules.program(1)).unwrap();
        let now = Instant::now();
        Bench {
            sender,
            worker,
            forwarder,
            now,
        }
    }

    /// `rest` starts at the EtherType.
    fn sort_from(&mut self, from: Mac, rest: &[u8]) -> Queue {
        self.sort_between(from, self.worker.mac(), rest)
    }

    fn sort_between(&mut self, from: Mac, to: [u8; 6], rest: &[u8]) -> Queue {
        let head = [&[0; 10][..], &to, &from.0, rest].concat();
        let payload = [vec![0x5a; 40].into()].into_iter().collect();
        send(
            &mut self.sender,
            [Frame {
                head: head.into(),
                payload,
            }]
            .into_iter(),
        );
        // Long enough for any queue's rest.
        self.now = self.now.max(Instant::now()) + std::time::Duration::from_secs(1);
        let mut found = Queue::Dropped;
        for reader in [&mut self.worker, &mut self.forwarder] {
            reader.mark_all_readable();
            reader.receive(self.now, |queue, frame| {
                found = if frame.ends_with(&[0x5a; 40]) {
                    queue
                } else {
                    found
                };
            });
        }
        found
    }

    fn sort(&mut self, rest: &[u8]) -> Queue {
        self.sort_from(SENDER, rest)
    }
}

fn address(text: &str) -> IpAddr {
    text.parse().unwrap()
}

fn services() -> Vec<IpAddr> {
    vec![address("192.0.2.1"), address("2001:db8::1")]
}

fn packet(from: IpAddr, protocol: u8, body: &[u8]) -> Vec<u8> {
    let header = match (from, &services()[..]) {
        (IpAddr::V4(from), [IpAddr::V4(to), _]) => [
            &[8, 0, 0x45][..],
            &[0; 8],
            &[protocol, 0, 0],
            &from.octets(),
            &to.octets(),
        ]
        .concat(),
        (IpAddr::V6(from), [_, IpAddr::V6(to)]) => [
            &[0x86, 0xdd, 0x60][..],
            &[0; 5],
            &[protocol, 255],
            &from.octets(),
            &to.octets(),
        ]
        .concat(),
        _ => unreachable!(),
    };
    [&header, body].concat()
}

fn segment(from: IpAddr, port: u16, flags: u32) -> Vec<u8> {
    let header = [
        &port.to_be_bytes()[..],
        &[0, 179],
        &[0; 8],
        &[5 << 4, flags as u8],
    ];
    packet(from, TCP, &header.concat())
}

fn arp(operation: u8, sender: [u8; 4]) -> Vec<u8> {
    [
        &[8, 6, 0, 1, 8, 0, 6, 4, 0, operation][..],
        &SENDER.0,
        &sender,
    ]
    .concat()
}

/// Addresses of both families, scattered so that no range covers two.
fn scattered(number: u32) -> IpAddr {
    let bits = u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    match number % 2 {
        0 => IpAddr::V4((bits as u32).into()),
        _ => IpAddr::V6(bits.into()),
    }
}

fn rules(peers: u32) -> Rules {
    let flow = |number, port, trust| {
        let (remote, local_port) = (SocketAddr::new(scattered(number), port), 179);
        (Flow { remote, local_port }, trust)
    };
    let trusted = (0..peers).map(|number| flow(number, 5000, Trust::Full));
    let near = Trust::Near(tcp::RoughPosition::new(u32::MAX, 0));
    let ranges = ["10.8.0.0/13", "2001:db8:1::/49"].map(|range| range.parse().unwrap());
    Rules {
        probe_mark: PROBE_MARK,
        bfd_mark: 7,
        tag_keys: [tcp::CookieKey(*b"a secret of tags").tags(); 2],
        services: services(),
        gateways: vec![
            (address("192.0.2.254"), Some(SENDER)),
            (address("fe80::1"), None),
        ],
        nodes: vec![NODE; MOST_NODES],
        noisy: vec![scattered(2), scattered(3)],
        peers: (0..peers)
            .map(|number| scattered(number).into())
            .chain(ranges)
            .collect(),
        flows: trusted
            .chain([2, 3].map(|it| flow(it, 6000, near)))
            .chain([2, 3].map(|it| flow(it, 7000, near)))
            .collect(),
        loud: vec![flow(2, 7000, near).0, flow(3, 7000, near).0],
        own: Vec::new(),
        groups: 0,
        exceptions: Vec::new(),
        handed_on: (0..SLOTS as u16)
            .filter(|slot| slot % 3 > 0)
            .map(SlotId)
            .collect(),
    }
}

#[test]
fn a_trusted_segment_of_an_own_slot_goes_to_the_group_that_has_the_slot() {
    if run_in_namespace("goes_to_the_group") {
        return;
    }
    let threads = node::Threads::new(5);
    let (mut sender, _) = veth();
    let ([mut steering, _forwarder], mut groups) =
        PacketSocket::open("vb", threads.groups()).unwrap();
    let own = Vec::from_iter((0..SLOTS as u16).filter(|it| it % 2 == 0).map(SlotId));
    let rules = Rules {
        own: own.clone(),
        groups: groups.len(),
        handed_on: Vec::new(),
        ..rules(40)
    };
    sys::set_fanout_program(&steering.trusted_queue(), &rules.program(1)).unwrap();
    for peer in (0..40).map(scattered) {
        let head = [
            &[0; 10][..],
            &steering.mac(),
            &SENDER.0,
            &segment(peer, 5000, ACK),
        ]
        .concat();
        let (head, payload) = (head.into(), [vec![0x5a; 40].into()].into_iter().collect());
        send(&mut sender, [Frame { head, payload }].into_iter());
        let mut readers = groups.iter_mut().chain([&mut steering]);
        let found = readers.position(|reader| {
            let mut has_it = false;
            reader.mark_all_readable();
            reader.receive(Instant::now(), |_, frame| {
                has_it |= frame.ends_with(&[0x5a; 40])
            });
            has_it
        });
        let slot = cluster::hashed_slot(peer);
        let group = own.contains(&slot).then(|| threads.group_of(slot));
        assert_eq!(found, Some(group.unwrap_or(threads.groups())), "{peer}");
    }
}

/// Bug 476.
#[test]
fn big_tcp_frames_are_read_whole_once_the_first_has_come() {
    if run_in_namespace("big_tcp_frames") {
        return;
    }
    let mut bench = Bench::new(&rules(40));
    ip("link set va gso_max_size 400000");
    let (needs_checksum, tcp_v6) = (1, 4);
    let offload = [74_u16, 1440, 54, 16].map(u16::to_ne_bytes);
    let mut packet = [segment(scattered(39), 5001, ACK), vec![0; 6]].concat();
    packet[54] = 5 << 4;
    let head: [&[u8]; 5] = [
        &[needs_checksum, tcp_v6],
        offload.as_flattened(),
        &bench.worker.mac(),
        &SENDER.0,
        &packet,
    ];
    let mut received = [0; 2];
    for bytes in &mut received {
        let (head, payload) = (
            head.concat().into(),
            [vec![0x5a; 200_000].into()].into_iter().collect(),
        );
        send(&mut bench.sender, [Frame { head, payload }].into_iter());
        bench.worker.mark_all_readable();
        bench.worker.receive(Instant::now(), |queue, frame| {
            assert!(frame.len() <= wire::MAX_FRAME_BYTES);
            *bytes += if queue == Queue::Newcomers {
                frame.len() - 84
            } else {
                0
            };
        });
    }
    assert_eq!(received, [0, 200_000]);
}

#[test]
fn each_kind_of_frame_has_its_queue_also_after_the_link_has_flapped() {
    if run_in_namespace("each_kind_of_frame") {
        return;
    }
    let mut bench = Bench::new(&rules(40));
    ip("link set vb down");
    ip("link set vb up");
    await_first_frame(&mut bench.sender, &mut bench.worker);
    let (gateway, other) = ([192, 0, 2, 254], [192, 0, 2, 9]);
    let tagged = |vlan| [vec![0x81, 0, 0xe0, vlan], arp(2, gateway)].concat();
    let icmp = |from, body: &[u8]| packet(address(from), 1, body);
    let icmp6 = |from, body: &[u8]| packet(address(from), 58, body);
    let advertisement = [&[136, 0, 0, 0, 0, 0, 0, 0, 0xfe, 0x80][..], &[0; 13], &[1]].concat();
    let mut for_the_host = segment(scattered(2), 5000, ACK);
    for_the_host[21] = 7;
    let mut from_afar = icmp6("2001:db8:9::1", &advertisement);
    from_afar[9] = 254;
    let extended = |from| packet(from, libc::IPPROTO_DSTOPTS as u8, &[SYN as u8; 16]);
    let mut cases = vec![
        (from_afar, Queue::Dropped),
        (extended(scattered(39)), Queue::Newcomers),
        (extended(address("2001:db8:9::1")), Queue::Dropped),
        (arp(2, gateway), Queue::GatewayAnswers),
        (arp(1, gateway), Queue::GatewayQuestions),
        (arp(2, other), Queue::Discovery),
        (tagged(7), Queue::Dropped),
        (tagged(0), Queue::GatewayAnswers),
        (icmp6("fe80::2", &advertisement), Queue::GatewayAnswers),
        (icmp6("fe80::1", &[135]), Queue::GatewayQuestions),
        (icmp6("fe80::2", &[135]), Queue::Discovery),
        (icmp("10.0.0.1", &[3, 4]), Queue::TooBig),
        (icmp6("fe80::2", &[2]), Queue::TooBig),
        (icmp("10.0.0.1", &[8, 0]), Queue::Pings),
        (icmp6("fe80::2", &[128]), Queue::Pings),
        (packet(scattered(2), 17, &[]), Queue::Dropped),
        (vec![0x88, 0xb5], Queue::Dropped),
        (for_the_host, Queue::Dropped),
    ];
    for peer in [
        address("10.15.0.1"),
        address("2001:db8:1:7fff::1"),
        scattered(38),
        scattered(39),
    ] {
        cases.push((segment(peer, 5000, SYN), Queue::Syns));
        cases.push((segment(peer, 5001, SYN | ACK), Queue::Newcomers));
        cases.push((segment(peer, 5001, RST), Queue::Resets));
    }
    for (from, queue) in [
        (scattered(38), Queue::Fragments),
        (scattered(39), Queue::Fragments),
        (address("10.16.0.1"), Queue::Dropped),
        (address("2001:db8:9::1"), Queue::Dropped),
    ] {
        let mut fragment = packet(from, libc::IPPROTO_FRAGMENT as u8, &[]);
        if from.is_ipv4() {
            (fragment[9], fragment[11]) = (1, TCP);
        }
        cases.push((fragment, queue));
    }
    for from in services() {
        let probe = |mark: u32| {
            let port = wire::PROBE_PORT.to_be_bytes();
            let udp = [&port[..], &port, &[0; 4], &mark.to_be_bytes()].concat();
            packet(from, libc::IPPROTO_UDP as u8, &udp)
        };
        cases.push((probe(PROBE_MARK), Queue::Probes));
        cases.push((probe(PROBE_MARK + 1), Queue::Dropped));
        for (port, mark, queue) in [
            (bfd::SINGLE_HOP_PORT, 7, Queue::Bfd),
            (bfd::MULTIHOP_PORT, 7, Queue::Bfd),
            (bfd::MULTIHOP_PORT, 0, Queue::BfdNewcomers),
            (53, 7, Queue::Dropped),
        ] {
            let udp = [&[0; 2][..], &port.to_be_bytes(), &[0; 12], &[mark; 16]].concat();
            cases.push((packet(from, libc::IPPROTO_UDP as u8, &udp), queue));
        }
    }
    for noisy in [scattered(2), scattered(3)] {
        cases.push((segment(noisy, 5001, SYN), Queue::NoisySyns));
        cases.push((segment(noisy, 5001, ACK), Queue::Noisy));
        for (port, queue) in [(6000, Queue::Flooded), (7000, Queue::Loud)] {
            let mut flooded = segment(noisy, port, ACK);
            cases.push((flooded.clone(), queue));
            let seq_at = flooded.len() - 10;
            flooded[seq_at] = 1;
            cases.push((flooded, Queue::Noisy));
        }
    }
    for stranger in [address("10.16.0.1"), address("2001:db8:1:8000::1")] {
        cases.push((segment(stranger, 5000, SYN), Queue::Strangers));
        cases.push((segment(stranger, 5000, ACK), Queue::Dropped));
    }
    for (frame, queue) in cases {
        assert_eq!(bench.sort(&frame), queue, "{frame:02x?}");
    }
    assert_eq!(bench.sort_from(NODE, &[0x88, 0xb5]), Queue::Sessions);
    let mut forged = arp(2, gateway);
    forged[10..16].copy_from_slice(&NODE.0);
    assert_eq!(bench.sort_from(NODE, &forged), Queue::Discovery);
    let (question, trusted) = (arp(1, other), segment(scattered(2), 5000, ACK));
    for (from, to, frame, queue) in [
        (SENDER, [0xff; 6], &question, Queue::Discovery),
        (NODE, [0xff; 6], &question, Queue::Dropped),
        (SENDER, [6; 6], &trusted, Queue::Dropped),
    ] {
        assert_eq!(
            bench.sort_between(from, to, frame),
            queue,
            "{from} to {to:?}"
        );
    }
}

#[test]
fn bug_1884_a_pinned_vrrp_gateway_may_answer_from_its_physical_mac() {
    if run_in_namespace("bug_1884") {
        return;
    }
    let (mut rules, physical) = (rules(4), Mac([6; 6]));
    rules.gateways[1].1 = Some(SENDER);
    let mut bench = Bench::new(&rules);
    let advertisement = |mac: Mac| {
        let body = [
            &[136, 0, 0, 0, 0, 0, 0, 0, 0xfe, 0x80][..],
            &[0; 13],
            &[1, 2, 1],
            &mac.0,
        ];
        let mut frame = packet(address("fe80::1"), 58, &body.concat());
        frame[7] = 32;
        frame
    };
    for (frame, queue) in [
        (arp(2, [192, 0, 2, 254]), Queue::GatewayAnswers),
        (advertisement(SENDER), Queue::GatewayAnswers),
        (advertisement(physical), Queue::Discovery),
    ] {
        assert_eq!(bench.sort_from(physical, &frame), queue, "{frame:02x?}");
    }
    let mut without_option = advertisement(physical);
    without_option[7] = 24;
    for (from, queue) in [
        (SENDER, Queue::GatewayAnswers),
        (physical, Queue::Discovery),
    ] {
        assert_eq!(bench.sort_from(from, &without_option), queue);
    }
}

#[test]
fn the_last_ack_of_a_handshake_shares_its_queue_with_little_of_a_flood_from_its_range() {
    if run_in_namespace("last_ack_of_a_handshake") {
        return;
    }
    check_last_acks(&rules(40), 40);
}

#[test]
fn so_it_does_just_after_the_tags_have_changed_with_twice_as_much() {
    if run_in_namespace("after_the_tags_have_changed") {
        return;
    }
    let mut rules = rules(40);
    rules.tag_keys[1] = tcp::CookieKey(*b"and the previous").tags();
    check_last_acks(&rules, 80);
}

fn check_last_acks(rules: &Rules, most_of_1000: usize) {
    let mut bench = Bench::new(rules);
    let keys = (rules.tag_keys).map(|tags| tcp::CookieKey([9; 16]).with_tags(tags));
    let acknowledging = |from: SocketAddr, number: u32| {
        let mut frame = segment(from.ip(), from.port(), ACK);
        let at = frame.len() - 6;
        frame[at..at + 4].copy_from_slice(&number.to_be_bytes());
        frame
    };
    let mut flood = Vec::new();
    for number in 0..1000 {
        let from = std::net::Ipv4Addr::from_bits(0x0a09_0000 + number);
        let guess = number.wrapping_mul(0x6b43_a9b5);
        flood.push(bench.sort(&acknowledging((from, 5000).into(), guess)));
    }
    let peers = ["10.15.0.1:4000", "[2001:db8:1:7fff::1]:4001"];
    for (peer, service) in peers.into_iter().zip(services()) {
        let (peer, local) = (peer.parse().unwrap(), SocketAddr::new(service, 179));
        let (mtu, signed, now) = (1500, false, Instant::now());
        let settings = tcp::Settings { mtu, signed };
        let syn = tcp::Connection::connect(peer, local, 7, settings, now).poll_transmit(now);
        let syn = syn.unwrap();
        let cookies = keys.map(|key| key.answer(&syn.as_segment(&[]), settings).seq);
        for isn in [cookies, keys.map(|key| key.mark(local, peer, 5))].concat() {
            let queue = bench.sort(&acknowledging(peer, isn + 1));
            let beside = flood.iter().filter(|&&it| it == queue).count();
            assert!(
                beside < most_of_1000 && queue == Queue::Answers,
                "{queue:?}, {beside}"
            );
        }
    }
}

#[test]
fn any_number_of_peers_gets_through_and_few_others_do() {
    if run_in_namespace("any_number_of_peers") {
        return;
    }
    let mut bench = Bench::new(&rules(0));
    // Of a thousand strangers, and of a thousand segments from a peer's address and another port.
    for (peers, most_let_in) in [(0, 0), (60, 3), (1260, 40), (5000, 400), (100_000, 1000)] {
        let (rules, socket) = (rules(peers), bench.worker.trusted_queue());
        sys::set_fanout_program(&socket, &rules.program(peers)).unwrap();
        for peer in (0..peers)
            .step_by(1 + peers as usize / 1000 * 2)
            .map(scattered)
        {
            let queue = match rules.handed_on.contains(&cluster::hashed_slot(peer)) {
                true => Queue::Forwarder,
                false => Queue::Sessions,
            };
            assert_eq!(bench.sort(&segment(peer, 5000, ACK)), queue, "{peer}");
        }
        let strangers = (1..=1000).map(|number| segment(scattered(peers + number), 5000, ACK));
        let let_in = strangers
            .filter(|it| bench.sort(it) != Queue::Dropped)
            .count();
        let forged = (1..=1000).map(|port| segment(address("10.8.0.1"), port, ACK));
        let trusted = forged
            .filter(|it| ![Queue::Newcomers, Queue::Answers].contains(&bench.sort(it)))
            .count();
        assert!(
            let_in.max(trusted) <= most_let_in,
            "{peers}: {let_in}, {trusted}"
        );
    }
}

#[test]
fn only_bare_acks_are_kept_from_waking_the_forwarder() {
    if run_in_namespace("only_bare_acks") {
        return;
    }
    let mut rules = rules(2);
    rules.handed_on = Vec::from_iter((0..SLOTS as u16).map(SlotId));
    let mut bench = Bench::new(&rules);
    // What the bench appends stands for options, data or Ethernet's padding, as the lengths have it.
    for (peer, length_at, counted_bytes) in [(scattered(0), 4, 20), (scattered(1), 6, 0)] {
        for (header_bytes, data_bytes, flags, queue) in [
            (20, 0, ACK, Queue::ForwardedAcks),
            (52, 0, ACK, Queue::ForwardedAcks),
            (20, 1, ACK, Queue::Forwarder),
            (20, 32, ACK, Queue::Forwarder),
            (20, 0, ACK | FIN, Queue::Forwarder),
            (20, 0, ACK | RST, Queue::Forwarder),
        ] {
            let mut frame = segment(peer, 5000, flags);
            frame[length_at + 1] = counted_bytes + header_bytes + data_bytes;
            let offset_at = frame.len() - 2;
            frame[offset_at] = (header_bytes / 4) << 4;
            assert_eq!(bench.sort(&frame), queue, "{frame:02x?}");
        }
    }
}

#[test]
fn peers_that_are_placed_by_update_group_mostly_go_straight_to_their_reader() {
    if run_in_namespace("peers_that_are_placed") {
        return;
    }
    let mut rules = rules(1260);
    rules.exceptions = Vec::from_iter(rules.flows.iter().step_by(4).map(|&(flow, _)| flow));
    let (mut bench, mut strays) = (Bench::new(&rules), 0);
    for (flow, _) in rules.flows.iter().filter(|it| it.1 == Trust::Full) {
        let (peer, is_exception) = (flow.remote.ip(), rules.exceptions.contains(flow));
        let queue = match rules.handed_on.contains(&hashed_slot(peer)) != is_exception {
            true => Queue::Forwarder,
            false => Queue::Sessions,
        };
        let found = bench.sort(&segment(peer, flow.remote.port(), ACK));
        assert!(
            found == queue || !is_exception && [Queue::Forwarder, Queue::Sessions].contains(&found)
        );
        strays += usize::from(found != queue);
    }
    assert!(strays <= 40, "{strays}");
}

#[test]
fn the_largest_program_is_within_the_kernels_limit() {
    let mut rules = rules(100_000);
    let long = (0..WIDE_RANGES as u32).map(|it| IpNet::new(scattered(2 * it + 1), 127).unwrap());
    rules.peers.extend(long.map(|range| range.trunc()));
    rules.peers.extend(
        (0..WIDE_RANGES).map(|it| format!("20.{}.0.0/16", 2 * it).parse::<IpNet>().unwrap()),
    );
    rules.noisy = vec![scattered(1); node::MOST_NOISY];
    rules.gateways[1].1 = Some(SENDER);
    assert!(rules.program(0).len() < 4096 - 100);
    // It is longest when one Bloom filter has nearly all members, and the others their least share.
    let near = Trust::Near(tcp::RoughPosition::new(u32::MAX, 0));
    rules.flows[10..].iter_mut().for_each(|it| it.1 = near);
    rules.peers.drain(40..100_000);
    (rules.own, rules.groups) = (rules.handed_on.clone(), 8);
    rules.gateways.extend(rules.gateways.clone());
    assert!(rules.program(0).len() < 4096 - 50);
    rules.exceptions = vec![rules.flows[0].0];
    assert!(rules.program(0).len() < 4096 - 50);
}
