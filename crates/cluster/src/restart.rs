//! Whether the router is restarting, as its peers see it (RFC 4724 section 4.1).
//!
//! A restart begins with each generation, and when a node finds that an outage may have ended sessions.
//! It ends when the Loc-RIB has the routes of the peers that the nodes remember. Each node answers
//! for its own list of those, and for its own shards. A majority must, so one empty disk does no harm.
//! The nodes answer twice: first without the peers that wait for our End-of-RIB, and then with them.
//! If unicast routes wait for ROAs, they answer once before that, for no peer.

use ids::{MapVersion, NodeId};
use serde::{Deserialize, Serialize};

use crate::map::{Map, Restart, RestartStage};

/// What a worker says of the restart in its map. It counts only for that one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartReport {
    generation: u64,
    number: u32,
    stage: RestartStage,
    seen: MapVersion,
    finding: RestartFinding,
}

/// What it has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestartFinding {
    /// Sessions may have timed out for want of a majority, so another restart begins.
    Outage,
    /// A peer has returned that was cut off together with others. A restart begins, unless one is running.
    PartialOutage,
    /// Routes have waited as long as they may.
    RoutesAreDue,
    /// So they have, but for those that ROAs may concern.
    OnlyUnicastWaits,
    /// This node's shards have decided on the tables of all the peers that it knows. While unicast
    /// routes are deferred, it says only that they have decided on those that were held back for the ROAs.
    Ready(NodeId),
    /// The nodes have not all become ready, although no input is awaited any more.
    Timeout,
}

impl RestartReport {
    /// A finding about the restart of `map`.
    pub fn new(map: &Map, finding: RestartFinding) -> RestartReport {
        RestartReport {
            generation: map.generation,
            number: map.restart.number,
            stage: map.restart.stage,
            seen: map.version,
            finding,
        }
    }

    /// What the log does with it.
    pub fn apply(self, map: &mut Map) {
        if (self.generation, self.number) != (map.generation, map.restart.number) {
            return;
        }
        let (restart, next) = (&mut map.restart, self.number.wrapping_add(1));
        match self.finding {
            RestartFinding::Outage => *restart = Restart::begin(next),
            RestartFinding::PartialOutage if restart.is_running() => {}
            RestartFinding::PartialOutage => {
                *restart = Restart {
                    is_partial: true,
                    stage: RestartStage::AwaitingTables,
                    ..Restart::begin(next)
                }
            }
            RestartFinding::RoutesAreDue => {
                if let Some(ready) = &mut restart.ready
                    && restart.stage == RestartStage::DeferringUnicast
                {
                    ready.clear();
                }
                restart.stage = restart.stage.max(RestartStage::AwaitingTables)
            }
            RestartFinding::OnlyUnicastWaits => {
                restart.stage = restart.stage.max(RestartStage::DeferringUnicast)
            }
            RestartFinding::Ready(node) => self.count_ready(node, map),
            RestartFinding::Timeout => restart.end(),
        }
    }

    fn count_ready(self, node: NodeId, map: &mut Map) {
        let [asked, next] = [self.stage, map.restart.stage].map(after_vote);
        let Some(mut ready) = map.restart.ready.take_if(|_| asked == next) else {
            return;
        };
        // A node that has been given a shard since must answer for that too.
        let is_current = |node: NodeId, seen: MapVersion| {
            (map.shards.iter()).all(|it| it.owner != node || seen.includes(it.epoch))
        };
        ready.retain(|&node, seen| is_current(node, *seen));
        if is_current(node, self.seen) {
            ready.entry(node).or_insert(self.seen);
        }
        let are_all_ready =
            2 * ready.len() > map.nodes.len() && map.in_service().all(|it| ready.contains_key(&it));
        if !are_all_ready {
            map.restart.ready = Some(ready);
        } else if let Some(next) = next {
            map.restart.stage = next;
            map.restart.ready = Some(Default::default());
        }
    }
}

/// What follows once all nodes are ready, unless that ends the restart.
fn after_vote(stage: RestartStage) -> Option<RestartStage> {
    match stage {
        RestartStage::DeferringUnicast => Some(RestartStage::AwaitingTables),
        RestartStage::DeferringRoutes | RestartStage::AwaitingTables => {
            Some(RestartStage::AwaitingRestartingPeers)
        }
        RestartStage::AwaitingRestartingPeers => None,
    }
}

#[cfg(test)]
mod tests {
    use ids::{Epoch, LogIndex, Tenure};

    use super::RestartFinding::{Outage, Ready, Timeout};
    use super::*;
    use crate::raft::state::State;
    use crate::storage::record::Record;
    use crate::{NodeSettings, Settings};

    const NAMES: [&str; 3] = ["a", "b", "c"];

    fn first_map(in_service: &[&str]) -> Map {
        let node = |name: &str| NodeSettings {
            name: name.into(),
            zone: None,
        };
        let record = Record::from_file(Settings {
            text: String::new(),
            nodes: NAMES.map(node).into(),
            vips: 1,
            timing: Default::default(),
            import_fingerprint: 0,
            history: String::new(),
        });
        let mut map = Map::clone(&State::genesis(7, (&record, record.stamp), &[], 1, 1).map);
        map.restart.stage = RestartStage::AwaitingRestartingPeers;
        for name in in_service {
            map.nodes.get_mut(&NodeId::of(name)).unwrap().tenure = Some(Tenure(1));
        }
        map
    }

    fn runs_after(map: &mut Map, ready: &str) -> bool {
        RestartReport::new(map, Ready(NodeId::of(ready))).apply(map);
        map.restart.is_running()
    }

    #[test]
    fn it_ends_when_a_majority_and_all_nodes_in_service_are_ready() {
        assert!(runs_after(&mut first_map(&["a"]), "a"));
        let map = &mut first_map(&["a", "b"]);
        assert_eq!(["a", "b"].map(|it| runs_after(map, it)), [true, false]);
        let map = &mut first_map(&NAMES);
        assert_eq!(NAMES.map(|it| runs_after(map, it)), [true, true, false]);
    }

    #[test]
    fn an_answer_without_the_restarting_peers_does_not_count_for_them() {
        let map = &mut first_map(&NAMES);
        map.restart = Restart::begin(0);
        let first = NAMES.map(|it| RestartReport::new(map, Ready(NodeId::of(it))));
        (first.iter().chain(&first)).for_each(|it| it.apply(map));
        assert_eq!(NAMES.map(|it| runs_after(map, it)), [true, true, false]);
    }

    /// Bug 1585.
    #[test]
    fn unicast_routes_wait_for_all_nodes_whose_answers_count_for_no_table() {
        for is_cut_short in [false, true] {
            let map = &mut first_map(&NAMES);
            map.restart.stage = RestartStage::DeferringUnicast;
            let [a, b, c] = NAMES.map(|it| RestartReport::new(map, Ready(NodeId::of(it))));
            let due = RestartReport::new(map, RestartFinding::RoutesAreDue);
            [a, b].into_iter().for_each(|it| it.apply(map));
            assert_eq!(map.restart.stage, RestartStage::DeferringUnicast);
            if is_cut_short { due } else { c }.apply(map);
            [a, b, c].into_iter().for_each(|it| it.apply(map));
            assert!(runs_after(map, "c"));
            assert_eq!(map.restart.stage, RestartStage::AwaitingTables);
        }
    }

    #[test]
    fn a_node_that_is_given_a_shard_must_answer_again() {
        let map = &mut first_map(&["a", "b"]);
        assert!(runs_after(map, "a"));
        map.version = MapVersion::at(LogIndex(9));
        (map.shards[0].owner, map.shards[0].epoch) = (NodeId::of("a"), Epoch::at(LogIndex(9)));
        assert_eq!(["b", "a"].map(|it| runs_after(map, it)), [true, false]);
    }

    #[test]
    fn a_report_from_before_an_outage_does_not_end_its_restart() {
        let map = &mut first_map(&NAMES);
        let reports = [Outage, Outage, Timeout].map(|it| RestartReport::new(map, it));
        reports.into_iter().for_each(|it| it.apply(map));
        assert_eq!(map.restart, Restart::begin(1));
    }
}
