//! The heartbeat lane's messages, as UDP datagrams, so that none waits for TCP to resend another.
//!
//! The lane keeps its TCP connection. That gives each direction a key (RFC 8446, 7.5), and its end
//! shows at once that a process has crashed. The keys end with it, which shuts a removed node out.
//! A datagram is a number and a sealed message. It is taken only if its number is higher than all
//! before, so the lane may lose messages, but never repeats or reorders them. A last sealed byte
//! names the path that has failed at the sender, counting from one, or is zero.
//!
//! Each path of a link has a connected socket of its own, so that strangers cannot fill its buffer. It sends
//! through another, which is not connected: on a connected one any ICMP error fails the next send,
//! and anybody can forge those.

use std::{
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Arc, LazyLock},
    time::Instant,
};

use bytes::Bytes;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use socket2::{SockFilter, Socket, Type};
use tokio::sync::watch;
use tracing::{error, info, warn};

use super::{
    hello::HEARTBEAT_SILENCE,
    paths::{self, PathWatch},
};

/// DSCP CS6, the class of network control traffic (RFC 4594, 3.2).
const NETWORK_CONTROL: u32 = 48 << 2;
/// The highest priority in this machine's queues that needs no privilege.
const QUEUE_PRIORITY: u32 = 6;
const DATAGRAMS_PER_TURN: usize = 64;
/// So many empty messages cross the connection in the time after which the kernel would give it up.
const KEEPALIVES_PER_SILENCE: u32 = 8;
/// UDP is blocked if so many of them have come, and no datagram.
const BLOCKED_AFTER_KEEPALIVES: u32 = 2 * KEEPALIVES_PER_SILENCE;

/// One direction's key, and the number of its last datagram.
struct Direction {
    key: LessSafeKey,
    last: u64,
}

impl Direction {
    fn new(tls: &rustls::Connection, is_from_caller: bool) -> io::Result<Direction> {
        let (label, context) = (b"EXPERIMENTAL stratus heartbeats", [is_from_caller.into()]);
        let key = tls.export_keying_material([0; 32], label, Some(&context));
        Ok(Direction::with_key(&key.map_err(io::Error::other)?))
    }

    fn with_key(key: &[u8; 32]) -> Direction {
        let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has the right length");
        Direction {
            key: LessSafeKey::new(key),
            last: 0,
        }
    }

    fn seal(&mut self, message: &[u8]) -> Option<Vec<u8>> {
        self.last += 1;
        let mut sealed = message.to_vec();
        let result =
            (self.key).seal_in_place_append_tag(nonce(self.last), Aad::empty(), &mut sealed);
        result
            .ok()
            .map(|()| [&self.last.to_be_bytes(), &sealed[..]].concat())
    }

    fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (number, sealed) = datagram.split_first_chunk_mut()?;
        let number = Some(u64::from_be_bytes(*number)).filter(|&it| it > self.last)?;
        let message = self
            .key
            .open_in_place(nonce(number), Aad::empty(), sealed)
            .ok()?;
        self.last = number;
        Some(message)
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - 8..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// Each link that has a failed path holds a clone.
static FAILURES: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

/// How many nodes are heard on only one of two paths.
pub(crate) fn failed_paths() -> usize {
    Arc::strong_count(&FAILURES) - 1
}

pub(super) struct Path {
    pub(super) socket: mio::net::UdpSocket,
    /// That takes a route, which a network that is down may lack.
    is_connected: bool,
    sender: Socket,
    ends: [SocketAddr; 2],
    incoming: Direction,
}

impl Path {
    fn open(ends @ [own, other]: [SocketAddr; 2], incoming: Direction) -> io::Result<Path> {
        let bound = || {
            let socket = paths::socket(own, Type::DGRAM, true)?;
            socket.set_reuse_port(true)?;
            socket.bind(&own.into()).map(|()| socket)
        };
        let (socket, sender) = (bound()?, bound()?);
        // What no link's socket takes comes to one of these.
        sender.attach_filter(&[SockFilter::new(libc::BPF_RET as u16, 0, 0, 0)])?;
        match own {
            SocketAddr::V4(_) => sender.set_tos_v4(NETWORK_CONTROL)?,
            SocketAddr::V6(_) => sender.set_tclass_v6(NETWORK_CONTROL)?,
        }
        sender.set_priority(QUEUE_PRIORITY)?;
        Ok(Path {
            is_connected: socket.connect(&other.into()).is_ok(),
            socket: mio::net::UdpSocket::from_std(socket.into()),
            sender,
            ends,
            incoming,
        })
    }

    fn send(&mut self, datagram: &[u8]) -> bool {
        let [_, other] = self.ends;
        self.is_connected = self.is_connected || self.socket.connect(other).is_ok();
        self.sender.send_to(datagram, &other.into()).is_ok()
    }

    /// Shows each message with its number, and returns whether more may wait. Errors are ignored.
    /// They come from ICMP, which anybody can forge.
    fn read(&mut self, scratch: &mut [u8], mut each: impl FnMut(u64, &[u8])) -> bool {
        for _ in 0..DATAGRAMS_PER_TURN {
            let received = self.socket.recv(scratch);
            if matches!(&received, Err(it) if it.kind() == ErrorKind::WouldBlock) {
                return false;
            }
            if let Some(message) = self.incoming.open(&mut scratch[..received.unwrap_or(0)]) {
                each(self.incoming.last, message);
            }
        }
        true
    }
}

pub(super) struct Datagrams {
    pub(super) paths: Vec<Path>,
    pub(super) readable: bool,
    name: String,
    outgoing: Direction,
    /// The number of the newest message on any path.
    delivered: u64,
    watch: PathWatch,
    wanted_path: watch::Sender<usize>,
    told_at: Instant,
    failure: Option<Arc<()>>,
    next_keepalive: Instant,
    keepalives_since_datagram: u32,
}

impl Datagrams {
    pub(super) fn open(link: &super::Established) -> io::Result<Datagrams> {
        let is_caller = matches!(*link.tls, rustls::Connection::Client(_));
        let open = |&ends| Path::open(ends, Direction::new(&link.tls, !is_caller)?);
        Ok(Datagrams {
            paths: link.paths.iter().map(open).collect::<io::Result<_>>()?,
            readable: true,
            name: link.name.clone(),
            outgoing: Direction::new(&link.tls, is_caller)?,
            delivered: 0,
            watch: PathWatch::default(),
            wanted_path: link.wanted_path.clone(),
            told_at: Instant::now(),
            failure: None,
            next_keepalive: Instant::now(),
            keepalives_since_datagram: 0,
        })
    }

    /// Returns whether the kernel took it for some path.
    pub(super) fn send(&mut self, message: &[u8]) -> bool {
        let failed = self.watch.failed().map_or(0, |path| path as u8 + 1);
        let datagram = self.outgoing.seal(&[message, &[failed]].concat());
        let paths = self.paths.iter_mut();
        datagram.is_some_and(|it| paths.fold(false, |is_sent, path| path.send(&it) | is_sent))
    }

    pub(super) fn read(&mut self, scratch: &mut [u8], deliver: &mut impl FnMut(Bytes)) {
        if !std::mem::take(&mut self.readable) {
            return;
        }
        let mut heard = [0; 2];
        for (path, heard) in self.paths.iter_mut().zip(&mut heard) {
            self.readable |= path.read(scratch, |number, message| {
                *heard += 1;
                if number > self.delivered
                    && let Some((&failed, message)) = message.split_last()
                {
                    self.watch.failed_outbound =
                        (0..2).find(|path| path + 1 == usize::from(failed));
                    self.delivered = number;
                    deliver(Bytes::copy_from_slice(message));
                }
            });
        }
        if heard != [0; 2] {
            if self.is_blocked() {
                info!("heartbeats from {} arrive again", self.name);
            }
            self.keepalives_since_datagram = 0;
            if self.paths.len() > 1 {
                self.judge_paths(heard, Instant::now());
            }
        }
    }

    fn judge_paths(&mut self, heard: [usize; 2], now: Instant) {
        let (name, before) = (&self.name, self.watch.failed());
        self.watch.note(heard, now);
        let failed = self.watch.failed();
        if failed != before {
            self.failure = failed.map(|_| FAILURES.clone());
            match failed.map(|it| self.paths[it].ends) {
                Some([own, other]) => warn!(
                    "one of the two paths to {name} has failed: no heartbeat comes from {other} to {own}"
                ),
                None => info!("both paths to {name} work again"),
            }
        }
        // It is repeated for the connections that have taken the other path by themselves.
        if let Some(wanted) = self.watch.wanted(now)
            && (wanted != *self.wanted_path.borrow() || now >= self.told_at + paths::RETURN_AFTER)
        {
            self.told_at = now;
            self.wanted_path.send_replace(wanted);
        }
    }

    /// Whether to send an empty message over the connection now. Without those, the kernel would
    /// be slow to notice that the other machine is gone.
    pub(super) fn poll_keepalive(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_keepalive;
        if is_due {
            self.next_keepalive = now + HEARTBEAT_SILENCE / KEEPALIVES_PER_SILENCE;
        }
        is_due
    }

    pub(super) fn is_blocked(&self) -> bool {
        self.keepalives_since_datagram >= BLOCKED_AFTER_KEEPALIVES
    }

    pub(super) fn handle_keepalive(&mut self) {
        self.keepalives_since_datagram = self.keepalives_since_datagram.saturating_add(1);
        if self.keepalives_since_datagram == BLOCKED_AFTER_KEEPALIVES {
            let (name, [own, other]) = (&self.name, self.paths[0].ends);
            error!(
                "UDP from {name} is blocked: TCP gets through, but no heartbeat does, so the two \
                 nodes cannot work together; allow UDP from {other} to {own}"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_that_is_repeated_late_altered_or_under_another_key_is_not_taken() {
        let [mut sender, mut receiver] = [(); 2].map(|()| Direction::with_key(&[1; 32]));
        let [first, second, third] = [b"1", b"2", b"3"].map(|it| sender.seal(it).unwrap());
        let mut open = |datagram: &[u8]| receiver.open(&mut datagram.to_vec()).map(<[u8]>::to_vec);
        assert_eq!(
            open(&Direction::with_key(&[2; 32]).seal(b"0").unwrap()),
            None
        );
        assert_eq!(open(&second).unwrap(), b"2");
        assert_eq!((open(&second), open(&first)), (None, None));
        for at in 0..third.len() {
            let mut altered = third.clone();
            altered[at] ^= 0x40;
            assert_eq!((open(&altered), open(&third[..at])), (None, None));
        }
        assert_eq!(open(&third).unwrap(), b"3");
    }
}
