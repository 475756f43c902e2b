//! An interruption may come anywhere in parsing. It costs the session, and must leave all else sound.

use bgp::{Attributes, Cease, Families, Family, Nlri, Prefix, RefreshKind};
use guard::false_alarms;

use super::tests::{CONFIG, dialect, taken_over};
use super::*;
use crate::messages::changes::Changes;
use crate::sessions::journal::{Phase, Record};
use crate::view::View;

#[global_allocator]
static ALLOCATOR: false_alarms::Allocator = false_alarms::Allocator;

/// One path to each of three prefixes, in so many bytes that they fill frames of the feed.
fn announcements(path_id: u32) -> Vec<u8> {
    let mut out = Vec::new();
    for host in 0..3 {
        let mut attrs = Attributes::new([10, 0, 0, 1].into());
        attrs.communities = (u32::from(host) + path_id..990).collect();
        let prefix = Prefix::from(IpAddr::from([192, 0, 2, host]));
        let nlri = [Nlri { prefix, path_id }];
        bgp::write_announcements(&mut out, &attrs.to_bytes(), &nlri, &dialect()).unwrap();
    }
    out
}

/// Refreshes in both directions, of which each leaves routes stale.
fn input() -> Vec<u8> {
    let mut input = Vec::new();
    for path_id in 1..10 {
        input.extend(RefreshKind::Begin.encode(Family::Ipv4));
        input.extend(announcements(path_id));
        input.extend(RefreshKind::End.encode(Family::Ipv4));
        input.extend(RefreshKind::Request.encode(Family::Ipv4));
        input.extend(announcements(path_id + 10));
    }
    input
}

#[test]
fn a_false_alarm_anywhere_leaves_no_freed_block_in_use() {
    let config = Config::parse(CONFIG).unwrap();
    let map = View::lone(config.clone()).map;
    let (input, now) = (input(), Instant::now());
    for ending in [Vec::new(), Notification::cease(Cease::Collision).encode()] {
        let alarms = false_alarms::at_each_block(|| {
            let mut replica = taken_over([&input[..], &ending].concat(), now).replica;
            if let Phase::Established(agreed) = &mut replica.phase {
                (agreed.dialect.enhanced_refresh, agreed.dialect.families) = (true, Families::ALL);
            }
            let mut session = Session::resume(replica, &config, 1500, now);
            let end = Notification::reset("an end that is put off");
            session.fsm.notify_after_input(end, &session.replica);
            let mut feed = Changes::new();
            feed.set_map(&map);
            session.parse(&mut Parser::default(), Some(&mut feed), usize::MAX, now);
            let mut batch = Vec::new();
            session.poll_records(&mut batch, 0, None);
            assert_eq!(batch.iter().filter(|(_, it)| it.is_end()).count(), 1);
            let is_notification = |it: &&rib::Slice| it.bytes()[18] == 3;
            let notifications = batch.iter().map(|(_, record)| match record {
                Record::Output { pieces, .. } => pieces.iter().filter(is_notification).count(),
                _ => 0,
            });
            assert!(notifications.sum::<usize>() <= 1);
            let written = session.fsm.proposed().written();
            (batch.into_iter()).for_each(|(_, record)| session.replica.apply(record));
            assert_eq!(session.replica.written, written);
        });
        assert!(alarms > 0);
    }
}

/// The keys whose dead paths go ahead of the walk are noted in a tree, which is unsound while a node splits.
#[test]
fn a_false_alarm_while_input_overtakes_dead_paths_leaves_nothing_unsound() {
    let config = Config::parse(CONFIG).unwrap();
    let (map, now) = (View::lone(config.clone()).map, Instant::now());
    let paths = |path_id| {
        let prefixes = (0..20).map(|host| Prefix::from(IpAddr::from([192, 0, 2, host])));
        let nlri = Vec::from_iter(prefixes.map(|prefix| Nlri { prefix, path_id }));
        let (mut out, attrs) = (Vec::new(), Attributes::new([10, 0, 0, 1].into()));
        bgp::write_announcements(&mut out, &attrs.to_bytes(), &nlri, &dialect()).unwrap();
        out
    };
    let [begin, end] = [RefreshKind::Begin, RefreshKind::End].map(|it| it.encode(Family::Ipv4));
    let input = [paths(1), begin, end, paths(2)].concat();
    let alarms = false_alarms::at_each_block(|| {
        let mut replica = taken_over(input.clone(), now).replica;
        if let Phase::Established(agreed) = &mut replica.phase {
            (agreed.dialect.enhanced_refresh, agreed.dialect.families) = (true, Families::ALL);
        }
        let mut feed = Changes::new();
        feed.set_map(&map);
        let mut session = Session::resume(replica, &config, 1500, now);
        session.parse(&mut Parser::default(), Some(&mut feed), usize::MAX, now);
    });
    assert!(alarms > 0);
}

/// It frees the input that it has parsed, all of it or all but the last message.
#[test]
fn a_false_alarm_anywhere_on_a_standby_leaves_no_freed_block_in_use() {
    let (input, now) = (input(), Instant::now());
    for rest in [&[][..], bgp::KEEPALIVE] {
        let alarms = false_alarms::at_each_block(|| {
            let mut replica = taken_over([&input, rest].concat(), now).replica;
            replica.apply(Record::Fed(input.len() as u64));
            replica.follow_guarded(&mut Parser::default(), usize::MAX);
        });
        assert!(alarms > 0);
    }
}

#[test]
fn a_false_alarm_before_a_turn_takes_its_first_message_quarantines_nobody() {
    guard::watchdog::catch_panics_on_this_thread();
    let (input, mut parser) = (input(), Parser::default());
    let mut replica = taken_over(input.clone(), Instant::now()).replica;
    replica.apply(Record::Fed(input.len() as u64));
    replica.follow_guarded(&mut parser, usize::MAX);
    for is_second in [false, true] {
        let alarm = guard::Bug::Interrupted(guard::Cause::Hang);
        replica.give_up(alarm, guard::Cost::QuarantinedPeer, &mut parser);
        assert_eq!(parser.suspects.holds_peer(replica.peer()), is_second);
    }
}
