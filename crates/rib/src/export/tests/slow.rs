//! Peers that are slower than the churn, and routes that flap to keep out of their passes. Every
//! message and marker is judged, and nothing that a peer is owed may wait beyond a bound.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    model::seeds,
    world::{LOCATIONS, Outlook, State},
    *,
};
use crate::Patience;

const TICK: Duration = Duration::from_millis(250);
/// Five seconds, three passes of a peer that takes one chunk in a tick, and a few barriers.
const BOUND_TICKS: usize = 20 + 3 * 20 + 10;
const FLAPPING: usize = 8;
/// Clients, eBGP peers and takers of several paths. Some have paths of their own.
const PEERS: [u8; 5] = [0, 2, 3, 11, 12];

struct Slow {
    peer: Peer,
    patience: Patience,
    node: usize,
    /// It has nothing to send, and so looks at every state of the table.
    is_waiting: bool,
    /// When it connected or asked for a refresh, unless it has had the marker.
    asked_at: Option<usize>,
    born_at: usize,
}

impl Slow {
    fn new(number: u8, tick: usize) -> Slow {
        let mut peer = Peer::new(number, Rule::All).with_only_ipv4();
        peer.set_outlook(Outlook {
            location: 0,
            send: 3,
        });
        Slow {
            peer,
            patience: Patience::default(),
            node: 0,
            is_waiting: false,
            asked_at: Some(tick),
            born_at: tick,
        }
    }

    /// Lets the table tell lulls, with a second between two calls, and takes one chunk.
    fn read_alone(&mut self, nodes: &mut [Node; 2], log: &Log, now: Instant) {
        (nodes[0].table).keep_history_for([self.peer.cursor.reached()].into_iter());
        self.read(nodes, log, now);
    }

    /// Takes one chunk, if there is any.
    fn read(&mut self, nodes: &mut [Node; 2], log: &Log, now: Instant) {
        let (peer, node) = (&mut self.peer, &mut nodes[self.node]);
        self.patience.follow(&mut peer.cursor, &node.table, now);
        while peer.slices.is_empty() {
            match peer.pull(node, log, true) {
                Pulled::Slices => {}
                Pulled::Later if node.exporter.work(&node.table) => {}
                Pulled::Later | Pulled::UpToDate => break,
                refused => panic!("{refused:?}"),
            }
        }
        self.is_waiting = std::mem::take(&mut peer.slices).is_empty();
        if (peer.markers.drain(..)).any(|it| !it.starts_with("Begin")) {
            self.asked_at = None;
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Flaps {
    /// Between paths that all may see.
    Visibly,
    /// Between hidden paths, which are never seen to have passed but by a peer that waits.
    Hidden,
    /// The same, with a visible path in between that nobody is in time for.
    HandingOver,
    /// One visible path among large hidden ones keeps changing its id.
    Ids,
    Anyhow,
}

struct Run {
    rng: StdRng,
    log: Log,
    nodes: [Node; 2],
    peers: [Slow; PEERS.len()],
    /// How many other routes change in every tick.
    churn: usize,
    flaps: [Flaps; FLAPPING],
}

impl Run {
    fn path(&self, n: usize, is_hidden: bool) -> Route {
        let hidden = [
            (Flavour::NoAdvertise, 6),
            (Flavour::NoExport, 6),
            (Flavour::Plain, 3),
            (Flavour::Plain, 12),
        ];
        let (flavour, source) = match is_hidden {
            true => hidden[n % hidden.len()],
            false => (Flavour::Plain, 6),
        };
        Route {
            flavour,
            ..Route::plain(source, self.log.last().0 as u32)
        }
    }

    fn flap(&mut self, n: usize, how: Flaps, is_seen: bool) -> State {
        let (id, coin) = (self.rng.random_range(1..=3), self.rng.random());
        let paths = match how {
            Flaps::Visibly => vec![(id, self.path(n, false))],
            Flaps::Hidden => vec![(id, self.path(n, true))],
            Flaps::HandingOver => vec![(id, self.path(n, is_seen))],
            Flaps::Anyhow if self.rng.random_bool(0.2) => Vec::new(),
            Flaps::Anyhow => vec![(id, self.path(n, coin))],
            Flaps::Ids => Vec::from_iter((1..=3).map(|other| {
                let flavour = if other == id {
                    Flavour::Padded(300)
                } else {
                    Flavour::Huge
                };
                (
                    other,
                    Route {
                        flavour,
                        ..self.path(n, false)
                    },
                )
            })),
        };
        LOCATIONS.map(|_| paths.clone())
    }

    fn change(&mut self, tick: usize) {
        for is_seen in [false, true] {
            // Every peer is given a path to lose first.
            let how = self
                .flaps
                .map(|it| if tick < 10 { Flaps::Visibly } else { it });
            let flaps = Vec::from_iter((0..FLAPPING).map(|n| (n, self.flap(n, how[n], is_seen))));
            self.log.append_ranked(flaps);
        }
        let version = self.log.last().0 as u32;
        let others =
            (0..self.churn).map(|n| (FLAPPING + n, Some(Route::plain(6, version + n as u32 % 4))));
        self.log.append(others);
    }

    fn read(&mut self, only_waiting: bool, now: Instant) {
        (self.nodes.iter_mut()).for_each(|node| node.follow(&self.log, usize::MAX));
        for slow in (self.peers.iter_mut()).filter(|it| it.is_waiting || !only_waiting) {
            slow.read(&mut self.nodes, &self.log, now);
        }
    }

    /// A marker that is owed may get a peer what else it lacks, so some runs ask for none.
    fn disturb(&mut self, tick: usize, has_markers: bool) {
        let n = self.rng.random_range(0..PEERS.len());
        let slow = &mut self.peers[n];
        match self.rng.random_range(0..30) {
            0..4 if !has_markers => {}
            0..3 if slow.asked_at.is_none() => {
                slow.peer.cursor.request_refresh(Family::Ipv4);
                slow.asked_at = Some(tick);
            }
            3 if slow.asked_at.is_none() && n % 2 == 1 => *slow = Slow::new(PEERS[n], tick),
            4..7 => {
                slow.node ^= 1;
                slow.peer.move_on();
            }
            7 => self.nodes[1] = copy_of(&self.nodes[0]),
            _ => {}
        }
    }
}

fn run(seed: u64, kinds: &[Flaps]) {
    println!("seed {seed}");
    let mut rng = StdRng::seed_from_u64(seed);
    let mut run = Run {
        log: Log::of_one_table(),
        nodes: Default::default(),
        peers: PEERS.map(|number| Slow::new(number, 0)),
        churn: [0, 40, 70][seed as usize % 3],
        flaps: [(); FLAPPING].map(|()| *kinds.choose(&mut rng).unwrap()),
        rng,
    };
    run.log.marks = Some(Vec::new());
    // Some routes always have their turn late in a pass.
    run.log.keeping_rank = 3;
    let (start, mut indexes) = (Instant::now(), Vec::new());
    for tick in 0..2 * BOUND_TICKS + 20 {
        let now = start + TICK * tick as u32;
        indexes.push(run.log.last());
        (run.nodes.iter_mut()).for_each(|it| it.table.keep_history_for([].into_iter()));
        run.change(tick);
        run.read(false, now);
        if tick % 3 == 0 {
            run.log.mark(run.log.last());
            run.read(true, now);
        }
        run.disturb(tick, seed % 2 == 1);
        for slow in &run.peers {
            // A marker also waits for its table, which may follow another pass.
            let is_late = slow.asked_at.is_some_and(|at| tick > at + BOUND_TICKS + 40);
            assert!(!is_late, "no marker: {:?}", slow.peer.cursor);
            if tick % 20 == 0 && tick > slow.born_at + BOUND_TICKS {
                (slow.peer).assert_is_no_older_than(&run.log, indexes[tick - BOUND_TICKS]);
            }
        }
    }
    run.log.mark(run.log.last());
    for Slow { peer, node, .. } in &mut run.peers {
        run.nodes[*node].follow(&run.log, usize::MAX);
        peer.drain(&mut run.nodes[*node], &run.log);
    }
}

#[test]
fn a_slow_peer_gets_every_route_and_marker_in_time_whoever_flaps() {
    use Flaps::{Anyhow, HandingOver, Hidden, Visibly};
    (0..seeds() / 3).for_each(|seed| run(seed, &[Visibly, Hidden, HandingOver, Anyhow]));
}

#[test]
fn a_large_route_that_changes_between_its_chunks_always_has_a_path_at_a_marker() {
    (0..seeds() / 10).for_each(|seed| run(seed, &[Flaps::Ids, Flaps::Visibly, Flaps::Anyhow]));
}

#[test]
fn end_of_rib_waits_for_a_hidden_decision_to_pass_and_withdraws_nothing() {
    for (number, is_replaced) in [(2, false), (2, true), (3, false), (11, true), (11, false)] {
        let (mut log, mut node) = load(Log::of_one_table(), 5);
        log.marks = Some(Vec::new());
        let hidden = Route {
            flavour: Flavour::NoExport,
            ..Route::plain(3, 9)
        };
        change(&mut log, &mut node, 1, Some(hidden));
        let mut peer = Peer::new(number, Rule::All).with_only_ipv4();
        peer.drain(&mut node, &log);
        assert!(peer.markers.is_empty());
        peer.sent = 0;
        if is_replaced {
            change(&mut log, &mut node, 1, Some(Route::plain(6, 10)));
        }
        log.mark(log.last());
        node.follow(&log, 1);
        peer.drain(&mut node, &log);
        assert_eq!((peer.markers.len(), peer.sent), (1, is_replaced.into()));
    }
}

#[test]
fn groups_that_share_an_encoder_repeat_nothing_after_a_closing_pass() {
    let [together, alone] = [&[0, 1, 2][..], &[0]].map(|locations| {
        let (mut log, mut node) = load(Log::of_one_table(), 20);
        let mut peers = Vec::from_iter(locations.iter().map(|&location| {
            let mut peer = Peer::new(0, Rule::All).with_only_ipv4();
            peer.set_outlook(Outlook { location, send: 1 });
            peer
        }));
        let mut is_churning = true;
        for version in (100..2000).step_by(20) {
            is_churning &= !peers[0].is_in_closing_pass();
            peers.iter_mut().for_each(|it| it.cursor.hasten());
            let mut unserved = Vec::from_iter(&mut peers);
            while !unserved.is_empty() {
                unserved.retain_mut(|it| it.pull(&mut node, &log, true) == Pulled::Later);
                while node.exporter.work(&node.table) {}
            }
            if is_churning {
                change_all(&mut log, &mut node, version);
            }
        }
        assert!(!is_churning && peers.iter().all(|it| it.cursor.reached() == log.last()));
        peers.iter().map(|it| it.repeats).sum::<usize>()
    });
    assert_eq!((together, alone), (0, 0));
}

#[test]
fn once_the_churn_ends_the_rest_of_a_closing_pass_is_packed_well_and_nothing_is_repeated() {
    for moves in [false, true] {
        let (mut log, node) = load(Log::of_one_table(), 20);
        let (mut nodes, mut slow, start) =
            ([node, Node::default()], Slow::new(0, 0), Instant::now());
        let mut ticks = (0..200).map(|tick| (tick, start + 4 * TICK * tick));
        while !slow.peer.is_in_closing_pass() {
            let (tick, now) = ticks.next().unwrap();
            slow.read_alone(&mut nodes, &log, now);
            change_all(&mut log, &mut nodes[0], 100 + 20 * tick);
        }
        for (_, now) in ticks.by_ref().take(4) {
            slow.read_alone(&mut nodes, &log, now);
            if moves {
                slow.peer.move_on();
            }
        }
        assert!(!slow.peer.is_in_closing_pass() && slow.asked_at.is_some());
        ticks.for_each(|(_, now)| slow.read_alone(&mut nodes, &log, now));
        assert_eq!(
            (slow.peer.cursor.reached(), slow.asked_at),
            (log.last(), None)
        );
        assert_eq!(slow.peer.repeats, 0);
    }
}

#[test]
fn new_rules_repeat_nothing_that_a_closing_pass_has_sent() {
    for chunks in [2, 6, 13, 16, 30] {
        let (mut log, mut node) = load(Log::of_one_table(), 20);
        let (mut peer, mut versions) = (
            Peer::new(0, Rule::All).with_only_ipv4(),
            (100..).step_by(20),
        );
        while !peer.is_in_closing_pass() {
            peer.cursor.hasten();
            pull_one_chunk(&mut peer, &mut node, &log);
            change_all(&mut log, &mut node, versions.next().unwrap());
        }
        (0..chunks).for_each(|_| pull_one_chunk(&mut peer, &mut node, &log));
        peer.set_rule(Rule::Sieve);
        pull_one_chunk(&mut peer, &mut node, &log);
        peer.move_on();
        peer.drain(&mut node, &log);
        assert_eq!(peer.repeats, 0, "after {chunks} chunks");
    }
}

#[test]
fn churn_in_bursts_does_not_keep_every_closing_pass_from_its_end() {
    let (mut log, node) = load(Log::of_one_table(), 20);
    let (mut nodes, mut slow, start) = ([node, Node::default()], Slow::new(0, 0), Instant::now());
    for tick in 0..100 {
        slow.read_alone(&mut nodes, &log, start + 4 * TICK * tick);
        if tick % 6 == 0 {
            change_all(&mut log, &mut nodes[0], 100 + 20 * tick);
        }
    }
    assert_eq!(slow.asked_at, None);
}

#[test]
fn a_peer_that_stalls_or_crawls_in_a_closing_pass_keeps_no_route_that_comes_and_goes() {
    let (mut log, mut node) = load(Log::of_one_table(), 20);
    let (mut peer, mut versions) = (
        Peer::new(0, Rule::All).with_only_ipv4(),
        (100..).step_by(20),
    );
    while !peer.is_in_closing_pass() {
        peer.cursor.hasten();
        pull_one_chunk(&mut peer, &mut node, &log);
        change_all(&mut log, &mut node, versions.next().unwrap());
    }
    while peer.is_in_closing_pass() {
        let n = PREFIXES + log.last().0 as usize;
        change(&mut log, &mut node, n, Some(Route::plain(2, 1)));
        change_all(&mut log, &mut node, versions.next().unwrap());
        pull_one_chunk(&mut peer, &mut node, &log);
        change(&mut log, &mut node, n, None);
    }
    let spans = BTreeSet::from_iter(peer.cursor.held().map(|it| it.into_inner()));
    (node.table).begin_sweep(
        &Vec::from_iter(spans.iter().map(|it| it.0..=it.1)),
        log.last(),
    );
    while node.table.tidy() {}
    assert_eq!(node.table.tombstones(), 0);
    change_all(&mut log, &mut node, versions.next().unwrap());
    peer.drain(&mut node, &log);
}

/// Every pass that it gets leaves something out, or runs ahead.
#[test]
fn a_peer_that_is_slower_than_the_churn_is_not_refused_for_another_that_was_given_up() {
    for has_come_first in [false, true] {
        let (mut log, mut node) = load(Log::of_one_table(), 20);
        let (mut peer, mut versions) = (
            Peer::new(0, Rule::All).with_only_ipv4(),
            (100..).step_by(20),
        );
        let mut step = |peer: &mut Peer, node: &mut Node, log: &mut Log| {
            pull_one_chunk(peer, node, log);
            change_all(log, node, versions.next().unwrap());
        };
        let mut stalled_at = LogIndex(log.last().0 - 1);
        while peer.cursor.reached() == LogIndex(0) {
            step(&mut peer, &mut node, &mut log);
        }
        if has_come_first {
            stalled_at = log.last();
            for is_closing in [false, true, false, true] {
                while peer.is_in_closing_pass() == is_closing {
                    peer.cursor.hasten();
                    step(&mut peer, &mut node, &mut log);
                }
            }
        }
        node.table.abandon(stalled_at..LogIndex(stalled_at.0 + 1));
        let mut successor = copy_of(&node);
        peer.notes = Default::default();
        assert_ne!(peer.pull(&mut successor, &log, true), Pulled::BehindHorizon);
    }
}

#[test]
fn a_barrier_that_stands_still_holds_up_no_announcement() {
    run_without_proof(false);
}

#[test]
fn nor_does_a_route_that_is_always_replaced_before_it_has_passed() {
    run_without_proof(true);
}

fn run_without_proof(does_barrier_move: bool) {
    let (mut log, node) = load(Log::of_one_table(), 5);
    log.marks = Some(Vec::new());
    let (mut nodes, mut slow, start) = ([node, Node::default()], Slow::new(2, 0), Instant::now());
    let mut indexes = Vec::new();
    for tick in 0..2 * BOUND_TICKS as u32 {
        let hidden = Route {
            flavour: Flavour::NoExport,
            ..Route::plain(3, tick)
        };
        let others = (0..70).map(|n| (n, Some(Route::plain(6, 4 * tick + n as u32 % 4))));
        log.append(others.chain([(PREFIXES, Some(hidden))]));
        indexes.push(log.last());
        if does_barrier_move {
            log.mark(LogIndex(log.last().0 - 1));
        }
        nodes[0].follow(&log, 2);
        slow.read(&mut nodes, &log, start + TICK * tick);
    }
    slow.peer
        .assert_is_no_older_than(&log, indexes[BOUND_TICKS]);
    assert!(slow.asked_at.is_some(), "a marker needs the barrier");
}

#[test]
fn peers_that_have_shared_a_closing_pass_share_the_next_one_too() {
    let [one, many] = [1, 8].map(|count| {
        let (mut log, mut node) = load(Log::of_one_table(), 20);
        let new = |_| Peer::new(0, Rule::All).with_only_ipv4();
        let (mut peers, mut closing) = (Vec::from_iter((0..count).map(new)), 0);
        for version in (100..2000).step_by(20) {
            for peer in &mut peers {
                peer.cursor.hasten();
                pull_one_chunk(peer, &mut node, &log);
                (node.exporter).work(&node.table);
            }
            (node.exporter).trim(peers.iter().map(|it| &it.cursor));
            closing += usize::from(peers[0].is_in_closing_pass());
            if closing < 5 {
                change_all(&mut log, &mut node, version);
            }
        }
        let is_done = |it: &Peer| it.cursor.reached() == log.last() && it.repeats == 0;
        assert!(closing >= 5 && peers.iter().all(is_done));
        node.exporter.stats().chunks_encoded
    });
    assert_eq!(many, one);
}

/// Has a new peer read for so many seconds, with `disturb` after each.
fn read_for(seconds: u32, mut disturb: impl FnMut(u32, &mut Slow, &mut Log, &mut Node)) {
    let (mut log, node) = load(Log::of_one_table(), 20);
    let (mut nodes, mut slow, start) = ([node, Node::default()], Slow::new(0, 0), Instant::now());
    for second in 0..seconds {
        slow.read_alone(&mut nodes, &log, start + 4 * TICK * second);
        disturb(second, &mut slow, &mut log, &mut nodes[0]);
    }
    slow.peer.drain(&mut nodes[0], &log);
}

#[test]
fn no_number_of_bursts_keeps_a_peer_in_a_closing_pass_once_all_is_quiet() {
    let (mut last_burst, mut closing) = (0, 0);
    read_for(400, |second, slow, log, node| {
        if slow.peer.is_in_closing_pass() {
            closing += 1;
            assert!(second <= last_burst + 3, "in second {second}");
        } else if slow.peer.cursor.is_inside_a_pass() && second > last_burst + 5 {
            last_burst = second;
            change_all(log, node, 100 + 20 * second);
        }
    });
    assert!(closing > 10);
}

#[test]
fn rules_that_keep_changing_keep_no_marker_from_a_slow_peer() {
    for (gap, churn) in [(2, 0), (2, 70), (3, 70), (5, 150), (8, 150), (12, 150)] {
        let mut markers = 0;
        read_for(600, |second, slow, log, node| {
            let route = |n| (n, Some(Route::plain(2, 100 + 20 * second + n as u32 % 20)));
            log.append((0..churn).map(route));
            node.follow(log, 1);
            if second % gap == 0 {
                let send = 1;
                let location = (second / gap) as usize % LOCATIONS.len();
                slow.peer.set_outlook(Outlook { location, send });
            }
            if slow.asked_at.is_none() {
                markers += 1;
                slow.peer.cursor.request_refresh(Family::Ipv4);
                slow.asked_at = Some(0);
            }
        });
        assert!(markers >= 2, "{markers} markers with a gap of {gap}");
    }
}

#[test]
fn a_peer_that_has_crawled_past_many_gaps_may_leave_its_closing_pass() {
    const ROUTES: usize = 1600;
    let (mut log, mut node) = (Log::of_one_table(), Node::default());
    let renew = |log: &mut Log, node: &mut Node, is_there: bool| {
        let route = Route::plain(2, log.last().0 as u32);
        log.append((0..ROUTES).map(|n| (n, is_there.then_some(route))));
        node.follow(log, 1);
    };
    let mut peer = Peer::new(0, Rule::All).with_only_ipv4();
    while !peer.is_in_closing_pass() {
        renew(&mut log, &mut node, true);
        peer.cursor.hasten();
        pull_one_chunk(&mut peer, &mut node, &log);
    }
    (0..2).for_each(|turn| renew(&mut log, &mut node, turn == 1));
    for n in ROUTES..ROUTES + 70 {
        change(&mut log, &mut node, n, Some(Route::plain(2, 1)));
        change(&mut log, &mut node, n, None);
        let spans = BTreeSet::from_iter(peer.cursor.held().map(|it| it.into_inner()));
        let spans = Vec::from_iter(spans.iter().map(|it| it.0..=it.1));
        node.table.begin_sweep(&spans, log.last());
        while node.table.tidy() {}
        pull_one_chunk(&mut peer, &mut node, &log);
    }
    assert!(peer.is_in_closing_pass() && peer.cursor.held().count() > 64);
    peer.set_rule(Rule::Sieve);
    peer.drain(&mut node, &log);
}

#[test]
fn a_peer_that_joins_in_a_load_is_sent_no_withdrawal_of_what_comes_later() {
    let (mut log, mut node) = (Log::of_one_table(), Node::default());
    let mut peer = Peer::new(0, Rule::Sieve).with_only_ipv4();
    for first in (0..5 * PREFIXES).step_by(PREFIXES) {
        let tagged = |n: usize| Route {
            flavour: Flavour::Tagged,
            ..Route::plain(2, n as u32 % 20)
        };
        log.append((first..first + PREFIXES).map(|n| (n, Some(tagged(n)))));
        node.follow(&log, 1);
        // The plan is made after the next routes have come, and leaves them out.
        while peer.pull(&mut node, &log, true) == Pulled::Later && first > 0 {
            node.exporter.work(&node.table);
        }
    }
    peer.drain(&mut node, &log);
    assert_eq!((peer.sent, peer.markers.len()), (0, 1));
}

#[test]
fn a_provisional_decision_holds_up_no_announcement() {
    let (mut log, node) = load(Log::of_one_table(), 5);
    let (mut nodes, mut slow, start) = ([node, Node::default()], Slow::new(3, 0), Instant::now());
    slow.peer.drain(&mut nodes[0], &log);
    log.marks = Some(Vec::new());
    log.append([(0, Some(Route::plain(3, 9)))]);
    log.repeat_provisionally(super::world::prefix(1));
    for tick in 0..60 {
        let sent = slow.peer.sent;
        log.append([(1, Some(Route::plain(6, 10 + tick)))]);
        log.mark(log.last());
        nodes[0].follow(&log, usize::MAX);
        (0..2).for_each(|_| slow.read(&mut nodes, &log, start + TICK * tick));
        assert_eq!(slow.peer.sent, sent + 1, "in tick {tick}");
    }
}

#[test]
fn a_withdrawal_that_was_left_out_is_sent_by_a_node_that_forgot_it_before_the_route_came_back() {
    let (mut log, mut node) = load(Log::of_one_table(), 20);
    let (mut peer, mut lagging) = (joined(0, Rule::All, &mut node, &log), copy_of(&node));
    let route = |n| (n > 0).then(|| Route::plain(2, 100 + n as u32 % 20));
    log.append((0..PREFIXES).map(|n| (n, route(n))));
    node.follow(&log, 1);
    lagging.follow(&log, 1);
    lagging.table.set_horizon(log.last());
    while lagging.table.tidy() {}
    assert_eq!(peer.pull(&mut node, &log, true), Pulled::Later);
    change(&mut log, &mut node, 0, Some(Route::plain(2, 7)));
    while peer.cursor.reached() < lagging.table.applied() {
        pull_one_chunk(&mut peer, &mut node, &log);
    }
    log.append([(0, None)]);
    lagging.follow(&log, 2);
    peer.move_on();
    peer.drain(&mut lagging, &log);
}

#[test]
fn nor_do_rules_that_change_once_for_each_pass() {
    for is_inside in [false, true] {
        let (mut last, mut changes, mut has_marker) = (None, 0, false);
        read_for(400, |second, slow, log, node| {
            let route = |n| (n, Some(Route::plain(2, 100 + 20 * second + n as u32 % 20)));
            log.append((0..70).map(route));
            node.follow(log, 1);
            let (reached, peer) = (Some(slow.peer.cursor.reached()), &mut slow.peer);
            if peer.cursor.is_inside_a_pass() == is_inside && last != reached {
                (last, changes) = (reached, changes + 1);
                let location = changes % LOCATIONS.len();
                peer.set_outlook(Outlook { location, send: 1 });
            }
            has_marker |= slow.asked_at.is_none();
        });
        assert!(has_marker, "inside a pass: {is_inside}");
    }
}

#[test]
fn a_peer_that_keeps_asking_for_refreshes_under_bursts_has_them_end() {
    let mut ends = 0;
    read_for(600, |second, slow, log, node| {
        if second % 8 == 0 {
            change_all(log, node, 100 + 20 * second);
        }
        ends += usize::from(slow.asked_at.replace(0).is_none());
        slow.peer.cursor.request_refresh(Family::Ipv4);
    });
    assert!(ends >= 4, "{ends} markers");
}

#[test]
fn a_lull_ends_a_closing_pass_inside_a_crowded_shard() {
    let shard = |n: usize| crate::shard_of(super::world::prefix(3 * n + 1));
    let crowd = Vec::from_iter((0..20_000).filter(|&n| shard(n) == shard(0)));
    let (mut log, mut node) = (Log::of_one_table(), Node::default());
    let mut peer = Peer::new(0, Rule::All).with_only_ipv4();
    while !peer.is_in_closing_pass() {
        let route = |n: usize| Route {
            flavour: Flavour::Padded(100),
            ..Route::plain(2, log.last().0 as u32 * 20_000 + n as u32)
        };
        log.append(Vec::from_iter(crowd.iter().map(|&n| (n, Some(route(n))))));
        node.follow(&log, 1);
        peer.cursor.hasten();
        pull_one_chunk(&mut peer, &mut node, &log);
    }
    (0..2).for_each(|_| node.table.keep_history_for([].into_iter()));
    (0..2).for_each(|_| pull_one_chunk(&mut peer, &mut node, &log));
    assert!(!peer.is_in_closing_pass());
    peer.drain(&mut node, &log);
    assert_eq!(peer.repeats, 0);
}

#[test]
fn end_of_rib_follows_every_route_that_the_present_rules_allow() {
    let (mut log, mut node) = load(Log::of_one_table(), 20);
    let (mut peer, mut closing) = (Peer::new(0, Rule::Odd).with_only_ipv4(), 0);
    for version in (100..10_000).step_by(20) {
        peer.cursor.hasten();
        pull_one_chunk(&mut peer, &mut node, &log);
        if !peer.markers.is_empty() {
            assert!(closing >= 3);
            return assert_eq!(peer.held.len(), PREFIXES);
        }
        change_all(&mut log, &mut node, version);
        closing += usize::from(peer.is_in_closing_pass());
        if closing == 3 {
            peer.set_rule(Rule::All);
        }
    }
}
