//! What the cluster log reckons with, held against the rules that close peers.

use super::*;

#[test]
fn slow_readers_are_closed_exactly_where_the_cluster_expects_it() {
    let all = (0..87).flat_map(|it| [0, 3, 20].map(|oversized| (it * MIB, oversized * MIB)));
    for ((ordinary_bytes, oversized_bytes), mib) in all.flat_map(|it| (1..60).map(move |n| (it, n)))
    {
        let (mut node, bytes) = (Node::default(), ordinary_bytes + oversized_bytes);
        (node.charge(1).placed, node.is_taking_on_work) = (
            Weight {
                bytes,
                oversized_bytes,
            },
            true,
        );
        node.unread = Vec::from_iter((0..mib).map(|it| (MIB, [10, 0, 0, 10 + it].into())));
        node.review();
        let told = cluster::RouteBytes {
            bytes: bytes as u64,
            oversized_bytes: oversized_bytes as u64,
            unread_bytes: u64::from(mib) * MIB as u64,
        };
        let room_bytes = 100 * MIB as u64;
        let fits = told.fits_unread(room_bytes);
        assert!(
            !told.fits(room_bytes) || fits == node.closed.is_empty(),
            "{told:?}"
        );
    }
}
