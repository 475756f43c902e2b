//! A peer that sends all that its window allows, to a cluster that takes its time.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tcp::{Flags, Segment};

use super::tests::{CONFIG, commit_some_and_parse, taken_over};
use super::*;
use crate::clock::TICK;
use crate::flow::pacing::{PacingToken, Passed};
use crate::sessions::intake::{self, Intake};
use crate::sessions::journal::Phase;

const STEP: Duration = Duration::from_millis(5);
const MSS: u64 = 1460;
const HOLD_TIME: Duration = Duration::from_secs(3);

struct Flood {
    session: Session,
    now: Instant,
    last_tick: Instant,
    /// How long a pacing token takes, and how late the peer hears us.
    trip: Duration,
    delay: Duration,
    /// How much input the links to the standbys take in a step.
    link_bytes: usize,
    /// Their round trip. They take input only once in that time.
    link_trip: Duration,
    last_commit: Instant,
    pacing_tokens: VecDeque<(Instant, PacingToken)>,
    pacing_token: PacingToken,
    /// The ACK and the end of the window in each of our segments, with when it arrives.
    on_the_way: VecDeque<(Instant, u64, u64)>,
    is_alive: bool,
    pauses_growth: bool,
    mss: u64,
    sent: u64,
    window_end: u64,
    unacked: VecDeque<(Instant, u64)>,
    /// The peer's longest round trip, from which its retransmission timeout follows.
    longest_wait: Duration,
}

impl Flood {
    fn new(delay: Duration, trip: Duration) -> Flood {
        Flood::with_mss(MSS, delay, trip)
    }

    fn with_mss(mss: u64, delay: Duration, trip: Duration) -> Flood {
        let now = Instant::now();
        let mut replica = taken_over(Vec::new(), now).replica;
        replica.origin.tcp.remote_mss = mss as u16;
        if let Phase::Established(agreed) = &mut replica.phase {
            agreed.hold_time = HOLD_TIME.as_secs() as u16;
        }
        replica.apply(Record::RoundTrip(delay.as_millis() as u16));
        Flood {
            session: Session::resume(replica, &Config::parse(CONFIG).unwrap(), 1500, now),
            now,
            last_tick: now,
            trip,
            delay,
            link_bytes: usize::MAX,
            link_trip: Duration::ZERO,
            last_commit: now,
            pacing_tokens: VecDeque::new(),
            pacing_token: PacingToken::default(),
            on_the_way: VecDeque::new(),
            is_alive: true,
            pauses_growth: false,
            mss,
            sent: 0,
            window_end: 2 * MSS,
            unacked: VecDeque::new(),
            longest_wait: Duration::ZERO,
        }
    }

    fn send(&mut self, offset: u64, bytes: u64) {
        let stream = bgp::KEEPALIVE.repeat(bytes as usize / bgp::KEEPALIVE.len() + 2);
        let segment = Segment {
            src: self.session.transport.tcp.remote(),
            dst: self.session.transport.tcp.local(),
            seq: 1 + offset as u32,
            ack: 1,
            flags: Flags::ACK,
            window: 1000,
            options: Default::default(),
            payload: &stream[offset as usize % bgp::KEEPALIVE.len()..][..bytes as usize],
        };
        (self.session.transport.tcp).handle_segment(&segment, self.now);
        self.session.take_in();
    }

    fn step_peer(&mut self) {
        let now = self.now;
        while let Some((_, ack, end)) = self.on_the_way.pop_front_if(|it| it.0 <= now) {
            self.window_end = end;
            while self.unacked.pop_front_if(|it| it.1 <= ack).is_some() {}
        }
        let wait = self.unacked.front().map_or(Duration::ZERO, |it| now - it.0);
        self.longest_wait = self.longest_wait.max(wait);
        while self.is_alive && self.sent + self.mss <= self.window_end {
            self.send(self.sent, self.mss);
            self.sent += self.mss;
            self.unacked.push_back((now, self.sent));
        }
    }

    fn step_node(&mut self) {
        let (session, now) = (&mut self.session, self.now);
        while let Some((_, pacing_token)) = self
            .pacing_tokens
            .pop_front_if(|it| it.0 + self.trip <= now)
        {
            let mut passed = Passed::near(pacing_token);
            passed.round_trip = self.link_trip;
            session.handle_passed(passed, now);
        }
        if now >= self.last_commit + self.link_trip {
            self.last_commit = now;
            commit_some_and_parse(session, self.link_bytes, now);
        }
        session.begin_checkpoint();
        session.end_checkpoint();
        if session
            .take_pacing_token(self.pacing_token.next(), now)
            .is_some()
        {
            self.pacing_token = self.pacing_token.next();
            self.pacing_tokens.push_back((now, self.pacing_token));
        }
        if now >= self.last_tick + TICK {
            let previous = std::mem::replace(&mut self.last_tick, now);
            session.follow_pause(self.pauses_growth, now);
            session.set_window(Some(session.transport.useful_window_bytes()));
            session.handle_tick(Tick { previous, now });
        }
        while let Some(it) = session.transport.tcp.poll_transmit(now) {
            let ack = u64::from(it.ack - 1);
            let end = ack + (u64::from(it.window) << 7);
            self.on_the_way.push_back((now + self.delay, ack, end));
        }
    }

    /// Returns how many bytes the peer has sent in that time.
    fn run(&mut self, time: Duration) -> u64 {
        let (end, before) = (self.now + time, self.sent);
        self.session.set_standing_window(intake::standing_bytes(1));
        while self.now < end {
            self.now += STEP;
            self.step_peer();
            self.step_node();
        }
        self.sent - before
    }

    /// One that has been fast for so long that it has the widest window, and is slow from now on.
    fn slowed_down(delay_ms: u64) -> Flood {
        let mut flood = Flood::new(Duration::from_millis(delay_ms), STEP);
        flood.run(Duration::from_secs(1));
        flood.trip = Duration::from_millis(300);
        flood
    }
}

#[test]
fn a_paced_peers_bytes_never_wait_so_long_that_it_would_resend_too_late() {
    for delay_ms in [0, 100] {
        let mut flood = Flood::slowed_down(delay_ms);
        flood.run(Duration::from_secs(20));
        let wait = flood.longest_wait;
        assert!(wait <= HOLD_TIME / 3, "{wait:?} at {delay_ms} ms");
        let bytes = flood.run(Duration::from_secs(3));
        assert!((50_000..200_000).contains(&bytes), "it is paced: {bytes}");
        assert!(!flood.session.fsm.has_ended());
    }
}

/// Bug 497.
#[test]
fn a_pause_of_growth_leaves_a_table_a_trickle_and_ends_no_session() {
    for (growth, is_paused) in [(1000, true), (-1000, false), (0, false)] {
        let mut flood = Flood::slowed_down(0);
        flood.pauses_growth = true;
        let mut run_second = |_| {
            let backlog = &mut flood.session.reader.progress.backlog;
            backlog.note_update(1000, growth);
            backlog.note_size(4000, 1000);
            flood.run(Duration::from_secs(1))
        };
        let bytes: u64 = Vec::from_iter((0..30).map(&mut run_second))[20..]
            .iter()
            .sum();
        assert_eq!((18 * MSS..=22 * MSS).contains(&bytes), is_paused, "{bytes}");
        assert!(!flood.session.fsm.has_ended());
        flood.pauses_growth = false;
        assert!(flood.run(Duration::from_secs(3)) > 50_000);
    }
}

/// Bug 3022. The first windows are promised before anything is known, so they are left out.
#[test]
fn nor_do_those_of_a_crowd_whose_input_commits_slowly() {
    for seed in 0..3 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (count, step_bytes) = (rng.random_range(700..1000), rng.random_range(4000..8000));
        let mut crowd = Vec::from_iter((0..count).map(|_| {
            let delay = Duration::from_millis(rng.random_range(0..20));
            Flood::with_mss([536, MSS][rng.random_range(..2usize)], delay, STEP)
        }));
        let (mut intake, mut now) = (Intake::default(), Instant::now());
        let (mut journal, mut sent) = (VecDeque::new(), Vec::new());
        for step in 0..2400 {
            now += STEP;
            if step % 10 == 0 {
                let awake = crowd.iter_mut().map(|it| &mut it.session);
                intake.share(awake, (count, Duration::ZERO), now);
            }
            if step == 1000 {
                sent.extend(crowd.iter().map(|it| it.sent));
                (crowd.iter_mut()).for_each(|it| it.longest_wait = Duration::ZERO);
            }
            for (number, flood) in crowd.iter_mut().enumerate() {
                let before = flood.sent;
                (flood.now, flood.link_bytes) = (now, 0);
                flood.step_peer();
                journal.extend((flood.sent > before).then_some((number, flood.sent - before)));
            }
            let mut room_bytes = step_bytes;
            while let Some((number, bytes)) = journal.front_mut().filter(|_| room_bytes > 0) {
                let taken = room_bytes.min(*bytes);
                crowd[*number].link_bytes += taken as usize;
                (room_bytes, *bytes) = (room_bytes - taken, *bytes - taken);
                journal.pop_front_if(|it| it.1 == 0);
            }
            let is_due = |it: &&mut Flood| it.link_bytes > 0 || step % 10 == 0;
            crowd.iter_mut().filter(is_due).for_each(Flood::step_node);
        }
        let wait = crowd.iter().map(|it| it.longest_wait).max().unwrap();
        assert!(wait < Duration::from_millis(500), "seed {seed}: {wait:?}");
        let taken = Vec::from_iter(crowd.iter().zip(sent).map(|(it, sent)| it.sent - sent));
        assert!(taken.iter().all(|&it| it > 0), "seed {seed}: one starves");
        let used = taken.iter().sum::<u64>() as f64 / (1400 * step_bytes) as f64;
        assert!(used > 0.9, "seed {seed}: {used} of the journal is used");
        assert!(crowd.iter().all(|it| !it.session.fsm.has_ended()));
    }
}

/// Its flights are more than a tick apart.
#[test]
fn a_far_peer_fills_its_path_among_thousands_of_quiet_ones() {
    for delay_ms in [0, 30, 100, 170] {
        let mut flood = Flood::new(Duration::from_millis(delay_ms), STEP);
        let (mut intake, mut before) = (Intake::default(), 0);
        for step in 0..1000 {
            flood.now += STEP;
            if step % 10 == 0 {
                let awake = std::iter::once(&mut flood.session);
                intake.share(awake, (2000, Duration::ZERO), flood.now);
            }
            if step == 800 {
                before = flood.sent;
            }
            flood.step_peer();
            flood.step_node();
        }
        let bytes = flood.sent - before;
        assert!(bytes > 30_000_000, "{bytes} at {delay_ms} ms");
    }
}

#[test]
fn nor_do_they_wait_for_a_narrow_link_between_nodes() {
    for delay_ms in [0, 100] {
        let mut flood = Flood::new(Duration::from_millis(delay_ms), STEP);
        flood.link_bytes = 80;
        flood.run(Duration::from_secs(10));
        flood.longest_wait = Duration::ZERO;
        let bytes = flood.run(Duration::from_secs(10));
        let wait = flood.longest_wait;
        assert!(wait <= HOLD_TIME / 2, "{wait:?} at {delay_ms} ms");
        assert!(bytes > 140_000, "the link is kept busy: {bytes}");
        flood.link_bytes = usize::MAX;
        flood.run(Duration::from_secs(2));
        let bytes = flood.run(Duration::from_secs(1));
        assert!(bytes > 30_000_000, "{bytes} once it is wide again");
    }
}

/// A takeover leaves the journal a small part of a narrow link, and a KEEPALIVE waits behind the input.
#[test]
fn input_gets_through_in_half_a_hold_time_when_its_link_falls_to_a_fifth() {
    for steps in (0..200).step_by(10) {
        let mut flood = Flood::new(Duration::ZERO, STEP);
        flood.link_bytes = 500;
        flood.run(Duration::from_secs(5) + STEP * steps);
        (flood.link_bytes, flood.longest_wait) = (100, Duration::ZERO);
        flood.run(Duration::from_secs(5));
        let wait = flood.longest_wait;
        assert!(wait <= HOLD_TIME / 2, "{wait:?} after {steps} steps");
    }
}

#[test]
fn a_flood_that_has_just_moved_is_promised_little_until_its_input_commits() {
    let mut flood = Flood::new(Duration::ZERO, STEP);
    flood.link_bytes = 80;
    flood.run(Duration::from_secs(5));
    let wait = flood.longest_wait;
    assert!(wait <= HOLD_TIME / 2, "{wait:?}");
}

#[test]
fn a_far_standby_is_not_taken_for_a_narrow_link() {
    let mut flood = Flood::new(Duration::ZERO, STEP);
    flood.link_trip = Duration::from_millis(250);
    flood.run(Duration::from_secs(5));
    let bytes = flood.run(Duration::from_secs(1));
    assert!(bytes > 1_000_000, "{bytes}");
}

#[test]
fn a_paced_peer_that_dies_goes_within_three_hold_times() {
    for alive_ms in [300, 5000, 10_100, 10_200] {
        let mut flood = Flood::slowed_down(0);
        flood.run(Duration::from_millis(alive_ms));
        flood.is_alive = false;
        flood.run(3 * HOLD_TIME);
        assert!(flood.session.fsm.has_ended(), "{alive_ms}");
    }
}

#[test]
fn with_any_segment_size_a_paced_peer_stays_while_it_lives_and_no_longer() {
    for (mss, delay_ms) in [(89, 0), (537, 100), (8961, 0), (8961, 100)] {
        let mut flood = Flood::with_mss(mss, Duration::from_millis(delay_ms), STEP * 60);
        assert!(flood.run(Duration::from_secs(10)) > 100_000, "{mss}");
        let wait = flood.longest_wait;
        assert!(wait <= HOLD_TIME / 3, "{wait:?} with {mss}");
        assert!(!flood.session.fsm.has_ended(), "{mss}");
        flood.is_alive = false;
        flood.run(3 * HOLD_TIME);
        assert!(flood.session.fsm.has_ended(), "{mss}");
    }
}

#[test]
fn bug_556_a_peer_stays_while_its_rounded_window_is_just_short_of_a_segment() {
    let is_closed = |&mss: &u64| {
        let mut flood = Flood::with_mss(mss, Duration::ZERO, STEP * 60);
        flood.run(Duration::from_secs(1));
        flood.trip = 20 * HOLD_TIME;
        flood.run(4 * HOLD_TIME);
        flood.session.fsm.has_ended()
    };
    assert_eq!(Vec::from_iter((1400..1600).filter(is_closed)), [0; 0]);
}

#[test]
fn a_far_peer_fills_its_path() {
    let mut flood = Flood::new(Duration::from_millis(100), STEP);
    flood.run(Duration::from_secs(1));
    let bytes = flood.run(Duration::from_secs(1));
    assert!(bytes > 30_000_000, "{bytes}");
}

#[test]
fn a_session_that_has_moved_keeps_nothing_beyond_its_window() {
    let mut flood = Flood::new(Duration::ZERO, STEP);
    flood.session.set_window(Some(0));
    (1..100).for_each(|number| flood.send(number * 60_000, 60_000));
    flood.send(0, 60_000);
    let kept = flood.session.received_bytes();
    assert!(kept < 20_000, "{kept}");
}

/// The cluster comes to a halt at the first costly route, after so much cheap input.
#[test]
fn a_long_policy_keeps_acknowledged_input_short_whatever_was_earned_before() {
    let term = "[[policy.long.term]]\nmatch = { as_path = '^1$' }\nthen = { action = 'accept' }\n";
    let text = CONFIG.replace("role = 'client',", "role = 'client', import = 'long',");
    let config = Config::parse(&format!("{text}\n{}", term.repeat(8000))).unwrap();
    for (delay_ms, cheap_ms) in [(0, 0), (0, 2000), (100, 2000)] {
        let mut flood = Flood::new(Duration::from_millis(delay_ms), STEP);
        flood.session.handle_config(&config);
        flood.run(Duration::from_millis(cheap_ms));
        flood.trip = Duration::from_secs(100);
        let bytes = flood.run(Duration::from_secs(5));
        assert!(
            bytes < 32 << 10,
            "{bytes} after {cheap_ms} ms at {delay_ms} ms"
        );
        assert!(!flood.session.fsm.has_ended());
        flood.trip = STEP;
        assert!(flood.run(Duration::from_secs(3)) > 200_000);
    }
}
