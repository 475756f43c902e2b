//! The network between the two ends, and the clock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stratus_tcp::{Connection, Flags, Settings, Stats, Transmit};

use crate::end::End;

const ONE_WAY: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Setup {
    pub(crate) seed: u64,
    pub(crate) isns: [u32; 2],
    pub(crate) stream_bytes: [u64; 2],
    pub(crate) window_bytes: u64,
    pub(crate) loss: f64,
    pub(crate) duplication: f64,
    pub(crate) jitter: Duration,
    pub(crate) sack: bool,
    pub(crate) scaling: bool,
    pub(crate) signed: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            seed: 0,
            isns: [0, 0],
            stream_bytes: [0, 0],
            window_bytes: 1 << 20,
            loss: 0.0,
            duplication: 0.0,
            jitter: Duration::ZERO,
            sack: true,
            scaling: true,
            signed: false,
        }
    }
}

pub(crate) struct World {
    setup: Setup,
    rng: StdRng,
    now: Instant,
    ends: [End; 2],
    /// The end that is dead, and hears and says nothing.
    away: Option<usize>,
    /// Segments by their time of arrival and a serial number: whom for, header, payload.
    network: BTreeMap<(Instant, u64), (usize, Transmit, Vec<u8>)>,
    serial: u64,
}

impl World {
    /// Runs until both ends have committed the handshake.
    pub(crate) fn open(setup: Setup) -> Self {
        let now = Instant::now();
        let settings = Settings {
            mtu: 1500,
            signed: setup.signed,
        };
        let (local, remote) = (
            "192.0.2.1:4000".parse().unwrap(),
            "192.0.2.2:179".parse().unwrap(),
        );
        let mut active = Connection::connect(local, remote, setup.isns[0], settings, now);
        let syn = strip_options(active.poll_transmit(now).unwrap(), &setup);
        let passive = Connection::accept(&syn.as_segment(&[]), setup.isns[1], settings, now);
        let end = |connection, bytes| End::new(connection, settings, bytes, setup.window_bytes);
        let mut world = Self {
            setup,
            rng: StdRng::seed_from_u64(setup.seed),
            now,
            ends: [
                end(active, setup.stream_bytes[0]),
                end(passive, setup.stream_bytes[1]),
            ],
            away: None,
            network: BTreeMap::new(),
            serial: 0,
        };
        assert!(world.run_until(Duration::from_secs(10), |ends| {
            ends.iter().all(End::is_open)
        }));
        world
    }

    pub(crate) fn stats(&self, end: usize) -> Stats {
        self.ends[end].connection.stats()
    }

    pub(crate) fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    pub(crate) fn take_over(&mut self, end: usize, outage: Duration) {
        self.away = Some(end);
        self.run_for(outage);
        self.away = None;
        self.ends[end].resume(&mut self.rng, self.now);
    }

    pub(crate) fn set_window(&mut self, end: usize, bytes: u64) {
        self.ends[end].window_bytes = bytes;
    }

    pub(crate) fn delivers_within(&mut self, from: usize, time: Duration) -> bool {
        self.run_until(time, |ends| ends[1 - from].has_whole_stream())
    }

    pub(crate) fn finish_within(&mut self, time: Duration) -> bool {
        self.run_until(time, |ends| ends.iter().all(End::is_done))
            && [self.ends[1].received(), self.ends[0].received()] == self.setup.stream_bytes
    }

    fn run_until(&mut self, limit: Duration, done: impl Fn(&[End; 2]) -> bool) -> bool {
        let stop_at = self.now + limit;
        loop {
            let mut next = stop_at;
            for end in (0..2)
                .filter(|end| self.away != Some(*end))
                .collect::<Vec<_>>()
            {
                for transmit in self.ends[end].step(&mut self.rng, self.now) {
                    self.carry(1 - end, transmit);
                }
                next = next.min(self.ends[end].deadline().unwrap_or(next));
            }
            if done(&self.ends) || self.now == stop_at {
                return done(&self.ends);
            }
            self.now = next;
            if let Some(first) = self
                .network
                .first_entry()
                .filter(|first| first.key().0 <= next)
            {
                self.now = first.key().0;
                let (to, header, payload) = first.remove();
                if self.away != Some(to) {
                    self.ends[to]
                        .connection
                        .handle_segment(&header.as_segment(&payload), self.now);
                }
            }
        }
    }

    /// Cuts a transmit into segments as a device would, and exposes each to the network.
    fn carry(&mut self, to: usize, transmit: Transmit) {
        let transmit = strip_options(transmit, &self.setup);
        let (payload, mss) = (transmit.payload.concat(), usize::from(transmit.mss).max(1));
        for start in (0..payload.len().max(1)).step_by(mss) {
            let end = payload.len().min(start + mss);
            let mut header = Transmit {
                payload: Default::default(),
                options: transmit.options.clone(),
                ..transmit
            };
            header.seq = header.seq.wrapping_add(start as u32);
            if end < payload.len() {
                header.flags -= Flags::FIN;
            }
            let copies = u8::from(!self.rng.random_bool(self.setup.loss))
                + u8::from(self.rng.random_bool(self.setup.duplication));
            for _ in 0..copies {
                let at = self.now + ONE_WAY + self.setup.jitter.mul_f64(self.rng.random());
                self.serial += 1;
                self.network.insert(
                    (at, self.serial),
                    (to, header.clone(), payload[start..end].to_vec()),
                );
            }
        }
    }
}

/// Makes both ends believe that the other is an old stack.
fn strip_options(mut transmit: Transmit, setup: &Setup) -> Transmit {
    transmit.options.sack_permitted &= setup.sack;
    transmit.options.window_scale.take_if(|_| !setup.scaling);
    transmit
}
