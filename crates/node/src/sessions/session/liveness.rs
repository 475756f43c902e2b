//! A session's BFD, on its owner. [`crate::peer_bfd`] says how packets get here.
//!
//! It runs while the peer's routes count. Until the peer answers, we call on both ports, and then keep to
//! the one that it has chosen. While BFD is up, the journal holds enough for the next owner to go on without hearing the peer.

use std::time::{Duration, Instant};

use bfd::{Packet, State};
use bgp::{Cease, Notification};

use super::former_bfd::FormerBfd;
use super::{Event, Replica, Session};
use crate::peer_bfd::{self, BfdInfo, BfdPacket, Listening};
use crate::segments::Outbound;
use crate::sessions::journal::{BfdUp, Parting, Record};

/// Disabled BFD cannot be ended, as some routers take that for a failure. So the peer is asked to wait as long as BFD can say.
const DISABLED_MULTIPLIER: u8 = u8::MAX;

const SILENT: &str = "the peer has fallen silent";

pub(super) struct Liveness {
    machine: bfd::Session,
    settings: config::Bfd,
    discriminator: u32,
    is_multihop: bool,
    /// That of the peer's last packet.
    ttl: u8,
    /// The peer's BFD may still be up from its last BGP session, and our Down would end the new one.
    /// So may our Init have brought it up, with a successor of ours. Then we listen first, for as long as that can last without a packet of ours.
    silent_until: Option<Instant>,
    /// When the peer first said Up during that silence.
    said_up_at: Option<Instant>,
    /// Its detection time was over at the last tick.
    is_expired: bool,
    /// Counts the packets that may leave by a standby.
    turn: usize,
    recorded: Option<BfdUp>,
    /// BFD has failed and the session has yet to end. It says whether the peer had the C bit.
    failure: Option<bool>,
    started: Instant,
    /// The peer has been up since this time, as it has completed a handshake or answered our first poll.
    /// Its other packets prove nothing of the kind, as an ingress node may have kept them.
    was_up_after: Option<Instant>,
}

impl Liveness {
    fn new(settings: config::Bfd, discriminator: u32, up: Option<BfdUp>, now: Instant) -> Liveness {
        let mut machine = bfd::Session::named(timers(settings), discriminator);
        if let Some(theirs) = up.and_then(|it| Packet::parse(&it.theirs.bytes)) {
            machine.resume(theirs, now);
        }
        Liveness {
            machine,
            settings,
            discriminator,
            is_multihop: up.is_some_and(|it| it.theirs.is_multihop),
            ttl: up.map_or(u8::MAX, |it| it.theirs.ttl),
            silent_until: up.is_none().then(|| now + time_to_listen(settings)),
            said_up_at: None,
            is_expired: false,
            turn: 0,
            recorded: up,
            failure: None,
            started: now,
            was_up_after: None,
        }
    }

    fn is_up(&self) -> bool {
        self.machine.state() == State::Up
    }

    /// When the peer was last heard, and the longest interval between its packets.
    fn rhythm(&self) -> Option<(Instant, Duration)> {
        let (_, at) = self.machine.heard().filter(|_| self.is_up())?;
        Some((at, self.machine.receive_interval()?))
    }

    /// What is the same in all packets of a session that is up.
    fn as_record(&self, peer: std::net::IpAddr) -> Option<BfdUp> {
        let (last, _) = self.machine.heard().filter(|_| self.is_up())?;
        let steady = Packet {
            state: State::Up,
            diagnostic: bfd::Diagnostic::NONE,
            is_poll: false,
            is_final: false,
            ..last
        };
        let (is_multihop, bytes) = (self.is_multihop, steady.encode());
        let theirs = BfdPacket {
            peer,
            is_multihop,
            ttl: self.ttl,
            bytes,
        };
        Some(BfdUp {
            settings: self.settings,
            theirs,
        })
    }

    fn send(
        &mut self,
        peer: std::net::IpAddr,
        is_wanted: bool,
        out: &mut Vec<Outbound>,
        now: Instant,
    ) {
        self.silent_until.take_if(|it| *it <= now);
        self.machine.set_multiplier(match is_wanted {
            true => self.settings.multiplier,
            false => DISABLED_MULTIPLIER,
        });
        while self.silent_until.is_none()
            && let Some(packet) = self.machine.poll_packet(now)
        {
            // BIRD 2.0.12 would end the BGP session for Down, and for AdminDown too.
            if !is_wanted && packet.state != State::Up {
                continue;
            }
            // A standby may send it late, which only a packet without news can bear.
            let is_routine = packet.state == State::Up && !packet.is_final;
            let standby = (is_routine && self.turn % 2 == 1).then_some(self.turn / 2);
            self.turn += usize::from(is_routine);
            for is_multihop in [false, true] {
                if is_multihop == self.is_multihop || self.machine.heard().is_none() {
                    let bytes = packet.encode();
                    out.push(Outbound::Bfd(
                        BfdPacket {
                            peer,
                            is_multihop,
                            ttl: u8::MAX,
                            bytes,
                        },
                        standby,
                    ));
                }
            }
        }
    }
}

/// The answer to a peer whose BFD is up with no session of ours. That would expire, and end the peer's next BGP session.
///
/// It keeps the peer up and gives it our present discriminator, which may change at any time (RFC 5880 section 6.3).
/// Nothing is believed until the peer repeats that. A peer without `settings` gets AdminDown
/// (RFC 5882 section 3.2), unless it `has_a_stake`: BIRD would drop its connection for that, and any routes that it has kept.
pub(crate) fn answer_left_up(
    arrived: BfdPacket,
    settings: Option<config::Bfd>,
    has_a_stake: bool,
    key: u64,
    now: Instant,
) -> Option<Outbound> {
    let theirs = Packet::parse(&arrived.bytes)?;
    let disabled = bfd::Timers::symmetric(Duration::from_secs(1), DISABLED_MULTIPLIER);
    let timers = settings.map_or(disabled, timers);
    let discriminator = peer_bfd::discriminator(key, arrived.peer);
    let mut machine = resumed(timers, discriminator, theirs, now);
    let bytes = match settings.is_some() || has_a_stake {
        true => machine.poll_packet(now)?.encode(),
        false => machine.shut_down().encode(),
    };
    Some(Outbound::Bfd(BfdPacket { bytes, ..arrived }, None))
}

/// A session that is up, and owes an answer to `theirs`.
fn resumed(timers: bfd::Timers, discriminator: u32, theirs: Packet, now: Instant) -> bfd::Session {
    let mut machine = bfd::Session::named(timers, discriminator);
    machine.resume(theirs, now);
    machine.handle_packet(
        Packet {
            your_discriminator: discriminator,
            ..theirs
        },
        now,
    );
    machine
}

fn time_to_listen(settings: config::Bfd) -> Duration {
    settings.transmit * settings.multiplier.into()
}

fn timers(settings: config::Bfd) -> bfd::Timers {
    bfd::Timers {
        transmit: settings.transmit,
        receive: settings.receive,
        multiplier: settings.multiplier,
    }
}

impl Replica {
    /// The least silence of ours after which the peer's BFD goes down.
    pub(crate) fn bfd_patience(&self) -> Option<Duration> {
        let config::Bfd {
            transmit,
            multiplier,
            ..
        } = self.bfd.as_ref()?.settings;
        Some(transmit * (u32::from(multiplier) - 1))
    }
}

impl Session {
    pub(super) fn inherit_bfd(&mut self, old: &Session) {
        let (established_at, since) = (self.replica.parsed, old.owned_since());
        let former = match (&old.bfd, old.replica.bfd.as_deref()) {
            (Some(it), _) => FormerBfd::of(&it.machine, established_at),
            // It has had no tick since it was taken over.
            (None, Some(&up)) => {
                let resumed = Liveness::new(up.settings, 1, Some(up), since);
                FormerBfd::of(&resumed.machine, established_at)
                    .map(|it| FormerBfd::resume(it.awaited, since))
            }
            (None, None) => None,
        };
        let older = || Some(old.former_bfd.as_ref()?.passed_on(established_at));
        self.former_bfd = former.or_else(older).map(Box::new);
        self.record_former_bfd();
    }

    /// A failure that has yet to be acted on stays awaited, so that a successor finds it again.
    fn record_former_bfd(&mut self) {
        let awaited = self.former_bfd.as_ref().map(|it| it.awaited);
        if awaited.as_ref() != self.recorded_former_bfd.as_deref()
            && self.fsm.is_routing()
            && self.bfd.as_ref().is_none_or(|it| it.failure.is_none())
        {
            self.recorded_former_bfd = awaited.map(Box::new);
            (self.fsm).propose(Record::AwaitedBfd(self.recorded_former_bfd.clone()));
        }
    }

    pub(crate) fn has_bfd(&self) -> bool {
        self.fsm.is_routing() && (self.bfd.is_some() || self.replica.bfd.is_some())
    }

    /// Whether the peer has been silent for longer than it would wait for us.
    pub(crate) fn is_long_silent(&self, now: Instant) -> bool {
        self.bfd.as_ref().is_some_and(|bfd| {
            (bfd.rhythm())
                .is_some_and(|(heard, _)| now >= heard + bfd.machine.remote_detection_time())
        })
    }

    /// Call it at every tick. Returns whether the peer's packet is overdue.
    #[inline]
    pub(crate) fn run_bfd(&mut self, key: u64, out: &mut Vec<Outbound>, now: Instant) -> bool {
        let wanted = self.peer.as_ref().and_then(|it| it.group.bfd);
        let start = |settings, up| {
            let discriminator = peer_bfd::discriminator(key, self.replica.peer());
            Box::new(Liveness::new(settings, discriminator, up, now))
        };
        // A session that is up keeps its timers, as some routers take any end of BFD for a failure (P7).
        let journalled = self.replica.bfd.as_deref().copied();
        match (&self.bfd, journalled) {
            _ if !self.fsm.is_routing() => self.bfd = None,
            (None, Some(up)) => self.bfd = Some(start(up.settings, Some(up))),
            (Some(it), up)
                if up.or(it.recorded).is_some()
                    || it.failure.is_some()
                    || Some(it.settings) == wanted => {}
            _ => self.bfd = wanted.map(|settings| start(settings, None)),
        }
        let Some(bfd) = &mut self.bfd else {
            self.former_bfd = None;
            self.record_former_bfd();
            return false;
        };
        let tcp = self.fsm.has_connection().then_some(&mut self.transport.tcp);
        (self.former_bfd).take_if(|it| it.review(tcp, self.fsm.proposed().received(), now));
        if !bfd.is_up() && bfd.machine.expires_at().is_some_and(|at| at <= now) {
            if bfd.machine.state() == State::Init {
                bfd.silent_until = Some(now + time_to_listen(bfd.settings));
            }
            bfd.machine.expire();
        }
        let is_overdue = bfd
            .rhythm()
            .is_some_and(|(at, interval)| now > at + interval);
        bfd.is_expired = wanted.is_some() && bfd.machine.expires_at().is_some_and(|at| at <= now);
        if let Some((heard, _)) = bfd.rhythm().filter(|_| bfd.is_expired) {
            self.note_silence(now - heard, now);
        }
        self.follow_bfd(out, now);
        is_overdue || self.former_bfd.as_ref().is_some_and(|it| it.is_overdue())
    }

    pub(crate) fn handle_bfd(&mut self, arrived: BfdPacket, out: &mut Vec<Outbound>, now: Instant) {
        let (Some(bfd), Some(packet)) = (&mut self.bfd, Packet::parse(&arrived.bytes)) else {
            return;
        };
        if bfd.machine.heard().is_some() && bfd.is_multihop != arrived.is_multihop {
            return;
        }
        // Packets come through several ingress nodes, so one from before the peer first heard us can
        // arrive late. A peer that is really down names us after our next packet, or falls silent.
        if bfd.is_up() && packet.state == State::Down && packet.your_discriminator == 0 {
            return;
        }
        let is_still_up =
            packet.state == State::Up && packet.your_discriminator == bfd.discriminator;
        // An ingress node or a link may have kept packets of the peer's last BFD session, even its answers to polls.
        // Those arrive together, while a peer that is up still answers an interval later.
        if bfd.silent_until.is_some() && is_still_up {
            bfd.silent_until = Some(now + time_to_listen(bfd.settings));
            let since = *bfd.said_up_at.get_or_insert(now);
            if !packet.is_final {
                let poll =
                    resumed(timers(bfd.settings), bfd.discriminator, packet, now).poll_packet(now);
                let bytes = poll.map(|it| it.encode());
                return out.extend(
                    bytes.map(|bytes| Outbound::Bfd(BfdPacket { bytes, ..arrived }, None)),
                );
            } else if now < since + bfd.settings.receive / 2 {
                return;
            }
        }
        (self.former_bfd, bfd.said_up_at) = (None, None);
        (bfd.is_multihop, bfd.ttl) = (arrived.is_multihop, arrived.ttl);
        if bfd.silent_until.take().is_some() && is_still_up {
            bfd.machine.resume(packet, now);
        }
        let was_up = bfd.is_up();
        bfd.machine.handle_packet(packet, now);
        if bfd.is_up() && !was_up {
            bfd.was_up_after = Some(now);
        } else if bfd.is_up() && packet.is_final && packet.your_discriminator == bfd.discriminator {
            bfd.was_up_after.get_or_insert(bfd.started);
        }
        self.follow_bfd(out, now);
    }

    /// The peer has sent it at least `age` ago. It excuses nothing if the peer has been up since.
    pub(crate) fn handle_late_admin_down(
        &mut self,
        arrived: BfdPacket,
        age: Duration,
        now: Instant,
    ) {
        if let Some((bfd, packet)) = self.bfd.as_mut().zip(Packet::parse(&arrived.bytes))
            && bfd.was_up_after.is_none_or(|at| at + age <= now)
        {
            bfd.machine.note_admin_down(packet);
        }
    }

    /// Gives the peer up if its detection time is over, and we cannot have missed its last packets.
    pub(crate) fn handle_listening(
        &mut self,
        listening: Listening,
        out: &mut Vec<Outbound>,
        now: Instant,
    ) {
        let is_in_scope = self.address().is_ipv6() == listening.scope.is_ipv6;
        let Some(bfd) = self.bfd.as_mut().filter(|_| is_in_scope) else {
            return;
        };
        // We are silent for the first half of this.
        let time_to_call = time_to_listen(bfd.settings) * 2;
        let tcp = self.fsm.has_connection().then_some(&self.transport.tcp);
        if let Some(former) =
            (self.former_bfd).take_if(|it| it.has_failed(listening, tcp, time_to_call))
        {
            bfd.failure = Some(former.awaited.is_independent);
            self.events.push_back(Event::BfdDown(SILENT));
            self.follow_bfd(out, now);
        } else if let Some(((heard, interval), end)) = bfd.rhythm().zip(bfd.machine.expires_at())
            // Nobody is asked until a packet is overdue, so the first intervals cannot be vouched for.
            && let least = (end - heard).saturating_sub(2 * interval).max(interval)
            && listening.until >= end.max(listening.since + least)
        {
            bfd.machine.expire_leniently();
            self.follow_bfd(out, now);
        }
    }

    /// Records and reports a change of state, acts on a failure, and sends what is due.
    fn follow_bfd(&mut self, out: &mut Vec<Outbound>, now: Instant) {
        let (Some(bfd), peer) = (&mut self.bfd, self.replica.peer()) else {
            return;
        };
        let (up, has_failed) = (bfd.as_record(peer), bfd.machine.poll_failure());
        let before = std::mem::replace(&mut bfd.recorded, up);
        if up != before {
            self.fsm.propose(Record::Bfd(up.map(Box::new)));
        }
        if up.is_some() != before.is_some() {
            self.events
                .push_back(match (up, has_failed, bfd.machine.heard()) {
                    (Some(_), ..) => Event::BfdUp,
                    (_, false, _) => Event::BfdDown("the peer has switched it off"),
                    (_, _, Some(_)) => Event::BfdDown("the peer no longer hears us"),
                    (_, _, None) => Event::BfdDown(SILENT),
                });
        }
        if has_failed {
            let last = before.and_then(|it| Packet::parse(&it.theirs.bytes));
            bfd.failure = Some(last.is_some_and(|it| it.is_independent));
        }
        let is_wanted = self.peer.as_ref().is_some_and(|it| it.group.bfd.is_some());
        bfd.send(peer, is_wanted, out, now);
        // What has been acknowledged is parsed first (P2).
        let must_wait = self.fsm.is_held || self.fsm.has_unparsed_input(&self.replica);
        if let Some(is_independent) = bfd.failure.take_if(|_| !must_wait || up.is_some())
            && up.is_none()
        {
            // Peers that fail together are found within a few ticks of each other.
            self.note_silence(crate::clock::REPEAT_INTERVAL, now);
            self.end_for_bfd(is_independent);
        }
        self.record_former_bfd();
    }

    /// RFC 5882 section 4.3: only BFD that outlives the peer's control plane tells a dead router from one that restarts.
    fn end_for_bfd(&mut self, is_independent: bool) {
        let Some(settings) = self.peer.as_ref().and_then(|it| it.group.bfd) else {
            return;
        };
        self.timers.wake();
        let cease = Notification::cease(Cease::BfdDown);
        if self.fsm.graceful_restart().is_none() || is_independent || !settings.graceful {
            self.fsm.part(Parting::Hurried);
            // It may be we that were away.
            self.fsm.notify_without_hard_reset(&cease);
        } else if self.fsm.outlasts_notifications() && !self.fsm.is_restarting() {
            self.fsm.notify_gracefully(&cease);
        } else {
            self.fsm.begin_restart("BFD is down");
        }
    }

    pub(crate) fn bfd_info(&self) -> Option<BfdInfo> {
        let bfd @ Liveness {
            machine,
            is_multihop,
            ..
        } = self.bfd.as_deref()?;
        let state = match machine.state() {
            State::AdminDown | State::Down => "down",
            State::Init => "init",
            State::Up => "up",
        };
        let (heard, millis) = (machine.heard(), |time: Duration| time.as_millis() as u64);
        Some(BfdInfo {
            state: state.to_owned(),
            multihop: heard.map(|_| *is_multihop),
            detection_ms: (heard.zip(machine.expires_at())).map(|((_, at), end)| millis(end - at)),
            peer_detection_ms: heard.map(|_| millis(bfd.machine.remote_detection_time())),
            suspended: bfd.is_expired,
        })
    }
}
