//! Sessions that we end at once, while a withdraw barrier waits for their input (I8).

mod changes;

use std::net::IpAddr;
use std::time::{Duration, Instant};

use bgp::{Attributes, Prefix};
use cluster::{Event, LogIndex, Request, SlotId, hashed_slot};
use config::{Config, LocationId, Role};
use rib::{RouteWriter, SessionId, Source};

use super::copy::ReplicaRole;
use super::tests::{churn, lone_node, lone_node_with, sessions};
use crate::Worker;
use crate::messages::feed::{Cause, Feed};
use crate::sessions::journal::{Phase, Record};
use crate::sessions::session::Session;
use crate::sessions::session::tests::{CONFIG, dialect, taken_over, taken_over_in};

const SECOND: Duration = Duration::from_secs(1);

fn wanted() -> Prefix {
    IpAddr::from([198, 51, 100, 1]).into()
}

fn peer(host: u8) -> IpAddr {
    [10, 0, 0, host].into()
}

fn announcement() -> Record {
    let (mut out, attrs) = (Vec::new(), Attributes::new(peer(1)).to_bytes());
    bgp::write_announcements(&mut out, &attrs, &[wanted().into()], &dialect()).unwrap();
    Record::Input(out.into())
}

fn withdrawal() -> Record {
    let mut out = Vec::new();
    bgp::write_withdrawals(&mut out, &[wanted().into()], &dialect());
    Record::Input(out.into())
}

fn session(worker: &mut Worker, host: u8) -> &mut Session {
    let all = sessions(worker, hashed_slot(peer(host)).0);
    all.by_id(SessionId(host.into())).unwrap()
}

/// Plays the log.
fn commit(worker: &mut Worker) {
    while let Some(request) = worker.poll_request() {
        if let Request::Propose { seen, batch, .. } = request {
            let index = LogIndex(worker.loc_rib().read().applied().0 + 1);
            let proposer = worker.slots().view.me;
            worker.handle_event(Event::Decisions {
                index,
                proposer,
                seen,
                batch,
            });
        }
    }
}

fn is_advertised(worker: &Worker) -> bool {
    worker
        .loc_rib()
        .read()
        .get(wanted())
        .is_some_and(|it| it.best().is_some())
}

fn connect(worker: &mut Worker, host: u8, now: Instant) {
    let mut session = taken_over(Vec::new(), now);
    session.replica.id = SessionId(host.into());
    session.replica.origin.tcp.remote.set_ip(peer(host));
    worker.slots().insert(session);
}

fn announce_slowly(worker: &mut Worker, host: u8) {
    session(worker, host).replica.apply(churn(8));
    session(worker, host).replica.apply(announcement());
}

/// Peer 1 loses its path while peer 2's waits behind a full feed. Peer 3's is acknowledged just before
/// peer 2 is `cut_off`. Returns whether the prefix stayed until that path came.
fn waits_for_the_third_path(cut_off: impl FnOnce(&mut Worker, &mut Instant)) -> bool {
    let mut now = Instant::now();
    let worker = &mut lone_node_with(&CONFIG.replace("10.0.0.1", "10.0.0.0/24"), now);
    (1..=3).for_each(|host| connect(worker, host, now));
    let run = |worker: &mut Worker, now: &mut Instant, steps| {
        for _ in 0..steps {
            *now += Duration::from_micros(100);
            worker.step(*now);
            commit(worker);
        }
    };
    let paths = |worker: &mut Worker| worker.shards().explain(wanted(), LocationId::OWN).len();
    run(worker, &mut now, 2 * rib::SHARDS);
    session(worker, 1).replica.apply(announcement());
    run(worker, &mut now, 10);
    assert!(is_advertised(worker));

    let slots = worker.slots();
    slots.feeder.full = vec![slots.view.me];
    announce_slowly(worker, 2);
    session(worker, 1).replica.apply(withdrawal());
    run(worker, &mut now, 10);
    assert!(worker.shards().wants_barrier());
    assert!(session(worker, 2).holds_barrier());

    announce_slowly(worker, 3);
    cut_off(worker, &mut now);
    run(worker, &mut now, 10);
    assert_eq!(paths(worker), 0);
    let has_waited = is_advertised(worker);
    worker.slots().feeder.full.clear();
    run(worker, &mut now, 10);
    assert!(paths(worker) == 1 && is_advertised(worker));
    has_waited
}

#[test]
fn a_barrier_waits_for_the_path_that_followed_that_of_a_cleared_peer() {
    assert!(waits_for_the_third_path(|worker, _| {
        worker.slots().clear(peer(2), "cleared");
    }));
}

#[test]
fn so_it_does_if_the_peer_is_closed_for_what_it_costs() {
    assert!(waits_for_the_third_path(|worker, _| {
        worker.slots().hold_down(peer(2), "too costly");
    }));
}

/// Has the shards evict a peer, for too many paths to one route.
fn crowd(worker: &mut Worker, host: u8) {
    let crowding = Source {
        session: SessionId(1000 + u64::from(host)),
        address: peer(host),
        router_id: [10, 0, 0, 1].into(),
        asn: 65000,
        role: Role::Client,
    };
    let (mut writer, attrs) = (RouteWriter::default(), Attributes::new(peer(1)).to_bytes());
    for path_id in 0..5000 {
        let mut nlri = bgp::Nlri::from(Prefix::from(peer(9)));
        nlri.path_id = path_id;
        writer.announce(&attrs, nlri.to_wire(&mut Vec::new()));
    }
    let (slot, session, routes) = (SlotId(0), crowding.session, writer.take());
    let (begun, ended, feeder) = (vec![crowding], Vec::new(), &mut worker.slots().feeder);
    feeder.broadcast(Feed::SourceChanges { slot, begun, ended });
    feeder.broadcast(Feed::Routes {
        slot,
        session,
        routes,
    });
}

/// Here no slot drops input for an end, so the shards alone know of it.
#[test]
fn so_it_does_if_the_shards_ignore_a_peer_ahead_of_its_end() {
    assert!(waits_for_the_third_path(|worker, now| {
        crowd(worker, 1);
        (0..10).for_each(|_| _ = worker.step(*now));
        self::session(worker, 2).replica.discard();
    }));
}

/// Hands the path on from peer 3 through so many peers that connect during the barrier. Each is ended
/// in a question of its own, which takes `time`, once the next one's path is acknowledged.
fn waits_for_the_path_after(peers: u8, time: Duration, end: impl Fn(&mut Worker, u8)) -> bool {
    waits_for_the_third_path(|worker, now| {
        end(worker, 2);
        for host in 3..3 + peers {
            // The feed stays full, and no checkpoint comes through it to open its spare.
            worker.slots().checkpoint.is_running = true;
            *now += time;
            (0..10).for_each(|_| _ = worker.step(*now));
            connect(worker, host + 1, *now);
            announce_slowly(worker, host + 1);
            end(worker, host);
        }
    })
}

fn evict(worker: &mut Worker, host: u8) {
    worker.slots().hold_down(peer(host), "too costly");
}

#[test]
fn so_it_does_if_the_path_passes_through_sessions_that_began_later() {
    let clear = |worker: &mut Worker, host| _ = worker.slots().clear(peer(host), "cleared");
    for time in [Duration::ZERO, SECOND] {
        assert!(waits_for_the_path_after(4, time, clear));
    }
}

#[test]
fn so_it_does_if_new_configurations_end_them() {
    let without = Config::parse(&CONFIG.replace("10.0.0.1", "10.0.1.1")).unwrap();
    let remove = |worker: &mut Worker, host| session(worker, host).handle_config(&without);
    assert!(waits_for_the_path_after(4, SECOND, remove));
}

#[test]
fn so_it_does_if_they_are_evicted() {
    assert!(waits_for_the_path_after(8, SECOND / 5, evict));
}

/// The time that the operator has taken is not the evictions'.
#[test]
fn so_it_does_if_one_is_evicted_after_others_were_cleared() {
    let end = |worker: &mut Worker, host| match host {
        6 => evict(worker, host),
        _ => _ = worker.slots().clear(peer(host), "cleared"),
    };
    assert!(waits_for_the_path_after(4, SECOND, end));
}

#[test]
fn so_it_does_if_every_question_has_an_eviction_for_seconds() {
    assert!(waits_for_the_path_after(4, SECOND, evict));
}

/// A node with 200 more peers, whose first has just withdrawn the prefix.
fn after_a_withdrawal(now: Instant) -> Worker {
    let mut worker = lone_node_with(&CONFIG.replace("10.0.0.1", "10.0.0.0/24"), now);
    (1..202).for_each(|host| connect(&mut worker, host, now));
    session(&mut worker, 1).replica.apply(announcement());
    (0..3 * rib::SHARDS).for_each(|_| _ = withdraws(&mut worker, now));
    assert!(is_advertised(&worker));
    session(&mut worker, 1).replica.apply(withdrawal());
    worker
}

/// Takes a step, and says whether the prefix is gone.
fn withdraws(worker: &mut Worker, now: Instant) -> bool {
    worker.step(now);
    commit(worker);
    !is_advertised(worker)
}

/// The shards ignore such a peer at once, so it would not help to parse its input ahead of its end.
#[test]
fn so_it_does_if_the_shards_evict_one_in_every_question_for_seconds() {
    let mut now = Instant::now();
    let worker = &mut after_a_withdrawal(now);
    for host in 2..20 {
        session(worker, host).replica.apply(churn(600));
        session(worker, host).replica.apply(announcement());
        crowd(worker, host);
        now += SECOND;
        let is_waiting = |it: &mut Session| it.has_input() && !it.fsm.has_ended();
        let (slot, id) = (hashed_slot(peer(host)).0, SessionId(host.into()));
        while sessions(worker, slot).by_id(id).is_some_and(is_waiting) {
            assert!(!withdraws(worker, now));
        }
    }
}

/// A script clears a peer in every step, 0.2 s apart, each time just as that one's `input` has come.
/// Returns in which step of 200 another peer's withdrawal takes effect.
fn steps_despite_clearing(input: impl Fn(u8) -> Record) -> Option<usize> {
    let mut now = Instant::now();
    let worker = &mut after_a_withdrawal(now);
    (0..200).position(|step| {
        session(worker, step + 2).replica.apply(input(step));
        worker.slots().clear(peer(step + 2), "cleared");
        now += SECOND / 5;
        withdraws(worker, now)
    })
}

/// Only UPDATEs may hold a withdrawal up, and while they come the input is not quiet (P3).
#[test]
fn a_script_that_clears_peers_holds_no_withdrawal_up_once_the_input_is_quiet() {
    for quiet_from in [0, 100] {
        let steps = steps_despite_clearing(|step| match usize::from(step) < quiet_from {
            true => announcement(),
            false => Record::Input(bgp::KEEPALIVE.to_vec().into()),
        });
        let is_prompt = steps.is_some_and(|it| (quiet_from..quiet_from + 10).contains(&it));
        assert!(is_prompt, "{steps:?}, quiet from {quiet_from}");
    }
}

/// Whether clearing a peer costs a question, when all of `input` is acknowledged and none is parsed.
fn is_cut_off_with(input: &[u8], max_message: usize) -> bool {
    let now = Instant::now();
    let dialect = bgp::Dialect {
        max_message,
        ..dialect()
    };
    let session = taken_over_in(dialect, input.to_vec(), now);
    let end = Record::Phase(Box::new(Phase::Closing("cleared".into())));
    session.cut_off_by(&end).is_some()
}

#[test]
fn an_update_is_noticed_behind_any_other_messages_and_from_its_last_byte() {
    let framed = |kind: u8, len: u16| {
        let mut message = [&[0xff; 16][..], &len.to_be_bytes(), &[kind]].concat();
        message.resize(len.into(), 0);
        message
    };
    let [open, notification, keepalive] = [framed(1, 29), framed(3, 21), framed(4, 19)];
    // Its body looks like the start of a KEEPALIVE that would hide what follows.
    let mut refresh = framed(5, 60);
    refresh[42..].copy_from_slice(&keepalive[..18]);
    let others = [Vec::new(), open, notification, keepalive, refresh];
    for max_message in [4096, u16::MAX] {
        let pairs = (others.iter()).flat_map(|a| others.iter().map(move |b| [&a[..], b].concat()));
        for ahead in pairs.chain([framed(5, max_message), framed(4, 19).repeat(10_000)]) {
            for update in [framed(2, 23), framed(2, max_message)] {
                let whole = ahead.len() + update.len();
                let input = [&ahead[..], &update, &framed(4, 19)].concat();
                let around = [ahead.len(), ahead.len() + 18, ahead.len() + 19, whole - 1];
                for len in around.into_iter().chain([whole, whole + 1, input.len()]) {
                    let is_noticed = is_cut_off_with(&input[..len], max_message.into());
                    assert_eq!(is_noticed, len >= whole, "{len} of {whole} bytes");
                }
            }
        }
    }
    // Before an OPEN has been parsed, nobody knows that so long a message is allowed.
    let input = [framed(5, 5000), framed(2, 23)].concat();
    assert!(is_cut_off_with(&input, 4096));
}

/// Peer 2's path is parsed, or about to be, in the very steps in which it is cleared, and only a KEEPALIVE
/// follows. Peer 3's is acknowledged just before, and has to wait behind other routes.
#[test]
fn no_gap_comes_of_a_cleared_peer_whose_last_unparsed_input_is_no_update() {
    for (steps, churned) in (0..12).flat_map(|steps| [0, 8, 100, 600].map(|it| (steps, it))) {
        let mut now = Instant::now();
        let worker = &mut after_a_withdrawal(now);
        let mut run = |worker: &mut Worker, count| {
            for _ in 0..count {
                now += Duration::from_millis(1);
                assert!(!withdraws(worker, now), "{steps} steps, {churned} UPDATEs");
            }
        };
        session(worker, 2).replica.apply(churn(churned));
        session(worker, 2).replica.apply(announcement());
        run(worker, steps);
        let keepalive = Record::Input(bgp::KEEPALIVE.to_vec().into());
        session(worker, 2).replica.apply(keepalive);
        session(worker, 3).replica.apply(churn(600));
        session(worker, 3).replica.apply(announcement());
        worker.slots().clear(peer(2), "cleared");
        run(worker, 100);
        let paths = worker.shards().explain(wanted(), LocationId::OWN);
        assert_eq!(paths.len(), 1);
    }
}

/// What the node says of a session that has `first` ahead of an announcement.
fn causes_after(first: Vec<u8>) -> [bool; 3] {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let slots = worker.slots();
    let mut session = taken_over(Vec::new(), now);
    session.replica.apply(Record::Input(first.into()));
    session.replica.apply(announcement());
    slots.insert(session);
    (0..3).for_each(|_| _ = slots.step(true, Default::default(), now));
    assert!(slots.sessions().all(|it| it.replica.phase.is_closing()));
    [Cause::Refusal, Cause::Cost, Cause::Order]
        .map(|cause| (slots.feeder).has_said(|it| matches!(it, Feed::CutOff(it) if *it == cause)))
}

/// Any peer can send these as often as it can connect.
#[test]
fn what_a_peer_sends_is_never_a_cause_to_ask_again_and_again() {
    let (mut too_many, attrs) = (Vec::new(), Attributes::new(peer(1)).to_bytes());
    let hosts = (0..2001).map(|it| Prefix::from(IpAddr::from(u32::to_be_bytes(20 << 24 | it))));
    let nlri = Vec::from_iter(hosts.map(Into::into));
    bgp::write_announcements(&mut too_many, &attrs, &nlri, &dialect()).unwrap();
    let cease = bgp::Notification::reset("").encode();
    for first in [vec![0; bgp::KEEPALIVE.len()], too_many, cease] {
        assert_eq!(causes_after(first), [true, false, false]);
    }
}

/// That is why a refusal loses no path.
#[test]
fn what_is_ahead_of_a_bad_message_is_fed_and_what_is_behind_it_is_not() {
    for is_ahead in [true, false] {
        let now = Instant::now();
        let (mut worker, mut session) = (lone_node(now), taken_over(Vec::new(), now));
        let slots = worker.slots();
        (0..3).for_each(|_| _ = slots.step(true, Default::default(), now));
        let mut input = [announcement(), Record::Input(vec![0; 19].into())];
        input.rotate_left(usize::from(!is_ahead));
        input.into_iter().for_each(|it| session.replica.apply(it));
        slots.insert(session);
        (0..3).for_each(|_| _ = slots.step(true, Default::default(), now));
        assert!(slots.sessions().all(|it| it.replica.phase.is_closing()));
        let is_fed = (slots.feeder).has_said(|it| matches!(it, Feed::Routes { .. }));
        assert_eq!(is_fed, is_ahead);
    }
}

/// A peer may write its OPEN, KEEPALIVE and UPDATE at once, and the barrier waits for all of them.
#[test]
fn a_connection_can_be_cut_off_ahead_of_its_open() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let slots = worker.slots();
    let mut session = taken_over(Vec::new(), now);
    let replica = &mut session.replica;
    replica.phase = Phase::OpenSent;
    replica.apply(Record::Input(replica.origin.open.encode().into()));
    replica.apply(Record::Input(bgp::KEEPALIVE.to_vec().into()));
    replica.apply(announcement());
    slots.insert(session);
    slots.clear(peer(1), "cleared");
    slots.step(true, Default::default(), now);
    assert!(slots.sessions().all(|it| it.replica.phase.is_closing()));
    assert!(slots.feeder.has_said(|it| matches!(it, Feed::CutOff(_))));
}

#[test]
fn a_session_that_ends_with_all_its_input_fed_costs_no_question() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let slots = worker.slots();
    slots.insert(taken_over(Vec::new(), now));
    slots.clear(peer(1), "cleared");
    slots.step(true, Default::default(), now);
    assert!(slots.sessions().all(|it| it.replica.phase.is_closing()));
    assert!(!slots.feeder.has_said(|it| matches!(it, Feed::CutOff(_))));
}

#[test]
fn an_end_that_the_next_owner_commits_is_taken_for_a_cut_off() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let (slots, slot) = (worker.slots(), SlotId(0));
    let mut owner = slots.owned.remove(slot).unwrap();
    owner.sessions.push(taken_over(Vec::new(), now));
    let end = Record::Phase(Box::new(Phase::Closing("cleared".into())));
    owner
        .journal
        .append(owner.followers.epoch, vec![(SessionId(1), end)]);
    let mut copy = owner.step_down(now);
    copy.follow(
        slot,
        slots.view.slot(slot),
        (slots.view.me, true),
        &slots.passes,
        &mut slots.links,
    );
    assert!(matches!(copy.role, ReplicaRole::TakingOver { .. }));
    slots.copies.insert(slot, copy);
    slots.step(true, Default::default(), now);
    assert!(
        slots
            .feeder
            .has_said(|it| matches!(it, Feed::CutOff(Cause::Order)))
    );
}

/// So many peers take turns at announcing and withdrawing the prefix over TCP, each until its ACKs stop. Returns
/// in which step the prefix is gone, and whether a bystander's input has had to wait.
fn steps_despite_flappers(flappers: u8) -> Option<(usize, bool)> {
    let mut now = Instant::now();
    let worker = &mut after_a_withdrawal(now);
    let bytes_of = |record| match record {
        Record::Input(bytes) => bytes.to_vec(),
        _ => unreachable!(),
    };
    let flap = [announcement(), withdrawal()].map(bytes_of).concat();
    let mut send = {
        let mut streams = vec![Vec::new(); 256];
        move |worker: &mut Worker, host: u8, bytes: &[u8], now| {
            let (session, stream) = (session(worker, host), &mut streams[usize::from(host)]);
            let is_acknowledged = session.fsm.proposed().unrecorded_bytes() == 0;
            stream.extend_from_slice(bytes);
            session.receive(stream, now);
            is_acknowledged
        }
    };
    let mut next = bytes_of(churn(1));
    let (mut host, mut has_waited) = (2, false);
    let steps = (0..200).position(|_| {
        now += Duration::from_millis(1);
        if !send(worker, host, &flap, now) {
            host = 2 + (host - 1) % flappers;
            send(worker, host, &flap, now);
        }
        has_waited |= !send(worker, 201, &next, now);
        next = bgp::KEEPALIVE.to_vec();
        withdraws(worker, now)
    });
    Some((steps?, has_waited))
}

#[test]
fn peers_that_flap_in_every_question_keep_no_withdrawn_route_alive() {
    let [alone, in_turns] = [1, 100].map(steps_despite_flappers);
    assert!(matches!(alone, Some((3..20, false))), "{alone:?}");
    assert!(matches!(in_turns, Some((3..40, true))), "{in_turns:?}");
}
