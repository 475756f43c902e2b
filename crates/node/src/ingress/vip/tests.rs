//! Floods at a worker, frame by frame. A [`Port`] of their own plays the peers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cluster::{Event, Lane, SlotId, Tenure, hashed_slot};
use config::Config;
use tcp::{Connection, CookieKey, Flags, Transmit};

use wire::Layout;

use super::*;
use crate::directory::Listing;
use crate::segments::Trust;
use crate::{Setup, Worker};

const NODE: Mac = Mac([2; 6]);
const ROUTER: Mac = Mac([4; 6]);
const SERVICE: &str = "198.18.0.1:179";
const CONFIG: &str = "
router = { asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'] }
steering = { mode = 'routed', interface = 'x', gateways = ['198.18.0.9'], gateway_macs = { '198.18.0.9' = '04:04:04:04:04:04' } }
node = [{ name = 'a', address = '192.0.2.1:1' }]
group.all = { role = 'client', min_hold_time = 9 }
peer = [{ address = '10.0.0.0/8', group = 'all' }, { address = '10.9.0.0/16', group = 'all', max_sessions = 3 }]";

struct Bench {
    worker: Worker,
    peers: Port,
    now: Instant,
}

impl Bench {
    /// Node `a`, which has the VIP. It owns all slots, or another node does.
    fn new(is_owner: bool) -> Bench {
        let (now, mut map) = (
            Instant::now(),
            View::lone(Config::parse(CONFIG).unwrap()).map,
        );
        if !is_owner {
            let (map, owner) = (Arc::make_mut(&mut map), NodeId::of("b"));
            let mut node = map.nodes[&NodeId::of("a")].clone();
            (node.mac, node.tenure) = ([6; 6], Some(Tenure(1)));
            map.nodes.insert(owner, node);
            map.slots.iter_mut().for_each(|slot| slot.owner = owner);
        }
        let setup = Setup {
            name: "a".into(),
            mac: NODE.0,
            mtu: 1500,
            seed: 1,
        };
        let mut worker = Worker::new(setup, now);
        worker.handle_event(Event::Map(map));
        let until = now + Duration::from_secs(3600);
        worker.handle_event(Event::Lease { until });
        let gateway = IpAddr::from([198, 18, 0, 1]);
        let mut peers = Port::new(Layout {
            mac: ROUTER,
            addresses: vec![[10, 0, 0, 1].into()],
            gateways: vec![gateway],
            on_link: Vec::new(),
        });
        peers.pin_gateways(|_| Some(NODE));
        let mut bench = Bench { worker, peers, now };
        bench.pass(Duration::from_millis(1));
        bench
    }

    fn vip_port(&mut self) -> &mut VipPort {
        self.worker.vip_port()
    }

    fn send(&mut self, transmit: Transmit) {
        let mut frames = VecDeque::new();
        self.peers.send(transmit, TTL, None, &mut frames, self.now);
        self.worker
            .handle_packet(&frames[0].clone().into_vecs()[0], self.now);
    }

    /// Whether another node would tell this segment from a flood.
    fn is_recognised(&mut self, transmit: &Transmit) -> bool {
        let (mut frames, now) = (VecDeque::new(), self.now);
        (self.peers).send(transmit.clone(), TTL, None, &mut frames, now);
        let (frame, vip_port) = (frames[0].clone().into_vecs().remove(0), self.vip_port());
        let Some(Inbound::Tcp(Packet { segment, .. })) = vip_port.port.receive(&frame, now) else {
            return false;
        };
        let flow = Flow::new(segment.dst, segment.src);
        segment.is_syn() || vip_port.directory.trusts(flow) || vip_port.directory.expects(&segment)
    }

    /// The segment that redeems a cookie under the key that the VIPs have now.
    fn cookie(&mut self, from: SocketAddr) -> Transmit {
        let syn = call(from, self.now).poll_transmit(self.now).unwrap();
        let listing = &self.vip_port().directory.listings[usize::from(hashed_slot(from.ip()).0)];
        let key = listing.cookie_key.unwrap();
        let answer = key.answer(&syn.as_segment(&[]), tcp_settings(None, 1500));
        Transmit {
            flags: Flags::ACK,
            seq: answer.ack,
            ack: answer.seq.wrapping_add(1),
            ..syn
        }
    }

    fn forge(&mut self, from: SocketAddr, flags: Flags) {
        let mut transmit = call(from, self.now).poll_transmit(self.now).unwrap();
        transmit.flags = flags;
        self.send(transmit);
    }

    /// Returns the frames for peers, and how many bytes were carried to the other node.
    fn pass(&mut self, time: Duration) -> (Vec<Vec<u8>>, usize) {
        self.now += time;
        (0..3).for_each(|_| _ = self.worker.step(self.now));
        let mut carried = 0;
        while let Some((to, lane, bytes)) = self.worker.poll_message() {
            match Relayed::decode(&bytes).filter(|_| lane == Lane::Packets) {
                Some(Relayed::Inbound(_)) => carried += bytes.len(),
                Some(Relayed::Mark(mark)) => {
                    let echo = Relayed::Echo(mark).encode();
                    self.worker.handle_message(to, lane, echo, self.now);
                }
                _ => {}
            }
        }
        let frames = std::iter::from_fn(|| self.worker.poll_packet(self.now));
        (
            frames.flat_map(wire::Outgoing::into_vecs).collect(),
            carried,
        )
    }

    /// Connects with an OPEN, with so many forged SYNs in each round trip of 20 ms. Returns the
    /// types of the messages that come back.
    fn connect(&mut self, from: &str, hold_time: u16, flood: u16) -> Vec<u8> {
        self.converse(from, hold_time, flood, &[]).0
    }

    /// The same, with `more` behind the OPEN. Also returns the peer's end.
    fn converse(
        &mut self,
        from: &str,
        hold_time: u16,
        flood: u16,
        more: &[u8],
    ) -> (Vec<u8>, Connection) {
        let from: SocketAddr = from.parse().unwrap();
        let config = Config::parse(CONFIG).unwrap();
        let mut layout = layout(ROUTER, vec![[198, 18, 0, 1].into()], &config);
        layout.addresses = vec![from.ip()];
        self.peers.set_layout(layout);
        let (mut tcp, mut input) = (call(from, self.now), Vec::new());
        let open = bgp::Open {
            asn: 65000,
            hold_time,
            router_id: [10, 0, 0, 1].into(),
            capabilities: bgp::Capabilities::usual(bgp::Families::ALL),
        };
        for round in 0..6 {
            (0..flood).for_each(|it| {
                self.forge((from.ip(), 10_000 + round * flood + it).into(), Flags::SYN)
            });
            while let Some(transmit) = tcp.poll_transmit(self.now) {
                assert!(self.is_recognised(&transmit));
                self.send(transmit);
            }
            for frame in self.pass(Duration::from_millis(20)).0 {
                if let Some(Inbound::Tcp(packet)) = self.peers.receive(&frame, self.now)
                    && packet.segment.dst == from
                {
                    tcp.handle_segment(&packet.segment, self.now);
                }
            }
            while let Some(event) = tcp.poll_event() {
                match event {
                    tcp::Event::Opened(_) => {
                        tcp.commit_open();
                        tcp.send([&open.encode(), more].concat().into());
                    }
                    tcp::Event::Data(bytes) => input.extend(bytes),
                    _ => {}
                }
            }
        }
        let mut types = Vec::new();
        while let Some(&[high, low, kind]) = input.get(16..19) {
            types.push(kind);
            input.drain(..usize::from(u16::from_be_bytes([high, low])));
        }
        (types, tcp)
    }
}

fn call(from: SocketAddr, now: Instant) -> Connection {
    Connection::connect(
        from,
        SERVICE.parse().unwrap(),
        77,
        tcp_settings(None, 1500),
        now,
    )
}

fn host(number: u32) -> SocketAddr {
    (std::net::Ipv4Addr::from_bits(0x0a40_0000 + number), 5000).into()
}

const ACCEPTED: [u8; 2] = [1, 4];
const REFUSED: [u8; 2] = [1, 3];

#[test]
fn a_flood_of_syns_in_a_peers_name_does_not_lock_it_out() {
    for flood in [0, 20, 2000] {
        assert_eq!(
            Bench::new(true).connect("10.0.0.1:5000", 9, flood),
            ACCEPTED,
            "{flood}"
        );
    }
}

#[test]
fn a_cookie_opens_no_connection_while_its_peer_has_a_session() {
    let mut bench = Bench::new(true);
    let (answer, first) = bench.converse("10.0.0.1:5000", 9, 0, bgp::KEEPALIVE);
    assert!(answer.starts_with(&ACCEPTED));
    assert!(bench.connect("10.0.0.1:5001", 9, 20).is_empty());
    bench.send(first.abort());
    assert_eq!(bench.connect("10.0.0.1:5002", 9, 20), ACCEPTED);
}

/// Otherwise a second stream would begin with the numbers of the first (I2).
#[test]
fn a_late_copy_of_a_segment_does_not_redeem_its_cookie_again() {
    let (mut bench, from) = (Bench::new(true), SocketAddr::from(([10, 0, 0, 1], 5000)));
    let ask = |bench: &mut Bench, transmit: Transmit| {
        bench.send(transmit);
        let frames = (0..3).flat_map(|_| bench.pass(Duration::from_millis(20)).0);
        let frames = Vec::from_iter(frames);
        let packets = (frames.iter()).filter_map(|it| bench.peers.segment_in(it, false));
        let segments = packets.map(|it| it.segment).filter(|it| it.dst == from);
        Vec::from_iter(segments.map(|it| (it.flags, it.seq, it.payload.len())))
    };
    // So many that the real SYN gets a cookie.
    (0..4).for_each(|port| bench.forge((from.ip(), 10_000 + port).into(), Flags::SYN));
    let syn = call(from, bench.now).poll_transmit(bench.now).unwrap();
    let ack = Transmit {
        flags: Flags::ACK,
        seq: syn.seq + 1,
        ack: ask(&mut bench, syn.clone())[0].1.wrapping_add(1),
        ..syn
    };
    let reset = Transmit {
        flags: Flags::RST,
        ..ack.clone()
    };
    assert!(ask(&mut bench, ack.clone()).iter().any(|it| it.2 > 0));
    // The second wait outlasts the key of the cookie, which is still good for as long again.
    for seconds in [1, 80] {
        ask(&mut bench, reset.clone());
        (0..seconds).for_each(|_| _ = bench.pass(Duration::from_secs(1)));
        assert_eq!(ask(&mut bench, ack.clone()), [(Flags::RST, ack.ack, 0)]);
    }
}

#[test]
fn spent_cookies_replace_their_key_early_and_none_is_good_again() {
    use crate::directory::TAGGING_SLOT;
    let key = |bench: &mut Bench, slot: SlotId| {
        let listing = &bench.vip_port().directory.listings[usize::from(slot.0)];
        listing.cookie_key.unwrap()
    };
    let cookie = |bench: &mut Bench, from: SocketAddr| {
        let syn = call(from, bench.now).poll_transmit(bench.now).unwrap();
        let key = key(bench, hashed_slot(from.ip()));
        let answer = key.answer(&syn.as_segment(&[]), tcp_settings(None, 1500));
        Transmit {
            flags: Flags::ACK,
            seq: answer.ack,
            ack: answer.seq.wrapping_add(1),
            ..syn
        }
    };
    // Returns whether a session was opened, and resets that.
    let spend = |bench: &mut Bench, ack: &Transmit| {
        let (flow, flags) = (Flow::new(ack.dst, ack.src), Flags::RST);
        bench.send(ack.clone());
        bench.pass(Duration::from_millis(5));
        let has_opened = bench.vip_port().directory.trusts(flow);
        bench.send(Transmit {
            flags,
            ..ack.clone()
        });
        bench.pass(Duration::from_millis(5));
        has_opened
    };
    for slot in [TAGGING_SLOT, SlotId(TAGGING_SLOT.0 + 1)] {
        let bench = &mut Bench::new(true);
        (0..2).for_each(|_| _ = bench.pass(Duration::from_millis(100)));
        let mut hosts = (0..).map(host).filter(|it| hashed_slot(it.ip()) == slot);
        let mut spent = Vec::new();
        for _ in 0..3 {
            let (before, honest) = (key(bench, slot), cookie(bench, hosts.next().unwrap()));
            let had = spent.len();
            while key(bench, slot) == before {
                let ack = cookie(bench, hosts.next().unwrap());
                assert!(spend(bench, &ack) && spent.len() < had + 1024);
                spent.push(ack);
            }
            assert!(spent.len() > had + 1000);
            assert!(spend(bench, &honest), "a cookie outlasts one change");
            assert!(spent.iter().rev().step_by(50).all(|it| !spend(bench, it)));
        }
    }
}

#[test]
fn a_range_that_spends_cookies_fast_spoils_none_of_another_entry() {
    use crate::directory::TAGGING_SLOT;
    for slot in [TAGGING_SLOT, SlotId(TAGGING_SLOT.0 + 1)] {
        let bench = &mut Bench::new(true);
        (0..60).for_each(|_| _ = bench.pass(Duration::from_millis(100)));
        let mut others =
            (0..).map(|it| SocketAddr::from(([10, 9, (it >> 8) as u8, it as u8], 5000)));
        let other = others.find(|it| hashed_slot(it.ip()) == SlotId(TAGGING_SLOT.0 + 1));
        let honest = bench.cookie(other.unwrap());
        let hosts = (0..).map(host).filter(|it| hashed_slot(it.ip()) == slot);
        let mut hosts = Vec::from_iter(hosts.take(100));
        // Half a second, in which it calls 2,500 times.
        for port in 0..25 {
            hosts.iter_mut().for_each(|it| it.set_port(5000 + port));
            let acks = Vec::from_iter(hosts.iter().map(|&it| bench.cookie(it)));
            for flags in [Flags::ACK, Flags::RST] {
                for ack in acks.iter().cloned() {
                    bench.send(Transmit { flags, ..ack });
                }
                bench.pass(Duration::from_millis(10));
            }
        }
        let opens = [honest, bench.cookie(hosts[0])].map(|ack| {
            let flow = Flow::new(ack.dst, ack.src);
            bench.send(ack);
            bench.pass(Duration::from_millis(10));
            bench.vip_port().directory.trusts(flow)
        });
        assert_eq!(opens, [true, false], "{slot:?}");
    }
}

#[test]
fn nor_does_it_keep_the_peers_of_another_range_out_of_its_slot() {
    let (bench, slot) = (&mut Bench::new(true), SlotId(7));
    let in_slot = |it: &SocketAddr| hashed_slot(it.ip()) == slot;
    let at = |first: u32| (first..).map(|it| SocketAddr::from((it.to_be_bytes(), 5000)));
    (0..2).for_each(|_| _ = bench.pass(Duration::from_millis(100)));
    let hosts = Vec::from_iter(at(0x0a10_0000).filter(in_slot).take(4500));
    for hosts in hosts.chunks(100) {
        let acks = Vec::from_iter(hosts.iter().map(|&it| bench.cookie(it)));
        for flags in [Flags::ACK, Flags::RST] {
            for ack in acks.iter().cloned() {
                bench.send(Transmit { flags, ..ack });
            }
            bench.pass(Duration::from_millis(10));
        }
    }
    let own = at(0x0a80_0000).filter(in_slot).take(1);
    let callers = own.chain(at(0x0a09_0000).filter(in_slot).take(3));
    let opens = callers.map(|from| {
        let ack = bench.cookie(from);
        let flow = Flow::new(ack.dst, ack.src);
        bench.send(ack);
        bench.pass(Duration::from_millis(10));
        bench.vip_port().directory.trusts(flow)
    });
    assert_eq!(Vec::from_iter(opens), [false, true, true, true]);
}

/// It goes on for several keys, in the slot that makes the tags. No cookie of its own is good twice.
#[test]
fn a_range_that_keeps_spending_cookies_keeps_no_other_out_and_spends_none_twice() {
    let (bench, slot) = (&mut Bench::new(true), crate::directory::TAGGING_SLOT);
    let at = |first: u32| (first..).map(|it| SocketAddr::from((it.to_be_bytes(), 5000)));
    let in_slot = |it: &SocketAddr| hashed_slot(it.ip()) == slot;
    let (mut hosts, mut others) = (
        at(0x0a10_0000).filter(in_slot),
        at(0x0a09_0000).filter(in_slot),
    );
    let spend = |bench: &mut Bench, acks: &[Transmit]| {
        let opened = [Flags::ACK, Flags::RST].map(|flags| {
            (acks.iter().cloned()).for_each(|ack| bench.send(Transmit { flags, ..ack }));
            bench.pass(Duration::from_millis(25));
            let flows = acks.iter().map(|ack| Flow::new(ack.dst, ack.src));
            flows
                .filter(|&it| bench.vip_port().directory.trusts(it))
                .count()
        });
        opened[0]
    };
    (0..2).for_each(|_| _ = bench.pass(Duration::from_millis(100)));
    let mut spent = Vec::new();
    for second in 0..12 {
        let honest = [bench.cookie(others.next().unwrap())];
        for _ in 0..18 {
            let acks = Vec::from_iter(hosts.by_ref().take(100).map(|it| bench.cookie(it)));
            if spend(bench, &acks) == acks.len() {
                spent.push(acks[0].clone());
            }
        }
        assert_eq!(spend(bench, &honest), 1, "{second}");
        assert_eq!(spend(bench, &spent), 0, "{second}");
    }
    assert!((80..150).contains(&spent.len()), "{}", spent.len());
}

#[test]
fn a_range_has_no_more_sessions_than_its_limit() {
    let mut bench = Bench::new(true);
    for number in 1..=5 {
        let answer = bench.connect(&format!("10.9.0.{number}:5000"), 9, 0);
        assert_eq!(answer.is_empty(), number > 3);
    }
    assert!(!bench.connect("10.9.0.1:5001", 9, 0).is_empty());
    assert_eq!(bench.connect("10.0.0.1:5000", 9, 0), ACCEPTED);
}

#[test]
fn a_range_has_no_more_sessions_than_the_memory_budget_carries_and_keeps_no_other_out() {
    let mut bench = Bench::new(true);
    bench.worker.set_machine_memory(256 << 20);
    bench.pass(Duration::from_millis(100));
    let calls = (0..550).map(|n| format!("10.1.{}.{}:5000", n / 200, 1 + n % 200));
    let accepted = calls.filter(|from| !bench.connect(from, 90, 0).is_empty());
    assert_eq!(accepted.count(), (96 << 20) / (200 << 10));
    assert!(!bench.connect("10.9.0.1:5000", 9, 0).is_empty());
}

#[test]
fn a_hold_time_below_the_low_watermark_is_refused_and_so_is_none() {
    for (hold_time, answer) in [(0, REFUSED), (8, REFUSED), (9, ACCEPTED)] {
        assert_eq!(
            Bench::new(true).connect("10.0.0.1:5000", hold_time, 0),
            answer
        );
    }
}

#[test]
fn a_vip_carries_nothing_from_strangers_little_of_a_flood_and_all_of_a_trusted_connection() {
    const FRAMES: u32 = 40_000;
    let flood = |from: fn(u32) -> SocketAddr, flags| {
        let mut bench = Bench::new(false);
        let listing = Listing {
            cookie_key: Some(CookieKey([1; 16])),
            flows: [(Flow::new(SERVICE.parse().unwrap(), host(0)), Trust::Full)].into(),
        };
        (bench.vip_port().directory).replace(cluster::hashed_slot(host(0).ip()), Arc::new(listing));
        (0..FRAMES).for_each(|number| bench.forge(from(number), flags));
        let (answers, carried) = bench.pass(Duration::ZERO);
        bench.forge(host(1 << 20), flags);
        (
            answers.len() as u32,
            carried,
            bench.pass(Duration::ZERO).1 > 0,
        )
    };
    let (_, all, _) = flood(|_| host(0), Flags::ACK);
    assert!(flood(|_| host(0), Flags::SYN).0 < 5);
    let other_ports = |number| (host(0).ip(), 10_000 + number as u16).into();
    for flags in [Flags::SYN, Flags::ACK, Flags::RST] {
        assert_eq!(flood(|_| ([11, 0, 0, 1], 5000).into(), flags).1, 0);
        assert!((1..all / 5).contains(&flood(host, flags).1));
        let (answers, carried, others_pass) = flood(other_ports, flags);
        assert!(carried < all / 16 && others_pass);
        assert_eq!(answers > FRAMES * 9 / 10, flags == Flags::SYN);
    }
}

#[test]
fn a_peers_own_segments_pass_a_vip_in_a_blind_flood_in_its_name() {
    let (key, service, peer) = (CookieKey([1; 16]), SERVICE.parse().unwrap(), host(0));
    let flooded = Trust::Near(tcp::RoughPosition::new(1 << 31, 1 << 30));
    let marked = key.mark(service, peer, 5).wrapping_add(1);
    for (trust, ack) in [(None, marked), (Some(flooded), (1 << 30) - 1)] {
        let mut bench = Bench::new(false);
        let listing = Listing {
            cookie_key: Some(key),
            flows: BTreeMap::from_iter(trust.map(|it| (Flow::new(service, peer), it))),
        };
        (bench.vip_port().directory).replace(cluster::hashed_slot(peer.ip()), Arc::new(listing));
        (0..10_000).for_each(|_| bench.forge(peer, Flags::ACK));
        bench.pass(Duration::ZERO);
        for (seq, ack, passes) in [(1 << 31, 7, false), (1 << 31, ack, true)] {
            let mut transmit = call(peer, bench.now).poll_transmit(bench.now).unwrap();
            (transmit.flags, transmit.seq, transmit.ack) = (Flags::ACK, seq, ack);
            bench.send(transmit);
            assert_eq!(bench.pass(Duration::ZERO).1 > 0, passes, "{trust:?}");
        }
    }
}

#[test]
fn so_does_the_last_ack_of_a_handshake_that_began_under_the_key_before() {
    let (mut bench, peer) = (Bench::new(false), host(0));
    for number in [1, 2, 3, 3] {
        let listing = Listing {
            cookie_key: Some(CookieKey([number; 16])),
            ..Listing::default()
        };
        (bench.vip_port().directory).replace(cluster::hashed_slot(peer.ip()), Arc::new(listing));
    }
    (0..10_000).for_each(|_| bench.forge(peer, Flags::ACK));
    bench.pass(Duration::ZERO);
    for (number, passes) in [(1, false), (2, true), (3, true)] {
        let isn = CookieKey([number; 16]).mark(SERVICE.parse().unwrap(), peer, 5);
        let mut transmit = call(peer, bench.now).poll_transmit(bench.now).unwrap();
        (transmit.flags, transmit.ack) = (Flags::ACK, isn + 1);
        bench.send(transmit);
        assert_eq!(bench.pass(Duration::ZERO).1 > 0, passes, "{number}");
    }
}

/// A node that knows so many flooded connections, all with the numbers that [`Bench::forge`] gives.
fn vip_with_flooded(count: u32) -> Bench {
    let mut bench = Bench::new(false);
    let mut listings = BTreeMap::<_, Listing>::new();
    for peer in (0..count).map(host) {
        let (flow, position) = (
            Flow::new(SERVICE.parse().unwrap(), peer),
            tcp::RoughPosition::new(0, 0),
        );
        let listing = listings.entry(cluster::hashed_slot(peer.ip())).or_default();
        listing.flows.insert(flow, Trust::Near(position));
    }
    for (slot, listing) in listings {
        bench.vip_port().directory.replace(slot, Arc::new(listing));
    }
    bench
}

#[test]
fn floods_with_the_right_numbers_stop_no_other_flooded_connection_at_a_vip() {
    let mut bench = vip_with_flooded(500);
    for _ in 0..100 {
        (100..500).for_each(|own| bench.forge(host(own), Flags::ACK));
    }
    while bench.pass(Duration::ZERO).1 > 0 {}
    for bystander in 0..100 {
        bench.forge(host(bystander), Flags::ACK);
        assert!(bench.pass(Duration::ZERO).1 > 0, "{bystander}");
    }
}

#[test]
fn a_flood_with_the_right_numbers_is_put_out_of_the_queue_of_flooded_connections() {
    for own in [1, 100] {
        let mut bench = vip_with_flooded(10 + own);
        for (frames, ms) in [(20_000, 100), (0, 2000)] {
            (0..frames).for_each(|it| bench.forge(host(10 + it % own), Flags::ACK));
            (0..100).for_each(|it| bench.forge(host(it % 10), Flags::ACK));
            bench.pass(Duration::from_millis(ms));
            let spec = bench.worker.poll_filter_spec().unwrap();
            let queued = spec.flows().filter(|(it, _)| !spec.loud.contains(it));
            let queued = Vec::from_iter(queued.map(|(flow, _)| flow.remote));
            assert!((0..10).all(|it| queued.contains(&host(it))));
            let flooders = queued.len() as u32 - 10;
            assert!(if frames > 0 {
                flooders <= own / 5
            } else {
                flooders == own
            });
        }
    }
}

/// It gets 940 frames with about the right number of a blind flood of 800,000 a second.
#[test]
fn a_bystander_that_is_taken_for_loud_is_still_told_from_a_blind_flood() {
    let mut bench = vip_with_flooded(301);
    (0..3000).for_each(|it| bench.forge(host(1 + it % 300), Flags::ACK));
    (0..940).for_each(|_| bench.forge(host(0), Flags::ACK));
    bench.pass(Duration::from_millis(100));
    let spec = bench.worker.poll_filter_spec().unwrap();
    assert!(spec.flows().all(|(_, it)| matches!(it, Trust::Near(_))));
}

#[test]
fn tags_are_the_same_in_all_slots_and_last_no_longer_than_cookies() {
    let (mut bench, mut seen) = (Bench::new(true), Vec::new());
    for _ in 0..4 {
        (0..2).for_each(|_| _ = bench.pass(Duration::from_millis(100)));
        let [tags, earlier] = bench.worker.poll_filter_spec().unwrap().tag_keys;
        assert!(seen.last().is_none_or(|&it| it == earlier));
        let mut listings = bench.vip_port().directory.listings.iter();
        assert!(listings.all(|it| it.cookie_key.unwrap().tags() == tags));
        assert!(!seen.contains(&tags));
        seen.push(tags);
        bench.pass(Duration::from_secs(60));
    }
    (0..2).for_each(|_| _ = bench.pass(Duration::from_millis(100)));
    let [tags, _] = bench.worker.poll_filter_spec().unwrap().tag_keys;
    (0..250).for_each(|_| _ = bench.pass(crate::clock::TICK));
    assert_eq!(bench.worker.poll_filter_spec().unwrap().tag_keys, [tags; 2]);
}

#[test]
fn a_flooded_connection_is_not_trusted_until_the_flood_has_stopped() {
    let (mut bench, peer) = (Bench::new(true), "10.0.0.1:5000");
    assert_eq!(bench.connect(peer, 90, 0), ACCEPTED);
    let flow = Flow::new(SERVICE.parse().unwrap(), peer.parse().unwrap());
    for (per_tick, ticks, is_trusted) in [
        (1, 60, true),
        (100, 8, false),
        (0, 100, false),
        (0, 120, true),
    ] {
        for _ in 0..ticks {
            (0..per_tick).for_each(|_| bench.forge(flow.remote, Flags::ACK));
            bench.pass(Duration::from_millis(50));
        }
        assert_eq!(bench.vip_port().directory.trusts(flow), is_trusted);
    }
}

#[test]
fn an_address_that_stands_out_of_a_flood_is_named_until_that_has_stopped() {
    let mut bench = Bench::new(true);
    for number in 1..3000 {
        bench.forge(host(number), Flags::ACK);
        bench.forge(host(0), Flags::ACK);
    }
    for (ms, noisy) in [(100, vec![host(0).ip()]), (2000, Vec::new())] {
        bench.pass(Duration::from_millis(ms));
        assert_eq!(bench.worker.poll_filter_spec().unwrap().noisy, noisy);
    }
}

/// A frame for a peer, as an owner hands it to a standby.
fn relayed(bench: &Bench) -> Bytes {
    let mut transmit = call("10.0.0.1:1000".parse().unwrap(), bench.now)
        .poll_transmit(bench.now)
        .unwrap();
    (transmit.src, transmit.dst) = (transmit.dst, transmit.src);
    bench.peers.frames_to_relay(transmit, TTL, None)[0]
        .to_vec()
        .into()
}

#[test]
fn a_standby_sends_nothing_from_a_tenure_that_has_ended() {
    let mut bench = Bench::new(false);
    let frame = relayed(&bench);
    for (from, tenure, count) in [("b", 1, 1), ("b", 0, 0), ("c", 1, 0)] {
        let message = Relayed::Outbound(Tenure(tenure), &frame[..]).encode();
        (bench.worker).handle_message(NodeId::of(from), Lane::Packets, message, bench.now);
        let (sent, _) = bench.pass(Duration::from_millis(1));
        let sent = sent.iter().filter(|it| it.ends_with(&frame[22..]));
        assert_eq!(sent.count(), count, "{from} in tenure {tenure}");
    }
}

#[test]
fn an_owner_without_a_lease_hands_its_standby_nothing() {
    use crate::bus::{Bus, Stage, Threads};
    use crate::messages::ToSteering;
    let bench = Bench::new(true);
    let (now, frame) = (bench.now, relayed(&bench));
    let (mut bus, until) = (Bus::new(Threads::new(1)), now + Duration::from_secs(1));
    let mut steering = crate::ingress::Steering::new(Setup {
        name: "a".into(),
        mac: NODE.0,
        mtu: 1500,
        seed: 1,
    });
    steering.follow(&View::lone(Config::parse(CONFIG).unwrap()), &mut bus, now);
    steering.handle(ToSteering::Lease(until), &mut bus, now);
    for (at, is_sent) in [(now, true), (until, false)] {
        let relay = ToSteering::Relay(NodeId::of("b"), Tenure(1), frame.clone());
        steering.handle(relay, &mut bus, at);
        assert_eq!(steering.poll_carried().is_some(), is_sent);
    }
}

#[test]
fn the_kernel_is_given_a_pin_only_while_the_gateway_answers_at_that_mac() {
    let (mut bench, gateway) = (Bench::new(true), IpAddr::from([198, 18, 0, 9]));
    bench.peers.hold_vips(vec![gateway], bench.now);
    for (answers, pins) in [(true, vec![(gateway, ROUTER)]), (false, Vec::new())] {
        for _ in 0..20 {
            for frame in bench.pass(crate::TICK).0.iter().filter(|_| answers) {
                bench.peers.receive(frame, bench.now);
            }
            while let Some(frame) = bench.peers.poll_frame(bench.now).filter(|_| answers) {
                bench.worker.handle_packet(&frame.to_vec(), bench.now);
            }
        }
        assert_eq!(bench.worker.kernel_pins(), pins);
    }
}
