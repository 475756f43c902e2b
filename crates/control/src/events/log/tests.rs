//! Logs on several nodes, whose reports are lost, late and out of order.

use std::cell::Cell;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 16;

thread_local! {
    static NOW: Cell<Instant> = Cell::new(Instant:: now());
}

pub(super) fn now() -> Instant {
    NOW.get()
}

pub(super) fn advance(time: Duration) {
    NOW.set(now() + time);
}

pub(super) fn new_log() -> EventLog {
    EventLog::new(rand::random(), Duration::from_secs(1_000_000), now())
}

pub(super) fn peer(number: u32) -> IpAddr {
    IpAddr::V4(number.into())
}

pub(super) fn write(
    log: &mut EventLog,
    peers: impl IntoIterator<Item = Option<IpAddr>>,
    text: &str,
) {
    let event = |peer| {
        let event = Event {
            time_ms: 0,
            node: "n0".into(),
            peer,
            text: text.into(),
            ..Event::default()
        };
        (
            now(),
            event,
            Effect::Down(SlotLife::default(), text.into(), false),
        )
    };
    log.write(peers.into_iter().map(event));
}

pub(super) fn copy(to: &mut EventLog, from: &EventLog) {
    let mut progress = Progress::Partial(to.begin_transfer());
    while let Progress::Partial(transfer) = progress {
        let report = from.report(&transfer.has, now());
        progress = to.receive(transfer, report, now());
    }
    assert!(matches!(progress, Progress::Whole(_)));
}

/// Whether it would keep none of the others' records that its versions keep it from being sent.
fn has_what_it_claims(log: &EventLog, all: &[EventLog]) -> bool {
    let claimed = all.iter().flat_map(EventLog::records);
    let mut with = new_log();
    (claimed.filter(|it| !it.is_beyond(log.versions()))).for_each(|it| with.add(it.clone()));
    with.trim();
    (with.records().map(|it| it.stamp)).eq(log.records().map(|it| it.stamp))
}

fn texts(log: &EventLog) -> Vec<String> {
    let events = log.read(&mut Position::default(), log.newest()).into_iter();
    Vec::from_iter(events.map(|it| it.text))
}

#[test]
fn a_restarted_node_learns_the_past_once_whatever_the_clocks_say() {
    for skew_s in [0, 7200] {
        let (mut old, mut restarted) = (new_log(), new_log());
        old.clock.0 += Duration::from_secs(3600);
        restarted.clock.0 += Duration::from_secs(skew_s);
        write(&mut old, [None], "n1 is down");
        write(&mut old, [Some(peer(1))], "first");
        advance(Duration::from_millis(100));
        for transfer in [(); 2].map(|()| restarted.begin_transfer()) {
            restarted.receive(transfer, old.report(&Versions::new(), now()), now());
        }
        write(&mut restarted, [Some(peer(1))], "second");
        copy(&mut old, &restarted);
        advance(Duration::from_millis(100));
        write(&mut old, [None], "n1 is up");
        copy(&mut restarted, &old);
        for log in [&old, &restarted] {
            assert_eq!(texts(log), ["n1 is down", "first", "second", "n1 is up"]);
            assert_eq!(log.last_error(peer(1)).as_deref(), Some("second"));
            let mut position = Position::default();
            log.read(&mut position, log.newest());
            assert!(log.read(&mut position, log.newest()).is_empty());
        }
    }
}

#[test]
fn a_follower_is_told_each_event_once_and_in_order_or_else_as_late() {
    let [mut here, mut slow, mut paused] = [(); 3].map(|()| new_log());
    (slow.clock, paused.clock) = (here.clock, here.clock);
    let mut stamps = Vec::new();
    for (text, number) in [("0", 0), ("1", 1), ("2", 2), ("3", 2)] {
        let log = [&mut paused, &mut slow, &mut here]
            .into_iter()
            .nth(number)
            .unwrap();
        write(log, [Some(peer(1))], text);
        stamps.push(log.newest());
        advance(Duration::from_millis(1));
    }
    let mut position = Position::default();
    let mut read = |log: &EventLog, until| {
        let events = log.read(&mut position, until).into_iter();
        Vec::from_iter(events.map(|it| it.text))
    };
    assert!(read(&here, Stamp::default()).is_empty());
    copy(&mut here, &slow);
    assert_eq!(read(&here, stamps[2]), ["1", "2"]);
    copy(&mut here, &paused);
    assert_eq!(read(&here, stamps[3]), ["0 (told late)", "3"]);
    assert!(read(&here, stamps[3]).is_empty());
}

#[test]
fn a_follower_that_the_lists_have_overtaken_can_be_told_so() {
    let (mut log, mut position) = (new_log(), Position::default());
    for (count, is_overtaken) in [(SESSION_EVENTS + 1, true), (SESSION_EVENTS - 1, false)] {
        write(&mut log, vec![Some(peer(1)); count], "flap");
        assert_eq!(log.has_overtaken(position), is_overtaken);
        log.read(&mut position, log.newest());
    }
}

/// The sender has dropped an old error for a newer one, which is in the part that never comes.
#[test]
fn a_copy_that_breaks_off_hides_nothing_that_a_third_node_has() {
    for is_answered_by_successor in [false, true] {
        let start = |author| EventLog {
            author,
            ..new_log()
        };
        let (mut third, mut sender, mut receiver) = (start(1), start(2), start(3));
        write(&mut third, [Some(peer(0))], "old");
        for _ in 0..=SESSION_EVENTS / RECORDS_PER_REPORT {
            advance(Duration::from_millis(1));
            write(&mut third, [Some(peer(1)); RECORDS_PER_REPORT], "flap");
        }
        copy(&mut sender, &third);
        write(&mut sender, [Some(peer(0))], "new");
        let first = sender.report(receiver.versions(), now());
        let progress = receiver.receive(receiver.begin_transfer(), first, now());
        if let (Progress::Partial(transfer), true) = (progress, is_answered_by_successor) {
            let next = start(4).report(&transfer.has, now());
            receiver.receive(transfer, next, now());
        }
        copy(&mut receiver, &third);
        assert_eq!(receiver.last_error(peer(0)).as_deref(), Some("old"));
    }
}

/// Reports are lost, late and out of order, nodes restart, and every list overflows.
#[test]
fn all_nodes_come_to_have_the_same_however_reports_travel() {
    for seed in (0..SEEDS).chain([156]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let start = |rng: &mut StdRng| EventLog {
            author: rng.random(),
            clock: (Duration::from_secs(rng.random_range(100..103)), now()),
            ..new_log()
        };
        let mut logs = [(); 3].map(|()| start(&mut rng));
        let mut on_the_way: Vec<(usize, usize, Transfer, Report)> = Vec::new();
        let burst = [3, 1500][usize::from(seed % 4 == 0)];
        for step in 0..150 {
            advance(Duration::from_millis(rng.random_range(0..50)));
            let [here, there] = [(); 2].map(|()| rng.random_range(0..logs.len()));
            match rng.random_range(0..40) {
                0 => {
                    logs[here] = start(&mut rng);
                    on_the_way.retain(|&(to, ..)| to != here);
                }
                1..8 => write(&mut logs[here], [None; 9], &step.to_string()),
                8..16 => {
                    let peers = (0..burst).map(|_| Some(peer(rng.random_range(0..burst * 9))));
                    write(&mut logs[here], peers, &step.to_string());
                }
                16..30 => {
                    let transfer = logs[here].begin_transfer();
                    let report = logs[there].report(&transfer.has, now());
                    on_the_way.push((here, there, transfer, report));
                }
                _ if on_the_way.is_empty() => {}
                _ => {
                    let (to, from, transfer, report) =
                        on_the_way.swap_remove(rng.random_range(0..on_the_way.len()));
                    let mut progress = logs[to].receive(transfer, report, now());
                    // Most parts follow at once, or hardly any long copy would end.
                    while let Progress::Partial(transfer) = progress {
                        let report = logs[from].report(&transfer.has, now());
                        if transfer.records.len() / RECORDS_PER_REPORT % 8 == step % 16 {
                            on_the_way.push((to, from, transfer, report));
                            break;
                        }
                        progress = logs[to].receive(transfer, report, now());
                    }
                    assert!(has_what_it_claims(&logs[to], &logs), "{seed}");
                }
            }
        }
        for (here, there) in [(0, 1), (0, 2), (1, 0), (2, 0)] {
            let [to, from] = logs.get_disjoint_mut([here, there]).unwrap();
            copy(to, from);
        }
        let all = |log: &EventLog| Vec::from_iter(log.records().map(|it| it.stamp));
        let is_same = logs.iter().all(|it| all(it) == all(&logs[0]));
        assert!(is_same, "{seed}");
    }
}

#[test]
fn a_loss_is_told_before_the_session_that_has_followed_it() {
    let mut log = new_log();
    let [old, mut new] = [SlotLife::default(); 2];
    new.generation += 1;
    let event = |text: &str| Event {
        time_ms: 0,
        node: "n0".into(),
        peer: Some(peer(1)),
        text: text.into(),
        ..Event::default()
    };
    for (life, text) in [(old, "first"), (new, "second")] {
        log.write([(now(), event(text), Effect::Up(life))]);
        advance(Duration::from_secs(1));
    }
    assert_eq!(log.open_sessions().count(), 2);
    log.write_loss((peer(1), old), event("lost"), "why", now());
    assert_eq!(texts(&log), ["first", "lost", "second"]);
    assert_eq!(Vec::from_iter(log.open_sessions()), [(peer(1), new)]);
}
