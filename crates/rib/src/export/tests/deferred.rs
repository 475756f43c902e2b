//! A backup that some peers cannot see: they keep their route until the barrier has passed, and
//! nobody else waits.

use super::*;

const BEST: u8 = 6;

fn hidden(source: u8, version: u32) -> Option<Route> {
    Some(Route {
        flavour: Flavour::NoExport,
        ..Route::plain(source, version)
    })
}

/// Prefix 1 has gone from a path that all are sent to peer 3's, which has NO_EXPORT. The peers are a
/// client, that source, and an eBGP peer.
fn after_a_switch() -> (Log, Node, [Peer; 3]) {
    let (mut log, mut node) = (Log::default(), Node::default());
    log.marks = Some(Vec::new());
    change(&mut log, &mut node, 1, Some(Route::plain(BEST, 1)));
    let mut peers = [0, 3, 2].map(|number| joined(number, Rule::All, &mut node, &log));
    change(&mut log, &mut node, 1, hidden(3, 2));
    assert_eq!(serve(&mut peers, &mut node, &log), [(1, 1), (0, 1), (0, 1)]);
    (log, node, peers)
}

/// How many prefixes each is sent, and then holds.
fn serve<const N: usize>(peers: &mut [Peer; N], node: &mut Node, log: &Log) -> [(usize, usize); N] {
    node.follow(log, usize::MAX);
    peers.each_mut().map(|peer| {
        peer.drain(node, log);
        (std::mem::take(&mut peer.sent), peer.held.len())
    })
}

#[test]
fn a_path_that_the_barrier_brings_leaves_no_gap() {
    let (mut log, mut node, mut peers) = after_a_switch();
    let switched = log.last();
    log.append([(1, Some(Route::plain(BEST, 3)))]);
    log.mark(switched);
    assert_eq!(serve(&mut peers, &mut node, &log), [(1, 1); 3]);
}

#[test]
fn the_withdrawal_follows_the_barrier_also_after_a_takeover() {
    for is_taken_over in [false, true] {
        let (mut log, mut node, mut peers) = after_a_switch();
        if is_taken_over {
            node = copy_of(&node);
            peers.iter_mut().for_each(|p| p.notes = Default::default());
            assert_eq!(serve(&mut peers, &mut node, &log), [(0, 1); 3]);
        }
        log.mark(log.last());
        assert_eq!(serve(&mut peers, &mut node, &log), [(0, 1), (1, 0), (1, 0)]);
    }
}

#[test]
fn a_hidden_path_that_flaps_keeps_no_withdrawn_route_alive() {
    let (mut log, mut node, mut peers) = after_a_switch();
    let switched = log.last();
    log.append([(1, hidden(3, 3))]);
    log.mark(switched);
    log.append([(1, hidden(3, 4))]);
    let kept = serve(&mut peers, &mut node, &log);
    assert_eq!(
        kept,
        [(1, 1), (0, 1), (0, 1)],
        "a mark proves nothing of a replaced decision"
    );
    let replaced = log.last();
    log.append([(1, hidden(3, 5))]);
    log.mark_route(world::prefix(1));
    log.mark(replaced);
    assert_eq!(serve(&mut peers, &mut node, &log), [(1, 1), (1, 0), (1, 0)]);
}

#[test]
fn a_path_that_came_and_went_unseen_needs_a_barrier_of_its_own() {
    let (mut log, mut node, mut peers) = after_a_switch();
    let switched = log.last();
    log.append([(1, Some(Route::plain(BEST, 3)))]);
    log.append([(1, hidden(3, 2))]);
    log.mark(switched);
    assert_eq!(serve(&mut peers, &mut node, &log), [(0, 1); 3]);
    log.mark(log.last());
    assert_eq!(serve(&mut peers, &mut node, &log), [(0, 1), (1, 0), (1, 0)]);
}

#[test]
fn the_end_of_a_refresh_waits_like_a_withdrawal() {
    let (mut log, mut node, mut peers) = after_a_switch();
    peers[2].cursor.request_refresh(Family::Ipv4);
    serve(&mut peers, &mut node, &log);
    assert_eq!(peers[2].markers, ["Begin ipv4"]);
    log.mark(log.last());
    serve(&mut peers, &mut node, &log);
    assert_eq!(peers[2].markers, ["Begin ipv4", "End ipv4"]);
}

#[test]
fn a_group_shares_the_withdrawals_that_were_deferred() {
    let (mut log, mut node) = loaded(5);
    log.marks = Some(Vec::new());
    let mut peers = [5, 8].map(|number| joined(number, Rule::All, &mut node, &log));
    log.append((0..10).map(|n| (n, hidden(3, 100))));
    serve(&mut peers, &mut node, &log);
    log.mark(log.last());
    assert_eq!(serve(&mut peers, &mut node, &log), [(10, PREFIXES - 10); 2]);
    let [first, second] = peers.map(|peer| peer.slices[0].chunk.address());
    assert_eq!(first, second);
}

#[test]
fn a_takeover_does_not_withdraw_again_what_went_before_anything_was_deferred() {
    let (mut log, mut node) = loaded(5);
    log.marks = Some(Vec::new());
    log.append((2..PREFIXES).map(|n| (n, None)));
    node.follow(&log, 1);
    change(&mut log, &mut node, 1, Some(Route::plain(BEST, 1)));
    let mut peers = [joined(2, Rule::All, &mut node, &log)];
    change(&mut log, &mut node, 1, hidden(3, 2));
    serve(&mut peers, &mut node, &log);
    (node, peers[0].notes) = (copy_of(&node), Default::default());
    log.mark(log.last());
    assert_eq!(serve(&mut peers, &mut node, &log), [(1, 0)]);
}

#[test]
fn a_takeover_adds_no_withdrawal_to_those_that_were_deferred() {
    let [stayed, moved] = [false, true].map(|moves| {
        let (mut log, mut node) = loaded(5);
        log.marks = Some(Vec::new());
        let mut peers = [joined(2, Rule::All, &mut node, &log)];
        log.append((1..12).map(|n| (n, Some(Route::plain(BEST, 1)))));
        serve(&mut peers, &mut node, &log);
        change(&mut log, &mut node, 1, hidden(3, 2));
        log.append((2..12).map(|n| (n, None)));
        serve(&mut peers, &mut node, &log);
        if moves {
            node = copy_of(&node);
            peers[0].move_on();
        }
        log.mark(log.last());
        serve(&mut peers, &mut node, &log)
    });
    assert_eq!(stayed, moved, "needless withdrawals");
}

/// The barrier is always some changes behind, so lists come, wait again and go between any two moves.
#[test]
fn sessions_that_move_at_every_turn_are_sent_the_same_withdrawals_as_those_that_stay() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    for seed in 0..10 {
        let [stayed, moved] = [false, true].map(|moves| {
            let ((mut log, mut node), mut rng) = (loaded(5), StdRng::seed_from_u64(seed));
            log.marks = Some(Vec::new());
            let peer = |number| Peer::new(number, Rule::All).with_vpn();
            let (mut peers, mut sent) = ([2, 3, 5, 11, 12].map(peer), Vec::new());
            for version in 100..200 {
                let mut change = |_| {
                    let n =
                        rng.random_range(0..10) + rng.random_range(0..2) * world::FIRST_VPN_ROUTE;
                    let visible = Some(Route::plain(BEST, version));
                    (
                        n,
                        [
                            None,
                            visible,
                            visible,
                            hidden(3, version),
                            hidden(12, version),
                        ][rng.random_range(0..5)],
                    )
                };
                log.append([0, 1].map(&mut change));
                if version % 3 == 0 {
                    log.mark(LogIndex(log.last().0 - 4));
                }
                sent.push(serve(&mut peers, &mut node, &log));
                node.exporter = Default::default();
                peers.iter_mut().for_each(|peer| peer.notes.first = 0);
                if moves {
                    peers.iter_mut().for_each(Peer::move_on);
                }
            }
            sent
        });
        for (turn, (stayed, moved)) in std::iter::zip(stayed, moved).enumerate() {
            assert_eq!(stayed, moved, "seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn lists_that_are_not_all_there_are_not_trusted() {
    let (mut log, mut node, mut peers) = after_a_switch();
    let is_hidden_later = |n| [Some(Route::plain(BEST, 1)), hidden(3, 2)].map(|it| [(n, it)]);
    let mut copy = crate::DeferredLists::default();
    for change in is_hidden_later(2) {
        copy = peers[2].deferred.clone();
        log.append(change);
        serve(&mut peers, &mut node, &log);
    }
    assert_eq!(
        [&copy, &peers[2].deferred].map(|it| it.pieces().count()),
        [1, 2]
    );
    peers[2].notes = Notes::after(&peers[2].early, &copy);
    log.mark(log.last());
    assert_eq!(serve(&mut peers, &mut node, &log)[2], (2, 0));
}

/// A change of policy puts a pass before the deferred withdrawals, and so does another family's output.
#[test]
fn withdrawals_may_stay_deferred_while_a_pass_crosses_a_gap() {
    for (rule, keeps_lists) in [(Rule::All, true), (Rule::Sieve, true), (Rule::Sieve, false)] {
        let (mut log, mut node) = loaded(5);
        log.marks = Some(Vec::new());
        let mut peer = joined(5, Rule::All, &mut node, &log);
        log.append((0..6).map(|n| (n, hidden(3, 100))));
        node.follow(&log, 1);
        peer.drain(&mut node, &log);
        log.mark(log.last());
        // The peer has stopped reading, and the routes that it holds too long come and go.
        log.append([PREFIXES, PREFIXES + 1, PREFIXES + 2].map(|n| (n, Some(Route::plain(2, 1)))));
        log.append([1, 3, PREFIXES, PREFIXES + 1, PREFIXES + 2].map(|n| (n, None)));
        node.follow(&log, usize::MAX);
        let spans =
            std::collections::BTreeSet::from_iter(peer.cursor.held().map(|it| it.into_inner()));
        (node.table).begin_sweep(
            &Vec::from_iter(spans.iter().map(|it| it.0..=it.1)),
            log.last(),
        );
        while node.table.tidy() {}
        assert_eq!(node.table.tombstones(), 2);
        peer.set_rule(rule);
        if !keeps_lists {
            peer.notes = Default::default();
        }
        peer.drain(&mut node, &log);
        assert_eq!(peer.held.len(), PREFIXES - 6);
    }
}

#[test]
fn a_route_that_comes_back_while_the_barrier_stands_is_withdrawn_once() {
    for passes_early in [false, true] {
        let (mut log, mut node, mut peers) = after_a_switch();
        log.append([(1, Some(Route::plain(BEST, 3)))]);
        assert_eq!(serve(&mut peers, &mut node, &log), [(1, 1); 3]);
        log.append([(1, hidden(3, 4))]);
        if passes_early {
            log.mark_route(world::prefix(1));
        }
        serve(&mut peers, &mut node, &log);
        log.mark(log.last());
        let sent = usize::from(!passes_early);
        let last = serve(&mut peers, &mut node, &log);
        assert_eq!(last, [(0, 1), (sent, 0), (sent, 0)]);
    }
}
