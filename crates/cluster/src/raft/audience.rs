//! To whom a follower repeats its answers to the leader, so that they learn of commits sooner.
//!
//! To tell everybody would cost a message for each pair of nodes in every round. It pays only where
//! the leader's own word, which must first hear from a quorum, is clearly later. That is so for a
//! witness next to the leader or next to the listener, when the quorum is far: between sites.

use std::time::Duration;

use ids::NodeId;

use crate::timing::ONE_ROOM;

/// `round_trips` are those from the witness to each other node.
pub(crate) fn audience(leader: NodeId, mut round_trips: Vec<(NodeId, Duration)>) -> Vec<NodeId> {
    round_trips.sort_unstable_by_key(|&(node, round_trip)| (round_trip, node));
    // With the witness itself, the nodes up to this one are a quorum.
    let quorum = round_trips.get(round_trips.len().saturating_sub(1) / 2);
    let to_leader = round_trips.iter().find(|it| it.0 == leader);
    let Some((&(_, quorum), &(_, to_leader))) = quorum.zip(to_leader) else {
        return Vec::new();
    };
    let is_near = |round_trip| round_trip + ONE_ROOM < quorum;
    let gains = |&(node, round_trip): &(NodeId, Duration)| {
        (node != leader && is_near(round_trip) != is_near(to_leader)).then_some(node)
    };
    round_trips.iter().filter_map(gains).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node 0 leads nine nodes, and each three in a row are one site.
    fn told_by(witness: u64, apart_ms: u64) -> Vec<u64> {
        let distance = |node| Duration::from_millis(apart_ms * u64::from(node / 3 != witness / 3));
        let others = (0..9).filter(|&node| node != witness);
        let told = audience(
            NodeId(0),
            others.map(|it| (NodeId(it as _), distance(it))).collect(),
        );
        told.into_iter().map(|node| node.0 as _).collect()
    }

    #[test]
    fn the_leaders_site_tells_the_others_and_each_of_those_tells_itself() {
        assert_eq!(told_by(1, 20), [3, 4, 5, 6, 7, 8]);
        assert_eq!(told_by(4, 20), [3, 5]);
        assert!(told_by(1, 1).is_empty());
    }
}
