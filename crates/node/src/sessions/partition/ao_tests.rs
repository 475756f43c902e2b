//! TCP-AO, packet by packet, where a segment has no session or its numbers have wrapped.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ao::{MasterKey, Stream, Streams};
use config::Config;
use tcp::{Flags, Transmit};
use wire::{Inbound, Packet, Port, Signing};

use super::tests::lone_node_with;
use crate::Worker;
use crate::segments::Outbound;
use crate::sessions::session::tests::{CONFIG, taken_over};
use crate::sessions::session::{Replica, Session};

const ISN: u32 = u32::MAX - 5;
const CHAIN: &str = "
key_chain.c.key.1 = { password = 'first', algorithm = 'hmac-sha-1-96' }
key_chain.c.key.2 = { password = 'second', algorithm = 'aes-128-cmac-96' }";

struct Bench {
    worker: Worker,
    config: Arc<Config>,
    port: Port,
    ends: [SocketAddr; 2],
    now: Instant,
}

impl Bench {
    fn new() -> Bench {
        let now = Instant::now();
        let text = CONFIG.replace("max_prefixes = 2000", "key_chain = 'c', passive = true") + CHAIN;
        let (mut worker, tcp) = (
            lone_node_with(&text, now),
            taken_over(Vec::new(), now).transport.tcp,
        );
        let port = Port::new(wire::Layout {
            mac: wire::Mac([2; 6]),
            addresses: vec![tcp.local().ip()],
            gateways: Vec::new(),
            on_link: Vec::new(),
        });
        let (config, ends) = (
            worker.slots().view.config.clone(),
            [tcp.remote(), tcp.local()],
        );
        Bench {
            worker,
            config,
            port,
            ends,
            now,
        }
    }

    fn key(&self, id: u8) -> Arc<MasterKey> {
        let chain = self
            .config
            .peer(self.ends[0].ip())
            .unwrap()
            .group
            .keys
            .as_ref();
        chain.unwrap().key(id).unwrap().ao().unwrap().clone()
    }

    /// The peer signs with the first key and asks for it, so all answers must have that one, and the right MAC.
    fn exchange(&mut self, flags: Flags, [seq, ack]: [u32; 2], streams: Streams) -> Vec<Transmit> {
        let ([src, dst], key) = (self.ends, self.key(1));
        let (options, payload) = Default::default();
        let transmit = Transmit {
            src,
            dst,
            seq,
            ack,
            flags,
            window: 1000,
            options,
            payload,
            mss: 1000,
        };
        let signing = Signing::Ao {
            key: key.clone(),
            wanted_id: 1,
            streams,
        };
        let frame = self
            .port
            .frames_to_relay(transmit, 64, Some(signing))
            .remove(0);
        let slots = self.worker.slots();
        slots.handle_packet(Inbound::Tcp(Packet::in_frame(&frame).unwrap()), self.now);
        (0..3).for_each(|_| _ = slots.step(true, Default::default(), self.now));
        let mut answers = Vec::new();
        for sent in slots.output.packets.drain(..) {
            let Outbound::Segment(transmit, signing) = sent else {
                continue;
            };
            for frame in self.port.frames_to_relay(transmit.clone(), 64, signing) {
                let packet = Packet::in_frame(&frame).unwrap();
                assert!(packet.verify_ao(&key, streams), "{transmit:?}");
                assert_eq!(packet.key_ids().unwrap().wanted, 2);
            }
            answers.push(transmit);
        }
        answers
    }

    /// Returns the cluster's ISN.
    fn call(&mut self) -> u32 {
        let answers = self.exchange(Flags::SYN, [ISN, 0], streams(0));
        assert_eq!(answers[0].flags, Flags::SYN | Flags::ACK);
        answers[0].seq
    }

    fn acknowledge(&mut self, isn: u32, bytes: u32) -> Vec<Transmit> {
        let numbers = [ISN, isn].map(|it| it.wrapping_add(1 + bytes));
        self.exchange(Flags::ACK, numbers, streams(isn))
    }
}

/// As the peer sees them.
fn streams(cluster_isn: u32) -> Streams {
    let [ours, theirs] = [ISN, cluster_isn].map(Stream::new);
    Streams { ours, theirs }
}

#[test]
fn a_cookie_opens_a_session() {
    let mut bench = Bench::new();
    let each = (1..=5).map(|port| {
        bench.ends[0].set_port(port);
        bench.call()
    });
    let isn = Vec::from_iter(each)[4];
    let [remote, local] = bench.ends;
    let owner = bench
        .worker
        .slots()
        .owned
        .get_mut(cluster::hashed_slot(remote.ip()));
    assert!(owner.unwrap().handshakes.find(local, remote).is_none());
    let open = bench.acknowledge(isn, 0);
    assert!(open.iter().any(|it| it.payload_len() > 19));
}

#[test]
fn a_segment_is_reset_only_if_the_isns_of_its_connection_are_known() {
    let mut bench = Bench::new();
    let flags = |answers: Vec<Transmit>| Vec::from_iter(answers.iter().map(|it| it.flags));
    // An owner has died in the handshake, or long after it.
    assert_eq!(flags(bench.acknowledge(77, 0)), [Flags::RST]);
    assert_eq!(flags(bench.acknowledge(77, 19)), []);
    assert_eq!(
        bench
            .worker
            .slots()
            .refusals
            .stats()
            .counters
            .bad_signatures,
        0
    );

    let isn = bench.call();
    bench.acknowledge(isn, 0);
    let slots = bench.worker.slots();
    for session in slots.sessions_mut() {
        session.replica.is_damaged = true;
        session.end_if_damaged();
    }
    for _ in 0..10 {
        bench.now += Duration::from_millis(50);
        slots.tick(false, |_| false, bench.now);
        slots.step(true, Default::default(), bench.now);
    }
    assert_eq!(slots.sessions().count(), 0);
    assert_eq!(flags(bench.acknowledge(isn, 19)).last(), Some(&Flags::RST));
}

#[test]
fn both_extensions_pass_a_hand_over_and_a_takeover() {
    let mut bench = Bench::new();
    let (isn, [received, sent]) = (u32::MAX - 9, [(3 << 32) + 2, (5 << 32) + 4]);
    let mut replica = taken_over(Vec::new(), bench.now).replica;
    (replica.origin.tcp.local_isn, replica.origin.tcp.remote_isn) = (isn, ISN);
    replica.origin.key = Some(config::Key::Ao(bench.key(1)));
    let mut portable = replica.to_portable(sent);
    assert_eq!(portable.requires, [handover::TCP_AO]);
    let connection = portable.connection.as_mut().unwrap();
    (connection.parsed, connection.output) = (received, bgp::KEEPALIVE.repeat(200).into());
    let replica = Replica::from_portable(replica.id, &portable, &bench.config).unwrap();
    let session = Session::adopt(replica, &bench.config, 1500, bench.now);
    bench.worker.slots().insert(session);

    let mut streams = streams(isn);
    (streams.ours.offset, streams.theirs.offset) = (received, sent);
    let numbers = [(ISN, received), (isn, sent)].map(|(isn, at)| isn.wrapping_add(1 + at as u32));
    let answers = [(); 2]
        .map(|()| bench.exchange(Flags::ACK, numbers, streams))
        .concat();
    assert!(answers.iter().any(|it| it.payload_len() >= 1000));
    let refused = |it: &mut Bench| it.worker.slots().refusals.stats().counters.bad_signatures;
    assert_eq!(refused(&mut bench), 0);
    // The same numbers, 4 GB earlier.
    streams.ours.offset -= 1 << 32;
    bench.exchange(Flags::ACK, numbers, streams);
    assert_eq!(refused(&mut bench), 1);
}
