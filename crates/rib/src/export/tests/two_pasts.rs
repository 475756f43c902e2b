//! A node that has skipped part of the log, and has a view's two indexes from different tables (bug 2700).

use bgp::Family;
use ids::LogIndex;

use self::Index::{Earlier, Later};
use super::bench::*;
use crate::{
    LocRib, Merged, Pace, Pulled, ShardId, Span, ToldDecisions, export::adj_rib_out::View,
    test_names as names,
};

#[derive(Clone, Copy, PartialEq)]
enum Index {
    Earlier,
    Later,
}

/// Gives one VPN route each of these origins in turn, which moves it.
fn give_origins(bench: &mut Bench, origins: &[u32]) {
    let name = names::vpn(1, prefix(0));
    for &origin in origins {
        bench.withdraw([name]);
        bench.decide([(name, path(SOURCE, origin, 0))]);
        bench.confirm();
    }
}

/// A table with that route, and a peer that defers withdrawals from the returned index.
fn with_deferring_peer() -> (Bench, Peer, LogIndex) {
    let mut bench = Bench::loaded(0);
    give_origins(&mut bench, &[1]);
    let deferred_from = bench.table.changed();
    bench.decide([(names::vpn(1, prefix(1)), path(SOURCE, 9, 0))]);
    let mut peer = bench.joined(Peer::new(1).with_vpn());
    let ranges = &mut peer.adj_rib_out.of_mut(Family::Vpnv4).ranges;
    ranges.update(|view| View {
        deferred_from,
        ..view
    });
    (bench, peer, deferred_from)
}

/// The route gets these origins in the skipped part. The node then recalls some of the view's indexes from its
/// former table, fetches the others from the owner, and serves the peer.
fn after_a_skip(origins: &[u32], recalled: &[Index]) -> (Pulled, Peer) {
    let (mut owner, mut peer, deferred_from) = with_deferring_peer();
    let (former, mut node) = (with_deferring_peer().0, Bench::loaded(0));
    give_origins(&mut owner, origins);
    owner.decide([(names::vpn(1, prefix(2)), path(SOURCE, 9, 0))]);
    node.table = LocRib::skipping_to(owner.table.applied());
    for shard in ShardId::all() {
        let piece = owner.table.write_shard(shard);
        assert!(node.table.merge_shard(shard, &piece).unwrap());
    }
    node.table.mark_complete();
    node.rules.follow(&node.table);
    for pin in peer.adj_rib_out.pins() {
        let which = if pin.index == deferred_from {
            Earlier
        } else {
            Later
        };
        if recalled.contains(&which) {
            assert_eq!(node.table.recall(&former.table, pin), Span::ALL.end);
        }
    }
    for gap in node.table.gaps(peer.adj_rib_out.pins()) {
        let told = &mut ToldDecisions::default();
        let old = owner.table.write_old_values(&[gap], &[], 1 << 20, told);
        assert_eq!(node.table.merge_old_values(&old.unwrap()), Ok(Merged::Done));
    }
    let pulled = node.pull(&mut peer, Pace::AT_ONCE);
    if pulled != Pulled::Unknown {
        node.drain(&mut peer);
    }
    (pulled, peer)
}

#[test]
fn a_route_that_has_moved_and_come_back_is_not_lost() {
    for recalled in [Earlier, Later] {
        let (pulled, peer) = after_a_skip(&[2, 1], &[recalled]);
        assert!(
            pulled == Pulled::Unknown || peer.routes.len() == 3,
            "an omission"
        );
    }
}

#[test]
fn a_route_that_has_moved_is_not_withdrawn_twice() {
    for recalled in [Earlier, Later] {
        let (pulled, peer) = after_a_skip(&[2], &[recalled]);
        assert!(pulled == Pulled::Unknown || peer.routes.len() == 3);
    }
}

#[test]
fn the_session_goes_on_if_both_have_one_past_or_no_route_has_moved() {
    let cases: [(&[u32], &[Index]); 5] = [
        (&[2], &[Earlier, Later]),
        (&[2, 1], &[Earlier, Later]),
        (&[2, 1], &[]),
        (&[], &[Earlier]),
        (&[], &[Later]),
    ];
    for (origins, recalled) in cases {
        assert_eq!(after_a_skip(origins, recalled).1.routes.len(), 3);
    }
}
