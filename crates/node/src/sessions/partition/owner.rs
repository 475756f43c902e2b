//! A slot on its owner: packets in, records through the journal, packets out.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Instant;

use cluster::{Birth, SlotId};
use config::Config;
use rand::rngs::StdRng;
use rib::SessionId;
use wire::Packet;

use super::catch_up::CatchUp;
use super::copy::{ReplicaRole, SlotReplica};
use super::declaration::Declared;
use super::deferred_free::DeferredFree;
use super::feeding::Rotation;
use super::hold_down::HoldDowns;
use super::low_watermark::LowWatermark;
use super::outgoing::Gate;
use super::output::Output;
use super::reads::Answer;
use super::sessions::Sessions;
use super::withholding::Withholding;
use crate::authentication::{Reply, streams_of};
use crate::clock::{REPEAT_INTERVAL, Tick, WallClock};
use crate::directory::{Directory, Flow};
use crate::flow::ack_pause::Held;
use crate::messages::feed::{Feed, Read};
use crate::messages::{Ticket, ToExporting};
use crate::segments::{BGP_PORT, Outbound, Refusal};
use crate::sessions::feeder::Feeder;
use crate::sessions::journal::{Followers, Journal, Links, Record};
use crate::sessions::passes::Passes;
use crate::sessions::read_indexes::ReadIndexes;
use crate::sessions::samples::Samples;
use crate::sessions::session::{Admission, Event, Handshakes, Session};
use crate::view::View;

/// Each reset costs a trip to the standbys. So many may be sent at once, and so many more each tick.
const PENDING_RESETS: usize = 16;
const RESETS_PER_TICK: usize = 2;

/// How far a new owner has got with feeding the shards. See `feeding`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Replaying,
    Refeeding,
    Serving,
}

pub(crate) struct Owner {
    born: Birth,
    pub(super) journal: Journal,
    pub(super) followers: Followers,
    pub(super) sessions: Sessions<Session>,
    pub(super) handshakes: Handshakes,
    pub(super) hold_downs: HoldDowns,
    pub(super) low_watermark: LowWatermark,
    pub(super) mirrors: super::incoming::Mirrors,
    /// The slot's standbys hold all passes up to this one that any of its members can take.
    pub(super) passes_held: Ticket,
    /// Resets for connections that we do not know, each with the batch that must commit first. If
    /// we have been deposed, the connection may be the new owner's, and that batch never commits.
    resets: VecDeque<(u64, Outbound)>,
    resets_allowed: usize,
    /// The nodes have not been told the present list of connections.
    pub(super) listing_changed: bool,
    /// When they may next be told.
    pub(super) next_listing: Instant,
    pub(super) catch_ups: Vec<CatchUp>,

    pub(super) declared: Declared,
    /// Something has committed since it last parsed and fed.
    pub(super) has_news: bool,

    pub(super) stage: Stage,
    /// The replay has parsed routes, and the shards get only the last state of each.
    pub(super) has_merged: bool,
    /// The session after the one that last filled the feed.
    pub(super) reads_first: usize,
    /// The session after the one that last used up the room for output.
    writes_first: usize,
    /// The shards have not been told the present list of sessions.
    pub(super) sources_changed: bool,
    /// What they were last told, unless some of them have yet to hear the whole list.
    pub(super) told_sources: Option<BTreeSet<SessionId>>,
    pub(super) reads: VecDeque<Read>,
    pub(super) answer: Option<Answer>,
    /// The peers just lost in silence, until the nodes can have found whether others were lost with them.
    just_lost: BTreeMap<std::net::IpAddr, Instant>,
}

impl Owner {
    /// Takes up a copy whose whole journal has committed in this epoch.
    pub(super) fn take_over(copy: SlotReplica, view: &View, mtu: u16, now: Instant) -> Owner {
        let ReplicaRole::TakingOver { followers, reads } = copy.role else {
            unreachable!("only the new owner takes over");
        };
        let resume = |mut replica: crate::sessions::session::Replica| {
            replica.count_sleep(copy.last_tick);
            Session::resume(replica, &view.config, mtu, now)
        };
        Owner {
            born: copy.born,
            journal: copy.journal,
            followers,
            sessions: copy.replicas.into_iter().map(resume).collect(),
            handshakes: Handshakes::default(),
            hold_downs: copy.hold_downs,
            low_watermark: copy.low_watermark,
            mirrors: Default::default(),
            passes_held: Ticket::default(),
            resets: VecDeque::new(),
            resets_allowed: PENDING_RESETS,
            listing_changed: true,
            next_listing: now,
            catch_ups: Vec::new(),
            declared: Declared::default(),
            has_news: false,
            stage: Stage::Replaying,
            has_merged: false,
            reads_first: 0,
            writes_first: 0,
            sources_changed: true,
            told_sources: None,
            reads,
            answer: None,
            just_lost: BTreeMap::new(),
        }
    }

    /// Keeps what the journal holds, and forgets the rest.
    pub(super) fn step_down(self, last_tick: Instant) -> SlotReplica {
        let replicas = self.sessions.into_iter().map(|it| it.step_down(last_tick));
        SlotReplica {
            is_damaged: false,
            born: self.born,
            journal: self.journal,
            replicas: replicas.collect(),
            hold_downs: self.hold_downs,
            low_watermark: self.low_watermark.committed(),
            lacks_past: None,
            role: ReplicaRole::Waiting,
            behind: None,
            last_tick: None,
        }
    }

    pub(super) fn id(&self) -> SlotId {
        self.followers.slot
    }

    pub(super) fn handle_config(&mut self, old: &Config, new: &Config) {
        self.handshakes.handle_config(old, new);
        for session in &mut self.sessions {
            session.replica.note_config(old, new);
            match self.stage {
                Stage::Replaying | Stage::Refeeding => session.handle_config_in_takeover(new),
                Stage::Serving => session.handle_change(old, new),
            }
        }
    }

    /// Whether the parser has cost a session its routes here, and its end has yet to commit. A standby
    /// could still carry it on, so no shard, no joiner and no map may be told that it has none.
    pub(super) fn lacks_routes(&self) -> bool {
        let mut replicas = self.sessions.ready().map(|it| &it.replica);
        replicas.any(|it| it.is_unparsed() && it.phase.routing().is_some())
    }

    pub(super) fn session(
        &mut self,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> Option<&mut Session> {
        let is_it = |it: &Session| {
            let tcp = &it.transport.tcp;
            (tcp.local(), tcp.remote()) == (local, remote) && it.fsm.takes_segments()
        };
        let at = self.sessions.find(remote.ip(), is_it)?;
        Some(&mut self.sessions[at])
    }

    /// Fails if the packet is forged, damaged or from a stranger.
    pub(super) fn handle_packet(
        &mut self,
        packet: &Packet<'_>,
        view: &View,
        (directory, mtu): (&Directory, u16),
        rng: &mut StdRng,
        (out, samples): (&mut Output, &mut Samples),
        now: Instant,
    ) -> Result<(), Refusal> {
        let segment = &packet.segment;
        if let Some(session) = self.session(segment.dst, segment.src) {
            let had = session.received_bytes();
            let checked = session.handle_packet(packet, now);
            if session.received_bytes() > had {
                samples.note_input(session, had, now);
            }
            return checked;
        }
        // A former service address only closes its connections. It may be somebody else's by now.
        if !view.config.service_addresses.contains(&segment.dst.ip()) {
            return Ok(());
        }
        let peer = view.config.peer(segment.src.ip());
        let peer = peer.ok_or(Refusal::Stranger)?;
        let reply = Reply::to(packet, peer, self.former_streams(segment))?;
        let key = reply.key;
        // Two sessions with one peer would collide, so it has only one of our addresses.
        if segment.is_syn() && peer.group.address_for(segment.src.ip()) != Some(segment.dst.ip()) {
            return Err(Refusal::OtherAddress(segment.dst.ip()));
        }
        // Until the journal has the end of a connection, none may follow it between the same ports.
        // The next owner would take the old one up, and the peer would send no second reset.
        let is_in_the_way = |it: &Session| {
            let tcp = &it.transport.tcp;
            (tcp.local(), tcp.remote()) == (segment.dst, segment.src)
                && !it.replica.phase.is_restarting()
        };
        if (self.sessions.find(segment.src.ip(), is_in_the_way)).is_some() {
            return Ok(());
        }
        let may_call = || self.hold_downs.get(segment.src.ip()).is_none();
        let is_live = |it: &Session| it.fsm.established().is_some() && it.fsm.has_connection();
        let handshake = self.handshakes.find(segment.dst, segment.src);
        if let Some(handshake) = handshake.filter(|it| !it.disowns(segment)) {
            handshake.handle_packet(packet, key, now);
        } else if segment.is_syn() && segment.dst.port() == BGP_PORT && may_call() {
            directory.has_room_for(segment.src.ip())?;
            if let Some(cookie) = self.handshakes.accept(segment, (peer, key), mtu, rng, now) {
                out.packets.push(Outbound::Segment(cookie, reply.signing()));
            }
        } else if let Some(live) = self.sessions.find(segment.src.ip(), is_live)
            && self.handshakes.is_cookie(segment)
        {
            // A flood can guess a cookie, so one never displaces a session. A peer that really has
            // restarted answers the probe with a reset, and then sends this segment again.
            self.sessions[live].probe(now);
        } else if !(may_call() && self.handshakes.redeem(packet, (peer, key), mtu, now))
            && let Some(reset) = segment.reset_reply()
            && self.resets_allowed > 0
        {
            self.resets_allowed -= 1;
            self.resets.push_back((
                self.journal.last() + 1,
                Outbound::Segment(reset, reply.signing()),
            ));
        }
        Ok(())
    }

    /// Those of the last connection between a segment's ports, without which TCP-AO cannot answer it.
    fn former_streams(&self, segment: &tcp::Segment<'_>) -> Option<ao::Streams> {
        let (local, remote) = (segment.dst, segment.src);
        let is_it =
            |it: &Session| (it.transport.tcp.local(), it.transport.tcp.remote()) == (local, remote);
        let ending = || {
            Some(streams_of(
                &self.sessions[self.sessions.find(remote.ip(), is_it)?]
                    .transport
                    .tcp,
            ))
        };
        self.handshakes.streams(local, remote).or_else(ending)
    }

    /// Runs the timers that are due.
    pub(super) fn tick(&mut self, tick: Tick, out: &mut Output) {
        let room = PENDING_RESETS - self.resets.len();
        self.resets_allowed = room.min(self.resets_allowed + RESETS_PER_TICK);
        for (peer, _) in self.just_lost.extract_if(.., |_, until| *until <= tick.now) {
            self.sessions.wake_peer(peer);
        }
        let had = out.events.len();
        for session in self.sessions.awake_mut() {
            if tick.is_pause() || session.poll_timeout().is_some_and(|at| at <= tick.now) {
                session.handle_tick(tick);
                out.take_events(session);
            }
        }
        let mut events = out.events[had..].iter();
        self.listing_changed |= events.any(|(_, it)| matches!(it, Event::TrustChanged { .. }));
    }

    /// Sends what has been proposed to the followers, as one batch. Sessions share the room for input.
    pub(super) fn seal(
        &mut self,
        (links, passes): (&mut Links, &Passes),
        (view, held, gate): (&View, &Held, Gate),
        (withholding, feeder): (&Withholding, &mut Feeder),
        directory: &mut Directory,
        rng: &mut StdRng,
        (time_s, now): (u32, Instant),
    ) {
        let mut batch = Vec::new();
        if gate == Gate::Sealed {
            return self.record_low_watermark_alone(view, links);
        }
        self.hold_downs.collect_records(&mut batch);
        let admit = |tcp: &tcp::Opened| {
            let has_room = directory.has_room_for(tcp.remote.ip()).is_ok();
            if has_room {
                directory.add(Flow::new(tcp.local, tcp.remote));
            }
            has_room
        };
        (self.handshakes).poll_records(
            &mut batch,
            view,
            withholding.concerns_all(view),
            admit,
            rng,
            now,
        );
        let unrecorded = |it: &Session| it.fsm.proposed().unrecorded_bytes();
        let sending = self.sessions.ready().map(unrecorded).filter(|&it| it > 0);
        let (count, wanted) = sending.fold((0, 0), |(count, sum), it| (count + 1, sum + it));
        let share = match count {
            0 => 0,
            _ => self.followers.room_for_input(wanted, links).div_ceil(count),
        };
        if gate < Gate::Sealing {
            self.take_offers(links);
        }
        let (mut next, mut left_bytes) = (0, 0);
        while let Some(at) = self.sessions.next_ready(next) {
            next = at + 1;
            let is_held = self.follow_holds(at, held, now);
            let allowed = (gate == Gate::Open && !is_held && !self.is_awaited(at))
                .then_some(self.declared.allowed);
            let session = &mut self.sessions[at];
            let admission = match view.config.restart.deferral_time {
                0 => Admission::Passes,
                _ => session.admit_input(view.map.nodes.len(), now),
            };
            if admission == Admission::NeedsSaving {
                feeder.broadcast(Feed::NewSource(session.address()));
            }
            let allowed = allowed.filter(|_| admission == Admission::Passes);
            session.set_slowed(self.followers.are_behind_with(session.replica.id));
            if !session.fsm.proposed().is_empty() {
                let own = batch.len()..;
                session.poll_records(&mut batch, share, allowed);
                session.date_input(&mut batch, own, time_s);
                left_bytes += unrecorded(session);
            }
        }
        self.low_watermark.collect_record(&mut batch);
        let awaited = self
            .resets
            .back()
            .is_some_and(|(batch, _)| *batch > self.journal.last());
        if !batch.is_empty() || awaited {
            let batch = self.add_slices(batch, passes, links);
            self.followers
                .append(&mut self.journal, batch, left_bytes, links);
        }
    }

    /// A crowded link leaves room for only one or two at a time, so sessions take turns.
    fn take_offers(&mut self, links: &mut Links) {
        let mut room_bytes = self.followers.room_for_output(links);
        let mut rotation = Rotation::from(self.writes_first);
        while room_bytes > 0
            && let Some(at) = rotation.next(|at| self.sessions.next_ready(at))
        {
            room_bytes =
                room_bytes.saturating_sub(self.sessions[at].take_offer(&self.followers, links));
            if room_bytes == 0 {
                self.writes_first = at + 1;
            }
        }
    }

    /// Ends a visit: sessions with room ask for more. Returns whether the slot is at rest.
    /// `crowded_at` is the present time, if the group is crowded.
    pub(super) fn settle(
        &mut self,
        (view, withholding): (&View, &Withholding),
        holds_first_tables: bool,
        read_indexes: &mut ReadIndexes,
        out: &mut Output,
        crowded_at: Option<Instant>,
    ) -> bool {
        let (slot, epoch) = (self.id(), self.followers.epoch);
        let has_news = self.has_news;
        let are_at_rest = self.sessions.visit(
            |session| {
                let is_just_lost = self.just_lost.contains_key(&session.address());
                let withheld = withholding.of(view, session, is_just_lost);
                if !view.map.cluster_mode.speaks()
                    || !session.withhold(withheld, view.map.version.index())
                {
                    return !has_news && session.is_at_rest();
                }
                if session.awaits_read_index(read_indexes) {
                    return false;
                }
                let must_wait = holds_first_tables && !session.adj_rib_out().has_first_table();
                let sent = session.sent();
                let want = (!must_wait)
                    .then(|| session.poll_want(slot, epoch))
                    .flatten();
                out.has_exported |= session.sent() != sent;
                out.exports
                    .extend(want.map(|want| ToExporting::Want(Box::new(want))));
                !has_news && session.is_at_rest()
            },
            |session| session.put_off_tick(crowded_at?).map(Some),
        );
        are_at_rest
            && !has_news
            && self.stage == Stage::Serving
            && self.reads.is_empty()
            && self.catch_ups.is_empty()
    }

    /// Applies all that has committed. Returns whether there was any.
    pub(super) fn commit(
        &mut self,
        (view, mtu): (&View, u16),
        deferred_free: &mut DeferredFree,
        (out, feeder): (&mut Output, &mut Feeder),
        (last_tick, wall_clock, now): (Instant, WallClock, Instant),
    ) -> bool {
        if self.journal.applied() == self.journal.last() {
            return false;
        }
        let committed = self.followers.committed(&self.journal);
        let any = committed > self.journal.applied();
        self.has_news |= any;
        let mut cut_off = None;
        while let Some(batch) = self.journal.next_committed(committed) {
            if (self
                .mirrors
                .batches
                .pop_front_if(|it| *it == self.journal.applied()))
            .is_some()
            {
                self.commit_mirrored(batch, (view, mtu), (deferred_free, feeder), now);
                continue;
            }
            for (id, record) in batch {
                self.listing_changed |= matches!(
                    record,
                    Record::Opened { .. } | Record::Closed | Record::Inherited(_)
                );
                if let Record::Opened { origin, .. } = record {
                    let (tcp, ttl) = self.handshakes.take(id);
                    let mut session = Session::open(id, *origin, tcp, &view.config, now);
                    if let Some(ttl) = ttl {
                        session.fsm.propose(Record::Ttl(ttl));
                    }
                    let is_left = |it: &Session| it.is_lingering();
                    while let Some(at) = self.sessions.find(session.address(), is_left) {
                        self.sessions[at].hurry();
                    }
                    self.lift_outdated_hold_downs(&view.config);
                    self.hold_downs.enforce(&mut session);
                    self.sessions.push(session);
                    continue;
                }
                if let Record::HoldDown(hold) = record {
                    self.sessions.wake_peer(hold.peer);
                    self.hold_downs.apply(*hold);
                    continue;
                }
                if let Record::LowWatermark(index) = record {
                    self.low_watermark.apply(index);
                    continue;
                }
                let Some(at) = self.sessions.position(id) else {
                    super::copy::report_stray_record();
                    continue;
                };
                if let Record::Closed = record {
                    let session = self.sessions.remove(at);
                    self.handshakes.remember(&session.transport);
                    deferred_free.add(session.finish(&mut out.packets).routes);
                    continue;
                }
                if let Record::Inherited(old) = record {
                    self.inherit(at, old);
                    continue;
                }
                let session = &mut self.sessions[at];
                let counted = session.replica.phase.routing().is_some();
                out.count(&record);
                let cause = session.cut_off_by(&record);
                cut_off = cut_off.max(cause);
                let was_served = session.replica.phase.established().is_some();
                session.handle_commit(record, last_tick, wall_clock, now);
                out.take_events(session);
                if was_served && session.replica.phase.established().is_none() {
                    out.exports
                        .push(ToExporting::Ended(self.followers.slot, id));
                    if let Some(silence) = session.silence(now)
                        && view.config.restart.deferral_time > 0
                    {
                        feeder.broadcast(Feed::LostInSilence(session.address(), silence));
                        self.just_lost
                            .insert(session.address(), now + REPEAT_INTERVAL);
                    }
                }
                let counts = session.replica.phase.routing().is_some();
                self.sources_changed |= counted != counts;
                if counted && !counts && session.was_ended_by_a_change() {
                    feeder.broadcast(Feed::ShutOut {
                        slot: self.followers.slot,
                        session: session.replica.source(),
                        is_whole: cause.is_none() && self.stage == Stage::Serving,
                    });
                } else if counted && !counts {
                    feeder.say_ended(self.followers.slot, session.replica.source());
                }
            }
        }
        if let Some(cause) = cut_off {
            feeder.broadcast(Feed::CutOff(cause));
        }
        while let Some((_, reset)) = self.resets.pop_front_if(|(batch, _)| *batch <= committed) {
            out.packets.push(reset);
        }
        any
    }
}
