//! A peer whose connection goes while input that we have acknowledged is still to be parsed.

use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use bgp::{Attributes, Capabilities, Families, GracefulRestart, Notification, Open, Prefix};
use config::{Config, LocationId};
use rib::SessionId;
use tcp::{Flags, Segment};

use super::call_tests::change;
use super::tests::{lone_node, sessions};
use crate::Worker;
use crate::clock::REPLAY_TIME;
use crate::messages::feed::Feed;
use crate::sessions::journal::{Phase, Record};
use crate::sessions::session::Session;
use crate::sessions::session::tests::{CONFIG, dialect, taken_over};

fn prefix(number: u8) -> Prefix {
    IpAddr::from([192, 0, 2, number]).into()
}

fn announcement(number: u8) -> Vec<u8> {
    let (mut out, attrs) = (Vec::new(), Attributes::new([10, 0, 0, 1].into()).to_bytes());
    bgp::write_announcements(&mut out, &attrs, &[prefix(number).into()], &dialect()).unwrap();
    out
}

/// A connection of a peer that restarts gracefully.
fn connection(
    id: u64,
    phase: fn(bgp::Agreement) -> Phase,
    input: Vec<u8>,
    now: Instant,
) -> Session {
    let mut replica = taken_over(input, now).replica;
    let mut agreed = replica.phase.agreement().unwrap().clone();
    agreed.graceful_restart = Some(GracefulRestart {
        restarting: true,
        restart_time: 60,
        families: Families::ALL,
        forwarding: Families::ALL,
        ..Default::default()
    });
    replica.origin.open.capabilities = Capabilities::usual(Families::ALL);
    replica.id = SessionId(id);
    replica.apply(Record::Phase(Box::new(phase(agreed))));
    Session::resume(replica, &Config::parse(CONFIG).unwrap(), 1500, now)
}

fn reset(session: &mut Session, now: Instant) {
    let segment = Segment {
        src: session.transport.tcp.remote(),
        dst: session.transport.tcp.local(),
        seq: 1 + session.received_bytes() as u32,
        ack: 0,
        flags: Flags::RST,
        window: 0,
        options: Default::default(),
        payload: &[],
    };
    // These sessions are made by a takeover, just after which a reset would wait.
    (session.transport.tcp).handle_segment(&segment, now + REPLAY_TIME);
    session.take_in();
    assert!(!session.fsm.takes_segments());
}

/// The peer had route 1, and has come back with route 2. Returns which of them the shards end with.
fn after_its_return(
    then: impl FnOnce(&mut super::sessions::Sessions<Session>, Instant),
) -> [bool; 2] {
    let mut now = Instant::now();
    let mut worker: Worker = lone_node(now);
    let again = [bgp::KEEPALIVE, &announcement(2)].concat();
    let all = sessions(&mut worker, 0);
    all.push(connection(1, Phase::Restarting, announcement(1), now));
    all.push(connection(2, Phase::OpenConfirm, again, now));
    then(all, now);
    let owned = &mut worker.slots().owned;
    owned
        .values_mut()
        .for_each(|slot| slot.sources_changed = true);
    for _ in 0..200 {
        now += Duration::from_millis(5);
        worker.step(now);
    }
    let shards = worker.shards();
    [1, 2].map(|number| !shards.explain(prefix(number), LocationId::OWN).is_empty())
}

#[test]
fn a_peer_that_returns_and_resets_at_once_keeps_what_it_sent() {
    let held = after_its_return(|all, now| reset(&mut all[1], now));
    assert_eq!(held, [false, true]);
}

/// Bug 925.
#[test]
fn with_the_n_bit_it_also_keeps_what_is_still_stale() {
    let confirming = |mut agreed: bgp::Agreement| {
        agreed.graceful_restart.as_mut().unwrap().notification = true;
        Phase::OpenConfirm(agreed)
    };
    let held = after_its_return(|all, now| {
        all[1] = connection(2, confirming, bgp::KEEPALIVE.to_vec(), now);
        reset(&mut all[1], now)
    });
    assert_eq!(held, [true, false]);
}

#[test]
fn a_peer_that_returns_and_calls_again_at_once_keeps_what_it_sent() {
    let call = |now| connection(3, |_| Phase::OpenSent, open(), now);
    let held = after_its_return(|all, now| all.push(call(now)));
    assert_eq!(held, [false, true]);
}

#[test]
fn a_session_ends_only_after_its_acknowledged_input_has_been_fed() {
    let time_out: fn(&mut Session, Instant) = |session, _| {
        (session.fsm).notify_after_input(Notification::send_hold_timer_expired(), &session.replica);
    };
    for end in [reset, time_out] {
        let mut now = Instant::now();
        let mut worker = lone_node(now);
        (0..2 * rib::SHARDS).for_each(|_| _ = worker.step(now));
        let mut session = taken_over(announcement(1), now);
        end(&mut session, now);
        sessions(&mut worker, 0).push(session);
        let owned = &mut worker.slots().owned;
        owned
            .values_mut()
            .for_each(|slot| slot.sources_changed = true);
        for _ in 0..20 {
            now += Duration::from_millis(5);
            worker.step(now);
        }
        // The path may come and go within one step, but its route is then queued all the same.
        assert_eq!(worker.shards().turns(), 1);
        assert!(sessions(&mut worker, 0).iter().all(|s| s.fsm.has_ended()));
    }
}

/// The shards never hear of its path, which another peer's may have replaced (I8).
#[test]
fn a_session_that_ends_during_its_replay_voids_the_running_barriers() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let mut session = taken_over(announcement(1), now);
    reset(&mut session, now);
    let slots = worker.slots();
    let owner = slots.owned.get_mut(cluster::SlotId(0)).unwrap();
    owner.stage = super::owner::Stage::Replaying;
    owner.sessions.push(session);
    (0..4).for_each(|_| _ = slots.step(true, Default::default(), now));
    assert_eq!(slots.sessions().count(), 0);
    assert!(slots.replayed().any(|slot| slot.0 == 0));
    assert!(
        !slots
            .feeder
            .has_said(|it| matches!(it, Feed::Routes { .. }))
    );
    assert!(slots.feeder.has_said(|it| matches!(it, Feed::Merged)));
}

fn open() -> Vec<u8> {
    let open = Open {
        asn: 65000,
        hold_time: 90,
        router_id: Ipv4Addr::new(10, 0, 0, 1),
        capabilities: Capabilities::usual(Families::ALL),
    };
    open.encode()
}

/// Whether a withdraw barrier ends within so many steps, before each of which the peer acts.
fn barrier_ends(worker: &mut Worker, now: Instant, mut act: impl FnMut(&mut Worker)) -> bool {
    worker.slots().handle_drain();
    (0..10).any(|_| {
        act(worker);
        let slots = worker.slots();
        slots.step(true, Default::default(), now);
        slots.drain == super::Drain::None
    })
}

/// Its bytes keep coming, so some have always been received and not yet committed.
#[test]
fn no_barrier_waits_for_a_message_that_trickles_in_ahead_of_a_second_open() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let mut stream = [&[0xff; 16][..], &[15, 0, 2]].concat();
    let all = sessions(&mut worker, 0);
    all.push(connection(1, Phase::OpenConfirm, stream.clone(), now));
    all.push(connection(2, |_| Phase::OpenSent, open(), now));
    assert!(barrier_ends(&mut worker, now, |worker| {
        stream.push(0);
        sessions(worker, 0)[0].receive(&stream, now);
    }));
}

#[test]
fn no_barrier_waits_for_input_that_a_reset_has_left_unacknowledged() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let mut old = taken_over(Vec::new(), now);
    old.transport.tcp.set_receive_limit(512 << 10);
    old.receive(&bgp::KEEPALIVE.repeat(20_000), now);
    reset(&mut old, now);
    let all = sessions(&mut worker, 0);
    all.push(old);
    all.push(connection(2, |_| Phase::OpenSent, open(), now));
    assert!(barrier_ends(&mut worker, now, |_| {}));
}

#[test]
fn a_second_open_is_not_overtaken_by_later_ones() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let all = sessions(&mut worker, 0);
    all.push(connection(1, |_| Phase::OpenSent, open(), now));
    all.push(connection(2, |_| Phase::OpenSent, open(), now));
    let owner = worker.slots().owned.get(cluster::SlotId(0)).unwrap();
    assert_eq!(
        [0, 1].map(|at| owner.awaits_other_session(at)),
        [false, true]
    );
}

#[test]
fn a_takeover_ends_although_some_connection_is_always_ending() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let slots = worker.slots();
    let owner = slots.owned.get_mut(cluster::SlotId(0)).unwrap();
    owner.stage = super::owner::Stage::Replaying;
    owner.sessions.push(taken_over(announcement(1), now));
    let origin = taken_over(Vec::new(), now).replica.origin;
    let tcp = taken_over(Vec::new(), now).transport.tcp;
    let config = Config::parse(CONFIG).unwrap();
    let mut newcomer = Session::open(SessionId(2), origin, tcp, &config, now);
    (newcomer.fsm).notify(&Notification::fsm_error(1, &bgp::Message::Keepalive), None);
    owner.sessions.push(newcomer);
    slots.feed(now);
    assert!(slots.replayed().any(|slot| slot.0 == 0));
}

#[test]
fn a_limit_that_falls_while_a_peer_takes_its_routes_back_ends_its_session() {
    for (limit, goes_on) in [("max_prefixes = 2", true), ("max_prefixes = 1", false)] {
        let mut now = Instant::now();
        let mut worker = lone_node(now);
        let routes = [announcement(1), announcement(2)].concat();
        (worker.slots()).insert(connection(1, Phase::Restarting, routes, now));
        for _ in 0..200 {
            now += Duration::from_millis(5);
            worker.step(now);
        }
        let slots = worker.slots();
        slots.insert(connection(
            2,
            Phase::OpenConfirm,
            bgp::KEEPALIVE.into(),
            now,
        ));
        slots.feed(now);
        assert!(slots.sessions().any(|it| it.fsm.established().is_some()));
        change(slots, limit, now);
        slots.step(true, Default::default(), now);
        let has_routes = |it: &Session| it.fsm.is_routing() && it.replica.routes.len() == 2;
        assert_eq!(slots.sessions().any(has_routes), goes_on);
    }
}

/// The last owner had parsed the withdrawal, so `config diff` saw one route.
#[test]
fn a_limit_that_falls_during_a_replay_is_held_against_the_routes_at_its_end() {
    for (is_withdrawn, goes_on) in [(true, true), (false, false)] {
        let now = Instant::now();
        let mut worker = lone_node(now);
        let mut input = [announcement(1), announcement(2)].concat();
        let fed = input.len() as u64;
        if is_withdrawn {
            bgp::write_withdrawals(&mut input, &[prefix(2).into()], &dialect());
        }
        let mut replica = taken_over(input, now).replica;
        replica.apply(Record::Fed(fed));
        replica.follow_guarded(&mut Default::default(), usize::MAX);
        let (slots, slot) = (worker.slots(), cluster::hashed_slot(replica.peer()));
        slots.insert(Session::resume(replica, &slots.view.config, 1500, now));
        slots.owned.get_mut(slot).unwrap().stage = super::owner::Stage::Replaying;
        change(slots, "max_prefixes = 1", now);
        (0..4).for_each(|_| _ = slots.step(true, Default::default(), now));
        assert_eq!(slots.sessions().any(|it| it.fsm.is_routing()), goes_on);
    }
}

#[test]
fn a_limit_that_falls_at_any_step_of_a_takeover_applies() {
    for (steps, most) in (0..6).flat_map(|steps| [(steps, 1), (steps, 2)]) {
        let now = Instant::now();
        let mut worker = lone_node(now);
        let session = taken_over([announcement(1), announcement(2)].concat(), now);
        let (slots, slot) = (worker.slots(), cluster::hashed_slot(session.address()));
        slots.insert(session);
        slots.owned.get_mut(slot).unwrap().stage = super::owner::Stage::Replaying;
        for step in 0..10 {
            // A full feed holds the slot between its replay and its refeed.
            slots.feeder.full = Vec::from_iter((step < 3).then_some(slots.view.me));
            slots.feeder.begin_step(0);
            if step == steps {
                change(slots, &format!("max_prefixes = {most}"), now);
            }
            slots.step(true, Default::default(), now);
        }
        let goes_on = slots.sessions().any(|it| it.fsm.is_routing());
        assert_eq!(goes_on, most == 2, "{steps}");
    }
}

/// `config diff` judges no TTL of a peer that is restarting, so it has not named this one.
#[test]
fn a_tighter_ttl_security_spares_a_peer_that_has_just_begun_to_restart() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let mut session = connection(1, Phase::Established, announcement(1), now);
    session.fsm.propose(Record::Ttl(64));
    reset(&mut session, now);
    let slots = worker.slots();
    slots.insert(session);
    change(slots, "ttl_security = 1", now);
    (0..4).for_each(|_| _ = slots.step(true, Default::default(), now));
    assert!(slots.sessions().any(|it| it.fsm.is_restarting()));
}

/// Its Cease may die with this owner, and the change be undone. The shards would keep what they were told.
#[test]
fn a_new_owner_lists_no_sessions_until_those_that_a_change_ends_have_ended() {
    for (was, is) in [("'client'", "'non-client'"), ("10.0.0.1", "10.0.0.2")] {
        let now = Instant::now();
        let mut worker = super::tests::lone_node_with(&CONFIG.replace(was, is), now);
        let replica = taken_over(Vec::new(), now).replica;
        let (slots, slot) = (worker.slots(), cluster::hashed_slot(replica.peer()));
        slots.insert(Session::resume(replica, &slots.view.config, 1500, now));
        let owner = slots.owned.get_mut(slot).unwrap();
        (owner.stage, owner.told_sources) = (super::owner::Stage::Replaying, None);
        (0..4).for_each(|_| _ = slots.feed(now));
        assert_eq!(slots.owned.get(slot).unwrap().told_sources, None);
        (0..4).for_each(|_| _ = slots.step(true, Default::default(), now));
        let told = &slots.owned.get(slot).unwrap().told_sources;
        assert_eq!(*told, Some(Default::default()));
    }
}

/// Bug 247. The connection that it comes back on is older than the one that it has lost.
#[test]
fn a_peer_never_has_two_restarting_sessions() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let mut older = connection(1, Phase::OpenConfirm, bgp::KEEPALIVE.into(), now);
    reset(&mut older, now);
    let slots = worker.slots();
    slots.insert(older);
    slots.insert(connection(2, Phase::Restarting, Vec::new(), now));
    (0..10).for_each(|_| _ = slots.step(true, Default::default(), now));
    assert_eq!(
        Vec::from_iter(slots.sessions().map(|it| it.replica.id.0)),
        [1]
    );
}

/// Bugs 297 and 315. Both of the peer's OPENs have the Restart State bit.
#[test]
fn the_late_open_of_a_call_that_crossed_ours_is_no_restart() {
    for (is_ours_older, after_s, survivor) in [
        (false, 0, 1),
        (false, 40, 1),
        (true, 0, 1),
        (true, 29, 1),
        (true, 40, 2),
    ] {
        let mut now = Instant::now();
        let mut worker = lone_node(now);
        let mut ours = connection(1, Phase::Established, Vec::new(), now);
        let mut capabilities = Capabilities::usual(Families::ALL);
        capabilities.graceful_restart = ours.fsm.agreement().unwrap().graceful_restart;
        ours.replica.origin.dialed = true;
        let late = Open {
            asn: 65000,
            hold_time: 90,
            router_id: Ipv4Addr::new(10, 0, 0, 1),
            capabilities: capabilities.clone(),
        };
        now += Duration::from_secs(after_s);
        let mut theirs = connection(2, |_| Phase::OpenSent, late.encode(), now);
        theirs.replica.origin.open.capabilities = capabilities;
        let mut both = [theirs, ours];
        both.rotate_left(is_ours_older.into());
        let slots = worker.slots();
        both.into_iter().for_each(|it| slots.insert(it));
        (0..4).for_each(|_| _ = slots.step(true, Default::default(), now));
        let alive = slots.sessions().filter(|it| it.fsm.peering().is_some());
        assert_eq!(Vec::from_iter(alive.map(|it| it.replica.id.0)), [survivor]);
    }
}

/// Bug 308. The Cease is beyond the session's credit, so it is never recorded.
#[test]
fn a_notification_behind_a_backlog_ends_the_routes_although_a_reset_follows() {
    for has_ceased in [false, true] {
        let now = Instant::now();
        let mut worker = lone_node(now);
        let mut session = connection(1, Phase::Established, Vec::new(), now);
        let mut stream = [announcement(1), bgp::KEEPALIVE.repeat(20_000)].concat();
        stream.extend(Notification::shutdown("").encode());
        stream.truncate(stream.len() - usize::from(!has_ceased));
        session.transport.tcp.set_receive_limit(512 << 10);
        session.receive(&stream, now);
        reset(&mut session, now);
        let slots = worker.slots();
        slots.insert(session);
        (0..100).for_each(|_| _ = slots.step(true, Default::default(), now));
        assert_eq!(
            slots.sessions().any(|it| it.fsm.is_restarting()),
            !has_ceased
        );
    }
}

/// Bug 1116.
#[test]
fn a_cease_right_behind_the_open_is_left_to_the_parser() {
    let now = Instant::now();
    let mut session = connection(1, |_| Phase::OpenSent, Vec::new(), now);
    let cease = Notification::cease(bgp::Cease::Collision).encode();
    session.receive(&[&open(), bgp::KEEPALIVE, &cease].concat(), now);
    let mut batch = Vec::new();
    session.poll_records(&mut batch, usize::MAX, Some(cluster::Content::Routes));
    assert!(batch.iter().any(|it| matches!(it.1, Record::Input(_))));
    assert!(!batch.iter().any(|it| matches!(it.1, Record::PeerNotified)));
}

/// Bug 253. No tick comes between the Cease and the peer's OPEN on a spare connection.
#[test]
fn a_peer_that_has_just_been_held_down_gets_no_second_session() {
    let now = Instant::now();
    let mut worker = super::tests::lone_node_with(&CONFIG.replace("2000", "1"), now);
    let slots = worker.slots();
    let routes = [announcement(1), announcement(2)].concat();
    for session in [
        connection(1, Phase::Established, routes, now),
        connection(2, |_| Phase::OpenSent, Vec::new(), now),
    ] {
        slots.insert(Session::resume(
            session.replica,
            &slots.view.config,
            1500,
            now,
        ));
    }
    (0..4).for_each(|_| _ = slots.step(true, Default::default(), now));
    assert_eq!(slots.hold_downs().count(), 1);
    let spare = slots
        .sessions_mut()
        .find(|it| it.replica.id == SessionId(2));
    (spare.unwrap().replica).apply(Record::Input([&open(), bgp::KEEPALIVE].concat().into()));
    (0..4).for_each(|_| _ = slots.step(true, Default::default(), now));
    assert!(slots.sessions().all(|it| it.fsm.has_ended()));
}
