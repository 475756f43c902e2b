//! What a session takes along when it moves (I16). A standby is given nothing but its records.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tcp::{Flags, Segment};

use super::tests::{CONFIG, taken_over};
use super::*;
use crate::clock::TICK;
use crate::messages::Reading;
use crate::sessions::journal::Phase;

const HOLD_TIME_S: f64 = 9.0;

/// What the peer's TCP does when it is probed.
#[derive(Clone, Copy)]
enum Answer {
    Nothing,
    /// It has all our bytes, and has sent none that we lack.
    AllIsWell,
    /// It has sent a KEEPALIVE that we lack.
    Missing,
    /// It has only our first KEEPALIVE, and its window is closed.
    Stuck,
    /// It acknowledges each of our messages, and sends no segment besides.
    Sparingly,
}

type Fault = fn(&mut Cluster);

struct Cluster {
    config: Config,
    owner: Session,
    standby: Replica,
    answer: Answer,
    start: Instant,
    now: Instant,
    last_tick: Instant,
    records: usize,
    ticks: usize,
}

fn copy_of(replica: &Replica) -> Replica {
    let mut copy = Replica::new(
        replica.id,
        replica.origin.clone(),
        replica.fed,
        replica.acked,
    );
    replica.to_records().for_each(|record| copy.apply(record));
    copy
}

impl Cluster {
    fn new(hold_time: u16, answer: Answer) -> Cluster {
        let text = CONFIG.replace("role =", "hold_time = 9, send_hold_time = 20, role =");
        let (config, now) = (Config::parse(&text).unwrap(), Instant::now());
        let mut replica = taken_over(bgp::KEEPALIVE.into(), now).replica;
        if let Phase::Established(agreed) = &mut replica.phase {
            agreed.hold_time = hold_time;
        }
        Cluster {
            standby: copy_of(&replica),
            owner: Session::resume(replica, &config, 1500, now),
            config,
            answer,
            start: now,
            now,
            last_tick: now,
            records: 0,
            ticks: 0,
        }
    }

    fn segment(&mut self, beyond: u32, ack: u64, window: u16, payload: &[u8]) {
        let segment = Segment {
            src: self.owner.transport.tcp.remote(),
            dst: self.owner.transport.tcp.local(),
            seq: 1 + self.owner.received_bytes() as u32 + beyond,
            ack: 1 + ack as u32,
            flags: Flags::ACK,
            window,
            options: Default::default(),
            payload,
        };
        self.owner.transport.tcp.handle_segment(&segment, self.now);
        self.owner.take_in();
    }

    fn commit(&mut self) {
        let mut batch = Vec::new();
        self.owner.fsm.drain(SessionId(1), &mut batch, usize::MAX);
        for (_, record) in batch {
            self.records += usize::from(matches!(record, Record::Clocks(_)));
            self.standby.apply(record.clone());
            (self.owner).handle_commit(record, self.last_tick, WallClock::default(), self.now);
        }
    }

    /// Gives the owner a tick only if it has asked for one, as a slot does.
    fn tick(&mut self) {
        let (previous, now) = (std::mem::replace(&mut self.last_tick, self.now), self.now);
        let tick = Tick { previous, now };
        if tick.is_pause() || self.owner.poll_timeout().is_some_and(|at| at <= now) {
            self.ticks += 1;
            self.owner.handle_tick(tick);
        }
    }

    /// Runs for so long, or until the session ends. Returns whether it lives.
    fn run(&mut self, seconds: f64) -> bool {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end && !self.owner.fsm.has_ended() {
            let written = self.owner.replica.written;
            match self.answer {
                Answer::Nothing => {}
                Answer::Sparingly if self.owner.transport.tcp.acked() == written => {}
                Answer::Sparingly => self.segment(0, written, 1000, &[]),
                Answer::AllIsWell => self.segment(0, written, 1000, &[]),
                Answer::Missing => self.segment(19, written, 1000, &[]),
                Answer::Stuck => self.segment(0, 19, 0, &[]),
            }
            self.commit();
            self.owner.begin_barrier();
            self.owner.replay(self.now);
            self.now += TICK;
            self.standby.pass_time(TICK);
            self.tick();
            self.commit();
        }
        !self.owner.fsm.has_ended()
    }

    fn keepalive(&mut self) {
        self.segment(0, self.owner.replica.written, 1000, bgp::KEEPALIVE);
    }

    /// The owner dies, the standby takes over after so long, and a new standby copies that.
    fn fail_over(&mut self, outage_s: f64) {
        for _ in 0..(outage_s / TICK.as_secs_f64()) as u32 {
            self.now += TICK;
            self.standby.pass_time(TICK);
            self.last_tick = self.now;
        }
        let joiner = copy_of(&self.standby);
        let next = std::mem::replace(&mut self.standby, joiner);
        self.owner = Session::resume(next, &self.config, 1500, self.now);
    }

    /// For how many seconds the session lives, with `fault` so often.
    fn lifetime_s(&mut self, every_s: f64, fault: impl Fn(&mut Cluster)) -> f64 {
        while self.run(every_s) && self.age_s() < 100.0 {
            fault(self);
        }
        self.age_s()
    }

    fn age_s(&self) -> f64 {
        (self.now - self.start).as_secs_f64()
    }
}

fn miss_gateway(cluster: &mut Cluster, seconds: f64) {
    cluster.owner.set_cut_off(true, cluster.now);
    cluster.run(seconds);
    cluster.owner.set_cut_off(false, cluster.now);
}

#[test]
fn a_silent_peer_that_we_can_hear_goes_on_time_however_often_its_session_moves() {
    for every_s in [0.5, 2.0, 6.0, 50.0] {
        let lifetime_s =
            Cluster::new(9, Answer::AllIsWell).lifetime_s(every_s, |it| it.fail_over(0.2));
        assert!(
            (HOLD_TIME_S..HOLD_TIME_S + 0.3).contains(&lifetime_s),
            "{lifetime_s}"
        );
    }
}

#[test]
fn a_dead_peer_goes_within_three_hold_times_under_any_repeated_fault() {
    let faults: [Fault; 5] = [
        |it| it.fail_over(0.4),
        |it| it.owner.handle_outage_end(it.now),
        |it| miss_gateway(it, 1.0),
        |it| miss_gateway(it, 50.0),
        |it| it.now += Duration::from_secs(2),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        for (every_s, answer) in [
            (0.2, Answer::Nothing),
            (5.0, Answer::Nothing),
            (1.0, Answer::Missing),
        ] {
            let lifetime_s = Cluster::new(9, answer).lifetime_s(every_s, fault);
            let expected = HOLD_TIME_S..3.0 * HOLD_TIME_S;
            assert!(expected.contains(&lifetime_s), "{number}: {lifetime_s}");
        }
    }
}

#[test]
fn a_live_peer_is_given_the_outage_and_its_back_off() {
    let outages: [(Answer, Fault); 3] = [
        (Answer::Missing, |it| it.fail_over(8.0)),
        (Answer::AllIsWell, |it| miss_gateway(it, 8.0)),
        (Answer::AllIsWell, |it| it.now += Duration::from_secs(8)),
    ];
    for (answer, outage) in outages {
        let mut cluster = Cluster::new(9, answer);
        for _ in 0..3 {
            cluster.keepalive();
            cluster.run(3.0);
            outage(&mut cluster);
            assert!(cluster.run(8.0));
        }
    }
}

/// A peer that gets no ACK backs off, and one whose messages lie unread runs out of window.
#[test]
fn the_hold_timer_stands_still_while_input_waits_for_us() {
    for is_committed in [false, true] {
        let mut cluster = Cluster::new(9, Answer::AllIsWell);
        cluster.run(1.0);
        cluster.keepalive();
        if is_committed {
            cluster.commit();
        }
        while cluster.age_s() < 3.0 * HOLD_TIME_S {
            cluster.now += TICK;
            cluster.tick();
        }
        assert!(cluster.run(HOLD_TIME_S - 2.0), "committed: {is_committed}");
    }
}

#[test]
fn a_healthy_session_journals_nothing_about_its_timers() {
    let mut cluster = Cluster::new(9, Answer::AllIsWell);
    for _ in 0..20 {
        cluster.keepalive();
        assert!(cluster.run(3.0));
    }
    assert_eq!(cluster.records, 0);
}

#[test]
fn a_peer_that_reads_nothing_goes_on_time_however_often_its_session_moves() {
    let mut cluster = Cluster::new(0, Answer::Stuck);
    cluster.owner.fsm.send(vec![0; 100]);
    let lifetime_s = cluster.lifetime_s(3.0, |it| it.fail_over(0.2));
    assert!((20.0..21.0).contains(&lifetime_s), "{lifetime_s}");
}

#[test]
fn a_restarting_peers_time_runs_slower_while_it_cannot_reach_us() {
    let lifetime_s = |outage_s| {
        let mut cluster = Cluster::new(9, Answer::AllIsWell);
        if let Phase::Established(agreed) = &mut cluster.owner.replica.phase {
            agreed.graceful_restart = Some(bgp::GracefulRestart {
                families: bgp::Families::ALL,
                restart_time: 5,
                ..Default::default()
            });
        }
        cluster.owner.fsm = Fsm::after(&cluster.owner.replica);
        assert!(cluster.owner.fsm.begin_restart(""));
        miss_gateway(&mut cluster, outage_s);
        cluster.run(100.0);
        cluster.age_s()
    };
    assert!((5.0..5.3).contains(&lifetime_s(0.0)));
    assert!((8.0..13.0).contains(&lifetime_s(4.0)));
    assert!(lifetime_s(100.0) < 15.0);
}

#[test]
fn every_successor_knows_the_paths_mtu() {
    let mut cluster = Cluster::new(9, Answer::AllIsWell);
    cluster.run(0.1);
    let sequence = 1 + cluster.owner.replica.written as u32;
    cluster.owner.fsm.send(vec![0; 1460]);
    cluster.commit();
    while cluster
        .owner
        .transport
        .tcp
        .poll_transmit(cluster.now)
        .is_some()
    {}
    (cluster.owner.transport).handle_too_big(sequence, 1300, &mut cluster.owner.fsm);
    cluster.commit();
    for _ in 0..2 {
        cluster.fail_over(0.2);
        assert_eq!(cluster.owner.transport.tcp.stats().mss, 1260);
    }
}

#[test]
fn every_successor_knows_how_wide_a_window_a_far_feed_needs() {
    let mut cluster = Cluster::new(9, Answer::AllIsWell);
    cluster.run(0.1);
    cluster.owner.fsm.send(bgp::KEEPALIVE.to_vec());
    cluster.commit();
    while (cluster.owner.transport.tcp.poll_transmit(cluster.now)).is_some() {}
    cluster.now += Duration::from_millis(100);
    for received in [0, 1 << 20] {
        cluster.owner.transport.window.allow(Some(0), received);
    }
    cluster.run(0.2);
    for _ in 0..2 {
        cluster.fail_over(0.2);
        assert_eq!(cluster.owner.transport.useful_window_bytes(), 4_000_000);
    }
}

#[test]
fn an_idle_session_sleeps_between_its_keepalives_and_still_ends_on_time() {
    let mut cluster = Cluster::new(90, Answer::Sparingly);
    assert!(cluster.run(1.0));
    cluster.keepalive();
    assert!(cluster.run(89.8));
    assert!(cluster.ticks < 40, "{} ticks of 1,800", cluster.ticks);
    assert_eq!(cluster.records, 0);
    assert!(!cluster.run(0.4));
}

/// Bug 740.
#[test]
fn a_keepalive_that_fell_due_behind_a_closed_window_follows_whatever_else_is_sent() {
    let mut cluster = Cluster::new(9, Answer::Stuck);
    for (answer, seconds) in [(Answer::Stuck, 2.0), (Answer::AllIsWell, 0.3)] {
        cluster.run(0.1);
        cluster.answer = answer;
        let update = bgp::end_of_rib(bgp::Family::ALL[0]);
        let end = cluster.owner.replica.written + update.len() as u64;
        cluster.owner.fsm.send(update);
        for _ in 0..(seconds / TICK.as_secs_f64()) as u32 {
            assert!(cluster.run(TICK.as_secs_f64() / 2.0));
            let (tcp, now) = (&mut cluster.owner.transport.tcp, cluster.now);
            while tcp.poll_transmit(now).is_some() {}
        }
        let keepalives = (cluster.owner.replica.written - end) / bgp::KEEPALIVE.len() as u64;
        assert_eq!(keepalives, u64::from(matches!(answer, Answer::AllIsWell)));
    }
}

#[test]
fn a_copy_that_is_made_while_the_session_sleeps_has_the_time_on_its_timers() {
    let mut cluster = Cluster::new(90, Answer::Sparingly);
    let lifetime_s = cluster.lifetime_s(9.0, |it| {
        it.standby = copy_of(it.owner.current_replica(it.last_tick));
        it.fail_over(0.2);
    });
    assert!((90.0..91.0).contains(&lifetime_s), "{lifetime_s}");
}

/// Whether a peer that has read nothing for 15 s is shut out by a change, and if its owner dies first.
fn is_shut_out_by(old: &str, new: &str, outage_s: f64) -> [bool; 2] {
    let config = |text: &str| {
        let (limit, on_link) = text.split_once(' ').unwrap();
        let keys = format!("hold_time = 9, send_hold_time = {limit}, role =");
        let steering = format!("steering = {{ interface = 'eth1', on_link = [{on_link}] }}");
        Config::parse(&format!("{}\n{steering}", CONFIG.replace("role =", &keys))).unwrap()
    };
    [false, true].map(|dies| {
        let mut cluster = Cluster::new(0, Answer::Stuck);
        cluster.owner.fsm.send(bgp::KEEPALIVE);
        assert!(cluster.run(15.0));
        cluster.config = config(new);
        for replica in [&mut cluster.owner.replica, &mut cluster.standby] {
            replica.note_config(&config(old), &cluster.config);
        }
        match dies {
            true => cluster.fail_over(outage_s),
            false => cluster.owner.handle_config(&cluster.config),
        }
        cluster.owner.outlasts_its_config()
    })
}

#[test]
fn a_session_that_a_change_would_leave_to_time_out_is_shut_out_before_any_read() {
    let old = "20 '10.0.0.0/24'";
    assert_eq!(is_shut_out_by(old, "12 '10.0.0.0/24'", 0.2), [true; 2]);
    assert_eq!(is_shut_out_by(old, "20 '10.0.1.0/24'", 0.2), [true; 2]);
    // The peer may have read on during the outage.
    assert_eq!(is_shut_out_by(old, "18 '10.0.0.0/16'", 6.0), [false; 2]);
}

/// The peer, whose Restart Time is 10 s, has sent a BoRR so long before it loses its connection.
fn restarting(after_s: f64) -> Cluster {
    restarting_after(|cluster| _ = cluster.run(after_s))
}

fn restarting_after(what: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::new(0, Answer::Nothing);
    if let Phase::Established(agreed) = &mut cluster.standby.phase {
        agreed.dialect.enhanced_refresh = true;
        agreed.graceful_restart = Some(bgp::GracefulRestart {
            restart_time: 10,
            families: bgp::Families::ALL,
            ..Default::default()
        });
    }
    cluster.fail_over(0.0);
    cluster.segment(
        0,
        19,
        1000,
        &bgp::RefreshKind::Begin.encode(bgp::Family::Ipv4),
    );
    what(&mut cluster);
    assert!(cluster.owner.fsm.begin_restart(""));
    cluster.start = cluster.now;
    cluster
}

/// Bug 251.
#[test]
fn the_restart_time_is_whole_whatever_was_being_waited_for() {
    for tenths in 30..42 {
        let lifetime_s = restarting(f64::from(tenths) / 10.0).lifetime_s(50.0, |_| {});
        assert!((10.0..10.2).contains(&lifetime_s), "{lifetime_s}");
    }
}

/// Bug 252. A peer that called during the outage calls again after a second.
#[test]
fn a_takeover_lengthens_the_restart_time_by_no_more_than_a_second() {
    for tenths in 20..32 {
        let mut cluster = restarting(3.0);
        cluster.run(f64::from(tenths) / 10.0);
        cluster.fail_over(0.2);
        let lifetime_s = cluster.lifetime_s(50.0, |_| {});
        assert!((10.0..11.35).contains(&lifetime_s), "{lifetime_s}");
    }
    for every_s in [0.1, 0.5, 1.3] {
        let lifetime_s = restarting(3.0).lifetime_s(every_s, |it| it.fail_over(0.1));
        assert!((10.0..27.0).contains(&lifetime_s), "{lifetime_s}");
    }
}

/// Bug 249. A signed peer sends no second reset.
#[test]
fn a_reset_that_was_put_off_moves_with_the_session() {
    for moves in 1..3 {
        let mut cluster = Cluster::new(9, Answer::Nothing);
        (cluster.owner.fsm).handle_reset(&cluster.owner.replica);
        cluster.commit();
        assert!(!cluster.owner.fsm.has_ended());
        (0..moves).for_each(|_| cluster.fail_over(0.2));
        assert!(!cluster.owner.fsm.takes_segments() && !cluster.run(0.2));
    }
}

/// Bug 307. The peer's FIN was lost in an outage, and a reset comes in its place.
#[test]
fn bytes_that_a_lost_connection_still_lacks_do_not_slow_the_restart_time() {
    let mut cluster = restarting_after(|cluster| {
        cluster.run(2.0);
        cluster.owner.handle_outage_end(cluster.now);
        cluster.answer = Answer::Missing;
        cluster.run(0.1);
        cluster.answer = Answer::Nothing;
    });
    let lifetime_s = cluster.lifetime_s(50.0, |_| {});
    assert!((10.0..11.2).contains(&lifetime_s), "{lifetime_s}");
}

/// Bug 309.
#[test]
fn after_an_outage_a_peer_that_may_restart_is_sent_no_data_while_its_own_is_missing() {
    for (is_resent, is_move) in [(false, false), (true, false), (false, true), (true, true)] {
        restarting_after(|cluster| {
            let (mut route, attrs) = (Vec::new(), bgp::Attributes::new([10, 0, 0, 1].into()));
            let nlri = [bgp::Prefix::from(IpAddr::from([192, 0, 2, 1])).into()];
            bgp::write_announcements(
                &mut route,
                &attrs.to_bytes(),
                &nlri,
                &super::tests::dialect(),
            )
            .unwrap();
            cluster.segment(0, 19, 1000, &route);
            cluster.run(5.0);
            match is_move {
                true => cluster.fail_over(0.2),
                false => cluster.owner.handle_outage_end(cluster.now),
            }
            cluster.owner.write_keepalive();
            cluster.commit();
            let sends_data = |cluster: &mut Cluster, ticks| {
                cluster.now += TICK * ticks;
                let tcp = &mut cluster.owner.transport.tcp;
                std::iter::from_fn(|| tcp.poll_transmit(cluster.now))
                    .filter(|it| it.payload_len() > 1)
                    .count()
                    > 0
            };
            assert!(!sends_data(cluster, 0));
            cluster.segment(21, 19, 1000, &[]);
            assert!(!sends_data(cluster, 5));
            if is_resent {
                cluster.segment(0, 19, 1000, &[0xff; 10]);
            }
            assert!(!sends_data(cluster, 0));
            assert!(sends_data(cluster, 3));
        });
    }
}

/// Bug 2741. A reset goes straight to the new owner, and what was sent before it is replayed in any order.
#[test]
fn a_reset_just_after_a_move_overtakes_no_cease() {
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut cluster = with_a_route_and_graceful_restart();
        let (has_cease, start) = (seed % 4 > 0, cluster.owner.received_bytes() as u32);
        let cease = Notification::cease(bgp::Cease::Shutdown).encode();
        let last = [bgp::KEEPALIVE, &cease][usize::from(has_cease)];
        let mut segments = [
            (Flags::ACK, 0, bgp::KEEPALIVE),
            (Flags::ACK, 19, last),
            (Flags::RST, 0, &[]),
        ];
        segments.shuffle(&mut rng);
        cluster.fail_over(0.2);
        for (flags, offset, payload) in segments {
            cluster.run(rng.random_range(0.0..0.3));
            let Session {
                transport,
                fsm,
                replica,
                ..
            } = &mut cluster.owner;
            let segment = Segment {
                src: transport.tcp.remote(),
                dst: transport.tcp.local(),
                seq: 1 + start + offset,
                ack: 1,
                flags,
                window: 1000,
                options: Default::default(),
                payload,
            };
            transport.handle_segment(Some(&segment), fsm, replica, cluster.now);
        }
        let is_reset = cluster.owner.transport.tcp.is_reset_put_off();
        cluster.run(1.0);
        // A second reset never comes, and its hold timer must not end the routes meanwhile.
        if seed % 8 == 0 {
            cluster.fail_over(0.2);
        }
        cluster.owner.transport.tcp.poll_transmit(cluster.now);
        assert_eq!(cluster.run(0.2), !has_cease, "seed {seed}");
        let is_restarting = cluster.owner.fsm.is_restarting();
        assert_eq!(is_restarting, is_reset && !has_cease, "seed {seed}");
    }
}

fn with_a_route_and_graceful_restart() -> Cluster {
    let mut cluster = Cluster::new(3, Answer::Nothing);
    if let Phase::Established(agreed) = &mut cluster.standby.phase {
        agreed.graceful_restart = Some(bgp::GracefulRestart {
            restart_time: 120,
            families: bgp::Families::ALL,
            ..Default::default()
        });
    }
    cluster.fail_over(0.0);
    let (mut route, attrs) = (Vec::new(), bgp::Attributes::new([10, 0, 0, 1].into()));
    let nlri = [bgp::Prefix::from(IpAddr::from([192, 0, 2, 1])).into()];
    let dialect = super::tests::dialect();
    bgp::write_announcements(&mut route, &attrs.to_bytes(), &nlri, &dialect).unwrap();
    cluster.segment(0, 19, 1000, &route);
    cluster.run(0.5);
    cluster
}

/// Bug 329.
#[test]
fn input_that_waits_to_be_parsed_does_not_hold_up_the_stale_timer() {
    restarting_after(|cluster| {
        cluster.run(2.0);
        cluster.segment(0, 19, 1000, bgp::KEEPALIVE);
        while cluster.owner.replica.staleness.is_waiting() {
            assert!(cluster.age_s() < 361.5);
            cluster.now += TICK;
            cluster.tick();
            cluster.commit();
        }
        assert!(cluster.age_s() >= 360.0 && cluster.owner.replica.has_message());
    });
}

/// Its session has been sent 2,000 bytes, and will acknowledge none of them.
fn with_unread_output(answer: Answer) -> Cluster {
    let mut cluster = Cluster::new(0, Answer::AllIsWell);
    cluster.run(1.0);
    cluster.owner.fsm.send(vec![0; 2000]);
    cluster.answer = answer;
    cluster
}

impl Cluster {
    /// Runs as long, while TCP sends and times out. Returns what the standby then knows.
    fn reading_after(&mut self, seconds: f64) -> Reading {
        for _ in 0..(seconds / TICK.as_secs_f64()) as u32 {
            self.run(0.01);
            let tcp = &mut self.owner.transport.tcp;
            while tcp.poll_transmit(self.now).is_some() {}
        }
        self.standby.reading
    }
}

#[test]
fn a_peer_that_answers_and_does_not_read_is_slow_on_every_copy_until_it_reads() {
    let mut cluster = with_unread_output(Answer::Stuck);
    assert_eq!(cluster.reading_after(1.5), Reading::Prompt);
    assert_eq!(cluster.reading_after(1.0), Reading::Slow);
    cluster.fail_over(0.2);
    assert_eq!(cluster.reading_after(0.1), Reading::Slow);
    cluster.answer = Answer::AllIsWell;
    assert_eq!(cluster.reading_after(0.2), Reading::Prompt);
}

/// Bug 3005.
#[test]
fn one_that_goes_on_reading_is_only_late_however_much_it_was_offered() {
    let mut cluster = with_unread_output(Answer::Nothing);
    (0..50).for_each(|_| cluster.owner.fsm.send(vec![0; 2000]));
    let readings = Vec::from_iter((0..100).map(|tick| {
        cluster.segment(0, 19 + 500 * tick, u16::MAX, &[]);
        cluster.reading_after(1.5 * TICK.as_secs_f64())
    }));
    assert!(!readings.contains(&Reading::Slow));
    assert_eq!(readings.last(), Some(&Reading::Late));
    cluster.answer = Answer::Stuck;
    assert_eq!(cluster.reading_after(2.5), Reading::Slow);
}

#[test]
fn one_that_falls_silent_is_only_unheard_however_long_that_lasts() {
    let mut cluster = with_unread_output(Answer::Nothing);
    assert_eq!(cluster.reading_after(1.5), Reading::Prompt);
    assert_eq!(cluster.reading_after(1.0), Reading::Unheard);
    assert_eq!(cluster.reading_after(20.0), Reading::Unheard);
}

#[test]
fn time_in_which_a_peer_is_not_heard_does_not_make_it_slow() {
    let outages: [Fault; 3] = [
        |it| assert_eq!(it.reading_after(9.0), Reading::Unheard),
        |it| miss_gateway(it, 5.0),
        |it| it.fail_over(5.0),
    ];
    for outage in outages {
        let mut cluster = with_unread_output(Answer::Nothing);
        cluster.reading_after(0.1);
        outage(&mut cluster);
        cluster.answer = Answer::Stuck;
        assert_ne!(cluster.reading_after(1.5), Reading::Slow);
        assert_eq!(cluster.reading_after(1.5), Reading::Slow);
    }
}

#[test]
fn a_known_outage_does_not_even_make_it_late() {
    let mut cluster = with_unread_output(Answer::Nothing);
    cluster.reading_after(0.1);
    miss_gateway(&mut cluster, 5.0);
    assert_eq!(cluster.reading_after(1.5), Reading::Prompt);
    assert_eq!(cluster.reading_after(1.0), Reading::Unheard);
}

/// Bug 1076.
#[test]
fn without_a_hold_timer_a_probe_must_be_answered_within_the_send_hold_time() {
    let probe: Fault = |it| it.owner.probe(it.now);
    for (answer, fault, expected_s) in [
        (Answer::Nothing, probe, 20.0..35.0),
        (Answer::Nothing, |it| it.fail_over(0.2), 20.0..35.0),
        (Answer::AllIsWell, probe, 100.0..110.0),
    ] {
        let mut cluster = Cluster::new(0, Answer::AllIsWell);
        cluster.run(1.0);
        cluster.answer = answer;
        probe(&mut cluster);
        let lifetime_s = cluster.lifetime_s(3.0, fault);
        assert!(expected_s.contains(&lifetime_s), "{lifetime_s}");
    }
}

/// Bug 1153.
#[test]
fn a_silent_peer_that_acknowledges_everything_was_not_cut_off() {
    for (answer, was_cut_off) in [(Answer::Sparingly, false), (Answer::Nothing, true)] {
        let mut cluster = Cluster::new(9, answer);
        assert!(!cluster.run(20.0));
        assert_eq!(cluster.owner.silence(cluster.now).is_some(), was_cut_off);
    }
}

/// Bug 1231.
#[test]
fn a_peer_that_leaves_bytes_unacknowledged_is_cut_off_whatever_its_hold_time() {
    for hold_time in [0, 90] {
        let mut cluster = Cluster::new(hold_time, Answer::AllIsWell);
        cluster.run(1.0);
        cluster.owner.write_keepalive();
        cluster.answer = Answer::Nothing;
        cluster.run(3.0);
        assert!(cluster.owner.silence(cluster.now) > Some(Duration::from_secs(3)));
    }
}

/// Bug 1971.
#[test]
fn a_successor_knows_before_its_first_tick_that_the_peer_is_cut_off() {
    let mut cluster = Cluster::new(9, Answer::Nothing);
    assert!(cluster.run(7.0));
    cluster.fail_over(0.2);
    assert!(cluster.owner.silence(cluster.now) > Some(Duration::from_secs(6)));
}

/// Bug 1457.
#[test]
fn a_successor_keeps_the_tcp_mss_that_the_connection_was_opened_under() {
    use super::tests::{CONFIG, taken_over};
    let text = CONFIG.replace("role = 'client'", "role = 'client', tcp_mss = 600");
    let (config, now) = (Config::parse(&text).unwrap(), Instant::now());
    let mss = |it| {
        (Session::resume(it, &config, 1500, now)
            .transport
            .tcp
            .stats())
        .mss
    };
    for (opened_under, expected) in [(None, 1460), (Some(1000), 1000)] {
        let mut replica = taken_over(Vec::new(), now).replica;
        replica.origin.tcp_mss = opened_under;
        let mut portable = replica.to_portable(0);
        let read = |it: &_| Replica::from_portable(SessionId(2), it, &config).unwrap();
        assert_eq!([replica, read(&portable)].map(mss), [expected; 2]);
        // As release 0.2.0 sends it.
        portable.connection.as_mut().unwrap().configured_mss = None;
        assert_eq!(mss(read(&portable)), 600);
    }
}
