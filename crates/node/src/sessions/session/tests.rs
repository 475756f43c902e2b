//! A session that has just been taken over, with no cluster around it.

use std::net::Ipv4Addr;
use std::ops::Range;

use bgp::{Agreement, Attributes, Cease, Families, Nlri, Prefix};
use guard::planted::{self, Kind, Site};
use rib::Chunk;
use tcp::{Flags, Segment};

use super::*;
use crate::flow::pacing::{PacingToken, Passed};
use crate::messages::changes::Changes;
use crate::segments::BGP_PORT;
use crate::sessions::journal::Phase;
use bgp::Dialect;

pub(crate) const CONFIG: &str = "
router = { asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'] }
group.all = { role = 'client', max_prefixes = 2000, add_path = { receive = true } }
peer = [{ address = '10.0.0.1', group = 'all' }]";
const PEER: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

pub(crate) fn dialect() -> Dialect {
    Dialect {
        four_byte_as: true,
        add_path_in: Families::ALL,
        add_path_out: Families::ALL,
        ..Dialect::default()
    }
}

/// An established session without a hold timer, whose last owner had acknowledged `input`.
pub(crate) fn taken_over(input: Vec<u8>, now: Instant) -> Session {
    taken_over_in(dialect(), input, now)
}

pub(crate) fn taken_over_in(dialect: Dialect, input: Vec<u8>, now: Instant) -> Session {
    let config = Config::parse(CONFIG).unwrap();
    let origin = Origin {
        key: None,
        tcp_mss: None,
        tcp: tcp::Opened {
            local: (config.router.addresses[0], BGP_PORT).into(),
            remote: (PEER, 50_000).into(),
            local_isn: 0,
            remote_isn: 0,
            remote_mss: 1460,
            local_scale: 7,
            remote_scale: 7,
            sack: true,
        },
        dialed: false,
        open: bgp::Open {
            asn: config.router.asn,
            hold_time: 90,
            router_id: config.router.router_id,
            capabilities: Default::default(),
        },
        terms: config.session_fingerprint(PEER.into()).unwrap(),
    };
    let mut replica = Replica::new(SessionId(1), origin, 0, 0);
    replica.apply(Record::Output {
        pieces: vec![Chunk::new(bgp::KEEPALIVE.into()).into()],
        delta: rib::Delta::default(),
    });
    replica.apply(Record::Phase(Box::new(Phase::Established(Agreement {
        dialect,
        hold_time: 0,
        peer_asn: config.router.asn,
        peer_router_id: PEER,
        peer_families: dialect.families,
        peer_open: Default::default(),
        graceful_restart: None,
    }))));
    replica.apply(Record::Input(input.into()));
    Session::resume(replica, &config, 1500, now)
}

impl Session {
    pub(crate) fn last_want(&self) -> u64 {
        self.subscription.number
    }

    /// The peer has written `stream` so far, and sends as much of the rest as the window allows.
    pub(crate) fn receive(&mut self, stream: &[u8], now: Instant) {
        let offset = self.received_bytes() as usize;
        for (number, payload) in stream[offset..].chunks(60_000).take(8).enumerate() {
            let segment = Segment {
                src: self.transport.tcp.remote(),
                dst: self.transport.tcp.local(),
                seq: (1 + offset + number * 60_000) as u32,
                ack: 1,
                flags: Flags::ACK,
                window: 1000,
                options: Default::default(),
                payload,
            };
            self.transport.tcp.handle_segment(&segment, now);
        }
        self.take_in();
    }

    pub(crate) fn write_keepalive(&mut self) {
        self.fsm.send(bgp::KEEPALIVE);
    }

    /// The peer has had so many of our bytes.
    pub(crate) fn acknowledge(&mut self, bytes: u64, now: Instant) {
        let segment = Segment {
            src: self.transport.tcp.remote(),
            dst: self.transport.tcp.local(),
            seq: 1 + self.received_bytes() as u32,
            ack: 1 + bytes as u32,
            flags: Flags::ACK,
            window: 1000,
            options: Default::default(),
            payload: &[],
        };
        self.transport.tcp.handle_segment(&segment, now);
    }

    /// Proposes what TCP has been given directly.
    pub(crate) fn take_in(&mut self) {
        self.timers.wake();
        self.transport.collect(&mut self.fsm, &self.replica);
    }

    pub(super) fn replay(&mut self, now: Instant) {
        self.parse(&mut Parser::default(), None, usize::MAX, now);
    }
}

/// Whether a session ends that announces so many prefixes, with so many paths each.
fn ends_on(prefixes: u8, paths: u32, in_replay: bool) -> bool {
    let numbered = |number| {
        let prefix = Prefix::from(IpAddr::from([192, 0, 2, number]));
        (0..paths).map(move |path_id| Nlri { prefix, path_id })
    };
    let nlri: Vec<Nlri> = (0..prefixes).flat_map(numbered).collect();
    let (mut input, attrs) = (Vec::new(), Attributes::new(PEER.into()).to_bytes());
    bgp::write_announcements(&mut input, &attrs, &nlri, &dialect()).unwrap();
    let (now, mut changes) = (Instant::now(), Changes::new());
    let mut session = taken_over(input, now);
    let live = (!in_replay).then_some(&mut changes);
    session.parse(&mut Parser::default(), live, usize::MAX, now);
    session.refeed(&mut changes, usize::MAX);
    session.fsm.has_ended()
}

#[test]
fn too_many_prefixes_end_a_session_also_across_a_takeover() {
    for in_replay in [false, true] {
        assert!(!ends_on(200, 10, in_replay));
        assert!(ends_on(201, 10, in_replay), "in a replay: {in_replay}");
    }
}

#[test]
fn too_many_paths_to_one_prefix_end_a_session() {
    for in_replay in [false, true] {
        assert!(!ends_on(1, 1000, in_replay));
        assert!(ends_on(1, 1100, in_replay), "in a replay: {in_replay}");
    }
}

#[test]
fn a_connection_without_keepalives_is_probed_all_the_same() {
    let now = Instant::now();
    let mut session = taken_over(Vec::new(), now);
    let all_acked = Segment {
        src: session.transport.tcp.remote(),
        dst: session.transport.tcp.local(),
        seq: 1,
        ack: 1 + bgp::KEEPALIVE.len() as u32,
        flags: Flags::ACK,
        window: 1000,
        options: Default::default(),
        payload: &[],
    };
    session.transport.tcp.handle_segment(&all_acked, now);
    while session.transport.tcp.poll_transmit(now).is_some() {}
    session.probe(now);
    session.handle_tick(Tick { previous: now, now });
    assert_eq!(session.backlog_bytes(), 0, "a KEEPALIVE is not allowed");
    assert!(session.transport.tcp.poll_transmit(now).is_some());
}

#[test]
fn a_session_that_has_passed_a_barrier_does_not_hold_it_up_again() {
    let now = Instant::now();
    let mut session = taken_over(bgp::KEEPALIVE.into(), now);
    session.begin_barrier();
    assert!(!session.pass_barrier());
    session.replay(now);
    assert!(session.pass_barrier());
    session
        .fsm
        .notify(&Notification::cease(Cease::Collision), None);
    assert!(session.pass_barrier());
    session.begin_barrier();
    assert!(!session.pass_barrier(), "its end has not committed");
}

#[test]
fn a_tighter_limit_ends_at_once_just_the_sessions_that_diff_lists() {
    for (limits, ends) in [
        ("max_prefixes = 3", false),
        ("max_prefixes = 2", true),
        ("ttl_security = 2", false),
        ("ttl_security = 1", true),
    ] {
        let routes = [1, 2, 3].map(|host| Prefix::from(IpAddr::from([192, 0, 2, host])).into());
        let (mut input, attrs) = (Vec::new(), Attributes::new(PEER.into()).to_bytes());
        bgp::write_announcements(&mut input, &attrs, &routes, &dialect()).unwrap();
        let now = Instant::now();
        let mut session = taken_over(input, now);
        session.replay(now);
        session.replica.apply(Record::Ttl(254));
        let new = Config::parse(&CONFIG.replace("max_prefixes = 2000", limits)).unwrap();
        let listed = new.why_unfit(PEER.into(), &session.conduct()).is_some();
        session.handle_config(&new);
        assert_eq!([listed, session.fsm.has_ended()], [ends; 2], "{limits}");
    }
}

/// The owner died before it had the change, or before its Cease had committed. Nothing is left to replay.
#[test]
fn a_limit_that_was_lowered_before_a_takeover_ends_the_session_before_any_read() {
    for (limit, ends) in [("max_prefixes = 3", false), ("max_prefixes = 2", true)] {
        let routes = [1, 2, 3].map(|host| Prefix::from(IpAddr::from([192, 0, 2, host])).into());
        let (mut input, attrs) = (Vec::new(), Attributes::new(PEER.into()).to_bytes());
        bgp::write_announcements(&mut input, &attrs, &routes, &dialect()).unwrap();
        let (now, length) = (Instant::now(), input.len() as u64);
        let mut replica = taken_over(input, now).step_down(now);
        replica.apply(Record::Fed(length));
        let new = Config::parse(&CONFIG.replace("max_prefixes = 2000", limit)).unwrap();
        let mut session = Session::resume(replica, &new, 1500, now);
        session.replay(now);
        assert_eq!(session.replica.routes.len(), 3);
        session.refeed(&mut Changes::new(), usize::MAX);
        let is_ending = [session.fsm.has_ended(), session.outlasts_its_config()];
        assert_eq!(is_ending, [ends; 2], "{limit}");
    }
}

/// Records, commits and parses all that it may. Returns the number of records.
fn commit_and_parse(session: &mut Session, now: Instant) -> usize {
    commit_some_and_parse(session, usize::MAX, now)
}

/// The same, if the links have only so much `room` for input.
pub(super) fn commit_some_and_parse(session: &mut Session, room: usize, now: Instant) -> usize {
    let mut batch = Vec::new();
    session.poll_records(&mut batch, room, Some(session.content()));
    let count = batch.len();
    for (_, record) in batch {
        session.handle_commit(record, now, WallClock::default(), now);
    }
    let mut changes = Changes::new();
    session.parse(&mut Parser::default(), Some(&mut changes), usize::MAX, now);
    count
}

#[test]
fn a_flood_is_acknowledged_only_as_its_markers_come_back() {
    let (now, stream) = (Instant::now(), bgp::KEEPALIVE.repeat(20_000));
    let (mut session, marker) = (taken_over(Vec::new(), now), PacingToken::default());
    session.transport.tcp.set_receive_limit(WINDOW_BYTES);
    session.receive(&stream, now);
    let acknowledged = |session: &mut Session| {
        (0..5).for_each(|_| _ = commit_and_parse(session, now));
        session.transport.tcp.committed_input()
    };
    let first = acknowledged(&mut session);
    assert!((64 << 10..65 << 10).contains(&first), "{first}");
    session.begin_barrier();
    assert!(session.pass_barrier(), "the rest is owed nothing");
    assert!(session.take_pacing_token(marker, now).is_some());
    assert_eq!(acknowledged(&mut session), first);
    session.handle_passed(Passed::near(marker), now + crate::clock::TICK / 2);
    assert!(acknowledged(&mut session) >= 2 * first);
}

#[test]
fn many_requests_for_a_refresh_make_two_records() {
    let (now, request) = (Instant::now(), bgp::RefreshKind::Request);
    let mut session = taken_over(request.encode(bgp::Family::Ipv4).repeat(1000), now);
    commit_and_parse(&mut session, now);
    assert_eq!(commit_and_parse(&mut session, now), 2);
    assert_eq!(session.replica.refreshed, session.replica.input.end());
}

/// Whether a peer is quarantined, and whether its routes are lost, when parsing is interrupted.
fn after_an_interruption(site: Site, kind: Kind, is_standby: bool) -> (bool, bool) {
    let run = move || {
        guard::watchdog::watch_this_thread("test", std::time::Duration::from_millis(10)).unwrap();
        let (mut input, mut attrs) = (Vec::new(), Attributes::new(PEER.into()));
        attrs.med = Some(planted::med(site, kind));
        let nlri = [Prefix::from(IpAddr::from(PEER)).into()];
        bgp::write_announcements(&mut input, &attrs.to_bytes(), &nlri, &dialect()).unwrap();
        let (now, mut parser, length) = (Instant::now(), Parser::default(), input.len() as u64);
        let mut session = taken_over(input, now);
        if is_standby {
            session.replica.apply(Record::Fed(length));
            session.replica.follow_guarded(&mut parser, usize::MAX);
        } else {
            session.parse(&mut parser, Some(&mut Changes::new()), usize::MAX, now);
        }
        assert!(guard::has_hung());
        (
            parser.suspects.holds_peer(PEER.into()),
            session.replica.routes.is_empty(),
        )
    };
    std::thread::spawn(run).join().unwrap()
}

#[test]
fn a_peer_is_quarantined_only_if_parsing_is_interrupted_twice() {
    for (site, is_standby, loses_routes) in [
        (Site::Decoder, false, false),
        (Site::Standby, true, false),
        (Site::AdjIn, false, true),
        (Site::AdjIn, true, true),
    ] {
        let after = |kind| after_an_interruption(site, kind, is_standby);
        assert_eq!(after(Kind::FalseAlarm), (false, loses_routes), "{site:?}");
        assert_eq!(after(Kind::Sleep), (true, true), "{site:?}");
    }
}

#[test]
fn paths_that_are_too_long_to_widen_cost_no_other_session_its_routes() {
    let two_byte = Dialect {
        max_message: bgp::MAX_EXTENDED_MESSAGE,
        ..Dialect::default()
    };
    let announce = |dialect: &Dialect| {
        let (mut input, attrs) = (Vec::new(), Attributes::new(PEER.into()));
        let nlri = [Prefix::from(IpAddr::from(PEER)).into()];
        bgp::write_announcements(&mut input, &attrs.to_bytes(), &nlri, dialect).unwrap();
        input
    };
    // No canonical set holds such a path, so it is written by hand.
    let path = [&[2, 255][..], &[0, 1].repeat(255)].concat().repeat(65);
    let attrs = [
        &[0x40, 1, 1, 0, 0x40, 3, 4, 10, 0, 0, 1, 0x50, 2, 0x82, 0][..],
        &path,
    ]
    .concat();
    let [length, attrs_length] =
        [24 + attrs.len(), attrs.len()].map(|it| (it as u16).to_be_bytes());
    let long = [
        &[0xff; 16][..],
        &length,
        &[2, 0, 0],
        &attrs_length,
        &attrs,
        &[0],
    ]
    .concat();
    let short = announce(&two_byte);
    let input = [&short, &long, &short, &short, &long, &long, &short, &long];
    let input = input.map(Vec::as_slice).concat();
    let run = move || {
        guard::watchdog::watch_this_thread("test", std::time::Duration::from_secs(10)).unwrap();
        let (now, mut parser) = (Instant::now(), Parser::default());
        let sender = taken_over_in(two_byte, input, now);
        [sender, taken_over(announce(&dialect()), now)].map(|mut session| {
            session.parse(&mut parser, Some(&mut Changes::new()), usize::MAX, now);
            (session.fsm.has_ended(), session.replica.routes.len())
        })
    };
    let outcomes = std::thread::spawn(run).join().unwrap();
    assert_eq!(outcomes, [(false, 1); 2]);
}

/// A peer refreshes one prefix. It had the `old` path ids, sends the `new` ones, and right behind the
/// marker withdraws some.
pub(crate) fn refreshed(
    prefix: Prefix,
    [old, new, gone]: [Range<u32>; 3],
    now: Instant,
) -> Session {
    let named = |ids: Range<u32>| Vec::from_iter(ids.map(|path_id| Nlri { prefix, path_id }));
    let (mut input, attrs) = (Vec::new(), Attributes::new(PEER.into()).to_bytes());
    for (ids, marker) in [(old, bgp::RefreshKind::Begin), (new, bgp::RefreshKind::End)] {
        bgp::write_announcements(&mut input, &attrs, &named(ids), &dialect()).unwrap();
        input.extend(marker.encode(bgp::Family::Ipv4));
    }
    bgp::write_withdrawals(&mut input, &named(gone), &dialect());
    let mut session = taken_over(input, now);
    if let Phase::Established(agreed) = &mut session.replica.phase {
        agreed.dialect.enhanced_refresh = true;
    }
    session
}

/// To look at them all for each name would be taken for an endless loop.
#[test]
fn input_behind_a_marker_has_the_paths_to_a_prefix_looked_at_once() {
    let (prefix, now) = (Prefix::from(IpAddr::from([192, 0, 2, 1])), Instant::now());
    let mut session = refreshed(prefix, [0..1, 0..1000, 1000..1400], now);
    let (parser, changes) = (&mut Parser::default(), &mut Changes::new());
    let work = session.parse(parser, Some(changes), usize::MAX, now).work;
    assert!(!session.has_input() && work < 3000, "{work}");
}

#[test]
fn input_behind_a_marker_takes_the_dead_paths_to_its_prefixes_along() {
    let prefix = Prefix::from(IpAddr::from([192, 0, 2, 1]));
    for is_replayed in [false, true] {
        let (now, mut changes) = (Instant::now(), Changes::new());
        changes.set_map(&crate::view::View::lone(Config::parse(CONFIG).unwrap()).map);
        let mut session = refreshed(prefix, [2..3, 1..2, 1..2], now);
        if is_replayed {
            session.replay(now);
            session.refeed(&mut changes, usize::MAX);
        } else {
            session.parse(&mut Parser::default(), Some(&mut changes), usize::MAX, now);
        }
        let mut shards = rib::Shards::new(Config::parse(CONFIG).unwrap().into(), 0);
        shards.acquire(rib::shard_of(prefix));
        shards.add_source(session.source().unwrap());
        for (_, frame) in changes.take().0 {
            assert_eq!(shards.apply(session.replica.id, &frame, |_| true), Ok(()));
        }
        let held = shards.explain(prefix, config::LocationId::OWN);
        assert!(held.is_empty(), "the shard is left with path {held:?}");
    }
}

/// Input that comes while an end is put off is dropped, and a closing session takes input again.
#[test]
fn input_that_was_dropped_before_a_close_is_acknowledged_only_when_it_has_come_again() {
    let (now, stream) = (Instant::now(), Vec::from_iter(0..200));
    let mut session = taken_over(bgp::KEEPALIVE.into(), now);
    let start = bgp::KEEPALIVE.len();
    let hear = |session: &mut Session, part: Range<usize>, flags| {
        let Session {
            transport,
            fsm,
            replica,
            ..
        } = session;
        let segment = Segment {
            src: transport.tcp.remote(),
            dst: transport.tcp.local(),
            seq: (1 + start + part.start) as u32,
            ack: 1,
            flags: Flags::ACK | flags,
            window: 1000,
            options: Default::default(),
            payload: &stream[part],
        };
        transport.handle_segment(Some(&segment), fsm, replica, now);
        (0..3).for_each(|_| _ = commit_and_parse(session, now));
        let acknowledged = session.transport.tcp.committed_input();
        let held = session.replica.input.from(start as u64);
        assert_eq!(held, &stream[..acknowledged as usize - start]);
    };
    let cease = Notification::cease(Cease::OutOfResources);
    session.fsm.notify_after_input(cease, &session.replica);
    hear(&mut session, 0..150, Flags::empty());
    assert!(session.replica.phase.is_closing());
    hear(&mut session, 150..200, Flags::FIN);
    hear(&mut session, 0..200, Flags::FIN);
    let position = session.replica.position();
    assert!(position.peer_fin && position.received == start as u64 + 200);
}

#[test]
fn a_fin_that_was_dropped_before_a_close_is_taken_when_it_comes_again() {
    let now = Instant::now();
    let mut session = taken_over(bgp::KEEPALIVE.into(), now);
    let cease = Notification::cease(Cease::OutOfResources);
    session.fsm.notify_after_input(cease, &session.replica);
    let fin = Segment {
        src: session.transport.tcp.remote(),
        dst: session.transport.tcp.local(),
        seq: 1 + bgp::KEEPALIVE.len() as u32,
        ack: 1,
        flags: Flags::ACK | Flags::FIN,
        window: 1000,
        options: Default::default(),
        payload: &[],
    };
    for is_taken in [false, true] {
        (session.transport).handle_segment(Some(&fin), &mut session.fsm, &session.replica, now);
        (0..3).for_each(|_| _ = commit_and_parse(&mut session, now));
        assert!(session.replica.phase.is_closing());
        assert_eq!(session.replica.position().peer_fin, is_taken);
    }
}

/// Bug 1211.
#[test]
fn a_notification_that_a_reset_has_overtaken_is_the_last_error_and_no_second_flap() {
    let (now, cease) = (Instant::now(), Notification::cease(Cease::Collision));
    let mut replica = taken_over(cease.encode(), now).replica;
    if let Phase::Established(agreed) = &mut replica.phase {
        agreed.graceful_restart = Some(bgp::GracefulRestart {
            families: Families::ALL,
            restart_time: 60,
            notification: true,
            ..Default::default()
        });
    }
    let view = crate::view::View::lone(Config::parse(CONFIG).unwrap());
    let mut session = Session::resume(replica, &view.config, 1500, now);
    session.fsm.handle_reset(&session.replica);
    commit_and_parse(&mut session, now);
    let (mut output, mut log) = (
        crate::sessions::partition::Output::default(),
        Default::default(),
    );
    let peer = session.address();
    (output.events).extend(std::iter::from_fn(|| Some((peer, session.poll_event()?))));
    crate::sessions::recorder::Recorder::default().note_output(
        &mut output,
        &view.map,
        &mut log,
        now,
    );
    let effects = Vec::from_iter(log.events_after(0).events.into_iter().map(|it| it.effect));
    assert_eq!(effects.iter().filter(|it| it.is_flap()).count(), 1);
    let last_error = effects.iter().rev().find_map(|it| it.error());
    assert_eq!(last_error, Some(&*format!("received {cease}")));
}

/// Bug 1031.
#[test]
fn a_faulty_update_counts_once_wherever_its_owner_stops() {
    let (mut input, attrs) = (Vec::new(), Attributes::new(PEER.into()).to_bytes());
    let multicast = [Prefix::from(IpAddr::from([224, 0, 2, 1])).into()];
    bgp::write_announcements(&mut input, &attrs, &multicast, &dialect()).unwrap();
    let (now, config) = (Instant::now(), Config::parse(CONFIG).unwrap());
    for steps in 0..3 {
        let mut session = taken_over(input.repeat(2), now);
        (0..steps).for_each(|_| _ = commit_and_parse(&mut session, now));
        let mut session = Session::resume(session.step_down(now), &config, 1500, now);
        session.replay(now);
        assert_eq!(session.faulty_updates(), 2, "{steps}");
        commit_and_parse(&mut session, now);
        let portable = session.replica.to_portable(0);
        let replica = Replica::from_portable(SessionId(2), &portable, &config).unwrap();
        assert_eq!(
            Session::adopt(replica, &config, 1500, now).faulty_updates(),
            2
        );
    }
}
