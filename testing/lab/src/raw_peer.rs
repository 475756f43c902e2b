//! A peer that sends whatever bytes it is given, and keeps the table that it hears.

use std::collections::HashMap;
use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rig::Rig;
use socket2::{Domain, SockRef, Socket, Type};

use crate::bgp::{self, Attributes, Kind, Prefix, Update};
use crate::wait::eventually;

const HOLD_TIME: Duration = Duration::from_secs(9);
const SLOW_READ_PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct Peer(Arc<Shared>);

/// How a session is opened.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub(crate) from: Ipv4Addr,
    pub(crate) to: Ipv4Addr,
    pub(crate) asn: u32,
    /// Both ends send path ids.
    pub(crate) add_path: bool,
    /// Messages may be longer than 4,096 bytes (RFC 8654).
    pub(crate) extended: bool,
    /// It knows AS numbers of two bytes only, and must be sent no routes.
    pub(crate) two_byte_as: bool,
    /// UPDATEs are kept as they came, instead of as a table.
    pub(crate) keeps_updates: bool,
    /// With a small one, not reading soon closes the window.
    pub(crate) receive_buffer: Option<usize>,
    pub(crate) reading: Reading,
}

/// How a peer reads, once its session is established.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Reading {
    #[default]
    Freely,
    /// One buffer in every [`SLOW_READ_PAUSE`].
    Slowly,
    /// It still sends KEEPALIVEs, and has no hold timer.
    Never,
}

impl Call {
    /// A plain call to the reflector.
    pub(crate) fn new(from: Ipv4Addr, asn: u32) -> Self {
        Self {
            from,
            to: rig::SERVICE_V4,
            asn,
            add_path: false,
            extended: false,
            two_byte_as: false,
            keeps_updates: false,
            receive_buffer: None,
            reading: Reading::Freely,
        }
    }

    /// The most bytes that a message of this session may have.
    pub(crate) fn longest_message(&self) -> usize {
        match self.extended {
            true => bgp::LONGEST_EXTENDED,
            false => bgp::LONGEST,
        }
    }
}

struct Shared {
    call: Call,
    local: SocketAddr,
    stream: TcpStream,
    /// Keeps KEEPALIVEs out of the middle of other messages.
    writing: Mutex<()>,
    heard: Mutex<Heard>,
}

/// Reads whole UPDATEs as they came, where decoding them would take longer than the reflector does to send them.
pub(crate) type Skimmer = Box<dyn FnMut(&[u8]) -> Result<()> + Send>;

#[derive(Default)]
pub(crate) struct Heard {
    pub(crate) table: HashMap<Prefix, Attributes>,
    pub(crate) updates: Option<Vec<Update>>,
    /// Each prefix, each time that it was announced or withdrawn.
    pub(crate) changes: Vec<Prefix>,
    /// The code and subcode.
    pub(crate) notification: Option<[u8; 2]>,
    /// Why the session ended, if it has.
    pub(crate) ended: Option<String>,
    pub(crate) longest_silence: Duration,
    pub(crate) reading: Reading,
    follower: Option<Box<dyn FnMut(Update) + Send>>,
    skimmer: Option<Skimmer>,
    established: bool,
    add_path: bool,
}

impl Peer {
    /// Returns once the session is established.
    pub(crate) fn connect(rig: &Rig, address: Ipv4Addr, asn: u32) -> Result<Self> {
        Self::call(rig, Call::new(address, asn))
    }

    /// Likewise.
    pub(crate) fn call(rig: &Rig, call: Call) -> Result<Self> {
        let (hold_time_s, id) = (HOLD_TIME.as_secs() as u16, call.from.to_bits());
        let mut open = match call.two_byte_as {
            true => bgp::open_with(call.asn, hold_time_s, id, &[]),
            false => bgp::open(call.asn, hold_time_s, id),
        };
        if call.add_path {
            open = bgp::offering(&open, &bgp::ADD_PATH);
        }
        if call.extended {
            open = bgp::offering(&open, &bgp::EXTENDED_MESSAGES);
        }
        Self::open(rig, call, &open)
    }

    /// Likewise, with an OPEN of the caller's making.
    pub(crate) fn open(rig: &Rig, call: Call, open: &[u8]) -> Result<Self> {
        Self::open_with(rig, call, open, None)
    }

    /// Likewise, and with a `skimmer` it keeps no table.
    pub(crate) fn open_with(
        rig: &Rig,
        call: Call,
        open: &[u8],
        skimmer: Option<Skimmer>,
    ) -> Result<Self> {
        let address = call.from;
        let socket = rig
            .peers()
            .run(|| Socket::new(Domain::IPV4, Type::STREAM, None))??;
        crate::peers::use_labs_congestion_control(&socket);
        if let Some(bytes) = call.receive_buffer {
            socket.set_recv_buffer_size(bytes)?;
        }
        socket.bind(&SocketAddr::from((address, 0)).into())?;
        socket.connect_timeout(&SocketAddr::from((call.to, 179)).into(), HOLD_TIME)?;
        let stream = TcpStream::from(socket);
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(HOLD_TIME / 18))?;
        stream.set_write_timeout(Some(HOLD_TIME))?;
        let peer = Self(Arc::new(Shared {
            call,
            local: stream.local_addr()?,
            stream,
            writing: Mutex::default(),
            heard: Mutex::new(Heard {
                updates: call.keeps_updates.then(Vec::new),
                add_path: call.add_path,
                reading: call.reading,
                skimmer,
                ..Heard::default()
            }),
        }));
        peer.send(open)?;
        let shared = Arc::clone(&peer.0);
        thread::spawn(move || {
            let reason = shared.listen().err().map(|error| format!("{error:#}"));
            lock(&shared.heard).ended = reason;
        });
        eventually(|| {
            let heard = peer.heard();
            ensure!(
                heard.established || heard.ended.is_some(),
                "{address} got no session"
            );
            Ok(())
        })?;
        peer.check_alive()?;
        Ok(peer)
    }

    pub(crate) fn local(&self) -> SocketAddr {
        self.0.local
    }

    pub(crate) fn send(&self, bytes: &[u8]) -> Result<()> {
        self.0.send(bytes)
    }

    pub(crate) fn socket(&self) -> SockRef<'_> {
        SockRef::from(&self.0.stream)
    }

    /// Hands `follower` the UPDATEs that were kept so far, and each later one in place of keeping it.
    pub(crate) fn follow(&self, mut follower: impl FnMut(Update) + Send + 'static) {
        let mut heard = self.heard();
        heard
            .updates
            .take()
            .into_iter()
            .flatten()
            .for_each(&mut follower);
        heard.follower = Some(Box::new(follower));
    }

    pub(crate) fn heard(&self) -> MutexGuard<'_, Heard> {
        lock(&self.0.heard)
    }

    pub(crate) fn check_alive(&self) -> Result<()> {
        match &self.heard().ended {
            Some(reason) => bail!("the session of {} ended: {reason}", self.0.local.ip()),
            None => Ok(()),
        }
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        let _ = self.0.stream.shutdown(Shutdown::Both);
    }
}

impl Shared {
    fn send(&self, bytes: &[u8]) -> Result<()> {
        let _turn = lock(&self.writing);
        Ok((&self.stream).write_all(bytes)?)
    }

    /// Runs the session until it ends, which is always an error.
    fn listen(&self) -> Result<()> {
        let (mut pending, mut buffer) = (Vec::new(), vec![0; 1 << 16]);
        let (mut heard_at, mut spoke_at) = (Instant::now(), Instant::now());
        loop {
            match (&self.stream).read(&mut buffer) {
                Ok(0) => bail!("the connection was closed"),
                Ok(count) => pending.extend(&buffer[..count]),
                Err(e) if matches!(e.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                Err(error) => return Err(error.into()),
            }
            let (mut rest, longest) = (&pending[..], self.call.longest_message());
            while let Some((kind, message)) = bgp::frame_within(rest, longest)? {
                if kind == Kind::Open {
                    self.send(&bgp::KEEPALIVE)?;
                }
                lock(&self.heard).take_in(kind, message, heard_at.elapsed())?;
                heard_at = Instant::now();
                rest = &rest[message.len()..];
            }
            pending.drain(..pending.len() - rest.len());
            ensure!(heard_at.elapsed() < HOLD_TIME, "the hold timer expired");
            if !lock(&self.heard).established {
                continue;
            }
            if spoke_at.elapsed() > HOLD_TIME / 4 {
                self.keep_alive()?;
                spoke_at = Instant::now();
            }
            let reading = lock(&self.heard).reading;
            match reading {
                Reading::Freely => {}
                Reading::Slowly => thread::sleep(SLOW_READ_PAUSE),
                Reading::Never => loop {
                    self.keep_alive()?;
                    thread::sleep(HOLD_TIME / 18);
                },
            }
        }
    }

    /// A message that is being written does as well, and waiting for it would stop the reading.
    fn keep_alive(&self) -> Result<()> {
        match self.writing.try_lock() {
            Ok(_turn) => Ok((&self.stream).write_all(&bgp::KEEPALIVE)?),
            Err(_) => Ok(()),
        }
    }
}

impl Heard {
    fn take_in(&mut self, kind: Kind, message: &[u8], silence: Duration) -> Result<()> {
        self.longest_silence = self.longest_silence.max(silence);
        match kind {
            Kind::Open if !self.established => {}
            Kind::Keepalive => self.established = true,
            Kind::Update if let Some(skimmer) = &mut self.skimmer => skimmer(message)?,
            Kind::Update => {
                let update = Update::decode_as(message, self.add_path)?;
                if let Some(follower) = &mut self.follower {
                    follower(update);
                    return Ok(());
                }
                if let Some(updates) = &mut self.updates {
                    updates.push(update);
                    return Ok(());
                }
                self.changes
                    .extend(update.withdrawn.iter().chain(&update.announced));
                for prefix in &update.withdrawn {
                    self.table.remove(prefix);
                }
                for prefix in update.announced {
                    self.table.insert(prefix, update.attributes.clone());
                }
            }
            Kind::Notification => {
                self.notification = message[bgp::HEADER..].first_chunk().copied();
                bail!("NOTIFICATION {:?}", self.notification.unwrap_or_default());
            }
            Kind::Open | Kind::RouteRefresh => bail!("an unexpected {kind:?}"),
        }
        Ok(())
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
