//! A simulated BGP router. It keeps one session with the cluster, makes another whenever that ends,
//! and tells the checkers all that it writes and reads.

mod bulk;
mod kept;
mod liveness;
mod restart;
pub(crate) mod tcp;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    net::SocketAddr,
    rc::Rc,
    time::{Duration, Instant},
};

use bgp::{
    Attributes, Capabilities, Cease, Decoder, Dialect, Families, Family, KEEPALIVE, Message, Nlri,
    Notification, Open, Prefix, RefreshKind, Update,
};
use node::observe::SessionCounters;
use tracing::{debug, info};

use crate::{
    check::{Checks, Verdict, Violation, counters::Wire, require},
    ledger::Version,
    network::ao::Context,
    network::frame::Packet,
    plan::{Profile, Role, SERVICE, in_family},
    time::{Dice, Time, millis, seconds},
    vpn,
};
pub(crate) use bulk::{Block, Bulk, REFUSAL as BULK_REFUSAL};
pub(crate) use liveness::BfdFate;
use restart::Markers;
use tcp::{State, Tcp};

const BGP_PORT: u16 = 179;
const OPENING_TIMEOUT: Duration = seconds(4);

/// What a peer needs from the world in order to act.
pub(crate) struct Surroundings<'a> {
    pub(crate) now: Time,
    pub(crate) dice: &'a mut Dice,
    pub(crate) checks: &'a mut Checks,
    pub(crate) out: Vec<Packet>,
    pub(crate) bfd_out: Vec<bfd::Packet>,
}

/// How a peer ends its session of its own accord.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Farewell {
    Notification,
    Fin,
    Reset,
    Silence,
}

struct Session {
    tcp: Tcp,
    phase: Phase,
    /// Read from the connection, and not yet a whole message.
    partial: Vec<u8>,
    /// How much of the stream came before `partial`.
    parsed: usize,
    heard: Time,
    keepalive_at: Time,
    markers: Markers,
    bfd: Option<bfd::Session>,
    /// What it has written, and what it has been sent.
    counted: [Wire; 2],
    /// Where the last announcement of each route ends.
    ends: BTreeMap<Nlri, usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Handshake,
    OpenSent,
    OpenConfirm,
    Established,
}

pub(crate) struct Peer {
    pub(crate) number: usize,
    pub(crate) profile: Profile,
    session: Option<Session>,
    connect_at: Time,
    last_port: u16,
    /// It is restarting: until then it neither calls nor answers.
    pub(crate) away_until: Time,
    /// While away, it completes the cluster's handshakes and then closes the connection.
    pub(crate) accepts_while_away: bool,
    /// It sets Restart State, and holds its table back until End-of-RIB.
    pub(crate) is_restarting: bool,
    /// It has restarted gracefully, and until then the cluster must keep its routes.
    kept_until: Option<Time>,
    /// Until then it reads nothing from an established session.
    pub(crate) stalled_until: Time,
    /// What it announces whenever it has a session.
    pub(crate) routes: BTreeMap<Nlri, Version>,
    /// What the cluster has told it.
    pub(crate) table: BTreeMap<Nlri, Rc<Attributes>>,
    /// The prefixes of earlier sessions that it keeps until End-of-RIB, unless they are sent again.
    pub(crate) kept: BTreeSet<Prefix>,
    /// The large table that it sends, and what it holds of others'.
    pub(crate) bulk: Option<Bulk>,
    pub(crate) bulk_held: HashSet<u32>,
    /// What its clock showed when the run began.
    clock: Instant,
}

impl Peer {
    pub(crate) fn new(number: usize, profile: Profile) -> Self {
        Self {
            number,
            profile,
            session: None,
            connect_at: Time::ZERO,
            last_port: 30_000,
            away_until: Time::ZERO,
            kept_until: None,
            stalled_until: Time::ZERO,
            routes: BTreeMap::new(),
            table: BTreeMap::new(),
            kept: BTreeSet::new(),
            accepts_while_away: false,
            is_restarting: false,
            bulk: None,
            bulk_held: HashSet::new(),
            clock: Instant::now(),
        }
    }

    pub(crate) fn tcp(&self) -> Option<&Tcp> {
        self.session.as_ref().map(|session| &session.tcp)
    }

    /// When it last read a message, if it has an established session.
    pub(crate) fn heard(&self) -> Option<Time> {
        let session = self.session.as_ref()?;
        (session.phase == Phase::Established).then_some(session.heard)
    }

    pub(crate) fn dialect(&self) -> Dialect {
        Dialect {
            most_labels: bgp::ByFamily::all(0),
            families: self.profile.extras.families(),
            four_byte_as: true,
            add_path_in: self.profile.add_path_families(),
            add_path_out: self.profile.add_path_families(),
            external: self.profile.role == Role::External,
            extended_next_hop: self.profile.extras.extended_next_hop(),
            enhanced_refresh: self.profile.extras.enhanced_refresh,
            takes_stale: false,
            is_over_ipv6: false,
            has_block_in_key: false,
            ambiguous_labels: bgp::AmbiguousLabels::Refuse,
            accepts_extended: false,
            max_message: match self.profile.extras.extended_messages {
                true => bgp::MAX_EXTENDED_MESSAGE,
                false => bgp::MAX_MESSAGE,
            },
        }
    }

    /// When the last announcement of a route on this session was acknowledged.
    pub(crate) fn acked_at(&self, route: Nlri) -> Option<Time> {
        let session = self.session.as_ref()?;
        session.tcp.acked_at(*session.ends.get(&route)?)
    }

    /// Holds the owner's counters against both streams.
    pub(crate) fn compare_counters(&mut self, reported: &SessionCounters) -> Verdict {
        let dialect = self.dialect();
        let Some(Session { tcp, counted, .. }) = &mut self.session else {
            return Ok(());
        };
        let ([written, received], [from_us, to_us]) = (tcp.streams(), counted);
        from_us.compare(written, &dialect, &reported.received)?;
        to_us.compare(received, &dialect, &reported.sent)
    }

    /// Writes to an established session, and returns the offset at which that ends.
    pub(crate) fn write(&mut self, bytes: &[u8]) -> Option<usize> {
        self.heard()?;
        Some(self.session.as_mut()?.tcp.write(bytes))
    }

    /// Announces prefixes of the next hop's family.
    pub(crate) fn announce(
        &mut self,
        attributes: Attributes,
        path_id: u32,
        prefixes: &[Prefix],
        at: &mut Surroundings,
    ) {
        let version = (at.checks.ledger).add(self.number, path_id, at.now, attributes);
        self.send_version(version, prefixes, at);
    }

    fn send_version(&mut self, version: Version, prefixes: &[Prefix], at: &mut Surroundings) {
        let path = &at.checks.ledger[version];
        let is_leak = |&to: &Prefix| path.is_rejected(&self.profile, to);
        let leaks = Vec::from_iter(prefixes.iter().copied().filter(is_leak));
        let path_id = path.path_id;
        let attributes = path.attributes.to_bytes();
        let nlri: Vec<Nlri> = prefixes
            .iter()
            .map(|&prefix| Nlri { prefix, path_id })
            .collect();
        self.routes.extend(nlri.iter().map(|&one| (one, version)));
        let bytes = vpn::write(&nlri, Some((&attributes, version)), &self.dialect());
        if let Some(end) = self.write(&bytes) {
            debug!(
                "p{} announces {version:?} for {prefixes:?}, up to {end}",
                self.number
            );
            at.checks.gap.announced(self.number, prefixes, end);
            if let Some(session) = &mut self.session {
                session.ends.extend(nlri.iter().map(|&one| (one, end)));
            }
            for &one in &nlri {
                let taken = Some(version).filter(|_| !leaks.contains(&one.prefix));
                (at.checks.hidden).wrote(self.number, &[one], taken, Some(end), at.now);
            }
        }
        at.checks.gap.withdrawn(self.number, &leaks);
    }

    /// Withdraws the paths to these prefixes that have one of these ids.
    pub(crate) fn withdraw(&mut self, prefixes: &[Prefix], ids: &[u32], at: &mut Surroundings) {
        for family in Family::UNICAST {
            let of_family = prefixes.iter().filter(|prefix| prefix.family() == family);
            let all = of_family
                .flat_map(|&prefix| ids.iter().map(move |&path_id| Nlri { prefix, path_id }));
            let nlri: Vec<Nlri> = all
                .filter(|one| self.routes.remove(one).is_some())
                .collect();
            let end = self.write(&vpn::write(&nlri, None, &self.dialect()));
            at.checks
                .hidden
                .wrote(self.number, &nlri, None, end, at.now);
        }
        debug!("p{} withdraws {ids:?} of {prefixes:?}", self.number);
        at.checks.gap.withdrawn(self.number, prefixes);
    }

    /// Announces these routes afresh, under new versions.
    pub(crate) fn repeat(&mut self, routes: &BTreeMap<Nlri, Version>, at: &mut Surroundings) {
        let mut by_version = BTreeMap::<Version, Vec<Prefix>>::new();
        for (nlri, &version) in routes {
            by_version.entry(version).or_default().push(nlri.prefix);
        }
        for (version, prefixes) in by_version {
            let old = &at.checks.ledger[version];
            self.announce(old.attributes.clone(), old.path_id, &prefixes, at);
        }
    }

    pub(crate) fn ask_for_refresh(&mut self, family: Family, at: &mut Surroundings) {
        debug!("p{} asks for {family} again", self.number);
        at.checks.needless.refresh_asked(self.number, family);
        self.write(&RefreshKind::Request.encode(family));
    }

    pub(crate) fn leave(&mut self, farewell: Farewell, at: &mut Surroundings) {
        let Some(Session { tcp, .. }) = &mut self.session else {
            return;
        };
        info!("p{} leaves by {farewell:?}", self.number);
        match farewell {
            Farewell::Notification | Farewell::Fin => {
                if let Farewell::Notification = farewell {
                    tcp.write(&Notification::cease(Cease::Reset).encode());
                }
                tcp.transmit(at.now, &mut at.out);
                let mut fin = tcp.header();
                fin.fin = true;
                at.out.push(fin);
            }
            Farewell::Reset => {
                let mut reset = tcp.header();
                reset.rst = true;
                at.out.push(reset);
            }
            Farewell::Silence => {}
        }
        self.forget(at);
    }

    fn forget(&mut self, at: &mut Surroundings) {
        self.session = None;
        self.table.clear();
        (self.bulk, self.bulk_held) = Default::default();
        self.connect_at = at.now + at.dice.duration(millis(1)..millis(600));
        at.checks.session_ended(self.number);
        if self.kept_until.is_none() {
            at.checks.routes_lost(self.number, at.now);
        }
    }

    /// Ends a session that the peer would rather have kept.
    pub(crate) fn lose(&mut self, reason: &str, at: &mut Surroundings) -> Verdict {
        info!("p{} loses its connection: {reason}", self.number);
        if let Some(tcp) = self.tcp().filter(|_| self.heard().is_some()) {
            let deaf_for = at.now - tcp.advanced;
            at.checks.sessions.lost(self.number, reason, deaf_for)?;
        }
        self.keep_routes();
        self.leave(Farewell::Reset, at);
        Ok(())
    }

    fn begin(&mut self, tcp: Tcp, now: Time) {
        self.session = Some(Session {
            tcp,
            phase: Phase::Handshake,
            partial: Vec::new(),
            parsed: 0,
            heard: now,
            keepalive_at: now,
            markers: Markers::default(),
            bfd: None,
            counted: Default::default(),
            ends: BTreeMap::new(),
        });
    }

    pub(crate) fn change_key(&mut self, key: usize) {
        self.profile.extras.key = key;
        if let Some(session) = &mut self.session {
            session.tcp.change_key(self.profile.extras.key());
        }
    }

    /// Whether it has the key that a packet is signed with.
    pub(crate) fn has_key_of(&self, packet: &Packet) -> bool {
        let extras = &self.profile.extras;
        let own = self.tcp().filter(|it| it.owns(packet));
        own.map_or(packet.key == extras.key(), |it| it.has_key(packet.key))
            && packet.ao.is_some() == extras.has_ao()
    }

    pub(crate) fn handle_packet(&mut self, packet: &Packet, at: &mut Surroundings) {
        let is_authentic = || match self.tcp().filter(|it| it.owns(packet)) {
            Some(tcp) => tcp.is_authentic(packet),
            None => packet.syn && packet.has_mac(Context::new([0; 2])),
        };
        if !self.has_key_of(packet) || packet.ao.is_some() && !is_authentic() {
            return;
        }
        let calls = packet.syn && packet.ack.is_none() && packet.to.port() == BGP_PORT;
        let answers =
            self.heard().is_none() && (at.now >= self.away_until || self.accepts_while_away);
        match &mut self.session {
            Some(session) if session.tcp.owns(packet) => {
                session.tcp.follow_keys(packet);
                session.tcp.handle(packet, at.now)
            }
            _ if calls && self.profile.listens && answers => {
                self.forget(at);
                self.begin(
                    Tcp::accept(packet, at.dice.any() as u32, &self.profile),
                    at.now,
                );
            }
            _ => at.out.extend(tcp::refuse(packet)),
        }
    }

    pub(crate) fn handle_too_big(&mut self, mtu: u16, now: Time) {
        if let Some(session) = &mut self.session {
            session.tcp.handle_too_big(mtu, now);
        }
    }

    pub(crate) fn handle_unreachable(&mut self, seq: u32, now: Time) {
        if let Some(session) = &mut self.session {
            session.tcp.handle_unreachable(seq, now);
        }
    }

    /// Does whatever is due, and says when to call again.
    pub(crate) fn step(&mut self, at: &mut Surroundings) -> Result<Time, Violation> {
        self.run_restart_timers(at);
        let connect_at = self.connect_at.max(self.away_until);
        if self.session.is_none() && !self.profile.listens && at.now >= connect_at {
            self.last_port += 1;
            let local = SocketAddr::new(self.profile.end(), self.last_port);
            let remote = SocketAddr::new(in_family(SERVICE, self.profile.family()), BGP_PORT);
            self.begin(
                Tcp::connect(local, remote, at.dice.any() as u32, &self.profile),
                at.now,
            );
        }
        if self.accepts_while_away && self.tcp().is_some_and(|it| it.state == State::Open) {
            self.leave(Farewell::Fin, at);
        }
        let stalled = at.now < self.stalled_until && self.heard().is_some();
        let reading = if stalled { Ok(()) } else { self.read(at)? };
        let timers = reading.and_then(|()| self.keep_alive(at.now));
        if let Err(reason) = timers.and_then(|()| self.run_bfd(at)) {
            self.lose(&reason, at)?;
        }
        self.continue_table(at);
        self.send_bulk();
        let bfd_deadline = self.bfd_deadline();
        let Some(session) = &mut self.session else {
            let next = match self.profile.listens {
                true => at.now + seconds(self.profile.hold_time.into()),
                false => self.connect_at.max(self.away_until),
            };
            return Ok(self.kept_until.map_or(next, |until| until.min(next)));
        };
        session.tcp.transmit(at.now, &mut at.out);
        let times = [
            session.tcp.resend_at,
            stalled.then_some(self.stalled_until),
            bfd_deadline,
        ];
        Ok(times
            .into_iter()
            .flatten()
            .fold(at.now + millis(500), Time::min))
    }

    /// Runs the timers. The error is why the session is over.
    fn keep_alive(&mut self, now: Time) -> Result<(), String> {
        let Some(session) = &mut self.session else {
            return Ok(());
        };
        match (session.tcp.state, session.phase) {
            (State::Reset, _) => return Err("RST".into()),
            (State::Finished, _) => return Err("FIN".into()),
            (State::Open, Phase::Handshake) => {
                let open = Open {
                    asn: self.profile.asn,
                    hold_time: self.profile.hold_time,
                    router_id: self.profile.address,
                    capabilities: Capabilities {
                        add_path_receive: self.profile.add_path_families(),
                        add_path_send: self.profile.add_path_families(),
                        ..self
                            .profile
                            .extras
                            .capabilities(self.kept_until.is_some() || self.is_restarting)
                    },
                };
                session.tcp.write(&open.encode());
                session.phase = Phase::OpenSent;
            }
            (_, Phase::Established) if now >= session.keepalive_at => {
                session.tcp.write(KEEPALIVE);
                session.keepalive_at =
                    now + seconds(self.profile.hold_time.into()) / 3 - millis(500);
            }
            _ => {}
        }
        let deadline = match session.phase {
            Phase::Established => {
                session.heard.max(self.stalled_until) + seconds(self.profile.hold_time.into())
            }
            _ => session.heard + OPENING_TIMEOUT,
        };
        match now > deadline {
            true => Err("its hold timer expired".into()),
            false => Ok(()),
        }
    }

    /// Acts on the messages that have come. The inner error is why the session is over.
    fn read(&mut self, at: &mut Surroundings) -> Result<Result<(), String>, Violation> {
        let (dialect, number, mut decoder) = (self.dialect(), self.number, Decoder::default());
        let Some(session) = &mut self.session else {
            return Ok(Ok(()));
        };
        let mut bytes = std::mem::take(&mut session.partial);
        bytes.extend_from_slice(session.tcp.read());
        let mut rest = bytes.as_slice();
        let garbled = |error| Violation::new("P1", format!("p{number} read garbage: {error}"));
        while let Some(session) = &mut self.session {
            let len = bgp::message_len(rest, dialect.max_message).map_err(garbled)?;
            let Some(message) = len.and_then(|len| rest.split_off(..len)) else {
                session.partial = rest.to_vec();
                break;
            };
            (session.heard, session.parsed) = (at.now, session.parsed + message.len());
            let message = decoder.decode(message, &dialect).map_err(garbled)?;
            if let Some(kept) = &mut at.checks.kept
                && !matches!(message, Message::Notification(_))
            {
                kept.message_read(number);
            }
            match (message, session.phase) {
                (Message::Notification(notification), _) => {
                    if notification.is_hard_reset() || !self.profile.extras.notification {
                        session.markers.kept_families = Families::NONE;
                    }
                    return Ok(Err(notification.to_string()));
                }
                (Message::Open(open), Phase::Handshake | Phase::OpenSent) => {
                    let _ = self.keep_alive(at.now);
                    self.confirm();
                    self.take_offer(open.capabilities.graceful_restart, at)?;
                }
                (Message::Keepalive, Phase::OpenConfirm) => {
                    session.phase = Phase::Established;
                    self.establish(at);
                }
                (Message::Keepalive, Phase::Established) => {}
                (Message::Update(update), Phase::Established) => {
                    let end = session.parsed;
                    session.markers.has_read_update = true;
                    let announced = update.announced().filter_map(|(_, it)| vpn::read(it));
                    for (nlri, _) in announced.flatten() {
                        session.markers.stale.remove(&nlri);
                    }
                    self.take_update(update, end, at)?;
                }
                (Message::RouteRefresh(marker), Phase::Established)
                    if marker.kind != RefreshKind::Request =>
                {
                    self.take_marker(marker)
                }
                (other, _) => return Err(garbled(Notification::fsm_error(0, &other))),
            }
        }
        Ok(Ok(()))
    }

    fn confirm(&mut self) {
        if let Some(session) = &mut self.session {
            session.tcp.write(KEEPALIVE);
            session.phase = Phase::OpenConfirm;
            // From here on the cluster may be established, and another loss be a second restart.
            session.markers.resumes = self.kept_until.take().is_some();
        }
    }

    fn establish(&mut self, at: &mut Surroundings) {
        info!("p{} is established", self.number);
        // Its first table is yet to come, also if the routes that it has kept are right.
        at.checks.quiet.last_update = at.now;
        self.start_bfd(at);
        self.send_memberships(self.profile.extras.memberships.unwrap_or(0), at);
        if !self.is_restarting {
            self.send_table(at);
        } else if self.profile.extras.memberships.is_some() {
            // VPN routes wait for the end of its memberships, so it cannot hold those back.
            self.write(&bgp::end_of_rib(Family::RtConstrain));
        }
    }

    fn take_update(&mut self, update: &Update, end: usize, at: &mut Surroundings) -> Verdict {
        let number = self.number;
        let bad = |what: String| Violation::new("P1", format!("p{number} read {what}"));
        if let Some(fault) = update.faults.first() {
            return Err(bad(format!("a faulty UPDATE: {fault}")));
        }
        at.checks.quiet.update(number, at.now)?;
        if let Some(family) = update.end_of_rib {
            return self.take_end_of_rib(family, at);
        }
        if (update.announced()).any(|(_, routes)| routes.family() == Family::RtConstrain) {
            return Ok(());
        }
        let named =
            |routes| vpn::read(routes).ok_or_else(|| bad("a route in the wrong table".into()));
        let withdrawn: Result<Vec<_>, _> = update.withdrawn().map(named).collect();
        for (nlri, _) in withdrawn?.concat() {
            if let Some(bulk) = bulk::number_of(nlri.prefix) {
                self.bulk_held.remove(&bulk);
                continue;
            }
            let held = self.table.remove(&nlri).and_then(|held| Version::of(&held));
            let is_last = paths_to(nlri.prefix, &self.table).next().is_none();
            at.checks.withdrawal_read(number, nlri, held, is_last)?;
            if let Some(kept) = at.checks.kept.as_ref().filter(|_| is_last) {
                kept.prefix_lost(number, nlri.prefix, at.now)?;
            }
        }
        for (attributes, nlri) in update.announced() {
            let routes = named(nlri)?;
            let bulk = Vec::from_iter(routes.iter().map_while(|it| bulk::number_of(it.0.prefix)));
            if !bulk.is_empty() {
                self.bulk_held.extend(bulk);
                continue;
            }
            let attributes =
                Attributes::parse(attributes).map_err(|_| bad("bad attributes".into()))?;
            let version = Version::of(&attributes).filter(|&v| at.checks.ledger.contains(v));
            let version = version.ok_or_else(|| bad("a route that nobody announced".into()))?;
            require!(
                (attributes.communities.iter()).all(|it| it >> 16 != crate::plan::LABELS),
                "mixed rules",
                "p{number} read {nlri:?}, imported under one configuration and exported under another"
            );
            require!(
                self.profile.extras.long_lived
                    || !attributes.communities.contains(&bgp::LLGR_STALE),
                "stale routes",
                "p{number} read {nlri:?} with LLGR_STALE, which it does not know"
            );
            let attributes = Rc::new(attributes);
            for (nlri, label) in routes {
                self.kept.remove(&nlri.prefix);
                require!(
                    label == vpn::label(nlri.prefix, version),
                    "P3",
                    "p{number} read {nlri:?} in {version:?} with {label:?}"
                );
                if self.table.insert(nlri, attributes.clone()).as_ref() == Some(&attributes) {
                    at.checks.needless.repeat_read(number, nlri)?;
                }
                at.checks.announcement_read(number, nlri, version, end)?;
            }
        }
        Ok(())
    }
}

/// What a table has for one prefix, by path id.
pub(crate) fn paths_to<T>(
    prefix: Prefix,
    table: &BTreeMap<Nlri, T>,
) -> impl Iterator<Item = (u32, &T)> {
    let [first, last] = [0, u32::MAX].map(|path_id| Nlri { prefix, path_id });
    table
        .range(first..=last)
        .map(|(nlri, path)| (nlri.path_id, path))
}
