//! A slot's TCP handshakes, in both directions.
//!
//! These are the only connections that live on the owner alone. If it dies, the peer gets a reset
//! and dials again, before there was any session to lose.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use config::Peer;
use rand::Rng;
use rand::rngs::StdRng;
use rib::SessionId;
use tcp::{Connection, Event, Segment};

use super::tcp_settings;
use crate::door::{Door, password};
use crate::journal::{Batch, Origin, Record};
use crate::view::View;

pub(crate) const BGP_PORT: u16 = 179;

/// A flood of SYNs pushes out its own older handshakes first, and never grows past this.
const PER_PEER: usize = 8;
const PER_SLOT: usize = 512;

const HANDSHAKE_TIME: Duration = Duration::from_secs(5);
const REDIAL_MS: std::ops::Range<u64> = 3_000..5_000;

#[derive(Default)]
pub(crate) struct Handshakes {
    list: Vec<Handshake>,
    dial_at: BTreeMap<IpAddr, Instant>,
}

struct Handshake {
    tcp: Connection,
    dialed: bool,
    started: Instant,
    /// Set once the handshake has ended and the session has been proposed.
    session: Option<SessionId>,
}

impl Handshakes {
    pub(crate) fn find(
        &mut self,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> Option<&mut Connection> {
        let mut connections = self.list.iter_mut().map(|handshake| &mut handshake.tcp);
        connections.find(|tcp| (tcp.local(), tcp.remote()) == (local, remote))
    }

    pub(crate) fn accept(
        &mut self,
        syn: &Segment<'_>,
        peer: &Peer,
        mtu: u16,
        rng: &mut StdRng,
        now: Instant,
    ) {
        let own = |handshake: &Handshake| handshake.tcp.remote().ip() == syn.src.ip();
        let crowded = self.list.iter().filter(|h| own(h)).count() >= PER_PEER;
        if crowded || self.list.len() >= PER_SLOT {
            let evictable =
                |h: &Handshake| h.session.is_none() && !h.dialed && (own(h) || !crowded);
            let Some(oldest) = self.list.iter().position(evictable) else {
                return;
            };
            self.list.remove(oldest);
        }
        let tcp = Connection::accept(syn, rng.random(), tcp_settings(password(peer), mtu), now);
        self.add(tcp, false, now);
    }

    /// Dials a peer that has no session, unless that was tried a moment ago.
    pub(crate) fn dial(
        &mut self,
        local: IpAddr,
        remote: IpAddr,
        peer: &Peer,
        mtu: u16,
        rng: &mut StdRng,
        now: Instant,
    ) {
        let dialing =
            |h: &Handshake| h.tcp.remote().ip() == remote && (h.dialed || h.session.is_some());
        if self.dial_at.get(&remote).is_some_and(|&at| now < at) || self.list.iter().any(dialing) {
            return;
        }
        let pause = Duration::from_millis(rng.random_range(REDIAL_MS));
        self.dial_at.insert(remote, now + pause);
        let local = SocketAddr::new(local, rng.random_range(49152..=u16::MAX));
        let remote = SocketAddr::new(remote, BGP_PORT);
        let settings = tcp_settings(password(peer), mtu);
        self.add(
            Connection::connect(local, remote, rng.random(), settings, now),
            true,
            now,
        );
    }

    fn add(&mut self, tcp: Connection, dialed: bool, started: Instant) {
        self.list.push(Handshake {
            tcp,
            dialed,
            started,
            session: None,
        });
    }

    /// Proposes a session for each handshake that has ended, and drops those that have failed.
    pub(crate) fn collect_records(
        &mut self,
        batch: &mut Batch,
        view: &View,
        rng: &mut StdRng,
        now: Instant,
    ) {
        self.list.retain_mut(|handshake| {
            if handshake.session.is_some() {
                return true;
            }
            let origin = match handshake.tcp.poll_event() {
                None => return now < handshake.started + HANDSHAKE_TIME,
                Some(Event::Opened(tcp)) => origin(tcp, handshake.dialed, view),
                Some(_) => None,
            };
            let Some(origin) = origin.map(Box::new) else {
                return false;
            };
            let id = *handshake.session.insert(SessionId(rng.random()));
            batch.push((
                id,
                Record::Opened {
                    origin,
                    fed: 0,
                    acked: 0,
                },
            ));
            true
        });
        self.drop_overtaken();
    }

    /// A peer that has got through with a later call has given up on its earlier ones. So its
    /// sessions begin in the order of its calls, which is how a collision tells the older.
    fn drop_overtaken(&mut self) {
        let through = self
            .list
            .iter()
            .filter(|h| h.session.is_some() && !h.dialed);
        let through: Vec<_> = through.map(|h| (h.tcp.remote().ip(), h.started)).collect();
        for (peer, started) in through {
            let overtaken = |h: &Handshake| h.tcp.remote().ip() == peer && h.started < started;
            self.list
                .retain(|h| h.session.is_some() || h.dialed || !overtaken(h));
        }
    }

    /// The connection of a session that has just committed.
    pub(crate) fn take(&mut self, session: SessionId) -> Connection {
        let at = self.list.iter().position(|h| h.session == Some(session));
        self.list
            .remove(at.expect("a proposed handshake is kept"))
            .tcp
    }

    /// Sends what is due, and returns when more will be.
    pub(crate) fn transmit(
        &mut self,
        door: &mut Door,
        view: &View,
        now: Instant,
    ) -> Option<Instant> {
        for Handshake { tcp, .. } in &mut self.list {
            while let Some(transmit) = tcp.poll_transmit(now) {
                let peer = view.config.peer(tcp.remote().ip());
                door.send(transmit, peer.and_then(password), now);
            }
        }
        self.list.iter().filter_map(|h| h.tcp.deadline()).min()
    }
}

fn origin(tcp: tcp::Opened, dialed: bool, view: &View) -> Option<Origin> {
    let address = tcp.remote.ip();
    let terms = view.config.session_fingerprint(address)?;
    let peer = view.config.peer(address)?;
    let (router, group) = (&view.config.router, &peer.group);
    let open = bgp::Open {
        asn: router.asn,
        hold_time: group.hold_time,
        router_id: router.router_id,
        capabilities: super::opening::capabilities(group),
    };
    Some(Origin {
        tcp,
        dialed,
        open,
        terms,
        password: password(peer).map(Box::from),
    })
}
