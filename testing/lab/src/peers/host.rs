//! A process that hosts many sessions on one thread.
//!
//! A second thread talks to the lab over standard input and output, so that passing a large script
//! or recording never delays a KEEPALIVE. The process ends when its input does.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::time::Duration;
use std::{mem, thread};

use anyhow::Result;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};

use super::recording::{Messages, Recording};
use super::script::Playback;
use super::session::Session;
use super::{Order, PeerId, Reply, Status, now_us, read_frame, sys, write_frame};

const ORDERS: Token = Token(usize::MAX);
const LISTENER: Token = Token(usize::MAX - 1);
const TICK_US: u64 = 50_000;
/// Small enough to stay in the processor's cache between the read and the comparison.
const READ_BYTES: usize = 256 << 10;
/// A busy host that only listens reads this often, as a NIC moderates its interrupts. Otherwise each
/// segment wakes it, on the sending node's processor. That can only add to the delays that it records.
const ROUND_US: u64 = 1000;
/// It is busy after a tick with so many events.
const BUSY_EVENTS: usize = 100;
/// Among so many sessions one nearly always has something to send, so their host keeps to rounds even then.
const CROWD: usize = 500;

struct Host {
    poll: Poll,
    listener: Option<TcpListener>,
    sessions: BTreeMap<PeerId, Session>,
    /// The scripts of peers that have yet to be opened.
    unclaimed: BTreeMap<PeerId, Playback>,
    messages: Messages,
    ticked_us: u64,
    /// Since the last tick.
    events: usize,
    is_busy: bool,
}

/// Runs sessions as the lab orders, until the lab goes away.
pub(crate) fn serve() -> Result<()> {
    let poll = Poll::new()?;
    let waker = Waker::new(poll.registry(), ORDERS)?;
    let (order_sender, orders) = mpsc::sync_channel(1);
    let (replies, reply_receiver) = mpsc::sync_channel::<Reply>(1);
    thread::spawn(move || -> Result<()> {
        loop {
            order_sender.send(read_frame(&mut io::stdin().lock())?)?;
            waker.wake()?;
            write_frame(&mut io::stdout().lock(), &reply_receiver.recv()?)?;
        }
    });
    let messages = Messages::default();
    Host {
        poll,
        listener: None,
        sessions: BTreeMap::new(),
        unclaimed: BTreeMap::new(),
        messages,
        ticked_us: now_us(),
        events: 0,
        is_busy: false,
    }
    .run(&orders, &replies)
}

impl Host {
    fn run(&mut self, orders: &Receiver<Order>, replies: &SyncSender<Reply>) -> Result<()> {
        let mut events = Events::with_capacity(4096);
        let mut buffer = vec![0; READ_BYTES];
        loop {
            self.wait(&mut events)?;
            if now_us() >= self.ticked_us + TICK_US {
                self.tick()?;
            }
            // All writes come first, so that a change is not late because of a long read.
            let now_us = now_us();
            for session in self.sessions.values_mut() {
                session
                    .send(now_us)
                    .unwrap_or_else(|reason| session.end(&reason));
            }
            for session in self.sessions.values_mut() {
                let result = session.receive(&mut buffer, &mut self.messages);
                result.unwrap_or_else(|reason| session.end(&reason));
            }
            self.events += events.iter().count();
            let only_listens = |it: &Session| it.wake_at_us(now_us).is_none();
            let is_crowd = self.sessions.len() >= CROWD;
            if self.is_busy && (is_crowd || self.sessions.values().all(only_listens)) {
                let rest_us = (now_us + ROUND_US).saturating_sub(super::now_us());
                thread::sleep(Duration::from_micros(rest_us));
            }
            match orders.try_recv() {
                Ok(order) => replies.send(self.obey(order)?)?,
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
        }
    }

    fn wait(&mut self, events: &mut Events) -> Result<()> {
        let now_us = now_us();
        let wakes = self
            .sessions
            .values()
            .filter_map(|session| session.wake_at_us(now_us));
        let until_us = wakes.fold(self.ticked_us + TICK_US, u64::min);
        match self.poll.poll(
            events,
            Some(Duration::from_micros(until_us.saturating_sub(now_us))),
        ) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        for event in events.iter() {
            let session = PeerId::try_from(event.token().0)
                .ok()
                .and_then(|id| self.sessions.get_mut(&id));
            if let Some(connection) = session.and_then(|session| session.connection.as_mut()) {
                connection.closing |= event.is_read_closed() || event.is_error();
                connection.readable |= event.is_readable() || connection.closing;
                connection.writable |= event.is_writable();
            } else if event.token() == LISTENER {
                self.accept()?;
            }
        }
        Ok(())
    }

    fn tick(&mut self) -> Result<()> {
        let now_us = now_us();
        self.is_busy = mem::take(&mut self.events) >= BUSY_EVENTS;
        let elapsed_us = now_us - mem::replace(&mut self.ticked_us, now_us);
        for session in self.sessions.values_mut() {
            session
                .tick(now_us, elapsed_us)
                .unwrap_or_else(|reason| session.end(&reason));
            if let Some(stream) = session.dial(now_us)? {
                attach(&self.poll, session, stream)?;
            }
        }
        Ok(())
    }

    fn accept(&mut self) -> Result<()> {
        while let Some(Ok((stream, from))) = self.listener.as_ref().map(TcpListener::accept) {
            let called = |session: &&mut Session| from.ip() == session.identity.address;
            if let Some(session) = self.sessions.values_mut().find(called) {
                attach(&self.poll, session, stream)?;
            }
        }
        Ok(())
    }

    fn listen(&mut self, address: SocketAddr) -> io::Result<()> {
        let mut listener = TcpListener::bind(address)?;
        socket2::SockRef::from(&listener).listen(4096)?;
        for identity in self.sessions.values().map(|session| &session.identity) {
            if let Some(key) = &identity.password {
                sys::sign(&listener, identity.address, key)?;
            }
        }
        self.poll
            .registry()
            .register(&mut listener, LISTENER, Interest::READABLE)?;
        self.listener = Some(listener);
        Ok(())
    }

    fn obey(&mut self, order: Order) -> Result<Reply> {
        let mut recording = Recording::default();
        match order {
            Order::Listen(address) => self.listen(address)?,
            Order::Open(identities) => {
                for identity in identities {
                    let (peer, mut session) = (identity.peer, Session::new(identity));
                    session.playback = self.unclaimed.remove(&peer);
                    self.sessions.insert(peer, session);
                }
                self.tick()?;
            }
            Order::Close(peers) => self.sessions.retain(|peer, _| !peers.contains(peer)),
            Order::HangUp(peer) => _ = self.sessions.get_mut(&peer).map(Session::hang_up),
            Order::Load(scripts) => {
                self.unclaimed.clear();
                for (peers, script) in scripts {
                    for peer in peers {
                        let playback = Playback::new(Arc::clone(&script));
                        match self.sessions.get_mut(&peer) {
                            Some(session) => session.playback = Some(playback),
                            None => _ = self.unclaimed.insert(peer, playback),
                        }
                    }
                }
            }
            Order::Start { at_us } => {
                for playback in self
                    .sessions
                    .values_mut()
                    .filter_map(|s| s.playback.as_mut())
                    .chain(self.unclaimed.values_mut())
                {
                    playback.start_us.get_or_insert(at_us);
                }
            }
            Order::LimitReading(limits) => {
                for (peer, bytes_per_s) in limits {
                    if let Some(session) = self.sessions.get_mut(&peer) {
                        session.read_limit = bytes_per_s;
                    }
                }
            }
            Order::Report => {}
            Order::HandOver => {
                recording.messages = mem::take(&mut self.messages);
                recording.traces = self
                    .sessions
                    .values_mut()
                    .flat_map(Session::take_traces)
                    .collect();
            }
        }
        let mut status = Status {
            cpu_us: sys::cpu_us(),
            ..Status::default()
        };
        self.sessions
            .values()
            .for_each(|session| session.add_to(&mut status));
        Ok(Reply { status, recording })
    }
}

fn attach(poll: &Poll, session: &mut Session, mut stream: TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let token = Token(session.identity.peer.into());
    poll.registry()
        .register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
    session.attach(stream, now_us());
    Ok(())
}
