//! The least that a node does: a port and some connections on a packet socket, committing at once.

use std::collections::VecDeque;
use std::io::{IoSlice, Read};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use smallvec::SmallVec;
use socket2::Socket;
use stratus_wire::{Batch, Inbound, Layout, Mac, Outgoing, Port};
use tcp::{Connection, Event, Opened, Position, Settings};

use crate::{stream, system};

const SEND_BUFFER_BYTES: u64 = 1 << 20;
/// Every stream wraps its sequence numbers early.
const ISS: u32 = u32::MAX - 100_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Plan {
    pub(crate) send_bytes: u64,
    /// How much is queued for each connection between two polls.
    pub(crate) step_bytes: u64,
    pub(crate) window_bytes: u64,
    pub(crate) key: Option<&'static [u8]>,
    /// Whether the kernel's address counts as on the link, or as beyond a gateway.
    pub(crate) on_link: bool,
    /// Every so many frames one is dropped, in each direction.
    pub(crate) lose_one_in: u64,
    pub(crate) wake: bool,
    /// None of the peer's segments arrives.
    pub(crate) is_deaf: bool,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            send_bytes: 0,
            step_bytes: SEND_BUFFER_BYTES,
            window_bytes: 1 << 20,
            key: None,
            on_link: false,
            lose_one_in: u64::MAX,
            wake: true,
            is_deaf: false,
        }
    }
}

pub(crate) struct Session {
    pub(crate) connection: Connection,
    opened: Option<Opened>,
    written: u64,
    closed: bool,
    peer_fin: bool,
    finished: bool,
    pub(crate) reset: bool,
}

impl Session {
    fn new(connection: Connection) -> Self {
        Self {
            connection,
            opened: None,
            written: 0,
            closed: false,
            peer_fin: false,
            finished: false,
            reset: false,
        }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.finished && self.peer_fin
    }

    fn advance(&mut self, plan: &Plan) {
        let connection = &mut self.connection;
        while let Some(event) = connection.poll_event() {
            match event {
                Event::Opened(opened) => {
                    self.opened = Some(opened);
                    connection.commit_open();
                }
                Event::Data(data) => {
                    stream::check(connection.committed_input(), &data);
                    connection.commit_input(connection.committed_input() + data.len() as u64);
                }
                Event::PeerFin => {
                    self.peer_fin = true;
                    connection.commit_peer_fin();
                }
                Event::Finished => self.finished = true,
                Event::Reset => self.reset = true,
            }
        }
        connection.set_receive_limit(connection.committed_input() + plan.window_bytes);
        if self.opened.is_some() && !self.closed && connection.unsent() < SEND_BUFFER_BYTES {
            let end = plan.send_bytes.min(self.written + plan.step_bytes);
            stream::pieces(self.written, end).for_each(|piece| connection.send(piece));
            (self.written, self.closed) = (end, end == plan.send_bytes);
            if self.closed {
                connection.close();
            }
        }
    }
}

pub(crate) struct Speaker {
    pub(crate) plan: Plan,
    pub(crate) sessions: Vec<Session>,
    socket: Socket,
    port: Port,
    out: VecDeque<Outgoing>,
    frames_in: u64,
    pub(crate) frames_out: u64,
}

impl Speaker {
    pub(crate) fn new(plan: Plan) -> Self {
        let addresses = vec![
            "198.18.0.1".parse().unwrap(),
            "2001:db8::1".parse().unwrap(),
        ];
        let kernel = vec![
            "198.18.0.254".parse().unwrap(),
            "2001:db8::fe".parse().unwrap(),
        ];
        let (gateways, on_link) = match plan.on_link {
            true => (
                Vec::new(),
                kernel.into_iter().map(ipnet::IpNet::from).collect(),
            ),
            false => (kernel, Vec::new()),
        };
        let mut port = Port::new(Layout {
            mac: Mac([2, 0, 0, 0, 0, 1]),
            addresses: addresses.clone(),
            gateways,
            on_link,
        });
        port.hold_vips(addresses, Instant::now());
        let socket = system::packet_socket();
        Self {
            plan,
            sessions: Vec::new(),
            socket,
            port,
            out: VecDeque::new(),
            frames_in: 0,
            frames_out: 0,
        }
    }

    fn settings(&self) -> Settings {
        Settings {
            mtu: 1500,
            signed: self.plan.key.is_some(),
        }
    }

    pub(crate) fn connect(&mut self, local: SocketAddr, remote: SocketAddr) {
        let connection = Connection::connect(local, remote, ISS, self.settings(), Instant::now());
        self.sessions.push(Session::new(connection));
    }

    fn miss_everything(&self, outage: Duration) {
        std::thread::sleep(outage);
        while (&self.socket).read(&mut [0; 64]).is_ok() {}
    }

    /// Hears nothing for `outage`, as when the VIP's holder dies, and then nudges every session.
    pub(crate) fn lose_vip(&mut self, outage: Duration) {
        self.miss_everything(outage);
        for session in &mut self.sessions {
            session.connection.nudge(Instant::now());
        }
    }

    /// Is dead for `outage`, and then resumes every session from what a journal would hold.
    pub(crate) fn take_over(&mut self, outage: Duration) {
        self.miss_everything(outage);
        let settings = self.settings();
        for session in &mut self.sessions {
            let acked = session.connection.acked().saturating_sub(100_000);
            let at = Position {
                received: session.connection.committed_input(),
                peer_fin: session.peer_fin,
                acked,
                unacked: stream::pieces(acked, session.written).collect(),
                fin: session.closed,
            };
            session.connection = Connection::resume(
                session.opened.clone().unwrap(),
                at,
                settings,
                Instant::now(),
            );
        }
    }

    pub(crate) fn abort(&mut self) {
        for session in std::mem::take(&mut self.sessions) {
            self.port.send(
                session.connection.abort(),
                255,
                self.plan.key.map(Into::into),
                &mut self.out,
                Instant::now(),
            );
        }
        self.transmit();
    }

    pub(crate) fn run_for(&mut self, time: Duration) {
        let end = Instant::now() + time;
        self.run_until(|_| Instant::now() >= end);
    }

    /// Runs until the condition holds for the sessions, and returns how long that took.
    pub(crate) fn run_until(&mut self, done: impl Fn(&[Session]) -> bool) -> Duration {
        let (start, mut buffer) = (Instant::now(), vec![0; 70_000]);
        while !done(&self.sessions) {
            assert!(start.elapsed() < Duration::from_secs(60), "stalled");
            while let Ok(len) = (&self.socket).read(&mut buffer) {
                self.receive(&buffer[..len]);
            }
            let before = self.frames_out;
            self.transmit();
            if self.frames_out == before && !done(&self.sessions) {
                system::wait_for_input(&self.socket, Duration::from_millis(1));
            }
        }
        start.elapsed()
    }

    fn receive(&mut self, frame: &[u8]) {
        let now = Instant::now();
        let Some(Inbound::Tcp(packet)) = self.port.receive(frame, now) else {
            return;
        };
        self.frames_in += 1;
        let is_lost = self.plan.is_deaf || self.frames_in.is_multiple_of(self.plan.lose_one_in);
        if !packet.verify(self.plan.key) || is_lost {
            return;
        }
        let segment = &packet.segment;
        if let Some(session) = self
            .sessions
            .iter_mut()
            .find(|s| s.connection.remote() == segment.src)
        {
            session.connection.handle_segment(segment, now);
        } else if segment.is_syn() {
            self.sessions.push(Session::new(Connection::accept(
                segment,
                ISS,
                self.settings(),
                now,
            )));
        }
    }

    fn transmit(&mut self) {
        let now = Instant::now();
        self.out
            .extend(std::iter::from_fn(|| self.port.poll_frame(now)).map(Outgoing::Frame));
        for session in &mut self.sessions {
            session.advance(&self.plan);
            let connection = &mut session.connection;
            while let Some(transmit) = connection.poll_transmit(now) {
                self.port.send(
                    transmit,
                    255,
                    self.plan.key.map(Into::into),
                    &mut self.out,
                    now,
                );
            }
            if let Some(seq) = connection.poll_wake().filter(|_| self.plan.wake) {
                self.port.wake(
                    connection.local(),
                    connection.remote(),
                    seq,
                    &mut self.out,
                    now,
                );
            }
        }
        let mut batch = Batch::default();
        batch.fill(self.out.drain(..));
        for number in 0..batch.len() {
            self.frames_out += 1;
            if !self.frames_out.is_multiple_of(self.plan.lose_one_in) {
                let parts: SmallVec<[_; 8]> = batch.parts(number).map(IoSlice::new).collect();
                self.socket.send_vectored(&parts).unwrap();
            }
        }
    }
}
