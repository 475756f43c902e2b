//! A peer whose ACKs say whatever it likes. It may waste its own time, but not our memory, and the
//! stream must come through once it has mended its ways.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::prelude::*;
use stratus_tcp::{Connection, Flags, Opened, Position, Settings, Transmit};

struct Peer {
    ours: Connection,
    stream: Bytes,
    now: Instant,
    /// The offset after the furthest byte that it has been sent.
    highest: u32,
    /// The sequence number of offset 0.
    first: u32,
}

impl Peer {
    fn new(sack: bool, remote_mss: u16, bytes: usize, first: u32) -> Peer {
        let opened = Opened {
            local: "192.0.2.1:179".parse().unwrap(),
            remote: "192.0.2.2:4000".parse().unwrap(),
            local_isn: first.wrapping_sub(1),
            remote_isn: u32::MAX,
            remote_mss,
            local_scale: 7,
            remote_scale: 14,
            sack,
        };
        let (mtu, signed, now) = (1500, false, Instant::now());
        let mut ours =
            Connection::resume(opened, Position::default(), Settings { mtu, signed }, now);
        let stream = Bytes::from_iter((0..bytes).map(|at| (at % 253) as u8));
        ours.send(stream.clone());
        Peer {
            ours,
            stream,
            now,
            highest: 0,
            first,
        }
    }

    fn say(&mut self, ack: u32, window: u16, sack: &[(u32, u32)]) {
        let (mut it, seq) = (self.ours.abort(), |at| self.first.wrapping_add(at));
        (it.flags, it.seq, it.ack, it.window) = (Flags::ACK, 0, seq(ack), window);
        it.options.sack = sack.iter().map(|it| (seq(it.0), seq(it.1))).collect();
        self.ours.handle_segment(&it.as_segment(&[]), self.now);
    }

    /// Returns the ranges that it has been sent meanwhile.
    fn wait(&mut self, micros: u64) -> Vec<(u32, u32)> {
        self.now += Duration::from_micros(micros);
        let sent =
            Vec::from_iter(std::iter::from_fn(|| self.ours.poll_transmit(self.now)).take(100_000));
        assert!(sent.len() < 100_000, "it never stops sending");
        assert!(
            self.ours.deadline().is_none_or(|at| at > self.now),
            "it spins"
        );
        let range = |it: &Transmit| {
            let (payload, at) = (it.payload.concat(), it.seq.wrapping_sub(self.first));
            assert!(self.stream[at as usize..].starts_with(&payload));
            (at, at + payload.len() as u32)
        };
        let ranges = Vec::from_iter(sent.iter().filter(|it| it.payload_len() > 0).map(range));
        self.highest = ranges.iter().fold(self.highest, |most, it| most.max(it.1));
        ranges
    }
}

#[test]
fn a_peer_that_never_admits_to_the_first_byte_is_not_sent_everything() {
    let wraps = u32::MAX - (1 << 20);
    for (sack, mss, first) in [
        (true, 1460, 0),
        (false, 1460, 0),
        (true, 89, wraps),
        (false, 1001, wraps),
    ] {
        let mut peer = Peer::new(sack, mss, 40 << 20, first);
        for _ in 0..40_000 {
            let all_but_one = [(1, peer.highest)];
            peer.say(0, u16::MAX, if sack { &all_but_one } else { &[] });
            peer.wait(2);
        }
        assert!(
            (1 << 20..=24 << 20).contains(&peer.highest),
            "{}",
            peer.highest
        );
    }
}

#[test]
fn whatever_a_peer_has_said_the_stream_ends_once_it_tells_the_truth() {
    lie_and_recant([1, 536, 1460], 0);
}

#[test]
fn so_it_does_with_odd_segments_whose_numbers_wrap() {
    lie_and_recant([89, 537, u16::MAX], u32::MAX - 100_000);
}

fn lie_and_recant(sizes: [u16; 3], first: u32) {
    const BYTES: u32 = 1 << 20;
    for seed in 0..400 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (sack, mss) = (rng.random_bool(0.7), *sizes.choose(&mut rng).unwrap());
        let mut peer = Peer::new(sack, mss, BYTES as usize, first);
        let [stride, block, pause] = [14, 14, 21].map(|most| 1 << rng.random_range(1..most));
        // It is 2 ms away, and begins by telling the truth.
        peer.say(0, 99, &[]);
        peer.wait(0);
        peer.wait(2000);
        let (mut acked, shuts) = (peer.highest, rng.random::<f64>().powi(3));
        peer.say(acked, 99, &[]);
        for _ in 0..rng.random_range(0..1000) {
            if rng.random_bool(0.3) {
                acked = (acked + rng.random_range(0..stride)).min(BYTES);
            }
            let blocks = [(); 4].map(|()| {
                let start = rng.random_range(acked.saturating_sub(9)..=peer.highest.max(acked) + 9);
                (start, start + rng.random_range(0..block))
            });
            let window = rng.random_range(1..99) * u16::from(!rng.random_bool(shuts));
            peer.say(acked, window, &blocks[..rng.random_range(0..=4)]);
            peer.wait(rng.random_range(0..pause).into());
        }

        // It has dropped all that it had SACKed.
        let (mut held, began) = (BTreeMap::new(), peer.now);
        peer.say(acked, 99, &[]);
        while acked < BYTES {
            assert!(
                peer.now < began + Duration::from_secs(10),
                "seed {seed}: stuck at {acked}, with {:?}",
                peer.ours.stats()
            );
            for (start, end) in peer.wait(2000) {
                held.insert(start, end.max(held.get(&start).copied().unwrap_or(0)));
                while let Some(first) = held.first_entry().filter(|it| *it.key() <= acked) {
                    acked = acked.max(first.remove());
                }
                peer.say(
                    acked,
                    99,
                    &[(start, end)][..usize::from(sack && start > acked)],
                );
            }
        }
    }
}
