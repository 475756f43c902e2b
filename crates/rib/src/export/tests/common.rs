//! The rules or the location change while a peer is in the middle of a pass.

use super::{
    PREFIXES, change_all, copy_of, joined, load, pull_one_chunk,
    world::{Log, Node, Outlook, Peer, Route, Rule},
};
use crate::FormerGroups;

/// It takes no path ids, and the other does.
const PLAIN: u8 = 0;
const WITH_IDS: u8 = 12;

fn table() -> (Log, Node) {
    load(Log::of_one_table(), 20)
}

fn read_some(peer: &mut Peer, node: &mut Node, log: &Log) {
    let sent = peer.sent;
    while peer.sent < sent + 20 {
        pull_one_chunk(peer, node, log);
    }
    assert!(peer.cursor.is_inside_a_pass());
}

fn inside_first_table(number: u8, rule: Rule, node: &mut Node, log: &Log) -> Peer {
    let mut peer = Peer::new(number, rule).with_only_ipv4();
    read_some(&mut peer, node, log);
    peer
}

/// How many routes it is sent until it is up to date, beyond those that it then holds differently.
fn needless(peer: &mut Peer, drain: impl FnOnce(&mut Peer)) -> usize {
    let (before, sent) = (peer.held.clone(), peer.sent);
    drain(peer);
    let gone = before.keys().filter(|it| !peer.held.contains_key(it));
    let new = (peer.held.iter()).filter(|it| before.get(it.0) != Some(it.1));
    peer.sent - sent - gone.count() - new.count()
}

#[test]
fn a_first_table_goes_on_under_a_wider_policy_and_ends_only_when_all_is_sent() {
    for number in [PLAIN, WITH_IDS] {
        let (log, mut node) = table();
        let mut peer = inside_first_table(number, Rule::Odd, &mut node, &log);
        peer.set_rule(Rule::All);
        assert_eq!(needless(&mut peer, |it| it.drain(&mut node, &log)), 0);
        assert_eq!(peer.markers, ["end of ipv4"]);
    }
}

#[test]
fn a_pass_of_changes_goes_on_under_a_narrower_policy() {
    let (mut log, mut node) = table();
    let mut peer = joined(PLAIN, Rule::All, &mut node, &log);
    change_all(&mut log, &mut node, 100);
    read_some(&mut peer, &mut node, &log);
    peer.set_rule(Rule::Odd);
    assert_eq!(needless(&mut peer, |it| it.drain(&mut node, &log)), 0);
}

#[test]
fn a_first_table_goes_on_in_a_location_that_has_been_ranked_since() {
    let (mut log, mut node) = table();
    let everywhere = |n: usize| vec![(1, Route::plain(2, n as u32 % 20))];
    log.keeping_rank = 1;
    log.append_ranked((0..PREFIXES).map(|n| (n, [(); 3].map(|()| everywhere(n)))));
    node.follow(&log, 1);
    let mut peer = inside_first_table(PLAIN, Rule::All, &mut node, &log);
    // Every decision changes, and every second for the new location.
    log.append_ranked((0..PREFIXES).map(|n| {
        let mut state = [(); 3].map(|()| everywhere(n));
        state[1 + n % 2] = vec![(2, Route::plain(3, 50))];
        (n, state)
    }));
    node.follow(&log, 1);
    peer.set_outlook(Outlook {
        location: 1,
        send: 2,
    });
    assert_eq!(needless(&mut peer, |it| it.drain(&mut node, &log)), 0);
}

#[test]
fn a_takeover_at_any_step_of_it_adds_no_repeats() {
    for steps in 0..30 {
        let (log, mut node) = table();
        let mut peer = inside_first_table(PLAIN, Rule::Odd, &mut node, &log);
        let mut former = FormerGroups::default();
        former.add(peer.groups.clone(), &peer.cursor);
        peer.set_rule(Rule::All);
        let needless = needless(&mut peer, |peer| {
            (0..steps).for_each(|_| pull_one_chunk(peer, &mut node, &log));
            former.follow(&peer.cursor);
            node = copy_of(&node);
            node.exporter.recall(&former);
            assert!(node.exporter.knows(&peer.cursor, &peer.groups));
            peer.move_on();
            peer.drain(&mut node, &log);
        });
        assert_eq!(needless, 0, "after {steps} steps");
    }
}

/// The peer checks its table. A node that knows no former group is also what an earlier release is.
#[test]
fn what_was_skipped_is_sent_after_a_rollback_or_by_a_node_that_knows_nothing() {
    for (steps, is_first, is_moved) in (0..120).map(|n| (n / 4, n & 1 > 0, n & 2 > 0)) {
        let (mut log, mut node) = table();
        let mut peer = Peer::new(PLAIN, Rule::All);
        if !is_first {
            peer.drain(&mut node, &log);
            change_all(&mut log, &mut node, 100);
        }
        read_some(&mut peer, &mut node, &log);
        peer.set_rule(Rule::Odd);
        (0..steps).for_each(|_| pull_one_chunk(&mut peer, &mut node, &log));
        if is_moved {
            node = copy_of(&node);
        }
        peer.set_rule(Rule::All);
        peer.drain(&mut node, &log);
        assert_eq!(peer.held.len(), PREFIXES);
    }
}

/// The peer checks its table. A pass from a common group to the same one would take what was skipped as sent.
#[test]
fn a_change_that_is_rolled_back_and_made_again_leaves_no_stale_route() {
    let (mut log, mut node) = table();
    let mut peer = joined(PLAIN, Rule::All, &mut node, &log);
    change_all(&mut log, &mut node, 100);
    read_some(&mut peer, &mut node, &log);
    peer.set_rule(Rule::Odd);
    while peer.cursor.is_inside_a_pass() {
        pull_one_chunk(&mut peer, &mut node, &log);
    }
    peer.set_rule(Rule::All);
    log.append((0..PREFIXES).step_by(5).map(|n| (n, None)));
    node.follow(&log, 1);
    read_some(&mut peer, &mut node, &log);
    peer.set_rule(Rule::Odd);
    peer.drain(&mut node, &log);
}

#[test]
#[should_panic = "bug 195"]
fn a_second_change_in_the_same_pass_repeats_nothing() {
    let (log, mut node) = table();
    let mut peer = inside_first_table(PLAIN, Rule::Odd, &mut node, &log);
    peer.set_rule(Rule::All);
    read_some(&mut peer, &mut node, &log);
    peer.set_rule(Rule::Sieve);
    let needless = needless(&mut peer, |it| it.drain(&mut node, &log));
    assert_eq!(needless, 0, "bug 195");
}

#[test]
#[should_panic = "bug 195"]
fn a_pass_of_changes_with_path_ids_goes_on_too() {
    let (mut log, mut node) = table();
    let mut peer = joined(WITH_IDS, Rule::All, &mut node, &log);
    change_all(&mut log, &mut node, 100);
    read_some(&mut peer, &mut node, &log);
    peer.set_rule(Rule::Sieve);
    let needless = needless(&mut peer, |it| it.drain(&mut node, &log));
    assert_eq!(needless, 0, "bug 195");
}

#[test]
fn new_rules_repeat_nothing_of_the_entries_that_have_just_changed() {
    for number in [PLAIN, WITH_IDS] {
        let (mut log, mut node) = (Log::of_one_table(), Node::default());
        let with_second = |version| {
            let paths = vec![(1, Route::plain(2, 1)), (2, Route::plain(5, version))];
            super::world::LOCATIONS.map(|_| paths.clone())
        };
        let hidden = |version| Route {
            flavour: super::Flavour::NoAdvertise,
            ..Route::plain(2, version)
        };
        log.append_ranked((0..PREFIXES).map(|n| (n, with_second(1))));
        log.append([(PREFIXES, Some(hidden(1)))]);
        node.follow(&log, 2);
        let mut peer = joined(number, Rule::All, &mut node, &log);
        log.append_ranked((0..10).map(|n| (n, with_second(2))));
        log.append([(PREFIXES, Some(hidden(2)))]);
        node.follow(&log, 2);
        peer.set_rule(Rule::Sieve);
        peer.drain(&mut node, &log);
        assert_eq!(peer.repeats, 0, "peer {number}");
    }
}

/// The pass to the new rules leaves a route out, and then all are decided again with nothing new for the peer.
#[test]
fn a_route_that_a_change_of_rules_leaves_out_has_no_other_repeated() {
    for (number, rule) in [(5, Rule::Sieve), (11, Rule::Sieve)] {
        let (mut log, mut node) = load(Log::of_one_table(), 20);
        let mut peer = joined(number, Rule::All, &mut node, &log);
        peer.set_rule(rule);
        while !peer.cursor.is_inside_a_pass() {
            pull_one_chunk(&mut peer, &mut node, &log);
        }
        log.append((0..PREFIXES).map(|n| {
            let mut route = Route::plain(2, n as u32 % 20);
            route.local_pref = 200;
            (n, Some(route))
        }));
        node.follow(&log, 1);
        peer.drain(&mut node, &log);
        assert_eq!(peer.repeats, 0);
    }
}
