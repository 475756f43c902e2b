//! What export reads of a table is bounded too, even where that yields no bytes (I10). These tests count, and time nothing.

use super::{
    bench::{ONE_STEP, Peer},
    targets::{ask, filter, loaded, routes},
};
use crate::{Pace, reads};

const VPNS: u32 = 200;

/// What one pull reads for a slow peer that is partway through its first table, after every route has changed so often.
fn read_in_a_first_table(changes: u32, changes_its_filter: bool) -> usize {
    let (mut bench, mut peer) = (loaded(VPNS), Peer::new(1).with_vpn());
    peer.adj_rib_out.await_memberships(peer.dialect.families);
    if changes_its_filter {
        peer.adj_rib_out.set_filter(filter(0..VPNS), false);
    }
    bench.drain(&mut peer);
    for med in 1..=changes {
        bench.decide(routes(0..VPNS, med));
        bench.confirm();
    }
    ask(&mut peer, (0..VPNS).chain([1000]));
    reads::during(|| _ = bench.pull(&mut peer, ONE_STEP))
}

/// Bug 1782.
#[test]
fn end_of_rib_is_awaited_without_reading_every_missed_change() {
    const CHANGES: u32 = 50;
    let missed = (4 * VPNS * CHANGES) as usize;
    let read = [false, true].map(|it| read_in_a_first_table(CHANGES, it));
    assert!(
        read.iter().all(|&it| it < missed / 4),
        "{read:?} of {missed}"
    );
}

/// The most that one step of the exporter reads, while so many peers each add a target that no route has.
fn most_read_in_a_step(count: u8) -> usize {
    let mut bench = loaded(10 * VPNS);
    let mut peers = Vec::from_iter((0..count).map(|n| Peer::new(n).with_vpn()));
    peers.iter_mut().for_each(|peer| ask(peer, [0]));
    let mut peers = Vec::from_iter(&mut peers);
    assert!(bench.settle(&mut peers));
    peers.iter_mut().for_each(|peer| ask(peer, [0, 10_000]));
    let mut most = 0;
    for _ in 0..1000 {
        most = most.max(reads::during(|| _ = bench.round(&mut peers, Pace::AT_ONCE)));
        if !peers
            .iter()
            .any(|peer| peer.adj_rib_out.is_changing_filter())
        {
            return most;
        }
    }
    panic!("some peer never gets its filter");
}

#[test]
fn a_step_reads_no_more_for_a_larger_crowd() {
    let [few, many] = [20, 160].map(most_read_in_a_step);
    assert!(many <= 2 * few, "{few} and {many}");
}
