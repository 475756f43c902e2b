//! A slot's TCP handshakes, in both directions.
//!
//! These are the only connections that live on the owner alone. If it dies, the peer gets a reset
//! and dials again, before there was any session to lose.
//!
//! Only a few are remembered. Further SYNs get a cookie, so no flood pushes a real peer out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use ao::Streams;
use cluster::SlotId;
use config::{Config, Key, Peer};
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::StdRng;
use rib::SessionId;
use tcp::{Connection, CookieKey, Event, Segment, TagKey, Transmit};
use wire::Packet;

use super::signer::Signer;
use super::transport::Transport;
use crate::authentication::streams_of;
use crate::directory::TAGGING_SLOT;
use crate::segments::{BGP_PORT, Outbound, mtu_for, tcp_settings};
use crate::sessions::journal::{Batch, Origin, Record};
use crate::view::View;

/// So many incoming handshakes are remembered at once. Every step looks at each.
const PER_PEER: usize = 4;
const PER_SLOT: usize = 16;

/// So many connections with TCP-AO can still be reset after their end.
const MOST_ENDED: usize = 64;

/// A cookie is good for one to two of these.
const KEY_LIFETIME: Duration = Duration::from_secs(60);
/// A key is replaced early once so many cookies have been spent in its time, but not before it is so
/// old: two changes spoil a cookie that is on its way.
const SPENT_PER_KEY: usize = 1024;
const LEAST_KEY_AGE: Duration = CONNECT_RETRY;
/// Until then each address may spend one more. From this many on, only so many addresses of each
/// `[[peer]]` entry may (I11).
const MOST_SPENT: usize = 4 * SPENT_PER_KEY;
const SPENDERS_PER_ENTRY: usize = 64;

/// A handshake is given up after this time. A peer is dialled again after between three fifths of it and
/// all of it, at random (RFC 4271 section 10).
const CONNECT_RETRY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Handshakes {
    list: Vec<Handshake>,
    dial_at: BTreeMap<IpAddr, Instant>,
    /// The present key and the one before it.
    cookie_keys: [Option<CookieKey>; 2],
    key_expires: Option<Instant>,
    key_made: Option<Instant>,
    /// The cookies that have opened a session in the time of each. A late copy of a segment must not
    /// begin a second stream with the same numbers (I2).
    spent: [BTreeSet<u32>; 2],
    /// Those that have had their one cookie beyond the limit of the present key, by entry.
    spenders: BTreeMap<IpNet, BTreeSet<IpAddr>>,
    /// By our end and the peer's, the last first. A peer that has missed our reset must be sent another.
    ended: VecDeque<([SocketAddr; 2], Streams)>,
}

pub(crate) struct Handshake {
    tcp: Connection,
    signer: Signer,
    dialed: bool,
    is_from_cookie: bool,
    started: Instant,
    /// Set once the handshake has ended and the session has been proposed.
    session: Option<SessionId>,
    /// That of the peer's data, which may all have come before there is a session.
    ttl: Option<u8>,
}

impl Handshake {
    pub(crate) fn disowns(&self, segment: &Segment<'_>) -> bool {
        self.tcp.disowns(segment)
    }

    /// The packet is to be answered with `key`.
    pub(crate) fn handle_packet(&mut self, packet: &Packet<'_>, key: Option<&Key>, now: Instant) {
        self.signer = Signer::new(key);
        let before = self.tcp.headway();
        self.tcp.handle_segment(&packet.segment, now);
        if self.tcp.headway() > before {
            self.ttl = Some(packet.ttl);
        }
    }
}

impl Handshakes {
    pub(crate) fn find(&mut self, local: SocketAddr, remote: SocketAddr) -> Option<&mut Handshake> {
        (self.list.iter_mut()).find(|it| (it.tcp.local(), it.tcp.remote()) == (local, remote))
    }

    /// Those of the handshake between these ports, or else of the last connection.
    pub(crate) fn streams(&self, local: SocketAddr, remote: SocketAddr) -> Option<Streams> {
        let opening =
            (self.list.iter()).map(|it| ([it.tcp.local(), it.tcp.remote()], streams_of(&it.tcp)));
        let mut all = opening.chain(self.ended.iter().copied());
        all.find(|it| it.0 == [local, remote]).map(|it| it.1)
    }

    /// Takes note of a connection that has ended.
    pub(crate) fn remember(&mut self, Transport { tcp, signer, .. }: &Transport) {
        if signer.has_ao() {
            self.ended.truncate(MOST_ENDED - 1);
            (self.ended).push_front(([tcp.local(), tcp.remote()], streams_of(tcp)));
        }
    }

    /// Takes a SYN. Returns the answer if that is a cookie, and nothing is remembered.
    pub(crate) fn accept(
        &mut self,
        syn: &Segment<'_>,
        (peer, key): (&Peer, Option<&Key>),
        mtu: u16,
        rng: &mut StdRng,
        now: Instant,
    ) -> Option<Transmit> {
        let settings = tcp_settings(key, mtu_for(peer, syn.src.ip(), mtu));
        let calls = || self.list.iter().filter(|h| !h.dialed);
        let own = calls().filter(|h| h.tcp.remote().ip() == syn.src.ip());
        if own.count() >= PER_PEER || calls().count() >= PER_SLOT {
            return Some(self.cookie_keys[0]?.answer(syn, settings));
        }
        let isn = self.choose_isn(syn.dst, syn.src, rng);
        self.add(Connection::accept(syn, isn, settings, now), key, false, now);
        None
    }

    /// It is marked, so that an ingress node can tell the peer's answer from a flood in its name.
    fn choose_isn(&self, local: SocketAddr, remote: SocketAddr, rng: &mut StdRng) -> u32 {
        let random = rng.random();
        self.cookie_keys[0].map_or(random, |key| key.mark(local, remote, random))
    }

    pub(crate) fn is_cookie(&self, ack: &Segment<'_>) -> bool {
        self.read_cookie(ack).is_some()
    }

    fn read_cookie(&self, ack: &Segment<'_>) -> Option<tcp::Opened> {
        let opened = (self.cookie_keys.iter().flatten()).find_map(|key| key.redeem(ack))?;
        (!self.spent.iter().any(|it| it.contains(&opened.local_isn))).then_some(opened)
    }

    /// Opens a connection if the segment acknowledges a cookie. Returns whether it does.
    pub(crate) fn redeem(
        &mut self,
        packet: &Packet<'_>,
        (peer, key): (&Peer, Option<&Key>),
        mtu: u16,
        now: Instant,
    ) -> bool {
        let ack = &packet.segment;
        let Some(opened) = self.read_cookie(ack) else {
            return false;
        };
        // A forged SYN from the same port may have begun a handshake. None has ended, or the
        // segment would have gone to it.
        (self.list).retain(|h| (h.tcp.local(), h.tcp.remote()) != (ack.dst, ack.src));
        let settings = tcp_settings(key, mtu_for(peer, ack.src.ip(), mtu));
        let tcp = Connection::redeem(opened, ack, settings, now);
        let handshake = self.add(tcp, key, false, now);
        handshake.is_from_cookie = true;
        handshake.ttl = (!ack.payload.is_empty()).then_some(packet.ttl);
        true
    }

    pub(crate) fn needs_new_key(&self, tags: Option<TagKey>, now: Instant) -> bool {
        let own = self.cookie_keys[0].map(|key| key.tags());
        let is_old = self.key_made.is_none_or(|at| now >= at + LEAST_KEY_AGE);
        self.key_expires <= Some(now)
            || (self.spent[0].len() >= SPENT_PER_KEY && is_old)
            || tags.is_some_and(|_| tags != own)
    }

    /// The key for new cookies, which the steering of every node must be told.
    pub(crate) fn cookie_key(
        &mut self,
        slot: SlotId,
        mut tags: Option<TagKey>,
        rng: &mut StdRng,
        now: Instant,
    ) -> CookieKey {
        if self.needs_new_key(tags, now) {
            // The other slots wait for the new tags, as two new keys in a row would spoil fresh cookies.
            let lifetime = KEY_LIFETIME + KEY_LIFETIME / 4 * u32::from(slot != TAGGING_SLOT);
            (self.key_made, self.key_expires) = (Some(now), Some(now + lifetime));
            self.spenders.clear();
            self.cookie_keys = [None, self.cookie_keys[0]];
            self.spent = [BTreeSet::new(), std::mem::take(&mut self.spent[0])];
            // A move changes no tags.
            tags.take_if(|_| slot == TAGGING_SLOT && self.cookie_keys[1].is_some());
        }
        *self.cookie_keys[0].get_or_insert_with(|| {
            let key = CookieKey(rng.random());
            tags.map_or(key, |tags| key.with_tags(tags))
        })
    }

    /// Drops those that began on other terms, as a session gets the terms that hold when it is proposed.
    pub(crate) fn handle_config(&mut self, old: &Config, new: &Config) {
        self.list.retain(|h| {
            let peer = h.tcp.remote().ip();
            let has_key = (new.peer(peer)).is_some_and(|it| it.group.accepts_key(h.signer.key()));
            h.session.is_some() || has_key && !Config::changes_terms(old, new, peer)
        });
    }

    /// The connections whose sessions are on their way through the journal.
    pub(crate) fn proposed(&self) -> impl Iterator<Item = &Connection> {
        let proposed = self.list.iter().filter(|h| h.session.is_some());
        proposed.map(|handshake| &handshake.tcp)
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
        let pause = CONNECT_RETRY.mul_f64(rng.random_range(0.6..1.0));
        self.dial_at.insert(remote, now + pause);
        let local = SocketAddr::new(local, rng.random_range(49152..=u16::MAX));
        let remote = SocketAddr::new(remote, BGP_PORT);
        let key = peer.group.keys().next();
        let settings = tcp_settings(key, mtu_for(peer, remote.ip(), mtu));
        let isn = self.choose_isn(local, remote, rng);
        let tcp = Connection::connect(local, remote, isn, settings, now);
        self.add(tcp, key, true, now);
    }

    fn add(
        &mut self,
        tcp: Connection,
        key: Option<&Key>,
        dialed: bool,
        started: Instant,
    ) -> &mut Handshake {
        self.list.push(Handshake {
            tcp,
            signer: Signer::new(key),
            dialed,
            is_from_cookie: false,
            started,
            session: None,
            ttl: None,
        });
        self.list.last_mut().expect("it has just been added")
    }

    /// Proposes a session for each finished handshake that the slot will `admit`, and drops the failed.
    pub(crate) fn poll_records(
        &mut self,
        batch: &mut Batch,
        view: &View,
        is_restarting: bool,
        mut admit: impl FnMut(&tcp::Opened) -> bool,
        rng: &mut StdRng,
        now: Instant,
    ) {
        let config = &*view.config;
        self.list.retain_mut(|handshake| {
            if handshake.session.is_some() {
                return true;
            }
            let origin = match handshake.tcp.poll_event() {
                None => return now < handshake.started + CONNECT_RETRY,
                Some(Event::Opened(tcp)) => origin(tcp, handshake, is_restarting, view),
                Some(_) => None,
            };
            let spent = self.spent[0].len();
            let mut may_spend = |address: IpAddr| {
                spent < SPENT_PER_KEY
                    || config.peer(address).is_some_and(|entry| {
                        let spenders = self.spenders.entry(entry.range).or_default();
                        (spent < MOST_SPENT || spenders.len() < SPENDERS_PER_ENTRY)
                            && spenders.insert(address)
                    })
            };
            let origin =
                origin.filter(|it| !handshake.is_from_cookie || may_spend(it.tcp.remote.ip()));
            // The peer's next segment draws a reset.
            let Some(origin) = origin.filter(|it| admit(&it.tcp)).map(Box::new) else {
                return false;
            };
            self.spent[0].extend(handshake.is_from_cookie.then_some(origin.tcp.local_isn));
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

    /// A peer that has completed a later handshake has given up on its earlier ones. So its sessions
    /// begin in the order of its SYNs, and collision detection can tell which is the older.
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

    /// The connection of a session that has just committed, and the TTL of its data so far.
    pub(crate) fn take(&mut self, session: SessionId) -> (Connection, Option<u8>) {
        let at = self.list.iter().position(|h| h.session == Some(session));
        let handshake = self.list.remove(at.expect("a proposed handshake is kept"));
        (handshake.tcp, handshake.ttl)
    }

    /// Sends what is due, and returns when more will be.
    pub(crate) fn transmit(
        &mut self,
        config: &Config,
        out: &mut Vec<Outbound>,
        now: Instant,
    ) -> Option<Instant> {
        for Handshake { tcp, signer, .. } in &mut self.list {
            let had = out.len();
            while let Some(transmit) = tcp.poll_transmit(now) {
                signer.configure(config.peer(tcp.remote().ip()));
                signer.sign(transmit, streams_of(tcp), false, out, now);
            }
            if let Some(turn) = tcp.stalls().checked_sub(1) {
                let segments = out.split_off(had).into_iter();
                out.extend(segments.map(|it| it.relayed(turn as usize)));
            }
        }
        self.list.iter().filter_map(|h| h.tcp.deadline()).min()
    }
}

fn origin(
    tcp: tcp::Opened,
    handshake: &Handshake,
    is_restarting: bool,
    view: &View,
) -> Option<Origin> {
    let (address, config) = (tcp.remote.ip(), &view.config);
    let terms = config.session_fingerprint(address)?;
    let peer = config.peer(address)?;
    let open = super::opening::our_open(config, &peer.group, is_restarting);
    Some(Origin {
        tcp,
        dialed: handshake.dialed,
        open,
        terms,
        key: handshake.signer.key().cloned(),
        tcp_mss: peer.group.tcp_mss,
    })
}
