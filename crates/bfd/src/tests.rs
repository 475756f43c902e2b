use std::time::{Duration, Instant};

use super::*;

/// Two ends on a wire with no delay.
struct Pair {
    ends: [Session; 2],
    /// Whether what each end sends arrives.
    passes: [bool; 2],
    sent: [Vec<Packet>; 2],
    now: Instant,
}

impl Pair {
    fn new(intervals_ms: [u64; 2]) -> Pair {
        let end = |ms| Session::new(Timers::symmetric(Duration::from_millis(ms), 3), ms);
        let mut pair = Pair {
            ends: intervals_ms.map(end),
            passes: [true; 2],
            sent: Default::default(),
            now: Instant::now(),
        };
        pair.pass(5);
        assert_eq!(pair.states(), [State::Up; 2]);
        pair.sent = Default::default();
        pair
    }

    fn pass(&mut self, ms: u64) -> &mut Pair {
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            for from in [0, 1] {
                while let Some(packet) = self.ends[from].poll_transmit(self.now) {
                    assert_eq!(Packet::parse(&packet.encode()), Some(packet));
                    assert!(!(packet.is_poll && packet.is_final));
                    self.sent[from].push(packet);
                    if self.passes[from] {
                        self.ends[1 - from].handle_packet(packet, self.now);
                    }
                }
                assert!(self.ends[from].deadline().is_none_or(|at| at > self.now));
            }
        }
        self
    }

    fn states(&self) -> [State; 2] {
        self.ends.each_ref().map(Session::state)
    }

    fn failures(&mut self) -> [bool; 2] {
        self.ends.each_mut().map(Session::poll_failure)
    }
}

#[test]
fn the_slower_end_sets_the_pace_and_polls_end() {
    let mut pair = Pair::new([100, 300]);
    for sent in &pair.pass(30_000).sent {
        assert!((100..=134).contains(&sent.len()), "{}", sent.len());
        assert!(sent.iter().all(|it| !it.is_poll && it.state == State::Up));
    }
    assert_eq!(pair.failures(), [false; 2]);
}

#[test]
fn a_loss_in_one_direction_fails_both_ends_after_three_intervals() {
    let mut pair = Pair::new([100, 50]);
    pair.passes[1] = false;
    assert_eq!(pair.pass(290).failures(), [false; 2]);
    assert_eq!(pair.pass(12).failures(), [true; 2]);
    let last = pair.sent[0].last().unwrap();
    assert_eq!(last.diagnostic, Diagnostic::DETECTION_TIME_EXPIRED);
    assert_eq!(last.your_discriminator, 0);

    pair.sent = Default::default();
    assert!(pair.pass(9000).sent[0].len() <= 12);
    pair.passes[1] = true;
    assert_eq!(pair.pass(1000).states(), [State::Up; 2]);
    assert_eq!(pair.failures(), [false; 2]);
}

#[test]
fn a_shutdown_is_no_failure_and_an_abort_is() {
    for (end, is_failure) in [
        (Session::shut_down as fn(_) -> _, false),
        (Session::abort, true),
    ] {
        let Pair {
            ends: [ours, mut theirs],
            now,
            ..
        } = Pair::new([100, 50]);
        theirs.handle_packet(end(ours), now);
        assert_eq!(
            (theirs.state(), theirs.poll_failure()),
            (State::Down, is_failure)
        );
    }
}

#[test]
fn a_packet_for_another_session_changes_nothing() {
    let Pair {
        ends: [ours, mut theirs],
        now,
        ..
    } = Pair::new([100, 50]);
    let mut packet = ours.abort();
    packet.your_discriminator ^= 1;
    theirs.handle_packet(packet, now);
    assert_eq!(theirs.state(), State::Up);
}

#[test]
fn an_end_that_wants_no_periodic_packets_gets_none() {
    let changes: [fn(&mut Packet); 2] = [
        |it| it.demands = true,
        |it| it.required_min_rx = Duration::ZERO,
    ];
    for change in changes {
        let mut pair = Pair::new([100, 50]);
        let mut packet = *pair.pass(100).sent[1].last().unwrap();
        change(&mut packet);
        pair.ends[0].handle_packet(packet, pair.now);
        (pair.passes, pair.sent) = ([false; 2], Default::default());
        assert_eq!(pair.pass(290).sent[0], []);
    }
}

#[test]
fn packets_are_laid_out_and_checked_as_the_standard_says() {
    let up = [
        [0x20, 0xe0, 3, 24],
        [0, 0, 0, 7],
        [0, 0, 0, 9],
        [0, 1, 0x86, 0xa0],
        [0, 4, 0x93, 0xe0],
        [0; 4],
    ]
    .concat();
    let packet = Packet::parse(&up).unwrap();
    assert_eq!((packet.state, packet.is_poll), (State::Up, true));
    assert_eq!((packet.my_discriminator, packet.your_discriminator), (7, 9));
    let intervals = [packet.desired_min_tx, packet.required_min_rx];
    assert_eq!(intervals, [100, 300].map(Duration::from_millis));
    assert_eq!(packet.encode()[..], up);

    let flaws = [
        (0, 0x40),
        (1, 0xc1),
        (1, 0xc4),
        (2, 0),
        (3, 23),
        (3, 25),
        (7, 0),
        (11, 0),
    ];
    for (at, byte) in flaws {
        let mut flawed = up.clone();
        flawed[at] = byte;
        assert_eq!(Packet::parse(&flawed), None, "byte {at}");
    }
    assert!((0..up.len()).all(|len| Packet::parse(&up[..len]).is_none()));
}

#[test]
fn a_packet_that_names_no_session_does_not_end_one_that_is_up() {
    for (state, counts_from_one) in [
        (State::Down, false),
        (State::AdminDown, false),
        (State::Down, true),
    ] {
        let mut pair = Pair::new([100, 50]);
        let mut forged = *pair.pass(100).sent[1].last().unwrap();
        forged.my_discriminator = 1;
        if counts_from_one {
            pair.ends[0].handle_packet(forged, pair.now);
        }
        (forged.state, forged.your_discriminator) = (state, 0);
        pair.ends[0].handle_packet(forged, pair.now);
        assert_eq!(pair.states(), [State::Up; 2]);
        assert_eq!(pair.failures(), [false; 2]);
    }
}

#[test]
fn a_session_that_has_failed_does_not_begin_anew_on_the_packets_that_waited() {
    let mut pair = Pair::new([100, 50]);
    let down = pair.ends[1].clone().abort();
    (0..2).for_each(|_| pair.ends[0].handle_packet(down, pair.now));
    let last = pair.ends[0].poll_transmit(pair.now).unwrap();
    assert_eq!((last.state, pair.failures()[0]), (State::Down, true));
}
