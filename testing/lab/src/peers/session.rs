//! One simulated peer: a minimal BGP speaker on a kernel TCP socket.
//!
//! It opens the session, keeps it alive, plays its script and records what it hears. Anything but
//! an UPDATE or a KEEPALIVE on an established session ends it, with the reason in the trace.

use std::io::{self, ErrorKind, Read, Write};
use std::mem;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, bail, ensure};
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockFilter, SockRef, Socket, Type};

use super::queue::ReceiveQueue;
use super::recording::{Ack, Messages, Trace};
use super::script::{Departure, Playback};
use super::{PeerId, Status, now_us, sys};
use crate::bgp::{self, Kind};

const SECOND: u64 = 1_000_000;
const OPENING_LIMIT_US: u64 = 10 * SECOND;
const SHORTEST_STALL_US: u64 = 20_000;

/// Who a simulated peer is.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) peer: PeerId,
    /// The peer's address, also when we play the reflector's end.
    pub(crate) address: Ipv4Addr,
    pub(crate) asn: u32,
    pub(crate) router_id: u32,
    pub(crate) hold_time_s: u16,
    /// Where to connect to. Without it, the session waits to be called.
    pub(crate) dial: Option<SocketAddr>,
    /// Keeps the kernel from reading megabytes on behalf of a peer that is meant to be slow.
    pub(crate) small_buffer: bool,
    /// Whether it records when it has read what its socket held.
    pub(crate) notes_drains: bool,
    /// The most bytes to read in a second, until it is told otherwise.
    pub(crate) read_limit: Option<usize>,
    /// Whether it offers to receive several paths.
    pub(crate) add_path: bool,
    /// The TCP-MD5 key of its connections.
    pub(crate) password: Option<String>,
}

pub(super) struct Session {
    pub(super) identity: Identity,
    pub(super) connection: Option<Connection>,
    /// The socket of a peer that plays dead. While it is open, the kernel sends no reset.
    dead: Option<TcpStream>,
    pub(super) playback: Option<Playback>,
    /// The most bytes to read in a second.
    pub(super) read_limit: Option<usize>,
    allowance: usize,
    trace: Option<Trace>,
    finished: Vec<Trace>,
    dial_at_us: u64,
    last_update_us: u64,
}

pub(super) struct Connection {
    pub(super) stream: TcpStream,
    pub(super) readable: bool,
    pub(super) writable: bool,
    pub(super) closing: bool,
    partial: Vec<u8>,
    queue: ReceiveQueue,
    control: Vec<u8>,
    hold_time_us: Option<u64>,
    heard_us: u64,
    wrote_us: u64,
    waiting_since_us: u64,
}

impl Session {
    pub(super) fn new(identity: Identity) -> Self {
        Self {
            read_limit: identity.read_limit,
            identity,
            connection: None,
            dead: None,
            playback: None,
            allowance: 0,
            trace: None,
            finished: Vec::new(),
            dial_at_us: 0,
            last_update_us: 0,
        }
    }

    /// Starts a connection if one is wanted now.
    pub(super) fn dial(&mut self, now_us: u64) -> io::Result<Option<TcpStream>> {
        let wanted = self.connection.is_none() && now_us >= self.dial_at_us;
        let Some(remote) = self.identity.dial.filter(|_| wanted) else {
            return Ok(None);
        };
        (self.dial_at_us, self.dead) = (now_us + SECOND / 4, None);
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
        sys::use_labs_congestion_control(&socket);
        if self.identity.small_buffer {
            socket.set_recv_buffer_size(64 << 10)?;
        }
        if let Some(key) = &self.identity.password {
            sys::sign(&socket, rig::SERVICE_V4, key)?;
        }
        socket.bind(&SocketAddr::from((self.identity.address, 0)).into())?;
        match socket.connect(&remote.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Ok(None),
            _ => Ok(Some(TcpStream::from_std(socket.into()))),
        }
    }

    pub(super) fn attach(&mut self, stream: TcpStream, now_us: u64) {
        let Identity {
            asn,
            hold_time_s,
            router_id,
            ..
        } = self.identity;
        let mut open = bgp::open(asn, hold_time_s, router_id);
        if self.identity.add_path {
            open = bgp::offering(&open, &bgp::TAKES_ADD_PATH);
        }
        self.connection = Some(Connection {
            stream,
            readable: false,
            writable: false,
            closing: false,
            partial: Vec::new(),
            queue: ReceiveQueue::default(),
            control: open,
            hold_time_us: None,
            heard_us: now_us,
            wrote_us: now_us,
            waiting_since_us: now_us,
        });
    }

    /// Drops the connection. What is left of an established session's script is never sent.
    pub(super) fn end(&mut self, reason: &anyhow::Error) {
        self.connection = None;
        self.dial_at_us = now_us() + SECOND / 4;
        if let Some(trace) = self.trace.take() {
            self.playback = None;
            self.finished.push(Trace {
                ended: Some((now_us(), format!("{reason:#}"))),
                ..trace
            });
        }
    }

    /// Closes the connection on purpose, so the session does not count as lost.
    pub(super) fn hang_up(&mut self) {
        self.connection = None;
        self.dial_at_us = now_us() + SECOND / 4;
        self.finished.extend(self.trace.take());
    }

    fn depart(&mut self, departure: Departure) -> io::Result<()> {
        if let Some(Connection { stream, .. }) = self.connection.take_if(|_| departure.is_silent) {
            let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
            let socket = SockRef::from(&*self.dead.insert(stream));
            socket.attach_filter(&[drop_all])?;
            socket.set_linger(Some(std::time::Duration::ZERO))?;
        }
        self.hang_up();
        self.dial_at_us = now_us() + departure.absence_us();
        Ok(())
    }

    /// When this session next has work that no socket event will announce.
    pub(super) fn wake_at_us(&self, now_us: u64) -> Option<u64> {
        if self.connection.as_ref()?.readable && self.read_room() > 0 {
            return Some(now_us);
        }
        let playback = self.playback.as_ref().filter(|_| self.trace.is_some())?;
        let ack_poll = (playback.acknowledged < playback.sent).then_some(now_us + 1000);
        let all = [playback.next_due_us(), playback.departs_at_us(), ack_poll];
        all.into_iter().flatten().min()
    }

    fn read_room(&self) -> usize {
        self.read_limit.map_or(usize::MAX, |_| self.allowance)
    }

    /// Runs the timers; `elapsed_us` is the time since the last call.
    pub(super) fn tick(&mut self, now_us: u64, elapsed_us: u64) -> Result<()> {
        let Some(connection) = &mut self.connection else {
            return Ok(());
        };
        if let Some(limit) = self.read_limit {
            self.allowance = limit * elapsed_us as usize / SECOND as usize;
            // A peer that does not listen cannot complain of silence.
            connection.heard_us = now_us;
        }
        let limit_us = connection.hold_time_us.unwrap_or(OPENING_LIMIT_US);
        let silent = now_us.saturating_sub(connection.heard_us) > limit_us;
        ensure!(!silent || connection.readable, "the hold timer expired");
        let idle = now_us.saturating_sub(connection.wrote_us) > limit_us / 3;
        let may_speak = self
            .playback
            .as_ref()
            .is_none_or(Playback::is_between_messages);
        if self.trace.is_some() && idle && may_speak && connection.control.is_empty() {
            connection.control.extend(bgp::KEEPALIVE);
        }
        Ok(())
    }

    /// Writes what is due, and notes how much of it has been acknowledged.
    pub(super) fn send(&mut self, now_us: u64) -> Result<()> {
        let Some(connection) = &mut self.connection else {
            return Ok(());
        };
        let control = mem::take(&mut connection.control);
        let written = connection.write(&control, now_us)?;
        connection.control.extend(&control[written..]);
        let (Some(playback), Some(trace)) = (&mut self.playback, &mut self.trace) else {
            return Ok(());
        };
        if let Some(departure) = playback.take_departure(now_us) {
            return Ok(self.depart(departure)?);
        }
        if playback.acknowledged == playback.sent {
            connection.waiting_since_us = now_us;
        } else if self.identity.dial.is_none() {
            // At the reflector's end nobody asks for acknowledgements.
            playback.acknowledged = playback.sent;
        } else {
            connection.note_acknowledgements(playback, trace)?;
        }
        playback.advance(now_us);
        if connection.control.is_empty() {
            playback.sent += connection.write(playback.pending(), now_us)?;
        }
        self.playback.take_if(|playback| playback.bytes_left() == 0);
        Ok(())
    }

    /// Reads once, through `buffer`, and handles every message that is now complete.
    pub(super) fn receive(&mut self, buffer: &mut [u8], messages: &mut Messages) -> Result<()> {
        let room = self.read_room();
        let Some(connection) = self.connection.as_mut().filter(|c| c.readable && room > 0) else {
            return Ok(());
        };
        let kept = connection.partial.len();
        let room = room.min(buffer.len() - kept);
        let held = (self.identity.notes_drains).then(|| sys::unread(&connection.stream));
        let count = match connection.stream.read(&mut buffer[kept..kept + room]) {
            Ok(0) => bail!("the connection was closed (FIN)"),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        connection.readable = count == room || connection.closing && count > 0;
        self.allowance = self.allowance.saturating_sub(count);
        buffer[..kept].copy_from_slice(&connection.partial);

        let (now_us, mut rest) = (now_us(), &buffer[..kept + count]);
        if let Some((held, trace)) = held.transpose()?.zip(self.trace.as_mut()) {
            (connection.queue).note_read(held, count, now_us, &mut trace.drains);
        }
        while let Some((kind, message)) = bgp::frame(rest)? {
            rest = &rest[message.len()..];
            let silence_us = now_us - mem::replace(&mut connection.heard_us, now_us);
            match (kind, &mut self.trace) {
                (Kind::Update | Kind::Keepalive, Some(trace)) => {
                    trace.longest_silence_us = trace.longest_silence_us.max(silence_us);
                    if kind == Kind::Update {
                        trace.record(messages, message, now_us);
                        self.last_update_us = now_us;
                    }
                }
                (Kind::Open, None) => {
                    let agreed_s = bgp::hold_time_in(message)?.min(self.identity.hold_time_s);
                    connection.hold_time_us = Some(u64::from(agreed_s) * SECOND);
                    connection.control.extend(bgp::KEEPALIVE);
                }
                (Kind::Keepalive, None) if connection.hold_time_us.is_some() => {
                    let peer = self.identity.peer;
                    self.trace = Some(Trace {
                        peer,
                        began: true,
                        ..Trace::default()
                    });
                    self.last_update_us = now_us;
                }
                _ => bail!(
                    "got {kind:?} {:?}",
                    &message[bgp::HEADER..message.len().min(32)]
                ),
            }
        }
        connection.partial.clear();
        connection.partial.extend(rest);
        Ok(())
    }

    pub(super) fn add_to(&self, status: &mut Status) {
        status.down += usize::from(self.trace.is_none());
        status.bytes_left += self.playback.as_ref().map_or(0, Playback::bytes_left);
        status.held += usize::from(self.playback.as_ref().is_some_and(Playback::is_held));
        status.lost += self.finished.iter().filter(|it| it.ended.is_some()).count();
        status.update_bytes += self.trace.as_ref().map_or(0, |trace| trace.update_bytes);
        status.last_update_us = status.last_update_us.max(self.last_update_us);
        if self.identity.read_limit.is_none() {
            status.last_prompt_update_us = status.last_prompt_update_us.max(self.last_update_us);
        }
    }

    /// Hands over what has been recorded, and starts a new stretch.
    pub(super) fn take_traces(&mut self) -> Vec<Trace> {
        let next = Trace {
            peer: self.identity.peer,
            ..Trace::default()
        };
        self.finished
            .extend(self.trace.as_mut().map(|trace| mem::replace(trace, next)));
        mem::take(&mut self.finished)
    }
}

impl Connection {
    fn write(&mut self, bytes: &[u8], now_us: u64) -> io::Result<usize> {
        if bytes.is_empty() || !self.writable {
            return Ok(0);
        }
        let written = match self.stream.write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.writable = written == bytes.len();
        self.wrote_us = now_us;
        Ok(written)
    }

    fn note_acknowledgements(&mut self, playback: &mut Playback, trace: &mut Trace) -> Result<()> {
        // KEEPALIVEs in the socket's queue make this too small, which is the safe side.
        let offset = playback
            .sent
            .saturating_sub(sys::unacknowledged(&self.stream)?);
        if offset > playback.acknowledged {
            let at_us = now_us();
            playback.acknowledged = offset;
            trace.acks.push(Ack {
                script: playback.script.id,
                offset,
                at_us,
            });
            let since_us = mem::replace(&mut self.waiting_since_us, at_us);
            if at_us - since_us > SHORTEST_STALL_US {
                trace.stalls.push((since_us, at_us));
            }
        }
        Ok(())
    }
}
