//! Multihop BFD for the peers that the lab plays, at 100 ms x 3. It shares no code with the reflector.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rig::{Rig, SERVICE_V4};
use socket2::{Domain, Socket, Type};

use crate::raw_peer::lock;

const PORT: u16 = 4784;
const INTERVAL_US: u32 = 100_000;
const BETWEEN_PACKETS: Duration = Duration::from_millis(80);
const DOWN: u8 = 1;
const INIT: u8 = 2;
const UP: u8 = 3;
const POLL: u8 = 0x20;
const FINAL: u8 = 0x10;

/// One thread speaks for all, until this is dropped.
pub(super) struct Speakers(Arc<Mutex<Vec<End>>>);

struct End {
    address: Ipv4Addr,
    socket: UdpSocket,
    state: u8,
    theirs: u32,
    /// When the reflector's detection time ends.
    deadline: Option<Instant>,
    failure: Option<&'static str>,
}

impl Speakers {
    pub(super) fn start(rig: &Rig, addresses: impl Iterator<Item = Ipv4Addr>) -> Result<Speakers> {
        let open = |address| {
            let socket = rig
                .peers()
                .run(|| Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None))??;
            // The spine of a routed fabric has the port too.
            socket.set_reuse_address(true)?;
            socket.bind(&SocketAddr::from((address, PORT)).into())?;
            Ok(End {
                address,
                socket: socket.into(),
                state: DOWN,
                theirs: 0,
                deadline: None,
                failure: None,
            })
        };
        let ends = Arc::new(Mutex::new(addresses.map(open).collect::<Result<Vec<_>>>()?));
        let shared = Arc::downgrade(&ends);
        thread::spawn(move || {
            while let Some(ends) = shared.upgrade() {
                let began = Instant::now();
                lock(&ends).iter_mut().for_each(End::take_turn);
                thread::sleep(
                    BETWEEN_PACKETS
                        .saturating_sub(began.elapsed())
                        .max(BETWEEN_PACKETS / 10),
                );
            }
        });
        Ok(Speakers(ends))
    }

    /// Fails unless every session is up, and has never gone down.
    pub(super) fn check(&self) -> Result<()> {
        for End {
            address,
            state,
            failure,
            ..
        } in lock(&self.0).iter()
        {
            if let Some(failure) = failure {
                bail!("the BFD of {address} went down, as {failure}");
            }
            ensure!(*state == UP, "the BFD of {address} is not up");
        }
        Ok(())
    }

    /// The first peer sends as fast as it can: its own packet, and some with a wrong discriminator or none.
    pub(super) fn flood(&self, time: Duration) -> Result<()> {
        let (socket, packets) = {
            let first = &lock(&self.0)[0];
            let kinds = [(UP, first.theirs), (DOWN, first.theirs ^ 1), (DOWN, 0)];
            (
                first.socket.try_clone()?,
                kinds.map(|(state, theirs)| packet(state << 6, theirs)),
            )
        };
        let end = Instant::now() + time;
        while Instant::now() < end {
            packets
                .iter()
                .for_each(|it| _ = socket.send_to(it, (SERVICE_V4, PORT)));
        }
        Ok(())
    }
}

fn packet(flags: u8, theirs: u32) -> Vec<u8> {
    let words = [
        u32::from_be_bytes([0x20, flags, 3, 24]),
        1,
        theirs,
        INTERVAL_US,
        INTERVAL_US,
        0,
    ];
    words.map(u32::to_be_bytes).concat()
}

impl End {
    fn take_turn(&mut self) {
        let (mut bytes, mut answer, began) = ([0; 24], 0, Instant::now());
        while let Ok(24) = self.socket.recv(&mut bytes) {
            let word = |at: usize| u32::from_be_bytes(bytes.as_chunks().0[at]);
            let interval = Duration::from_micros(word(3).max(INTERVAL_US).into());
            (self.theirs, self.deadline) =
                (word(1), Some(Instant::now() + interval * bytes[2].into()));
            answer |= FINAL * u8::from(bytes[1] & POLL != 0);
            match (self.state, bytes[1] >> 6) {
                (DOWN, DOWN) => self.state = INIT,
                (DOWN, INIT) | (INIT, INIT | UP) => self.state = UP,
                (UP, ..=DOWN) => self.failure = self.failure.or(Some("the reflector said so")),
                _ => {}
            }
        }
        if self.state == UP && self.deadline < Some(began) {
            self.failure = self.failure.or(Some("the reflector fell silent"));
        }
        // A peer that has been silenced has no route.
        _ = (self.socket).send_to(
            &packet(self.state << 6 | answer, self.theirs),
            (SERVICE_V4, PORT),
        );
    }
}
