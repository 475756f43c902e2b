//! Pulls, steps and memory are bounded in bytes, whatever the routes are like.

use super::{bench::*, wire::TestPath};
use crate::{
    Pace, Pulled,
    limits::{BULK_WORK_BYTES, CHUNK_BYTES, EXPORT_BYTES, IDLE_TRIMS},
};

fn padded(origin: u32, med: u32, communities: u32) -> TestPath {
    let mut path = path(SOURCE, origin, med);
    path.attrs.communities.extend(1..=communities);
    path
}

/// Serves a peer one step at a time. Returns the longest that a pull was, and how many there were.
fn longest_pull(bench: &mut Bench, peer: &mut Peer) -> (usize, usize) {
    let (mut longest, mut pulls) = (0, 0);
    while bench.pull(peer, ONE_STEP) != Pulled::UpToDate {
        (longest, pulls) = (longest.max(peer.bytes()), pulls + 1);
        peer.take();
    }
    (longest, pulls)
}

#[test]
fn long_attributes_make_more_chunks_and_not_longer_ones() {
    for (count, origins) in [(20, 20), (300, 300), (300, 1)] {
        let mut bench = Bench::loaded(20);
        let mut peer = bench.joined(Peer::new(1));
        bench.decide((0..count).map(|n| (prefix(n), padded(n % origins, 1 + n, 200))));
        for peer in [&mut peer, &mut Peer::new(2)] {
            // One step of small changes, and one of the backlog.
            assert!(longest_pull(&mut bench, peer).0 <= 2 * (CHUNK_BYTES + 1000));
            assert_eq!(peer.routes.len(), count as usize);
        }
    }
}

/// Bug 542.
#[test]
fn a_step_that_is_too_long_keeps_what_has_fitted() {
    for origins in [1, 400] {
        let mut bench = Bench::loaded(0);
        let mut level = bench.joined(Peer::new(1));
        bench.exporter.limits.near_changes = usize::MAX;
        bench.decide((0..400).map(|n| (prefix(n), padded(n % origins, 1 + n, 50))));
        for peer in [&mut level, &mut Peer::new(2)] {
            let had_bytes = bench.exporter.steps.encoded_bytes;
            assert!(bench.settle(&mut [peer]));
            let encoded_bytes = bench.exporter.steps.encoded_bytes - had_bytes;
            assert!(
                encoded_bytes < peer.bytes() * 5 / 4,
                "{encoded_bytes} for {}",
                peer.bytes()
            );
        }
    }
}

#[test]
fn what_a_policy_adds_counts_too() {
    let (mut bench, mut peer) = (
        Bench::new(config("{ then.prepend = 250 }", &[""])),
        Peer::new(1),
    );
    bench.decide(table(0..400, 0));
    assert!(longest_pull(&mut bench, &mut peer).0 <= CHUNK_BYTES + 1200);
    assert_eq!(peer.routes.len(), 400);
}

#[test]
fn a_long_policy_is_run_on_few_routes_at_a_time_though_it_refuses_them() {
    let terms = "{ match.prefix = ['9.0.0.0/8'], then.action = 'accept' },".repeat(4000);
    let terms = terms + "{ match.community = ['0:1'], then.action = 'reject' }";
    let (mut bench, mut peer) = (Bench::new(config(&terms, &[""])), Peer::new(1));
    bench.decide((0..40).map(|n| (prefix(n), padded(0, n, 1))));
    assert!(longest_pull(&mut bench, &mut peer).1 >= 20 && peer.routes.is_empty());
}

#[test]
fn a_step_that_must_be_cut_gets_on_though_its_page_changes_at_every_turn() {
    let (mut bench, mut peer) = (Bench::loaded(0), Peer::new(1));
    for turn in 0..30 {
        bench.decide((0..30).map(|n| (prefix(n), padded(0, turn * 30 + n, 200))));
        bench.pull(&mut peer, ONE_STEP);
    }
    assert!(peer.adj_rib_out.has_first_table() && peer.routes.len() == 30);
}

#[test]
fn the_paths_of_one_route_go_out_together_however_long_they_are() {
    let mut bench = Bench::new(config("", &["add_path.send = 64"]));
    let mut peer = Peer::new(1).with_ids();
    for ids in [1..20, 20..40] {
        let path = |id: u8| TestPath {
            id,
            ..padded(0, id.into(), 900)
        };
        bench.decide_ranked([(prefix(0), ids.clone().map(path).collect())]);
        bench.pull(&mut peer, ONE_STEP);
        assert_eq!(peer.routes.len(), ids.len());
    }
}

#[test]
fn a_route_that_fits_no_message_is_withdrawn_once_that_is_proven_and_counted() {
    let mut bench = Bench::loaded(1);
    let mut peer = bench.joined(Peer::new(1));
    bench.decide([(prefix(0), padded(0, 0, 1100))]);
    assert_eq!(bench.drain(&mut peer), []);
    bench.confirm();
    assert_eq!(withdrawn(&bench.drain(&mut peer)), [prefix(0)]);
    assert_eq!(bench.exporter.stats().unsendable_routes, 1);
}

#[test]
fn one_step_encodes_a_bounded_amount_for_any_number_of_groups_and_bulk_delays_no_small_change() {
    let edits = Vec::from_iter((0..30).map(|n| format!("terms {{ then.local_pref = {n} }}")));
    let mut bench = Bench::new(config(
        "",
        &Vec::from_iter(edits.iter().map(String::as_str)),
    ));
    bench.decide(table(0..200, 0));
    let (mut peers, mut level) = (
        Vec::from_iter((1..30).map(Peer::new)),
        bench.joined(Peer::new(0)),
    );
    for med in 1..10 {
        bench.decide(table(0..8, med));
        let mut all = Vec::from_iter(peers.iter_mut().chain([&mut level]));
        let pulled = bench.round(&mut all, Pace::AT_ONCE);
        assert!(pulled.contains(&Pulled::Spent) && bench.exporter.is_spent());
        assert!(all.iter().map(|it| it.bytes()).sum::<usize>() <= BULK_WORK_BYTES + CHUNK_BYTES);
        all.iter_mut().for_each(|it| drop(it.take()));
        assert_eq!(level.med(prefix(0)), Some(med));
    }
}

#[test]
fn chunks_that_sessions_still_hold_count_against_the_budget_and_idle_ones_go() {
    let (mut bench, mut peer) = (Bench::loaded(0), Peer::new(1));
    bench.decide((0..200).map(|n| (prefix(n), padded(n, 0, 200))));
    bench.settle(&mut [&mut peer]);
    assert!(peer.bytes() > EXPORT_BYTES && !bench.exporter.has_room());
    peer.take();
    assert!(bench.exporter.has_room() && bench.exporter.stats().cached_bytes > 0);
    (0..=IDLE_TRIMS).for_each(|_| bench.exporter.trim());
    assert_eq!(bench.exporter.stats().cached_bytes, 0);
}

#[test]
fn a_source_does_not_pin_a_chunk_of_its_own_routes_for_a_few_bytes() {
    let mut bench = Bench::loaded(0);
    let mut peer = bench.joined(Peer::new(1));
    bench.decide((0..12).map(|n| (prefix(n), path(1 + u8::from(n == 0), n, 0))));
    bench.settle(&mut [&mut peer]);
    assert_eq!(peer.slices[0].chunk.bytes().len(), peer.bytes());
}

#[test]
fn a_peer_whose_old_routes_were_shed_ends_right_and_every_path_id_is_withdrawn() {
    let mut bench = Bench::new(config("", &["add_path.send = 3"]));
    let under =
        |id, med| table(0..20, med).map(move |(name, path)| (name, TestPath { id, ..path }));
    bench.decide(under(3, 0));
    let mut peer = bench.joined(Peer::new(1).with_ids());
    bench.decide(under(1, 1));
    bench.confirm();
    bench.table.limit_history(0, usize::MAX / 4);
    bench.tidy(&[&peer]);
    bench.drain(&mut peer);
    assert_eq!(peer.routes, bench.joined(Peer::new(2).with_ids()).routes);
    assert_eq!(bench.exporter.stats().needless_routes, 20);
}
